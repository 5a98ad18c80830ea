//! Plans the repair of namespaces. No node may run while a plan is made and applied.
//!
//! A repair never makes an older value visible. A key whose latest version is unknown returns
//! `CORRUPT`, or reads as absent if the operator drops it.

mod apply;
mod lost_manifest;

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;

use anyhow::{Result, ensure};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{DamageInfo, Manifest, NamespaceId, SegmentId, SegmentKind};

use crate::Admin;
use crate::finding::{Finding, ObjectKind, Problem, convert_to_slots, format_slots};
use crate::manifests::ManifestPair;
use crate::verify::Verification;

#[derive(Clone, Debug, Default)]
pub struct RepairOptions {
    /// Empty for all namespaces.
    pub namespaces: Vec<NamespaceId>,
    /// Makes the keys that damage affects read as absent instead of `CORRUPT`.
    pub drops_damaged: bool,
    /// Makes nodes accept manifests that are older than those they have seen.
    pub accepts_rollback: bool,
    /// The operator's word that no log segment was lost together with a manifest object.
    pub trusts_logs: bool,
}

struct NamespacePlan {
    namespace: NamespaceId,
    /// The objects as they were planned for. The repair fails if they have changed.
    stored: ManifestPair,
    /// The newest intact manifest.
    base: Option<Arc<Manifest>>,
    /// What a lost manifest may have changed.
    uncertain: Vec<DamageInfo>,
    /// Segments that the manifest records as damaged, and that are intact again.
    restorable: BTreeSet<SegmentId>,
    findings: Vec<Finding>,
}

impl NamespacePlan {
    /// Without `drops_damaged`, an object with lost data stays in place, so that restoring it
    /// from a backup still ends the errors.
    fn list_treated_findings(&self, options: &RepairOptions) -> impl Iterator<Item = &Finding> {
        self.findings.iter().filter(|finding| options.drops_damaged || finding.slots.is_empty())
    }

    /// A bucket that has lost a manifest and the newest log segment equals one in which that commit
    /// never happened, so rebuilding the manifest can show older values. Only the operator can rule
    /// that out.
    fn needs_trusted_logs(&self, options: &RepairOptions) -> bool {
        self.base.is_some()
            && !self.stored.list_lost().is_empty()
            && !(options.trusts_logs || options.accepts_rollback)
    }

    fn has_changes(&self, options: &RepairOptions) -> bool {
        match self.base {
            None => options.drops_damaged,
            Some(_) if self.needs_trusted_logs(options) => false,
            Some(_) => {
                options.accepts_rollback
                    || !self.stored.list_lost().is_empty()
                    || !self.restorable.is_empty()
                    || self.list_treated_findings(options).next().is_some()
            }
        }
    }

    fn describe_steps(&self, options: &RepairOptions) -> Vec<String> {
        let Some(base) = &self.base else {
            return vec![if options.drops_damaged {
                "both manifest objects are lost: recreate the namespace EMPTY, dropping all of its keys"
            } else {
                "both manifest objects are lost: it stays unavailable unless --drop-damaged empties it"
            }
            .to_owned()];
        };
        let outcome = match options.drops_damaged {
            true => "DROP the affected keys, which then read as absent",
            false => {
                "the affected keys return CORRUPT until they are overwritten, erased or dropped"
            }
        };
        let mut steps = Vec::new();
        for (index, _) in self.stored.list_lost() {
            let object = get_manifest_key(self.namespace, index);
            if self.needs_trusted_logs(options) {
                return vec![format!(
                    "{object} is lost: the namespace stays unavailable unless --trust-logs rebuilds it. \
                     If the newest log segment is lost too, the keys of that commit then show their \
                     PREVIOUS values, and the bucket cannot reveal that"
                )];
            }
            steps.push(format!(
                "{object} is lost: rebuild it from manifest {}; if its log segment is lost too, \
                 the keys of that one commit show their PREVIOUS values",
                base.sequence
            ));
        }
        if !self.uncertain.is_empty() {
            let slots = format_slots(&convert_to_slots(
                self.uncertain.iter().map(DamageInfo::get_positions),
            ));
            let count = self.uncertain.len();
            steps.push(format!(
                "it may have changed {count} keys or key ranges in slots {slots}: {outcome}"
            ));
        }
        for id in &self.restorable {
            let object = id.get_object_key(self.namespace, SegmentKind::Table);
            steps.push(format!(
                "{object} is intact again: serve its keys, unless other damage overlaps them"
            ));
        }
        for Finding { object, kind, problem, slots, .. } in &self.findings {
            let state = if *problem == Problem::Missing { "missing" } else { "damaged" };
            steps.push(match (kind, slots.is_empty()) {
                (ObjectKind::HeatSummary, _) => {
                    format!("{object} is {state}: discard this cache hint")
                }
                (_, true) => format!("{object} is {state}: rewrite it with no loss"),
                (_, false) => {
                    format!("{object} is {state} in slots {}: {outcome}", format_slots(slots))
                }
            });
        }
        if options.accepts_rollback {
            steps.push(format!(
                "accept manifest {} as current: later writes are LOST and keys deleted later RETURN",
                base.sequence
            ));
        }
        steps
    }
}

