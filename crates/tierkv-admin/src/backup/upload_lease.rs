//! Ends the uploads of rows that an erasure may have removed since they were read (Z7).
//!
//! An erasure publishes its merge, and then waits for [`TOOL_UPLOAD_LEASE`] and for late uploads. So an
//! upload may start only within that lease of a read which showed no such change.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::Mutex;
use tierkv_engine::TOOL_UPLOAD_LEASE;
use tierkv_format::Manifest;
use tierkv_runtime::Env;
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_store::Store;
use tokio::time::{Instant, sleep, sleep_until};

const RETRY_DELAY: Duration = Duration::from_millis(250);

/// Readings of both clocks. Only the wall clock counts a suspension of the machine.
#[derive(Clone, Copy)]
struct ReadTime {
    instant: Instant,
    unix_ms: u64,
}

impl ReadTime {
    fn read_clocks(env: &Env) -> Self {
        Self { instant: Instant::now(), unix_ms: env.get_unix_ms() }
    }
}

pub(super) struct UploadLease {
    env: Env,
    /// The start of the latest read which showed that the rows are still needed.
    read_time: Mutex<ReadTime>,
}

pub(super) fn get_merged_before_ms(manifest: &Manifest) -> u64 {
    manifest.erasure_progress.unwrap_or_default().merged_before_ms
}

impl UploadLease {
    /// Call it before the first read which shows that the rows are needed.
    pub fn start(env: &Env) -> Arc<Self> {
        Arc::new(Self { env: env.clone(), read_time: Mutex::new(ReadTime::read_clocks(env)) })
    }

    /// Returns a handle of `store` that starts uploads only while this lease is valid.
    pub fn limit_uploads(self: &Arc<Self>, store: &Store) -> Store {
        let lease = self.clone();
        store.with_upload_gate(move || {
            let ReadTime { instant, unix_ms } = *lease.read_time.lock();
            let wall_time = Duration::from_millis(lease.env.get_unix_ms().saturating_sub(unix_ms));
            instant.elapsed().max(wall_time) < TOOL_UPLOAD_LEASE
                || is_bug_planted("tool_ignores_lease")
        })
    }

    /// Renews the lease while `uploads` runs, and fails once `is_needed` returns false. While that
    /// fails, the lease expires, and the timeouts of the uploads end them.
    pub async fn renew_during<T, F: Future<Output = Result<bool>>>(
        &self,
        uploads: impl Future<Output = Result<T>>,
        is_needed: impl Fn() -> F,
    ) -> Result<T> {
        let renew = async {
            loop {
                let renewal_time = self.read_time.lock().instant + TOOL_UPLOAD_LEASE / 2;
                sleep_until(renewal_time).await;
                let read_time = ReadTime::read_clocks(&self.env);
                match is_needed().await {
                    Ok(true) => *self.read_time.lock() = read_time,
                    Ok(false) => bail!("another process replaced the data that was being copied"),
                    Err(_) => sleep(RETRY_DELAY).await,
                }
            }
        };
        tokio::select! {
            biased;
            result = uploads => result,
            result = renew, if !is_bug_planted("tool_ignores_lease") => result,
        }
    }
}
