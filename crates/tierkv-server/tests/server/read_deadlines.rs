//! On the endpoint, a read ends within 2 s of its arrival, unless its client causes the wait (F7).

use std::time::Duration;

use tierkv_runtime::instrument::take_probe_counts;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::io::AsyncWriteExt;
use tokio::time::{Instant, sleep, sleep_until};

use crate::access_rules::{connect_as, load_users};
use crate::client::{Client, encode_commands};
use crate::harness::{Deployment, Node, get_namespace};
use crate::pipelines::create_cold_deployment;
use crate::proxy_deadlines::{interrupt_namespace, start_distant_nodes};

/// Leaves a busy machine 100 ms of the promised 2 s.
const READ_LIMIT: Duration = Duration::from_millis(1900);
const COLD_ROW_COUNT: usize = 8;

/// Without standbys, no replica answers in place of an owner.
async fn start_cold_nodes() -> (Deployment, [Node; 3]) {
    let deployment = Deployment { has_standbys: false, ..create_cold_deployment() };
    let nodes = start_distant_nodes(&deployment, 1).await;
    for node in &nodes {
        let (tag, mut client) = (node.find_owned_key(), node.connect());
        let create_write = |index| format!("SETRANGE {tag}cold{index} 100000 x");
        client.run_pipeline(&Vec::from_iter((0..COLD_ROW_COUNT).map(create_write))).await;
    }
    sleep(Duration::from_secs(5)).await;
    (deployment, nodes)
}

fn create_table_fault(fault: Fault) -> FaultRule {
    FaultRule::new(fault).with_key("/table/").with_method(Method::Get)
}

/// Sends `fetch` at each multiple of `interval` for `duration`, without waiting for replies. Returns the
/// replies to each fetch, and their latency from its intended send time.
async fn run_open_loop(
    node: &Node,
    fetch: &[String],
    interval: Duration,
    duration: Duration,
) -> Vec<(Vec<String>, Duration)> {
    let (client_stream, server_stream) = tokio::io::duplex(4 << 20);
    node.serve_stream(Port::Proxy, server_stream);
    let (reader, mut writer) = tokio::io::split(client_stream);
    let mut client = Client::new(tokio::io::join(reader, tokio::io::sink()));
    let (start_time, request) = (Instant::now(), encode_commands(fetch));
    let send_times =
        (0..duration.div_duration_f64(interval) as u32).map(|index| start_time + index * interval);
    let send = async {
        for time in send_times.clone() {
            sleep_until(time).await;
            writer.write_all(&request).await.unwrap();
        }
    };
    let receive = async {
        let mut results = Vec::new();
        for time in send_times.clone() {
            results.push((client.receive_replies(fetch.len()).await, time.elapsed()));
        }
        results
    };
    tokio::join!(send, receive).1
}

/// As in a cold start, reads first wait for a takeover, and then for loads. The higher rate exceeds the
/// window of 512 reads.
#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_an_owner_and_then_for_the_store_fail_in_time() {
    for (interval_ms, outage_ms) in [(50, 1000), (50, 3000), (2, 1000), (2, 3000)] {
        let (deployment, [entry, owner, _other]) = start_cold_nodes().await;
        let (tag, local_tag) = (owner.find_owned_key(), entry.find_owned_key());
        let fetch = [
            format!("STRLEN {tag}cold0"),
            format!("STRLEN {local_tag}cold0"),
            format!("GET {local_tag}absent"),
        ];
        deployment.backend.set_faults([create_table_fault(Fault::Timeout)]);
        let (interval, duration) = (Duration::from_millis(interval_ms), Duration::from_secs(10));
        let ((), results) = tokio::join!(
            biased;
            interrupt_namespace(&owner, &tag, Duration::from_millis(outage_ms)),
            run_open_loop(&entry, &fetch, interval, duration)
        );
        for (index, (replies, latency)) in results.iter().enumerate() {
            let context = format!("fetch {index}, {interval:?} apart, outage of {outage_ms} ms");
            assert!(*latency <= READ_LIMIT, "{latency:?}: {context}");
            assert!(replies[..2].iter().all(|reply| reply.starts_with("-UNAVAILABLE")));
            assert_eq!(replies[2], "$null", "{context}");
        }
    }
}

