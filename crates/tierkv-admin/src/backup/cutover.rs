//! Ends a cluster, so that a promotion of its backup loses nothing (Z8).

use anyhow::{Result, ensure};
use tierkv_engine::update_cluster_record;
use tierkv_format::backup::{BackupFence, FENCE_KEY};

use super::Backup;
use super::objects::{read_object, replace_object, retry_step};
use crate::Admin;

impl Admin {
    fn clone_handle(&self) -> Self {
        Self {
            env: self.env.clone(),
            store: self.store.clone(),
            cluster_record: self.cluster_record.clone(),
            ledger_key: None,
        }
    }

    /// Keeps this cluster from starting again, and gives `copy` its final state. `check_stopped`
    /// fails if a node may be running.
    pub async fn retire_into<F: Future<Output = Result<()>>>(
        &self,
        copy: &Self,
        check_stopped: impl Fn() -> F,
        report_progress: impl Fn(usize),
    ) -> Result<()> {
        let record = &self.cluster_record;
        let [own_id, other_id] = [&record.backup, &copy.cluster_record.source]
            .map(|each| each.as_ref().map(|location| location.id));
        ensure!(
            own_id.is_some() && own_id == other_id,
            "the old bucket's cluster does not have this backup"
        );
        let fence = retry_step(|| read_object::<BackupFence>(&copy.store, FENCE_KEY)).await?;
        if let Some(fence) = fence.filter(|fence| fence.is_closed) {
            ensure!(
                fence.is_lossless,
                "a promotion with --accept-lost-writes has begun; repeat that"
            );
            return Ok(());
        }
        check_stopped().await?;
        let retire = || async {
            Ok(update_cluster_record(&self.env, &self.store, |record| record.is_retired = true)
                .await?)
        };
        retry_step(retire).await?;
        check_stopped().await?;
        let backup = Backup::new(self.clone_handle(), copy.clone_handle(), true);
        backup.run_pass(false, report_progress).await?;
        let fence = BackupFence { backup_id: backup.id, is_closed: true, is_lossless: true };
        retry_step(|| replace_object(&copy.store, FENCE_KEY, &fence, |stored| *stored == fence))
            .await
    }
}
