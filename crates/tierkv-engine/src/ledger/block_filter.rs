//! The recently erased keys of a namespace in RAM, which spare other writes a ledger lookup (B3).
//!
//! The filter never decides that a key is blocked. It only proves that one is not, so any part of it
//! may be missing: before it is loaded, and beyond its memory limit. A [`PositionFilter`] excludes most
//! keys, and a table of digests the rest.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use arc_swap::ArcSwap;
use hashbrown::HashTable;
use parking_lot::Mutex;
use tierkv_format::erase_index::KeyDigest;
use tierkv_format::ledger::{LedgerEntry, PositionHash};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{MemoryPool, Reservation, yield_if_due};
use tokio::sync::Notify;

use super::position_filter::PositionFilter;

/// Bounds the time for which a table's growth holds the write lock, and the loss at the memory limit.
pub(super) const SHARD_COUNT: usize = 64;

/// With the shard's index, this is 62 bits of the digest.
type Fingerprint = [u8; 7];

#[derive(Clone, Copy)]
struct ErasedKey {
    fingerprint: Fingerprint,
    is_unblocked: bool,
    /// [`LedgerEntry::get_block_time_ms`] in Unix seconds, rounded up, or one of the next two values.
    erase_seconds: u32,
    position_hash: Option<PositionHash>,
}

/// The entry had no time yet.
const UNDATED: u32 = u32::MAX;
/// The entry had none, and precedes the running [`BlockFilter::start_cleanup`].
const DATING: u32 = u32::MAX - 1;

fn convert_to_seconds(time_ms: u64) -> u32 {
    time_ms.div_ceil(1000).try_into().unwrap_or(UNDATED)
}

fn convert_to_ms(seconds: u32) -> u64 {
    if seconds >= DATING { u64::MAX } else { u64::from(seconds) * 1000 }
}

impl ErasedKey {
    fn get_erase_ms(self) -> u64 {
        convert_to_ms(self.erase_seconds)
    }

    /// See [`PositionFilter::insert_key`].
    fn add_to_filter(self, filter: &PositionFilter) -> bool {
        !self.is_unblocked && filter.insert_key(self.position_hash, self.get_erase_ms())
    }

    fn compute_hash(&self) -> u64 {
        hash_fingerprint(self.fingerprint)
    }
}

#[inline]
fn split_digest(digest: KeyDigest) -> (usize, Fingerprint) {
    let [_, _, _, _, _, _, _, _, shard_byte, fingerprint @ ..] = digest;
    (usize::from(shard_byte) % SHARD_COUNT, fingerprint)
}

/// The table uses both the lowest and the highest bits of the hash.
#[inline]
fn hash_fingerprint(fingerprint: Fingerprint) -> u64 {
    let mut bytes = [fingerprint[6]; 8];
    bytes[..7].copy_from_slice(&fingerprint);
    u64::from_le_bytes(bytes)
}

struct State {
    /// `None` for a shard that was discarded at the memory limit.
    shards: [Option<HashTable<ErasedKey>>; SHARD_COUNT],
    /// The present shards hold every ERASE from this time on. `u64::MAX` until they are loaded.
    complete_from_ms: u64,
    /// An upper bound of each shard's `erase_seconds`.
    latest_seconds: [Option<u32>; SHARD_COUNT],
    /// The successor of [`BlockFilter::positions`] while it is built. It also gets each new key.
    next_positions: Option<Arc<PositionFilter>>,
    reservation: Reservation,
}

impl State {
    fn has_discarded_shard(&self) -> bool {
        self.shards.iter().any(Option::is_none)
    }
}

pub(crate) struct BlockFilter {
    /// No blocked key was erased at or after this time, so most namespaces need no digest.
    empty_from_ms: AtomicU64,
    /// It is changed only under the lock of `state`.
    positions: ArcSwap<PositionFilter>,
    /// Notified when `positions` exceeds its capacity.
    pub(super) rebuild_request: Notify,
    state: Mutex<State>,
}

impl BlockFilter {
    pub fn new(pool: &MemoryPool) -> Self {
        let state = State {
            shards: std::array::from_fn(|_| Some(HashTable::new())),
            complete_from_ms: u64::MAX,
            latest_seconds: [None; SHARD_COUNT],
            next_positions: None,
            reservation: pool.force_reserve(0),
        };
        let filter = Self {
            empty_from_ms: u64::MAX.into(),
            positions: ArcSwap::from_pointee(PositionFilter::new(pool)),
            rebuild_request: Notify::new(),
            state: state.into(),
        };
        if is_bug_planted("block_filter_starts_complete") {
            filter.finish_load(0);
        }
        filter
    }

