//! Spreading the view. The node that causes a change sends it to every live node once, and each node
//! regularly compares digests with a random peer to recover what it has missed.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_format::NamespaceId;
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use crate::member::{Member, NodeKey};
use crate::message::{Body, OwnerRecord, SyncRequest, Update};
use crate::node::Node;
use crate::rpc::Origin;

pub(crate) const QUEUE_CAPACITY: usize = 4096;
const SYNC_INTERVAL: Duration = Duration::from_secs(1);
/// The interval after a comparison that found missing records.
pub(crate) const CATCH_UP_INTERVAL: Duration = Duration::from_millis(50);
/// The most datagrams in the answer to one comparison.
const SYNC_REPLY_LIMIT: usize = 32;
/// The number of comparisons that the whole cluster offers to one failed node in each interval.
const FAILED_PEER_CONTACT_COUNT: usize = 3;

pub(crate) async fn run_gossip(node: Arc<Node>, mut messages: mpsc::Receiver<(Origin, Body)>) {
    let mut sync_time = Instant::now() + SYNC_INTERVAL;
    loop {
        tokio::select! {
            biased;
            () = sleep_until(sync_time) => {
                sync_with_random_peer(&node);
                for peer in sample_rarely(&node, node.list_peers(|peer| peer.is_failed)) {
                    send_sync(&node, &peer);
                }
                sync_time = Instant::now() + node.env.apply_jitter(SYNC_INTERVAL);
            }
            Some((origin, body)) = messages.recv() => match body {
                // A reply does not show that other nodes can reach this one, so it refutes nothing.
                Body::SyncReply(update) => {
                    let is_changed = merge_update(&node, update);
                    if is_changed {
                        sync_time = sync_time.min(Instant::now() + CATCH_UP_INTERVAL);
                    }
                }
                Body::Update(update) => {
                    merge_update(&node, update);
                    refute_failure(&node);
                }
                Body::Sync(request) => answer_sync(&node, origin, request),
                _ => {}
            },
        }
    }
}

/// Returns at most one of `peers`, so rarely that all nodes together choose each a few times.
pub(crate) fn sample_rarely(node: &Node, peers: Vec<Arc<Member>>) -> Vec<Arc<Member>> {
    let live_count = node.get_layout().live_count.max(1);
    let is_chosen =
        (node.env.next_u64() as usize % live_count) < peers.len() * FAILED_PEER_CONTACT_COUNT;
    node.sample(peers, is_chosen.into())
}

pub(crate) fn sync_with_random_peer(node: &Node) {
    for peer in node.sample(node.list_peers(Member::is_live), 1) {
        send_sync(node, &peer);
    }
}

pub(crate) fn send_sync(node: &Node, peer: &Arc<Member>) {
    let members = vec![node.get_local_member().to_record(), peer.to_record()];
    let digests = node.view.lock().get_digests();
    node.rpc.notify([peer], Body::Sync(SyncRequest { digests, members }));
}

fn answer_sync(node: &Arc<Node>, origin: Origin, request: SyncRequest) {
    merge_update(node, Update { members: request.members, owners: Vec::new() });
    refute_failure(node);
    let first_bucket = node.env.next_u64() as u16;
    let updates = node.view.lock().collect_differences(
        &request.digests,
        first_bucket.into(),
        SYNC_REPLY_LIMIT,
    );
    for update in updates {
        node.rpc.reply(origin, Body::SyncReply(update));
    }
    if let Some(sender) = node.get_member(origin.sender.key).filter(|sender| sender.is_failed) {
        node.rpc.notify([&sender], create_member_update(&sender));
    }
}

/// Returns whether the view changed.
fn merge_update(node: &Node, update: Update) -> bool {
    let mut is_changed = false;
    for member in update.members.into_iter().filter_map(Member::from_record) {
        is_changed |= merge_member(node, member);
    }
    for record in update.owners {
        is_changed |= merge_owner(node, record);
    }
    is_changed
}

