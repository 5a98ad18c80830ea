//! Reads unreadable objects again, to clear the suspicion or to collect evidence of damage.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;

use tierkv_format::{SegmentId, SegmentKind};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Priority;
use tokio::time::{Instant, timeout_at};

use crate::error::{ReadError, catch_damage};
use crate::suspects::{Check, CheckResult};
use crate::tree::Tree;

impl Tree {
    /// Waits until [`Self::recheck_object`] has work. The future pins no object.
    pub fn wait_for_recheck(&self) -> impl Future<Output = ()> + use<> {
        self.update_suspects();
        let source = self.source.clone();
        async move {
            loop {
                let next_check = source.suspects.lock().find_next_check();
                let addition = source.suspect_added.notified();
                let Some((time, ..)) = next_check else {
                    addition.await;
                    continue;
                };
                if timeout_at(time, addition).await.is_err() {
                    return;
                }
            }
        }
    }

    /// Adds checks for the objects that this version newly records as damaged.
    pub fn schedule_rechecks(&self) {
        self.update_suspects();
        self.source.suspect_added.notify_one();
    }

    /// Checks the unreadable object whose check is due first. The result can give
    /// [`Self::plan_compaction`] new work.
    pub async fn recheck_object(&self) {
        self.update_suspects();
        let (source, tree) = (&self.source, self.clone());
        let Some((_, id, check)) = source.suspects.lock().find_next_check() else { return };
        let task = async move { tree.run_check(id, check).await };
        let result = match source.context.env.spawn(TaskClass::Background, task).await {
            Ok(true) => CheckResult::Passed,
            Ok(false) => CheckResult::Failed,
            Err(_) => CheckResult::Unanswered,
        };
        source.suspects.lock().record_check(id, check, result, Instant::now());
        if (check, result) == (Check::Checksum, CheckResult::Passed) {
            record_probe("tree.suspicion_cleared");
            source.context.counters.recovered_objects_total.inc();
            let object = source.get_object_key(id, SegmentKind::Table);
            tracing::warn!(
                namespace = source.namespace,
                object,
                "a damaged table object is intact again"
            );
        }
    }

    async fn run_check(&self, id: SegmentId, check: Check) -> Result<bool, ReadError> {
        if check == Check::Restorability {
            return self.is_restorable(id).await;
        }
        let Some(object) = self.list_read_objects().find(|object| object.id == id) else {
            return Err(ReadError::Unavailable(
                "a later version of the tree names the object".into(),
            ));
        };
        let (context, is_whole) = (&self.source.context, check == Check::Checksum);
        let length = if is_whole { object.length } else { 1 };
        let _memory = context.reserve_memory(length as usize).await;
        let key = self.source.get_object_key(id, SegmentKind::Table);
        let verify = |bytes: &[u8]| !is_whole || object.is_intact(bytes);
        let result =
            context.store.get_range(&key, 0..length, Priority::Compaction, None, verify).await;
        Ok(catch_damage(result.map_err(ReadError::from))?.is_some())
    }

    /// Forgets the objects that this version does not name, and adds those that it records as damaged.
    fn update_suspects(&self) {
        let recorded_objects: BTreeSet<_> = self
            .runs
            .iter()
            .flat_map(|run| run.list_rechecked_damage())
            .map(|damage| damage.object)
            .collect();
        if !recorded_objects.is_empty() || !self.source.suspects.lock().is_empty() {
            let read_objects = self.list_read_objects().map(|object| object.id).collect();
            self.source.suspects.lock().update_objects(
                &read_objects,
                &recorded_objects,
                Instant::now(),
            );
        }
    }

    /// Returns the objects of the runs that a read or a scrub has found corrupt or missing, and that
    /// have not passed their checksum since.
    pub fn list_damaged_objects(&self) -> Vec<SegmentId> {
        let mut damaged = self.source.suspects.lock().list_damaged();
        if damaged.is_empty() {
            return Vec::new();
        }
        let objects = self.runs.iter().flat_map(|run| run.list_read_objects());
        objects.map(|object| object.id).filter(|id| damaged.remove(id)).collect()
    }

    /// Returns whether one of [`Self::list_damaged_objects`] has not yet failed for the confirmation time.
    pub fn has_unconfirmed_damage(&self) -> bool {
        self.list_damaged_objects()
            .into_iter()
            .any(|id| !self.source.suspects.lock().is_confirmed(id))
    }

    /// Returns a count that increases before recorded damage is withdrawn. The older versions that the
    /// damage kept remain stored until the next full compaction.
    pub fn get_withdrawal_count(&self) -> u64 {
        self.source.withdrawal_count.load(Ordering::SeqCst)
    }
}
