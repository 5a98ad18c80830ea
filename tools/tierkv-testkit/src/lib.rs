//! Starts servers on this machine and talks to them, for the tests, `tierkv check` and `tierkv bench`.
//!
//! The crate shares no code with the server, so it cannot share a bug with it.

pub mod async_client;
pub mod client;
pub mod exact_reply;
pub mod launcher;
pub mod ports;
pub mod process;
pub mod resp;
pub mod valkey;

use std::time::{Duration, Instant};

/// Polls `condition` until it holds. Returns false after `timeout`.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    true
}
