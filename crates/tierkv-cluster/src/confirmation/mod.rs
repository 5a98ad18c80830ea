//! Routing and read confirmation on the worker threads. Each worker has its own state and socket.

mod commit_rounds;
mod confirmer;
mod coverage;
mod entry_rounds;
mod pacing;
mod progress;
mod replica_rounds;
mod responder;
mod witness_refresh;
mod worker;

pub use self::coverage::{Coverage, RoundTicket};
pub use self::entry_rounds::{RemoteWitnesses, WitnessList};
pub use self::progress::Confirmation;
pub(crate) use self::replica_rounds::open_replica_readers;
pub(crate) use self::witness_refresh::refresh_witnesses;
pub use self::worker::{NamespaceGuard, Route, RouteSnapshot, Worker};
