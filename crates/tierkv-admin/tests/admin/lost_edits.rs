//! The `Damaged` records that releases 0.2.0 and 0.3.0 stored after they failed to replay an edit.

use std::sync::Arc;
use std::time::Duration;

use tierkv_admin::{Backup, BackupSource, ObjectKind, Problem};
use tierkv_engine::{BackupConnector, ReadError, StoredSnapshot};
use tierkv_format::backup::BackupLocation;
use tierkv_format::edit::{Edit, Editor};
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use tierkv_format::{Expiry, Record, RecordKind};
use tierkv_store::{Backend, MemoryBackend};
use tokio::time::{Instant, sleep};

use crate::bucket::{Bucket, NamedProcess, format_key};

fn create_hash() -> (Vec<u8>, Vec<u8>) {
    let (mut editor, mut changes) = (HashEditor::new(HashView::default(), 1), Vec::new());
    editor.set_field(HashEntry { field: b"f", value: b"v", expiry_ms: None }).unwrap();
    assert!(editor.append_changes(&mut changes, usize::MAX));
    (editor.finish().unwrap().unwrap().bytes, changes)
}

/// Stores key 0 as a marked edit that sets the field of [`create_hash`]. If `has_base`, its tombstone
/// follows. Otherwise its length shows that the lost base had further fields.
async fn write_marked_edit(owner: &NamedProcess, has_base: bool) {
    let mut ticket = owner.submit_request(&format_key(0), move |transaction, key| {
        let ((hash, changes), tombstone) = (create_hash(), Record::new_tombstone(key));
        let (value_length, mut versions) =
            (hash.len() as u32 + if has_base { 0 } else { 6 }, Vec::new());
        Edit { batch: 2, base_batch: 1, value_length, changes: &changes }
            .append_record(&mut versions, tombstone.view());
        versions.extend(if has_base { tombstone.as_bytes() } else { &[] });
        transaction.put(key, RecordKind::Damaged, Expiry::NEVER, &versions);
        Vec::new()
    });
    ticket.wait().await.unwrap();
}

async fn create_bucket(has_base: bool, is_flushed: bool) -> Bucket {
    let bucket = Bucket::create().await;
    let owner = bucket.start_owner(1 << 20).await;
    write_marked_edit(&owner, has_base).await;
    if is_flushed {
        owner.namespace.flush_memtable().await.unwrap();
    }
    sleep(Duration::from_secs(5)).await;
    bucket
}

async fn export_records(bucket: &Bucket) -> Result<Vec<Record>, ReadError> {
    let snapshot = StoredSnapshot::open(bucket.create_context(), 0).await.unwrap();
    Ok(snapshot.scan(0, 1 << 20, Instant::now() + Duration::from_secs(5)).await?.0)
}

#[derive(Debug)]
struct Connector;

#[async_trait::async_trait]
impl BackupConnector for Connector {
    fn get_own_url(&self) -> String {
        "s3://source".into()
    }

    async fn connect(&self, _: &BackupLocation) -> Result<Arc<dyn Backend>, String> {
        Err("a source without an endpoint needs no connection".into())
    }
}

async fn run_backup_pass(bucket: &Bucket, target: &MemoryBackend) -> anyhow::Result<()> {
    let admin = bucket.open_admin().await;
    let source_location = BackupSource {
        connector: &Connector,
        endpoint: None,
        region: None,
        accepts_new_endpoint: false,
    };
    let target_location = BackupLocation { url: "s3://backup".into(), ..BackupLocation::default() };
    let store = target.create_store(&admin.env);
    let copy = admin.register_backup(store, source_location, target_location).await?;
    Backup::new(admin, copy, true).run_pass(false, drop).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn marked_edit_with_its_tombstone_is_recovered() {
    let hash = create_hash().0;
    for is_flushed in [false, true] {
        let bucket = create_bucket(true, is_flushed).await;
        for _ in 0..2 {
            assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
            assert_eq!(export_records(&bucket).await.unwrap()[0].get_value(), hash);
            let expected = String::from_utf8_lossy(&hash).into();
            assert_eq!(bucket.read_values().await[0], Some(Some(expected)));
            bucket.start_owner(1 << 20).await.merge_all_runs().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn marked_edit_without_a_base_is_reported_until_its_key_is_replaced() {
    for (is_flushed, kind) in [(false, ObjectKind::LogSegment), (true, ObjectKind::TableSegment)] {
        let bucket = create_bucket(false, is_flushed).await;
        let findings = bucket.open_admin().await.verify(&[]).await.unwrap().findings;
        let [finding] = &findings[..] else { panic!("{findings:?}") };
        assert_eq!(
            (finding.kind, finding.problem, finding.slots.len()),
            (kind, Problem::LostEdit, 1)
        );
        assert!(export_records(&bucket).await.is_err());
        assert_eq!(bucket.read_values().await[0], None);

        let owner = bucket.start_owner(1 << 20).await;
        owner.submit_write(&format_key(0), Some("new".into())).wait().await.unwrap();
        for _ in 0..2 {
            assert_eq!(bucket.open_admin().await.verify(&[]).await.unwrap().findings, []);
            assert_eq!(export_records(&bucket).await.unwrap()[0].get_value(), b"new");
            owner.namespace.flush_memtable().await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn backup_keeps_its_copy_of_a_key_whose_edit_is_lost() {
    for is_flushed in [false, true] {
        let (bucket, target) = (Bucket::create().await, MemoryBackend::new(1));
        let owner = bucket.start_owner(1 << 20).await;
        owner.submit_write(&format_key(0), Some("old".into())).wait().await.unwrap();
        run_backup_pass(&bucket, &target).await.unwrap();
        let read_copy = async || {
            let keys = target.list_keys("").into_iter();
            let objects = keys.map(|key| (key.clone(), target.read_object(&key).unwrap().bytes));
            let copy = Bucket::restore(&objects.collect(), 2);
            export_records(&copy).await.unwrap()[0].get_value().to_vec()
        };

        write_marked_edit(&owner, false).await;
        if is_flushed {
            owner.namespace.flush_memtable().await.unwrap();
        }
        let error = run_backup_pass(&bucket, &target).await.unwrap_err();
        assert!(format!("{error:#}").contains("cannot be recovered"), "{error:#}");
        assert_eq!(read_copy().await, b"old");

        owner.submit_write(&format_key(0), Some("new".into())).wait().await.unwrap();
        run_backup_pass(&bucket, &target).await.unwrap();
        assert_eq!(read_copy().await, b"new");
    }
}