/// On real processes, the attempts of such reads saturated the event loops, which delayed their deadlines.
#[tokio::test(start_paused = true)]
async fn reads_that_wait_for_a_takeover_are_not_all_repeated() {
    const READ_COUNT: usize = 400;
    let (_deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    let keys = (0..).map(|index| format!("absent{index}"));
    let keys = keys.filter(|key| get_namespace(key) == get_namespace(&tag)).take(READ_COUNT);
    let reads = Vec::from_iter(keys.map(|key| format!("GET {key}")));
    take_probe_counts();
    let ((), replies) = tokio::join!(
        biased;
        interrupt_namespace(&owner, &tag, Duration::from_millis(1000)),
        client.run_pipeline(&reads)
    );
    assert_eq!(replies, ["$null"; READ_COUNT]);
    let refusal_count = take_probe_counts()["server.read_refused_before_takeover"];
    assert!(refusal_count < 15 * READ_COUNT as u64, "{refusal_count} attempts were refused");
}

/// The reply of the first command is held with its batch until a read loses its link, after 1 s.
#[tokio::test(start_paused = true)]
async fn finished_command_before_a_fetch_does_not_extend_its_deadline() {
    for command in ["PING", "CLIENT SETNAME scorer"] {
        let (deployment, [entry, owner, _other]) = start_cold_nodes().await;
        let read = format!("STRLEN {}cold0", owner.find_owned_key());
        assert_eq!(entry.connect_to_port(Port::Proxy).call(&read).await, ":100001");
        deployment.network.block_streams(entry.peer_address, owner.peer_address);
        let (commands, start_time) = ([command.to_owned(), read], Instant::now());
        let replies = entry.connect_to_port(Port::Proxy).run_pipeline(&commands).await;
        assert!(replies[1].starts_with("-UNAVAILABLE"), "{replies:?}");
        assert!(start_time.elapsed() <= READ_LIMIT, "{:?} behind {command}", start_time.elapsed());
    }
}

/// The entry node's thread stops for 800 ms after the fetch has arrived.
#[tokio::test(start_paused = true)]
async fn delay_of_the_entry_node_does_not_extend_the_deadline_of_a_fetch() {
    let (deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    let fetch = [format!("GET {}absent", entry.find_owned_key()), format!("STRLEN {tag}cold0")];
    assert_eq!(client.run_pipeline(&fetch).await, ["$null", ":100001"]);
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    let start_time = Instant::now();
    client.send(&fetch).await;
    tokio::time::advance(Duration::from_millis(800)).await;
    let replies = client.receive_replies(2).await;
    assert!(replies[0] == "$null" && replies[1].starts_with("-UNAVAILABLE"), "{replies:?}");
    assert!(start_time.elapsed() <= READ_LIMIT, "{:?}", start_time.elapsed());
}

/// Returns the time until the last error of a deep pipeline of hanging loads, if each pass over the
/// tasks of the nodes takes `pass_time`.
async fn measure_deep_pipeline(pass_time: Duration) -> Duration {
    let (deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    deployment.backend.set_faults([create_table_fault(Fault::Timeout)]);
    let reads = (0..6000).map(|index| format!("STRLEN {tag}cold{}", index % COLD_ROW_COUNT));
    tokio::spawn(async move {
        loop {
            tokio::time::advance(pass_time).await;
        }
    });
    let (reads, start_time) = (Vec::from_iter(reads), Instant::now());
    let replies = tokio::spawn(async move { client.run_pipeline(&reads).await }).await.unwrap();
    assert!(replies.iter().all(|reply| reply.starts_with("-UNAVAILABLE")));
    start_time.elapsed()
}

/// Known issue: journal/bugs/cold-reads-exceed-two-seconds.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the last read failed after")]
async fn known_bug_deep_pipeline_fails_in_time_on_a_node_that_lacks_cpu_time() {
    let latency = measure_deep_pipeline(Duration::from_millis(40)).await;
    assert!(latency <= Duration::from_secs(2), "the last read failed after {latency:?}");
}

#[tokio::test(start_paused = true)]
async fn deep_pipeline_fails_in_time_on_a_node_with_cpu_time() {
    let latency = measure_deep_pipeline(Duration::from_micros(200)).await;
    assert!(latency <= Duration::from_secs(2), "the last read failed after {latency:?}");
}

/// The link is closed after 1 s of silence, and the next one carries both reads in one batch.
#[tokio::test(start_paused = true)]
async fn cached_read_that_waited_for_a_link_does_not_wait_for_a_later_load() {
    let (deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    assert_eq!(client.call(&format!("GET {tag}absent")).await, "$null");
    deployment.backend.set_faults([create_table_fault(Fault::Timeout)]);
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    let start_time = Instant::now();
    client.send(&[format!("GET {tag}absent")]).await;
    sleep(Duration::from_millis(900)).await;
    client.send(&[format!("STRLEN {tag}cold0")]).await;
    sleep(Duration::from_millis(400)).await;
    deployment.network.heal();
    assert_eq!(client.receive().await, "$null");
    assert!(start_time.elapsed() <= READ_LIMIT, "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn reads_of_a_slow_reader_succeed_after_a_failover() {
    const READ_COUNT: usize = 300;
    let (_deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    let create_read = |index| format!("GET {tag}cold{}", index % COLD_ROW_COUNT);
    let reads = Vec::from_iter((0..READ_COUNT).map(create_read));
    let outage = Duration::from_millis(800);
    tokio::join!(biased; interrupt_namespace(&owner, &tag, outage), client.send(&reads));
    sleep(Duration::from_secs(4)).await;
    let replies = client.receive_replies(READ_COUNT).await;
    assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None);
}

#[tokio::test(start_paused = true)]
async fn cold_read_behind_a_write_that_waits_for_an_owner_gets_its_whole_timeout() {
    let (_deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    let commands = [format!("SET {tag} 1"), format!("STRLEN {tag}cold0")];
    let ((), replies) = tokio::join!(
        biased;
        interrupt_namespace(&owner, &tag, Duration::from_millis(1900)),
        client.run_pipeline(&commands)
    );
    assert_eq!(replies, ["+OK", ":100001"]);
}

async fn check_pipeline_of_slow_loads(latency_ms: u64) {
    const READ_COUNT: usize = 6000;
    let (deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let slow_loads = create_table_fault(Fault::Latency(Duration::from_millis(latency_ms)));
    deployment.backend.set_faults([slow_loads]);
    let tags = [owner.find_owned_key(), entry.find_owned_key()];
    let create_read = |index: usize| format!("STRLEN {}cold0", tags[index % 2]);
    let (reads, start_time) = (Vec::from_iter((0..READ_COUNT).map(create_read)), Instant::now());
    let replies = entry.connect_to_port(Port::Proxy).run_pipeline(&reads).await;
    assert_eq!(replies.iter().find(|reply| *reply != ":100001"), None);
    assert!(start_time.elapsed() > 2 * READ_LIMIT, "it took only {:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn pipeline_of_slow_loads_may_take_longer_than_one_read() {
    check_pipeline_of_slow_loads(500).await;
}

/// Known issue: journal/bugs/slow-loads-fail-long-pipeline.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the read did not finish within read_timeout of its arrival")]
async fn known_bug_pipeline_of_slower_loads_succeeds() {
    check_pipeline_of_slow_loads(600).await;
}

#[tokio::test(start_paused = true)]
async fn read_counts_from_the_arrival_of_its_last_byte() {
    let (_deployment, [entry, owner, _other]) = start_cold_nodes().await;
    let request = encode_commands(&[format!("STRLEN {}cold0", owner.find_owned_key())]);
    let mut client = entry.connect_to_port(Port::Proxy);
    client.send_bytes(&request[..10]).await;
    sleep(Duration::from_secs(3)).await;
    client.send_bytes(&request[10..]).await;
    assert_eq!(client.receive().await, ":100001");
}

#[tokio::test(start_paused = true)]
async fn wait_for_the_rate_limit_does_not_shorten_a_load() {
    let mut deployment = create_cold_deployment();
    deployment.server_config.users =
        load_users(&[("limited", "role = 'write'; max_commands_per_second = 100")]);
    let [node] = deployment.start_nodes().await;
    let mut writer = connect_as(&node, Port::Proxy, "limited").await;
    let mut reader = connect_as(&node, Port::Proxy, "limited").await;
    writer.call("SETRANGE cold 100000 x").await;
    let mut writers = Vec::new();
    for _ in 0..500 {
        writers.push(connect_as(&node, Port::Proxy, "limited").await);
    }
    sleep(Duration::from_secs(5)).await;
    for writer in &mut writers {
        writer.send(&["SET other 1"]).await;
    }
    sleep(Duration::from_millis(10)).await;
    let start_time = Instant::now();
    assert_eq!(reader.call("STRLEN cold").await, ":100001");
    assert!(start_time.elapsed() > READ_LIMIT, "it waited only {:?}", start_time.elapsed());
}

/// A busy machine also leaves the replies of a fast reader unsent for that long.
#[tokio::test(start_paused = true)]
async fn unsent_reply_extends_no_deadline_unless_it_fills_the_output() {
    let (deployment, [entry, owner, other]) = start_cold_nodes().await;
    let reads = [&other, &owner].map(|node| format!("GET {}cold0", node.find_owned_key()));
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    let (mut client, start_time) = (entry.connect_to_port(Port::Proxy), Instant::now());
    client.send(&reads[..1]).await;
    sleep(Duration::from_millis(10)).await;
    client.send(&reads[1..]).await;
    sleep(Duration::from_millis(500)).await;
    let replies = client.receive_replies(2).await;
    assert!(replies[0].len() > 100_000 && replies[1].starts_with("-UNAVAILABLE"));
    assert!(start_time.elapsed() <= READ_LIMIT, "{:?}", start_time.elapsed());
}

/// Known issue: journal/bugs/long-pipeline-misses-read-deadline.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the cold read failed late")]
async fn known_bug_cold_read_behind_a_long_pipeline_fails_in_time() {
    let (deployment, [entry, owner, other]) = start_cold_nodes().await;
    deployment.backend.set_faults([create_table_fault(Fault::Latency(Duration::from_millis(200)))]);
    other.backend.set_client_faults([create_table_fault(Fault::Timeout)]);
    let mut reads = vec![format!("STRLEN {}cold0", owner.find_owned_key()); 2000];
    reads.push(format!("STRLEN {}cold0", other.find_owned_key()));
    let start_time = Instant::now();
    let mut replies = entry.connect_to_port(Port::Proxy).run_pipeline(&reads).await;
    assert!(replies.pop().unwrap().starts_with("-UNAVAILABLE"));
    assert!(replies.iter().all(|reply| reply == ":100001"));
    assert!(start_time.elapsed() <= Duration::from_secs(2), "the cold read failed late");
}

/// Known issue: journal/bugs/long-pipeline-misses-read-deadline.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a read of a healthy owner failed")]
async fn known_bug_failed_read_fails_no_later_read_of_a_healthy_owner() {
    let (deployment, [entry, owner, other]) = start_cold_nodes().await;
    deployment.backend.set_faults([create_table_fault(Fault::Latency(Duration::from_millis(200)))]);
    other.backend.set_client_faults([create_table_fault(Fault::Timeout)]);
    let mut reads = vec![format!("STRLEN {}cold0", owner.find_owned_key()); 20_000];
    reads[0] = format!("STRLEN {}cold0", other.find_owned_key());
    let replies = entry.connect_to_port(Port::Proxy).run_pipeline(&reads).await;
    assert!(replies[0].starts_with("-UNAVAILABLE") && replies[1] == ":100001");
    assert!(
        replies[1..].iter().all(|reply| reply == ":100001"),
        "a read of a healthy owner failed"
    );
}
