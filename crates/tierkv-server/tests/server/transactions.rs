//! `MULTI`, `WATCH` and `ONCE`.

use tierkv_server::ServerConfig;

use crate::harness::start_single_node;

#[tokio::test(start_paused = true)]
async fn transactions_apply_completely_or_not_at_all() {
    let steps = [
        ("EXEC", "-ERR EXEC without MULTI"),
        ("MULTI", "+OK"),
        ("SET {a}1 text", "+QUEUED"),
        ("INCR {a}1", "+QUEUED"),
        ("PING", "+QUEUED"),
        ("MGET {a}1 {a}2", "+QUEUED"),
        ("EXEC", "*[+OK -ERR value is not an integer or out of range +PONG *[$text $null]]"),
        ("MULTI", "+OK"),
        ("DEL {a}1", "+QUEUED"),
        ("GET", "-ERR wrong number"),
        ("DEL {a}1", "+QUEUED"),
        ("EXEC", "-EXECABORT"),
        ("MULTI", "+OK"),
        ("DEL {a}1", "+QUEUED"),
        ("DEL {b}1", "+QUEUED"),
        ("EXEC", "-CROSSSLOT"),
        ("MULTI", "+OK"),
        ("DEL {a}1", "+QUEUED"),
        ("SCAN 0", "-ERR Command 'scan' not allowed"),
        ("DISCARD", "+OK"),
        ("MULTI", "+OK"),
        ("EXEC", "*[]"),
        ("GET {a}1", "$text"),
    ];
    for is_pipelined in [false, true] {
        let node = start_single_node(ServerConfig::default()).await;
        node.connect().check_steps(is_pipelined, &steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn watch_fails_only_after_a_later_write() {
    let node = start_single_node(ServerConfig::default()).await;
    let (mut client, mut other) = (node.connect(), node.connect());
    let increment = ["MULTI", "INCR a", "EXEC"];
    client.check_pipeline(&[("SET a 1", "+OK"), ("WATCH a", "+OK")]).await;
    assert_eq!(client.run_pipeline(&increment).await[2], "*[:2]");

    client.call("WATCH a").await;
    other.call("SET a 2").await;
    assert_eq!(client.run_pipeline(&increment).await[2], "*null");
    assert_eq!(client.run_pipeline(&increment).await[2], "*[:3]");

    client.call("WATCH a").await;
    other.call("SET a 7").await;
    client.call("UNWATCH").await;
    assert_eq!(client.run_pipeline(&increment).await[2], "*[:8]");

    client.call("WATCH b").await;
    assert!(client.run_pipeline(&increment).await[2].starts_with("-CROSSSLOT"));
}

#[tokio::test(start_paused = true)]
async fn once_runs_a_write_one_time() {
    let steps = [
        ("ONCE n first INCR n", ":1"),
        ("ONCE n first incr n", ":1"),
        ("ONCE n first INCRBY n 2", "-ERR this request ID was used with other arguments"),
        ("ONCE k set SET k secret", "+OK"),
        ("DEL k", ":1"),
        ("ONCE k set SET k secret", "+OK"),
        ("GET k", "$null"),
        ("ONCE k id GETDEL k", "-ERR ONCE cannot run 'getdel'"),
        ("ONCE k id SET k v GET", "-ERR ONCE cannot run 'set'"),
        ("ONCE k id GET k", "-ERR ONCE needs a write"),
        ("ONCE k id FLUSHALL", "-ERR ONCE needs a write"),
        ("ONCE k id", "-ERR ONCE needs a command"),
        ("ONCE k id INCR n", "-CROSSSLOT"),
        ("ONCE n 017f22e2-79b0-7cc3-98c4-dc0c0c07398f INCR n", "-EXPIREDID"),
        ("MULTI", "+OK"),
        ("ONCE n both", "+QUEUED"),
        ("INCR n", "+QUEUED"),
        ("SET n 9 NX", "+QUEUED"),
        ("EXEC", "*[:2 $null]"),
        ("MULTI", "+OK"),
        ("INCR n", "+QUEUED"),
        ("ONCE n late", "-ERR in a transaction, ONCE directly follows MULTI"),
        ("EXEC", "-EXECABORT"),
        ("MULTI", "+OK"),
        ("ONCE n read", "+QUEUED"),
        ("GET n", "-ERR ONCE cannot run 'get'"),
        ("EXEC", "-EXECABORT"),
        ("GET n", "$2"),
    ];
    for is_pipelined in [false, true] {
        let node = start_single_node(ServerConfig::default()).await;
        node.connect().check_steps(is_pipelined, &steps).await;
        let repeat = ["HELLO 3", "MULTI", "ONCE n both", "INCR n", "SET n 9 NX", "EXEC", "GET n"];
        assert_eq!(node.connect().run_pipeline(&repeat).await[5..], ["*[:2 _null]", "$2"]);
    }
}

#[tokio::test(start_paused = true)]
async fn edits_of_a_wide_hash_stay_invisible_until_their_commit() {
    let fields: String = (0..1000).map(|index| format!(" f{index} {index}")).collect();
    let create_hash = format!("HSET wide{fields}");
    let steps = [
        ("HSET wide f1 longer", ":0"),
        ("HSET wide added 1", ":1"),
        ("HDEL wide f2", ":1"),
        ("ONCE wide id HINCRBY wide f9 1", ":10"),
        ("ONCE wide id HINCRBY wide f9 1", ":10"),
        ("MULTI", "+OK"),
        ("HINCRBY wide f999 1", "+QUEUED"),
        ("HINCRBY wide f999 1", "+QUEUED"),
        ("HLEN wide", "+QUEUED"),
        ("HSET wide f100 1", "+QUEUED"),
        ("EXEC", "*[:1000 :1001 :1000 :0]"),
        ("HMGET wide f0 f1 f2 f9 f100 f999 added", "*[$0 $longer $null $10 $1 $1001 $1]"),
        ("MULTI", "+OK"),
        ("HSET wide f1 last", "+QUEUED"),
        ("DEL wide", "+QUEUED"),
        ("EXEC", "*[:0 :1]"),
        ("HLEN wide", ":0"),
    ];
    let node = start_single_node(ServerConfig::default()).await;
    let (mut client, mut other) = (node.connect(), node.connect());
    for is_pipelined in [false, true] {
        assert_eq!(client.call(&create_hash).await, ":1000");
        let id = format!("id-{is_pipelined}");
        let commands = steps.map(|(command, _)| command.replace(" id ", &format!(" {id} ")));
        let steps: Vec<_> =
            commands.iter().map(String::as_str).zip(steps.map(|step| step.1)).collect();
        client.check_steps(is_pipelined, &steps).await;
    }

    assert_eq!(client.call(&create_hash).await, ":1000");
    client.send(&["HSET wide f1 8", "HSET wide f1 9"]).await;
    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
    assert_eq!(other.call("HGET wide f1").await, "$1");
    assert_eq!(client.receive_replies(2).await, [":0", ":0"]);
    assert_eq!(other.call("HGET wide f1").await, "$9");
}

/// As a ULID, this ID would have a time in 2018.
#[tokio::test(start_paused = true)]
async fn hexadecimal_request_id_of_26_digits_never_expires() {
    let node = start_single_node(ServerConfig::default()).await;
    let write = "ONCE key 01c4f09e77b2a6d3058e1fab92 INCR key";
    node.connect().check_steps(false, &[(write, ":1"); 2]).await;
}

#[tokio::test(start_paused = true)]
async fn reused_request_id_is_an_error_also_after_its_reply_is_erased() {
    let mut deployment = crate::harness::Deployment::default();
    let erasure_deadline = std::time::Duration::from_secs(100);
    deployment.engine_config.default_settings.erasure_deadline = erasure_deadline;
    let [node] = deployment.start_nodes().await;
    let steps = [("ONCE a id SET a 1", "+OK"), ("ONCE a id DEL a", "-ERR this request ID")];
    node.connect().check_pipeline(&steps).await;
    tokio::time::sleep(2 * erasure_deadline).await;
    let steps = [("ONCE a id DEL a", "-EXPIREDID a request with this ID"), ("EXISTS a", ":1")];
    node.connect().check_pipeline(&steps).await;
}
