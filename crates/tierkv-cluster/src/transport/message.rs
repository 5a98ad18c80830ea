//! Peer messages and their authenticated encoding. See `crates/tierkv-cluster/formats/peer-messages.md`.

use std::sync::OnceLock;

use prost::Message as _;
use tierkv_engine::KnownCommit;
use tierkv_format::ClusterRecord;

use super::client_message::{ClearToken, ClientRequest, NodeUsage, RequestKind};

/// Fits an Ethernet frame with IPv6 and UDP headers, so that no message is fragmented.
pub(crate) const MAX_DATAGRAM_BYTES: usize = 1440;
/// The room for the records of an [`Update`].
pub(crate) const MAX_BODY_BYTES: usize = 1300;
pub(crate) const MAX_ROUND_NAMESPACES: usize = 32;
/// The same for entries with marks.
pub(crate) const MAX_MARK_COUNT: usize = 24;
/// So many commits fit one datagram, also with a report for each.
pub(crate) const MAX_COMMIT_COUNT: usize = 8;

const TAG_BYTES: usize = 16;

/// The first byte of a datagram. Version 1 is reserved.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, prost::Enumeration)]
pub(crate) enum MessageVersion {
    /// The key is derived from the secret that request digests also use. A cluster record of format
    /// version 1 has no other until `tierkv upgrade`.
    SharedSecret = 2,
    PeerSecret = 3,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Message {
    /// The node key of the sender.
    #[prost(fixed64, tag = "1")]
    pub sender: u64,
    /// Random for each requesting socket. With `number`, an ID that is never reused; replies echo both.
    #[prost(fixed64, tag = "2")]
    pub stream: u64,
    #[prost(uint64, tag = "3")]
    pub number: u64,
    /// 0 from a tool, which may only ping.
    #[prost(fixed64, tag = "35")]
    pub sender_process: u64,
    #[prost(fixed64, tag = "36")]
    pub recipient_process: u64,
    /// Never repeats for one sender, recipient and `stream`, not even when a request is sent again.
    #[prost(uint64, tag = "37")]
    pub sequence: u64,
    #[prost(
        oneof = "Body",
        tags = "4, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 40, 41, 55, 56, 70, 71, 72, 73, 74, 75, 76, 77, 78, 79, 80, 81, 82, 83"
    )]
    pub body: Option<Body>,
}

