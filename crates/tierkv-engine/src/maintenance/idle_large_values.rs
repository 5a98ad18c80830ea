//! Frees the pages of large values that have stopped changing, once changing ones lack memory.
//!
//! Otherwise only the namespace that lacks a loan would flush, and its values would be dirty again at once.

use std::collections::BTreeMap;
use std::sync::Weak;

use tierkv_format::key::get_position_slot;
use tierkv_runtime::instrument::record_probe;

use crate::engine::Engine;

/// A flush makes the changing values be logged whole, so it must free this fraction of the pages.
const MIN_IDLE_DIVISOR: usize = 8;

impl Engine {
    /// Call it while a namespace has large dirty rows that no loan covers.
    pub(super) fn flush_idle_large_values(&self) {
        let Some(values) = self.large_value_limit.list_values_if_due() else { return };
        let (slot_map, mut changing_bytes) =
            (self.get_cluster_record().get_slot_map(), BTreeMap::new());
        for (position, byte_count) in values {
            let id = slot_map.get_namespace(get_position_slot(position));
            *changing_bytes.entry(id).or_insert(0) += byte_count;
        }
        let namespaces = Vec::from_iter(self.namespaces.lock().values().filter_map(Weak::upgrade));
        for namespace in namespaces {
            let size = namespace.rows.measure_unflushed();
            let idle_bytes =
                size.paged_bytes.saturating_sub(*changing_bytes.get(&namespace.id).unwrap_or(&0));
            if idle_bytes > size.paged_bytes / MIN_IDLE_DIVISOR && !size.is_flush_running {
                record_probe("engine.idle_large_values_flushed");
                namespace.request_flush(namespace.progress.get_visible_batch());
            }
        }
    }
}
