//! The decisions of [`Traffic`](super::Traffic), free of I/O and tasks.

use std::time::Duration;

use tierkv_runtime::ReadShedder;
use tierkv_runtime::instrument::record_probe;
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::breaker::CircuitBreaker;
use super::budget::Budget;
use super::in_flight::InFlight;
use super::latency::LatencyEstimator;
use super::merge_limit::MergeLimit;
use super::queue::{LaneKey, WaitQueue, Waiter};
use super::rate_limit::RateLimiter;
use super::throttling::{CommitBackoff, ThrottleFilter};
use super::transfer_limit::FinishedTransfer;
use super::{Outcome, Permit, Refusal, RequestInfo};
use crate::backend::Method;
use crate::config::{HedgeConfig, Priority, StoreConfig};
use crate::statistics::StoreStatistics;

/// For each priority except `Load`, whose callers hold a reservation of memory.
const MAX_QUEUE_LENGTH: usize = 4096;
/// If a rate-limited read would wait longer, later fetches are shed. At twice this time, any read is.
const MAX_READ_QUEUE_DELAY: Duration = Duration::from_millis(400);
/// How long the store counts as throttling after its last SlowDown that was not sporadic.
const THROTTLE_MEMORY: Duration = Duration::from_secs(3);
/// Retries for each first attempt, which keeps them under 10% of all requests.
const RETRY_RATIO: f64 = 0.08;
/// Additional retries and hedges per second while the store is not throttling.
const MIN_RETRY_RATE: f64 = 10.0;
const MIN_HEDGE_RATE: f64 = 1.0;

/// The state that reads and writes each have, because S3 limits them separately.
struct Direction {
    rate_limiter: RateLimiter,
    throttle_filter: ThrottleFilter,
    latency: LatencyEstimator,
    hedge_budget: Budget,
    hedge_ratio: f64,
    /// When the first request after the last answer was admitted.
    unanswered_since: Option<Instant>,
}

impl Direction {
    fn new(config: &HedgeConfig, initial_median_ms: u64) -> Self {
        Self {
            rate_limiter: RateLimiter::new(),
            throttle_filter: ThrottleFilter::default(),
            latency: LatencyEstimator::new(config, Duration::from_millis(initial_median_ms)),
            hedge_budget: Budget::new(100.0 * config.budget_ratio),
            hedge_ratio: config.budget_ratio,
            unanswered_since: None,
        }
    }
}

pub(super) struct TrafficState {
    /// Indexed by `Method::is_read`.
    directions: [Direction; 2],
    breaker: CircuitBreaker,
    retry_budget: Budget,
    last_throttle: Option<Instant>,
    merge_limit: MergeLimit,
    queue: WaitQueue,
    read_shedder: ReadShedder,
    config: StoreConfig,
    pub in_flight: InFlight,
    pub commit_backoff: CommitBackoff,
    /// When a timer will next dispatch the queue.
    pub timer_time: Option<Instant>,
    pub statistics: StoreStatistics,
}

impl TrafficState {
    pub fn new(config: &StoreConfig) -> Self {
        Self {
            directions: [
                Direction::new(&config.put_hedge, 30),
                Direction::new(&config.get_hedge, 20),
            ],
            breaker: CircuitBreaker::new(),
            retry_budget: Budget::new(50.0),
            last_throttle: None,
            merge_limit: MergeLimit::new(),
            queue: WaitQueue::default(),
            read_shedder: ReadShedder::new(MAX_READ_QUEUE_DELAY),
            config: config.clone(),
            in_flight: InFlight::new(config),
            commit_backoff: CommitBackoff::default(),
            timer_time: None,
            statistics: StoreStatistics::default(),
        }
    }

    fn get_direction(&mut self, method: Method) -> &mut Direction {
        &mut self.directions[usize::from(method.is_read())]
    }

    pub fn get_unanswered_since_mut(&mut self, method: Method) -> &mut Option<Instant> {
        &mut self.get_direction(method).unanswered_since
    }

    pub fn is_throttled(&self, now: Instant) -> bool {
        self.last_throttle.is_some_and(|time| now - time < THROTTLE_MEMORY)
    }

    /// Under a cap that several nodes share, one node can go for seconds without a refusal.
    fn is_rate_limited(&self) -> bool {
        self.directions.iter().any(|direction| direction.rate_limiter.get_bucket_rate().is_some())
    }

    pub fn is_overloaded(&mut self, now: Instant) -> bool {
        let rate_limiter = &mut self.get_direction(Method::Get).rate_limiter;
        rate_limiter.advance_window(now);
        rate_limiter.get_limited_prefix_count() > 0
            || self.is_rate_limited()
            || self.is_throttled(now)
            || self.in_flight.get_window(Method::Get).is_congested(now)
    }

    pub fn get_max_merged_bytes(&self, now: Instant) -> u64 {
        self.merge_limit.get_max_bytes(self.is_throttled(now))
    }

