//! The common lookup, which is one small read of an open file, as a value that its caller
//! polls. See `journal/direct-ssd-reads.md`.

use std::io;
use std::sync::{Arc, OnceLock};
use std::task::{Context, Poll, ready};

use tierkv_format::{Key, NamespaceId, Position, Record, RecordRef, SegmentId};

use super::DiskCache;
use super::admission::Permit;
use super::device::Device;
use super::file::{CacheFile, RowLocation};
use super::level::AccessKind;
use super::pages::{Pages, copy_pages};
use super::read_queue::{PendingRead, QueueKind};
use super::segment::{Segment, SegmentKey};
use super::storage::Storage;
use crate::disk::{PAGE_BYTES, PageBuffer};

/// A larger row is left to lookups that share their reads and account for their memory.
const MAX_PAGE_COUNT: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RowLookup<T = Record> {
    Hit(T),
    /// The segment certainly has no record for the key.
    Absent,
    /// The cache does not know.
    Miss,
    /// The disk did not respond in time. It may hold the row.
    Stalled,
    /// The disk has too many reads queued. Fail the read: the object store would cost far more.
    Overloaded,
}

impl<T> RowLookup<T> {
    #[inline]
    pub fn map_row<U>(self, convert_row: impl FnOnce(T) -> U) -> RowLookup<U> {
        match self {
            Self::Hit(row) => RowLookup::Hit(convert_row(row)),
            Self::Absent => RowLookup::Absent,
            Self::Miss => RowLookup::Miss,
            Self::Stalled => RowLookup::Stalled,
            Self::Overloaded => RowLookup::Overloaded,
        }
    }

    pub(super) fn from_error(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::ResourceBusy => Self::Overloaded,
            io::ErrorKind::TimedOut => Self::Stalled,
            _ => Self::Miss,
        }
    }

    #[inline]
    pub(super) fn record_outcome(&self, device: &Device, access: AccessKind) {
        if matches!(self, Self::Hit(_)) && access != AccessKind::Read {
            device.counts.load_hits_total.inc();
        }
        match self {
            Self::Hit(_) => device.counts.hits_total.inc(),
            Self::Absent => device.counts.absences_total.inc(),
            Self::Miss | Self::Stalled => device.counts.misses_total.inc(),
            Self::Overloaded => device.counts.overloads_total.inc(),
        };
    }
}

/// Remembers the catalog entry of one segment, so that only its first lookup searches the catalog.
#[derive(Default)]
pub struct SegmentHandle(OnceLock<Arc<Segment>>);

enum ReadState {
    Pending { read: PendingRead, device_index: usize, _permit: Permit },
    Finished(io::Result<PageBuffer>),
    Answered(RowLookup),
}

/// A started lookup. Its caller either calls [`Self::wait_for_answer`] at once, or polls it for at
/// most [`super::SLOW_READ_DURATION`] before that.
pub struct RowRead {
    storage: Arc<Storage>,
    file: Arc<CacheFile>,
    location: RowLocation,
    state: ReadState,
}

impl DiskCache {
    /// Starts a lookup of `position` in segment `id`, for which the caller keeps `handle`. Returns
    /// `None` if the lookup needs [`Self::get_row_for`], or if `may_start` returns false.
    #[inline]
    pub fn start_row_read(
        &self,
        (namespace, id): (NamespaceId, &SegmentId),
        handle: &SegmentHandle,
        position: Position,
        may_start: impl FnOnce() -> bool,
    ) -> Option<RowRead> {
        let storage = &self.0.as_ref()?.storage;
        let Storage { catalog, device, env, .. } = &**storage;
        let segment = handle.0.get().or_else(|| {
            let segment = catalog.find_segment(SegmentKey { namespace, id: *id })?;
            Some(handle.0.get_or_init(|| segment))
        })?;
        debug_assert!(segment.key == SegmentKey { namespace, id: *id }, "handle is not that of id");
        let file = segment.get_file_for(position)?;
        let source = file.get_pages();
        let location = file.locate_row(position)?;
        let (first_page, page_count) = location.get_page_span();
        let device_index = match &source {
            Pages::Disk(disk_file) => disk_file.get_device_index(),
            Pages::Memory(_) => 0,
        };
        let queue = device.get_read_queue(device_index);
        if !(1..=MAX_PAGE_COUNT).contains(&page_count) || queue.is_bypassed() || !may_start() {
            return None;
        }
        let _permit = device.admission.try_admit(env, || device.get_read_counts())?;
        let state = match source {
            Pages::Disk(disk_file) => {
                let read = queue.start_read(disk_file, first_page, page_count, QueueKind::Lookup);
                ReadState::Pending { read, device_index, _permit }
            }
            Pages::Memory(chunks) => {
                ReadState::Finished(Ok(copy_pages(&chunks.read(), first_page, page_count)))
            }
        };
        Some(RowRead { storage: storage.clone(), file, location, state })
    }
}

