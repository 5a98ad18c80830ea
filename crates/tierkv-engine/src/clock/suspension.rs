//! Measures the suspensions of the machine, which stop the monotonic clock but not the boot clock.
//! A frozen virtual machine also stops its wall clock, so that only the boot clock shows them.

use std::sync::atomic::{AtomicI64, Ordering};

use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::STORE_CLOCK_TOLERANCE_MS;
use tokio::time::Instant;

/// Shorter suspensions add up until they exceed this.
const TOLERANCE_MS: i64 = STORE_CLOCK_TOLERANCE_MS as i64;

pub(super) struct SuspensionMeter {
    boot_origin: Instant,
    /// The part of the boot clock's lead over the monotonic clock that was already reported.
    known_lead_ms: AtomicI64,
}

impl SuspensionMeter {
    /// Every `elapsed_ms` counts on the monotonic clock, from an instant just before this call.
    pub fn new(env: &Env) -> Self {
        Self { boot_origin: env.get_boot_instant(), known_lead_ms: 0.into() }
    }

    #[inline]
    pub fn read_boot_ms(&self, env: &Env) -> u64 {
        (env.get_boot_instant() - self.boot_origin).as_millis() as u64
    }

    #[inline]
    fn get_new_lead_ms(&self, boot_ms: u64, elapsed_ms: u64) -> i64 {
        boot_ms as i64 - elapsed_ms as i64 - self.known_lead_ms.load(Ordering::Acquire)
    }

    /// Returns the length of the unreported suspensions. Read `boot_ms` before `elapsed_ms`, so that
    /// a preemption between them adds nothing.
    #[inline]
    pub fn find_suspension_ms(&self, boot_ms: u64, elapsed_ms: u64) -> Option<u64> {
        let lead_ms = self.get_new_lead_ms(boot_ms, elapsed_ms);
        (lead_ms > TOLERANCE_MS && !is_bug_planted("suspension_ignored")).then_some(lead_ms as u64)
    }

    pub fn mark_reported(&self, suspension_ms: u64) {
        self.known_lead_ms.fetch_add(suspension_ms as i64, Ordering::Release);
    }

    /// Keeps a forward jump of the monotonic clock from hiding later suspensions. Call it after
    /// reading `elapsed_ms`.
    pub fn discard_monotonic_jump(&self, env: &Env, elapsed_ms: u64) {
        let lead_ms = self.get_new_lead_ms(self.read_boot_ms(env), elapsed_ms);
        if lead_ms < -TOLERANCE_MS {
            self.known_lead_ms.fetch_add(lead_ms, Ordering::Release);
        }
    }
}
