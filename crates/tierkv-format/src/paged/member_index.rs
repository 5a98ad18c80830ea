//! The member index of a paged sorted set: the hash and the score of each member, in copy-on-write
//! buckets that the leading bits of the hash select. A clone shares all buckets.
//!
//! Invariants: the number of buckets is a power of two, and their concatenation is sorted.

use smallvec::SmallVec;
use triomphe::Arc;

use super::Entry;

/// The mean entry count of a bucket. Outside this range the index is rebuilt.
const MIN_MEAN_COUNT: usize = 16;
const MAX_MEAN_COUNT: usize = 64;
/// A bucket grows by this many entries, and shrinks once three times as many are unused.
const SPARE_COUNT: usize = 4;
/// Copying a group updates the reference count of each of its buckets.
const GROUP_BUCKET_COUNT: usize = 32;

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IndexEntry {
    pub hash: u32,
    /// The encoded score, big-endian.
    pub score: [u8; 8],
}

impl IndexEntry {
    #[inline]
    pub fn view(&self) -> Entry<'_> {
        Entry { key: self.hash.into(), bytes: &self.score }
    }
}

#[derive(Clone)]
struct Bucket {
    entry_count: usize,
    /// The entries, and then unused slots.
    slots: Arc<[IndexEntry]>,
}

impl Bucket {
    fn new(entries: &[IndexEntry], spare_count: usize) -> Self {
        let mut slots = Vec::with_capacity(entries.len() + spare_count);
        slots.extend_from_slice(entries);
        slots.resize(entries.len() + spare_count, IndexEntry::default());
        Self { entry_count: entries.len(), slots: slots[..].into() }
    }

    #[inline]
    fn get_entries(&self) -> &[IndexEntry] {
        &self.slots[..self.entry_count]
    }

    /// A size class wastes up to an eighth on average.
    fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of::<usize>() + size_of_val(&*self.slots) * 9 / 8
    }
}

/// Copies `slice` if another index shares it, and then adds its size to `unshared_bytes`.
#[inline]
fn unshare_slice<'a, T: Clone>(slice: &'a mut Arc<[T]>, unshared_bytes: &mut usize) -> &'a mut [T] {
    if !slice.is_unique() {
        *unshared_bytes += size_of::<usize>() + size_of_val(&**slice) * 9 / 8;
        *slice = slice.iter().cloned().collect();
    }
    Arc::get_mut(slice).expect("the slice is not shared")
}

/// Changed buckets with their indexes. They replace those of the groups.
type Overlay = SmallVec<[(usize, Bucket); 4]>;

#[derive(Clone)]
pub(crate) struct MemberIndex {
    groups: Arc<[Arc<[Bucket]>]>,
    /// The base-2 logarithm of the number of buckets.
    bit_count: u32,
    entry_count: usize,
    memory_bytes: usize,
    unshared_bytes: usize,
    overlay: Option<Box<Overlay>>,
}

impl MemberIndex {
    /// `entries` are sorted. The result has few enough buckets for `entry_count` of them.
    pub fn from_sorted_entries(
        entries: impl Iterator<Item = IndexEntry>,
        entry_count: usize,
    ) -> Self {
        let bucket_count = entry_count.div_ceil(MAX_MEAN_COUNT / 8 * 7).next_power_of_two();
        let (bit_count, mut entries) = (bucket_count.ilog2(), entries.peekable());
        let (mut run, mut memory_bytes) = (Vec::new(), 0);
        let mut buckets = (0..bucket_count).map(|index| {
            let is_inside = |entry: &IndexEntry| locate_hash(entry.hash, bit_count).0 == index;
            run.clear();
            run.extend(std::iter::from_fn(|| entries.next_if(is_inside)));
            let bucket = Bucket::new(&run, 0);
            memory_bytes += bucket.get_memory_bytes();
            bucket
        });
        let groups = (0..bucket_count.div_ceil(GROUP_BUCKET_COUNT))
            .map(|_| buckets.by_ref().take(GROUP_BUCKET_COUNT).collect())
            .collect();
        Self { groups, bit_count, entry_count, memory_bytes, unshared_bytes: 0, overlay: None }
    }

