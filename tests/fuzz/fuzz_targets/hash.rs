//! An encoded hash: lookups, scans, edits and the removal of expired fields.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_format::hash::{HashEditor, HashEntry, HashView, remove_expired_fields};
use tierkv_fuzz::{create_hash, write_seeds};

fuzz_target!(init: write_seeds("hash", [1, 3, 20, 512, 513].map(create_hash)), |input: &[u8]| {
    check_hash(input)
});

fn check_hash(input: &[u8]) {
    let Ok(view) = HashView::parse(input) else { return };
    let (page, cursor) = view.scan(0, 2);
    page.chain(view.scan(cursor, 2).0).for_each(drop);
    if let Ok(Some(value)) = remove_expired_fields(input, 100).map(|pruned| pruned.value) {
        HashView::parse(&value).expect("the pruned hash has a valid header");
    }

    let mut editor = HashEditor::new(view, 0);
    for (index, entry) in view.iter().flatten().take(4).enumerate() {
        let _ = view.get_entry(entry.field);
        let _ = editor.update_field(entry.field, |_| (index % 2 == 0).then_some(entry));
    }
    for field in [&b"0"[..], b"new", &[b'f'; 300]] {
        let _ = editor.set_field(HashEntry { field, value: b"value", expiry_ms: Some(7) });
    }
    if let Ok(Some(hash)) = editor.finish() {
        HashView::parse(&hash.bytes).expect("the edited hash has a valid header");
    }
}
