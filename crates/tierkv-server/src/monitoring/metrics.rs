//! The counters and latency histograms of one worker thread.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::MutexGuard;
use tierkv_commands::{COMMANDS, Command, CommandKind};
use tierkv_engine::ReplicaRefusal;
use tierkv_runtime::define_statistics;
use tokio::time::Instant;

use super::load_samples::LoadSampler;
use super::slow_log::SlowCommand;
use super::users::UserCounts;
use crate::connection::{ReleaseCondition, Request, WriteDelay};
use crate::failure::{FAILURE_CODES, Failure};
use crate::security::User;
use crate::worker::Worker;

/// The upper bounds of the latency buckets; the last bucket has none.
pub(super) const BUCKET_BOUNDS_US: [u64; 17] = [
    25, 50, 100, 250, 500, 1_000, 2_500, 5_000, 10_000, 25_000, 50_000, 100_000, 250_000, 500_000,
    1_000_000, 2_000_000, 5_000_000,
];

/// What a command waited for.
pub(super) const TIER_NAMES: [&str; 5] = ["none", "ram", "miss", "commit", "forwarded"];
const NONE_TIER_INDEX: usize = 0;
const COMMIT_TIER_INDEX: usize = 3;
const FORWARDED_TIER_INDEX: usize = 4;

/// Returns an index into [`TIER_NAMES`].
#[inline]
fn get_tier_index(label: CommandLabel, condition: ReleaseCondition) -> usize {
    let is_write =
        || COMMANDS.get(usize::from(label.command_index)).is_some_and(|command| command.is_write());
    match (condition, label.slot) {
        (ReleaseCondition::Immediate, _) | (ReleaseCondition::Completed, None) => NONE_TIER_INDEX,
        (ReleaseCondition::Confirmed(_), _) => 1,
        // A write that was refused, or changed nothing, is no cache miss.
        (ReleaseCondition::Completed, _) if is_write() => NONE_TIER_INDEX,
        (ReleaseCondition::Completed, Some(_)) | (ReleaseCondition::Loaded(_), _) => 2,
        (ReleaseCondition::Committed, _) => COMMIT_TIER_INDEX,
        (ReleaseCondition::Forwarded { .. }, _) => FORWARDED_TIER_INDEX,
    }
}

#[derive(Clone, Copy)]
pub(crate) struct CommandLabel {
    /// An index into `COMMANDS`, or its length for an invalid request.
    command_index: u16,
    pub slot: Option<u16>,
}

impl CommandLabel {
    pub const INVALID: Self = Self { command_index: COMMANDS.len() as u16, slot: None };

    #[inline]
    pub fn new(request: &Request<'_>, slot: Option<u16>) -> Self {
        Self { command_index: request.command.id as u16, slot }
    }

    pub fn get_command(self) -> Option<&'static Command> {
        COMMANDS.get(usize::from(self.command_index))
    }
}

/// The sender of a command.
#[derive(Clone, Copy)]
pub(crate) struct ClientLabel<'a> {
    pub peer_address: &'a Arc<str>,
    /// `None` before authentication, and on a peer link.
    pub user: Option<&'a User>,
}

#[inline]
fn is_read_command(command_index: usize) -> bool {
    COMMANDS.get(command_index).is_some_and(|command| command.kind == CommandKind::Read)
}

fn get_command_name(command_index: usize) -> &'static str {
    COMMANDS.get(command_index).map_or("invalid", |command| command.name)
}

#[derive(Clone, Debug, Default)]
pub(super) struct Histogram {
    pub sum_us: u64,
    pub bucket_counts: [u64; BUCKET_BOUNDS_US.len() + 1],
}

impl Histogram {
    pub fn get_count(&self) -> u64 {
        self.bucket_counts.iter().sum()
    }

    pub fn add_histogram(&mut self, other: &Self) {
        self.sum_us += other.sum_us;
        add_counts(&mut self.bucket_counts, &other.bucket_counts);
    }

    /// Returns the samples that were added since the copy `earlier`.
    pub fn subtract_histogram(&self, earlier: &Self) -> Self {
        let subtract = |index: usize| self.bucket_counts[index] - earlier.bucket_counts[index];
        Self { sum_us: self.sum_us - earlier.sum_us, bucket_counts: std::array::from_fn(subtract) }
    }

    /// Interpolates within a bucket, as Prometheus does. Returns `None` without samples.
    pub fn estimate_quantile_seconds(&self, quantile: f64) -> Option<f64> {
        let (mut rank, mut lower_us) = (self.get_count() as f64 * quantile, 0.0);
        for (upper_us, count) in BUCKET_BOUNDS_US.into_iter().zip(self.bucket_counts) {
            let (upper_us, count) = (upper_us as f64, count as f64);
            if count > 0.0 && rank <= count {
                return Some((lower_us + (upper_us - lower_us) * rank / count) / 1e6);
            }
            (rank, lower_us) = (rank - count, upper_us);
        }
        (rank > 0.0).then_some(lower_us / 1e6)
    }
}

