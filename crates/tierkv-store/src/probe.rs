//! Checks that a store has the behaviour on which the commit protocol depends.

use bytes::Bytes;
use futures::future::join_all;

use crate::backend::{Condition, ETag, Method, Upload};
use crate::config::Priority;
use crate::digest::is_md5_etag;
use crate::error::StoreError;
use crate::executor::Call;
use crate::store::Store;
use crate::upload::PutOutcome;

/// How a store proves the bytes of an upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UploadProof {
    Crc64,
    Md5ETag,
    /// Each upload costs a GET as well.
    ReadBack,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ProbeError {
    #[error(
        "the store does not enforce conditional writes: {0}; use Amazon S3 or another store that does"
    )]
    ConditionIgnored(&'static str),
    #[error("the store is not strongly consistent: {0}")]
    Inconsistent(&'static str),
    #[error(
        "the store, or a proxy before it, confirms a wrong upload checksum, so uploads cannot be proven; use another endpoint"
    )]
    ChecksumEchoed,
    #[error(transparent)]
    Store(#[from] StoreError),
}

impl Store {
    /// Writes, lists and deletes objects under `probe/`, and fails if the store misbehaves.
    pub async fn probe_backend(&self) -> Result<UploadProof, ProbeError> {
        // A request with an unknown outcome makes its object useless as evidence.
        const MAX_PROBE_COUNT: usize = 5;
        let mut probe_count = 0;
        loop {
            probe_count += 1;
            let key = format!("probe/{:016x}", self.executor.env.next_u64());
            let checksum_key = format!("{key}-checksum");
            let result = async {
                self.probe_checksum(&checksum_key).await?;
                self.probe_conditions(&key).await
            };
            let result = result.await;
            let deletion = self.probe_deletion(&[key, checksum_key]).await;
            match (result, deletion) {
                // The deletion has its own retries: if it failed too, the store is down.
                (Err(ProbeError::Store(StoreError::Unavailable { .. })), Ok(()))
                    if probe_count < MAX_PROBE_COUNT => {}
                (result, deletion) => return result.and_then(|proof| deletion.map(|()| proof)),
            }
        }
    }

    /// A store may refuse or ignore a wrong checksum, but must not return it as the object's.
    async fn probe_checksum(&self, key: &str) -> Result<(), ProbeError> {
        let mut upload = Upload::new(Bytes::from_static(b"probe"));
        upload.crc64 ^= 1;
        let call = Call {
            is_repeatable: false,
            ..self.executor.describe_call(Method::Put, key, Priority::Commit)
        };
        match self.put(call, &upload, &Condition::IfAbsent, None).await {
            Ok(Some(metadata)) if metadata.crc64 == Some(upload.crc64) => {
                Err(ProbeError::ChecksumEchoed)
            }
            _ => Ok(()),
        }
    }

    async fn probe_conditions(&self, key: &str) -> Result<UploadProof, ProbeError> {
        const RACING_WRITER_COUNT: usize = 8;
        let first_etag = self.put_probe(key, Condition::IfAbsent).await?;
        let first_etag =
            first_etag.ok_or(ProbeError::Inconsistent("it refused to create a new object"))?;
        if self.put_probe(key, Condition::IfAbsent).await?.is_some() {
            return Err(ProbeError::ConditionIgnored(
                "a PUT with If-None-Match replaced an object",
            ));
        }
        let condition = Condition::IfMatch(first_etag);
        let racing_puts = (0..RACING_WRITER_COUNT).map(|_| self.put_probe(key, condition.clone()));
        let results = join_all(racing_puts).await;
        // Concurrent requests may get 409, so errors count only if no request succeeded.
        let etags: Vec<&ETag> = results.iter().flatten().flatten().collect();
        let etag = match (&etags[..], results.iter().find_map(|result| result.as_ref().err())) {
            ([etag], _) => *etag,
            ([], Some(error)) => return Err(error.clone().into()),
            ([], None) => {
                return Err(ProbeError::Inconsistent("it refused If-Match with the current ETag"));
            }
            _ => {
                return Err(ProbeError::ConditionIgnored(
                    "several PUTs with the same If-Match succeeded",
                ));
            }
        };
        if self.put_probe(key, condition).await?.is_some() {
            return Err(ProbeError::ConditionIgnored("a PUT with an outdated If-Match succeeded"));
        }
        let object = self.get_object(key, Priority::Commit).await?;
        if object.etag != *etag {
            return Err(ProbeError::Inconsistent("a GET did not return the last PUT's ETag"));
        }
        if !self.list_all(key, Priority::Commit).await?.iter().any(|entry| entry.key == key) {
            return Err(ProbeError::Inconsistent("a listing omitted a new object"));
        }
        let call = self.executor.describe_call(Method::Head, key, Priority::Commit);
        Ok(match self.head_object(call).await?.crc64 {
            Some(_) => UploadProof::Crc64,
            None if is_md5_etag(etag, &object.bytes) => UploadProof::Md5ETag,
            None => UploadProof::ReadBack,
        })
    }

    /// Without `s3:ListBucket`, the final GET fails with 403 instead of 404.
    async fn probe_deletion(&self, keys: &[String]) -> Result<(), ProbeError> {
        let key = &keys[0];
        let call = self.executor.describe_call(Method::Delete, key, Priority::Commit);
        self.delete_chunk(call, keys).await?;
        match self.get_object(key, Priority::Commit).await {
            Err(StoreError::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
            Ok(_) => Err(ProbeError::Inconsistent("a GET returned a deleted object")),
        }
    }

    /// Uploads new random bytes, and returns their ETag, or `None` if the condition failed.
    async fn put_probe(&self, key: &str, condition: Condition) -> Result<Option<ETag>, StoreError> {
        let bytes = Bytes::copy_from_slice(&self.executor.env.next_bytes::<32>());
        match self.put_once(key, bytes, condition).await {
            PutOutcome::Stored { etag, .. } => Ok(Some(etag)),
            PutOutcome::Rejected => Ok(None),
            PutOutcome::Unknown(error) => Err(error),
        }
    }
}
