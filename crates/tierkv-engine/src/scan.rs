//! Iteration in record order, past the caches.

use std::ops::Bound;
use std::sync::Arc;

use tierkv_format::key::is_request;
use tierkv_format::{OwnedKey, Position, Record};
use tokio::time::Instant;

use crate::clock::TimeBounds;
use crate::error::{ReadError, TreeError};
use crate::namespace::Namespace;
use crate::rows::DirtyPage;
use crate::snapshot::{EXPOSED_WRITE_REASON, Snapshot, get_live_record, wait_for_commit};

/// The live records of a range of positions.
pub struct ScanResult {
    pub records: Vec<Record>,
    /// The cursor of the next page, or `None` at the end of the namespace.
    pub next: Option<Position>,
    /// See [`crate::Snapshot::required_clock_ms`].
    pub required_clock_ms: u64,
}

struct Page {
    records: Vec<Record>,
    next: Option<Position>,
    /// The keys in its range whose queued writes precede an elapsed TTL (R4).
    overdue_keys: Vec<OwnedKey>,
}

impl Namespace {
    /// Returns the live records from `cursor` on, reading about `byte_limit` bytes.
    pub async fn scan(
        self: &Arc<Self>,
        cursor: Position,
        byte_limit: usize,
    ) -> Result<ScanResult, ReadError> {
        let TimeBounds { now_ms, latest_ms } = self.get_time();
        let oldest_queued_ms = self.writer.get_oldest_evaluation_ms();
        let Page { mut records, next, mut overdue_keys } =
            self.read_published_page(cursor, byte_limit, latest_ms).await?;
        if !overdue_keys.is_empty() {
            overdue_keys.sort_by(|left, right| left.view().cmp(&right.view()));
            records.extend(overdue_keys.iter().map(|key| Record::new_tombstone(key.view())));
            keep_first_versions(&mut records);
        }
        let mut result = ScanResult { records: Vec::new(), next, required_clock_ms: 0 };
        for record in records {
            let (mut live_record, mut required_clock_ms) = get_live_record(&record, now_ms)?;
            // A write that was queued before the record expired can keep it alive.
            let may_be_extended =
                oldest_queued_ms.is_some_and(|time_ms| time_ms < required_clock_ms);
            if may_be_extended
                || overdue_keys.binary_search_by(|key| key.view().cmp(&record.get_key())).is_ok()
                || (latest_ms > now_ms
                    && live_record.is_some()
                    && get_live_record(&record, latest_ms)?.0.is_none())
            {
                let is_same_reply = |left: &Snapshot, right: &Snapshot| {
                    left.records[0].is_some() == right.records[0].is_some()
                };
                let mut snapshot =
                    self.read(&[record.get_key()]).wait_for_reply(is_same_reply).await?;
                (live_record, required_clock_ms) =
                    (snapshot.records.remove(0), snapshot.required_clock_ms);
            }
            result.records.extend(live_record);
            result.required_clock_ms = result.required_clock_ms.max(required_clock_ms);
        }
        Ok(result)
    }

    async fn read_published_page(
        &self,
        cursor: Position,
        byte_limit: usize,
        now_ms: u64,
    ) -> Result<Page, ReadError> {
        let deadline = Instant::now() + self.engine.config.read_timeout.get();
        if let Some(batch) = self.get_exposed_batch() {
            wait_for_commit(&self.progress, batch, deadline, EXPOSED_WRITE_REASON).await?;
        }
        while Instant::now() < deadline {
            let initial_batch = self.progress.get_visible_batch();
            let may_be_overdue = self.expiry_index.may_have_overdue_request(now_ms);
            let page = self.rows.read_dirty_page(cursor, byte_limit)?;
            let (records, next) = read_page(page, cursor, byte_limit, Some(deadline)).await?;
            let positions =
                (Bound::Included(cursor), next.map_or(Bound::Unbounded, Bound::Excluded));
            let (published_batch, overdue_keys) = match may_be_overdue {
                true => self.writer.list_overdue_keys(positions, now_ms),
                false => (initial_batch, Vec::new()),
            };
            // Otherwise an overdue write may be in neither `records` nor the queue.
            if published_batch <= initial_batch {
                return Ok(Page { records, next, overdue_keys });
            }
        }
        Err(TreeError::Unavailable("commits interrupted the scan until read_timeout".into()).into())
    }
}

/// Returns the newest data records of `dirty` over its tree, and the next cursor.
pub(crate) async fn read_page(
    dirty: DirtyPage,
    cursor: Position,
    byte_limit: usize,
    deadline: Option<Instant>,
) -> Result<(Vec<Record>, Option<Position>), ReadError> {
    let page = match deadline {
        Some(deadline) => dirty.tree.scan(cursor, byte_limit, deadline).await?,
        None => dirty.tree.scan_in_background(cursor, byte_limit).await?,
    };
    let next = page.next.into_iter().chain(dirty.next).min();
    let mut records = dirty.records;
    records.extend(page.records);
    records.retain(|record| {
        !is_request(record.get_position()) && next.is_none_or(|next| record.get_position() < next)
    });
    keep_first_versions(&mut records);
    Ok((records, next))
}

/// Sorts `records`, and removes each one that follows another of its key.
fn keep_first_versions(records: &mut Vec<Record>) {
    records.sort_by(|left, right| left.get_key().cmp(&right.get_key()));
    records.dedup_by(|later, earlier| later.get_key() == earlier.get_key());
}
