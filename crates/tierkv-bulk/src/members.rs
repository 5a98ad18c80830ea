//! Encoding the members of a sorted set, set or list that a file or a server supplies.

use tierkv_format::RecordKind;
use tierkv_format::collection::{CollectionView, Entry, encode_collection};
use tierkv_format::paged::ValueUpdate;
use tierkv_format::record::MAX_VALUE_BYTES;

#[derive(Debug, thiserror::Error)]
pub enum MembersError {
    #[error("the collection exceeds {MAX_VALUE_BYTES} bytes")]
    TooLarge,
    #[error("the collection has no members")]
    Empty,
    #[error("a member is null or repeated, or its score is null or NaN")]
    InvalidMember,
    #[error("the type is unknown, or does not match the columns value, fields and members")]
    WrongType,
}

/// Returns 0 unless `value` is a collection.
pub fn count_members(kind: RecordKind, value: &[u8]) -> usize {
    let view = kind.is_collection().then(|| CollectionView::parse(kind, value).ok()).flatten();
    view.map_or(0, |view| view.get_member_count())
}

pub fn encode_members(
    kind: RecordKind,
    seed: u32,
    entries: Vec<Entry<'_>>,
) -> Result<Vec<u8>, MembersError> {
    match encode_collection(kind, seed, entries) {
        ValueUpdate::Encoded { bytes, .. } => {
            (CollectionView::parse(kind, &bytes).and_then(|view| view.validate_import()))
                .map_err(|_| MembersError::InvalidMember)?;
            Ok(bytes)
        }
        ValueUpdate::Removed => Err(MembersError::Empty),
        _ => Err(MembersError::TooLarge),
    }
}