    pub fn get_memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// Returns at least the memory that this index has ever stopped sharing with its clones.
    pub fn get_unshared_bytes(&self) -> usize {
        self.unshared_bytes
    }

    #[inline]
    fn get_bucket(&self, index: usize) -> &Bucket {
        let changed = self.overlay.as_ref().and_then(|all| all.iter().find(|each| each.0 == index));
        changed.map_or_else(
            || &self.groups[index / GROUP_BUCKET_COUNT][index % GROUP_BUCKET_COUNT],
            |(_, bucket)| bucket,
        )
    }

    /// Returns the bucket of `target`, and the number of its entries that precede `target`.
    #[inline]
    fn seek(&self, target: IndexEntry) -> (usize, &[IndexEntry], usize) {
        let (index, fraction) = locate_hash(target.hash, self.bit_count);
        let entries = self.get_bucket(index).get_entries();
        // Hashes are uniform, so the result is within a cache line or two of this estimate.
        let mut slot = ((u64::from(fraction) * entries.len() as u64) >> 32) as usize;
        while slot > 0 && entries[slot - 1] >= target {
            slot -= 1;
        }
        while slot < entries.len() && entries[slot] < target {
            slot += 1;
        }
        (index, entries, slot)
    }

    /// Returns the entries whose hash is at least `hash`, in sorted runs.
    #[inline]
    pub fn list_runs(&self, hash: u32) -> impl Iterator<Item = &[IndexEntry]> {
        let (first_index, entries, slot) = self.seek(IndexEntry { hash, score: [0; 8] });
        let later_indexes = first_index + 1..1 << self.bit_count;
        std::iter::once(&entries[slot..])
            .chain(later_indexes.map(|index| self.get_bucket(index).get_entries()))
    }

    /// Returns the entries that have `hash`.
    #[inline]
    pub fn find_entries(&self, hash: u32) -> impl Iterator<Item = &IndexEntry> {
        let (_, entries, slot) = self.seek(IndexEntry { hash, score: [0; 8] });
        entries[slot..].iter().take_while(move |entry| entry.hash == hash)
    }

    pub fn insert_entry(&mut self, entry: IndexEntry) {
        let (index, _, slot) = self.seek(entry);
        self.change_bucket(index, 1, |slots, count| {
            slots.copy_within(slot..count, slot + 1);
            slots[slot] = entry;
        });
    }

    /// Returns false if the index lacks `entry`.
    #[must_use]
    pub fn remove_entry(&mut self, entry: IndexEntry) -> bool {
        let (index, entries, slot) = self.seek(entry);
        let is_found = entries.get(slot) == Some(&entry);
        if is_found {
            self.change_bucket(index, -1, |slots, count| slots.copy_within(slot + 1..count, slot));
        }
        is_found
    }

