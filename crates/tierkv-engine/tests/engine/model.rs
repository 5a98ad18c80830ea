//! Seeded random operations, compared with a map across flush, compaction and restart.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_engine::{CommitMode, read_head};
use tierkv_tree::Tree;

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};

/// The value and the expiry time of each key.
type Model = BTreeMap<String, (String, Option<u64>)>;

async fn scan_keys(node: &Node, byte_limit: usize) -> Vec<String> {
    let (mut keys, mut cursor) = (Vec::new(), Some(0));
    while let Some(position) = cursor {
        let page = node.namespace.scan(position, byte_limit).await.unwrap();
        keys.extend(
            page.records
                .iter()
                .map(|record| String::from_utf8(record.get_key().bytes.to_vec()).unwrap()),
        );
        cursor = page.next;
    }
    keys.sort();
    keys
}

/// Submits a pipeline of random writes, and checks their replies.
async fn run_writes(node: &Node, model: &mut Model, random: &mut StdRng, keys: &[String]) {
    let expiry_ms = node.namespace.get_time_ms() + 20_000;
    let mut tickets = Vec::new();
    // A FLUSHALL does not wait for writes that are loading, so it comes first.
    if random.random_ratio(1, 40) {
        model.clear();
        tickets.push((node.namespace.clear(), String::new()));
    }
    for _ in 0..random.random_range(1..40) {
        let key = &keys[random.random_range(0..keys.len())];
        let value = random.random::<u32>().to_string().repeat(random.random_range(1..8));
        tickets.push(match random.random_range(0..10) {
            0..3 => {
                model.remove(key);
                (node.submit_write(key, None, None), String::new())
            }
            3..6 => {
                let entry = model.entry(key.clone()).or_default();
                *entry = (entry.0.clone() + &value, None);
                (node.submit_append(key, &value, None), entry.0.clone())
            }
            choice => {
                let key_ms = (choice == 9).then_some(expiry_ms);
                model.insert(key.clone(), (value.clone(), key_ms));
                (node.submit_write(key, Some(&value), key_ms), String::new())
            }
        });
    }
    for (ticket, expected) in tickets {
        assert_eq!(get_reply(ticket).await.unwrap(), expected);
    }
}

async fn run_seed(seed: u64) {
    let mut random = StdRng::seed_from_u64(seed);
    let mut cluster = Cluster::create(seed).await;
    cluster.config.flush_log_count = random.random_range(1..6);
    cluster.config.batch_bytes = random.random_range(200..8000);
    cluster.config.default_settings.erasure_deadline =
        Duration::from_secs(random.random_range(60..600));
    cluster.config.commit_mode =
        if seed.is_multiple_of(3) { CommitMode::Sequential } else { CommitMode::Embedded };
    cluster.tree_config.segment_bytes = random.random_range(500..8000);
    cluster.tree_config.block_bytes = random.random_range(100..1000);
    cluster.tree_config.index_segment_count = random.random_range(2..20);
    cluster.tree_config.step_segment_count = random.random_range(1..8);
    let keys: Vec<_> = (0..random.random_range(5..200))
        .map(|index| format!("{{{}}}{index}", index % 17))
        .collect();
    let (mut model, mut node) = (Model::new(), cluster.take_over().await);
    for round in 0..100 {
        // Wait out keys that are about to expire, so that no operation races with an expiry.
        while let Some(expiry_ms) = model.values().filter_map(|entry| entry.1).min()
            && expiry_ms < node.namespace.get_time_ms() + 10_000
        {
            tokio::time::sleep(Duration::from_millis(
                (expiry_ms + 1).saturating_sub(node.namespace.get_time_ms()),
            ))
            .await;
            model.retain(|_, entry| entry.1 != Some(expiry_ms));
        }
        run_writes(&node, &mut model, &mut random, &keys).await;
        match random.random_range(0..12) {
            0 => {
                drop(node);
                node = cluster.take_over().await;
            }
            1 => assert_eq!(
                scan_keys(&node, 16_000).await,
                Vec::from_iter(model.keys().cloned()),
                "seed {seed}"
            ),
            _ => {
                let sample: Vec<_> = keys.iter().filter(|_| random.random_ratio(1, 4)).collect();
                let values =
                    futures::future::try_join_all(sample.iter().map(|key| node.start_get(key)))
                        .await
                        .unwrap();
                for (key, value) in sample.into_iter().zip(values) {
                    assert_eq!(
                        value.as_ref(),
                        model.get(key).map(|entry| &entry.0),
                        "seed {seed}, round {round}"
                    );
                }
            }
        }
    }

    sleep_seconds(1500).await;
    model.retain(|_, entry| entry.1.is_none());
    assert_eq!(scan_keys(&node, 300).await, Vec::from_iter(model.into_keys()), "seed {seed}");
    let manifest = read_head(node.engine.get_store(), 0).await.unwrap().manifest;
    let tree = Tree::open(node.engine.get_tree_context().clone(), 0, manifest.tree.clone());
    let stored_keys = cluster.list_objects("");
    let stored: BTreeSet<_> = stored_keys
        .iter()
        .filter_map(|key| tierkv_format::SegmentId::parse_object_key(key))
        .collect();
    assert_eq!(stored, tree.list_objects().await.unwrap(), "seed {seed} left garbage");
}

#[tokio::test(start_paused = true)]
async fn engine_matches_a_map_and_leaves_no_garbage() {
    for seed in 0..60 {
        run_seed(seed).await;
    }
}
