//! What expiry means for queued writes, watches and transactions.

mod dependencies;
mod index;
mod key_groups;
mod read_sequence;
mod transaction_time;

pub(crate) use dependencies::{ExpiryDependencies, QueuedKey, QueuedView};
pub(crate) use index::{ExpiryIndex, WatchPin};
pub use read_sequence::ReadSequence;
pub(crate) use read_sequence::ReadTurn;
pub use transaction_time::TransactionTime;
