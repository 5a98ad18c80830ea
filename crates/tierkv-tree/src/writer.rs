//! Writes sorted records as table segments and run indexes, and flushes memtables.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::erase_index::SegmentContent;
use tierkv_format::segment::BlockRecords;
use tierkv_format::{
    Compression, DamageInfo, FormatError, ObjectInfo, Record, RecordRef, RunIndex, RunPart,
    SegmentBuilder, SegmentId, SegmentInfo, SegmentKind, SegmentOptions,
};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass, yield_if_due};
use tierkv_store::{Priority, StoreError};
use tokio::time::{Instant, sleep};

use crate::compaction::choose_filter_bits;
use crate::context::SegmentAllocator;
use crate::damage::DamagedRange;
use crate::edit::{Change, TreeEdit};
use crate::error::{ReadError, catch_damage};
use crate::output_check::{RecordDigest, verify_segment};
use crate::run::{Part, Run};
use crate::source::{Access, Source};
use crate::tree::Tree;

/// The number of IDs under which an object is uploaded before a damaged upload becomes an error.
const MAX_UPLOAD_COUNT: usize = 8;
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// A part with at most this many partitions lists its segments in the manifest, which saves two PUTs.
const MAX_INLINE_PARTITION_COUNT: usize = 4;
/// The loss of a run index would lose the segments that it lists, so it is stored twice.
const INDEX_COPY_COUNT: usize = 2;
/// Smaller runs are soon rewritten and hold little of the data, so compressing them does not pay.
const MIN_COMPRESSED_SEGMENT_COUNT: u64 = 4;
/// The same holds for a run if the older ones are over this many times its size.
const MAX_COMPRESSED_SIZE_RATIO: u64 = 32;
/// Commits wait for a slow flush, so it uploads up to this many smaller segments in parallel.
const FLUSH_SEGMENT_COUNT: usize = 4;
const MIN_FLUSH_SEGMENT_BYTES: usize = 8 << 20;
/// Latency limits the upload of small segments, so up to this many are sent at once, within these bytes.
const SMALL_UPLOAD_LIMITS: (usize, usize) = (8, 8 << 20);

/// Creates objects in the store (W1).
#[derive(Clone)]
pub(crate) struct Uploader {
    pub source: Arc<Source>,
    pub allocator: Arc<dyn SegmentAllocator>,
    priority: Priority,
    /// How long a failed upload is repeated. An owner repeats its whole step instead.
    pub retry_timeout: Duration,
}

impl Uploader {
    pub fn new(source: Arc<Source>, allocator: Arc<dyn SegmentAllocator>) -> Self {
        Self { source, allocator, priority: Priority::Compaction, retry_timeout: Duration::ZERO }
    }

    pub fn for_flush(source: Arc<Source>, allocator: Arc<dyn SegmentAllocator>) -> Self {
        Self { priority: Priority::Warmup, ..Self::new(source, allocator) }
    }

    /// Returns false if the store holds other bytes, so that the object needs a new ID.
    async fn try_create(&self, id: SegmentId, bytes: Bytes) -> Result<bool, ReadError> {
        let key = self.source.get_object_key(id, SegmentKind::Table);
        let (store, deadline) = (&self.source.context.store, Instant::now() + self.retry_timeout);
        let result = loop {
            match store.create(&key, bytes.clone(), self.priority).await {
                Err(StoreError::Unavailable { .. }) if Instant::now() < deadline => {
                    sleep(RETRY_DELAY).await
                }
                result => break result,
            }
        };
        match result {
            Ok(()) => Ok(true),
            Err(StoreError::Damaged { .. }) => {
                record_probe("tree.upload_damaged");
                Ok(false)
            }
            Err(error) => Err(ReadError::Unavailable(error.to_string())),
        }
    }

    fn create_upload_error() -> ReadError {
        ReadError::Unavailable(format!(
            "the object store damaged {MAX_UPLOAD_COUNT} uploads in a row"
        ))
    }

    pub async fn upload_object(&self, bytes: Bytes) -> Result<ObjectInfo, ReadError> {
        for _ in 0..MAX_UPLOAD_COUNT {
            let id = self.allocator.allocate();
            if self.try_create(id, bytes.clone()).await? {
                return Ok(ObjectInfo::new(id, &bytes));
            }
        }
        Err(Self::create_upload_error())
    }

