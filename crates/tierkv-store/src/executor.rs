//! Runs one call: admission, request timeout, hedges, retries and the deadline.
//!
//! Each request is a task that runs to its reply or its timeout, even if the call has ended.
//! Cancelling an HTTP/1.1 request would close its connection and bias the latency estimate.

use std::sync::Arc;
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, TaskClass};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::backend::{Backend, BackendError, Method};
use crate::config::{HedgePolicy, Priority, StoreConfig};
use crate::error::StoreError;
use crate::large_transfers::{TimeoutFactor, is_large_transfer};
use crate::traffic::{Outcome, Permit, Refusal, RequestInfo, Ticket, Traffic};

/// The times of adaptive hedges, as multiples of the hedge delay. The late ones cover hung requests.
const HEDGE_MULTIPLES: [u32; 4] = [1, 3, 6, 20];
/// A load omits this many of them.
const EARLY_HEDGE_COUNT: usize = 2;
/// A read that has waited this long for a permit has too little time left to be useful.
const MAX_READ_QUEUE_TIME: Duration = Duration::from_secs(1);
/// A call outlasts its one large request by this much, so that it sees that request's result.
const LARGE_CALL_MARGIN: Duration = Duration::from_secs(1);
const MIN_BULK_COMMIT_BYTES: u64 = 256 << 10;
/// A shared log that has waited this long for the upload window may exceed it.
const MAX_SHARED_LOG_QUEUE_TIME: Duration = Duration::from_millis(250);

#[derive(Clone)]
pub(crate) struct Call<'a> {
    pub method: Method,
    pub key: &'a str,
    pub priority: Priority,
    pub deadline: Instant,
    pub byte_count: u64,
    /// False for exactly one request.
    pub is_repeatable: bool,
    /// Replaces the adaptive, budgeted hedges.
    pub hedge_policy: Option<HedgePolicy>,
    /// See [`crate::Store::for_shared_logs`].
    pub is_shared_log: bool,
    /// An earlier request of this call has failed.
    pub is_retry: bool,
}

impl Call<'_> {
    fn is_large_transfer(&self) -> bool {
        is_large_transfer(self.method, self.priority, self.byte_count)
    }

    pub fn is_bulk_upload(&self) -> bool {
        self.method == Method::Put && self.describe_request().is_bulk_upload()
    }

    fn describe_request(&self) -> RequestInfo {
        let prefix = self.key.rsplit_once('/').map_or("", |(directory, _)| directory).to_owned();
        RequestInfo {
            method: self.method,
            priority: self.priority,
            prefix,
            byte_count: self.byte_count,
            is_bulk_commit: self.priority == Priority::Commit
                && self.method == Method::Put
                && self.is_repeatable
                && self.byte_count >= MIN_BULK_COMMIT_BYTES,
            exceeds_window: false,
            is_retry: self.is_retry,
        }
    }
}

pub(crate) struct Executor {
    pub env: Env,
    pub backend: Arc<dyn Backend>,
    pub config: StoreConfig,
    pub traffic: Arc<Traffic>,
    timeout_factor: Arc<TimeoutFactor>,
}

impl Executor {
    pub fn new(env: Env, backend: Arc<dyn Backend>, config: StoreConfig) -> Self {
        let timeout_factor = Arc::new(TimeoutFactor::new());
        Self { traffic: Traffic::new(env.clone(), &config), env, backend, config, timeout_factor }
    }

