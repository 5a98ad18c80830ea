//! Uploads and the proof of their stored bytes (W1, M3).

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::mpsc;

use crate::backend::{
    Backend, BackendError, Condition, ETag, Method, Object, ObjectMetadata, Upload,
};
use crate::clock_condition::ClockLimit;
use crate::config::{HedgePolicy, Priority};
use crate::digest::is_md5_etag_in_slices;
use crate::error::StoreError;
use crate::executor::Call;
use crate::store::Store;
use crate::verified_read::Download;

/// How often an object is read back before its upload counts as damaged.
const READ_BACK_COUNT: usize = 3;
/// After this many equal read-backs without an MD5 ETag in between, the bucket's encryption has changed.
const MAX_MD5_MISMATCH_COUNT: u8 = 3;

/// The result of exactly one PUT request.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum PutOutcome {
    /// 200. Unless `is_proven`, the stored bytes may differ from those sent.
    Stored { etag: ETag, is_proven: bool },
    /// The condition did not hold (412, or 404 for `If-Match`), so this request did not apply.
    Rejected,
    /// The request may have applied, or may apply at any later time.
    Unknown(StoreError),
}

pub(crate) enum PutReply {
    Stored(ObjectMetadata),
    /// 412.
    Rejected,
    /// The store denied a request that had a [`ClockLimit`].
    Denied,
}

impl Store {
    /// Creates an immutable object, and returns `Ok` only once its stored bytes are proven (W1).
    ///
    /// After [`StoreError::Unavailable`] the call may be repeated with the same arguments. After
    /// [`StoreError::Damaged`] the caller must use a new key.
    pub async fn create(
        &self,
        key: &str,
        bytes: Bytes,
        priority: Priority,
    ) -> Result<(), StoreError> {
        self.create_object(self.executor.describe_call(Method::Put, key, priority), bytes).await
    }

    /// Is [`Self::create`] at [`Priority::Commit`] with fixed hedging, which also stops under throttling.
    pub async fn create_with_hedges(
        &self,
        key: &str,
        bytes: Bytes,
        policy: HedgePolicy,
    ) -> Result<(), StoreError> {
        let call = self.executor.describe_call(Method::Put, key, Priority::Commit);
        self.create_object(Call { hedge_policy: Some(policy), ..call }, bytes).await
    }

    async fn create_object(&self, call: Call<'_>, bytes: Bytes) -> Result<(), StoreError> {
        let call = Call { is_shared_log: self.uploads_shared_logs, ..call };
        let call = self.executor.extend_deadline(call, bytes.len() as u64);
        let Call { key, priority, deadline, .. } = call;
        let is_bulk_upload =
            Call { byte_count: bytes.len() as u64, ..call.clone() }.is_bulk_upload();
        let _guard = self.unresolved_uploads.start_call(key);
        let upload = Upload::create_in_slices(bytes).await;
        let condition = match is_bug_planted("no_segment_create_only") {
            true => Condition::None,
            false => Condition::IfAbsent,
        };
        let (on_stored, mut stored_replies) = mpsc::unbounded_channel();
        let reply = self.put(call, &upload, &condition, Some(on_stored)).await?;
        if is_bug_planted("no_segment_verification") {
            return Ok(());
        }
        let describe_call = |method| {
            let call = self.executor.describe_call(method, key, priority);
            // A bulk upload can succeed after `deadline`.
            match is_bulk_upload {
                true => call,
                false => Call { deadline, ..call },
            }
        };
        let proof = async {
            let metadata = match reply {
                Some(metadata) => metadata,
                // The 412 normally comes from another request of ours, whose reply is lost or late.
                None => {
                    record_probe("store.create_found_object");
                    tokio::select! {
                        biased;
                        Some(metadata) = stored_replies.recv() => metadata,
                        metadata = self.head_object(describe_call(Method::Head)) => metadata?,
                    }
                }
            };
            self.prove_upload(&upload, metadata, describe_call(Method::Get)).await
        };
        match proof.await {
            Ok(true) => Ok(()),
            // An object that vanished after its upload is as unusable as a torn one.
            Ok(false) | Err(StoreError::NotFound { .. }) => {
                record_probe("store.damaged_upload");
                self.executor
                    .traffic
                    .update_statistics(|statistics| statistics.damaged_uploads_total += 1);
                Err(StoreError::Damaged { key: key.to_owned() })
            }
            Err(error) => Err(error),
        }
    }

