//! The content of the object `nodes/<id>`, and what a process inherits from the previous one.

use bytes::Bytes;
use tierkv_format::envelope::Envelope;

use super::member::{Member, NodeState};
use crate::transport::{MemberRecord, Predecessor, RegistrationDetails};

const REGISTRATION: Envelope = Envelope { name: "node registration", magic: *b"TKVN", version: 1 };
/// An earlier process counts as superseded, even if it is known to have exited.
pub(super) const PREDECESSOR_LIMIT: usize = 256;
/// Stands for the predecessors beyond [`PREDECESSOR_LIMIT`] if one of them may run. No process has this ID.
const OMITTED_PROCESSES_ID: u64 = 0;

#[derive(Clone, Debug, PartialEq)]
#[expect(clippy::large_enum_variant, reason = "nearly every value is `Intact`")]
pub(crate) enum Registration {
    Missing,
    /// It is proven that the object holds no record, as after a torn upload.
    Damaged,
    /// The downloads fail their checksum, but the object may be intact.
    Unreadable,
    Intact(Member, RegistrationDetails),
}

impl Registration {
    /// Decodes the bytes that the store holds for `node_id`.
    pub fn from_bytes(node_id: &str, bytes: &Bytes) -> Result<Self, String> {
        if !Envelope::is_intact(bytes) {
            return Ok(Self::Damaged);
        }
        let mut record: MemberRecord =
            REGISTRATION.decode(bytes).map_err(|error| error.to_string())?;
        record.lost_cache_location = 0;
        if record == MemberRecord::default() {
            return Ok(Self::Damaged);
        }
        let details = record.details.take().unwrap_or_default();
        let member = Member::from_record(record).filter(|member| member.node_id == node_id);
        Ok(Self::Intact(member.ok_or("it has an invalid field")?, details))
    }

    /// Every variant other than `Intact` becomes an empty record, which decodes as `Damaged`.
    pub fn to_bytes(&self) -> Bytes {
        REGISTRATION.encode(&match self {
            Self::Intact(member, details) => {
                MemberRecord { details: Some(details.clone()), ..member.to_record() }
            }
            _ => MemberRecord::default(),
        })
    }

    /// Returns a record that decodes as `Damaged`, and names the node's only cache directory.
    pub fn encode_lost_cache_location(lost_cache_location: u64) -> Bytes {
        REGISTRATION.encode(&MemberRecord { lost_cache_location, ..MemberRecord::default() })
    }

    pub fn get_member(&self) -> Option<&Member> {
        match self {
            Self::Intact(member, _) => Some(member),
            _ => None,
        }
    }

    /// Returns whether the node has a cache directory without an ID, as in release 0.1.0, whose lock
    /// was not `disk_id`.
    pub fn has_unidentified_cache(&self, disk_id: u64) -> bool {
        let Self::Intact(member, details) = self else { return false };
        member.state != NodeState::Forgotten
            && member.cache_location != 0
            && details.cache_id == 0
            && member.disk_id != disk_id
    }

    /// Returns whether erasure waits, through this registration, for directories of lost registrations.
    pub fn has_unregistered_cache(&self) -> bool {
        let Self::Intact(member, details) = self else { return false };
        member.state != NodeState::Forgotten
            && member.has_abandoned_cache
            && details.has_unregistered_cache
    }

    /// Returns whether `node forget` wrote this record in place of a lost one, so that it has no address.
    pub fn is_placeholder(&self) -> bool {
        self.get_member().is_some_and(|member| member.address.is_empty())
    }

    pub fn list_exited_predecessors(&self) -> Vec<u64> {
        let Self::Intact(_, details) = self else { return Vec::new() };
        let exited = details.predecessors.iter().filter(|process| process.has_exited);
        exited.map(|process| process.process_id).filter(|&id| id != OMITTED_PROCESSES_ID).collect()
    }

    /// Records the exits of `process_ids`, as far as [`PREDECESSOR_LIMIT`] allows.
    pub fn with_exited_predecessors(mut self, process_ids: &[u64]) -> Self {
        if let Self::Intact(_, RegistrationDetails { predecessors, .. }) = &mut self {
            for &process_id in process_ids {
                match predecessors.iter_mut().find(|process| process.process_id == process_id) {
                    Some(process) => process.has_exited = true,
                    None => predecessors.push(Predecessor::for_exited_process(process_id)),
                }
            }
            truncate_predecessors(predecessors);
        }
        self
    }

    /// Returns the registration with which the process `member` replaces this one. `details` has the IDs
    /// of its cache directory and socket. `is_cache_tracked` says whether a damaged record may have named another directory.
    pub fn create_successor(
        &self,
        mut member: Member,
        mut details: RegistrationDetails,
        is_cache_tracked: bool,
    ) -> Self {
        let Self::Intact(old, old_details) = self else {
            // The lost record may have named another directory, or stood for those of other nodes.
            member.has_abandoned_cache = is_cache_tracked && *self != Self::Missing;
            details.has_unregistered_cache = member.has_abandoned_cache;
            if *self != Self::Missing {
                details.mark_rebuilt();
            }
            return Self::Intact(member, details);
        };
        (member.joined_ms, details.is_rebuilt) = (old.joined_ms, old_details.is_rebuilt);
        member.generation = member.generation.max(old.generation + 1);
        details.former_location_hash = match old_details.location_hash {
            hash if hash == 0 || hash == details.location_hash => old_details.former_location_hash,
            hash => hash,
        };

        let is_forgotten = old.state == NodeState::Forgotten;
        let latest = Predecessor {
            process_id: old.process_id,
            has_exited: old.is_terminated()
                || old.disk_id == member.disk_id
                || (details.socket_id.is_some() && details.socket_id == old_details.socket_id),
            outage_read_limit_ms: old_details.outage_read_limit_ms,
        };
        details.predecessors =
            (std::iter::once(&latest).chain(&old_details.predecessors)).copied().collect();
        truncate_predecessors(&mut details.predecessors);
        if is_forgotten || (latest.has_exited && old_details.have_all_predecessors_exited) {
            details.mark_predecessors_exited();
        }

        if !is_forgotten {
            // 0 means that the process has no usable directory, so the earlier one stays on record.
            let inherit_or_compare = |value: &mut u64, old_value: u64| {
                if *value == 0 {
                    *value = old_value;
                }
                old_value != 0 && old_value != *value
            };
            let is_moved = inherit_or_compare(&mut member.cache_location, old.cache_location);
            let is_replaced = inherit_or_compare(&mut details.cache_id, old_details.cache_id);
            member.has_abandoned_cache |= old.has_abandoned_cache || is_moved || is_replaced;
            details.has_unregistered_cache =
                self.has_unregistered_cache() || (self.is_placeholder() && old.has_abandoned_cache);
        }
        Self::Intact(member, details)
    }
}

/// Applies [`PREDECESSOR_LIMIT`] without changing [`RegistrationDetails::may_predecessor_run`].
fn truncate_predecessors(predecessors: &mut Vec<Predecessor>) {
    if predecessors.iter().skip(PREDECESSOR_LIMIT).any(|process| !process.has_exited) {
        predecessors[PREDECESSOR_LIMIT - 1] =
            Predecessor { process_id: OMITTED_PROCESSES_ID, ..Predecessor::default() };
    }
    predecessors.truncate(PREDECESSOR_LIMIT);
}
