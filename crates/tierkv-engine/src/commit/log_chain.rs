//! Decides what each new log segment says about the batches before it.

use std::collections::BTreeMap;

use tierkv_format::Manifest;
use tierkv_format::segment::{LogMetadata, PositionDigest};

/// Every swap uploads the digests in the manifest again, so above this size a log takes them over.
const MAX_MANIFEST_DIGEST_BYTES: usize = 8 << 10;

pub(crate) struct LogChain {
    /// The newest batch that has records or a FLUSHALL, or that preceded this epoch.
    last_changing_batch: u64,
}

impl LogChain {
    pub fn new(last_batch: u64) -> Self {
        Self { last_changing_batch: last_batch }
    }

    /// Takes the batches in order, and returns [`LogMetadata::required_batch`] for each.
    pub fn add_batch(&mut self, batch: u64, has_records: bool, is_clearing: bool) -> u64 {
        let required_batch = if is_clearing { batch } else { self.last_changing_batch };
        if has_records || is_clearing {
            self.last_changing_batch = batch;
        }
        required_batch
    }
}

/// The digests that no log segment holds yet, by batch.
pub(crate) struct PendingDigests(BTreeMap<u64, PositionDigest>);

impl PendingDigests {
    pub fn new(manifest: &Manifest) -> Self {
        let logs = manifest.split_merged_logs().1.iter();
        Self(logs.filter_map(|log| Some((log.batch, log.digest.clone()?))).collect())
    }

    /// Adds the digest of `batch`, and moves the earlier ones to its `metadata` if they are large.
    pub fn add_digest(&mut self, batch: u64, digest: PositionDigest, metadata: &mut LogMetadata) {
        let earlier = self.0.range(..batch).map(|(_, digest)| digest.get_byte_count());
        if earlier.sum::<usize>() > MAX_MANIFEST_DIGEST_BYTES {
            let later = self.0.split_off(&batch);
            metadata.earlier_digests = std::mem::replace(&mut self.0, later);
        }
        self.0.insert(batch, digest);
    }

    /// Removes the digests of the batches that are in the runs or the merged logs of `manifest`.
    pub fn remove_flushed(&mut self, manifest: &Manifest) {
        self.0 = self.0.split_off(&(manifest.get_merged_batch() + 1));
    }
}
