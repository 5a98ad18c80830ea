//! Decides when a request may be sent. Every request holds a [`Permit`] while it is in flight.

mod breaker;
mod budget;
mod congestion;
mod in_flight;
mod latency;
mod merge_limit;
mod queue;
mod rate_limit;
mod state;
mod throttling;
mod transfer_limit;

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::{Env, TaskClass};
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use self::state::TrafficState;
use crate::backend::Method;
use crate::config::{Priority, StoreConfig};
use crate::statistics::StoreStatistics;

#[derive(Clone)]
pub(crate) struct RequestInfo {
    pub method: Method,
    pub priority: Priority,
    /// The directory of the key.
    pub prefix: String,
    /// The size of the request's or the reply's body; 0 if it is unknown.
    pub byte_count: u64,
    /// The upload of a large log segment. These share the upload window; manifests never wait for it.
    pub is_bulk_commit: bool,
    /// A bulk commit that runs beside the upload window, one at a time.
    pub exceeds_window: bool,
    pub is_retry: bool,
}

impl RequestInfo {
    /// Whether rate limits and the congestion window apply. Of the commit requests they apply only to range reads:
    /// a takeover replays hundreds of log segments, and unpaced retries of those would keep every takeover failing.
    fn is_paced(&self) -> bool {
        self.priority != Priority::Commit || self.is_replay()
    }

    fn is_replay(&self) -> bool {
        self.priority == Priority::Commit && self.method.is_read() && self.byte_count > 0
    }

    /// Whether it uploads a large log, or an object of a flush or a compaction.
    pub fn is_bulk_upload(&self) -> bool {
        self.is_bulk_commit || self.is_background_upload()
    }

    fn is_background_upload(&self) -> bool {
        self.priority >= Priority::Warmup && self.method == Method::Put
    }

    fn is_background_download(&self) -> bool {
        self.priority >= Priority::Warmup && self.method.is_read() && self.byte_count > 0
    }
}

/// What a finished request says about the store's health.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Outcome {
    /// Includes 404, 409 and 412.
    Answered,
    Throttled,
    Denied,
    Failed,
    TimedOut,
}

/// Why a request was not sent.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("too many requests are waiting")]
    Overloaded,
    #[error("recent requests failed, so the circuit breaker is open")]
    BreakerOpen,
}

/// A position in the queue. Dropping it leaves the queue.
pub(crate) type Ticket = oneshot::Receiver<Permit>;

pub(crate) struct Permit {
    traffic: Arc<Traffic>,
    request: RequestInfo,
}

impl Permit {
    /// Accounts for a request that grew by merging while it waited.
    pub fn grow_to(&mut self, byte_count: u64) {
        let mut state = self.traffic.state.lock();
        state.in_flight.get_usage_mut(&self.request).byte_count +=
            byte_count - self.request.byte_count;
        self.request.byte_count = byte_count;
    }

    pub fn record_outcome(&self, sent_at: Instant, outcome: Outcome) {
        self.traffic.state.lock().record_outcome(&self.request, sent_at, outcome, Instant::now());
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.traffic.state.lock().in_flight.remove_request(&self.request);
        self.traffic.dispatch_queue();
    }
}

pub(crate) struct Traffic {
    env: Env,
    /// Never held while a `Permit` is dropped or a task is spawned.
    state: Mutex<TrafficState>,
}

impl Traffic {
    pub fn new(env: Env, config: &StoreConfig) -> Arc<Self> {
        Arc::new(Self { env, state: Mutex::new(TrafficState::new(config)) })
    }

    /// Queues `request`, or sheds it at once.
    pub fn enqueue_request(
        self: &Arc<Self>,
        request: RequestInfo,
        deadline: Instant,
    ) -> Result<Ticket, Refusal> {
        let ticket = self.state.lock().enqueue_request(
            request,
            deadline,
            Instant::now(),
            self.env.get_unix_ms(),
        )?;
        self.dispatch_queue();
        Ok(ticket)
    }

    /// Hands permits to the eligible waiters, and sets a timer for those that wait for a rate limit.
    fn dispatch_queue(self: &Arc<Self>) {
        let ready_time = loop {
            let admission = self.state.lock().admit_waiter(Instant::now());
            match admission {
                Ok(waiter) => drop(waiter.sender.send(self.create_permit(waiter.request))),
                Err(Some(ready_time)) => break ready_time,
                Err(None) => return,
            }
        };
        {
            let timer_time = &mut self.state.lock().timer_time;
            if timer_time.is_some_and(|time| time <= ready_time) {
                return;
            }
            *timer_time = Some(ready_time);
        }
        let traffic = self.clone();
        self.env.spawn_detached(TaskClass::Control, async move {
            sleep_until(ready_time).await;
            traffic.state.lock().timer_time.take_if(|time| *time == ready_time);
            traffic.dispatch_queue();
        });
    }

    fn create_permit(self: &Arc<Self>, request: RequestInfo) -> Permit {
        Permit { traffic: self.clone(), request }
    }

    /// Returns a permit for a hedge of `request`. A hedge never waits.
    pub fn try_admit_hedge(
        self: &Arc<Self>,
        request: &RequestInfo,
        is_budgeted: bool,
    ) -> Option<Permit> {
        let now = Instant::now();
        let mut state = self.state.lock();
        if !state.has_spare_capacity(request)
            || !state.try_take_hedge(request.method, is_budgeted, now)
        {
            return None;
        }
        state.record_admission(request, now);
        drop(state);
        Some(self.create_permit(request.clone()))
    }

    pub fn try_take_hedge(&self, method: Method) -> bool {
        self.state.lock().try_take_hedge(method, true, Instant::now())
    }

    pub fn try_take_overdue_hedge(&self) -> bool {
        self.state.lock().try_take_overdue_hedge(Instant::now())
    }

    pub fn try_take_retry(&self, priority: Priority) -> bool {
        self.state.lock().try_take_retry(priority, Instant::now())
    }

    pub fn record_call(&self, request: &RequestInfo) {
        self.state.lock().record_call(request);
    }

    pub fn get_hedge_delay(&self, method: Method, byte_count: u64) -> Duration {
        self.state.lock().get_hedge_delay(method, byte_count)
    }

    /// Returns the length of the longest fetch that merging may create now.
    pub fn get_max_merged_bytes(&self) -> u64 {
        self.state.lock().get_max_merged_bytes(Instant::now())
    }

    pub fn get_min_commit_interval(&self) -> Duration {
        self.state.lock().commit_backoff.get_interval(Instant::now())
    }

    /// Returns when a bulk upload was last answered.
    pub fn get_bulk_upload_time(&self) -> Option<Instant> {
        self.state.lock().in_flight.upload_limit.answered_at
    }

    pub fn is_overloaded(&self) -> bool {
        self.state.lock().is_overloaded(Instant::now())
    }

    pub fn is_throttled(&self) -> bool {
        self.state.lock().is_throttled(Instant::now())
    }

    pub fn update_unanswered_since<T>(
        &self,
        method: Method,
        update: impl FnOnce(&mut Option<Instant>) -> T,
    ) -> T {
        update(self.state.lock().get_unanswered_since_mut(method))
    }

    pub fn update_statistics(&self, update: impl FnOnce(&mut StoreStatistics)) {
        update(&mut self.state.lock().statistics);
    }

    pub fn get_statistics(&self) -> StoreStatistics {
        self.state.lock().get_statistics(Instant::now())
    }
}
