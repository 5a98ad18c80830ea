//! Keeps a replica's SSD cache equal to its owner's. See `journal/warm-standby.md`.
//!
//! The owner's reports state only facts about immutable segments, so a lost or late one costs a cache
//! miss and never changes an answer.

mod message;
mod receiver;
mod reporter;
mod tree_follower;

pub(crate) use self::message::{HeatReport, ReadReport};
pub(crate) use self::receiver::ReportReceiver;
pub(crate) use self::reporter::Reporter;
pub(crate) use self::tree_follower::TreeFollower;
