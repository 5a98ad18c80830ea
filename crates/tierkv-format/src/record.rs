//! One version of one key. See `crates/tierkv-format/formats/record.md`.
//!
//! A record from the row index or a transaction may be *paged*: its bytes hold only the header and
//! the key, and a [`PagedValue`] holds the value. A record from a segment never is.

mod patch;

use std::borrow::Cow;
use std::fmt;
use std::sync::Arc;

use bytes::Bytes;

pub use self::patch::RecordPatch;
use crate::error::FormatError;
use crate::hash::pages::prune_pages;
use crate::hash::remove_expired_fields;
use crate::key::{Key, Position};
use crate::ledger::LedgerEntry;
use crate::paged::{PagedValue, run_without_pause};
use crate::request::RequestRecord;

pub const MAX_KEY_BYTES: usize = u16::MAX as usize;
/// The limit of a string, and of an encoded hash or collection.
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
    SortedSet = 0x07,
    Set = 0x27,
    List = 0x47,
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
            0x07 => Ok(Self::SortedSet),
            0x27 => Ok(Self::Set),
            0x47 => Ok(Self::List),
            kind => Err(FormatError::UnknownKind { format: "a record", kind }),
        }
    }

    /// Returns the name that `TYPE` gives to a client's value, or `None` for an internal record.
    #[inline]
    pub fn get_type_name(self) -> Option<&'static str> {
        match self {
            Self::String => Some("string"),
            Self::Hash => Some("hash"),
            Self::SortedSet => Some("zset"),
            Self::Set => Some("set"),
            Self::List => Some("list"),
            Self::Tombstone | Self::Request | Self::Damaged | Self::Ledger | Self::Edit => None,
        }
    }

    /// Returns the kind of collection that `TYPE` calls `name`, in either case.
    pub fn from_collection_name(name: &[u8]) -> Option<Self> {
        [Self::SortedSet, Self::Set, Self::List].into_iter().find(|kind| {
            kind.get_type_name().is_some_and(|own| name.eq_ignore_ascii_case(own.as_bytes()))
        })
    }

    /// Returns whether the record holds a client's value, which SCAN and export list.
    #[inline]
    pub fn is_value(self) -> bool {
        self.get_type_name().is_some()
    }

    #[inline]
    pub fn is_collection(self) -> bool {
        matches!(self, Self::SortedSet | Self::Set | Self::List)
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
    /// No restore undoes an earlier batch.
    pub first_restorable_batch: u64,
}

/// A view of one well-formed record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct RecordRef<'a> {
    bytes: &'a [u8],
    paged_value: Option<&'a Arc<PagedValue>>,
}

#[inline]
fn read_array<const LENGTH: usize>(bytes: &[u8], offset: usize) -> [u8; LENGTH] {
    bytes[offset..offset + LENGTH].try_into().expect("the slice has LENGTH bytes")
}

impl<'a> RecordRef<'a> {
    /// Splits `bytes` into its first record and the remainder.
    #[inline]
    pub fn parse(bytes: &'a [u8]) -> Result<(Self, &'a [u8]), FormatError> {
        let header = Self::from_encoded(
            bytes.get(..RECORD_HEADER_BYTES).ok_or(FormatError::Truncated("record"))?,
        );
        RecordKind::from_flags(header.get_flags())?;
        let length = header.get_value_offset()
            + u32::from_le_bytes(read_array(bytes, VALUE_LENGTH_OFFSET)) as usize;
        let (record, rest) =
            bytes.split_at_checked(length).ok_or(FormatError::Truncated("record"))?;
        Ok((Self::from_encoded(record), rest))
    }

    /// Wraps bytes that came from [`Self::as_bytes`]. Accessors panic on any other bytes.
    #[inline]
    pub fn from_encoded(bytes: &'a [u8]) -> Self {
        Self { bytes, paged_value: None }
    }

    /// Reverses [`Self::into_parts`].
    #[inline]
    pub fn from_parts(bytes: &'a [u8], paged_value: Option<&'a Arc<PagedValue>>) -> Self {
        Self { bytes, paged_value }
    }

    /// The bytes of a paged record are those of a record with an empty value.
    #[inline]
    pub fn into_parts(self) -> (&'a [u8], Option<&'a Arc<PagedValue>>) {
        (self.bytes, self.paged_value)
    }

