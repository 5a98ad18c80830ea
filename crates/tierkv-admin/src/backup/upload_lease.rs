//! Ends the uploads of a copy whose data an erasure may have removed since it was read (Z7).
//!
//! An erasure publishes its merge, and waits for late uploads before the pass that confirms it. So an
//! upload may start only within that wait of a read which showed no later merge.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Error, anyhow};
use parking_lot::Mutex;
use tierkv_engine::read_head;
use tierkv_format::{Manifest, NamespaceId};
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::time::{Instant, sleep_until};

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
    duration: Duration,
    /// The start of the latest read of the source's manifest that showed no later merge.
    read_time: Mutex<ReadTime>,
}

fn get_merged_before_ms(manifest: &Manifest) -> u64 {
    manifest.erasure_progress.unwrap_or_default().merged_before_ms
}

impl UploadLease {
    /// Call it before the source's manifest is read.
    pub fn start(env: &Env, duration: Duration) -> Arc<Self> {
        let read_time = Mutex::new(ReadTime::read_clocks(env));
        Arc::new(Self { env: env.clone(), duration, read_time })
    }

    /// Returns a handle of `store` that starts uploads only while this lease is valid.
    pub fn limit_uploads(self: &Arc<Self>, store: &Store) -> Store {
        let lease = self.clone();
        store.with_upload_gate(move || {
            let ReadTime { instant, unix_ms } = *lease.read_time.lock();
            let wall_time = Duration::from_millis(lease.env.get_unix_ms().saturating_sub(unix_ms));
            instant.elapsed().max(wall_time) < lease.duration
        })
    }

    /// Renews the lease until `source` is unreadable or has a later merge than `copied`.
    pub async fn renew_until_error(&self, source: &Store, copied: &Manifest) -> Error {
        loop {
            let renewal_time = self.read_time.lock().instant + self.duration / 2;
            sleep_until(renewal_time).await;
            let read_time = ReadTime::read_clocks(&self.env);
            match read_head(source, copied.namespace as NamespaceId).await {
                Ok(head)
                    if get_merged_before_ms(&head.manifest) == get_merged_before_ms(copied) =>
                {
                    *self.read_time.lock() = read_time;
                }
                Ok(_) => return anyhow!("an erasure replaced the data that was being copied"),
                Err(error) => return error.into(),
            }
        }
    }
}
