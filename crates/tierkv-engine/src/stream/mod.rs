//! The commit stream through which the namespaces of a process publish their batches together.
//! `docs/design/commit.md` describes its life cycle.

mod collection;
mod evacuation;
mod extraction;
mod flush_schedule;
mod leader;
mod members;
mod membership;
mod registry;
mod shared_log;
mod state;
mod tail;

pub use extraction::TakeoverAnnouncement;
pub(crate) use extraction::{AnnouncedTakeovers, ExtractedSegments};
pub(crate) use membership::{EndedMembership, Membership, StreamHandle};
pub(crate) use registry::StreamRegistry;
pub(crate) use tail::FollowingStreamLogs;
pub use tail::StreamTail;
