//! The periods in which intact objects look missing or corrupt, so that `CORRUPT` is a correct reply.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use crate::DropGuard;

/// A request can rely on a download that started this much earlier.
const RECOVERY_TIME: Duration = Duration::from_secs(2);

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

    /// Returns whether an episode explains a `CORRUPT` reply to a request from `send_time`.
    pub fn explains_reply(&self, send_time: Instant) -> bool {
        match *self.0.lock() {
            State::Inactive => false,
            State::Active => true,
            State::EndedAt(end) => send_time < end + RECOVERY_TIME,
        }
    }

    /// Gives the nodes time to recover once all faults have stopped. No later reply is explained.
    pub fn wait_for_recovery(&self) {
        if matches!(*self.0.lock(), State::EndedAt(end) if end.elapsed() < RECOVERY_TIME) {
            std::thread::sleep(RECOVERY_TIME);
        }
        *self.0.lock() = State::Inactive;
    }
}
