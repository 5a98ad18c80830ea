//! The namespaces that this node serves: takeovers, revocation, planned moves, standby copies and the
//! routing table. It also holds what this node knows as a witness.

mod acquisition;
mod evidence;
mod failover_times;
mod handover;
mod known_commits;
mod latest_commits;
mod move_limiter;
mod owned;
mod peer_sequences;
mod purge;
mod revocation;
mod rollback;
mod routing;
mod standby;
mod state;
mod supervisor;
mod terms;
mod witness;
mod witness_change;
mod witness_table;

pub(crate) use self::handover::{drain_namespaces, hand_over_namespace, release_all_namespaces};
pub(crate) use self::known_commits::check_commits_periodically;
pub(crate) use self::owned::{OwnedNamespace, WitnessPlan};
pub(crate) use self::purge::{purge_at_start, purge_periodically};
pub(crate) use self::revocation::{MAX_CLOCK_LEAD, end_term};
pub(crate) use self::rollback::{
    load_sequences, restore_sequences, save_sequences, save_sequences_periodically,
};
pub(crate) use self::routing::{Destination, LocalState};
pub use self::routing::{PeerRoute, ReplicaRoute};
pub(crate) use self::standby::warm_standbys;
pub(crate) use self::state::Ownership;
pub(crate) use self::supervisor::{manage_namespaces, update_destinations};