/// Tag 5 is reserved.
#[derive(Clone, PartialEq, prost::Oneof)]
pub(crate) enum Body {
    #[prost(message, tag = "4")]
    Confirm(Confirm),
    #[prost(message, tag = "6")]
    Ping(()),
    #[prost(message, tag = "7")]
    Pong(Pong),
    /// Asks whether the node with this key answers the recipient's pings.
    #[prost(fixed64, tag = "8")]
    Probe(u64),
    /// The reply to `Probe`, `Handover`, `Purge`, `CheckStore` and `CheckUpload`.
    #[prost(bool, tag = "9")]
    Outcome(bool),
    #[prost(message, tag = "10")]
    Update(Update),
    #[prost(message, tag = "11")]
    Sync(SyncRequest),
    #[prost(message, tag = "12")]
    SyncReply(Update),
    /// Asks for the [`NamespaceReport`] of a namespace, and makes the recipient read its head, so that it can vote.
    #[prost(uint32, tag = "13")]
    Inspect(u32),
    #[prost(message, tag = "14")]
    Revoke(Revoke),
    #[prost(message, tag = "15")]
    Report(NamespaceReport),
    /// Asks the owner of a namespace to release it to the sender.
    #[prost(uint32, tag = "16")]
    Handover(u32),
    /// Asks the recipient to drop the cached data that a namespace's head no longer names.
    #[prost(uint32, tag = "17")]
    Purge(u32),
    /// Asks whether the store answers the recipient's reads.
    #[prost(message, tag = "18")]
    CheckStore(()),
    /// The same for its writes.
    #[prost(message, tag = "19")]
    CheckUpload(()),
    #[prost(message, tag = "20")]
    Votes(Votes),
    /// From a replica. Its entries name terms.
    #[prost(message, tag = "40")]
    ReadMarks(Confirm),
    /// The reply to `ReadMarks`: for each entry a mark, or an empty entry.
    #[prost(message, tag = "41")]
    Marks(Confirm),
    #[prost(message, tag = "55")]
    Client(ClientRequest),
    #[prost(message, tag = "56")]
    ClearToken(ClearToken),
    #[prost(message, tag = "70")]
    LostWatches(LostWatchList),
    /// A peer link from the sender to the recipient has failed.
    #[prost(message, tag = "71")]
    LinkFailure(()),
    /// Asks whether the recipient can open a peer link to the sender.
    #[prost(message, tag = "72")]
    CheckLink(()),
    #[prost(message, tag = "73")]
    MeasureUsage(()),
    #[prost(message, tag = "74")]
    Usage(NodeUsage),
    /// A peer link from the sender to the recipient is silent, and has not failed yet.
    #[prost(message, tag = "75")]
    LinkDelay(()),
    /// Asks whether the recipient can open a TCP connection to the sender.
    #[prost(message, tag = "76")]
    CheckConnect(()),
    /// The reply to `CheckConnect`: a [`ConnectVote`].
    #[prost(enumeration = "ConnectVote", tag = "77")]
    ConnectVote(i32),
    /// Asks for the recipient's recent losses of watches, from this index of its log on.
    #[prost(uint64, tag = "78")]
    FetchLostWatches(u64),
    /// The reply to `FetchLostWatches`.
    #[prost(message, tag = "79")]
    LostWatchPage(LostWatchList),
    #[prost(message, tag = "80")]
    FetchReports(NamespaceList),
    #[prost(message, tag = "81")]
    Reports(ReportList),
    /// Asks an owner whether its history includes these commits (T5).
    #[prost(message, tag = "82")]
    CheckCommits(CommitList),
    /// The reply to `CheckCommits`: for each commit the owner's current one, or an empty one.
    #[prost(message, tag = "83")]
    Commits(CommitList),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
pub(crate) enum ConnectVote {
    /// The voter's connection to a third node, or its ping of the sender, has failed too.
    Abstained = 0,
    Connected = 1,
    Failed = 2,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct CommitList {
    #[prost(message, repeated, tag = "1")]
    pub commits: Vec<KnownCommit>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct NamespaceList {
    #[prost(uint32, repeated, tag = "1")]
    pub namespaces: Vec<u32>,
}

/// One report for each namespace of a [`NamespaceList`].
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct ReportList {
    #[prost(message, repeated, tag = "1")]
    pub reports: Vec<NamespaceReport>,
}

/// Keys whose watch has ended with its connection.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct LostWatchList {
    #[prost(fixed64, repeated, tag = "1")]
    pub positions: Vec<u64>,
    /// For each position, how much longer the loss counts as recent.
    #[prost(uint32, repeated, tag = "2")]
    pub remaining_ms: Vec<u32>,
    /// The index in the sender's log after these losses.
    #[prost(uint64, tag = "3")]
    pub next_index: u64,
}

impl From<RequestKind> for Body {
    fn from(kind: RequestKind) -> Self {
        Self::Client(ClientRequest { kind: Some(kind) })
    }
}

impl Body {
    /// Returns the member records, if this is a gossip message.
    pub fn get_members_mut(&mut self) -> Option<&mut Vec<MemberRecord>> {
        match self {
            Self::Update(update) | Self::SyncReply(update) => Some(&mut update.members),
            Self::Sync(request) => Some(&mut request.members),
            _ => None,
        }
    }
}

/// Asks a witness whether it knows a higher epoch than those of `entries`. Tag 2 is reserved.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Confirm {
    #[prost(message, repeated, tag = "1")]
    pub entries: Vec<ConfirmEntry>,
    /// The sender is the owner, and has read its registration since its last long pause.
    #[prost(bool, tag = "3")]
    pub is_owner_registered: bool,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct ConfirmEntry {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    #[prost(uint64, tag = "3")]
    pub clock_ms: u64,
    /// The owner's latest published manifest, for the rollback guard.
    #[prost(uint64, tag = "4")]
    pub sequence: u64,
    /// With `batch` and `clock_ms`, a mark (Q2). 0 if there is none.
    #[prost(uint64, tag = "5")]
    pub term: u64,
    #[prost(uint64, tag = "6")]
    pub batch: u64,
    /// With `horizon_ms`, the mark's horizon (Q8).
    #[prost(uint64, tag = "7")]
    pub horizon_version: u64,
    #[prost(uint64, tag = "8")]
    pub horizon_ms: u64,
}

/// The reply to a [`Confirm`].
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Votes {
    /// One [`Verdict`] for each entry.
    #[prost(bytes, tag = "1")]
    pub verdicts: Vec<u8>,
    /// How many of the epochs that the witness ever confirmed it knew to be superseded, before it
    /// reached `verdicts`. Absent if it may not vote.
    #[prost(uint64, optional, tag = "2")]
    pub revocation_count: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Verdict {
    /// The witness cannot tell, for example because it has not read the head.
    Abstained = 0,
    Confirmed = 1,
    /// The witness knows a higher epoch.
    Superseded = 2,
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Pong {
    #[prost(fixed64, tag = "1")]
    pub process_id: u64,
    #[prost(uint64, tag = "2")]
    pub unix_ms: u64,
    /// The sender's last validated time, advanced by its monotonic clock.
    #[prost(uint64, optional, tag = "30")]
    pub monotonic_time_ms: Option<u64>,
    #[prost(bool, tag = "31")]
    pub is_time_disputed: bool,
    #[prost(message, optional, tag = "3")]
    pub slowness_metrics: Option<SlownessMetrics>,
}

/// What makes a node slow for its clients, apart from their load.
#[derive(Clone, Copy, PartialEq, serde::Serialize, prost::Message)]
pub struct SlownessMetrics {
    /// The median round trip to the nearest neighbor.
    #[prost(float, tag = "1")]
    pub round_trip_seconds: f32,
    /// The unanswered pings, without those to the neighbor that has the most.
    #[prost(float, tag = "2")]
    pub packet_loss_ratio: f32,
    /// The time by which timers were late, as when the process is stopped or throttled.
    #[prost(float, tag = "3")]
    pub stall_ratio: f32,
    /// The latency of cache reads, while the cache considers its disk slow.
    #[prost(float, tag = "4")]
    pub slow_disk_read_seconds: f32,
    /// The share of the owned namespaces that got no request, or 1 if there are none.
    #[prost(float, tag = "5")]
    #[serde(skip)]
    pub idle_namespace_ratio: f32,
    /// For how long a flush or a log has failed to upload while the store answered other uploads.
    /// At least 4 for 30 s after a store request has timed out.
    #[prost(float, tag = "6")]
    pub upload_stall_seconds: f32,
}

/// Tells the recipient a claimed epoch, after which it neither serves nor confirms a lower one.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Revoke {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    #[prost(uint64, tag = "2")]
    pub epoch: u64,
    /// The recipient also ends this term and all earlier ones (Q7).
    #[prost(uint64, tag = "3")]
    pub ended_term: u64,
}

/// What one process knows about one namespace. Tag 4 is reserved.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct NamespaceReport {
    #[prost(fixed64, tag = "1")]
    pub process_id: u64,
    #[prost(fixed64, tag = "2")]
    pub disk_id: u64,
    #[prost(uint64, tag = "3")]
    pub uptime_ms: u64,
    /// The highest manifest number and namespace time that it has seen.
    #[prost(uint64, tag = "5")]
    pub sequence: u64,
    #[prost(uint64, tag = "6")]
    pub clock_ms: u64,
    #[prost(bool, tag = "7")]
    pub is_serving: bool,
    #[prost(bool, tag = "8")]
    pub has_read_head: bool,
    /// It has committed its last write, and serves reads until a successor revokes it.
    #[prost(bool, tag = "20")]
    pub is_read_only: bool,
    /// From the owner only. It changes when the tree names other objects.
    #[prost(fixed64, optional, tag = "21")]
    pub tree_digest: Option<u64>,
    /// From the owner only. The last batch that its reads see.
    #[prost(uint64, optional, tag = "22")]
    pub visible_batch: Option<u64>,
    /// A manifest number, and the latest time at which its cluster was seen to commit.
    #[prost(uint64, tag = "23")]
    pub latest_commit_sequence: u64,
    #[prost(uint64, tag = "24")]
    pub latest_commit_ms: u64,
    /// The time since the latest failover that it knows of.
    #[prost(uint64, optional, tag = "25")]
    pub failover_age_ms: Option<u64>,
    /// A commit that the head must include (T5).
    #[prost(message, optional, tag = "26")]
    pub known_commit: Option<KnownCommit>,
}

#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct Update {
    #[prost(message, repeated, tag = "1")]
    pub members: Vec<MemberRecord>,
    #[prost(message, repeated, tag = "2")]
    pub owners: Vec<OwnerRecord>,
    /// The recipient passes on the records that are new to it.
    #[prost(bool, tag = "3")]
    pub is_relayed: bool,
}

/// Asks for the records of the buckets whose digests differ.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct SyncRequest {
    #[prost(fixed32, repeated, tag = "1")]
    pub digests: Vec<u32>,
    /// The sender's records of itself and of the recipient.
    #[prost(message, repeated, tag = "2")]
    pub members: Vec<MemberRecord>,
}

