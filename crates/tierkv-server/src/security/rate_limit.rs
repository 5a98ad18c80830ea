//! `max_commands_per_second`: a token bucket that all connections of one user on a node share.
//!
//! It delays the start of a command, never a reply. See `journal/bugs/rate-limit-delays-replies.md`.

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
/// Behind a longer queue, each connection reserves one token, so that all of them get replies often.
const MAX_GRANT_DELAY: Duration = Duration::from_millis(500);
/// This many consecutive expiry commands start without a wait, which could separate them from their write.
const MAX_BORROWED_COUNT: u32 = 3;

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

    /// Takes a whole grant if the bucket has one at `now`, and otherwise up to `expected_count` tokens. Returns
    /// their number, and the delay before they may be used. Reservations are served in order.
    fn reserve_tokens(&self, now: Duration, expected_count: u64) -> (u64, Duration) {
        let now_ns = now.as_nanos() as u64;
        let add_tokens =
            |time_ns: u64, count: u64| time_ns.max(now_ns) + count * self.token_interval_ns;
        let get_delay = |time_ns, count| {
            Duration::from_nanos(add_tokens(time_ns, count) - now_ns).saturating_sub(BURST_DURATION)
        };
        let choose_count = |time_ns| match get_delay(time_ns, self.grant_count) {
            Duration::ZERO => self.grant_count,
            delay if delay <= MAX_GRANT_DELAY => expected_count.clamp(1, self.grant_count),
            _ => 1,
        };
        let old_time_ns =
            self.full_time_ns.update(Ordering::Relaxed, Ordering::Relaxed, |time_ns| {
                add_tokens(time_ns, choose_count(time_ns))
            });
        let count = choose_count(old_time_ns);
        (count, get_delay(old_time_ns, count))
    }

    fn return_tokens(&self, count: u64) {
        self.full_time_ns.fetch_sub(count * self.token_interval_ns, Ordering::Relaxed);
    }
}

struct TokenWait {
    start_time: Instant,
    timer: Pin<Box<Sleep>>,
}

/// The tokens of one connection. An idle one has none.
#[derive(Default)]
pub(crate) struct RateCredit {
    limiter: Option<Arc<RateLimiter>>,
    token_count: u64,
    /// The size of the latest reservation, while the connection has further commands.
    reserved_count: u64,
    /// The consecutive commands that have started before their token was due.
    borrowed_count: u32,
    wait: Option<TokenWait>,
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

    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    /// The command that changes the user finds no token.
    #[inline]
    pub fn consume_token(&mut self) {
        self.token_count = self.token_count.saturating_sub(1);
    }

    /// Reserves tokens, which may follow [`Self::poll_wait`]. Returns whether they do. `epoch` is the
    /// node's start.
    pub fn acquire_tokens(&mut self, epoch: Instant, now: Instant, is_expiry: bool) -> bool {
        let Some(limiter) = &self.limiter else {
            self.token_count = u64::MAX;
            return false;
        };
        let may_borrow = is_expiry && self.borrowed_count < MAX_BORROWED_COUNT;
        // A connection that has used all its tokens probably has a pipeline.
        let expected_count = if may_borrow { 1 } else { 2 * self.reserved_count };
        let (count, delay) = limiter.reserve_tokens(now - epoch, expected_count);
        if may_borrow && !delay.is_zero() {
            (self.token_count, self.borrowed_count) = (count, self.borrowed_count + 1);
            return false;
        }
        (self.reserved_count, self.borrowed_count) = (count, 0);
        if delay.is_zero() {
            self.token_count = count;
        } else {
            self.wait =
                Some(TokenWait { start_time: now, timer: Box::pin(sleep_until(now + delay)) });
        }
        self.is_waiting()
    }

    /// Call it after each batch of commands. Returns the start of a wait that has just ended.
    #[inline]
    pub fn poll_wait(&mut self, context: &mut Context<'_>) -> Option<Instant> {
        let limiter = self.limiter.as_ref()?;
        if let Some(wait) = &mut self.wait {
            let start_time =
                wait.timer.as_mut().poll(context).is_ready().then_some(wait.start_time)?;
            (self.token_count, self.wait) = (self.reserved_count, None);
            return Some(start_time);
        }
        // An unused reservation belongs to a command that waits for something else.
        if self.token_count == 0 || self.token_count < self.reserved_count {
            limiter.return_tokens(std::mem::take(&mut self.token_count));
            self.reserved_count = 0;
        }
        None
    }
}

impl Drop for RateCredit {
    fn drop(&mut self) {
        if let Some(limiter) = &self.limiter {
            let reserved_count = if self.wait.is_some() { self.reserved_count } else { 0 };
            limiter.return_tokens(self.token_count + reserved_count);
        }
    }
}
