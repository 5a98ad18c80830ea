//! Sorted sets, sets and lists. See `crates/tierkv-format/formats/collection.md`.
//!
//! Each is a sequence of [`Entry`], whose `bytes` are the member. The `key` is the [`encode_score`]
//! of a sorted set's member, the hash of a set's member, and 0 in a list. Parsing takes constant time,
//! so each accessor checks the entry that it reads. No read allocates.

mod change;
mod editor;
mod encoder;
mod imported;
mod layout;
mod sequence;
#[cfg(test)]
mod tests;

use std::ops::Range;

use either::Either;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::change::{apply_to_pages, has_only_insertions};
pub use self::editor::CollectionEditor;
pub use self::encoder::encode_collection;
pub(crate) use self::encoder::{ColumnWriter, append_encoded};
pub(crate) use self::layout::Layout;
pub use self::sequence::Entries;
use self::sequence::{Columns, Sequence};
use crate::error::FormatError;
use crate::key::Position;
pub use crate::paged::Entry;
use crate::paged::{IndexEntry, MemberIndex, PageTree, PagedValue};
use crate::record::{RecordKind, RecordRef};

const MALFORMED_INDEX: FormatError = FormatError::Malformed("member index");
const SIGN_BIT: u64 = 1 << 63;
/// The bits of a sorted set's cursor that identify its seed.
const CURSOR_TAG_MASK: u64 = (1 << 20) - 1;

/// Returns an integer with the order of `score`, which is not NaN. It does not distinguish -0 from 0.
#[inline]
pub fn encode_score(score: f64) -> u64 {
    let bits = (score + 0.0).to_bits();
    if bits & SIGN_BIT == 0 { bits | SIGN_BIT } else { !bits }
}

#[inline]
pub fn decode_score(key: u64) -> f64 {
    f64::from_bits(if key & SIGN_BIT == 0 { !key } else { key & !SIGN_BIT })
}

/// Returns the seed of a sorted set that a command creates at `position`, which depends on the
/// cluster's random `hash_seed`.
#[inline]
pub fn derive_member_seed(position: Position) -> u32 {
    (position >> 1) as u32
}

#[inline]
fn hash_member(member: &[u8], seed: u32) -> u64 {
    xxh3_64_with_seed(member, seed.into()) & u64::from(u32::MAX)
}

fn sort_index_entries<'a>(entries: impl Iterator<Item = Entry<'a>>, seed: u32) -> Vec<IndexEntry> {
    let mut index = Vec::from_iter(entries.map(|entry| entry.to_index_entry(seed)));
    index.sort_unstable_by_key(|entry| (entry.hash, u64::from_be_bytes(entry.score)));
    index
}

impl<'a> Entry<'a> {
    /// Returns the entry of `member` in a collection of `kind`. Only a sorted set uses `score`.
    #[inline]
    pub fn new(kind: RecordKind, member: &'a [u8], score: f64) -> Self {
        let key = match kind {
            RecordKind::SortedSet => encode_score(score),
            RecordKind::Set => hash_member(member, 0),
            _ => 0,
        };
        Self { key, bytes: member }
    }

    /// Returns the score of an entry of a sorted set.
    #[inline]
    pub fn get_score(self) -> f64 {
        decode_score(self.key)
    }

    /// Returns the entry of the member index for this entry of a sorted set.
    #[inline]
    fn to_index_entry(self, seed: u32) -> IndexEntry {
        IndexEntry { hash: hash_member(self.bytes, seed) as u32, score: self.key.to_be_bytes() }
    }

    /// Returns the encoded score in an entry of a member index.
    fn get_indexed_key(self) -> Result<u64, FormatError> {
        self.bytes.try_into().map(u64::from_be_bytes).map_err(|_| MALFORMED_INDEX)
    }
}

#[derive(Clone, Copy)]
enum Source<'a> {
    /// The bytes after the header.
    Encoded(&'a [u8]),
    Paged(&'a PagedValue),
}

/// A view of an encoded or paged collection.
#[derive(Clone, Copy)]
pub struct CollectionView<'a> {
    layout: Layout,
    source: Source<'a>,
}

impl<'a> CollectionView<'a> {
    /// Returns the view of an absent key. A sorted set that is created from it hashes its members
    /// with `seed`, which the authors of members should not be able to predict.
    #[inline]
    pub fn new_empty(kind: RecordKind, seed: u32) -> Self {
        let layout = Layout { kind, member_count: 0, member_bytes: 0, seed };
        Self { layout, source: Source::Encoded(&[]) }
    }

    /// `kind` satisfies [`RecordKind::is_collection`].
    #[inline]
    pub fn parse(kind: RecordKind, bytes: &'a [u8]) -> Result<Self, FormatError> {
        let layout = Layout::decode(kind, bytes)?;
        Ok(Self { layout, source: Source::Encoded(&bytes[layout.get_header_bytes()..]) })
    }

