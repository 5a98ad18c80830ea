//! Multipart uploads. Each one is a directory with a `key` file and one object file per part.

use std::fs;
use std::path::PathBuf;
use std::time::{SystemTime, UNIX_EPOCH};

use hyper::StatusCode;
use serde::Deserialize;

use crate::bucket::Bucket;
use crate::checksum::{Algorithm, Digests};
use crate::error::{Result, S3Error};
use crate::layout::{OBJECT_SUFFIX, allow_missing};
use crate::listing::parse_page_length;
use crate::object_file::{Identity, ObjectFile, ObjectWriter, StagedObject};
use crate::request::S3Request;
use crate::response::{Response, Xml, create_response, format_timestamp, parse_xml};

const UPLOADS_DIRECTORY: &str = ".uploads";
const KEY_FILE: &str = "key";
const MIN_PART_LENGTH: u64 = 5 << 20;
const MAX_PART_NUMBER: u32 = 10_000;

#[derive(Deserialize)]
struct Completion {
    #[serde(rename = "Part")]
    parts: Vec<CompletedPart>,
}

#[derive(Deserialize)]
struct CompletedPart {
    #[serde(rename = "PartNumber")]
    number: u32,
    #[serde(rename = "ETag")]
    etag: String,
}

struct Upload {
    id: String,
    directory: PathBuf,
}

impl Upload {
    /// Finds the upload that `request` names.
    fn open(bucket: &Bucket, request: &S3Request) -> Result<Self> {
        let id = request.get_parameter("uploadId").unwrap_or("");
        let directory = bucket.directory.join(UPLOADS_DIRECTORY).join(id);
        let is_valid = id.len() == 32 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
        if is_valid
            && allow_missing(fs::read_to_string(directory.join(KEY_FILE)))?.as_ref()
                == Some(&request.key)
        {
            return Ok(Self { id: id.to_owned(), directory });
        }
        Err(S3Error::new(StatusCode::NOT_FOUND, "NoSuchUpload", "uploadId names no open upload"))
    }

    fn get_part_path(&self, number: u32) -> PathBuf {
        self.directory.join(format!("{number}{OBJECT_SUFFIX}"))
    }

    fn remove(self) -> Result<()> {
        fs::remove_file(self.directory.join(KEY_FILE))?;
        Ok(fs::remove_dir_all(&self.directory)?)
    }
}

fn describe_target(request: &S3Request) -> Xml {
    Xml::default().add_text("Bucket", &request.bucket).add_text("Key", &request.key)
}

pub(crate) fn create_upload(bucket: &Bucket, request: &S3Request) -> Result<Response> {
    // IDs sort by creation time, which is the order of ListMultipartUploads within one key.
    let time_ns = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_nanos();
    let id = format!("{:016x}{:016x}", time_ns as u64, rand::random::<u64>());
    let directory = bucket.directory.join(UPLOADS_DIRECTORY).join(&id);
    fs::create_dir_all(&directory)?;
    fs::write(directory.join("new-key"), &request.key)?;
    fs::rename(directory.join("new-key"), directory.join(KEY_FILE))?;
    let xml = describe_target(request).add_text("UploadId", id);
    Ok(xml.into_response("InitiateMultipartUploadResult"))
}

pub(crate) fn publish_part(
    bucket: &Bucket,
    request: &S3Request,
    staged: StagedObject,
) -> Result<Identity> {
    let number = (request.parse_parameter("partNumber")?)
        .filter(|number| (1..=MAX_PART_NUMBER).contains(number))
        .ok_or_else(|| {
            S3Error::invalid_argument(format!("partNumber must be 1 to {MAX_PART_NUMBER}"))
        })?;
    let _guard = bucket.lock_key(&request.key);
    let path = Upload::open(bucket, request)?.get_part_path(number);
    staged.path.persist(path).map_err(|error| error.error)?;
    Ok(staged.identity)
}

