//! Makes erasure wait for streams that a restored or recreated manifest no longer names (C8).

use std::collections::BTreeMap;

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use tierkv_format::id::{STREAM_LOG_PREFIX, STREAM_MANIFEST_PREFIX};
use tierkv_format::{Attachment, Manifest, StreamId, StreamManifest};
use tierkv_store::{ListedName, Priority};

use crate::Admin;
use crate::manifests::ManifestPair;

const READ_CONCURRENCY: usize = 32;

/// Adds an ended attachment without batches to `manifest`, for each of `streams` that it does not name.
pub(super) fn add_attachments(manifest: &mut Manifest, streams: &[StreamId]) {
    let named_streams = manifest.list_streams(u64::MAX);
    for &stream in streams.iter().filter(|stream| !named_streams.contains(stream)) {
        manifest.attachments.push(Attachment {
            stream,
            number: manifest.sequence,
            first_batch: manifest.last_batch + 1,
            through_batch: Some(manifest.last_batch),
        });
    }
}

impl Admin {
    /// Returns the manifests of each stream that has a log, or a copy of one in a manifest.
    pub(super) async fn list_streams_with_data(
        &self,
    ) -> Result<BTreeMap<StreamId, ManifestPair<StreamManifest>>> {
        let parse_name = |name: &str| {
            let value = name.split_once('/').and_then(|(id, _)| u64::from_str_radix(id, 16).ok());
            value.map(StreamId::new).map_or(ListedName::Malformed, ListedName::Selected)
        };
        let list = |prefix| self.store.list_confirmed(prefix, Priority::Compaction, parse_name);
        let streams_with_logs = list(STREAM_LOG_PREFIX).await?;
        let streams = &list(STREAM_MANIFEST_PREFIX).await? | &streams_with_logs;
        let reads = stream::iter(streams).map(async |stream| {
            let pair = self.read_pair::<StreamManifest>(stream).await?;
            let has_data = streams_with_logs.contains(&stream)
                || pair.find_void().is_some()
                || pair.list_intact().iter().any(|manifest| manifest.embedded_copy.is_some());
            anyhow::Ok(has_data.then_some((stream, pair)))
        });
        let pairs: Vec<_> = reads.buffered(READ_CONCURRENCY).try_collect().await?;
        Ok(pairs.into_iter().flatten().collect())
    }
}
