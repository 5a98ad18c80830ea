//! Which outcomes of a request with an ID are recorded, and in which form (W3).

use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_runtime::instrument::take_probe_counts;
use tierkv_server::{Port, ServerConfig};
use tokio::time::sleep;

use crate::collections::run_transaction;
use crate::harness::{Deployment, start_single_node};

#[tokio::test(start_paused = true)]
async fn request_that_found_the_client_buffers_full_applies_when_it_is_repeated() {
    let config = ServerConfig { client_buffer_bytes: 4 << 20, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    // Each reply stays in the client buffers until its commit.
    let script = "redis.call('INCR',KEYS[1])return(string.rep('x',2^20))";
    let commands =
        Vec::from_iter((0..12).map(|id| format!("ONCE k{id} {id} EVAL {script} 1 k{id}")));
    let mut clients = Vec::from_iter(commands.iter().map(|_| node.connect_to_port(Port::Proxy)));
    for (client, command) in clients.iter_mut().zip(&commands) {
        client.send(&[command]).await;
    }
    let replies =
        futures::future::join_all(clients.iter_mut().map(|client| client.receive())).await;
    assert!(take_probe_counts().contains_key("server.evaluation_without_client_buffers"));
    drop(clients);

    let mut client = node.connect_to_port(Port::Proxy);
    for (id, (command, first_reply)) in commands.iter().zip(replies).enumerate() {
        let expected = if first_reply.starts_with("-OOM") { "$xxx" } else { "-APPLIED" };
        let reply = client.call(command).await;
        assert!(reply.starts_with(expected), "{first_reply:.80}, then {reply:.80}");
        assert_eq!(client.call(&format!("GET k{id}")).await, "$1");
    }
}

#[tokio::test(start_paused = true)]
async fn script_that_read_a_disputed_time_applies_when_it_is_repeated() {
    let deployment = Deployment { env: Some(Env::for_test(1)), ..Deployment::default() };
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect_to_port(Port::Proxy);
    let commands = ["call", "pcall"].map(|function| {
        format!("ONCE k {function} EVAL redis.{function}('TIME')return(redis.call('INCR','k')) 1 k")
    });
    for (offset_ms, expected) in [(100_000, ["-UNAVAILABLE the clocks"; 2]), (0, [":1", ":2"])] {
        deployment.backend.set_clock_offset_ms(offset_ms);
        sleep(Duration::from_secs(5)).await;
        client
            .check_steps(false, &[(&commands[0], expected[0]), (&commands[1], expected[1])])
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn repeat_shows_each_failure_and_no_stored_data() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.run_pipeline(&["SET k secret", "RPUSH {k}list secret secret secret"]).await;
    let cases = [
        ("EVAL error(redis.call('GET','k')) 1 k", "*[:1 -ERR", "changed nothing"),
        ("EVAL return{err=redis.call('GET','k')} 1 k", "*[:2 -ERR", "returned an error"),
        ("LPOP k", "*[:3 -WRONGTYPE", "wrong kind"),
    ];
    for (id, (command, expected_start, expected_text)) in cases.into_iter().enumerate() {
        let transaction = [&format!("ONCE k {id}"), "INCR {k}count", command, "LPOP {k}list"];
        assert!(run_transaction(&mut client, &transaction).await.ends_with("$secret]"));
        let reply = run_transaction(&mut client, &transaction).await.replace('\t', " ");
        assert!(reply.starts_with(expected_start) && reply.contains(expected_text), "{reply}");
        assert!(reply.contains(" -APPLIED") && !reply.contains("secret"), "{reply}");
    }
    let command = "ONCE k single EVAL return{err=redis.call('GET','k')} 1 k";
    client
        .check_steps(false, &[(command, "-secret"), (command, "-ERR this request already ran")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn write_beyond_the_reply_limit_refuses_its_whole_transaction() {
    let config = ServerConfig { client_buffer_bytes: 64 << 20, ..ServerConfig::default() };
    let node = start_single_node(config).await;
    let mut client = node.connect_to_port(Port::Proxy);
    client.run_pipeline(&["SETRANGE k 10000000 x", "RPUSH {k}list a"]).await;
    let reads = ["GET k"; 5];
    let transaction = [&["INCR {k}count"][..], &reads, &["LPOP {k}list"]].concat();
    let reply = run_transaction(&mut client, &transaction).await;
    assert!(reply.starts_with("-ERR the reply to EXEC is too large"), "{reply:.80}");
    client.check_steps(false, &[("LLEN {k}list", ":1"), ("EXISTS {k}count", ":0")]).await;
}
