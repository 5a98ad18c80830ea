//! The commands and errors of each user, counted on their entry node.

use std::collections::BTreeMap;
use std::sync::Arc;

use tierkv_runtime::define_statistics;

use crate::server::Server;

#[derive(Clone, Copy, Default)]
pub(crate) struct UserCounts {
    pub command_count: u64,
    pub error_count: u64,
    pub denial_count: u64,
    pub delay_count: u64,
}

define_statistics! {
    pub(super) struct UserStatistics {
        /// Commands that were answered.
        commands_total: BTreeMap<String, u64> => Counter.with_label("user"),
        /// Commands that were refused or failed, without redirects and errors that depend on a value, such as `WRONGTYPE`.
        errors_total: BTreeMap<String, u64> => Counter.with_label("user"),
        /// Those of the errors that were `NOPERM`, or `NOAUTH` after a reload.
        denials_total: BTreeMap<String, u64> => Counter.with_label("user"),
        /// How often `max_commands_per_second` made a connection wait.
        delays_total: BTreeMap<String, u64> => Counter.with_label("user"),
    }
}

impl Server {
    pub(super) fn get_user_statistics(&self) -> UserStatistics {
        let mut statistics = UserStatistics::default();
        let mut add_counts = |name: &Arc<str>, counts: UserCounts| {
            for (totals, count) in [
                (&mut statistics.commands_total, counts.command_count),
                (&mut statistics.errors_total, counts.error_count),
                (&mut statistics.denials_total, counts.denial_count),
                (&mut statistics.delays_total, counts.delay_count),
            ] {
                *totals.entry(name.to_string()).or_default() += count;
            }
        };
        self.users
            .lock()
            .list_user_names()
            .for_each(|name| add_counts(&name, UserCounts::default()));
        for metrics in self.worker_metrics.lock().iter() {
            metrics.lock().user_counts.iter().for_each(|(name, counts)| add_counts(name, *counts));
        }
        statistics
    }
}
