//! `max_commands_per_second`: a token bucket that all connections of one user on a node share.
//!
//! A write that waits for `write_timeout` is refused, so a connection that writes borrows its tokens, and
//! its replies wait instead. See `journal/access-rules.md`.

use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Context;
use std::time::Duration;

use tokio::time::{Instant, Sleep, sleep_until};

/// The bucket holds the commands of this long.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A connection takes the tokens of this long at once, so that threads rarely touch the shared bucket.
const GRANT_DURATION_NS: u64 = 10_000_000;
const MAX_GRANT_COUNT: u64 = 128;
/// A user can borrow the tokens of this long.
const MAX_DEBT: Duration = Duration::from_secs(10);

/// How much a command may borrow.
#[derive(Clone, Copy)]
pub(crate) enum Urgency {
    Read,
    Write,
    /// It gets twice the limit, so that no wait separates it from its write.
    Expiry,
}

#[derive(Debug)]
pub(crate) struct RateLimiter {
    pub commands_per_second: NonZeroU32,
    token_interval_ns: u64,
    grant_count: u64,
    /// When the bucket is full again, counted from the node's start.
    full_time_ns: AtomicU64,
}

impl RateLimiter {
    pub fn new(commands_per_second: NonZeroU32) -> Self {
        let token_interval_ns = 1_000_000_000u64.div_ceil(commands_per_second.get().into());
        let grant_count = (GRANT_DURATION_NS / token_interval_ns).clamp(1, MAX_GRANT_COUNT);
        Self { commands_per_second, token_interval_ns, grant_count, full_time_ns: 0.into() }
    }

    /// Takes a grant at `now`, and returns the delay before it may be used. Grants are served in order.
    fn reserve_grant(&self, now: Duration) -> Duration {
        let now_ns = now.as_nanos() as u64;
        let add_grant =
            |time_ns: u64| time_ns.max(now_ns) + self.grant_count * self.token_interval_ns;
        let old_time_ns = self.full_time_ns.update(Ordering::Relaxed, Ordering::Relaxed, add_grant);
        Duration::from_nanos(add_grant(old_time_ns) - now_ns).saturating_sub(BURST_DURATION)
    }

    fn return_tokens(&self, count: u64) {
        self.full_time_ns.fetch_sub(count * self.token_interval_ns, Ordering::Relaxed);
    }
}

/// The tokens of one connection. An idle one has none.
#[derive(Default)]
pub(crate) struct RateCredit {
    limiter: Option<Arc<RateLimiter>>,
    token_count: u64,
    /// Ends when the reserved grant may be used.
    wait: Option<Pin<Box<Sleep>>>,
    /// When the borrowed tokens are repaid, unless `reply_delay` ends then.
    repayment_time: Option<Instant>,
    reply_delay: Option<Pin<Box<Sleep>>>,
}

impl RateCredit {
    pub fn set_limiter(&mut self, limiter: Option<Arc<RateLimiter>>) {
        *self = Self::default();
        self.limiter = limiter;
    }

    #[inline]
    pub fn has_token(&self) -> bool {
        self.token_count > 0
    }

    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// Returns how many bytes at the end of the output must not be sent yet. After each delay, a connection
    /// that has borrowed again keeps back one: a stream of commands gets replies, but a pipeline cannot end.
    #[inline]
    pub fn get_delayed_bytes(&self) -> usize {
        match self.reply_delay {
            Some(_) => usize::MAX,
            None => usize::from(self.repayment_time.is_some()),
        }
    }

    /// The command that changes the user finds no token.
    #[inline]
    pub fn consume_token(&mut self) {
        self.token_count = self.token_count.saturating_sub(1);
    }

    /// Takes a grant, which follows [`Self::poll_wait`] if `urgency` cannot borrow it. Returns whether the
    /// limit delays the connection. `epoch` is the node's start.
    pub fn acquire_tokens(&mut self, epoch: Instant, now: Instant, urgency: Urgency) -> bool {
        let Some(limiter) = &self.limiter else {
            self.token_count = u64::MAX;
            return false;
        };
        let delay = limiter.reserve_grant(now - epoch);
        let max_debt = match urgency {
            Urgency::Read => Duration::ZERO,
            Urgency::Write => MAX_DEBT,
            Urgency::Expiry => 2 * MAX_DEBT,
        };
        if delay > max_debt {
            self.wait = Some(Box::pin(sleep_until(now + delay)));
        } else {
            self.token_count = limiter.grant_count;
            self.repayment_time = (!delay.is_zero()).then(|| now + delay);
        }
        !delay.is_zero()
    }

    /// Call it after each batch of commands, before replies are sent. Returns whether a wait has just ended.
    #[inline]
    pub fn poll_wait(&mut self, context: &mut Context<'_>) -> bool {
        let Some(limiter) = &self.limiter else { return false };
        if self.reply_delay.is_none() {
            self.reply_delay = self.repayment_time.take().map(|time| Box::pin(sleep_until(time)));
        }
        // A whole grant belongs to a command that waits for something else.
        if (1..limiter.grant_count).contains(&self.token_count) {
            limiter.return_tokens(std::mem::take(&mut self.token_count));
        }
        let [has_wait_ended, has_delay_ended] = [&mut self.wait, &mut self.reply_delay]
            .map(|timer| timer.take_if(|sleep| sleep.as_mut().poll(context).is_ready()).is_some());
        if has_wait_ended {
            self.token_count = limiter.grant_count;
        }
        has_wait_ended || has_delay_ended
    }
}

impl Drop for RateCredit {
    fn drop(&mut self) {
        if let Some(limiter) = &self.limiter {
            let reserved_count = if self.wait.is_some() { limiter.grant_count } else { 0 };
            limiter.return_tokens(self.token_count + reserved_count);
        }
    }
}
