//! Finding the batches that a stream holds for an open attachment.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join;
use tierkv_format::ledger::CommitTime;
use tierkv_format::stream::{Directory, StreamLogFooter};
use tierkv_format::{
    FormatError, LogEntry, Manifest, NamespaceId, SegmentId, SegmentInfo, SlotMap, StreamId,
    StreamManifest,
};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::yield_if_due;
use tierkv_store::{Download, ListedName, Priority, Store};

use crate::download_window::download_all;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::log_reader::LogReader;
use crate::manifest::{Head, read_pair_head, swap_pair};

/// The stored logs of a stream that its manifest does not name. As with a namespace's own logs, a
/// crash cannot be told from a lost manifest that acknowledged them, so they are adopted.
#[derive(Default)]
pub(crate) struct FollowingStreamLogs {
    /// The intact ones, oldest first.
    pub logs: Vec<(Directory, Bytes)>,
    /// The first one that is neither intact nor a damaged upload.
    pub unreadable_log: Option<SegmentId>,
}

impl FollowingStreamLogs {
    pub async fn read(store: &Store, stream: &StreamManifest) -> Result<Self, EngineError> {
        let ids =
            list_stream_logs(store, stream.stream, stream.get_next_log(), Priority::Commit).await?;
        let download = |index: usize| {
            let (id, key) = (ids[index], stream.stream.get_log_key(ids[index]));
            let is_intact = move |bytes: &[u8]| {
                StreamLogFooter::from_intact_log(id, &Bytes::copy_from_slice(bytes)).is_some()
            };
            async move { Ok(store.get_uploaded_log(&key, Priority::Commit, is_intact).await?) }
        };
        let mut following = Self::default();
        for (download, id) in download_all(store, ids.len(), download).await?.into_iter().zip(&ids)
        {
            let Download::Intact(object) = download else {
                following.unreadable_log.get_or_insert(*id);
                continue;
            };
            let footer = StreamLogFooter::from_intact_log(*id, &object.bytes);
            following.logs.extend(footer.map(|footer| (footer.directory, object.bytes)));
        }
        Ok(following)
    }
}

/// Returns the head of the stream if it is readable and later than `stream`. Unless it is sealed, it is
/// from a running leader, whose uploads make listings disagree, and names every acknowledged log.
pub(crate) async fn read_later_head(
    store: &Store,
    stream: &StreamManifest,
) -> Option<Arc<StreamManifest>> {
    let head = read_pair_head::<StreamManifest>(store, stream.stream).await.ok()?.manifest;
    (head.sequence > stream.sequence).then_some(head)
}

/// Returns the stored logs of `stream` from number `first_log` on, in order.
pub(super) async fn list_stream_logs(
    store: &Store,
    stream: StreamId,
    first_log: u32,
    priority: Priority,
) -> Result<Vec<SegmentId>, EngineError> {
    let parse_name = |name: &str| match SegmentId::parse_object_key(name) {
        Some(id) if id.get_stream() != Some(stream) || name.contains('/') => ListedName::Malformed,
        Some(id) if id.get_log_number() >= first_log => ListedName::Selected(id),
        Some(_) => {
            ListedName::IgnoredThrough(stream.get_log_id(first_log - 1, u32::MAX).to_string())
        }
        None => ListedName::Malformed,
    };
    Ok(Vec::from_iter(store.list_confirmed(&stream.get_log_prefix(), priority, parse_name).await?))
}

/// The batches of an open attachment that follow the `last_batch` of its manifest.
#[derive(Default)]
pub struct StreamTail {
    /// A batch has an embedded copy unless the stream's manifest names a proven log for it.
    pub logs: Vec<LogEntry>,
    /// The stream logs among them that the stream's manifest does not name.
    pub following_logs: Vec<SegmentId>,
    /// An unreadable log that the stream's manifest does not name. It may hold a further batch.
    pub unreadable_log: Option<SegmentId>,
    clock_ms: u64,
    /// In batch order.
    commit_times: Vec<CommitTime>,
}

impl StreamTail {
    /// Ends the open attachment of `manifest`, and makes it name these batches.
    pub fn append_to(&self, manifest: &mut Manifest) {
        if !is_bug_planted("stream_clock_ignored") {
            manifest.clock_ms = manifest.clock_ms.max(self.clock_ms);
        }
        manifest.end_attachment(self.logs.iter().cloned());
        if let Some(times) = manifest.ledger.as_mut().map(|ledger| &mut ledger.commit_times) {
            let known_batch = times.last().map_or(0, |time| time.last_batch);
            times.extend(self.commit_times.iter().filter(|time| time.last_batch > known_batch));
        }
    }

    fn add_commit_time(&mut self, last_batch: u64, visible_ms: Option<u64>) {
        self.commit_times
            .extend(visible_ms.map(|visible_ms| CommitTime { last_batch, visible_ms }));
    }

