//! Lookups of rows and metadata blocks.

use std::io;
use std::ops::{Range, RangeInclusive};

use bytes::Bytes;
use tierkv_format::{Key, NamespaceId, Position, Record, RecordRef, SegmentId};
use tierkv_runtime::instrument::record_probe;

use super::device::ReadClass;
use super::item::{Item, METADATA_HEADER_BYTES};
use super::storage::Storage;
use super::{AccessKind, DiskCache, RowLookup};

impl DiskCache {
    /// Looks up `key` for a client's read.
    pub fn get_row(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        key: Key<'_>,
    ) -> impl Future<Output = RowLookup> {
        self.get_row_for(namespace, id, key, AccessKind::Read)
    }

    /// Looks up `key` in one segment, normally with one disk read on the calling thread.
    pub async fn get_row_for(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        key: Key<'_>,
        access: AccessKind,
    ) -> RowLookup {
        let Some(Storage { device, env, .. }) = self.get_storage() else { return RowLookup::Miss };
        let answer = 'answer: {
            let Some((_, segment)) = self.find_segment(namespace, id) else {
                break 'answer RowLookup::Miss;
            };
            if let Some(answer) = segment.find_pending_row(key, access) {
                break 'answer answer;
            }
            let Some(_permit) = device.admission.try_admit(env, || device.get_read_counts()) else {
                // The backlog of a stall is no overload.
                if device.is_recovering() {
                    break 'answer RowLookup::Stalled;
                }
                record_probe("cache.lookup_refused");
                break 'answer RowLookup::Overloaded;
            };
            match segment.load_file(device, ReadClass::Lookup).await {
                Ok(Some(file)) => file.find_row(device, key, access).await,
                result => result.map(|_| RowLookup::Miss),
            }
            .unwrap_or_else(RowLookup::from_error)
        };
        answer.record_outcome(device, access);
        answer
    }

    /// Returns the bytes that were passed to [`Self::insert_metadata`].
    pub async fn get_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
    ) -> Option<Bytes> {
        let find = async {
            let (device, segment) = self.find_segment(namespace, id)?;
            if let Some(body) = segment.find_pending_metadata(offset) {
                return Some(body);
            }
            let file = segment.load_file(device, ReadClass::Lookup).await.ok()??;
            file.find_metadata(device, offset, ReadClass::Lookup).await.ok()?
        };
        self.count_metadata_lookup(find.await.map(|body| body.slice(METADATA_HEADER_BYTES..)))
    }

    /// Returns `range` of the bytes that were passed to [`Self::insert_metadata`], with one small
    /// read. They are NOT verified, so they must carry their own checksum.
    pub async fn get_metadata_range(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
        range: Range<usize>,
    ) -> Option<Bytes> {
        let find = async {
            let (device, segment) = self.find_segment(namespace, id)?;
            if let Some(body) = segment.find_pending_metadata(offset) {
                return body[METADATA_HEADER_BYTES..].get(range).map(Bytes::copy_from_slice);
            }
            let file = segment.load_file(device, ReadClass::Lookup).await.ok()??;
            file.read_metadata_range(device, offset, range).await.ok()?
        };
        self.count_metadata_lookup(find.await)
    }

    fn count_metadata_lookup(&self, block: Option<Bytes>) -> Option<Bytes> {
        let counts = &self.get_storage()?.device.counts;
        if block.is_some() { &counts.metadata_hits_total } else { &counts.metadata_misses_total }
            .inc();
        block
    }

    /// Passes each cached row in `positions` to `visit`, in no order and possibly twice. Returns
    /// whether these were all rows of the segment in that range.
    async fn visit_rows(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        positions: RangeInclusive<Position>,
        mut visit: impl FnMut(RecordRef<'_>),
    ) -> io::Result<bool> {
        let Some((device, segment)) = self.find_segment(namespace, id) else {
            return Ok(false);
        };
        let mut visit_item = |item: Item<'_>| match item {
            Item::Row(record) if positions.contains(&record.get_position()) => visit(record),
            _ => {}
        };
        let mut bodies: Vec<_> = segment.list_pending().into_iter().map(|(_, body)| body).collect();
        let mut is_complete = false;
        if let Some(file) = segment.load_file(device, ReadClass::Maintenance).await? {
            let pages = file.index.find_pages(*positions.start(), *positions.end());
            let visit_stored = |_, item: Item<'_>| visit_item(item);
            is_complete =
                file.scan_items(device, &mut file.create_decoder(), pages, visit_stored).await?
                    && file.is_complete;
            let log_items = file.read_log_items(device).await?;
            bodies.extend(log_items.into_iter().map(|(body, _)| body));
        }
        bodies.iter().filter_map(|body| Item::parse(body)).for_each(|(item, _)| visit_item(item));
        Ok(is_complete)
    }

    /// Returns the sorted cached rows in `positions`, and whether the segment has no others there.
    pub async fn read_rows(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        positions: RangeInclusive<Position>,
    ) -> (Vec<Record>, bool) {
        let mut rows = Vec::new();
        let collect = |record: RecordRef<'_>| rows.push(record.to_record());
        let is_complete = self.visit_rows(namespace, id, positions, collect).await.unwrap_or(false);
        rows.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
        rows.dedup();
        (rows, is_complete)
    }
}
