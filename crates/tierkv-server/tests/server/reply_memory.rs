//! Replies that are much larger than their rows count against the client buffers on every path.

use std::time::Duration;

use tierkv_server::{Port, ServerConfig};
use tokio::time::sleep;

use crate::collections::{repeat_operands, run_transaction};
use crate::harness::start_single_node;

const LIMIT_BYTES: usize = 4 << 20;
const KEYLESS_SCRIPT: &str = "EVAL_RO return(string.rep('x',2^20)) 0";

fn create_config() -> ServerConfig {
    ServerConfig { client_buffer_bytes: LIMIT_BYTES, ..ServerConfig::default() }
}

#[tokio::test(start_paused = true)]
async fn clients_that_do_not_read_stay_near_the_limit() {
    let repeated_read = repeat_operands("HMGET hash", "f", 0..100);
    let cases: [&[&str]; 6] = [
        &[KEYLESS_SCRIPT],
        &["MULTI", KEYLESS_SCRIPT, "EXEC"],
        &["MULTI", &repeated_read, "EXEC"],
        &["HSET hash g 1", &repeated_read],
        &["LSET list 0 a", "LPOS list a COUNT 0"],
        &["MULTI", "LSET list 0 a", "LPOS list a COUNT 0", "EXEC"],
    ];
    for commands in cases {
        let node = start_single_node(create_config()).await;
        let mut writer = node.connect();
        assert_eq!(writer.call(&format!("HSET hash f {}", "v".repeat(10_000))).await, ":1");
        for _ in 0..12 {
            writer.call(&repeat_operands("RPUSH list", "a", 0..10_000)).await;
        }
        let mut clients = Vec::from_iter((0..60).map(|_| node.connect_to_port(Port::Proxy)));
        for client in &mut clients {
            client.send(commands).await;
            sleep(Duration::from_millis(1)).await;
            let used_bytes = node.server.get_statistics().client_buffer_bytes;
            assert!(used_bytes < 4 * LIMIT_BYTES, "{:.30}: {used_bytes} bytes", commands.join(","));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn transaction_without_keys_has_the_reply_limit() {
    let node = start_single_node(create_config()).await;
    let reply = run_transaction(&mut node.connect(), &[KEYLESS_SCRIPT; 40]).await;
    assert!(reply.len() < 34 << 20 && reply.ends_with("large]"), "{} bytes", reply.len());
}

#[tokio::test(start_paused = true)]
async fn request_record_holds_no_large_reply() {
    let node = start_single_node(ServerConfig::default()).await;
    let mut client = node.connect_to_port(Port::Proxy);
    let script = "local t = {} for i = 1, 3e5 do t[i] = 2^50 end return t".replace(' ', "\t");
    let command = format!("ONCE k id EVAL {script} 1 k");
    for expected in ["*[:1125899906842624 ", "-APPLIED"] {
        assert!(client.call(&command).await.starts_with(expected), "expected {expected}");
    }
}
