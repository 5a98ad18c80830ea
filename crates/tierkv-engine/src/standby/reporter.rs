//! The owner's part: reports sampled reads, newly read rows and the heat of new segments.

use std::collections::BTreeSet;
use std::sync::{Arc, Once};
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::{FirstReadListener, ReadOrigin};
use tierkv_format::checksum::compute_crc64;
use tierkv_format::key::get_table_hash;
use tierkv_format::{Key, RecordRef, SegmentId};
use tierkv_runtime::TaskClass;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::message::{HeatReport, NewlyReadRow, ReadReport, SampledKey};
use crate::namespace::Namespace;
use crate::replica::FeedBody;

const REPORT_DELAY: Duration = Duration::from_millis(50);
/// Samples wait this much longer, unless a row follows them. Each report wakes four tasks.
const SAMPLE_DELAY: Duration = Duration::from_millis(950);
/// One read in 128 is sampled.
const SAMPLING_BITS: u32 = 7;
/// The limits of one report. The next sweep of the standby downloads the omitted rows.
const MAX_SAMPLE_COUNT: usize = 16;
const MAX_REPORT_BYTES: usize = 256 << 10;

#[derive(Default)]
struct PendingReport {
    report: ReadReport,
    byte_count: usize,
}

impl PendingReport {
    fn is_due(&self) -> bool {
        !self.report.rows.is_empty() || self.report.samples.len() == MAX_SAMPLE_COUNT
    }
}

#[derive(Default)]
pub(crate) struct ReadBuffer {
    pending: Mutex<PendingReport>,
    /// The report has got its first entry or its first row, or has all its samples.
    changed: Notify,
}

impl ReadBuffer {
    fn add_read(&self, byte_count: usize, add: impl FnOnce(&mut ReadReport) -> bool) {
        let mut pending = self.pending.lock();
        let (was_empty, was_due) = (pending.report == ReadReport::default(), pending.is_due());
        if pending.byte_count + byte_count <= MAX_REPORT_BYTES && add(&mut pending.report) {
            pending.byte_count += byte_count;
            if was_empty || pending.is_due() != was_due {
                self.changed.notify_one();
            }
        }
    }

    async fn wait_until(&self, condition: impl Fn(&PendingReport) -> bool) {
        while !condition(&self.pending.lock()) {
            self.changed.notified().await;
        }
    }

    #[cold]
    fn add_sample(&self, key: Key<'_>) {
        self.add_read(key.bytes.len(), |ReadReport { samples, .. }| {
            let has_room = samples.len() < MAX_SAMPLE_COUNT;
            samples.extend(
                has_room.then(|| SampledKey { position: key.position, bytes: key.bytes.to_vec() }),
            );
            has_room
        });
    }
}

impl FirstReadListener for ReadBuffer {
    fn record_first_read(&self, segment: SegmentId, record: RecordRef<'_>, origin: ReadOrigin) {
        let (bytes, is_fetched) = (record.as_bytes(), origin == ReadOrigin::Store);
        self.add_read(bytes.len() + size_of::<NewlyReadRow>(), |report| {
            let (record, checksum) = (bytes.to_vec(), compute_crc64(bytes));
            report.rows.push(NewlyReadRow { segment, record, is_fetched, checksum });
            true
        });
    }
}

pub(crate) struct Reporter {
    start: Once,
    reads: Arc<ReadBuffer>,
    pub manifest_sent: Notify,
}

impl Default for Reporter {
    fn default() -> Self {
        Self { start: Once::new(), reads: Arc::default(), manifest_sent: Notify::new() }
    }
}

impl Namespace {
    /// The reports continue until this namespace is fenced.
    pub(crate) fn start_reports(self: &Arc<Self>) {
        let Reporter { start, reads, .. } = &self.feed.reporter;
        start.call_once(|| {
            self.engine.tree_context.disk_cache.set_first_read_listener(self.id, reads);
            self.spawn_task(TaskClass::Control, self.clone().report_reads());
            self.spawn_task(TaskClass::Background, self.clone().report_new_segments());
        });
    }

    #[inline]
    pub(crate) fn sample_read(&self, key: Key<'_>, now_ms: u64) {
        if get_table_hash(key.position.wrapping_add(now_ms)).leading_zeros() >= SAMPLING_BITS
            && self.has_replicas()
        {
            self.feed.reporter.reads.add_sample(key);
        }
    }

    async fn report_reads(self: Arc<Self>) {
        let (reads, disk_cache) = (&self.feed.reporter.reads, &self.engine.tree_context.disk_cache);
        loop {
            reads.wait_until(|pending| pending.report != ReadReport::default()).await;
            let _ = timeout(SAMPLE_DELAY, reads.wait_until(PendingReport::is_due)).await;
            sleep(REPORT_DELAY).await;
            let mut report = std::mem::take(&mut *reads.pending.lock()).report;
            report.rows.retain(|row| !disk_cache.is_removed(self.id, row.segment));
            if report != ReadReport::default() {
                self.send_hint(FeedBody::Reads(report));
            }
        }
    }

    async fn report_new_segments(self: Arc<Self>) {
        let (mut known_ids, mut known_digest) = (None::<BTreeSet<_>>, None);
        while let Ok(tree) = self.get_tree() {
            if known_digest != Some(tree.get_digest())
                && let Ok(segments) = tree.list_segments().await
            {
                let ids = || segments.iter().map(|segment| segment.id);
                let is_new = |id: &_| known_ids.as_ref().is_some_and(|known| !known.contains(id));
                for segment in Vec::from_iter(ids().filter(is_new)) {
                    if self.has_replicas()
                        && let Some(rows) = tree.list_mirrored_heats(segment).await
                    {
                        let (positions, heats) = rows.into_iter().unzip();
                        self.send_hint(FeedBody::Heats(HeatReport { segment, positions, heats }));
                    }
                }
                (known_ids, known_digest) = (Some(ids().collect()), Some(tree.get_digest()));
            }
            drop(tree);
            self.feed.reporter.manifest_sent.notified().await;
        }
    }
}
