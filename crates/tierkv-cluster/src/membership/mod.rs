//! Which processes form the cluster: registrations in the store, this process's lease on its own, and
//! the gossiped view of members and owners.

mod discovery;
mod ejection_history;
mod exit_wait;
mod exited_processes;
mod forget;
mod gossip;
mod inbox;
mod incarnation;
mod join;
mod known_nodes;
mod link_health;
mod link_support;
mod local_health;
mod lost_registry;
mod member;
mod other_bucket;
mod peer_challenge;
mod registration;
mod registration_check;
mod registration_lease;
mod registration_loss;
mod registration_watch;
mod registry;
mod relay;
mod route_proofs;
mod saved_settings;
mod shard_address;
#[cfg(test)]
mod start_tests;
mod state;
mod stop_check;
mod upgrade;
mod view;

pub(crate) use self::discovery::watch_members;
pub use self::exit_wait::ExitPolicy;
pub(crate) use self::exit_wait::add_clock_rate_margin;
pub(crate) use self::exited_processes::save_exited_processes;
pub use self::forget::{
    ensure_replacement_registered, forget_all_processes, forget_former_caches,
    forget_former_processes, forget_node,
};
pub(crate) use self::gossip::{GOSSIP_QUEUE_CAPACITY, run_gossip};
pub(crate) use self::inbox::Inbox;
pub use self::incarnation::Incarnation;
pub(crate) use self::join::{NewRegistration, register_process};
pub(crate) use self::known_nodes::{
    load_known_nodes, replace_lost_registrations, save_known_nodes, save_known_nodes_periodically,
};
pub use self::link_support::{LinkIdentity, LinkPeer, LinkSupport};
pub(crate) use self::lost_registry::DirectoryHistory;
pub(crate) use self::member::Member;
pub use self::member::NodeState;
pub(crate) use self::other_bucket::{
    LastProcess, has_served_other_bucket, hash_location, is_copy_of_last_location, is_unregistered,
};
pub(crate) use self::registration::Registration;
pub use self::registration_check::list_corrupt_registrations;
pub(crate) use self::registration_lease::READ_VALIDITY;
pub(crate) use self::registration_watch::{
    StopHandler, poll_registration, renew_registration, rewrite_registration_on_request,
    set_upload_gate,
};
pub(crate) use self::registry::get_registration_key;
pub(crate) use self::relay::relay_records;
pub(crate) use self::route_proofs::ping_unproven_peers;
pub(crate) use self::saved_settings::SavedSettings;
pub(crate) use self::state::Membership;
pub use self::stop_check::ensure_no_node_runs;
pub use self::upgrade::{UpgradeError, list_node_addresses, upgrade_cluster, wait_for_settings};
pub(crate) use self::upgrade::{
    refresh_cluster_record, store_requested_settings, watch_cluster_record,
};
#[cfg(test)]
pub(crate) use self::view::BUCKET_COUNT;
