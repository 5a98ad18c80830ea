//! Iteration in record order, past the caches.

use std::ops::Bound;
use std::sync::Arc;

use tierkv_format::key::is_request;
use tierkv_format::{Manifest, NamespaceId, OwnedKey, Position, Record, StreamManifest};
use tierkv_store::Priority;
use tierkv_tree::{Tree, TreeContext};
use tokio::time::Instant;

use crate::clock::TimeBounds;
use crate::error::{EngineError, ReadError, TreeError};
use crate::following_logs::read_head_with_following_logs;
use crate::log_reader::LogReader;
use crate::log_replay::read_logged_records;
use crate::manifest::{read_head, read_pair_head};
use crate::namespace::Namespace;
use crate::rows::DirtyPage;
use crate::snapshot::{Snapshot, get_live_record};
use crate::unlocated_batches::has_wrong_filter;

/// The live records of a range of positions.
pub struct ScanResult {
    pub records: Vec<Record>,
    /// The cursor of the next page, or `None` at the end of the namespace.
    pub next: Option<Position>,
    /// See [`crate::Snapshot::required_clock_ms`].
    pub required_clock_ms: u64,
}

struct Page {
    records: Vec<Record>,
    next: Option<Position>,
    /// The keys in its range whose queued writes precede an elapsed TTL (R4).
    overdue_keys: Vec<OwnedKey>,
}

impl Namespace {
    /// Returns the live records from `cursor` on, reading about `byte_limit` bytes.
    pub async fn scan(
        self: &Arc<Self>,
        cursor: Position,
        byte_limit: usize,
    ) -> Result<ScanResult, ReadError> {
        let TimeBounds { now_ms, latest_ms } = self.get_time();
        let oldest_queued_ms = self.writer.get_oldest_evaluation_ms();
        let Page { mut records, next, mut overdue_keys } =
            self.read_published_page(cursor, byte_limit, latest_ms).await?;
        if !overdue_keys.is_empty() {
            overdue_keys.sort_by(|left, right| left.view().cmp(&right.view()));
            records.extend(overdue_keys.iter().map(|key| Record::new_tombstone(key.view())));
            keep_first_versions(&mut records);
        }
        let mut result = ScanResult { records: Vec::new(), next, required_clock_ms: 0 };
        for record in records {
            let (mut live_record, mut required_clock_ms) = get_live_record(&record, now_ms)?;
            // A write that was queued before the record expired can keep it alive.
            let may_be_extended =
                oldest_queued_ms.is_some_and(|time_ms| time_ms < required_clock_ms);
            if may_be_extended
                || overdue_keys.binary_search_by(|key| key.view().cmp(&record.get_key())).is_ok()
                || (latest_ms > now_ms
                    && live_record.is_some()
                    && get_live_record(&record, latest_ms)?.0.is_none())
            {
                let is_same_reply = |left: &Snapshot, right: &Snapshot| {
                    left.records[0].is_some() == right.records[0].is_some()
                };
                let mut snapshot =
                    self.read(&[record.get_key()]).wait_for_reply(is_same_reply).await?;
                (live_record, required_clock_ms) =
                    (snapshot.records.remove(0), snapshot.required_clock_ms);
            }
            result.records.extend(live_record);
            result.required_clock_ms = result.required_clock_ms.max(required_clock_ms);
        }
        Ok(result)
    }

    async fn read_published_page(
        &self,
        cursor: Position,
        byte_limit: usize,
        now_ms: u64,
    ) -> Result<Page, ReadError> {
        let deadline = Instant::now() + self.engine.config.read_timeout.get();
        while Instant::now() < deadline {
            let initial_batch = self.progress.get_visible_batch();
            let may_be_overdue = self.expiry_index.may_have_overdue_request(now_ms);
            let page = self.rows.read_dirty_page(cursor, byte_limit)?;
            let (records, next) = read_page(page, cursor, byte_limit, Some(deadline)).await?;
            let positions =
                (Bound::Included(cursor), next.map_or(Bound::Unbounded, Bound::Excluded));
            let (published_batch, overdue_keys) = match may_be_overdue {
                true => self.writer.list_overdue_keys(positions, now_ms),
                false => (initial_batch, Vec::new()),
            };
            // Otherwise an overdue write may be in neither `records` nor the queue.
            if published_batch <= initial_batch {
                return Ok(Page { records, next, overdue_keys });
            }
        }
        Err(TreeError::Unavailable("commits interrupted the scan until read_timeout".into()).into())
    }
}

/// The published state of a namespace, read from the store without owning it. Nothing pins its
/// objects, so it stays readable only until `gc_grace` after a compaction replaces them.
pub struct StoredSnapshot {
    tree: Arc<Tree>,
    /// The newest record of each key in the logs, in record order.
    logged_records: Vec<Record>,
    now_ms: u64,
    last_batch: u64,
    branch_id: u64,
}

impl StoredSnapshot {
    pub async fn open(
        context: Arc<TreeContext>,
        namespace: NamespaceId,
    ) -> Result<Self, EngineError> {
        let reader = LogReader::for_one_namespace(&context.store, Priority::Commit);
        Self::open_with_reader(context, namespace, &reader).await
    }

    /// Snapshots that share `reader` download each stream log once.
    pub async fn open_with_reader(
        context: Arc<TreeContext>,
        namespace: NamespaceId,
        reader: &LogReader,
    ) -> Result<Self, EngineError> {
        // The time precedes the head, so data that a later write extends does not count as expired.
        let validated_ms = context.store.read_validated_time_ms().await?;
        let manifest = read_head_with_following_logs(reader, namespace).await?;
        Self::read_logs(context, reader, &manifest, validated_ms).await
    }

