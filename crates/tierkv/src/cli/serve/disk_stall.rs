//! The fault that `tierkv bench tiers --disk-stall` injects. It affects only this process.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::{Disk, StallableDisk};
use tierkv_runtime::Env;
use tokio::signal::unix::{SignalKind, signal};

/// Returns a wrapper of `disk` that stalls for `duration` after each SIGUSR1.
pub fn stall_on_signal(
    env: &Env,
    disk: Arc<dyn Disk>,
    duration: Duration,
) -> io::Result<Arc<dyn Disk>> {
    let (disk, mut signals) = (StallableDisk::new(env, disk), signal(SignalKind::user_defined1())?);
    let signaled_disk = disk.clone();
    tokio::spawn(async move {
        while signals.recv().await.is_some() {
            tracing::warn!(?duration, "stalling the cache disk because of --disk-stall-on-signal");
            signaled_disk.start_stall(duration);
        }
    });
    Ok(disk)
}