/// The encoding of a member.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct MemberRecord {
    #[prost(string, tag = "1")]
    pub node_id: String,
    #[prost(string, tag = "2")]
    pub zone: String,
    #[prost(string, tag = "3")]
    pub address: String,
    #[prost(string, tag = "4")]
    pub peer_address: String,
    #[prost(fixed64, tag = "5")]
    pub process_id: u64,
    #[prost(fixed64, tag = "6")]
    pub disk_id: u64,
    #[prost(uint64, tag = "7")]
    pub joined_ms: u64,
    #[prost(uint64, tag = "8")]
    pub generation: u64,
    #[prost(uint64, tag = "9")]
    pub incarnation: u64,
    #[prost(int32, tag = "10")]
    pub state: i32,
    #[prost(bool, tag = "11")]
    pub is_failed: bool,
    #[prost(fixed64, tag = "12")]
    pub cache_location: u64,
    #[prost(bool, tag = "13")]
    pub has_abandoned_cache: bool,
    #[prost(uint64, tag = "15")]
    pub supported_feature_bits: u64,
    #[prost(int32, tag = "35")]
    pub message_version: i32,
    #[prost(message, optional, tag = "36")]
    pub details: Option<RegistrationDetails>,
    /// The only field of a record that a peer wrote for a missing registration: the `cache_location`
    /// that it last saw. Earlier releases read that as an empty record.
    #[prost(fixed64, tag = "45")]
    pub lost_cache_location: u64,
    #[prost(bool, tag = "46")]
    pub is_entry_only: bool,
}

