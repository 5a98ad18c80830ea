//! The floor of the deletion ledger, its FLUSHALL time, and the evidence of ERASURE.

use std::time::Duration;

use tierkv_engine::{ErasureState, RowFilter, Source, SourceError, WriteError, initialize_cluster};
use tierkv_format::ledger::{LedgerInfo, LedgerKey};
use tierkv_format::{ClusterRecord, Expiry, FeatureSet, Record, RecordKind};
use tierkv_store::{Fault, FaultRule, MemoryBackend};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds};
use crate::ledger_times::{build_run, try_ingest_row};

pub const KEEP: &str = "Keep { dropped_indexes: [] }";

async fn create_cluster(features: FeatureSet) -> Cluster {
    let mut cluster = Cluster::create(1).await;
    cluster.config.default_settings.erasure_deadline = Duration::from_secs(100);
    cluster.config.default_settings.erase_block = Duration::ZERO;
    cluster.backend = MemoryBackend::new(1);
    cluster.env = tierkv_runtime::Env::for_test(1);
    let store = cluster.backend.create_store(&cluster.env);
    cluster.record = initialize_cluster(&cluster.env, &store, 1, features).await.unwrap();
    cluster
}

async fn try_filter_row(node: &Node, key: &str, source: Source) -> Result<String, SourceError> {
    let mut request = node.create_request(key, move |transaction, key| {
        format!("{:?}", transaction.filter_row(key, source, std::iter::empty()))
    });
    node.namespace.declare_imported_row(
        &mut request,
        node.hash_key(key),
        source,
        std::iter::empty(),
    );
    get_reply(node.namespace.submit(request)).await.map_err(|error| match error {
        WriteError::Source(error) => error,
        error => panic!("{error}"),
    })
}

pub async fn filter_row(node: &Node, key: &str, time_ms: u64) -> Result<String, SourceError> {
    try_filter_row(node, key, Source { time_ms, ..Source::default() }).await
}

async fn filter_row_below_floor(node: &Node, key: &str) -> String {
    try_filter_row(node, key, Source { accepts_lost_deletes: true, ..Source::default() })
        .await
        .unwrap()
}

pub fn edit_ledger_info(cluster: &Cluster, edit: fn(&mut LedgerInfo)) {
    for key in cluster.list_objects("/manifest/") {
        let bytes = cluster.backend.read_object(&key).unwrap().bytes;
        let mut manifest = tierkv_format::Manifest::from_bytes(&bytes).unwrap();
        edit(manifest.ledger.as_mut().unwrap());
        cluster.backend.write_object(&key, manifest.to_bytes());
    }
}

pub async fn erase_key(node: &Node, key: &str) -> String {
    let request = node.create_request(key, |transaction, key| transaction.erase_keys(&[key]));
    get_reply(node.namespace.submit(request)).await.unwrap()
}

async fn check_erasure(node: &Node, key: &str, receipt: &str) -> ErasureState {
    node.namespace.check_erasure(node.hash_key(key), receipt.as_bytes()).await.unwrap()
}

