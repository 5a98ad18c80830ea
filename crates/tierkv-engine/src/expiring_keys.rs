//! The number of keys with a TTL, for `INFO keyspace`.

use crate::memtable::is_request;
use crate::namespace::Namespace;

/// About this many records of a memtable are examined.
const SAMPLE_SIZE: usize = 256;

impl Namespace {
    /// Returns a rough estimate. It samples the memtables, and counts all keys of each part of a run
    /// that has any expiry.
    pub fn estimate_expiring_key_count(&self) -> u64 {
        let mut key_count = 0;
        for memtable in self.visible.read().iter().flat_map(|visible| visible.get_memtables()) {
            let batches = memtable.get_batches();
            let record_count: usize = batches.iter().map(|batch| batch.get_locations().len()).sum();
            let (mut sampled_count, mut expiring_count) = (0, 0);
            for batch in batches {
                for location in batch.get_locations().iter().step_by(record_count / SAMPLE_SIZE + 1)
                {
                    let has_ttl = batch.get_view(location).get_expiry().key_ms.is_some();
                    sampled_count += 1;
                    expiring_count += usize::from(has_ttl && !is_request(location.position));
                }
            }
            key_count += (memtable.get_key_count() * expiring_count / sampled_count.max(1)) as u64;
        }
        let manifest = self.get_published();
        let runs = manifest.tree.runs.iter();
        let live_runs =
            runs.filter(|run| Some(run.last_batch) > manifest.tree.cleared_through_batch);
        for summary in live_runs.flat_map(|run| &run.parts).map(|part| &part.summary) {
            if summary.earliest_expiry_ms.is_some() {
                key_count += summary
                    .record_count
                    .saturating_sub(summary.tombstone_count + summary.request_count);
            }
        }
        key_count
    }
}
