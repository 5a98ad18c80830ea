//! Builds the segments of a run without an owner. Machines share a run by ranges of positions.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{Key, NamespaceId, ObjectInfo, Position, RecordRef, RunIndex, RunPart};

use crate::context::{SegmentAllocator, TreeContext};
use crate::error::ReadError;
use crate::source::Source;
use crate::writer::{RunSize, RunWriter, Uploader};

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    #[error("the record at position {0:016x} is outside the builder's range")]
    OutOfRange(Position),
    #[error("the key at position {0:016x} is not greater than the previous key")]
    OutOfOrder(Position),
    #[error(transparent)]
    Upload(#[from] ReadError),
}

/// One builder's share of a run.
#[derive(Clone, Debug)]
pub struct RunRange {
    pub namespace: NamespaceId,
    pub positions: RangeInclusive<Position>,
    /// The estimated sizes of the whole run and of all older runs, before compression. They select
    /// the codec and the width of the filters.
    pub run_bytes: u64,
    pub older_bytes: u64,
}

/// Uploads sorted records as verified segments and run indexes. It holds at most three segments in
/// memory. After an upload error it must be discarded.
pub struct RunBuilder {
    uploader: Uploader,
    writer: RunWriter,
    positions: RangeInclusive<Position>,
    last_position: Option<Position>,
    last_key: Vec<u8>,
}

impl RunBuilder {
    /// The longest store outage that a build outlasts.
    pub const RETRY_TIMEOUT: Duration = Duration::from_secs(300);

    /// The caller keeps the objects that `allocator` names from garbage collection.
    pub fn new(
        context: Arc<TreeContext>,
        allocator: Arc<dyn SegmentAllocator>,
        range: RunRange,
    ) -> Self {
        let mut uploader =
            Uploader::new(Arc::new(Source::new(context, range.namespace)), allocator);
        uploader.retry_timeout = Self::RETRY_TIMEOUT;
        let run_size = RunSize { record_bytes: range.run_bytes, older_bytes: range.older_bytes };
        let writer = RunWriter::new(uploader.clone(), run_size, range.run_bytes);
        Self {
            uploader,
            writer,
            positions: range.positions,
            last_position: None,
            last_key: Vec::new(),
        }
    }

    pub async fn add_record(&mut self, record: RecordRef<'_>) -> Result<(), BuildError> {
        let key = record.get_key();
        if !self.positions.contains(&key.position) {
            return Err(BuildError::OutOfRange(key.position));
        }
        if self.last_position.is_some_and(|position| key <= Key { position, bytes: &self.last_key })
        {
            return Err(BuildError::OutOfOrder(key.position));
        }
        self.last_position = Some(key.position);
        key.bytes.clone_into(&mut self.last_key);
        Ok(self.writer.add(record, 0).await?)
    }

    /// Uploads one run index that lists all segments, for an owner to verify.
    pub async fn finish_as_index(self) -> Result<ObjectInfo, BuildError> {
        let segments = self.writer.finish().await?.into_iter().map(Arc::unwrap_or_clone).collect();
        Ok(self.uploader.upload_object(RunIndex { segments }.to_bytes()).await?)
    }

    /// Returns this range's parts. Those of all ranges, in position order, are the run.
    pub async fn finish(self) -> Result<Vec<RunPart>, BuildError> {
        let parts = self.uploader.create_parts(&self.writer.finish().await?).await?;
        Ok(parts.iter().map(|part| part.info.clone()).collect())
    }
}
