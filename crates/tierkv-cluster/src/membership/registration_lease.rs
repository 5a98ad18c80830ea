//! How long a read of its own registration lets a process serve and vote (V3, V5).
//!
//! All times come from [`Env::get_boot_instant`], so that a suspension of the machine counts.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

/// A process serves and votes for this long after the start of a read that has finished.
pub(crate) const READ_VALIDITY: Duration = Duration::from_secs(3);
/// A longer gap between two ticks of the peer thread is a pause.
const PAUSE_THRESHOLD: Duration = Duration::from_secs(1);

/// An expiry time that only increases.
struct Deadline {
    origin: Instant,
    offset_ms: AtomicU64,
}

impl Deadline {
    fn new(origin: Instant, offset: Duration) -> Self {
        Self { origin, offset_ms: AtomicU64::new(offset.as_millis() as u64) }
    }

    #[inline]
    fn is_after(&self, time: Instant) -> bool {
        ((time - self.origin).as_millis() as u64) < self.offset_ms.load(Ordering::SeqCst)
    }

    fn get_time(&self) -> Instant {
        self.origin + Duration::from_millis(self.offset_ms.load(Ordering::SeqCst))
    }

    fn extend_to(&self, time: Instant) {
        self.offset_ms.fetch_max((time - self.origin).as_millis() as u64, Ordering::SeqCst);
    }
}

pub(crate) struct RegistrationLease {
    env: Env,
    outage_read_limit: Duration,
    /// Never exceeds `outage_deadline`, so that a read checks only this one.
    read_deadline: Deadline,
    /// After a pause, only a successful read extends this.
    pause_deadline: Deadline,
    /// The same for a pause of [`READ_VALIDITY`], which outlasts the challenge of `node forget`.
    long_pause_deadline: Deadline,
    /// `outage_read_limit` after the registration last named this process without an open challenge.
    outage_deadline: Deadline,
    /// The start of the latest successful read.
    confirmation_time: Mutex<Instant>,
}

impl RegistrationLease {
    /// No later process had registered at `start_time`.
    pub fn new(env: Env, start_time: Instant, outage_read_limit: Duration) -> Self {
        let now = env.get_boot_instant();
        Self {
            env,
            outage_read_limit,
            read_deadline: Deadline::new(start_time, READ_VALIDITY),
            pause_deadline: Deadline::new(now, PAUSE_THRESHOLD),
            long_pause_deadline: Deadline::new(now, READ_VALIDITY),
            outage_deadline: Deadline::new(start_time, outage_read_limit),
            confirmation_time: Mutex::new(start_time),
        }
    }

    /// Returns whether this process may vote, and answer reads that the store has not confirmed.
    #[inline]
    pub fn has_recent_read(&self) -> bool {
        self.read_deadline.is_after(self.env.get_boot_instant())
            || is_bug_planted("no_registration_check")
    }

    /// Returns whether an owner without witnesses may answer reads by itself. Nobody else could stop
    /// it, so after a pause it also needs a read that succeeded.
    #[inline]
    pub fn can_serve_alone(&self) -> bool {
        let now = self.env.get_boot_instant();
        self.pause_deadline.is_after(now) && self.read_deadline.is_after(now)
    }

    /// Returns whether an operator may have forgotten this process while it was paused.
    pub fn has_unconfirmed_pause(&self) -> bool {
        !self.long_pause_deadline.is_after(self.env.get_boot_instant())
            && !is_bug_planted("no_registration_check")
    }

    /// Records that a read that began at `start_time` has finished or timed out, and found no successor.
    pub fn record_read_attempt(&self, start_time: Instant) {
        let mut deadline = start_time + READ_VALIDITY;
        if !is_bug_planted("no_outage_read_limit") {
            deadline = deadline.min(self.outage_deadline.get_time());
        }
        self.read_deadline.extend_to(deadline);
    }

    /// Records that the registration named this process, and had no open challenge, after `start_time`.
    pub fn renew_outage_deadline(&self, start_time: Instant) {
        self.outage_deadline.extend_to(start_time + self.outage_read_limit);
    }

    pub fn has_reached_outage_deadline(&self) -> bool {
        !self.outage_deadline.is_after(self.env.get_boot_instant())
    }

    /// Records that a read that began at `start_time` returned this process's registration.
    pub fn record_successful_read(&self, start_time: Instant) {
        self.pause_deadline.extend_to(start_time + PAUSE_THRESHOLD);
        self.long_pause_deadline.extend_to(start_time + READ_VALIDITY);
        let mut time = self.confirmation_time.lock();
        *time = start_time.max(*time);
    }

    /// Returns how long ago this process was certainly neither replaced nor forgotten.
    pub fn get_confirmation_age(&self) -> Duration {
        self.env.get_boot_instant() - *self.confirmation_time.lock()
    }

    /// Records that the process is running.
    pub fn record_tick(&self) {
        let now = self.env.get_boot_instant();
        if self.pause_deadline.is_after(now) {
            self.pause_deadline.extend_to(now + PAUSE_THRESHOLD);
        }
        if self.long_pause_deadline.is_after(now) {
            self.long_pause_deadline.extend_to(now + READ_VALIDITY);
        }
    }
}
