//! Copies damaged table objects back from the backup. They are immutable, so any intact copy is right.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_engine::read_head;
use tierkv_format::{NamespaceId, ObjectInfo, SegmentKind};
use tierkv_store::StoreError;
use tierkv_tree::Tree;

use super::objects::{download_table, read_condition, retry_step};
use super::upload_lease::{UploadLease, get_merged_before_ms};
use crate::{Admin, Finding, ObjectKind, Problem};

const MAX_ROUND_COUNT: usize = 8;
const CONCURRENT_READ_COUNT: usize = 32;

#[derive(Debug, Default)]
pub struct BackupRepairSummary {
    /// The number of damaged objects that the backup has intact.
    pub object_count: usize,
    /// Their keys. A later round finds recorded damage again.
    objects: BTreeSet<String>,
    pub other_findings: Vec<Finding>,
}

impl Admin {
    /// Returns the table objects of the head of `namespace`, by key.
    async fn list_tables(&self, namespace: NamespaceId) -> Result<BTreeMap<String, ObjectInfo>> {
        let head = read_head(&self.store, namespace).await?.manifest;
        let tree = Tree::open(self.create_tree_context(), namespace, head.tree.clone());
        tree.mark_as_unpinned();
        tree.list_segments().await?;
        let get_entry =
            |object: ObjectInfo| (object.id.get_object_key(namespace, SegmentKind::Table), object);
        Ok(tree.list_read_objects().map(get_entry).collect())
    }

    /// Returns the time of the last erasure merge in each intact manifest of `namespace`.
    async fn read_merge_times(&self, namespace: NamespaceId) -> Result<Vec<u64>> {
        let pair = self.read_manifest_pair(namespace).await?;
        Ok(pair.list_intact().into_iter().map(|each| get_merged_before_ms(each)).collect())
    }

    /// Returns false, and uploads nothing, unless `namespace` still has the `merge_times` from before
    /// its verification: an erasure may have deleted the object since (Z7).
    /// Rot leaves an object's ETag and CRC unchanged, so only a download proves the result.
    async fn restore_table(
        &self,
        (key, bytes): (&str, &Bytes),
        namespace: NamespaceId,
        object: ObjectInfo,
        merge_times: &[u64],
    ) -> Result<bool> {
        let is_needed = || async { Ok(self.read_merge_times(namespace).await? == merge_times) };
        let lease = UploadLease::start(&self.env);
        if !is_needed().await? {
            return Ok(false);
        }
        let store = lease.limit_uploads(&self.store);
        let upload = async {
            store.put_once(key, bytes.clone(), read_condition(&store, key).await?).await;
            Ok(())
        };
        lease.renew_during(upload, is_needed).await?;
        download_table(&self.store, namespace, object).await.map(|_| true)
    }

    /// Treats the `findings` of one namespace. Returns whether it needs another verification, which
    /// repeats those that are left. Without `merge_times`, it only checks the objects of `copy`.
    async fn repair_tables(
        &self,
        copy: &Self,
        findings: &[Finding],
        merge_times: Option<&[u64]>,
        summary: &mut BackupRepairSummary,
    ) -> Result<bool> {
        let namespace = findings[0].namespace;
        let tables = retry_step(|| copy.list_tables(namespace)).await?;
        let (mut other_findings, mut is_repeated) = (Vec::new(), false);
        for finding in findings {
            // An intact copy of a table has the same lost edit.
            let object =
                tables.get(&finding.object).filter(|_| finding.problem != Problem::LostEdit);
            let Some(&object) = object else {
                other_findings.push(finding.clone());
                continue;
            };
            let (key, bytes) =
                match retry_step(|| download_table(&copy.store, namespace, object)).await {
                    Err(error) if !error.is::<StoreError>() => {
                        other_findings.push(finding.clone());
                        continue;
                    }
                    result => result?,
                };
            if let Some(merge_times) = merge_times {
                let restore = || self.restore_table((&key, &bytes), namespace, object, merge_times);
                if !retry_step(restore).await? {
                    return Ok(true);
                }
                // A lost run index hides the damage of its segments from `verify`.
                is_repeated |=
                    finding.kind == ObjectKind::RunIndex && finding.problem != Problem::Recorded;
            }
            summary.object_count += usize::from(summary.objects.insert(key));
        }
        summary.other_findings.extend(other_findings.into_iter().filter(|_| !is_repeated));
        Ok(is_repeated)
    }

    /// Verifies `namespaces`, or all if it is empty. Nodes may run meanwhile: an object that they have
    /// just replaced becomes an orphan, as after a delayed upload (G1).
    pub async fn repair_from_backup(
        &self,
        copy: &Self,
        namespaces: &[NamespaceId],
        is_applied: bool,
    ) -> Result<BackupRepairSummary> {
        ensure!(
            copy.cluster_record.is_same_cluster(&self.cluster_record),
            "the backup's bucket holds another cluster"
        );
        let mut summary = BackupRepairSummary::default();
        let mut namespaces = self.select_namespaces(namespaces)?;
        for _ in 0..MAX_ROUND_COUNT {
            let read = |namespace: NamespaceId| async move {
                anyhow::Ok((namespace, self.read_merge_times(namespace).await?))
            };
            let reads = stream::iter(namespaces.iter().copied().filter(|_| is_applied).map(read));
            let merge_times: BTreeMap<_, _> =
                reads.buffered(CONCURRENT_READ_COUNT).try_collect().await?;
            let findings = self.verify(&namespaces).await?.findings;
            namespaces.clear();
            for findings in findings.chunk_by(|left, right| left.namespace == right.namespace) {
                let namespace = findings[0].namespace;
                let merge_times = merge_times.get(&namespace).map(Vec::as_slice);
                let is_repeated =
                    self.repair_tables(copy, findings, merge_times, &mut summary).await?;
                namespaces.extend(is_repeated.then_some(namespace));
            }
            if namespaces.is_empty() {
                return Ok(summary);
            }
        }
        bail!(
            "an erasure or a damaged run index interrupted each of {MAX_ROUND_COUNT} rounds; repeat the command"
        )
    }
}
