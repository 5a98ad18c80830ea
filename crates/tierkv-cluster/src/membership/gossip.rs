//! Spreading the view. The node that causes a change sends it to every live node once, and each node
//! regularly compares digests with a random peer to recover what it has missed. The records of a large
//! cluster's start are [relayed](super::relay) instead.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_format::{Manifest, NamespaceId};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::local_health::LocalHealth;
use super::member::Member;
use super::relay::{RELAY_INTERVAL, is_relay_used};
use super::route_proofs::send_indirect_proofs;
use super::state::Membership;
use crate::hash::{NodeKey, hash_node_id};
use crate::transport::{Body, Origin, OwnerRecord, SyncRequest, Update};

pub(crate) const GOSSIP_QUEUE_CAPACITY: usize = 4096;
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The interval after a comparison that found missing records.
pub(super) const CATCH_UP_INTERVAL: Duration = Duration::from_millis(50);
/// The most datagrams in the answer to one comparison.
const SYNC_REPLY_LIMIT: usize = 32;
/// The number of comparisons that the whole cluster offers to one failed node in each interval.
const FAILED_PEER_CONTACT_COUNT: usize = 3;
/// If this many nodes have started within [`JOINT_START_WINDOW_MS`], their records are relayed.
const JOINT_START_COUNT: usize = 8;
const JOINT_START_WINDOW_MS: u64 = 10_000;

pub(crate) async fn run_gossip(
    membership: Arc<Membership>,
    mut messages: mpsc::Receiver<(Origin, Body)>,
    get_live_count: impl Fn() -> usize,
) {
    let mut sync_time = Instant::now() + SYNC_INTERVAL;
    // While relayed records arrive, nearly all digests differ, and a comparison would return the whole view.
    let (mut relay_end_time, mut catch_up_time) = (Instant::now(), None);
    loop {
        let (origin, body) = tokio::select! {
            biased;
            () = sleep_until(catch_up_time.unwrap_or(sync_time).min(sync_time)) => {
                sync_with_peers(&membership, get_live_count());
                sync_time = Instant::now() + membership.node.env.apply_jitter(SYNC_INTERVAL);
                catch_up_time = None;
                continue;
            }
            Some(message) = messages.recv() => message,
        };
        match body {
            // A reply does not show that other nodes can reach this one, so it refutes nothing.
            Body::SyncReply(update) => {
                let is_changed = merge_update(&membership, update);
                if is_changed {
                    catch_up_time
                        .get_or_insert(relay_end_time.max(Instant::now() + CATCH_UP_INTERVAL));
                }
            }
            Body::Update(update) => {
                let is_relayed = update.is_relayed;
                if merge_update(&membership, update) && is_relayed {
                    relay_end_time = Instant::now() + 2 * RELAY_INTERVAL;
                    catch_up_time = Some(relay_end_time);
                }
                membership.refute_failure();
            }
            Body::Sync(request) => answer_sync(&membership, origin, request),
            _ => {}
        }
    }
}

fn sync_with_peers(membership: &Membership, live_count: usize) {
    sync_with_random_peer(membership);
    let failed_peers = membership.list_peers(|peer| peer.is_failed);
    for peer in sample_at_cluster_rate(membership, failed_peers, live_count) {
        send_sync(membership, &peer);
    }
}

/// Returns at most one of `peers`, so rarely that all `live_count` nodes together choose each a few times.
pub(super) fn sample_at_cluster_rate(
    membership: &Membership,
    peers: Vec<Arc<Member>>,
    live_count: usize,
) -> Vec<Arc<Member>> {
    let is_chosen = (membership.node.env.next_u64() as usize % live_count.max(1))
        < peers.len() * FAILED_PEER_CONTACT_COUNT;
    membership.node.sample(peers, is_chosen.into())
}

pub(super) fn sync_with_random_peer(membership: &Membership) {
    for peer in membership.node.sample(membership.list_peers(Member::is_live), 1) {
        send_sync(membership, &peer);
    }
}

pub(super) fn send_sync(membership: &Membership, peer: &Arc<Member>) {
    let members = vec![membership.get_local_member().to_record(), peer.to_record()];
    let digests = membership.view.lock().get_digests();
    membership.transport.notify([peer], Body::Sync(SyncRequest { digests, members }));
}

