//! Periodic work that no promise waits for: the scrubber and the heat summary.

use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tierkv_tree::ScrubCursor;
use tokio::time::sleep;

use crate::error::EngineError;
use crate::manifest::read_head;
use crate::namespace::Namespace;

const FIRST_SCRUB_DELAY: Duration = Duration::from_secs(600);
/// The scrubber passes an object after this many failed attempts, so that it reaches the others.
const MAX_SCRUB_ATTEMPT_COUNT: u64 = 3;
const SCRUB_RETRY_DELAY: Duration = Duration::from_secs(2);
const MANIFEST_CHECK_INTERVAL: Duration = Duration::from_secs(600);
/// Short compactions that ran beside the warm-up have ended after this time.
const FIRST_CHECK_DELAY: Duration = Duration::from_secs(2);
/// The first interval lets the node's standby namespaces claim their space.
const SPARE_SPACE_CHECK_INTERVAL: Duration = Duration::from_secs(20);

impl Namespace {
    pub(super) fn start_periodic_tasks(self: &Arc<Self>) {
        self.spawn_task(TaskClass::Control, self.clone().run_manifest_checks());
        self.spawn_task(TaskClass::Control, self.clone().run_scrubber());
        self.spawn_task(TaskClass::Control, self.clone().run_cache_warming());
    }

    /// Warms the caches, and then keeps them warm and the heat summaries current.
    async fn run_cache_warming(self: Arc<Self>) {
        // Removes what was compacted away while this node was down or was not the owner.
        let purge = async || self.engine.retain_cached_segments(self.id, &*self.get_tree()?).await;
        if let Err(error) = purge().await {
            self.report_error("cache purge", &error, 1);
        }
        let warm_up = || async { Ok(self.get_tree()?.warm_up_step().await?) };
        while self.retry_until_done("warm-up", warm_up).await {}
        sleep(FIRST_CHECK_DELAY).await;
        while self.retry_until_done("warm-up", warm_up).await {}
        self.spawn_task(TaskClass::Control, self.clone().run_spare_space_filling());
        while let Ok(interval) = self.get_tree().map(|tree| tree.get_heat_interval()) {
            sleep(self.engine.env.apply_jitter(interval)).await;
            // Rows that the SSD has lost must return before a save forgets them.
            while self.retry_until_done("warm-up", warm_up).await {}
            if self.get_tree().is_ok_and(|tree| tree.try_take_save_turn())
                && let Err(error) = self.save_heat().await
            {
                self.report_error("heat summary", &error, 1);
            }
        }
    }

    async fn run_spare_space_filling(self: Arc<Self>) {
        let fill = || async { Ok(self.get_tree()?.fill_spare_space().await?) };
        loop {
            sleep(self.engine.env.apply_jitter(SPARE_SPACE_CHECK_INTERVAL)).await;
            while self.retry_until_done("warm-up", fill).await {}
        }
    }

    async fn save_heat(self: &Arc<Self>) -> Result<(), EngineError> {
        let uploads = self.create_upload_scope();
        let namespace = self.clone();
        let get_latest_tree = move || namespace.get_tree().ok();
        let edit = self.get_tree()?.save_heat(uploads.clone(), get_latest_tree).await?;
        match edit {
            Some(edit) => self.publish_edit(edit, uploads).await,
            None => Ok(()),
        }
    }

    /// Verifies every stored object in turn. Compaction republishes damaged ones from the cache.
    async fn run_scrubber(self: Arc<Self>) {
        let (env, config) = (&self.engine.env, &self.engine.config);
        let wait_until_enabled = || config.scrub_bytes_per_second.wait_until(|rate| rate > 0);
        wait_until_enabled().await;
        // A random start keeps frequent takeovers from starving the end of the namespace.
        let positions = self.engine.get_cluster_record().get_slot_map().get_positions(self.id);
        let mut cursor = ScrubCursor::new(
            positions.start() + env.next_u64() % (positions.end() - positions.start()),
        );
        sleep(env.apply_jitter(config.scrub_interval.get().min(FIRST_SCRUB_DELAY))).await;
        let (mut failure_count, mut has_skipped_object) = (0, false);
        loop {
            let bytes_per_second = wait_until_enabled().await as u64;
            let scrub = async |cursor: ScrubCursor| {
                let permit = self.engine.scrub_limit.acquire_permit().await;
                let step = self.get_tree()?.scrub_step(cursor).await?;
                permit.record_step(step.byte_count, bytes_per_second);
                Ok(step)
            };
            let step = match Box::pin(scrub(cursor)).await {
                Ok(step) => step,
                Err(error) => {
                    failure_count += 1;
                    self.report_error("scrubbing", &error, failure_count);
                    sleep(env.apply_jitter(SCRUB_RETRY_DELAY)).await;
                    if failure_count < MAX_SCRUB_ATTEMPT_COUNT {
                        continue;
                    }
                    let Ok(tree) = self.get_tree() else { return };
                    Box::pin(tree.skip_scrub_step(cursor)).await
                }
            };
            failure_count = 0;
            has_skipped_object |= step.is_incomplete;
            if let Some(damage) = step.damage {
                tracing::error!(namespace = self.id, error = %damage.error, "the scrubber found damage");
                // The swap makes the compaction scheduler plan again.
                let _ = self.publish_barrier().await;
            }
            if step.next.is_none() {
                let is_incomplete = std::mem::take(&mut has_skipped_object);
                let max_delay = if is_incomplete { FIRST_SCRUB_DELAY } else { Duration::MAX };
                sleep(env.apply_jitter(config.scrub_interval.get().min(max_delay))).await;
            }
            cursor = step.next.unwrap_or(ScrubCursor::new(0));
        }
    }

    /// Overwrites a manifest object that is corrupt, void or missing, while this owner still knows its content.
    async fn run_manifest_checks(self: Arc<Self>) {
        loop {
            sleep(self.engine.env.apply_jitter(MANIFEST_CHECK_INTERVAL)).await;
            match read_head(&self.engine.store, self.id).await {
                Ok(head) if head.other.manifest.is_some() => continue,
                Err(EngineError::Store(_)) => continue,
                Ok(_) => {}
                Err(error) => self.report_error("manifest check", &error, 1),
            }
            record_probe("engine.corrupt_manifest_overwritten");
            let _ = self.publish_barrier().await;
            let _ = self.publish_barrier().await;
        }
    }
}
