//! Overlaps the CPU cache misses of consecutive requests. Each stage is one short loop over all of them,
//! and reads what an earlier stage loaded. See `journal/cache-misses.md`.

use tierkv_cache::Guard;
use tierkv_cluster::RouteSnapshot;
use tierkv_engine::Namespace;
use tierkv_format::Position;
use tierkv_format::key::get_position_slot;

use crate::server::Server;

pub(super) struct CpuPrefetcher<'a> {
    pub server: &'a Server,
    pub cache_guard: &'a Guard<'a>,
    pub routes: RouteSnapshot,
}

impl CpuPrefetcher<'_> {
    #[inline]
    fn find_namespace(&self, position: Position) -> Option<&Namespace> {
        let namespace = self.server.slot_map.get_namespace(get_position_slot(position));
        Some(self.routes.find_guard(namespace)?.get_namespace())
    }

    #[inline]
    pub fn is_local(&self, position: Position) -> bool {
        self.routes
            .find_guard(self.server.slot_map.get_namespace(get_position_slot(position)))
            .is_some()
    }

    /// `positions` are those of all keys, and `written_positions` those that the requests may write.
    pub fn prefetch_keys(&self, positions: &[Position], written_positions: &[Position]) {
        let row_cache = self.server.engine.get_row_cache();
        for &position in positions {
            let namespace = self.server.slot_map.get_namespace(get_position_slot(position));
            self.routes.find_guard(namespace).inspect(|guard| guard.prefetch_state());
            row_cache.prefetch(self.cache_guard, position);
        }
        for &position in written_positions {
            self.server.recent_writes.prefetch_bucket(position);
            self.server.recent_writes.slots.prefetch_slot(get_position_slot(position));
            self.find_namespace(position).inspect(|namespace| namespace.prefetch_write_state());
        }
        for &position in positions {
            self.find_namespace(position).inspect(|namespace| namespace.prefetch_read_state());
        }
        for &position in written_positions {
            self.find_namespace(position)
                .inspect(|namespace| namespace.prefetch_write_targets(position));
        }
        row_cache.prefetch_published_rows(self.cache_guard, positions);
    }
}
