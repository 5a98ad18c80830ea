//! Publishing batches and manifest changes.
//!
//! The [`Sequencer`] decides when logs are uploaded and swaps start, and the [`Driver`] runs its
//! decisions. Each namespace has one pair for its own manifest, and a commit stream has one for all
//! its namespaces.

mod committer;
mod confirmation;
mod driver;
mod log_chain;
mod own_log;
mod own_source;
mod sequencer;
#[cfg(test)]
mod sequencer_tests;
mod state;
mod term;
mod term_clock;
mod unlogged_changes;
mod upload_history;

pub(crate) use committer::{Change, ChangeRequest};
pub use confirmation::CommitWitnesses;
pub(crate) use driver::{Driver, Log, LogSource, SwapInput};
pub(crate) use sequencer::{Demand, Sequencer};
pub(crate) use state::CommitState;
pub(crate) use term::TermState;
pub use term::{Horizon, Mark};
