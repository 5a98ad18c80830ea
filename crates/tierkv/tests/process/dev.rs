//! `tierkv dev`.

use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};

use rustix::process::Signal;
use tierkv_testkit::client::{Client as Connection, Credentials, Reply};
use tierkv_testkit::ports::{PortAllocator, get_shard_address};

use crate::harness::{Client, Process, WAIT_TIMEOUT, create_command, run_to_error, wait_until};
use crate::model::Model;

fn create_dev_command(directory: &Path, addresses: &[SocketAddr], node_count: usize) -> Command {
    let mut command = create_command();
    let flags = format!("dev --latency none --nodes {node_count} --port {}", addresses[0].port());
    command.args(flags.split(' ')).arg("--dir").arg(directory);
    command
}

/// Returns once `dev` has printed how to connect.
fn start_dev(directory: &Path, addresses: &[SocketAddr], node_count: usize) -> (Process, Client) {
    let mut command = create_dev_command(directory, addresses, node_count);
    command.stdout(Stdio::piped());
    let mut process = Process::spawn(command).unwrap();
    let mut lines = BufReader::new(process.child.stdout.as_mut().unwrap()).lines();
    assert!(lines.any(|line| line.unwrap().contains("valkey-cli")), "dev exited");
    let mut client = Client::new(&addresses[..node_count]);
    client.retried_codes.clear();
    (process, client)
}

fn count_listeners(addresses: &[SocketAddr]) -> usize {
    addresses.iter().filter(|address| TcpStream::connect(address).is_ok()).count()
}

#[test]
fn data_outlives_dev_and_children_do_not() {
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortAllocator::new(None));
    let addresses = ports.allocate_range(5).unwrap();
    let mut model = Model::new(500);
    let (mut process, mut client) = start_dev(directory.path(), &addresses, 3);
    model.write_round(&mut client);
    assert_eq!(count_listeners(&addresses), 4);
    process.send_signal(Signal::INT);
    assert!(process.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    assert_eq!(count_listeners(&addresses), 0);

    let (mut process, mut client) = start_dev(directory.path(), &addresses, 4);
    model.write_round(&mut client);
    process.send_signal(Signal::KILL);
    wait_until("all children have exited", || count_listeners(&addresses) == 0);

    let other_addresses = ports.allocate_range(5).unwrap();
    let (_process, mut client) = start_dev(directory.path(), &other_addresses, 1);
    model.check_values(&mut client);
}

#[test]
fn shard_address_spreads_connections_and_outlasts_a_node() {
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortAllocator::new(None));
    let addresses = ports.allocate_range(4).unwrap();
    let (_dev, shard_address) =
        (start_dev(directory.path(), &addresses, 3), get_shard_address(addresses[0]));
    let connect =
        || Connection::connect(shard_address, &Credentials::default(), WAIT_TIMEOUT).unwrap();
    let mut pids = std::collections::BTreeSet::new();
    for count in 1..=3 {
        let mut connection = connect();
        assert_eq!(connection.execute(&["INCR", "key"]).unwrap(), Reply::Integer(count));
        let nodes = connection.execute(&["CLUSTER", "NODES"]).unwrap();
        assert!(nodes.as_text().unwrap().contains(&format!(" {shard_address}@")), "{nodes:?}");
        pids.insert(connection.get_info().unwrap()["process_id"] as i32);
    }
    assert_eq!(pids.len(), 3);
    let pid = rustix::process::Pid::from_raw(pids.pop_first().unwrap()).unwrap();
    rustix::process::kill_process(pid, Signal::KILL).unwrap();
    wait_until("every new connection reads the key", || {
        (0..3).all(|_| {
            connect().execute(&["GET", "key"]).is_ok_and(|reply| reply.as_text() == Some("3"))
        })
    });
}

#[test]
fn occupied_port_gives_one_line_and_leaves_no_child() {
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortAllocator::new(None));
    let addresses = ports.allocate_range(5).unwrap();
    for index in [1, 3] {
        let _listener = TcpListener::bind(addresses[index]).unwrap();
        let error = run_to_error(&mut create_dev_command(directory.path(), &addresses, 3));
        assert!(error.contains(&format!("cannot listen on {}", addresses[index])), "{error}");
        wait_until("only the test's listener remains", || count_listeners(&addresses) == 1);
    }
}

#[test]
fn directory_that_no_node_has_used_is_kept() {
    let (directory, mut ports) = (tempfile::tempdir().unwrap(), PortAllocator::new(None));
    let user_directory = directory.path().join("node-22");
    std::fs::create_dir(&user_directory).unwrap();
    let _dev = start_dev(directory.path(), &ports.allocate_range(2).unwrap(), 1);
    assert!(user_directory.exists());
}
