//! Tests of `Store` on `MemoryBackend`, in paused time.

mod hedging;
mod listings;
mod merging;
mod outage;
mod probe;
mod reads;
mod scenario;
mod slow_links;
mod throttling;
mod uploads;

use bytes::Bytes;
use tierkv_runtime::Env;
use tierkv_store::{MemoryBackend, Store};

const KEY: &str = "a00001/table/1";

fn create_store(seed: u64) -> (MemoryBackend, Store) {
    let backend = MemoryBackend::new(seed);
    let store = backend.create_store(&Env::for_test(seed));
    (backend, store)
}

/// Returns bytes in which a slice from a wrong offset is detectable.
fn create_content(length: usize) -> Bytes {
    (0..length as u32).map(|index| (index.wrapping_mul(2_654_435_761) >> 24) as u8).collect()
}
