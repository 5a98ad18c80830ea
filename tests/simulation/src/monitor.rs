//! Checks the bucket after every PUT and DELETE that applies.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tierkv_format::{Manifest, NamespaceId, Position, RunIndex, SegmentId, SegmentKind, StreamId};
use tierkv_store::{Mutation, Objects};
use tokio::time::Instant;

use crate::damage_oracle::{get_object_positions, list_stream_log_positions};
use crate::failure::{Check, FailureLog};
use crate::stream_monitor::{StreamMonitor, parse_stream_prefix};

type CheckResult = Result<(), (Check, String)>;

struct History {
    head: Arc<Manifest>,
    /// The keys of the objects that the head needs, and that its predecessor needed.
    head_keys: BTreeSet<String>,
    previous_keys: BTreeSet<String>,
    /// The two manifests before the head, newest first.
    predecessors: [Option<Arc<Manifest>>; 2],
}

/// What was sent for one immutable object.
struct UploadRecord {
    bytes: Bytes,
    last_send_time: Instant,
    /// The time from `last_send_time` until the object was stored.
    apply_delay: Duration,
    is_sender_replaced: bool,
}

#[derive(Default)]
struct State {
    namespaces: BTreeMap<NamespaceId, History>,
    streams: StreamMonitor,
    uploads: BTreeMap<String, UploadRecord>,
    /// Objects that a fault has corrupted or removed.
    damaged_keys: BTreeSet<String>,
    is_disabled: bool,
    fingerprint: u64,
}

pub struct BucketMonitor {
    state: Mutex<State>,
    failures: Arc<FailureLog>,
}

fn parse_manifest_namespace(key: &str) -> Option<NamespaceId> {
    key.strip_prefix('n')?.split_once("/manifest/")?.0.parse().ok()
}

pub fn is_segment_key(key: &str) -> bool {
    key.contains("/log/") || key.contains("/table/")
}

impl BucketMonitor {
    pub fn new(failures: Arc<FailureLog>) -> Arc<Self> {
        Arc::new(Self { state: Mutex::default(), failures })
    }

    pub fn record_upload(&self, key: &str, bytes: &Bytes, is_sender_replaced: bool) {
        // An empty upload is a fence. It fails `check_object` if a manifest names its key.
        if !is_segment_key(key) || bytes.is_empty() {
            return;
        }
        let (bytes, last_send_time) = (bytes.clone(), Instant::now());
        let record =
            UploadRecord { bytes, last_send_time, apply_delay: Duration::ZERO, is_sender_replaced };
        let mut state = self.state.lock();
        if let Some(earlier) = state.uploads.insert(key.into(), record)
            && earlier.bytes != state.uploads[key].bytes
        {
            self.failures.report(Check::Reachability, format!("{key} names two contents"));
        }
    }

    /// Returns whether the object `key` is an orphan that was stored over `max_delay` after its last
    /// request was sent, or whose sender had been replaced. No owner can rule either out.
    pub fn is_late_orphan(&self, key: &str, max_delay: Duration) -> bool {
        let state = self.state.lock();
        let is_late =
            |upload: &UploadRecord| upload.is_sender_replaced || upload.apply_delay >= max_delay;
        state.uploads.get(key).is_some_and(is_late) && !state.is_named(key)
    }

    /// Exempts the object `key` from the checks, before a fault damages it.
    pub fn record_damage(&self, key: &str) {
        self.state.lock().damaged_keys.insert(key.into());
    }

    pub fn is_damaged(&self, key: &str) -> bool {
        self.state.lock().damaged_keys.contains(key)
    }

    /// Returns the positions of each object that a fault has damaged.
    pub fn list_damaged_ranges(&self) -> Vec<RangeInclusive<Position>> {
        let state = self.state.lock();
        let objects = state
            .damaged_keys
            .iter()
            .filter_map(|key| Some((key.as_str(), &state.uploads.get(key)?.bytes)));
        let ranges = objects.clone().filter_map(|(key, bytes)| get_object_positions(key, bytes));
        ranges.chain(list_stream_log_positions(objects)).collect()
    }

    /// Stops the checks, before a fault replaces or damages the manifests.
    pub fn disable(&self) {
        self.state.lock().is_disabled = true;
    }

