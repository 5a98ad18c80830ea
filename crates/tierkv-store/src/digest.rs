//! The two digests that S3 reports for an object.

use md5::{Digest, Md5};
use tierkv_runtime::yield_if_due;

use crate::backend::ETag;

/// Returns the CRC-64/NVME of `bytes`, as in `x-amz-checksum-crc64nvme`.
pub(crate) fn compute_crc64(bytes: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, bytes)
}

/// Is [`compute_crc64`] with yield points.
pub(crate) async fn compute_crc64_in_slices(bytes: &[u8]) -> u64 {
    let mut digest = crc_fast::Digest::new(crc_fast::CrcAlgorithm::Crc64Nvme);
    visit_chunks(bytes, |chunk| digest.update(chunk)).await;
    digest.finalize()
}

async fn visit_chunks(bytes: &[u8], mut visit: impl FnMut(&[u8])) {
    const CHUNK_BYTES: usize = 32 << 10;
    let (chunks, remainder) = bytes.as_chunks::<CHUNK_BYTES>();
    for chunk in chunks {
        visit(chunk);
        yield_if_due(CHUNK_BYTES).await;
    }
    visit(remainder);
}

/// Returns the ETag that S3 gives `bytes` after a single PUT without SSE-KMS.
pub(crate) fn compute_md5_etag(bytes: &[u8]) -> ETag {
    format_etag(Md5::new_with_prefix(bytes))
}

fn format_etag(digest: Md5) -> ETag {
    format!("\"{:032x}\"", u128::from_be_bytes(digest.finalize().into()))
}

fn is_etag_of(etag: &str, digest: Md5) -> bool {
    etag.trim_matches('"').eq_ignore_ascii_case(format_etag(digest).trim_matches('"'))
}

pub(crate) fn is_md5_etag(etag: &str, bytes: &[u8]) -> bool {
    is_etag_of(etag, Md5::new_with_prefix(bytes))
}

/// Is [`is_md5_etag`] with yield points.
pub(crate) async fn is_md5_etag_in_slices(etag: &str, bytes: &[u8]) -> bool {
    let mut digest = Md5::new();
    visit_chunks(bytes, |chunk| digest.update(chunk)).await;
    is_etag_of(etag, digest)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn sliced_digests_equal_whole_ones() {
        let bytes: Vec<u8> = (0..100_000u32).flat_map(u32::to_le_bytes).collect();
        assert_eq!(compute_crc64_in_slices(&bytes).await, compute_crc64(&bytes));
        assert!(is_md5_etag_in_slices(&compute_md5_etag(&bytes), &bytes).await);
        assert!(!is_md5_etag_in_slices(&compute_md5_etag(&bytes[1..]), &bytes).await);
    }

    #[test]
    fn digests_match_published_check_values() {
        assert_eq!(compute_crc64(b"123456789"), 0xae8b_1486_0a79_9888);
        assert_eq!(compute_md5_etag(b"a"), "\"0cc175b9c0f1b6a831c399e269772661\"");
        assert!(is_md5_etag("0CC175B9C0F1B6A831C399E269772661", b"a"));
        assert!(!is_md5_etag("0cc175b9c0f1b6a831c399e269772661", b"b"));
    }
}
