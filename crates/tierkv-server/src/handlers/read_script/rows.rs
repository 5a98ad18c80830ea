//! The published rows on which one run of a read-only script works.

use std::collections::BTreeMap;
use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_commands::{Arguments, Command, ReplyWriter};
use tierkv_engine::{Namespace, Read, Snapshot, TimeBounds};
use tierkv_format::{KeyHasher, OwnedKey, Record};
use tierkv_runtime::instrument::is_bug_planted;

use crate::handlers::read::render_records;
use crate::handlers::transaction_work::estimate_work_bytes;

pub(crate) struct PublishedRows<'a> {
    pub slot: u16,
    pub time: TimeBounds,
    namespace: &'a Arc<Namespace>,
    hasher: KeyHasher,
    records: BTreeMap<&'a [u8], &'a Option<Record>>,
    /// The keys that the snapshot lacks. If there are any, the run is discarded.
    missing_records: BTreeMap<Vec<u8>, Option<Record>>,
}

impl<'a> PublishedRows<'a> {
    /// `snapshot` has the records of `keys`, which are in `slot`.
    pub(super) fn new(
        namespace: &'a Arc<Namespace>,
        slot: u16,
        hasher: KeyHasher,
        keys: &'a [OwnedKey],
        snapshot: &'a Snapshot,
    ) -> Self {
        Self {
            slot,
            time: TimeBounds { now_ms: snapshot.now_ms, latest_ms: snapshot.now_ms },
            namespace,
            hasher,
            records: keys.iter().map(|key| &key.bytes[..]).zip(&snapshot.records).collect(),
            missing_records: BTreeMap::new(),
        }
    }

    /// Makes `key` readable, and returns false if it was not. It then reads as its row in RAM, or else
    /// as absent, so that one run finds the keys that this one names.
    pub fn require_key(&mut self, key: &[u8]) -> bool {
        if self.find_record(key).is_some() {
            return true;
        }
        let record = match self.namespace.read(&[self.hasher.hash_key(key)]) {
            Read::Ready(mut snapshot) => snapshot.records.pop().flatten(),
            Read::Loaded(_) | Read::Pending(_) => None,
        };
        self.missing_records.insert(key.to_vec(), record);
        false
    }

    fn find_record(&self, key: &[u8]) -> Option<&Option<Record>> {
        self.records.get(key).copied().or_else(|| self.missing_records.get(key))
    }

    /// Runs a read whose keys have passed [`Self::require_key`], and returns its work in copied bytes.
    pub fn run_command(
        &self,
        command: &'static Command,
        arguments: Arguments<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> u64 {
        let get_record = |key| self.find_record(key).expect("the key is required").clone();
        let records = SmallVec::<[_; 2]>::from_iter(command.get_keys(arguments).map(get_record));
        render_records(command, arguments, &records, self.time.now_ms, writer);
        let row_bytes = records.iter().flatten().map(|row| row.view().get_value_length()).sum();
        estimate_work_bytes(command, arguments, row_bytes, false)
    }

    pub(super) fn into_missing_keys(self) -> Vec<OwnedKey> {
        let keys =
            self.missing_records.keys().filter(|_| !is_bug_planted("undeclared_key_is_absent"));
        keys.map(|key| self.hasher.hash_key(key).to_owned_key()).collect()
    }
}
