//! One object of a namespace with two runs, through lookups, scans, scrubbing and compaction.
//! The first input byte selects the manifest, a run index or a segment, and the rest replaces it.
#![no_main]

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use libfuzzer_sys::fuzz_target;
use tierkv_format::{Manifest, Retention, SegmentId};
use tierkv_fuzz::{
    block_on, create_records, create_tree_context, fix_envelope_length, write_seeds,
};
use tierkv_runtime::Env;
use tierkv_store::MemoryBackend;
use tierkv_tree::{FlushInput, ScrubCursor, SegmentAllocator, Tree};
use tokio::time::Instant;

const MANIFEST_KEY: &str = "manifest";

struct Allocator(AtomicU64);

impl SegmentAllocator for Allocator {
    fn allocate(&self) -> SegmentId {
        SegmentId { epoch: 1, random: self.0.fetch_add(1, Ordering::Relaxed) }
    }
}

static SAMPLE_OBJECTS: LazyLock<Vec<(String, Bytes)>> = LazyLock::new(|| {
    block_on(async {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        let context = create_tree_context(&env, backend.create_store(&env));
        let mut tree = Tree::open(context, 0, Default::default());
        let allocator = Arc::new(Allocator(0.into()));
        for (batch, record_count) in [(1, 24), (2, 6)] {
            let records = create_records(record_count);
            let input =
                FlushInput { records, damage: vec![], first_batch: batch, last_batch: batch };
            tree = tree.apply(&tree.flush(allocator.clone(), input).await.unwrap()).unwrap();
        }
        let manifest = Manifest { tree: tree.get_manifest(), ..Manifest::default() };
        assert!(!manifest.tree.runs[1].parts[0].index_copies.is_empty());
        backend.write_object(MANIFEST_KEY, manifest.to_bytes());
        let read_object = |key: String| (key.clone(), backend.read_object(&key).unwrap().bytes);
        backend.list_keys("").into_iter().map(read_object).collect()
    })
});

fuzz_target!(init: write_seeds("tree", create_seeds()), |input: &[u8]| {
    if let Some((index, object)) = input.split_first() {
        let key = &SAMPLE_OBJECTS[usize::from(*index) % SAMPLE_OBJECTS.len()].0;
        block_on(check_tree(key, object));
    }
});

fn create_seeds() -> impl Iterator<Item = Vec<u8>> {
    (0..).zip(&*SAMPLE_OBJECTS).map(|(index, (_, bytes))| [&[index], &bytes[..]].concat())
}

async fn check_tree(replaced_key: &str, replacement: &[u8]) {
    let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
    SAMPLE_OBJECTS.iter().for_each(|(key, bytes)| backend.write_object(key, bytes.clone()));
    backend.write_object(replaced_key, replacement.to_vec());
    let manifest = fix_envelope_length(&backend.read_object(MANIFEST_KEY).unwrap().bytes);
    let Ok(manifest) = Manifest::from_bytes(&manifest) else { return };
    let tree = Tree::open(create_tree_context(&env, backend.create_store(&env)), 0, manifest.tree);

    let get_deadline = || Instant::now() + Duration::from_secs(2);
    for record in create_records(8) {
        let _ = tree.get(record.get_key(), get_deadline()).await;
    }
    let _ = tree.scan(0, 256, get_deadline()).await;
    let _ = tree.scrub_step(ScrubCursor::new(0)).await;
    let _ = tree.warm_up_step().await;
    let _ = (tree.list_objects().await, tree.get_shape(), tree.estimate_key_count());
    let retention = Retention {
        now_ms: 100,
        request_floor_ms: 5,
        reply_cutoff_ms: 10,
        ledger_floor_ms: 10,
        ledger_commit: Some((10, 10)),
        ..Retention::default()
    };
    for compaction in tree.plan_compaction(&[]).into_iter().chain(tree.plan_full_compaction()) {
        let allocator = Arc::new(Allocator(env.next_u64().into()));
        if let Ok(Some(edit)) = compaction.run_step(&tree, allocator, retention).await {
            let _ = tree.apply(&edit);
        }
    }
}
