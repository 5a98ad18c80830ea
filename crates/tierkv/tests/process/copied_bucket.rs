//! A command for a copy of the bucket leaves the original cluster unchanged.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use crate::harness::{Cluster, ObjectStore, StoreKind, create_command, run_to_error};

fn start_original() -> Cluster {
    let cluster = Cluster::start(1, 1, "");
    cluster.create_client().run_command(&["SET", "user:1", "value"]);
    cluster
}

fn assert_refused(cluster: &Cluster, error: &str) {
    let mut client = redis::Client::open(format!("redis://{}", cluster.get_address(0))).unwrap();
    assert_eq!(redis::cmd("EXISTS").arg("user:1").query(&mut client), Ok(1));
    assert!(error.contains("may be a copy of the other"), "{error}");
}

/// Answers as a node of 0.3.0 on a copy does, which lists the original's node as the owner.
fn start_node_of_copy(original: &Cluster) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, owner) = (listener.local_addr().unwrap().to_string(), original.get_address(0));
    let (host, port) = owner.split_once(':').unwrap();
    let slots = format!("*1\r\n*3\r\n:0\r\n:16383\r\n*2\r\n${}\r\n{host}\r\n:{port}", host.len());
    let mut connection = redis::Client::open(format!("redis://{owner}")).unwrap();
    let info: String = redis::cmd("INFO").arg("server").query(&mut connection).unwrap();
    let info = format!("${}\r\n{}", info.len(), info.replace("/bucket/", "/copied/"));
    std::thread::spawn(move || {
        for stream in listener.incoming().map(Result::unwrap) {
            for line in BufReader::new(&stream).lines().map_while(Result::ok) {
                let reply = match &*line {
                    "SLOTS" => &slots,
                    "INFO" => &info,
                    "ROUTING" => "+OK",
                    _ => continue,
                };
                write!(&stream, "{reply}\r\n").unwrap();
            }
        }
    });
    address
}

#[test]
fn erase_refuses_an_owner_that_uses_another_bucket_than_the_first_node() {
    let (cluster, directory) = (start_original(), tempfile::tempdir().unwrap());
    std::fs::write(directory.path().join("keys"), "user:1\n").unwrap();
    let mut command = create_command();
    command.current_dir(&directory).args(["erase", "--keys-from", "keys", "--case", "test"]);
    let error = run_to_error(command.args(["--address", &start_node_of_copy(&cluster)]));
    assert_refused(&cluster, &error);
}

#[test]
fn drop_refuses_an_address_that_uses_another_prefix() {
    let cluster = start_original();
    let copy = ObjectStore::start_with_url(StoreKind::StandIn, "s3://bucket/copy");
    copy.restore_objects(&cluster.store.read_all_objects());
    let mut command = copy.create_command(&["drop", "--prefix", "user:", "--apply"]);
    let error = run_to_error(command.args(["--address", &cluster.get_address(0)]));
    assert_refused(&cluster, &error);
}
