//! Evaluating writes in order against the published state plus all queued batches (W3).

mod admission;
mod batch;
mod deletions;
mod inputs;
mod loading;
mod overload;
mod queue;
mod submit;
mod ticket;
mod transaction;
mod watch;

pub use admission::Admission;
pub(crate) use batch::Batch;
pub use deletions::{ImportedFields, RowFilter};
pub(crate) use queue::QueuedVersion;
pub use submit::WriteRequest;
pub(crate) use submit::Writer;
pub use ticket::{Evaluated, Outcome, Progress, Ticket};
pub use transaction::Transaction;
pub use watch::Watch;
