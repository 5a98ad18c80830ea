//! Edits whose base is a tombstone, which releases 0.2.0 and 0.3.0 logged for keys of 242 bytes or more.
//!
//! Such an edit holds every field or member, but not the kind of its result.

use std::iter::once;

use super::{Edit, apply_collection_changes, apply_hash_changes, resolve_edit};
use crate::collection::{CollectionView, derive_member_seed, has_only_insertions};
use crate::error::FormatError;
use crate::hash::HashView;
use crate::key::Key;
use crate::paged::ValueUpdate;
use crate::record::{Expiry, Record, RecordKind, RecordRef};
use crate::string_editor::apply_string_changes;

const AMBIGUOUS_KIND: FormatError = FormatError::Malformed("edit that fits several kinds of value");

/// Returns the value that `edit` creates. Its true kind always gives the logged length, so the result
/// is exact if no other kind does.
pub(super) fn replay_on_tombstone(
    key: Key<'_>,
    expiry: Expiry,
    edit: Edit<'_>,
) -> Result<Record, FormatError> {
    let create_record = |kind| {
        let update = if kind == RecordKind::Hash {
            apply_hash_changes(HashView::default(), once(edit.changes))
        } else {
            let empty = CollectionView::new_empty(kind, derive_member_seed(key.position));
            apply_collection_changes(empty, once(edit.changes))
        };
        let record = match update.ok()? {
            ValueUpdate::Encoded { bytes, .. } => Record::new(key, kind, expiry, &bytes),
            ValueUpdate::Paged(value) => Record::new_paged(key, expiry, value),
            ValueUpdate::Removed | ValueUpdate::TooLarge | ValueUpdate::Patch(_) => return None,
        };
        (record.view().get_value_length() == edit.value_length as usize).then_some(record)
    };
    let kinds = [RecordKind::Hash, RecordKind::SortedSet, RecordKind::Set, RecordKind::List];
    let mut records = kinds.into_iter().filter_map(create_record);
    match (records.next(), records.next()) {
        (Some(record), None) => Ok(record),
        (Some(_), Some(_)) => Err(AMBIGUOUS_KIND),
        (None, _) => Err(FormatError::Malformed("edit without a value")),
    }
}

/// Returns whether the result of `edit` has no part of its unknown base, provided that it has the
/// logged length when it is replayed on a tombstone. The changes must then be those of only one kind.
/// Any field or member that remained of the base would make the result longer.
fn is_independent_of_base(edit: Edit<'_>) -> bool {
    let is_hash = apply_hash_changes(HashView::default(), once(edit.changes)).is_ok();
    let collections = [RecordKind::SortedSet, RecordKind::Set, RecordKind::List]
        .map(|kind| has_only_insertions(kind, edit.changes));
    // The indexes of a removal would select other members in an empty base.
    usize::from(is_hash) + collections.iter().flatten().count() == 1
        && !collections.contains(&Some(false))
        && apply_string_changes(&[], once(edit.changes)).is_err()
}

/// Returns the version that `marked` stands for, if it is a `Damaged` record whose edits hold the whole
/// value. The caller must rule out that a damaged range supersedes it.
pub fn resolve_marked_edits(marked: RecordRef<'_>) -> Option<Record> {
    let oldest = holds_edit(marked).then(|| marked.list_marked_versions().last())??;
    let is_complete = match Edit::from_record(oldest).ok()? {
        Some(edit) => is_independent_of_base(edit),
        None => oldest.get_kind() == RecordKind::Tombstone,
    };
    let tombstone = is_complete.then(|| Record::new_tombstone(marked.get_key()))?;
    let mut versions = marked.list_marked_versions().chain([tombstone.view()]);
    resolve_edit(versions.next()?, |_| versions.next()).ok()
}

/// Returns whether `record` is a `Damaged` record with an edit that cannot be replayed.
#[inline]
pub fn is_lost_edit(record: RecordRef<'_>) -> bool {
    holds_edit(record) && resolve_marked_edits(record).is_none()
}

