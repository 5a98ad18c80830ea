//! The large values that have changed since the last flush, with their edits since the last merged log.

use std::collections::BTreeMap;

use tierkv_format::edit::Edit;
use tierkv_format::{OwnedKey, Position, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

/// The changes of edits count this many times, because their replay takes longer than that of rows.
const CHANGE_WEIGHT: usize = 4;

/// A version of a large value in a batch.
pub(crate) struct LargeWrite<'a> {
    pub record: RecordRef<'a>,
    /// `None` if the value was logged whole.
    pub edit: Option<Edit<'a>>,
    /// Its part of the batch's log bytes.
    pub log_bytes: usize,
}

/// Consecutive edits of one key.
struct EditChain {
    key: OwnedKey,
    base_batch: u64,
    last_batch: u64,
    changes: Vec<u8>,
}

/// Keys that share a position replace each other's chains, and are then merged whole.
#[derive(Default)]
pub(super) struct EditChains(BTreeMap<Position, EditChain>);

impl EditChains {
    /// Returns the edit that leads from a version before `first_batch` to `record`, the version of `batch`.
    pub fn find_edit(
        &self,
        record: RecordRef<'_>,
        batch: u64,
        first_batch: u64,
    ) -> Option<Edit<'_>> {
        let EditChain { key, base_batch, last_batch, changes } =
            self.0.get(&record.get_position())?;
        let is_complete = key.view() == record.get_key()
            && *base_batch < first_batch
            && (*last_batch == batch || is_bug_planted("merge_ignores_overwrite"));
        let value_length = record.get_value_length() as u32;
        is_complete.then_some(Edit { batch, base_batch: *base_batch, value_length, changes })
    }
}

#[derive(Default)]
pub(super) struct LargeValues {
    lengths: BTreeMap<Position, usize>,
    chains: EditChains,
    /// The sum of `lengths`.
    pub value_bytes: usize,
    /// The weighted log bytes, without the first whole copy of each large value.
    pub change_bytes: usize,
    /// The memory of `chains`.
    pub chain_bytes: usize,
}

impl LargeValues {
    /// Adds a published batch of `log_bytes`, which include its `writes`.
    pub fn add_batch<'a>(
        &mut self,
        log_bytes: usize,
        writes: impl Iterator<Item = LargeWrite<'a>>,
    ) {
        self.change_bytes += log_bytes;
        for LargeWrite { record, edit, log_bytes } in writes {
            let former_length = self.lengths.insert(record.get_position(), record.get_length());
            self.value_bytes = self.value_bytes + record.get_length() - former_length.unwrap_or(0);
            if let Some(edit) = edit {
                // A base that was logged whole without being paged has counted as a change.
                let base_bytes = former_length.map_or(record.get_length(), |_| 0);
                self.change_bytes = self.change_bytes.saturating_sub(base_bytes).max(log_bytes);
                self.change_bytes =
                    self.change_bytes + CHANGE_WEIGHT * edit.changes.len() - log_bytes;
                self.add_edit(record, edit);
            } else if former_length.is_none() {
                self.change_bytes = self.change_bytes.saturating_sub(log_bytes);
            }
        }
    }

    fn add_edit(&mut self, record: RecordRef<'_>, edit: Edit<'_>) {
        let (key, former) = (record.get_key(), self.chains.0.remove(&record.get_position()));
        self.chain_bytes -= former.as_ref().map_or(0, |chain| chain.changes.capacity());
        let is_continued = |chain: &EditChain| {
            chain.key.view() == key
                && (chain.last_batch == edit.base_batch || is_bug_planted("merge_joins_any_edits"))
        };
        let mut chain = former.filter(is_continued).unwrap_or_else(|| EditChain {
            key: key.to_owned_key(),
            base_batch: edit.base_batch,
            last_batch: 0,
            changes: Vec::new(),
        });
        if chain.changes.len() + edit.changes.len() <= record.get_length() / 2 {
            chain.changes.extend_from_slice(edit.changes);
            chain.last_batch = edit.batch;
            self.chain_bytes += chain.changes.capacity();
            self.chains.0.insert(key.position, chain);
        }
    }

    pub fn take_chains(&mut self) -> EditChains {
        self.chain_bytes = 0;
        std::mem::take(&mut self.chains)
    }
}
