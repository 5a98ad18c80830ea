//! Overlaps the CPU cache misses of consecutive requests. Each stage reads what the previous one loaded.

use tierkv_cache::Guard;
use tierkv_cluster::{NamespaceGuard, RouteSnapshot};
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
    fn find_guard(&self, position: Position) -> Option<&NamespaceGuard> {
        self.routes.find_guard(self.server.slot_map.get_namespace(get_position_slot(position)))
    }

    #[inline]
    pub fn prefetch_route(&self, position: Position) {
        self.find_guard(position).inspect(|guard| guard.prefetch_state());
        self.server.engine.get_row_cache().prefetch_index(self.cache_guard, position);
    }

    #[inline]
    pub fn prefetch_bucket(&self, position: Position) {
        self.find_guard(position).inspect(|guard| guard.get_namespace().prefetch_pointers());
        self.server.engine.get_row_cache().prefetch(self.cache_guard, position);
    }

    #[inline]
    pub fn prefetch_row(&self, position: Position, is_write: bool) {
        self.server.engine.get_row_cache().prefetch_row(self.cache_guard, position);
        if is_write {
            self.server.recent_writes.prefetch_bucket(position);
        }
        self.find_guard(position).inspect(|guard| guard.get_namespace().prefetch_state(is_write));
    }
}