    /// Reports that a new object does not decode to what was encoded. The caller's step is repeated.
    fn reject_output(&self, error: FormatError) -> ReadError {
        self.source.context.counters.rejected_outputs_total.inc();
        tracing::error!(namespace = self.source.namespace, %error, "a new table object failed verification");
        ReadError::Unavailable(format!("a new table object failed verification: {error}"))
    }

    /// Uploads and verifies a segment, and puts it in the caches. `heats` has one element for each record.
    async fn upload_segment(
        self,
        builder: SegmentBuilder,
        options: SegmentOptions,
        digest: RecordDigest,
        heats: Vec<u8>,
    ) -> Result<Arc<SegmentInfo>, ReadError> {
        let (mut bytes, mut segment) = finish_builder(builder).await;
        for _ in 0..MAX_UPLOAD_COUNT {
            let is_stored = self.try_create(segment.id, bytes.clone()).await?;
            // Verifying first would keep the decompressed blocks in memory during the upload.
            let blocks = verify_segment(&segment, &bytes, digest)
                .await
                .map_err(|error| self.reject_output(error))?;
            if is_stored {
                self.source.cache_segment(&segment, &bytes, &blocks, heats, self.priority).await?;
                return Ok(Arc::new(segment));
            }
            // The checksums cover the ID.
            let mut builder = SegmentBuilder::new(self.allocator.allocate(), options);
            for record in BlockRecords::new(&blocks) {
                builder.add(record);
                yield_if_due(record.as_bytes().len()).await;
            }
            (bytes, segment) = finish_builder(builder).await;
        }
        Err(Self::create_upload_error())
    }

    /// Creates the parts that list `segments`, uploading run indexes where they need them.
    pub async fn create_parts(
        &self,
        segments: &[Arc<SegmentInfo>],
    ) -> Result<Vec<Arc<Part>>, ReadError> {
        let mut parts = Vec::new();
        for segments in segments.chunks(self.source.context.config.index_segment_count.max(1)) {
            let mut info = RunPart {
                first_position: segments[0].first_position,
                last_position: segments[segments.len() - 1].last_position,
                segment_count: segments.len() as u32,
                ..RunPart::default()
            };
            let mut index = RunIndex::default();
            for segment in segments {
                info.byte_count += segment.length;
                info.summary = info.summary.combine(segment.summary);
                index.segments.push(SegmentInfo::clone(segment));
            }
            let partition_count: usize =
                segments.iter().map(|segment| segment.partitions.len()).sum();
            if partition_count <= MAX_INLINE_PARTITION_COUNT {
                info.inline_segments = index.segments;
            } else {
                let bytes = index.to_bytes();
                if RunIndex::from_bytes(&bytes).as_ref() != Ok(&index) {
                    return Err(self.reject_output(FormatError::Malformed("the run index")));
                }
                let uploads = [(); INDEX_COPY_COUNT].map(|()| self.upload_object(bytes.clone()));
                info.index_copies = futures::future::try_join_all(uploads).await?;
                self.source.cache_metadata(info.index_copies[0].id, 0, &bytes);
            }
            parts.push(Part::with_segments(&self.source, info, segments.to_vec()));
        }
        Ok(parts)
    }

    /// Adds `segments` to the end of `run`, filling its last part first. Returns the new objects.
    pub async fn append_segments(
        &self,
        run: &mut Run,
        mut segments: Vec<Arc<SegmentInfo>>,
    ) -> Result<Vec<SegmentId>, ReadError> {
        let mut added: Vec<_> = segments.iter().map(|segment| segment.id).collect();
        let index_segment_count = self.source.context.config.index_segment_count;
        if let Some(part) = run.parts.last().cloned()
            && !segments.is_empty()
            && (part.info.segment_count as usize) < index_segment_count
            && let Some(listed) =
                catch_damage(part.load_segments(&self.source, Access::COMPACTION).await)?
        {
            segments.splice(..0, listed.iter().cloned());
            run.parts.pop();
        }
        let parts = self.create_parts(&segments).await?;
        added.extend(parts.iter().flat_map(|part| part.list_index_ids()));
        run.parts.extend(parts);
        Ok(added)
    }
}

