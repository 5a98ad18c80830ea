//! The checks that `init` makes before it trusts a bucket.

use std::sync::Arc;
use std::time::Duration;

use hyper::{Method, StatusCode};
use tierkv_runtime::Env;
use tierkv_store::{Backend, BackendError, Store, StoreConfig, StoreError, UploadProof};

use crate::backend::S3Backend;
use crate::client::S3Request;
use crate::error::SetupError;
use crate::reply::{Reply, report_invalid_reply};
use crate::xml::{ListMultipartUploadsResult, VersioningConfiguration};

/// What [`check_store`] found in a usable bucket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoreReport {
    pub upload_proof: UploadProof,
    pub aborted_upload_count: usize,
    /// One line for each check that the store or the permissions did not allow.
    pub warnings: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BucketState {
    Missing,
    /// Versioning is enabled or suspended.
    Versioned,
    Unversioned,
}

/// Refuses a bucket that does not enforce conditional writes, keeps deleted data, or expires or
/// archives objects. Aborts incomplete multipart uploads of tierkv's objects. Safe to repeat beside a running cluster.
pub async fn check_store(env: &Env, backend: &Arc<S3Backend>) -> Result<StoreReport, SetupError> {
    let refuse = |feature| {
        Err(SetupError::KeepsDeletedData { bucket: backend.config.bucket.clone(), feature })
    };
    let mut warnings = Vec::new();
    // Object Lock requires versioning. This comes first, because such a bucket would keep the probe's objects.
    let versioning = backend.read_versioning_status().await;
    match convert_denial(versioning, "check versioning", &mut warnings)?.as_str() {
        "Enabled" => return refuse("versioning enabled"),
        "Suspended" => return refuse("versioning suspended, which keeps earlier versions"),
        _ => {}
    }
    warnings.extend(backend.check_lifecycle_rules().await?);
    let upload_proof =
        Store::new(env.clone(), backend.clone(), StoreConfig::default()).probe_backend().await?;
    if backend.is_versioned() {
        return refuse("versioning enabled");
    }
    let aborted = backend.abort_incomplete_uploads().await;
    let aborted_upload_count =
        convert_denial(aborted, "abort incomplete multipart uploads", &mut warnings)?;
    Ok(StoreReport { upload_proof, aborted_upload_count, warnings })
}

/// Turns a denial into a warning. Wrong credentials or a missing bucket still fail the probe.
fn convert_denial<T: Default>(
    result: Result<T, BackendError>,
    action: &str,
    warnings: &mut Vec<String>,
) -> Result<T, StoreError> {
    match result {
        Ok(value) => Ok(value),
        Err(BackendError::Denied(cause)) => {
            warnings.push(format!("cannot {action}: {cause}"));
            Ok(T::default())
        }
        Err(error) => {
            Err(StoreError::Unavailable { key: "the bucket".into(), cause: error.to_string() })
        }
    }
}

fn parse_versioning_status(reply: Reply) -> Result<String, BackendError> {
    let VersioningConfiguration { status } =
        reply.parse_configuration("VersioningConfiguration")?;
    Ok(status)
}

/// Returns whether `key` has the form of a namespace's or stream's object, such as `n00012/log/ID`.
fn is_namespace_object(key: &str) -> bool {
    let components: Vec<&str> = key.split('/').collect();
    let is_stream_id = |id: &str| id.len() == 16 && id.bytes().all(|byte| byte.is_ascii_hexdigit());
    matches!(components[..], [namespace, "manifest" | "log" | "table", _]
        if (namespace.len() == 6 && namespace.bytes().skip(1).all(|byte| byte.is_ascii_digit()))
            || namespace.strip_prefix(['s', 'w']).is_some_and(is_stream_id))
}

impl S3Backend {
    /// Fails if a rule expires or archives objects. Returns a warning if the store denies the check.
    pub async fn check_lifecycle_rules(&self) -> Result<Vec<String>, SetupError> {
        let (rule, mut warnings) = (self.find_harmful_lifecycle_rule().await, Vec::new());
        match convert_denial(rule, "check lifecycle rules", &mut warnings)? {
            Some(rule) => {
                Err(SetupError::HarmfulLifecycleRule { bucket: self.config.bucket.clone(), rule })
            }
            None => Ok(warnings),
        }
    }

