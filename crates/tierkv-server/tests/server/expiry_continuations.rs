//! Both ports take or refuse a write together with the expiry command behind it.

use std::time::Duration;

use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule};
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node};

const PORTS: [Port; 2] = [Port::Cluster, Port::Proxy];

/// Ends the outage of `node`, and returns the `TTL` replies of the rows `0..row_count`.
async fn read_final_ttls(node: &Node, row_count: usize) -> Vec<String> {
    node.backend.set_client_faults([]);
    sleep(Duration::from_secs(30)).await;
    let commands = Vec::from_iter((0..row_count).map(|row| format!("TTL {row}")));
    node.connect().run_pipeline(&commands).await
}

#[tokio::test(start_paused = true)]
async fn outage_does_not_separate_a_write_from_an_expiry_in_a_later_read() {
    const ROW_COUNT: usize = 40;
    for port in PORTS {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 64 << 10;
        let [node] = deployment.start_nodes().await;
        for row in 0..ROW_COUNT {
            node.connect()
                .run_pipeline(&[format!("HSET {row} field 1"), format!("EXPIRE {row} 500")])
                .await;
        }
        node.cut_off_store();
        let mut clients = Vec::new();
        for row in 0..ROW_COUNT {
            let mut client = node.connect_to_port(port);
            client.send(&[format!("HSET {row} field {:04000}", 0)]).await;
            sleep(Duration::from_millis(1)).await;
            client.send(&[format!("EXPIRE {row} 900")]).await;
            clients.push(client);
        }
        let (mut refusals, start_time) = (Vec::new(), Instant::now());
        for client in &mut clients {
            let replies = client.receive_replies(2).await;
            assert_eq!(replies[0], replies[1], "{port:?}");
            refusals.push(replies[0].starts_with("-OOM"));
        }
        assert!(start_time.elapsed() < Duration::from_secs(5));
        assert!(refusals.contains(&true) && refusals.contains(&false));
        for (ttl, is_refused) in read_final_ttls(&node, ROW_COUNT).await.iter().zip(refusals) {
            assert!(ttl.starts_with(if is_refused { ":4" } else { ":8" }), "{ttl}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn full_response_does_not_separate_a_write_from_its_expiry() {
    for port in PORTS {
        let [node] = Deployment::default().start_nodes().await;
        let mut client = node.connect_to_port(port);
        client.call(&format!("SET 0 {}", "v".repeat(2 << 20))).await;
        node.cut_off_store();
        client.run_pipeline(&["GETSET 0 new", "EXPIRE 0 900"]).await;
        let ttls = read_final_ttls(&node, 1).await;
        assert!(ttls[0].starts_with(":8"), "{ttls:?} on {port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn increment_of_a_closed_connection_keeps_its_expiry() {
    for port in PORTS {
        let [node] = Deployment::default().start_nodes().await;
        let mut client = node.connect_to_port(port);
        sleep(Duration::from_secs(1)).await;
        node.connect().call("INCR 0").await;
        client.send(&["INCR 0", "EXPIRE 0 900"]).await;
        drop(client);
        let ttls = read_final_ttls(&node, 1).await;
        assert!(ttls[0].starts_with(":8"), "{ttls:?} on {port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refused_writes_of_the_last_written_key_obey_the_limit_on_unread_replies() {
    for port in PORTS {
        let [node] = Deployment::default().start_nodes().await;
        let mut client = node.connect_to_port(port);
        client.call("SET k 1").await;
        // The errors exceed 8 MiB, so the write behind them must wait for the client.
        client.send(&vec!["ONCE k id"; 500_000]).await;
        client.send(&["SET k 2"]).await;
        sleep(Duration::from_millis(500)).await;
        assert_eq!(node.connect().call("GET k").await, "$1", "{port:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn unread_replies_do_not_separate_a_write_from_an_expiry_with_a_request_id() {
    for entry_index in 0..2 {
        let nodes: [Node; 2] = Deployment::default().start_nodes().await;
        let key = nodes[0].find_owned_key();
        let mut client = nodes[entry_index].connect_to_port(Port::Proxy);
        client.call(&format!("SETRANGE {key}large {} x", 9 << 20)).await;
        client
            .send(&[format!("GETSET {key}large small"), format!("ONCE {key} first SET {key} 1")])
            .await;
        sleep(Duration::from_millis(500)).await;
        client.send(&[format!("ONCE {key} second EXPIRE {key} 900")]).await;
        sleep(Duration::from_secs(1)).await;
        let ttl = nodes[0].connect().call(&format!("TTL {key}")).await;
        assert!(ttl.starts_with(":8"), "{ttl} through node {entry_index}");
    }
}

/// The thread stops between the two commands, so it reads the `EXPIRE` after that one's deadline.
#[tokio::test(start_paused = true)]
async fn stalled_entry_thread_does_not_separate_a_write_from_its_expiry() {
    let [node] = Deployment::default().start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.send(&["HSET 0 field 1"]).await;
    sleep(Duration::from_millis(5)).await;
    client.send(&["EXPIRE 0 900"]).await;
    tokio::time::advance(Duration::from_millis(3100)).await;
    let replies = client.receive_replies(2).await;
    let ttls = read_final_ttls(&node, 1).await;
    assert!(ttls[0].starts_with(":8"), "{ttls:?} after {replies:?}");
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_second_write_does_not_separate_the_first_from_its_expiry() {
    let cases = PORTS.into_iter().flat_map(|port| [(port, "HSET 0 c 1"), (port, "HDEL 0 b")]);
    for (port, last_write) in cases {
        let [node] = Deployment::default().start_nodes().await;
        let mut client = node.connect_to_port(port);
        node.cut_off_store();
        client.send(&["HSET 0 a 1"]).await;
        sleep(Duration::from_millis(2)).await;
        client.send(&["HSET 0 b 1", last_write, "EXPIRE 0 900"]).await;
        let replies = client.receive_replies(4).await;
        let ttls = read_final_ttls(&node, 1).await;
        assert!(ttls[0].starts_with(":8"), "{ttls:?} after {replies:?} on {port:?}");
    }
}

/// Each `EXPIRE` copies a large row, which takes the queue far above its limit.
#[tokio::test(start_paused = true)]
async fn full_queue_takes_each_expiry_that_directly_follows_its_write() {
    const ROW_COUNT: usize = 10;
    let mut deployment = Deployment::default();
    deployment.engine_config.write_queue_bytes = 64 << 20;
    let [node] = deployment.start_nodes().await;
    node.cut_off_store();
    let mut clients = Vec::from_iter((0..ROW_COUNT).map(|_| node.connect()));
    for command in ["SETRANGE # 4999999 x", "EXPIRE # 900"] {
        for (row, client) in clients.iter_mut().enumerate() {
            client.send(&[command.replace('#', &row.to_string())]).await;
        }
        sleep(Duration::from_millis(10)).await;
    }
    let ttls = read_final_ttls(&node, ROW_COUNT).await;
    assert!(ttls.iter().all(|ttl| ttl.starts_with(":8")), "{ttls:?}");
}

#[tokio::test(start_paused = true)]
async fn outage_does_not_separate_an_mset_from_the_expiry_of_each_key() {
    for (entry_index, is_queue_full) in [(0, false), (0, true), (1, false), (1, true)] {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 64 << 10;
        let nodes: [Node; 2] = deployment.start_nodes().await;
        let tag = nodes[0].find_owned_key();
        let mut client = nodes[entry_index].connect_to_port(Port::Proxy);
        assert_eq!(client.call(&format!("GET {tag}")).await, "$null");
        deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        client.send(&[format!("MSET {tag}first 1 {tag} 1")]).await;
        sleep(Duration::from_millis(2)).await;
        let _writer = if is_queue_full { Some(nodes[0].fill_write_queue().await) } else { None };
        let commands = ["SET #second 1", "EXPIRE #first 900", "EXPIRE # 900", "EXPIRE #second 900"];
        client.send(&commands.map(|command| command.replace('#', &tag))).await;
        let replies = client.receive_replies(5).await;
        let codes = Vec::from_iter(replies.iter().filter_map(|reply| reply.split(' ').next()));
        let mut expected = ["-INDETERMINATE"; 5];
        if is_queue_full {
            (expected[1], expected[4]) = ("-OOM", ":0");
        }
        assert_eq!(codes, expected, "node {entry_index}");
        deployment.backend.set_faults([]);
        sleep(Duration::from_secs(30)).await;
        let reads = ["", "first", "second"].map(|suffix| format!("TTL {tag}{suffix}"));
        let ttls = client.run_pipeline(&reads).await;
        let prefixes = Vec::from_iter(ttls.iter().map(|ttl| &ttl[..2]));
        assert_eq!(prefixes, [":8", ":8", if is_queue_full { ":-" } else { ":8" }], "{ttls:?}");
        assert!(!is_queue_full || ttls[2] == ":-2", "{ttls:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_write_does_not_separate_an_acknowledged_one_from_its_expiry() {
    for port in PORTS {
        let mut deployment = Deployment::default();
        deployment.engine_config.write_queue_bytes = 64 << 10;
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect_to_port(port);
        client.call("HSET 0 a 1").await;
        node.cut_off_store();
        let mut other_client = node.connect();
        other_client
            .send(&Vec::from_iter((1..40).map(|row| format!("SET {row} {:04000}", 0))))
            .await;
        sleep(Duration::from_millis(1500)).await;
        client.check_pipeline(&[(&*format!("HSET 0 b {:08000}", 0), "-OOM")]).await;
        let reply = client.call("EXPIRE 0 900").await;
        let ttls = read_final_ttls(&node, 1).await;
        assert!(ttls[0].starts_with(":8"), "{ttls:?} after {reply} on {port:?}");
    }
}

/// Each pipeline is sent whole, and in two parts that are split at each of its commands.
#[tokio::test(start_paused = true)]
async fn outage_leaves_no_row_of_a_pipeline_without_its_expiry() {
    const MIDDLE_COMMANDS: [&[&str]; 9] = [
        &["HSET # b 1", "HSET # c 1", "HSET # d 1", "HSET # e 1"],
        &["HDEL # b", "HDEL # c"],
        &["HSET other# a 1"],
        &["HSET {#}other a 1"],
        &["HSET {#}other a 1", "EXPIRE {#}other 900"],
        &["HGET # a"],
        &["HGET # a", "HSET # b 1"],
        &["HEXPIRE # 950 FIELDS 1 a"; 4],
        &["MULTI", "HSET {#}other a 1", "HSET # b 1", "EXEC"],
    ];
    let mut failures = Vec::new();
    for port in PORTS {
        let [node] = Deployment::default().start_nodes().await;
        node.cut_off_store();
        let mut cases = Vec::new();
        for middle in MIDDLE_COMMANDS {
            let commands = [&["HSET # a 1"], middle, &["EXPIRE # 900"]].concat();
            for split_index in 1..=commands.len() {
                let row = cases.len().to_string();
                let commands = Vec::from_iter(commands.iter().map(|text| text.replace('#', &row)));
                let mut client = node.connect_to_port(port);
                client.send(&commands[..split_index]).await;
                sleep(Duration::from_millis(2)).await;
                client.send(&commands[split_index..]).await;
                cases.push((client, commands, split_index));
            }
        }
        let mut replies = Vec::new();
        for (client, commands, _) in &mut cases {
            replies.push(client.receive_replies(commands.len()).await);
        }
        let ttls = read_final_ttls(&node, cases.len()).await;
        for (((_, commands, split_index), replies), ttl) in cases.iter().zip(replies).zip(ttls) {
            if !ttl.starts_with(":8") {
                failures.push(format!("{port:?} {commands:?} at {split_index}: {ttl} {replies:?}"));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

/// The write waits for credit until it is too old, and its expiry command would still be in time.
#[tokio::test(start_paused = true)]
async fn expiry_does_not_apply_behind_a_write_that_became_too_old() {
    let mut deployment = Deployment::default();
    deployment.server_config.client_buffer_bytes = 20 << 20;
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.run_pipeline(&[&format!("SETRANGE large {} x", 11 << 20), "SET 0 old"]).await;
    client.send(&["GET large"]).await;
    sleep(Duration::from_millis(500)).await;
    client.send(&["GETSET 0 new", "EXPIRE 0 900"]).await;
    sleep(Duration::from_millis(3200)).await;
    let replies = client.receive_replies(3).await.split_off(1);
    assert!(replies.iter().all(|reply| reply.starts_with("-UNAVAILABLE")), "{replies:?}");
    assert_eq!(node.connect().run_pipeline(&["GET 0", "TTL 0"]).await, ["$old", ":-1"]);
}
