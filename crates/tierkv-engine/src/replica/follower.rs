//! The task that applies a feed to the rows of one replica.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::erase_index::parse_erase_key;
use tierkv_format::key::is_request;
use tierkv_format::{LogEntry, Manifest, Record, TreeManifest};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Reservation, TaskClass};
use tierkv_tree::{LogContent, Tree};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::handle::{Command, Replica, TreeVersion};
use super::message::{Accept, FedManifest, FedState, FeedBody};
use super::promotion::PromotedRows;
use super::queue::SubscriptionSender;
use super::registry::ReplicaRegistry;
use crate::engine::Engine;
use crate::rows::RowState;
use crate::standby::{HeatReport, ReportReceiver};

/// A tree is adopted after this time even if it is not warm. The owner deletes the objects of the
/// previous one after `gc_grace`.
const MAX_ADOPTION_DELAY: Duration = Duration::from_secs(30);
/// The least time between two passes that free the clean rows of one tree version.
const EVICTION_INTERVAL: Duration = Duration::from_secs(1);

/// Why a replica cannot continue.
type ResetReason = &'static str;

pub(super) struct Follower {
    engine: Arc<Engine>,
    replica: Arc<Replica>,
    report_receiver: Arc<ReportReceiver>,
    sender: SubscriptionSender,
    last_omitted_batch: u64,
    /// `None` until a tree holds `last_omitted_batch`.
    rows: Option<Arc<RowState>>,
    visible_batch: u64,

    latest_tree: Option<TreeVersion>,
    /// The version that `rows` uses.
    adopted_sequence: u64,
    adoption_deadline: Option<Instant>,
    /// That of `latest_tree`.
    cleared_through_batch: Option<u64>,
    /// The unflushed records of the erase index, each with its batch. A successor's block filter needs them.
    erase_copies: Vec<(u64, Record)>,
    /// The size of the clean ones of `rows`.
    cached_rows: Reservation,
    /// When they were last freed, unless a flush has followed.
    eviction_time: Option<Instant>,
    commands: mpsc::UnboundedReceiver<Command>,
}

impl Follower {
    pub fn new(
        engine: Arc<Engine>,
        replica: Arc<Replica>,
        sender: SubscriptionSender,
        accept: Accept,
        commands: mpsc::UnboundedReceiver<Command>,
    ) -> Self {
        Self {
            report_receiver: ReportReceiver::new(engine.clone(), replica.namespace),
            cached_rows: engine.replicas.cached_rows.force_reserve(0),
            eviction_time: None,
            engine,
            replica,
            sender,
            last_omitted_batch: accept.last_omitted_batch,
            rows: None,
            visible_batch: 0,

            latest_tree: None,
            adopted_sequence: 0,
            adoption_deadline: None,
            cleared_through_batch: None,
            erase_copies: Vec::new(),
            commands,
        }
    }

    pub async fn run(mut self) {
        let closed = self.replica.closed.clone();
        if let Some(Err(reason)) = closed.run_until_cancelled(self.run_commands()).await {
            self.engine.reset_replica(&self.replica, reason);
        }
    }

    async fn run_commands(&mut self) -> Result<(), ResetReason> {
        loop {
            let deadline = self.adoption_deadline;
            let command = tokio::select! {
                biased;
                () = async { sleep_until(deadline.unwrap_or_else(Instant::now)).await }, if deadline.is_some() => {
                    self.latest_tree.clone().map(Command::AdoptTree)
                }
                command = self.commands.recv() => command,
            };
            match command {
                Some(Command::Message(body, reservation)) => {
                    self.handle_message(body, reservation).await?
                }
                Some(Command::AdoptTree(version)) => self.adopt_tree(version).await,
                Some(Command::Publish(term, batch, sender)) => {
                    if self.replica.get_term().is_some_and(|current| current.number == term) {
                        record_probe("engine.replica_published_by_marks");
                        let received_batch =
                            self.replica.logs.lock().find_last_consecutive(self.visible_batch);
                        self.publish_batches(batch.min(received_batch)).await?;
                    }
                    let _ = sender.send(());
                }
                Some(Command::Purge(sender)) => {
                    self.latest_tree.iter().for_each(|latest| latest.tree.clear_reported_heats());
                    self.adopt_latest_tree().await;
                    if let Some(rows) = &self.rows {
                        let clock_ms = self.replica.state.borrow().clock_ms;
                        rows.remove_dead_rows(clock_ms).await;
                    }
                    let _ = sender.send(());
                }
                Some(Command::Promote(manifest, logs, sender)) => {
                    if let Some(rows) = self.take_rows(&manifest, &logs).await {
                        let _ = sender.send(rows);
                    }
                    return Ok(());
                }
                Some(Command::Close(_)) | None => return Ok(()),
            }
            self.limit_cached_rows().await;
        }
    }