    /// The kind of `record` satisfies [`RecordKind::is_collection`].
    #[inline]
    pub fn from_record(record: RecordRef<'a>) -> Result<Self, FormatError> {
        match record.get_paged_value() {
            Some(value) => {
                Ok(Self { layout: Layout::from_paged(value), source: Source::Paged(value) })
            }
            None => Self::parse(record.get_kind(), record.get_value()),
        }
    }

    #[inline]
    pub fn get_kind(&self) -> RecordKind {
        self.layout.kind
    }

    #[inline]
    pub fn get_member_count(&self) -> usize {
        self.layout.member_count
    }

    #[inline]
    fn get_members(&self) -> Sequence<'a> {
        match self.source {
            Source::Encoded(body) => Sequence::Encoded(self.layout.select_members(body)),
            Source::Paged(value) => Sequence::Paged(value.entries.create_cursor()),
        }
    }

    /// Iterates over the index entries whose hash is at least `hash`. Requires [`Layout::has_member_index`].
    #[inline]
    fn iter_member_index(
        &self,
        hash: u64,
    ) -> Result<impl Iterator<Item = Result<Entry<'a>, FormatError>> + use<'a>, FormatError> {
        Ok(match self.source {
            Source::Encoded(body) => Either::Left(
                Sequence::Encoded(self.layout.select_member_index(body)).iter_from_key(hash)?,
            ),
            Source::Paged(value) => {
                let index = value.member_index.as_ref().ok_or(MALFORMED_INDEX)?;
                let runs = u32::try_from(hash).into_iter().flat_map(|hash| index.list_runs(hash));
                Either::Right(runs.flatten().map(|entry| Ok(entry.view())))
            }
        })
    }

    /// Iterates over a sorted set by score, over a set by hash, and over a list from its head.
    #[inline]
    pub fn iter(&self) -> Entries<'a> {
        self.iter_range(0..self.get_member_count())
    }

    /// Iterates over those of `indexes` that exist.
    #[inline]
    pub fn iter_range(&self, indexes: Range<usize>) -> Entries<'a> {
        Entries::new(self.get_members(), indexes.start..indexes.end.min(self.get_member_count()))
    }

    #[inline]
    pub fn get_entry(&self, index: usize) -> Result<Option<Entry<'a>>, FormatError> {
        self.iter_range(index..usize::MAX).next().transpose()
    }

    /// Returns the number of entries of a sorted set or set whose key is below `key`.
    #[inline]
    pub fn count_lower_keys(&self, key: u64) -> Result<usize, FormatError> {
        self.get_members().seek(key, |_| false)
    }

    /// Returns the index of `entry` in a sorted set or set.
    #[inline]
    pub fn find_entry(&self, entry: Entry<'_>) -> Result<Option<usize>, FormatError> {
        Ok(self.get_members().search_entry(entry)?.ok())
    }

    /// Returns the score of `member` in a sorted set. Each member of a set has the score 1.
    pub fn find_score(&self, member: &[u8]) -> Result<Option<f64>, FormatError> {
        if self.get_kind() == RecordKind::Set {
            return Ok(self.find_entry(Entry::new(RecordKind::Set, member, 0.0))?.map(|_| 1.0));
        } else if !self.layout.has_member_index() {
            return Ok(self.get_members().find_key(member)?.map(decode_score));
        }
        let hash = hash_member(member, self.layout.seed);
        let find_member = |key| self.find_entry(Entry { key, bytes: member });
        if let Source::Paged(PagedValue { member_index: Some(index), .. }) = self.source {
            for key in index.find_entries(hash as u32).map(|each| u64::from_be_bytes(each.score)) {
                if find_member(key)?.is_some() {
                    return Ok(Some(decode_score(key)));
                }
            }
            return Ok(None);
        }
        for candidate in self.iter_member_index(hash)? {
            let Some(candidate) = Some(candidate?).filter(|entry| entry.key == hash) else { break };
            let key = candidate.get_indexed_key()?;
            if find_member(key)?.is_some() {
                return Ok(Some(decode_score(key)));
            }
        }
        Ok(None)
    }

    /// Returns a page of about `count` entries of a sorted set or set, and the next cursor, which is
    /// 0 after the last page.
    ///
    /// A cursor is a member hash, so a member that exists during a whole iteration is returned
    /// whatever else changes. A small collection is always a single page. The hashes of a sorted set
    /// depend on its seed, so a cursor with the tag of another seed gets all members as the last page.
    pub fn scan(&self, cursor: u64, count: usize) -> Result<(Vec<Entry<'a>>, u64), FormatError> {
        let is_indexed = self.layout.has_member_index();
        // A page covers all hashes that differ only in the bits of the tag. The tag is never 0.
        let tag_mask = if is_indexed { CURSOR_TAG_MASK } else { 0 };
        let tag = u64::from(self.layout.seed) % CURSOR_TAG_MASK + 1;
        let has_other_seed = is_indexed && cursor > 0 && cursor & tag_mask != tag;
        if has_other_seed || self.get_member_count() <= layout::MAX_UNINDEXED_COUNT {
            return Ok((self.iter().collect::<Result<_, _>>()?, 0));
        }
        let first_hash =
            if is_indexed && cursor > 0 { (cursor | tag_mask).saturating_add(1) } else { cursor };
        let entries = match is_indexed {
            true => Either::Left(self.iter_member_index(first_hash)?),
            false => Either::Right(self.get_members().iter_from_key(cursor)?),
        };
        let (mut page, mut next_hash) = (Vec::<Entry<'a>>::new(), 0);
        let (mut keys, mut visited_count) = (std::collections::BTreeMap::new(), 0);
        for entry in entries {
            let entry = entry?;
            // The index gives only scores, so a page visits all members that have one of them. If
            // those are many, it returns a fixed share of them, which keeps an iteration linear.
            if page.len() >= count.max(visited_count / 16)
                && page.last().is_some_and(|last| last.key | tag_mask < entry.key)
            {
                next_hash = entry.key & !tag_mask;
                break;
            }
            page.push(entry);
            if is_indexed
                && let key = entry.get_indexed_key()?
                && !keys.contains_key(&key)
            {
                let end = self.count_lower_keys(key.saturating_add(1))?;
                let indexes = self.count_lower_keys(key)?..end;
                visited_count += indexes.len();
                keys.insert(key, indexes);
            }
        }
        if is_indexed {
            let hashes = first_hash..=next_hash.wrapping_sub(1);
            page.clear();
            for entry in keys.into_values().flat_map(|indexes| self.iter_range(indexes)) {
                let entry = entry?;
                if hashes.contains(&hash_member(entry.bytes, self.layout.seed)) {
                    page.push(entry);
                }
            }
        }
        // Release 0.3.0 takes a cursor as the first hash of its page, so it must not exceed `next_hash`.
        let has_tag = is_indexed && next_hash > 0;
        Ok((page, if has_tag { (next_hash - 1) & !tag_mask | tag } else { next_hash }))
    }

    /// Checks every entry, their order and the member index, in linear time.
    pub fn validate(&self) -> Result<(), FormatError> {
        let Layout { kind, seed, .. } = self.layout;
        // The sum of these digests does not depend on the order of the entries.
        let digest = |hash: u64, key: u64| xxh3_64_with_seed(&key.to_le_bytes(), hash);
        let (mut previous, mut sum) = (None, 0_u64);
        for entry in self.iter() {
            let entry = entry?;
            if kind != RecordKind::List && previous.replace(entry) >= Some(entry) {
                return Err(FormatError::Malformed("order of members"));
            } else if entry.key != Entry::new(kind, entry.bytes, entry.get_score()).key
                || (kind == RecordKind::SortedSet && entry.get_score().is_nan())
            {
                return Err(FormatError::Malformed("score or hash of a member"));
            } else if self.layout.has_member_index() {
                sum = sum.wrapping_add(digest(hash_member(entry.bytes, seed), entry.key));
            }
        }
        if self.layout.has_member_index() {
            previous = None;
            for entry in self.iter_member_index(0)? {
                let entry = entry?;
                sum = sum.wrapping_sub(digest(entry.key, entry.get_indexed_key()?));
                if previous.replace(entry) > Some(entry) {
                    return Err(MALFORMED_INDEX);
                }
            }
        }
        if sum == 0 { Ok(()) } else { Err(MALFORMED_INDEX) }
    }

    /// Shares the pages of a paged collection, and checks and copies an encoded one.
    pub(crate) fn to_paged(self) -> Result<PagedValue, FormatError> {
        if let Source::Paged(value) = self.source {
            return Ok(value.clone());
        }
        self.validate()?;
        let Layout { kind, seed, member_count, .. } = self.layout;
        let mut value = PagedValue::new(kind, PageTree::try_from_entries(self.iter())?);
        value.seed = seed;
        if let (true, Source::Encoded(body)) = (self.layout.has_member_index(), self.source) {
            let Columns { keys, bytes, .. } = self.layout.select_member_index(body);
            let entries = (keys.as_chunks().0.iter().zip(bytes.as_chunks().0))
                .map(|(hash, score)| IndexEntry { hash: u32::from_le_bytes(*hash), score: *score });
            value.member_index = Some(MemberIndex::from_sorted_entries(entries, member_count));
        } else if kind == RecordKind::SortedSet {
            let entries = sort_index_entries(self.iter().flatten(), seed).into_iter();
            value.member_index = Some(MemberIndex::from_sorted_entries(entries, member_count));
        }
        Ok(value)
    }
}
