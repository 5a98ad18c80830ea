//! Receives a reply and interprets its status and headers.

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::{Body, Incoming};
use hyper::{HeaderMap, Response, StatusCode};
use serde::de::DeserializeOwned;
use tierkv_runtime::yield_if_due;
use tierkv_store::{BackendError, ChecksumAlgorithm, ETag, ObjectMetadata};

use crate::error::{describe_error, sanitize_text};
use crate::xml::ErrorDocument;

pub(crate) const CRC64_HEADER: &str = "x-amz-checksum-crc64nvme";
pub(crate) const THROTTLING_CODES: [&str; 4] =
    ["SlowDown", "SlowDownRead", "SlowDownWrite", "KMS.ThrottlingException"];
/// The largest object that one PUT can store, so that every uploaded object can be downloaded.
const MAX_BODY_BYTES: u64 = 5 << 30;

pub(crate) struct Reply {
    pub status: StatusCode,
    headers: HeaderMap,
    pub body: Bytes,
}

pub(crate) fn report_invalid_reply(detail: &str) -> BackendError {
    BackendError::Failed(format!("invalid reply: {detail}"))
}

impl Reply {
    /// Copies the body into a buffer of its own size, so that it retains no connection buffer.
    pub async fn receive(response: Response<Incoming>) -> Result<Self, BackendError> {
        let (head, mut incoming) = response.into_parts();
        let check_length = |length: u64| match length <= MAX_BODY_BYTES {
            true => Ok(length as usize),
            false => Err(report_invalid_reply("the body exceeds 5 GiB")),
        };
        let mut body = Vec::with_capacity(check_length(incoming.size_hint().lower())?);
        while let Some(frame) = incoming.frame().await {
            let frame = frame.map_err(|error| BackendError::Failed(describe_error(&error)))?;
            if let Some(data) = frame.data_ref() {
                check_length((body.len() + data.len()) as u64)?;
                body.extend_from_slice(data);
                yield_if_due(data.len()).await;
            }
        }
        Ok(Self { status: head.status, headers: head.headers, body: body.into() })
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name)?.to_str().ok()
    }

    pub fn get_etag(&self) -> Result<ETag, BackendError> {
        self.get_header("etag").map(str::to_owned).ok_or_else(|| report_invalid_reply("no ETag"))
    }

    pub fn get_metadata(&self) -> Result<ObjectMetadata, BackendError> {
        let decode = |text| Some(u64::from_be_bytes(BASE64.decode(text).ok()?.try_into().ok()?));
        Ok(ObjectMetadata {
            etag: self.get_etag()?,
            crc64: self.get_header(CRC64_HEADER).and_then(decode),
            checksums: Vec::new(),
        })
    }

    /// Omits the composite checksum of a multipart upload, which covers the checksums of its parts.
    pub fn list_checksums(&self) -> Vec<(ChecksumAlgorithm, Vec<u8>)> {
        let is_whole = self.get_header("x-amz-checksum-type") != Some("COMPOSITE");
        let headers = [
            (ChecksumAlgorithm::Crc32, "x-amz-checksum-crc32"),
            (ChecksumAlgorithm::Crc32c, "x-amz-checksum-crc32c"),
            (ChecksumAlgorithm::Crc64Nvme, CRC64_HEADER),
            (ChecksumAlgorithm::Sha1, "x-amz-checksum-sha1"),
            (ChecksumAlgorithm::Sha256, "x-amz-checksum-sha256"),
        ];
        // Without the type header, a composite checksum ends in `-PART_COUNT`, which is not Base64.
        let decode =
            |(algorithm, name)| Some((algorithm, BASE64.decode(self.get_header(name)?).ok()?));
        headers.into_iter().filter(|_| is_whole).filter_map(decode).collect()
    }

    /// Returns the first offset and the object's length from `Content-Range: bytes 0-9/100`.
    pub fn get_content_range(&self) -> Option<(u64, u64)> {
        let (range, length) = self.get_header("content-range")?.split_once('/')?;
        let (start, _) = range.strip_prefix("bytes ")?.split_once('-')?;
        Some((start.parse().ok()?, length.parse().ok()?))
    }

    /// Parses the body, whose root element must be `root_name`: a 200 can hold an error document.
    pub fn parse_xml<T: DeserializeOwned>(&self, root_name: &str) -> Result<T, BackendError> {
        crate::xml::parse_document(&self.body, root_name)
            .ok_or_else(|| report_invalid_reply(&format!("expected an XML {root_name}")))
    }

    /// Parses a configuration of the bucket. A store that ignores the query answers with another document.
    pub fn parse_configuration<T: DeserializeOwned>(
        self,
        root_name: &str,
    ) -> Result<T, BackendError> {
        let unsupported = |_| BackendError::Denied("the store does not implement it".into());
        self.require_success()?.parse_xml(root_name).map_err(unsupported)
    }

    pub fn has_error(&self, status: u16, code: &str) -> bool {
        self.status == status
            && self.parse_xml("Error").is_ok_and(|error: ErrorDocument| error.code == code)
    }

    pub fn require_success(self) -> Result<Self, BackendError> {
        if self.status.is_success() {
            return Ok(self);
        }
        let ErrorDocument { code, message } = self.parse_xml("Error").unwrap_or_default();
        let status = self.status.as_u16();
        let description = match code.is_empty() {
            true => self.status.to_string(),
            false => sanitize_text(&format!("{status} {code}: {message}")),
        };
        let deny = |advice: &str| BackendError::Denied(format!("{advice} ({description})"));
        Err(match (status, code.as_str()) {
            // Any other 404, such as a proxy's, says nothing about the object.
            (404, "NoSuchKey") => BackendError::NotFound,
            (404, "NoSuchBucket") => deny("the bucket does not exist"),
            (412, _) => BackendError::PreconditionFailed,
            (409, _) => BackendError::Conflict,
            _ if status == 429 || THROTTLING_CODES.contains(&code.as_str()) => {
                BackendError::Throttled
            }
            (501, _) => deny("the store does not implement the request"),
            (404 | 408 | 500.., _)
            | (
                _,
                "RequestTimeout" | "IncompleteBody" | "BadDigest" | "XAmzContentChecksumMismatch",
            ) => BackendError::Failed(description),
            (
                _,
                "InvalidAccessKeyId" | "SignatureDoesNotMatch" | "InvalidToken" | "ExpiredToken",
            ) => deny("the AWS credentials are wrong or expired"),
            (_, "InvalidObjectState") => {
                deny("the object is archived; restore it, and remove the bucket's lifecycle rule")
            }
            (_, "RequestTimeTooSkewed") => deny("this machine's clock is wrong"),
            (301 | 307, _) | (_, "AuthorizationHeaderMalformed") => {
                let region =
                    self.get_header("x-amz-bucket-region").unwrap_or("the bucket's region");
                deny(&format!("wrong region; set AWS_REGION to {}", sanitize_text(region)))
            }
            (401 | 403, _) => deny("the AWS credentials are missing or lack a permission"),
            _ => deny("the store rejected the request"),
        })
    }
}