    /// Frees the clean rows if all replicas together are near their memory limit.
    async fn limit_cached_rows(&mut self) {
        let Some(rows) = &self.rows else { return };
        let clean_bytes = rows.get_index().update(|index| index.get_clean_bytes());
        self.cached_rows.shrink(usize::MAX);
        self.cached_rows.force_grow(clean_bytes);
        let ReplicaRegistry { memory, cached_rows, .. } = &*self.engine.replicas;
        if clean_bytes > 0
            && memory.get_used_bytes() + cached_rows.get_used_bytes()
                > memory.get_limit_bytes() / 4 * 3
            && self.eviction_time.is_none_or(|time| time.elapsed() >= EVICTION_INTERVAL)
        {
            record_probe("engine.replica_rows_evicted");
            rows.remove_rows(|_| true).await;
            // The next batches must not need new memory while these rows wait to be freed.
            let cache = self.engine.row_cache.clone();
            let free_rows = async move { cache.free_removed_rows().await };
            self.engine.env.spawn_detached(TaskClass::Control, free_rows);
            self.cached_rows.shrink(usize::MAX);
            self.eviction_time = Some(Instant::now());
        }
    }

    async fn handle_message(
        &mut self,
        body: FeedBody,
        reservation: Reservation,
    ) -> Result<(), ResetReason> {
        match body {
            FeedBody::State(state) => self.apply_state(state).await,
            FeedBody::Reads(report) => {
                self.report_receiver.handle_reads(&self.replica, report, reservation);
                Ok(())
            }
            FeedBody::Heats(HeatReport { segment, positions, heats }) => {
                if let Some(latest) = &self.latest_tree {
                    latest.tree.add_reported_heats(segment, &positions, &heats);
                }
                Ok(())
            }
            _ => Err("the owner sent an unexpected message"),
        }
    }

    async fn apply_state(&mut self, mut state: FedState) -> Result<(), ResetReason> {
        let has_manifest = state.manifest.is_some();
        let mut new_term = None;
        if let Some(mut manifest) = state.manifest.take() {
            if self.replica.state.borrow().term.as_deref() != manifest.term.as_ref() {
                new_term = manifest.term.take().map(Arc::new);
                self.replica.update_state(|announced| announced.term = None);
            }
            self.apply_manifest(*manifest).await?;
        }

        self.publish_batches(state.visible_batch).await?;
        let latest = self.latest_tree.as_ref().ok_or("the owner sent no manifest")?;
        if has_manifest {
            self.replica.logs.lock().remove_through(latest.flushed_batch);
            self.erase_copies.retain(|(batch, _)| *batch > latest.flushed_batch);
        }
        if let Some(rows) = self.rows.clone() {
            if latest.flushed_batch > self.visible_batch {
                return Err("the owner has flushed a batch that is not visible");
            }
            let pool = &self.engine.replicas.memory;
            if latest.sequence > self.adopted_sequence
                && (pool.get_used_bytes() > pool.get_limit_bytes() / 4 * 3
                    || rows.get_tree().is_ok_and(|tree| Arc::ptr_eq(&tree, &latest.tree)))
            {
                self.adopt_latest_tree().await;
            }
            self.compare_samples(&rows, &state)?;
        }
        self.replica.update_state(|announced| {
            announced.clock_ms = announced.clock_ms.max(state.clock_ms);
            announced.closed_ms = state.closed_ms;
            announced.term = new_term.or(announced.term.take());
        });
        if has_manifest {
            self.announce_state();
        }
        Ok(())
    }

