//! The commit stream through which the namespaces of a process publish their batches together.
//! `docs/design/commit.md` describes its life cycle.

mod collection;
mod evacuation;
mod leader;
mod members;
mod membership;
mod registry;
mod shared_log;
mod state;
mod tail;

pub(crate) use membership::{EndedMembership, Membership, StreamHandle};
pub(crate) use registry::StreamRegistry;
pub(crate) use tail::FollowingStreamLogs;
pub use tail::StreamTail;