    /// Makes the head's predecessor the head, before a fault overwrites the head, if `other_object`
    /// holds that predecessor. Returns the manifest that the head replaced in its object.
    pub fn rewind_head(&self, namespace: NamespaceId, other_object: &Bytes) -> Option<Bytes> {
        let mut state = self.state.lock();
        let history = state.namespaces.get_mut(&namespace)?;
        let [Some(previous), Some(replaced)] = history.predecessors.clone() else { return None };
        // The loss of an activation stops takeovers until an operator accepts it.
        let is_activation = previous.owner_epoch.is_some() && history.head.owner_epoch.is_none();
        if previous.to_bytes() != *other_object || is_activation {
            return None;
        }
        (history.head, history.predecessors) = (previous, [None, None]);
        history.head_keys = std::mem::take(&mut history.previous_keys);
        Some(replaced.to_bytes())
    }

    /// Like [`Self::rewind_head`], unless a log of `stream` is damaged: one that follows the head stops
    /// takeovers until an operator gives it up.
    pub fn rewind_stream_head(&self, stream: StreamId, other_object: &Bytes) -> Option<Bytes> {
        let mut state = self.state.lock();
        if state.damaged_keys.iter().any(|key| key.starts_with(&stream.get_log_prefix())) {
            return None;
        }
        state.streams.rewind_head(stream, other_object)
    }

    /// Returns each stream that has batches, with the sequence number of its head.
    pub fn list_used_streams(&self) -> Vec<(StreamId, u64)> {
        let state = self.state.lock();
        let heads = state.streams.list_heads().filter(|head| !head.logs.is_empty());
        heads.map(|head| (head.stream, head.sequence)).collect()
    }

    pub fn list_heads(&self) -> Vec<Arc<Manifest>> {
        self.state.lock().namespaces.values().map(|history| history.head.clone()).collect()
    }

    /// Returns the keys of the segments and run indexes that the heads need.
    pub fn list_live_keys(&self) -> Vec<String> {
        let state = self.state.lock();
        let keys = state.namespaces.values().flat_map(|history| &history.head_keys).cloned();
        keys.chain(state.streams.list_live_keys()).collect()
    }

    /// Returns a hash of all mutations, with the stored bytes.
    pub fn get_fingerprint(&self) -> u64 {
        self.state.lock().fingerprint
    }

    pub fn observe_mutation(&self, mutation: Mutation, objects: &Objects) {
        tracing::debug!(?mutation);
        let state = &mut *self.state.lock();
        let (Mutation::Put { key } | Mutation::Delete { key }) = mutation;
        let object = objects.read_object(key);
        let identity = object.as_ref().map_or(key, |object| &object.etag);
        state.fingerprint =
            xxhash_rust::xxh3::xxh3_64_with_seed(identity.as_bytes(), state.fingerprint);
        let result = match (parse_manifest_namespace(key), object) {
            _ if state.is_disabled => Ok(()),
            (Some(namespace), Some(object)) => {
                state.check_manifest(namespace, key, &object.bytes, objects)
            }
            (Some(_), None) => Err((Check::ManifestOrder, format!("{key} was deleted"))),
            (None, object) if parse_stream_prefix(key).is_some() => match object {
                Some(object) => state.check_stream_manifest(key, &object.bytes, objects),
                None => Err((Check::ManifestOrder, format!("{key} was deleted"))),
            },
            (None, _) => state.check_segment(key, objects),
        };
        if let Err((check, message)) = result {
            self.failures.report(check, message);
        }
    }
}

impl State {
    fn is_named(&self, key: &str) -> bool {
        (self.namespaces.values())
            .any(|history| history.head_keys.contains(key) || history.previous_keys.contains(key))
            || self.streams.is_named(key)
    }

    fn check_stream_manifest(
        &mut self,
        key: &str,
        bytes: &Bytes,
        objects: &Objects,
    ) -> CheckResult {
        let list_manifests = |namespace| {
            let History { head, predecessors: [previous, _], .. } = &self.namespaces[&namespace];
            [head].into_iter().chain(previous).map(Arc::as_ref).collect()
        };
        let new_keys = self.streams.check_manifest(key, bytes, list_manifests)?;
        new_keys.iter().try_for_each(|key| self.check_object(key, objects))
    }

    fn check_segment(&mut self, key: &str, objects: &Objects) -> CheckResult {
        if let Some(upload) = self.uploads.get_mut(key) {
            upload.apply_delay = upload.last_send_time.elapsed();
        }
        if self.is_named(key) { self.check_object(key, objects) } else { Ok(()) }
    }

