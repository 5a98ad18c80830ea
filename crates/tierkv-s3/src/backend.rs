//! The object operations.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::UNIX_EPOCH;

use async_trait::async_trait;
use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use hyper::{Method, StatusCode};
use md5::{Digest, Md5};
use tierkv_store::{
    Backend, BackendError, Condition, LifecycleState, ListEntry, ListPage, ListStart, Object,
    ObjectMetadata, RangeReply, Upload,
};

use crate::client::{S3Client, S3Request};
use crate::config::S3Config;
use crate::error::{SetupError, sanitize_text};
use crate::reply::{CRC64_HEADER, THROTTLING_CODES, report_invalid_reply};
use crate::xml::{DeleteResult, ListBucketResult, ListedObject, format_delete_request};

/// One bucket and prefix of an S3-compatible store.
pub struct S3Backend {
    pub(crate) client: S3Client,
    pub(crate) config: S3Config,
    is_versioned: AtomicBool,
    pub(crate) lifecycle_state: parking_lot::Mutex<LifecycleState>,
}

impl S3Backend {
    /// Loads the credentials and sends no request to the store. The current runtime renews them.
    pub async fn connect(config: S3Config) -> Result<Self, SetupError> {
        let client = S3Client::new(&config).await?;
        Ok(Self {
            client,
            config,
            is_versioned: AtomicBool::new(false),
            lifecycle_state: LifecycleState::Unknown.into(),
        })
    }

    /// Returns the region in use, which may come from the environment. The same holds for the endpoint.
    pub fn get_region(&self) -> &str {
        &self.client.region
    }

    /// Returns `None` for Amazon S3.
    pub fn get_endpoint(&self) -> Option<String> {
        self.config.get_endpoint()
    }

    pub(crate) fn record_versioning(&self) {
        if !self.is_versioned.swap(true, Ordering::Relaxed) {
            tracing::error!(
                bucket = self.config.bucket,
                "the bucket has versioning enabled or suspended, and keeps deleted data"
            );
        }
    }

    fn add_prefix(&self, key: &str) -> String {
        [&self.config.prefix, key].concat()
    }

    fn convert_entry(&self, object: ListedObject) -> Option<ListEntry> {
        let modified = humantime::parse_rfc3339_weak(&object.last_modified).ok()?;
        Some(ListEntry {
            key: object.key.strip_prefix(&self.config.prefix)?.to_owned(),
            length: object.size,
            modified_unix_ms: modified.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64,
        })
    }
}

