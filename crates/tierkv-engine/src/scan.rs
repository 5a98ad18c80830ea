//! Iteration in record order, past the caches.

use std::sync::Arc;

use tierkv_format::{Manifest, NamespaceId, Position, Record};
use tierkv_tree::{Tree, TreeContext};
use tokio::time::Instant;

use crate::clock::TimeBounds;
use crate::error::{EngineError, ReadError};
use crate::following_logs::read_head_with_following_logs;
use crate::log_replay::read_data_batches;
use crate::memtable::is_request;
use crate::namespace::Namespace;
use crate::snapshot::{Snapshot, get_live_record};
use crate::sorted_batch::{SortedBatch, merge_batches};

/// The live records of a range of positions.
pub struct ScanResult {
    pub records: Vec<Record>,
    /// The cursor of the next page, or `None` at the end of the namespace.
    pub next: Option<Position>,
    /// See [`crate::Snapshot::required_clock_ms`].
    pub required_clock_ms: u64,
}

impl Namespace {
    /// Returns the live records from `cursor` on, reading about `byte_limit` bytes.
    pub async fn scan(
        self: &Arc<Self>,
        cursor: Position,
        byte_limit: usize,
    ) -> Result<ScanResult, ReadError> {
        let TimeBounds { now_ms, latest_ms } = self.get_time();
        let oldest_queued_ms = self.writer.lock().queue.get_oldest_evaluation_ms();
        let (batches, tree) = {
            let guard = self.visible.read();
            let visible = guard.as_ref().ok_or(ReadError::NotOwner)?;
            let batches: Vec<_> = visible
                .get_memtables()
                .flat_map(|memtable| memtable.get_batches())
                .cloned()
                .collect();
            (batches, visible.tree.clone())
        };
        let deadline = Instant::now() + self.engine.config.read_timeout;
        let (records, next) = read_page(&tree, batches, cursor, byte_limit, deadline).await?;
        let mut result = ScanResult { records: Vec::new(), next, required_clock_ms: 0 };
        for record in records {
            let (mut live_record, mut required_clock_ms) = get_live_record(&record, now_ms)?;
            // A write that was queued before the record expired can keep it alive.
            let may_be_extended =
                oldest_queued_ms.is_some_and(|time_ms| time_ms < required_clock_ms);
            if may_be_extended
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
}

/// The published state of a namespace, read from the store without owning it. Nothing pins its
/// objects, so it stays readable only until `gc_grace` after a compaction replaces them.
pub struct StoredSnapshot {
    tree: Arc<Tree>,
    batches: Vec<SortedBatch>,
    now_ms: u64,
}

impl StoredSnapshot {
    pub async fn open(
        context: Arc<TreeContext>,
        namespace: NamespaceId,
    ) -> Result<Self, EngineError> {
        // The time precedes the head, so data that a later write extends does not count as expired.
        let validated_ms = context.store.read_validated_time_ms().await?;
        let manifest = read_head_with_following_logs(&context.store, namespace).await?;
        Self::from_manifest(context, &manifest, validated_ms).await
    }

    /// Opens the state that `manifest` names. `validated_ms` must precede the read of `manifest`.
    pub async fn from_manifest(
        context: Arc<TreeContext>,
        manifest: &Manifest,
        validated_ms: u64,
    ) -> Result<Self, EngineError> {
        let namespace = manifest.namespace as NamespaceId;
        let batches = read_data_batches(&context.store, manifest).await?;
        let now_ms = manifest.clock_ms.max(validated_ms);
        Ok(Self { tree: Tree::open(context, namespace, manifest.tree.clone()), batches, now_ms })
    }

    /// Keeps a node from reporting an object that the owner has collected as damage.
    pub fn mark_as_unpinned(&self) {
        self.tree.mark_as_unpinned();
    }

    /// Returns the live records from `cursor` on, and the cursor of the next page.
    pub async fn scan(
        &self,
        cursor: Position,
        byte_limit: usize,
        deadline: Instant,
    ) -> Result<(Vec<Record>, Option<Position>), ReadError> {
        let (records, next) =
            read_page(&self.tree, self.batches.clone(), cursor, byte_limit, deadline).await?;
        let get_live =
            |record| get_live_record(record, self.now_ms).map(|(record, _)| record).transpose();
        Ok((records.iter().filter_map(get_live).collect::<Result<_, _>>()?, next))
    }
}

/// Returns the newest data records of `batches` over `tree` from `cursor` on, and the next cursor.
async fn read_page(
    tree: &Tree,
    mut batches: Vec<SortedBatch>,
    cursor: Position,
    byte_limit: usize,
    deadline: Instant,
) -> Result<(Vec<Record>, Option<Position>), ReadError> {
    let page = tree.scan(cursor, byte_limit, deadline).await?;
    let next = page.next.into_iter().chain(find_page_end(&batches, cursor, byte_limit)).min();
    batches.insert(0, SortedBatch::from_records(page.records.iter().map(Record::view)));
    let mut records = merge_batches(&batches, cursor..=next.map_or(Position::MAX, |next| next - 1));
    records.retain(|record| !is_request(record.get_position()));
    Ok((records, next))
}

/// Returns a position after `cursor` before which `batches` hold about `byte_limit` bytes or fewer.
fn find_page_end(batches: &[SortedBatch], cursor: Position, byte_limit: usize) -> Option<Position> {
    let mut heads: std::collections::BinaryHeap<_> = (batches.iter().enumerate())
        .filter_map(|(batch_index, batch)| {
            let batch = batch.get_locations();
            let entry_index = batch.partition_point(|entry| entry.position < cursor);
            Some(std::cmp::Reverse((batch.get(entry_index)?.position, batch_index, entry_index)))
        })
        .collect();
    let mut byte_count = 0;
    while let Some(std::cmp::Reverse((position, batch_index, entry_index))) = heads.pop() {
        if byte_count >= byte_limit && position > cursor {
            return Some(position);
        }
        let batch = batches[batch_index].get_locations();
        byte_count += batch[entry_index].length;
        if let Some(entry) = batch.get(entry_index + 1) {
            heads.push(std::cmp::Reverse((entry.position, batch_index, entry_index + 1)));
        }
    }
    None
}
