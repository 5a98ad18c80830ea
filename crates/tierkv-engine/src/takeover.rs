//! Claiming and activating a namespace (T1, T3). The caller revokes the former owner in between (T2).

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::try_join;
use tierkv_format::{Manifest, NamedOwner, NamedProcess, NamespaceId, SegmentId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass};
use tierkv_tree::Tree;
use tokio::time::timeout;

use crate::claim_check::{check_claim, check_for_later_head};
use crate::engine::Engine;
use crate::error::EngineError;
use crate::following_logs::FollowingLogs;
use crate::ledger::BlockFilterLoad;
use crate::log_reader::LogReader;
use crate::maintenance::PeerPurger;
use crate::manifest::{Head, swap_manifest};
use crate::namespace::Namespace;
use crate::recovery::{
    end_claimed_attachment, find_adopted_logs, flush_unreadable_logs, retry_inherited_logs,
    upload_embedded_copies,
};
use crate::replica::{PromotedRows, UnappliedLogs};
use crate::rows::RowState;
use crate::stream::TakeoverAnnouncement;
use crate::unlocated_batches::mask_unlocated_batches;

const STEP_TIMEOUT: Duration = Duration::from_secs(20);

type Replay = Task<Result<UnappliedLogs, EngineError>>;

/// A published claim. An earlier owner may still serve reads, and commit until its stream is sealed.
pub struct Claim {
    engine: Arc<Engine>,
    head: Head,
    reader: Arc<LogReader>,
    /// Yields the claim with its open attachment ended, and the read of the logs that this names.
    recovery: Task<Result<(Manifest, Replay), EngineError>>,
    adoption: Task<Result<FollowingLogs, EngineError>>,
    blocks: BlockFilterLoad,
    _announcement: TakeoverAnnouncement,
}

pub struct Activation {
    pub owner: NamedProcess,
    pub witnesses: Vec<NamedProcess>,
    /// The highest namespace clock that the former owner or its witnesses reported.
    pub clock_ms: u64,
    pub purger: Arc<dyn PeerPurger>,
}

impl Engine {
    /// Publishes a copy of `head` with the next epoch (T1). Fails with `Fenced` if `head` is superseded.
    pub async fn claim(self: &Arc<Self>, head: Head) -> Result<Claim, EngineError> {
        let reader = self.get_log_reader();
        let _announcement = self.announce_takeover(head.manifest.namespace as NamespaceId);
        // The reader keeps the stream's directories, so they are downloaded during the claim and the seal.
        let has_replica = self.find_replica_of_owner(&head.manifest).is_some();
        let attachment = head.manifest.get_open_attachment().filter(|_| !has_replica);
        let prefetch = attachment.map(|attachment| {
            let (reader, manifest) = (reader.clone(), head.manifest.clone());
            self.env.spawn(TaskClass::Control, async move {
                let stream = reader.read_recent_head(attachment.stream).await?.manifest;
                match stream.find_entry(manifest.namespace as NamespaceId) {
                    Some(entry) if entry.last_batch > manifest.last_batch => {
                        reader.read_directories(&stream, entry.first_log).await.map(drop)
                    }
                    _ => Ok(()),
                }
            })
        });
        let head = self.publish_claim(&head).await?;
        // Until now the former owner could delete the logs.
        let (engine, claim) = (self.clone(), head.manifest.clone());
        let find_logs = find_adopted_logs(self.store.clone(), claim.clone());
        let adoption = self.env.spawn(TaskClass::Control, find_logs);
        let recovery_reader = reader.clone();
        let recovery = self.env.spawn(TaskClass::Control, async move {
            let reader = recovery_reader;
            let manifest = end_claimed_attachment(&engine, &reader, &claim).await?;
            drop(prefetch);
            let replay = UnappliedLogs::read(engine.clone(), reader, manifest.clone());
            Ok((manifest, engine.env.spawn(TaskClass::Control, replay)))
        });
        let blocks = BlockFilterLoad::start(self, &head.manifest);
        Ok(Claim { engine: self.clone(), head, reader, recovery, adoption, blocks, _announcement })
    }

