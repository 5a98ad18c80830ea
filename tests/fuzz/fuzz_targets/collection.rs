//! An encoded sorted set, set or list: reads, edits, and the check that precedes its conversion to pages.
#![no_main]

use libfuzzer_sys::fuzz_target;
use tierkv_format::RecordKind;
use tierkv_format::collection::{CollectionEditor, CollectionView, Entry};
use tierkv_format::paged::ValueUpdate;
use tierkv_fuzz::{COLLECTION_KINDS, create_collection, write_seeds};

fuzz_target!(init: write_seeds("collection", create_seeds()), |input: &[u8]| {
    COLLECTION_KINDS.into_iter().for_each(|kind| check_collection(kind, input))
});

fn create_seeds() -> impl Iterator<Item = Vec<u8>> {
    COLLECTION_KINDS
        .into_iter()
        .flat_map(|kind| [1, 5, 128, 129].map(|count| create_collection(kind, count)))
}

fn check_collection(kind: RecordKind, input: &[u8]) {
    let Ok(view) = CollectionView::parse(kind, input) else { return };
    let is_valid =
        view.validate().is_ok() && view.iter().flatten().all(|entry| entry.bytes != b"new");
    if kind != RecordKind::List {
        let second_page = view.scan(0, 2).and_then(|(_, cursor)| view.scan(cursor, 2));
        assert!(second_page.is_ok() || !is_valid);
        for (index, entry) in view.iter().flatten().take(4).enumerate() {
            let found =
                (view.find_entry(entry), view.find_score(entry.bytes).map(|score| score.is_some()));
            assert!(found == (Ok(Some(index)), Ok(true)) || !is_valid);
        }
    }

    let mut editor = CollectionEditor::new(view);
    let _ = editor.remove_range(0..1);
    editor.insert_entry(Entry::new(kind, b"new", 3.0));
    let result = match editor.create_update() {
        Ok(ValueUpdate::Encoded { bytes, .. }) => bytes,
        Ok(ValueUpdate::Paged(value)) => value.encode(),
        _ => return assert!(!is_valid),
    };
    assert!(
        CollectionView::parse(kind, &result).and_then(|view| view.validate()).is_ok() || !is_valid
    );
}
