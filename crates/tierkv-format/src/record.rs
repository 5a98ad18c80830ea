//! One version of one key. See `crates/tierkv-format/formats/record.md`.

use std::fmt;

use bytes::Bytes;

use crate::error::FormatError;
use crate::hash::{HashPatch, remove_expired_fields};
use crate::key::{Key, Position};
use crate::ledger::LedgerEntry;
use crate::request::RequestRecord;

pub const MAX_KEY_BYTES: usize = u16::MAX as usize;
/// The limit of a string, and of an encoded hash.
pub const MAX_VALUE_BYTES: usize = 16 << 20;
pub const RECORD_HEADER_BYTES: usize = 15;
const VALUE_LENGTH_OFFSET: usize = 11;

const HAS_KEY_EXPIRY: u8 = 0x08;
const HAS_FIELD_EXPIRY: u8 = 0x10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize)]
#[repr(u8)]
pub enum RecordKind {
    /// The key is absent, whatever older records say.
    Tombstone = 0,
    String = 1,
    Hash = 2,
    /// The outcome of a request ID.
    Request = 3,
    /// A version that damaged data may have superseded. Reading it is an error.
    Damaged = 4,
    /// An entry of the deletion ledger.
    Ledger = 6,
    /// A change to a version in an earlier log. No table holds one.
    Edit = 5,
}

impl RecordKind {
    #[inline]
    fn from_flags(flags: u8) -> Result<Self, FormatError> {
        match flags & !(HAS_KEY_EXPIRY | HAS_FIELD_EXPIRY) {
            0 => Ok(Self::Tombstone),
            1 => Ok(Self::String),
            2 => Ok(Self::Hash),
            3 => Ok(Self::Request),
            4 => Ok(Self::Damaged),
            6 => Ok(Self::Ledger),
            5 => Ok(Self::Edit),
            kind => Err(FormatError::UnknownKind { format: "a record", kind }),
        }
    }

    /// Returns the name that `TYPE` gives to a client's value, or `None` for an internal record.
    #[inline]
    pub fn get_type_name(self) -> Option<&'static str> {
        match self {
            Self::String => Some("string"),
            Self::Hash => Some("hash"),
            Self::Tombstone | Self::Request | Self::Damaged | Self::Ledger | Self::Edit => None,
        }
    }

    /// Returns whether the record holds a client's value, which SCAN and export list.
    #[inline]
    pub fn is_value(self) -> bool {
        self.get_type_name().is_some()
    }
}

/// Expiry times in Unix milliseconds. A key or field is expired once the clock is past its time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Expiry {
    pub key_ms: Option<u64>,
    /// The earliest expiry time of any field of a hash.
    pub earliest_field_ms: Option<u64>,
}

impl Expiry {
    pub const NEVER: Self = Self { key_ms: None, earliest_field_ms: None };

    #[inline]
    pub fn get_earliest_ms(self) -> Option<u64> {
        self.key_ms.into_iter().chain(self.earliest_field_ms).min()
    }
}

/// The published limits below which compaction may discard data.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// The namespace clock.
    pub now_ms: u64,
    /// Request records whose ID carries an earlier time are dropped (W8).
    pub request_floor_ms: u64,
    /// Request records written earlier lose their reply and argument digest.
    pub reply_cutoff_ms: u64,
    /// Ledger entries that became visible earlier are dropped, except those of ERASE.
    pub ledger_floor_ms: u64,
    /// A batch and a time at which it was visible, for ledger entries that reached a run without one.
    pub ledger_commit: Option<(u64, u64)>,
    /// Every batch was visible at this time, so it replaces a later one in a ledger entry.
    pub max_ledger_ms: Option<u64>,
    /// Ledger entries of an earlier expiry are dropped.
    pub erased_before_ms: u64,
    /// No import needs the ledger entries of the writes in earlier batches.
    pub first_tracked_batch: u64,
}

/// A view of one well-formed encoded record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RecordRef<'a>(&'a [u8]);

#[inline]
fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    bytes[offset..offset + LENGTH].try_into().expect("the slice has LENGTH bytes")
}