    /// `change` gets the slots and the entry count of a bucket, which then has `growth` more entries.
    #[inline]
    fn change_bucket(
        &mut self,
        index: usize,
        growth: isize,
        change: impl FnOnce(&mut [IndexEntry], usize),
    ) {
        let Self { groups, overlay, memory_bytes, unshared_bytes, .. } = self;
        let (group_index, offset) = (index / GROUP_BUCKET_COUNT, index % GROUP_BUCKET_COUNT);
        let bucket = match overlay {
            None => {
                let group = &mut unshare_slice(groups, unshared_bytes)[group_index];
                &mut unshare_slice(group, unshared_bytes)[offset]
            }
            Some(overlay) => {
                let found = overlay.iter().position(|(other, _)| *other == index);
                let overlay_index = found.unwrap_or_else(|| {
                    overlay.push((index, groups[group_index][offset].clone()));
                    overlay.len() - 1
                });
                &mut overlay[overlay_index].1
            }
        };
        let new_count = bucket.entry_count.wrapping_add_signed(growth);
        let (former_bytes, is_shared) = (bucket.get_memory_bytes(), !bucket.slots.is_unique());
        *unshared_bytes += if is_shared { former_bytes } else { 0 };
        if !(new_count..=new_count + 3 * SPARE_COUNT).contains(&bucket.slots.len()) {
            *bucket = Bucket::new(bucket.get_entries(), SPARE_COUNT);
            *memory_bytes = *memory_bytes + bucket.get_memory_bytes() - former_bytes;
        } else if is_shared {
            bucket.slots = bucket.slots[..].into();
        }
        let slots = Arc::get_mut(&mut bucket.slots).expect("a shared bucket was copied");
        change(slots, std::mem::replace(&mut bucket.entry_count, new_count));
        self.entry_count = self.entry_count.wrapping_add_signed(growth);
        let mean_count = self.entry_count >> self.bit_count;
        if (mean_count >= MAX_MEAN_COUNT || (mean_count < MIN_MEAN_COUNT && self.bit_count > 0))
            && self.overlay.is_none()
        {
            self.rebuild_buckets();
        }
    }

    #[cold]
    fn rebuild_buckets(&mut self) {
        let entries = self.list_runs(0).flatten().copied();
        let unshared_bytes = self.unshared_bytes + self.memory_bytes;
        *self = Self { unshared_bytes, ..Self::from_sorted_entries(entries, self.entry_count) };
    }

    /// Keeps the next changed buckets beside the groups, so that no group is copied.
    pub fn start_overlay(&mut self) {
        self.overlay.get_or_insert_default();
    }

    /// Moves the buckets of the overlay into the groups, and ends it.
    #[inline]
    pub fn fold_overlay(&mut self) {
        let Some(overlay) = self.overlay.take() else { return };
        for (index, bucket) in *overlay {
            let groups = unshare_slice(&mut self.groups, &mut self.unshared_bytes);
            let group = &mut groups[index / GROUP_BUCKET_COUNT];
            unshare_slice(group, &mut self.unshared_bytes)[index % GROUP_BUCKET_COUNT] = bucket;
        }
    }
}

/// Returns the index of the bucket of `hash`, and its position in that bucket's range, of 2^32.
#[inline]
fn locate_hash(hash: u32, bit_count: u32) -> (usize, u32) {
    let scaled = u64::from(hash) << bit_count;
    ((scaled >> 32) as usize, scaled as u32)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_entries(index: &MemberIndex) -> Vec<IndexEntry> {
        index.list_runs(0).flatten().copied().collect()
    }

    #[test]
    fn index_grows_and_shrinks_without_changing_its_clones() {
        // A small multiplier puts all entries into the first bucket.
        for multiplier in [0x9e37_79b9, 3] {
            let create_entry = |number: u32| IndexEntry {
                hash: (number / 2).wrapping_mul(multiplier),
                score: u64::from(number % 3 / 2).to_be_bytes(),
            };
            let mut index = MemberIndex::from_sorted_entries(std::iter::empty(), 0);
            let (mut clones, count) = (Vec::new(), 6000_u32);
            for step in 0..2 * count {
                match step.checked_sub(count) {
                    None => index.insert_entry(create_entry(step)),
                    Some(number) => assert!(index.remove_entry(create_entry(number))),
                }
                match step % 500 {
                    0 => index.start_overlay(),
                    9 => index.fold_overlay(),
                    5 | 250 => clones.push((step + 1, index.clone())),
                    _ => {}
                }
            }
            assert!(index.bit_count == 0 && !index.remove_entry(create_entry(0)));
            for (step_count, clone) in clones {
                let numbers = step_count.saturating_sub(count)..step_count.min(count);
                let mut expected = Vec::from_iter(numbers.map(create_entry));
                expected.sort_unstable();
                assert!(list_entries(&clone) == expected, "after {step_count} steps");
                assert!(clone.get_memory_bytes() < 300 + 26 * expected.len());
            }
        }
    }
}