async fn finish_builder(mut builder: SegmentBuilder) -> (Bytes, SegmentInfo) {
    while let Some(key_count) = builder.append_partition() {
        yield_if_due(key_count * size_of::<u64>()).await;
    }
    builder.finish()
}

/// The size of a run and of all older ones, before compression.
#[derive(Clone, Copy)]
pub(crate) struct RunSize {
    pub record_bytes: u64,
    pub older_bytes: u64,
}

/// Divides sorted records into segments, and uploads earlier ones while it builds the next.
pub(crate) struct RunWriter {
    uploader: Uploader,
    options: SegmentOptions,
    segment_bytes: usize,
    builder: Option<SegmentBuilder>,
    content: SegmentContent,
    digest: RecordDigest,
    heats: Vec<u8>,
    /// The size of the records in `builder` before compression.
    record_bytes: usize,
    /// Oldest first.
    uploads: VecDeque<Task<Result<Arc<SegmentInfo>, ReadError>>>,
    max_upload_count: usize,
    segments: Vec<Arc<SegmentInfo>>,
}

impl RunWriter {
    /// `expected_bytes` is what this writer adds to a run of `run_size`.
    pub fn new(uploader: Uploader, run_size: RunSize, expected_bytes: u64) -> Self {
        let segment_bytes = uploader.source.context.config.segment_bytes;
        Self::with_limits(uploader, run_size, expected_bytes, segment_bytes, 1)
    }

    fn for_flush(uploader: Uploader, run_size: RunSize) -> Self {
        let byte_count = run_size.record_bytes;
        let segment_bytes = (byte_count as usize)
            .div_ceil(FLUSH_SEGMENT_COUNT)
            .max(MIN_FLUSH_SEGMENT_BYTES)
            .min(uploader.source.context.config.segment_bytes);
        Self::with_limits(uploader, run_size, byte_count, segment_bytes, FLUSH_SEGMENT_COUNT)
    }

    fn with_limits(
        uploader: Uploader,
        run_size: RunSize,
        expected_bytes: u64,
        segment_bytes: usize,
        min_upload_count: usize,
    ) -> Self {
        let (small_count, small_bytes) = SMALL_UPLOAD_LIMITS;
        let max_upload_count =
            (small_bytes / segment_bytes.max(1)).clamp(min_upload_count, small_count);
        let config = &uploader.source.context.config;
        let is_large = run_size.record_bytes / MIN_COMPRESSED_SEGMENT_COUNT
            >= config.segment_bytes as u64
            && run_size.record_bytes >= run_size.older_bytes / MAX_COMPRESSED_SIZE_RATIO;
        let capacity_bytes = segment_bytes.min(expected_bytes as usize);
        let options = SegmentOptions {
            block_bytes: config.block_bytes,
            compression: if is_large { config.compression } else { Compression::None },
            filter_bits: choose_filter_bits(run_size.record_bytes, run_size.older_bytes),
            has_paged_filters: uploader.source.context.has_paged_filters(),
            partition_key_count: config.partition_key_count,
            capacity_bytes: capacity_bytes + capacity_bytes / 16,
        };
        Self {
            segment_bytes,
            uploader,
            options,
            builder: None,
            content: SegmentContent::default(),
            digest: RecordDigest::default(),
            heats: Vec::new(),
            record_bytes: 0,
            uploads: VecDeque::new(),
            max_upload_count,
            segments: Vec::new(),
        }
    }

    /// Returns the most memory that the writer holds.
    pub fn get_memory_bytes(&self) -> usize {
        (1 + self.max_upload_count) * self.options.capacity_bytes
    }

