//! Fills a namespace's block filter from its erase index, and builds that index if it is incomplete (B4).

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::erase_index::{CopyOrigin, EraseIndexRange, KeyDigest, parse_erase_key};
use tierkv_format::ledger::LedgerEntry;
use tierkv_format::{Feature, Manifest, NamespaceId, Position, Record, RunInfo, get_position_slot};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass, yield_if_due};
use tierkv_store::Priority;
use tierkv_tree::{LogContent, Tree};
use tokio::time::timeout;

use super::block_filter::{BlockFilter, SHARD_COUNT};
use crate::engine::Engine;
use crate::error::{EngineError, ReadError};
use crate::namespace::Namespace;
use crate::write::WriteRequest;

const PAGE_BYTES: u64 = 4 << 20;
const COPIES_PER_REQUEST: usize = 1024;
/// The work for one entry, as a byte count for [`yield_if_due`].
const ENTRY_COST_BYTES: usize = 256;
/// The filter keeps a key this long after its block, so that it covers the time of every transaction.
const RETENTION_MARGIN_MS: u64 = 60_000;

/// A new key gets its time in the filter only from the next cleanup.
fn get_cleanup_interval(erase_block: Duration) -> Duration {
    const MAX_INTERVAL: Duration = Duration::from_secs(10 * 60);
    match erase_block {
        Duration::ZERO => MAX_INTERVAL,
        _ => (erase_block / 8).clamp(Duration::from_secs(1), MAX_INTERVAL),
    }
}

fn decode_copy(record: &Record) -> Result<Option<(KeyDigest, LedgerEntry, CopyOrigin)>, ReadError> {
    let Some((entry_key, Some(origin))) = parse_erase_key(record.get_key()) else {
        return Ok(None);
    };
    let entry = LedgerEntry::from_record(record.view())?;
    Ok(entry.map(|entry| (entry_key.get_digest(), entry, origin)))
}

/// Adds the keys that `tree` lists as erased from `start_ms` on. `filter` must get all later batches.
async fn load_filter(
    filter: Arc<BlockFilter>,
    tree: Arc<Tree>,
    range: EraseIndexRange,
    start_ms: u64,
) -> Result<(), EngineError> {
    let (first, last) = range.get_positions().into_inner();
    let mut cursor = Some(first).filter(|_| !is_bug_planted("takeover_skips_erase_index"));
    while let Some(position) = cursor {
        let page = tree.scan_ledger(position..=last, PAGE_BYTES, Priority::Load).await?;
        for record in &page.records {
            if let Some((digest, entry, _)) = decode_copy(record)?
                && entry.get_block_time_ms() >= start_ms
            {
                filter.merge_entry(digest, entry);
            }
            yield_if_due(ENTRY_COST_BYTES).await;
        }
        cursor = page.next;
    }
    filter.finish_load(start_ms);
    Ok(())
}

/// The block filter of a takeover. It loads while the takeover runs, and never delays it.
pub(crate) struct BlockFilterLoad {
    pub filter: Arc<BlockFilter>,
    range: EraseIndexRange,
    /// The runs that `task` reads.
    runs: Vec<RunInfo>,
    task: Option<Task<Result<(), EngineError>>>,
}

impl BlockFilterLoad {
    pub fn start(engine: &Engine, claim: &Manifest) -> Self {
        let id = claim.namespace as NamespaceId;
        let filter = Arc::new(BlockFilter::new(&engine.block_filter_memory));
        let range = EraseIndexRange::new(engine.get_cluster_record().get_slot_map(), id);
        let ledger = engine.get_activation_ledger(claim, claim, claim.clock_ms);
        let is_indexed = ledger.and_then(|info| info.get_indexed_position()) == Some(Position::MAX);
        let start_ms = engine.get_block_start_ms(claim.clock_ms).filter(|_| is_indexed);
        let task = start_ms.map(|start_ms| {
            let tree = Tree::open(engine.tree_context.clone(), id, claim.tree.clone());
            tree.mark_as_unpinned();
            engine.env.spawn(TaskClass::Control, load_filter(filter.clone(), tree, range, start_ms))
        });
        Self { filter, range, runs: claim.tree.runs.clone(), task }
    }

