//! Compares sampled answers of an owner with those of its replica. Both use only RAM: they read the
//! same immutable runs, so only their row indexes can differ. A sample counts as no access to its row.

use std::time::Duration;

use tierkv_cache::{Lookup, Row, RowSnapshot};
use tierkv_format::checksum::compute_crc64;
use tierkv_format::key::{get_table_hash, is_request};
use tierkv_format::{Key, Manifest, Position};
use tokio::time::Instant;

use super::message::Sample;
use crate::error::ReadError;
use crate::namespace::Namespace;
use crate::snapshot::get_live_record;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(250);
/// A node with more namespaces samples each less often, so that the cost does not grow with their number.
const NAMESPACES_PER_INTERVAL: usize = 16;
/// Each sampling also repeats this many earlier positions, whose rows may have been flushed or replaced.
const REPEATED_POSITION_COUNT: usize = 2;
const MAX_POSITION_COUNT: usize = 32;
/// The checksum of a longer row would delay the commit.
const MAX_ROW_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(super) struct Sampler {
    next_time: Option<Instant>,
    positions: Vec<Position>,
    draw_count: u64,
}

impl Sampler {
    fn draw_number(&mut self) -> usize {
        self.draw_count += 1;
        (get_table_hash(self.draw_count) >> 32) as usize
    }

    /// The caller holds the publication lock.
    pub fn take_due_samples(
        &mut self,
        namespace: &Namespace,
        manifest: &Manifest,
        clock_ms: u64,
    ) -> Vec<Sample> {
        let now = Instant::now();
        if self.next_time > Some(now) {
            return Vec::new();
        }
        let interval_count =
            namespace.engine.namespaces.lock().len().div_ceil(NAMESPACES_PER_INTERVAL);
        self.next_time = Some(now + SAMPLE_INTERVAL * interval_count as u32);
        let mut positions = Vec::new();
        for _ in 0..REPEATED_POSITION_COUNT.min(self.positions.len()) {
            let index = self.draw_number() % self.positions.len();
            positions.push(self.positions[index]);
        }
        let written = namespace.rows.select_written_position(self.draw_number());
        if let Some(position) = written.filter(|position| !is_request(*position)) {
            if self.positions.len() == MAX_POSITION_COUNT {
                let index = self.draw_number() % MAX_POSITION_COUNT;
                self.positions.swap_remove(index);
            }
            self.positions.push(position);
            positions.push(position);
        }
        let guard = namespace.engine.row_cache.pin();
        let snapshot = namespace.index.read(&guard);
        let create_sample = |position| match find_row(snapshot, position, None) {
            Lookup::Found(row) if row.get_record().get_length() <= MAX_ROW_BYTES => Some(Sample {
                position,
                key: Some(row.get_record().get_key().bytes.to_vec()),
                checksum: compute_live_checksum(row, clock_ms).ok()?,
                is_unflushed: row.get_batch() > manifest.get_flushed_batch(),
            }),
            Lookup::Absent => Some(Sample { position, ..Sample::default() }),
            Lookup::Found(_) | Lookup::Missing => None,
        };
        positions.into_iter().filter_map(create_sample).collect()
    }
}

/// Returns the row of `key`, or without a key any row at `position`.
fn find_row<'a>(
    snapshot: RowSnapshot<'a>,
    position: Position,
    key: Option<&[u8]>,
) -> Lookup<Row<'a>> {
    let mut found = None;
    snapshot.visit_rows(position, |row, _| {
        if key.is_none_or(|key| row.get_record().get_key().bytes == key) {
            found = Some(row);
        }
    });
    let bytes = key.unwrap_or_default();
    found.map_or_else(|| snapshot.get_uncounted(Key { position, bytes }), Lookup::Found)
}

/// Either side may have discarded what is expired at `clock_ms`.
fn compute_live_checksum(row: Row<'_>, clock_ms: u64) -> Result<Option<u64>, ReadError> {
    let (record, _) = get_live_record(&row.to_record(), clock_ms)?;
    Ok(record.map(|record| compute_crc64(record.into_encoded().as_bytes())))
}

impl Sample {
    /// Returns whether the replica's `snapshot` has the same answer, or `None` if it needs the runs.
    pub(super) fn compare_with(&self, snapshot: RowSnapshot<'_>, clock_ms: u64) -> Option<bool> {
        match find_row(snapshot, self.position, self.key.as_deref()) {
            Lookup::Found(row) => {
                Some(compute_live_checksum(row, clock_ms).is_ok_and(|own| own == self.checksum))
            }
            _ if self.is_unflushed => Some(false),
            Lookup::Absent => Some(self.checksum.is_none()),
            Lookup::Missing => None,
        }
    }
}