    pub fn enqueue_request(
        &mut self,
        request: RequestInfo,
        deadline: Instant,
        now: Instant,
        unix_ms: u64,
    ) -> Result<oneshot::Receiver<Permit>, Refusal> {
        let is_read = request.method.is_read();
        let rate_limiter = &mut self.get_direction(request.method).rate_limiter;
        rate_limiter.advance_window(now);
        let bucket_rate = rate_limiter.get_bucket_rate();
        let prefix_rate = rate_limiter.get_prefix_rate(&request.prefix);
        let lane = LaneKey {
            is_read,
            is_paced: request.is_paced(),
            is_bulk_commit: request.is_bulk_commit,
            exceeds_window: request.exceeds_window,
            limited_prefix: prefix_rate.map(|_| request.prefix.clone()),
        };
        let queue_length = self.queue.get_length(request.priority);
        let mut is_overloaded =
            queue_length >= MAX_QUEUE_LENGTH && request.priority != Priority::Load;
        if matches!(request.priority, Priority::Read | Priority::Load)
            && is_read
            && self.breaker.get_ready_time(now) > now
        {
            record_probe("store.breaker_refusal");
            self.statistics.breaker_refusals_total += 1;
            return Err(Refusal::BreakerOpen);
        }
        if request.priority == Priority::Read {
            let get_delay_s =
                |length: usize, rate: Option<f64>| rate.map_or(0.0, |rate| length as f64 / rate);
            let lane_length = self.queue.get_lane_length(request.priority, &lane);
            let delay_s =
                get_delay_s(queue_length, bucket_rate).max(get_delay_s(lane_length, prefix_rate));
            if delay_s > MAX_READ_QUEUE_DELAY.as_secs_f64() {
                self.read_shedder.record_overload(now, unix_ms);
            }
            // A retry, or the second GET of a lookup, belongs to a fetch that was admitted earlier.
            let start_time = deadline
                .checked_sub(self.config.read_timeout.get())
                .map_or(now, |time| time.min(now));
            is_overloaded |= delay_s > 2.0 * MAX_READ_QUEUE_DELAY.as_secs_f64()
                || (bucket_rate.or(prefix_rate).is_some()
                    && self.read_shedder.is_refused(start_time));
        }
        if is_overloaded {
            record_probe("store.request_shed");
            self.statistics.shed_calls_total += 1;
            return Err(Refusal::Overloaded);
        }
        Ok(self.queue.push_request(lane, request))
    }

    /// Admits the next waiter, or else returns the time at which one may become eligible.
    pub fn admit_waiter(&mut self, now: Instant) -> Result<Waiter, Option<Instant>> {
        let mut earliest_time = None;
        let Self { queue, in_flight, directions, breaker, .. } = self;
        let waiter = queue.pop_eligible(|request| {
            if !in_flight.has_room(request) {
                return false;
            }
            if !request.is_paced() {
                return true;
            }
            let is_read = request.method.is_read();
            let rate_limiter = &mut directions[usize::from(is_read)].rate_limiter;
            let mut ready_time = rate_limiter.get_ready_time(request, now);
            if is_read && !request.is_replay() {
                ready_time = ready_time.max(breaker.get_ready_time(now));
            }
            ready_time = ready_time.max(in_flight.get_ready_time(request, now));
            earliest_time = Some(ready_time.min(earliest_time.unwrap_or(ready_time)));
            ready_time <= now
        });
        let waiter = waiter.ok_or(earliest_time)?;
        self.record_admission(&waiter.request, now);
        Ok(waiter)
    }

    pub fn record_admission(&mut self, request: &RequestInfo, now: Instant) {
        self.get_unanswered_since_mut(request.method).get_or_insert(now);
        self.in_flight.add_request(request, now);
        if request.is_paced() {
            self.get_direction(request.method).rate_limiter.record_send(request, now);
            if request.method.is_read() && request.priority != Priority::Commit {
                self.breaker.record_send(now);
            }
        }
    }

    /// Adds a call's share to the budgets.
    pub fn record_call(&mut self, request: &RequestInfo) {
        self.retry_budget.deposit_tokens(RETRY_RATIO);
        if request.priority <= Priority::Load {
            let direction = self.get_direction(request.method);
            direction.hedge_budget.deposit_tokens(direction.hedge_ratio);
        }
    }

