//! What expiry means for queued writes, watches and transactions.

mod extension;
mod index;
mod transaction_time;

pub(crate) use extension::apply_unextended_expiry;
pub(crate) use index::{ExpiryIndex, WatchPin};
pub use transaction_time::TransactionTime;
