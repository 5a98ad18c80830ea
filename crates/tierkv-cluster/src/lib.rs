//! Membership, placement, failover and read confirmation, with no central server.
//!
//! The manifest alone decides who owns a namespace. Safety rests on takeover (T1-T3: `acquisition`,
//! `revocation`, `tally`), process identity (V1-V4: `registration_watch`, `admission`, `inbox`),
//! the witnesses (N1, N2: `witness`) and confirmation (R1, R2, R4: `confirmation`,
//! `coverage`, `confirmer`). Membership, failure detection, placement and routing are hints: if they are wrong,
//! requests are delayed but never answered wrongly. Rule names refer to `docs/design/protocol.md`.
//!
//! A node uses three kinds of threads. The peer thread answers heartbeats. Each worker thread confirms
//! its own reads through its own socket, and answers other nodes' rounds. Everything else is a control task.

mod acquisition;
mod admission;
mod clients;
mod clock_check;
mod cluster;
mod config;
mod confirmation;
mod confirmer;
mod controller;
mod coverage;
mod detector;
mod entry_rounds;
mod error;
mod gossip;
mod handover;
mod health;
mod inbox;
mod incarnation;
mod legacy;
mod link_support;
mod liveness;
mod member;
mod message;
mod network;
mod node;
mod owned;
mod pacing;
mod placement;
mod purge;
mod registration;
mod registration_watch;
mod registry;
mod responder;
mod revocation;
mod rollback;
mod routing;
mod rpc;
mod service;
mod slowness;
mod standby;
mod status;
mod store_access;
mod tally;
mod upgrade;
mod view;
mod witness;
mod witness_selection;
mod worker;

pub use clients::{ClientSupport, FlushError, ScanScope, SlotHealth, SlotMapVersion, WriteSummary};
pub use cluster::{Cluster, ClusterContext};
pub use config::ClusterConfig;
pub use confirmation::Confirmation;
pub use coverage::{Coverage, RoundTicket};
pub use entry_rounds::{RemoteWitnesses, WitnessList};
pub use error::{ClusterError, ConfirmError};
pub use incarnation::Incarnation;
pub use link_support::{LinkIdentity, LinkPeer, LinkSupport};
pub use liveness::{ensure_no_node_runs, forget_former_caches, forget_node};
pub use member::NodeState;
pub use message::Symptoms;
pub use network::{MemoryNetwork, Network, NetworkFaults, PeerStream, Socket, UdpNetwork};
pub use status::{
    ClusterStatistics, ClusterStatus, NamespaceStatus, NodeInfo, SlotRange, Topology,
};
pub use upgrade::{UpgradeError, upgrade_cluster};
pub use worker::{NamespaceGuard, Route, RouteSnapshot, Worker};
