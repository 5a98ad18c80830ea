//! Copies damaged table objects back from the backup. They are immutable, so any intact copy is right.

use std::collections::BTreeMap;

use anyhow::{Result, bail, ensure};
use tierkv_engine::read_head;
use tierkv_format::{NamespaceId, ObjectInfo, SegmentKind};
use tierkv_tree::Tree;

use super::objects::{download_table, read_condition, retry_step};
use crate::{Admin, Finding, ObjectKind, Problem};

const MAX_ROUND_COUNT: usize = 4;

#[derive(Debug, Default)]
pub struct BackupRepairSummary {
    /// The damaged objects that the backup has.
    pub object_count: usize,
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

    /// Rot leaves an object's ETag and CRC unchanged, so only a download proves the result.
    async fn restore_table(
        &self,
        copy: &Self,
        namespace: NamespaceId,
        object: ObjectInfo,
    ) -> Result<()> {
        let (key, bytes) = download_table(&copy.store, namespace, object).await?;
        let condition = read_condition(&self.store, &key).await?;
        self.store.put_once(&key, bytes, condition).await;
        download_table(&self.store, namespace, object).await.map(drop)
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
        let (mut summary, mut namespaces) = (BackupRepairSummary::default(), namespaces.to_vec());
        for _ in 0..MAX_ROUND_COUNT {
            let findings = self.verify(&namespaces).await?.findings;
            namespaces.clear();
            for findings in findings.chunk_by(|left, right| left.namespace == right.namespace) {
                let namespace = findings[0].namespace;
                let tables = retry_step(|| copy.list_tables(namespace)).await?;
                let is_index = |finding: &Finding| {
                    finding.kind == ObjectKind::RunIndex
                        && finding.problem != Problem::Recorded
                        && tables.contains_key(&finding.object)
                };
                // A lost run index hides the damage of its segments from `verify`.
                let is_repeated = is_applied && findings.iter().any(is_index);
                namespaces.extend(is_repeated.then_some(namespace));
                for finding in findings.iter().filter(|finding| !is_repeated || is_index(finding)) {
                    let Some(object) = tables.get(&finding.object) else {
                        summary.other_findings.push(finding.clone());
                        continue;
                    };
                    if is_applied {
                        retry_step(|| self.restore_table(copy, namespace, *object)).await?;
                    }
                    summary.object_count += 1;
                }
            }
            if namespaces.is_empty() {
                return Ok(summary);
            }
        }
        bail!("run indexes were damaged again in each of {MAX_ROUND_COUNT} rounds")
    }
}
