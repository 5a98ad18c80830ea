//! Finds the data of an exported row that its key no longer holds, although no delete has removed it (L11).

use std::collections::BTreeMap;

use crate::element::{Element, list_elements};
use crate::error::FormatError;
use crate::record::{RecordKind, RecordRef};

/// A live row of an export, without the elements that the ledger drops.
pub struct ExportedRow<'a> {
    pub kind: RecordKind,
    pub expiry_ms: Option<u64>,
    pub elements: Vec<Element<'a>>,
}

impl ExportedRow<'_> {
    /// Returns whether writing this row over the key's `current` record at `now_ms` may bring back data
    /// that was trimmed or has expired. An overwrite or a restore could have removed that data too.
    pub fn has_ended_data(
        &self,
        current: Option<RecordRef<'_>>,
        now_ms: u64,
    ) -> Result<bool, FormatError> {
        let get_end_ms = |expiry_ms: Option<u64>| expiry_ms.unwrap_or(u64::MAX);
        let mut elements =
            self.elements.iter().filter(|each| get_end_ms(each.expiry_ms) > now_ms).peekable();
        if get_end_ms(self.expiry_ms) <= now_ms {
            return Ok(false);
        }
        let is_live = |record: &RecordRef<'_>| {
            record.get_kind().is_value() && get_end_ms(record.get_expiry_ms()) > now_ms
        };
        let Some(current) = current.filter(is_live) else {
            return Ok(self.kind == RecordKind::String || elements.peek().is_some());
        };
        // Even a row without elements gives its TTL to the dropped ones that were written again.
        if get_end_ms(current.get_expiry_ms()) < get_end_ms(self.expiry_ms) {
            return Ok(true);
        }
        if current.get_kind() != self.kind {
            return Ok(false);
        }
        // A list can repeat an element.
        let mut end_times = BTreeMap::<_, Vec<u64>>::new();
        for each in list_elements(current)? {
            end_times.entry(each.name).or_default().push(get_end_ms(each.expiry_ms));
        }
        Ok(elements.any(|each| {
            end_times.get_mut(each.name).and_then(Vec::pop) < Some(get_end_ms(each.expiry_ms))
        }))
    }
}