/// The part of a registration that is not gossiped.
#[derive(Clone, PartialEq, prost::Message)]
pub(crate) struct RegistrationDetails {
    /// The persistent ID of the last usable cache directory, or 0.
    #[prost(fixed64, tag = "1")]
    pub cache_id: u64,
    /// The node's earlier processes, latest first.
    #[prost(message, repeated, tag = "2")]
    pub predecessors: Vec<Predecessor>,
    /// A random number that a tool has written to learn whether the process runs, or 0.
    #[prost(fixed64, tag = "3")]
    pub challenge: u64,
    #[prost(bool, tag = "4")]
    pub is_challenge_answered: bool,
    /// The process's [`Network::get_socket_id`](super::Network::get_socket_id).
    #[prost(fixed64, optional, tag = "5")]
    pub socket_id: Option<u64>,
    /// This covers the earlier processes that `predecessors` lacks, too.
    #[prost(bool, tag = "6")]
    pub have_all_predecessors_exited: bool,
    /// The fingerprint of the process's `ledger_key_file`.
    #[prost(fixed64, optional, tag = "7")]
    pub ledger_key_fingerprint: Option<u64>,
    /// The abandoned cache also stands for the directories of other nodes, whose registrations are lost.
    /// It applies only while the member has an abandoned cache.
    #[prost(bool, tag = "8")]
    pub has_unregistered_cache: bool,
    /// The process's `outage_read_limit`. Releases before 0.3.0 have no limit.
    #[prost(uint64, optional, tag = "9")]
    pub outage_read_limit_ms: Option<u64>,
    /// `node forget` found the registration lost. The node becomes forgotten with `--former-caches`.
    #[prost(bool, tag = "10")]
    pub is_forget_pending: bool,
    /// The hash of the store's location at which the process has registered, or 0.
    #[prost(fixed64, tag = "11")]
    pub location_hash: u64,
    /// The same for the node's latest process at another location, from which this object was copied.
    #[prost(fixed64, tag = "12")]
    pub former_location_hash: u64,
    /// This record descends from one that replaced a damaged or lost object, so it may omit a running process.
    #[prost(bool, tag = "14")]
    pub is_rebuilt: bool,
}

impl RegistrationDetails {
    /// The lost object may have named further processes (V7).
    pub fn mark_rebuilt(&mut self) {
        self.have_all_predecessors_exited = false;
        // Both fields need the feature `BucketHistory`.
        self.is_rebuilt = self.location_hash != 0;
    }

    pub fn may_predecessor_run(&self) -> bool {
        self.predecessors.iter().any(|process| !process.has_exited)
    }