    /// Fails if an acknowledged batch may be missing.
    pub(crate) fn check_completeness(self) -> Result<Self, EngineError> {
        match self.unreadable_log.and_then(|id| Some(id.get_stream()?.get_log_key(id))) {
            Some(object) => Err(EngineError::UnreadableFollowingLog { object }),
            None => Ok(self),
        }
    }
}

fn create_format_error(stream: &StreamManifest, cause: FormatError) -> EngineError {
    EngineError::Unreadable { object: stream.stream.get_manifest_key(stream.sequence), cause }
}

impl LogReader {
    /// Returns what `stream` holds for the open attachment of `manifest`. The result is final only if
    /// `stream` is sealed.
    pub async fn read_stream_tail(
        &self,
        manifest: &Manifest,
        stream: &StreamManifest,
    ) -> Result<StreamTail, EngineError> {
        let read_following = async {
            if stream.is_collected || is_bug_planted("discard_following_stream_logs") {
                return Ok(Arc::default());
            }
            self.read_following_logs(stream).await
        };
        let (mut tail, following) =
            try_join(self.read_named_tail(manifest, stream), read_following).await?;
        tail.unreadable_log = following.unreadable_log;
        let attachment = manifest.get_open_attachment().map(|attachment| attachment.number);
        for (directory, bytes) in &following.logs {
            let next_batch = manifest.last_batch + tail.logs.len() as u64 + 1;
            if let Some(entry) = directory.find_entry(manifest.namespace as NamespaceId)
                && (Some(entry.attachment), entry.batch) == (attachment, next_batch)
            {
                tail.logs.push(
                    entry.extract_log(bytes).map_err(|cause| create_format_error(stream, cause))?,
                );
                tail.following_logs.push(directory.log);
                tail.clock_ms = tail.clock_ms.max(entry.clock_ms);
            }
        }
        Ok(tail)
    }

    /// Like [`Self::read_stream_tail`], for a caller that publishes nothing while a leader runs. The
    /// result has every batch that was acknowledged before `stream` was read.
    pub async fn read_live_tail(
        &self,
        manifest: &Manifest,
        stream: &StreamManifest,
    ) -> Result<StreamTail, EngineError> {
        let result = self.read_stream_tail(manifest, stream).await;
        if result.as_ref().is_ok_and(|tail| tail.unreadable_log.is_none()) {
            return result;
        }
        match read_later_head(self.get_store(), stream).await {
            None => result,
            // A seal advances the head without naming the logs that follow it.
            Some(later) if later.is_sealed => self.read_stream_tail(manifest, &later).await,
            Some(later) => self.read_named_tail(manifest, &later).await,
        }
    }

    /// Like [`Self::read_stream_tail`], without the logs that `stream` does not name.
    pub(crate) async fn read_named_tail(
        &self,
        manifest: &Manifest,
        stream: &StreamManifest,
    ) -> Result<StreamTail, EngineError> {
        let namespace = manifest.namespace as NamespaceId;
        let attachment = manifest.get_open_attachment().filter(|each| each.stream == stream.stream);
        let number = attachment.expect("the manifest is attached to this stream").number;
        let Some(entry) = stream.find_entry(namespace).filter(|entry| entry.attachment >= number)
        else {
            return Ok(StreamTail::default());
        };
        let dropped_batch =
            if stream.is_collected { entry.last_batch } else { entry.flushed_batch };
        if entry.attachment > number || dropped_batch > manifest.last_batch {
            let object = stream.stream.get_manifest_key(stream.sequence);
            return Err(EngineError::StreamIsAhead { object });
        }
        let (mut tail, mut first_log) = (StreamTail::default(), entry.first_log);
        let (replica, mut batch) = (self.get_replica(namespace), manifest.last_batch + 1);
        while let Some(replica) = replica.as_ref().filter(|_| batch <= entry.last_batch)
            && let Some((log, received)) = replica.logs.lock().locate_batch(batch, stream)
        {
            first_log = log.segment.id.get_log_number();
            // The activation must not name an unproven log.
            if stream.get_embedded_copy(log.segment.id).is_some() {
                break;
            }
            tail.add_commit_time(batch - 1, received.previous_visible_ms);
            tail.logs.push(log);
            (batch, first_log) = (batch + 1, first_log + 1);
        }
        let stored =
            self.locate_batches(stream, namespace, batch..=entry.last_batch, first_log).await?;
        tail.logs.extend(stored.logs);
        tail.commit_times.extend(stored.commit_times);
        tail.add_commit_time(entry.last_batch, entry.visible_ms);
        Ok(StreamTail { clock_ms: entry.clock_ms, ..tail })
    }