#[tokio::test(start_paused = true)]
async fn upgrade_sets_the_floor_and_ends_unbound_receipts() {
    let cluster = create_cluster(FeatureSet::EMPTY).await;
    let node = cluster.take_over().await;
    let old_ms = node.namespace.get_time_ms();
    get_reply(node.namespace.clear()).await.unwrap();
    node.set("kept", "value").await;
    let request = node.create_request("kept", |transaction, key| transaction.erase_keys(&[key]));
    let reply = get_reply(node.namespace.submit(request)).await;
    assert!(matches!(reply, Err(WriteError::ErasureNeedsUpgrade)), "{reply:?}");
    // This is the ERASE of release 0.1.0.
    let request = node.create_request("old", |transaction, key| {
        transaction.delete(key);
        transaction.get_time_ms().to_string()
    });
    let receipt = get_reply(node.namespace.submit(request)).await.unwrap();
    sleep_seconds(100).await;
    assert_eq!(check_erasure(&node, "old", &receipt).await, ErasureState::Complete);
    assert_eq!(check_erasure(&node, "kept", &receipt).await, ErasureState::Rewritten);
    assert_eq!(filter_row(&node, "old", old_ms).await, Err(SourceError::NoFloor));

    let record = ClusterRecord { features: FeatureSet::STABLE, ..cluster.record.clone() };
    node.engine.adopt_cluster_record(&record).unwrap();
    sleep_seconds(3).await;
    let new_ms = node.namespace.get_time_ms();
    node.delete("new").await;
    drop(node);
    let node = cluster.take_over().await;
    assert!(matches!(filter_row(&node, "old", old_ms).await, Err(SourceError::BelowFloor { .. })));
    assert_eq!(filter_row(&node, "old", new_ms).await.unwrap(), KEEP);
    assert_eq!(filter_row(&node, "new", new_ms).await.unwrap(), "Deleted");
    assert_eq!(filter_row_below_floor(&node, "new").await, "Deleted");
    assert_eq!(check_erasure(&node, "old", &receipt).await, ErasureState::UnboundReceipt);
}

#[tokio::test(start_paused = true)]
async fn retention_drops_deletes_below_the_floor_and_keeps_erases() {
    let mut cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.config.default_settings.ledger_retention = Duration::from_secs(300);
    let node = cluster.take_over().await;
    let receipt = erase_key(&node, "MARKER-erased").await;
    node.delete("MARKER-erased").await;
    node.delete("MARKER-deleted").await;
    sleep_seconds(250).await;
    assert!(!cluster.contains_bytes("MARKER"));
    assert_eq!(filter_row(&node, "MARKER-deleted", 0).await.unwrap(), "Deleted");
    sleep_seconds(200).await;
    assert!(matches!(filter_row(&node, "other", 0).await, Err(SourceError::BelowFloor { .. })));
    assert_eq!(filter_row_below_floor(&node, "MARKER-deleted").await, KEEP);
    assert_eq!(filter_row_below_floor(&node, "MARKER-erased").await, "Deleted");
    assert_eq!(check_erasure(&node, "MARKER-erased", &receipt).await, ErasureState::Complete);
}

#[tokio::test(start_paused = true)]
async fn flushall_applies_through_its_commit_and_keeps_the_entries() {
    for idle_seconds in [0, 10] {
        let cluster = create_cluster(FeatureSet::STABLE).await;
        let node = cluster.take_over().await;
        let receipt = erase_key(&node, "erased").await;
        cluster.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        let clear = node.namespace.clear();
        sleep_seconds(5).await;
        let source_ms = node.namespace.get_time_ms();
        cluster.backend.clear_faults();
        assert_eq!(filter_row(&node, "key", source_ms).await.unwrap(), "Cleared");
        get_reply(clear).await.unwrap();
        sleep_seconds(idle_seconds).await;
        drop(node);
        let node = cluster.take_over().await;
        sleep_seconds(100).await;
        assert_eq!(filter_row(&node, "key", source_ms).await.unwrap(), "Cleared");
        assert_eq!(filter_row(&node, "key", source_ms + 60_000).await.unwrap(), KEEP);
        assert_eq!(check_erasure(&node, "erased", &receipt).await, ErasureState::Complete);
    }
}

#[tokio::test(start_paused = true)]
async fn owner_with_another_ledger_key_refuses_earlier_sources() {
    let mut cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.take_over().await.delete("key").await;
    cluster.config.ledger_key = Some(LedgerKey::from_secret(b"another"));
    assert!(cluster.config.check_ledger_key(&cluster.record).is_err());
    let node = cluster.take_over().await;
    assert!(filter_row(&node, "key", 0).await.is_err());
    sleep_seconds(3).await;
    assert!(filter_row(&node, "key", 0).await.is_err());
    assert_eq!(filter_row(&node, "key", node.namespace.get_time_ms()).await.unwrap(), KEEP);
}

