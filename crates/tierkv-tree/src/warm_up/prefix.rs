//! Loads the rows of one key prefix as hot rows.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_cache::{COLD_HEAT, DEAD_HEAT, MAX_HEAT};
use tierkv_format::checksum::compute_crc64;
use tierkv_format::key::is_request;
use tierkv_format::{Position, RecordRef};

use super::loader::{Stage, Target};
use crate::error::ReadError;
use crate::run::overlaps;
use crate::tree::Tree;

/// One call reads about this much of each run.
const RANGE_BYTES: u64 = 128 << 20;
const STEP_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The result of one call of [`Tree::warm_prefix`].
#[derive(Clone, Copy, Debug, Default)]
pub struct WarmedRange {
    /// The cursor of the next call, or `None` after the last one.
    pub next: Option<Position>,
    /// Approximate, because filters decide which version of a row is the newest.
    pub row_count: u64,
    pub row_bytes: u64,
}

impl Tree {
    /// Caches the rows with `prefix` in some segments from position `cursor` on.
    /// Keys are in hash order, so all calls together read the whole tree.
    pub async fn warm_prefix(
        self: &Arc<Self>,
        prefix: &[u8],
        cursor: Position,
        is_first_call: bool,
    ) -> Result<WarmedRange, ReadError> {
        let source = &self.source;
        if !source.context.has_disk_cache() || source.context.disk_cache.is_slow() {
            return Err(ReadError::Unavailable("the SSD cache is disabled or slow".into()));
        }
        {
            let (mut progress, checksum) = (source.warm_up.lock(), compute_crc64(prefix));
            if std::mem::replace(&mut progress.prefix_checksum, checksum) != checksum
                || is_first_call
            {
                progress.loaded_segments[Stage::PrefixRows as usize].clear();
            }
        }
        // A file that is not written yet takes no further rows.
        source.context.disk_cache.flush().await;
        let mut targets = self.list_targets(&(cursor..=Position::MAX)).await?;
        let last = choose_last_position(&targets);
        targets.retain(|target| target.segment.first_position <= last);
        let targets = source.list_remaining(Stage::PrefixRows, &targets).await;
        let range =
            Arc::new(Mutex::new(WarmedRange { next: last.checked_add(1), ..Default::default() }));
        let load = |target| self.clone().load_prefix_rows(target, prefix.into(), range.clone());
        source.load_targets(Stage::PrefixRows, false, targets, || true, load).await?;
        source.save_schedule.record_use();
        Ok(*range.lock())
    }

    /// Waits for the compaction steps in `positions` that have begun. The future does not pin the tree.
    pub fn wait_for_steps(
        &self,
        positions: &RangeInclusive<Position>,
    ) -> impl Future<Output = ()> + use<> {
        let mut steps = self.source.warm_up.lock().compaction_steps.clone();
        steps.retain(|step| step.upgrade().is_some_and(|step| overlaps(&step, positions)));
        async move {
            while steps.iter().any(|step| step.strong_count() > 0) {
                tokio::time::sleep(STEP_POLL_INTERVAL).await;
            }
        }
    }

    async fn load_prefix_rows(
        self: Arc<Self>,
        target: Target,
        prefix: Box<[u8]>,
        range: Arc<Mutex<WarmedRange>>,
    ) -> Result<(), ReadError> {
        let (mut row_count, mut row_bytes) = (0, 0);
        let mut get_heat = |record: RecordRef<'_>| {
            let key = record.get_key();
            if is_request(key.position) || !key.bytes.starts_with(&prefix) {
                return DEAD_HEAT;
            } else if self.is_probably_shadowed(target.run_index, key.position) {
                // The filter may be wrong, so the row stays until its space is needed.
                return COLD_HEAT;
            }
            row_count += u64::from(record.get_kind().is_value());
            row_bytes += record.as_bytes().len() as u64;
            MAX_HEAT
        };
        self.source.load_rows(&target.segment, &mut |_| true, &mut get_heat).await?;
        let mut range = range.lock();
        range.row_count += row_count;
        range.row_bytes += row_bytes;
        Ok(())
    }
}

/// Returns the first position at which a run that continues has reached [`RANGE_BYTES`].
fn choose_last_position(targets: &[Target]) -> Position {
    let find_end = |run_targets: &[Target]| {
        let mut byte_count = 0;
        let last = run_targets[..run_targets.len() - 1].iter().find(|target| {
            byte_count += target.segment.summary.record_bytes.max(RANGE_BYTES / 64);
            byte_count >= RANGE_BYTES
        });
        last.map(|target| target.segment.last_position)
    };
    let runs = targets.chunk_by(|left, right| left.run_index == right.run_index);
    runs.filter_map(find_end).min().unwrap_or(Position::MAX)
}
