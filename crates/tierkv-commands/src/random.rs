//! Random choices of members and fields.

use std::cell::Cell;

use rand::SeedableRng;
use rand::rngs::SmallRng;

thread_local! {
    /// The time of this thread's last generator, and the number of generators with that time.
    static LAST_SEED: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
}

/// Returns another generator on each call. The count restarts whenever `now_ms` changes, so a
/// simulation replays identically. The choices are uniform, but not secret.
pub(crate) fn create_generator(now_ms: u64) -> SmallRng {
    let (last_ms, last_count) = LAST_SEED.get();
    let count = if last_ms == now_ms { last_count + 1 } else { 0 };
    LAST_SEED.set((now_ms, count));
    SmallRng::seed_from_u64(now_ms ^ count.reverse_bits())
}
