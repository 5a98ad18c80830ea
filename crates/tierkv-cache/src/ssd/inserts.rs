//! The ways in which rows and metadata blocks enter the cache.

use std::io;

use bytes::Bytes;
use tierkv_format::{NamespaceId, Position, RecordRef, SegmentId};
use tierkv_runtime::TaskClass;

use super::item::{Item, encode_metadata};
use super::segment::{PendingKey, SegmentKey, UnwrittenGuard};
use super::selection::Selection;
use super::write_buffer::WriteBuffer;
use super::{AccessKind, COLD_HEAT, Components, DiskCache, FillSource, ReadOrigin, UNUSED_HEAT};

const MAX_DEFERRED_METADATA_BYTES: usize = 64 << 10;

/// The right to write the file of a new segment.
pub struct SegmentFill<'a>(&'a WriteBuffer, UnwrittenGuard);

impl SegmentFill<'_> {
    /// Caches a selection of `rows`, which must be ALL rows of the segment, each with its heat, and the
    /// metadata inserted since [`DiskCache::start_fill`]. They are visible on return, and are written
    /// in the background. Returns false if it skipped rows that were read, because the disk is behind.
    pub async fn write_rows<'a>(
        self,
        rows: impl Iterator<Item = (RecordRef<'a>, u8)>,
        source: FillSource,
    ) -> bool {
        Box::pin(self.0.add_file(self.1, Selection::new(rows).await, source)).await
    }
}

impl DiskCache {
    fn insert_item(&self, key: SegmentKey, item: Item<'_>, level: u8) {
        let Some(Components { appender, .. }) = &self.0 else { return };
        appender.insert(key, PendingKey::Item(item.get_position()), item.to_bytes(), level);
    }

    /// Caches a row that was fetched for a client's read.
    pub fn insert_row(&self, namespace: NamespaceId, id: SegmentId, record: RecordRef<'_>) {
        self.insert_row_for(namespace, id, record, AccessKind::Read);
    }

    /// Caches a row that was fetched from the store. Like all inserts, it never waits, is visible
    /// at once, and is dropped if 32 MiB of inserts already wait for the disk.
    pub fn insert_row_for(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        record: RecordRef<'_>,
        access: AccessKind,
    ) {
        let key = SegmentKey { namespace, id };
        if let Some(level) = access.get_initial_level() {
            self.insert_item(key, Item::Row(record), level);
        }
        if let (AccessKind::Read, Some(storage)) = (access, self.get_storage()) {
            storage.device.record_client_read(key, record, ReadOrigin::Store);
        }
    }

    /// Caches a row that a client of the owner of `namespace` has read. It reaches the disk within seconds,
    /// and [`Self::flush`] does not wait for that.
    pub fn insert_standby_row(&self, namespace: NamespaceId, id: SegmentId, record: RecordRef<'_>) {
        if let Some(Components { standby_writer, .. }) = &self.0 {
            standby_writer.insert_row(SegmentKey { namespace, id }, record);
        }
    }

