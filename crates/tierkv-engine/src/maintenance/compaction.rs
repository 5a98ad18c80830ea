//! Scheduling compactions, and publishing their steps.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::Retention;
use tierkv_runtime::instrument::record_probe;
use tierkv_tree::{Compaction, Tree};
use tokio::sync::{SemaphorePermit, mpsc, oneshot};
use tokio::time::{Instant, sleep, sleep_until};

use super::merge_delay::{MergeDelay, TreeSize};
use crate::Backlog;
use crate::error::EngineError;
use crate::namespace::Namespace;

const MAX_RUNNING_COMPACTION_COUNT: usize = 4;
/// A compaction for erasure is spread over time, but reads at least this many bytes per second.
const MIN_ERASURE_RATE: f64 = 32e6;
/// How long one compaction waits in all for the SSD's heat, and how often it checks.
const MAX_HEAT_WAIT: Duration = Duration::from_secs(30);
const HEAT_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Asks for a merge of all runs.
pub(super) struct FullCompactionRequest {
    /// The merge must discard what died before this time.
    pub erasure_ms: u64,
    /// Receives `erasure_ms` once the merge is published, or the earlier time of a merge that a
    /// former owner started and that was resumed instead.
    pub sender: oneshot::Sender<u64>,
}

/// What the compactions of one namespace share.
#[derive(Default)]
struct Signals {
    /// An erasure waits for the other compactions to end.
    is_interrupted: AtomicBool,
    /// The steps that have failed since one was published.
    failure_count: AtomicU64,
}

impl Namespace {
    /// Returns what compaction may discard, according to the published manifest alone (R4, W8).
    pub(super) fn get_retention(&self) -> Retention {
        let (manifest, settings) = (self.get_published(), self.engine.get_settings());
        let now_ms = self.get_expiry_cutoff_ms(manifest.clock_ms);
        let floor_ms = manifest.ledger.as_ref().and_then(|ledger| ledger.floor_ms).unwrap_or(0);
        let retention_start_ms =
            manifest.clock_ms.saturating_sub(settings.ledger_retention.as_millis() as u64);
        Retention {
            now_ms,
            request_floor_ms: manifest.request_floor_ms,
            ledger_commit: self.ledger.get_oldest_commit(),
            // A repair raises the floor past intact entries, and ERASURE needs those of unerased deletes.
            ledger_floor_ms: floor_ms.min(retention_start_ms).min(manifest.erased_before_ms),
            max_ledger_ms: None,
            erased_before_ms: manifest.erased_before_ms,
            // The swap that flushes an import's first entry also lists that import.
            first_tracked_batch: (manifest
                .ledger
                .iter()
                .flat_map(|ledger| &ledger.tracked_imports))
            .map(|import| import.first_batch)
            .fold(manifest.get_flushed_batch() + 1, u64::min),
            first_restorable_batch: (manifest.tree.barriers.iter().map(|barrier| barrier.batch))
                .fold(manifest.get_flushed_batch(), u64::min)
                + 1,
            reply_cutoff_ms: manifest
                .clock_ms
                .saturating_sub(settings.get_reply_retention_ms())
                .min(now_ms),
        }
    }

