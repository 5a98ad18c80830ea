//! Encoding and uploading a log segment.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tierkv_format::segment::LogMetadata;
use tierkv_format::{
    NamespaceId, RecordRef, SegmentBuilder, SegmentId, SegmentInfo, SegmentKind, SegmentOptions,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{HedgePolicy, Priority, StoreError};

use crate::backoff::Backoff;
use crate::engine::Engine;

/// An encoded log segment that may not be in the store yet.
#[derive(Clone)]
pub(crate) struct LogSegment {
    pub info: SegmentInfo,
    pub bytes: Bytes,
    pub metadata: Arc<LogMetadata>,
}

impl LogSegment {
    pub fn encode<'a>(
        id: SegmentId,
        records: impl Iterator<Item = RecordRef<'a>> + Clone,
        metadata: Arc<LogMetadata>,
    ) -> Self {
        let byte_count: usize = records.clone().map(|record| record.as_bytes().len()).sum();
        let capacity_bytes = byte_count + byte_count / 256 + metadata.get_byte_count() + 256;
        let mut builder =
            SegmentBuilder::new(id, SegmentOptions { capacity_bytes, ..SegmentOptions::LOG });
        records.for_each(|record| builder.add(record));
        let (bytes, info) = builder.finish_log(&metadata);
        Self { info, bytes, metadata }
    }

    /// Uploads the segment until its stored bytes are proven (W1), under a new ID from
    /// `allocate_id` after each damaged upload. Returns the description of the proven object.
    pub async fn upload(
        mut self,
        engine: &Engine,
        namespace: NamespaceId,
        allocate_id: impl Fn() -> SegmentId,
    ) -> SegmentInfo {
        let mut backoff = Backoff::new(Duration::from_secs(1));
        loop {
            let key = self.info.id.get_object_key(namespace, SegmentKind::Log);
            let result = match engine.get_commit_copy_count() as u32 - 1 {
                0 => engine.store.create(&key, self.bytes.clone(), Priority::Commit).await,
                max_count => {
                    let policy = HedgePolicy { delay: Duration::ZERO, max_count };
                    engine.store.create_with_hedges(&key, self.bytes.clone(), policy).await
                }
            };
            match result {
                Ok(()) => return self.info,
                Err(StoreError::Damaged { .. }) => {
                    record_probe("engine.log_uploaded_again");
                    let decoded = tierkv_format::decode_segment(&self.info, self.bytes)
                        .expect("this process encoded the segment");
                    self = Self::encode(
                        allocate_id(),
                        decoded.records.iter().map(|record| record.view()),
                        self.metadata.clone(),
                    );
                }
                Err(error) => tracing::debug!(namespace, %error, "the log upload failed"),
            }
            backoff.wait(&engine.env).await;
        }
    }
}
