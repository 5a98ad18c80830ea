//! A takeover continues with the rows of this node's replica, and so reads only the logs that follow them.
//! The store decides which batches exist: the rows are used only if each applied batch has the checksum
//! that the manifest or the sealed stream gives it.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{LogEntry, Manifest, NamespaceId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Task, TaskClass};
use tierkv_tree::LogContent;
use tokio::time::sleep;

use super::handle::{Command, Replica};
use crate::engine::Engine;
use crate::error::EngineError;
use crate::log_reader::LogReader;
use crate::rows::RowState;

/// The replica's tree keeps its filters in RAM for this long, until the owner's tree holds them.
const FILTER_TRANSFER_DURATION: Duration = Duration::from_secs(3);

pub(crate) struct PromotedRows {
    pub rows: Arc<RowState>,
    pub(super) last_batch: u64,
    /// The records of the erase index in the unflushed batches of `rows`, oldest first.
    pub erase_copies: LogContent,
}

/// The logs of a claim, read as far as no replica has applied them.
pub(crate) struct UnappliedLogs {
    replica: Option<Arc<Replica>>,
    entries: Vec<LogEntry>,
    /// The content of the last of `entries`.
    logs: Vec<LogContent>,
}

impl UnappliedLogs {
    pub async fn read(
        engine: Arc<Engine>,
        reader: Arc<LogReader>,
        claim: Manifest,
    ) -> Result<Self, EngineError> {
        let replica = engine.find_replica_of_owner(&claim);
        let applied_batch = replica.as_ref().and_then(|replica| replica.get_visible_batch());
        let applied_count = claim.logs.partition_point(|log| Some(log.batch) <= applied_batch);
        let logs =
            reader.read_logs(claim.namespace as NamespaceId, &claim.logs[applied_count..]).await?;
        Ok(Self { replica, entries: claim.logs, logs })
    }

    /// Closes the replica. Returns its rows if `activation` continues them, and the logs that they lack.
    pub async fn promote_replica(
        self,
        engine: &Engine,
        activation: &Arc<Manifest>,
        adopted_logs: Vec<LogContent>,
    ) -> Result<(Option<PromotedRows>, Vec<LogContent>), EngineError> {
        let Self { replica, entries, mut logs } = self;
        let adopted_entries = adopted_logs.iter().map(|log| log.entry.clone());
        let entries: Arc<[_]> = entries.into_iter().chain(adopted_entries).collect();
        logs.extend(adopted_logs);
        let namespace = activation.namespace as NamespaceId;
        let promote = |sender| Command::Promote(activation.clone(), entries.clone(), sender);
        let warm_tree = replica.as_ref().and_then(|replica| replica.get_tree());
        // The flush of a damaged log needs all the others.
        if let Some(replica) = replica.filter(|_| logs.iter().all(|log| log.damaged.is_empty()))
            && let Some(promoted) = replica.run_command(promote).await
        {
            record_probe("engine.replica_promoted");
            engine.counters.replica_promotions_total.inc();
            engine.env.spawn_detached(TaskClass::Background, async move {
                sleep(FILTER_TRANSFER_DURATION).await;
                drop(warm_tree);
            });
            logs.retain(|log| log.entry.batch > promoted.last_batch);
            return Ok((Some(promoted), logs));
        }
        engine.get_replica(namespace).inspect(|replica| replica.close());
        let skipped = &entries[..entries.len() - logs.len()];
        if !skipped.is_empty() {
            logs.splice(..0, engine.get_log_reader().read_logs(namespace, skipped).await?);
        }
        Ok((None, logs))
    }
}

impl Engine {
    /// Starts to read the head of the stream that the failed owner of `namespace` last used. Otherwise a
    /// takeover learns of that stream only from the namespace's head.
    pub fn prefetch_stream_head(&self, namespace: NamespaceId) -> Option<Task<()>> {
        let stream = self.get_replica(namespace)?.logs.lock().get_last_stream()?;
        let reader = self.get_log_reader();
        Some(
            self.env.spawn(TaskClass::Control, async move {
                drop(reader.read_recent_head(stream).await)
            }),
        )
    }

    /// Returns this node's started replica of the epoch in which the owner of `manifest` served.
    pub(crate) fn find_replica_of_owner(&self, manifest: &Manifest) -> Option<Arc<Replica>> {
        self.get_replica(manifest.namespace as NamespaceId).filter(|replica| {
            replica.epoch == manifest.get_owner_epoch() && replica.get_visible_batch().is_some()
        })
    }
}