    /// Aborts the incomplete multipart uploads of namespace objects, and returns their number.
    /// tierkv starts none, but a tool that copied a bucket may have left some, which hold user data.
    pub async fn abort_incomplete_uploads(&self) -> Result<usize, BackendError> {
        let prefix = self.config.prefix.as_str();
        let mut aborted_count = 0;
        let mut markers = (String::new(), String::new());
        loop {
            let mut query = vec![("uploads", ""), ("prefix", prefix)];
            if !markers.0.is_empty() {
                query.extend([("key-marker", &*markers.0), ("upload-id-marker", &*markers.1)]);
            }
            let reply = self.send_with_retries(Method::GET, "", &query).await?.require_success()?;
            let page: ListMultipartUploadsResult = reply.parse_xml("ListMultipartUploadsResult")?;
            for upload in &page.upload {
                if upload.key.strip_prefix(prefix).is_some_and(is_namespace_object) {
                    let query = [("uploadId", upload.upload_id.as_str())];
                    let reply = self.send_with_retries(Method::DELETE, &upload.key, &query).await?;
                    if reply.status != StatusCode::NOT_FOUND {
                        reply.require_success()?;
                    }
                    aborted_count += 1;
                }
            }
            let next_markers = (page.next_key_marker, page.next_upload_id_marker);
            if !page.is_truncated {
                return Ok(aborted_count);
            } else if next_markers == markers {
                return Err(report_invalid_reply("the upload listing does not advance"));
            }
            markers = next_markers;
        }
    }

    /// Makes [`Backend::is_versioned`] true if the bucket ever had versioning. Uploads do not reveal
    /// suspended versioning, which keeps the earlier versions. Retries until the store answers.
    pub async fn detect_versioning(&self) {
        const RETRY_DELAY: Duration = Duration::from_secs(10);
        loop {
            match self.read_versioning_status().await {
                Ok(status) if status.is_empty() => return,
                Ok(_) => return self.record_versioning(),
                Err(BackendError::Denied(cause)) => {
                    return tracing::warn!(
                        cause,
                        "cannot check the bucket for suspended versioning"
                    );
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    pub async fn read_bucket_state(&self) -> Result<BucketState, BackendError> {
        let reply = self.send_with_retries(Method::GET, "", &[("versioning", "")]).await?;
        if reply.has_error(404, "NoSuchBucket") {
            return Ok(BucketState::Missing);
        }
        let is_versioned = !parse_versioning_status(reply)?.is_empty();
        Ok(if is_versioned { BucketState::Versioned } else { BucketState::Unversioned })
    }

    /// Returns `Enabled`, `Suspended`, or an empty string if the bucket never had versioning.
    async fn read_versioning_status(&self) -> Result<String, BackendError> {
        parse_versioning_status(
            self.send_with_retries(Method::GET, "", &[("versioning", "")]).await?,
        )
    }

    /// Sends a bodiless, idempotent request that is outside the [`Backend`] interface.
    pub(crate) async fn send_with_retries(
        &self,
        method: Method,
        key: &str,
        query: &[(&str, &str)],
    ) -> Result<Reply, BackendError> {
        const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
        let mut backoffs = [50, 200, 800].map(Duration::from_millis).into_iter();
        loop {
            let request = S3Request { query, ..S3Request::new(method.clone(), key) };
            let result = tokio::time::timeout(REQUEST_TIMEOUT, self.client.send_request(request))
                .await
                .unwrap_or_else(|_| Err(BackendError::Failed("timed out".into())));
            let is_final =
                matches!(&result, Ok(reply) if !matches!(reply.status.as_u16(), 429 | 500 | 502..));
            match backoffs.next() {
                Some(backoff) if !is_final => tokio::time::sleep(backoff).await,
                _ => return result,
            }
        }
    }
}
