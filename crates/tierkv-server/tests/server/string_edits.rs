//! Bitmaps and HyperLogLogs, whose changes are logged as edits, with the other features of the server.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tierkv_commands::MemoryKeyspace;
use tierkv_format::{Feature, FeatureSet};
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tierkv_server::Port;
use tokio::time::sleep;

use crate::collections::{
    create_deployment, repeat_operands, run_on_model, run_transaction, take_owner,
};
use crate::harness::{Deployment, Node};

/// `#` is a random number.
const RANDOM_WRITES: &str = "SETBIT {k}a # 1,SETBIT {k}a # 0,SETBIT {k}a #0 1,SETBIT {k}b # 1,\
    BITFIELD {k}a INCRBY u13 # # SET i64 # -#,BITFIELD {k}b OVERFLOW FAIL SET u2 #00 9,\
    BITOP XOR {k}b {k}a {k}b,COPY {k}b {k}a REPLACE,RENAME {k}a {k}b,APPEND {k}a #,\
    SETRANGE {k}a # x#,\
    EXPIREAT {k}a 900000000#,PERSIST {k}a,PFADD {k}h # #a #b,PFADD {k}h #c,PFADD {k}s #d #e,\
    PFMERGE {k}h {k}s,PFCOUNT {k}h {k}s";
const FULL_READS: [&str; 5] = ["GET {k}a", "GET {k}b", "GET {k}h", "GET {k}s", "EXPIRETIME {k}b"];

/// Returns whether all replies equal the model's, also those of a successor that replays the logs.
async fn are_replies_like_the_model(seed: u64) -> bool {
    let (mut deployment, mut random) = (create_deployment(), StdRng::seed_from_u64(seed));
    deployment.row_cache_bytes = (seed as usize % 2) << 26;
    let mut nodes = Vec::new();
    for index in 0..3 {
        nodes.push(deployment.start_node(index).await);
    }
    let (templates, mut model) = (Vec::from_iter(RANDOM_WRITES.split(',')), MemoryKeyspace::new(1));
    let mut commands = vec![repeat_operands("PFADD {k}h", "first-#", 0..3000)];
    for _ in 0..4 {
        sleep(Duration::from_secs(60)).await;
        let node = take_owner(&mut nodes).await;
        let mut client = node.connect_to_port(Port::Proxy);
        for _ in 0..30 {
            for _ in 0..random.random_range(1..5) {
                let parts = templates.choose(&mut random).unwrap().split_inclusive('#');
                let fill_part =
                    |part: &str| part.replace('#', &random.random_range(0..9000).to_string());
                commands.push(parts.map(fill_part).collect());
            }
            let lines = Vec::from_iter(commands.iter().map(String::as_str));
            let expected = Vec::from_iter(lines.iter().map(|line| run_on_model(&mut model, line)));
            let actual = match random.random_bool(0.3) {
                true => run_transaction(&mut client, &lines).await,
                false => format!("*[{}]", client.run_pipeline(&lines).await.join(" ")),
            };
            if actual != format!("*[{}]", expected.join(" ")) {
                return false;
            }
            commands.clear();
        }
        node.cut_off_store();
        let other_addresses = Vec::from_iter(nodes.iter().map(|node| node.peer_address));
        deployment.network.partition(&[node.peer_address], &other_addresses);
        let successor = take_owner(&mut nodes).await;
        let expected = FULL_READS.map(|read| run_on_model(&mut model, read));
        if successor.connect().run_pipeline(&FULL_READS).await != expected {
            return false;
        }
        node.backend.set_client_faults([]);
        deployment.network.heal();
        nodes.extend([node, successor]);
    }
    true
}

#[tokio::test(start_paused = true)]
async fn edited_strings_survive_failovers() {
    for seed in 0..6 {
        assert!(are_replies_like_the_model(seed).await, "seed {seed}");
    }
    assert!(take_probe_counts()["engine.edit_replayed"] > 20);
    plant_bug(Some("edit_omits_earlier_changes"));
    // A replica that finds the difference causes a flush, after which no successor replays the edits.
    assert!(
        !are_replies_like_the_model(1).await
            || take_probe_counts().contains_key("engine.replica_mismatch")
    );
}