    /// Returns false only if no key that was erased from `start_ms` on is blocked.
    #[inline]
    pub fn may_contain_any(&self, start_ms: u64) -> bool {
        start_ms < self.empty_from_ms.load(Ordering::SeqCst)
    }

    /// Like [`Self::may_contain_any`], for the keys with `hash`.
    #[inline]
    pub fn may_contain_position(&self, hash: PositionHash, start_ms: u64) -> bool {
        self.positions.load().may_contain(hash, start_ms)
    }

    #[inline]
    pub fn prefetch_position(&self, hash: PositionHash) {
        self.positions.load().prefetch_word(hash);
    }

    /// Like [`Self::may_contain_any`], for the key with `digest`.
    #[inline]
    pub fn may_contain(&self, digest: KeyDigest, start_ms: u64) -> bool {
        let ((shard_index, fingerprint), state) = (split_digest(digest), self.state.lock());
        match &state.shards[shard_index] {
            Some(shard) if state.complete_from_ms <= start_ms => shard
                .find(hash_fingerprint(fingerprint), |key| key.fingerprint == fingerprint)
                .is_some_and(|key| !key.is_unblocked && key.get_erase_ms() >= start_ms),
            _ => true,
        }
    }

    /// Records the newest entry of ERASE for the key with `digest`.
    pub fn set_entry(&self, digest: KeyDigest, entry: LedgerEntry) {
        self.insert_entry(digest, entry, |_, _| true);
    }

    /// Records a stored entry, which [`Self::set_entry`] may have superseded. It ends no block.
    pub fn merge_entry(&self, digest: KeyDigest, entry: LedgerEntry) {
        self.insert_entry(digest, entry, |new, old| {
            !new.is_unblocked && new.erase_seconds > old.erase_seconds
        });
    }

    fn insert_entry(
        &self,
        digest: KeyDigest,
        entry: LedgerEntry,
        should_replace: impl Fn(ErasedKey, ErasedKey) -> bool,
    ) {
        let ((shard_index, fingerprint), state) = (split_digest(digest), &mut *self.state.lock());
        let erase_seconds = convert_to_seconds(entry.get_block_time_ms());
        let LedgerEntry { is_unblocked, position_hash, .. } = entry;
        let new = ErasedKey { fingerprint, is_unblocked, erase_seconds, position_hash };
        if new.add_to_filter(&self.positions.load())
            | state.next_positions.as_ref().is_some_and(|next| new.add_to_filter(next))
        {
            self.rebuild_request.notify_one();
        }
        state.latest_seconds[shard_index] =
            state.latest_seconds[shard_index].max(Some(erase_seconds));
        self.empty_from_ms.fetch_max(new.get_erase_ms().saturating_add(1), Ordering::SeqCst);
        let Some(shard) = &mut state.shards[shard_index] else { return };
        if let Some(old) = shard.find_mut(new.compute_hash(), |key| key.fingerprint == fingerprint)
        {
            if should_replace(new, *old) {
                *old = new;
            }
            return;
        }
        let former_bytes = shard.allocation_size();
        shard.insert_unique(new.compute_hash(), new, ErasedKey::compute_hash);
        let added_bytes = shard.allocation_size() - former_bytes;
        if added_bytes > 0 && !state.reservation.try_grow(added_bytes) {
            record_probe("engine.block_filter_shard_discarded");
            state.shards[shard_index] = None;
            state.reservation.shrink(former_bytes);
            self.empty_from_ms.store(u64::MAX, Ordering::SeqCst);
        }
    }

    /// Replaces the position filter by one of the table's keys, with capacity for as many more.
    /// The former one stays if `pool` or the table lacks what that needs.
    pub(super) async fn rebuild_position_filter(&self, pool: &MemoryPool) {
        let Some(next) = self.start_rebuild(pool) else { return };
        for shard_index in 0..SHARD_COUNT {
            self.copy_shard(shard_index, &next);
            yield_if_due(self.get_shard_bytes()).await;
        }
        self.finish_rebuild();
    }

    fn start_rebuild(&self, pool: &MemoryPool) -> Option<Arc<PositionFilter>> {
        let key_count: usize = self.state.lock().shards.iter().flatten().map(HashTable::len).sum();
        let next = Arc::new(PositionFilter::try_with_capacity(pool, 2 * key_count)?);
        self.state.lock().next_positions = Some(next.clone());
        Some(next)
    }

