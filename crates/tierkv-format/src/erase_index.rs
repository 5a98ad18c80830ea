//! The stored erase index: copies of the entries of ERASE, at the start of their namespace. See
//! `crates/tierkv-format/formats/ledger.md`.

use std::ops::RangeInclusive;

use bytes::Buf;

use crate::key::{Key, NamespaceId, Position, SlotMap};
use crate::ledger::LedgerEntry;
use crate::record::Record;

/// The keyed digest of a key, with which its ledger entries and their copies begin.
pub type KeyDigest = [u8; 16];

/// What wrote a copy. The value is the last byte of its key, so a scan never replaces a newer copy.
#[derive(Clone, Copy)]
pub enum CopyOrigin {
    Command = 6,
    Scan = 7,
}

/// Returns the digest in the key of a ledger entry or of its copy.
#[inline]
pub fn get_key_digest(entry_key: Key<'_>) -> Option<KeyDigest> {
    entry_key.bytes.first_chunk().copied()
}

/// The positions of one namespace's erase index. They are 2^-17 of its first slot.
#[derive(Clone, Copy)]
pub struct EraseIndexRange {
    first_position: Position,
}

impl EraseIndexRange {
    pub fn new(slot_map: SlotMap, namespace: NamespaceId) -> Self {
        Self { first_position: *slot_map.get_positions(namespace).start() }
    }

    fn get_position(self, hash: u32) -> Position {
        self.first_position | u64::from(hash) << 1 | 1
    }

    pub fn get_positions(self) -> RangeInclusive<Position> {
        self.first_position..=self.get_position(u32::MAX)
    }

    pub fn create_copy(self, digest: KeyDigest, entry: LedgerEntry, origin: CopyOrigin) -> Record {
        let mut bytes = [origin as u8; 17];
        bytes[..16].copy_from_slice(&digest);
        let position = self.get_position((&digest[4..]).get_u32_le());
        entry.to_record(Key { position, bytes: &bytes })
    }
}

/// Returns the digest in `key`, the key of a ledger record, if that record is a copy.
pub fn get_copy_digest(key: Key<'_>) -> Option<KeyDigest> {
    let tags = [CopyOrigin::Command as u8, CopyOrigin::Scan as u8];
    get_key_digest(key).filter(|_| key.bytes.last().is_some_and(|tag| tags.contains(tag)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn copy_has_its_stored_position_and_key() {
        let range = EraseIndexRange::new(SlotMap::new(2), 1);
        let digest = std::array::from_fn(|index| index as u8);
        let entry =
            LedgerEntry { batch: 3, receipt_ms: Some(9), is_unblocked: true, ..Default::default() };
        let copy = range.create_copy(digest, entry, CopyOrigin::Command);
        assert_eq!(copy.get_position(), 0x8000_0000_0e0c_0a09);
        assert_eq!(range.get_positions(), 0x8000_0000_0000_0000..=0x8000_0001_ffff_ffff);
        assert_eq!(get_copy_digest(copy.get_key()), Some(digest));
        assert_eq!(LedgerEntry::from_record(copy.view()), Ok(Some(entry)));
    }
}