/// Returns whether the view changed. Of the records of this node, only its failure is accepted.
/// `member` must come from the store or from an accepted message, because its process is admitted (V4).
pub(crate) fn merge_member(node: &Node, member: Member) -> bool {
    let mut view = node.view.lock();
    let is_local = member.key == node.key;
    if is_local {
        let local = view.get_member(node.key).expect("the view always has this node");
        if (member.generation, member.process_id) != (local.generation, local.process_id) {
            if member.get_version() > local.get_version() {
                node.reported_generation.fetch_max(member.generation, Ordering::Relaxed);
            }
            return false;
        }
    }
    let (key, is_failed) = (member.key, member.is_failed);
    let is_changed = view.merge_member(member);
    if is_changed {
        if is_local {
            node.is_reported_failed.store(is_failed, Ordering::Relaxed);
        } else if let Some(member) = view.get_member(key) {
            node.admission.lock().admit_process(member);
        }
        node.view_changed.notify_one();
    }
    is_changed
}

fn merge_owner(node: &Node, record: OwnerRecord) -> bool {
    let Some(namespace) = node.parse_namespace(record.namespace) else { return false };
    node.get_witness_state(namespace).sequence.fetch_max(record.sequence, Ordering::SeqCst);
    let is_changed = node.view.lock().merge_owner(record);
    if is_changed {
        node.view_changed.notify_one();
    }
    is_changed
}

/// Records the owner that manifest number `sequence` names, if the view has another.
pub(crate) fn learn_owner(node: &Node, namespace: NamespaceId, sequence: u64, owner: NodeKey) {
    if node.view.lock().get_owner(namespace) != Some(owner) {
        merge_owner(node, OwnerRecord { namespace: namespace.into(), sequence, owner });
    }
}

pub(crate) fn announce_ownership(node: &Node, namespace: NamespaceId, sequence: u64) {
    let record = OwnerRecord { namespace: namespace.into(), sequence, owner: node.key };
    merge_owner(node, record);
    broadcast(node, Body::Update(Update { members: Vec::new(), owners: vec![record] }), None);
}

/// Sends `member` to every live node and to its subject.
pub(crate) fn announce_member(node: &Node, member: &Member) {
    broadcast(node, create_member_update(member), Some(member.key));
}

/// The same from a control task, so that the peer thread never sends a datagram for each node.
pub(crate) fn announce_member_later(node: &Arc<Node>, member: Member) {
    let sender = node.clone();
    node.env.spawn_detached(TaskClass::Control, async move { announce_member(&sender, &member) });
}

/// Changes this node's record under a new incarnation, and returns it.
pub(crate) fn change_local_member(node: &Node, change: impl FnOnce(&mut Member)) -> Member {
    let mut view = node.view.lock();
    let mut member = Member::clone(view.get_member(node.key).expect("the view has this node"));
    if member.is_failed {
        node.incarnation.start_next_incarnation();
    }
    (member.incarnation, member.is_failed) = (member.incarnation + 1, false);
    change(&mut member);
    view.merge_member(member.clone());
    node.is_reported_failed.store(false, Ordering::Relaxed);
    node.view_changed.notify_one();
    member
}

/// Contradicts a report of this node's failure. Call it only after a message that another node sent
/// of its own accord: a node that only its own requests can reach must stay failed.
pub(crate) fn refute_failure(node: &Arc<Node>) {
    if !node.is_stopped() && node.is_reported_failed.swap(false, Ordering::Relaxed) {
        record_probe("cluster.failure_refuted");
        tracing::warn!("other nodes could not reach this node");
        node.counters.failures_refuted_total.increment();
        node.health.lock().start_probation();
        announce_member_later(node, change_local_member(node, |_| {}));
    }
}

fn create_member_update(member: &Member) -> Body {
    Body::Update(Update { members: vec![member.to_record()], owners: Vec::new() })
}

fn broadcast(node: &Node, body: Body, extra_recipient: Option<NodeKey>) {
    let peers = node.list_peers(|peer| peer.is_live() || Some(peer.key) == extra_recipient);
    node.rpc.notify(&peers, body);
}