    /// Sends exactly one PUT at [`Priority::Commit`], with no retry and no hedge (M2).
    /// Dropping the future does not withdraw the request.
    pub async fn put_once(&self, key: &str, bytes: Bytes, condition: Condition) -> PutOutcome {
        let upload = Upload::new(bytes);
        let call = self.executor.describe_call(Method::Put, key, Priority::Commit);
        match self.put(Call { is_repeatable: false, ..call }, &upload, &condition, None).await {
            Ok(Some(metadata)) => {
                let is_proven = self.check_digests(&upload, &metadata).await;
                PutOutcome::Stored { etag: metadata.etag, is_proven }
            }
            Ok(None) | Err(StoreError::NotFound { .. }) => PutOutcome::Rejected,
            Err(error) => PutOutcome::Unknown(error),
        }
    }

    /// Returns `None` if the store answered 412. `on_stored` also gets a 200 that arrives after that.
    pub(crate) async fn put(
        &self,
        call: Call<'_>,
        upload: &Upload,
        condition: &Condition,
        on_stored: Option<mpsc::UnboundedSender<ObjectMetadata>>,
    ) -> Result<Option<ObjectMetadata>, StoreError> {
        let mut clock_condition =
            self.clock_condition.as_ref().filter(|clock| clock.verification.peek().is_none());
        loop {
            let limit = clock_condition.map(|clock| clock.limit);
            match self.send_put(call.clone(), upload, condition, on_stored.clone(), limit).await? {
                PutReply::Stored(metadata) => return Ok(Some(metadata)),
                PutReply::Rejected => return Ok(None),
                PutReply::Denied => {
                    record_probe("store.clock_limit_exceeded");
                    clock_condition.take().expect("it had a limit").verification.clone().await;
                }
            }
        }
    }

    pub(crate) async fn send_put(
        &self,
        call: Call<'_>,
        upload: &Upload,
        condition: &Condition,
        on_stored: Option<mpsc::UnboundedSender<ObjectMetadata>>,
        limit: Option<ClockLimit>,
    ) -> Result<PutReply, StoreError> {
        let is_create = call.is_repeatable;
        let send = |backend: Arc<dyn Backend>, key: String| {
            let gate = (is_create || self.gates_single_uploads).then(|| self.upload_gate.clone());
            let unresolved = is_create.then(|| self.unresolved_uploads.clone());
            let (upload, condition, on_stored) =
                (upload.clone(), condition.clone(), on_stored.clone());
            async move {
                if let Some(gate) = gate {
                    gate.wait_until_open().await;
                }
                if let Some(unresolved) = &unresolved {
                    unresolved.record_request(&key);
                }
                let upload = Upload { expiry_ms: limit.map(ClockLimit::get_current_ms), ..upload };
                let reply = backend.put(&key, &upload, &condition).await;
                if let Some(unresolved) = &unresolved
                    && !matches!(reply, Err(BackendError::Failed(_)))
                {
                    unresolved.record_reply(&key);
                }
                match reply {
                    Err(BackendError::PreconditionFailed) => Ok(PutReply::Rejected),
                    Err(BackendError::Denied(_)) if limit.is_some() => Ok(PutReply::Denied),
                    Err(error) => Err(error),
                    Ok(metadata) => {
                        let _ = on_stored.map(|sender| sender.send(metadata.clone()));
                        Ok(PutReply::Stored(metadata))
                    }
                }
            }
        };
        self.executor.run_call(Call { byte_count: upload.bytes.len() as u64, ..call }, send).await
    }

    /// Is [`Self::get_uploaded_object`] for an object of any length, which it first requests.
    pub async fn get_uploaded_log(
        &self,
        key: &str,
        priority: Priority,
        is_intact: impl Fn(&[u8]) -> bool,
    ) -> Result<Download, StoreError> {
        let length = self.get_object_length(key, priority).await?;
        self.with_object_length(length).get_uploaded_object(key, priority, is_intact).await
    }

