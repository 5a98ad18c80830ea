//! The non-cluster endpoint keeps the cluster port's deadlines, and a late read fails no other read.

use std::time::Duration;

use tierkv_cluster::NetworkFaults;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep, timeout};

use crate::harness::{Deployment, Node, get_namespace};
use crate::pipelines::create_cold_deployment;

const SHORT_OUTAGE: Duration = Duration::from_millis(500);

pub async fn start_distant_nodes(deployment: &Deployment, one_way_ms: u64) -> [Node; 3] {
    let latency = Duration::from_millis(one_way_ms);
    deployment.network.set_faults(NetworkFaults { latency, ..NetworkFaults::default() });
    deployment.start_nodes().await
}

#[tokio::test(start_paused = true)]
async fn read_that_waits_for_a_queued_renewal_fails_no_cached_read() {
    const FETCH_COUNT: usize = 40;
    for one_way_ms in [0, 5] {
        let deployment = Deployment::default();
        let [entry, owner, _other] = start_distant_nodes(&deployment, one_way_ms).await;
        let (tag, mut writer) = (owner.find_owned_key(), owner.connect());
        let mut client = entry.connect_to_port(Port::Proxy);
        client.call(&format!("SET {tag}cached 1")).await;
        writer.call(&format!("SET {tag}session 1 PX 500")).await;
        deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        writer.send(&[format!("EXPIRE {tag}session 900")]).await;
        sleep(Duration::from_secs(1)).await;
        for _ in 0..FETCH_COUNT {
            client.send(&[format!("GET {tag}cached"), format!("GET {tag}session")]).await;
            sleep(Duration::from_millis(100)).await;
        }
        let replies = timeout(Duration::from_millis(1900), client.receive_replies(2 * FETCH_COUNT));
        for fetch in replies.await.unwrap().chunks(2) {
            assert!(fetch[0] == "$1" && fetch[1].starts_with("-UNAVAILABLE"), "{fetch:?}");
        }
    }
}

/// Known issue: journal/bugs/outage-limits-cached-reads.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a cached read failed")]
async fn known_bug_read_of_a_key_with_a_queued_renewal_succeeds_in_an_outage() {
    let deployment = Deployment::default();
    let [_entry, owner, _other] = start_distant_nodes(&deployment, 0).await;
    let (tag, mut writer) = (owner.find_owned_key(), owner.connect());
    writer
        .run_pipeline(&["expired", "renewed"].map(|key| format!("SET {tag}{key} 1 PX 500")))
        .await;
    deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    writer.send(&[format!("EXPIRE {tag}renewed 900")]).await;
    sleep(Duration::from_secs(1)).await;
    assert_eq!(owner.connect().call(&format!("GET {tag}expired")).await, "$null");
    let reply = owner.connect().call(&format!("GET {tag}renewed")).await;
    assert!(reply.starts_with('$'), "a cached read failed: {reply}");
}

#[tokio::test(start_paused = true)]
async fn client_read_timeout_fails_only_the_cold_row_of_a_distant_owner() {
    for (one_way_ms, timeout_ms) in [(6, 50), (15, 5)] {
        let deployment = create_cold_deployment();
        let [entry, owner, _other] = start_distant_nodes(&deployment, one_way_ms).await;
        let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
        client.call(&format!("SET {tag}cold {}", "v".repeat(100_000))).await;
        sleep(Duration::from_secs(5)).await;
        // The filter in RAM answers this read.
        let absent_read = format!("GET {tag}absent");
        assert_eq!(client.call(&absent_read).await, "$null");
        owner.backend.set_client_faults([FaultRule::new(Fault::Timeout).with_key("/table/")]);
        client.call(&format!("CLIENT READTIMEOUT {timeout_ms}")).await;
        let (start_time, cold_read) = (Instant::now(), format!("GET {tag}cold"));
        client.check_pipeline(&[(&absent_read, "$null"), (&cold_read, "-UNAVAILABLE")]).await;
        assert!(start_time.elapsed() <= Duration::from_millis(timeout_ms + 4 * one_way_ms + 5));
    }
}

