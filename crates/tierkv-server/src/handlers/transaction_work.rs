//! Bounds the time for which one transaction occupies its thread, by the stored bytes that it processes
//! and by its CPU time.

use std::time::Duration;

use tierkv_commands::{
    Arguments, Command, CommandId, MAX_PATTERN_BYTES, MAX_REPEATED_COUNT, parse_integer,
};
use tierkv_lua::CpuClock;

/// Copying this much takes about a second.
const MAX_WORK_BYTES: u64 = 4 << 30;
/// Ends a transaction whose work the estimate misses.
const MAX_CPU_TIME: Duration = Duration::from_secs(3);
pub(super) const TOO_MUCH_WORK: &str = "the transaction processes too much stored data; split it";
/// Visiting each field of a hash takes about this many times as long as copying the hash.
const FIELD_SCAN_FACTOR: u64 = 8;
/// The same for sorting the members of a collection, or looking each one up.
const COMBINATION_FACTOR: u64 = 32;
/// The work of visiting all registers of a HyperLogLog, however short its encoding is.
const SKETCH_WORK_BYTES: u64 = 128 << 10;
/// The work of finding one member by its index.
const RANDOM_CHOICE_WORK_BYTES: u64 = 4 << 10;

/// The work of one run of a transaction, on one thread.
#[derive(Default)]
pub(super) struct TransactionWork {
    byte_count: u64,
    cpu_clock: CpuClock,
}

impl TransactionWork {
    /// Adds the result of [`estimate_work_bytes`]. Returns false if the transaction must be refused.
    #[inline]
    pub fn add_work(&mut self, byte_count: u64) -> bool {
        self.byte_count += byte_count;
        self.byte_count <= MAX_WORK_BYTES && self.cpu_clock.measure_time() <= MAX_CPU_TIME
    }
}

/// Returns the work of `command` on a row of `row_bytes`, as a number of copied bytes.
/// `has_copied_row` says that it has written a whole value.
pub(super) fn estimate_work_bytes(
    command: &Command,
    arguments: Arguments<'_>,
    row_bytes: usize,
    has_copied_row: bool,
) -> u64 {
    use CommandId::*;
    let factor = match command.id {
        HGetAll | HKeys | HVals | LPos | LRem | LInsert => FIELD_SCAN_FACTOR,
        // Matching takes one step for every 64 elements of the pattern.
        HScan | SScan | ZScan => {
            let pattern_bytes = arguments.skip(2).iter().map(<[u8]>::len).max().unwrap_or(0);
            FIELD_SCAN_FACTOR * (1 + pattern_bytes.min(MAX_PATTERN_BYTES) as u64 / 64)
        }
        ZUnion | ZInter | ZDiff | ZInterCard | ZUnionStore | ZInterStore | ZDiffStore
        | ZRangeStore | SUnion | SInter | SDiff | SInterCard | SUnionStore | SInterStore
        | SDiffStore => COMBINATION_FACTOR,
        BitCount | BitPos => 1,
        // Each source is padded to the longest.
        BitOp => arguments.skip(3).len() as u64,
        PfCount | PfMerge => return arguments.skip(1).len() as u64 * SKETCH_WORK_BYTES,
        HRandField | SRandMember | ZRandMember => {
            let count = arguments.skip(2).iter().next().and_then(parse_integer).unwrap_or(1);
            // A negative count allows repeats, so the row does not bound it.
            let choice_count = count.min(row_bytes as i64).unsigned_abs();
            // The command itself refuses a negative count of this size, without any work.
            let is_refused = count < 0 && choice_count > MAX_REPEATED_COUNT as u64;
            let work_bytes = choice_count.saturating_mul(RANDOM_CHOICE_WORK_BYTES);
            return if is_refused { 0 } else { work_bytes.min(MAX_WORK_BYTES) };
        }
        PfAdd if has_copied_row => COMBINATION_FACTOR,
        // The others take time in proportion to their arguments, their reply or the members that they remove.
        _ if command.is_for_collections() => 0,
        _ => has_copied_row.into(),
    };
    factor * row_bytes as u64
}
