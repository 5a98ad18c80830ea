use std::collections::BTreeSet;

use proptest::prelude::*;
use proptest::sample::Index;

use super::*;
use crate::edit::{Edit, Editor, replay_edit, resolve_edit};
use crate::paged::ValueUpdate;
use crate::record::{MAX_VALUE_BYTES, RecordPatch};
use crate::{Expiry, Key, Record};

const KEY: Key<'static> = Key { position: 2, bytes: b"key" };
const SEED: u32 = 0x0403_0201;

/// The keys and the members, in the collection's order.
type Model = Vec<(u64, Vec<u8>)>;

#[derive(Clone, Debug)]
enum Operation {
    Insert { count: usize, position: Option<Index>, padding_bytes: usize, score_count: usize },
    Remove(Index),
    RemoveRange(Index, usize),
}

fn generate_kind() -> impl Strategy<Value = RecordKind> {
    prop::sample::select(&[RecordKind::SortedSet, RecordKind::Set, RecordKind::List][..])
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let sizes = prop_oneof![6 => (1..4usize, 0..40usize), 2 => (1..700usize, 0..9usize), 1 => (1..3usize, 1000..40_000usize)];
    let insertion = (sizes, any::<Option<Index>>(), prop_oneof![1..3usize, 1000..1001usize]);
    prop_oneof![
        3 => insertion.prop_map(|((count, padding_bytes), position, score_count)| {
            Operation::Insert { count, position, padding_bytes, score_count }
        }),
        1 => any::<Index>().prop_map(Operation::Remove),
        2 => (any::<Index>(), prop_oneof![1..30usize, 1..3000usize])
            .prop_map(|(start, count)| Operation::RemoveRange(start, count)),
    ]
}

fn list_entries(model: &Model) -> Vec<Entry<'_>> {
    model.iter().map(|(key, bytes)| Entry { key: *key, bytes }).collect()
}

fn apply_update(kind: RecordKind, old: Option<&Record>, update: ValueUpdate) -> Option<Record> {
    update.into_record(
        old.unwrap_or(&Record::new(KEY, kind, Expiry::NEVER, &[])).view(),
        Expiry::NEVER,
    )
}

fn encode_record(kind: RecordKind, entries: Vec<Entry<'_>>) -> Option<Record> {
    apply_update(kind, None, encode_collection(kind, SEED, entries))
}

/// `step` makes the new members unique.
fn apply_operation(
    (kind, step): (RecordKind, usize),
    operation: Operation,
    editor: &mut CollectionEditor<'_>,
    model: &mut Model,
) {
    match operation {
        Operation::Insert { count, position, padding_bytes, score_count } => {
            for number in 0..count {
                let member = format!("{number}:{step}{}", "p".repeat(padding_bytes)).into_bytes();
                let entry =
                    Entry::new(kind, &member, ((number * 7 + step) % score_count) as f64 - 1.0);
                let index = position.map_or(step % 2 * model.len(), |at| at.index(model.len() + 1));
                match kind {
                    RecordKind::List => editor.insert_at(index, &member),
                    _ => editor.insert_entry(entry),
                }
                model.insert(index, (entry.key, member));
            }
            if kind != RecordKind::List {
                model.sort();
            }
        }
        _ if model.is_empty() => {}
        Operation::Remove(index) => {
            let index = index.index(model.len());
            let (key, bytes) = model.remove(index);
            match kind {
                RecordKind::List => editor.remove_range(index..index + 1).unwrap(),
                _ => editor.remove_entry(Entry { key, bytes: &bytes }),
            }
        }
        Operation::RemoveRange(start, count) => {
            let count = count.min(model.len().saturating_sub(step % 4));
            let start = start.index(model.len() - count + 1);
            editor.remove_range(start..start + count).unwrap();
            model.drain(start..start + count);
        }
    }
}

fn check_reads(record: &Record, model: &Model) {
    let (view, expected) =
        (CollectionView::from_record(record.view()).unwrap(), list_entries(model));
    view.validate().unwrap();
    assert!(view.iter().map(Result::unwrap).eq(expected.iter().copied()));
    assert!(view.iter().reverse_if(true).map(Result::unwrap).eq(expected.iter().rev().copied()));
    if view.get_kind() == RecordKind::List {
        return;
    }
    for (index, entry) in expected.iter().enumerate().step_by(7) {
        let score = if view.get_kind() == RecordKind::Set { 1.0 } else { entry.get_score() };
        assert_eq!(
            (view.find_entry(*entry), view.find_score(entry.bytes)),
            (Ok(Some(index)), Ok(Some(score)))
        );
        let lower_count = expected.partition_point(|other| other.key < entry.key);
        assert_eq!(view.count_lower_keys(entry.key), Ok(lower_count));
    }
    assert_eq!(view.find_score(b"absent"), Ok(None));
    let (mut scanned, mut cursor) = view.scan(0, 50).unwrap();
    while cursor != 0 {
        let page;
        (page, cursor) = view.scan(cursor, 50).unwrap();
        scanned.extend(page);
    }
    scanned.sort();
    assert!(scanned == expected);
}