pub(crate) fn complete_upload(
    bucket: &Bucket,
    request: &S3Request,
    document: &[u8],
) -> Result<Response> {
    let upload = Upload::open(bucket, request)?;
    let Completion { parts } = parse_xml(document)?;
    if !parts.is_sorted_by(|left, right| left.number < right.number) {
        return Err(S3Error::bad_request("InvalidPartOrder", "part numbers must increase"));
    }
    let algorithm = Algorithm::Crc64Nvme;
    let mut writer = ObjectWriter::create(&bucket.get_path(&request.key), algorithm, &[])?;
    let mut part_digests = Digests::new([Algorithm::Md5]);
    for (index, CompletedPart { number, etag }) in parts.iter().enumerate() {
        let part = ObjectFile::open(&upload.get_part_path(*number))?
            .filter(|part| part.identity.etag == etag.trim_matches('"'))
            .ok_or_else(|| {
                let message = format!("part {number} is missing or has another ETag");
                S3Error::bad_request("InvalidPart", message)
            })?;
        if part.length < MIN_PART_LENGTH && index + 1 < parts.len() {
            let message = format!("part {number} has fewer than {MIN_PART_LENGTH} bytes");
            return Err(S3Error::bad_request("EntityTooSmall", message));
        }
        part_digests.update(&hex::decode(&part.identity.etag).map_err(std::io::Error::other)?);
        part.copy_prefix(part.length, &mut writer)?;
    }
    let etag = format!("{}-{}", part_digests.get_hex(Algorithm::Md5), parts.len());
    let staged = writer.finish(Some(etag))?;
    let identity = bucket.publish_object(&request.key, staged, &request.conditions)?;
    abort_upload(bucket, request)?;
    let xml = describe_target(request)
        .add_text("ETag", identity.get_quoted_etag())
        .add_text("ChecksumCRC64NVME", identity.checksum)
        .add_text("ChecksumType", "FULL_OBJECT");
    Ok(xml.into_response("CompleteMultipartUploadResult"))
}

pub(crate) fn abort_upload(bucket: &Bucket, request: &S3Request) -> Result<Response> {
    let _guard = bucket.lock_key(&request.key);
    Upload::open(bucket, request)?.remove()?;
    Ok(create_response(StatusCode::NO_CONTENT, ""))
}

pub(crate) fn list_parts(bucket: &Bucket, request: &S3Request) -> Result<Response> {
    let upload = Upload::open(bucket, request)?;
    let page_length = parse_page_length(request, "max-parts")?;
    let marker = request.parse_parameter("part-number-marker")?.unwrap_or(0);
    let mut numbers: Vec<u32> = Vec::new();
    for entry in fs::read_dir(&upload.directory)? {
        let name = entry?.file_name().to_string_lossy().into_owned();
        let number = name.trim_end_matches(OBJECT_SUFFIX).parse::<u32>().ok();
        numbers.extend(number.filter(|number| *number > marker));
    }
    numbers.sort_unstable();
    let is_truncated = numbers.len() > page_length;
    numbers.truncate(page_length);
    let mut parts = Vec::new();
    for number in &numbers {
        parts.extend(ObjectFile::open(&upload.get_part_path(*number))?.map(|part| {
            Xml::default()
                .add_text("PartNumber", number)
                .add_text("LastModified", format_timestamp(part.modified))
                .add_text("ETag", part.identity.get_quoted_etag())
                .add_text("Size", part.length)
        }));
    }
    let xml = describe_target(request)
        .add_text("UploadId", upload.id)
        .add_text("IsTruncated", is_truncated)
        .add_optional("NextPartNumberMarker", numbers.last())
        .add_elements("Part", parts);
    Ok(xml.into_response("ListPartsResult"))
}

pub(crate) fn list_uploads(bucket: &Bucket, request: &S3Request) -> Result<Response> {
    let prefix = request.get_parameter("prefix").unwrap_or("");
    let page_length = parse_page_length(request, "max-uploads")?;
    let key_marker = request.get_parameter("key-marker").unwrap_or("");
    // Without an ID marker, all uploads of `key_marker` are skipped: "g" sorts after every ID.
    let id_marker = request.get_parameter("upload-id-marker").unwrap_or("g");
    let entries = allow_missing(fs::read_dir(bucket.directory.join(UPLOADS_DIRECTORY)))?;
    let mut uploads = Vec::new();
    for entry in entries.into_iter().flatten() {
        let entry = entry?;
        let id = entry.file_name().to_string_lossy().into_owned();
        let key_path = entry.path().join(KEY_FILE);
        if let Some(key) = allow_missing(fs::read_to_string(&key_path))?
            && let Some(metadata) = allow_missing(fs::metadata(&key_path))?
            && key.starts_with(prefix)
            && (key.as_str(), id.as_str()) > (key_marker, id_marker)
        {
            uploads.push((key, id, metadata.modified()?));
        }
    }
    uploads.sort();
    let is_truncated = uploads.len() > page_length;
    uploads.truncate(page_length);
    let elements = uploads.iter().map(|(key, id, initiated)| {
        Xml::default()
            .add_text("Key", key)
            .add_text("UploadId", id)
            .add_text("Initiated", format_timestamp(*initiated))
    });
    let xml = Xml::default()
        .add_text("Bucket", &bucket.name)
        .add_text("Prefix", prefix)
        .add_text("IsTruncated", is_truncated)
        .add_optional("NextKeyMarker", uploads.last().map(|(key, ..)| key))
        .add_optional("NextUploadIdMarker", uploads.last().map(|(_, id, _)| id))
        .add_elements("Upload", elements);
    Ok(xml.into_response("ListMultipartUploadsResult"))
}
