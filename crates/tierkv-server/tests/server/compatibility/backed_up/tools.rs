//! The operator's tools on a bucket and a backup in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tierkv_admin::{Admin, Backup, BackupSource, Owners};
use tierkv_engine::BackupConnector;
use tierkv_format::backup::BackupLocation;
use tierkv_format::{NamespaceId, Position};
use tierkv_runtime::Env;
use tierkv_store::{Backend, MemoryBackend};

use crate::harness::{Deployment, Node};

struct Connector(MemoryBackend);

impl std::fmt::Debug for Connector {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("Connector")
    }
}

#[async_trait::async_trait]
impl BackupConnector for Connector {
    fn get_own_url(&self) -> String {
        "s3://source".into()
    }

    async fn connect(&self, _: &BackupLocation) -> Result<Arc<dyn Backend>, String> {
        Ok(Arc::new(self.0.clone()))
    }
}

/// A node that owns every namespace.
#[async_trait::async_trait]
impl Owners for Node {
    async fn send_step(
        &self,
        step: &'static str,
        namespace: NamespaceId,
        numbers: Vec<u64>,
    ) -> Result<(String, u64, u64)> {
        let numbers: String = numbers.iter().map(|number| format!(" {number}")).collect();
        let command = format!("TIERKV INGEST {step} {namespace}{numbers}");
        for _ in 0..100 {
            let reply = self.connect().call(&command).await;
            let elements = reply.strip_prefix("*[").context(reply.clone())?.trim_end_matches(']');
            let elements = Vec::from_iter(elements.split(' ').map(|element| &element[1..]));
            if elements[0] != "verifying" {
                return Ok((elements[0].into(), elements[1].parse()?, elements[2].parse()?));
            }
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        anyhow::bail!("{step} did not finish")
    }

    /// No client writes beside a tool.
    async fn fetch_early_writes(
        &self,
        _: BTreeMap<NamespaceId, u64>,
    ) -> Result<BTreeSet<Position>> {
        Ok(BTreeSet::new())
    }
}

/// The deployments on the two buckets. Only a promotion makes `backup` usable.
pub struct BucketPair {
    env: Env,
    pub source: Deployment,
    pub backup: Deployment,
}

impl BucketPair {
    pub fn new(env: Env) -> Self {
        let [mut source, backup] =
            [(); 2].map(|()| Deployment { env: Some(env.clone()), ..Deployment::default() });
        source.engine_config.backup_connector = Some(Arc::new(Connector(backup.backend.clone())));
        Self { env, source, backup }
    }

    pub async fn open_admin(&self, deployment: &Deployment) -> Admin {
        Admin::open(self.env.clone(), deployment.backend.create_store(&self.env)).await.unwrap()
    }

    pub async fn run_pass(&self) -> Result<()> {
        let connector = &Connector(self.backup.backend.clone());
        let source =
            BackupSource { connector, endpoint: None, region: None, accepts_new_endpoint: false };
        let target = BackupLocation { url: "s3://backup".into(), ..BackupLocation::default() };
        let admin = self.open_admin(&self.source).await;
        let store = self.backup.backend.create_store(&self.env);
        let copy = admin.register_backup(store, source, target).await?;
        Backup::new(admin, copy, false).run_pass(false, drop).await.map(drop)
    }

    pub async fn promote_backup(&self) {
        self.open_admin(&self.backup)
            .await
            .promote_backup(Default::default(), |_, _| ())
            .await
            .unwrap();
    }
}
