//! Runs the uploads that a [`Sequencer`] plans, and returns its swaps to the caller.

use std::collections::VecDeque;
use std::sync::Arc;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Task, TaskClass};
use tierkv_store::Store;
use tokio::time::{Instant, sleep_until};

use super::sequencer::{Action, Demand, LogPlan, Sequencer};
use crate::engine::Engine;
use crate::namespace::Namespace;

/// While the write queue exceeds this, only short logs are embedded. After an outage, hundreds of
/// namespaces would each upload a large manifest, and download it again after a timeout.
const BACKLOG_BYTES: usize = 16 << 20;
const MAX_BACKLOG_EMBEDDED_BYTES: usize = 16 << 10;

/// Batches that are stored as one object.
pub(crate) trait Log: Send + 'static {
    fn encode(&mut self) -> impl Future<Output = ()> + Send;
    fn get_encoded_length(&self) -> usize;
    /// Uploads the encoded log until its stored bytes are proven, under a new name after each
    /// damaged upload.
    fn upload(&mut self, store: &Store) -> impl Future<Output = ()> + Send;
    /// Returns the namespaces whose batch in this log has a relative TTL.
    fn list_expiring_namespaces(&self) -> Vec<Arc<Namespace>>;

    /// Returns the handle for the upload and for a swap with a copy, because a successor adopts either (X4).
    /// If a relative TTL was counted from an outdated time, the handle stores nothing, and that namespace
    /// is fenced. Fencing cancels the caller.
    fn prepare_store(&self, store: Store) -> impl Future<Output = Store> + Send + 'static {
        let namespaces = self.list_expiring_namespaces();
        async move {
            let offsets = namespaces.iter().filter_map(|each| each.writer.get_expiry_offset_ms());
            let Some(offset_ms) =
                offsets.min().filter(|_| !is_bug_planted("upload_outdated_expiry"))
            else {
                return store;
            };
            let limit = namespaces[0].engine.time_source.get_store_clock_limit(offset_ms);
            let verification = async move {
                namespaces[0].engine.store.wait_for_new_date().await;
                namespaces.iter().for_each(|namespace| namespace.fence_if_time_was_outdated());
                if namespaces.iter().any(|namespace| namespace.is_fenced()) {
                    std::future::pending().await
                }
            };
            store.with_clock_limit(limit, verification.boxed()).await
        }
    }
}

/// The namespaces of one [`Sequencer`].
pub(crate) trait LogSource {
    type Log: Log;

    fn get_engine(&self) -> &Engine;
    /// Updates the members of `sequencer`. Returns `None` once nothing more will be published.
    fn collect_demand(&mut self, sequencer: &mut Sequencer, now: Instant) -> Option<Demand>;
    /// Marks `batches` as sent. Returns `None` if the calling task is being cancelled.
    fn take_log(&mut self, batches: &[(NamespaceId, u64)]) -> Option<Self::Log>;
    /// Waits until the demand may have changed. The future is safe to cancel.
    fn wait_for_change(&self) -> impl Future<Output = ()> + Send;
}

/// The logs that the next swap must name.
pub(crate) struct SwapInput<L> {
    pub logs: Vec<L>,
    /// There is one log, which is encoded. The caller uploads it through [`Log::prepare_store`],
    /// beside a swap that embeds it.
    pub is_embedded: bool,
}

pub(crate) struct Driver<S: LogSource> {
    pub source: S,
    pub sequencer: Sequencer,
    uploads: FuturesOrdered<Task<S::Log>>,
    /// The logs before `uploads` that no swap has taken.
    proven_logs: VecDeque<S::Log>,
}

impl<S: LogSource> Driver<S> {
    pub fn new(source: S) -> Self {
        let sequencer = Sequencer::new(&source.get_engine().config, Instant::now());
        Self { source, sequencer, uploads: FuturesOrdered::new(), proven_logs: VecDeque::new() }
    }

    /// Cancels the running uploads.
    pub fn into_source(self) -> S {
        self.source
    }

    /// Uploads logs until a swap is due, or returns `None` once the source has ended. The caller
    /// passes the swap to [`Self::upload_during`], and then calls [`Sequencer::record_swap`].
    pub async fn wait_for_swap(&mut self) -> Option<SwapInput<S::Log>> {
        let min_interval = self.source.get_engine().store.get_min_commit_interval();
        self.sequencer.set_min_commit_interval(min_interval);
        let interval_setting = self.source.get_engine().config.commit_interval.clone();
        loop {
            while let Some(Some(log)) = self.uploads.next().now_or_never() {
                self.record_upload(log);
            }
            let (now, interval) = (Instant::now(), interval_setting.get());
            self.sequencer.set_commit_interval(interval, now);
            let demand = self.source.collect_demand(&mut self.sequencer, now)?;
            match self.sequencer.plan_action(&demand, now) {
                Action::Upload(plan) => {
                    if self.sequencer.get_sent_count() > 1 {
                        record_probe("engine.full_batch_sent_early");
                    }
                    let mut log = self.take_log(plan).await;
                    self.start_upload(async move {
                        log.encode().await;
                        log
                    });
                }
                Action::SwapWithCopy(plan) => {
                    let mut log = self.take_log(plan).await;
                    log.encode().await;
                    let is_backlogged = log.get_encoded_length() > MAX_BACKLOG_EMBEDDED_BYTES
                        && self.source.get_engine().get_backlog_bytes() > BACKLOG_BYTES;
                    let log_bytes =
                        if is_backlogged { usize::MAX } else { log.get_encoded_length() };
                    if self.sequencer.confirm_embedding(log_bytes) {
                        return Some(SwapInput { logs: vec![log], is_embedded: true });
                    }
                    self.start_upload(std::future::ready(log));
                }
                Action::Swap { log_count } => {
                    let logs = self.proven_logs.drain(..log_count).collect();
                    return Some(SwapInput { logs, is_embedded: false });
                }
                Action::Wait(deadline) => tokio::select! {
                    biased;
                    Some(log) = self.uploads.next() => self.record_upload(log),
                    () = self.source.wait_for_change() => {}
                    () = sleep_until(deadline.unwrap_or(now)), if deadline.is_some() => {}
                    _ = interval_setting.wait_until(|new| new < interval), if deadline.is_some() => {}
                },
            }
        }
    }

    /// Keeps uploading full logs until `swap` ends.
    pub async fn upload_during<T>(&mut self, swap: impl Future<Output = T>) -> T {
        let upload_logs = async {
            assert!(self.wait_for_swap().await.is_none(), "two swaps would run at once");
            std::future::pending().await
        };
        tokio::select! {
            biased;
            output = swap => output,
            output = upload_logs => output,
        }
    }

    async fn take_log(&mut self, plan: LogPlan) -> S::Log {
        self.source
            .get_engine()
            .counters
            .write_delay_ms_total
            .inc_by(plan.added_delay.as_millis() as u64);
        match self.source.take_log(&plan.batches) {
            Some(log) => log,
            None => std::future::pending().await,
        }
    }

    fn start_upload(&mut self, encoded_log: impl Future<Output = S::Log> + Send + 'static) {
        let store = self.source.get_engine().store.clone();
        let upload = async move {
            let mut log = encoded_log.await;
            let store = log.prepare_store(store).await;
            log.upload(&store).await;
            log
        };
        self.uploads.push_back(self.source.get_engine().env.spawn(TaskClass::Control, upload));
    }

    fn record_upload(&mut self, log: S::Log) {
        self.sequencer.record_upload();
        self.proven_logs.push_back(log);
    }
}