#[tokio::test(start_paused = true)]
async fn change_is_logged_as_an_edit_only_with_the_feature() {
    let former_bits = FeatureSet::SUPPORTED.to_bits() & !(1 << Feature::Collections as u32);
    for (creation, change, value_bytes) in [
        ("SETBIT k 800000 1".into(), "SETBIT k # 1", 100_000),
        ("SETBIT k 800000 1".into(), "SETRANGE k # x", 100_000),
        ("SETBIT k 800000 1".into(), "APPEND k #", 100_000),
        (repeat_operands("PFADD k", "first-#", 0..3000), "PFADD k # #a #b", 12_304),
    ] {
        for (features, expected_bytes) in [
            (create_deployment().features, 1..400),
            (FeatureSet::from_bits(former_bits), value_bytes..value_bytes + 400),
        ] {
            let [node] = Deployment { features, ..create_deployment() }.start_nodes().await;
            let mut client = node.connect_to_port(Port::Proxy);
            client.call(&creation).await;
            let first_bytes = node.engine.get_statistics().log_bytes_total;
            for index in 0..10 {
                client.call(&change.replace('#', &index.to_string())).await;
            }
            let change_bytes = (node.engine.get_statistics().log_bytes_total - first_bytes) / 10;
            println!("{change}: {change_bytes} log bytes");
            assert!(expected_bytes.contains(&change_bytes));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn limits_slots_request_ids_and_blocks_apply_through_any_node() {
    let nodes: [Node; 2] = Deployment::default().start_nodes().await;
    let steps = [
        ("SETBIT k 134217728 1", "-ERR string exceeds"),
        ("BITFIELD k SET u8 0 1 INCRBY u2 134217727 1", "-ERR string exceeds"),
        ("GETBIT k 4294967295", ":0"),
        ("EXISTS k", ":0"),
        ("SETBIT k 134217727 1", ":0"),
        ("BITPOS k 1", ":134217727"),
        (&repeat_operands("BITOP OR k k", "{k}#", 0..32), "-ERR the command would process more"),
        ("BITOP NOT {k}2 k", ":16777216"),
        ("BITCOUNT {k}2", ":134217727"),
        ("DEL k {k}2", ":2"),
        ("BITOP OR a b", "-CROSSSLOT"),
        ("PFCOUNT a b", "-CROSSSLOT"),
        ("PFMERGE a b", "-CROSSSLOT"),
        ("ONCE c 1 BITFIELD c INCRBY u8 0 5", "*[:5]"),
        ("ONCE c 2 BITFIELD c SET i64 0 5", "-ERR ONCE cannot run"),
        ("ONCE c 3 BITFIELD c GET i64 0", "-ERR ONCE cannot run"),
        ("BITFIELD_RO c GET u8 0", "*[:5]"),
        ("ONCE h 1 PFADD h a b", ":1"),
        ("PFCOUNT h {h}2", ":2"),
        ("PFADD erased a", "-ERASED"),
        ("PFMERGE erased", "-ERASED"),
        ("SETBIT erased 0 0", "-ERASED"),
    ];
    nodes[0].connect_to_port(Port::Proxy).call("ERASE erased").await;
    for (node, port) in nodes.iter().zip([Port::Proxy, Port::Shard]) {
        node.connect_to_port(port).check_steps(false, &steps).await;
    }
    let mut client = nodes[0].connect_to_port(Port::Proxy);
    client.call("SETBIT k 134217727 1").await;
    let reply = run_transaction(&mut client, &["BITCOUNT k 0 0"; 300]).await;
    assert!(reply.contains("too much stored data"), "{reply}");
    nodes.iter().for_each(Node::cut_off_store);
    assert_eq!(client.call("PFCOUNT h").await, ":2");
}