impl<'a> RecordRef<'a> {
    /// Splits `bytes` into its first record and the remainder.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), FormatError> {
        let header =
            Self(bytes.get(..RECORD_HEADER_BYTES).ok_or(FormatError::Truncated("record"))?);
        RecordKind::from_flags(header.get_flags())?;
        let length = header.get_value_offset()
            + u32::from_le_bytes(read_array(bytes, VALUE_LENGTH_OFFSET)) as usize;
        let (record, rest) =
            bytes.split_at_checked(length).ok_or(FormatError::Truncated("record"))?;
        Ok((Self(record), rest))
    }

    /// Wraps bytes that came from [`Self::as_bytes`]. Accessors panic on any other bytes.
    #[inline]
    pub fn from_encoded(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        self.0
    }

    #[inline]
    fn get_flags(self) -> u8 {
        self.0[8]
    }

    #[inline]
    fn get_key_offset(self) -> usize {
        RECORD_HEADER_BYTES
            + 8 * (self.get_flags() & (HAS_KEY_EXPIRY | HAS_FIELD_EXPIRY)).count_ones() as usize
    }

    #[inline]
    fn get_value_offset(self) -> usize {
        self.get_key_offset() + usize::from(u16::from_le_bytes(read_array(self.0, 9)))
    }

    #[inline]
    pub fn get_position(self) -> Position {
        u64::from_le_bytes(read_array(self.0, 0))
    }

    #[inline]
    pub fn get_key(self) -> Key<'a> {
        Key {
            position: self.get_position(),
            bytes: &self.0[self.get_key_offset()..self.get_value_offset()],
        }
    }

    #[inline]
    pub fn get_kind(self) -> RecordKind {
        RecordKind::from_flags(self.get_flags()).expect("the record is well-formed")
    }

    #[inline]
    pub fn get_value(self) -> &'a [u8] {
        &self.0[self.get_value_offset()..]
    }

    #[inline]
    pub fn get_expiry(self) -> Expiry {
        let flags = self.get_flags();
        let read_time = |offset| u64::from_le_bytes(read_array(self.0, offset));
        Expiry {
            key_ms: (flags & HAS_KEY_EXPIRY != 0).then(|| read_time(RECORD_HEADER_BYTES)),
            earliest_field_ms: (flags & HAS_FIELD_EXPIRY != 0)
                .then(|| read_time(self.get_key_offset() - 8)),
        }
    }

    /// Returns the expiry time of the whole key.
    #[inline]
    pub fn get_expiry_ms(self) -> Option<u64> {
        self.get_expiry().key_ms
    }

    /// Returns whether the key or any of its fields is expired at `now_ms`.
    #[inline]
    pub fn has_expired_data(self, now_ms: u64) -> bool {
        self.get_expiry().get_earliest_ms().is_some_and(|expiry_ms| now_ms > expiry_ms)
    }

    /// Returns the record without what is expired at `now_ms` (a tombstone if nothing remains), and
    /// the earliest clock value that gives this result. Returns `None` if nothing is expired.
    pub fn apply_expiry(self, now_ms: u64) -> Result<Option<(Record, u64)>, FormatError> {
        if !self.has_expired_data(now_ms) {
            return Ok(None);
        }
        let key_ms = self.get_expiry_ms();
        if let Some(expiry_ms) = key_ms.filter(|expiry_ms| now_ms > *expiry_ms) {
            return Ok(Some((Record::new_tombstone(self.get_key()), expiry_ms + 1)));
        }
        let pruned = remove_expired_fields(self.get_value(), now_ms)?;
        let expiry = Expiry { key_ms, earliest_field_ms: pruned.earliest_field_ms };
        let record = match pruned.value {
            Some(value) => Record::new(self.get_key(), RecordKind::Hash, expiry, &value),
            None => Record::new_tombstone(self.get_key()),
        };
        Ok(Some((record, pruned.latest_expired_ms + 1)))
    }

    /// Returns what compaction writes instead of this record, or `None` to keep it unchanged.
    /// Discarded data becomes a tombstone, because it must still shadow older versions.
    pub fn apply_retention(self, retention: Retention) -> Result<Option<Record>, FormatError> {
        match self.get_kind() {
            RecordKind::String | RecordKind::Hash => {
                Ok(self.apply_expiry(retention.now_ms)?.map(|(record, _)| record))
            }
            RecordKind::Request => {
                Ok(RequestRecord::parse(self.get_value())?
                    .apply_retention(self.get_key(), retention))
            }
            RecordKind::Ledger => Ok(LedgerEntry::from_record(self)?
                .and_then(|entry| entry.apply_retention(self.get_key(), retention))),
            RecordKind::Tombstone | RecordKind::Damaged | RecordKind::Edit => Ok(None),
        }
    }

    /// Returns a `Damaged` record whose value is this record, unless this is one already.
    pub fn mark_as_damaged(self) -> Option<Record> {
        (self.get_kind() != RecordKind::Damaged)
            .then(|| Record::new(self.get_key(), RecordKind::Damaged, Expiry::NEVER, self.0))
    }

    /// Returns the versions within a `Damaged` record, newest first. All but the last are edits.
    pub fn list_marked_versions(self) -> impl Iterator<Item = Self> {
        let parse = |bytes| Self::parse(bytes).ok();
        std::iter::successors(parse(self.get_value()), move |(_, rest)| parse(rest))
            .map(|(record, _)| record)
    }

    /// Reverses [`Self::mark_as_damaged`]. An edit whose base is unknown stays marked.
    pub fn remove_damage_mark(self) -> Self {
        let newest = self.list_marked_versions().next();
        newest.filter(|record| record.get_kind() != RecordKind::Edit).unwrap_or(self)
    }

    /// Copies the record into its own allocation.
    pub fn to_record(self) -> Record {
        Record(Bytes::copy_from_slice(self.0))
    }
}

