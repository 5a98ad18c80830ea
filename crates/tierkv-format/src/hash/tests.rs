use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;

use super::*;

type Model = BTreeMap<Vec<u8>, (Vec<u8>, Option<u64>)>;
/// A field, and its new value and expiry time or `None` for a deletion.
type Edit = (Vec<u8>, Option<(Vec<u8>, Option<u64>)>);

fn parse_optional(bytes: Option<&[u8]>) -> HashView<'_> {
    bytes.map(|bytes| HashView::parse(bytes).unwrap()).unwrap_or_default()
}

fn apply_edits(view: HashView<'_>, edits: &[Edit]) -> Result<Option<EncodedHash>, FormatError> {
    let mut editor = HashEditor::new(view, edits.len());
    for (field, state) in edits {
        let entry = state.as_ref().map(|(value, expiry_ms)| HashEntry {
            field,
            value,
            expiry_ms: *expiry_ms,
        });
        editor.update_field(field, |_| entry)?;
    }
    editor.finish()
}

fn encode_fields(fields: impl IntoIterator<Item = Vec<u8>>) -> Vec<u8> {
    let edits: Vec<Edit> =
        fields.into_iter().map(|field| (field.clone(), Some((field, None)))).collect();
    apply_edits(HashView::default(), &edits).unwrap().unwrap().bytes
}

fn assert_matches_model(bytes: Option<&[u8]>, earliest_field_ms: Option<u64>, model: &Model) {
    let view = parse_optional(bytes);
    let decoded: Model = view
        .iter()
        .map(Result::unwrap)
        .map(|entry| (entry.field.to_vec(), (entry.value.to_vec(), entry.expiry_ms)))
        .collect();
    assert!(&decoded == model && view.get_field_count() == model.len());
    assert_eq!(earliest_field_ms, model.values().filter_map(|(_, expiry_ms)| *expiry_ms).min());
    for (field, (value, expiry_ms)) in model {
        assert_eq!(view.get_value(field), Ok(Some(&value[..])));
        assert_eq!(view.get_entry(field).unwrap().unwrap().expiry_ms, *expiry_ms);
    }
    assert_eq!(view.get_value(b"absent"), Ok(None));
}

/// Batches of up to `max_count` edits, with sizes that cross both limits of the compact layout.
fn generate_edits(max_count: usize) -> impl Strategy<Value = Vec<Edit>> {
    let field = prop_oneof![
        20 => (0_u32..900).prop_map(|number| number.to_le_bytes().to_vec()),
        1 => prop::sample::select(vec![0, 1, 8, 9, 254, 255, 256]).prop_map(|length| vec![b'f'; length]),
    ];
    let value = prop_oneof![500 => vec(any::<u8>(), 0..12), 1 => Just(vec![7; 40_000])];
    let state = prop::option::weighted(0.6, (value, prop::option::weighted(0.2, 1_u64..100)));
    vec((field, state), 0..max_count)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn edits_and_expiry_match_a_map(
        batches in vec((prop_oneof![generate_edits(6), generate_edits(1500)], 0_u64..110), 1..8),
    ) {
        let (mut bytes, mut model) = (None::<Vec<u8>>, Model::new());
        for (edits, now_ms) in batches {
            let encoded = apply_edits(parse_optional(bytes.as_deref()), &edits).unwrap();
            for (field, state) in edits {
                match state {
                    Some(state) => model.insert(field, state),
                    None => model.remove(&field),
                };
            }
            let earliest_field_ms = encoded.as_ref().and_then(|hash| hash.earliest_field_ms);
            bytes = encoded.map(|hash| hash.bytes);
            assert_matches_model(bytes.as_deref(), earliest_field_ms, &model);

            let Some(unpruned) = &bytes else { continue };
            let pruned = remove_expired_fields(unpruned, now_ms).unwrap();
            let expired = model.extract_if(.., |_, (_, expiry_ms)| expiry_ms.is_some_and(|time_ms| time_ms < now_ms));
            let latest_expired_ms = expired.filter_map(|(_, (_, expiry_ms))| expiry_ms).max();
            prop_assert_eq!(pruned.latest_expired_ms, latest_expired_ms.unwrap_or(0));
            bytes = pruned.value;
            assert_matches_model(bytes.as_deref(), pruned.earliest_field_ms, &model);
        }
    }

    #[test]
    fn truncation_is_an_error_and_other_damage_never_panics(
        edits in prop_oneof![generate_edits(20), generate_edits(3000)],
        damage in vec((0_usize..6000, any::<u8>()), 100),
        length: prop::sample::Index,
    ) {
        let Some(encoded) = apply_edits(HashView::default(), &edits).unwrap() else { return Ok(()) };
        prop_assert!(HashView::parse(&encoded.bytes[..length.index(encoded.bytes.len())]).is_err());
        for (offset, byte) in damage {
            let mut bytes = encoded.bytes.clone();
            bytes[offset % encoded.bytes.len()] = byte;
            if let Ok(view) = HashView::parse(&bytes) {
                prop_assert_eq!(view.iter().count(), view.get_field_count());
                let _ = view.scan(offset as u64 * 700_000, 10).0.last();
                let _ = apply_edits(view, &edits[..edits.len().min(50)]);
                let _ = remove_expired_fields(&bytes, 50);
                view.load_entries(edits.iter().take(50).map(|(field, _)| &field[..]));
            }
        }
    }
}

