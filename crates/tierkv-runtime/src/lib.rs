//! The sources of nondeterminism that every layer shares, behind interfaces that a simulation replaces.
//!
//! Code that runs in a node reads monotonic time from `tokio::time`, and takes wall-clock time,
//! random numbers and task creation from an [`Env`].

mod env;
mod event_loop;
pub mod instrument;
mod live_setting;
mod memory;
pub mod metrics;
mod scheduling;
mod shedding;
mod slice;
mod system;
mod task;

pub use env::{Clock, Env, Executor, Random, SeededRandom, TaskClass};
pub use event_loop::{
    BacklogReport, ByClass, DiskReadGuard, EventLoopStatistics, EventLoops, READ_IDLE_TIME,
    get_loop_task_time, record_loop_reads, run_loop_checkpoint, set_loop_checkpoint,
    spawn_beside_caller,
};
pub use event_loop::{get_input_arrival_time, record_socket_receive};
pub use live_setting::LiveSetting;
pub use memory::{MemoryPool, Reservation};
pub use scheduling::{ThreadClass, set_thread_class};
pub use shedding::ReadShedder;
pub use slice::{SliceBudget, consume_slice, run_slice, yield_if_due, yield_slice};
pub use task::Task;
