//! Reaches the owners of a cluster that a command knows by its store.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use anyhow::{Result, anyhow, ensure};
use async_trait::async_trait;
use tierkv_admin::{Admin, Owners};
use tierkv_bulk::{OwnerClient, Progress};
use tierkv_cluster::list_node_addresses;
use tierkv_format::{ClusterRecord, NamespaceId, Position};
use tokio::task::spawn_blocking;

use super::client::{ClientOptions, STATUS_TIMEOUT};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct OwnerOptions {
    /// The direct port of any node [default: the addresses that the nodes have registered in the store]
    #[arg(long, value_name = "HOST:PORT")]
    address: Option<String>,
    #[command(flatten)]
    client: ClientOptions,
}

pub struct RemoteOwners {
    client: Arc<OwnerClient<'static>>,
    start_time: Instant,
    namespace_count: u16,
    progress: Mutex<Option<Progress>>,
}

fn connect_to_cluster(
    options: &'static ClientOptions,
    address: &str,
    record: &ClusterRecord,
    location: Option<&str>,
) -> Result<OwnerClient<'static>> {
    let info: redis::InfoDict =
        redis::cmd("INFO").arg("server").query(&mut options.connect(address, STATUS_TIMEOUT)?)?;
    // A copy may have the same bucket name at another endpoint, and has the original's registrations.
    let node_location: String = info.get("tierkv_store_location").unwrap_or_default();
    ensure!(
        location.is_none_or(|location| location == node_location),
        "the node at {address} uses {node_location}, so --store may be a copy; if it is the same bucket, pass --address"
    );
    let connect =
        Box::leak(Box::new(|address: &str, timeout| options.connect_for_writes(address, timeout)));
    OwnerClient::new(connect, address, record.get_slot_map())
}

impl OwnerOptions {
    /// `start_time` is that of the command.
    pub async fn connect(self, admin: &Admin, start_time: Instant) -> Result<RemoteOwners> {
        self.client.cluster_check.require_store(&admin.store);
        self.client.cluster_check.require_cluster_id(admin.cluster_record.cluster_id);
        let location = self.address.is_none().then(|| admin.store.get_location());
        let addresses = match self.address {
            Some(address) => vec![address],
            None => list_node_addresses(&admin.store).await?,
        };
        // Blocking tasks use the options until the process exits.
        let (options, record) = (&*Box::leak(Box::new(self.client)), admin.cluster_record.clone());

        let connect = move || {
            let no_node = Err(anyhow!("no node of the cluster is running"));
            addresses.iter().fold(no_node, |result, address| {
                result
                    .or_else(|_| connect_to_cluster(options, address, &record, location.as_deref()))
            })
        };
        let (client, namespace_count) =
            (Arc::new(spawn_blocking(connect).await??), admin.cluster_record.namespace_count);
        Ok(RemoteOwners { client, start_time, namespace_count, progress: Mutex::default() })
    }
}

#[async_trait]
impl Owners for RemoteOwners {
    async fn send_step(
        &self,
        step: &'static str,
        namespace: NamespaceId,
        numbers: Vec<u64>,
    ) -> Result<(String, u64, u64)> {
        let client = self.client.clone();
        spawn_blocking(move || client.send_numbers(step, namespace, &numbers)).await?
    }

    async fn fetch_early_writes(
        &self,
        ingest_ids: BTreeMap<NamespaceId, u64>,
    ) -> Result<BTreeSet<Position>> {
        let (client, start_time) = (self.client.clone(), self.start_time);
        spawn_blocking(move || client.fetch_early_writes(&ingest_ids, start_time)).await?
    }

    fn report_progress(&self, phase: &'static str, done_count: usize) {
        let mut progress = self.progress.lock().expect("no thread panics");
        progress
            .get_or_insert_with(|| Progress::new(phase, self.namespace_count.into()))
            .set_position(done_count as u64);
        progress.take_if(|_| done_count == usize::from(self.namespace_count));
    }
}