#[inline]
fn holds_edit(record: RecordRef<'_>) -> bool {
    record.get_kind() == RecordKind::Damaged
        && (record.list_marked_versions().next())
            .is_some_and(|newest| newest.get_kind() == RecordKind::Edit)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::collection::{CollectionEditor, Entry};
    use crate::edit::Editor;
    use crate::hash::{HashEditor, HashEntry};

    const KEY: Key<'static> = Key { position: 0x1234_5678_9abc_def0, bytes: &[b'k'; 300] };
    const EXPIRY: Expiry = Expiry { key_ms: Some(7), ..Expiry::NEVER };
    const KINDS: [RecordKind; 4] =
        [RecordKind::Hash, RecordKind::SortedSet, RecordKind::Set, RecordKind::List];

    /// Returns `base` with `members`, and the edit of `batch` that stands for it.
    fn add_members(
        kind: RecordKind,
        base: Option<&Record>,
        members: &[Vec<u8>],
        batch: u64,
    ) -> (Record, Record) {
        let mut changes = Vec::new();
        let update = if kind == RecordKind::Hash {
            let view = base.map(|base| HashView::from_record(base.view()).unwrap());
            let mut editor = HashEditor::new(view.unwrap_or_default(), 0);
            for field in members {
                editor.set_field(HashEntry { field, value: b"value", expiry_ms: None }).unwrap();
            }
            let update = editor.create_update();
            assert!(editor.append_changes(&mut changes, usize::MAX));
            update
        } else {
            let view = base.map(|base| CollectionView::from_record(base.view()).unwrap());
            let empty = CollectionView::new_empty(kind, derive_member_seed(KEY.position));
            let mut editor = CollectionEditor::new(view.unwrap_or(empty));
            members.iter().for_each(|member| editor.insert_entry(Entry::new(kind, member, 1.5)));
            assert!(editor.append_changes(&mut changes, usize::MAX));
            editor.create_update()
        };
        let template = Record::new(KEY, kind, EXPIRY, &[]);
        let record = update.unwrap().into_record(template.view(), EXPIRY).unwrap().into_encoded();
        let (value_length, mut bytes) = (record.get_value().len() as u32, Vec::new());
        Edit { batch, base_batch: batch - 1, value_length, changes: &changes }
            .append_record(&mut bytes, record.view());
        (record, Record::from_encoded(bytes.into()))
    }

    fn mark_versions(versions: &[&Record]) -> Record {
        let bytes = Vec::from_iter(versions.iter().map(|record| record.as_bytes())).concat();
        Record::new(KEY, RecordKind::Damaged, Expiry::NEVER, &bytes)
    }

    #[test]
    fn edits_of_a_tombstone_give_the_same_bytes() {
        let tombstone = Record::new_tombstone(KEY);
        for (kind, count) in KINDS.into_iter().flat_map(|kind| [(kind, 1), (kind, 5), (kind, 200)])
        {
            let members = Vec::from_iter((0..count).map(|index| format!("m{index}").into_bytes()));
            let (first, first_edit) = add_members(kind, None, &members, 2);
            let (second, second_edit) = add_members(kind, Some(&first), &[b"later".into()], 3);
            let logs = [&tombstone, &first_edit];
            let find_version = |batch: u64| Some(logs[batch as usize - 1].view());
            assert_eq!(resolve_edit(first_edit.view(), find_version), Ok(first.clone()));
            assert_eq!(resolve_edit(second_edit.view(), find_version), Ok(second.clone()));

            let marked = mark_versions(&[&first_edit, &tombstone]);
            assert_eq!(resolve_marked_edits(marked.view()), Some(first.clone()));
            assert_eq!(resolve_edit(second_edit.view(), |_| Some(marked.view())), Ok(second));
            assert!(resolve_edit(first_edit.view(), |_| None).is_err());
            // The changes of the short sorted sets also parse as removals from a hash.
            let expected = (kind != RecordKind::SortedSet || count > 5).then_some(first);
            assert_eq!(resolve_marked_edits(mark_versions(&[&first_edit]).view()), expected);
            assert!(is_lost_edit(mark_versions(&[&second_edit]).view()));
            assert!(is_lost_edit(mark_versions(&[&second_edit, &tombstone]).view()));
        }
        assert_eq!(resolve_marked_edits(mark_versions(&[&tombstone]).view()), None);
    }

    #[test]
    fn edit_that_fits_two_kinds_is_an_error() {
        // The changes that create this set also create a hash of 12 fields, which is as long.
        let fields = (0..11).flat_map(|field| [1, 1, 0, field]);
        let members = [vec![], vec![0], Vec::from_iter(once(0).chain(fields))];
        let (edit, tombstone) =
            (add_members(RecordKind::Set, None, &members, 2).1, Record::new_tombstone(KEY));
        assert_eq!(resolve_edit(edit.view(), |_| Some(tombstone.view())), Err(AMBIGUOUS_KIND));
    }

    proptest! {
        #[test]
        fn edit_without_its_base_never_gives_a_part_of_the_value(
            kind_index in 0..4usize,
            base_count in 1..4usize,
            members in prop::collection::btree_set(prop::collection::vec(0..9u8, 0..12), 4..9),
        ) {
            let (kind, members) = (KINDS[kind_index], Vec::from_iter(members));
            let base = add_members(kind, None, &members[..base_count], 2).0;
            let edit = add_members(kind, Some(&base), &members[base_count..], 3).1;
            prop_assert!(is_lost_edit(mark_versions(&[&edit]).view()));
        }

        #[test]
        fn replay_never_gives_another_value(
            kind_index in 0..4usize,
            members in prop::collection::btree_set(prop::collection::vec(0..9u8, 0..12), 1..6),
        ) {
            let (record, edit) = add_members(KINDS[kind_index], None, &Vec::from_iter(members), 2);
            let tombstone = Record::new_tombstone(KEY);
            let replayed = resolve_edit(edit.view(), |_| Some(tombstone.view()));
            prop_assert!(replayed == Ok(record) || replayed == Err(AMBIGUOUS_KIND));
        }
    }
}
