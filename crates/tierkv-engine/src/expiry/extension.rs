//! Finds expired data whose life a queued write extends.
//!
//! PERSIST, a later EXPIRE or `SET XX` may have found the data alive. If a read reported it absent
//! before that write commits, the data would return.

use tierkv_format::hash::{HashEditor, HashView};
use tierkv_format::{Expiry, FormatError, Record, RecordKind};

use crate::write::QueuedVersion;

/// Returns the `published` record without the data that is expired at `now_ms` and that no queued
/// write extends, or `None` if they extend nothing. `versions` are the key's, oldest first.
pub(crate) fn apply_unextended_expiry(
    published: &Record,
    versions: &[QueuedVersion],
    now_ms: u64,
) -> Result<Option<Record>, FormatError> {
    let is_alive = |expiry_ms: Option<u64>| expiry_ms.is_none_or(|expiry_ms| now_ms <= expiry_ms);
    // A version derives from the data only if no write before it replaced the data or found it expired.
    let list_derived_records = |expiry_ms: u64| {
        let has_read_data = move |version: &&QueuedVersion| {
            version.read_at_ms.is_some_and(|time_ms| time_ms <= expiry_ms)
        };
        let records = versions.iter().take_while(has_read_data).map(|version| &version.record);
        records.filter(|record| {
            record.get_kind() != RecordKind::Tombstone && is_alive(record.view().get_expiry_ms())
        })
    };
    let Expiry { key_ms, earliest_field_ms } = published.view().get_expiry();
    let expired_key_ms = key_ms.filter(|expiry_ms| now_ms > *expiry_ms);
    let mut is_extended = expired_key_ms.is_some();
    if expired_key_ms.is_some_and(|expiry_ms| list_derived_records(expiry_ms).next().is_none()) {
        return Ok(None);
    } else if is_alive(earliest_field_ms) {
        return Ok(is_extended.then(|| published.clone()));
    }

    let hash = HashView::parse(published.get_value())?;
    let mut editor = HashEditor::new(hash, 1);
    for entry in hash.iter() {
        let entry = entry?;
        let Some(expiry_ms) = entry.expiry_ms.filter(|expiry_ms| now_ms > *expiry_ms) else {
            continue;
        };
        let mut is_field_extended = false;
        for record in list_derived_records(expiry_ms) {
            is_field_extended |= record.get_kind() != RecordKind::Hash
                || (HashView::parse(record.get_value())?.get_entry(entry.field)?)
                    .is_some_and(|queued| is_alive(queued.expiry_ms));
        }
        is_extended |= is_field_extended;
        if !is_field_extended {
            editor.update_field(entry.field, |_| None)?;
        }
    }
    Ok(match editor.finish()? {
        Some(hash) => is_extended.then(|| {
            let expiry = Expiry { key_ms, earliest_field_ms: hash.earliest_field_ms };
            Record::new(published.get_key(), RecordKind::Hash, expiry, &hash.bytes)
        }),
        // Every field is expired, but a queued write may have added another before that.
        None => {
            let last_expiry_ms = hash.iter().flatten().filter_map(|entry| entry.expiry_ms).max();
            let mut derived_records = last_expiry_ms.into_iter().flat_map(list_derived_records);
            derived_records.next().map(|_| published.clone())
        }
    })
}
