//! Runs the operator tools in the simulation. Dropping a tool's future stands for killing its process.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use async_trait::async_trait;
use tierkv_admin::{Admin, Owners};
use tierkv_bulk::{ExportOptions, ExportOutput, ExportSummary, export_cluster};
use tierkv_engine::{BarrierReader, LogReader};
use tierkv_format::{NamespaceId, Position, Record};
use tierkv_store::{MemoryBackend, Priority};
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::ingest::create_tool_store;
use crate::resp::Reply;
use crate::world::World;

const MAX_ATTEMPT_COUNT: usize = 60;

/// One process of a tool.
pub struct Tool {
    world: Arc<World>,
    pub admin: Admin,
    /// Cancelled once a restore has opened all of its ingests.
    pub has_begun: CancellationToken,
}

impl Tool {
    /// The tool has the store faults of a random machine.
    pub fn new(world: &Arc<World>) -> Self {
        let link = &world.machines[world.create_random().draw(0..world.machines.len())].link;
        let store = create_tool_store(world, link.client.clone());
        let admin = Admin {
            env: world.env.clone(),
            store,
            cluster_record: world.record.clone(),
            ledger_key: None,
        };
        Self { world: world.clone(), admin, has_begun: CancellationToken::new() }
    }

    pub async fn create_snapshot(&self) -> Result<u64> {
        self.admin.create_snapshot(self).await
    }

    /// Exports to a bucket of its own.
    pub async fn export_snapshot(&self, id: u64, prefix: &str) -> Result<ExportSummary> {
        let env = &self.world.env;
        let output = ExportOutput::Bucket(MemoryBackend::new(env.next_u64()).create_store(env));
        let options =
            ExportOptions { snapshot_id: Some(id), prefix: prefix.into(), ..Default::default() };
        export_cluster(env.clone(), self.admin.store.clone(), output, options, None, drop).await
    }

    /// Returns the records of the snapshot by key.
    pub async fn read_snapshot(&self, id: u64) -> Result<BTreeMap<String, Record>> {
        let (context, mut records) = (self.admin.create_tree_context(), BTreeMap::new());
        let log_reader = LogReader::for_many_namespaces(&context.store, Priority::Commit);
        for namespace in 0..self.world.parameters.namespace_count {
            let reader = BarrierReader::open(context.clone(), namespace, &log_reader, id).await?;
            let (reader, mut cursor) = (reader.context("the snapshot is gone")?, Some(0));
            while let Some(position) = cursor {
                let page;
                (page, cursor) = reader.snapshot.scan_in_background(position, 1 << 20).await?;
                records.extend(
                    page.into_iter()
                        .map(|each| (String::from_utf8_lossy(each.get_key().bytes).into(), each)),
                );
            }
        }
        Ok(records)
    }
}

#[async_trait]
impl Owners for Tool {
    async fn send_step(
        &self,
        step: &'static str,
        namespace: NamespaceId,
        numbers: Vec<u64>,
    ) -> Result<(String, u64, u64)> {
        let numbers = Vec::from_iter(numbers.iter().map(u64::to_string)).join(" ");
        let commands = [format!("TIERKV INGEST {step} {namespace} {numbers}")];
        let mut client = Client::new(&self.world);
        client.timeout = Duration::from_secs(3);
        for _ in 0..MAX_ATTEMPT_COUNT {
            if let Some(process) =
                self.world.find_owner(namespace).and_then(|index| self.world.find_process(index))
                && let Some(mut replies) = client.send_commands(&process, &commands).await
            {
                tracing::info!(?commands, ?replies);
                match replies.pop().map(|(reply, _)| reply) {
                    Some(Reply::Array(reply)) => match &reply[..] {
                        [Reply::Text(state), ..] if state == "verifying" => {}
                        [Reply::Text(state), Reply::Integer(first), Reply::Integer(second)] => {
                            return Ok((state.clone(), *first, *second));
                        }
                        _ => panic!("TIERKV INGEST returned {reply:?}"),
                    },
                    Some(Reply::Error(error))
                        if error.starts_with("ERR") || error.starts_with("LOST") =>
                    {
                        // The tool is correct, so only the store can make its run seem invalid.
                        if error.contains("invalid") && !error.contains("/table/") {
                            self.world.failures.report(Check::Reply, error.clone());
                        }
                        bail!(error);
                    }
                    _ => {}
                }
            }
            sleep(client.random.draw_duration(5, 300)).await;
        }
        bail!("{step} got no reply")
    }

    /// The simulated tool counts as started only now.
    async fn fetch_early_writes(
        &self,
        _: BTreeMap<NamespaceId, u64>,
    ) -> Result<BTreeSet<Position>> {
        self.has_begun.cancel();
        Ok(BTreeSet::new())
    }
}
