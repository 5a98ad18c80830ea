//! Deleting the logs of a sealed stream. Any number of processes may do that at once.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tierkv_format::id::STREAM_LOG_PREFIX;
use tierkv_format::{Manifest, NamespaceId, SegmentId, StreamId, StreamManifest};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Priority;
use tokio::time::{Instant, sleep, timeout_at};

use super::tail::{FollowingStreamLogs, list_stream_logs};
use crate::engine::Engine;
use crate::error::EngineError;
use crate::maintenance::Deleter;
use crate::manifest::{CHANGING_PAIR_STEP, Head, read_head, read_pair_head, swap_pair};
use crate::settings::ClusterSettings;

const HEAD_READ_CONCURRENCY: usize = 16;
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
/// Longer than the wait of a takeover for a superseded owner, which an evacuation would restart.
const MIN_EVACUATION_DELAY: Duration = Duration::from_secs(5);
/// Without a listing, this many logs after the last named one are deleted too. It exceeds the number
/// of concurrent uploads of a leader.
const UNNAMED_LOG_COUNT: u32 = 64;
/// Without a listing, each log is deleted under its first name, and that after a damaged upload.
const UNLISTED_ATTEMPT_COUNT: u32 = 2;
const UNLISTED_BATCH_KEY_COUNT: usize = 8000;

/// Returns the age at which a leader retires its stream. Erasure waits for whole streams to be
/// collected, so that no namespace depends on another's flush schedule.
pub(super) fn get_stream_lifetime(settings: &ClusterSettings) -> Duration {
    settings.erasure_deadline / 16
}

/// A namespace that may have batches in a stream, and the number of its attachment if that is readable.
type StreamUser = (NamespaceId, Option<u64>);

#[derive(Default)]
pub(super) struct CollectionState {
    /// The start of the last attempt that found the stream collected, and no log.
    empty_since: Option<Instant>,
    /// The namespaces that have stopped using the sealed stream, which is final.
    finished_namespaces: BTreeSet<StreamUser>,
    /// For each of the others, the sequence number of its head and when that was first seen.
    waiting_namespaces: BTreeMap<NamespaceId, (u64, Instant)>,
    /// The start of the first attempt to list the collected stream since one succeeded.
    unlisted_since: Option<Instant>,
    /// The log numbers to delete if listings fail. Only the collection that marks the stream as
    /// collected has any, because a later one would delete the fences of late uploads.
    unlisted_logs: Range<u32>,
    undeleted_keys: Vec<String>,
    deleter: Deleter,
}

/// Returns whether `manifest` has batches in `stream` that a flush would remove from it.
fn has_batches_in(manifest: &Manifest, stream: StreamId) -> bool {
    manifest.get_open_attachment().is_some_and(|attachment| attachment.stream == stream)
        || manifest.logs.iter().any(|log| log.segment.id.get_stream() == Some(stream))
}

/// Returns whether `manifest` has damage that a log of `stream` may yet end.
fn has_damage_in(manifest: &Manifest, stream: StreamId) -> bool {
    manifest.tree.runs.iter().any(|run| {
        let damaged =
            run.damage.iter().filter(|damage| !damage.is_dropped).map(|damage| damage.object);
        let mut ids = run.source_logs.iter().map(|log| log.segment.id).chain(damaged);
        ids.any(|id| id.get_stream() == Some(stream))
    })
}

impl Engine {
    /// Returns once a listing that started after this call shows no log of `stream`, and its
    /// manifests hold no user data.
    pub(crate) async fn collect_stream(self: &Arc<Self>, stream: StreamId) {
        let (collection, start_time) = (self.streams.get_collection(stream), Instant::now());
        let mut state = collection.lock().await;
        let mut error_count: u64 = 0;
        while state.empty_since < Some(start_time) {
            let attempt_time = Instant::now();
            match Box::pin(self.try_collect_stream(stream, &mut state, start_time)).await {
                Ok(true) => {
                    state.empty_since = Some(attempt_time);
                    return;
                }
                Ok(false) => {}
                Err(error) => {
                    self.counters.maintenance_errors_total.inc();
                    error_count += 1;
                    if error_count.is_power_of_two() {
                        tracing::warn!(%stream, %error, "cannot collect a commit stream");
                    }
                }
            }
            let delay = self.env.apply_jitter(FIRST_RETRY_DELAY.max(start_time.elapsed() / 2));
            let limit_delay = |settings: &ClusterSettings| {
                delay.min(settings.erasure_deadline / 128).max(Duration::from_millis(25))
            };
            self.sleep_by_settings(limit_delay).await;
        }
    }

