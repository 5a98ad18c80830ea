//! Downloads log segments, which are objects of their own or parts of stream logs.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use tierkv_format::stream::{
    Directory, DirectoryEntry, StreamLocation, StreamLogFooter, StreamLogInfo, slice_segment,
};
use tierkv_format::{LogEntry, NamespaceId, SegmentId, SegmentKind, StreamId, StreamManifest};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{Download, Object, Priority, Store, StoreError};
use tokio::sync::Semaphore;

use crate::download_window::download_all;
use crate::engine::Engine;
use crate::error::EngineError;
use crate::log::LogSegment;
use crate::manifest::{Head, read_pair_head};
use crate::replica::{Replica, ReplicaRegistry};
use crate::shared_reads::SharedReads;
use crate::stream::{AnnouncedTakeovers, ExtractedSegments, FollowingStreamLogs};

const MAX_DOWNLOAD_COUNT: usize = 256;
/// Up to this length, one request for a whole stream log is cheaper than two for parts of it.
const MAX_SMALL_LOG_BYTES: u64 = 32 << 10;
/// A request costs a takeover about as much as downloading this many bytes.
const REQUEST_COST_BYTES: u64 = 128 << 10;
/// A stream log with more segments belongs to a small cluster, where a successor takes many of them.
const MAX_SPARSE_SEGMENT_COUNT: u32 = 32;
/// A namespace that needs more directories than this reads all, and shares them with the others.
const MAX_UNSHARED_LOG_COUNT: u32 = 16;
/// A reader forgets its downloads once they exceed this.
const MAX_CACHED_BYTES: u64 = 1 << 30;
/// The stream logs that are being downloaded for an extraction. Later ones reuse their memory.
const MAX_EXTRACTION_BYTES: u64 = 40 << 20;

/// A download of a whole stream log.
#[derive(Clone)]
struct WholeLog {
    /// Empty after repeated 404s.
    bytes: Bytes,
    footer: Option<Arc<StreamLogFooter>>,
    is_intact: bool,
}

/// The directories of the last logs of one stream manifest.
pub(crate) struct Directories {
    /// Each with the namespaces of its entries, in which a search touches less memory.
    footers: BTreeMap<SegmentId, (Arc<StreamLogFooter>, Vec<NamespaceId>)>,
    /// For each log whose footer is unreadable, a second copy of its directory if one was found.
    copies: BTreeMap<SegmentId, Option<Directory>>,
}

impl Directories {
    pub fn is_readable(&self, log: SegmentId) -> bool {
        self.copies.get(&log).is_none_or(Option::is_some)
    }

    pub fn find_entry(&self, log: SegmentId, namespace: NamespaceId) -> Option<&DirectoryEntry> {
        match self.footers.get(&log) {
            Some((footer, namespaces)) => {
                footer.directory.entries.get(namespaces.binary_search(&namespace).ok()?)
            }
            None => self.copies.get(&log)?.as_ref()?.find_entry(namespace),
        }
    }
}

/// It keeps the intact stream logs that it has read, so it must be dropped soon after its use.
pub struct LogReader {
    store: Store,
    priority: Priority,
    has_many_namespaces: bool,
    download_permits: Semaphore,
    cached_bytes: AtomicU64,
    whole_logs: SharedReads<SegmentId, WholeLog>,
    footers: SharedReads<SegmentId, Option<Arc<StreamLogFooter>>>,
    takeovers: Arc<AnnouncedTakeovers>,
    extraction_permits: Semaphore,
    /// Their received batches replace downloads.
    replicas: Option<Arc<ReplicaRegistry>>,
    extracted_segments: ExtractedSegments,
    /// Those of intact logs lack their earlier directories.
    extracted_footers: SharedReads<SegmentId, Option<Arc<StreamLogFooter>>>,
    /// By stream, sequence number and first log.
    directories: SharedReads<(StreamId, u64, u32), Arc<Directories>>,
    heads: SharedReads<StreamId, Head<StreamManifest>>,
    seals: SharedReads<StreamId, Head<StreamManifest>>,
    following_logs: SharedReads<StreamId, Arc<FollowingStreamLogs>>,
}

