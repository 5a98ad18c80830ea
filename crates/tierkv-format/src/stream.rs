//! The commit stream that the namespaces of one process share. See `crates/tierkv-format/formats/stream.md`.

use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use prost::Message;
use serde::Serialize;

use crate::checksum::compute_checksum;
use crate::envelope::Envelope;
use crate::error::FormatError;
use crate::id::{SegmentId, StreamId};
use crate::key::{NamespaceId, SLOT_COUNT};
use crate::manifest::LogEntry;

const MANIFEST: Envelope = Envelope { name: "stream manifest", magic: *b"TKVN", version: 1 };
const DIRECTORY: Envelope = Envelope { name: "stream log directory", magic: *b"TKVD", version: 1 };
/// The directory's offset.
const TRAILER_BYTES: usize = 8;

/// A period in which a namespace commits through a stream.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Message)]
pub struct Attachment {
    #[prost(message, required, tag = "1")]
    pub stream: StreamId,
    /// The sequence number of the namespace manifest that opened it.
    #[prost(uint64, tag = "2")]
    pub number: u64,
    #[prost(uint64, tag = "3")]
    pub first_batch: u64,
    /// `None` while the attachment is open.
    #[prost(uint64, optional, tag = "4")]
    pub through_batch: Option<u64>,
}

/// The name and layout of one stream log.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Message)]
pub struct StreamLogInfo {
    /// The number of damaged uploads that preceded this one.
    #[prost(uint32, tag = "1")]
    pub attempt: u32,
    #[prost(uint64, tag = "2")]
    pub length: u64,
    #[prost(uint64, tag = "3")]
    pub directory_offset: u64,
    #[prost(uint32, tag = "4")]
    pub segment_count: u32,
    /// Covers the ID and the whole object.
    #[prost(fixed64, tag = "5")]
    pub checksum: u64,
}

impl StreamLogInfo {
    pub fn is_intact(&self, id: SegmentId, bytes: &[u8]) -> bool {
        bytes.len() as u64 == self.length && compute_checksum(id, 0, bytes) == self.checksum
    }

    pub fn get_directory_range(&self) -> Range<u64> {
        let end = self.length.saturating_sub(TRAILER_BYTES as u64);
        self.directory_offset.min(end)..end
    }
}

/// Where a log segment lies in a stream log.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Message)]
pub struct StreamLocation {
    #[prost(message, required, tag = "1")]
    pub log: StreamLogInfo,
    #[prost(uint64, tag = "2")]
    pub offset: u64,
}

/// One batch of a stream log.
#[derive(Clone, PartialEq, Eq, Serialize, Message)]
pub struct DirectoryEntry {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    /// [`Attachment::number`].
    #[prost(uint64, tag = "2")]
    pub attachment: u64,
    #[prost(uint64, tag = "3")]
    pub batch: u64,
    /// The namespace clock after the evaluation of the batch.
    #[prost(uint64, tag = "4")]
    pub clock_ms: u64,
    #[prost(uint64, tag = "5")]
    pub offset: u64,
    /// A [`LogEntry`]. It stays encoded, because most readers need only one of hundreds.
    #[prost(bytes = "bytes", tag = "6")]
    #[serde(skip)]
    pub encoded_log: Bytes,
    /// For the deletion ledger, a time at which the previous batch was visible.
    #[prost(uint64, optional, tag = "7")]
    pub previous_visible_ms: Option<u64>,
}

impl DirectoryEntry {
    pub fn encode_log(log: &LogEntry) -> Bytes {
        log.encode_to_vec().into()
    }

    /// Returns the entry by which a namespace manifest names this batch of `log`.
    pub fn decode_log(&self, log: StreamLogInfo) -> Result<LogEntry, FormatError> {
        let entry = LogEntry::decode(self.encoded_log.clone()).ok();
        let entry = entry.filter(|entry| entry.batch == self.batch);
        let entry = entry.ok_or(FormatError::Malformed(DIRECTORY.name))?;
        Ok(LogEntry { location: Some(StreamLocation { log, offset: self.offset }), ..entry })
    }

    /// Returns an entry that embeds this batch's segment, taken from the whole stream log `bytes`.
    pub fn extract_log(&self, bytes: &Bytes) -> Result<LogEntry, FormatError> {
        let entry = self.decode_log(StreamLogInfo::default())?;
        let embedded_copy = Some(slice_segment(bytes, self.offset, entry.segment.length));
        Ok(LogEntry { embedded_copy, location: None, ..entry })
    }
}

/// Returns the part of the segment at `offset` that `bytes`, which may be truncated, contains.
pub fn slice_segment(bytes: &Bytes, offset: u64, length: u64) -> Bytes {
    let clamp = |offset: u64| offset.min(bytes.len() as u64) as usize;
    bytes.slice(clamp(offset)..clamp(offset.saturating_add(length)))
}

/// The batches of one stream log.
#[derive(Clone, PartialEq, Eq, Serialize, Message)]
pub struct Directory {
    #[prost(message, required, tag = "1")]
    pub log: SegmentId,
    /// In namespace order, and at most one for each.
    #[prost(message, repeated, tag = "2")]
    pub entries: Vec<DirectoryEntry>,
}

