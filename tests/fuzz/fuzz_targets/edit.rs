//! Consecutive records, as the versions of one key in batches 0, 1 and so on. The last is resolved.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_format::edit::{Edit, resolve_edit};
use tierkv_format::{Expiry, Key, Record, RecordKind, RecordRef};
use tierkv_fuzz::{COLLECTION_KINDS, create_collection, create_hash, write_seeds};

fuzz_target!(init: write_seeds("edit", create_seeds()), |input: &[u8]| drop(resolve_last(input)));

fn resolve_last(mut input: &[u8]) -> Option<Record> {
    let mut versions = Vec::new();
    while let Ok((record, rest)) = RecordRef::parse(input) {
        versions.push(record);
        input = rest;
    }
    let newest = *versions.last()?;
    let record = resolve_edit(newest, |batch| versions.get(batch as usize).copied()).ok()?;
    assert!(record.get_key() == newest.get_key() && record.view().get_kind() != RecordKind::Edit);
    if let Some(edit) = Edit::from_record(newest).unwrap() {
        assert_eq!(record.view().get_value().len(), edit.value_length as usize);
    }
    Some(record)
}

/// `edits` keep the length of `value`.
fn create_seed(kind: RecordKind, value: &[u8], edits: &[&[u8]]) -> Vec<u8> {
    let base = Record::new(Key { position: 2, bytes: b"key" }, kind, Expiry::NEVER, value);
    let mut bytes = base.view().as_bytes().to_vec();
    for (batch, changes) in (1..).zip(edits) {
        Edit { batch, base_batch: batch - 1, value_length: value.len() as u32, changes }
            .append_record(&mut bytes, base.view());
    }
    assert!(resolve_last(&bytes).is_some());
    bytes
}

fn create_seeds() -> Vec<Vec<u8>> {
    const REPLACE_FIELD: &[u8] = b"\x01\x02\x000w";
    const ADD_AND_REMOVE_FIELD: &[u8] = b"\x01\x02\x09xv\x01\x00\x00x";
    /// For each of `COLLECTION_KINDS`.
    const ADD_AND_REMOVE_MEMBER: [&[u8]; 3] =
        [b"\x04\0\0\0\0\0\0\0\x80x\x06\0", b"\x04x\x05x", b"\x04\x01x\x06\x01"];
    let mut seeds = Vec::new();
    for count in [3, 130] {
        seeds.push(create_seed(
            RecordKind::Hash,
            &create_hash(count),
            &[REPLACE_FIELD, ADD_AND_REMOVE_FIELD],
        ));
        for (kind, changes) in COLLECTION_KINDS.into_iter().zip(ADD_AND_REMOVE_MEMBER) {
            seeds.push(create_seed(kind, &create_collection(kind, count), &[changes; 2]));
        }
    }
    seeds
}
