//! The interface to one bucket: one request per call, with no retry and no timeout.

use std::fmt;
use std::ops::Range;

use async_trait::async_trait;
use bytes::Bytes;

use crate::digest::{compute_crc64, compute_crc64_in_slices, is_md5_etag, is_md5_etag_in_slices};

/// The most keys that one [`Backend::delete`] request may name.
pub const MAX_DELETE_KEY_COUNT: usize = 1000;

/// An opaque entity tag, exactly as the store sent it.
pub type ETag = String;

/// The precondition of a PUT.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Condition {
    None,
    /// `If-None-Match: *`
    IfAbsent,
    /// `If-Match`
    IfMatch(ETag),
}

/// A whole object as it was received. The download may be damaged: the caller verifies it.
#[derive(Clone, PartialEq, Eq)]
pub struct Object {
    pub bytes: Bytes,
    pub etag: ETag,
}

impl Object {
    /// Returns whether the ETag is the MD5 of `bytes`, so that they are what the upload stored (H1).
    pub fn is_etag_md5(&self) -> bool {
        is_md5_etag(&self.etag, &self.bytes)
    }
}

impl fmt::Debug for Object {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "Object({} bytes, ETag {})", self.bytes.len(), self.etag)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ChecksumAlgorithm {
    Crc32,
    Crc32c,
    Crc64Nvme,
    Sha1,
    Sha256,
}

/// The digests that the store computed when it stored an object.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ObjectMetadata {
    pub etag: ETag,
    /// CRC-64/NVME, if the store reports it.
    pub crc64: Option<u64>,
    /// The big-endian checksums of the whole object that the reply to a HEAD states.
    pub checksums: Vec<(ChecksumAlgorithm, Vec<u8>)>,
}

/// The body of a PUT and its CRC-64/NVME.
#[derive(Clone)]
pub struct Upload {
    pub bytes: Bytes,
    pub crc64: u64,
    /// The store denies the request if it arrives after this Unix time, or up to a second before it.
    pub expiry_ms: Option<u64>,
}

impl Upload {
    pub fn new(bytes: Bytes) -> Self {
        Self { crc64: compute_crc64(&bytes), bytes, expiry_ms: None }
    }

    /// Is [`Self::new`] with yield points.
    pub(crate) async fn create_in_slices(bytes: Bytes) -> Self {
        Self { crc64: compute_crc64_in_slices(&bytes).await, bytes, expiry_ms: None }
    }

    /// Returns whether `metadata` proves that these bytes were stored. MD5 is computed only if the
    /// store reports no CRC.
    pub async fn is_proven_by(&self, metadata: &ObjectMetadata) -> bool {
        match metadata.crc64 {
            Some(crc64) => crc64 == self.crc64,
            None => is_md5_etag_in_slices(&metadata.etag, &self.bytes).await,
        }
    }
}

/// The reply to a range GET.
pub struct RangeReply {
    /// Shorter than the range if the object ends early or the download was truncated.
    pub bytes: Bytes,
    /// The length of the whole object, or any value up to the range's start if it ends before that.
    pub object_length: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListEntry {
    pub key: String,
    pub length: u64,
    /// The store's clock at the upload, in milliseconds since the Unix epoch.
    pub modified_unix_ms: u64,
}

/// One page of a listing. Pages are not a snapshot, and not every store sorts them.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ListPage {
    pub entries: Vec<ListEntry>,
    pub next_token: Option<String>,
}

/// Where a page of a listing starts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ListStart {
    FirstKey,
    /// The `next_token` of the previous page.
    Token(String),
    AfterKey(String),
}

/// The failure of one request.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BackendError {
    /// The bucket exists and the object does not.
    #[error("no such object")]
    NotFound,
    #[error("precondition failed (412)")]
    PreconditionFailed,
    #[error("conflict with a concurrent request (409)")]
    Conflict,
    #[error("throttled by the store")]
    Throttled,
    /// A server or transport error. The request may have applied, or may apply later.
    #[error("{0}")]
    Failed(String),
    /// Wrong credentials, a missing bucket or an unsupported request: a retry would fail too.
    #[error("{0}")]
    Denied(String),
}

impl BackendError {
    /// Returns whether another request would get the same answer.
    pub(crate) fn is_final(&self) -> bool {
        matches!(self, Self::NotFound | Self::PreconditionFailed | Self::Denied(_))
    }
}

/// One bucket and key prefix. Keys are relative to that prefix.
#[async_trait]
pub trait Backend: Send + Sync + 'static {
    async fn get(&self, key: &str) -> Result<Object, BackendError>;

    /// Reads `range`, which is not empty.
    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError>;

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError>;

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError>;

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError>;

    /// Deletes up to [`MAX_DELETE_KEY_COUNT`] objects, and returns the keys that are now absent.
    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError>;

    /// Returns the `Date` header of the latest reply. Sends no request.
    fn get_clock_sample(&self) -> Option<crate::ClockSample>;

    /// Returns the bucket, prefix and server, which tell a cluster's objects from a copy of them.
    fn get_location(&self) -> String {
        String::new()
    }

    /// Returns whether any reply has shown that the bucket keeps deleted versions. Sends no request.
    fn is_versioned(&self) -> bool {
        false
    }

    /// Returns the result of the latest check of the bucket's lifecycle rules. Sends no request.
    fn get_lifecycle_state(&self) -> LifecycleState {
        LifecycleState::Safe
    }
}

/// Whether a lifecycle rule of the bucket expires or archives the cluster's objects.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LifecycleState {
    Safe,
    Harmful,
    Unknown,
}

/// The kind of a request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Method {
    Get,
    Head,
    Put,
    List,
    Delete,
}

impl Method {
    pub(crate) fn is_read(self) -> bool {
        matches!(self, Self::Get | Self::Head | Self::List)
    }
}