fn create_edit(batch: u64, changes: &[u8], result: &Record) -> Record {
    let (value_length, mut bytes) = (result.view().get_value_length() as u32, Vec::new());
    Edit { batch, base_batch: batch - 1, value_length, changes }
        .append_record(&mut bytes, result.view());
    Record::from_encoded(bytes.into())
}

proptest! {
    #[test]
    fn every_version_and_its_replay_match_the_model(
        kind in generate_kind(),
        operations in prop::collection::vec(generate_operation(), 1..40),
    ) {
        let (mut model, mut record, mut replayed) = (Model::new(), None::<Record>, None::<Record>);
        let (mut versions, mut logs) = (Vec::new(), Vec::new());
        for (step, operation) in operations.into_iter().enumerate() {
            let old = record.clone();
            let view = old.as_ref().map(|old| CollectionView::from_record(old.view()).unwrap());
            let mut editor = CollectionEditor::new(view.unwrap_or(CollectionView::new_empty(kind, SEED)));
            apply_operation((kind, step), operation, &mut editor, &mut model);
            if !editor.has_changes() {
                continue;
            }
            record = apply_update(kind, old.as_ref(), editor.create_update().unwrap());
            let expected = encode_record(kind, list_entries(&model));
            prop_assert!(record.clone().map(Record::into_encoded) == expected);
            let (Some(record), Some(expected)) = (record.clone(), expected) else { continue };
            prop_assert_eq!(record.get_length(), expected.get_length());
            check_reads(&record, &model);
            check_reads(&expected, &model);
            if old.is_none() {
                (logs, replayed) = (vec![expected.clone()], Some(expected.clone()));
            } else {
                let mut changes = Vec::new();
                prop_assert!(editor.append_changes(&mut changes, usize::MAX));
                logs.push(create_edit(logs.len() as u64, &changes, &record));
                let edit = logs[logs.len() - 1].view();
                replayed = replay_edit(edit, |_| replayed.as_ref().map(Record::view)).ok();
                prop_assert!(replayed.clone().unwrap().into_encoded() == expected);
                prop_assert!(step % 8 > 0 || resolve_edit(edit, |batch| Some(logs[batch as usize].view())).unwrap() == expected);
            }
            versions.push((record, expected));
        }
        prop_assert!(versions.into_iter().all(|(record, expected)| record.into_encoded() == expected));
    }

    /// An encoding that passes the check is the only one of its members. Any other never panics.
    #[test]
    fn damaged_bytes_give_errors_or_a_valid_collection(
        kind in generate_kind(),
        member_count in prop_oneof![1..6usize, 127..132usize],
        damage in prop::collection::vec((any::<Index>(), any::<u8>()), 1..4),
        changes: Vec<u8>,
    ) {
        let members = Vec::from_iter((0..member_count).map(|number| number.to_string()));
        let entries = members.iter().map(|member| Entry::new(kind, member.as_bytes(), member.len() as f64));
        let mut bytes = encode_record(kind, entries.collect()).unwrap().get_value().to_vec();
        prop_assert!(CollectionView::parse(kind, &bytes[..damage[0].0.index(bytes.len())]).is_err());
        for (index, byte) in damage {
            *index.get_mut(&mut bytes) = byte;
        }
        let Ok(view) = CollectionView::parse(kind, &bytes) else { return Ok(()) };
        if view.validate().is_ok() {
            let update = encode_collection(kind, view.layout.seed, view.iter().flatten().collect());
            prop_assert!(apply_update(kind, None, update).unwrap().get_value() == bytes);
        }
        let mut editor = CollectionEditor::new(view);
        _ = editor.remove_range(0..1);
        editor.insert_entry(Entry::new(kind, b"new", 1.0));
        _ = editor.create_update();
        if kind != RecordKind::List {
            _ = (view.find_score(b"1"), view.scan(0, 10));
        }
        let base = Record::new(KEY, kind, Expiry::NEVER, &bytes);
        _ = resolve_edit(create_edit(1, &changes, &base).view(), |_| Some(base.view()));
    }

    #[test]
    fn encoded_scores_keep_their_order(left: f64, right: f64) {
        prop_assert_eq!(Some(encode_score(left).cmp(&encode_score(right))), left.partial_cmp(&right));
        prop_assert_eq!(decode_score(encode_score(left)), left);
    }
}

#[test]
fn encodings_match_the_examples_of_the_format_page() {
    for (kind, expected) in [
        (
            RecordKind::SortedSet,
            "02000000 01020304 000000000000f0bf 00000000000000c0 0100 0300 616263",
        ),
        (RecordKind::Set, "02000000 1f4e961e bf686fd9 0100 0300 616263"),
        (RecordKind::List, "02000000 0100 0300 616263"),
    ] {
        let record =
            encode_record(kind, vec![Entry::new(kind, b"a", 1.0), Entry::new(kind, b"bc", 2.0)]);
        assert_eq!(hex::encode(record.unwrap().get_value()), expected.replace(' ', ""));
    }
}

