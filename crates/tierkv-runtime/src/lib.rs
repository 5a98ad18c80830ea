//! The sources of nondeterminism that every layer shares, behind interfaces that a simulation replaces.
//!
//! Code that runs in a node reads monotonic time from `tokio::time`, and takes wall-clock time,
//! random numbers and task creation from an [`Env`].

mod env;
pub mod instrument;
mod memory;
mod scheduling;
mod system;
mod task;

pub use env::{Clock, Env, Executor, Placement, Random, SeededRandom};
pub use memory::{MemoryPool, Reservation};
pub use scheduling::{ThreadClass, set_thread_class};
pub use system::SystemExecutor;
pub use task::Task;