    /// Tries once to collect each stream that has a log. That finds an upload which the store applied
    /// after every namespace had forgotten its stream.
    pub(crate) async fn collect_listed_streams(self: &Arc<Self>) -> Result<(), EngineError> {
        let entries =
            self.store.hide_fences().list_all(STREAM_LOG_PREFIX, Priority::Compaction).await?;
        let streams = entries
            .iter()
            .filter_map(|entry| SegmentId::parse_object_key(&entry.key)?.get_stream());
        let mut result = Ok(());
        for stream in BTreeSet::from_iter(streams) {
            let mut state = CollectionState::default();
            result = result
                .and(self.try_collect_stream(stream, &mut state, Instant::now()).await.map(drop));
        }
        result
    }

    async fn try_collect_stream(
        self: &Arc<Self>,
        stream: StreamId,
        state: &mut CollectionState,
        start_time: Instant,
    ) -> Result<bool, EngineError> {
        let mut head: Head<StreamManifest> = match read_pair_head(&self.store, stream).await {
            // Its leader still commits, and will seal it.
            Err(EngineError::Timeout(CHANGING_PAIR_STEP))
                if !is_bug_planted("busy_stream_is_an_error") =>
            {
                return Ok(false);
            }
            result => result?,
        };
        if !head.manifest.is_sealed {
            // A running leader seals its stream at half this age.
            let age_ms =
                self.time_source.get_time().now_ms.saturating_sub(head.manifest.created_ms);
            let age = Duration::from_millis(age_ms).max(start_time.elapsed());
            if age < get_stream_lifetime(&self.get_settings()) * 2 {
                return Ok(false);
            }
            head = self.seal_stream(head).await;
        }
        if !head.manifest.is_collected && !self.is_stream_unused(&head.manifest, state).await? {
            return Ok(false);
        }
        while head.other.manifest.as_ref().is_none_or(|other| !other.is_collected) {
            let proposal = StreamManifest {
                is_collected: true,
                first_log: head.manifest.get_next_log(),
                logs: Vec::new(),
                embedded_copy: None,
                directories: Vec::new(),
                ..StreamManifest::clone(&head.manifest)
            };
            head = swap_pair(self, &head, proposal).await.unwrap_or_else(|later_head| later_head);
            record_probe("engine.stream_collected");
            state.unlisted_logs = 0..head.manifest.get_next_log().saturating_add(UNNAMED_LOG_COUNT);
        }
        let store = self.store.hide_fences();
        let list_logs = || list_stream_logs(&store, stream, 0, Priority::Compaction);
        // The timeout is at least `gc_grace`.
        let listing_deadline = *state.unlisted_since.get_or_insert_with(Instant::now)
            + self.get_settings().erasure_deadline / 32;
        let ids = match timeout_at(listing_deadline, list_logs()).await {
            Ok(result) if result.is_ok() || Instant::now() < listing_deadline => result?,
            _ => {
                self.delete_unlisted_logs(stream, state).await;
                list_logs().await?
            }
        };
        state.unlisted_since = None;
        if ids.is_empty() {
            state.unlisted_logs = 0..0;
            return Ok(true);
        }
        let keys = Vec::from_iter(ids.into_iter().map(|id| stream.get_log_key(id)));
        sleep(self.get_gc_grace()).await;
        let (deleted, result) = state.deleter.delete_objects(&self.store, keys).await;
        self.counters.deleted_objects_total.inc_by(deleted.len() as u64);
        result?;
        state.unlisted_logs = 0..0;
        Ok(list_logs().await?.is_empty())
    }