define_statistics! {
    pub struct ConnectionCounters {
        /// Logins with a wrong user name or password.
        authentication_failures_total: u64 => Counter,
        /// TLS handshakes that failed or timed out.
        tls_handshake_failures_total: u64 => Counter,
        /// Connections that were closed because of malformed input.
        protocol_errors_total: u64 => Counter,
        /// Connections that were closed because they did not authenticate, send or read in time.
        client_timeouts_total: u64 => Counter,
        /// Connections that their client closed while a write was unanswered.
        abandoned_write_connections_total: u64 => Counter,
        /// Writes that were refused because they, or an earlier write, did not start in `write_timeout`.
        expired_writes_total: u64 => Counter,
        /// Writes of closed connections that were dropped because a later write had overtaken them.
        superseded_writes_total: u64 => Counter,
        /// Groups of reads whose replies had to wait for an earlier write of their connection.
        read_batches_behind_writes_total: u64 => Counter,
        /// Forwarded messages that were repeated because the owner's witnesses did not confirm them.
        failed_entry_rounds_total: u64 => Counter,
        /// Reads that this node also sent to a replica, because their owner was late or silent.
        hedged_reads_total: u64 => Counter,
        /// Hedged reads whose reply came from the replica.
        hedged_reads_won_total: u64 => Counter,
        /// Hedged reads that the replica refused, or that were lost with its link.
        hedged_reads_refused_total: u64 => Counter,
        /// Hedged reads that this node refused as a replica.
        replica_refusals_total_by_cause: BTreeMap<ReplicaRefusal, u64>
            => Counter.with_name("replica_refusals_total").with_label("cause"),
        /// Late reads that got no hedge, because hedges had used up their 5% of all reads.
        hedges_over_budget_total: u64 => Counter,
        /// How often flow control made a connection wait before a write.
        write_delays_total_by_cause: BTreeMap<WriteDelay, u64>
            => Counter.with_name("write_delays_total").with_label("cause"),
    }
}

#[repr(align(128))]
pub(crate) struct WorkerMetrics {
    pub counters: ConnectionCounters,
    pub abandoned_write_warning_time: Option<Instant>,
    pub failure_counts: [u64; FAILURE_CODES.len()],
    pub(super) reads_behind_commits: Histogram,
    pub(super) load_sampler: LoadSampler,
    pub(super) user_counts: BTreeMap<Arc<str>, UserCounts>,
    histograms: Box<[[Histogram; TIER_NAMES.len()]]>,
}

impl Default for WorkerMetrics {
    fn default() -> Self {
        Self {
            counters: ConnectionCounters::default(),
            abandoned_write_warning_time: None,
            failure_counts: Default::default(),
            reads_behind_commits: Histogram::default(),
            load_sampler: LoadSampler::default(),
            user_counts: BTreeMap::new(),
            histograms: vec![Default::default(); COMMANDS.len() + 1].into(),
        }
    }
}

impl WorkerMetrics {
    #[inline]
    pub fn update_user(&mut self, user: &User, update: impl FnOnce(&mut UserCounts)) {
        // Cloning the name each time would write to a reference count that all threads share.
        match self.user_counts.get_mut(&user.name) {
            Some(counts) => update(counts),
            None => update(self.user_counts.entry(user.name.clone()).or_default()),
        }
    }

    pub(super) fn add_metrics(&mut self, other: &Self) {
        let (total, counters) = (&mut self.counters, &other.counters);
        total.authentication_failures_total += counters.authentication_failures_total;
        total.tls_handshake_failures_total += counters.tls_handshake_failures_total;
        total.protocol_errors_total += counters.protocol_errors_total;
        total.client_timeouts_total += counters.client_timeouts_total;
        total.abandoned_write_connections_total += counters.abandoned_write_connections_total;
        total.expired_writes_total += counters.expired_writes_total;
        total.superseded_writes_total += counters.superseded_writes_total;
        total.read_batches_behind_writes_total += counters.read_batches_behind_writes_total;
        total.failed_entry_rounds_total += counters.failed_entry_rounds_total;
        total.hedged_reads_total += counters.hedged_reads_total;
        total.hedged_reads_won_total += counters.hedged_reads_won_total;
        total.hedged_reads_refused_total += counters.hedged_reads_refused_total;
        total.hedges_over_budget_total += counters.hedges_over_budget_total;
        for (cause, count) in &counters.replica_refusals_total_by_cause {
            *total.replica_refusals_total_by_cause.entry(*cause).or_default() += count;
        }
        for cause in WriteDelay::ALL {
            *total.write_delays_total_by_cause.entry(cause).or_default() +=
                counters.write_delays_total_by_cause.get(&cause).unwrap_or(&0);
        }
        add_counts(&mut self.failure_counts, &other.failure_counts);
        let totals = self.histograms.as_flattened_mut().iter_mut();
        for (total, histogram) in totals.zip(other.histograms.as_flattened()) {
            total.add_histogram(histogram);
        }
        self.reads_behind_commits.add_histogram(&other.reads_behind_commits);
    }

    /// Returns the reads that this node has forwarded.
    pub(super) fn sum_forwarded_reads(&self) -> Histogram {
        let mut total = Histogram::default();
        for (_, by_tier) in
            self.histograms.iter().enumerate().filter(|(index, _)| is_read_command(*index))
        {
            total.add_histogram(&by_tier[FORWARDED_TIER_INDEX]);
        }
        total
    }

