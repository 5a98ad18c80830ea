//! Finds the batches of a namespace in the stored logs of a stream whose manifest does not locate them:
//! it is lost, it is ahead of the namespace's, or a damaged log follows it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::stream::{Directory, StreamLogFooter, StreamLogInfo};
use tierkv_format::{
    DamageInfo, Manifest, NamespaceId, SegmentId, SegmentKind, StreamId, compute_checksum,
};
use tierkv_store::{Download, ListedName, Priority};
use tokio::sync::Mutex;

use super::RepairOptions;
use super::loss_check::RETRY_ADVICE;
use crate::Admin;
use crate::streams::{StreamChecker, StreamContent};

const DOWNLOAD_CONCURRENCY: usize = 16;

/// A log that is not a damaged upload.
struct StoredLog {
    id: SegmentId,
    is_intact: bool,
    /// `None` if the directory is damaged.
    layout: Option<(Directory, StreamLogInfo)>,
}

/// The stored logs, by stream and by the number of the first log.
type StoredLogs = BTreeMap<(StreamId, u32), Rc<[StoredLog]>>;

/// A manifest with the batches that a repair takes from the stream of its open attachment.
pub(super) struct SalvagedManifest {
    pub manifest: Manifest,
    pub streams: StreamContent,
    /// Whether the stored logs were searched, so that `manifest` may name logs that the stream does not.
    pub is_salvaged: bool,
    /// The whole namespace, if a lost log may hold a further batch.
    pub uncertain: Option<DamageInfo>,
}

/// Downloads each log once, for all namespaces of one plan.
pub(super) struct StreamSalvager<'a> {
    admin: &'a Admin,
    checker: &'a StreamChecker<'a>,
    options: &'a RepairOptions,
    stored_logs: Mutex<StoredLogs>,
}

impl<'a> StreamSalvager<'a> {
    pub fn new(
        admin: &'a Admin,
        checker: &'a StreamChecker<'a>,
        options: &'a RepairOptions,
    ) -> Self {
        Self { admin, checker, options, stored_logs: Mutex::default() }
    }

    /// Returns `None` for a damaged upload, on which no acknowledged write depends.
    async fn read_log(&self, stream: StreamId, id: SegmentId) -> Result<Option<StoredLog>> {
        let (store, key) = (&self.admin.store, stream.get_log_key(id));
        let verify = |bytes: &[u8]| {
            StreamLogFooter::from_intact_log(id, &Bytes::copy_from_slice(bytes)).is_some()
        };
        let (bytes, is_intact) =
            match store.get_uploaded_log(&key, Priority::Commit, verify).await? {
                Download::Intact(object) if !verify(&object.bytes) => return Ok(None),
                Download::Intact(object) => (object.bytes, true),
                Download::Invalid(object) => (object.bytes, false),
                Download::NotFound => {
                    bail!("{key} is listed, but its download gets 404; {RETRY_ADVICE}")
                }
            };
        let layout = StreamLogFooter::from_log(id, &bytes).map(|footer| {
            let info = StreamLogInfo {
                attempt: id.random as u32,
                length: bytes.len() as u64,
                directory_offset: bytes.len().saturating_sub(footer.to_bytes(0).len()) as u64,
                segment_count: footer.directory.entries.len() as u32,
                // The checksum of a damaged log is unknown. Each of its segments has its own.
                checksum: if is_intact { compute_checksum(id, 0, &bytes) } else { 0 },
            };
            (footer.directory, info)
        });
        Ok(Some(StoredLog { id, is_intact, layout }))
    }

    async fn read_logs(&self, stream: StreamId, first_log: u32) -> Result<Rc<[StoredLog]>> {
        let mut stored_logs = self.stored_logs.lock().await;
        if let Some(logs) = stored_logs.get(&(stream, first_log)) {
            return Ok(logs.clone());
        }
        let parse_name = |name: &str| {
            SegmentId::parse_object_key(name)
                .filter(|id| id.get_stream() == Some(stream) && id.get_log_number() >= first_log)
                .map_or(ListedName::Ignored, ListedName::Selected)
        };
        let prefix = stream.get_log_prefix();
        let ids = self.admin.store.list_union(&prefix, Priority::Commit, parse_name).await?;
        let reads = stream::iter(ids).map(|id| self.read_log(stream, id));
        let logs: Vec<_> = reads.buffered(DOWNLOAD_CONCURRENCY).try_collect().await?;
        let logs = Rc::from_iter(logs.into_iter().flatten());
        stored_logs.insert((stream, first_log), logs.clone());
        Ok(logs)
    }

