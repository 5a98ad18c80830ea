//! Rows and measurements that the benchmarks share.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tierkv_format::{Expiry, Key, KeyHasher, Record, RecordKind};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

pub type KeyBytes = [u8; 16];

pub fn create_key_bytes(row_number: u64) -> KeyBytes {
    (u128::from(row_number) << 64 | 0x3a79_7469_746e_6520).to_le_bytes()
}

pub fn hash_key(bytes: &KeyBytes) -> Key<'_> {
    KeyHasher::new(1).hash_key(bytes)
}

/// Returns a row whose value repeats its row number.
pub fn create_row(row_number: u64, value_bytes: usize) -> Record {
    let value = row_number.to_le_bytes().repeat(value_bytes / 8);
    Record::new(hash_key(&create_key_bytes(row_number)), RecordKind::String, Expiry::NEVER, &value)
}

pub fn check_value(row_number: u64, value: &[u8]) {
    let expected = row_number.to_le_bytes();
    assert!(
        value.starts_with(&expected) && value.ends_with(&expected),
        "row {row_number} is wrong"
    );
}

/// Returns the user and system time of all threads of this process.
pub fn get_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().expect("CPU time is not negative")
}
