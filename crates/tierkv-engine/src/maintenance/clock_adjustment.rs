//! Keeps the namespace clock close to the wall clock.

use std::sync::Arc;

use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;

use crate::clock::ADJUSTMENT_INTERVAL;
use crate::namespace::Namespace;

/// The resolution of the store's `Date` header, with room for the request's latency.
const STORE_CLOCK_ERROR_MS: u64 = 2000;

impl Namespace {
    pub(super) async fn run_clock_adjustment(self: Arc<Self>) {
        let engine = &self.engine;
        let max_skew_ms = engine.get_settings().max_clock_skew.as_millis() as u64;
        loop {
            sleep(ADJUSTMENT_INTERVAL).await;
            let wall_ms = engine.env.get_unix_ms();
            if self.clock.adjust(wall_ms, max_skew_ms) {
                continue;
            }
            // A jump that the store's clock confirms is a correction, as after a frozen machine resumes.
            match engine.store.estimate_unix_ms() {
                Some(store_ms) if store_ms.abs_diff(wall_ms) <= STORE_CLOCK_ERROR_MS => {
                    self.clock.adjust(wall_ms.min(store_ms + max_skew_ms), u64::MAX);
                }
                _ => record_probe("engine.clock_jump_refused"),
            }
        }
    }
}
