//! Scheduling compactions, and publishing their steps.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_format::Retention;
use tierkv_runtime::instrument::record_probe;
use tierkv_tree::Compaction;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;

use crate::error::EngineError;
use crate::namespace::Namespace;

const MAX_RUNNING_COMPACTION_COUNT: usize = 4;
/// A compaction for erasure is spread over time, but reads at least this many bytes per second.
const MIN_ERASURE_RATE: f64 = 32e6;
/// The write queue has a backlog while it is above this fraction of its limit.
const BACKLOG_FRACTION: f64 = 0.25;
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(250);
/// The longest time for which a backlog delays one step.
const MAX_BACKLOG_DELAY: Duration = Duration::from_secs(30);

/// Asks for a merge of all runs.
pub(super) struct FullCompactionRequest {
    /// The merge must discard what died before this time.
    pub erasure_ms: u64,
    /// Receives `erasure_ms` once the merge is published, or the earlier time of a merge that a
    /// former owner started and that was resumed instead.
    pub sender: oneshot::Sender<u64>,
}

impl Namespace {
    /// Returns what compaction may discard, according to the published manifest alone (R4, W8).
    pub(super) fn get_retention(&self) -> Retention {
        let (manifest, settings) = (self.get_published(), self.engine.get_settings());
        Retention {
            now_ms: manifest.clock_ms.saturating_sub(settings.get_expiry_lag_ms()),
            request_floor_ms: manifest.request_floor_ms,
            ledger_floor_ms: manifest.ledger.and_then(|ledger| ledger.floor_ms).unwrap_or(0),
            reply_cutoff_ms: manifest.clock_ms.saturating_sub(settings.get_reply_retention_ms()),
        }
    }

    pub(super) async fn run_compactions(
        self: Arc<Self>,
        mut full_requests: mpsc::Receiver<FullCompactionRequest>,
    ) {
        let is_interrupted = AtomicBool::new(false);
        let mut published = self.published.subscribe();
        let mut busy: Vec<Compaction> = Vec::new();
        let mut running = FuturesUnordered::new();
        let mut full_request: Option<FullCompactionRequest> = None;
        loop {
            let Ok(tree) = self.get_tree() else { return };
            if busy.is_empty()
                && let Some(request) = full_request.take()
            {
                is_interrupted.store(false, Ordering::Relaxed);
                match tree.plan_erasure(request.erasure_ms) {
                    Some((compaction, erasure_ms)) => {
                        let request = FullCompactionRequest { erasure_ms, ..request };
                        busy.push(compaction.clone());
                        running.push(self.run_compaction(
                            compaction,
                            Some(request),
                            &is_interrupted,
                        ));
                    }
                    None => drop(request.sender.send(request.erasure_ms)),
                }
            }
            while full_request.is_none()
                && busy.len() < MAX_RUNNING_COMPACTION_COUNT
                && let Some(compaction) = tree.plan_compaction(&busy.iter().collect::<Vec<_>>())
            {
                busy.push(compaction.clone());
                running.push(self.run_compaction(compaction, None, &is_interrupted));
            }
            drop(tree);
            tokio::select! {
                biased;
                Some(finished) = running.next() => busy.retain(|compaction| *compaction != finished),
                Some(request) = full_requests.recv(), if full_request.is_none() => {
                    is_interrupted.store(true, Ordering::Relaxed);
                    full_request = Some(request);
                }
                _ = published.changed() => {}
            }
        }
    }

    /// Runs `compaction` to its end, or to a step boundary if a full compaction interrupts it.
    async fn run_compaction(
        self: &Arc<Self>,
        compaction: Compaction,
        full_request: Option<FullCompactionRequest>,
        is_interrupted: &AtomicBool,
    ) -> Compaction {
        let is_for_erasure = full_request.is_some();
        let run_step = || async {
            if !is_for_erasure {
                self.wait_for_backlog(is_interrupted).await;
            }
            self.run_compaction_step(&compaction).await
        };
        while self.retry_until_done("compaction", run_step).await {
            if is_for_erasure {
                tokio::time::sleep(self.get_erasure_pause()).await;
            } else if is_interrupted.load(Ordering::Relaxed) {
                record_probe("engine.compaction_interrupted");
                break;
            }
        }
        if let Some(request) = full_request {
            let _ = request.sender.send(request.erasure_ms);
        }
        compaction
    }

    /// Leaves the background threads to flushes while they limit the commits of a backlog. The wait
    /// ends before the run count would delay commits, and when an erasure needs the runs.
    async fn wait_for_backlog(&self, is_interrupted: &AtomicBool) {
        let (pool, deadline) = (&self.engine.queue_memory, Instant::now() + MAX_BACKLOG_DELAY);
        while pool.get_used_bytes() as f64 > pool.get_limit_bytes() as f64 * BACKLOG_FRACTION
            && self.get_tree().is_ok_and(|tree| !tree.has_excess_runs())
            && !is_interrupted.load(Ordering::Relaxed)
            && Instant::now() < deadline
        {
            record_probe("engine.compaction_yields_to_backlog");
            tokio::time::sleep(BACKLOG_CHECK_INTERVAL).await;
        }
    }

    /// Returns false if the compaction had already finished.
    async fn run_compaction_step(
        self: &Arc<Self>,
        compaction: &Compaction,
    ) -> Result<bool, EngineError> {
        let permit = self.engine.compaction_permits.acquire().await;
        let uploads = self.create_upload_scope();
        let edit =
            compaction.run_step(&self.get_tree()?, uploads.clone(), self.get_retention()).await?;
        drop(permit);
        let Some(edit) = edit else { return Ok(false) };
        self.publish_edit(edit, uploads).await?;
        self.engine.counters.compaction_steps.add(1);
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