#[tokio::test(start_paused = true)]
async fn client_read_timeout_does_not_count_the_wait_behind_a_write() {
    let deployment = create_cold_deployment();
    let [entry, owner, _other] = start_distant_nodes(&deployment, 6).await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SET {tag}cold {}", "v".repeat(100_000))).await;
    sleep(Duration::from_secs(5)).await;
    let slow_commits = FaultRule::new(Fault::Latency(Duration::from_millis(500)));
    owner.backend.set_client_faults([slow_commits.with_method(Method::Put)]);
    client.call("CLIENT READTIMEOUT 200").await;
    let commands = [format!("SET {tag} 1"), format!("GET {tag}"), format!("STRLEN {tag}cold")];
    assert_eq!(client.run_pipeline(&commands).await, ["+OK", "$1", ":100000"]);
}

/// Leaves the namespace of `key` without an owner for `duration`.
pub async fn interrupt_namespace(owner: &Node, key: &str, duration: Duration) {
    let namespaces = owner.cluster.list_owned_namespaces();
    owner.backend.set_client_faults([FaultRule::new(Fault::Unavailable).with_key("/manifest")]);
    namespaces.iter().find(|owned| owned.get_id() == get_namespace(key)).unwrap().fence();
    sleep(duration).await;
    owner.backend.set_client_faults([]);
}

#[tokio::test(start_paused = true)]
async fn read_behind_large_replies_waits_for_the_next_owner() {
    for read_count in [15, 60] {
        let [entry, owner, _other] = start_distant_nodes(&Deployment::default(), 1).await;
        let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
        client.call(&format!("SETRANGE {key} {} x", 1 << 20)).await;
        client.send(&vec![format!("GET {key}"); read_count]).await;
        sleep(Duration::from_secs(3)).await;
        let (replies, ()) = tokio::join!(biased; client.receive_replies(read_count), interrupt_namespace(&owner, &key, SHORT_OUTAGE));
        assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None);
    }
}

#[tokio::test(start_paused = true)]
async fn deferred_read_waits_for_the_next_owner() {
    const READ_COUNT: usize = 500;
    let [entry, owner, _other] = start_distant_nodes(&Deployment::default(), 10).await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SETRANGE {key} 300000 x")).await;
    client.send(&vec![format!("GET {key}"); READ_COUNT]).await;
    let receive_replies = async {
        for index in 0..READ_COUNT {
            let reply = client.receive().await;
            assert!(reply.starts_with('$'), "read {index}: {reply}");
        }
    };
    tokio::join!(receive_replies, async {
        sleep(Duration::from_secs(2)).await;
        interrupt_namespace(&owner, &key, SHORT_OUTAGE).await;
    });
}

#[tokio::test(start_paused = true)]
async fn expiry_in_an_outage_does_not_wait_for_the_timeout_of_a_later_write() {
    let deployment = Deployment::default();
    let [entry, owner, _other] = start_distant_nodes(&deployment, 1).await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("HSET {key} a 0")).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    client.send(&[format!("HSET {key} a 1")]).await;
    sleep(Duration::from_millis(5)).await;
    let start_time = Instant::now();
    client.send(&[format!("EXPIRE {key} 900")]).await;
    sleep(Duration::from_millis(2700)).await;
    client.send(&[format!("HSET {key} b 2")]).await;
    for send_time_ms in [0, 0, 2700] {
        let reply = client.receive().await;
        assert!(reply.starts_with("-INDETERMINATE"), "{reply}");
        assert!(start_time.elapsed() < Duration::from_millis(send_time_ms + 3100));
    }
}