    /// Like [`Self::write_metadata`], but small blocks wait like [`Self::insert_standby_row`], or for the
    /// segment's extract.
    pub async fn write_standby_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        blocks: &[(u64, Bytes)],
    ) {
        let Some(Components { standby_writer, .. }) = &self.0 else { return };
        let byte_count: usize = blocks.iter().map(|(_, block)| block.len()).sum();
        if byte_count > MAX_DEFERRED_METADATA_BYTES || standby_writer.is_half_full() {
            return self.write_metadata(namespace, id, blocks).await;
        }
        for (offset, block) in blocks {
            let key = SegmentKey { namespace, id };
            standby_writer.insert_metadata(key, *offset, encode_metadata(*offset, block));
        }
    }

    /// Records that the segment has no record at all at `position`, for any key.
    pub fn insert_absent(&self, namespace: NamespaceId, id: SegmentId, position: Position) {
        self.insert_item(SegmentKey { namespace, id }, Item::Absent(position), COLD_HEAT);
    }

    /// Caches a metadata block. It outlives all rows of its segment.
    pub fn insert_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        offset: u64,
        block: &[u8],
    ) {
        if let Some(Components { appender, .. }) = &self.0 {
            let body = encode_metadata(offset, block);
            appender.insert(
                SegmentKey { namespace, id },
                PendingKey::Metadata(offset),
                body,
                COLD_HEAT,
            );
        }
    }

    /// Writes all earlier inserts and fills. A bulk loader calls it to avoid overflowing the insert buffer.
    pub async fn flush(&self) {
        if let Some(Components { storage, appender, write_buffer, .. }) = &self.0 {
            // A cancelled caller must not abandon inserts that the flush has dequeued.
            let (appender, write_buffer) = (appender.clone(), write_buffer.clone());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            storage.env.spawn_detached(TaskClass::Background, async move {
                // Files that time out stay queued.
                let _ = write_buffer.write_files().await;
                appender.flush().await;
                let _ = sender.send(());
            });
            let _ = receiver.await;
        }
    }

    /// Returns whether further large inserts could cause inserts of rows to be dropped.
    pub fn has_insert_backlog(&self) -> bool {
        self.0.as_ref().is_some_and(|components| components.appender.is_half_full())
    }

    /// Like [`Self::insert_metadata`] for each offset and block, but waits for the disk, so that
    /// concurrent bulk loaders cannot overflow the insert buffer.
    pub async fn write_metadata(
        &self,
        namespace: NamespaceId,
        id: SegmentId,
        blocks: &[(u64, Bytes)],
    ) {
        let Some(Components { appender, .. }) = &self.0 else { return };
        let encode = |(offset, block): &(u64, Bytes)| {
            (PendingKey::Metadata(*offset), encode_metadata(*offset, block).into())
        };
        let bodies: Vec<_> = blocks.iter().map(encode).collect();
        if !Box::pin(appender.try_write(SegmentKey { namespace, id }, &bodies)).await {
            blocks
                .iter()
                .for_each(|(offset, block)| self.insert_metadata(namespace, id, *offset, block));
        }
    }

    /// Starts the file of a segment that was just created. Returns `None` if it must not be cached.
    pub fn start_fill(&self, namespace: NamespaceId, id: SegmentId) -> Option<SegmentFill<'_>> {
        let Components { storage, write_buffer, .. } = self.0.as_ref()?;
        if storage.device.get_capacity_bytes() == 0 {
            return None;
        }
        let segment = storage.catalog.admit_segment(SegmentKey { namespace, id })?;
        Some(SegmentFill(write_buffer, UnwrittenGuard::new(segment)?))
    }

    /// Caches a selection of `rows`, which must be ALL rows of the segment, each with its heat.
    ///
    /// Rows of at most [`UNUSED_HEAT`] take only free space, and the others displace colder data. Rows
    /// already cached remain. It encodes on the calling thread, and waits for the disk.
    pub fn write_extract<'a>(
        &'a self,
        namespace: NamespaceId,
        id: SegmentId,
        rows: impl IntoIterator<Item = (RecordRef<'a>, u8)>,
    ) -> impl Future<Output = ()> + Send + 'a {
        self.write_rows(SegmentKey { namespace, id }, rows.into_iter().collect(), true)
    }

    /// Like [`Self::write_extract`], for some of the segment's rows. Each call rewrites the file.
    pub fn write_partial_extract<'a>(
        &'a self,
        namespace: NamespaceId,
        id: SegmentId,
        rows: impl IntoIterator<Item = (RecordRef<'a>, u8)>,
    ) -> impl Future<Output = ()> + Send + 'a {
        self.write_rows(SegmentKey { namespace, id }, rows.into_iter().collect(), false)
    }

    async fn write_rows(
        &self,
        key: SegmentKey,
        mut rows: Vec<(RecordRef<'_>, u8)>,
        is_whole: bool,
    ) {
        let Some(Components { storage, evictor, write_buffer, .. }) = &self.0 else { return };
        rows.iter_mut().for_each(|(_, heat)| *heat = UNUSED_HEAT.max(*heat));
        let read_rows = rows.iter().filter(|(_, heat)| *heat >= COLD_HEAT);
        let read_bytes: usize =
            read_rows.map(|(row, _)| Item::Row(*row).get_encoded_length()).sum();
        let write = async {
            storage.list_directory().await?;
            let segment = storage.catalog.admit_segment(key).filter(|segment| segment.is_written());
            let Some(segment) = segment else { return Ok(()) };
            let mut selection = Selection::new(rows.into_iter()).await;
            selection.limit_to_space(storage, key.namespace, write_buffer.get_buffered_bytes());
            let mut changes = selection.into_changes(storage.row_cache.as_deref(), is_whole).await;
            let _space = evictor.reserve_space(changes.estimate_added_bytes()).await?;
            let guard = segment.lock_for_write().await.filter(|_| !changes.new_items.is_empty());
            let Some(guard) = guard else { return Ok(()) };
            let metadata_keys;
            (metadata_keys, changes.new_metadata) = segment.list_pending_metadata();
            storage.rewrite_file(&segment, &guard, changes).await?;
            segment.remove_pending(metadata_keys);
            io::Result::Ok(())
        };
        // The device has counted and logged any other error, and the rows are merely not cached.
        if Box::pin(write).await.is_err_and(|error| error.kind() == io::ErrorKind::TimedOut) {
            storage.device.counts.skipped_bytes_total.inc_by(read_bytes as u64);
            storage.device.counts.skipped_read_bytes_total.inc_by(read_bytes as u64);
        }
    }
}