    /// Applies at once what changes answers. A flush or a merge changes none, so its tree can wait.
    async fn apply_manifest(&mut self, manifest: FedManifest) -> Result<(), ResetReason> {
        let FedManifest { sequence, flushed_batch, tree, has_replaced_rows, .. } = manifest;
        if has_replaced_rows && !is_bug_planted("ingest_keeps_unadopted_rows") {
            // The rows that the owner has flushed can be replaced too, so they must be clean.
            self.adopt_latest_tree().await;
        }
        let former_cleared_batch = self.cleared_through_batch;
        let tree = self.open_tree(tree).ok_or("the owner sent no tree")?;
        self.latest_tree = Some(TreeVersion { tree: tree.clone(), sequence, flushed_batch });
        match &self.rows {
            None if flushed_batch >= self.last_omitted_batch => {
                record_probe("engine.replica_started");
                let namespace = self.replica.namespace;
                self.rows = Some(RowState::for_replica(&self.engine, tree, flushed_batch));
                (self.visible_batch, self.adopted_sequence) = (flushed_batch, sequence);
                tracing::debug!(namespace, flushed_batch, "a replica has started");
                self.sender.send_control(FeedBody::Ready(()));
            }
            Some(rows)
                if self.cleared_through_batch != former_cleared_batch
                    && !is_bug_planted("replica_ignores_clear") =>
            {
                if self.cleared_through_batch != Some(self.visible_batch) {
                    return Err("a FLUSHALL does not start the next batch");
                }
                record_probe("engine.replica_cleared");
                rows.apply_clear(tree);
                rows.remove_cleared_rows().await;
            }
            Some(rows) if has_replaced_rows => {
                record_probe("engine.replica_rows_replaced");
                rows.replace_clean_rows(tree).await;
            }
            _ => {}
        }
        Ok(())
    }

    /// Returns the latest tree if `manifest` is `None`.
    fn open_tree(&mut self, manifest: Option<TreeManifest>) -> Option<Arc<Tree>> {
        let latest = self.latest_tree.as_ref().map(|latest| latest.tree.clone());
        let Some(manifest) = manifest else { return latest };
        self.cleared_through_batch = manifest.cleared_through_batch;
        let tree = match latest {
            Some(latest) => latest.open_version(manifest),
            None => Tree::open(self.engine.tree_context.clone(), self.replica.namespace, manifest),
        };
        tree.mark_as_unpinned();
        Some(tree)
    }

    /// Makes the batches through `last_batch` visible, in order.
    async fn publish_batches(&mut self, last_batch: u64) -> Result<(), ResetReason> {
        let Some(rows) = &self.rows else { return Ok(()) };
        for number in self.visible_batch + 1..=last_batch {
            let batch = self.replica.logs.lock().get_batch(number).ok_or("a batch is missing")?;
            let clock_ms = batch.entry.clock_ms;
            self.replica.update_state(|state| state.clock_ms = state.clock_ms.max(clock_ms));
            let mut log = batch.decode_content().ok_or("a batch is damaged")?;
            for record in log.records.iter().filter(|record| is_request(record.get_position())) {
                if let Some((_, Some(_))) = parse_erase_key(record.get_key()) {
                    let copy = Record::from_encoded(Bytes::copy_from_slice(record.as_bytes()));
                    self.erase_copies.push((number, copy));
                }
            }
            if is_bug_planted("replica_skips_deletes") {
                log.records
                    .retain(|record| record.get_kind() != tierkv_format::RecordKind::Tombstone);
            }
            rows.replay_log(log, Some(number) <= self.cleared_through_batch).await;
            self.visible_batch = number;
            // A takeover must find each batch either applied or with its segment.
            self.replica.update_state(|state| state.visible_batch = number);
            self.replica.logs.lock().release_segment(number);
        }
        Ok(())
    }