fn answer_sync(membership: &Arc<Membership>, origin: Origin, request: SyncRequest) {
    send_indirect_proofs(membership, origin, &request);
    merge_update(membership, Update { members: request.members, ..Update::default() });
    membership.refute_failure();
    let first_bucket = membership.node.env.next_u64() as u16;
    let updates = membership.view.lock().collect_differences(
        &request.digests,
        first_bucket.into(),
        SYNC_REPLY_LIMIT,
    );
    for update in updates {
        membership.transport.reply(origin, Body::SyncReply(update));
    }
    if let Some(sender) = membership.get_member(origin.sender.key).filter(|sender| sender.is_failed)
    {
        membership.transport.notify([&sender], create_member_update(&sender));
    }
}

/// Returns whether the view changed.
fn merge_update(membership: &Membership, update: Update) -> bool {
    let mut is_changed = false;
    for member in update.members.into_iter().filter_map(Member::from_record) {
        let relayed_member = update.is_relayed.then(|| member.clone());
        let is_new = merge_member(membership, member);
        is_changed |= is_new;
        // A known record is passed on once too, because it saves each recipient a ping (V4).
        if let Some(member) = relayed_member
            && (membership.transport.mark_relayed(member.key, member.process_id) || is_new)
        {
            membership.relay_queue.add_member(&member);
            membership.view_changed.notify_one();
        }
    }
    for record in update.owners {
        let is_new = merge_owner(membership, record);
        is_changed |= is_new;
        if is_new && update.is_relayed {
            membership.relay_queue.add_owner(record);
        }
    }
    is_changed
}

/// Returns whether the view changed. Of the records of this node, only its failure is accepted.
/// `member` must come from the store or from an accepted message, because its process is admitted.
pub(super) fn merge_member(membership: &Membership, member: Member) -> bool {
    let mut view = membership.view.lock();
    let is_local = member.key == membership.node.key;
    if is_local {
        let local = view.get_member(membership.node.key).expect("the view always has this node");
        if (member.generation, member.process_id) != (local.generation, local.process_id) {
            if member.get_version() > local.get_version() {
                membership.reported_generation.fetch_max(member.generation, Ordering::Relaxed);
            }
            return false;
        }
    }
    let (key, is_failed) = (member.key, member.is_failed);
    let is_changed = view.merge_member(member);
    if is_changed {
        if is_local {
            membership.is_reported_failed.store(is_failed, Ordering::Relaxed);
        } else if let Some(member) = view.get_member(key) {
            membership.transport.admit_process(member);
            membership.peer_merged.notify_one();
        }
        if is_failed {
            membership.failure_merged.notify_one();
        }
        membership.view_changed.notify_one();
    }
    is_changed
}

fn merge_owner(membership: &Membership, record: OwnerRecord) -> bool {
    let Some(namespace) = membership.node.parse_namespace(record.namespace) else { return false };
    membership.observe_sequence(namespace, record.sequence);
    let is_changed = membership.view.lock().merge_owner(record);
    if is_changed {
        membership.view_changed.notify_one();
    }
    is_changed
}

/// Sends `member` to every live node and to its subject.
pub(super) fn announce_member(membership: &Membership, member: &Member) {
    broadcast(membership, create_member_update(member), Some(member.key));
}

/// The same from a control task, so that the peer thread never sends a datagram for each node.
pub(super) fn announce_member_later(membership: &Arc<Membership>, member: Member) {
    let sender = membership.clone();
    membership
        .node
        .env
        .spawn_detached(TaskClass::Control, async move { announce_member(&sender, &member) });
}

/// Changes this node's record under a new incarnation, and returns it.
pub(super) fn change_local_member(
    membership: &Membership,
    change: impl FnOnce(&mut Member),
) -> Member {
    let mut view = membership.view.lock();
    let mut member =
        Member::clone(view.get_member(membership.node.key).expect("the view has this node"));
    if member.is_failed {
        membership.incarnation.start_next_incarnation();
    }
    (member.incarnation, member.is_failed) = (member.incarnation + 1, false);
    change(&mut member);
    view.merge_member(member.clone());
    membership.is_reported_failed.store(false, Ordering::Relaxed);
    membership.view_changed.notify_one();
    member
}