#[test]
fn compact_layout_keeps_insertion_order() {
    let bytes = encode_fields([b"z".to_vec(), b"a".to_vec(), b"m".to_vec()]);
    let edits = [b"y", b"a", b"b"].map(|field| (field.to_vec(), Some((Vec::new(), None))));
    let bytes = apply_edits(HashView::parse(&bytes).unwrap(), &edits).unwrap().unwrap().bytes;
    let fields: Vec<_> =
        HashView::parse(&bytes).unwrap().iter().map(|entry| entry.unwrap().field).collect();
    assert_eq!(fields.concat(), b"zamyb");
}

#[test]
fn malformed_entry_is_not_reported_as_absent() {
    let mut bytes = encode_fields([b"name".to_vec()]);
    let length_offset = bytes.len() - 9;
    bytes[length_offset] = 200;
    assert_eq!(HashView::parse(&bytes).unwrap().get_value(b"name"), Err(MALFORMED_ENTRY));
}

#[test]
fn colliding_fields_are_found_and_scanned_once() {
    let fields: Vec<_> =
        (0..300_000).map(|number| format!("field:{number}").into_bytes()).collect();
    let distinct_hashes: BTreeSet<_> = fields.iter().map(|field| hash_field(field)).collect();
    assert!(distinct_hashes.len() < fields.len(), "the fields include no collision");
    let bytes = encode_fields(fields.clone());
    let view = HashView::parse(&bytes).unwrap();
    assert!(fields.iter().all(|field| view.get_value(field) == Ok(Some(field))));
    let (mut cursor, mut scanned) = (0, BTreeSet::new());
    loop {
        let (entries, next_cursor) = view.scan(cursor, 1);
        entries.for_each(|entry| assert!(scanned.insert(entry.unwrap().field)));
        cursor = next_cursor;
        if cursor == 0 {
            break;
        }
    }
    assert_eq!(scanned.len(), fields.len());
}

/// Stored data depends on these bytes, including the field hash function.
#[test]
fn encoding_is_stable() {
    let edits = [
        (b"a".to_vec(), Some((b"12".to_vec(), None))),
        (b"bc".to_vec(), Some((b"3".to_vec(), Some(258)))),
    ];
    let compact = apply_edits(HashView::default(), &edits).unwrap().unwrap().bytes;
    let expected: [&[u8]; 5] = [
        &[2, 0, 0, 2],
        &[0x1f, 0xbf],
        &[0, 0, 4, 0, 8, 0],
        &[0, 0, 0, 0, 0, 0, 0, 0, 2, 1, 0, 0, 0, 0, 0, 0],
        b"\x01a12\x02bc3",
    ];
    assert_eq!(compact, expected.concat());
    let indexed = encode_fields((0_u32..600).map(|number| number.to_le_bytes().to_vec()));
    assert_eq!(xxh3_64(&indexed), 1010519269508832523);
}

#[test]
fn fields_that_differ_in_any_one_byte_are_unequal() {
    for field in (1..20).map(|length| vec![b'f'; length]) {
        assert!(are_fields_equal(&field, &field) && !are_fields_equal(&field, &field[1..]));
        for index in 0..field.len() {
            let mut other = field.clone();
            other[index] = b'g';
            assert!(!are_fields_equal(&field, &other), "byte {index} of {}", field.len());
        }
    }
}
