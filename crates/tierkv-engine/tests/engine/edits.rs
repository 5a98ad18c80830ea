//! Edits of long rows in the log.

use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tierkv_engine::{ReadError, StoredSnapshot, Ticket};
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use tierkv_format::paged::ValueUpdate;
use tierkv_format::record::RecordPatch;
use tierkv_format::{Expiry, Record, RecordKind};
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};

/// Submits an HSET of `fields`, as the command layer does.
pub fn set_fields(node: &Node, key: &str, fields: std::ops::Range<usize>, value: String) -> Ticket {
    set_expiring_fields(node, key, fields, value, None)
}

fn set_expiring_fields(
    node: &Node,
    key: &str,
    fields: std::ops::Range<usize>,
    value: String,
    ttl_ms: Option<u64>,
) -> Ticket {
    node.namespace.submit(node.create_request(key, move |transaction, key| {
        let old = transaction.share_record(key);
        let names: Vec<_> = fields.clone().map(|field| field.to_string()).collect();
        let view = old.as_ref().map(|old| HashView::from_record(old.view()).unwrap());
        let mut editor = HashEditor::new(view.unwrap_or_default(), 0);
        let expiry_ms = ttl_ms.map(|ttl_ms| transaction.get_time_ms() + ttl_ms);
        for name in &names {
            let entry = HashEntry { field: name.as_bytes(), value: value.as_bytes(), expiry_ms };
            editor.set_field(entry).unwrap();
        }
        match editor.create_update().unwrap() {
            ValueUpdate::Patch(patch) => transaction.patch_record(key, RecordPatch::Value(patch)),
            ValueUpdate::Paged(value) => {
                let earliest_field_ms = value.get_earliest_field_ms();
                transaction.put_paged(key, Expiry { key_ms: None, earliest_field_ms }, value)
            }
            ValueUpdate::Encoded { bytes, earliest_field_ms } => {
                let expiry = Expiry { key_ms: None, earliest_field_ms };
                transaction.put(key, RecordKind::Hash, expiry, &bytes)
            }
            ValueUpdate::Removed | ValueUpdate::TooLarge => {
                unreachable!("the hash has a few fields")
            }
        }
        transaction.record_edit(key, Some(&editor));
        String::new()
    }))
}

pub async fn read_record(node: &Node, key: &str) -> Result<Record, ReadError> {
    Ok(node
        .namespace
        .read(&[node.hash_key(key)])
        .wait()
        .await?
        .records
        .remove(0)
        .unwrap()
        .into_encoded())
}

#[tokio::test(start_paused = true)]
async fn log_holds_only_the_changed_fields_and_a_stored_snapshot_applies_them() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    get_reply(set_fields(&node, "key", 0..10_000, "first".into())).await.unwrap();
    let first_bytes = node.engine.get_statistics().log_bytes_total;
    for field in 0..20 {
        set_fields(&node, "key", field..field + 1, "a longer value".into());
        get_reply(set_fields(&node, "key", 20_000 + field..20_001 + field, "new".into()))
            .await
            .unwrap();
    }
    assert!(node.engine.get_statistics().log_bytes_total - first_bytes < first_bytes / 20);

    let expected = read_record(&node, "key").await.unwrap();
    assert_eq!(HashView::parse(expected.get_value()).unwrap().get_field_count(), 10_020);
    let snapshot = StoredSnapshot::open(node.engine.get_tree_context().clone(), 0).await.unwrap();
    let page = snapshot.scan(0, 1 << 20, Instant::now() + Duration::from_secs(5)).await.unwrap();
    assert_eq!(page, (vec![expected], None));
}

