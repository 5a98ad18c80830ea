//! Hash slots, namespaces and the record order.

use std::ops::RangeInclusive;

use crc::{CRC_16_XMODEM, Crc, Table};
use wide::u8x16;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub const SLOT_COUNT: usize = 16384;

/// The index of a namespace: a contiguous range of slots with one LSM tree and one owner.
pub type NamespaceId = u16;

/// The primary sort key of a record: 14 bits of slot, 49 bits of hash, and a low bit that is set
/// for request records. Distinct keys can share a position.
pub type Position = u64;

const SLOT_SHIFT: u32 = 50;

/// Returns the Redis Cluster hash slot of `key`, honouring a `{hash tag}`.
#[inline]
pub fn get_slot(key: &[u8]) -> u16 {
    const BLOCK_BYTES: usize = 16;
    static CRC: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);
    let bytes = find_hash_tag(key).unwrap_or(key);
    // The library looks up the bytes of a whole block in parallel, but a remainder one by one.
    // Leading zeros do not change this CRC, so they turn the remainder into a first block.
    let (head, blocks) = bytes.split_at(bytes.len() % BLOCK_BYTES);
    let mut first_block = [0; BLOCK_BYTES];
    first_block[BLOCK_BYTES - head.len()..].copy_from_slice(head);
    let mut digest = CRC.digest();
    digest.update(&first_block);
    digest.update(blocks);
    digest.finalize() % SLOT_COUNT as u16
}

#[inline]
fn find_hash_tag(key: &[u8]) -> Option<&[u8]> {
    // Most keys have no brace, and this search has no branch for each byte.
    let has_brace =
        |block: &[u8; 16]| u8x16::from_array(*block).simd_eq(u8x16::splat(b'{')).to_bitmask() != 0;
    if key
        .last_chunk()
        .is_some_and(|last| !has_brace(last) && !key.as_chunks().0.iter().any(has_brace))
    {
        return None;
    }
    let rest = &key[key.iter().position(|byte| *byte == b'{')? + 1..];
    let length = rest.iter().position(|byte| *byte == b'}')?;
    (length > 0).then(|| &rest[..length])
}

#[inline]
pub fn get_position_slot(position: Position) -> u16 {
    (position >> SLOT_SHIFT) as u16
}

/// Returns whether `position` belongs to a request or ledger record, which FLUSHALL keeps.
#[inline]
pub fn is_request(position: Position) -> bool {
    position & 1 == 1
}

/// Returns all positions of the slots in `slots`.
pub fn get_slot_positions(slots: RangeInclusive<u16>) -> RangeInclusive<Position> {
    make_position(*slots.start(), 0, false)..=make_position(*slots.end(), u64::MAX, true)
}

#[inline]
pub(crate) fn make_position(slot: u16, hash: u64, is_request: bool) -> Position {
    u64::from(slot) << SLOT_SHIFT | hash >> (65 - SLOT_SHIFT) << 1 | u64::from(is_request)
}

/// Spreads a position's entropy over all 64 bits, for use as the hash of an in-memory table.
#[inline]
pub fn get_table_hash(position: Position) -> u64 {
    let product = position.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    product ^ (product >> 32)
}

/// A key with its position. The derived order is the record order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key<'a> {
    pub position: Position,
    pub bytes: &'a [u8],
}

impl Key<'_> {
    #[inline]
    pub fn get_slot(self) -> u16 {
        get_position_slot(self.position)
    }

    pub fn to_owned_key(self) -> OwnedKey {
        OwnedKey { position: self.position, bytes: self.bytes.into() }
    }
}

/// An owned [`Key`], with the same order.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct OwnedKey {
    pub position: Position,
    pub bytes: Box<[u8]>,
}

impl OwnedKey {
    #[inline]
    pub fn view(&self) -> Key<'_> {
        Key { position: self.position, bytes: &self.bytes }
    }
}

/// Computes positions with a cluster's hash seed.
#[derive(Clone, Copy)]
pub struct KeyHasher {
    seed: u64,
}

impl KeyHasher {
    pub fn new(seed: u64) -> Self {
        Self { seed }
    }

    #[inline]
    pub fn hash_key(self, bytes: &[u8]) -> Key<'_> {
        Key {
            position: make_position(get_slot(bytes), xxh3_64_with_seed(bytes, self.seed), false),
            bytes,
        }
    }
}

/// The division of the slots into namespaces of nearly equal size.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SlotMap {
    namespace_count: u16,
}

impl SlotMap {
    /// # Panics
    /// If `namespace_count` is not between 1 and [`SLOT_COUNT`].
    pub fn new(namespace_count: u16) -> Self {
        assert!(
            (1..=SLOT_COUNT).contains(&namespace_count.into()),
            "namespace_count is {namespace_count}"
        );
        Self { namespace_count }
    }

    pub fn get_namespace_count(self) -> u16 {
        self.namespace_count
    }

    #[inline]
    pub fn get_namespace(self, slot: u16) -> NamespaceId {
        (usize::from(slot) * usize::from(self.namespace_count) / SLOT_COUNT) as NamespaceId
    }

    pub fn get_slots(self, namespace: NamespaceId) -> RangeInclusive<u16> {
        let get_first_slot =
            |index: usize| (index * SLOT_COUNT).div_ceil(self.namespace_count.into());
        get_first_slot(namespace.into()) as u16
            ..=(get_first_slot(usize::from(namespace) + 1) - 1) as u16
    }

    pub fn get_positions(self, namespace: NamespaceId) -> RangeInclusive<Position> {
        get_slot_positions(self.get_slots(namespace))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slots_match_redis_cluster() {
        assert_eq!(get_slot(b"123456789"), 0x31c3);
        assert_eq!(get_slot(b"foo"), 12182);
        assert_eq!(get_slot(b"x{foo}{bar}"), 12182);
        assert_ne!(get_slot(b"{}{foo}"), 12182);
        assert_eq!(get_slot(b"a{{foo}}"), get_slot(b"{foo"));
    }

    #[test]
    fn block_padding_does_not_change_the_slot() {
        let (crc, key) = (Crc::<u16>::new(&CRC_16_XMODEM), [0xa7; 50]);
        for length in 0..key.len() {
            assert_eq!(get_slot(&key[..length]), crc.checksum(&key[..length]) % 16384);
        }
    }

    #[test]
    fn namespaces_partition_the_slots_and_positions() {
        for namespace_count in [1, 3, 120, 3000, 16384] {
            let map = SlotMap::new(namespace_count);
            let mut next_slot = 0;
            for namespace in 0..namespace_count {
                for slot in map.get_slots(namespace) {
                    assert_eq!((slot, map.get_namespace(slot)), (next_slot, namespace));
                    next_slot += 1;
                }
            }
            assert_eq!(usize::from(next_slot), SLOT_COUNT);
            let key = KeyHasher::new(1).hash_key(b"foo");
            assert!(map.get_positions(map.get_namespace(12182)).contains(&key.position));
        }
        assert_eq!(SlotMap::new(1).get_positions(0), 0..=u64::MAX);
    }
}
