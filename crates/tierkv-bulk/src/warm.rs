//! Loading the rows of a key prefix into the SSD caches of their owners.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressStyle};
use tierkv_format::Position;
use tierkv_format::key::{SLOT_COUNT, get_position_slot, get_slot_positions};

use crate::Connection;
use crate::slot_owners::{Connect, OwnerMap, fetch_owners, is_transient};

const CONNECTIONS_PER_NODE: usize = 4;
/// Exceeds the node's own limit for one call.
const REPLY_TIMEOUT: Duration = Duration::from_secs(130);
/// The command stops after one cursor has failed for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);

#[derive(Debug)]
pub struct WarmSummary {
    pub row_count: u64,
    pub row_bytes: u64,
}

struct Warmer<'a> {
    connect: &'a Connect<'a>,
    prefix: &'a [u8],
    owners: OwnerMap<'a>,
    progress: ProgressBar,
    /// Half the number of positions that are done, so that all of them fit.
    finished_span: AtomicU64,
    row_count: AtomicU64,
    row_bytes: AtomicU64,
}

/// Warms the rows with `prefix` on all nodes at once, and shows the progress on standard error.
pub fn warm_prefix(prefix: &[u8], address: &str, connect: &Connect<'_>) -> Result<WarmSummary> {
    let owners = fetch_owners(connect, address)?;
    let end_slots = owners.keys().skip(1).copied().chain([SLOT_COUNT as u16]);
    let mut ranges_by_address = BTreeMap::<&str, Vec<_>>::new();
    for ((first_slot, address), end_slot) in owners.iter().zip(end_slots) {
        ranges_by_address
            .entry(address)
            .or_default()
            .push(get_slot_positions(*first_slot..=end_slot - 1));
    }
    let style = ProgressStyle::with_template("{wide_bar} {percent}% {msg} ETA {eta}")?;
    let warmer = &Warmer {
        connect,
        prefix,
        owners: OwnerMap::fetch(connect, address)?,
        progress: ProgressBar::new(Position::MAX / 2).with_style(style),
        finished_span: 0.into(),
        row_count: 0.into(),
        row_bytes: 0.into(),
    };
    let result = std::thread::scope(|scope| {
        let mut threads = Vec::new();
        for (address, ranges) in &ranges_by_address {
            for ranges in ranges.chunks(ranges.len().div_ceil(CONNECTIONS_PER_NODE)) {
                threads.push(scope.spawn(move || warmer.warm_ranges(address, ranges)));
            }
        }
        threads.into_iter().try_for_each(|thread| thread.join().expect("no panic"))
    });
    warmer.progress.finish_and_clear();
    result.map(|()| WarmSummary {
        row_count: warmer.row_count.load(Relaxed),
        row_bytes: warmer.row_bytes.load(Relaxed),
    })
}

impl Warmer<'_> {
    fn warm_ranges(&self, address: &str, ranges: &[RangeInclusive<Position>]) -> Result<()> {
        let mut connection = (self.connect)(address, REPLY_TIMEOUT).ok();
        for range in ranges {
            let mut cursor = *range.start();
            loop {
                let last = self.warm_with_retries(&mut connection, cursor)?.wrapping_sub(1);
                self.record_progress(last.saturating_sub(cursor) / 2);
                if last >= *range.end() {
                    break;
                }
                cursor = last + 1;
            }
        }
        Ok(())
    }

    /// Returns the next cursor.
    fn warm_with_retries(
        &self,
        connection: &mut Option<Connection>,
        cursor: Position,
    ) -> Result<Position> {
        let start_time = Instant::now();
        loop {
            match self.warm_once(connection, cursor) {
                Err(error) if is_transient(&error) && start_time.elapsed() < STALL_TIMEOUT => {
                    *connection = None
                }
                result => {
                    return result.with_context(|| {
                        format!("cannot warm slot {}", get_position_slot(cursor))
                    });
                }
            }
            self.owners.reload_after_failure(get_position_slot(cursor));
        }
    }

    fn warm_once(&self, connection: &mut Option<Connection>, cursor: Position) -> Result<Position> {
        let connection = match connection {
            Some(connection) => connection,
            None => connection.insert(self.connect_to_owner(get_position_slot(cursor))?),
        };
        let (next_cursor, row_count, row_bytes) =
            redis::cmd("TIERKV").arg("WARM").arg(cursor).arg(self.prefix).query(connection)?;
        self.row_count.fetch_add(row_count, Relaxed);
        self.row_bytes.fetch_add(row_bytes, Relaxed);
        Ok(next_cursor)
    }

    fn connect_to_owner(&self, slot: u16) -> Result<Connection> {
        (self.connect)(&self.owners.get_owner(slot), REPLY_TIMEOUT)
    }

    /// Without a terminal, it prints a line for each tenth.
    fn record_progress(&self, span: u64) {
        let old_span = self.finished_span.fetch_add(span, Relaxed);
        let [old_tenths, tenths] =
            [old_span, old_span + span].map(|span| span / (Position::MAX / 20));
        let row_count = self.row_count.load(Relaxed);
        self.progress.inc(span);
        self.progress.set_message(format!("{row_count} rows"));
        if self.progress.is_hidden() && tenths > old_tenths {
            eprintln!("{tenths}0%: {row_count} rows");
        }
    }
}
