//! Keeps a failed read from making a repair lose more than the stored objects have lost.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use tierkv_engine::read_logs;
use tierkv_format::{Manifest, SegmentId};
use tierkv_store::{Download, Object, Priority, StoreError};
use tierkv_tree::{Tree, is_log_id_shared};

use super::{NamespacePlan, RepairPlan};
use crate::Admin;
use crate::damage_bound::DamageBound;
use crate::finding::{ObjectKind, Problem};

const MAX_PROBE_UPLOAD_COUNT: usize = 10;
const MIN_PROBE_BYTES: usize = 1024;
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

impl RepairPlan {
    fn list_lost_manifest_keys(&self, problem: Problem) -> BTreeSet<String> {
        let namespace_keys = self
            .namespaces
            .iter()
            .flat_map(|plan| plan.stored.list_lost_keys(plan.namespace, problem));
        let stream_keys = self
            .lost_streams
            .iter()
            .flat_map(|(stream, pair)| pair.list_lost_keys(*stream, problem));
        namespace_keys.chain(stream_keys).collect()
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
        for key in plan.list_lost_manifest_keys(Problem::Missing) {
            self.check_absence(&key).await?;
        }
        Ok(())
    }

    /// Fails unless a new object beside each corrupt one that `plan` gives up downloads intact. Nothing
    /// else tells a corrupt object from a store that damages every download in the same way.
    pub(super) async fn probe_downloads(&self, plan: &RepairPlan) -> Result<()> {
        let mut keys = plan.list_lost_manifest_keys(Problem::Corrupt);
        for each in plan.namespaces.iter().filter(|each| each.is_irreversible(&plan.options)) {
            let findings =
                each.findings.iter().filter(|finding| finding.problem != Problem::Missing);
            keys.extend(findings.map(|finding| finding.object.clone()));
            keys.extend(each.continuation.unreadable_log.clone());
        }
        for key in keys {
            ensure!(
                matches!(self.download_probe(&key).await?, Download::Intact(_)),
                "downloads of a new object beside {key} fail too, so it may be intact; {RETRY_ADVICE}"
            );
        }
        Ok(())
    }

    /// Uploads, downloads and deletes an object whose key starts with `key_prefix`. It is as long as the
    /// object with that key, because a fault may affect only long downloads.
    async fn download_probe(&self, key_prefix: &str) -> Result<Download> {
        let length = self.store.get_object_length(key_prefix, Priority::Compaction).await?;
        let store = self.store.with_object_length(length);
        for _ in 0..MAX_PROBE_UPLOAD_COUNT {
            let key = format!("{key_prefix}.probe-{:016x}", self.env.next_u64());
            let pattern = self.env.next_bytes::<MIN_PROBE_BYTES>().into_iter().cycle();
            let bytes = Bytes::from_iter(pattern.take(MIN_PROBE_BYTES.max(length as usize)));
            let download = async {
                store.create(&key, bytes.clone(), Priority::Compaction).await?;
                let verify = |object: &Object| object.bytes == bytes;
                store.get_verified_object(&key, Priority::Compaction, verify).await
            };
            let download = download.await;
            self.store.delete(&[key]).await?;
            if !matches!(download, Err(StoreError::Damaged { .. })) {
                return Ok(download?);
            }
        }
        bail!("{MAX_PROBE_UPLOAD_COUNT} uploads beside {key_prefix} were damaged; {RETRY_ADVICE}")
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
