//! Uploads the queued batches of a namespace, also while a swap is running (W2).

use std::sync::Arc;
use std::time::Duration;

use futures::stream::FuturesOrdered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tierkv_format::segment::{LogMetadata, PositionDigest};
use tierkv_format::{LogEntry, SegmentInfo};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Placement, Reservation, Task};
use tokio::time::{Instant, sleep_until};

use crate::CommitMode;
use crate::log::LogSegment;
use crate::log_chain::{LogChain, PendingDigests};
use crate::maintenance::UploadScope;
use crate::namespace::Namespace;
use crate::write::{Batch, UnsentState};

/// Above this size, sending a batch twice takes longer than a second round trip saves.
const MAX_EMBEDDED_BYTES: usize = 1 << 20;
/// The limits of the batches that are sent but not visible.
const MAX_SENT_BYTES: usize = 32 << 20;
const MAX_SENT_BATCH_COUNT: usize = 16;
/// No further upload starts while an earlier batch has been waiting this long for its commit. In an
/// outage, it would only take memory and make more writes indeterminate (W5).
const STALL_DELAY: Duration = Duration::from_millis(500);
/// The commit rates, in bytes per second, at the lowest and the highest compaction debt.
const THROTTLED_RATES: (f64, f64) = (256e6, 4e6);

/// A batch whose upload has begun.
pub(crate) struct SentBatch {
    pub number: u64,
    pub is_clearing: bool,
    /// `None` if the batch has no record.
    pub segment: Option<LogSegment>,
    digest: PositionDigest,
    /// Protects the segment until a published manifest names it (G1).
    pub uploads: Arc<UploadScope>,
    _reservation: Reservation,
}

impl SentBatch {
    fn encode(
        namespace: &Arc<Namespace>,
        batch: Arc<Batch>,
        required_batch: u64,
        pending_digests: &Mutex<PendingDigests>,
    ) -> Self {
        let (engine, uploads) = (&namespace.engine, namespace.create_upload_scope());
        let records = batch.sort_records();
        let digest = PositionDigest::new(records.iter().map(|record| record.get_position()));
        let segment = (!records.is_empty()).then(|| {
            let clock_ms = namespace.get_time_ms();
            let mut metadata = LogMetadata { required_batch, clock_ms, ..LogMetadata::default() };
            let published = namespace.get_published();
            let mut pending_digests = pending_digests.lock();
            pending_digests.remove_flushed(&published);
            pending_digests.add_digest(batch.number, digest.clone(), &mut metadata);
            drop(pending_digests);
            LogSegment::encode(
                uploads.allocate_log(batch.number),
                records.into_iter(),
                metadata.into(),
            )
        });
        let byte_count = segment.as_ref().map_or(0, |segment| segment.info.length);
        engine.counters.batches.add(segment.is_some().into());
        engine.counters.log_bytes.add(byte_count);
        // The encoded segment is a second copy of the records.
        let _reservation = engine.queue_memory.force_reserve(byte_count as usize);
        Self {
            number: batch.number,
            is_clearing: batch.is_clearing,
            segment,
            digest,
            uploads,
            _reservation,
        }
    }

    /// Uploads the segment, if there is one, and returns the description of the proven object (W1).
    pub async fn upload(&self, namespace: &Namespace) -> Option<SegmentInfo> {
        let allocate_id = || self.uploads.allocate_log(self.number);
        let segment = self.segment.clone()?;
        Some(segment.upload(&namespace.engine, namespace.id, allocate_id).await)
    }

    /// Removes from `logs` the digests that this batch's segment holds.
    pub fn remove_stored_digests(&self, logs: &mut [LogEntry]) {
        let Some(LogSegment { metadata, .. }) = &self.segment else { return };
        for log in logs.iter_mut().filter(|log| metadata.earlier_digests.contains_key(&log.batch)) {
            log.digest = None;
        }
    }

    pub fn create_log_entry(&self, segment: SegmentInfo) -> LogEntry {
        LogEntry {
            batch: self.number,
            segment,
            embedded_copy: None,
            digest: Some(self.digest.clone()),
        }
    }
}

/// A batch whose segment is proven, with its manifest entry.
pub(crate) type UploadedBatch = (SentBatch, Option<LogEntry>);

pub(crate) struct LogUploader {
    namespace: Arc<Namespace>,
    chain: LogChain,
    /// Shared with the tasks that encode batches.
    pending_digests: Arc<Mutex<PendingDigests>>,
    /// In batch order.
    running: FuturesOrdered<Task<UploadedBatch>>,
    /// The batches before `running` that no swap has taken.
    uploaded: Vec<UploadedBatch>,
    /// The newest batch that was sent before it was full.
    partial_batch: u64,
    /// When a batch last became visible, or was sent with none before it.
    progress_time: Instant,
    /// The earliest time for another batch while compaction is behind.
    earliest_batch: Instant,
}

impl LogUploader {
    pub fn new(namespace: Arc<Namespace>) -> Self {
        let (now, published) = (Instant::now(), namespace.get_published());
        Self {
            namespace,
            chain: LogChain::new(published.last_batch),
            pending_digests: Arc::new(PendingDigests::new(&published).into()),
            running: FuturesOrdered::new(),
            uploaded: Vec::new(),
            partial_batch: 0,
            progress_time: now,
            earliest_batch: now,
        }
    }