impl fmt::Debug for RecordRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?}({:016x}, {} bytes)",
            self.get_kind(),
            self.get_position(),
            self.0.len()
        )
    }
}

/// The bytes of an encoded record that precede its key and value.
pub struct RecordHeader {
    bytes: [u8; RECORD_HEADER_BYTES + 16],
    length: usize,
}

impl RecordHeader {
    /// # Panics
    /// If `key` is longer than [`MAX_KEY_BYTES`]. Callers enforce the limits.
    #[inline]
    pub fn new(key: Key<'_>, kind: RecordKind, expiry: Expiry, value_length: usize) -> Self {
        let key_length = u16::try_from(key.bytes.len()).expect("the key is within MAX_KEY_BYTES");
        let value_length = u32::try_from(value_length).expect("the value is shorter than 4 GiB");
        let (mut bytes, mut length) = ([0; RECORD_HEADER_BYTES + 16], RECORD_HEADER_BYTES);
        bytes[..8].copy_from_slice(&key.position.to_le_bytes());
        bytes[8] = kind as u8
            | expiry.key_ms.map_or(0, |_| HAS_KEY_EXPIRY)
            | expiry.earliest_field_ms.map_or(0, |_| HAS_FIELD_EXPIRY);
        bytes[9..VALUE_LENGTH_OFFSET].copy_from_slice(&key_length.to_le_bytes());
        bytes[VALUE_LENGTH_OFFSET..length].copy_from_slice(&value_length.to_le_bytes());
        for time_ms in [expiry.key_ms, expiry.earliest_field_ms].into_iter().flatten() {
            bytes[length..length + 8].copy_from_slice(&time_ms.to_le_bytes());
            length += 8;
        }
        Self { bytes, length }
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}

/// A change to a large record that can be made within its buffer.
pub enum RecordPatch {
    Field(Box<HashPatch>),
    /// The new expiry time of a key that already has one.
    KeyExpiry(u64),
}

impl RecordPatch {
    /// Returns the length of `record` after the patch.
    pub fn get_record_length(&self, record: RecordRef<'_>) -> usize {
        match self {
            Self::Field(patch) => record.get_value_offset() + patch.get_new_length(),
            Self::KeyExpiry(_) => record.0.len(),
        }
    }