    pub fn record_outcome(
        &mut self,
        request: &RequestInfo,
        sent_at: Instant,
        outcome: Outcome,
        now: Instant,
    ) {
        if request.exceeds_window {
            self.in_flight.record_excess_upload(sent_at, now);
        }
        if (request.is_bulk_commit || request.method.is_read() && request.byte_count > 0)
            && matches!(outcome, Outcome::Answered | Outcome::TimedOut)
        {
            self.in_flight.get_window(request.method).record_transfer(
                sent_at,
                request.byte_count,
                outcome == Outcome::Answered,
                now,
            );
        }
        if (request.is_bulk_upload() || request.is_background_download())
            && matches!(outcome, Outcome::Answered | Outcome::TimedOut)
        {
            let transfer = FinishedTransfer {
                sent_at,
                byte_count: request.byte_count,
                is_answered: outcome == Outcome::Answered,
                timeout: self.config.get_request_timeout(request.priority, request.byte_count),
                class_bytes: self.in_flight.get_class_bytes(request),
            };
            self.in_flight.record_transfer(request.method, &transfer, now);
        }
        if request.method == Method::Get && matches!(outcome, Outcome::Answered | Outcome::TimedOut)
        {
            self.merge_limit.record_download(now - sent_at, request.byte_count);
        }
        let was_throttled = self.is_throttled(now);
        let direction = self.get_direction(request.method);
        if matches!(outcome, Outcome::Answered | Outcome::Throttled) {
            direction.unanswered_since = None;
        }
        let is_capped =
            outcome == Outcome::Throttled && direction.throttle_filter.record_throttle();
        if request.is_paced() && matches!(outcome, Outcome::Answered | Outcome::Throttled) {
            // Under a cap no SlowDown is sporadic.
            let is_counted = is_capped || was_throttled && outcome == Outcome::Throttled;
            direction.rate_limiter.record_reply(request, sent_at, is_counted);
            direction.rate_limiter.advance_window(now);
        }
        match outcome {
            Outcome::Answered => {
                direction.throttle_filter.record_answer();
                if request.priority <= Priority::Load {
                    direction.latency.record_latency(now - sent_at, request.byte_count);
                }
                self.breaker.record_success(now);
            }
            Outcome::Throttled => {
                self.statistics.throttled_requests_total += 1;
                if is_capped {
                    self.last_throttle = Some(now);
                    if (request.method, request.priority) == (Method::Put, Priority::Commit) {
                        self.commit_backoff.record_throttle(now);
                    }
                }
                self.breaker.record_success(now);
            }
            Outcome::Denied => self.statistics.denied_requests_total += 1,
            Outcome::Failed | Outcome::TimedOut => {
                self.statistics.failed_requests_total += u64::from(outcome == Outcome::Failed);
                self.statistics.timeouts_total += u64::from(outcome == Outcome::TimedOut);
                if request.method.is_read() {
                    self.breaker.record_failure(sent_at, now);
                }
                if request.is_bulk_upload()
                    && let Some(since) = self.get_direction(request.method).unanswered_since
                {
                    self.in_flight.upload_limit.record_outage(now - since);
                }
            }
        }
    }

    /// A commit always may retry, and uses up the budget of the others.
    pub fn try_take_retry(&mut self, priority: Priority, now: Instant) -> bool {
        let min_rate = if self.is_throttled(now) { 0.5 } else { MIN_RETRY_RATE };
        let has_token = self.retry_budget.try_take_token(now, min_rate);
        if self.is_throttled(now) {
            // A second token, so that the initial budget and the commits' retries also fit in the 10%.
            self.retry_budget.deposit_tokens(-f64::from(has_token));
        }
        has_token || priority == Priority::Commit
    }

    /// Takes one hedge, unless the store is throttling, down or congested in that direction.
    pub fn try_take_hedge(&mut self, method: Method, is_budgeted: bool, now: Instant) -> bool {
        let is_congested = self.in_flight.get_window(method).is_congested(now);
        let is_allowed = !self.is_throttled(now)
            && !self.is_rate_limited()
            && !self.breaker.is_open(now)
            && !is_congested
            && (!is_budgeted
                || self.get_direction(method).hedge_budget.try_take_token(now, MIN_HEDGE_RATE));
        self.statistics.hedges_total += u64::from(is_allowed);
        self.statistics.read_hedges_total += u64::from(is_allowed && method.is_read());
        is_allowed
    }

    /// Takes a hedge for a read that has sent no request of its own. Only throttling refuses it.
    pub fn try_take_overdue_hedge(&mut self, now: Instant) -> bool {
        let is_allowed = !self.is_throttled(now) && !self.is_rate_limited();
        self.statistics.hedges_total += u64::from(is_allowed);
        self.statistics.read_hedges_total += u64::from(is_allowed);
        is_allowed
    }

    /// Returns whether a hedge of `request` would delay no first attempt.
    pub fn has_spare_capacity(&self, request: &RequestInfo) -> bool {
        self.queue.get_length(request.priority) == 0 && self.in_flight.has_room(request)
    }

    pub fn get_hedge_delay(&mut self, method: Method, byte_count: u64) -> Duration {
        self.get_direction(method).latency.get_hedge_delay(byte_count)
    }

    pub fn get_statistics(&mut self, now: Instant) -> StoreStatistics {
        let in_flight = self.in_flight.get_total();
        let rate_limiter = &mut self.get_direction(Method::Get).rate_limiter;
        rate_limiter.advance_window(now);
        StoreStatistics {
            bucket_read_rate_limit: rate_limiter.get_bucket_rate().map_or(0, |rate| rate as u64),
            limited_prefixes: rate_limiter.get_limited_prefix_count() as u64,
            in_flight_requests: in_flight.request_count as u64,
            in_flight_bytes: in_flight.byte_count,
            queued_requests: self.queue.get_total_length() as u64,
            is_breaker_open: self.breaker.is_open(now),
            is_throttled: self.is_throttled(now),
            ..self.statistics.clone()
        }
    }
}
