//! Measures how long the disk has had a write in progress, which tells a slow disk from a busy CPU.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

#[derive(Default)]
struct State {
    write_count: usize,
    busy_since: Option<Instant>,
    earlier_duration: Duration,
}

#[derive(Clone, Default)]
pub(super) struct BusyClock(Arc<Mutex<State>>);

/// A write in progress.
pub(super) struct BusyGuard<'a>(&'a BusyClock);

impl BusyClock {
    pub fn start_write(&self) -> BusyGuard<'_> {
        let mut state = self.0.lock();
        state.write_count += 1;
        state.busy_since.get_or_insert_with(Instant::now);
        BusyGuard(self)
    }

    pub fn get_duration(&self) -> Duration {
        let state = self.0.lock();
        state.earlier_duration + state.busy_since.map_or(Duration::ZERO, |time| time.elapsed())
    }
}

impl Drop for BusyGuard<'_> {
    fn drop(&mut self) {
        let state = &mut *self.0.0.lock();
        state.write_count -= 1;
        if let Some(time) = state.busy_since.take_if(|_| state.write_count == 0) {
            state.earlier_duration += time.elapsed();
        }
    }
}