#[tokio::test(start_paused = true)]
async fn receipt_is_not_complete_after_a_restore_of_an_older_bucket() {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    let node = cluster.take_over().await;
    // The copy has an entry of the key, but of an earlier ERASE.
    erase_key(&node, "key").await;
    node.set("key", "MARKER").await;
    let read_object = |key: String| (cluster.backend.read_object(&key).unwrap().bytes, key);
    let copy: Vec<_> = cluster.list_objects("").into_iter().map(read_object).collect();
    let receipt = erase_key(&node, "key").await;
    assert_eq!(check_erasure(&node, "key", &receipt).await, ErasureState::Pending);
    drop(node);
    cluster.list_objects("").iter().for_each(|key| _ = cluster.backend.remove_object(key));
    copy.into_iter().for_each(|(bytes, key)| cluster.backend.write_object(&key, bytes));

    let node = cluster.take_over().await;
    sleep_seconds(200).await;
    assert_eq!(check_erasure(&node, "key", &receipt).await, ErasureState::Lost);
    erase_key(&node, "key").await;
    assert_eq!(check_erasure(&node, "key", &receipt).await, ErasureState::Pending);
    sleep_seconds(100).await;
    assert_eq!(check_erasure(&node, "key", &receipt).await, ErasureState::Complete);
    assert!(!cluster.contains_bytes("MARKER"));
}

#[tokio::test(start_paused = true)]
async fn new_floor_discards_no_entry_within_the_retention() {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.take_over().await.delete("key").await;
    sleep_seconds(10).await;
    cluster.take_over().await.namespace.flush_memtable().await.unwrap();
    // A repair that may have lost entries removes the floor.
    edit_ledger_info(&cluster, |info| info.floor_ms = None);
    sleep_seconds(10).await;
    let node = cluster.take_over().await;
    sleep_seconds(200).await;
    assert_eq!(filter_row_below_floor(&node, "key").await, "Deleted");
}