impl LogReader {
    pub fn for_one_namespace(store: &Store, priority: Priority) -> Self {
        Self {
            store: store.clone(),
            priority,
            has_many_namespaces: false,
            download_permits: Semaphore::new(MAX_DOWNLOAD_COUNT),
            cached_bytes: 0.into(),
            whole_logs: SharedReads::default(),
            footers: SharedReads::default(),
            takeovers: Arc::default(),
            replicas: None,
            extraction_permits: Semaphore::new(MAX_EXTRACTION_BYTES as usize),
            extracted_segments: ExtractedSegments::default(),
            extracted_footers: SharedReads::default(),
            directories: SharedReads::default(),
            heads: SharedReads::default(),
            seals: SharedReads::default(),
            following_logs: SharedReads::default(),
        }
    }

    /// Returns a reader that prefers downloading a stream log once to reading many parts of it.
    pub fn for_many_namespaces(store: &Store, priority: Priority) -> Self {
        Self { has_many_namespaces: true, ..Self::for_one_namespace(store, priority) }
    }

    /// Returns a reader that keeps, of a stream's logs, only the batches of `takeovers`.
    pub(crate) fn for_takeovers(
        store: &Store,
        takeovers: Arc<AnnouncedTakeovers>,
        replicas: Arc<ReplicaRegistry>,
    ) -> Self {
        let replicas = Some(replicas);
        Self { takeovers, replicas, ..Self::for_many_namespaces(store, Priority::Commit) }
    }

    pub(crate) fn get_replica(&self, namespace: NamespaceId) -> Option<Arc<Replica>> {
        self.replicas.as_ref()?.get_replica(namespace)
    }

    pub(crate) fn get_store(&self) -> &Store {
        &self.store
    }

    /// Returns a head that `stream` has had since this reader was created.
    pub(crate) async fn read_recent_head(
        &self,
        stream: StreamId,
    ) -> Result<Head<StreamManifest>, EngineError> {
        self.heads.get_or_read(stream, |_| true, || read_pair_head(&self.store, stream)).await
    }

    /// Seals `stream` unless it is sealed, and returns a head that is.
    pub(crate) async fn seal_stream(
        &self,
        engine: &Engine,
        stream: StreamId,
    ) -> Result<Head<StreamManifest>, EngineError> {
        let seal = || async { Ok(engine.seal_stream(self.read_recent_head(stream).await?).await) };
        self.seals.get_or_read(stream, |_| true, seal).await
    }

    pub(crate) async fn read_following_logs(
        &self,
        stream: &StreamManifest,
    ) -> Result<Arc<FollowingStreamLogs>, EngineError> {
        let read = || async { FollowingStreamLogs::read(&self.store, stream).await.map(Arc::new) };
        if !stream.is_sealed {
            return read().await;
        }
        // Every acknowledged log was stored before the seal, so any later listing has them all.
        self.following_logs
            .get_or_read(stream.stream, |logs| logs.unreadable_log.is_none(), read)
            .await
    }

    fn is_read_whole(&self, log: StreamLogInfo) -> bool {
        log.length <= MAX_SMALL_LOG_BYTES
            || (self.has_many_namespaces && log.segment_count > MAX_SPARSE_SEGMENT_COUNT)
    }

