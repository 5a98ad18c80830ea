//! Reply codes during outages, damage and changes of ownership.

use std::time::Duration;

use tierkv_engine::EngineConfig;
use tierkv_server::{Port, ServerConfig};
use tierkv_store::{Fault, FaultRule};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep};

use crate::client::{CLOSED, Client, encode_commands};
use crate::harness::{Deployment, Node, get_namespace, start_single_node, wait_until};
use crate::pipelines::create_cold_deployment;

fn get_code(reply: &str) -> &str {
    reply.split(' ').next().unwrap()
}

fn find_owner<'a>(nodes: &'a [Node], key: &str) -> Option<&'a Node> {
    let namespace = get_namespace(key);
    nodes.iter().find(|node| {
        node.cluster.list_owned_namespaces().iter().any(|owned| owned.get_id() == namespace)
    })
}

#[tokio::test(start_paused = true)]
async fn outage_gives_honest_errors_and_serves_cached_reads() {
    let engine_config = EngineConfig { write_queue_bytes: 1 << 20, ..EngineConfig::default() };
    let deployment = Deployment { engine_config, ..Deployment::default() };
    let [node, _witness] = deployment.start_nodes().await;
    let (tag, mut client) = (node.find_owned_key(), node.connect());
    client.call(&format!("SET {tag}cached 1")).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);

    let (start_time, increment) = (Instant::now(), format!("ONCE {tag}n id INCR {tag}n"));
    let steps = [
        (&*increment, "-INDETERMINATE"),
        (&format!("GET {tag}n"), "-UNAVAILABLE"),
        (&format!("SET {tag}cached {}", "x".repeat(2 << 20)), "-OOM"),
        (&format!("GET {tag}cached"), "$1"),
        (&increment, "-INDETERMINATE"),
    ];
    client.check_pipeline(&steps).await;
    assert!(start_time.elapsed() < Duration::from_secs(4));

    deployment.backend.clear_faults();
    sleep(Duration::from_secs(30)).await;
    client.check_pipeline(&[(&increment, ":1"), (&format!("GET {tag}n"), "$1")]).await;
}

#[tokio::test(start_paused = true)]
async fn unreadable_segments_give_errors_and_erase_still_works() {
    let deployment = create_cold_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    client.call(&format!("SET key {}", "v".repeat(100_000))).await;
    sleep(Duration::from_secs(5)).await;

    node.cut_off_store();
    client.check_pipeline(&[("GET key", "-UNAVAILABLE"), ("APPEND key x", "-UNAVAILABLE")]).await;
    node.backend.set_client_faults([]);
    sleep(Duration::from_secs(30)).await;
    for object_key in deployment.backend.list_keys("/table/") {
        deployment.backend.remove_object(&object_key);
    }
    client
        .check_pipeline(&[
            ("GET key", "-CORRUPT"),
            ("DBSIZE", "-CORRUPT"),
            ("KEYS *", "-CORRUPT"),
            ("RENAME key {key}2", "-CORRUPT"),
        ])
        .await;
    let replies = client.run_pipeline(&["ERASE key", "GET key"]).await;
    assert!(replies[0].starts_with('$') && replies[1] == "$null", "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn former_owner_never_serves_a_deleted_key() {
    let deployment = Deployment::default();
    let [former, others @ ..] = deployment.start_nodes::<4>().await;
    let (key, mut client) = (former.find_owned_key(), former.connect());
    let (read, multiple_read) = (format!("GET {key}"), format!("MGET {key} {key}"));
    client
        .check_steps(false, &[(&format!("SET {key} 1"), "+OK"), (&read, "$1"), (&read, "$1")])
        .await;

    former.cut_off_store();
    let other_addresses = others.each_ref().map(|node| node.peer_address);
    deployment.network.partition(&[former.peer_address], &other_addresses);
    wait_until(|| find_owner(&others, &key).is_some()).await;
    let owner = find_owner(&others, &key).unwrap();
    assert_eq!(owner.connect().call(&format!("DEL {key}")).await, ":1");

    let unchanging_write = format!("SETNX {key} 2");
    let commands = ["PING", &read, &multiple_read, &unchanging_write, "PING"];
    let replies = client.run_pipeline(&commands).await;
    let codes: Vec<_> = replies.iter().map(|reply| get_code(reply)).collect();
    assert_eq!(codes, ["+PONG", "-UNAVAILABLE", "-UNAVAILABLE", "-UNAVAILABLE", "+PONG"]);

    deployment.network.heal();
    sleep(Duration::from_secs(2)).await;
    assert_eq!(client.receive().await, CLOSED, "the connection predates the node's failure");
    assert!(former.connect().call(&read).await.starts_with("-MOVED"));
}

#[tokio::test(start_paused = true)]
async fn command_is_not_redirected_before_a_write_that_may_apply() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    node.backend.set_client_faults([FaultRule::new(Fault::Timeout)]);
    // The second command changes nothing, but a client that resent it would undo the third.
    client.send(&["SET {a}1 1", "SET {a}1 2 NX", "DEL {a}1"]).await;
    sleep(Duration::from_millis(500)).await;
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    let replies = client.receive_replies(3).await;
    let codes: Vec<_> = replies.iter().map(|reply| get_code(reply)).collect();
    assert_eq!(codes, ["-INDETERMINATE", "-UNAVAILABLE", "-INDETERMINATE"]);
}