    /// Returns one entry for each of `batches`, which are in the logs of `stream` from `first_log` on.
    pub(crate) async fn locate_batches(
        &self,
        stream: &StreamManifest,
        namespace: NamespaceId,
        batches: RangeInclusive<u64>,
        first_log: u32,
    ) -> Result<StreamTail, EngineError> {
        if batches.is_empty() {
            return Ok(StreamTail::default());
        }
        let directories = self.read_directories(stream, first_log).await?;
        let mut locator = Locator {
            stream,
            namespace,
            batches,
            unreadable: Vec::new(),
            found: StreamTail::default(),
        };
        let mut add_logs = || {
            for (id, info) in stream.list_logs().filter(|(id, _)| id.get_log_number() >= first_log)
            {
                if !directories.is_readable(id) {
                    locator.unreadable.push(id);
                    continue;
                }
                // The leader may yet fail to prove the embedded log, and delete it after renaming it.
                let copy = stream
                    .get_embedded_copy(id)
                    .filter(|_| !is_bug_planted("unproven_stream_log_named"));
                if let Some(entry) = directories.find_entry(id, namespace) {
                    let log = copy
                        .map_or_else(|| entry.decode_log(info), |bytes| entry.extract_log(bytes))?;
                    locator.add_log(log, entry.previous_visible_ms)?;
                }
            }
            locator.fill_gap(u64::MAX)
        };
        add_logs().map_err(|cause| create_format_error(stream, cause))?;
        yield_if_due(locator.found.logs.len() * size_of::<LogEntry>()).await;
        Ok(locator.found)
    }
}

/// Collects consecutive batches from the directories of a stream, in order.
struct Locator<'a> {
    stream: &'a StreamManifest,
    namespace: NamespaceId,
    batches: RangeInclusive<u64>,
    /// The logs since the last batch of which no copy of the directory is readable.
    unreadable: Vec<SegmentId>,
    found: StreamTail,
}

impl Locator<'_> {
    fn get_next_batch(&self) -> u64 {
        self.batches.start() + self.found.logs.len() as u64
    }

    fn add_log(
        &mut self,
        log: LogEntry,
        previous_visible_ms: Option<u64>,
    ) -> Result<(), FormatError> {
        self.fill_gap(log.batch)?;
        if self.batches.contains(&log.batch) && log.batch == self.get_next_batch() {
            self.found.add_commit_time(log.batch - 1, previous_visible_ms);
            self.found.logs.push(log);
        }
        Ok(())
    }

    /// Adds an entry without a location for each missing batch before `end_batch`.
    fn fill_gap(&mut self, end_batch: u64) -> Result<(), FormatError> {
        let mut unreadable = std::mem::take(&mut self.unreadable).into_iter();
        for batch in self.get_next_batch()..end_batch.min(self.batches.end().saturating_add(1)) {
            record_probe("engine.stream_batch_not_located");
            let id = unreadable.next().ok_or(FormatError::Malformed("list of stream logs"))?;
            let slot_map = SlotMap::new(self.stream.namespace_count as u16);
            let segment =
                SegmentInfo::for_unknown_content(id, slot_map.get_positions(self.namespace));
            self.found.logs.push(LogEntry { batch, segment, ..LogEntry::default() });
        }
        Ok(())
    }
}

impl Engine {
    /// Returns a published manifest of the stream of `head` that is sealed.
    pub(crate) async fn seal_stream(&self, mut head: Head<StreamManifest>) -> Head<StreamManifest> {
        while !head.manifest.is_sealed {
            record_probe("engine.stream_sealed");
            let proposal =
                StreamManifest { is_sealed: true, ..StreamManifest::clone(&head.manifest) };
            head = swap_pair(self, &head, proposal).await.unwrap_or_else(|later_head| later_head);
        }
        head
    }

    /// Returns a commit sequence that the stored state of the namespace of `manifest` has reached. It
    /// is below `known_sequence` only if `manifest` and its attachment have no more commits, or if a
    /// later manifest has opened another attachment.
    pub async fn read_commit_sequence(
        &self,
        manifest: &Manifest,
        known_sequence: u64,
    ) -> Result<u64, EngineError> {
        let sequence = manifest.get_commit_sequence();
        let attachment = manifest.get_open_attachment().filter(|_| sequence < known_sequence);
        let Some(attachment) = attachment else { return Ok(sequence) };
        let add_named_batches = |stream: &StreamManifest| {
            // The batches of a later attachment must not make up for the swaps that `manifest` lacks.
            let entry = (stream.find_entry(manifest.namespace as NamespaceId))
                .filter(|entry| entry.attachment == attachment.number);
            sequence + entry.map_or(0, |entry| entry.last_batch.saturating_sub(manifest.last_batch))
        };
        let reader = self.get_log_reader();
        let mut stream = reader.read_recent_head(attachment.stream).await?.manifest;
        if add_named_batches(&stream) < known_sequence {
            stream = read_pair_head(&self.store, attachment.stream).await?.manifest;
        }
        if add_named_batches(&stream) >= known_sequence {
            return Ok(add_named_batches(&stream));
        }
        // A stream's manifest names no owner, so losing it is harmless if its logs are found.
        match reader.read_stream_tail(manifest, &stream).await {
            Err(EngineError::StreamIsAhead { .. }) => Ok(sequence),
            tail => Ok(sequence + tail?.logs.len() as u64),
        }
    }
}
