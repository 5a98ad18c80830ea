//! Keeps a failed read from making a repair lose more than the stored objects have lost.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use tierkv_engine::read_logs;
use tierkv_format::{Manifest, SegmentId};
use tierkv_store::{Download, Priority};
use tierkv_tree::{Tree, is_log_id_shared};

use super::{NamespacePlan, RepairPlan};
use crate::Admin;
use crate::damage_bound::DamageBound;
use crate::finding::{ObjectKind, Problem};

pub(super) const RETRY_ADVICE: &str = "repeat the repair when the store's replies are reliable";

impl NamespacePlan {
    pub(super) fn has_same_loss(&self, other: &Self) -> bool {
        self.base.is_some() == other.base.is_some()
            && self.damage_bounds == other.damage_bounds
            && self.restorable == other.restorable
            && self.uncertain == other.uncertain
    }

    /// Fails if `tree` has damage that this plan does not name.
    pub(super) fn check_damage(&self, tree: &Tree) -> Result<()> {
        for range in tree.get_damage().iter().filter(|range| !self.uncertain.contains(range)) {
            // Restoring overlapping logs leaves the keys whose order of versions is unknown.
            let is_remainder = range.is_uncertain && self.restorable.contains(&range.object);
            ensure!(
                is_remainder || DamageBound::from_range(range).is_within(&self.damage_bounds),
                "less of {} is readable than when the plan was made, so the namespace is unchanged; {RETRY_ADVICE}",
                range.object.get_object_key(self.namespace, range.get_object_kind())
            );
        }
        Ok(())
    }
}

impl Admin {
    /// Completes the `damage_bounds` of `plan` with the filters of the logs of `base`, and with the
    /// damage that `base` records. `rebuilt_logs` are the logs of provisional runs that are intact again.
    pub(super) async fn complete_damage_bounds(
        &self,
        plan: &mut NamespacePlan,
        base: &Manifest,
        rebuilt_logs: &BTreeSet<SegmentId>,
    ) -> Result<()> {
        let unreadable = || plan.findings.iter().filter(|each| each.problem != Problem::Recorded);
        if unreadable().any(|finding| finding.kind == ObjectKind::LogSegment) {
            for log in
                read_logs(&self.store, plan.namespace, &base.logs, Priority::Compaction).await?
            {
                let id = log.entry.segment.id;
                for bound in plan.damage_bounds.iter_mut().filter(|bound| bound.object == id) {
                    let has_filter =
                        log.entry.digest.is_some() && !is_log_id_shared(&base.logs, id);
                    bound.min_filter_length = has_filter.into();
                }
            }
        }
        let is_unreadable = |id: &SegmentId| {
            unreadable().any(|finding| SegmentId::parse_object_key(&finding.object) == Some(*id))
        };
        for run in &base.tree.runs {
            for range in run.damage.iter().filter(|range| !range.is_dropped) {
                let loses_filter = range.filter.is_some_and(|filter| is_unreadable(&filter.id))
                    || is_log_id_shared(&run.source_logs, range.object);
                if run.source_logs.is_empty() || !rebuilt_logs.contains(&range.object) {
                    plan.damage_bounds.push(match loses_filter {
                        true => DamageBound::new(range.object, range.get_positions()),
                        false => DamageBound::from_range(range),
                    });
                }
            }
        }
        Ok(())
    }

    /// Fails if an object that `plan` gives up gets 404 although a listing shows it.
    pub(super) async fn check_missing_objects(&self, plan: &NamespacePlan) -> Result<()> {
        for finding in plan.findings.iter().filter(|finding| !finding.slots.is_empty()) {
            let (key, priority) = (&finding.object, Priority::Compaction);
            let is_missing = finding.problem == Problem::Missing
                || (finding.problem == Problem::Recorded
                    && self.store.get_verified_object(key, priority, |_| true).await?
                        == Download::NotFound);
            if is_missing {
                self.check_absence(key).await?;
            }
        }
        Ok(())
    }

    /// Fails if a manifest object that `plan` takes for missing appears in a listing.
    pub(super) async fn check_missing_manifests(&self, plan: &RepairPlan) -> Result<()> {
        let namespace_keys =
            plan.namespaces.iter().flat_map(|each| each.stored.list_missing_keys(each.namespace));
        let stream_keys =
            plan.lost_streams.iter().flat_map(|(stream, pair)| pair.list_missing_keys(*stream));
        for key in namespace_keys.chain(stream_keys) {
            self.check_absence(&key).await?;
        }
        Ok(())
    }

    /// Fails if a listing shows `key`, whose download got 404.
    async fn check_absence(&self, key: &str) -> Result<()> {
        let entries = self.store.list_all(key, Priority::Compaction).await?;
        ensure!(
            entries.iter().all(|entry| entry.key != key),
            "{key} is listed, but its download gets 404; {RETRY_ADVICE}"
        );
        Ok(())
    }
}