    pub(super) async fn run_compactions(
        self: Arc<Self>,
        mut full_requests: mpsc::Receiver<FullCompactionRequest>,
    ) {
        let signals = Signals::default();
        let mut published = self.published.subscribe();
        let mut busy: Vec<Compaction> = Vec::new();
        let mut running = FuturesUnordered::new();
        let mut recheck = pin!(self.recheck_object());
        let mut full_request: Option<FullCompactionRequest> = None;
        // The running merge for `full_request`, and the time with which that merge started.
        let mut erasure: Option<(Compaction, u64)> = None;
        let mut earliest_erasure = Instant::now();
        let mut merge_delay = None;
        let mut next_permit = pin!(self.engine.compaction_permits.acquire());
        let mut permit = None;
        let mut _backlog_reports = None;
        loop {
            let Ok(tree) = self.get_tree() else { return };
            let is_delayed = Instant::now() < earliest_erasure;
            let is_erasure_due = full_request.is_some()
                && erasure.is_none()
                && !is_delayed
                && tree.list_blocked_runs().is_empty();
            let is_interrupted = is_erasure_due && !busy.is_empty();
            signals.is_interrupted.store(is_interrupted, Ordering::Relaxed);
            if let Some(request) = full_request.take_if(|_| is_erasure_due && busy.is_empty()) {
                erasure = tree.plan_erasure(request.erasure_ms);
                match &erasure {
                    Some((compaction, _)) => {
                        busy.push(compaction.clone());
                        running.push(self.run_compaction(compaction.clone(), true, None, &signals));
                        full_request = Some(request);
                    }
                    None => drop(request.sender.send(request.erasure_ms)),
                }
            }
            let (mut merge_time, mut needs_permit) = (None, false);
            while !is_interrupted
                && busy.len() < MAX_RUNNING_COMPACTION_COUNT
                && let Some(compaction) = tree.plan_compaction(&busy.iter().collect::<Vec<_>>())
            {
                if tree.can_delay(&compaction) {
                    merge_time = self.delay_merge(&tree, &mut merge_delay);
                }
                // Planning again once there is a permit includes the runs that arrived meanwhile.
                needs_permit = merge_time.is_none() && permit.is_none();
                if merge_time.is_some() || needs_permit {
                    break;
                }
                merge_delay = None;
                busy.push(compaction.clone());
                running.push(self.run_compaction(compaction, false, permit.take(), &signals));
            }
            permit = None;
            if !needs_permit {
                next_permit.set(self.engine.compaction_permits.acquire());
            }
            // Slowing the whole node would not help runs that cannot be merged.
            let is_behind = tree.has_excess_runs()
                && (needs_permit || !busy.is_empty())
                && signals.failure_count.load(Ordering::Relaxed) == 0;
            _backlog_reports = is_behind.then(|| {
                let slow_writers = || self.engine.slow_writers(Backlog::Compaction);
                (self.engine.env.report_backlog(), (tree.get_debt() > 0.0).then(slow_writers))
            });
            drop(tree);
            tokio::select! {
                biased;
                Some((ended, is_finished)) = running.next() => {
                    busy.retain(|compaction| *compaction != ended);
                    if let Some((_, erasure_ms)) = erasure.take_if(|(merge, _)| *merge == ended) {
                        match full_request.take_if(|_| is_finished) {
                            Some(request) => drop(request.sender.send(erasure_ms)),
                            None => earliest_erasure = Instant::now() + self.get_erasure_retry_delay(),
                        }
                    }
                }
                Some(request) = full_requests.recv(), if full_request.is_none() => {
                    full_request = Some(request);
                }
                acquired = &mut next_permit, if needs_permit => {
                    permit = acquired.ok();
                    next_permit.set(self.engine.compaction_permits.acquire());
                }
                () = sleep_until(merge_time.unwrap_or(earliest_erasure)), if merge_time.is_some() => {}
                _ = published.changed() => {}
                () = &mut recheck => recheck.set(self.recheck_object()),
                () = sleep_until(earliest_erasure), if is_delayed => {}
            }
        }
    }

    /// Returns how long other compactions have the runs after the merge of an erasure has failed.
    fn get_erasure_retry_delay(&self) -> Duration {
        (self.engine.get_settings().erasure_deadline / 64).min(Duration::from_secs(60))
    }

