//! The ledger entries that tell a restore why data of a snapshot is gone (K7). Data without such an
//! entry or a deletion was overwritten.

use crate::key::Key;
use crate::ledger::{Deletion, EntryKey, LedgerKey, TTL_CLASS_BOUNDS_MS};

/// The lower tags are those of [`Deletion`] and of the erase index.
const FIRST_TAG: u8 = 8;

/// What an entry says about a key, or about one of its fields or members.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum RestoreEntry {
    /// Accompanies every entry of a field or member, so that other rows need no lookup per element.
    AnyElement,
    /// A trim removed the member. For a key, it removed too many members to list them.
    Trim,
    /// Data was moved from this key to another.
    MoveSource,
    MoveDestination,
    /// The expiry time was brought forward, to a TTL in this class of [`TTL_CLASS_BOUNDS_MS`].
    ShorterTtl(usize),
}

impl RestoreEntry {
    fn get_tag(self) -> u8 {
        FIRST_TAG
            + match self {
                Self::AnyElement => 0,
                Self::Trim => 1,
                Self::MoveSource => 2,
                Self::MoveDestination => 3,
                Self::ShorterTtl(ttl_class) => 4 + ttl_class as u8,
            }
    }

    /// Returns whether `entry_key`, the key of a ledger record, is that of such an entry which no import needs (L12).
    pub fn is_only_for_snapshots(entry_key: Key<'_>) -> bool {
        let tags = FIRST_TAG..Self::ShorterTtl(TTL_CLASS_BOUNDS_MS.len()).get_tag();
        entry_key
            .bytes
            .last()
            .is_some_and(|tag| tags.contains(tag) && *tag != Self::MoveDestination.get_tag())
    }

    /// `deletion_key` is the result of [`LedgerKey::compute_deletion_key`], whose position the entry shares.
    pub fn get_entry_key(self, deletion_key: EntryKey) -> EntryKey {
        deletion_key.with_tag(self.get_tag())
    }
}

impl LedgerKey {
    /// Returns the entry key for the deletion of `element`, or else of `key`.
    pub fn compute_deletion_key(&self, key: Key<'_>, element: Option<&[u8]>) -> EntryKey {
        self.compute_entry_key(key, element.map_or(Deletion::Key, Deletion::Field))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ledger::LedgerEntry;
    use crate::{KeyHasher, Retention};

    #[test]
    fn entry_is_discarded_once_no_snapshot_precedes_it_and_a_deletion_is_not() {
        let key = KeyHasher::new(1).hash_key(b"key");
        let deletion_key = LedgerKey::from_secret(b"secret").compute_deletion_key(key, None);
        let entry = LedgerEntry { batch: 5, ..LedgerEntry::default() };
        let is_obsolete = |entry_key: EntryKey, first_restorable_batch| {
            let retention = Retention { first_restorable_batch, ..Retention::default() };
            entry.is_obsolete(entry_key.view(), retention)
        };
        for kind in [RestoreEntry::AnyElement, RestoreEntry::ShorterTtl(2)] {
            let entry_key = kind.get_entry_key(deletion_key);
            assert_eq!([is_obsolete(entry_key, 5), is_obsolete(entry_key, 6)], [false, true]);
        }
        assert!(!is_obsolete(deletion_key, 6));
        assert!(!is_obsolete(RestoreEntry::MoveDestination.get_entry_key(deletion_key), 6));
    }
}
