//! Spreads records that are not urgent, in batches (P1).
//!
//! If each of N starting nodes broadcast its records, each would receive N datagrams and read N
//! registrations. Instead, a node passes what is new to it on to a few peers. See `journal/cluster-start.md`.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep;

use super::member::Member;
use super::state::Membership;
use super::view::UpdatePacker;
use crate::transport::{Body, OwnerRecord, Update};

/// A cluster of up to this many nodes broadcasts every record.
const MAX_BROADCAST_NODE_COUNT: usize = 16;
/// The minimum time between two batches.
pub(super) const RELAY_INTERVAL: Duration = Duration::from_millis(100);
/// A batch goes to the next live node in the order of keys, and to this many random ones.
const RANDOM_RECIPIENT_COUNT: usize = 2;
/// Further records are left to the comparison of digests.
const QUEUED_UPDATE_LIMIT: usize = 256;

#[derive(Default)]
pub(super) struct RelayQueue {
    packer: Mutex<UpdatePacker>,
    record_added: Notify,
}

impl RelayQueue {
    /// The process of `member` must be known to use this store, because recipients route to it (V4).
    pub fn add_member(&self, member: &Member) {
        self.add_record(|packer| packer.add_member(member));
    }

    pub fn add_owner(&self, record: OwnerRecord) {
        self.add_record(|packer| packer.add_owner(record));
    }

    fn add_record(&self, add: impl FnOnce(&mut UpdatePacker)) {
        let mut packer = self.packer.lock();
        if packer.updates.len() < QUEUED_UPDATE_LIMIT {
            add(&mut packer);
            self.record_added.notify_one();
        }
    }
}

pub(super) fn is_relay_used(membership: &Membership) -> bool {
    membership.lock_view().count_members(Member::is_live) > MAX_BROADCAST_NODE_COUNT
}

pub(crate) async fn relay_records(membership: Arc<Membership>) {
    loop {
        membership.relay_queue.record_added.notified().await;
        let updates = std::mem::take(&mut *membership.relay_queue.packer.lock()).updates;
        if !is_relay_used(&membership) {
            continue;
        }
        let mut peers = membership.list_peers(Member::is_live);
        let next_index = peers.partition_point(|peer| peer.key < membership.node.key);
        let next_peer = next_index.checked_rem(peers.len()).map(|index| peers.swap_remove(index));
        let mut recipients = membership.node.sample(peers, RANDOM_RECIPIENT_COUNT);
        recipients.extend(next_peer);
        for update in updates {
            let body = Body::Update(Update { is_relayed: true, ..update });
            membership.transport.notify(&recipients, body);
        }
        sleep(RELAY_INTERVAL).await;
    }
}
