//! `max_commands_per_second`: a token bucket that all connections of one user on a node share.
//!
//! A command waits for its token only briefly, because its client may time out without a close. It then
//! starts as a *debt*, and its reply waits instead. See `journal/bugs/rate-limit-delays-replies.md`.

use std::num::NonZeroU32;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Context;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::{Instant, Sleep, sleep_until};

/// The bucket holds the commands of this long.
const BURST_DURATION: Duration = Duration::from_secs(1);
/// A connection takes the tokens of this long at once, so that threads rarely touch the shared bucket.
const GRANT_DURATION_NS: u64 = 10_000_000;
const MAX_GRANT_COUNT: u64 = 128;
/// Behind a longer queue, each connection reserves one token, so that all of them get replies often.
const MAX_GRANT_DELAY: Duration = Duration::from_millis(500);
/// This many consecutive expiry commands start without a wait, which could separate them from their write.
const MAX_EXPIRY_COUNT: u32 = 3;
/// A user's debt is at most the tokens of this many seconds, or [`MIN_DEBT_LIMIT`] if that is more.
const MAX_DEBT_SECONDS: u64 = 10;
/// The number of unanswered commands beyond which a pipeline also waits without a rate limit.
const MIN_DEBT_LIMIT: u64 = 32 * 1024;
/// A connection's debt stops growing once replies of this size have left before their tokens.
const MAX_UNPACED_BYTES: usize = 32 << 20;

/// The commands of a user that have started without a token.
#[derive(Debug, Default)]
struct Debt {
    /// Those of open connections.
    command_count: u64,
    /// That of closed connections falls at the user's rate, until this time.
    abandoned_end_time: Option<Instant>,
}

#[derive(Debug)]
pub(crate) struct RateLimiter {
    pub commands_per_second: NonZeroU32,
    token_interval_ns: u64,
    grant_count: u64,
    /// When the bucket is full again, counted from the node's start.
    full_time_ns: AtomicU64,
    debt: Mutex<Debt>,
}

impl RateLimiter {
    pub fn new(commands_per_second: NonZeroU32) -> Self {
        let token_interval_ns = 1_000_000_000u64.div_ceil(commands_per_second.get().into());
        let grant_count = (GRANT_DURATION_NS / token_interval_ns).clamp(1, MAX_GRANT_COUNT);
        let (full_time_ns, debt) = Default::default();
        Self { commands_per_second, token_interval_ns, grant_count, full_time_ns, debt }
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

    /// Adds one command to the debt, unless that has reached its limit and `is_forced` is false.
    fn try_add_debt(&self, now: Instant, is_forced: bool) -> bool {
        let limit =
            MIN_DEBT_LIMIT.max(MAX_DEBT_SECONDS * u64::from(self.commands_per_second.get()));
        let mut debt = self.debt.lock();
        let abandoned_ns = debt.abandoned_end_time.map_or(0, |time| (time - now).as_nanos() as u64);
        let is_added =
            is_forced || debt.command_count + abandoned_ns / self.token_interval_ns < limit;
        debt.command_count += u64::from(is_added);
        is_added
    }

    fn abandon_debt(&self, count: u64, now: Instant) {
        let mut debt = self.debt.lock();
        let start_time = debt.abandoned_end_time.map_or(now, |time| time.max(now));
        debt.command_count -= count;
        debt.abandoned_end_time =
            Some(start_time + Duration::from_nanos(count * self.token_interval_ns));
    }
}

/// A command that has no token.
pub(crate) struct TokenRequest {
    pub now: Instant,
    /// From this time on, the command starts as a debt.
    pub debt_time: Instant,
    /// It is refused if its token is further away.
    pub max_delay: Duration,
    pub is_write: bool,
    pub is_expiry: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum TokenResult {
    Granted,
    /// Offer the command again after [`RateCredit::poll_wait`].
    Delayed,
    Refused,
}

struct TokenWait {
    due_time: Instant,
    /// It expires earlier if a command may start as a debt by then.
    timer: Pin<Box<Sleep>>,
}

/// The tokens of one connection. An idle one has none.
#[derive(Default)]
pub(crate) struct RateCredit {
    /// With the node's start time.
    limiter: Option<(Arc<RateLimiter>, Instant)>,
    token_count: u64,
    /// The size of the latest reservation, while the connection has further commands.
    reserved_count: u64,
    /// This connection's part of the debt. While it is not 0, `wait` is present.
    debt_count: u64,
    /// The size of the replies that have left before their tokens, since `debt_count` was 0.
    unpaced_bytes: usize,
    /// The `debt_count` at which those reached [`MAX_UNPACED_BYTES`]. Each token then starts one command.
    max_debt_count: Option<u64>,
    /// The number of expiry commands that may start without a wait. They must follow an admitted command.
    forced_expiry_count: u32,
    wait: Option<TokenWait>,
    /// Since when the next command waits.
    delay_start_time: Option<Instant>,
    /// The part of the debt that has been paid since [`Self::take_paid_count`].
    paid_count: u64,
    /// The client is connected, and a write may follow or the connection has a debt.
    pub allows_debt: bool,
}

impl RateCredit {
    pub fn set_limiter(&mut self, limiter: Option<Arc<RateLimiter>>, node_start_time: Instant) {
        // A reload of the user can come between a write and its expiry command.
        let forced_expiry_count = self.forced_expiry_count;
        *self = Self::default();
        self.forced_expiry_count = forced_expiry_count;
        self.limiter = limiter.map(|limiter| (limiter, node_start_time));
    }

