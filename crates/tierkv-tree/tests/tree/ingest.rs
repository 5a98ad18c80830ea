//! The owner's verification of an ingested run, and the heat of its rows.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{DiskCache, MemoryDisk, MetadataCache};
use tierkv_format::ledger::{Deletion, LedgerEntry, LedgerKey};
use tierkv_format::{
    ClusterRecord, Expiry, IngestInfo, Key, ObjectInfo, Record, RecordKind, RunIndex, SegmentId,
};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_tree::{
    IngestVerifier, RunBuilder, RunRange, SegmentAllocator, TreeContext, TreeEdit, VerifiedRun,
    VerifyError,
};

use crate::caching::{LARGE_CAPACITY_BYTES, create_medium_config};
use crate::harness::*;

const INGEST_ID: u64 = 1 << 62;
const CUTOFF_MS: u64 = 100;

struct IngestAllocator(Env);

impl SegmentAllocator for IngestAllocator {
    fn allocate(&self) -> SegmentId {
        SegmentId { epoch: INGEST_ID, random: self.0.next_u64() }
    }
}

fn get_ledger_key() -> LedgerKey {
    LedgerKey::from_secret(b"secret")
}

/// The hash tag puts all rows in `NAMESPACE` of 8.
fn create_rows(count: usize, value: &str) -> Vec<Record> {
    let mut rows =
        Vec::from_iter((0..count).map(|index| create_string(&format!("{{a}}{index}"), value)));
    rows.sort_by_key(Record::get_position);
    rows
}

fn begin_ingest(harness: &mut Harness) {
    let ingest = IngestInfo {
        id: INGEST_ID,
        barrier_batch: harness.last_batch,
        cutoff_ms: CUTOFF_MS,
        ..IngestInfo::default()
    };
    harness.publish(&TreeEdit::begin_ingest(ingest));
}

async fn upload_run(harness: &Harness, records: &[Record]) -> ObjectInfo {
    let range =
        RunRange { namespace: NAMESPACE, positions: 0..=u64::MAX, run_bytes: 1000, older_bytes: 0 };
    let TreeContext { env, store, config, .. } = &*harness.context;
    let (cache, memory) = (MetadataCache::new(env, 0), MemoryPool::new(1 << 30));
    let context = TreeContext::new(
        env.clone(),
        store.clone(),
        cache,
        DiskCache::disabled(),
        memory,
        config.clone(),
    );
    let mut builder = RunBuilder::new(context, Arc::new(IngestAllocator(env.clone())), range);
    for record in records {
        builder.add_record(record.view()).await.unwrap();
    }
    builder.finish_as_index().await.unwrap()
}

async fn verify_run(harness: &Harness, index: ObjectInfo) -> Result<VerifiedRun, VerifyError> {
    let cluster = ClusterRecord { hash_seed: 5, namespace_count: 8, ..ClusterRecord::default() };
    let (tree, ingest) = (&harness.tree, harness.tree.get_open_ingest().unwrap());
    let mut verifier =
        IngestVerifier::open(tree, &cluster, get_ledger_key(), ingest, index).await?;
    while verifier.count_remaining_segments() > 0 {
        verifier.verify_next_segment(tree, 1).await?;
    }
    Ok(verifier.finish(tree, harness.allocator.clone()).await?)
}