    fn check_object(&self, key: &str, objects: &Objects) -> CheckResult {
        let problem = match (objects.read_object(key), self.uploads.get(key)) {
            _ if self.damaged_keys.contains(key) => return Ok(()),
            (Some(object), Some(upload)) if object.bytes == upload.bytes => return Ok(()),
            (Some(_), _) => "is damaged",
            (None, _) => "does not exist",
        };
        Err((Check::Reachability, format!("a published manifest names {key}, which {problem}")))
    }

    fn check_manifest(
        &mut self,
        namespace: NamespaceId,
        key: &str,
        bytes: &Bytes,
        objects: &Objects,
    ) -> CheckResult {
        let manifest = Manifest::from_bytes(bytes).ok();
        if let Some(History { head, .. }) = self.namespaces.get(&namespace) {
            if key.ends_with(['0', '1'][head.sequence as usize % 2]) {
                let message = format!("{manifest:?} overwrote the head, {head:?}");
                return Err((Check::ManifestOrder, message));
            }
            // A delayed swap can replace a void object with an old manifest, which is not the head.
            match &manifest {
                Some(manifest) if manifest.sequence > head.sequence => check_order(head, manifest)?,
                _ => return Ok(()),
            }
        }
        let Some(manifest) = manifest else { return Ok(()) };
        tracing::info!(
            ?manifest,
            owner = manifest.owner.as_ref().map(|owner| &owner.node_id),
            witnesses = ?manifest.witnesses,
            manifest.last_batch,
            manifest.clock_ms,
            manifest.erased_before_ms,
            log_count = manifest.logs.len(),
            run_count = manifest.tree.runs.len(),
        );
        let head_keys = self.list_needed_keys(namespace, &manifest);
        let previous = self.namespaces.remove(&namespace);
        let predecessors = previous
            .as_ref()
            .map(|history| [Some(history.head.clone()), history.predecessors[0].clone()])
            .unwrap_or_default();
        let previous_keys = previous.map(|history| history.head_keys).unwrap_or_default();
        let result = head_keys
            .difference(&previous_keys)
            .try_for_each(|key| self.check_object(key, objects));
        let head = Arc::new(manifest);
        self.namespaces.insert(namespace, History { head, head_keys, previous_keys, predecessors });
        result
    }

    /// A log segment with an embedded copy is not needed yet, and the heat summary is only a hint.
    fn list_needed_keys(&self, namespace: NamespaceId, manifest: &Manifest) -> BTreeSet<String> {
        let get_table_key = |id: SegmentId| id.get_object_key(namespace, SegmentKind::Table);
        let logs = manifest.logs.iter().filter(|log| log.embedded_copy.is_none());
        let mut keys: BTreeSet<_> =
            logs.map(|log| log.segment.id.get_object_key(namespace, SegmentKind::Log)).collect();
        for run in &manifest.tree.runs {
            for part in &run.parts {
                let index_keys: Vec<_> =
                    part.index_copies.iter().map(|copy| get_table_key(copy.id)).collect();
                let upload = index_keys.first().and_then(|key| self.uploads.get(key));
                let index = upload.and_then(|upload| RunIndex::from_bytes(&upload.bytes).ok());
                // A run index still lists the segments that a compaction in progress has consumed.
                let segments = (part.inline_segments.iter())
                    .chain(index.iter().flat_map(|index| &index.segments))
                    .filter(|segment| segment.last_position >= run.first_position);
                keys.extend(segments.map(|segment| get_table_key(segment.id)).chain(index_keys));
            }
        }
        keys
    }
}

fn check_order(head: &Manifest, next: &Manifest) -> CheckResult {
    let get_counters = |manifest: &Manifest| {
        [
            ("epoch", manifest.epoch),
            ("last_batch", manifest.last_batch),
            ("clock_ms", manifest.clock_ms),
            ("request_floor_ms", manifest.request_floor_ms),
            ("erased_before_ms", manifest.erased_before_ms),
        ]
    };
    let mut pairs = get_counters(head).into_iter().zip(get_counters(next));
    let problem = if next.sequence != head.sequence + 1 {
        "skips a sequence number".into()
    } else if let Some(((name, old), (_, new))) = pairs.find(|(old, new)| new.1 < old.1) {
        format!("lowers {name} from {old} to {new}")
    } else if !next.tree.runs.is_sorted_by(|newer, older| newer.last_batch >= older.last_batch) {
        "has runs that are not ordered by age".into()
    } else {
        return Ok(());
    };
    Err((Check::ManifestOrder, format!("{next:?}, after {head:?}, {problem}")))
}
