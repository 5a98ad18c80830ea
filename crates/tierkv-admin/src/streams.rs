//! The commit streams of a namespace, in any state of damage.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, ensure};
use tierkv_engine::{EngineError, LogReader, StreamTail, mask_unlocated_batches};
use tierkv_format::{
    LogEntry, Manifest, NamespaceId, SegmentId, SegmentKind, SlotMap, StreamId, StreamManifest,
};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::{Download, Object, Priority};

use crate::Admin;
use crate::damage_bound::DamageBound;
use crate::finding::Problem;
use crate::manifests::ManifestPair;
use crate::verify::ObjectDamage;

/// A running leader normally publishes a log within this time of its upload.
const PUBLICATION_DELAY: Duration = Duration::from_millis(300);

/// What the streams of one namespace manifest hold.
#[derive(Default)]
pub(crate) struct StreamContent {
    /// The streams with a manifest object that is missing or corrupt.
    pub lost_manifests: BTreeMap<StreamId, ManifestPair<StreamManifest>>,
    /// The stream of the open attachment, and the manifests from which `tail` was read.
    pub open_stream: Option<(StreamId, ManifestPair<StreamManifest>)>,
    /// Present if an attachment is open.
    pub tail: Option<StreamTail>,
    /// The stream of the open attachment shows that the manifest is an old copy.
    pub is_ahead: bool,
    /// The number of the first log of that stream which its surviving manifest does not name.
    pub next_log: u32,
    /// No batch that `tail` lacks is from before this time. The manifest's clock can be later.
    pub complete_until_ms: u64,
}

impl StreamContent {
    /// Returns `manifest` as a takeover would extend it.
    pub fn extend_manifest(&self, manifest: &Manifest, slot_map: SlotMap) -> Manifest {
        let mut manifest = manifest.clone();
        self.tail.iter().for_each(|tail| tail.append_to(&mut manifest));
        mask_unlocated_batches(&mut manifest, slot_map);
        manifest
    }
}

/// Reads streams for all namespaces of one command, so that they share the downloads.
pub(crate) struct StreamChecker<'a> {
    admin: &'a Admin,
    pub reader: LogReader,
    intact_logs: RefCell<BTreeSet<SegmentId>>,
}

impl<'a> StreamChecker<'a> {
    pub fn new(admin: &'a Admin) -> Self {
        let reader = LogReader::for_many_namespaces(&admin.store, Priority::Commit);
        Self { admin, reader, intact_logs: RefCell::default() }
    }

    pub async fn read_content(&self, manifest: &Manifest) -> Result<StreamContent> {
        let (admin, mut content) = (self.admin, StreamContent::default());
        for stream in manifest.list_streams(u64::MAX) {
            let pair = admin.read_pair(stream).await?;
            if manifest.get_open_attachment().is_some_and(|open| open.stream == stream) {
                let newest = admin.get_surviving_manifest(stream, &pair);
                content.complete_until_ms = newest.created_ms;
                content.next_log = newest.get_next_log();
                let mut tail = match self.reader.read_live_tail(manifest, &newest).await {
                    Err(EngineError::StreamIsAhead { .. }) => {
                        let current =
                            admin.read_manifest_pair(manifest.namespace as NamespaceId).await?;
                        content.is_ahead =
                            current.get_newest().is_some_and(|head| **head == *manifest);
                        StreamTail::default()
                    }
                    tail => tail?,
                };
                if tail.unreadable_log.is_some() || !tail.following_logs.is_empty() {
                    tokio::time::sleep(PUBLICATION_DELAY).await;
                    if admin.read_pair(stream).await? != pair {
                        (tail.unreadable_log, tail.following_logs) = (None, Vec::new());
                    }
                }
                content.tail = Some(tail);
                content.open_stream = Some((stream, pair.clone()));
            }
            if !pair.list_lost().is_empty() {
                content.lost_manifests.insert(stream, pair);
            }
        }
        Ok(content)
    }

    /// Returns the problem of the stream log of `log`, and the positions that `namespace` loses by it.
    pub async fn check_log(
        &self,
        namespace: NamespaceId,
        log: &LogEntry,
    ) -> Result<Option<ObjectDamage>> {
        let id = log.segment.id;
        if log.location.is_some() && self.intact_logs.borrow().contains(&id) {
            return Ok(None);
        }
        let key = id.get_object_key(namespace, SegmentKind::Log);
        let verify = |object: &Object| {
            log.location.is_some_and(|location| location.log.is_intact(id, &object.bytes))
        };
        let length = log.location.map_or(0, |location| location.log.length);
        let store = self.admin.store.with_object_length(length);
        let problem = match store.get_verified_object(&key, Priority::Compaction, verify).await? {
            Download::Intact(_) => {
                self.intact_logs.borrow_mut().insert(id);
                return Ok(None);
            }
            Download::Invalid(_) => Problem::Corrupt,
            Download::NotFound => Problem::Missing,
        };
        let damaged =
            self.reader.read_logs(namespace, std::slice::from_ref(log)).await?.remove(0).damaged;
        let bounds = Vec::from_iter(damaged.into_iter().map(|range| DamageBound::new(id, range)));
        Ok((log.location.is_some() || !bounds.is_empty()).then_some((problem, bounds)))
    }
}

impl Admin {
    /// Returns the newest intact manifest of `pair`, or else one that every stored log follows.
    fn get_surviving_manifest(
        &self,
        stream: StreamId,
        pair: &ManifestPair<StreamManifest>,
    ) -> StreamManifest {
        let namespace_count = self.cluster_record.namespace_count.into();
        let empty = StreamManifest { stream, namespace_count, ..StreamManifest::default() };
        pair.get_newest().map_or(empty, |manifest| StreamManifest::clone(manifest))
    }

    /// Ends the commits of a leader that still runs, and fails if it has made any since `contents` were
    /// read. A stream with a lost manifest takes no commit, and is sealed when it is rebuilt.
    pub(crate) async fn seal_open_streams(&self, contents: &[&StreamContent]) -> Result<()> {
        let mut pairs = BTreeMap::new();
        for (stream, pair) in contents.iter().filter_map(|content| content.open_stream.as_ref()) {
            if !pairs.contains_key(stream) {
                pairs.insert(*stream, self.read_pair(*stream).await?);
            }
            ensure!(
                pairs[stream] == *pair,
                "stream {stream} changed after the plan was made, so a node may be running"
            );
        }
        for (stream, pair) in &pairs {
            if pair.list_lost().is_empty()
                && pair.get_newest().is_some_and(|head| !head.is_sealed)
                && !is_bug_planted("repair_leaves_stream_open")
            {
                self.rebuild_stream(*stream, pair).await?;
            }
        }
        Ok(())
    }

    /// Writes a sealed copy of the surviving manifest to both objects. Takeovers then adopt the logs
    /// that follow it.
    pub(crate) async fn rebuild_stream(
        &self,
        stream: StreamId,
        pair: &ManifestPair<StreamManifest>,
    ) -> Result<()> {
        let manifest =
            StreamManifest { is_sealed: true, ..self.get_surviving_manifest(stream, pair) };
        self.write_pair(stream, manifest, 2, pair).await
    }
}
