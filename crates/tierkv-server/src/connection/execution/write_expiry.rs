//! The time from which an owner starts no forwarded write, because its entry node may have answered it (F6).
//!
//! That time follows the entry node's `write_timeout`. It is on the boot clock, which counts a suspension.

use std::io;
use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use crate::link::{ClockOffset, ForwardedCommand, decode_time, encode_time};

/// A longer suspension ends a link, because it shortens the time of all its later writes.
const MAX_SUSPENSION: Duration = Duration::from_millis(100);
/// A larger jump of a monotonic clock, or error of a link's clock offset, invalidates the expiry.
const MAX_CLOCK_ERROR_NS: i64 = 10_000_000;

/// Returns the latest plausible arrival, on the entry node's clock, of a write that was received at
/// `receive_time`. A later one proves that `offset` is stale, so the write would expire too late.
#[inline]
pub(super) fn get_max_arrival_ns(
    origin: Instant,
    receive_time: Instant,
    offset: ClockOffset,
) -> i64 {
    (encode_time(origin, receive_time) + MAX_CLOCK_ERROR_NS).saturating_sub(offset.min_ns)
}

/// The lead of the boot clock over the monotonic clock when a link was created.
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

    /// Fails if the lead has changed, so that later writes of the link would expire too early or too late.
    pub fn check_lead(self, env: &Env) -> io::Result<()> {
        if self.has_monotonic_jump(env) {
            return Err(io::Error::other("the monotonic clock has jumped forward"));
        }
        match Self::measure(env).lead_ns - self.lead_ns > MAX_SUSPENSION.as_nanos() as i64 {
            true => Err(io::Error::other("the machine was suspended")),
            false => Ok(()),
        }
    }

    /// Returns whether the monotonic clock has gained on the boot clock. A preemption between the two
    /// readings, here or in [`Self::measure`], cannot cause that result.
    pub fn has_monotonic_jump(self, env: &Env) -> bool {
        let now = Instant::now();
        self.lead_ns - encode_time(now, env.get_boot_instant()) > MAX_CLOCK_ERROR_NS
            && !is_bug_planted("monotonic_jump_expires_write")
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
