//! Verified reads: the one retry policy for 404 replies and damaged downloads.
//!
//! Both can be wrong many times in a row, so no result here proves that a stored object is lost, and
//! none is cached. Only [`DamageEvidence`](crate::DamageEvidence) justifies an irreversible step.

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};

use crate::backend::{Method, Object};
use crate::config::Priority;
use crate::digest::compute_crc64;
use crate::error::StoreError;
use crate::executor::Call;
use crate::store::Store;

/// The object appears corrupt once this many more downloads have returned the same invalid bytes
/// than other ones. A short range can be damaged in only a few hundred ways, so some repeat by chance.
const REPEAT_MARGIN: usize = 4;
const MAX_INVALID_DOWNLOAD_COUNT: usize = 10;
/// The delay before each retry of a 404.
const NOT_FOUND_DELAYS_MS: [u64; 3] = [10, 30, 90];

/// What repeated downloads of an object returned.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Download<T = Object> {
    /// The caller's verification accepted it.
    Intact(T),
    /// The same invalid bytes, several times. A later call may still return an intact object.
    Invalid(T),
    /// 404, several times. A later call may still return an intact object.
    NotFound,
}

impl Store {
    /// Reads exactly `range` of an immutable object, and returns only bytes that `verify` accepts.
    ///
    /// `deadline` is an [`Instant`], or `None` for the priority's default. A 404, and bytes that
    /// `verify` rejects, are retried before they become [`StoreError::NotFound`] or
    /// [`StoreError::Corrupt`].
    pub async fn get_range(
        &self,
        key: &str,
        range: Range<u64>,
        priority: Priority,
        deadline: impl Into<Option<Instant>>,
        verify: impl Fn(&[u8]) -> bool,
    ) -> Result<Bytes, StoreError> {
        let Range { start, end } = range;
        let call = self.executor.describe_call(Method::Get, key, priority);
        let mut call = self.executor.extend_deadline(call, end.saturating_sub(start));
        call.deadline = deadline.into().unwrap_or(call.deadline);
        let download = self.retry_download(
            &call,
            || self.merger.fetch_range(&call, start..end),
            |bytes| bytes,
            move |bytes| bytes.len() as u64 == end.saturating_sub(start) && verify(bytes),
        );
        match download.await? {
            Download::Intact(bytes) => Ok(bytes),
            Download::Invalid(_) => Err(StoreError::Corrupt { key: key.to_owned(), start, end }),
            Download::NotFound => Err(StoreError::NotFound { key: key.to_owned() }),
        }
    }

    /// Reads a whole object with requests that start after this call, retrying a 404 and each
    /// download that `verify` rejects.
    pub async fn get_verified_object(
        &self,
        key: &str,
        priority: Priority,
        verify: impl FnMut(&Object) -> bool,
    ) -> Result<Download, StoreError> {
        let call = self.executor.describe_call(Method::Get, key, priority);
        let download = || self.get_object(key, priority);
        self.retry_download(&call, download, |object| &object.bytes, verify).await
    }

    async fn retry_download<T, F: Future<Output = Result<T, StoreError>>>(
        &self,
        call: &Call<'_>,
        download: impl Fn() -> F,
        get_bytes: fn(&T) -> &Bytes,
        mut verify: impl FnMut(&T) -> bool,
    ) -> Result<Download<T>, StoreError> {
        let traffic = &self.executor.traffic;
        let mut not_found_delays = NOT_FOUND_DELAYS_MS.map(Duration::from_millis).into_iter();
        let mut invalid_checksums = Vec::new();
        while invalid_checksums.len() < MAX_INVALID_DOWNLOAD_COUNT {
            let reply = match download().await {
                Err(StoreError::NotFound { .. }) => match not_found_delays.next() {
                    None => return Ok(Download::NotFound),
                    Some(delay) if Instant::now() + delay >= call.deadline => {
                        let cause = "404, with no time for a retry before the deadline";
                        return Err(StoreError::from_cause(call.key, cause));
                    }
                    Some(delay) => {
                        sleep(delay).await;
                        continue;
                    }
                },
                result => result?,
            };
            if verify(&reply) {
                if not_found_delays.len() < NOT_FOUND_DELAYS_MS.len() {
                    traffic
                        .update_statistics(|statistics| statistics.recovered_not_found_total += 1);
                }
                return Ok(Download::Intact(reply));
            }
            record_probe("store.invalid_download");
            traffic.update_statistics(|statistics| statistics.invalid_downloads_total += 1);
            let checksum = compute_crc64(get_bytes(&reply));
            invalid_checksums.push(checksum);
            let equal_count = invalid_checksums.iter().filter(|other| **other == checksum).count();
            if equal_count >= REPEAT_MARGIN + (invalid_checksums.len() - equal_count) {
                record_probe("store.corruption_confirmed");
                return Ok(Download::Invalid(reply));
            }
        }
        Err(StoreError::from_cause(call.key, "every download was damaged in a different way"))
    }
}