    /// Returns the state of the next batch, or `Empty` if it must wait for more than the throttle.
    fn get_sendable_state(&self) -> UnsentState {
        let (state, (sent_count, sent_bytes), next_batch) = {
            let queue = &self.namespace.writer.lock().queue;
            (queue.get_unsent_state(), queue.measure_sent_batches(), queue.get_first_unsent_batch())
        };
        // With one partial batch at a time, a slow store gets fewer and larger commits.
        let is_partial_batch_sent = self.partial_batch + sent_count as u64 >= next_batch;
        let must_wait = sent_count >= MAX_SENT_BATCH_COUNT
            || sent_bytes >= MAX_SENT_BYTES
            || (sent_count > 0 && self.progress_time.elapsed() >= STALL_DELAY)
            || (state == UnsentState::Partial && is_partial_batch_sent)
            || self.namespace.is_memtable_full();
        if must_wait { UnsentState::Empty } else { state }
    }

    /// Returns when the throttle allows the next batch, if it has `state` and nothing else holds it.
    pub fn get_send_time(&self, state: UnsentState) -> Option<Instant> {
        (self.get_sendable_state() == state).then_some(self.earliest_batch)
    }

    /// Takes the next batch if it has `state`, with its [`LogMetadata::required_batch`]. The higher
    /// the compaction debt, the later the next.
    fn take_batch(&mut self, state: UnsentState) -> Option<(Arc<Batch>, u64)> {
        let now = Instant::now();
        self.get_send_time(state).filter(|time| *time <= now)?;
        let debt = self.namespace.get_tree().ok()?.get_debt().min(1.0);
        let mut writer = self.namespace.writer.lock();
        if writer.queue.measure_sent_batches().0 == 0 {
            self.progress_time = now;
        }
        let batch = writer.queue.take_batch()?;
        drop(writer);
        if debt > 0.0 {
            let (highest_rate, lowest_rate) = THROTTLED_RATES;
            let rate = highest_rate * (lowest_rate / highest_rate).powf(debt);
            let delay = Duration::from_secs_f64(batch.get_memory_bytes() as f64 / rate);
            let engine = &self.namespace.engine;
            let added_delay = match state {
                UnsentState::Full => delay,
                _ => delay.saturating_sub(engine.config.commit_interval),
            };
            engine.counters.write_delay_ms.add(added_delay.as_millis() as u64);
            self.earliest_batch = now + delay;
        }
        let required_batch =
            self.chain.add_batch(batch.number, batch.get_key_count() > 0, batch.is_clearing);
        Some((batch, required_batch))
    }

    fn start_upload(&mut self, batch: Arc<Batch>, required_batch: u64) {
        let (namespace, pending_digests) = (self.namespace.clone(), self.pending_digests.clone());
        self.running.push_back(self.namespace.engine.env.spawn(Placement::Control, async move {
            let batch = SentBatch::encode(&namespace, batch, required_batch, &pending_digests);
            let log = batch.upload(&namespace).await.map(|info| batch.create_log_entry(info));
            (batch, log)
        }));
    }

    /// Sends the next batch although it is not full. Returns it instead if the caller must upload it
    /// beside a swap that embeds it (E1).
    pub fn send_partial_batch(&mut self) -> Option<SentBatch> {
        let (batch, required_batch) = self.take_batch(UnsentState::Partial)?;
        self.partial_batch = batch.number;
        if self.namespace.engine.config.commit_mode == CommitMode::Embedded
            && self.running.is_empty()
            && self.uploaded.is_empty()
            && batch.count_record_bytes() <= MAX_EMBEDDED_BYTES
        {
            return Some(SentBatch::encode(
                &self.namespace,
                batch,
                required_batch,
                &self.pending_digests,
            ));
        }
        self.start_upload(batch, required_batch);
        None
    }

    pub fn has_uploaded_batches(&self) -> bool {
        !self.uploaded.is_empty()
    }

    /// Returns the next contiguous batches whose segments are proven. Only the first can be clearing.
    pub fn take_uploaded_batches(&mut self) -> Vec<UploadedBatch> {
        while let Some(Some(batch)) = self.running.next().now_or_never() {
            self.uploaded.push(batch);
        }
        let later = self.uploaded.iter().skip(1).take_while(|(batch, _)| !batch.is_clearing);
        let batch_count = self.uploaded.len().min(1 + later.count());
        self.uploaded.drain(..batch_count).collect()
    }

    /// Records that batches became visible.
    pub fn record_progress(&mut self) {
        self.progress_time = Instant::now();
    }

    /// Sends the full batches that may be sent, and waits for an upload to end or for a wakeup of
    /// the commit task. The future is safe to cancel.
    pub async fn wait_for_event(&mut self) {
        while let Some((batch, required_batch)) = self.take_batch(UnsentState::Full) {
            record_probe("engine.full_batch_sent_early");
            self.start_upload(batch, required_batch);
        }
        let send_time = self.get_send_time(UnsentState::Full);
        tokio::select! {
            biased;
            Some(batch) = self.running.next() => self.uploaded.push(batch),
            () = self.namespace.commit_wakeup.notified() => {}
            () = sleep_until_deadline(send_time) => {}
        }
    }

    /// Keeps uploading until `future` ends.
    pub async fn upload_during<T>(&mut self, future: impl Future<Output = T>) -> T {
        let mut future = std::pin::pin!(future);
        loop {
            tokio::select! {
                biased;
                output = &mut future => return output,
                () = self.wait_for_event() => {}
            }
        }
    }
}

/// Never ends if there is no `deadline`.
pub(crate) async fn sleep_until_deadline(deadline: Option<Instant>) {
    match deadline {
        Some(deadline) => sleep_until(deadline).await,
        None => std::future::pending().await,
    }
}