    pub(crate) async fn publish_claim(&self, head: &Head) -> Result<Head, EngineError> {
        self.check_cluster_id(head)?;
        let mut proposal = Manifest {
            epoch: head.manifest.epoch + 1,
            owner_epoch: Some(head.manifest.get_owner_epoch()),
            ..Manifest::clone(&head.manifest)
        };
        if is_bug_planted("embed_no_carry") {
            proposal.logs.iter_mut().for_each(|log| log.embedded_copy = None);
        }
        // `tierkv configure` may have reported those settings as in use (B5).
        if head.manifest.settings_revision > self.get_settings_revision() {
            let read = crate::read_cluster_record(&self.store);
            self.adopt_cluster_record(&run_step("reading the cluster record", read).await?)?;
        }
        let head = run_step("the claim", swap_manifest(self, head, proposal)).await?;
        if let Some(former) = self.get_namespace(head.manifest.namespace as NamespaceId)
            && former.get_epoch() < head.manifest.epoch
        {
            former.fence();
        }
        Ok(head)
    }
}

impl Claim {
    /// Returns the claim's manifest, which has the new epoch and the former owner and witnesses.
    pub fn get_manifest(&self) -> &Manifest {
        &self.head.manifest
    }

    /// Publishes this process as the owner (T3), and starts the namespace's tasks.
    pub async fn activate(self, activation: Activation) -> Result<Arc<Namespace>, EngineError> {
        Ok(self.publish_activation(activation, None).await?.start_namespace(0))
    }

    /// Publishes this process as the owner in both objects, and replays the logs. `predecessor` is the
    /// one earlier owner that is not revoked yet.
    pub async fn publish_activation(
        self,
        activation: Activation,
        predecessor: Option<NamedOwner>,
    ) -> Result<PublishedActivation, EngineError> {
        let Self { engine, head: claim, reader, recovery, adoption, blocks, _announcement } = self;
        // An owner that has released the namespace, or is read-only, commits nothing more.
        let may_owner_commit =
            claim.manifest.owner.is_some() && !claim.manifest.is_released && predecessor.is_none();
        let check = run_step("the check of the claim", async {
            if may_owner_commit { check_claim(&engine, &reader, &claim).await } else { Ok(0) }
        });
        // Downloads have no time limit while they make progress, so a slow link only delays a takeover.
        let ((recovered, replay), last_stream_batch) = try_join(recovery, check).await?;
        drop(reader);
        if last_stream_batch > recovered.last_batch {
            record_probe("engine.seal_overwritten");
            engine.streams.discard_log_reader();
            return Err(EngineError::Fenced);
        }
        let id = claim.manifest.namespace as NamespaceId;
        let clock_ms = activation
            .clock_ms
            .max(recovered.clock_ms)
            .max(engine.time_source.validate_time(engine.get_settings().max_clock_skew).now_ms);
        let mut proposal = Manifest {
            owner: Some(activation.owner),
            read_lease_ms: 0,
            predecessor,
            is_released: false,
            term: claim.manifest.get_open_term().cloned(),
            owner_epoch: None,
            ledger: engine.get_activation_ledger(&claim.manifest, &recovered, clock_ms),
            clock_ms,
            // Only a manifest from `init` has no clock, and its namespace has nothing to erase.
            erased_before_ms: if claim.manifest.clock_ms > 0 {
                claim.manifest.erased_before_ms
            } else {
                clock_ms
            },
            ..recovered
        };
        proposal.set_witnesses(activation.witnesses);
        mask_unlocated_batches(&mut proposal, engine.get_cluster_record().get_slot_map());
        let upload_copies = upload_embedded_copies(&engine, &claim.manifest, &mut proposal.logs);
        let (replaced_logs, adopted) =
            try_join(run_step("the adoption of logs", upload_copies), adoption).await?;
        adopted.append_to(&mut proposal);
        proposal.start_branch(claim.manifest.nonce);
        let publish = async {
            if is_bug_planted("serve_before_activation") {
                return Ok(claim.clone());
            }
            let head = swap_manifest(&engine, &claim, proposal).await?;
            check_for_later_head(&engine.store, &head).await?;
            if is_bug_planted("activation_in_one_manifest") {
                return Ok(head);
            }
            // If the head is lost, the other object must name this owner to the next claimant.
            swap_manifest(&engine, &head, Manifest::clone(&head.manifest)).await
        };
        let (head, logs) = try_join(run_step("the activation", publish), replay).await?;
        if !adopted.logs.is_empty() {
            record_probe("engine.following_log_adopted");
            engine.counters.adopted_logs_total.inc_by(adopted.logs.len() as u64);
            tracing::info!(namespace = id, log_count = adopted.logs.len(), "adopted log segments");
        }
        let head = run_step("rereading logs", retry_inherited_logs(&engine, head)).await?;
        let (promoted, mut logs) =
            logs.promote_replica(&engine, &head.manifest, adopted.logs).await?;

        let flush = flush_unreadable_logs(&engine, head, &mut logs);
        let head = run_step("the flush of unreadable logs", flush).await?;

        let tree = Tree::open(engine.tree_context.clone(), id, head.manifest.tree.clone());
        let (rows, erase_copies) =
            promoted.map(|PromotedRows { rows, erase_copies, .. }| (rows, erase_copies)).unzip();
        let blocks = blocks.replay_logs(&engine, &head.manifest, erase_copies.as_slice()).await?;
        let blocks = blocks.replay_logs(&engine, &head.manifest, &logs).await?;
        let permit = engine.replay_permits.acquire().await;
        let rows = RowState::replay(&engine, &head.manifest, tree.clone(), rows, logs).await;
        drop(permit);
        let purger = activation.purger;
        Ok(PublishedActivation { engine, head, tree, rows, blocks, replaced_logs, purger })
    }
}