    #[inline]
    pub fn is_limited(&self) -> bool {
        self.limiter.is_some()
    }

    #[inline]
    pub fn has_token(&self) -> bool {
        self.token_count > 0
    }

    /// Returns whether the next command waits for a token.
    #[inline]
    pub fn is_waiting(&self) -> bool {
        self.delay_start_time.is_some()
    }

    /// Returns the number of latest commands whose replies must wait.
    #[inline]
    pub fn get_debt_count(&self) -> u64 {
        self.debt_count
    }

    pub fn take_paid_count(&mut self) -> u64 {
        std::mem::take(&mut self.paid_count)
    }

    /// Records that replies of `byte_count` bytes have left before their tokens.
    pub fn record_unpaced_bytes(&mut self, byte_count: usize) {
        self.unpaced_bytes += byte_count;
        if self.unpaced_bytes >= MAX_UNPACED_BYTES {
            self.max_debt_count.get_or_insert(self.debt_count);
        }
    }

    /// The command that changes the user finds no token.
    #[inline]
    pub fn consume_token(&mut self) {
        self.token_count = self.token_count.saturating_sub(1);
    }

    pub fn acquire_tokens(&mut self, request: TokenRequest) -> TokenResult {
        let TokenRequest { now, debt_time, max_delay, is_write, is_expiry } = request;
        let Some((limiter, node_start_time)) = &self.limiter else {
            self.token_count = u64::MAX;
            return TokenResult::Granted;
        };
        let is_forced = is_expiry && self.forced_expiry_count > 0;
        if self.wait.is_none() {
            // A connection that has used all its tokens probably has a pipeline.
            let (count, delay) =
                limiter.reserve_tokens(now - *node_start_time, 2 * self.reserved_count);
            if delay > max_delay && !is_forced {
                limiter.return_tokens(count);
                if is_write {
                    self.forced_expiry_count = 0;
                }
                return TokenResult::Refused;
            }
            self.reserved_count = count;
            if delay.is_zero() {
                (self.token_count, self.forced_expiry_count) = (count, MAX_EXPIRY_COUNT);
                return TokenResult::Granted;
            }
            self.wait = Some(TokenWait::new(now + delay));
        }
        let is_due = self.allows_debt
            && (self.debt_count > 0 || now >= debt_time)
            && self.max_debt_count.is_none_or(|count| self.debt_count < count)
            && !is_bug_planted("rate_wait_has_no_limit");
        if (is_due || is_forced) && limiter.try_add_debt(now, is_forced) {
            self.forced_expiry_count = if is_expiry {
                self.forced_expiry_count.saturating_sub(1)
            } else {
                MAX_EXPIRY_COUNT
            };
            (self.token_count, self.delay_start_time) = (1, None);
            self.debt_count += 1;
            return TokenResult::Granted;
        }
        if let Some(wait) = &mut self.wait
            && (now < debt_time && debt_time < wait.timer.deadline())
        {
            wait.timer.as_mut().reset(debt_time);
        }
        self.delay_start_time.get_or_insert(now);
        TokenResult::Delayed
    }

    /// Call it after each batch of commands. Returns whether a wait has ended, and since when the next
    /// command has waited, if it has.
    #[inline]
    pub fn poll_wait(&mut self, context: &mut Context<'_>) -> Option<Option<Instant>> {
        let (limiter, node_start_time) = self.limiter.as_ref()?;
        let Some(wait) = &mut self.wait else {
            // An unused reservation belongs to a command that waits for something else.
            if self.token_count == 0 || self.token_count < self.reserved_count {
                limiter.return_tokens(std::mem::take(&mut self.token_count));
                self.reserved_count = 0;
            }
            return None;
        };
        let now = Instant::now();
        if now < wait.due_time {
            if wait.timer.as_mut().poll(context).is_pending() {
                return None;
            }
            wait.timer.as_mut().reset(wait.due_time);
            return Some(self.delay_start_time.take());
        }
        let paid_count = self.debt_count.min(self.reserved_count);
        if paid_count > 0 {
            limiter.debt.lock().command_count -= paid_count;
            self.debt_count -= paid_count;
            self.paid_count += paid_count;
        }
        if self.debt_count == 0 {
            (self.unpaced_bytes, self.max_debt_count) = (0, None);
        }
        if paid_count < self.reserved_count {
            self.token_count += self.reserved_count - paid_count;
            self.forced_expiry_count = MAX_EXPIRY_COUNT;
        }
        self.wait = (self.debt_count > 0).then(|| {
            let (count, delay) = limiter.reserve_tokens(now - *node_start_time, self.debt_count);
            self.reserved_count = count;
            TokenWait::new(now + delay)
        });
        Some(self.delay_start_time.take())
    }
}

impl TokenWait {
    fn new(due_time: Instant) -> Self {
        Self { due_time, timer: Box::pin(sleep_until(due_time)) }
    }
}

impl Drop for RateCredit {
    fn drop(&mut self) {
        let Some((limiter, _)) = &self.limiter else { return };
        if self.debt_count > 0 {
            limiter.abandon_debt(self.debt_count, Instant::now());
        } else {
            let reserved_count = if self.wait.is_some() { self.reserved_count } else { 0 };
            limiter.return_tokens(self.token_count + reserved_count);
        }
    }
}