    /// Returns at least the directories of the logs of `stream` from `first_log` on.
    pub(crate) async fn read_directories(
        &self,
        stream: &StreamManifest,
        first_log: u32,
    ) -> Result<Arc<Directories>, EngineError> {
        let is_shared = self.has_many_namespaces
            && stream.entries.len() > MAX_SPARSE_SEGMENT_COUNT as usize
            && stream.get_next_log().saturating_sub(first_log) > MAX_UNSHARED_LOG_COUNT;
        let first_log = if is_shared { 0 } else { first_log };
        let read = || async move {
            let logs = Vec::from_iter(
                stream.list_logs().filter(|(id, _)| id.get_log_number() >= first_log),
            );
            let namespaces = self.takeovers.list_namespaces();
            let takeover_count = namespaces.iter().filter_map(|id| stream.find_entry(*id)).count();
            // One request replaces those for the directory and for each segment.
            let max_extracted_bytes = (1 + takeover_count as u64) * REQUEST_COST_BYTES;
            let read_footer = async |index: usize, is_extracting: bool| {
                let (id, info) = logs[index];
                match stream.get_embedded_copy(id) {
                    Some(bytes) => Ok(StreamLogFooter::from_log(id, bytes).map(Arc::new)),
                    None if is_extracting
                        && (info.length <= max_extracted_bytes || self.is_read_whole(info)) =>
                    {
                        self.extract_segments(stream, id, info).await
                    }
                    None => self.read_footer(id, info).await,
                }
            };
            let mut result = Directories { footers: BTreeMap::new(), copies: BTreeMap::new() };
            let is_extracting = takeover_count > 0;
            let mut footers =
                download_all(&self.store, logs.len(), |index| read_footer(index, is_extracting))
                    .await?;
            if is_extracting && let Some(start) = footers.iter().position(Option::is_none) {
                // A later log may hold a copy of the directory.
                let later =
                    Vec::from_iter((start..logs.len()).filter(|index| footers[*index].is_some()));
                let reread = download_all(&self.store, later.len(), |index| {
                    read_footer(later[index], false)
                });
                for (footer, &index) in reread.await?.into_iter().zip(&later) {
                    footers[index] = footer.or(footers[index].take());
                }
            }
            for (footer, (id, _)) in footers.iter().zip(&logs) {
                if let Some(footer) = footer {
                    let namespaces =
                        footer.directory.entries.iter().map(|entry| entry.namespace as NamespaceId);
                    result.footers.insert(*id, (footer.clone(), namespaces.collect()));
                } else {
                    let stored =
                        footers.iter().flatten().flat_map(|footer| &footer.earlier_directories);
                    let copy = stored.chain(&stream.directories).find(|copy| copy.log == *id);
                    result.copies.insert(*id, copy.cloned());
                }
            }
            Ok(Arc::new(result))
        };
        let key = (stream.stream, stream.sequence, first_log);
        self.directories.get_or_read(key, |directories| directories.copies.is_empty(), read).await
    }

    /// Returns `None` if the footer of stream log `id` is unreadable.
    async fn read_footer(
        &self,
        id: SegmentId,
        log: StreamLogInfo,
    ) -> Result<Option<Arc<StreamLogFooter>>, EngineError> {
        if self.is_read_whole(log) {
            return Ok(self.read_whole_log(id, log).await?.footer);
        }
        let read = || async move {
            let decode =
                |bytes: &[u8]| StreamLogFooter::from_range(id, &Bytes::copy_from_slice(bytes));
            let key = id.get_object_key(0, SegmentKind::Log);
            let bytes = self
                .download_range(key, log.get_directory_range(), |bytes| decode(bytes).is_some());
            let (bytes, _) = bytes.await?;
            self.record_cached_bytes(bytes.len());
            Ok(StreamLogFooter::from_range(id, &bytes).map(Arc::new))
        };
        self.footers.get_or_read(id, Option::is_some, read).await
    }

    /// Like [`Self::read_footer`], but downloads the whole log, and keeps only what takeovers need.
    async fn extract_segments(
        &self,
        stream: &StreamManifest,
        id: SegmentId,
        log: StreamLogInfo,
    ) -> Result<Option<Arc<StreamLogFooter>>, EngineError> {
        let read = || async move {
            let permit_count = log.length.min(MAX_EXTRACTION_BYTES) as u32;
            let _permit = self.extraction_permits.acquire_many(permit_count).await;
            let (bytes, is_intact) = self.download_log(id, log).await?;
            if !is_intact {
                self.record_cached_bytes(bytes.len());
                return Ok(StreamLogFooter::from_log(id, &bytes).map(Arc::new));
            }
            let range = log.get_directory_range();
            let footer = slice_segment(&bytes, range.start, range.end - range.start);
            let Some(directory) = Directory::copy_from_range(id, &footer) else { return Ok(None) };
            let namespaces = self.takeovers.list_namespaces();
            let byte_count =
                self.extracted_segments.add_log(stream, &namespaces, (log, &directory), &bytes);
            self.record_cached_bytes(byte_count + footer.len());
            record_probe("engine.stream_log_extracted");
            Ok(Some(Arc::new(StreamLogFooter { directory, earlier_directories: Vec::new() })))
        };
        self.extracted_footers.get_or_read(id, Option::is_some, read).await
    }

    async fn download_log(
        &self,
        id: SegmentId,
        log: StreamLogInfo,
    ) -> Result<(Bytes, bool), EngineError> {
        let key = id.get_object_key(0, SegmentKind::Log);
        self.download_range(key, 0..log.length, |bytes| log.is_intact(id, bytes)).await
    }

