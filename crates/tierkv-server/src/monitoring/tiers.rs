//! Which tier has answered the recent reads, and how much of the SSD the hot rows take.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Weak;
use std::time::Duration;

use tierkv_cache::COLD_HEAT;
use tierkv_engine::WarmUpStatistics;
use tierkv_runtime::define_statistics;

use crate::server::Server;

const READ_TIER_NAMES: [&str; 3] = ["ram", "ssd", "store"];
const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
const SAMPLE_COUNT: usize = 6;

/// Totals since the node started.
#[derive(Clone, Copy, Default)]
struct ReadCounts {
    ram_count: u64,
    miss_count: u64,
    /// The part of `miss_count` that waited for the store.
    store_count: u64,
}

/// The totals of the last minute, oldest first.
#[derive(Default)]
pub(crate) struct ReadHistory(VecDeque<ReadCounts>);

define_statistics! {
    pub(super) struct TierStatistics {
        /// Each tier's share of `recent_reads`. Empty without reads.
        recent_read_ratio_by_tier: BTreeMap<&'static str, f64>
            => Gauge.with_name("recent_read_ratio").with_label("tier"),
        /// Read commands in the last 50 to 60 seconds.
        recent_reads: u64 => Gauge,
        /// The owned rows that were read from the SSD, with all metadata and overhead.
        hot_set_bytes: usize => Gauge,
        /// `hot_set_bytes` as a share of the SSD cache.
        hot_set_ratio: Option<f64> => Gauge,
        #[serde(flatten)]
        warm_up: WarmUpStatistics,
    }
}

pub(crate) async fn sample_statistics(server: Weak<Server>) {
    loop {
        tokio::time::sleep(SAMPLE_INTERVAL).await;
        let Some(server) = server.upgrade() else { return };
        server.finish_recent_interval();
        let (counts, samples) = (server.get_read_counts(), &mut server.read_history.lock().0);
        if samples.len() == SAMPLE_COUNT {
            samples.pop_front();
        }
        samples.push_back(counts);
    }
}

impl Server {
    fn get_read_counts(&self) -> ReadCounts {
        let counts = self.get_statistics().commands_total_by_tier;
        let store_count = self.engine.get_tree_context().get_statistics().read_fetches_total;
        ReadCounts { ram_count: counts["ram"], miss_count: counts["miss"], store_count }
    }

    pub(super) fn get_tier_statistics(&self) -> TierStatistics {
        let start = {
            let samples = &self.read_history.lock().0;
            samples.front().copied().filter(|_| samples.len() == SAMPLE_COUNT).unwrap_or_default()
        };
        let end = self.get_read_counts();
        let (ram_count, miss_count) =
            (end.ram_count - start.ram_count, end.miss_count - start.miss_count);
        let (store_count, recent_reads) =
            (miss_count.min(end.store_count - start.store_count), ram_count + miss_count);
        let ratios = [ram_count, miss_count - store_count, store_count]
            .map(|count| count as f64 / recent_reads as f64);
        let context = self.engine.get_tree_context();
        let usage = context.disk_cache.get_usage();
        let hot_set_bytes = usage
            .owned
            .get_retained_bytes()
            .saturating_sub(usage.owned.level_bytes[usize::from(COLD_HEAT)]);
        TierStatistics {
            recent_read_ratio_by_tier: READ_TIER_NAMES
                .into_iter()
                .zip(ratios)
                .filter(|_| recent_reads > 0)
                .collect(),
            recent_reads,
            hot_set_bytes,
            hot_set_ratio: (usage.capacity_bytes > 0)
                .then(|| hot_set_bytes as f64 / usage.capacity_bytes as f64),
            warm_up: context.get_warm_up_statistics(),
        }
    }
}
