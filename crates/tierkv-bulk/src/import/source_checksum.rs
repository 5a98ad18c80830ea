//! Verifying a downloaded source. An ETag is no MD5 under SSE-KMS, so only stated checksums count.

use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Result, ensure};
use crc_fast::CrcAlgorithm;
use sha2::Digest;
use tierkv_store::ChecksumAlgorithm;

fn visit_chunks(path: &Path, mut visit: impl FnMut(&[u8])) -> Result<()> {
    let mut reader = BufReader::with_capacity(1 << 20, File::open(path)?);
    while let length @ 1.. = reader.fill_buf()?.len() {
        visit(reader.buffer());
        reader.consume(length);
    }
    Ok(())
}

fn compute_crc(path: &Path, algorithm: CrcAlgorithm, byte_count: usize) -> Result<Vec<u8>> {
    let mut digest = crc_fast::Digest::new(algorithm);
    visit_chunks(path, |chunk| digest.update(chunk))?;
    Ok(digest.finalize().to_be_bytes()[8 - byte_count..].to_vec())
}

fn compute_digest<D: Digest>(path: &Path) -> Result<Vec<u8>> {
    let mut digest = D::new();
    visit_chunks(path, |chunk| digest.update(chunk))?;
    Ok(digest.finalize().to_vec())
}

pub fn verify_checksums(path: &Path, checksums: &[(ChecksumAlgorithm, Vec<u8>)]) -> Result<()> {
    for (algorithm, expected) in checksums {
        let actual = match algorithm {
            ChecksumAlgorithm::Crc32 => compute_crc(path, CrcAlgorithm::Crc32IsoHdlc, 4),
            ChecksumAlgorithm::Crc32c => compute_crc(path, CrcAlgorithm::Crc32Iscsi, 4),
            ChecksumAlgorithm::Crc64Nvme => compute_crc(path, CrcAlgorithm::Crc64Nvme, 8),
            ChecksumAlgorithm::Sha1 => compute_digest::<sha1::Sha1>(path),
            ChecksumAlgorithm::Sha256 => compute_digest::<sha2::Sha256>(path),
        }?;
        ensure!(actual == *expected, "it is damaged: its {algorithm:?} checksum does not match");
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_algorithm_accepts_only_its_check_value() {
        let file = tempfile::NamedTempFile::new().unwrap();
        for (algorithm, digits) in [
            (ChecksumAlgorithm::Crc32, "cbf43926"),
            (ChecksumAlgorithm::Crc32c, "e3069283"),
            (ChecksumAlgorithm::Crc64Nvme, "ae8b14860a799888"),
            (ChecksumAlgorithm::Sha1, "f7c3bc1d808e04732adf679965ccc34ca7ae3441"),
            (
                ChecksumAlgorithm::Sha256,
                "15e2b0d3c33891ebb0f1ef609ec419420c20e320ce94c65fbc8c3312448eb225",
            ),
        ] {
            let parse_byte = |index| u8::from_str_radix(&digits[index..index + 2], 16).unwrap();
            let checksums = [(algorithm, (0..digits.len()).step_by(2).map(parse_byte).collect())];
            for (content, is_intact) in [("123456789", true), ("123456788", false)] {
                std::fs::write(&file, content).unwrap();
                assert_eq!(
                    verify_checksums(file.path(), &checksums).is_ok(),
                    is_intact,
                    "{algorithm:?}"
                );
            }
        }
    }
}
