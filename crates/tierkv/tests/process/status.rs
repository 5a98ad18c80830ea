//! What the metrics, `tierkv status` and `tierkv top` show of a running cluster.

use std::time::Duration;

use rustix::process::{Signal, WaitOptions, waitpid};
use serde_json::json;

use crate::harness::{Cluster, StoreKind, connect, create_command, run_to_success, wait_until};

fn run_tool(cluster: &Cluster, arguments: &[&str]) -> String {
    run_to_success(create_command().args(arguments).args(["--address", &cluster.get_address(0)]))
}

#[test]
fn latency_includes_the_wait_in_the_socket() {
    let mut cluster = Cluster::start(1, 1, "");
    let mut client = connect(cluster.get_address(0).parse().unwrap()).unwrap();
    client.execute(&["PING"]).unwrap();
    let node = cluster.nodes[0].as_mut().unwrap();
    node.send_signal(Signal::STOP);
    waitpid(Some(node.get_pid()), WaitOptions::UNTRACED).unwrap();
    client.send(b"ECHO text\r\n").unwrap();
    std::thread::sleep(Duration::from_millis(400));
    node.send_signal(Signal::CONT);
    client.receive().unwrap();
    let info = client.execute(&["INFO", "commandstats"]).unwrap();
    let (_, text) = info.as_text().unwrap().split_once("cmdstat_echo:calls=1,usec=").unwrap();
    let latency_us: u64 = text.split(',').next().unwrap().parse().unwrap();
    assert!(latency_us >= 350_000, "{latency_us}");
}

#[test]
fn status_and_top_name_the_hot_slot_and_the_reads_behind_commits() {
    let cluster = Cluster::start(2, 2, "--direct-writes");
    let clients = [0, 1].map(|index| connect(cluster.get_address(index).parse().unwrap()).unwrap());
    let owner = clients.into_iter().find_map(|mut client| {
        let reply = client.execute(&["SET", "foo", "1"]).unwrap();
        (reply.as_text() == Some("OK")).then_some(client)
    });
    let (mut client, commands) =
        (owner.unwrap(), format!("SET foo 1\r\n{}", "GET foo\r\n".repeat(4999)));
    let mut run_pipeline = || {
        client.send(commands.as_bytes()).unwrap();
        (0..5000).for_each(|_| drop(client.receive().unwrap()));
    };
    let expected = [
        "slot 12182 is hot, with 100%",
        "for a write on the same connection",
        "The cluster has converged",
        env!("CARGO_PKG_VERSION"),
    ];
    wait_until("status names the slot", || {
        run_pipeline();
        let status = run_tool(&cluster, &["status"]);
        expected.iter().all(|text| status.contains(text))
    });
    wait_until("top lists the slot, the user and the key", || {
        let view = std::thread::scope(|scope| {
            let mut command = create_command();
            command.args(["top", "--once", "--keys", "--address", &cluster.get_address(0)]);
            let top = scope.spawn(move || run_to_success(&mut command));
            while !top.is_finished() {
                run_pipeline();
            }
            top.join().unwrap()
        });
        ["\n12182 ", "\ndefault ", "\nfoo "].iter().all(|text| view.contains(text))
    });
    assert!(!run_tool(&cluster, &["top", "--once"]).contains("foo"));
}

#[test]
fn status_names_throttling() {
    let cluster = Cluster::start_on(StoreKind::StandIn, 1, 1, "");
    cluster.store.set_faults(json!([{"fault": "throttle", "methods": ["PUT"], "requests_per_second": 4, "prefix_depth": 0}]));
    let mut client = cluster.create_client();
    wait_until("status names the throttling", || {
        client.run_command(&["INCR", "key"]);
        run_tool(&cluster, &["status"]).contains("Node node0: the object store throttles it")
    });
}
