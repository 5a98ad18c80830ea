//! Loads that no client waits for: prefetches, reads that timed out, and the warming of a prefix.

use std::sync::Arc;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use tierkv_cache::AccessKind;
use tierkv_format::{Key, OwnedKey, Position};
use tierkv_runtime::{MemoryPool, Reservation, TaskClass};
use tierkv_tree::WarmedRange;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout, timeout_at};

use crate::error::{EngineError, TreeError};
use crate::namespace::Namespace;
use crate::read::Read;

/// Bounds the loads of a node at about 30,000 keys.
const MEMORY_LIMIT_BYTES: usize = 32 << 20;
/// An estimate of the memory of a waiting load, apart from its key.
const LOAD_BYTES: usize = 1024;
/// Leaves most of the store's read capacity to the reads that clients wait for.
const CONCURRENT_PREFETCH_COUNT: usize = 256;
/// How often one range of a prefix is warmed again for compactions, and how long each is awaited.
const MAX_REPETITION_COUNT: usize = 4;
const COMPACTION_STEP_TIMEOUT: Duration = Duration::from_secs(20);

/// The reason of a read that has exceeded its client's timeout.
pub const CLIENT_TIMEOUT_REASON: &str =
    "the read was not ready within the connection's read timeout";

pub(crate) struct BackgroundLoads {
    memory: MemoryPool,
    prefetch_permits: Semaphore,
}

impl Default for BackgroundLoads {
    fn default() -> Self {
        Self {
            memory: MemoryPool::new(MEMORY_LIMIT_BYTES),
            prefetch_permits: Semaphore::new(CONCURRENT_PREFETCH_COUNT),
        }
    }
}

impl BackgroundLoads {
    fn try_reserve(&self, key_count: usize, key_bytes: usize) -> Option<Reservation> {
        self.memory.try_reserve(key_count * LOAD_BYTES + key_bytes)
    }
}

impl Namespace {
    /// Loads `keys` into RAM and onto the SSD in the background. A read joins a load that is running.
    /// Returns false, and loads none, if too many keys are waiting.
    pub fn try_prefetch(self: &Arc<Self>, keys: &[Key<'_>]) -> bool {
        let key_bytes = keys.iter().map(|key| key.bytes.len()).sum();
        let Some(memory) = self.engine.background_loads.try_reserve(keys.len(), key_bytes) else {
            return false;
        };
        self.engine.counters.prefetched_keys_total.inc_by(keys.len() as u64);
        let (namespace, keys) =
            (self.clone(), Vec::from_iter(keys.iter().map(|key| key.to_owned_key())));
        self.spawn_task(TaskClass::Current, async move {
            let load = |key| namespace.prefetch_key(key);
            stream::iter(keys).for_each_concurrent(CONCURRENT_PREFETCH_COUNT, load).await;
            drop(memory);
        });
        true
    }

    async fn prefetch_key(self: &Arc<Self>, key: OwnedKey) {
        let _permit = self.engine.background_loads.prefetch_permits.acquire().await;
        let view = self.rows.create_view(&[key.view()], |_| Ok(None));
        if let Some(runs) = view.ok().and_then(|view| view.runs) {
            let deadline = Instant::now() + self.engine.config.read_timeout.get();
            // The client's own read reports any error.
            let _ = self.rows.load_row(&runs, key, deadline, AccessKind::Load).await;
        }
    }

    /// Makes `read`, of `key_count` keys with `key_bytes` in all, fail at `deadline`. Its rows keep
    /// loading, unless too many keys are waiting.
    pub fn limit_read(
        self: &Arc<Self>,
        read: Read,
        key_count: usize,
        key_bytes: usize,
        deadline: Instant,
    ) -> Read {
        let mut load = match read {
            Read::Ready(_) => return read,
            Read::Loaded(read) => return Read::Loaded(read.limit_commit_wait(deadline)),
            Read::Pending(load) => load,
        };
        let namespace = self.clone();
        let limited_load = async move {
            if let Ok(result) = timeout_at(deadline, &mut load).await {
                return result.map(|read| read.limit_commit_wait(deadline));
            }
            namespace.engine.counters.timed_out_reads_total.inc();
            if let Some(memory) =
                namespace.engine.background_loads.try_reserve(key_count, key_bytes)
            {
                namespace.spawn_task(TaskClass::Current, load.map(|_| drop(memory)));
            }
            Err(TreeError::Unavailable(CLIENT_TIMEOUT_REASON.into()).into())
        };
        Read::Pending(limited_load.boxed())
    }

    /// Loads some of the rows with `prefix` from position `cursor` on, as hot rows. The first call has
    /// the namespace's first position.
    pub async fn warm_prefix(
        &self,
        prefix: &[u8],
        cursor: Position,
    ) -> Result<WarmedRange, EngineError> {
        let positions = self.engine.get_cluster_record().get_slot_map().get_positions(self.id);
        let is_first_call = cursor == *positions.start();
        if is_first_call {
            // A later flush would cache these rows as unread.
            self.flush_memtable().await?;
        }
        let mut tree = self.get_tree()?;
        let mut range = tree.warm_prefix(prefix, cursor, is_first_call).await?;
        // A compaction that read its inputs before they were warm leaves a cold output.
        for _ in 0..MAX_REPETITION_COUNT {
            let digest = tree.get_digest();
            let steps = tree.wait_for_steps(&(cursor..=range.next.unwrap_or(Position::MAX)));
            drop(tree);
            let _ = timeout(COMPACTION_STEP_TIMEOUT, steps).await;
            tree = self.get_tree()?;
            if tree.get_digest() == digest {
                break;
            }
            let next = tree.warm_prefix(prefix, cursor, false).await?.next;
            range.next = range.next.into_iter().chain(next).min();
        }
        Ok(range)
    }
}
