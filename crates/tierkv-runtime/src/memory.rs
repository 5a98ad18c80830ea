//! Byte budgets. A node's memory limit is divided into pools, one for each consumer.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use tokio::sync::Notify;

struct PoolState {
    limit_bytes: AtomicUsize,
    used_bytes: AtomicUsize,
    released: Notify,
}

/// A shared byte budget.
#[derive(Clone)]
pub struct MemoryPool(Arc<PoolState>);

impl MemoryPool {
    pub fn new(limit_bytes: usize) -> Self {
        Self(Arc::new(PoolState {
            limit_bytes: limit_bytes.into(),
            used_bytes: AtomicUsize::new(0),
            released: Notify::new(),
        }))
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.0.limit_bytes.load(Ordering::SeqCst)
    }

    /// Existing reservations stay, also above the new limit.
    pub fn set_limit_bytes(&self, limit_bytes: usize) {
        self.0.limit_bytes.store(limit_bytes, Ordering::SeqCst);
        self.0.released.notify_waiters();
    }

    pub fn get_used_bytes(&self) -> usize {
        self.0.used_bytes.load(Ordering::Relaxed)
    }

    /// Reserves `byte_count` bytes unless that exceeds the limit.
    pub fn try_reserve(&self, byte_count: usize) -> Option<Reservation> {
        let mut reservation = self.force_reserve(0);
        reservation.try_grow(byte_count).then_some(reservation)
    }

    /// Reserves `byte_count` bytes even above the limit, for memory that is already allocated.
    pub fn force_reserve(&self, byte_count: usize) -> Reservation {
        let mut reservation = Reservation { pool: self.clone(), byte_count: 0 };
        reservation.force_grow(byte_count);
        reservation
    }

    /// Waits for `byte_count` bytes, or for the whole pool if it is smaller. The caller bounds the wait.
    pub async fn reserve(&self, byte_count: usize) -> Reservation {
        loop {
            let released = self.0.released.notified();
            if let Some(reservation) = self.try_reserve(byte_count.min(self.get_limit_bytes())) {
                return reservation;
            }
            released.await;
        }
    }
}

/// Bytes taken from a [`MemoryPool`], returned on drop.
pub struct Reservation {
    pool: MemoryPool,
    byte_count: usize,
}

impl Reservation {
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Adds `byte_count` bytes, and returns false if that exceeds the pool's limit.
    pub fn try_grow(&mut self, byte_count: usize) -> bool {
        let (state, limit_bytes) = (&self.pool.0, self.pool.get_limit_bytes());
        let add = |used: usize| used.checked_add(byte_count).filter(|total| *total <= limit_bytes);
        let is_reserved =
            state.used_bytes.fetch_update(Ordering::SeqCst, Ordering::SeqCst, add).is_ok();
        if is_reserved {
            self.byte_count += byte_count;
        }
        is_reserved
    }

    /// Adds `byte_count` bytes even above the pool's limit.
    pub fn force_grow(&mut self, byte_count: usize) {
        self.pool.0.used_bytes.fetch_add(byte_count, Ordering::SeqCst);
        self.byte_count += byte_count;
    }

    /// Returns up to `byte_count` bytes to the pool.
    pub fn shrink(&mut self, byte_count: usize) {
        let byte_count = byte_count.min(self.byte_count);
        if byte_count > 0 {
            self.byte_count -= byte_count;
            self.pool.0.used_bytes.fetch_sub(byte_count, Ordering::SeqCst);
            self.pool.0.released.notify_waiters();
        }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn pool_enforces_its_limit_and_wakes_waiters() {
        let pool = MemoryPool::new(100);
        let first = pool.try_reserve(70).unwrap();
        assert!(pool.try_reserve(31).is_none());
        let mut waiter = Box::pin(pool.reserve(1000));
        assert!((&mut waiter).now_or_never().is_none());
        drop(first);
        assert_eq!(waiter.now_or_never().unwrap().get_byte_count(), 100);
        assert_eq!(pool.get_used_bytes(), 0);
    }
}
