//! The time from which an owner starts no forwarded write, because its entry node may have answered it (F6).
//!
//! That time follows the entry node's `write_timeout`. It is on the boot clock, which counts a suspension.

use std::io;
use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use crate::link::{ForwardedCommand, decode_time, encode_time};

/// A longer suspension ends a link, because it shortens the time of all its later writes.
const MAX_SUSPENSION: Duration = Duration::from_millis(100);

/// The lead of the boot clock over the monotonic clock when a link was accepted.
#[derive(Clone, Copy)]
pub(crate) struct BootClockLead {
    lead_ns: i64,
}

impl BootClockLead {
    /// A preemption between the two readings lowers the result.
    pub fn measure(env: &Env) -> Self {
        let boot_time = env.get_boot_instant();
        Self { lead_ns: encode_time(Instant::now(), boot_time) }
    }

    pub fn check_suspension(self, env: &Env) -> io::Result<()> {
        match Self::measure(env).lead_ns - self.lead_ns > MAX_SUSPENSION.as_nanos() as i64 {
            true => Err(io::Error::other("the machine was suspended")),
            false => Ok(()),
        }
    }

    /// Returns the expiry of a write that arrived at `arrival_time` on the monotonic clock. Returns `None`
    /// for a read, and for a write of this node or of release 0.3.0.
    #[inline]
    pub(super) fn find_write_expiry(
        self,
        command: &ForwardedCommand,
        arrival_time: Instant,
    ) -> Option<Instant> {
        let timeout_us = (command.load_timeout_us)
            .filter(|_| command.write.is_some() && !is_bug_planted("no_write_expiry"))?;
        // 1.5 times the timeout lies between the start deadline of a continuation and the reply deadline.
        let lifetime_ns = i64::try_from(timeout_us.saturating_mul(1500)).unwrap_or(i64::MAX);
        Some(decode_time(arrival_time, self.lead_ns.saturating_add(lifetime_ns)))
    }
}
