//! Random choices of members and fields.

use std::cell::Cell;

use rand::SeedableRng;
use rand::rngs::SmallRng;

thread_local! {
    /// The time of this thread's last generator, and the number of generators with that time.
    static LAST_SEED: Cell<(u64, u64)> = const { Cell::new((0, 0)) };
    /// The seed of the next generator during [`run_with_seed`].
    static FIXED_SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Returns another generator on each call. The count restarts whenever `now_ms` changes, so a
/// simulation replays identically. The choices are uniform, but not secret.
pub(crate) fn create_generator(now_ms: u64) -> SmallRng {
    if let Some(seed) = FIXED_SEED.get() {
        FIXED_SEED.set(Some(seed.wrapping_add(1)));
        return SmallRng::seed_from_u64(seed);
    }
    let (last_ms, last_count) = LAST_SEED.get();
    let count = if last_ms == now_ms { last_count + 1 } else { 0 };
    LAST_SEED.set((now_ms, count));
    SmallRng::seed_from_u64(now_ms ^ count.reverse_bits())
}

/// Calls `operation`, whose commands make the same random choices whenever `seed` is the same.
#[inline]
pub fn run_with_seed<T>(seed: u64, operation: impl FnOnce() -> T) -> T {
    let former_seed = FIXED_SEED.replace(Some(seed));
    let result = operation();
    FIXED_SEED.set(former_seed);
    result
}
