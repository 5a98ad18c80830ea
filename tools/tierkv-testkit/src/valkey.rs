//! Runs `valkey-server` from `PATH` for a test. Every failure is a panic.

use std::net::SocketAddr;
use std::process::Command;
use std::sync::Mutex;
use std::time::Duration;

use crate::client::{Client, Credentials, Reply};
use crate::ports::{PortAllocator, get_peer_address};
use crate::process::Process;

pub struct Valkey {
    _process: Process,
    _ports: PortAllocator,
    pub address: SocketAddr,
    bus_port: u16,
    _directory: tempfile::TempDir,
}

impl Valkey {
    pub fn start(options: &[&str]) -> Self {
        // A child that another test is spawning would hold the probed ports until it executes its program.
        static START_LOCK: Mutex<()> = Mutex::new(());
        let _guard = START_LOCK.lock();
        let (mut ports, directory) = (PortAllocator::new(None), tempfile::tempdir().unwrap());
        let address = ports.allocate_address().unwrap();
        let bus_port = get_peer_address(address).port();
        let mut command = Command::new("valkey-server");
        command
            .args(["--bind", "127.0.0.1", "--save", "", "--port", &address.port().to_string()])
            .args(["--cluster-port", &bus_port.to_string()])
            .args(options)
            .current_dir(&directory);
        let process = Process::spawn_logged(command, &directory.path().join("valkey.log")).unwrap();
        let server =
            Self { _process: process, _ports: ports, address, bus_port, _directory: directory };
        let connect = || Client::connect(address, &Credentials::default(), Duration::from_secs(10));
        wait_until(|| connect().and_then(|mut client| client.execute(&["PING"])).is_ok());
        server
    }

    pub fn execute(&self, command: &str) -> Reply {
        let mut client =
            Client::connect(self.address, &Credentials::default(), Duration::from_secs(10))
                .unwrap();
        client.execute(&command.split(' ').collect::<Vec<_>>()).unwrap()
    }

    pub fn start_cluster() -> [Valkey; 2] {
        let nodes = [(); 2].map(|()| {
            Valkey::start(&["--cluster-enabled", "yes", "--cluster-require-full-coverage", "no"])
        });
        nodes[0].execute("CLUSTER ADDSLOTSRANGE 0 8191");
        nodes[1].execute("CLUSTER ADDSLOTSRANGE 8192 16383");
        nodes[0].execute(&format!(
            "CLUSTER MEET 127.0.0.1 {} {}",
            nodes[1].address.port(),
            nodes[1].bus_port
        ));
        for node in &nodes {
            wait_until(|| {
                let info = node.execute("CLUSTER INFO").as_text().unwrap().to_owned();
                info.contains("cluster_state:ok") && info.contains("cluster_slots_ok:16384")
            });
        }
        nodes
    }
}

fn wait_until(condition: impl Fn() -> bool) {
    let is_met = crate::wait_until(Duration::from_secs(30), condition);
    assert!(is_met, "condition is still false after 30 s");
}
