//! What other tasks see of a replica. Only its [`Follower`](super::follower::Follower) changes its rows.

use std::sync::Arc;

use parking_lot::Mutex;
use tierkv_format::{LogEntry, Manifest, NamespaceId, Term};
use tierkv_runtime::Reservation;
use tierkv_tree::Tree;
use tokio::sync::{mpsc, oneshot, watch};
use tokio_util::sync::CancellationToken;

use super::message::FeedBody;
use super::promotion::PromotedRows;
use super::received_logs::ReceivedLogs;
use super::registry::{LoadPin, LoadPins};
use crate::rows::RowState;

/// The tree of one of the owner's manifests.
#[derive(Clone)]
pub struct TreeVersion {
    pub tree: Arc<Tree>,
    pub sequence: u64,
    pub(super) flushed_batch: u64,
}

pub(super) enum Command {
    Message(FeedBody, Reservation),
    AdoptTree(TreeVersion),
    /// In this term, make the received batches through this one visible.
    Publish(u64, u64, oneshot::Sender<()>),
    /// Adopt the latest tree, and free the dead rows.
    Purge(oneshot::Sender<()>),
    /// Give up the rows, if they are a prefix of the manifest with these logs.
    Promote(Arc<Manifest>, Arc<[LogEntry]>, oneshot::Sender<PromotedRows>),
    /// It is dropped after the rows are closed.
    Close(#[expect(dead_code)] LoadPin),
}

#[derive(Default)]
pub(super) struct ReplicaState {
    /// `None` before the first flush, and after a promotion or the close.
    pub rows: Option<Arc<RowState>>,
    /// The owner's latest tree, unless `rows` uses it.
    pub next_tree: Option<TreeVersion>,
    /// The number of the manifest whose tree `rows` uses.
    pub adopted_sequence: u64,
    /// The number of the owner's latest manifest.
    pub sequence: u64,
    pub visible_batch: u64,
    /// It covers every batch in `rows`.
    pub clock_ms: u64,
    /// `rows` has every request that was evaluated before this time.
    pub closed_ms: u64,
    pub term: Option<Arc<Term>>,
}

/// A copy of one epoch of a namespace that another node owns.
pub struct Replica {
    pub(super) namespace: NamespaceId,
    pub(super) epoch: u64,
    pub(crate) logs: Mutex<ReceivedLogs>,
    pub(super) state: watch::Sender<ReplicaState>,
    pub(super) commands: mpsc::UnboundedSender<Command>,
    pub(super) closed: CancellationToken,
    pub(super) pins: Arc<LoadPins>,
}

impl Replica {
    pub(crate) fn get_rows(&self) -> Option<Arc<RowState>> {
        self.state.borrow().rows.clone()
    }

    /// Changes the batch, the times or the term. No task waits for those, so it wakes none.
    pub(super) fn update_state(&self, update: impl FnOnce(&mut ReplicaState)) {
        self.state.send_if_modified(|state| {
            update(state);
            false
        });
    }

    /// Returns the tree that lookups use.
    pub fn get_tree(&self) -> Option<Arc<Tree>> {
        self.get_rows()?.get_tree().ok()
    }

    /// Returns the owner's latest tree, unless lookups use it.
    pub fn get_next_tree(&self) -> Option<TreeVersion> {
        self.state.borrow().next_tree.clone()
    }

    /// Lets lookups use `version`, because its hot rows are cached. Until then the rows that it has
    /// gained stay in RAM.
    pub(crate) async fn adopt_tree(&self, version: TreeVersion) {
        let (sequence, mut states) = (version.sequence, self.state.subscribe());
        let _ = self.commands.send(Command::AdoptTree(version));
        self.run_until_closed(states.wait_for(|state| state.adopted_sequence >= sequence)).await;
    }

    pub(crate) async fn wait_for_next_tree(&self) {
        let _ = self.state.subscribe().wait_for(|state| state.next_tree.is_some()).await;
    }

    pub(crate) async fn run_until_closed<F: Future>(&self, future: F) -> Option<F::Output> {
        self.closed.run_until_cancelled(future).await
    }

    /// Returns whether it has started, and has received the owner's manifest `sequence`.
    pub(crate) fn has_manifest(&self, sequence: u64) -> bool {
        let state = self.state.borrow();
        state.rows.is_some() && state.sequence >= sequence
    }

    /// Returns the last applied batch, once the replica has started.
    pub fn get_visible_batch(&self) -> Option<u64> {
        let state = self.state.borrow();
        state.rows.as_ref().map(|_| state.visible_batch)
    }

    /// Returns a value for whose drop a purge waits. Take it before the tree from which a task caches rows.
    pub(crate) fn pin_loads(&self) -> LoadPin {
        self.pins.create_pin()
    }

    /// The reservations bound the number of queued commands.
    pub(super) fn receive_message(&self, body: FeedBody, reservation: Reservation) {
        match body {
            FeedBody::Batch(batch) => {
                let mut logs = self.logs.lock();
                if !self.is_closed() {
                    logs.add_batch(batch, reservation);
                }
            }
            body => drop(self.commands.send(Command::Message(body, reservation))),
        }
    }

    /// Returns `None` if the replica is closed first.
    pub(super) async fn run_command<T>(
        &self,
        create_command: impl FnOnce(oneshot::Sender<T>) -> Command,
    ) -> Option<T> {
        let (sender, receiver) = oneshot::channel();
        self.commands.send(create_command(sender)).ok()?;
        receiver.await.ok()
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.closed.is_cancelled()
    }

    /// The follower then frees the rows, for which a purge waits.
    pub(super) fn close(&self) {
        let _ = self.commands.send(Command::Close(self.pin_loads()));
        self.closed.cancel();
    }
}