#[async_trait]
impl Backend for S3Backend {
    async fn get(&self, key: &str) -> Result<Object, BackendError> {
        let key = self.add_prefix(key);
        let request = S3Request::new(Method::GET, &key);
        let reply = self.client.send_request(request).await?.require_success()?;
        Ok(Object { etag: reply.get_etag()?, bytes: reply.body })
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<RangeReply, BackendError> {
        let key = self.add_prefix(key);
        let header = format!("bytes={}-{}", range.start, range.end - 1);
        let request =
            S3Request { headers: &[("range", &header)], ..S3Request::new(Method::GET, &key) };
        let reply = self.client.send_request(request).await?;
        if reply.status == StatusCode::RANGE_NOT_SATISFIABLE {
            return Ok(RangeReply { bytes: Default::default(), object_length: 0 });
        }
        let reply = reply.require_success()?;
        let object_length = match reply.get_content_range() {
            Some((start, object_length)) if start == range.start => object_length,
            // Some stores answer 200 if the range covers the whole object.
            None if reply.status == StatusCode::OK && range.start == 0 => reply.body.len() as u64,
            _ => return Err(report_invalid_reply("Content-Range differs from the request")),
        };
        Ok(RangeReply { bytes: reply.body, object_length })
    }

    async fn head(&self, key: &str) -> Result<ObjectMetadata, BackendError> {
        let key = self.add_prefix(key);
        let headers = &[("x-amz-checksum-mode", "ENABLED")];
        let request = S3Request { headers, ..S3Request::new(Method::HEAD, &key) };
        let reply = self.client.send_request(request).await?;
        // A reply to HEAD has no error code, so a missing bucket looks the same.
        if reply.status == StatusCode::NOT_FOUND {
            return Err(BackendError::NotFound);
        }
        let reply = reply.require_success()?;
        Ok(ObjectMetadata { checksums: reply.list_checksums(), ..reply.get_metadata()? })
    }

    async fn put(
        &self,
        key: &str,
        upload: &Upload,
        condition: &Condition,
    ) -> Result<ObjectMetadata, BackendError> {
        let key = self.add_prefix(key);
        let checksum = BASE64.encode(upload.crc64.to_be_bytes());
        let mut headers = vec![(CRC64_HEADER, checksum.as_str())];
        match condition {
            Condition::None => {}
            Condition::IfAbsent => headers.push(("if-none-match", "*")),
            Condition::IfMatch(etag) => headers.push(("if-match", etag)),
        }
        if let Some(kms_key_id) = &self.config.kms_key_id {
            headers.push(("x-amz-server-side-encryption", "aws:kms"));
            headers.push(("x-amz-server-side-encryption-aws-kms-key-id", kms_key_id));
        }
        let (body, expiry_ms) = (upload.bytes.clone(), upload.expiry_ms);
        let request =
            S3Request { headers: &headers, body, expiry_ms, ..S3Request::new(Method::PUT, &key) };
        let reply = self.client.send_request(request).await?.require_success()?;
        if reply.get_header("x-amz-version-id").is_some_and(|id| id != "null") {
            self.record_versioning();
        }
        reply.get_metadata()
    }

    async fn list(&self, prefix: &str, start: &ListStart) -> Result<ListPage, BackendError> {
        let prefix = self.add_prefix(prefix);
        let mut query = vec![("list-type", "2"), ("prefix", &prefix)];
        let start = match start {
            ListStart::FirstKey => None,
            ListStart::Token(token) => Some(("continuation-token", token.clone())),
            ListStart::AfterKey(key) => Some(("start-after", self.add_prefix(key))),
        };
        query.extend(start.as_ref().map(|(name, value)| (*name, value.as_str())));
        let request = S3Request { query: &query, ..S3Request::new(Method::GET, "") };
        let reply = self.client.send_request(request).await?.require_success()?;
        let result: ListBucketResult = reply.parse_xml("ListBucketResult")?;
        let next_token = match (result.is_truncated, result.next_continuation_token) {
            (false, _) => None,
            (true, Some(token)) if !token.is_empty() => Some(token),
            (true, _) => return Err(report_invalid_reply("no continuation token")),
        };
        let entries: Option<Vec<ListEntry>> =
            result.contents.into_iter().map(|object| self.convert_entry(object)).collect();
        let entries =
            entries.ok_or_else(|| report_invalid_reply("unexpected key or date in a listing"))?;
        Ok(ListPage { entries, next_token })
    }

    async fn delete(&self, keys: &[String]) -> Result<Vec<String>, BackendError> {
        let body = format_delete_request(keys.iter().map(|key| self.add_prefix(key)));
        let checksum = BASE64.encode(Md5::digest(&body));
        let request = S3Request {
            query: &[("delete", "")],
            headers: &[("content-md5", &checksum), ("content-type", "application/xml")],
            body: body.into(),
            ..S3Request::new(Method::POST, "")
        };
        let reply = self.client.send_request(request).await?.require_success()?;
        let result: DeleteResult = reply.parse_xml("DeleteResult")?;
        if result.deleted.iter().any(|object| object.delete_marker) {
            self.record_versioning();
        }
        // The retry slows down, and also reports the keys that this request has deleted.
        if result.error.iter().any(|error| THROTTLING_CODES.contains(&error.code.as_str())) {
            return Err(BackendError::Throttled);
        }
        if let Some(error) = result.error.first() {
            let cause = sanitize_text(&format!("cannot delete: {}: {}", error.code, error.message));
            match (result.deleted.is_empty(), error.code.as_str()) {
                (true, "AccessDenied") => return Err(BackendError::Denied(cause)),
                (true, _) => return Err(BackendError::Failed(cause)),
                (false, _) => tracing::warn!(
                    object_count = result.error.len(),
                    cause,
                    "the store kept some objects"
                ),
            }
        }
        let deleted_keys =
            result.deleted.iter().filter_map(|object| object.key.strip_prefix(&self.config.prefix));
        Ok(deleted_keys.map(str::to_owned).collect())
    }

    fn get_clock_sample(&self) -> Option<tierkv_store::ClockSample> {
        self.client.get_clock_sample()
    }

    fn get_location(&self) -> String {
        let S3Config { bucket, prefix, endpoint, .. } = &self.config;
        match endpoint {
            Some(uri) => format!("{}/{bucket}/{prefix}", uri.to_string().trim_end_matches('/')),
            None => format!("s3://{bucket}/{prefix}"),
        }
    }

    fn get_lifecycle_state(&self) -> LifecycleState {
        *self.lifecycle_state.lock()
    }

    fn is_versioned(&self) -> bool {
        self.is_versioned.load(Ordering::Relaxed)
    }
}