#[tokio::test(start_paused = true)]
async fn cold_read_behind_an_expiry_in_an_outage_ends_within_five_seconds() {
    let deployment = create_cold_deployment();
    let [entry, owner, _other] = start_distant_nodes(&deployment, 1).await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SET {tag}cold {}", "v".repeat(100_000))).await;
    sleep(Duration::from_secs(5)).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    client.send(&[format!("SET {tag} 1")]).await;
    sleep(Duration::from_millis(5)).await;
    let (start_time, expiry) = (Instant::now(), format!("EXPIRE {tag} 900"));
    client.send(&[expiry, format!("GET {tag}absent"), format!("GET {tag}cold")]).await;
    let replies = client.receive_replies(4).await;
    let codes = Vec::from_iter(replies.iter().filter_map(|reply| reply.split(' ').next()));
    assert_eq!(codes, ["-INDETERMINATE", "-INDETERMINATE", "$null", "-UNAVAILABLE"]);
    assert!(start_time.elapsed() < Duration::from_millis(4900), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn read_in_flight_behind_a_large_reply_waits_for_a_new_link() {
    let deployment = create_cold_deployment();
    let [entry, owner, other] = start_distant_nodes(&deployment, 1).await;
    let (key, large_key) = (owner.find_owned_key(), other.find_owned_key());
    let mut client = entry.connect_to_port(Port::Proxy);
    client.call(&format!("SET {large_key} {}", "v".repeat(100_000))).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(client.call(&format!("GET {key}")).await, "$null");
    let slow_tables = FaultRule::new(Fault::Latency(Duration::from_millis(800)));
    other.backend.set_client_faults([slow_tables.with_key("/table/")]);
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    client.send(&[format!("GET {large_key}"), format!("GET {key}")]).await;
    sleep(Duration::from_millis(1900)).await;
    deployment.network.heal();
    let replies = client.receive_replies(2).await;
    assert!(replies[0].len() > 100_000, "{}", replies[0]);
    assert_eq!(replies[1], "$null");
}

#[tokio::test(start_paused = true)]
async fn cold_read_behind_the_read_limit_in_an_outage_ends_within_five_seconds() {
    let deployment = create_cold_deployment();
    let [entry, owner, _other] = start_distant_nodes(&deployment, 1).await;
    let (tag, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SET {tag}cold {}", "v".repeat(100_000))).await;
    sleep(Duration::from_secs(5)).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    client.send(&[format!("SET {tag} 1")]).await;
    sleep(Duration::from_millis(5)).await;
    let (expiry, cold_read) = (format!("EXPIRE {tag} 900"), format!("GET {tag}cold"));
    let absent_reads = vec![format!("GET {tag}absent"); 600];
    client.send(&[vec![expiry], absent_reads, vec![cold_read]].concat()).await;
    let replies = timeout(Duration::from_secs(5), client.receive_replies(603)).await;
    replies.expect("the replies took over 5 s");
}

#[tokio::test(start_paused = true)]
async fn cold_read_does_not_separate_a_write_from_its_expiry() {
    for is_same_slot in [false, true] {
        let deployment = create_cold_deployment();
        let [node] = deployment.start_nodes().await;
        let mut client = node.connect_to_port(Port::Proxy);
        let tag = if is_same_slot { "{row}" } else { "{other}" };
        client.call(&format!("SET {tag}cold {}", "v".repeat(100_000))).await;
        sleep(Duration::from_secs(5)).await;
        deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
        client.send(&["SET row 1".to_owned(), format!("SET {tag}warm 1")]).await;
        sleep(Duration::from_millis(20)).await;
        client.send(&["GET {row}absent", &format!("GET {tag}cold"), "EXPIRE row 900"]).await;
        let replies = timeout(Duration::from_secs(5), client.receive_replies(5)).await.unwrap();
        assert_eq!(replies[2], "$null");
        deployment.backend.set_faults([]);
        sleep(Duration::from_secs(60)).await;
        let ttl = node.connect().call("TTL row").await;
        assert!(ttl.starts_with(":8"), "{ttl} after {replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn expiry_behind_a_long_pipeline_fails_none_of_its_reads() {
    let mut deployment = create_cold_deployment();
    deployment.engine_config.memtable_bytes = 4 << 20;
    deployment.server_config.client_buffer_bytes = 64 << 20;
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.run_pipeline(&["SETRANGE {row}cold 100000 x", "SETRANGE {row}filler 5000000 x"]).await;
    sleep(Duration::from_secs(5)).await;
    let slow_tables = FaultRule::new(Fault::Latency(Duration::from_millis(200)));
    deployment.backend.set_faults([slow_tables.with_key("/table/")]);
    // `row` stays in its memtable, so each read of it fills a response and defers the later commands.
    client.call("SETRANGE row 1100000 x").await;
    let mut commands = vec!["SETRANGE row 0 x"];
    commands.extend(["GET {row}cold", "GET row"].repeat(140));
    commands.push("EXPIRE row 900");
    let start_time = Instant::now();
    let replies = client.run_pipeline(&commands).await;
    assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None);
    assert_eq!(replies.last().unwrap(), ":1");
    assert!(start_time.elapsed() > Duration::from_secs(3), "it ended within write_timeout");
}

#[tokio::test(start_paused = true)]
async fn client_read_timeout_does_not_count_the_wait_for_the_client() {
    const READ_COUNT: usize = 40;
    let deployment = create_cold_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.call("SETRANGE {t}cold 100000 x").await;
    client.call(&format!("SETRANGE {{t}}large {} x", 1 << 20)).await;
    sleep(Duration::from_secs(5)).await;
    client.call("CLIENT READTIMEOUT 1500").await;
    client.send(&["GET {t}large"; READ_COUNT]).await;
    sleep(Duration::from_millis(1)).await;
    // It is admitted behind the reads of its slot, whose unread replies then postpone it.
    client.send(&["GET {t}cold"]).await;
    sleep(Duration::from_secs(3)).await;
    let replies = client.receive_replies(READ_COUNT + 1).await;
    assert_eq!(replies.iter().find(|reply| reply.starts_with('-')), None);
}

#[tokio::test(start_paused = true)]
async fn read_of_a_silent_owner_beside_a_large_reply_fails_within_two_seconds() {
    for has_standbys in [false, true] {
        let reply = read_silent_owner_beside_large_reply(has_standbys).await;
        assert!(reply.starts_with(if has_standbys { "$null" } else { "-UNAVAILABLE" }), "{reply}");
    }
}

/// Returns the reply, which must arrive within 2 s.
async fn read_silent_owner_beside_large_reply(has_standbys: bool) -> String {
    let deployment = Deployment { has_standbys, ..create_cold_deployment() };
    let [entry, owner, other] = start_distant_nodes(&deployment, 1).await;
    let (key, large_key) = (owner.find_owned_key(), other.find_owned_key());
    let mut client = entry.connect_to_port(Port::Proxy);
    client.call(&format!("SET {large_key} {}", "v".repeat(100_000))).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(client.call(&format!("GET {key}")).await, "$null");
    let slow_tables = FaultRule::new(Fault::Latency(Duration::from_millis(800)));
    other.backend.set_client_faults([slow_tables.with_key("/table/")]);
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    let start_time = Instant::now();
    let replies = client.run_pipeline(&[format!("GET {large_key}"), format!("GET {key}")]).await;
    assert!(replies[0].len() > 100_000, "{}", replies[0]);
    let duration = start_time.elapsed();
    assert!(duration <= Duration::from_secs(2), "the read took over 2 s: {duration:?}");
    replies[1].clone()
}

#[tokio::test(start_paused = true)]
async fn pipeline_with_large_replies_waits_once_for_a_missing_owner() {
    const READ_COUNT: usize = 9000;
    let deployment = Deployment::default();
    let [entry, owner, stopped] = start_distant_nodes(&deployment, 1).await;
    let keys = [owner.find_owned_key(), stopped.find_owned_key()];
    let mut client = entry.connect_to_port(Port::Proxy);
    client.call(&format!("SET {} {}", keys[0], "x".repeat(2000))).await;
    sleep(Duration::from_secs(5)).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Unavailable).with_method(Method::Put)]);
    let addresses = [entry.peer_address, owner.peer_address];
    deployment.network.partition(&[stopped.peer_address], &addresses);
    sleep(Duration::from_secs(2)).await;
    let get_read = |index: usize| format!("GET {}", keys[usize::from(index.is_multiple_of(3))]);
    let reads = Vec::from_iter((0..READ_COUNT).map(get_read));
    let start_time = Instant::now();
    let replies = client.run_pipeline(&reads).await;
    assert_eq!(replies.iter().filter(|reply| reply.len() > 2000).count(), READ_COUNT / 3 * 2);
    assert!(start_time.elapsed() < Duration::from_secs(3), "{:?}", start_time.elapsed());
}

/// In an outage, one slot gets two writes, a cached read and `later_writes` `delay_ms` after it, and a
/// last write. If `is_queue_full`, all writes but the first are refused.
async fn check_cached_read_behind_second_write(
    later_writes: &[&str],
    delay_ms: u64,
    is_queue_full: bool,
) {
    let mut deployment = Deployment::default();
    deployment.engine_config.write_queue_bytes = 64 << 10;
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.call("SET cached 1").await;
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    let start_time = Instant::now();
    client.send(&["SET {cached}first 1"]).await;
    sleep(Duration::from_millis(100)).await;
    let _writer = if is_queue_full { Some(node.fill_write_queue().await) } else { None };
    client.send(&["SET {cached}second 1", "GET cached"]).await;
    sleep(Duration::from_millis(delay_ms)).await;
    client.send(later_writes).await;
    sleep(Duration::from_millis(2800 - delay_ms)).await;
    client.send(&["SET {cached}last 1"]).await;
    let replies = client.receive_replies(3).await;
    let code = if is_queue_full { "-OOM" } else { "-INDETERMINATE" };
    assert!(replies[1].starts_with(code) && replies[2] == "$1", "{replies:?}");
    assert!(
        start_time.elapsed() < Duration::from_secs(5),
        "the read took {:?}",
        start_time.elapsed()
    );
    assert!(client.receive_replies(1).await[0].starts_with(code));
}

#[tokio::test(start_paused = true)]
async fn cached_read_behind_a_second_write_does_not_wait_for_a_later_write() {
    for is_queue_full in [false, true] {
        check_cached_read_behind_second_write(&[], 0, is_queue_full).await;
        for delay_ms in [500, 1700] {
            check_cached_read_behind_second_write(&["SET {cached}old 1"], delay_ms, is_queue_full)
                .await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn old_write_behind_a_second_write_does_not_wait_for_a_cold_read() {
    let deployment = create_cold_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.call("SETRANGE cold 100000 x").await;
    sleep(Duration::from_secs(5)).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    client.send(&["SET {cold}first 1"]).await;
    sleep(Duration::from_millis(100)).await;
    client.send(&["SET {cold}second 1", "GET cold"]).await;
    sleep(Duration::from_millis(500)).await;
    client.send(&["SET {cold}old 1"]).await;
    let replies = client.receive_replies(4).await;
    assert!(replies[3].starts_with("-INDETERMINATE"), "{replies:?}");
    assert_eq!(client.call("PING").await, "+PONG");
}

#[tokio::test(start_paused = true)]
async fn short_load_between_a_second_write_and_an_old_one_succeeds() {
    let deployment = create_cold_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.call("SETRANGE cold 100000 x").await;
    sleep(Duration::from_secs(5)).await;
    deployment.backend.set_faults([
        FaultRule::new(Fault::Timeout).with_method(Method::Put),
        FaultRule::new(Fault::Latency(Duration::from_millis(5))),
    ]);
    client.send(&["SET {cold}first 1"]).await;
    sleep(Duration::from_millis(100)).await;
    client.send(&["SET {cold}second 1", "GET cold"]).await;
    sleep(Duration::from_millis(350)).await;
    client.send(&["SET {cold}old 1"]).await;
    let replies = client.receive_replies(4).await;
    assert!(replies[2].len() > 100_000, "{}", replies[2]);
    assert_eq!(client.call("PING").await, "+PONG");
}
