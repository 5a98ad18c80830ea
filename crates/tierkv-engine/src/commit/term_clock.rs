//! The task that keeps a replica's times current between commits: its horizon (Q8) and its closed time (Q6).

use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::timeout;

use crate::namespace::Namespace;
use crate::write::HorizonChange;

/// A namespace that has reads but no commits runs a round this often.
const CLOSING_INTERVAL: Duration = Duration::from_secs(2);

impl Namespace {
    pub(super) async fn maintain_term_clock(self: Arc<Self>) {
        let namespaces = std::slice::from_ref(&self);
        loop {
            let has_term = self.get_term().is_some();
            let (change, delay_ms) = self.writer.plan_horizon(has_term);
            match change {
                Some(HorizonChange::Lower(horizon_ms)) => {
                    self.set_marked_horizon(horizon_ms);
                    if !is_bug_planted("write_precedes_held_horizon") {
                        self.engine.confirm_marks(namespaces).await;
                    }
                    self.writer.lower_horizon(horizon_ms);
                    continue;
                }
                Some(HorizonChange::Raise(horizon_ms)) => self.set_marked_horizon(horizon_ms),
                None => {}
            }
            if has_term {
                self.advance_closed_time().await;
            }
            let delay = if has_term { CLOSING_INTERVAL } else { Duration::MAX };
            let delay = delay.min(Duration::from_millis(delay_ms));
            let _ = timeout(delay, self.writer.horizon_wakeup.notified()).await;
        }
    }

    /// Lets the witnesses hold the time of the latest request, and a raised horizon. A failure delays no write.
    async fn advance_closed_time(self: &Arc<Self>) {
        // Any later time must be published (R4).
        let clock_ms = (self.get_observed_time_ms().min(self.engine.env.get_unix_ms()))
            .min(self.engine.time_source.get_unpublished_time_limit_ms());
        if clock_ms > self.get_mark().clock_ms + CLOSING_INTERVAL.as_millis() as u64 / 2 {
            self.advance_mark(0, clock_ms);
        } else if !self.is_horizon_pending() {
            return;
        }
        if self.engine.confirm_by_witnesses(std::slice::from_ref(self)).await {
            record_probe("engine.closed_time_advanced");
            let _publication = self.lock_publication();
            self.feed_state();
        }
    }
}