    /// Runs `compaction`, and returns it with whether it finished. It releases its runs early if a
    /// step fails twice, or if an erasure or a withdrawal of damage needs them.
    async fn run_compaction(
        self: &Arc<Self>,
        compaction: Compaction,
        is_for_erasure: bool,
        mut permit: Option<SemaphorePermit<'_>>,
        signals: &Signals,
    ) -> (Compaction, bool) {
        let (mut is_retry, mut heat_wait) = (false, Duration::ZERO);
        loop {
            if permit.is_none() {
                permit = self.engine.compaction_permits.acquire().await.ok();
            }
            // Neither an erasure nor a writer ever waits for the SSD.
            if heat_wait < MAX_HEAT_WAIT
                && !is_for_erasure
                && !signals.is_interrupted.load(Ordering::Relaxed)
                && self
                    .get_tree()
                    .is_ok_and(|tree| tree.is_heat_unavailable() && !tree.has_excess_runs())
            {
                record_probe("engine.compaction_waits_for_heat");
                (permit, heat_wait) = (None, heat_wait + HEAT_CHECK_INTERVAL);
                sleep(HEAT_CHECK_INTERVAL).await;
                continue;
            }
            match self.run_compaction_step(&compaction, permit.take()).await {
                Ok(false) => return (compaction, true),
                Ok(true) => {
                    is_retry = false;
                    signals.failure_count.store(0, Ordering::Relaxed);
                    if is_for_erasure {
                        sleep(self.get_erasure_pause()).await;
                    }
                }
                Err(error) => {
                    let failure_count = signals.failure_count.fetch_add(1, Ordering::Relaxed) + 1;
                    self.report_error("compaction", &error, failure_count);
                    Box::pin(self.wait_for_outage_end()).await;
                    if std::mem::replace(&mut is_retry, true) {
                        return (compaction, false);
                    }
                    let delay = Duration::from_millis(10 << failure_count.min(9));
                    sleep(self.engine.env.apply_jitter(delay)).await;
                }
            }
            if !is_for_erasure
                && (signals.is_interrupted.load(Ordering::Relaxed)
                    || self.get_tree().is_ok_and(|tree| tree.delays_withdrawal(&compaction)))
            {
                record_probe("engine.compaction_interrupted");
                return (compaction, false);
            }
        }
    }

    /// Returns until when the due merge of `tree` waits for more runs, and starts `delay` if needed.
    fn delay_merge(&self, tree: &Tree, delay: &mut Option<MergeDelay>) -> Option<Instant> {
        let (engine, now, shape) = (&self.engine, Instant::now(), tree.get_shape());
        let size = TreeSize { run_count: tree.count_limited_runs(), table_bytes: shape.byte_count };
        let start_delay = || {
            let context = &engine.tree_context;
            // Namespaces flush at the same rate, so equal limits would make them all merge at once.
            let quarter = context.config.merge_policy.max_run_count / 4;
            let max_run_count = 2 * quarter + engine.env.next_u64() as usize % (quarter + 1);
            let max_duration = engine.env.apply_jitter(engine.config.max_merge_delay);
            let ssd_bytes = context.disk_cache.get_statistics().capacity_bytes as u64;
            let ssd_share_bytes = ssd_bytes.div_ceil(engine.namespaces.lock().len().max(1) as u64);
            MergeDelay::new(now, size, max_duration, max_run_count, ssd_share_bytes)
        };
        delay.get_or_insert_with(start_delay).get_deadline(now, size)
    }

    /// Returns false if the compaction had already finished.
    async fn run_compaction_step(
        self: &Arc<Self>,
        compaction: &Compaction,
        permit: Option<SemaphorePermit<'_>>,
    ) -> Result<bool, EngineError> {
        let uploads = self.create_upload_scope();
        let compaction = compaction.with_ledger_key(self.ledger.get_recording_key().copied());
        let edit =
            compaction.run_step(&self.get_tree()?, uploads.clone(), self.get_retention()).await?;
        drop(permit);
        let Some(edit) = edit else { return Ok(false) };
        self.ledger.raise_floor_batch(edit.discarded_entry_batch);
        self.publish_edit(edit, uploads).await?;
        // The object may have passed a check between the merge and its publication.
        let tree = self.get_tree()?;
        if !tree.get_damage().is_empty() {
            tree.schedule_rechecks();
        }
        self.engine.counters.compaction_steps_total.inc();
        Ok(true)
    }

    /// Returns the pause between the steps of a full compaction. The pauses add up to at most a
    /// sixteenth of the erasure deadline, and end when compaction falls behind.
    fn get_erasure_pause(&self) -> Duration {
        let statistics = self.get_statistics();
        if statistics.compaction_debt > 0.0 {
            return Duration::ZERO;
        }
        let config = &self.engine.tree_context.config;
        let table_bytes = statistics.table_bytes as f64;
        let step_bytes = table_bytes.min((config.step_segment_count * config.segment_bytes) as f64);
        let rate = MIN_ERASURE_RATE
            .max(table_bytes * 16.0 / self.engine.get_settings().erasure_deadline.as_secs_f64());
        Duration::from_secs_f64(step_bytes / rate)
    }
}
