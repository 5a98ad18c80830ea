//! One node's view of the members and of the namespaces' owners. It is only a hint.
//!
//! Merging keeps the highest version of each record, so views converge in any message order.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use prost::encoding::message::encoded_len;
use tierkv_format::NamespaceId;
use tokio::time::Instant;

use super::ejection_history::EjectionHistory;
use super::member::{Member, NodeState};
use crate::hash::{NodeKey, mix_hashes};
use crate::transport::{MAX_BODY_BYTES, OwnerRecord, Update};

/// Records are compared in this many buckets, so a digest has the same size in any cluster.
pub(crate) const BUCKET_COUNT: usize = 64;
/// The encoded length of [`Update::is_relayed`].
const RELAY_FLAG_BYTES: usize = 2;

pub(crate) struct View {
    members: BTreeMap<NodeKey, Arc<Member>>,
    owners: Vec<Option<OwnerRecord>>,
    /// The XOR of the hashes of each bucket's records.
    digests: [u32; BUCKET_COUNT],
    member_change_count: u64,
    ejections: EjectionHistory,
    /// When a live member last became failed.
    failure_time: Option<Instant>,
    /// When this process learned the record of each forgotten member.
    forget_times: BTreeMap<NodeKey, Instant>,
}

impl View {
    pub fn new(namespace_count: u16) -> Self {
        Self {
            members: BTreeMap::new(),
            owners: vec![None; namespace_count.into()],
            digests: [0; BUCKET_COUNT],
            member_change_count: 0,
            ejections: EjectionHistory::default(),
            failure_time: None,
            forget_times: BTreeMap::new(),
        }
    }

    pub fn get_member(&self, key: NodeKey) -> Option<&Arc<Member>> {
        self.members.get(&key)
    }

    /// Returns the members in the order of their keys.
    pub fn list_members(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.members.values()
    }

    pub fn get_member_change_count(&self) -> u64 {
        self.member_change_count
    }

    pub fn count_members(&self, filter: impl Fn(&Member) -> bool) -> usize {
        self.members.values().filter(|member| filter(member)).count()
    }

    /// Returns how long the store must have ignored a node before it gives up its namespaces.
    pub fn get_required_stall(&self) -> Duration {
        let ejected_count = self.count_members(Member::is_ejected);
        let eligible_count = self.count_members(Member::is_eligible);
        self.ejections.get_required_stall(ejected_count, eligible_count, Instant::now())
    }

    pub fn has_failure_within(&self, duration: Duration) -> bool {
        self.failure_time.is_some_and(|time| time.elapsed() < duration)
    }

    /// Returns for how long this process has known that `key` is forgotten.
    pub fn get_forgotten_duration(&self, key: NodeKey) -> Option<Duration> {
        self.forget_times.get(&key).map(Instant::elapsed)
    }

    pub fn get_owner(&self, namespace: NamespaceId) -> Option<NodeKey> {
        self.owners[usize::from(namespace)].map(|record| record.owner)
    }

    /// Returns the replica of the latest known term. That may have ended.
    pub fn get_replica(&self, namespace: NamespaceId) -> Option<NodeKey> {
        self.owners[usize::from(namespace)]?.replica
    }

    /// Returns the commit sequence of a manifest that names the owner of `namespace`.
    pub fn get_owner_sequence(&self, namespace: NamespaceId) -> Option<u64> {
        self.owners[usize::from(namespace)].map(|record| record.sequence)
    }

    pub fn get_digests(&self) -> Vec<u32> {
        self.digests.to_vec()
    }

    /// Returns whether `member` was newer than the known record.
    pub fn merge_member(&mut self, member: Member) -> bool {
        let key = member.key;
        let old_version = self.members.get(&key).map(|old| old.get_version());
        if old_version >= Some(member.get_version()) {
            return false;
        }
        for version in old_version.into_iter().chain([member.get_version()]) {
            self.toggle_digest(key, &version);
        }
        if let Some(old) = self.members.get(&key) {
            self.ejections.record_change(old, &member, Instant::now());
            if old.is_live() && member.is_failed {
                self.failure_time = Some(Instant::now());
            }
        }
        match member.state {
            NodeState::Forgotten => self.forget_times.insert(key, Instant::now()),
            _ => self.forget_times.remove(&key),
        };
        self.members.insert(key, Arc::new(member));
        self.member_change_count += 1;
        true
    }

