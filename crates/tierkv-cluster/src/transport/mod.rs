//! Authenticated messages between processes: their encoding, the injected network, replay protection,
//! and requests with replies. It knows neither members nor namespaces.

mod admission;
mod client_message;
mod endpoint;
mod message;
mod network;
mod rpc;
mod tls;

pub(crate) use self::admission::AdmissionDecision;
pub use self::client_message::KeyEstimate;
pub(crate) use self::client_message::{ClearToken, ClientRequest, NodeUsage, RequestKind};
pub(crate) use self::endpoint::{Endpoint, Origin, Peer, Received};
pub(crate) use self::message::LostWatchList;
pub use self::message::SlownessMetrics;
pub(crate) use self::message::{
    Body, Codec, CommitList, Confirm, ConfirmEntry, ConnectVote, MAX_BODY_BYTES, MAX_COMMIT_COUNT,
    MAX_DATAGRAM_BYTES, MAX_MARK_COUNT, MAX_ROUND_NAMESPACES, MemberRecord, Message,
    MessageVersion, NamespaceList, NamespaceReport, OwnerRecord, Pong, Predecessor,
    RegistrationDetails, ReportList, Revoke, SyncRequest, Update, Verdict, Votes,
};
pub use self::network::{MemoryNetwork, Network, NetworkFaults, PeerStream, Socket, UdpNetwork};
pub(crate) use self::rpc::{Attempts, Transport};
pub(crate) use self::tls::TlsConfigs;
pub use self::tls::seed_random_generator;