#[tokio::test(start_paused = true)]
async fn edit_of_a_wide_hash_removes_its_expired_fields() {
    let cluster = Cluster::create(1).await;
    let node = cluster.take_over().await;
    get_reply(set_fields(&node, "key", 0..10_000, "first".into())).await.unwrap();
    let first_bytes = node.engine.get_statistics().log_bytes_total;
    for field in 0..20 {
        let ticket = set_expiring_fields(&node, "key", field..field + 1, "new".into(), Some(200));
        get_reply(ticket).await.unwrap();
        // After another commit, a read caches the hash without its expired fields.
        if field % 2 == 0 {
            get_reply(set_fields(&node, "other", 0..1, "value".into())).await.unwrap();
            read_record(&node, "key").await.unwrap();
        }
    }
    assert!(node.engine.get_statistics().log_bytes_total - first_bytes < first_bytes / 20);
    sleep_seconds(1).await;
    let expected = read_record(&node, "key").await.unwrap();
    assert_eq!(HashView::parse(expected.get_value()).unwrap().get_field_count(), 9980);
    assert_eq!(read_record(&cluster.take_over().await, "key").await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn changing_values_above_memtable_bytes_do_not_make_each_commit_flush() {
    let mut cluster = Cluster::create(1).await;
    cluster.config.memtable_bytes = 128 << 10;
    let node = cluster.take_over().await;
    set_fields(&node, "key", 0..15_000, "first".into());
    for field in 0..20 {
        get_reply(set_fields(&node, "key", field..field + 1, "new".into())).await.unwrap();
    }
    assert_eq!(node.engine.get_statistics().flushes_total, 0);
}

/// Returns whether successors have the rows of an owner that edits them during its flushes.
async fn are_edits_replayed(seed: u64) -> bool {
    let (mut cluster, mut random) = (Cluster::create(seed).await, StdRng::seed_from_u64(seed));
    (cluster.config.flush_log_count, cluster.config.batch_bytes) = (6, 2 << 10);
    let (mut node, keys) = (cluster.take_over().await, [("compact", 40), ("indexed", 600)]);
    for (key, field_count) in keys {
        set_fields(&node, key, 0..field_count, "first".into());
    }
    for _ in 0..10 {
        let mut ticket = None;
        for step in 0..random.random_range(1..200) {
            let (key, field_count) = keys[random.random_range(0..2)];
            let field = random.random_range(0..field_count + 5);
            ticket = Some(set_fields(&node, key, field..field + 1 + step % 2, step.to_string()));
            sleep(Duration::from_millis(random.random_range(0..20))).await;
        }
        get_reply(ticket.unwrap()).await.unwrap();
        let read_rows = async |node: &Node| {
            [read_record(node, keys[0].0).await.ok(), read_record(node, keys[1].0).await.ok()]
        };
        let expected = read_rows(&node).await.map(|record| Some(record.unwrap()));
        drop(node);
        node = cluster.take_over().await;
        if read_rows(&node).await != expected {
            return false;
        }
    }
    true
}

#[tokio::test(start_paused = true)]
async fn no_flush_separates_an_edit_from_its_base() {
    for seed in 0..12 {
        assert!(are_edits_replayed(seed).await, "seed {seed}");
    }
    assert!(take_probe_counts()["engine.edit_replayed"] > 20);
    for bug in ["edit_of_flushed_base", "cut_before_sent_edit"] {
        plant_bug(Some(bug));
        let mut is_detected = false;
        for seed in 0..12 {
            is_detected = is_detected || !are_edits_replayed(seed).await;
        }
        assert!(is_detected, "{bug} survives");
    }
}

#[tokio::test(start_paused = true)]
async fn edits_of_a_lost_log_are_errors_until_it_is_restored() {
    for (lost_index, lost_hours) in (0..3).flat_map(|index| [(index, 1), (index, 8)]) {
        let cluster = Cluster::create(1).await;
        let (node, mut logs) = (cluster.take_over().await, Vec::new());
        for (index, fields) in [0..100, 1..2, 2..3].into_iter().enumerate() {
            get_reply(set_fields(&node, "key", fields, format!("value {index}"))).await.unwrap();
            logs.extend(cluster.list_objects("/log/").into_iter().find(|key| !logs.contains(key)));
        }
        // The idle swap removes the embedded copy of the last log.
        sleep_seconds(3).await;
        let expected = read_record(&node, "key").await.unwrap();
        drop(node);
        let bytes = cluster.backend.read_object(&logs[lost_index]).unwrap().bytes;
        cluster.backend.remove_object(&logs[lost_index]);

        let node = cluster.take_over().await;
        sleep_seconds(lost_hours * 3600).await;
        assert!(read_record(&node, "key").await.is_err());
        cluster.backend.write_object(&logs[lost_index], bytes);
        sleep_seconds(3600).await;
        assert_eq!(read_record(&node, "key").await.unwrap(), expected, "log {lost_index}");
    }
}
