//! The positions that a node has recently written. With them, an importer omits the keys that were
//! written between the start of its process and a barrier (I7).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::key::is_request;
use tierkv_format::{NamespaceId, Position};
use tokio::time::Instant;

use super::IngestError;
use super::unchanged_writes::UnchangedWrites;
use crate::namespace::Namespace;

const MAX_BYTES: usize = 16 << 20;
/// The limit is at most the memory of the unflushed rows, divided by this.
const MEMTABLE_DIVISOR: usize = 16;

struct VisibleBatch {
    namespace: NamespaceId,
    number: u64,
    visible_time: Instant,
    /// The earliest time at which one of its writes can have got `INDETERMINATE`.
    timeout_time: Option<Instant>,
    positions: Arc<[Position]>,
    /// The keys that only rows of tracked imports wrote. They are not in `positions`.
    imported_positions: Box<[Position]>,
    /// The earliest expiry time of each key whose TTL has a class.
    expiry_times_ms: Box<[(Position, u64)]>,
}

impl VisibleBatch {
    /// The queue can have twice the capacity that it uses.
    fn get_memory_bytes(&self) -> usize {
        2 * size_of::<Self>()
            + size_of_val(&*self.positions)
            + size_of_val(&*self.imported_positions)
            + size_of_val(&*self.expiry_times_ms)
    }

    fn list_data_positions(&self) -> Vec<Position> {
        let positions = self.positions.iter().chain(&self.imported_positions).copied();
        positions.filter(|position| !is_request(*position)).collect()
    }

    /// Returns the position and the expiry time of each data key, except the rows of tracked imports.
    fn list_client_writes(&self) -> Vec<(Position, Option<u64>)> {
        let expiry_times_ms = BTreeMap::from_iter(self.expiry_times_ms.iter().copied());
        let positions = self.positions.iter().filter(|position| !is_request(**position));
        positions.map(|position| (*position, expiry_times_ms.get(position).copied())).collect()
    }
}

#[derive(Default)]
struct State {
    /// Oldest first.
    batches: VecDeque<VisibleBatch>,
    memory_bytes: usize,
    /// The latest time at which a discarded batch became visible.
    discarded_time: Option<Instant>,
}

pub(crate) struct RecentBatches {
    pub start_time: Instant,
    limit_bytes: usize,
    state: Mutex<State>,
    unchanged_writes: UnchangedWrites,
}

impl RecentBatches {
    pub fn new(memtable_memory_bytes: usize) -> Self {
        let limit_bytes = MAX_BYTES.min(memtable_memory_bytes / MEMTABLE_DIVISOR);
        let unchanged_writes = UnchangedWrites::new(limit_bytes);
        Self { start_time: Instant::now(), limit_bytes, state: Mutex::default(), unchanged_writes }
    }

    /// Call it under the write lock of the key's namespace.
    pub fn add_unchanged_write(&self, position: Position, expiry_ms: Option<u64>) {
        self.unchanged_writes.add_write(self.start_time.elapsed(), position, expiry_ms);
    }

    /// Call it before the replies of batch `number` are released.
    pub fn add_batch(
        &self,
        namespace: NamespaceId,
        number: u64,
        timeout_time: Option<Instant>,
        positions: Arc<[Position]>,
        imported_positions: Box<[Position]>,
        expiry_times_ms: Box<[(Position, u64)]>,
    ) {
        let state = &mut *self.state.lock();
        let batch = VisibleBatch {
            namespace,
            number,
            visible_time: Instant::now(),
            timeout_time,
            positions,
            imported_positions,
            expiry_times_ms,
        };
        state.memory_bytes += batch.get_memory_bytes();
        state.batches.push_back(batch);
        while state.memory_bytes > self.limit_bytes
            && let Some(batch) = state.batches.pop_front()
        {
            state.memory_bytes -= batch.get_memory_bytes();
            state.discarded_time = Some(batch.visible_time);
        }
    }

    /// Joins `list_items` of the batches through `last_batch` that became visible at or after
    /// `since_time`. Returns `None` if one may have been discarded.
    fn collect_items<T>(
        &self,
        namespace: NamespaceId,
        since_time: Instant,
        last_batch: u64,
        list_items: fn(&VisibleBatch) -> Vec<T>,
    ) -> Option<Vec<T>> {
        let state = self.state.lock();
        let batches = state.batches.iter().rev();
        let batches = (batches.take_while(|batch| batch.visible_time >= since_time))
            .filter(|batch| batch.namespace == namespace && batch.number <= last_batch);
        (state.discarded_time < Some(since_time)).then(|| batches.flat_map(list_items).collect())
    }
}

impl Namespace {
    /// Returns the node's monotonic clock.
    pub fn get_uptime(&self) -> Duration {
        self.engine.recent_batches.start_time.elapsed()
    }

