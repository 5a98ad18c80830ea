//! A dropped prefix counts as a ledger entry for each of its keys (J3).

use tierkv_format::{Key, Manifest};
use tierkv_runtime::instrument::is_bug_planted;

use super::{Ledger, Source};

impl Ledger {
    /// Call it before any request is evaluated after the swap of `manifest`.
    pub fn set_dropped_prefixes(&self, manifest: &Manifest) {
        self.dropped_prefixes.lock().clone_from(&manifest.tree.dropped_prefixes);
    }

    /// See [`Source::find_included_batch`].
    pub fn find_included_batch(&self, source: Source) -> u64 {
        self.timeline.lock().find_included_batch(source)
    }

    pub fn is_dropped_since(&self, key: Key<'_>, source: Source, cutoff_ms: u64) -> bool {
        self.dropped_prefixes.lock().iter().filter(|each| each.matches_key(key)).any(|each| {
            let included_batch = self.timeline.lock().find_included_batch(source);
            each.applies_to_source(cutoff_ms, source.last_batch, included_batch)
                && !is_bug_planted("import_ignores_drop")
        })
    }

    /// Call it before publishing the removal of a deletion from before `floor_ms` and `floor_batch`.
    pub fn raise_floor(&self, floor_ms: u64, floor_batch: u64) {
        let mut timeline = self.timeline.lock();
        timeline.raise_floor_batch(floor_batch);
        if let Some(info) = timeline.get_info() {
            info.floor_ms = info.floor_ms.map(|current_ms| current_ms.max(floor_ms));
        }
    }
}
