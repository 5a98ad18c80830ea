//! What a script needs of its transaction: keys that it did not declare, and a rollback (U1, U2).

use smallvec::SmallVec;
use tierkv_format::{Key, Record};
use tierkv_runtime::instrument::is_bug_planted;

use super::{Content, Difference, Transaction, Version};
use crate::snapshot::get_live_record;

/// The state to which [`Transaction::roll_back`] returns.
pub struct Savepoint {
    versions: SmallVec<[Version; 2]>,
    change_bytes: usize,
    memory_bytes: usize,
    write_count: usize,
    erase_entry_count: usize,
}

impl Savepoint {
    pub fn get_key_count(&self) -> usize {
        self.versions.len()
    }
}

impl Version {
    /// The copy shares the record's buffer.
    fn create_copy(&mut self) -> Self {
        let record = self.content.share_patched_record();
        let difference = (self.difference.as_ref())
            .map(|difference| Difference { changes: difference.changes.clone(), ..*difference });
        Self { content: Content::Record(record), difference, ..*self }
    }
}

impl Transaction<'_> {
    /// Makes `key` readable. Returns false if it is not an input: the transaction is then discarded, and
    /// runs again with the key's record. Until then the key reads as the record in RAM, or else as absent,
    /// so that one run finds the keys that this one names.
    pub fn require_input(&mut self, key: Key<'_>) -> bool {
        if self.has_version(key) {
            return true;
        }
        let mut record = None;
        if !is_bug_planted("undeclared_key_is_absent") {
            self.blocks.missing_keys.push(key.to_owned_key());
            let input = self.blocks.inputs.find_input(key);
            record =
                input.and_then(|input| get_live_record(&input.record, self.get_time_ms()).ok()?.0);
        }
        self.add_read(record.unwrap_or_else(|| Record::new_tombstone(key)), None);
        false
    }

    pub fn get_slot(&self) -> u16 {
        self.slot
    }

    pub fn create_savepoint(&mut self) -> Savepoint {
        Savepoint {
            versions: self.versions.iter_mut().map(Version::create_copy).collect(),
            change_bytes: self.changes.len(),
            memory_bytes: self.memory_bytes,
            write_count: self.write_count,
            erase_entry_count: self.blocks.count_entries(),
        }
    }

    /// Undoes the writes since `savepoint`. The reply still depends on every key that was read.
    pub fn roll_back(&mut self, savepoint: Savepoint) {
        let key_count = savepoint.get_key_count();
        let later_versions = self.versions[key_count..].iter();
        self.discarded_positions.extend(later_versions.map(|version| version.get_key().position));
        self.index.retain(|index| *index < key_count);
        self.versions = savepoint.versions;
        self.changes.truncate(savepoint.change_bytes);
        (self.memory_bytes, self.write_count) = (savepoint.memory_bytes, savepoint.write_count);
        self.blocks.truncate_entries(savepoint.erase_entry_count);
    }
}