    /// Changes the record in the first `old_length` bytes of `buffer`, which has room for the result.
    pub fn apply(&self, buffer: &mut [u8], old_length: usize) {
        let record = RecordRef(&buffer[..old_length]);
        match self {
            Self::Field(patch) => {
                let value_offset = record.get_value_offset();
                patch.apply(&mut buffer[value_offset..], old_length - value_offset);
                buffer[VALUE_LENGTH_OFFSET..RECORD_HEADER_BYTES]
                    .copy_from_slice(&(patch.get_new_length() as u32).to_le_bytes());
            }
            Self::KeyExpiry(expiry_ms) => {
                assert!(record.get_expiry_ms().is_some(), "{record:?} has no expiry time");
                buffer[RECORD_HEADER_BYTES..][..8].copy_from_slice(&expiry_ms.to_le_bytes());
            }
        }
    }
}

/// An owned record. It may share its allocation with the segment that it came from.
#[derive(Clone, PartialEq, Eq)]
pub struct Record(Bytes);

impl Record {
    /// # Panics
    /// If `key` is longer than [`MAX_KEY_BYTES`]. Callers enforce the limits.
    pub fn new(key: Key<'_>, kind: RecordKind, expiry: Expiry, value: &[u8]) -> Self {
        let header = RecordHeader::new(key, kind, expiry, value.len());
        Self([header.as_bytes(), key.bytes, value].concat().into())
    }

    pub fn new_tombstone(key: Key<'_>) -> Self {
        Self::new(key, RecordKind::Tombstone, Expiry::NEVER, &[])
    }

    /// Applies `patch`. It copies the record only if the buffer is shared or has the wrong size.
    pub fn apply_patch(self, patch: &RecordPatch) -> Self {
        let (old_length, length) = (self.0.len(), patch.get_record_length(self.view()));
        let required_capacity = length.max(self.0.len());
        let copy_bytes = |bytes: &[u8]| {
            let mut copy = Vec::with_capacity(required_capacity + length / 32);
            copy.extend_from_slice(bytes);
            copy
        };
        let mut bytes = if self.0.is_unique() { self.0.into() } else { copy_bytes(&self.0) };
        if !(required_capacity..=required_capacity + length / 16).contains(&bytes.capacity()) {
            bytes = copy_bytes(&bytes);
        }
        bytes.resize(required_capacity, 0);
        patch.apply(&mut bytes, old_length);
        bytes.truncate(length);
        Self(bytes.into())
    }

    /// Wraps bytes that came from [`Self::as_bytes`]. Accessors panic on any other bytes.
    #[inline]
    pub fn from_encoded(bytes: Bytes) -> Self {
        Self(bytes)
    }

    /// Removes the first record from `bytes` without copying it.
    #[inline]
    pub fn split_from(bytes: &mut Bytes) -> Result<Self, FormatError> {
        let length = RecordRef::parse(bytes)?.0.as_bytes().len();
        Ok(Self(bytes.split_to(length)))
    }

    #[inline]
    pub fn view(&self) -> RecordRef<'_> {
        RecordRef(&self.0)
    }

    #[inline]
    pub fn get_position(&self) -> Position {
        self.view().get_position()
    }

    #[inline]
    pub fn get_key(&self) -> Key<'_> {
        self.view().get_key()
    }

    #[inline]
    pub fn get_kind(&self) -> RecordKind {
        self.view().get_kind()
    }

    #[inline]
    pub fn get_value(&self) -> &[u8] {
        self.view().get_value()
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

impl fmt::Debug for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.view().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[test]
    fn expired_record_becomes_a_tombstone() {
        let key = Key { position: 2, bytes: b"key" };
        let record = Record::new(
            key,
            RecordKind::String,
            Expiry { key_ms: Some(10), ..Expiry::NEVER },
            b"value",
        );
        assert_eq!(record.view().apply_expiry(10), Ok(None));
        assert_eq!(record.view().apply_expiry(50), Ok(Some((Record::new_tombstone(key), 11))));
    }

    proptest! {
        #[test]
        fn record_round_trips(position: u64, key: Vec<u8>, value: Vec<u8>, key_ms: Option<u64>, earliest_field_ms: Option<u64>) {
            let (key, expiry) = (Key { position, bytes: &key }, Expiry { key_ms, earliest_field_ms });
            let record = Record::new(key, RecordKind::Hash, expiry, &value);
            let (parsed, rest) = RecordRef::parse(record.as_bytes()).unwrap();
            prop_assert!(rest.is_empty() && parsed.get_key() == key);
            prop_assert_eq!((parsed.get_kind(), parsed.get_expiry(), parsed.get_value()), (RecordKind::Hash, expiry, &value[..]));
            prop_assert!(RecordRef::parse(&record.as_bytes()[..record.as_bytes().len() - 1]).is_err());
        }
    }
}
