//! Checks and filters a collection that another program has encoded.

use super::{CollectionView, Entry, encode_collection, hash_member};
use crate::error::FormatError;
use crate::paged::ValueUpdate;
use crate::record::RecordKind;

impl CollectionView<'_> {
    /// Like [`Self::validate`], and also refuses a member of a sorted set that has two scores.
    pub fn validate_import(&self) -> Result<(), FormatError> {
        self.validate()?;
        if self.get_kind() != RecordKind::SortedSet {
            return Ok(());
        }
        let (is_indexed, mut repeated_hashes) = (self.layout.has_member_index(), Vec::new());
        if is_indexed {
            let mut previous_hash = None;
            for entry in self.iter_member_index(0)? {
                let hash = entry?.key;
                repeated_hashes
                    .extend(previous_hash.replace(hash).filter(|previous| *previous == hash));
            }
        }
        let mut candidates = Vec::new();
        for entry in self.iter() {
            let member = entry?.bytes;
            if !is_indexed
                || repeated_hashes.binary_search(&hash_member(member, self.layout.seed)).is_ok()
            {
                candidates.push(member);
            }
        }
        candidates.sort_unstable();
        match candidates.windows(2).any(|pair| pair[0] == pair[1]) {
            true => Err(FormatError::Malformed("repeated member")),
            false => Ok(()),
        }
    }

    /// Encodes `entries` with the kind and the seed of this collection.
    pub fn replace_members(&self, entries: Vec<Entry<'_>>) -> ValueUpdate {
        encode_collection(self.get_kind(), self.layout.seed, entries)
    }
}
