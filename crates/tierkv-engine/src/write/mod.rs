//! Evaluating writes in order against the published state plus all queued batches (W3).

mod admission;
mod batch;
mod blocks;
mod deletions;
mod drain;
mod evaluation;
mod horizon;
mod inputs;
mod journaling;
mod loading;
mod overload;
mod queue;
mod restore_entries;
mod script_reads;
mod submit;
mod ticket;
mod transaction;
mod watch;
mod writer;

pub use admission::Admission;
pub(crate) use batch::Batch;
pub use blocks::BlockPolicy;
pub use deletions::{ImportedFields, RowFilter};
pub(crate) use drain::DrainDetector;
pub(crate) use horizon::HorizonChange;
pub(crate) use queue::{NextBatch, QueuedVersion};
pub use submit::WriteRequest;
pub use ticket::{Evaluated, Outcome, Progress, Ticket};
pub use transaction::Transaction;
pub use watch::Watch;
pub(crate) use writer::{WriteContext, Writer};