    /// Adds the keys in `logs`, which follow the runs of `activation`.
    pub async fn replay_logs(
        mut self,
        engine: &Engine,
        activation: &Manifest,
        logs: &[LogContent],
    ) -> Result<Self, EngineError> {
        if activation.tree.runs != self.runs {
            self = Self::start(engine, activation);
        }
        let last_position = *self.range.get_positions().end();
        for log in logs.iter().filter(|_| !is_bug_planted("takeover_skips_logged_erases")) {
            let count = log.records.partition_point(|row| row.get_position() <= last_position);
            for record in &log.records[..count] {
                if let Some((digest, entry, origin)) = decode_copy(record)? {
                    // A scan's copy can follow the newer one of a command.
                    match origin {
                        CopyOrigin::Scan => self.filter.merge_entry(digest, entry),
                        CopyOrigin::Command => self.filter.set_entry(digest, entry),
                    }
                }
                yield_if_due(ENTRY_COST_BYTES).await;
            }
        }
        Ok(self)
    }
}

impl Namespace {
    /// Keeps the block filter complete for the current `erase_block`. It ends only by fencing.
    pub(crate) async fn maintain_block_filter(
        self: Arc<Self>,
        BlockFilterLoad { filter, range, task, .. }: BlockFilterLoad,
    ) -> Result<(), EngineError> {
        if let Some(task) = task
            && let Err(error) = task.await
        {
            self.report_error("loading erase blocks", &error, 1);
        }
        self.wait_until_published(|_| {
            self.has_feature(Feature::EraseBlocks) && self.ledger.timeline.lock().has_floor()
        })
        .await?;
        let (env, pool) = (&self.engine.env, &self.engine.block_filter_memory);
        let build = || env.spawn(TaskClass::Background, self.clone().build_erase_index());
        // An earlier release or a repair wrote the runs.
        if self.find_unindexed_position() == Some(0) {
            self.delay_receipts().await?;
        }
        if self.find_unindexed_position().is_some() {
            self.retry_until_done("indexing erased keys", build).await;
        }
        let get_start_ms = || self.engine.get_block_start_ms(self.get_time_ms());
        let load = || async {
            let start_ms = get_start_ms().filter(|start_ms| !filter.is_loaded_from(*start_ms));
            let Some(start_ms) = start_ms else { return Ok(false) };
            record_probe("engine.block_filter_reloaded");
            // The filter may have discarded keys that only the logs hold.
            self.flush_memtable().await?;
            let load = load_filter(filter.clone(), self.get_tree()?, range, start_ms);
            env.spawn(TaskClass::Background, load).await.map(|()| true)
        };
        loop {
            let settings_change = self.engine.wait_for_settings_change();
            while self.retry_until_done("loading erase blocks", load).await {}
            let interval = get_cleanup_interval(self.engine.get_settings().erase_block);
            if self.resize_position_filter_until(timeout(interval, settings_change)).await.is_ok() {
                continue;
            }
            if filter.get_shard_bytes() > 0 {
                self.clean_block_filter().await?;
            }
            if filter.has_discarded_shard() && pool.get_used_bytes() < pool.get_limit_bytes() / 2 {
                filter.restore_shards();
            }
        }
    }

    /// Rebuilds the position filter now and whenever it is full, until `end` is ready.
    async fn resize_position_filter_until<T>(&self, end: impl Future<Output = T>) -> T {
        let (filter, mut end) = (self.ledger.get_block_filter(), std::pin::pin!(end));
        loop {
            filter.rebuild_position_filter(&self.engine.block_filter_memory).await;
            tokio::select! {
                biased;
                output = &mut end => return output,
                () = filter.rebuild_request.notified() => {}
            }
        }
    }