    pub async fn extend_manifest(&self, stored: &Manifest) -> Result<SalvagedManifest> {
        let slot_map = self.admin.cluster_record.get_slot_map();
        let mut streams = self.checker.read_content(stored).await?;
        let (mut manifest, mut lost_log, mut is_salvaged) = (stored.clone(), None, false);
        if let Some(attachment) = stored.get_open_attachment()
            && self.options.accepts_lost_logs()
        {
            let has_lost_manifest = streams.lost_manifests.contains_key(&attachment.stream);
            is_salvaged = has_lost_manifest
                || streams.is_ahead
                || streams.tail.as_ref().is_some_and(|tail| tail.unreadable_log.is_some());
            if is_salvaged {
                lost_log = self.extend_tail(&mut manifest, &mut streams).await?;
                lost_log = lost_log.filter(|_| has_lost_manifest || !self.options.accepts_rollback);
            }
        }
        let positions = slot_map.get_positions(stored.namespace as NamespaceId);
        let uncertain = lost_log.map(|id| DamageInfo {
            is_uncertain: true,
            ..DamageInfo::new(positions, id, SegmentKind::Log)
        });
        let manifest = streams.extend_manifest(&manifest, slot_map);
        Ok(SalvagedManifest { manifest, streams, is_salvaged, uncertain })
    }

    /// Adds the stored batches that continue the tail of `streams`, damaged or not, and raises the clock
    /// of `manifest` to theirs. Returns a log that shows that a further batch may be lost.
    async fn extend_tail(
        &self,
        manifest: &mut Manifest,
        streams: &mut StreamContent,
    ) -> Result<Option<SegmentId>> {
        let attachment = manifest.get_open_attachment().expect("the caller checks the attachment");
        let first_log = if streams.is_ahead { 0 } else { streams.next_log };
        let logs = self.read_logs(attachment.stream, first_log).await?;
        let mut batches = Vec::from_iter(logs.iter().filter_map(|log| {
            let (directory, info) = log.layout.as_ref()?;
            let entry = directory.find_entry(manifest.namespace as NamespaceId)?;
            (entry.attachment == attachment.number).then_some((log, entry, *info))
        }));
        batches.sort_by_key(|(log, entry, _)| (entry.batch, !log.is_intact));

        let lost_pair = streams.lost_manifests.get(&attachment.stream);
        // Without a manifest, nothing tells whether the oldest logs were lost or deleted as garbage.
        let is_start_unknown = lost_pair.is_some_and(|pair| pair.get_newest().is_none());
        let mut next_log = match is_start_unknown && self.options.accepts_rollback {
            true => logs.first().map_or(u32::MAX, |log| log.id.get_log_number()),
            false => first_log,
        };
        let tail = streams.tail.get_or_insert_default();
        for (log, entry, info) in batches {
            let next_batch = manifest.last_batch + tail.logs.len() as u64 + 1;
            if entry.batch > next_batch && lost_pair.is_some() {
                return Ok(Some(log.id));
            } else if entry.batch > next_batch {
                break;
            } else if entry.batch == next_batch {
                tail.logs.push(entry.decode_log(info)?);
                manifest.clock_ms = manifest.clock_ms.max(entry.clock_ms);
            }
            next_log = log.id.get_log_number() + 1;
            streams.complete_until_ms = entry.clock_ms;
        }

        let readable_logs = logs.iter().filter(|log| log.layout.is_some());
        let readable_numbers =
            BTreeSet::from_iter(readable_logs.map(|log| log.id.get_log_number()));
        let may_hold_batch = |id: &SegmentId| {
            id.get_log_number() >= next_log && !readable_numbers.contains(&id.get_log_number())
        };
        // A missing log can have been acknowledged only by a lost manifest.
        let end_log = lost_pair.and(logs.last()).map_or(0, |log| log.id.get_log_number());
        let end_log = end_log.max(is_start_unknown.into());
        let earlier_ids = (next_log..end_log).map(|number| attachment.stream.get_log_id(number, 0));
        Ok(logs.iter().map(|log| log.id).chain(earlier_ids).find(may_hold_batch))
    }
}
