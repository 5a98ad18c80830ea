//! Copies the batches that this node's takeovers will replay out of whole stream logs. The rest of a
//! log, which is flushed or goes to other successors, is then freed at once.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use tierkv_format::stream::{Directory, StreamLogInfo};
use tierkv_format::{NamespaceId, SegmentId, StreamManifest};

/// Each namespace has its own buffers, so that its replay frees memory for the next one.
const BUFFER_BYTES: usize = 60 << 10;

/// States that a takeover of one namespace may follow, until it is dropped. It is only a hint.
#[must_use = "dropping the announcement ends it"]
pub struct TakeoverAnnouncement {
    _reference: Arc<()>,
}

#[derive(Default)]
pub(crate) struct AnnouncedTakeovers(Mutex<BTreeMap<NamespaceId, Weak<()>>>);

impl AnnouncedTakeovers {
    pub fn add_namespace(&self, namespace: NamespaceId) -> TakeoverAnnouncement {
        let mut namespaces = self.0.lock();
        let reference = namespaces.get(&namespace).and_then(Weak::upgrade).unwrap_or_default();
        namespaces.insert(namespace, Arc::downgrade(&reference));
        TakeoverAnnouncement { _reference: reference }
    }

    pub fn list_namespaces(&self) -> Vec<NamespaceId> {
        let mut namespaces = self.0.lock();
        namespaces.retain(|_, reference| reference.strong_count() > 0);
        namespaces.keys().copied().collect()
    }
}

#[derive(Default)]
struct NamespaceSegments {
    buffer: BytesMut,
    /// By stream log and offset.
    segments: BTreeMap<(SegmentId, u64), Bytes>,
}

#[derive(Default)]
pub(crate) struct ExtractedSegments(Mutex<BTreeMap<NamespaceId, NamespaceSegments>>);

impl ExtractedSegments {
    /// Copies the unflushed batches of `namespaces` from the intact `log_bytes`. Returns their length.
    pub fn add_log(
        &self,
        stream: &StreamManifest,
        namespaces: &[NamespaceId],
        (log, directory): (StreamLogInfo, &Directory),
        log_bytes: &[u8],
    ) -> usize {
        let (mut extracted, mut byte_count) = (self.0.lock(), 0);
        let end_offsets = directory.entries.iter().skip(1).map(|entry| entry.offset);
        for (entry, end) in directory.entries.iter().zip(end_offsets.chain([log.directory_offset]))
        {
            let namespace = entry.namespace as NamespaceId;
            if namespaces.binary_search(&namespace).is_ok()
                && stream.find_entry(namespace).is_some_and(|each| each.flushed_batch < entry.batch)
                && let Some(segment) = log_bytes.get(entry.offset as usize..end as usize)
            {
                let NamespaceSegments { buffer, segments } =
                    extracted.entry(namespace).or_default();
                if buffer.capacity() < segment.len() {
                    let is_large = segment.len() > BUFFER_BYTES / 4;
                    *buffer = BytesMut::with_capacity(if is_large {
                        segment.len()
                    } else {
                        BUFFER_BYTES
                    });
                }
                buffer.extend_from_slice(segment);
                segments.insert((directory.log, entry.offset), buffer.split().freeze());
                byte_count += segment.len();
            }
        }
        byte_count
    }

    pub fn take_segment(
        &self,
        namespace: NamespaceId,
        log: SegmentId,
        offset: u64,
    ) -> Option<Bytes> {
        let mut extracted = self.0.lock();
        let segments = &mut extracted.get_mut(&namespace)?.segments;
        let segment = segments.remove(&(log, offset));
        if segments.is_empty() {
            extracted.remove(&namespace);
        }
        segment
    }

    pub fn clear_segments(&self) {
        self.0.lock().clear();
    }
}
