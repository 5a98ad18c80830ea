//! The life of one request: admission, body, latency, effect, reply.

use std::sync::Arc;

use hyper::body::Incoming;
use hyper::{Request, StatusCode};
use tokio::time::{Instant, sleep, sleep_until};

use crate::admin;
use crate::bucket::Buckets;
use crate::error::{Result, S3Error, run_blocking};
use crate::faults::{Fault, FaultKind, Faults, Reply, Stage};
use crate::object_file::{StagedObject, flip_bits};
use crate::operations::{Payload, apply_request, parse_deleted_keys};
use crate::request::{Operation, S3Request};
use crate::response::Response;
use crate::statistics::{Statistics, classify_key};
use crate::upload::{Expectations, discard_body, read_document, stage_upload};

pub(crate) struct Service {
    pub buckets: Buckets,
    pub faults: Faults,
    pub has_opaque_etags: bool,
    pub statistics: Statistics,
}

pub(crate) enum Outcome {
    Reply(Response),
    /// Close the connection without a reply.
    Close,
    /// Keep the connection open without a reply until the client closes it.
    Hang,
}

pub(crate) async fn handle_request(service: Arc<Service>, request: Request<Incoming>) -> Outcome {
    if request.uri().path().starts_with(admin::PATH_PREFIX) {
        return Outcome::Reply(admin::handle_request(service, request).await);
    }
    let (parts, mut body) = request.into_parts();
    let request = match S3Request::parse(parts) {
        Ok(request) => request,
        Err(error) => return Outcome::Reply(error.into()),
    };
    let class = request.operation.get_class();
    let kind = request.get_subjects().next().map_or("other", classify_key);
    service.statistics.count_request(class);
    let _range_guard = service.statistics.track_range(&request);
    let result = process_request(service.clone(), request, &mut body).await;
    let outcome = result.unwrap_or_else(|error| Outcome::Reply(error.into()));
    if let Outcome::Reply(response) = &outcome {
        service.statistics.count_response(class, kind, response.status());
    }
    outcome
}

async fn process_request(
    service: Arc<Service>,
    mut request: S3Request,
    body: &mut Incoming,
) -> Result<Outcome> {
    let arrival = Instant::now();
    let mut document = None;
    if !matches!(request.operation, Operation::PutObject | Operation::UploadPart) {
        let bytes = read_document(body).await?;
        // The checksum headers of CompleteMultipartUpload describe the object, not the document.
        if request.operation == Operation::DeleteObjects {
            Expectations::parse(&request).verify_document(&bytes)?;
            request.listed_keys = parse_deleted_keys(&bytes)?;
        }
        document = Some(bytes);
    }

    let effect_time = arrival + service.faults.draw_latency(&request);
    if let Some(fault) = service.faults.draw_fault(Stage::Admission, &request) {
        let (status, code) = match fault.kind {
            FaultKind::Timeout => return Ok(Outcome::Hang),
            FaultKind::Throttle => (StatusCode::SERVICE_UNAVAILABLE, "SlowDown"),
            FaultKind::NotFound => (StatusCode::NOT_FOUND, "NoSuchKey"),
            FaultKind::Conflict => (StatusCode::CONFLICT, "ConditionalRequestConflict"),
            _ => (StatusCode::SERVICE_UNAVAILABLE, "ServiceUnavailable"),
        };
        discard_body(body).await;
        wait_until(effect_time).await;
        return Err(S3Error::new(status, code, describe_fault(fault)));
    }

    if let Err(error) = request.check_expiry() {
        discard_body(body).await;
        wait_until(effect_time).await;
        return Err(error);
    }

    let payload = match document {
        Some(document) => Payload::Document(document),
        None => {
            let path = service.buckets.get_or_create(&request.bucket)?.get_path(&request.key);
            Payload::Object(stage_upload(&request, body, path, service.has_opaque_etags).await?)
        }
    };
    // As on S3, a request that has fully arrived takes effect even if its client disconnects.
    let task = tokio::spawn(deliver_request(service, request, payload, effect_time));
    task.await.map_err(|error| S3Error::internal(error.to_string()))?
}

async fn wait_until(time: Instant) {
    // The timer rounds up to a millisecond, even for a time that has passed.
    if time > Instant::now() {
        sleep_until(time).await;
    }
}

async fn deliver_request(
    service: Arc<Service>,
    request: S3Request,
    payload: Payload,
    effect_time: Instant,
) -> Result<Outcome> {
    let upload_fault = match &payload {
        Payload::Object(staged) if staged.length > 0 => {
            service.faults.draw_fault(Stage::Upload, &request)
        }
        _ => None,
    };
    let delivery_fault = service.faults.draw_fault(Stage::Delivery, &request);
    wait_until(effect_time).await;
    let effect = run_blocking(move || {
        let payload = match (payload, upload_fault) {
            (Payload::Object(staged), Some(fault)) => {
                Payload::Object(damage_upload(staged, fault)?)
            }
            (payload, _) => payload,
        };
        apply_request(&service, &request, payload)
    });
    match delivery_fault {
        Some(fault) if fault.kind == FaultKind::DelayedApply => {
            tokio::spawn(async move {
                sleep(fault.delay).await;
                effect.await
            });
            Err(S3Error::internal(describe_fault(fault)))
        }
        Some(fault) => {
            drop(effect.await);
            let is_closed = fault.random.is_multiple_of(2);
            is_closed.then_some(Outcome::Close).ok_or(S3Error::internal(describe_fault(fault)))
        }
        None => {
            let response = effect.await?;
            match upload_fault.filter(|fault| fault.reply == Reply::Error) {
                Some(fault) => Err(S3Error::internal(describe_fault(fault))),
                None => Ok(Outcome::Reply(response)),
            }
        }
    }
}

fn describe_fault(fault: Fault) -> String {
    format!("injected fault: {:?}", fault.kind)
}

/// Returns a damaged copy of a non-empty upload, with the ETag and checksum of the damaged bytes.
fn damage_upload(staged: StagedObject, fault: Fault) -> std::io::Result<StagedObject> {
    let offset = fault.random % staged.length;
    if fault.kind == FaultKind::TornWrite {
        return staged.rewrite_prefix(offset);
    }
    flip_bits(&staged.path, offset, 1 << (fault.random >> 61))?;
    staged.rewrite_prefix(staged.length)
}
