//! `tierkv migrate` into a node that does not know `IMPORT MIRROR`.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};

use tierkv_testkit::valkey::Valkey;

use super::Fixture;
use crate::harness::{Process, create_command, wait_until};

/// Copies `input` to `output`, with `replacement` for each `pattern`. Each message fits one read.
fn copy_with_replacement(
    mut input: TcpStream,
    mut output: TcpStream,
    (pattern, replacement): (String, String),
) {
    let mut buffer = vec![0; 1 << 20];
    while let Ok(byte_count @ 1..) = input.read(&mut buffer) {
        let (mut rest, mut bytes) = (&buffer[..byte_count], Vec::new());
        while let Some(index) =
            rest.windows(pattern.len()).position(|window| window == pattern.as_bytes())
        {
            bytes.extend([&rest[..index], replacement.as_bytes()].concat());
            rest = &rest[index + pattern.len()..];
        }
        if output.write_all(&[&bytes, rest].concat()).is_err() {
            break;
        }
    }
    let _ = output.shutdown(Shutdown::Both);
}

/// Returns the address of a proxy that makes `MIRROR` an unknown option, and names itself in the slot map.
fn start_proxy(node_address: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind((node_address.ip(), 0)).unwrap();
    let proxy_address = listener.local_addr().unwrap();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let node = TcpStream::connect(node_address).unwrap();
            let (client_input, node_output) =
                (client.try_clone().unwrap(), node.try_clone().unwrap());
            let options = ("\r\nMIRROR\r\n".into(), "\r\nABSENT\r\n".into());
            let ports = [node_address, proxy_address].map(|to| format!(":{}\r\n", to.port()));
            std::thread::spawn(|| copy_with_replacement(client_input, node_output, options));
            std::thread::spawn(|| copy_with_replacement(node, client, ports.into()));
        }
    });
    proxy_address
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn node_without_import_mirror_stops_the_migration() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    source.execute("SET key value");
    let proxy_address = start_proxy(fixture.cluster.get_address(0).parse().unwrap());
    let mut command = create_command();
    command.args(["migrate", "--from", &format!("redis://{}", source.address)]);
    command.args(["--address", &proxy_address.to_string()]);
    let path = fixture.directory.path().join("log");
    let _migration = Process::spawn_logged(command, &path).unwrap();
    wait_until("the first copy ends", || {
        let log = std::fs::read_to_string(&path).unwrap();
        log.ends_with('\n') && (log.contains("error") || log.contains("All keys are copied"))
    });
    let log = fixture.take_migration_log();
    assert!(log.contains("does not support IMPORT MIRROR"), "{log}");
}
