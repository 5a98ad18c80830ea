//! Reading a namespace from the store, without its owner.

use std::sync::Arc;

use tierkv_format::{Key, Manifest, NamespaceId, Position, Record, StreamManifest};
use tierkv_store::Priority;
use tierkv_tree::{Tree, TreeContext};
use tokio::time::Instant;

use crate::error::{EngineError, ReadError};
use crate::following_logs::read_head_with_following_logs;
use crate::log_reader::LogReader;
use crate::log_replay::read_logged_records;
use crate::manifest::{read_head, read_pair_head};
use crate::rows::DirtyPage;
use crate::scan::read_page;
use crate::snapshot::get_live_record;
use crate::unlocated_batches::has_wrong_filter;

/// The published state of a namespace, read from the store without owning it. Nothing pins its
/// objects, so it stays readable only until `gc_grace` after a compaction replaces them.
pub struct StoredSnapshot {
    pub(crate) tree: Arc<Tree>,
    /// The newest record of each key in the logs, in record order.
    pub(crate) logged_records: Vec<Record>,
    pub(crate) now_ms: u64,
    pub(crate) last_batch: u64,
    pub(crate) branch_id: u64,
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

    pub(crate) async fn read_logs(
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
            || tree.get_drop_number() != latest.get_drop_number()
        {
            return Err(EngineError::Timeout(
                "reading a snapshot between two ingests, drops or FLUSHALLs",
            ));
        }
        if let Some(range) =
            tree.runs.iter().flat_map(|run| &run.damage).find(|range| has_wrong_filter(range))
        {
            let object = range.object.get_object_key(namespace, range.get_object_kind());
            return Err(ReadError::for_corrupt_object(object).into());
        }
        let now_ms = manifest.clock_ms.max(validated_ms);
        Ok(Self { logged_records, now_ms, ..Self::from_runs(context, manifest) })
    }

    /// Returns the state of `manifest` without its logs.
    pub(crate) fn from_runs(context: Arc<TreeContext>, manifest: &Manifest) -> Self {
        let tree = Tree::open(context, manifest.namespace as NamespaceId, manifest.tree.clone());
        tree.mark_as_unpinned();
        Self {
            tree,
            logged_records: Vec::new(),
            now_ms: manifest.clock_ms,
            last_batch: manifest.last_batch,
            branch_id: manifest.find_branch_id(manifest.last_batch),
        }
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

    /// Is [`Self::scan_in_background`] with tombstones and expired data.
    pub async fn scan_stored(
        &self,
        cursor: Position,
        byte_limit: usize,
    ) -> Result<(Vec<Record>, Option<Position>), ReadError> {
        self.read_stored_page(cursor, byte_limit, None).await
    }

    /// Returns the time at which data counts as expired.
    pub fn get_time_ms(&self) -> u64 {
        self.now_ms
    }

    /// Returns what is live of a record from [`Self::scan_stored`].
    pub fn get_live_record(&self, stored: &Record) -> Result<Option<Record>, ReadError> {
        Ok(get_live_record(stored, self.now_ms)?.0)
    }

    /// Is [`Tree::find_first_records`] for the records that are live at `time_ms`.
    pub(crate) async fn find_first_records(
        &self,
        keys: &[Key<'_>],
        time_ms: u64,
    ) -> Result<Vec<Option<Record>>, ReadError> {
        let get_live = |(stored, key): (Option<Record>, &Key<'_>)| {
            let index = self.logged_records.binary_search_by(|record| record.get_key().cmp(key));
            let record = index.ok().map(|index| &self.logged_records[index]).or(stored.as_ref());
            record.map_or(Ok(None), |record| Ok(get_live_record(record, time_ms)?.0))
        };
        self.tree.find_first_records(keys).await?.into_iter().zip(keys).map(get_live).collect()
    }

    async fn read_live_page(
        &self,
        cursor: Position,
        byte_limit: usize,
        deadline: Option<Instant>,
    ) -> Result<(Vec<Record>, Option<Position>), ReadError> {
        let (records, next) = self.read_stored_page(cursor, byte_limit, deadline).await?;
        let get_live = |record| self.get_live_record(record).transpose();
        Ok((records.iter().filter_map(get_live).collect::<Result<_, _>>()?, next))
    }

    async fn read_stored_page(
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
        read_page(page, cursor, byte_limit, deadline).await
    }
}
