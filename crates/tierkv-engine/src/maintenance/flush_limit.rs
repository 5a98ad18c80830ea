//! Limits the bytes of the flushes that run at once. Hundreds of flushes that shared the CPU would
//! all finish late, and free no memory until then.

use std::time::Duration;

use tierkv_runtime::Env;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::rows::UnflushedSize;

const CAPACITY_BYTES: usize = 64 << 20;
const MIN_FLUSH_COUNT: usize = 4;
const MAX_FLUSH_COUNT: usize = 128;
/// A longer wait gives background tasks more time.
const BACKLOG_DELAY: Duration = Duration::from_millis(300);
/// Flushes that hang or fail delay the others by at most this much more.
const MAX_BACKLOG_WAIT: Duration = Duration::from_secs(10);

pub(crate) struct FlushLimit {
    semaphore: Semaphore,
    capacity_bytes: usize,
}

impl FlushLimit {
    /// A flush holds two copies of its rows, so a small `pool_bytes` of unflushed rows allows fewer.
    pub fn new(pool_bytes: usize) -> Self {
        let capacity_bytes =
            (pool_bytes / 2).clamp(CAPACITY_BYTES / MIN_FLUSH_COUNT, CAPACITY_BYTES);
        Self { semaphore: Semaphore::new(capacity_bytes), capacity_bytes }
    }

    /// Waits in order of arrival. After `None`, the flush runs without a permit.
    pub async fn acquire_permit(
        &self,
        env: &Env,
        size: UnflushedSize,
    ) -> Option<SemaphorePermit<'_>> {
        let weight = size
            .memory_bytes
            .clamp(CAPACITY_BYTES / MAX_FLUSH_COUNT, CAPACITY_BYTES / MIN_FLUSH_COUNT);
        // No pool bounds the copies of lent rows, so they count in full.
        let weight = (weight + size.lent_bytes).min(self.capacity_bytes);
        let mut permit = std::pin::pin!(self.semaphore.acquire_many(weight as u32));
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
        let size = UnflushedSize { memory_bytes: 1 << 30, ..UnflushedSize::default() };
        let permits = join_all([(); 5].map(|()| limit.acquire_permit(&env, size))).await;
        assert!(permits.iter().map(Option::is_some).eq([true, true, true, true, false]));
        drop(permits);
        assert!(limit.acquire_permit(&env, size).await.is_some());
    }
}
