//! Decides what a restore writes for one key (K6, K7).

use std::collections::BTreeMap;

use tierkv_format::element::{Element, list_elements, replace_elements};
use tierkv_format::{Expiry, FormatError, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

pub(super) struct RowVersions<'a> {
    /// The live version in the snapshot.
    pub old: Option<RecordRef<'a>>,
    /// The live version below the ingest, or a tombstone.
    pub current: RecordRef<'a>,
    /// The ledger has a deletion of the key since the snapshot.
    pub is_deleted: bool,
    /// The same for these fields or members of `old`, which are sorted.
    pub deleted_names: Vec<&'a [u8]>,
    /// Lifts K7.
    pub includes_absent: bool,
}

#[derive(Default)]
pub(super) struct RowChange {
    /// `None` leaves the key as it is.
    pub record: Option<Record>,
    /// Data of the snapshot stays absent, because the ledger has its deletion.
    pub has_deleted_data: bool,
    /// Data of the snapshot stays absent, or expires earlier, because of K7.
    pub has_absent_data: bool,
    /// Data keeps a later value, because it was deleted before it was written again.
    pub has_rewritten_data: bool,
}

fn is_subsequence<'a>(mut part: impl Iterator<Item = Element<'a>>, whole: &[Element<'_>]) -> bool {
    let mut remainder = whole.iter();
    part.all(|element| remainder.any(|other| *other == element))
}

impl<'a> RowVersions<'a> {
    pub fn plan_change(&self) -> Result<RowChange, FormatError> {
        let (mut change, is_present) = (RowChange::default(), self.current.get_kind().is_value());
        match self.old {
            None => {
                change.record = is_present.then(|| Record::new_tombstone(self.current.get_key()))
            }
            Some(_) if self.is_deleted && !is_present => change.has_deleted_data = true,
            Some(old) if self.is_deleted => {
                change.has_rewritten_data = !self.has_current_value(old, &list_elements(old)?)?
            }
            Some(_)
                if !is_present
                    && !self.includes_absent
                    && !is_bug_planted("restore_adds_absent_key") =>
            {
                change.has_absent_data = true
            }
            Some(old) => change.record = self.restore_value(old, &mut change)?,
        }
        Ok(change)
    }

    fn restore_value(
        &self,
        old: RecordRef<'a>,
        change: &mut RowChange,
    ) -> Result<Option<Record>, FormatError> {
        let key_ms = self.select_expiry(old.get_expiry_ms(), self.current.get_expiry_ms(), change);
        let elements = self.select_elements(old, change)?;
        Ok(if key_ms == self.current.get_expiry_ms() && self.has_current_value(old, &elements)? {
            None
        } else if old.get_kind() == RecordKind::String {
            Some(old.copy_value(old.get_key(), Expiry { key_ms, ..Expiry::NEVER }))
        } else {
            Some(replace_elements(old, &elements, key_ms)?)
                .filter(|record| record.view() != self.current)
        })
    }

    /// Returns whether the current value is that of `old` with `elements`.
    fn has_current_value(
        &self,
        old: RecordRef<'_>,
        elements: &[Element<'_>],
    ) -> Result<bool, FormatError> {
        Ok(match old.get_kind() {
            kind if kind != self.current.get_kind() => false,
            RecordKind::String => old.get_value() == self.current.get_value(),
            kind => {
                let mut sides = [elements.to_vec(), list_elements(self.current)?];
                if kind != RecordKind::List && sides[0].len() == sides[1].len() {
                    sides.iter_mut().for_each(|side| side.sort_unstable());
                }
                sides[0] == sides[1]
            }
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
        change.has_absent_data |= expiry_ms != old_ms;
        expiry_ms
    }

    fn select_elements(
        &self,
        old: RecordRef<'a>,
        change: &mut RowChange,
    ) -> Result<Vec<Element<'a>>, FormatError> {
        // A value of another type has overwritten every element.
        let is_same_kind = old.get_kind() == self.current.get_kind();
        let adds_absent =
            self.includes_absent || !is_same_kind || is_bug_planted("restore_adds_absent_element");
        let old_elements = list_elements(old)?;
        let current_elements = if is_same_kind { list_elements(self.current)? } else { Vec::new() };
        // Each current element, and how many of its occurrences no old element has matched.
        let mut unmatched = BTreeMap::new();
        for element in &current_elements {
            unmatched.entry(element.name).or_insert((*element, 0_usize)).1 += 1;
        }
        let mut selected = Vec::with_capacity(old_elements.len());
        for element in &old_elements {
            let current = unmatched.get_mut(element.name).and_then(|(current, count)| {
                *count = count.checked_sub(1)?;
                Some(*current)
            });
            match (current, self.deleted_names.binary_search(&element.name).is_ok()) {
                (Some(current), true) => {
                    change.has_rewritten_data |= current != *element;
                    selected.push(current);
                }
                (Some(current), false) => {
                    let expiry_ms =
                        self.select_expiry(element.expiry_ms, current.expiry_ms, change);
                    selected.push(Element { expiry_ms, ..*element });
                }
                (None, true) => change.has_deleted_data = true,
                (None, false) if adds_absent => selected.push(*element),
                (None, false) => change.has_absent_data = true,
            }
        }
        if old.get_kind() == RecordKind::List && selected.len() < old_elements.len() {
            // Of equal elements, the loop has kept the first ones. The current order may show which remain.
            let names =
                std::collections::BTreeSet::from_iter(selected.iter().map(|element| element.name));
            let remaining =
                current_elements.iter().copied().filter(|element| names.contains(element.name));
            if remaining.clone().count() == selected.len()
                && is_subsequence(remaining.clone(), &old_elements)
            {
                return Ok(remaining.collect());
            }
        }
        Ok(selected)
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

    #[test]
    fn list_keeps_exactly_the_occurrences_that_remain() {
        for (old, current, deleted, includes_absent, expected) in [
            ("aba", "ba", "a", false, "ba"),
            ("aba", "bac", "a", false, "ba"),
            ("aba", "abc", "a", false, "ab"),
            ("ab", "aabb", "", false, "ab"),
            ("abc", "cx", "a", false, "c"),
            ("abc", "cx", "a", true, "bc"),
        ] {
            let (old, current) = (create_list(old), create_list(current));
            let versions = RowVersions {
                old: Some(old.view()),
                current: current.view(),
                is_deleted: false,
                deleted_names: deleted.as_bytes().chunks(1).collect(),
                includes_absent,
            };
            let restored = versions.plan_change().unwrap().record.unwrap_or(current.clone());
            assert!(restored == create_list(expected), "expected {expected}");
        }
    }
}