    /// Opens the state that `manifest` and its stream name. `validated_ms` must precede the read of
    /// `manifest`.
    pub async fn from_manifest(
        context: Arc<TreeContext>,
        manifest: &Manifest,
        validated_ms: u64,
    ) -> Result<Self, EngineError> {
        let reader = LogReader::for_one_namespace(&context.store, Priority::Commit);
        let mut manifest = manifest.clone();
        if let Some(attachment) = manifest.get_open_attachment() {
            let stream =
                read_pair_head::<StreamManifest>(&context.store, attachment.stream).await?;
            reader.read_named_tail(&manifest, &stream.manifest).await?.append_to(&mut manifest);
        }
        Self::read_logs(context, &reader, &manifest, validated_ms).await
    }

    async fn read_logs(
        context: Arc<TreeContext>,
        reader: &LogReader,
        manifest: &Manifest,
        validated_ms: u64,
    ) -> Result<Self, EngineError> {
        let namespace = manifest.namespace as NamespaceId;
        let (logged_records, head) = futures::future::try_join(
            read_logged_records(reader, manifest),
            read_head(&context.store, namespace),
        )
        .await?;
        // The stream was read after the tree, so its batches may follow an ingest or a FLUSHALL that the tree lacks.
        let (tree, latest) = (&manifest.tree, &head.manifest.tree);
        if tree.committed_job_ids != latest.committed_job_ids
            || tree.cleared_through_batch != latest.cleared_through_batch
        {
            return Err(EngineError::Timeout(
                "reading a snapshot between two ingests or FLUSHALLs",
            ));
        }
        if let Some(range) =
            tree.runs.iter().flat_map(|run| &run.damage).find(|range| has_wrong_filter(range))
        {
            let object = range.object.get_object_key(namespace, range.get_object_kind());
            return Err(ReadError::for_corrupt_object(object).into());
        }
        let now_ms = manifest.clock_ms.max(validated_ms);
        Ok(Self {
            tree: Tree::open(context, namespace, manifest.tree.clone()),
            logged_records,
            now_ms,
            last_batch: manifest.last_batch,
            branch_id: manifest.find_branch_id(manifest.last_batch),
        })
    }

    pub fn get_last_batch(&self) -> u64 {
        self.last_batch
    }

    /// Returns [`Manifest::find_branch_id`] of the last batch.
    pub fn get_branch_id(&self) -> u64 {
        self.branch_id
    }

    /// Returns the live records from `cursor` on, and the cursor of the next page.
    pub async fn scan(
        &self,
        cursor: Position,
        byte_limit: usize,
        deadline: Instant,
    ) -> Result<(Vec<Record>, Option<Position>), ReadError> {
        self.read_live_page(cursor, byte_limit, Some(deadline)).await
    }

    /// Is [`Self::scan`] at the priority of [`Tree::scan_in_background`].
    pub async fn scan_in_background(
        &self,
        cursor: Position,
        byte_limit: usize,
    ) -> Result<(Vec<Record>, Option<Position>), ReadError> {
        self.read_live_page(cursor, byte_limit, None).await
    }

    async fn read_live_page(
        &self,
        cursor: Position,
        byte_limit: usize,
        deadline: Option<Instant>,
    ) -> Result<(Vec<Record>, Option<Position>), ReadError> {
        let start = self.logged_records.partition_point(|record| record.get_position() < cursor);
        let mut groups = self.logged_records[start..]
            .chunk_by(|left, right| left.get_position() == right.get_position());
        let (mut records, mut byte_count) = (Vec::new(), 0);
        while byte_count < byte_limit.max(1)
            && let Some(group) = groups.next()
        {
            byte_count += group.iter().map(|record| record.get_length()).sum::<usize>();
            records.extend_from_slice(group);
        }
        let next = groups.next().map(|group| group[0].get_position());
        let page = DirtyPage { records, next, tree: self.tree.clone() };
        let (records, next) = read_page(page, cursor, byte_limit, deadline).await?;
        let get_live =
            |record| get_live_record(record, self.now_ms).map(|(record, _)| record).transpose();
        Ok((records.iter().filter_map(get_live).collect::<Result<_, _>>()?, next))
    }
}

/// Returns the newest data records of `dirty` over its tree, and the next cursor.
async fn read_page(
    dirty: DirtyPage,
    cursor: Position,
    byte_limit: usize,
    deadline: Option<Instant>,
) -> Result<(Vec<Record>, Option<Position>), ReadError> {
    let page = match deadline {
        Some(deadline) => dirty.tree.scan(cursor, byte_limit, deadline).await?,
        None => dirty.tree.scan_in_background(cursor, byte_limit).await?,
    };
    let next = page.next.into_iter().chain(dirty.next).min();
    let mut records = dirty.records;
    records.extend(page.records);
    records.retain(|record| {
        !is_request(record.get_position()) && next.is_none_or(|next| record.get_position() < next)
    });
    keep_first_versions(&mut records);
    Ok((records, next))
}

/// Sorts `records`, and removes each one that follows another of its key.
fn keep_first_versions(records: &mut Vec<Record>) {
    records.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    records.dedup_by(|later, earlier| later.get_key() == earlier.get_key());
}