    /// Returns each used histogram with the names of its command and tier.
    pub(super) fn get_histograms(
        &self,
    ) -> impl Iterator<Item = (&'static str, &'static str, &Histogram)> {
        let histograms = self.histograms.iter().enumerate().flat_map(|(command_index, by_tier)| {
            let command_name = get_command_name(command_index);
            TIER_NAMES
                .into_iter()
                .zip(by_tier)
                .map(move |(tier, histogram)| (command_name, tier, histogram))
        });
        histograms.filter(|(_, _, histogram)| histogram.get_count() > 0)
    }
}

fn add_counts(totals: &mut [u64], counts: &[u64]) {
    totals.iter_mut().zip(counts).for_each(|(total, count)| *total += count);
}

/// Records replies that leave together, with one lock and one clock read for all of them.
pub(crate) struct LatencyRecorder<'a> {
    worker: &'a Worker,
    client: ClientLabel<'a>,
    metrics: MutexGuard<'a, WorkerMetrics>,
    now: Instant,
    batch_start_time: Option<Instant>,
    duration_us: u64,
    bucket_index: usize,
    is_slow: bool,
    has_logged: bool,
    command_count: u64,
    error_count: u64,
    /// When the reply to a write last left the connection. The commands that had arrived waited for its commit.
    pub write_reply_time: Option<Instant>,
}

impl<'a> LatencyRecorder<'a> {
    #[inline]
    pub fn new(worker: &'a Worker, client: ClientLabel<'a>) -> Self {
        let (metrics, now) = (worker.metrics.lock(), Instant::now());
        let (duration_us, bucket_index, is_slow, has_logged) = Default::default();
        Self {
            worker,
            client,
            metrics,
            now,
            batch_start_time: None,
            duration_us,
            bucket_index,
            is_slow,
            has_logged,
            command_count: 0,
            error_count: 0,
            write_reply_time: None,
        }
    }

    /// Sets the arrival time of the following commands.
    #[inline]
    pub fn select_batch(&mut self, start_time: Instant) {
        if self.batch_start_time.replace(start_time) == Some(start_time) {
            return;
        }
        let duration = self.now.duration_since(start_time);
        self.duration_us = duration.as_micros() as u64;
        self.bucket_index = BUCKET_BOUNDS_US.partition_point(|bound| *bound < self.duration_us);
        self.is_slow =
            !self.has_logged && duration >= self.worker.server.config.slowlog_threshold.get();
    }

    #[inline]
    pub fn record_command(&mut self, label: CommandLabel, condition: ReleaseCondition) {
        let tier_index = get_tier_index(label, condition);
        let histogram = &mut self.metrics.histograms[usize::from(label.command_index)][tier_index];
        histogram.sum_us += self.duration_us;
        histogram.bucket_counts[self.bucket_index] += 1;
        self.command_count += 1;
        if self.is_slow {
            self.log_slow_command(label);
        }
        match tier_index {
            NONE_TIER_INDEX => return,
            COMMIT_TIER_INDEX => self.write_reply_time = Some(self.now),
            FORWARDED_TIER_INDEX if !is_read_command(label.command_index.into()) => {
                self.write_reply_time = Some(self.now)
            }
            // The entry node counts a forwarded read.
            _ if self.batch_start_time < self.write_reply_time && self.client.user.is_some() => {
                let histogram = &mut self.metrics.reads_behind_commits;
                histogram.sum_us += self.duration_us;
                histogram.bucket_counts[self.bucket_index] += 1;
            }
            _ => {}
        }
        if self.metrics.load_sampler.count_command() {
            // The owner counts the slot of a forwarded command.
            let slot = label.slot.filter(|_| tier_index != FORWARDED_TIER_INDEX);
            self.metrics.load_sampler.record_sample(slot, self.client.user, self.duration_us);
        }
    }

    /// Logs only the first slow command, because the rest of the pipeline waited for it.
    #[cold]
    fn log_slow_command(&mut self, label: CommandLabel) {
        (self.is_slow, self.has_logged) = (false, true);
        self.worker.server.slow_log.lock().add_entry(SlowCommand {
            unix_ms: self.worker.server.env.get_unix_ms(),
            duration: Duration::from_micros(self.duration_us),
            command_name: get_command_name(label.command_index.into()),
            slot: label.slot,
            peer_address: self.client.peer_address.clone(),
        });
    }

    pub fn record_failure(&mut self, failure: &Failure) {
        self.error_count += u64::from(!matches!(failure, Failure::Redirect(_)));
        // The owner has counted a forwarded one.
        self.metrics.failure_counts[failure.get_code_index()] +=
            u64::from(!matches!(failure, Failure::Forwarded(_)));
    }
}

impl Drop for LatencyRecorder<'_> {
    #[inline]
    fn drop(&mut self) {
        if let Some(user) = self.client.user {
            self.metrics.update_user(user, |counts| {
                counts.command_count += self.command_count;
                counts.error_count += self.error_count;
            });
        }
    }
}