#[tokio::test(start_paused = true)]
async fn request_is_held_until_its_namespace_has_an_owner() {
    let hold_timeout = Duration::from_secs(30);
    let node = start_single_node(ServerConfig {
        hold_timeout: hold_timeout.into(),
        ..ServerConfig::default()
    })
    .await;
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    node.connect().check_pipeline(&[("SET a 1", "+OK"), ("GET a", "$1")]).await;
}

#[tokio::test(start_paused = true)]
async fn reads_share_one_hold_timeout_across_consecutive_takeovers() {
    let hold_timeout = Duration::from_secs(3);
    let config = ServerConfig { hold_timeout: hold_timeout.into(), ..ServerConfig::default() };
    let node = start_single_node(config).await;
    assert_ne!(get_namespace("a"), get_namespace("b"));
    let manifest_prefix = format!("n{:05}/manifest/", get_namespace("b"));
    node.backend.set_faults([FaultRule::new(Fault::Timeout).with_key(&manifest_prefix)]);
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    let (mut client, start_time) = (node.connect(), Instant::now());
    client.check_pipeline(&[("EXISTS a", ":0"), ("EXISTS b", "-TRYAGAIN")]).await;
    assert!(start_time.elapsed() < hold_timeout * 11 / 10, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn refusal_repeats_until_the_pipeline_ends() {
    let hold_timeout = Duration::ZERO;
    let node = start_single_node(ServerConfig {
        hold_timeout: hold_timeout.into(),
        ..ServerConfig::default()
    })
    .await;
    let mut client = node.connect();
    let is_owner = || find_owner(std::slice::from_ref(&node), "a").is_some();
    // Repeats until the node regains the slot in the middle of a pipeline.
    let mut has_regained_slot = false;
    while !has_regained_slot {
        node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
        client.send(&["SET a 1"]).await;
        for _ in 0..20 {
            sleep(Duration::from_millis(20)).await;
            has_regained_slot = is_owner();
            client.send(&["DEL a"]).await;
        }
        let replies = client.receive_replies(21).await;
        assert!(replies.iter().all(|reply| get_code(reply) == "-TRYAGAIN"), "{replies:?}");
    }
    client.check_pipeline(&[("SET a 1", "+OK"), ("DEL a", ":1")]).await;
}

#[tokio::test(start_paused = true)]
async fn planned_move_keeps_pipelines_whole_and_counters_exact() {
    const PIPELINE_LENGTH: usize = 3000;
    let nodes: [_; 3] = Deployment::default().start_nodes().await;
    let key = nodes[0].find_owned_key();
    let (mut client, mut administrator) = (nodes[0].connect(), nodes[0].connect());
    administrator.send(&["TIERKV DRAIN"]).await;
    let (pipeline, mut total) = (vec![format!("INCR {key}"); PIPELINE_LENGTH], 0);
    let redirects = loop {
        let replies = client.run_pipeline(&pipeline).await;
        if replies[0].starts_with('-') {
            break replies;
        }
        total += PIPELINE_LENGTH;
        assert_eq!(replies[PIPELINE_LENGTH - 1], format!(":{total}"));
    };
    assert!(total > 0 && redirects.iter().all(|reply| get_code(reply) == "-MOVED"));
    assert_eq!(administrator.receive().await, "+OK");
    nodes[0].server.wait_for_drain_request().await;
    let mut client = find_owner(&nodes, &key).unwrap().connect();
    assert_eq!(client.call(&format!("GET {key}")).await, format!("${total}"));
}

#[tokio::test(start_paused = true)]
async fn planned_move_does_not_fail_a_connection_that_is_never_idle() {
    let nodes: [_; 3] = Deployment::default().start_nodes().await;
    let (key, mut client) = (nodes[0].find_owned_key(), nodes[0].connect());
    let (cluster, start_time) = (nodes[0].cluster.clone(), Instant::now());
    let drain = tokio::spawn(async move { cluster.drain().await });
    let mut command_count = 0;
    while !drain.is_finished() {
        client.send(&[format!("INCR {key}")]).await;
        command_count += 1;
        sleep(Duration::from_millis(5)).await;
    }
    assert!(start_time.elapsed() < Duration::from_secs(2), "the move waited for the guard");
    let replies = client.receive_replies(command_count).await;
    let applied_count = replies.iter().take_while(|reply| reply.starts_with(':')).count();
    assert!(
        replies[applied_count..].iter().all(|reply| get_code(reply) == "-MOVED"),
        "{replies:?}"
    );
    let mut client = find_owner(&nodes, &key).unwrap().connect();
    assert_eq!(client.call(&format!("GET {key}")).await, format!("${applied_count}"));
}

#[tokio::test(start_paused = true)]
async fn drain_answers_started_writes_before_it_closes() {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut busy, mut idle) = (node.connect(), node.connect());
    node.backend.set_client_faults([FaultRule::new(Fault::Latency(Duration::from_millis(1200)))]);
    busy.send(&["SET a 1", "INCR a"]).await;
    sleep(Duration::from_millis(1)).await;
    node.server.drain().await;
    assert_eq!(node.server.get_statistics().connections, 0);
    assert_eq!(busy.receive_replies(3).await, ["+OK", ":2", CLOSED]);
    assert_eq!(idle.receive().await, CLOSED);
}

/// Returns a node whose keys `0..key_count` are only in the store, and the commands that read them.
async fn start_node_with_cold_keys(key_count: usize) -> (Node, Vec<String>) {
    let [node] = create_cold_deployment().start_nodes().await;
    let writes: Vec<_> = (0..key_count).map(|index| format!("SET {index} {index:01000}")).collect();
    node.connect().run_pipeline(&writes).await;
    sleep(Duration::from_secs(5)).await;
    (node, (0..key_count).map(|index| format!("GET {index}")).collect())
}

#[tokio::test(start_paused = true)]
async fn long_cold_pipeline_finishes_on_a_slow_store_and_fails_in_time_on_a_hung_one() {
    for port in [Port::Cluster, Port::Proxy] {
        let (node, reads) = start_node_with_cold_keys(10_000).await;
        node.backend
            .set_client_faults([FaultRule::new(Fault::Latency(Duration::from_millis(150)))]);
        let start_time = Instant::now();
        let replies = node.connect_to_port(port).run_pipeline(&reads).await;
        assert!(replies.iter().all(|reply| reply.starts_with('$')));
        assert!(start_time.elapsed() > Duration::from_secs(2));
        check_reads_of_a_hung_store(&node, port, &reads).await;
    }
}

async fn check_reads_of_a_hung_store(node: &Node, port: Port, reads: &[String]) {
    node.backend.set_client_faults([FaultRule::new(Fault::Timeout).with_key("/table/")]);
    let start_time = Instant::now();
    let replies = node.connect_to_port(port).run_pipeline(reads).await;
    assert!(replies.iter().all(|reply| get_code(reply) == "-UNAVAILABLE"));
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn cold_read_of_many_slots_fails_in_time_on_a_hung_store() {
    let (node, _) = start_node_with_cold_keys(2000).await;
    let keys = String::from_iter((0..2000).map(|index| format!(" {index}")));
    check_reads_of_a_hung_store(&node, Port::Proxy, &[format!("MGET{keys}")]).await;
}

#[tokio::test(start_paused = true)]
async fn time_without_an_owner_counts_against_the_read_timeout() {
    let (node, reads) = start_node_with_cold_keys(100).await;
    node.backend.set_client_faults([FaultRule::new(Fault::Timeout).with_key("/table/")]);
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    let (mut client, mut reply) = (node.connect(), "-TRYAGAIN".to_owned());
    while get_code(&reply) == "-TRYAGAIN" {
        let start_time = Instant::now();
        reply = client.call(&reads[0]).await;
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    }
    assert_eq!(get_code(&reply), "-UNAVAILABLE");
}

#[tokio::test(start_paused = true)]
async fn time_without_an_owner_counts_against_the_read_timeout_on_the_endpoint() {
    for key_count in [1, 2000] {
        for outage_ms in [300, 700, 1100, 1500, 3000] {
            let (node, reads) = start_node_with_cold_keys(key_count).await;
            let (mut client, start_time) = (node.connect_to_port(Port::Proxy), Instant::now());
            start_takeovers(&node, Duration::from_millis(outage_ms), Fault::Timeout);
            let replies = client.run_pipeline(&reads).await;
            assert!(replies.iter().all(|reply| get_code(reply) == "-UNAVAILABLE"));
            let duration = start_time.elapsed();
            assert!(duration < Duration::from_secs(2), "{duration:?}: {key_count}, {outage_ms}");
        }
    }
}

/// Leaves all namespaces without an owner for about `duration`, and applies `table_fault` to loads.
fn start_takeovers(node: &Node, duration: Duration, table_fault: Fault) {
    node.cut_off_store();
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    let backend = node.backend.clone();
    tokio::spawn(async move {
        sleep(duration / 2).await;
        let latency = FaultRule::new(Fault::Latency(duration / 16));
        backend.set_client_faults([FaultRule::new(table_fault).with_key("/table/"), latency]);
    });
}

/// The reads arrive 100 ms apart, on one slot or on many, so old and new ones wait together.
#[tokio::test(start_paused = true)]
async fn each_read_of_a_busy_endpoint_connection_ends_within_two_seconds() {
    const READ_COUNT: u32 = 40;
    const INTERVAL: Duration = Duration::from_millis(100);
    for (key_count, outage_ms) in [(1, 0), (40, 0), (1, 1200), (40, 1200), (40, 3000)] {
        for table_fault in [Fault::Timeout, Fault::Latency(Duration::from_millis(1200))] {
            let case = format!("{key_count} keys, {outage_ms} ms, {table_fault:?}");
            let (node, reads) = start_node_with_cold_keys(key_count).await;
            let (client_stream, server_stream) = tokio::io::duplex(1 << 20);
            node.serve_stream(Port::Proxy, server_stream);
            let (reader, mut writer) = tokio::io::split(client_stream);
            let mut client = Client::new(tokio::io::join(reader, tokio::io::sink()));
            start_takeovers(&node, Duration::from_millis(outage_ms), table_fault);
            let start_time = Instant::now();
            let send_reads = async {
                for read in reads.iter().cycle().take(READ_COUNT as usize) {
                    writer.write_all(&encode_commands(&[read])).await.unwrap();
                    sleep(INTERVAL).await;
                }
            };
            tokio::join!(send_reads, async {
                for index in 0..READ_COUNT {
                    client.receive().await;
                    let duration = start_time.elapsed() - index * INTERVAL;
                    assert!(
                        duration < Duration::from_secs(2),
                        "{case}: read {index}, {duration:?}"
                    );
                }
            });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn time_of_a_load_counts_against_the_wait_for_the_next_owner() {
    let (node, reads) = start_node_with_cold_keys(1).await;
    let slow_tables =
        FaultRule::new(Fault::Latency(Duration::from_millis(1200))).with_key("/table/");
    node.backend.set_client_faults([slow_tables]);
    let (mut client, start_time) = (node.connect(), Instant::now());
    client.send(&reads).await;
    sleep(Duration::from_millis(1000)).await;
    node.cut_off_store();
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    let reply = client.receive().await;
    assert!(["-TRYAGAIN", "-UNAVAILABLE"].contains(&get_code(&reply)), "{reply}");
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
}

/// One owner is missing for 2.5 s at the start of the pipeline, and for 0.5 s again 15 s later.
#[tokio::test(start_paused = true)]
async fn long_endpoint_pipeline_is_held_again_after_an_earlier_hold_has_timed_out() {
    const STEP_COUNT: usize = 600;
    let node = start_single_node(ServerConfig::default()).await;
    let find_key = |namespace| {
        (0..).map(|index| index.to_string()).find(|key| get_namespace(key) == namespace).unwrap()
    };
    node.connect().call(&format!("SET {} {}", find_key(1), "x".repeat(100_000))).await;
    let step = [format!("GET {}", find_key(0)), format!("GET {}", find_key(1)), "WAIT 0 0".into()];
    let commands = Vec::from_iter(step.into_iter().cycle().take(3 * STEP_COUNT));
    let interrupt_namespace = async |duration_ms| {
        node.backend
            .set_client_faults([FaultRule::new(Fault::Unavailable).with_key("00000/manifest")]);
        let namespaces = node.cluster.list_owned_namespaces();
        namespaces.iter().find(|namespace| namespace.get_id() == 0).unwrap().fence();
        sleep(Duration::from_millis(duration_ms)).await;
        node.backend.set_client_faults([]);
    };
    let mut client = node.connect_to_port(Port::Proxy);
    let read_slowly = async {
        client.send(&commands).await;
        let mut replies = Vec::new();
        for _ in 0..STEP_COUNT {
            replies.push(client.receive_replies(3).await.remove(0));
            sleep(Duration::from_millis(50)).await;
        }
        replies
    };
    let (replies, ()) = tokio::join!(read_slowly, async {
        interrupt_namespace(2500).await;
        sleep(Duration::from_secs(15)).await;
        interrupt_namespace(500).await;
    });
    let last_error_index = replies.iter().rposition(|reply| reply.starts_with('-')).unwrap();
    assert!(last_error_index < 200, "{last_error_index}: {}", replies[last_error_index]);
}

#[tokio::test(start_paused = true)]
async fn isolated_node_fails_a_pipeline_in_time_in_an_outage() {
    let deployment = Deployment::default();
    let [node, other, third] = deployment.start_nodes().await;
    let reads = [&other, &node].map(|owner| format!("GET {}", owner.find_owned_key()));
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    deployment.network.partition(&[node.peer_address], &[other.peer_address, third.peer_address]);
    let start_time = Instant::now();
    let replies = node.connect().run_pipeline(&reads).await;
    let duration = start_time.elapsed();
    assert!(duration < Duration::from_secs(2), "the pipeline took {duration:?}: {replies:?}");
}

#[tokio::test(start_paused = true)]
async fn slot_without_an_owner_is_unavailable_while_the_store_throttles() {
    let (node, reads) = start_node_with_cold_keys(100).await;
    let throttle = Fault::Throttle { requests_per_second: 0, prefix_depth: Some(0) };
    node.backend.set_client_faults([FaultRule::new(throttle)]);
    let mut client = node.connect();
    assert_eq!(get_code(&client.call(&reads[0]).await), "-UNAVAILABLE");
    node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
    let start_time = Instant::now();
    let replies = client.run_pipeline(&reads).await;
    assert!(replies.iter().all(|reply| get_code(reply) == "-UNAVAILABLE"), "{replies:?}");
    assert!(start_time.elapsed() < Duration::from_secs(1), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn stopping_node_redirects_for_the_shutdown_delay() {
    let [node, successor] = Deployment::default().start_nodes().await;
    let (key, mut client) = (node.find_owned_key(), node.connect());
    node.cluster.shut_down().await;
    let redirect = async {
        sleep(ServerConfig::default().shutdown_delay.get() - Duration::from_millis(100)).await;
        client.call(&format!("GET {key}")).await
    };
    let ((), reply) = tokio::join!(node.server.drain(), redirect);
    assert!(reply.starts_with("-MOVED") && reply.ends_with(&successor.address), "{reply}");
    assert_eq!(client.receive().await, CLOSED);
}

#[tokio::test(start_paused = true)]
async fn stopping_node_announces_the_new_owners_to_clients_that_asked() {
    let [node, successor] = Deployment::default().start_nodes().await;
    let (mut subscriber, mut other_client) = (node.connect(), node.connect());
    other_client.call("HELLO 3").await;
    subscriber.run_pipeline(&["HELLO 3", "CLIENT SETINFO LIB-NAME node-redis"]).await;
    assert_eq!(
        subscriber.call("CLIENT MAINT_NOTIFICATIONS ON moving-endpoint-type none").await,
        "+OK"
    );
    node.cluster.shut_down().await;
    node.server.drain().await;
    let notice = subscriber.receive().await;
    let expected_end = format!(" *[*[${} ${} $0-16383]]]", node.address, successor.address);
    assert!(notice.starts_with(">[$SMIGRATED :") && notice.ends_with(&expected_end), "{notice}");
    assert_eq!([subscriber.receive().await, other_client.receive().await], [CLOSED; 2]);
}

#[tokio::test(start_paused = true)]
async fn refusals_end_on_a_connection_that_never_pauses() {
    const ROUND_COUNT: usize = 2000;
    // One cold read per round keeps replies outstanding. Five also reach the limit on loads.
    for cold_read_count in [1, 5] {
        let mut deployment = create_cold_deployment();
        deployment.server_config.hold_timeout = Duration::ZERO.into();
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect();
        client.call(&format!("SET key {}", "v".repeat(1000))).await;
        sleep(Duration::from_secs(5)).await;
        node.backend.set_client_faults([FaultRule::new(Fault::Timeout).with_key("/table/")]);
        let namespaces = node.cluster.list_owned_namespaces();
        assert_ne!(get_namespace("b"), get_namespace("key"));
        namespaces.iter().find(|owned| owned.get_id() == get_namespace("b")).unwrap().fence();

        let round = [vec!["GET key"; cold_read_count], vec!["GET b"]].concat();
        let (reader, mut writer) = tokio::io::split(client.0);
        let mut receiver = Client::new(tokio::io::join(reader, tokio::io::sink()));
        let send = async {
            for _ in 0..ROUND_COUNT {
                writer.write_all(&encode_commands(&round)).await.unwrap();
                sleep(Duration::from_millis(5)).await;
            }
        };
        let ((), replies) = tokio::join!(send, receiver.receive_replies(ROUND_COUNT * round.len()));
        let codes: Vec<_> = replies
            .chunks(round.len())
            .map(|replies| get_code(&replies[cold_read_count]))
            .collect();
        assert_eq!(codes[0], "-TRYAGAIN");
        assert!(
            codes[ROUND_COUNT * 3 / 4..].iter().all(|code| *code == "$null"),
            "{cold_read_count}"
        );
    }
}