    /// Returns a repeatable call with the priority's default deadline.
    pub fn describe_call<'a>(&self, method: Method, key: &'a str, priority: Priority) -> Call<'a> {
        let deadline = Instant::now() + self.config.get_call_timeout(priority);
        Call {
            method,
            key,
            priority,
            deadline,
            byte_count: 0,
            is_repeatable: true,
            hedge_policy: None,
            is_shared_log: false,
            is_retry: false,
        }
    }

    /// Returns `call` with a deadline that leaves time for one request of `byte_count`, unless a client
    /// waits for it.
    pub fn extend_deadline<'a>(&self, mut call: Call<'a>, byte_count: u64) -> Call<'a> {
        if !matches!(call.priority, Priority::Read | Priority::Load) {
            let timeout = self.timeout_factor.get_timeout(
                &self.config,
                call.method,
                call.priority,
                byte_count,
            );
            call.deadline = call.deadline.max(Instant::now() + timeout + LARGE_CALL_MARGIN);
        }
        call
    }

    /// Runs `call`. `send` makes one request from the backend and the key.
    pub async fn run_call<T, F>(
        &self,
        mut call: Call<'_>,
        send: impl Fn(Arc<dyn Backend>, String) -> F,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, BackendError>> + Send + 'static,
    {
        let start_time = Instant::now();
        let permit = self.acquire_permit(&call).await?;
        if call.is_bulk_upload() {
            // A call that gave up soon after a long wait would send the same bytes again.
            call.deadline += start_time.elapsed();
        }
        self.run_admitted_call(call, permit, send).await
    }

    pub fn enqueue_call(&self, call: &Call) -> Result<Ticket, StoreError> {
        let ticket = self.traffic.enqueue_request(call.describe_request(), call.deadline);
        ticket.map_err(|refusal| StoreError::from_cause(call.key, refusal))
    }

    pub async fn wait_for_permit(
        &self,
        call: &Call<'_>,
        mut ticket: Ticket,
    ) -> Result<Permit, StoreError> {
        let mut deadline = match call.priority {
            Priority::Read => call.deadline.min(Instant::now() + MAX_READ_QUEUE_TIME),
            _ => call.deadline,
        };
        let permit = loop {
            if let Ok(permit) = timeout_at(deadline, &mut ticket).await {
                break permit.ok();
            }
            // It keeps its position while other uploads finish. Otherwise a flush on a slow link
            // would lose its uploaded segments whenever another one had waited too long.
            let progress_time =
                self.traffic.get_bulk_upload_time().filter(|_| call.is_bulk_upload());
            match progress_time.map(|time| time + self.config.get_call_timeout(call.priority)) {
                Some(time) if time > Instant::now() => deadline = time,
                _ => break None,
            }
        };
        permit.ok_or_else(|| {
            self.traffic.update_statistics(|statistics| statistics.shed_calls_total += 1);
            StoreError::from_cause(call.key, Refusal::Overloaded)
        })
    }

    async fn acquire_permit(&self, call: &Call<'_>) -> Result<Permit, StoreError> {
        let permit = self.wait_for_permit(call, self.enqueue_call(call)?);
        if !call.is_shared_log || !call.is_bulk_upload() {
            return permit.await;
        }
        tokio::select! {
            biased;
            permit = permit => permit,
            Some(permit) = Box::pin(self.acquire_excess_permit(call)) => Ok(permit),
        }
    }

    async fn acquire_excess_permit(&self, call: &Call<'_>) -> Option<Permit> {
        sleep(MAX_SHARED_LOG_QUEUE_TIME).await;
        let request = RequestInfo { exceeds_window: true, ..call.describe_request() };
        let permit = self.traffic.enqueue_request(request, call.deadline).ok()?.await.ok()?;
        record_probe("store.upload_window_exceeded");
        Some(permit)
    }

    /// Runs `call`, whose first request uses `permit`.
    pub async fn run_admitted_call<T, F>(
        &self,
        mut call: Call<'_>,
        mut permit: Permit,
        send: impl Fn(Arc<dyn Backend>, String) -> F,
    ) -> Result<T, StoreError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, BackendError>> + Send + 'static,
    {
        self.traffic.record_call(&call.describe_request());
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            // A large request that the call abandons would keep the link from the next one.
            let deadline = match call.is_large_transfer() || call.is_bulk_upload() {
                true => self.extend_deadline(call.clone(), call.byte_count).deadline,
                false => call.deadline,
            };
            let error = match timeout_at(deadline, self.run_attempt(&call, permit, &send)).await {
                Ok(Ok(reply)) => return Ok(reply),
                Ok(Err(error)) => error,
                Err(_) => {
                    return Err(StoreError::from_cause(call.key, "no reply before the deadline"));
                }
            };
            let may_retry = call.is_repeatable
                && !error.is_final()
                && attempt_count < self.config.max_attempt_count
                && self.wait_for_retry(&call, attempt_count).await;
            call.is_retry = true;
            // If the retry is not admitted, the store's error is the more useful cause.
            let next_permit = if may_retry { self.acquire_permit(&call).await.ok() } else { None };
            permit = next_permit.ok_or_else(|| StoreError::from_backend(call.key, error))?;
            self.traffic.update_statistics(|statistics| statistics.retries_total += 1);
        }
    }

    /// Backs off and takes a retry from the budget. Only background calls wait for the budget.
    async fn wait_for_retry(&self, call: &Call<'_>, attempt_count: u32) -> bool {
        let base_ms = match call.priority.is_foreground() {
            // An early retry would meet the same burst.
            true if self.traffic.is_throttled() => 20,
            true => 5,
            false => 50,
        };
        loop {
            let has_retry = self.traffic.try_take_retry(call.priority);
            let backoff =
                self.env.apply_jitter(Duration::from_millis(base_ms << attempt_count.min(7)));
            if Instant::now() + backoff >= call.deadline
                || (!has_retry && call.priority.is_foreground())
            {
                return false;
            }
            sleep(backoff).await;
            if has_retry {
                return true;
            }
            record_probe("store.retry_budget_wait");
        }
    }

    /// Sends a request and its hedges, until one is answered or all have failed.
    async fn run_attempt<T, F>(
        &self,
        call: &Call<'_>,
        permit: Permit,
        send: &impl Fn(Arc<dyn Backend>, String) -> F,
    ) -> Result<T, BackendError>
    where
        T: Send + 'static,
        F: Future<Output = Result<T, BackendError>> + Send + 'static,
    {
        let (sender, mut results) = mpsc::unbounded_channel();
        let start_request = |permit| {
            let request = send(self.backend.clone(), call.key.to_owned());
            self.spawn_request(call, permit, request, sender.clone());
        };
        start_request(permit);
        let mut pending_count = 1;
        let mut hedge_times = self.plan_hedges(call).into_iter().peekable();
        loop {
            let hedge_time = hedge_times.peek().copied();
            let wait_for_hedge = async {
                match hedge_time {
                    Some(time) if time <= Instant::now() => {}
                    Some(time) => sleep_until(time).await,
                    None => std::future::pending().await,
                }
            };
            tokio::select! {
                biased;
                Some(result) = results.recv() => {
                    pending_count -= 1;
                    if pending_count == 0 || result.as_ref().err().is_none_or(BackendError::is_final) {
                        return result;
                    }
                }
                () = wait_for_hedge => {
                    hedge_times.next();
                    let is_budgeted = call.hedge_policy.is_none();
                    // Loads can use all permits of their class for hours.
                    let priority = call.priority.min(Priority::Read);
                    let request = RequestInfo { priority, ..call.describe_request() };
                    if let Some(permit) = self.traffic.try_admit_hedge(&request, is_budgeted) {
                        record_probe("store.hedge");
                        start_request(permit);
                        pending_count += 1;
                    }
                }
            }
        }
    }

    fn plan_hedges(&self, call: &Call) -> Vec<Instant> {
        let now = Instant::now();
        if !call.is_repeatable || call.priority > Priority::Load || call.is_large_transfer() {
            return Vec::new();
        }
        if let Some(HedgePolicy { delay, max_count }) = call.hedge_policy {
            return (1..=max_count).map(|index| now + delay * index).collect();
        }
        let config =
            if call.method.is_read() { &self.config.get_hedge } else { &self.config.put_hedge };
        let delay = self.traffic.get_hedge_delay(call.method, call.byte_count);
        HEDGE_MULTIPLES
            .iter()
            .take(config.max_count)
            .skip(if call.priority == Priority::Load { EARLY_HEDGE_COUNT } else { 0 })
            .map(|multiple| now + delay * *multiple)
            .collect()
    }

    fn spawn_request<T: Send + 'static>(
        &self,
        call: &Call,
        permit: Permit,
        request: impl Future<Output = Result<T, BackendError>> + Send + 'static,
        results: mpsc::UnboundedSender<Result<T, BackendError>>,
    ) {
        let duration = self.timeout_factor.get_timeout(
            &self.config,
            call.method,
            call.priority,
            call.byte_count,
        );
        let usual_timeout = self.config.get_request_timeout(call.priority, call.byte_count)
            - self.config.get_request_timeout(call.priority, 0);
        let factor = call.is_large_transfer().then(|| self.timeout_factor.clone());
        let (traffic, priority) = (self.traffic.clone(), call.priority);
        self.traffic.update_statistics(|statistics| {
            statistics.record_request(call.method, call.byte_count)
        });
        self.env.spawn_detached(TaskClass::Control, async move {
            let sent_at = Instant::now();
            let result = timeout(duration, request).await;
            let outcome = match &result {
                Ok(Err(BackendError::Throttled)) => Outcome::Throttled,
                Ok(Err(BackendError::Denied(_))) => Outcome::Denied,
                Ok(Err(BackendError::Failed(_))) => Outcome::Failed,
                Ok(_) => Outcome::Answered,
                Err(_) => Outcome::TimedOut,
            };
            // Longer timeouts for the flushes that hang in an outage would delay the recovery.
            let is_hung_in_outage = || {
                let is_unanswered =
                    |method| traffic.update_unanswered_since(method, |since| since.is_some());
                result.is_err()
                    && priority != Priority::Commit
                    && is_unanswered(Method::Put)
                    && is_unanswered(Method::Get)
            };
            if let (Some(factor), Ok(Ok(_)) | Err(_)) = (factor, &result)
                && !is_hung_in_outage()
            {
                factor.record_duration(sent_at.elapsed(), usual_timeout);
            }
            permit.record_outcome(sent_at, outcome);
            drop(permit);
            let timed_out = |_| Err(BackendError::Failed(format!("no reply within {duration:?}")));
            let _ = results.send(result.unwrap_or_else(timed_out));
        });
    }
}