impl RowRead {
    pub fn get_segment_id(&self) -> SegmentId {
        self.file.get_segment_id()
    }

    #[inline]
    pub fn poll_pages(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let ReadState::Pending { read, device_index, .. } = &mut self.state {
            let device = &self.storage.device;
            let result = ready!(device.get_read_queue(*device_index).poll_lookup(read, context));
            self.state = ReadState::Finished(device.record_read(result));
        }
        Poll::Ready(())
    }

    /// Returns the result of `use_row` for the row of `key`, if the pages have arrived and hold one.
    /// After `None`, [`Self::wait_for_answer`] gives the answer without another read.
    #[inline]
    pub fn try_use_row<T>(
        &mut self,
        key: Key<'_>,
        mut use_row: impl FnMut(RecordRef<'_>) -> Option<T>,
    ) -> Option<T> {
        let ReadState::Finished(Ok(bytes)) = &self.state else { return None };
        let convert_row = |record: RecordRef<'_>| use_row(record).ok_or_else(|| record.to_record());
        self.state =
            ReadState::Answered(match self.find_row(key, AccessKind::Read, bytes, convert_row) {
                RowLookup::Hit(Ok(output)) => return Some(output),
                RowLookup::Hit(Err(record)) => RowLookup::Hit(record),
                RowLookup::Absent => RowLookup::Absent,
                RowLookup::Miss | RowLookup::Stalled | RowLookup::Overloaded => RowLookup::Miss,
            });
        None
    }

    #[inline]
    fn find_row<T>(
        &self,
        key: Key<'_>,
        access: AccessKind,
        bytes: &[u8],
        convert_row: impl FnMut(RecordRef<'_>) -> T,
    ) -> RowLookup<T> {
        let (device, file) = (&self.storage.device, &self.file);
        let answer = match &self.location {
            RowLocation::Extract(pages) => {
                file.find_in_pages(device, key, access, (pages.clone(), bytes), convert_row)
            }
            RowLocation::Log(entry) => {
                let frame = bytes.get(entry.location.offset as usize % PAGE_BYTES..);
                file.find_in_frame(
                    device,
                    key,
                    access,
                    (*entry, frame.unwrap_or_default()),
                    convert_row,
                )
            }
        };
        answer.record_outcome(device, access);
        answer
    }

    /// `key` has the position with which the lookup started.
    pub async fn wait_for_answer(mut self, key: Key<'_>, access: AccessKind) -> RowLookup {
        let device = &self.storage.device;
        let result = match std::mem::replace(&mut self.state, ReadState::Answered(RowLookup::Miss))
        {
            ReadState::Answered(answer) => return answer,
            ReadState::Finished(result) => result,
            ReadState::Pending { read, device_index, _permit } => {
                let (queue, page_count) =
                    (device.get_read_queue(device_index), self.location.get_page_span().1);
                device.record_read(
                    queue.finish_read(read, page_count, QueueKind::Lookup, false).await,
                )
            }
        };
        match result {
            Ok(bytes) => self.find_row(key, access, &bytes, |record| record.to_record()),
            Err(error) => {
                let answer = RowLookup::from_error(error);
                answer.record_outcome(device, access);
                answer
            }
        }
    }
}
