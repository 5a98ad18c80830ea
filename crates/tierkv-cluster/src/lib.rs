//! Membership, placement, failover and read confirmation, with no central server.
//!
//! Each part has private state, and imports only the parts below it (`tests/cluster/imports.rs`):
//!
//! | Part | Job |
//! |---|---|
//! | `cluster`, `service`, `controller`, `status` | Starts the parts, dispatches peer messages to them, and reports on them |
//! | `clients` | Redirects, `SCAN` and `FLUSHALL` for clients with stale slot maps |
//! | `health` | Detects failed, isolated and slow nodes |
//! | `confirmation` | Routes requests, and confirms reads with the witnesses |
//! | `feed` | Connects standbys to the owners of their namespaces |
//! | `ownership` | Takes namespaces over, hands them over, and votes as a witness |
//! | `placement` | Chooses each namespace's node, and each node's witnesses |
//! | `lost_watches` | Tells all nodes of watches that ended with their connections |
//! | `membership` | Registrations and gossip |
//! | `transport` | Authenticated messages |
//!
//! The manifest alone decides who owns a namespace. Safety rests on `ownership`, `confirmation`, and
//! process identity (the registration lease and the inbox of `membership`, and admission in `transport`).
//! The view, failure detection, placement and routing are hints: if they are wrong, requests are delayed
//! but never answered wrongly. `docs/design/protocol.md` has the rules.
//!
//! A node uses three kinds of threads. The peer thread answers heartbeats. Each worker thread confirms
//! its own reads through its own socket, and answers other nodes' rounds. Everything else is a control task.

mod client_activity;
mod clients;
mod cluster;
mod config;
mod confirmation;
mod controller;
mod error;
mod feed;
mod hash;
mod health;
mod local_node;
mod lost_watches;
mod membership;
mod ownership;
mod parts;
mod placement;
mod service;
mod statistics;
mod status;
mod transport;

pub use clients::{ClearGuard, ClientSupport, FlushError, SlotHealth};
pub use cluster::{Cluster, ClusterContext};
pub use config::ClusterConfig;
pub use confirmation::{
    Confirmation, Coverage, NamespaceGuard, RemoteWitnesses, RoundTicket, Route, RouteSnapshot,
    WitnessList, Worker,
};
pub use error::{ClusterError, ConfirmError};
pub use feed::is_feed_stream;
pub use lost_watches::LostWatches;
pub use membership::{
    ExitPolicy, Incarnation, LinkIdentity, LinkPeer, LinkSupport, NodeState, UpgradeError,
    ensure_no_node_runs, ensure_replacement_registered, forget_all_processes, forget_former_caches,
    forget_former_processes, forget_node, list_corrupt_registrations, list_node_addresses,
    upgrade_cluster, wait_for_settings,
};
pub use ownership::{PeerRoute, ReplicaRoute};
pub use statistics::ClusterStatistics;
pub use status::{ClusterStatus, NamespaceStatus, NodeInfo, SlotRange, Topology};
pub use transport::{
    KeyEstimate, MemoryNetwork, Network, NetworkFaults, PeerStream, SlownessMetrics, Socket,
    UdpNetwork, seed_random_generator,
};
