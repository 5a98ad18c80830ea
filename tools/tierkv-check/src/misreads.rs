//! The periods in which intact objects look missing or corrupt, so that `CORRUPT` is a correct reply.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::DropGuard;

/// A request can share a table download that started this much earlier.
const TABLE_RECOVERY_TIME: Duration = Duration::from_secs(2);
/// An owner must reread a log and publish the result, which other faults can delay.
const LOG_RECOVERY_TIME: Duration = Duration::from_secs(30);
const FAULT_FREE_RECOVERY_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Inactive,
    Active,
    EndedAt(Instant),
}

#[derive(Clone, Default)]
pub struct Misreads(Arc<Mutex<State>>);

impl Misreads {
    /// The episode lasts until the result is dropped.
    pub fn start_episode(&self) -> impl Drop {
        *self.0.lock() = State::Active;
        DropGuard(|| *self.0.lock() = State::EndedAt(Instant::now()))
    }

    /// Returns whether an episode explains the `CORRUPT` reply `message` to a request from `send_time`.
    pub fn explains_reply(&self, message: &str, send_time: Instant) -> bool {
        match *self.0.lock() {
            State::Inactive => false,
            State::Active => true,
            State::EndedAt(end) if message.contains("/log/") => send_time < end + LOG_RECOVERY_TIME,
            State::EndedAt(end) => send_time < end + TABLE_RECOVERY_TIME,
        }
    }

    /// Gives the nodes time to recover once all faults have stopped. No later reply is explained.
    pub fn wait_for_recovery(&self) {
        if matches!(*self.0.lock(), State::EndedAt(end) if end.elapsed() < LOG_RECOVERY_TIME) {
            std::thread::sleep(FAULT_FREE_RECOVERY_TIME);
        }
        *self.0.lock() = State::Inactive;
    }
}
