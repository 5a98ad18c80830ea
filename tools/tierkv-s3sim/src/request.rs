//! Routing: from an HTTP request head to an S3 operation.

use std::collections::BTreeMap;
use std::path::Path;
use std::str::FromStr;
use std::time::{Duration, SystemTime};

use hyper::http::request::Parts;
use hyper::{HeaderMap, Method};
use percent_encoding::percent_decode_str;
use serde::Deserialize;

use crate::error::{Result, S3Error};
use crate::object_file::ObjectFile;

const MAX_KEY_LENGTH: usize = 1024;

/// Any other parameter selects a subresource such as `acl`, which must not be taken for the object.
const KNOWN_PARAMETERS: [&str; 25] = [
    "AWSAccessKeyId",
    "Expires",
    "Signature",
    "continuation-token",
    "delete",
    "delimiter",
    "encoding-type",
    "fetch-owner",
    "key-marker",
    "lifecycle",
    "list-type",
    "location",
    "marker",
    "max-keys",
    "max-parts",
    "max-uploads",
    "part-number-marker",
    "partNumber",
    "prefix",
    "start-after",
    "upload-id-marker",
    "uploadId",
    "uploads",
    "versioning",
    "x-id",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Operation {
    ListBuckets,
    CreateBucket,
    HeadBucket,
    DeleteBucket,
    GetLocation,
    GetVersioning,
    PutVersioning,
    GetLifecycle,
    PutLifecycle,
    DeleteLifecycle,
    ListObjects,
    DeleteObjects,
    GetObject,
    HeadObject,
    PutObject,
    DeleteObject,
    CreateUpload,
    UploadPart,
    CompleteUpload,
    AbortUpload,
    ListUploads,
    ListParts,
}

/// The name of a request in statistics and in a rule's `methods`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "UPPERCASE")]
pub(crate) enum RequestClass {
    Get,
    Put,
    Head,
    List,
    Delete,
    /// Only in rules: any HTTP POST, which also has one of the other classes.
    Post,
}

impl Operation {
    pub fn get_class(self) -> RequestClass {
        use Operation::*;
        match self {
            GetLocation | GetVersioning | GetLifecycle | GetObject => RequestClass::Get,
            HeadBucket | HeadObject => RequestClass::Head,
            ListBuckets | ListObjects | ListUploads | ListParts => RequestClass::List,
            DeleteBucket | DeleteLifecycle | DeleteObjects | DeleteObject | AbortUpload => {
                RequestClass::Delete
            }
            CreateBucket | PutVersioning | PutLifecycle | PutObject | CreateUpload | UploadPart
            | CompleteUpload => RequestClass::Put,
        }
    }
}

#[derive(Default)]
pub(crate) struct Conditions {
    pub if_match: Option<String>,
    pub if_none_match: Option<String>,
}

impl Conditions {
    pub fn is_empty(&self) -> bool {
        self.if_match.is_none() && self.if_none_match.is_none()
    }

    /// Evaluates the conditions of a write against the object at `path`.
    pub fn check_write(&self, path: &Path) -> Result<()> {
        if self.is_empty() {
            return Ok(());
        }
        if self.if_none_match.as_deref().is_some_and(|value| value != "*") {
            return Err(S3Error::not_implemented("If-None-Match other than * on a write"));
        }
        match (ObjectFile::open(path)?, &self.if_match) {
            (None, Some(_)) => Err(S3Error::no_such_key()),
            (Some(object), Some(list)) if !object.identity.matches_etag(list) => {
                Err(S3Error::precondition_failed("If-Match"))
            }
            (Some(_), _) if self.if_none_match.is_some() => {
                Err(S3Error::precondition_failed("If-None-Match"))
            }
            _ => Ok(()),
        }
    }
}

pub(crate) struct S3Request {
    pub operation: Operation,
    pub is_post: bool,
    pub bucket: String,
    pub key: String,
    pub conditions: Conditions,
    /// The keys in the body of DeleteObjects.
    pub listed_keys: Vec<String>,
    query: BTreeMap<String, String>,
    headers: HeaderMap,
}

impl S3Request {
    pub fn parse(parts: Parts) -> Result<Self> {
        let path = percent_decode_str(parts.uri.path())
            .decode_utf8()
            .map_err(|_| S3Error::bad_request("InvalidURI", "the path is not UTF-8"))?;
        let path = path.strip_prefix('/').unwrap_or(&path);
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        check_key(key)?;
        let query = form_urlencoded::parse(parts.uri.query().unwrap_or("").as_bytes());
        let query: BTreeMap<String, String> = query.into_owned().collect();
        let is_known = |name: &str| {
            KNOWN_PARAMETERS.contains(&name) || name.to_ascii_lowercase().starts_with("x-amz-")
        };
        if let Some(name) = query.keys().find(|name| !is_known(name)) {
            return Err(S3Error::not_implemented(&format!("the query parameter {name:?}")));
        }
        if parts.headers.contains_key("x-amz-copy-source") {
            return Err(S3Error::not_implemented("x-amz-copy-source"));
        }
        let get_condition = |name: &str| {
            parts.headers.get(name).map(|value| String::from_utf8_lossy(value.as_bytes()).into())
        };
        Ok(Self {
            operation: select_operation(&parts.method, bucket, key, &query)?,
            is_post: parts.method == Method::POST,
            bucket: bucket.to_owned(),
            key: key.to_owned(),
            conditions: Conditions {
                if_match: get_condition("if-match"),
                if_none_match: get_condition("if-none-match"),
            },
            listed_keys: Vec::new(),
            query,
            headers: parts.headers,
        })
    }

    pub fn get_header(&self, name: &str) -> Option<&str> {
        self.headers.get(name).map(|value| value.to_str().unwrap_or(""))
    }

    /// Returns the access key ID of a Signature Version 4, or "" for another request.
    pub fn get_access_key(&self) -> &str {
        let header = self.get_header("authorization").unwrap_or("");
        let credential = header.split_once("Credential=").map_or("", |(_, credential)| credential);
        let credential = self.get_parameter("X-Amz-Credential").unwrap_or(credential);
        credential.split_once('/').map_or("", |(access_key, _)| access_key)
    }

    /// Fails if the request is presigned, and has expired.
    pub fn check_expiry(&self) -> Result<()> {
        let Some(seconds) = self.parse_parameter::<u32>("X-Amz-Expires")? else { return Ok(()) };
        let date = self.get_parameter("X-Amz-Date").and_then(parse_signature_date);
        let date = date.ok_or(S3Error::invalid_argument("X-Amz-Date must be YYYYMMDDTHHMMSSZ"))?;
        match date.elapsed().is_ok_and(|age| age > Duration::from_secs(seconds.into())) {
            true => Err(S3Error::new(
                hyper::StatusCode::FORBIDDEN,
                "AccessDenied",
                "Request has expired",
            )),
            false => Ok(()),
        }
    }

    pub fn get_parameter(&self, name: &str) -> Option<&str> {
        self.query.get(name).map(String::as_str)
    }

    pub fn parse_parameter<T: FromStr>(&self, name: &str) -> Result<Option<T>> {
        let parsed = self.get_parameter(name).map(str::parse).transpose();
        parsed.map_err(|_| S3Error::invalid_argument(format!("{name} must be an unsigned integer")))
    }

    /// Returns the strings that fault rules match: the key, the listed keys or the list prefix.
    pub fn get_subjects(&self) -> impl Iterator<Item = &str> {
        let subject = self.get_parameter("prefix").unwrap_or(&self.key);
        let single = self.listed_keys.is_empty().then_some(subject);
        self.listed_keys.iter().map(String::as_str).chain(single)
    }
}

fn parse_signature_date(text: &str) -> Option<SystemTime> {
    let mut text = Some(text).filter(|text| text.is_ascii() && text.len() == 16)?.to_owned();
    for (index, separator) in [(13, ':'), (11, ':'), (6, '-'), (4, '-')] {
        text.insert(index, separator);
    }
    humantime::parse_rfc3339(&text).ok()
}

pub(crate) fn check_key(key: &str) -> Result<()> {
    if key.len() > MAX_KEY_LENGTH {
        let message = format!("the key has {} bytes; the limit is {MAX_KEY_LENGTH}", key.len());
        return Err(S3Error::bad_request("KeyTooLongError", message));
    }
    Ok(())
}

fn select_operation(
    method: &Method,
    bucket: &str,
    key: &str,
    query: &BTreeMap<String, String>,
) -> Result<Operation> {
    let subresource =
        ["uploadId", "uploads", "delete", "versioning", "lifecycle", "location", "partNumber"]
            .into_iter()
            .find(|name| query.contains_key(*name));
    let is_object = !key.is_empty();
    Ok(match (method.as_str(), is_object, subresource) {
        ("GET", false, None) if bucket.is_empty() => Operation::ListBuckets,
        ("GET", false, None) => Operation::ListObjects,
        ("GET", false, Some("uploads")) => Operation::ListUploads,
        ("GET", false, Some("versioning")) => Operation::GetVersioning,
        ("GET", false, Some("location")) => Operation::GetLocation,
        ("PUT", false, None) => Operation::CreateBucket,
        ("PUT", false, Some("versioning")) => Operation::PutVersioning,
        ("GET", false, Some("lifecycle")) => Operation::GetLifecycle,
        ("PUT", false, Some("lifecycle")) => Operation::PutLifecycle,
        ("DELETE", false, Some("lifecycle")) => Operation::DeleteLifecycle,
        ("HEAD", false, None) => Operation::HeadBucket,
        ("DELETE", false, None) => Operation::DeleteBucket,
        ("POST", false, Some("delete")) => Operation::DeleteObjects,
        ("GET", true, None) => Operation::GetObject,
        ("GET", true, Some("uploadId")) => Operation::ListParts,
        ("HEAD", true, None) => Operation::HeadObject,
        ("PUT", true, None) => Operation::PutObject,
        ("PUT", true, Some("uploadId")) => Operation::UploadPart,
        ("DELETE", true, None) => Operation::DeleteObject,
        ("DELETE", true, Some("uploadId")) => Operation::AbortUpload,
        ("POST", true, Some("uploads")) => Operation::CreateUpload,
        ("POST", true, Some("uploadId")) => Operation::CompleteUpload,
        _ => return Err(S3Error::not_implemented(&format!("{method} on this resource"))),
    })
}
