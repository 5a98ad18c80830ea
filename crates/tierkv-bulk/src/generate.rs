//! Builds a data set of any size for `tierkv bench --generated`. See `docs/performance/full-size.md`.
//!
//! A hash tag fixes the slot of each row, so only the rows of one slot are sorted at a time. A value
//! is its key followed by zeros, which compression reduces to a few bytes.

use std::ops::RangeInclusive;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_format::envelope::Envelope;
use tierkv_format::key::{get_slot, get_slot_positions};
use tierkv_format::record::RECORD_HEADER_BYTES;
use tierkv_format::{
    ClusterRecord, Compression, Expiry, Feature, Key, KeyHasher, NamespaceId, Record, RecordKind,
    RecordRef, RunInfo, RunPart, SLOT_COUNT, SlotMap,
};
use tierkv_runtime::{Env, MemoryPool, TaskClass, yield_if_due};
use tierkv_store::{Download, Priority, Store};
use tierkv_tree::{RunBuilder, RunRange, SegmentAllocator, TreeConfig, TreeContext};

use crate::sorter::RecordSorter;

const KEY_BYTES: usize = "{00000}r0000".len();
const SORT_MEMORY_BYTES: usize = 256 << 20;
const READ_CONCURRENCY: usize = 32;
/// Lists the parts of one finished range, for a repeated call and for other machines.
const RANGE_OBJECT: Envelope = Envelope { name: "generated range", magic: *b"TKVG", version: 1 };

#[derive(Clone, Copy, Debug, clap::Args)]
pub struct GenerateOptions {
    /// Number of rows
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u64).range(1..=1 << 38))]
    pub rows: u64,
    /// Bytes of each value
    #[arg(long, value_name = "BYTES", default_value_t = 1024, value_parser = value_parser!(u32).range(16..=1 << 20))]
    pub value_size: u32,
    /// Number of processes that share the work
    #[arg(long, value_name = "COUNT", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub shard_count: u16,
    /// Index of this process among them, from 0
    #[arg(long, value_name = "INDEX", default_value_t = 0)]
    pub shard_index: u16,
}

/// An encoded record whose key is replaced in place.
struct RecordTemplate(Vec<u8>);

impl RecordTemplate {
    fn new(value_length: usize) -> Self {
        let key = Key { position: 0, bytes: &[0; KEY_BYTES] };
        Self(
            Record::new(key, RecordKind::String, Expiry::NEVER, &vec![0; value_length])
                .as_bytes()
                .into(),
        )
    }

    /// Also copies `key` to the start of the value, if that is long enough.
    fn set_key(&mut self, key: Key<'_>) -> RecordRef<'_> {
        self.0[..8].copy_from_slice(&key.position.to_le_bytes());
        let copies = self.0[RECORD_HEADER_BYTES..].chunks_exact_mut(KEY_BYTES).take(2);
        copies.for_each(|copy| copy.copy_from_slice(key.bytes));
        RecordRef::from_encoded(&self.0)
    }
}

/// Returns for each slot the least number whose five hexadecimal digits hash to it.
fn list_slot_tags() -> Vec<u32> {
    let mut tags = vec![0; SLOT_COUNT];
    for tag in (0..1 << 20).rev() {
        tags[usize::from(get_slot(format!("{tag:05x}").as_bytes()))] = tag;
    }
    tags
}

/// The slots that one task builds.
#[derive(Clone)]
struct SlotRange {
    namespace: NamespaceId,
    slots: RangeInclusive<u16>,
}

struct Generator {
    context: Arc<TreeContext>,
    allocator: Arc<dyn SegmentAllocator>,
    cluster: ClusterRecord,
    options: GenerateOptions,
    slot_tags: Vec<u32>,
}

impl Generator {
    fn get_namespace_bytes(&self) -> u64 {
        let row_bytes =
            (RECORD_HEADER_BYTES + KEY_BYTES) as u64 + u64::from(self.options.value_size);
        self.options.rows.div_ceil(self.cluster.namespace_count.into()) * row_bytes
    }

    /// Divides the namespaces into ranges that each nearly fill one run index.
    fn list_ranges(&self) -> Vec<SlotRange> {
        let (config, count) = (&self.context.config, self.cluster.namespace_count);
        let index_bytes = (config.segment_bytes * config.index_segment_count) as u64;
        let mut ranges = Vec::new();
        for namespace in 0..count {
            let slots: Vec<u16> = SlotMap::new(count).get_slots(namespace).collect();
            let slot_count = (index_bytes * slots.len() as u64 / self.get_namespace_bytes()).max(1);
            let chunks = slots.chunks(slot_count as usize);
            ranges.extend(
                chunks
                    .map(|slots| SlotRange { namespace, slots: slots[0]..=slots[slots.len() - 1] }),
            );
        }
        ranges
    }