/// An epoch that neither serves nor commits yet.
pub struct PublishedActivation {
    engine: Arc<Engine>,
    head: Head,
    tree: Arc<Tree>,
    rows: Arc<RowState>,
    blocks: BlockFilterLoad,
    replaced_logs: Vec<SegmentId>,
    purger: Arc<dyn PeerPurger>,
}

impl PublishedActivation {
    /// Every earlier owner must be revoked. `clock_ms` is the highest namespace clock that they revealed.
    pub fn start_namespace(self, clock_ms: u64) -> Arc<Namespace> {
        let Self { engine, head, tree, rows, blocks, replaced_logs, purger } = self;
        let id = head.manifest.namespace as NamespaceId;
        let namespace = Arc::new(Namespace::new(
            engine.clone(),
            head.clone(),
            rows,
            tree.clone(),
            clock_ms,
            blocks.filter.clone(),
        ));
        namespace.record_publication(&head.manifest, tree, Vec::new(), Vec::new(), &replaced_logs);
        let mut namespaces = engine.namespaces.lock();
        engine.tree_context.disk_cache.set_owned_epoch(id, Some(head.manifest.epoch));
        namespaces.insert(id, Arc::downgrade(&namespace));
        drop(namespaces);
        namespace.start_commits(head);
        namespace.start_maintenance(purger);
        namespace.spawn_task(
            TaskClass::Control,
            namespace.clone().maintain_block_filter(blocks).map(drop),
        );
        namespace
    }
}

async fn run_step<T>(
    name: &'static str,
    step: impl Future<Output = Result<T, EngineError>>,
) -> Result<T, EngineError> {
    timeout(STEP_TIMEOUT, step).await.map_err(|_| EngineError::Timeout(name))?
}
