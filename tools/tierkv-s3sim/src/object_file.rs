//! One object as one file: a fixed-length text header with the ETag and checksum, then the bytes.
//!
//! A single rename publishes both, so a killed process never leaves an ETag beside other bytes.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::SystemTime;

use tempfile::{NamedTempFile, TempPath};

use crate::checksum::{Algorithm, Digests};
use crate::layout::{TEMPORARY_PREFIX, allow_missing};

const HEADER_LENGTH: u64 = 128;
/// The size of one file read, which bounds the memory of a download.
pub(crate) const CHUNK_LENGTH: u64 = 1 << 20;

/// The digests recorded at upload. Later damage to the file does not change them.
#[derive(Clone)]
pub(crate) struct Identity {
    /// Without quotation marks.
    pub etag: String,
    pub algorithm: Algorithm,
    /// In base64.
    pub checksum: String,
}

impl Identity {
    pub fn get_quoted_etag(&self) -> String {
        format!("\"{}\"", self.etag)
    }

    /// Evaluates an `If-Match` or `If-None-Match` list.
    pub fn matches_etag(&self, list: &str) -> bool {
        list.split(',').map(str::trim).any(|tag| tag == "*" || tag.trim_matches('"') == self.etag)
    }

    fn encode(&self) -> String {
        let line = format!("{} {} {}", self.etag, self.algorithm.get_header_name(), self.checksum);
        format!("{line:<width$}\n", width = HEADER_LENGTH as usize - 1)
    }

    fn decode(header: &[u8]) -> Option<Self> {
        let header = std::str::from_utf8(header).ok()?.strip_suffix('\n')?;
        let mut fields = header.split_ascii_whitespace();
        let identity = Self {
            etag: fields.next()?.to_owned(),
            algorithm: Algorithm::parse_header_name(fields.next()?)?,
            checksum: fields.next()?.to_owned(),
        };
        header.bytes().all(|byte| (b' '..=b'~').contains(&byte)).then_some(identity)
    }
}

/// An open object. It stays readable after the key is overwritten or deleted.
pub(crate) struct ObjectFile {
    file: File,
    pub identity: Identity,
    pub length: u64,
    pub modified: SystemTime,
}

impl ObjectFile {
    pub fn open(path: &Path) -> io::Result<Option<Self>> {
        let Some(file) = allow_missing(File::open(path))? else { return Ok(None) };
        let mut header = [0; HEADER_LENGTH as usize];
        file.read_exact_at(&mut header, 0)?;
        let identity = Identity::decode(&header)
            .ok_or_else(|| io::Error::other(format!("invalid header in {}", path.display())))?;
        let metadata = file.metadata()?;
        let length = metadata.len().saturating_sub(HEADER_LENGTH);
        Ok(Some(Self { file, identity, length, modified: metadata.modified()? }))
    }

    /// Reads up to `CHUNK_LENGTH` bytes of `offset..end`.
    pub fn read_chunk(&self, offset: u64, end: u64) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (end - offset).min(CHUNK_LENGTH) as usize];
        self.file.read_exact_at(&mut bytes, HEADER_LENGTH + offset)?;
        Ok(bytes)
    }

    /// Appends the first `length` bytes to `writer`.
    pub fn copy_prefix(&self, length: u64, writer: &mut ObjectWriter) -> io::Result<()> {
        (0..length)
            .step_by(CHUNK_LENGTH as usize)
            .try_for_each(|offset| writer.append(&self.read_chunk(offset, length)?))
    }
}

/// Flips the bits of `mask` in the object's byte at `offset`, and leaves the header as it was.
pub(crate) fn flip_bits(path: &Path, offset: u64, mask: u8) -> io::Result<()> {
    let file = File::options().read(true).write(true).open(path)?;
    let mut byte = [0];
    file.read_exact_at(&mut byte, HEADER_LENGTH + offset)?;
    file.write_all_at(&[byte[0] ^ mask], HEADER_LENGTH + offset)
}

/// Writes a temporary file, which is removed unless it is published.
pub(crate) struct ObjectWriter {
    file: NamedTempFile,
    algorithm: Algorithm,
    pub digests: Digests,
    pub length: u64,
}

impl ObjectWriter {
    /// Creates the file beside `destination`: renames across directories share one kernel lock.
    pub fn create(
        destination: &Path,
        algorithm: Algorithm,
        extra_algorithms: &[Algorithm],
    ) -> io::Result<Self> {
        let directory = destination.parent().expect("an object path is inside a bucket");
        let create = || tempfile::Builder::new().prefix(TEMPORARY_PREFIX).tempfile_in(directory);
        let file = match allow_missing(create())? {
            Some(file) => file,
            None => fs::create_dir_all(directory).and_then(|()| create())?,
        };
        let algorithms = [algorithm].into_iter();
        let digests = Digests::new(algorithms.chain(extra_algorithms.iter().copied()));
        Ok(Self { file, algorithm, digests, length: 0 })
    }

    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.digests.update(bytes);
        self.file.as_file().write_all_at(bytes, HEADER_LENGTH + self.length)?;
        self.length += bytes.len() as u64;
        Ok(())
    }

    /// Writes the header and closes the file. Without `etag`, the ETag is the MD5, which must be
    /// among the extra algorithms.
    pub fn finish(self, etag: Option<String>) -> io::Result<StagedObject> {
        let identity = Identity {
            etag: etag.unwrap_or_else(|| self.digests.get_hex(Algorithm::Md5)),
            algorithm: self.algorithm,
            checksum: self.digests.get_base64(self.algorithm),
        };
        self.file.as_file().write_all_at(identity.encode().as_bytes(), 0)?;
        Ok(StagedObject { path: self.file.into_temp_path(), identity, length: self.length })
    }
}

/// A complete upload that has not taken effect. It holds neither memory nor a file descriptor.
pub(crate) struct StagedObject {
    pub path: TempPath,
    pub identity: Identity,
    pub length: u64,
}

impl StagedObject {
    pub fn open(&self) -> io::Result<ObjectFile> {
        ObjectFile::open(&self.path)?.ok_or_else(|| io::ErrorKind::NotFound.into())
    }

    /// Returns the first `length` bytes as a new object, with the digests of those bytes.
    pub fn rewrite_prefix(&self, length: u64) -> io::Result<Self> {
        let mut writer =
            ObjectWriter::create(&self.path, self.identity.algorithm, &[Algorithm::Md5])?;
        self.open()?.copy_prefix(length, &mut writer)?;
        writer.finish(None)
    }
}