    async fn read_whole_log(
        &self,
        id: SegmentId,
        log: StreamLogInfo,
    ) -> Result<WholeLog, EngineError> {
        let read = || async move {
            let (bytes, is_intact) = self.download_log(id, log).await?;
            self.record_cached_bytes(bytes.len());
            Ok(WholeLog {
                footer: StreamLogFooter::from_log(id, &bytes).map(Arc::new),
                bytes,
                is_intact,
            })
        };
        self.whole_logs.get_or_read(id, |log| log.is_intact, read).await
    }

    fn record_cached_bytes(&self, byte_count: usize) {
        if self.cached_bytes.fetch_add(byte_count as u64, Ordering::Relaxed) > MAX_CACHED_BYTES {
            self.cached_bytes.store(0, Ordering::Relaxed);
            self.whole_logs.clear_results();
            self.footers.clear_results();
            self.extracted_segments.clear_segments();
            self.extracted_footers.clear_results();
            self.directories.clear_results();
        }
    }

    /// Returns the segment of `log`, whose bytes may be damaged or absent. They can retain the whole
    /// stream log.
    pub(crate) async fn read_segment(
        &self,
        namespace: NamespaceId,
        log: &LogEntry,
    ) -> Result<LogSegment, EngineError> {
        let is_located = |log: &LogEntry| log.location.is_some() || log.embedded_copy.is_some();
        let mut located = None;
        if let Some(stream) = log.segment.id.get_stream().filter(|_| !is_located(log)) {
            let stream = self.read_recent_head(stream).await?.manifest;
            let (batches, first_log) = (log.batch..=log.batch, log.segment.id.get_log_number());
            located = Box::pin(self.locate_batches(&stream, namespace, batches, first_log))
                .await?
                .logs
                .pop();
        }
        let log = located.as_ref().unwrap_or(log);
        let (info, id) = (&log.segment, log.segment.id);
        let download = |offset: u64| {
            let key = id.get_object_key(namespace, SegmentKind::Log);
            let range = offset..offset.saturating_add(info.length);
            Box::pin(self.download_range(key, range, |bytes| info.is_intact(bytes)))
        };
        let extracted = (log.location)
            .and_then(|location| {
                self.extracted_segments.take_segment(namespace, id, location.offset)
            })
            .filter(|bytes| bytes.len() as u64 == info.length);
        let find_received = || self.get_replica(namespace)?.logs.lock().find_segment(log);
        let copy = log.embedded_copy.clone().or(extracted).or_else(find_received);
        let bytes = match (copy, log.location) {
            (Some(bytes), _) => bytes,
            (None, Some(StreamLocation { log, offset })) if self.is_read_whole(log) => {
                let bytes = Box::pin(self.read_whole_log(id, log)).await?.bytes;
                slice_segment(&bytes, offset, info.length)
            }
            (None, Some(location)) => download(location.offset).await?.0,
            (None, None) if id.get_stream().is_some() => Bytes::new(),
            (None, None) => download(0).await?.0,
        };
        Ok(LogSegment { info: info.clone(), bytes })
    }

    /// Returns `range` of the object `key`, and whether `verify` accepts it. The bytes are empty after
    /// repeated 404s. An unavailable store is an error.
    async fn download_range(
        &self,
        key: String,
        range: Range<u64>,
        verify: impl Fn(&[u8]) -> bool,
    ) -> Result<(Bytes, bool), EngineError> {
        let _permit = self.download_permits.acquire().await;
        match self.store.get_range(&key, range.clone(), self.priority, None, &verify).await {
            Err(StoreError::NotFound { .. }) => return Ok((Bytes::new(), false)),
            // Only a read of the whole object returns damaged bytes, of which some blocks are intact.
            Err(StoreError::Corrupt { .. }) => {}
            result => return Ok((result?, true)),
        }
        let slice = |bytes: &Bytes| slice_segment(bytes, range.start, range.end - range.start);
        let is_intact = |object: &Object| verify(&slice(&object.bytes));
        Ok(
            match self
                .store
                .with_object_length(range.end)
                .get_verified_object(&key, self.priority, is_intact)
                .await?
            {
                Download::Intact(object) => (slice(&object.bytes), true),
                Download::Invalid(object) => (slice(&object.bytes), false),
                Download::NotFound => (Bytes::new(), false),
            },
        )
    }
}