    fn copy_shard(&self, shard_index: usize, next: &PositionFilter) {
        let state = self.state.lock();
        next.raise_complete_time(state.complete_from_ms);
        state.shards[shard_index].iter().flatten().for_each(|key| _ = key.add_to_filter(next));
    }

    fn finish_rebuild(&self) {
        let mut state = self.state.lock();
        if let Some(next) = state.next_positions.take().filter(|_| !state.has_discarded_shard()) {
            self.positions.store(next);
        }
    }

    /// Selects the keys of one shard to which [`Self::finish_cleanup`] gives a time.
    pub(super) fn start_cleanup(&self, shard_index: usize) {
        for key in self.state.lock().shards[shard_index].iter_mut().flatten() {
            key.erase_seconds = key.erase_seconds.min(DATING);
        }
    }

    /// Frees the keys of one shard that were erased before `start_ms`. Every entry that precedes
    /// [`Self::start_cleanup`] was visible at `visible_ms`.
    pub(super) fn finish_cleanup(&self, shard_index: usize, start_ms: u64, visible_ms: u64) {
        let state = &mut *self.state.lock();
        state.complete_from_ms = state.complete_from_ms.max(start_ms);
        let Some(shard) = &mut state.shards[shard_index] else { return };
        let former_bytes = shard.allocation_size();
        for key in shard.iter_mut().filter(|key| key.erase_seconds == DATING) {
            key.erase_seconds = convert_to_seconds(visible_ms);
        }
        shard.retain(|key| key.get_erase_ms() >= start_ms);
        shard.shrink_to_fit(ErasedKey::compute_hash);
        state.reservation.shrink(former_bytes - shard.allocation_size());
        state.latest_seconds[shard_index] = shard.iter().map(|key| key.erase_seconds).max();
        self.update_empty_time(state);
    }

    fn update_empty_time(&self, state: &State) {
        if !state.has_discarded_shard() {
            let latest_ms = state.latest_seconds.into_iter().flatten().max().map(convert_to_ms);
            let end_ms = latest_ms.map_or(0, |latest_ms| latest_ms.saturating_add(1));
            self.empty_from_ms.store(state.complete_from_ms.max(end_ms), Ordering::SeqCst);
        }
    }

    /// Returns the mean memory of a shard.
    pub(super) fn get_shard_bytes(&self) -> usize {
        self.state.lock().reservation.get_byte_count().div_ceil(SHARD_COUNT)
    }

    pub(super) fn is_loaded_from(&self, start_ms: u64) -> bool {
        self.state.lock().complete_from_ms <= start_ms
    }

    pub(super) fn has_discarded_shard(&self) -> bool {
        self.state.lock().has_discarded_shard()
    }

    /// Makes the discarded shards record entries again. The filter then needs a load.
    pub(super) fn restore_shards(&self) {
        let mut state = self.state.lock();
        state.complete_from_ms = u64::MAX;
        state.shards.iter_mut().for_each(|shard| _ = shard.get_or_insert_default());
    }