#[test]
fn collection_may_reach_the_size_limit_but_not_exceed_it() {
    let member = vec![0; MAX_VALUE_BYTES - 7];
    for (member, expected) in [(&member[1..], Some(MAX_VALUE_BYTES)), (&member[..], None)] {
        let mut editor = CollectionEditor::new(CollectionView::new_empty(RecordKind::List, 0));
        editor.insert_at(0, member);
        let encoded = encode_collection(RecordKind::List, 0, vec![Entry { key: 0, bytes: member }]);
        for update in [editor.create_update().unwrap(), encoded] {
            let record = apply_update(RecordKind::List, None, update);
            assert_eq!(record.map(|record| record.view().get_value_length()), expected);
        }
    }
}

#[test]
fn members_with_one_hash_and_one_score_stay_distinct() {
    let members = Vec::from_iter((0..400_000).map(|number: u32| number.to_string()));
    let (mut hashes, kind) = (BTreeSet::new(), RecordKind::SortedSet);
    let get_hash = |member: &String| hash_member(member.as_bytes(), SEED);
    let second = members.iter().find(|member| !hashes.insert(get_hash(member))).unwrap();
    let first = members.iter().find(|member| get_hash(member) == get_hash(second)).unwrap();
    let selected = BTreeSet::from_iter(members[..200].iter().chain([first, second]));
    let entries = selected.iter().map(|member| Entry::new(kind, member.as_bytes(), 5.0));
    let old = encode_record(kind, entries.collect()).unwrap();
    let mut editor = CollectionEditor::new(CollectionView::from_record(old.view()).unwrap());
    editor.remove_entry(Entry::new(kind, first.as_bytes(), 5.0));
    let record = apply_update(kind, Some(&old), editor.create_update().unwrap()).unwrap();
    let view = CollectionView::from_record(record.view()).unwrap();
    assert_eq!(
        [first, second].map(|member| view.find_score(member.as_bytes())),
        [Ok(None), Ok(Some(5.0))]
    );
}

proptest! {
    #[test]
    fn previewed_patches_give_the_same_collection(
        kind in generate_kind(),
        operations in prop::collection::vec(generate_operation(), 1..12),
    ) {
        let (mut model, empty) = (Model::new(), CollectionView::new_empty(kind, SEED));
        let mut editor = CollectionEditor::new(empty);
        let fill = Operation::Insert { count: 400, position: None, padding_bytes: 0, score_count: 50 };
        apply_operation((kind, 100), fill, &mut editor, &mut model);
        let base = apply_update(kind, None, editor.create_update().unwrap()).unwrap();
        let base = base.view().copy_value(KEY, Expiry { key_ms: Some(1), ..Expiry::NEVER });
        let (mut preview, mut joined) = (base.clone(), RecordPatch::KeyExpiry(1));
        for (step, operation) in operations.into_iter().enumerate() {
            let mut editor = CollectionEditor::new(CollectionView::from_record(preview.view()).unwrap());
            apply_operation((kind, step), operation, &mut editor, &mut model);
            let patch = match editor.has_changes().then(|| editor.create_update().unwrap()) {
                Some(ValueUpdate::Patch(patch)) if patch.entry_count < 100 => RecordPatch::Value(patch),
                Some(_) => break,
                None => continue,
            };
            for patch in [patch, RecordPatch::KeyExpiry(step as u64)].into_iter().take(1 + step % 2) {
                joined.append_patch(&patch);
                preview = preview.preview_patch(&patch);
            }
            check_reads(&preview, &model);
            prop_assert!(preview.clone().into_encoded() == base.clone().apply_patch(&joined).into_encoded());
        }
    }
}

#[test]
fn scan_returns_every_member_if_the_seed_changes() {
    let (kind, names) = (RecordKind::SortedSet, Vec::from_iter((0..2000).map(|n| format!("m{n}"))));
    let entries = Vec::from_iter(
        names.iter().map(|name| Entry::new(kind, name.as_bytes(), name.len() as f64)),
    );
    let records = [1, 2].map(|seed| {
        apply_update(kind, None, encode_collection(kind, seed, entries.clone())).unwrap()
    });
    let views =
        records.each_ref().map(|record| CollectionView::from_record(record.view()).unwrap());
    let (mut members, mut cursor) = (std::collections::BTreeSet::new(), 0);
    for page_index in 0.. {
        let page;
        (page, cursor) = views[usize::from(page_index >= 5)].scan(cursor, 100).unwrap();
        members.extend(page.iter().map(|entry| entry.bytes));
        if cursor == 0 {
            assert_eq!(page_index, 5);
            break;
        }
    }
    assert_eq!(members.len(), names.len());
}
