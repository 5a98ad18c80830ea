//! Expiry beside queued writes, watches, an outage and a wrong store clock.

use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_server::ServerConfig;
use tierkv_store::Fault;
use tokio::time::sleep;

use crate::harness::{Deployment, Node, get_namespace, start_single_node};

const SECOND: Duration = Duration::from_secs(1);
const DISPUTED: &str = "-UNAVAILABLE the clocks disagree";

fn create_deployment() -> Deployment {
    Deployment { env: Some(Env::for_test(1)), ..Deployment::default() }
}

#[tokio::test(start_paused = true)]
async fn cached_read_in_an_outage_fails_only_if_a_queued_write_extends_data_that_it_needs() {
    const UNDECIDED: &str = "-UNAVAILABLE a queued write decides";
    let cases = [
        ("HINCRBY @hash attempts 1", "HGET @hash country", "$NL"),
        ("HINCRBY @hash attempts 1", "HGETALL @hash", "*[$country $NL]"),
        ("HINCRBY @hash first 1", "HGET @hash first", "$null"),
        ("HPERSIST @hash FIELDS 1 third", "HMGET @hash country second", "*[$NL $null]"),
        ("HPERSIST @hash FIELDS 1 first", "HMGET @hash country second", UNDECIDED),
        ("EXPIRE @hash 600", "HGETALL @hash", "*[$country $NL]"),
        ("HPERSIST @hash FIELDS 1 first", "HGET @hash first", UNDECIDED),
        ("HEXPIRE @hash 600 FIELDS 1 second", "HLEN @hash", UNDECIDED),
        ("SET @string 2 EX 600", "GET @string", "$null"),
        ("INCR @string", "GET @string", "$null"),
        ("DEL @string", "GET @string", "$null"),
        ("EXPIRE @string 16", "GET @string", "$null"),
        ("EXPIRE @string 600", "GET @string", UNDECIDED),
        ("SET @string 2 XX", "EXISTS @string", UNDECIDED),
    ];
    let deployment = create_deployment();
    let nodes = deployment.start_nodes::<3>().await;
    let (mut reader, mut writer, tag) =
        (nodes[0].connect(), nodes[0].connect(), nodes[0].find_owned_key());
    let expand = |index: usize, command: &str| command.replace('@', &format!("{tag}{index}"));
    for index in 0..cases.len() {
        let writes = [
            "HSET @hash country NL",
            "HSETEX @hash EX 15 FIELDS 2 first 1 second 1",
            "HSETEX @hash EX 17 FIELDS 1 third 1",
            "SET @string 1 EX 15",
        ];
        writer.run_pipeline(&writes.map(|command| expand(index, command))).await;
        assert_eq!(reader.call(&expand(index, "EXISTS @hash @string")).await, ":2");
    }
    deployment.backend.set_faults([Fault::Unavailable.into()]);
    writer.send(&Vec::from_iter((0..).zip(cases).map(|(index, case)| expand(index, case.0)))).await;
    sleep(20 * SECOND).await;
    for (index, (write, read, expected)) in cases.into_iter().enumerate() {
        let reply = reader.call(&expand(index, read)).await;
        assert!(reply.starts_with(expected), "{read} after {write}: {reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn sole_node_in_an_outage_serves_reads_and_read_only_transactions_that_need_no_expiry() {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut reader, mut writer) = (node.connect(), node.connect());
    let writes = ["SET {a}1 old", "HSET {a}2 country NL", "HSETEX {a}2 EX 5 FIELDS 1 window 1"];
    writer.run_pipeline(&writes).await;
    assert_eq!(reader.call("EXISTS {a}1 {a}2").await, ":2");
    node.cut_off_store();
    writer.send(&["SET {a}1 new"]).await;
    sleep(10 * SECOND).await;
    let commands = ["MULTI", "MGET {a}1 {a}1", "PING", "HGET {a}2 country", "GET {a}2", "EXEC"];
    let reply = reader.run_pipeline(&commands).await.remove(5);
    assert!(reply.starts_with("*[*[$old $old] +PONG $NL -WRONGTYPE"), "{reply}");
}

#[tokio::test(start_paused = true)]
async fn hash_with_an_expired_field_returns_to_the_cached_path() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.run_pipeline(&["HSET row a 1 b 2", "HEXPIRE row 5 FIELDS 1 a"]).await;
    sleep(10 * SECOND).await;
    let step = ("HMGET row a b", "*[$null $2]");
    client.check_pipeline(&[step]).await;
    sleep(SECOND).await;
    let count_cached_reads = || node.server.get_statistics().commands_total_by_tier["ram"];
    let initial_count = count_cached_reads();
    client.check_pipeline(&[step; 100]).await;
    sleep(2 * SECOND).await;
    assert_eq!(count_cached_reads() - initial_count, 100);
}

/// Rewrites the runs that hold the keys of the hash tag `{a}`.
async fn force_compactions(node: &Node) {
    let namespaces = node.cluster.list_owned_namespaces();
    let namespace = namespaces.iter().find(|each| each.get_id() == get_namespace("{a}")).unwrap();
    for _ in 0..20 {
        assert_eq!(node.connect().call("SET {a}other 1").await, "+OK");
        namespace.flush_memtable().await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn long_watch_aborts_only_after_an_expiry() {
    for row_cache_bytes in [0, 1 << 20] {
        let [node] = Deployment { row_cache_bytes, ..create_deployment() }.start_nodes().await;
        let writes = [
            "HSET {a}unchanged a 1",
            "HSET {a}field a 1 b 2",
            "HEXPIRE {a}field 5 FIELDS 1 a",
            "SET {a}key 1 EX 5",
        ];
        node.connect().run_pipeline(&writes).await;
        let cases =
            [("unchanged", "*[:0]"), ("absent", "*[:0]"), ("field", "*null"), ("key", "*null")];
        let mut clients = cases.map(|_| node.connect());
        for (client, (key, _)) in clients.iter_mut().zip(cases) {
            assert_eq!(client.call(&format!("WATCH {{a}}{key}")).await, "+OK");
        }
        sleep(120 * SECOND).await;
        force_compactions(&node).await;
        assert_eq!(node.connect().call("EXISTS {a}field {a}key").await, ":1");
        for (client, (key, expected)) in clients.iter_mut().zip(cases) {
            let replies = client.run_pipeline(&["MULTI", "EXISTS {a}", "EXEC"]).await;
            assert_eq!(replies[2], expected, "{key}");
        }
    }
}

/// It uses real time, because paused time never advances inside a pipeline.
#[tokio::test]
async fn time_never_decreases_between_cached_reads_and_watched_transactions() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    client.run_pipeline(&["SET {a}1 v PXAT 2000000000000", "SET {a}2 v PXAT 2000000000000"]).await;
    let block = ["PTTL {a}1", "WATCH {a}#", "MULTI", "PTTL {a}2", "EXEC"];
    let create_block = |index: u32| block.map(|command| command.replace('#', &format!("w{index}")));
    let replies = client.run_pipeline(&Vec::from_iter((0..500).flat_map(create_block))).await;
    let parse_ttl = |reply: &String| reply.trim_matches(['*', '[', ':', ']']).parse::<u64>().ok();
    let ttls: Vec<_> = replies.iter().filter_map(parse_ttl).collect();
    assert!(ttls.len() >= 2 && ttls.iter().rev().is_sorted(), "{ttls:?}");
}

#[tokio::test(start_paused = true)]
async fn only_commands_that_depend_on_the_disputed_interval_fail() {
    let deployment = create_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    let writes =
        ["SET short 1 EX 50", "SET long 1 EX 500", "HSET row a 1 b 2", "HEXPIRE row 50 FIELDS 1 a"];
    client.run_pipeline(&writes).await;
    client.check_pipeline(&[("GET short", "$1"), ("HGET row a", "$1")]).await;
    deployment.backend.set_clock_offset_ms(100_000);
    sleep(5 * SECOND).await;
    let get_dispute_ms =
        || node.server.get_status()["engine"]["clock_dispute_ms"].as_u64().unwrap();
    assert!((99_000..102_000).contains(&get_dispute_ms()));
    let steps = [
        ("GET short", DISPUTED),
        ("PERSIST short", DISPUTED),
        ("GET long", "$1"),
        ("TTL long", DISPUTED),
        ("TIME", DISPUTED),
        ("PING", "+PONG"),
        ("INCR long", ":2"),
        ("HGET row a", DISPUTED),
        ("HGET row b", "$2"),
        ("SET new 1 EX 60", DISPUTED),
        ("SET new 1 EXAT 1800000060", DISPUTED),
        ("MULTI", "+OK"),
        ("SET new 1", "+QUEUED"),
        ("EXPIRE new 60", "+QUEUED"),
        ("EXEC", DISPUTED),
        ("GET new", "$null"),
        ("SET new 1 EXAT 1900000000", "+OK"),
        ("SET new 1 EX 86400", "+OK"),
    ];
    client.check_steps(false, &steps).await;
    deployment.backend.set_clock_offset_ms(0);
    sleep(5 * SECOND).await;
    assert_eq!(get_dispute_ms(), 0);
    client.check_pipeline(&[("GET short", "$1"), ("HGET row a", "$1")]).await;
    let ttl: u64 = client.call("TTL new").await[1..].parse().unwrap();
    assert!((86_400..86_500).contains(&ttl), "{ttl}");
}

#[tokio::test(start_paused = true)]
async fn disputed_time_reaches_no_reply_through_a_transaction_script_or_pipeline() {
    let deployment = create_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    client.run_pipeline(&["SET {a}key 1 EX 600", "HSETEX {a}hash EX 600 FIELDS 1 a 1"]).await;
    deployment.backend.set_clock_offset_ms(-3_600_000);
    sleep(20 * SECOND).await;
    let script_request = "ONCE {a}key first EVAL return(redis.call('time')[1]) 1 {a}key";
    let pipelines: [&[&str]; 9] = [
        &["MULTI", "TIME", "EXEC"],
        &["MULTI", "GET {a}plain", "TIME", "EXEC"],
        &["MULTI", "INCR {a}plain", "TIME", "EXEC"],
        &["MULTI", "INCR {a}plain", "TTL {a}key", "EXEC"],
        &["MULTI", "INCR {a}plain", "HPTTL {a}hash FIELDS 1 a", "EXEC"],
        &["INCR {a}key", "PTTL {a}key"],
        &["EVAL return(redis.call('ttl',KEYS[1])) 1 {a}key"],
        &["EVAL_RO return(redis.call('httl',KEYS[1],'FIELDS',1,'a')) 1 {a}hash"],
        &[script_request],
    ];
    for commands in pipelines {
        let reply = node.connect().run_pipeline(commands).await.pop().unwrap();
        assert!(reply.contains(DISPUTED), "{commands:?}: {reply}");
    }
    let replies = client.run_pipeline(&["MULTI", "INCR {a}plain", "TTL {a}plain", "EXEC"]).await;
    assert_eq!(replies[3], "*[:1 :-1]");
    deployment.backend.set_clock_offset_ms(0);
    sleep(5 * SECOND).await;
    assert!(client.call(script_request).await.starts_with("$18"));
}

#[tokio::test(start_paused = true)]
async fn delete_while_the_namespace_clock_lags_applies_to_a_source_from_before_it() {
    let deployment = create_deployment();
    let [node] = deployment.start_nodes().await;
    let create_import =
        || format!("IMPORT key {} STRING old", deployment.env.as_ref().unwrap().get_unix_ms());
    deployment.backend.set_clock_offset_ms(-600_000);
    sleep(60 * SECOND).await;
    let (mut client, earlier_import) = (node.connect(), create_import());
    assert_eq!(client.call("DEL key").await, ":0");
    deployment.backend.set_clock_offset_ms(0);
    sleep(5 * SECOND).await;
    let steps = [(&*earlier_import, ":-1"), ("SET {key}other 1", "+OK"), (&*earlier_import, ":-1")];
    client.check_steps(false, &steps).await;
    sleep(5 * SECOND).await;
    assert_eq!(client.call(&create_import()).await, ":0");
}
