//! Limits the bytes of the flushes that run at once. Hundreds of flushes that shared the CPU would
//! all finish late, and free no memory until then.

use std::time::Duration;

use tierkv_runtime::Env;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

const CAPACITY_BYTES: usize = 64 << 20;
const MIN_FLUSH_COUNT: usize = 4;
const MAX_FLUSH_COUNT: usize = 128;
/// A longer wait gives background tasks more time.
const BACKLOG_DELAY: Duration = Duration::from_millis(300);
/// Flushes that hang or fail delay the others by at most this much more.
const MAX_BACKLOG_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct FlushLimit(Semaphore);

impl FlushLimit {
    /// A flush holds two copies of its rows, so a small `pool_bytes` of unflushed rows allows fewer.
    pub fn new(pool_bytes: usize) -> Self {
        Self(Semaphore::new(
            (pool_bytes / 2).clamp(CAPACITY_BYTES / MIN_FLUSH_COUNT, CAPACITY_BYTES),
        ))
    }

    /// Waits in order of arrival. After `None`, the flush runs without a permit.
    pub async fn acquire_permit(
        &self,
        env: &Env,
        byte_count: usize,
    ) -> Option<SemaphorePermit<'_>> {
        let weight =
            byte_count.clamp(CAPACITY_BYTES / MAX_FLUSH_COUNT, CAPACITY_BYTES / MIN_FLUSH_COUNT);
        let mut permit = std::pin::pin!(self.0.acquire_many(weight as u32));
        if let Ok(permit) = timeout(BACKLOG_DELAY, &mut permit).await {
            return permit.ok();
        }
        let _report = env.report_backlog();
        timeout(MAX_BACKLOG_WAIT, permit).await.ok()?.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn fifth_large_flush_waits_for_a_bounded_time() {
        let (env, limit) = (Env::for_test(1), FlushLimit::new(1 << 30));
        let permits = join_all([(); 5].map(|()| limit.acquire_permit(&env, 1 << 30))).await;
        assert!(permits.iter().map(Option::is_some).eq([true, true, true, true, false]));
        drop(permits);
        assert!(limit.acquire_permit(&env, 1 << 30).await.is_some());
    }
}