    async fn adopt_latest_tree(&mut self) {
        if let Some(latest) = self.latest_tree.clone() {
            self.adopt_tree(latest).await;
        }
    }

    async fn adopt_tree(&mut self, version: TreeVersion) {
        if let Some(rows) = self.rows.as_ref().filter(|_| version.sequence > self.adopted_sequence)
        {
            rows.apply_flushed_tree(version.tree, version.flushed_batch).await;
            (self.adopted_sequence, self.adoption_deadline) = (version.sequence, None);
            self.eviction_time = None;
            self.announce_state();
        }
    }

    fn announce_state(&mut self) {
        let next_tree = (self.latest_tree.clone())
            .filter(|latest| self.rows.is_some() && latest.sequence > self.adopted_sequence);
        if next_tree.is_some() {
            self.adoption_deadline.get_or_insert_with(|| Instant::now() + MAX_ADOPTION_DELAY);
        }
        self.replica.state.send_modify(|state| {
            (state.rows, state.next_tree) = (self.rows.clone(), next_tree);
            state.sequence = self.latest_tree.as_ref().map_or(0, |latest| latest.sequence);
            state.visible_batch = self.visible_batch;
            state.adopted_sequence = self.adopted_sequence;
        });
    }

    fn compare_samples(&self, rows: &RowState, state: &FedState) -> Result<(), ResetReason> {
        let (guard, counters) = (self.engine.row_cache.pin(), &self.engine.counters);
        let snapshot = rows.get_index().read(&guard);
        let samples = state.samples.iter().filter(|_| state.visible_batch == self.visible_batch);
        for is_equal in samples.filter_map(|sample| sample.compare_with(snapshot, state.clock_ms)) {
            record_probe("engine.replica_sample_compared");
            counters.replica_samples_total.inc();
            if !is_equal {
                record_probe("engine.replica_mismatch");
                counters.replica_mismatches_total.inc();
                let (namespace, batch) = (self.replica.namespace, self.visible_batch);
                tracing::error!(namespace, batch, "a replica's row differs from the owner's");
                return Err("a sampled row differs");
            }
        }
        Ok(())
    }

    /// Returns the rows over the tree of `manifest`, if its `logs` start with the applied batches.
    async fn take_rows(&mut self, manifest: &Manifest, logs: &[LogEntry]) -> Option<PromotedRows> {
        let (latest, flushed_batch) = (self.latest_tree.clone()?, manifest.get_flushed_batch());
        let is_prefix = (latest.flushed_batch..=self.visible_batch).contains(&flushed_batch)
            && self.visible_batch <= manifest.last_batch
            && self.cleared_through_batch == manifest.tree.cleared_through_batch
            && (manifest.split_merged_logs().0.iter()).all(|log| {
                log.segment.id.epoch == self.replica.epoch && log.batch <= self.visible_batch
            })
            && self.replica.logs.lock().has_same_logs(
                logs,
                manifest.get_merged_batch(),
                self.visible_batch,
            );
        if is_prefix {
            // This can take many turns, during which the replica still answers reads.
            self.adopt_latest_tree().await;
        }
        let rows = self.rows.take_if(|_| is_prefix)?;
        self.announce_state();
        let tree = latest.tree.open_version(manifest.tree.clone());
        rows.apply_flushed_tree(tree.clone(), flushed_batch).await;
        // The swaps that the feed lacks may have committed an ingest.
        if latest.tree.get_manifest() != tree.get_manifest()
            && !is_bug_planted("promotion_misses_ingest")
        {
            rows.replace_clean_rows(tree).await;
        }

        let copies = self.erase_copies.drain(..).filter(|(batch, _)| *batch > flushed_batch);
        let records = copies.map(|(_, record)| record).collect();
        let erase_copies = LogContent { entry: LogEntry::default(), records, damaged: Vec::new() };
        Some(PromotedRows { rows, last_batch: self.visible_batch, erase_copies })
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.replica.close();
        self.replica.state.send_modify(|state| (state.rows, state.next_tree) = (None, None));
        self.replica.logs.lock().remove_through(u64::MAX);
        self.rows.iter().for_each(|rows| rows.close());
    }
}
