//! A setting that can change while the node runs.

use std::fmt;
use std::marker::PhantomData;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::sync::Notify;

/// A type whose values fit one atomic integer.
pub trait SettingValue: Copy {
    fn to_bits(self) -> u64;
    fn from_bits(bits: u64) -> Self;
}

impl SettingValue for Duration {
    fn to_bits(self) -> u64 {
        self.as_nanos().try_into().unwrap_or(u64::MAX)
    }

    #[inline]
    fn from_bits(bits: u64) -> Self {
        Self::from_nanos(bits)
    }
}

impl SettingValue for usize {
    fn to_bits(self) -> u64 {
        self as u64
    }

    #[inline]
    fn from_bits(bits: u64) -> Self {
        bits as Self
    }
}

/// Aligned, so that no frequently written data shares the cache line.
#[repr(align(64))]
struct SettingState {
    bits: AtomicU64,
    changed: Notify,
}

/// Clones share one value. Read it at each use, which costs one load.
#[derive(Clone)]
pub struct LiveSetting<T>(Arc<SettingState>, PhantomData<T>);

impl<T: SettingValue> LiveSetting<T> {
    #[inline]
    pub fn get(&self) -> T {
        T::from_bits(self.0.bits.load(Ordering::Acquire))
    }

    pub fn set(&self, value: T) {
        self.0.bits.store(value.to_bits(), Ordering::Release);
        self.0.changed.notify_waiters();
    }

    /// Returns the first value, from the current one on, for which `condition` holds.
    pub async fn wait_until(&self, condition: impl Fn(T) -> bool) -> T {
        loop {
            let (change, value) = (self.0.changed.notified(), self.get());
            if condition(value) {
                return value;
            }
            change.await;
        }
    }
}

impl<T: SettingValue> From<T> for LiveSetting<T> {
    fn from(value: T) -> Self {
        let state = SettingState { bits: value.to_bits().into(), changed: Notify::new() };
        Self(Arc::new(state), PhantomData)
    }
}

impl<T: SettingValue + fmt::Debug> fmt::Debug for LiveSetting<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get().fmt(formatter)
    }
}