    /// Adds the next record. `heat` tells the SSD cache how much the row is worth keeping.
    #[inline]
    pub async fn add(&mut self, record: RecordRef<'_>, heat: u8) -> Result<(), ReadError> {
        if (self.content.add_key(record.get_key()) || self.record_bytes >= self.segment_bytes)
            && self.builder.as_ref().and_then(SegmentBuilder::get_last_position)
                != Some(record.get_position())
        {
            self.finish_segment().await?;
        }
        self.digest.add_record(record);
        if is_bug_planted("writer_loses_records") && self.builder.is_some() {
            return Ok(());
        }
        let create_builder =
            || SegmentBuilder::new(self.uploader.allocator.allocate(), self.options);
        self.builder.get_or_insert_with(create_builder).add(record);
        self.heats.push(heat);
        self.record_bytes += record.as_bytes().len();
        Ok(())
    }

    /// Waits until at most `upload_count` uploads are left.
    async fn wait_for_uploads(&mut self, upload_count: usize) -> Result<(), ReadError> {
        while self.uploads.len() > upload_count
            && let Some(upload) = self.uploads.pop_front()
        {
            self.segments.push(upload.await?);
        }
        Ok(())
    }

    /// Starts the upload of the current segment, once there is room for it.
    async fn finish_segment(&mut self) -> Result<(), ReadError> {
        self.wait_for_uploads(self.max_upload_count - 1).await?;
        self.record_bytes = 0;
        self.uploads.extend(self.builder.take().map(|builder| {
            let (digest, heats) =
                (std::mem::take(&mut self.digest), std::mem::take(&mut self.heats));
            let upload = self.uploader.clone().upload_segment(builder, self.options, digest, heats);
            self.uploader.source.context.env.spawn(TaskClass::Background, upload)
        }));
        Ok(())
    }

    pub async fn finish(mut self) -> Result<Vec<Arc<SegmentInfo>>, ReadError> {
        self.finish_segment().await?;
        self.wait_for_uploads(0).await?;
        Ok(self.segments)
    }
}

/// The content of a memtable.
#[derive(Clone, Debug, Default)]
pub struct FlushInput {
    /// In record order, with one record for each key.
    pub records: Vec<Record>,
    /// It is older than `records`, except for those of kind `Damaged`, which it must cover.
    pub damage: Vec<DamageInfo>,
    pub first_batch: u64,
    pub last_batch: u64,
}

impl Tree {
    /// Uploads `input` as a run that is newer than all others. Runs in a background task.
    pub async fn flush(
        &self,
        allocator: Arc<dyn SegmentAllocator>,
        input: FlushInput,
    ) -> Result<TreeEdit, ReadError> {
        let (tree, uploader) = (self.clone(), Uploader::for_flush(self.source.clone(), allocator));
        let task = async move { write_run(&tree, &uploader, input).await };
        let (run, added) = self.source.context.env.spawn(TaskClass::Background, task).await?;
        let changes = if run.is_empty() { vec![] } else { vec![Change::AddRun(Arc::new(run))] };
        Ok(TreeEdit { added, changes, ..TreeEdit::default() })
    }
}

/// Returns the run of `input`, and the objects that were uploaded for it.
pub(crate) async fn write_run(
    tree: &Tree,
    uploader: &Uploader,
    input: FlushInput,
) -> Result<(Run, Vec<SegmentId>), ReadError> {
    let heats = tree.inherit_heat(&input.records).await;
    let older_bytes = tree.get_record_bytes();
    let context = &uploader.source.context;
    let byte_count = input.records.iter().map(|record| record.as_bytes().len() as u64).sum();
    let run_size = RunSize { record_bytes: byte_count, older_bytes };
    let mut writer = RunWriter::for_flush(uploader.clone(), run_size);
    // A flush frees more memory than it takes, so it never waits for a compaction.
    let _memory =
        context.compaction_memory.force_reserve(writer.get_memory_bytes().min(byte_count as usize));
    for (record, heat) in input.records.into_iter().zip(heats) {
        writer.add(record.view(), heat).await?;
        yield_if_due(record.as_bytes().len()).await;
    }
    let mut run = Run::new(context.env.next_u64(), input.first_batch..=input.last_batch);
    let added = uploader.append_segments(&mut run, writer.finish().await?).await?;
    run.damage = input.damage.into_iter().map(DamagedRange::new).collect();
    uploader.source.save_schedule.record_use();
    context.counters.flushes_total.inc();
    context.counters.flush_written_bytes_total.inc_by(run.estimate_total(|part| part.byte_count));
    Ok((run, added))
}