    /// Deletes the logs of the collected `stream` by their numbers, so that failing listings delay
    /// only the evidence of an erasure. The next call continues after a failed deletion.
    async fn delete_unlisted_logs(&self, stream: StreamId, state: &mut CollectionState) {
        record_probe("engine.stream_logs_deleted_unlisted");
        let CollectionState { unlisted_logs, undeleted_keys, deleter, .. } = state;
        while !Range::is_empty(unlisted_logs) || !undeleted_keys.is_empty() {
            while undeleted_keys.len() < UNLISTED_BATCH_KEY_COUNT
                && let Some(number) = unlisted_logs.next()
            {
                let ids =
                    (0..UNLISTED_ATTEMPT_COUNT).map(|attempt| stream.get_log_id(number, attempt));
                undeleted_keys.extend(ids.map(|id| stream.get_log_key(id)));
            }
            let (deleted, _) = deleter.delete_objects(&self.store, undeleted_keys.clone()).await;
            let former_count = undeleted_keys.len();
            undeleted_keys.retain(|key| !deleted.contains(key));
            if undeleted_keys.len() == former_count {
                return;
            }
        }
    }

    /// Returns whether no manifest of any namespace needs a log of the sealed `stream`.
    async fn is_stream_unused(
        self: &Arc<Self>,
        stream: &StreamManifest,
        state: &mut CollectionState,
    ) -> Result<bool, EngineError> {
        if is_bug_planted("stream_collected_while_used") {
            return Ok(true);
        }
        let named = stream
            .entries
            .iter()
            .map(|entry| (entry.namespace as NamespaceId, Some(entry.attachment)));
        if !self.have_namespaces_finished(stream.stream, named.collect(), state).await? {
            return Ok(false);
        }
        // A lost manifest may have acknowledged the first batch of another namespace.
        let others = match FollowingStreamLogs::read(&self.store, stream).await {
            Ok(FollowingStreamLogs { logs, unreadable_log: None }) => {
                let entries = logs.iter().flat_map(|(directory, _)| &directory.entries);
                entries
                    .map(|entry| (entry.namespace as NamespaceId, Some(entry.attachment)))
                    .collect()
            }
            _ => (0..stream.namespace_count as NamespaceId).map(|id| (id, None)).collect(),
        };
        self.have_namespaces_finished(stream.stream, others, state).await
    }

    /// Returns `None` if an old copy may have replaced the manifests that use the stream (C7).
    async fn read_current_head(
        &self,
        (namespace, attachment): StreamUser,
    ) -> Result<Option<Head>, EngineError> {
        let known_sequence = match attachment {
            Some(_) => 0,
            None => self.fetch_known_sequence(namespace).await,
        };
        let head = read_head(&self.store, namespace).await?;
        // An attachment's number is the sequence of the first manifest with it, and both had it (C1).
        let oldest = head.other.manifest.as_ref().unwrap_or(&head.manifest);
        let is_current = attachment.is_none_or(|number| oldest.sequence >= number)
            && self.read_commit_sequence(&head.manifest, known_sequence).await? >= known_sequence;
        Ok((is_current || is_bug_planted("stream_collected_after_rollback")).then_some(head))
    }

    async fn have_namespaces_finished(
        self: &Arc<Self>,
        stream: StreamId,
        namespaces: BTreeSet<StreamUser>,
        state: &mut CollectionState,
    ) -> Result<bool, EngineError> {
        let delay = MIN_EVACUATION_DELAY.max(self.get_settings().erasure_deadline / 32);
        let remaining = Vec::from_iter(&namespaces - &state.finished_namespaces);
        for chunk in remaining.chunks(HEAD_READ_CONCURRENCY) {
            let reads = Vec::from_iter(chunk.iter().map(|user| self.read_current_head(*user)));
            for (head, &user @ (namespace, _)) in join_all(reads).await.into_iter().zip(chunk) {
                let Some(head) = head? else {
                    record_probe("engine.stream_kept_after_rollback");
                    continue;
                };
                let has_damage = has_damage_in(&head.manifest, stream);
                let has_batches = has_batches_in(&head.manifest, stream)
                    || head.other.manifest.as_ref().is_none_or(|other| {
                        has_batches_in(other, stream)
                            || (has_damage_in(other, stream) && !has_damage)
                    });
                let current = (head.manifest.sequence, Instant::now());
                let waiting = state.waiting_namespaces.entry(namespace).or_insert(current);
                if !has_damage && !has_batches {
                    state.finished_namespaces.insert(user);
                } else if waiting.0 != current.0 {
                    *waiting = current;
                } else if has_batches
                    && waiting.1.elapsed() >= delay
                    && self.evacuate_stream(head).await?
                {
                    state.waiting_namespaces.remove(&namespace);
                }
            }
        }
        Ok(namespaces.is_subset(&state.finished_namespaces))
    }
}