    /// Returns the positions of the keys that were written from `since_uptime` on, and below the
    /// barrier of `ingest_id`. They can repeat.
    pub fn list_writes_before_barrier(
        &self,
        ingest_id: u64,
        since_uptime: Duration,
    ) -> Result<Vec<Position>, IngestError> {
        let ingest = self.find_open_ingest(ingest_id).ok_or(IngestError::Closed)?;
        if ingest.ignores_drops && self.may_be_cleared_since(since_uptime) {
            return Err(IngestError::UnknownWrites("a drop or a FLUSHALL may have run"));
        }
        // A restore reports the keys that such a write keeps, but an import would count their rows.
        if ingest.snapshot_batch.is_none()
            && self.has_late_write(since_uptime, ingest.barrier_batch)
        {
            return Err(IngestError::UnknownWrites(
                "an earlier write that may have timed out has applied",
            ));
        }
        self.collect_recent_items(
            since_uptime,
            ingest.barrier_batch,
            VisibleBatch::list_data_positions,
            |(position, _)| position,
        )
    }

    fn convert_uptime(&self, uptime: Duration) -> Instant {
        self.engine.recent_batches.start_time + uptime.min(self.get_uptime())
    }

    /// Returns whether a write through `last_batch` may have timed out before `uptime`, and became visible later.
    fn has_late_write(&self, uptime: Duration, last_batch: u64) -> bool {
        let time = self.convert_uptime(uptime);
        let list_times = |batch: &VisibleBatch| Vec::from_iter(batch.timeout_time);
        let times = self.engine.recent_batches.collect_items(self.id, time, last_batch, list_times);
        times.into_iter().flatten().any(|timeout_time| timeout_time < time)
    }

    /// Returns whether a drop may have held writes, or a FLUSHALL become visible, from `since_uptime` on.
    pub fn may_be_cleared_since(&self, since_uptime: Duration) -> bool {
        let recent_batches = &self.engine.recent_batches;
        let since_time = self.convert_uptime(since_uptime);
        let has_clear = self.get_published().tree.cleared_through_batch.is_some_and(|batch| {
            let numbers = recent_batches
                .collect_items(self.id, since_time, batch + 1, |each| vec![each.number]);
            numbers.is_none_or(|numbers| numbers.contains(&(batch + 1)))
        });
        has_clear || self.get_drop_time() >= Some(since_time)
    }

    /// Returns the position and the expiry time of each write from `since_uptime` on, through
    /// `last_batch`, except the rows of tracked imports.
    pub(crate) fn list_recent_writes(
        &self,
        since_uptime: Duration,
        last_batch: u64,
    ) -> Result<Vec<(Position, Option<u64>)>, IngestError> {
        self.collect_recent_items(
            since_uptime,
            last_batch,
            VisibleBatch::list_client_writes,
            |write| write,
        )
    }

    fn collect_recent_items<T>(
        &self,
        since_uptime: Duration,
        last_batch: u64,
        list_items: fn(&VisibleBatch) -> Vec<T>,
        convert_write: fn((Position, Option<u64>)) -> T,
    ) -> Result<Vec<T>, IngestError> {
        let recent_batches = &self.engine.recent_batches;
        let since_uptime = since_uptime.min(self.get_uptime());
        let since_time = recent_batches.start_time + since_uptime;
        if self.ingests.takeover_time >= Some(since_time) {
            return Err(IngestError::UnknownWrites("the namespace has moved to another node"));
        }
        let positions = self.engine.get_cluster_record().get_slot_map().get_positions(self.id);
        let (mut items, unchanged_writes) = (recent_batches
            .collect_items(self.id, since_time, last_batch, list_items))
        .zip(recent_batches.unchanged_writes.list_writes(positions, since_uptime))
        .ok_or(IngestError::UnknownWrites("the node has taken too many writes"))?;
        items.extend(unchanged_writes.into_iter().map(convert_write));
        Ok(items)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn positions_are_complete_or_unknown() {
        let recent_batches = RecentBatches::new(MEMTABLE_DIVISOR * 1000);
        let list_positions = |since_time, last_batch| {
            recent_batches.collect_items(
                0,
                since_time,
                last_batch,
                VisibleBatch::list_data_positions,
            )
        };
        let mut times = Vec::new();
        for (namespace, number, positions) in
            [(0, 1, [2, 4]), (1, 1, [6, 8]), (0, 2, [10, 11]), (0, 3, [12, 14])]
        {
            times.push(Instant::now());
            recent_batches.add_batch(
                namespace,
                number,
                None,
                positions.into(),
                Box::default(),
                Box::default(),
            );
            tokio::time::advance(Duration::from_millis(1)).await;
        }
        assert_eq!(list_positions(times[0], 2), Some(vec![10, 2, 4]));
        assert_eq!(list_positions(times[1], 3), Some(vec![12, 14, 10]));
        // This leaves room for exactly one batch of two positions.
        let positions = vec![2; (1000 - 4 * size_of::<VisibleBatch>()) / size_of::<Position>() - 2];
        recent_batches.add_batch(1, 2, None, positions.into(), Box::default(), Box::default());
        assert_eq!(list_positions(times[0], 3), None);
        assert_eq!(list_positions(times[3], 3), Some(vec![12, 14]));
    }
}
