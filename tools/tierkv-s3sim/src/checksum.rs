//! The digests that S3 verifies and returns.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use crc_fast::CrcAlgorithm;
use sha2::Digest;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Algorithm {
    Md5,
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

impl Algorithm {
    /// The algorithms that have an `x-amz-checksum-*` header.
    pub const CHECKSUMS: [Self; 5] =
        [Self::Crc32, Self::Crc32c, Self::Crc64Nvme, Self::Sha1, Self::Sha256];

    pub fn get_header_name(self) -> &'static str {
        match self {
            Self::Md5 => "content-md5",
            Self::Crc32 => "x-amz-checksum-crc32",
            Self::Crc32c => "x-amz-checksum-crc32c",
            Self::Crc64Nvme => "x-amz-checksum-crc64nvme",
            Self::Sha1 => "x-amz-checksum-sha1",
            Self::Sha256 => "x-amz-checksum-sha256",
        }
    }

    pub fn parse_header_name(name: &str) -> Option<Self> {
        Self::CHECKSUMS.into_iter().find(|known| known.get_header_name().eq_ignore_ascii_case(name))
    }
}

enum Hasher {
    Md5(md5::Md5),
    Crc { digest: Box<crc_fast::Digest>, width_bytes: usize },
    Sha1(sha1::Sha1),
    Sha256(sha2::Sha256),
}

impl Hasher {
    fn new(algorithm: Algorithm) -> Self {
        let create_crc = |algorithm, width_bytes| Self::Crc {
            digest: Box::new(crc_fast::Digest::new(algorithm)),
            width_bytes,
        };
        match algorithm {
            Algorithm::Md5 => Self::Md5(md5::Md5::new()),
            Algorithm::Crc32 => create_crc(CrcAlgorithm::Crc32IsoHdlc, 4),
            Algorithm::Crc32c => create_crc(CrcAlgorithm::Crc32Iscsi, 4),
            Algorithm::Crc64Nvme => create_crc(CrcAlgorithm::Crc64Nvme, 8),
            Algorithm::Sha1 => Self::Sha1(sha1::Sha1::new()),
            Algorithm::Sha256 => Self::Sha256(sha2::Sha256::new()),
        }
    }
}

/// Computes several digests of one byte stream.
pub(crate) struct Digests(Vec<(Algorithm, Hasher)>);

impl Digests {
    pub fn new(algorithms: impl IntoIterator<Item = Algorithm>) -> Self {
        let mut hashers: Vec<(Algorithm, Hasher)> = Vec::new();
        for algorithm in algorithms {
            if hashers.iter().all(|(known, _)| *known != algorithm) {
                hashers.push((algorithm, Hasher::new(algorithm)));
            }
        }
        Self(hashers)
    }

    pub fn update(&mut self, bytes: &[u8]) {
        for (_, hasher) in &mut self.0 {
            match hasher {
                Hasher::Md5(hasher) => hasher.update(bytes),
                Hasher::Crc { digest, .. } => crc_fast::Digest::update(digest, bytes),
                Hasher::Sha1(hasher) => hasher.update(bytes),
                Hasher::Sha256(hasher) => hasher.update(bytes),
            }
        }
    }

    /// Returns the digest so far. `algorithm` must be one of those passed to `new`.
    pub fn get_digest(&self, algorithm: Algorithm) -> Vec<u8> {
        let entry = self.0.iter().find(|(known, _)| *known == algorithm);
        match &entry.expect("the algorithm was passed to Digests::new").1 {
            Hasher::Md5(hasher) => hasher.clone().finalize().to_vec(),
            Hasher::Crc { digest, width_bytes } => {
                crc_fast::Digest::finalize(digest).to_be_bytes()[8 - width_bytes..].to_vec()
            }
            Hasher::Sha1(hasher) => hasher.clone().finalize().to_vec(),
            Hasher::Sha256(hasher) => hasher.clone().finalize().to_vec(),
        }
    }

    pub fn get_base64(&self, algorithm: Algorithm) -> String {
        STANDARD.encode(self.get_digest(algorithm))
    }

    pub fn get_hex(&self, algorithm: Algorithm) -> String {
        hex::encode(self.get_digest(algorithm))
    }
}
