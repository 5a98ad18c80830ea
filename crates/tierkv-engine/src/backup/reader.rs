//! What a backup reads of a namespace, without its owner.

use std::sync::Arc;

use tierkv_format::{Manifest, NamespaceId, Record};
use tierkv_tree::TreeContext;

use crate::error::EngineError;
use crate::log_reader::LogReader;
use crate::manifest::read_head;
use crate::stored_snapshot::StoredSnapshot;

impl LogReader {
    /// Returns the head with the batches of its stream, which include all that were published before
    /// this reader was created. It omits the following logs, whose numbers a later owner may reuse (Z2).
    pub async fn read_published_manifest(
        &self,
        namespace: NamespaceId,
    ) -> Result<Manifest, EngineError> {
        let mut manifest = Manifest::clone(&read_head(self.get_store(), namespace).await?.manifest);
        if let Some(attachment) = manifest.get_open_attachment() {
            let stream = self.read_recent_head(attachment.stream).await?;
            self.read_named_tail(&manifest, &stream.manifest).await?.append_to(&mut manifest);
        }
        Ok(manifest)
    }

    /// Returns the newest record of each key in the logs of `manifest`, in record order.
    pub async fn read_unflushed_records(
        &self,
        context: Arc<TreeContext>,
        manifest: &Manifest,
    ) -> Result<Vec<Record>, EngineError> {
        Ok(StoredSnapshot::read_logs(context, self, manifest, 0).await?.logged_records)
    }
}