    /// Gives a time to the filter's new keys, and frees those whose block has ended.
    async fn clean_block_filter(&self) -> Result<(), EngineError> {
        let filter = self.ledger.get_block_filter();
        for shard_index in 0..SHARD_COUNT {
            filter.start_cleanup(shard_index);
            yield_if_due(filter.get_shard_bytes()).await;
        }
        self.wait_for_queued_writes().await?;
        let visible_ms = self.wait_for_deletion_time().await;
        let now_ms = self.get_time_ms();
        let start_ms = self
            .engine
            .get_block_start_ms(now_ms)
            .unwrap_or(now_ms)
            .saturating_sub(RETENTION_MARGIN_MS);
        for shard_index in 0..SHARD_COUNT {
            filter.finish_cleanup(shard_index, start_ms, visible_ms);
            yield_if_due(filter.get_shard_bytes()).await;
        }
        Ok(())
    }

    /// Returns whether writes of keys that were never erased may need a lookup in the ledger.
    pub(crate) fn is_block_filter_incomplete(&self) -> bool {
        let filter = self.ledger.get_block_filter();
        (self.engine.get_block_start_ms(self.get_observed_time_ms())).is_some_and(|start_ms| {
            !filter.is_loaded_from(start_ms) || filter.has_discarded_shard()
        })
    }

    fn find_unindexed_position(&self) -> Option<Position> {
        let indexed_position = self.ledger.timeline.lock().get_info()?.get_indexed_position();
        indexed_position.map_or(Some(0), |position| position.checked_add(1))
    }

    /// Copies the entries of ERASE that precede the feature, or whose copies a repair may have dropped.
    async fn build_erase_index(self: Arc<Self>) -> Result<(), EngineError> {
        self.flush_memtable().await?;
        while let Some(position) = self.find_unindexed_position() {
            record_probe("engine.erase_index_page_built");
            let permit = self.engine.compaction_permits.acquire().await;
            let positions = position..=Position::MAX;
            let page =
                self.get_tree()?.scan_ledger(positions, PAGE_BYTES, Priority::Compaction).await?;
            let mut copies = Vec::new();
            for record in page.records {
                if let Some((entry_key, None)) = parse_erase_key(record.get_key())
                    && let Some(entry) =
                        LedgerEntry::from_record(record.view()).map_err(ReadError::from)?
                    && !entry.is_unblocked
                {
                    let range = self.ledger.get_index_range();
                    copies.push(range.create_copy(entry_key, entry, CopyOrigin::Scan));
                }
                yield_if_due(ENTRY_COST_BYTES).await;
            }
            // A commit may wait for compaction.
            drop(permit);
            self.write_copies(copies).await?;
            if let Some(info) = self.ledger.timeline.lock().get_info() {
                info.indexed_position = Some(page.next.map_or(Position::MAX, |next| next - 1));
            }
        }
        self.publish_barrier().await
    }

    async fn write_copies(&self, copies: Vec<Record>) -> Result<(), EngineError> {
        let mut tickets = Vec::new();
        for copies in copies.chunks(COPIES_PER_REQUEST).map(<[Record]>::to_vec) {
            let slot = get_position_slot(copies[0].get_position());
            let size_bytes = copies.iter().map(|copy| copy.as_bytes().len()).sum();
            tickets.push(self.submit(WriteRequest::for_blind_write(
                slot,
                size_bytes,
                move |transaction| {
                    copies.iter().for_each(|copy| transaction.add_write(copy.clone()))
                },
            )));
            yield_if_due(ENTRY_COST_BYTES * COPIES_PER_REQUEST).await;
        }
        for mut ticket in tickets {
            ticket.wait().await.map_err(|_| EngineError::Timeout("writing the erase index"))?;
        }
        Ok(())
    }
}