/// The start of a [`StreamLogFooter`].
#[derive(Message)]
struct FooterPrefix {
    #[prost(message, required, tag = "1")]
    directory: Directory,
}

impl Directory {
    /// Like [`StreamLogFooter::from_range`] for the log's own directory, which does not retain `bytes`.
    pub fn copy_from_range(id: SegmentId, bytes: &Bytes) -> Option<Self> {
        let FooterPrefix { mut directory } = DIRECTORY.decode(bytes).ok()?;
        let length = directory.entries.iter().map(|entry| entry.encoded_log.len()).sum();
        let mut buffer = BytesMut::with_capacity(length);
        for entry in &mut directory.entries {
            buffer.extend_from_slice(&entry.encoded_log);
            entry.encoded_log = buffer.split().freeze();
        }
        directory.entries.shrink_to_fit();
        (directory.log == id).then_some(directory)
    }

    pub fn find_entry(&self, namespace: NamespaceId) -> Option<&DirectoryEntry> {
        let index = self.entries.binary_search_by_key(&namespace.into(), |entry| entry.namespace);
        self.entries.get(index.ok()?)
    }
}

/// What follows the segments of a stream log.
#[derive(Clone, PartialEq, Eq, Message)]
pub struct StreamLogFooter {
    #[prost(message, required, tag = "1")]
    pub directory: Directory,
    /// Second copies of the directories of earlier logs. A manifest that names this log omits them.
    #[prost(message, repeated, tag = "2")]
    pub earlier_directories: Vec<Directory>,
}

impl StreamLogFooter {
    /// Returns the length of the message, without its envelope.
    pub fn get_byte_count(&self) -> usize {
        self.encoded_len()
    }

    /// Returns the bytes that follow segments with a total length of `directory_offset`.
    pub fn to_bytes(&self, directory_offset: u64) -> Vec<u8> {
        let mut bytes = Vec::from(DIRECTORY.encode(self));
        bytes.put_u64_le(directory_offset);
        bytes
    }

    /// Decodes [`StreamLogInfo::get_directory_range`] of log `id`, unless it is damaged.
    pub fn from_range(id: SegmentId, bytes: &Bytes) -> Option<Self> {
        DIRECTORY.decode(bytes).ok().filter(|footer: &Self| footer.directory.log == id)
    }

    /// Returns the footer in the whole log `bytes`, unless it is damaged.
    pub fn from_log(id: SegmentId, bytes: &Bytes) -> Option<Self> {
        let (body, trailer) = bytes.split_last_chunk::<TRAILER_BYTES>()?;
        let offset = usize::try_from(u64::from_le_bytes(*trailer)).ok()?;
        Self::from_range(id, &bytes.slice_ref(body.get(offset..)?))
    }

    /// Like [`Self::from_log`], if every segment is intact too.
    pub fn from_intact_log(id: SegmentId, bytes: &Bytes) -> Option<Self> {
        let is_intact = |entry: &DirectoryEntry| {
            entry.extract_log(bytes).is_ok_and(|log| {
                log.embedded_copy.is_some_and(|segment| log.segment.is_intact(&segment))
            })
        };
        Self::from_log(id, bytes).filter(|footer| footer.directory.entries.iter().all(is_intact))
    }
}

/// What a stream has committed for one namespace.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Message)]
pub struct StreamEntry {
    #[prost(uint32, tag = "1")]
    pub namespace: u32,
    /// The [`Attachment::number`] to which `last_batch` belongs.
    #[prost(uint64, tag = "2")]
    pub attachment: u64,
    #[prost(uint64, tag = "3")]
    pub last_batch: u64,
    #[prost(uint64, tag = "4")]
    pub clock_ms: u64,
    /// Both manifests of the namespace have the batches through this one in runs.
    #[prost(uint64, tag = "5")]
    pub flushed_batch: u64,
    /// No earlier log holds a batch after `flushed_batch`.
    #[prost(uint32, tag = "6")]
    pub first_log: u32,
    /// For the deletion ledger, a time at which `last_batch` was visible.
    #[prost(uint64, optional, tag = "7")]
    pub visible_ms: Option<u64>,
}

