//! The memory of large dirty rows in pages: a loan from the row cache, and then one from the write queue.

use std::sync::Arc;

use parking_lot::Mutex;
use tierkv_cache::CacheLoan;
use tierkv_runtime::MemoryPool;

/// The write queue lends at most this fraction of its limit.
const QUEUE_DIVISOR: usize = 3;

struct QueueShares {
    /// `write_queue_limit`.
    total_bytes: usize,
    lent_bytes: usize,
}

/// Lowers the limit of the write queue's pool by what it lends.
pub(crate) struct QueueLender {
    pool: MemoryPool,
    shares: Mutex<QueueShares>,
}

impl QueueLender {
    pub fn new(pool: MemoryPool) -> Arc<Self> {
        let shares = QueueShares { total_bytes: pool.get_limit_bytes(), lent_bytes: 0 };
        Arc::new(Self { pool, shares: Mutex::new(shares) })
    }

    pub fn get_total_bytes(&self) -> usize {
        self.shares.lock().total_bytes
    }

    pub fn get_lent_bytes(&self) -> usize {
        self.shares.lock().lent_bytes
    }

    pub fn get_lendable_bytes(&self) -> usize {
        self.get_total_bytes() / QUEUE_DIVISOR
    }

    pub fn set_total_bytes(&self, total_bytes: usize) {
        let mut shares = self.shares.lock();
        shares.total_bytes = total_bytes;
        self.pool.set_limit_bytes(total_bytes.saturating_sub(shares.lent_bytes));
    }

    /// Changes a loan of `former_bytes` to `requested_bytes` or as much as is available, and returns that.
    fn resize_loan(&self, former_bytes: usize, requested_bytes: usize) -> usize {
        if former_bytes == 0 && requested_bytes == 0 {
            return 0;
        }
        let mut shares = self.shares.lock();
        let other_bytes = shares.lent_bytes - former_bytes;
        let byte_count =
            requested_bytes.min((shares.total_bytes / QUEUE_DIVISOR).saturating_sub(other_bytes));
        shares.lent_bytes = other_bytes + byte_count;
        self.pool.set_limit_bytes(shares.total_bytes.saturating_sub(shares.lent_bytes));
        byte_count
    }
}

/// The loans of one namespace or replica.
pub(super) struct PageLoan {
    cache_loan: CacheLoan,
    lender: Arc<QueueLender>,
    queue_bytes: usize,
    /// A replica borrows nothing, so all its pages count against the memory of replicas.
    pub is_owner: bool,
}

impl PageLoan {
    pub fn new(cache_loan: CacheLoan, lender: Arc<QueueLender>) -> Self {
        Self { cache_loan, lender, queue_bytes: 0, is_owner: false }
    }

    pub fn get_byte_count(&self) -> usize {
        self.cache_loan.get_byte_count() + self.queue_bytes
    }

    /// Changes the loans to `requested_bytes` in all, or to as much as is available.
    pub fn resize(&mut self, requested_bytes: usize) {
        if self.is_owner {
            self.cache_loan.resize(requested_bytes);
            let missing_bytes = requested_bytes - self.cache_loan.get_byte_count();
            self.queue_bytes = self.lender.resize_loan(self.queue_bytes, missing_bytes);
        }
    }
}

impl Drop for PageLoan {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use tierkv_cache::RowCache;
    use tierkv_runtime::Env;

    use super::*;

    #[tokio::test]
    async fn only_an_owner_borrows_from_the_row_cache_and_then_from_the_queue() {
        let (cache, pool) = (RowCache::new(&Env::for_test(1), 400), MemoryPool::new(900));
        let lender = QueueLender::new(pool.clone());
        let [mut replica, mut owner] =
            [(); 2].map(|()| PageLoan::new(cache.create_loan(), lender.clone()));
        owner.is_owner = true;
        replica.resize(1000);
        owner.resize(500);
        assert_eq!(
            [replica.get_byte_count(), owner.get_byte_count(), pool.get_limit_bytes()],
            [0, 500, 700]
        );
        drop(owner);
        assert_eq!((cache.get_lent_bytes(), pool.get_limit_bytes()), (0, 900));
    }
}
