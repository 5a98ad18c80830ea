//! Decides what a restore writes for one key (K6 to K8).

use std::collections::{BTreeMap, BTreeSet};

use tierkv_format::element::{Element, list_elements, replace_elements};
use tierkv_format::{Expiry, FormatError, Key, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

use super::KeyOutcome;
use super::history::KeyHistory;

pub(super) struct RowVersions<'a> {
    pub key: Key<'a>,
    /// The version that was live at the snapshot. It may have expired since.
    pub old: Option<RecordRef<'a>>,
    /// The live version below the ingest.
    pub current: Option<RecordRef<'a>>,
    pub history: &'a KeyHistory,
    pub now_ms: u64,
    /// Also restores absent keys, and undoes shorter TTLs.
    pub includes_absent: bool,
}

#[derive(Default)]
pub(super) struct RowChange {
    /// `None` leaves the key as it is.
    pub record: Option<Record>,
    /// The reasons why the result differs from the snapshot.
    pub outcomes: BTreeSet<KeyOutcome>,
}

impl RowChange {
    pub fn leave_key(outcome: KeyOutcome) -> Self {
        Self { record: None, outcomes: [outcome].into() }
    }
}

/// A string counts as one element without a name.
fn list_data(record: RecordRef<'_>) -> Result<Vec<Element<'_>>, FormatError> {
    match record.get_kind() {
        RecordKind::String => Ok(vec![Element { value: record.get_value(), ..Element::default() }]),
        _ => list_elements(record),
    }
}

fn is_same_data(kind: RecordKind, left: &[Element<'_>], right: &[Element<'_>]) -> bool {
    left.len() == right.len()
        && (left == right
            || (kind != RecordKind::List
                && BTreeSet::from_iter(left) == BTreeSet::from_iter(right)))
}

/// Returns whether `selected` has a value that `current` lacks, or has less often.
fn adds_data(selected: &[Element<'_>], current: &[Element<'_>]) -> bool {
    let mut counts = BTreeMap::<_, isize>::new();
    for (elements, increment) in [(selected, 1), (current, -1)] {
        for element in elements {
            *counts.entry(Element { expiry_ms: None, ..*element }).or_default() += increment;
        }
    }
    counts.into_values().any(|count| count > 0)
}

impl<'a> RowVersions<'a> {
    fn has_elapsed(&self, expiry_ms: Option<u64>) -> bool {
        expiry_ms.is_some_and(|expiry_ms| expiry_ms < self.now_ms)
    }

    pub fn plan_change(&self) -> Result<RowChange, FormatError> {
        let removal = RowChange {
            record: self.current.map(|_| Record::new_tombstone(self.key)),
            ..RowChange::default()
        };
        let Some(old) = self.old else { return Ok(removal) };
        let old_data = list_data(old)?;
        let current = self.current.filter(|current| current.get_kind() == old.get_kind());
        let current_data = current.map_or(Ok(Vec::new()), list_data)?;
        let is_current = |key_ms, elements: &[Element<'_>]| {
            current.is_some_and(|current| current.get_expiry_ms() == key_ms)
                && is_same_data(old.get_kind(), elements, &current_data)
        };
        if self.has_elapsed(old.get_expiry_ms()) {
            return Ok(match self.current {
                Some(_) if is_bug_planted("restore_removes_renewed_key") => removal,
                Some(_) if self.history.is_deleted => RowChange::leave_key(KeyOutcome::Rewritten),
                // The key may have been renewed in time, or written again after its expiry.
                Some(_) => RowChange::leave_key(KeyOutcome::Renewed),
                None => RowChange::default(),
            });
        } else if is_current(old.get_expiry_ms(), &old_data) {
            return Ok(RowChange::default());
        } else if self.history.is_deleted {
            let outcome = self.current.map_or(KeyOutcome::Deleted, |_| KeyOutcome::Rewritten);
            return Ok(RowChange::leave_key(outcome));
        }

        let mut change = RowChange::default();
        let is_shortened_list = old.get_kind() == RecordKind::List
            && (self.history.has_element_entry || self.history.has_unlisted_trim)
            && !is_bug_planted("restore_matches_list_by_value");
        // An entry names a value, which identifies no element of a list.
        let selected = if !is_shortened_list {
            self.select_elements(&old_data, &current_data, &mut change)
        } else if self.is_explained_by_removals(&old_data, &current_data) {
            change.outcomes.extend((current_data != old_data).then_some(KeyOutcome::Deleted));
            current_data.clone()
        } else if self.history.has_unlisted_trim {
            return Ok(RowChange::leave_key(KeyOutcome::Trimmed));
        } else {
            return Ok(RowChange::leave_key(KeyOutcome::Ambiguous));
        };
        if selected.is_empty() {
            return Ok(RowChange { record: removal.record, ..change });
        }
        let current_ms = self.current.and_then(RecordRef::get_expiry_ms);
        let key_ms = self.select_expiry(old.get_expiry_ms(), current_ms, &mut change);
        let may_have_expired = self.history.may_have_expired && !self.includes_absent;
        if (may_have_expired || self.history.has_unlisted_trim)
            && adds_data(&selected, &current_data)
            && !is_bug_planted("restore_adds_absent_key")
        {
            let outcome = if may_have_expired { KeyOutcome::Absent } else { KeyOutcome::Trimmed };
            return Ok(RowChange::leave_key(outcome));
        } else if is_current(key_ms, &selected) {
            return Ok(change);
        }
        change.record = match old.get_kind() {
            RecordKind::String => {
                Some(old.copy_value(self.key, Expiry { key_ms, ..Expiry::NEVER }))
            }
            _ => replace_elements(old, &selected, key_ms)?,
        };
        Ok(if change.record.is_some() {
            change
        } else {
            RowChange::leave_key(KeyOutcome::Oversized)
        })
    }

    /// The current TTL can elapse before the commit, and a later one would then revive the data.
    fn select_expiry(
        &self,
        old_ms: Option<u64>,
        current_ms: Option<u64>,
        change: &mut RowChange,
    ) -> Option<u64> {
        let keeps_old = self.includes_absent || is_bug_planted("restore_postpones_expiry");
        let expiry_ms = old_ms.into_iter().chain(current_ms.filter(|_| !keeps_old)).min();
        change.outcomes.extend((expiry_ms != old_ms).then_some(KeyOutcome::Absent));
        expiry_ms
    }

    /// Returns what replaces `old` of the snapshot. `current` is the key's element with that name.
    fn select_element(
        &self,
        old: Element<'a>,
        current: Option<Element<'a>>,
        change: &mut RowChange,
    ) -> Option<Element<'a>> {
        let is_deleted = self.history.deleted_names.contains(old.name);
        let is_overwritten =
            current.is_none_or(|current| (current.value, current.score) != (old.value, old.score));
        let may_have_expired = self.history.expirable_names.contains(old.name)
            || (self.current.is_none() && !is_bug_planted("restore_adds_absent_key"));
        let outcome = match current {
            None if self.has_elapsed(old.expiry_ms) => return None,
            Some(current) if current == old => return Some(current),
            Some(_) if is_deleted => KeyOutcome::Rewritten,
            Some(_) if self.has_elapsed(old.expiry_ms) => KeyOutcome::Renewed,
            None if is_deleted => KeyOutcome::Deleted,
            _ if is_overwritten && may_have_expired && !self.includes_absent => KeyOutcome::Absent,
            _ => {
                let current_ms = current.and_then(|current| current.expiry_ms);
                let expiry_ms = self.select_expiry(old.expiry_ms, current_ms, change);
                return Some(Element { expiry_ms, ..old });
            }
        };
        change.outcomes.insert(outcome);
        current
    }

    fn select_elements(
        &self,
        old: &[Element<'a>],
        current: &[Element<'a>],
        change: &mut RowChange,
    ) -> Vec<Element<'a>> {
        let current = BTreeMap::from_iter(current.iter().map(|element| (element.name, *element)));
        let select =
            |old: &Element<'a>| self.select_element(*old, current.get(old.name).copied(), change);
        old.iter().filter_map(select).collect()
    }

    /// Returns whether the list `current` is `old` without some elements, each of which has an entry of its own.
    fn is_explained_by_removals(&self, old: &[Element<'_>], current: &[Element<'_>]) -> bool {
        // One entry stands for any number of equal elements, so all but one may have been overwritten.
        let may_keep_overwrite = self.current.is_some() || self.history.may_have_expired;
        let (mut remaining, mut removed_names) = (current.iter().peekable(), BTreeSet::new());
        let has_entries = old.iter().all(|element| {
            remaining.next_if_eq(&element).is_some()
                || (self.history.deleted_names.contains(element.name)
                    && (removed_names.insert(element.name) || !may_keep_overwrite))
        });
        has_entries
            && remaining.next().is_none()
            && self.current.is_none_or(|current| current.get_kind() == RecordKind::List)
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::KeyHasher;
    use tierkv_format::collection::{Entry, encode_collection};
    use tierkv_format::paged::ValueUpdate;

    use super::*;

    fn create_list(members: &str) -> Record {
        let entries =
            members.as_bytes().chunks(1).map(|member| Entry::new(RecordKind::List, member, 0.0));
        let ValueUpdate::Encoded { bytes, .. } =
            encode_collection(RecordKind::List, 0, entries.collect())
        else {
            panic!("{members} is empty");
        };
        Record::new(KeyHasher::new(1).hash_key(b"key"), RecordKind::List, Expiry::NEVER, &bytes)
    }

    fn plan_change(old: &Record, current: &Record, deleted_names: &str) -> RowChange {
        let has_element_entry = !deleted_names.is_empty();
        let deleted_names = deleted_names.bytes().map(|name| vec![name]).collect();
        let versions = RowVersions {
            key: old.get_key(),
            old: Some(old.view()),
            current: Some(current.view()),
            history: &KeyHistory { deleted_names, has_element_entry, ..KeyHistory::default() },
            now_ms: 0,
            includes_absent: false,
        };
        versions.plan_change().unwrap()
    }

    #[test]
    fn list_with_a_removal_is_never_changed() {
        use KeyOutcome::{Ambiguous, Deleted};
        for (old, current, deleted, expected) in [
            ("aba", "ba", "a", Deleted),
            ("aba", "ab", "a", Deleted),
            ("abc", "c", "ab", Deleted),
            ("aba", "bac", "a", Ambiguous),
            ("abc", "cx", "a", Ambiguous),
            // LPOP and RPUSH of an equal element.
            ("abac", "baca", "a", Ambiguous),
            ("aabbb", "bbbaa", "ab", Ambiguous),
            // LSET of two elements, and RPOP.
            ("aaa", "xx", "a", Ambiguous),
            // LPOP, LSET of the other `a`, and RPOP have the same result as two LPOPs.
            ("aab", "b", "ab", Ambiguous),
            // LSET, and LREM of the new value.
            ("abc", "bc", "x", Ambiguous),
        ] {
            let change = plan_change(&create_list(old), &create_list(current), deleted);
            assert!(change.record.is_none(), "{old} to {current}");
            assert_eq!(change.outcomes, [expected].into(), "{old} to {current}");
        }
    }

    #[test]
    fn list_without_a_removal_is_restored() {
        for (old, current) in [("ab", "aabb"), ("aaa", "xxa"), ("aba", "b"), ("ab", "ba")] {
            let change = plan_change(&create_list(old), &create_list(current), "");
            assert!(change.record == Some(create_list(old)), "{old} to {current}");
            assert!(change.outcomes.is_empty());
        }
    }

    #[test]
    fn row_is_left_if_its_old_and_its_rewritten_fields_exceed_the_size_limit() {
        let (long_value, key) = (vec![0; 9 << 20], KeyHasher::new(1).hash_key(b"key"));
        let create_hash = |first: &[u8], second: &[u8]| {
            let fields = [(b"a", first), (b"b", second)].map(|(name, value)| Element {
                name,
                value,
                ..Element::default()
            });
            let empty = Record::new(key, RecordKind::Hash, Expiry::NEVER, &[]);
            replace_elements(empty.view(), &fields, None).unwrap().unwrap()
        };
        let change =
            plan_change(&create_hash(&long_value, b"1"), &create_hash(b"1", &long_value), "b");
        assert!(change.record.is_none());
        assert_eq!(change.outcomes, [KeyOutcome::Oversized].into());
    }
}
