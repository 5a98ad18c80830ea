//! The checks that make a node ineligible: failure detection, isolation, clock skew, store access and
//! slowness. Each keeps its state in its own task, and reports to the membership part.

mod clock_check;
mod closed_feeds;
mod context;
mod detector;
mod isolation;
mod link_check;
mod slowness;
mod store_access;

pub(crate) use self::clock_check::{check_clock, create_pong, watch_clock};
pub(crate) use self::closed_feeds::probe_closed_feeds;
pub(crate) use self::context::HealthContext;
pub(crate) use self::detector::{monitor_peers, probe_peer};
pub(crate) use self::isolation::{challenge_peers_while_isolated, watch_isolation};
pub(crate) use self::link_check::{answer_link_check, watch_links};
pub(crate) use self::slowness::{answer_connect_check, watch_connections, watch_slowness};
pub(crate) use self::store_access::{answer_store_check, watch_store_access};