    fn get_object_key(&self, range: &SlotRange) -> String {
        let (GenerateOptions { rows, value_size, .. }, id) =
            (self.options, self.cluster.cluster_id);
        format!("generated/{id:016x}-{rows}-{value_size}/{:05}", range.slots.start())
    }

    /// Returns the parts of `range`, if any process has finished it.
    async fn read_parts(&self, range: &SlotRange) -> Result<Option<Vec<RunPart>>> {
        let key = self.get_object_key(range);
        match self
            .context
            .store
            .get_uploaded_object(&key, Priority::Compaction, Envelope::is_intact)
            .await?
        {
            Download::NotFound => Ok(None),
            Download::Intact(object) | Download::Invalid(object) => {
                let run = RANGE_OBJECT.decode::<RunInfo>(&object.bytes);
                Ok(Some(run.with_context(|| format!("cannot read {key}; delete it"))?.parts))
            }
        }
    }

    async fn build_range(self: Arc<Self>, range: SlotRange) -> Result<()> {
        if self.read_parts(&range).await?.is_some() {
            return Ok(());
        }
        let run_range = RunRange {
            namespace: range.namespace,
            positions: get_slot_positions(range.slots.clone()),
            run_bytes: self.get_namespace_bytes(),
            older_bytes: 0,
        };
        let mut builder = RunBuilder::new(self.context.clone(), self.allocator.clone(), run_range);
        let hasher = KeyHasher::new(self.cluster.hash_seed);
        let [mut key_record, mut row] =
            [0, self.options.value_size as usize].map(RecordTemplate::new);
        for slot in range.slots.clone() {
            let mut sorter = RecordSorter::new(std::env::temp_dir(), SORT_MEMORY_BYTES);
            let mut key =
                format!("{{{:05x}}}r0000", self.slot_tags[usize::from(slot)]).into_bytes();
            for index in
                0..self.options.rows.saturating_sub(slot.into()).div_ceil(SLOT_COUNT as u64)
            {
                let digits = [18, 12, 6, 0].map(|shift| b'0' + (index >> shift & 63) as u8);
                key[KEY_BYTES - digits.len()..].copy_from_slice(&digits);
                sorter.add_record(key_record.set_key(hasher.hash_key(&key)))?;
                yield_if_due(0).await;
            }
            let mut keys = sorter.finish()?;
            while let Some(record) = keys.read_record()? {
                builder.add_record(row.set_key(record.get_key())).await?;
                yield_if_due(0).await;
            }
        }
        let run = RunInfo { parts: builder.finish().await?, ..RunInfo::default() };
        let key = self.get_object_key(&range);
        Ok(self.context.store.create(&key, RANGE_OBJECT.encode(&run), Priority::Compaction).await?)
    }
}

/// Builds the unfinished ranges of this shard, `concurrency` at a time. Returns the parts of each
/// namespace, or `None` if there are other shards.
pub async fn generate_runs(
    env: Env,
    store: Store,
    cluster: ClusterRecord,
    allocator: Arc<dyn SegmentAllocator>,
    options: GenerateOptions,
    concurrency: usize,
) -> Result<Option<Vec<Vec<RunPart>>>> {
    let GenerateOptions { shard_index, shard_count, .. } = options;
    ensure!(
        shard_index < shard_count,
        "--shard-index {shard_index} must be below --shard-count {shard_count}"
    );
    let config = TreeConfig { compression: Compression::Zstd, ..TreeConfig::default() };
    let (metadata_cache, memory) = (MetadataCache::new(&env, 0), MemoryPool::new(1 << 30));
    let context =
        TreeContext::new(env.clone(), store, metadata_cache, DiskCache::disabled(), memory, config);
    if cluster.features.contains(Feature::PagedFilters) {
        context.enable_paged_filters();
    }
    let mut runs = vec![Vec::new(); cluster.namespace_count.into()];
    let generator =
        Arc::new(Generator { context, allocator, cluster, options, slot_tags: list_slot_tags() });

    let ranges = generator.list_ranges();
    let own_ranges = ranges.iter().skip(shard_index.into()).step_by(shard_count.into());
    let progress = ProgressBar::new(own_ranges.len() as u64);
    stream::iter(own_ranges)
        .map(|range| env.spawn(TaskClass::Background, generator.clone().build_range(range.clone())))
        .buffer_unordered(concurrency)
        .inspect(|_| progress.inc(1))
        .try_collect::<()>()
        .await?;
    progress.finish_and_clear();
    if shard_count > 1 {
        return Ok(None);
    }

    let reads = stream::iter(&ranges).map(|range| generator.read_parts(range));
    let mut results = reads.buffered(READ_CONCURRENCY).zip(stream::iter(&ranges));
    while let Some((parts, range)) = results.next().await {
        let parts =
            parts?.with_context(|| format!("{} is missing", generator.get_object_key(range)))?;
        runs[usize::from(range.namespace)].extend(parts);
    }
    Ok(Some(runs))
}
