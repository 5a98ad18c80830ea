//! The `/_sim/` endpoints. Faults, latency and statistics do not apply to them.

use std::sync::Arc;

use hyper::body::Incoming;
use hyper::{Request, StatusCode};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::error::{Result, S3Error, run_blocking};
use crate::response::{Response, create_response, set_header};
use crate::service::Service;
use crate::upload::read_document;

pub(crate) const PATH_PREFIX: &str = "/_sim/";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Corruption {
    bucket: String,
    key: String,
    offset: u64,
}

pub(crate) async fn handle_request(service: Arc<Service>, request: Request<Incoming>) -> Response {
    let (status, body) = match apply_request(service, request).await {
        Ok(body) => (StatusCode::OK, body),
        Err(error) => (error.status, json!({ "error": error.message })),
    };
    let mut response = create_response(status, format!("{body}\n"));
    set_header(&mut response, "content-type", "application/json");
    response
}

async fn apply_request(service: Arc<Service>, mut request: Request<Incoming>) -> Result<Value> {
    let document = read_document(request.body_mut()).await?;
    match (request.method().as_str(), &request.uri().path()[PATH_PREFIX.len()..]) {
        ("PUT", "faults") => {
            service.faults.replace_rules(&document).map_err(S3Error::invalid_argument)?;
            Ok(json!({}))
        }
        ("POST", "corrupt") => {
            let Corruption { bucket, key, offset } = serde_json::from_slice(&document)
                .map_err(|error| S3Error::invalid_argument(error.to_string()))?;
            let bucket = service.buckets.get_or_create(&bucket)?;
            run_blocking(move || bucket.corrupt_object(&key, offset)).await?;
            Ok(json!({}))
        }
        ("GET", "stats") => {
            let mut statistics = json!(service.statistics);
            statistics["faults"] = json!(service.faults.get_counts());
            Ok(statistics)
        }
        _ => {
            let message = "expected PUT /_sim/faults, POST /_sim/corrupt or GET /_sim/stats";
            Err(S3Error::new(StatusCode::NOT_FOUND, "NotFound", message))
        }
    }
}