async fn assert_invalid(harness: &Harness, index: ObjectInfo, expected_cause: &str) {
    let error = verify_run(harness, index).await.err();
    assert!(
        matches!(&error, Some(VerifyError::Invalid(cause)) if cause.contains(expected_cause)),
        "{expected_cause}: {error:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn invalid_and_deleted_records_are_refused() {
    for mut harness in
        [Harness::new(1, create_small_config()), Harness::for_version_1(1, create_small_config())]
    {
        let create_entry = |name, visible_ms| {
            let key = get_ledger_key().compute_entry_key(hash_key(name), Deletion::Key);
            LedgerEntry {
                batch: 1,
                visible_ms: Some(visible_ms),
                receipt_ms: None,
                ..LedgerEntry::default()
            }
            .to_record(key.view())
        };
        harness
            .flush(vec![
                create_entry("{a}recent", CUTOFF_MS),
                create_entry("{a}earlier", CUTOFF_MS - 1),
            ])
            .await;
        begin_ingest(&mut harness);
        let key = hash_key("{a}");
        for (record, expected_cause) in [
            (create_string("{a}recent", "value"), "deleted since"),
            (create_string("{b}", "value"), "outside the namespace"),
            (Record::new_tombstone(Key { position: key.position + 2, ..key }), "hash of its key"),
            (Record::new(key, RecordKind::Edit, Expiry::NEVER, b""), "neither a value"),
            (Record::new(key, RecordKind::Hash, Expiry::NEVER, b"\xff"), "hash"),
        ] {
            assert_invalid(&harness, upload_run(&harness, &[record]).await, expected_cause).await;
        }
        let rows = [create_string("{a}earlier", "value")];
        harness
            .publish(&verify_run(&harness, upload_run(&harness, &rows).await).await.unwrap().edit);
        harness.assert_records(&rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn damaged_upload_is_refused_and_is_no_damage_of_the_tree() {
    let mut harness = Harness::new(1, create_small_config());
    begin_ingest(&mut harness);
    let object = upload_run(&harness, &create_rows(200, "value")).await;
    let mut index = RunIndex::from_bytes(
        &harness.backend.read_object(&get_table_key(object.id)).unwrap().bytes,
    )
    .unwrap();
    assert_invalid(&harness, ObjectInfo { id: SegmentId::default(), ..object }, "another ingest")
        .await;
    assert_invalid(&harness, ObjectInfo { length: 1 << 40, ..object }, "exceeds").await;

    index.segments[1].summary.tombstone_count += 1;
    let changed_object =
        ObjectInfo::new(SegmentId { epoch: INGEST_ID, random: 1 }, &index.to_bytes());
    harness.backend.write_object(&get_table_key(changed_object.id), index.to_bytes());
    assert_invalid(&harness, changed_object, "summary").await;

    harness.backend.corrupt_object(&get_table_key(index.segments[1].id), 40);
    assert_invalid(&harness, object, "corrupt").await;
    harness.backend.remove_object(&get_table_key(index.segments[1].id));
    assert_invalid(&harness, object, "missing").await;
    assert!(harness.tree.list_damaged_objects().is_empty());
}

#[tokio::test(start_paused = true)]
async fn hot_rows_stay_hot_until_the_commit_and_then_only_their_new_versions() {
    let (mut harness, old_rows, new_rows) = (
        Harness::new(1, create_medium_config()),
        create_rows(3000, "old"),
        create_rows(3000, "new"),
    );
    harness.reopen_on_disk(&MemoryDisk::new(1), LARGE_CAPACITY_BYTES).await;
    harness.flush(old_rows.clone()).await;
    let disk_cache = harness.context.disk_cache.clone();
    let measure_hot_bytes = async || {
        tokio::time::sleep(Duration::from_secs(1)).await;
        disk_cache.flush().await;
        disk_cache.get_statistics().hot_row_bytes
    };
    assert_eq!(measure_hot_bytes().await, 0);
    for _ in 0..3 {
        harness.assert_records(&old_rows[..100]).await;
    }
    let hot_bytes = old_rows[..100].iter().map(|row| 1 + row.as_bytes().len()).sum();
    assert_eq!(measure_hot_bytes().await, hot_bytes);

    begin_ingest(&mut harness);
    let run = verify_run(&harness, upload_run(&harness, &new_rows).await).await.unwrap();
    assert_eq!(measure_hot_bytes().await, 2 * hot_bytes);
    assert_eq!(harness.count_gets(&old_rows[..100]).await, 0);
    harness.publish(&run.edit);
    run.release_replaced_rows(&harness.tree);
    assert_eq!(measure_hot_bytes().await, hot_bytes);
    assert_eq!(harness.count_gets(&new_rows[..100]).await, 0);
    assert_eq!(measure_hot_bytes().await, hot_bytes);
}

#[tokio::test(start_paused = true)]
async fn ingested_run_is_rewritten_only_if_that_can_free_space() {
    for (old_row_count, expected_run_count) in [(100, 2), (600, 1)] {
        let (mut harness, new_rows) =
            (Harness::new(1, create_small_config()), create_rows(1000, "new"));
        harness.flush(create_rows(old_row_count, "old")).await;
        begin_ingest(&mut harness);
        harness.publish(
            &verify_run(&harness, upload_run(&harness, &new_rows).await).await.unwrap().edit,
        );
        harness.run_planned_compactions().await;
        assert_eq!(harness.tree.get_shape().run_count, expected_run_count);
        harness.assert_records(&new_rows).await;
    }
}