    /// Returns 0 after a 404, which only a download confirms.
    pub async fn get_object_length(
        &self,
        key: &str,
        priority: Priority,
    ) -> Result<u64, StoreError> {
        let call = self.executor.describe_call(Method::Get, key, priority);
        let send = |backend: Arc<dyn Backend>, key: String| async move {
            backend.get_range(&key, 0..1).await
        };
        match self.executor.run_call(call, send).await {
            Err(StoreError::NotFound { .. }) => Ok(0),
            reply => Ok(reply?.object_length),
        }
    }

    /// Reads an object whose upload nobody may have proven. Here [`Download::Intact`] has the bytes
    /// that the upload stored: if `is_intact` rejects them, the upload itself was damaged.
    pub async fn get_uploaded_object(
        &self,
        key: &str,
        priority: Priority,
        is_intact: impl Fn(&[u8]) -> bool,
    ) -> Result<Download, StoreError> {
        let verify = |object: &Object| is_intact(&object.bytes) || object.is_etag_md5();
        let mut download = self.get_verified_object(key, priority, verify).await?;
        // A damaged download can undo the damage of an upload. The ETag rules that out, or else a
        // second download and the stored CRC.
        if let Download::Intact(object) = &download
            && !is_md5_etag_in_slices(&object.etag, &object.bytes).await
        {
            let verify = |object: &Object| is_intact(&object.bytes);
            let call = self.executor.describe_call(Method::Head, key, priority);
            let metadata;
            (download, metadata) = tokio::try_join!(
                biased;
                self.get_verified_object(key, priority, verify),
                self.head_object(call)
            )
            .map_err(|error| match error {
                StoreError::NotFound { .. } => StoreError::from_cause(key, "404 after a download"),
                error => error,
            })?;
            if let Download::Intact(object) = &download
                && metadata.etag == object.etag
                && metadata.crc64.is_some()
                && !Upload::create_in_slices(object.bytes.clone())
                    .await
                    .is_proven_by(&metadata)
                    .await
            {
                return Err(StoreError::from_cause(
                    key,
                    "two downloads differ from the stored CRC",
                ));
            }
        }
        let Download::Invalid(object) = download else { return Ok(download) };
        // Under SSE-KMS the ETag is no MD5, but the stored CRC still describes the upload.
        let call = self.executor.describe_call(Method::Head, key, priority);
        let metadata = self.head_object(call).await?;
        let is_uploaded = metadata.etag == object.etag
            && Upload::new(object.bytes.clone()).is_proven_by(&metadata).await;
        Ok(if is_uploaded { Download::Intact(object) } else { Download::Invalid(object) })
    }

    /// Returns whether `metadata` proves `upload`, and records a proof by MD5.
    async fn check_digests(&self, upload: &Upload, metadata: &ObjectMetadata) -> bool {
        let is_proven = upload.is_proven_by(metadata).await;
        if is_proven && metadata.crc64.is_none() {
            self.md5_mismatch_budget.store(MAX_MD5_MISMATCH_COUNT, Relaxed);
        }
        is_proven
    }

    /// Returns whether the object holds `upload`, and reads it back only if `metadata` does not tell.
    async fn prove_upload(
        &self,
        upload: &Upload,
        metadata: ObjectMetadata,
        read_back: Call<'_>,
    ) -> Result<bool, StoreError> {
        let is_proven = self.check_digests(upload, &metadata).await;
        if is_proven || metadata.crc64.is_some() {
            return Ok(is_proven);
        }
        for _ in 0..READ_BACK_COUNT {
            record_probe("store.upload_read_back");
            let call = Call { byte_count: upload.bytes.len() as u64, ..read_back.clone() };
            let send =
                |backend: Arc<dyn Backend>, key: String| async move { backend.get(&key).await };
            let object = self.executor.run_call(call, send).await?;
            let is_equal = object.bytes == upload.bytes;
            if object.is_etag_md5() {
                return Ok(is_equal);
            } else if is_equal {
                // If ETags are MD5s, a damaged download has undone the damage of the upload.
                let decrement = |count: u8| count.checked_sub(1);
                return Ok(self
                    .md5_mismatch_budget
                    .fetch_update(Relaxed, Relaxed, decrement)
                    .is_err());
            }
        }
        Ok(false)
    }
}
