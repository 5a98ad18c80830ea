//! Limits the large hashes and collections that are being changed to the memory for their pages. See
//! `journal/large-value-limit.md`.
//!
//! A change of a value that is not in that memory loads it, logs it whole and makes a flush due. So
//! beyond the limit some values are refused, and the others stay.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::Position;
use tokio::time::Instant;

/// A value counts for this long after each change. So rare changes of any number of values are admitted
/// at half of the limit per second.
const ACTIVE_DURATION: Duration = Duration::from_secs(2);
const SWEEP_INTERVAL: Duration = Duration::from_millis(100);
/// After this, a refused value is loaded again, because it may have expired.
const REFUSAL_DURATION: Duration = Duration::from_secs(60);

struct ChangingValue {
    /// 0 unless the value is admitted.
    byte_count: usize,
    first_change: Instant,
    last_change: Instant,
}

#[derive(Default)]
struct ChangingValues {
    values: BTreeMap<Position, ChangingValue>,
    /// The sum over `values`.
    byte_count: usize,
    next_sweep: Option<Instant>,
    next_listing: Option<Instant>,
}

impl ChangingValues {
    fn remove_idle_values(&mut self, now: Instant) {
        if Some(now) >= self.next_sweep {
            self.next_sweep = Some(now + SWEEP_INTERVAL);
            self.values.retain(|_, value| now < value.last_change + ACTIVE_DURATION);
            self.byte_count = self.values.values().map(|value| value.byte_count).sum();
        }
    }
}

/// A single value may exceed the limit.
fn is_within_limit(other_bytes: usize, byte_count: usize, limit_bytes: usize) -> bool {
    other_bytes == 0 || other_bytes + byte_count <= limit_bytes
}

/// The changing values of all namespaces of a node.
#[derive(Default)]
pub(crate) struct LargeValueLimit(Mutex<ChangingValues>);

impl LargeValueLimit {
    /// Returns whether the value at `position`, whose pages take `byte_count`, may be changed. One that
    /// `is_unflushed` does not count at first, so that a load of many values is not limited.
    pub fn admit_change(
        &self,
        position: Position,
        byte_count: usize,
        is_unflushed: bool,
        limit_bytes: usize,
    ) -> bool {
        let (state, now) = (&mut *self.0.lock(), Instant::now());
        state.remove_idle_values(now);
        let new_value = ChangingValue { byte_count: 0, first_change: now, last_change: now };
        let value = state.values.entry(position).or_insert(new_value);
        let other_bytes = state.byte_count - value.byte_count;
        let is_exempt =
            is_unflushed && value.byte_count == 0 && now < value.first_change + ACTIVE_DURATION;
        let is_counted = !is_exempt && is_within_limit(other_bytes, byte_count, limit_bytes);
        (value.byte_count, value.last_change) = (if is_counted { byte_count } else { 0 }, now);
        state.byte_count = other_bytes + value.byte_count;
        is_exempt || is_counted
    }

    pub fn has_room(&self, byte_count: usize, limit_bytes: usize) -> bool {
        let mut state = self.0.lock();
        state.remove_idle_values(Instant::now());
        is_within_limit(state.byte_count, byte_count, limit_bytes)
    }

    /// Returns the position and the counted bytes of each value, at most once in [`SWEEP_INTERVAL`].
    pub fn list_values_if_due(&self) -> Option<Vec<(Position, usize)>> {
        let (mut state, now) = (self.0.lock(), Instant::now());
        (Some(now) >= state.next_listing).then(|| {
            state.next_listing = Some(now + SWEEP_INTERVAL);
            state.remove_idle_values(now);
            state.values.iter().map(|(position, value)| (*position, value.byte_count)).collect()
        })
    }

    pub fn get_used_bytes(&self) -> usize {
        let mut state = self.0.lock();
        state.remove_idle_values(Instant::now());
        state.byte_count
    }
}

/// The values of one namespace whose last write was refused, so that the next one need not load them.
/// Each has the memory of its pages, and the time of the refusal.
#[derive(Default)]
pub(crate) struct RefusedValues(BTreeMap<Position, (usize, Instant)>);

impl RefusedValues {
    pub fn add_value(&mut self, position: Position, byte_count: usize) {
        let now = Instant::now();
        if self.0.insert(position, (byte_count, now)).is_none() {
            self.0.retain(|_, (_, time)| now < *time + REFUSAL_DURATION);
        }
    }

    #[inline]
    pub fn remove_value(&mut self, position: Position) {
        if !self.0.is_empty() {
            self.0.remove(&position);
        }
    }

    /// Returns the memory that the value at `position` needs, if it was refused.
    #[inline]
    pub fn find_byte_count(&self, position: Position) -> Option<usize> {
        let (byte_count, time) = self.0.get(&position)?;
        (time.elapsed() < REFUSAL_DURATION).then_some(*byte_count)
    }
}