/// What [`Admin::apply_repair`] would do. Its `Display` form has one line for each step.
pub struct RepairPlan {
    options: RepairOptions,
    lost_cluster_records: Vec<&'static str>,
    namespaces: Vec<NamespacePlan>,
}

impl RepairPlan {
    pub fn has_changes(&self) -> bool {
        !self.lost_cluster_records.is_empty()
            || self.namespaces.iter().any(|plan| plan.has_changes(&self.options))
    }

    /// Returns whether a namespace stays unavailable for lack of [`RepairOptions::trusts_logs`].
    pub fn needs_trusted_logs(&self) -> bool {
        self.namespaces.iter().any(|plan| plan.needs_trusted_logs(&self.options))
    }

    /// Returns whether some keys will still return errors after the repair.
    pub fn leaves_damage(&self) -> bool {
        let has_loss = |plan: &NamespacePlan| {
            plan.base.is_none()
                || !plan.uncertain.is_empty()
                || plan.findings.iter().any(|finding| !finding.slots.is_empty())
        };
        !self.options.drops_damaged && self.namespaces.iter().any(has_loss)
    }
}

impl fmt::Display for RepairPlan {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for key in &self.lost_cluster_records {
            writeln!(
                formatter,
                "{key} is lost: restore it from the other copy of the cluster record"
            )?;
        }
        for plan in &self.namespaces {
            for step in plan.describe_steps(&self.options) {
                writeln!(formatter, "namespace {}: {step}", plan.namespace)?;
            }
        }
        Ok(())
    }
}

impl Admin {
    /// Reads every object of the selected namespaces, and changes nothing.
    pub async fn plan_repair(&self, options: RepairOptions) -> Result<RepairPlan> {
        ensure!(
            !options.drops_damaged || !options.namespaces.is_empty(),
            "--drop-damaged deletes data, so it needs an explicit --namespace"
        );
        let mut namespaces = Vec::new();
        for namespace in self.select_namespaces(&options.namespaces)? {
            let stored = self.read_manifest_pair(namespace).await?;
            let base = stored.get_newest().cloned();
            let (mut uncertain, mut restorable, mut findings) =
                (Vec::new(), BTreeSet::new(), Vec::new());
            if let Some(base) = &base {
                findings = Verification::new(self, namespace).check_manifest(base).await?;
                restorable = self.open_tree(namespace, base).list_restorable_objects().await?;
                findings.retain(|finding| {
                    finding.problem != Problem::Recorded
                        || SegmentId::parse_object_key(&finding.object)
                            .is_none_or(|id| !restorable.contains(&id))
                });
                if !stored.list_lost().is_empty() {
                    uncertain = self.find_uncertain_ranges(namespace, base).await?;
                }
            }
            namespaces.push(NamespacePlan {
                namespace,
                stored,
                base,
                uncertain,
                restorable,
                findings,
            });
        }
        Ok(RepairPlan {
            options,
            lost_cluster_records: self.list_lost_records().await?,
            namespaces,
        })
    }
}
