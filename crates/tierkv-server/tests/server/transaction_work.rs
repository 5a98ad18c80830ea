//! The limit on the stored bytes that the commands of one transaction process.

use tierkv_server::ServerConfig;

use crate::collections::{repeat_operands, run_transaction};
use crate::harness::start_single_node;

#[tokio::test(start_paused = true)]
async fn transaction_that_processes_too_many_bytes_is_refused_whole() {
    const REFUSED: &str = "-ERR the transaction processes too much stored data";
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    assert_eq!(client.call(&format!("HSET row large {}", "v".repeat(8 << 20))).await, ":1");
    for (command, command_count, expected, expected_count) in [
        ("HINCRBY row count 1", 600, "*[:1 :2", "$600"),
        ("HSET row count 3 other 3", 600, "*[:1 :0", "$3"),
        // Each write copies a hash that has a field expiry.
        ("HEXPIRE row 1000 FIELDS 1 large", 1, "*[*[:1]]", "$3"),
        ("HSET row count 1 other 1", 100, "*[:0 :0", "$1"),
        ("HSET row count 2 other 2", 600, REFUSED, "$1"),
        ("HGET row count", 600, "*[$1 $1", "$1"),
        ("HRANDFIELD row -600000", 2, REFUSED, "$1"),
        ("HRANDFIELD row -1000001", 2, "*[-ERR the command would process", "$1"),
        ("HSCAN row 0 MATCH absent", 600, REFUSED, "$1"),
        (&format!("HSCAN row 0 MATCH {}", "?".repeat(1000)), 20, REFUSED, "$1"),
    ] {
        let commands = [vec!["MULTI"], vec![command; command_count], vec!["EXEC"]].concat();
        let reply = client.run_pipeline(&commands).await.pop().unwrap();
        assert!(reply.starts_with(expected), "{command_count} of {command}: {reply:.80}");
        assert_eq!(client.call("HGET row count").await, expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_of_a_refused_transaction_does_not_undo_a_delete() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    assert_eq!(client.call(&format!("HSET row large {}", "v".repeat(8 << 20))).await, ":1");
    assert_eq!(client.call("HEXPIRE row 1000 FIELDS 1 large").await, "*[:1]");
    let writes = vec!["HSET row count 2 other 2"; 600];
    let commands = [vec!["MULTI", "ONCE row id"], writes, vec!["EXEC"]].concat();
    for expected_count in [":1", ":0"] {
        let reply = client.run_pipeline(&commands).await.pop().unwrap();
        assert_eq!(reply, "-ERR the transaction processes too much stored data; split it");
        client.check_pipeline(&[("HLEN row", expected_count), ("DEL row", expected_count)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn intersection_of_too_many_bytes_is_refused() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    assert_eq!(client.call(&format!("SADD set {}", "v".repeat(4 << 20))).await, ":1");
    let large_request = format!("SINTERCARD 1000{}", " set".repeat(1000));
    let steps = [("SINTERCARD 2 set set", ":1"), (&*large_request, "-ERR the command")];
    client.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn transaction_that_takes_too_much_cpu_time_is_refused_whole() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    // The estimate misses the digest of the long key for each member. All would take 45 s.
    let removal = repeat_operands(&format!("SREM {{k}}{:065000}", 0), "#", 0..10_000);
    let commands = [&*removal; 100];
    let reply = run_transaction(&mut client, &[&["INCR {k}count"], &commands[..]].concat()).await;
    assert!(reply.starts_with("-ERR the transaction processes too much"), "{reply:.80}");
    assert_eq!(client.call("EXISTS {k}count").await, ":0");
}

#[tokio::test(start_paused = true)]
async fn transaction_of_many_trims_is_refused_whole() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    assert_eq!(client.call(&repeat_operands("RPUSH k", "a", 0..200_000)).await, ":200000");
    // The estimate misses the work of a trim, and these would take minutes.
    let commands = ["COPY k {k}copy REPLACE", "LTRIM {k}copy 1 0"].repeat(100_000);
    let reply = run_transaction(&mut client, &[&["INCR {k}count"], &commands[..]].concat()).await;
    assert!(reply.starts_with("-ERR the transaction processes too much"), "{reply:.80}");
    assert_eq!(client.call("EXISTS {k}count").await, ":0");
}

#[tokio::test(start_paused = true)]
async fn short_scripts_of_one_transaction_share_the_cpu_time_limit() {
    for (last_offset, script_count) in [(100_000_000, 10_000), (130_000_000, 20_000)] {
        let node = start_single_node(ServerConfig::default()).await;
        let mut client = node.connect();
        assert_eq!(client.call(&format!("SETBIT k {last_offset} 1")).await, ":0");
        // Each script copies the string.
        let script =
            "redis.call('SETBIT','k',ARGV[1],1)return(redis.call('SETBIT','k',ARGV[1]+1,1))";
        let commands = Vec::from_iter(
            (0..script_count).map(|index| format!("EVAL {script} 1 k {}", index * 2)),
        );
        let commands = Vec::from_iter(commands.iter().map(String::as_str));
        let reply = run_transaction(&mut client, &commands).await;
        assert!(reply.starts_with("-ERR the transaction processes too much"), "{reply:.80}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_change_nothing_are_not_charged_their_row() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    let hash_write = format!("HSET hash large {}", "v".repeat(8 << 20));
    let sketch_write = repeat_operands("PFADD sketch", "#", 0..20_000);
    client.run_pipeline(&["SETBIT bits 64000000 1", &hash_write, &sketch_write]).await;
    for (command, count) in [
        ("SETBIT bits 64000000 1", 1000),
        ("HSETNX hash large v", 1000),
        ("HDEL hash absent", 1000),
        ("PFADD sketch 1", 12_000),
    ] {
        let reply = run_transaction(&mut client, &vec![command; count]).await;
        assert!(reply.starts_with("*[:"), "{command}: {reply:.80}");
        let script = format!("for\t_=1,{count}\tdo\tredis.call(ARGV[1],KEYS[1],unpack(ARGV,2))end");
        let [name, key, operands] = command.splitn(3, ' ').collect::<Vec<_>>()[..] else {
            panic!()
        };
        let call = format!("EVAL {script} 1 {key} {name} {operands}");
        assert_eq!(client.call(&call).await, "$null", "{command}");
    }
}

/// Known issue: journal/bugs/script-is-charged-for-plain-commands.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the scripts ran beyond 0.5 s")]
async fn known_bug_short_scripts_of_one_transaction_share_the_script_time_limit() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect();
    assert_eq!(client.call("SETBIT k 100000000 1").await, ":0");
    let script = "redis.call('SETBIT','k',ARGV[1],1)return(redis.call('SETBIT','k',ARGV[1]+1,1))";
    let commands =
        Vec::from_iter((0..10_000).map(|index| format!("EVAL {script} 1 k {}", index * 2)));
    let reply =
        run_transaction(&mut client, &Vec::from_iter(commands.iter().map(String::as_str))).await;
    assert!(reply.contains("exceeded"), "the scripts ran beyond 0.5 s: {reply:.80}");
}
