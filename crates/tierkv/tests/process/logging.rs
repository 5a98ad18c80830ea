//! The log never blocks a node.

use crate::harness::{Cluster, Process};

#[test]
fn node_takes_over_and_stops_while_its_log_is_blocked() {
    let mut cluster = Cluster::start(3, 6, "");
    cluster.kill_node(0);
    let (_unread_end, mut log) = std::io::pipe().unwrap();
    let mut command = cluster.create_serve_command(0);
    command.stderr(log.try_clone().unwrap());
    // This keeps the pipe full until its other end is dropped.
    std::thread::spawn(move || std::io::copy(&mut std::io::repeat(b'\n'), &mut log));
    cluster.nodes[0] = Some(Process::spawn(command).unwrap());
    cluster.wait_until_converged();
    cluster.kill_node(1);
    cluster.wait_until_converged();
    cluster.stop_node(0);
}
