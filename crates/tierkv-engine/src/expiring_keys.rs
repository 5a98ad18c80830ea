//! The number of keys with a TTL, for `INFO keyspace`.

use crate::namespace::Namespace;

/// About this many bytes of the unflushed rows are examined.
const SAMPLE_BYTES: usize = 8 << 10;

impl Namespace {
    /// Returns a rough estimate. It samples the unflushed rows, and counts all keys of each part of a run
    /// that has any expiry.
    pub fn estimate_expiring_key_count(&self) -> u64 {
        let sample =
            self.rows.read_dirty_page(0, SAMPLE_BYTES).map_or(Vec::new(), |page| page.records);
        let expiring_count =
            sample.iter().filter(|row| row.view().get_expiry_ms().is_some()).count();
        let unflushed_count = self.rows.measure_unflushed().data_key_count;
        let mut key_count = (unflushed_count * expiring_count / sample.len().max(1)) as u64;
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
