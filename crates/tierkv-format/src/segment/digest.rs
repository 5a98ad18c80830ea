//! The sets of positions that limit damage to the keys of the damaged object.

use bytes::Bytes;

use super::filter::Filter;
use super::paged_filter::FilterCopy;
use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::key::Position;

const FILTER_OBJECT: Envelope = Envelope { name: "damage filter", magic: *b"TKVF", version: 1 };

#[inline]
fn hash_position(position: Position) -> u32 {
    (position ^ position >> 32) as u32
}

/// A 32-bit hash of each position of a log segment. It costs a commit far less time than a
/// [`Filter`], and with billions of other keys it still matches fewer of them than it holds.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct PositionDigest {
    #[prost(fixed32, repeated, tag = "1")]
    hashes: Vec<u32>,
}

impl PositionDigest {
    pub fn new(positions: impl Iterator<Item = Position>) -> Self {
        Self { hashes: positions.map(hash_position).collect() }
    }

    pub fn get_byte_count(&self) -> usize {
        size_of_val(&self.hashes[..])
    }
}

/// The positions that a damaged object may have held, with no false negatives.
#[derive(Clone, PartialEq)]
pub struct DamageFilter {
    /// Beside another field it passes every position, for readers that know only this one.
    filter: Filter,
    sorted_digest: Option<PositionDigest>,
    pages: Option<FilterCopy>,
}

#[derive(prost::Message)]
struct StoredDamageFilter {
    #[prost(bytes = "bytes", tag = "1")]
    filter: Bytes,
    #[prost(message, optional, tag = "2")]
    sorted_digest: Option<PositionDigest>,
    #[prost(message, optional, tag = "3")]
    pages: Option<FilterCopy>,
}

impl From<Filter> for DamageFilter {
    fn from(filter: Filter) -> Self {
        Self { filter, sorted_digest: None, pages: None }
    }
}

fn create_passing_filter() -> DamageFilter {
    let mut encoded = Vec::new();
    Filter::encode(&mut encoded, &[], 0);
    Filter::decode(&mut encoded.into()).expect("the filter was just encoded").into()
}

impl From<PositionDigest> for DamageFilter {
    fn from(mut digest: PositionDigest) -> Self {
        digest.hashes.sort_unstable();
        Self { sorted_digest: Some(digest), ..create_passing_filter() }
    }
}

impl From<FilterCopy> for DamageFilter {
    fn from(pages: FilterCopy) -> Self {
        Self { pages: Some(pages), ..create_passing_filter() }
    }
}

impl DamageFilter {
    /// Encodes the filter as an object of its own, which outlives a damaged segment.
    pub fn to_bytes(&self) -> Bytes {
        let (filter, sorted_digest) = (self.filter.get_encoded(), self.sorted_digest.clone());
        FILTER_OBJECT.encode(&StoredDamageFilter {
            filter,
            sorted_digest,
            pages: self.pages.clone(),
        })
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        let StoredDamageFilter { mut filter, sorted_digest, pages } =
            FILTER_OBJECT.decode(bytes)?;
        if sorted_digest.as_ref().is_some_and(|digest| !digest.hashes.is_sorted()) {
            return Err(FormatError::Malformed(FILTER_OBJECT.name));
        }
        Ok(Self { filter: Filter::decode(&mut filter)?, sorted_digest, pages })
    }

    pub fn may_contain(&self, position: Position) -> bool {
        let has_hash =
            |digest: &PositionDigest| digest.hashes.binary_search(&hash_position(position)).is_ok();
        self.filter.may_contain(position)
            && self.sorted_digest.as_ref().is_none_or(has_hash)
            && self.pages.as_ref().is_none_or(|pages| pages.may_contain(position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::key::KeyHasher;

    #[test]
    fn digest_matches_its_own_positions_and_passes_all_for_an_earlier_release() {
        let get_position = |index: u32| KeyHasher::new(1).hash_key(&index.to_le_bytes()).position;
        let bytes = DamageFilter::from(PositionDigest::new((0..100).map(get_position))).to_bytes();
        let filter = DamageFilter::from_bytes(&bytes).unwrap();
        assert!((0..200_000).filter(|index| filter.may_contain(get_position(*index))).eq(0..100));

        let earlier_filter = Filter::decode(&mut FILTER_OBJECT.decode(&bytes).unwrap()).unwrap();
        assert!((0..1000).all(|index| earlier_filter.may_contain(get_position(index))));
    }
}
