//! The stored erase index: copies of the entries of ERASE, at the start of their namespace. See
//! `crates/tierkv-format/formats/ledger.md`.

use std::mem::discriminant;
use std::ops::RangeInclusive;

use bytes::Buf;

use crate::key::{Key, NamespaceId, Position, SlotMap, is_request};
use crate::ledger::{Deletion, EntryKey, LedgerEntry};
use crate::record::Record;

/// The keyed digest of a key, with which its ledger entries and their copies begin.
pub type KeyDigest = [u8; 16];

/// What wrote a copy. The value is the last byte of its key, so a scan never replaces a newer copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CopyOrigin {
    Command = 6,
    Scan = 7,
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

    pub fn get_copy_position(self, entry_key: EntryKey) -> Position {
        self.get_position((&entry_key.get_digest()[4..]).get_u32_le())
    }

    /// The copy's key has the slot of `entry_key`, so that a repair can restore a lost entry.
    pub fn create_copy(
        self,
        entry_key: EntryKey,
        entry: LedgerEntry,
        origin: CopyOrigin,
    ) -> Record {
        let (digest, mut bytes) = (entry_key.get_digest(), [origin as u8; 19]);
        bytes[..16].copy_from_slice(&digest);
        bytes[16..18].copy_from_slice(&entry_key.view().get_slot().to_le_bytes());
        entry.to_record(Key { position: self.get_copy_position(entry_key), bytes: &bytes })
    }
}

/// If `key` is that of an entry of ERASE or of its copy, returns the entry's key and the copy's origin.
pub fn parse_erase_key(key: Key<'_>) -> Option<(EntryKey, Option<CopyOrigin>)> {
    let (digest, suffix) = key.bytes.split_first_chunk().filter(|_| is_request(key.position))?;
    let (slot, origin) = match *suffix {
        [_] if Deletion::Erase.is_kind_of(key) => (key.get_slot(), None),
        [low_byte, high_byte, tag] => {
            let origins = [CopyOrigin::Command, CopyOrigin::Scan];
            let origin = origins.into_iter().find(|origin| *origin as u8 == tag)?;
            (u16::from_le_bytes([low_byte, high_byte]), Some(origin))
        }
        _ => return None,
    };
    Some((EntryKey::new(slot, *digest, Deletion::Erase), origin))
}

/// Ends the segments of a run so that none has both an entry of ERASE and a copy (B4).
#[derive(Clone, Copy, Default)]
pub enum SegmentContent {
    #[default]
    Other,
    Entries,
    /// Such a segment ends with the erase index, so that its loss hides no later key.
    Copies {
        last_position: Position,
    },
}

impl SegmentContent {
    /// Records the next key of the run. Returns whether it must start a new segment.
    #[inline]
    pub fn add_key(&mut self, key: Key<'_>) -> bool {
        let former = *self;
        *self = match (parse_erase_key(key), former) {
            (Some((_, Some(_))), _) => {
                let range = EraseIndexRange { first_position: key.position };
                Self::Copies { last_position: *range.get_positions().end() }
            }
            (Some((_, None)), _) => Self::Entries,
            (None, Self::Copies { last_position }) if key.position > last_position => Self::Other,
            (None, _) => return false,
        };
        !matches!(former, Self::Other) && discriminant(&former) != discriminant(self)
    }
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
        let entry_key = EntryKey::new(0x2345, digest, Deletion::Erase);
        let copy = range.create_copy(entry_key, entry, CopyOrigin::Command);
        assert_eq!(copy.get_position(), 0x8000_0000_0e0c_0a09);
        assert_eq!(range.get_positions(), 0x8000_0000_0000_0000..=0x8000_0001_ffff_ffff);
        assert_eq!(copy.get_key().bytes, [&digest[..], &[0x45, 0x23, 6]].concat());
        let (parsed_key, origin) = parse_erase_key(copy.get_key()).unwrap();
        assert!(parsed_key.view() == entry_key.view() && origin == Some(CopyOrigin::Command));
        assert_eq!(LedgerEntry::from_record(copy.view()), Ok(Some(entry)));
    }
}