/// The published state of a stream.
#[derive(Clone, PartialEq, Serialize, Message)]
#[prost(skip_debug)]
pub struct StreamManifest {
    /// Random for each HTTP request, so that no two uploads have the same ETag.
    #[prost(fixed64, tag = "1")]
    pub nonce: u64,
    #[prost(message, required, tag = "2")]
    pub stream: StreamId,
    #[prost(uint64, tag = "3")]
    pub sequence: u64,
    /// The cluster's number of namespaces.
    #[prost(uint32, tag = "4")]
    pub namespace_count: u32,
    #[prost(uint64, tag = "5")]
    pub created_ms: u64,
    /// The leader can publish nothing further.
    #[prost(bool, tag = "6")]
    pub is_sealed: bool,
    /// No namespace needs any log of the stream, named or not.
    #[prost(bool, tag = "7")]
    pub is_collected: bool,
    /// In namespace order. None is ever removed.
    #[prost(message, repeated, tag = "8")]
    pub entries: Vec<StreamEntry>,
    /// The number of the first of `logs`. The others follow without a gap.
    #[prost(uint32, tag = "9")]
    pub first_log: u32,
    #[prost(message, repeated, tag = "10")]
    pub logs: Vec<StreamLogInfo>,
    /// A copy of the last log, present until its upload is proven.
    #[prost(bytes = "bytes", optional, tag = "11")]
    #[serde(skip)]
    pub embedded_copy: Option<Bytes>,
    /// Second copies of the directories that no later log holds, which limit the damage of a log.
    #[prost(message, repeated, tag = "12")]
    #[serde(skip)]
    pub directories: Vec<Directory>,
}

impl StreamManifest {
    pub fn to_bytes(&self) -> Bytes {
        MANIFEST.encode(self)
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self, FormatError> {
        let manifest: Self = MANIFEST.decode(bytes)?;
        let namespaces = manifest.entries.iter().map(|entry| entry.namespace);
        let is_valid = (1..=SLOT_COUNT).contains(&(manifest.namespace_count as usize))
            && namespaces
                .chain([manifest.namespace_count])
                .is_sorted_by(|left, right| left < right)
            && u64::from(manifest.first_log) + (manifest.logs.len() as u64) < u32::MAX.into()
            && (manifest.embedded_copy.is_none() || !manifest.logs.is_empty());
        if is_valid { Ok(manifest) } else { Err(FormatError::Malformed(MANIFEST.name)) }
    }

    pub fn get_embedded_copy(&self, log: SegmentId) -> Option<&Bytes> {
        self.embedded_copy.as_ref().filter(|_| log.get_log_number() + 1 == self.get_next_log())
    }

    /// Returns the number of the log that follows `logs`.
    pub fn get_next_log(&self) -> u32 {
        self.first_log + self.logs.len() as u32
    }

    pub fn list_logs(&self) -> impl DoubleEndedIterator<Item = (SegmentId, StreamLogInfo)> {
        (self.first_log..self.get_next_log())
            .zip(&self.logs)
            .map(|(number, log)| (self.stream.get_log_id(number, log.attempt), *log))
    }

    pub fn find_entry(&self, namespace: NamespaceId) -> Option<&StreamEntry> {
        let index = self.entries.binary_search_by_key(&namespace.into(), |entry| entry.namespace);
        self.entries.get(index.ok()?)
    }
}

impl std::fmt::Debug for StreamManifest {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "StreamManifest(stream {}, sequence {})", self.stream, self.sequence)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::segment::LogMetadata;
    use crate::{Key, Record, SegmentBuilder, SegmentKind, SegmentOptions};

    #[test]
    fn every_flipped_bit_and_truncation_of_a_log_is_detected() {
        let id = StreamId::new(7).get_log_id(3, 0);
        let (mut bytes, mut entries) = (Vec::new(), Vec::new());
        for namespace in [2, 5] {
            let mut builder = SegmentBuilder::new(id, SegmentOptions::LOG);
            builder.add(Record::new_tombstone(Key { position: namespace, bytes: b"key" }).view());
            let (segment_bytes, segment) = builder.finish_log(&LogMetadata::default());
            let log = LogEntry { batch: 1, segment, ..LogEntry::default() };
            entries.push(DirectoryEntry {
                namespace: namespace as u32,
                batch: 1,
                offset: bytes.len() as u64,
                encoded_log: DirectoryEntry::encode_log(&log),
                ..DirectoryEntry::default()
            });
            bytes.extend(segment_bytes);
        }
        let directory = Directory { log: id, entries };
        let footer = StreamLogFooter { directory, earlier_directories: Vec::new() };
        bytes.extend(footer.to_bytes(bytes.len() as u64));

        let decode =
            |id, bytes: &[u8]| StreamLogFooter::from_intact_log(id, &bytes.to_vec().into());
        assert_eq!(decode(id, &bytes), Some(footer));
        assert_eq!(decode(StreamId::new(7).get_log_id(4, 0), &bytes), None);
        for bit_index in 0..bytes.len() * 8 {
            let mut damaged = bytes.clone();
            damaged[bit_index / 8] ^= 1 << (bit_index % 8);
            assert_eq!((decode(id, &damaged), decode(id, &bytes[..bit_index / 8])), (None, None));
        }
    }

    #[test]
    fn log_key_does_not_depend_on_the_namespace() {
        let stream = StreamId::new(7);
        let id = stream.get_log_id(3, 1);
        let key = id.get_object_key(0, SegmentKind::Log);
        assert_eq!(key, id.get_object_key(9, SegmentKind::Log));
        assert!(key.starts_with("w8000000000000007/log/"));
        assert_eq!(SegmentId::parse_object_key(&key), Some(id));
        assert_eq!((id.get_stream(), id.get_log_number()), (Some(stream), 3));
    }
}
