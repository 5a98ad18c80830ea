//! The effect of each S3 operation, apart from faults. Everything here blocks on files.

use std::ops::Bound;

use bytes::Bytes;
use hyper::StatusCode;
use serde::Deserialize;

use crate::bucket::{Bucket, LIFECYCLE_FILE, VERSIONING_FILE};
use crate::error::{Result, S3Error};
use crate::object_file::StagedObject;
use crate::request::{Conditions, Operation, S3Request, check_key};
use crate::response::{
    Response, Xml, create_response, parse_xml, set_checksum_headers, set_header,
};
use crate::service::Service;
use crate::{download, listing, multipart};

const MAX_DELETE_COUNT: usize = 1000;

/// A request's body.
pub(crate) enum Payload {
    Document(Bytes),
    Object(StagedObject),
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
pub(crate) struct Deletion {
    #[serde(rename = "Object")]
    objects: Vec<DeletedObject>,
    #[serde(default)]
    quiet: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct DeletedObject {
    key: String,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct Versioning {
    status: String,
}

#[derive(Deserialize)]
struct Lifecycle {
    #[serde(rename = "Rule")]
    rules: Vec<LifecycleRule>,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct LifecycleRule {
    status: String,
}

/// Returns the keys in a DeleteObjects body.
pub(crate) fn parse_deleted_keys(document: &[u8]) -> Result<Vec<String>> {
    let Deletion { objects, .. } = parse_xml(document)?;
    if objects.len() > MAX_DELETE_COUNT {
        let message = format!("{} keys exceed the limit of {MAX_DELETE_COUNT}", objects.len());
        return Err(S3Error::bad_request("MalformedXML", message));
    }
    Ok(objects.into_iter().map(|object| object.key).collect())
}

pub(crate) fn apply_request(
    service: &Service,
    request: &S3Request,
    payload: Payload,
) -> Result<Response> {
    if request.operation == Operation::ListBuckets {
        let names = service.buckets.list_names().into_iter();
        let buckets = names.map(|name| Xml::default().add_text("Name", name));
        let list = Xml::default().add_elements("Bucket", buckets);
        let xml = Xml::default().add_elements("Buckets", [list]);
        return Ok(xml.into_response("ListAllMyBucketsResult"));
    }
    let bucket = &*service.buckets.get_or_create(&request.bucket)?;
    let document = match payload {
        Payload::Object(staged) => return put_object(service, bucket, request, staged),
        Payload::Document(document) => document,
    };
    match request.operation {
        Operation::GetObject | Operation::HeadObject => {
            download::get_object(service, bucket, request)
        }
        Operation::DeleteObject => {
            delete_object(service, bucket, &request.key, &request.conditions)?;
            Ok(create_response(StatusCode::NO_CONTENT, ""))
        }
        Operation::DeleteObjects => delete_objects(service, bucket, &document),
        Operation::ListObjects => listing::list_objects(&service.faults, bucket, request),
        Operation::CreateUpload => multipart::create_upload(bucket, request),
        Operation::CompleteUpload => multipart::complete_upload(bucket, request, &document),
        Operation::AbortUpload => multipart::abort_upload(bucket, request),
        Operation::ListUploads => multipart::list_uploads(bucket, request),
        Operation::ListParts => multipart::list_parts(bucket, request),
        Operation::CreateBucket | Operation::HeadBucket => Ok(create_response(StatusCode::OK, "")),
        // Buckets appear on first use, so an empty bucket and a deleted one behave alike.
        Operation::DeleteBucket => match bucket.find_next_key(Bound::Unbounded) {
            Some(_) => Err(S3Error::new(StatusCode::CONFLICT, "BucketNotEmpty", "objects remain")),
            None => Ok(create_response(StatusCode::NO_CONTENT, "")),
        },
        Operation::GetLocation => Ok(Xml::default().into_response("LocationConstraint")),
        Operation::GetVersioning => {
            let xml =
                Xml::default().add_optional("Status", bucket.read_configuration(VERSIONING_FILE)?);
            Ok(xml.into_response("VersioningConfiguration"))
        }
        Operation::PutVersioning => put_versioning(bucket, &document),
        Operation::GetLifecycle => match bucket.read_configuration(LIFECYCLE_FILE)? {
            Some(document) => Ok(create_response(StatusCode::OK, document)),
            None => Err(S3Error::new(
                StatusCode::NOT_FOUND,
                "NoSuchLifecycleConfiguration",
                "the bucket has no rule",
            )),
        },
        Operation::PutLifecycle => put_lifecycle(bucket, &document),
        Operation::DeleteLifecycle => {
            bucket.write_configuration(LIFECYCLE_FILE, None)?;
            Ok(create_response(StatusCode::NO_CONTENT, ""))
        }
        Operation::ListBuckets | Operation::PutObject | Operation::UploadPart => {
            unreachable!("{:?} returns above", request.operation)
        }
    }
}

fn put_object(
    service: &Service,
    bucket: &Bucket,
    request: &S3Request,
    staged: StagedObject,
) -> Result<Response> {
    let length = staged.length;
    let identity = match request.operation {
        Operation::UploadPart => multipart::publish_part(bucket, request, staged)?,
        _ => bucket.publish_object(&request.key, staged, &request.conditions)?,
    };
    service.statistics.add_bytes_written(length);
    let mut response = create_response(StatusCode::OK, "");
    set_header(&mut response, "etag", identity.get_quoted_etag());
    set_checksum_headers(&mut response, &identity);
    Ok(response)
}

fn delete_object(
    service: &Service,
    bucket: &Bucket,
    key: &str,
    conditions: &Conditions,
) -> Result<()> {
    check_key(key)?;
    if bucket.delete_object(key, conditions)? {
        service.statistics.count_deletion(key);
    }
    Ok(())
}

fn delete_objects(service: &Service, bucket: &Bucket, document: &[u8]) -> Result<Response> {
    let Deletion { objects, quiet } = parse_xml(document)?;
    let (mut deleted, mut errors) = (Vec::new(), Vec::new());
    for DeletedObject { key } in objects {
        let element = Xml::default().add_text("Key", &key);
        match delete_object(service, bucket, &key, &Conditions::default()) {
            Ok(()) if quiet => {}
            Ok(()) => deleted.push(element),
            Err(error) => {
                errors.push(element.add_text("Code", error.code).add_text("Message", error.message))
            }
        }
    }
    let xml = Xml::default().add_elements("Deleted", deleted).add_elements("Error", errors);
    Ok(xml.into_response("DeleteResult"))
}

fn put_versioning(bucket: &Bucket, document: &[u8]) -> Result<Response> {
    let Versioning { status } = parse_xml(document)?;
    if !["Enabled", "Suspended"].contains(&status.as_str()) {
        return Err(S3Error::bad_request("MalformedXML", "Status must be Enabled or Suspended"));
    }
    bucket.write_configuration(VERSIONING_FILE, Some(status.as_bytes()))?;
    Ok(create_response(StatusCode::OK, ""))
}

/// Stores the rules, which are never applied.
fn put_lifecycle(bucket: &Bucket, document: &[u8]) -> Result<Response> {
    let Lifecycle { rules } = parse_xml(document)?;
    if !rules.iter().all(|rule| ["Enabled", "Disabled"].contains(&rule.status.as_str())) {
        return Err(S3Error::bad_request("MalformedXML", "Status must be Enabled or Disabled"));
    }
    bucket.write_configuration(LIFECYCLE_FILE, Some(document))?;
    Ok(create_response(StatusCode::OK, ""))
}
