//! What expiry means for queued writes, watches and transactions.

mod dependencies;
mod index;
mod transaction_time;

pub(crate) use dependencies::{ExpiryDependencies, ExpiryDependency, QueuedKey};
pub(crate) use index::{ExpiryIndex, WatchPin};
pub use transaction_time::TransactionTime;
