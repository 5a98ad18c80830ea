//! What one namespace has to publish in its own manifest, and when it uses a stream instead.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::{Feature, NamespaceId};
use tokio::time::Instant;

use super::driver::LogSource;
use super::log_chain::{LogChain, PendingDigests};
use super::own_log::OwnLog;
use super::sequencer::{Demand, Sequencer};
use super::upload_history::{RunningUpload, UploadHistory};
use crate::engine::Engine;
use crate::namespace::Namespace;
use crate::stream::{EndedMembership, Membership, StreamHandle};
use crate::write::Batch;
use crate::write::NextBatch;

/// A namespace attaches only after this long without a full batch.
const ATTACH_DELAY: Duration = Duration::from_secs(2);
/// Commits wait for a flush at this multiple of `flush_log_count`, which bounds the manifest.
const MAX_LOG_COUNT_FACTOR: usize = 64;

enum Mode {
    Direct,
    /// The swaps that open an attachment are running.
    Attaching,
    Attached(Arc<Membership>),
    /// The swap that ends the attachment is running.
    Detaching,
}

pub(super) struct OwnSource {
    namespace: Arc<Namespace>,
    mode: Mode,
    /// The stream of the latest attachment, which may still hold unflushed batches.
    stream: Option<Arc<StreamHandle>>,
    earliest_attach: Instant,
    chain: LogChain,
    /// Shared with the tasks that encode batches.
    pending_digests: Arc<Mutex<PendingDigests>>,
    upload_history: Arc<Mutex<UploadHistory>>,
}

impl OwnSource {
    pub fn new(namespace: Arc<Namespace>) -> Self {
        let published = namespace.get_published();
        Self {
            namespace,
            mode: Mode::Detaching,
            stream: None,
            earliest_attach: Instant::now(),
            chain: LogChain::new(published.last_batch),
            upload_history: Arc::default(),
            pending_digests: Arc::new(PendingDigests::new(&published).into()),
        }
    }

    /// Offers the batches that follow the published manifest, which has no open attachment.
    pub fn start_direct_commits(&mut self, sequencer: &mut Sequencer) {
        let published = self.namespace.get_published();
        assert_eq!(published.get_open_attachment(), None, "{published:?} is attached");
        sequencer.add_member(self.namespace.id, published.last_batch + 1, Instant::now());
        *self.pending_digests.lock() = PendingDigests::new(&published);
        (self.mode, self.chain) = (Mode::Direct, LogChain::new(published.last_batch));
    }

    /// Returns a stream if the swap that names `logs` should attach to it. So only a namespace that
    /// is written attaches, and its first write does not wait for that.
    pub fn try_start_attach(
        &mut self,
        sequencer: &mut Sequencer,
        logs: &[OwnLog],
    ) -> Option<Arc<StreamHandle>> {
        let namespace = &self.namespace;
        let is_eligible = matches!(logs, [log] if !log.batch.is_clearing)
            && sequencer.get_sent_count() == 1
            && namespace.has_feature(Feature::CommitStreams)
            && Instant::now() >= self.earliest_attach
            && !self.needs_direct_commits(namespace.writer.get_next_batch())
            // A namespace that cannot flush would keep a stream from deleting its logs.
            && !namespace.is_flush_overdue();
        let stream = is_eligible.then(|| namespace.engine.get_open_stream()).flatten()?;
        sequencer.remove_member(namespace.id);
        self.mode = Mode::Attaching;
        Some(stream)
    }

    /// Passes the next batches to `stream`. Both manifests have the attachment.
    pub fn finish_attach(&mut self, stream: Arc<StreamHandle>) {
        self.mode = Mode::Attached(stream.add_member(self.namespace.clone()));
        self.stream = Some(stream);
    }

    /// Ends the open attachment, if there is one. A later write may open another.
    pub fn request_detach(&self) {
        if let Mode::Attached(membership) = &self.mode {
            membership.request_end();
        }
    }