    /// Declares that every entry from `start_ms` on has been recorded.
    pub(super) fn finish_load(&self, start_ms: u64) {
        let mut state = self.state.lock();
        state.complete_from_ms = start_ms;
        self.update_empty_time(&state);
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::key::get_table_hash;
    use tierkv_format::ledger::{LedgerKey, PositionHasher};

    use super::*;

    fn create_digest(index: u64) -> KeyDigest {
        (u128::from(get_table_hash(index)) << 64).to_le_bytes()
    }

    fn create_entry(erase_ms: u64, is_unblocked: bool) -> LedgerEntry {
        LedgerEntry { visible_ms: Some(erase_ms), is_unblocked, ..LedgerEntry::default() }
    }

    #[test]
    fn filter_excludes_keys_only_for_the_times_that_it_covers() {
        let pool = MemoryPool::new(1 << 20);
        let (filter, [erased, other]) = (BlockFilter::new(&pool), [1, 2].map(create_digest));
        assert!(filter.may_contain_any(9000) && filter.may_contain(other, 9000));
        filter.merge_entry(erased, create_entry(4500, false));
        filter.finish_load(2000);
        assert!(filter.may_contain_any(4500) && filter.may_contain(erased, 4500));
        assert!(!filter.may_contain_any(5001) && !filter.may_contain(erased, 5001));
        assert!(filter.may_contain(other, 1999) && !filter.may_contain(other, 2000));
        (0..SHARD_COUNT).for_each(|index| filter.finish_cleanup(index, 6000, 6000));
        assert!(filter.may_contain(erased, 4500));
        assert_eq!(pool.get_used_bytes(), 0);
    }

    #[test]
    fn cleanup_dates_only_the_entries_that_precede_its_start() {
        let filter = BlockFilter::new(&MemoryPool::new(1 << 20));
        let [early, late] = [1, 2].map(create_digest);
        filter.finish_load(0);
        filter.set_entry(early, LedgerEntry::default());
        (0..SHARD_COUNT).for_each(|index| filter.start_cleanup(index));
        filter.set_entry(late, LedgerEntry::default());
        (0..SHARD_COUNT).for_each(|index| filter.finish_cleanup(index, 0, 5000));
        assert!(filter.may_contain(early, 5000) && !filter.may_contain(early, 5001));
        assert!(filter.may_contain_any(9000) && filter.may_contain(late, 9000));
    }

    fn create_hash(index: u64) -> PositionHash {
        PositionHasher::new(&LedgerKey::from_secret(b"secret")).hash_position(index)
    }

    fn add_hashed_keys(filter: &BlockFilter, indexes: std::ops::Range<u64>) {
        for index in indexes {
            let position_hash = Some(create_hash(index));
            filter.set_entry(
                create_digest(index),
                LedgerEntry { position_hash, ..create_entry(5000, false) },
            );
        }
    }

    #[test]
    fn position_filter_keeps_the_keys_erased_during_its_rebuild_and_excludes_most_others() {
        let pool = MemoryPool::new(1 << 20);
        let filter = BlockFilter::new(&pool);
        filter.finish_load(0);
        add_hashed_keys(&filter, 0..1000);
        let next = filter.start_rebuild(&pool).unwrap();
        (0..SHARD_COUNT).for_each(|index| filter.copy_shard(index, &next));
        add_hashed_keys(&filter, 1000..1500);
        filter.finish_rebuild();
        add_hashed_keys(&filter, 1500..2000);
        let may_contain = |index: &u64| filter.may_contain_position(create_hash(*index), 0);
        assert_eq!((0..2000).filter(may_contain).count(), 2000);
        assert!((2000..12_000).filter(may_contain).count() < 500);
    }

    #[tokio::test]
    async fn position_filter_excludes_nothing_while_it_lacks_a_blocked_key() {
        let pool = MemoryPool::new(1 << 20);
        let filter = BlockFilter::new(&pool);
        let may_contain = |start_ms| filter.may_contain_position(create_hash(9), start_ms);
        add_hashed_keys(&filter, 0..1);
        filter.rebuild_position_filter(&pool).await;
        assert!(may_contain(9000));
        filter.finish_load(1000);
        filter.rebuild_position_filter(&pool).await;
        assert!(may_contain(999) && !may_contain(1000));
        filter.merge_entry(create_digest(9), create_entry(3000, false));
        assert!(may_contain(3000) && !may_contain(3001));
        filter.rebuild_position_filter(&pool).await;
        assert!(may_contain(3000) && !may_contain(3001));
    }

    #[test]
    fn stored_entry_does_not_replace_a_newer_one() {
        let (filter, digest) = (BlockFilter::new(&MemoryPool::new(1 << 20)), create_digest(1));
        filter.finish_load(0);
        for is_unblocked in [true, false] {
            filter.set_entry(digest, create_entry(5000, is_unblocked));
            filter.merge_entry(digest, create_entry(5000, !is_unblocked));
            assert_eq!(filter.may_contain(digest, 0), !is_unblocked);
        }
    }

    #[test]
    fn filter_stays_within_its_memory_limit_and_excludes_no_erased_key() {
        const LIMIT_BYTES: usize = 20 << 20;
        let pool = MemoryPool::new(LIMIT_BYTES);
        let filter = BlockFilter::new(&pool);
        filter.finish_load(0);
        let digests = (0..2_000_000).map(create_digest);
        digests.clone().for_each(|digest| filter.set_entry(digest, create_entry(5000, false)));
        let allocated_bytes: usize =
            filter.state.lock().shards.iter().flatten().map(HashTable::allocation_size).sum();
        assert_eq!(pool.get_used_bytes(), allocated_bytes);
        assert!((LIMIT_BYTES / 2..=LIMIT_BYTES).contains(&allocated_bytes));
        assert!(filter.has_discarded_shard());
        assert!(digests.into_iter().all(|digest| filter.may_contain(digest, 0)));
    }
}
