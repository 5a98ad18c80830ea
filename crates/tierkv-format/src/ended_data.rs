//! Finds the data of an exported row that its key no longer holds, although no delete has removed it (L11).

use std::collections::BTreeMap;

use crate::element::{Element, list_elements};
use crate::error::FormatError;
use crate::record::{RecordKind, RecordRef};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EndedData {
    /// The key is absent, so it has expired early or was trimmed empty.
    Row,
    /// The key lacks a field or member, or has a shorter TTL. An overwrite could have caused that too.
    Part,
}

/// A live row of an export, without the elements that the ledger drops.
pub struct ExportedRow<'a> {
    pub kind: RecordKind,
    pub expiry_ms: Option<u64>,
    pub elements: Vec<Element<'a>>,
}

impl ExportedRow<'_> {
    /// Returns what writing this row over the key's `current` record would bring back at `now_ms`.
    pub fn find_ended_data(
        &self,
        current: Option<RecordRef<'_>>,
        now_ms: u64,
    ) -> Result<Option<EndedData>, FormatError> {
        let get_end_ms = |expiry_ms: Option<u64>| expiry_ms.unwrap_or(u64::MAX);
        let mut elements =
            self.elements.iter().filter(|each| get_end_ms(each.expiry_ms) > now_ms).peekable();
        let is_empty = self.kind != RecordKind::String && elements.peek().is_none();
        if is_empty || get_end_ms(self.expiry_ms) <= now_ms {
            return Ok(None);
        }
        let is_live = |record: &RecordRef<'_>| {
            record.get_kind() != RecordKind::Tombstone
                && get_end_ms(record.get_expiry_ms()) >= now_ms
        };
        let Some(current) = current.filter(is_live) else { return Ok(Some(EndedData::Row)) };
        let has_ended_part = !current.get_kind().is_value()
            || get_end_ms(current.get_expiry_ms()) < get_end_ms(self.expiry_ms)
            || (current.get_kind() == self.kind && {
                let end_times = BTreeMap::from_iter(
                    list_elements(current)?
                        .iter()
                        .map(|each| (each.name, get_end_ms(each.expiry_ms))),
                );
                elements.any(|each| end_times.get(each.name) < Some(&get_end_ms(each.expiry_ms)))
            });
        Ok(has_ended_part.then_some(EndedData::Part))
    }
}