    #[inline]
    pub fn get_paged_value(self) -> Option<&'a Arc<PagedValue>> {
        self.paged_value
    }

    /// The record must not be paged. [`Self::append_encoded`] takes any record.
    #[inline]
    pub fn as_bytes(self) -> &'a [u8] {
        debug_assert!(self.paged_value.is_none(), "the record is paged");
        self.bytes
    }

    /// Appends the stored form of the record.
    pub fn append_encoded(self, output: &mut Vec<u8>) {
        run_without_pause(self.append_encoded_in_steps(output, |_| std::future::ready(())));
    }

    /// Like [`Self::append_encoded`], but awaits `pause` with the byte count of each page.
    pub async fn append_encoded_in_steps<F: Future<Output = ()>>(
        self,
        output: &mut Vec<u8>,
        pause: fn(usize) -> F,
    ) {
        let start = output.len();
        output.reserve(self.get_length());
        output.extend_from_slice(self.bytes);
        if let Some(value) = self.paged_value {
            output[start..][VALUE_LENGTH_OFFSET..RECORD_HEADER_BYTES]
                .copy_from_slice(&(value.get_encoded_length() as u32).to_le_bytes());
            value.append_encoded(output, pause).await;
        }
    }

    /// Returns the length of the stored form of the record.
    #[inline]
    pub fn get_length(self) -> usize {
        self.bytes.len() + self.paged_value.map_or(0, |value| value.get_encoded_length())
    }

    #[inline]
    pub fn get_value_length(self) -> usize {
        self.get_length() - self.get_value_offset()
    }

    #[inline]
    fn get_flags(self) -> u8 {
        self.bytes[8]
    }

    #[inline]
    fn get_key_offset(self) -> usize {
        RECORD_HEADER_BYTES
            + 8 * (self.get_flags() & (HAS_KEY_EXPIRY | HAS_FIELD_EXPIRY)).count_ones() as usize
    }

    #[inline]
    fn get_value_offset(self) -> usize {
        self.get_key_offset() + usize::from(u16::from_le_bytes(read_array(self.bytes, 9)))
    }

    #[inline]
    pub fn get_position(self) -> Position {
        u64::from_le_bytes(read_array(self.bytes, 0))
    }

    #[inline]
    pub fn get_key(self) -> Key<'a> {
        Key {
            position: self.get_position(),
            bytes: &self.bytes[self.get_key_offset()..self.get_value_offset()],
        }
    }

    #[inline]
    pub fn get_kind(self) -> RecordKind {
        RecordKind::from_flags(self.get_flags()).expect("the record is well-formed")
    }

    /// The record must not be paged. [`Self::encode_value`] takes any record.
    #[inline]
    pub fn get_value(self) -> &'a [u8] {
        &self.as_bytes()[self.get_value_offset()..]
    }

    /// Returns the stored form of the value.
    pub fn encode_value(self) -> Cow<'a, [u8]> {
        self.paged_value.map_or_else(|| self.get_value().into(), |value| value.encode().into())
    }

    #[inline]
    pub fn get_expiry(self) -> Expiry {
        let flags = self.get_flags();
        let read_time = |offset| u64::from_le_bytes(read_array(self.bytes, offset));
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
        match self.paged_value.map(|value| prune_pages(value, now_ms)).transpose()?.flatten() {
            None => {}
            Some((None, expired_ms)) => {
                return Ok(Some((Record::new_tombstone(self.get_key()), expired_ms + 1)));
            }
            Some((Some(value), expired_ms)) => {
                let expiry = Expiry { key_ms, earliest_field_ms: value.get_earliest_field_ms() };
                let record = Record::new_paged(self.get_key(), expiry, value.into());
                return Ok(Some((record, expired_ms + 1)));
            }
        }
        let pruned = remove_expired_fields(&self.encode_value(), now_ms)?;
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
            RecordKind::String
            | RecordKind::Hash
            | RecordKind::SortedSet
            | RecordKind::Set
            | RecordKind::List => {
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
        (self.get_kind() != RecordKind::Damaged).then(|| {
            Record::new(self.get_key(), RecordKind::Damaged, Expiry::NEVER, self.as_bytes())
        })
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

    /// Copies the record into its own allocation. It shares a paged value.
    pub fn to_record(self) -> Record {
        Record::from_parts(Bytes::copy_from_slice(self.bytes), self.paged_value.cloned())
    }

    /// Returns a record of `key` with the same value. It shares a paged value.
    pub fn copy_value(self, key: Key<'_>, expiry: Expiry) -> Record {
        match self.paged_value {
            Some(value) => Record::new_paged(key, expiry, value.clone()),
            None => Record::new(key, self.get_kind(), expiry, self.get_value()),
        }
    }
}

impl fmt::Debug for RecordRef<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:?}({:016x}, {} bytes)",
            self.get_kind(),
            self.get_position(),
            self.get_length()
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

/// An owned record. It may share its allocation with the segment that it came from.
#[derive(Clone, PartialEq, Eq)]
pub struct Record {
    bytes: Bytes,
    paged_value: Option<Arc<PagedValue>>,
}

impl Record {
    /// # Panics
    /// If `key` is longer than [`MAX_KEY_BYTES`]. Callers enforce the limits.
    pub fn new(key: Key<'_>, kind: RecordKind, expiry: Expiry, value: &[u8]) -> Self {
        let header = RecordHeader::new(key, kind, expiry, value.len());
        Self::from_encoded([header.as_bytes(), key.bytes, value].concat().into())
    }

    pub fn new_paged(key: Key<'_>, expiry: Expiry, value: Arc<PagedValue>) -> Self {
        Self::from_parts(Self::new(key, value.get_kind(), expiry, &[]).bytes, Some(value))
    }

    pub fn new_tombstone(key: Key<'_>) -> Self {
        Self::new(key, RecordKind::Tombstone, Expiry::NEVER, &[])
    }

    /// Returns the stored form of the record.
    pub fn into_encoded(self) -> Self {
        if self.paged_value.is_none() {
            return self;
        }
        let mut bytes = Vec::new();
        self.view().append_encoded(&mut bytes);
        Self::from_encoded(bytes.into())
    }

    /// Takes the results of [`RecordRef::into_parts`].
    #[inline]
    pub fn from_parts(bytes: Bytes, paged_value: Option<Arc<PagedValue>>) -> Self {
        Self { bytes, paged_value }
    }

    /// Wraps bytes that came from [`Self::as_bytes`]. Accessors panic on any other bytes.
    #[inline]
    pub fn from_encoded(bytes: Bytes) -> Self {
        Self { bytes, paged_value: None }
    }

    /// Removes the first record from `bytes` without copying it.
    #[inline]
    pub fn split_from(bytes: &mut Bytes) -> Result<Self, FormatError> {
        let length = RecordRef::parse(bytes)?.0.as_bytes().len();
        Ok(Self::from_encoded(bytes.split_to(length)))
    }

    #[inline]
    pub fn view(&self) -> RecordRef<'_> {
        RecordRef::from_parts(&self.bytes, self.paged_value.as_ref())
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
        self.view().as_bytes()
    }

    #[inline]
    pub fn get_length(&self) -> usize {
        self.view().get_length()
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