fn create_member_update(member: &Member) -> Body {
    Body::Update(Update { members: vec![member.to_record()], ..Update::default() })
}

fn broadcast(membership: &Membership, body: Body, extra_recipient: Option<NodeKey>) {
    let peers = membership.list_peers(|peer| peer.is_live() || Some(peer.key) == extra_recipient);
    membership.transport.notify(&peers, body);
}

impl Membership {
    /// Announces this process, and asks a few peers for their views. Returns whether the record is relayed.
    pub fn announce_start(&self) -> bool {
        let local = self.get_local_member();
        // A generation is the wall-clock time of a start, unless a clock was wrong.
        let is_starting = |member: &Member| {
            member.is_live() && member.generation.abs_diff(local.generation) < JOINT_START_WINDOW_MS
        };
        let is_relayed =
            is_relay_used(self) && self.lock_view().count_members(is_starting) >= JOINT_START_COUNT;
        if is_relayed {
            self.relay_queue.add_member(&local);
        } else {
            announce_member(self, &local);
        }
        for peer in self.node.sample(self.list_peers(Member::is_live), 3) {
            send_sync(self, &peer);
        }
        is_relayed
    }

    /// Records the owner that `manifest` names, if the view has another.
    pub fn learn_owner(&self, manifest: &Manifest) {
        let Some(owner) = manifest.owner.as_ref().map(|owner| hash_node_id(&owner.node_id)) else {
            return;
        };
        let (namespace, sequence) = (manifest.namespace, manifest.get_commit_sequence());
        if self.view.lock().get_owner(namespace as NamespaceId) != Some(owner) {
            let replica = manifest.get_open_term().map(|term| hash_node_id(&term.replica.node_id));
            merge_owner(self, OwnerRecord { namespace, sequence, owner, replica });
        }
    }

    /// A move changes the routes, so every node learns of it at once. Without a former owner on
    /// another node, the routes already lead here.
    pub fn announce_ownership(
        &self,
        namespace: NamespaceId,
        sequence: u64,
        replica: Option<NodeKey>,
    ) {
        let record =
            OwnerRecord { namespace: namespace.into(), sequence, owner: self.node.key, replica };
        let is_move = self.get_owner(namespace).is_some_and(|owner| owner != self.node.key);
        merge_owner(self, record);
        if is_move || !is_relay_used(self) {
            broadcast(
                self,
                Body::Update(Update { owners: vec![record], ..Update::default() }),
                None,
            );
        } else {
            self.relay_queue.add_owner(record);
        }
    }

    /// Marks `peer` as failed and announces it, unless the view has a later record of that node.
    pub fn declare_failure(self: &Arc<Self>, peer: &Member) {
        let record = peer.create_failure_report();
        if !self.is_stopped() && merge_member(self, record.clone()) {
            tracing::warn!(node_id = peer.node_id, "declared a node failed");
            self.node.counters.failures_declared_total.inc();
            announce_member_later(self, record);
        }
    }

    /// Contradicts a report of this node's failure. Call it only after a message that another node sent
    /// of its own accord: a node that only its own requests can reach must stay failed.
    pub fn refute_failure(self: &Arc<Self>) {
        if !self.is_stopped() && self.is_reported_failed.swap(false, Ordering::Relaxed) {
            record_probe("cluster.failure_refuted");
            tracing::warn!("other nodes could not reach this node");
            self.node.counters.failures_refuted_total.inc();
            self.health.lock().extend_move_backoff();
            announce_member_later(self, change_local_member(self, |_| {}));
        }
    }

    /// Applies `change`, and announces this node's state if that changes it.
    pub fn update_health(&self, change: impl FnOnce(&mut LocalHealth)) {
        let mut health = self.health.lock();
        let old_state = health.get_state();
        change(&mut health);
        let state = health.get_state();
        if state != old_state && !self.is_stopped() {
            let member = change_local_member(self, |member| member.state = state);
            drop(health);
            tracing::warn!(?old_state, ?state, "this node changed its state");
            announce_member(self, &member);
        }
    }
}
