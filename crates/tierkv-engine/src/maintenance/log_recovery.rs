//! Rereading the log segments that a takeover could not read.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join;
use tierkv_format::{SegmentId, SegmentKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::DamageEvidence;
use tierkv_tree::ProvisionalRun;
use tokio::time::{Instant, sleep, timeout};

use crate::error::EngineError;
use crate::ledger::add_log_expiry_entries;
use crate::log_replay::{LogReread, reread_source_logs};
use crate::namespace::Namespace;

/// Within these limits, the delay is a quarter of the time for which the logs have been unreadable.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(30);

impl Namespace {
    /// Ends when no provisional run is left, because only an activation creates one.
    pub(super) async fn run_log_recovery(self: Arc<Self>) {
        let start_time = Instant::now();
        let mut evidence = BTreeMap::new();
        let Ok(checks) = self.get_tree().map(|tree| tree.start_log_checks()) else { return };
        for attempt_count in 1.. {
            let (check_time, mut unreadable_run_ids) = (Instant::now(), Vec::new());
            let runs = self.get_tree().map(|tree| tree.list_provisional_runs()).unwrap_or_default();
            if runs.is_empty() || is_bug_planted("no_log_recovery") {
                return checks.record_check(check_time, unreadable_run_ids);
            }
            for run in runs {
                match self.recover_logs(&run, &mut evidence).await {
                    Ok(is_rebuilt) => {
                        unreadable_run_ids.extend((!is_rebuilt).then(|| run.get_id()))
                    }
                    Err(error) => self.report_error("log recovery", &error, attempt_count),
                }
            }
            checks.record_check(check_time, unreadable_run_ids);
            // Lookups shorten the delay, but the downloads take at most half of the time.
            let min_delay = check_time.elapsed().clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            let delay = (start_time.elapsed() / 4).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
            let _ = timeout(delay, join(sleep(min_delay), checks.wait_for_request())).await;
        }
    }

    /// Rebuilds `run` if more of its logs is readable, or gives them up once all have failed for
    /// the store's confirmation time, if that can be undone. Returns whether it rebuilt the run.
    async fn recover_logs(
        self: &Arc<Self>,
        run: &ProvisionalRun,
        evidence: &mut BTreeMap<SegmentId, DamageEvidence>,
    ) -> Result<bool, EngineError> {
        let store = &self.engine.store;
        let logs = match reread_source_logs(store, self.id, run).await? {
            LogReread::Unimproved(logs) => logs,
            LogReread::Improved(mut logs) => {
                logs.iter_mut().for_each(|log| self.ledger.set_entry_times(&mut log.records));
                let (manifest, tree) = (self.get_published(), self.get_tree()?);
                add_log_expiry_entries(self.ledger.get_key(), &manifest, &tree, &mut logs).await;
                let uploads = self.create_upload_scope();
                let edit =
                    self.get_tree()?.rebuild_provisional_run(uploads.clone(), run, logs).await?;
                self.publish_edit(edit, uploads).await?;
                record_probe("engine.unreadable_log_recovered");
                tracing::info!(namespace = self.id, "a log segment is readable again");
                return Ok(true);
            }
        };
        let failed_logs = logs.iter().filter(|log| !log.damaged.is_empty());
        let failed_ids: Vec<_> = failed_logs.map(|log| log.entry.segment.id).collect();
        let now = Instant::now();
        for id in &failed_ids {
            let first_failure = DamageEvidence::new(store.get_damage_confirmation_time(), now);
            evidence.entry(*id).or_insert(first_failure).record_failure(now);
        }
        for log in logs.iter().filter(|log| log.damaged.is_empty()) {
            evidence.remove(&log.entry.segment.id);
        }
        if run.is_withdrawable_after_merge()
            && !failed_ids.is_empty()
            && failed_ids.iter().all(|id| evidence[id].is_confirmed())
        {
            self.publish_edit(run.confirm_damage(), self.create_upload_scope()).await?;
            self.get_tree()?.schedule_rechecks();
            for id in failed_ids {
                let object = id.get_object_key(self.id, SegmentKind::Log);
                tracing::error!(
                    namespace = self.id,
                    object,
                    "recorded a log segment as damaged; see `tierkv repair`"
                );
            }
        }
        Ok(false)
    }
}
