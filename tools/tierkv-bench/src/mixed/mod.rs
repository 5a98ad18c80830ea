//! Seeded workloads with several tables and every kind of write, at rates of millions of operations per second.
//!
//! Unlike the fraud-scoring job, which runs through faults, they pipeline many writes to one row, and
//! do not reconnect or follow redirects within a phase.

mod backfill;
mod checker;
mod collection;
mod dataset;
mod event_loop;
mod history;
mod key;
mod popularity;
mod sender;
mod session;
mod sweep;
mod table;
#[cfg(test)]
mod tests;
mod traffic;
mod velocity;
mod workload;

pub use self::backfill::BackfillLoad;
pub use self::session::Session;
pub use self::traffic::OfferedLoad;
pub use self::velocity::VelocityMix;
pub use self::workload::{Backfill, TableSpec, Workload, WorkloadClass};

/// A fast hash function: the two halves of a 128-bit product, combined.
#[inline]
fn hash_integer(value: u64) -> u64 {
    let product = u128::from(value ^ 0x2D35_8DCC_AA6C_78A5) * 0x9E37_79B9_7F4A_7C15;
    product as u64 ^ (product >> 64) as u64
}

/// Maps the low half of `hash` uniformly to `0..count`, without a division.
#[inline]
fn reduce_hash(hash: u64, count: usize) -> usize {
    ((u64::from(hash as u32) * count as u64) >> 32) as usize
}
