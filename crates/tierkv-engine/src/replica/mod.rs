//! The feed, by which an owner sends its batches and trees to a standby, and the replica that follows it.
//!
//! A replica has the owner's row state, behind by the delay of the feed. It pins no stored object, and the
//! owner never waits for it. A replica that misses a message is closed, and the next one starts at a flush.

mod follower;
mod handle;
mod message;
mod promotion;
mod publisher;
mod queue;
mod reader;
mod received_logs;
mod registry;
mod sample;
mod source;
mod subscriber;

pub use self::handle::{Replica, TreeVersion};
pub use self::message::FeedMessage;
pub(crate) use self::message::{FedBatch, FeedBody};
pub(crate) use self::promotion::{PromotedRows, UnappliedLogs};
pub use self::publisher::FeedPublisher;
pub use self::queue::{FeedEndpoint, FeedQueue};
pub use self::reader::{ReadScope, ReplicaReader, ReplicaRefusal};
pub(crate) use self::registry::ReplicaRegistry;
pub(crate) use self::source::FeedSource;
pub use self::subscriber::FeedSubscriber;
