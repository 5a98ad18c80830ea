//! The facts about a segment that the cache stores.

use tierkv_format::{Key, Position, RecordRef};

use super::RowLookup;

const ROW_TAG: u8 = 1;
const ABSENT_TAG: u8 = 2;
const METADATA_TAG: u8 = 3;
pub(super) const ABSENT_ITEM_BYTES: usize = 1 + size_of::<Position>();
pub(super) const METADATA_HEADER_BYTES: usize = 1 + size_of::<u64>();

/// A fact about one position of a segment.
#[derive(Clone, Copy)]
pub(super) enum Item<'a> {
    Row(RecordRef<'a>),
    /// The segment has no record at this position.
    Absent(Position),
}

impl<'a> Item<'a> {
    /// Splits `bytes` into their first item and the remainder, unless they hold no whole item.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Option<(Self, &'a [u8])> {
        match bytes.split_first()? {
            (&ROW_TAG, rest) => {
                RecordRef::parse(rest).ok().map(|(record, rest)| (Self::Row(record), rest))
            }
            (&ABSENT_TAG, rest) => {
                let (position, rest) = rest.split_first_chunk()?;
                Some((Self::Absent(u64::from_le_bytes(*position)), rest))
            }
            _ => None,
        }
    }

    /// Passes the encoding to `write` in pieces.
    #[inline]
    pub fn encode(self, mut write: impl FnMut(&[u8])) {
        match self {
            Self::Row(record) => {
                write(&[ROW_TAG]);
                write(record.as_bytes());
            }
            Self::Absent(position) => {
                write(&[ABSENT_TAG]);
                write(&position.to_le_bytes());
            }
        }
    }

    pub fn to_bytes(self) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(self.get_encoded_length());
        self.encode(|piece| bytes.extend_from_slice(piece));
        bytes
    }

    pub fn get_encoded_length(self) -> usize {
        match self {
            Self::Row(record) => 1 + record.as_bytes().len(),
            Self::Absent(_) => ABSENT_ITEM_BYTES,
        }
    }

    #[inline]
    pub fn get_position(self) -> Position {
        match self {
            Self::Row(record) => record.get_position(),
            Self::Absent(position) => position,
        }
    }

    /// Returns the sort key.
    pub fn get_key(self) -> Key<'a> {
        match self {
            Self::Row(record) => record.get_key(),
            Self::Absent(position) => Key { position, bytes: &[] },
        }
    }

    /// Returns the answer that this item gives for `key`, if any.
    #[inline]
    pub fn answer_lookup(self, key: Key<'_>) -> Option<RowLookup> {
        Some(self.borrow_answer(key)?.map_row(RecordRef::to_record))
    }

    /// Like [`Self::answer_lookup`], without a copy of the row.
    #[inline]
    pub fn borrow_answer(self, key: Key<'_>) -> Option<RowLookup<RecordRef<'a>>> {
        match self {
            _ if self.get_position() != key.position => None,
            Self::Row(record) => (record.get_key() == key).then_some(RowLookup::Hit(record)),
            Self::Absent(_) => Some(RowLookup::Absent),
        }
    }
}

/// Encodes the metadata block that is stored at `offset` of its segment.
pub(super) fn encode_metadata(offset: u64, block: &[u8]) -> Vec<u8> {
    [&[METADATA_TAG][..], &offset.to_le_bytes(), block].concat()
}

/// Returns the offset and the bytes of an encoded metadata block.
pub(super) fn parse_metadata(bytes: &[u8]) -> Option<(u64, &[u8])> {
    let (offset, block) = bytes.strip_prefix(&[METADATA_TAG])?.split_first_chunk()?;
    Some((u64::from_le_bytes(*offset), block))
}
