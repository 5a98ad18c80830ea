//! Deleting a table.

use anyhow::{Context, Result};
use tierkv_engine::{StoredSnapshot, retry_read};

use crate::Admin;
use crate::owners::{Owners, run_phase};

const SAMPLED_NAMESPACE_COUNT: u16 = 16;
const SAMPLE_BYTES: usize = 1 << 20;

impl Admin {
    /// Reads the first rows of some namespaces. Returns how many have `prefix`, and how many it read.
    pub async fn sample_prefix(&self, prefix: &[u8]) -> Result<(usize, usize)> {
        let context = &self.create_tree_context();
        let sample = |namespace| async move {
            let read = || async {
                Ok(StoredSnapshot::open(context.clone(), namespace)
                    .await?
                    .scan_in_background(0, SAMPLE_BYTES)
                    .await?
                    .0)
            };
            let records = retry_read(read).await?;
            Ok((
                records.iter().filter(|each| each.get_key().bytes.starts_with(prefix)).count(),
                records.len(),
            ))
        };
        let namespace_count = self.cluster_record.namespace_count.min(SAMPLED_NAMESPACE_COUNT);
        let counts = run_phase(namespace_count, namespace_count.into(), drop, sample).await?;
        Ok(counts.values().fold((0, 0), |sums, counts| (sums.0 + counts.0, sums.1 + counts.1)))
    }

    /// Deletes every key that starts with `prefix`, in each namespace at one instant.
    pub async fn drop_prefix(&self, owners: &dyn Owners, prefix: &[u8]) -> Result<()> {
        let bytes = prefix.iter().copied().map(u64::from);
        let arguments = Vec::from_iter([self.env.next_u64()].into_iter().chain(bytes));
        self.send_to_all(owners, "Dropping", "DROP", &arguments)
            .await
            .context("the drop is incomplete")
    }
}
