//! Removes the expired fields of a hash.

use super::HashView;
use super::encoder::{Part, Parts, encode_parts};
use crate::edit::append_change;
use crate::error::FormatError;
use crate::record::{RecordKind, RecordRef};

/// A hash without its expired fields.
pub struct PrunedHash {
    /// The encoded remaining fields, or `None` if no field remains.
    pub value: Option<Vec<u8>>,
    /// The earliest expiry time among the remaining fields.
    pub earliest_field_ms: Option<u64>,
    /// The latest expiry time among the removed fields.
    pub latest_expired_ms: u64,
}

/// Removes the fields whose expiry time is before `now_ms`.
pub fn remove_expired_fields(value: &[u8], now_ms: u64) -> Result<PrunedHash, FormatError> {
    let view = HashView::parse(value)?;
    let mut parts = Parts::new();
    let (mut run_start, mut latest_expired_ms) = (0, 0);
    for index in 0..view.get_field_count() {
        if let Some(expiry_ms) = view.get_expiry_ms(index).filter(|expiry_ms| *expiry_ms < now_ms) {
            latest_expired_ms = latest_expired_ms.max(expiry_ms);
            Part::push_run(&mut parts, run_start..index);
            run_start = index + 1;
        }
    }
    Part::push_run(&mut parts, run_start..view.get_field_count());
    let encoded = encode_parts(&view, &mut parts)?;
    Ok(PrunedHash {
        earliest_field_ms: encoded.as_ref().and_then(|hash| hash.earliest_field_ms),
        value: encoded.map(|hash| hash.bytes),
        latest_expired_ms,
    })
}

/// Returns the changes of an edit that turns `original` into `pruned`, its remainder at `now_ms`.
/// Returns `None` unless both are hashes in the indexed layout, whose order no replay can change.
pub fn list_expiry_changes(
    original: RecordRef<'_>,
    pruned: RecordRef<'_>,
    now_ms: u64,
) -> Option<Vec<u8>> {
    let [Some(view), Some(_)] = [original, pruned].map(|record| {
        let record = Some(record).filter(|record| record.get_kind() == RecordKind::Hash)?;
        HashView::from_record(record).ok().filter(|view| view.layout.is_indexed)
    }) else {
        return None;
    };
    let mut changes = Vec::new();
    if let Some(pages) = view.pages {
        pages.field_expiries.as_ref()?.append_removals(&mut changes, now_ms);
        return Some(changes);
    }
    for index in 0..view.get_field_count() {
        if view.get_expiry_ms(index).is_some_and(|expiry_ms| expiry_ms < now_ms) {
            append_change(&mut changes, view.split_entry(index).ok()?.0, None);
        }
    }
    Some(changes)
}
