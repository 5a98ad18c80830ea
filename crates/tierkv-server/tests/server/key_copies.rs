//! `RENAME`, `RENAMENX` and `COPY` with the other features of the server.

use std::time::Duration;

use tierkv_server::Port;
use tokio::time::sleep;

use crate::collections::{create_deployment, flush_memtable, repeat_operands, run_transaction};
use crate::harness::{Deployment, Node};

#[tokio::test(start_paused = true)]
async fn copy_of_each_type_is_independent_and_keeps_its_expiry_time() {
    for (command, template, count_command) in [
        ("ZADD", "# member-#", "ZCARD"),
        ("SADD", "member-#", "SCARD"),
        ("RPUSH", "element-#", "LLEN"),
        ("HSET", "field-# #", "HLEN"),
        ("BITFIELD", "SET u1 # 1", "BITCOUNT"),
    ] {
        for (count, is_cold) in [(2, false), (2, true), (9000, false), (9000, true)] {
            let deployment = Deployment { row_cache_bytes: 0, ..create_deployment() };
            let [node] = deployment.start_nodes().await;
            let mut client = node.connect_to_port(Port::Proxy);
            let create_write =
                |key, numbers| repeat_operands(&format!("{command} {key}"), template, numbers);
            let writes = [create_write("{k}a", 0..count), create_write("{k}c", 50..9999)];
            client.run_pipeline(&writes).await;
            client
                .run_pipeline(&["EXPIRE {k}a 500", &create_write("{k}a", count..count + 1)])
                .await;
            if is_cold {
                flush_memtable(&node).await;
            }
            let commands = [
                "COPY {k}a {k}b",
                &create_write("{k}c", 0..1),
                "RENAME {k}a {k}c",
                &create_write("{k}c", count + 1..count + 2),
            ];
            client.run_pipeline(&commands).await;
            let reads = ["a", "b", "c"].map(|name| format!("{count_command} {{k}}{name}"));
            let expected = [0, count + 1, count + 2].map(|count| format!(":{count}"));
            assert_eq!(client.run_pipeline(&reads).await, expected);
            let successor = deployment.start_node(1).await;
            node.cluster.shut_down().await;
            sleep(Duration::from_secs(20)).await;
            let mut client = successor.connect_to_port(Port::Proxy);
            assert_eq!(client.run_pipeline(&reads).await, expected);
            sleep(Duration::from_secs(500)).await;
            assert_eq!(client.run_pipeline(&reads).await, [":0"; 3]);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn field_expiry_request_ids_blocks_and_watches_apply_through_any_node() {
    for (index, port) in [(0, Port::Proxy), (1, Port::Shard)] {
        let nodes: [Node; 2] = Deployment::default().start_nodes().await;
        let [mut client, mut other] = [index, 0].map(|index| nodes[index].connect_to_port(port));
        let writes =
            ["HSET k a 1 b 2", "HEXPIRE k 5 FIELDS 1 a", "SET {k}short 1 EX 5", "ERASE {k}erased"];
        client.run_pipeline(&writes).await;
        let steps = [
            ("RENAME k other", "-CROSSSLOT"),
            ("COPY k other", "-CROSSSLOT"),
            ("RENAME k {k}erased", "-ERASED"),
            ("COPY k {k}erased REPLACE", "-ERASED"),
            ("RENAMENX k {k}short", ":0"),
            ("ONCE k id RENAME k {k}2", "+OK"),
            ("SET k new", "+OK"),
            ("ONCE k id RENAME k {k}2", "+OK"),
            ("HLEN {k}2", ":2"),
        ];
        client.check_pipeline(&steps).await;
        sleep(Duration::from_secs(6)).await;
        let steps = [
            ("HRANDFIELD {k}2 -3 WITHVALUES", "*[$b $2 $b $2 $b $2]"),
            ("HRANDFIELD {k}2 -1000001", "-ERR the command"),
            ("RENAME {k}short k", "-ERR no such key"),
            ("RENAMENX {k}2 {k}short", ":1"),
            ("HGETALL {k}short", "*[$b $2]"),
        ];
        client.check_pipeline(&steps).await;
        for (watch, write, expected) in [
            ("WATCH k", "COPY k {k}3", "*[+OK]"),
            ("WATCH k", "RENAME k {k}3", "*null"),
            ("WATCH k", "RENAME {k}3 k", "*null"),
            ("WATCH {k}3", "COPY k {k}3", "*null"),
        ] {
            client.call(watch).await;
            other.call(write).await;
            assert_eq!(run_transaction(&mut client, &["SET {k}4 1"]).await, expected, "{write}");
        }
    }
}
