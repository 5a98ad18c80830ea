//! What the fuzz targets share: valid sample data, a runtime and the seed corpus.

use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_format::collection::{Entry, encode_collection};
use tierkv_format::hash::{HashEditor, HashEntry, HashView};
use tierkv_format::paged::ValueUpdate;
use tierkv_format::request::RequestRecord;
use tierkv_format::{
    Compression, Expiry, KeyHasher, Record, RecordKind, SegmentBuilder, SegmentId, SegmentInfo,
    SegmentOptions,
};
use tierkv_runtime::{Env, MemoryPool};
use tierkv_store::Store;
use tierkv_tree::{TreeConfig, TreeContext};

pub const SEGMENT_ID: SegmentId = SegmentId { epoch: 1, random: 2 };
pub const COLLECTION_KINDS: [RecordKind; 3] =
    [RecordKind::SortedSet, RecordKind::Set, RecordKind::List];

/// Writes `seeds` to the corpus directory of `target`, which libFuzzer reads after `init`.
pub fn write_seeds(target: &str, seeds: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("corpus").join(target);
    std::fs::create_dir_all(&directory).unwrap();
    for (index, seed) in seeds.into_iter().enumerate() {
        std::fs::write(directory.join(format!("seed-{index}")), seed).unwrap();
    }
}

/// Runs `future` on a new single-threaded runtime with paused time.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(future)
}

/// Returns `object` with the length field of its envelope set to its actual length.
pub fn fix_envelope_length(object: &[u8]) -> Bytes {
    let mut object = object.to_vec();
    if let Some(length) = object.len().checked_sub(20) {
        object[8..12].copy_from_slice(&(length as u32).to_le_bytes());
    }
    object.into()
}

/// Returns an encoded collection of numbers. Many have the same score.
pub fn create_collection(kind: RecordKind, member_count: u64) -> Vec<u8> {
    let members = Vec::from_iter((0..member_count).map(|number| number.to_string()));
    let entries = members.iter().map(|text| Entry::new(kind, text.as_bytes(), text.len() as f64));
    match encode_collection(kind, 7, entries.collect()) {
        ValueUpdate::Encoded { bytes, .. } => bytes,
        _ => panic!("member_count is {member_count}"),
    }
}

/// Returns an encoded hash in which every third field expires.
pub fn create_hash(field_count: u64) -> Vec<u8> {
    let fields: Vec<String> = (0..field_count).map(|index| index.to_string()).collect();
    let mut editor = HashEditor::new(HashView::default(), fields.len());
    for (index, field) in (0..).zip(&fields) {
        let expiry_ms = (index % 3 == 1).then_some(index * 50);
        editor.set_field(HashEntry { field: field.as_bytes(), value: b"v", expiry_ms }).unwrap();
    }
    editor.finish().unwrap().unwrap().bytes
}

/// Returns records of every kind that a write creates, in record order.
pub fn create_records(count: u64) -> Vec<Record> {
    let create_record = |index: u64| {
        let name = format!("key{index}");
        let mut key = KeyHasher::new(1).hash_key(name.as_bytes());
        let expiry = Expiry { key_ms: Some(index * 10), earliest_field_ms: None };
        match index % 4 {
            0 => Record::new(key, RecordKind::String, expiry, &[b'v'; 40]),
            1 => {
                let expiry = Expiry { key_ms: None, earliest_field_ms: Some(50) };
                Record::new(key, RecordKind::Hash, expiry, &create_hash(3))
            }
            2 => {
                key.position |= 1;
                let outcome = Some((&[1; 16], &b":1\r\n"[..]));
                RequestRecord {
                    id_time_ms: Some(index),
                    recorded_at_ms: index,
                    is_journaled: false,
                    outcome,
                }
                .to_record(key)
            }
            _ => Record::new_tombstone(key),
        }
    };
    let mut records: Vec<_> = (0..count).map(create_record).collect();
    records.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    records
}

/// Returns a table segment with small blocks and partitions.
pub fn build_segment(records: &[Record], compression: Compression) -> (Bytes, SegmentInfo) {
    let options = SegmentOptions {
        block_bytes: 48,
        compression,
        filter_bits: 8,
        has_paged_filters: compression != Compression::Lz4,
        partition_key_count: 8,
        capacity_bytes: 0,
    };
    let mut builder = SegmentBuilder::new(SEGMENT_ID, options);
    records.iter().for_each(|record| builder.add(record.view()));
    builder.finish()
}

/// Returns a context without an SSD cache, in which a few records fill a segment.
pub fn create_tree_context(env: &Env, store: Store) -> Arc<TreeContext> {
    let config = TreeConfig {
        segment_bytes: 512,
        block_bytes: 32,
        partition_key_count: 4,
        ..TreeConfig::default()
    };
    let (metadata_cache, memory) = (MetadataCache::new(env, 1 << 16), MemoryPool::new(1 << 30));
    TreeContext::new(env.clone(), store, metadata_cache, DiskCache::disabled(), memory, config)
}