/// Erases a key, writes it again, and removes it with `remove_key`. Checks that the receipt is complete
/// again only once the later value is gone.
async fn check_receipt_of_rewritten_key(remove_key: impl AsyncFn(&Node)) {
    let mut cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.config.gc_grace = Duration::from_secs(3).into();
    let node = cluster.take_over().await;
    let receipt = erase_key(&node, "key").await;
    sleep_seconds(100).await;
    node.set("key", "MARKER").await;
    node.namespace.flush_memtable().await.unwrap();
    remove_key(&node).await;
    for _ in 0..100 {
        let is_complete = check_erasure(&node, "key", &receipt).await == ErasureState::Complete;
        assert!(!is_complete || !cluster.contains_bytes("MARKER"), "the later value is stored");
        node.delete("other").await;
        node.namespace.flush_memtable().await.unwrap();
        sleep_seconds(1).await;
    }
    assert_eq!(check_erasure(&node, "key", &receipt).await, ErasureState::Complete);
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_later_deleted_value_is_gone() {
    check_receipt_of_rewritten_key(async |node| node.delete("key").await).await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_later_flushed_value_is_gone() {
    check_receipt_of_rewritten_key(async |node| {
        _ = get_reply(node.namespace.clear()).await.unwrap()
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_later_expired_value_is_gone() {
    check_receipt_of_rewritten_key(async |node| {
        let key_ms = node.namespace.get_time_ms() + 1000;
        get_reply(node.submit_write("key", Some("MARKER"), Some(key_ms))).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_later_value_that_an_import_removed_is_gone() {
    check_receipt_of_rewritten_key(async |node| {
        let request = node.create_request("key", |transaction, key| {
            transaction.put(key, RecordKind::Tombstone, Expiry::NEVER, &[]);
            String::new()
        });
        get_reply(node.namespace.submit(request)).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn expiry_time_of_a_later_value_delays_no_receipt_once_that_value_is_removed() {
    for command in ["DEL", "ERASE", "FLUSHALL"] {
        let cluster = create_cluster(FeatureSet::STABLE).await;
        let node = cluster.take_over().await;
        let receipt = erase_key(&node, "key").await;
        let key_ms = node.namespace.get_time_ms() + 10_000_000;
        get_reply(node.submit_write("key", Some("value"), Some(key_ms))).await.unwrap();
        node.namespace.flush_memtable().await.unwrap();
        match command {
            "DEL" => node.delete("key").await,
            "ERASE" => drop(erase_key(&node, "key").await),
            _ => drop(get_reply(node.namespace.clear()).await.unwrap()),
        }
        sleep_seconds(100).await;
        assert_eq!(
            check_erasure(&node, "key", &receipt).await,
            ErasureState::Complete,
            "{command}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn receipt_stays_complete_once_the_delete_of_a_later_value_has_passed_the_retention() {
    let mut cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.config.default_settings.ledger_retention = Duration::from_secs(300);
    let node = cluster.take_over().await;
    let receipt = erase_key(&node, "key").await;
    let key_ms = node.namespace.get_time_ms() + 10_000_000;
    get_reply(node.submit_write("key", Some("value"), Some(key_ms))).await.unwrap();
    node.namespace.flush_memtable().await.unwrap();
    node.delete("key").await;
    for (seconds, phase) in [(100, "within the retention"), (600, "after the retention")] {
        sleep_seconds(seconds).await;
        assert_eq!(check_erasure(&node, "key", &receipt).await, ErasureState::Complete, "{phase}");
    }
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_later_value_that_a_bulk_import_removed_is_gone() {
    check_receipt_of_rewritten_key(async |node| {
        let time_ms = node.namespace.get_time_ms();
        let source = Source { time_ms, restore_before_ms: Some(time_ms), ..Source::default() };
        let tombstone = Record::new_tombstone(node.hash_key("key"));
        let (request, _) = build_run(node, tombstone, source).await.unwrap();
        node.namespace.commit_ingest(request, Duration::from_secs(60)).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn receipt_is_pending_until_a_later_expired_value_of_a_bulk_import_is_gone() {
    check_receipt_of_rewritten_key(async |node| {
        let time_ms = node.namespace.get_time_ms();
        let source = Source { time_ms, restore_before_ms: Some(time_ms), ..Source::default() };
        let expiry = Expiry { key_ms: Some(source.time_ms + 5000), ..Expiry::NEVER };
        let row = Record::new(node.hash_key("key"), RecordKind::String, expiry, b"MARKER");
        let (request, _) = build_run(node, row, source).await.unwrap();
        node.namespace.commit_ingest(request, Duration::from_secs(60)).await.unwrap();
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn expiring_rows_that_were_never_deleted_get_few_entries_and_keep_none() {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    let node = cluster.take_over().await;
    let count_entries = async || {
        let head = tierkv_engine::read_head(node.engine.get_store(), 0).await.unwrap();
        let parts = head.manifest.tree.runs.iter().flat_map(|run| &run.parts);
        parts.map(|part| part.summary.request_count).sum::<u64>()
    };
    for round in 0..10 {
        let key_ms = Some(node.namespace.get_time_ms() + 20_000);
        let writes = (0..2000).map(|index| {
            let value = (index >= 200).then_some("value");
            get_reply(node.submit_write(&format!("key{round}:{index}"), value, key_ms))
        });
        futures::future::try_join_all(writes).await.unwrap();
        node.namespace.flush_memtable().await.unwrap();
    }
    let entry_count = count_entries().await - 2000;
    assert!(entry_count < 18_000 / 20, "{entry_count} of 18,000 expiring rows have an entry");
    for _ in 0..3 {
        node.set("other", "value").await;
        sleep_seconds(100).await;
    }
    assert_eq!(count_entries().await, 2000);
}

/// Returns a source that was read just now, from a bucket whose namespace ends with `last_batch`.
fn create_export(node: &Node, last_batch: u64) -> Source {
    let time_ms = node.namespace.get_time_ms();
    Source { time_ms, last_batch: Some(last_batch), ..Source::default() }
}

/// Asserts that an export is refused, by both kinds of import, exactly if it ends before `floor_batch`.
async fn assert_floor_batch(node: &Node, floor_batch: u64) {
    let backup = create_export(node, floor_batch - 1);
    assert!(try_filter_row(node, "key", backup).await.is_err(), "the deleted row is kept");
    assert!(try_ingest_row(node, "key", backup).await.is_err(), "the deleted row is ingested");
    let accepted = Source { accepts_lost_deletes: true, ..backup };
    for source in [accepted, create_export(node, floor_batch)] {
        assert_eq!(try_filter_row(node, "new", source).await.unwrap(), KEEP);
        assert_eq!(try_ingest_row(node, "new", source).await.unwrap(), 0);
    }
}

/// Returns a cluster whose retention has dropped the entry of batch 2, and its owner. Batch 3 is the last.
async fn start_with_dropped_entry() -> (Cluster, Node) {
    let mut cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.config.default_settings.ledger_retention = Duration::from_secs(300);
    let node = cluster.take_over().await;
    node.set("key", "value").await;
    node.delete("key").await;
    node.set("other", "value").await;
    sleep_seconds(450).await;
    (cluster, node)
}

#[tokio::test(start_paused = true)]
async fn recent_export_of_a_batch_older_than_the_retention_restores_nothing() {
    let (cluster, node) = start_with_dropped_entry().await;
    assert_floor_batch(&node, 2).await;
    assert_floor_batch(&cluster.take_over().await, 2).await;
}

#[tokio::test(start_paused = true)]
async fn recent_export_of_a_batch_before_a_new_floor_restores_nothing() {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.take_over().await.delete("key").await;
    edit_ledger_info(&cluster, |info| info.floor_ms = None);
    let node = cluster.take_over().await;
    sleep_seconds(3).await;
    assert_floor_batch(&node, 1).await;
}

/// Returns a node, and an export of it after `rewritten` was deleted and written again. `deleted` is
/// deleted, and `erased` erased, before and after that export.
async fn export_rewritten_row() -> (Cluster, Node, Source) {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    let node = cluster.take_over().await;
    erase_key(&node, "erased").await;
    for key in ["erased", "deleted", "rewritten"] {
        node.delete(key).await;
        node.set(key, "value").await;
    }
    let manifest = tierkv_engine::read_head(node.engine.get_store(), 0).await.unwrap().manifest;
    let branch_id = manifest.find_branch_id(manifest.last_batch);
    let export = Source { branch_id, ..create_export(&node, manifest.last_batch) };
    node.delete("deleted").await;
    erase_key(&node, "erased").await;
    (cluster, node, export)
}

/// Asserts the outcome of `key` in both kinds of import.
async fn assert_row_kept(node: &Node, key: &str, source: Source, is_kept: bool) {
    let expected = if is_kept { KEEP } else { "Deleted" };
    assert_eq!(try_filter_row(node, key, source).await.unwrap(), expected, "{key}");
    assert_eq!(try_ingest_row(node, key, source).await.unwrap(), u64::from(!is_kept), "{key}");
}

#[tokio::test(start_paused = true)]
async fn export_restores_a_row_that_was_written_after_its_delete() {
    for (key, is_kept) in [("rewritten", true), ("deleted", false), ("erased", false)] {
        for has_takeover in [false, true] {
            let (cluster, node, export) = export_rewritten_row().await;
            let node = if has_takeover { cluster.take_over().await } else { node };
            assert_row_kept(&node, key, export, is_kept).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn export_of_another_or_an_unknown_branch_includes_no_delete() {
    let (_cluster, node, export) = export_rewritten_row().await;
    let source = Source { branch_id: export.branch_id + 1, ..export };
    assert_row_kept(&node, "rewritten", source, false).await;

    let (cluster, _, export) = export_rewritten_row().await;
    edit_ledger_info(&cluster, |info| info.branches.clear());
    let source = Source { branch_id: 0, ..export };
    assert_row_kept(&cluster.take_over().await, "rewritten", source, false).await;
}

#[tokio::test(start_paused = true)]
async fn copies_that_are_upgraded_separately_share_no_branch() {
    let cluster = create_cluster(FeatureSet::EMPTY).await;
    cluster.take_over().await.set("key", "value").await;
    let read_object = |key: String| (cluster.backend.read_object(&key).unwrap().bytes, key);
    let backup = Vec::from_iter(cluster.list_objects("").into_iter().map(read_object));
    let mut branch_ids = Vec::new();
    for _ in 0..2 {
        for key in cluster.list_objects("") {
            cluster.backend.remove_object(&key);
        }
        for (bytes, key) in &backup {
            cluster.backend.write_object(key, bytes.clone());
        }
        let node = cluster.take_over().await;
        node.delete("before").await;
        let record = ClusterRecord { features: FeatureSet::STABLE, ..cluster.record.clone() };
        node.engine.adopt_cluster_record(&record).unwrap();
        sleep_seconds(3).await;
        node.delete("after").await;
        let branch_id = node.namespace.find_branch_id(3);
        drop(node);
        let node = cluster.take_over().await;
        assert_ne!(branch_id, 0, "the batch after the upgrade has no branch");
        assert_eq!([1, 2, 3].map(|batch| node.namespace.find_branch_id(batch)), [branch_id; 3]);
        assert_ne!(node.namespace.find_branch_id(4), branch_id);
        branch_ids.push(branch_id);
    }
    assert_ne!(branch_ids[0], branch_ids[1]);
}

#[tokio::test(start_paused = true)]
async fn owner_checks_the_branch_of_an_ingest_itself() {
    let (_cluster, node, export) = export_rewritten_row().await;
    let record = Record::new(node.hash_key("rewritten"), RecordKind::String, Expiry::NEVER, b"");
    let (mut request, _) = build_run(&node, record, export).await.unwrap();
    request.included_batch.as_mut().unwrap().1 += 1;
    let error = node.namespace.commit_ingest(request, Duration::from_secs(60)).await.unwrap_err();
    assert!(error.to_string().contains("deleted since the source time"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn any_batch_may_have_lost_its_entry_after_an_owner_of_an_earlier_release() {
    let (cluster, _) = start_with_dropped_entry().await;
    edit_ledger_info(&cluster, |info| {
        *info = LedgerInfo {
            floor_ms: info.floor_ms,
            start_ms: info.start_ms,
            key_fingerprint: info.key_fingerprint,
            ..LedgerInfo::default()
        }
    });
    assert_floor_batch(&cluster.take_over().await, 3).await;
}

#[tokio::test(start_paused = true)]
async fn deletion_of_many_fields_drops_only_those_fields() {
    let node = create_cluster(FeatureSet::STABLE).await.take_over().await;
    let deletion = node.create_request("key", |transaction, key| {
        (0..70_000)
            .for_each(|index| transaction.record_field_deletion(key, index.to_string().as_bytes()));
        String::new()
    });
    get_reply(node.namespace.submit(deletion)).await.unwrap();
    let (source, fields) = (Source::default(), [&b"0"[..], b"kept", b"69999"]);
    let mut import = node.create_request("key", move |transaction, key| {
        format!("{:?}", transaction.filter_row(key, source, fields.into_iter()))
    });
    node.namespace.declare_imported_row(
        &mut import,
        node.hash_key("key"),
        source,
        fields.into_iter(),
    );
    let expected = format!("{:?}", RowFilter::Keep { dropped_indexes: vec![0, 2] });
    assert_eq!(get_reply(node.namespace.submit(import)).await.unwrap(), expected);
}

#[tokio::test(start_paused = true)]
async fn migration_is_refused_while_an_owner_of_the_previous_release_could_drop_it() {
    const PREVIOUS_FEATURES: FeatureSet = FeatureSet::from_bits(0b11_1111);
    let node = create_cluster(PREVIOUS_FEATURES).await.take_over().await;
    let error = node.namespace.open_migration(7, 0).await.unwrap_err();
    assert!(error.to_string().contains("tierkv upgrade"), "{error}");
    assert_eq!(filter_row(&node, "key", 0).await.unwrap(), KEEP);
}

const JOB_ID: u64 = 7;

async fn begin_tracked_import(node: &Node) {
    sleep_seconds(1).await;
    node.namespace.begin_tracked_import(JOB_ID, node.namespace.get_uptime()).await.unwrap();
}

/// Returns `None` if the row is refused.
async fn is_written_during_import(node: &Node, key: &str) -> Option<bool> {
    let mut request = node.create_request(key, |transaction, key| {
        transaction.is_written_during_import(key, JOB_ID).to_string()
    });
    node.namespace.declare_tracked_row(&mut request, node.hash_key(key), JOB_ID);
    match get_reply(node.namespace.submit(request)).await {
        Err(WriteError::Source(SourceError::UnknownWrites)) => None,
        reply => Some(reply.unwrap() == "true"),
    }
}

#[tokio::test(start_paused = true)]
async fn writes_during_an_import_stay_known_through_takeovers() {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    let node = cluster.take_over().await;
    node.set("earlier", "value").await;
    sleep_seconds(1).await;
    let start_uptime = node.namespace.get_uptime();
    node.set("visible", "value").await;
    let queued = node.submit_write("queued", Some("value"), None);
    node.namespace.begin_tracked_import(JOB_ID, start_uptime).await.unwrap();
    get_reply(queued).await.unwrap();
    let successor = cluster.take_over().await;
    assert!(successor.namespace.begin_tracked_import(JOB_ID + 1, Duration::ZERO).await.is_err());
    successor.set("later", "value").await;
    let node = cluster.take_over().await;
    for key in ["earlier", "visible", "queued", "later"] {
        assert_eq!(is_written_during_import(&node, key).await, Some(key != "earlier"), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn import_is_refused_once_a_write_may_lack_its_entry() {
    let edits: [fn(&mut LedgerInfo); 3] = [
        |info| info.tracked_imports.clear(),
        |info| info.tracked_imports.iter_mut().for_each(|import| import.expiry_ms = 1),
        |info| info.floor_ms = None,
    ];
    for edit in edits {
        let cluster = create_cluster(FeatureSet::STABLE).await;
        let node = cluster.take_over().await;
        begin_tracked_import(&node).await;
        node.set("key", "value").await;
        edit_ledger_info(&cluster, edit);
        let node = cluster.take_over().await;
        sleep_seconds(3).await;
        assert_eq!(is_written_during_import(&node, "other").await, None);
    }

    let mut cluster = create_cluster(FeatureSet::STABLE).await;
    cluster.config.default_settings.ledger_retention = Duration::from_secs(300);
    let node = cluster.take_over().await;
    begin_tracked_import(&node).await;
    node.set("key", "value").await;
    sleep_seconds(450).await;
    assert_ne!(is_written_during_import(&node, "key").await, Some(false));
}

#[tokio::test(start_paused = true)]
async fn entries_of_writes_last_only_as_long_as_their_import() {
    let cluster = create_cluster(FeatureSet::STABLE).await;
    let node = cluster.take_over().await;
    let count_entries = async |key| {
        node.set(key, "value").await;
        node.namespace.flush_memtable().await.unwrap();
        let head = tierkv_engine::read_head(node.engine.get_store(), 0).await.unwrap();
        let parts = head.manifest.tree.runs.iter().flat_map(|run| &run.parts);
        parts.map(|part| part.summary.request_count).sum::<u64>()
    };
    begin_tracked_import(&node).await;
    assert_eq!(count_entries("during").await, 1);
    node.set("during", "overwritten").await;
    sleep_seconds(200).await;
    assert_eq!(is_written_during_import(&node, "during").await, Some(true));
    node.namespace.end_tracked_import(JOB_ID).await.unwrap();
    assert!(count_entries("during").await <= 1);
    sleep_seconds(200).await;
    assert_eq!(count_entries("after").await, 0);
    let head = tierkv_engine::read_head(node.engine.get_store(), 0).await.unwrap();
    assert_eq!(head.manifest.get_floor_batch(), 0);
}