    /// Returns what the next swap must name if the stream has ended the membership.
    pub fn try_start_detach(&mut self) -> Option<EndedMembership> {
        let Mode::Attached(membership) = &self.mode else { return None };
        let ended = membership.take_result()?;
        self.mode = Mode::Detaching;
        if let Some(batch) = ended.unresolved_batches.first() {
            self.chain = LogChain::new(batch.number - 1);
        }
        Some(ended)
    }

    pub fn create_log(&mut self, batch: Arc<Batch>) -> OwnLog {
        let required_batch =
            self.chain.add_batch(batch.number, batch.get_key_count() > 0, batch.is_clearing);
        let upload = RunningUpload::start(self.upload_history.clone());
        OwnLog::new(&self.namespace, batch, required_batch, self.pending_digests.clone(), upload)
    }

    /// Makes the stream look at the namespace's flushed batch, and at whether it is fenced.
    pub fn notify_stream(&self) {
        self.stream.iter().for_each(|stream| stream.notify_change());
    }

    fn needs_direct_commits(&self, next_batch: Option<NextBatch>) -> bool {
        self.namespace.is_leaving() || next_batch.is_some_and(|batch| !batch.fits_stream())
    }
}

impl Drop for OwnSource {
    fn drop(&mut self) {
        self.notify_stream();
    }
}

impl LogSource for OwnSource {
    type Log = OwnLog;

    fn get_engine(&self) -> &Engine {
        &self.namespace.engine
    }

    fn collect_demand(&mut self, _: &mut Sequencer, now: Instant) -> Option<Demand> {
        let (namespace, config) = (&self.namespace, &self.namespace.engine.config);
        namespace.start_due_flush();
        let next_batch = namespace.writer.get_next_batch();
        if next_batch.is_some_and(|batch| batch.is_full) {
            self.earliest_attach = now + ATTACH_DELAY.min(config.commit_interval.get() * 20);
        }
        let has_barrier =
            namespace.swap_requests.get_barrier_count() > namespace.published.get_barrier_count();
        let lacks_features = !namespace.get_features().is_superset(namespace.engine.get_features());
        let lacks_revision =
            namespace.get_published().settings_revision < namespace.engine.get_settings_revision();
        let has_changes = has_barrier
            || lacks_features
            || lacks_revision
            || namespace.swap_requests.has_changes();
        let mut demand = Demand {
            offers: Vec::new(),
            swap_time: has_changes.then_some(now),
            is_urgent: !namespace.writer.is_accepting(),
            pause_end: namespace
                .swap_requests
                .get_pause_end(namespace.published.get_barrier_count()),
            unix_ms: None,
        };
        match &self.mode {
            Mode::Direct => {
                let max_log_count = config.flush_log_count.saturating_mul(MAX_LOG_COUNT_FACTOR);
                let has_room = |_: &_| namespace.get_published().logs.len() < max_log_count;
                let batch = next_batch.filter(has_room);
                demand.offers.extend(batch.and_then(|batch| namespace.create_offer(batch)));
            }
            Mode::Attached(membership) if membership.has_ended() => {
                (demand.swap_time, demand.is_urgent) = (Some(now), true);
            }
            Mode::Attached(membership) if self.needs_direct_commits(next_batch) => {
                membership.request_end();
            }
            Mode::Attached(membership) if next_batch.is_some() => membership.notify_batch(),
            Mode::Attached(_) | Mode::Attaching | Mode::Detaching => {}
        }
        Some(demand)
    }

    fn take_log(&mut self, batches: &[(NamespaceId, u64)]) -> Option<OwnLog> {
        let batch = self.namespace.writer.take_batch()?;
        assert_eq!(batches, [(self.namespace.id, batch.number)], "another batch was offered");
        Some(self.create_log(batch))
    }

    async fn wait_for_change(&self) {
        self.namespace.commit_wakeup.notified().await;
    }
}