    pub fn mark_predecessors_exited(&mut self) {
        (self.have_all_predecessors_exited, self.is_rebuilt) = (true, false);
        self.predecessors.iter_mut().for_each(|process| process.has_exited = true);
    }

    pub fn has_open_challenge(&self) -> bool {
        self.challenge != 0 && !self.is_challenge_answered
    }
}

#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct Predecessor {
    #[prost(fixed64, tag = "1")]
    pub process_id: u64,
    /// It recorded its stop, was forgotten, or released the lock or socket that its successor holds.
    #[prost(bool, tag = "2")]
    pub has_exited: bool,
    /// See [`RegistrationDetails::outage_read_limit_ms`].
    #[prost(uint64, optional, tag = "3")]
    pub outage_read_limit_ms: Option<u64>,
}

impl Predecessor {
    pub fn for_exited_process(process_id: u64) -> Self {
        Self { process_id, has_exited: true, outage_read_limit_ms: None }
    }
}

/// A routing hint: manifest number `sequence` of `namespace` names `owner`.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub(crate) struct OwnerRecord {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    #[prost(uint64, tag = "2")]
    pub sequence: u64,
    #[prost(fixed64, tag = "3")]
    pub owner: u64,
    /// The replica of that manifest's term.
    #[prost(fixed64, optional, tag = "4")]
    pub replica: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum DecodeError {
    #[error("the datagram's authentication tag is wrong")]
    Unauthenticated,
    #[error("the datagram has version {0}, for which there is no key")]
    UnknownVersion(u8),
    #[error("the datagram is malformed")]
    Malformed,
}

/// Encodes and authenticates the messages of one cluster.
pub(crate) struct Codec {
    shared_key: [u8; 32],
    peer_key: OnceLock<[u8; 32]>,
}

impl Codec {
    pub fn new(record: &ClusterRecord) -> Self {
        let codec = Self { shared_key: derive_key(&record.secret), peer_key: OnceLock::new() };
        codec.adopt_peer_secret(record);
        codec
    }

    pub fn adopt_peer_secret(&self, record: &ClusterRecord) {
        if let Some(secret) = &record.peer_secret {
            self.peer_key.get_or_init(|| derive_key(secret));
        }
    }

    pub fn get_latest_version(&self) -> MessageVersion {
        self.peer_key.get().map_or(MessageVersion::SharedSecret, |_| MessageVersion::PeerSecret)
    }

    /// Returns `None` if the key of `version` is not known yet.
    pub fn encode(&self, version: MessageVersion, message: &Message) -> Option<Vec<u8>> {
        let key = self.get_key(version)?;
        let mut datagram = Vec::with_capacity(1 + message.encoded_len() + TAG_BYTES);
        datagram.push(version as u8);
        message.encode(&mut datagram).expect("a Vec grows as needed");
        datagram.extend(compute_tag(key, &datagram).to_le_bytes());
        debug_assert!(datagram.len() <= MAX_DATAGRAM_BYTES, "{} bytes", datagram.len());
        Some(datagram)
    }

    /// Parses nothing but the version before the tag is verified.
    pub fn decode(&self, datagram: &[u8]) -> Result<(MessageVersion, Message), DecodeError> {
        let Some((content @ [number, encoded @ ..], tag)) = datagram.split_last_chunk() else {
            return Err(DecodeError::Malformed);
        };
        let version = MessageVersion::try_from(i32::from(*number)).ok();
        let (version, key) = (version.and_then(|version| Some((version, self.get_key(version)?))))
            .ok_or(DecodeError::UnknownVersion(*number))?;
        // One integer comparison takes the same time wherever the tags differ.
        if compute_tag(key, content) != u128::from_le_bytes(*tag) {
            return Err(DecodeError::Unauthenticated);
        }
        Ok((version, Message::decode(encoded).map_err(|_| DecodeError::Malformed)?))
    }

    pub fn get_key(&self, version: MessageVersion) -> Option<&[u8; 32]> {
        match version {
            MessageVersion::SharedSecret => Some(&self.shared_key),
            MessageVersion::PeerSecret => self.peer_key.get(),
        }
    }
}

fn derive_key(secret: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("tierkv peer message authentication", secret)
}

fn compute_tag(key: &[u8; 32], content: &[u8]) -> u128 {
    let hash = blake3::keyed_hash(key, content);
    u128::from_le_bytes(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
#[path = "message_tests.rs"]
mod tests;