    /// Returns whether `record` was valid, and newer than the known record.
    pub fn merge_owner(&mut self, record: OwnerRecord) -> bool {
        let get_version = |record: OwnerRecord| (record.sequence, record.owner, record.replica);
        let Some(known) = self.owners.get_mut(record.namespace as usize) else { return false };
        let old_version = known.map(get_version);
        if old_version >= Some(get_version(record)) {
            return false;
        }
        *known = Some(record);
        for (sequence, owner, replica) in old_version.into_iter().chain([get_version(record)]) {
            // Without a replica, the digest is that of 0.2.0.
            self.toggle_digest(record.namespace.into(), &[sequence, owner ^ replica.unwrap_or(0)]);
        }
        true
    }

    /// Returns up to `update_limit` updates with the records of the buckets that differ from
    /// `digests`, starting at `first_bucket`.
    pub fn collect_differences(
        &self,
        digests: &[u32],
        first_bucket: usize,
        update_limit: usize,
    ) -> Vec<Update> {
        let mut packer = UpdatePacker::default();
        for bucket in (0..BUCKET_COUNT).map(|offset| (first_bucket + offset) % BUCKET_COUNT) {
            if packer.updates.len() > update_limit {
                break;
            }
            if digests.get(bucket) == Some(&self.digests[bucket]) {
                continue;
            }
            for member in self.members.values().filter(|member| get_bucket(member.key) == bucket) {
                packer.add_member(member);
            }
            for record in self.owners.iter().skip(bucket).step_by(BUCKET_COUNT).flatten() {
                packer.add_owner(*record);
            }
        }
        packer.updates.truncate(update_limit);
        packer.updates
    }

    fn toggle_digest(&mut self, key: u64, version: &[u64]) {
        let hash = version.iter().fold(key, |hash, part| mix_hashes(hash, *part));
        self.digests[get_bucket(key)] ^= hash as u32;
    }
}

fn get_bucket(key: u64) -> usize {
    (key % BUCKET_COUNT as u64) as usize
}

/// Divides records into updates that each fit one datagram.
#[derive(Default)]
pub(crate) struct UpdatePacker {
    pub updates: Vec<Update>,
    free_bytes: usize,
}

impl UpdatePacker {
    pub fn add_member(&mut self, member: &Member) {
        let record = member.to_record();
        self.reserve(encoded_len(1, &record)).members.push(record);
    }

    pub fn add_owner(&mut self, record: OwnerRecord) {
        self.reserve(encoded_len(2, &record)).owners.push(record);
    }

    fn reserve(&mut self, byte_count: usize) -> &mut Update {
        if byte_count > self.free_bytes {
            self.updates.push(Update::default());
            self.free_bytes = MAX_BODY_BYTES - RELAY_FLAG_BYTES;
        }
        self.free_bytes -= byte_count;
        self.updates.last_mut().expect("free_bytes is 0 until an update exists")
    }
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;

    #[test]
    fn failure_overrides_state_changes_but_not_its_refutation() {
        let mut view = View::new(1);
        let member = Member::for_test(0, "");
        let failed = member.create_failure_report();
        assert!(view.merge_member(member.clone()) && view.merge_member(failed.clone()));
        assert!(!view.merge_member(member.clone()));
        assert!(!view.merge_member(Member { incarnation: 1, ..member.clone() }));
        assert!(view.merge_member(Member { incarnation: failed.incarnation + 1, ..member }));
        assert!(!view.merge_member(failed));
    }

    #[test]
    fn empty_view_catches_up_with_1000_nodes_in_bounded_replies() {
        let (mut source, mut copy) = (View::new(3000), View::new(3000));
        for index in 0..1000 {
            source.merge_member(Member::for_test(index, "zone"));
        }
        for namespace in 0..3000 {
            source.merge_owner(OwnerRecord {
                namespace,
                sequence: 9,
                owner: u64::MAX,
                replica: Some(1),
            });
        }
        assert!(!source.merge_owner(OwnerRecord { namespace: 3000, ..OwnerRecord::default() }));
        for _ in 0..4 {
            for update in source.collect_differences(&copy.get_digests(), 17, 32) {
                assert!(update.encoded_len() <= MAX_BODY_BYTES);
                for record in update.members {
                    copy.merge_member(Member::from_record(record).unwrap());
                }
                for record in update.owners {
                    copy.merge_owner(record);
                }
            }
        }
        assert_eq!((&copy.members, &copy.owners), (&source.members, &source.owners));
        assert!(source.collect_differences(&copy.get_digests(), 0, 32).is_empty());
    }
}
