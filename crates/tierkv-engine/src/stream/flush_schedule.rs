//! Decides when the members of a stream flush. It performs no I/O and reads no clock.
//!
//! Each member flushes once in a *cycle*, at a phase of its own. So flushes are evenly spaced and as
//! large as possible, and a takeover replays half a cycle on average. See `journal/flush-schedule.md`.

use std::collections::VecDeque;
use std::time::Duration;

use tierkv_format::{NamespaceId, StreamManifest};

use crate::config::EngineConfig;

/// The log bytes of a cycle. Two successors of one core each replay the first within a second.
const CYCLE_BYTES: (usize, usize) = (256 << 20, 1 << 30);
/// A cycle grows beyond the first of [`CYCLE_BYTES`] to last this long.
const MIN_CYCLE_DURATION: Duration = Duration::from_secs(10);
/// A member skips its phase if its oldest batch is younger than this fraction of a cycle.
const MIN_FLUSHED_FRACTION: f64 = 0.25;
/// The unflushed rows of all members take about this multiple of `memtable_bytes`, at most.
const MEMTABLE_COUNT: usize = 8;
/// Its multiples have evenly spread fractions.
const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;

/// Returns the most logs in a cycle. Many members mean few nodes, whose takeovers share downloads.
pub(super) fn get_cycle_log_count(config: &EngineConfig, member_count: usize) -> usize {
    config.flush_log_count.saturating_mul((member_count / 4).clamp(1, 8))
}

/// The state of the node at a swap of its stream.
#[derive(Clone, Copy)]
pub(super) struct StreamLoad {
    pub member_count: usize,
    /// The memory of all unflushed rows.
    pub memory_bytes: usize,
    /// The time since the previous swap.
    pub elapsed: Duration,
}

#[derive(Default)]
pub(super) struct FlushSchedule {
    /// The number of cycles so far.
    progress: f64,
    /// The progress before each log from `first_log` on.
    log_progress: VecDeque<f64>,
    first_log: u32,
}

impl FlushSchedule {
    /// Advances the cycle by the new logs of the published `manifest`.
    pub fn record_publication(
        &mut self,
        manifest: &StreamManifest,
        config: &EngineConfig,
        load: StreamLoad,
    ) {
        self.log_progress.drain(..(manifest.first_log - self.first_log) as usize);
        self.first_log = manifest.first_log;
        let new_logs = &manifest.logs[self.log_progress.len()..];
        self.log_progress.resize(manifest.logs.len(), self.progress);

        let log_bytes = new_logs.iter().map(|log| log.length).sum::<u64>() as f64;
        let pool_bytes = config.memtable_memory_bytes;
        let get_fraction =
            |cycle_bytes: usize| log_bytes / cycle_bytes.min(pool_bytes.saturating_mul(2)) as f64;
        let target_bytes =
            config.memtable_bytes.saturating_mul(MEMTABLE_COUNT).min(pool_bytes / 3).max(1) as f64;
        // Half a cycle is unflushed. The factor corrects for overwrites and for the overhead of rows.
        let memory_ratio = (load.memory_bytes as f64 / target_bytes).min(2.0);
        let memory_factor = (memory_ratio * memory_ratio) * (memory_ratio * memory_ratio);
        let fractions = [
            new_logs.len() as f64 / get_cycle_log_count(config, load.member_count) as f64,
            get_fraction(CYCLE_BYTES.0).min(load.elapsed.div_duration_f64(MIN_CYCLE_DURATION)),
            get_fraction(CYCLE_BYTES.1),
            log_bytes / (2.0 * target_bytes) * memory_factor,
        ];
        self.progress += fractions.into_iter().fold(0.0, f64::max).min(2.0);
    }

    /// Returns whether `namespace`, whose oldest unflushed batch is in `log_number`, must flush.
    pub fn is_flush_due(&self, namespace: NamespaceId, log_number: u32) -> bool {
        let phase = (f64::from(namespace) * GOLDEN_RATIO).fract();
        let log_progress = self.log_progress[(log_number - self.first_log) as usize];
        (log_progress + MIN_FLUSHED_FRACTION - phase).ceil() + phase <= self.progress
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::stream::StreamLogInfo;

    use super::*;

    const MEMBER_COUNT: usize = 160;

    /// Publishes ten logs a second, whose rows take `memory_ratio` times their length. Returns the mean
    /// log bytes of a flush, the most unflushed log bytes, and the most flushes for one log.
    fn run_stream(config: &EngineConfig, log_bytes: u64, memory_ratio: f64) -> (u64, u64, u64) {
        let (mut schedule, mut manifest) = (FlushSchedule::default(), StreamManifest::default());
        let (mut oldest_logs, elapsed) = ([0; MEMBER_COUNT], Duration::from_millis(100));
        let (mut flush_counts, mut max_bytes, log_count) = (Vec::new(), 0, 10_000);
        for next_log in 1..=log_count {
            let first_log = *oldest_logs.iter().min().unwrap();
            manifest.logs.drain(..(first_log - manifest.first_log) as usize);
            manifest.first_log = first_log;
            manifest.logs.push(StreamLogInfo { length: log_bytes, ..StreamLogInfo::default() });
            let batch_count: u32 = oldest_logs.iter().map(|oldest| next_log - oldest).sum();
            let unflushed_bytes = u64::from(batch_count) * log_bytes / MEMBER_COUNT as u64;
            max_bytes = unflushed_bytes.max(max_bytes);
            let memory_bytes = (unflushed_bytes as f64 * memory_ratio) as usize;
            let load = StreamLoad { member_count: MEMBER_COUNT, memory_bytes, elapsed };
            schedule.record_publication(&manifest, config, load);
            let due =
                (0..).zip(&mut oldest_logs).filter(|(id, log)| schedule.is_flush_due(*id, **log));
            flush_counts.push(
                due.map(|(_, oldest_log)| *oldest_log = next_log).fold(0, |count, ()| count + 1),
            );
        }
        let flush_bytes = u64::from(log_count) * log_bytes / flush_counts.iter().sum::<u64>();
        (flush_bytes, max_bytes, flush_counts.into_iter().max().unwrap())
    }

    #[test]
    fn flushes_are_spread_over_a_cycle_of_which_half_is_unflushed() {
        let (flush_bytes, unflushed_bytes, burst) =
            run_stream(&EngineConfig::default(), 440_000, 1.0);
        assert!(flush_bytes > 1_600_000 && burst <= 1, "{flush_bytes}, {burst}");
        assert!(unflushed_bytes < CYCLE_BYTES.0 as u64 * 55 / 100, "{unflushed_bytes}");
    }

    #[test]
    fn fast_stream_has_longer_cycles_as_far_as_memory_allows() {
        let config = EngineConfig::default();
        assert!(run_stream(&config, 8 << 20, 0.2).0 > 5_000_000);
        let (_, unflushed_bytes, _) = run_stream(&config, 8 << 20, 3.0);
        assert!(
            unflushed_bytes * 3 < config.memtable_memory_bytes as u64 * 2 / 3,
            "{unflushed_bytes}"
        );
    }

    #[test]
    fn small_memtables_limit_the_memory_and_not_the_log_bytes() {
        let config = EngineConfig { memtable_bytes: 2 << 20, ..EngineConfig::default() };
        let (flush_bytes, unflushed_bytes, _) = run_stream(&config, 200_000, 0.5);
        assert!(flush_bytes > 300_000, "{flush_bytes}");
        assert!(unflushed_bytes / 2 < 24 << 20, "{unflushed_bytes}");
    }
}
