//! Iteration in record order. It reads from the store, and adds no rows to the caches.

use futures::future::try_join_all;
use tierkv_format::edit::resolve_marked_edits;
use tierkv_format::key::is_request;
use tierkv_format::{Position, Record};
use tokio::time::Instant;

use crate::error::{ReadError, catch_damage};
use crate::merge::{DamagePolicy, Merger, Status};
use crate::reader::{READ_AHEAD_COUNT, find_block_end};
use crate::run::{Run, find_segment};
use crate::source::Access;
use crate::tree::Tree;

#[derive(Debug)]
pub struct ScanPage {
    /// The newest version of every key from the cursor up to `next`, expired ones included, without
    /// request records. Only [`Tree::scan_in_background`] includes tombstones. An edit that cannot be
    /// replayed is a `Damaged` record.
    pub records: Vec<Record>,
    /// The cursor of the next page, or `None` after the last one.
    pub next: Option<Position>,
}

impl Tree {
    /// Returns a page of records from position `from` on, reading about `byte_limit` bytes of the
    /// densest run. A page ends before a damaged range, and fails if it starts in one.
    pub async fn scan(
        &self,
        from: Position,
        byte_limit: usize,
        deadline: Instant,
    ) -> Result<ScanPage, ReadError> {
        self.scan_with_access(from, byte_limit, Access::for_read(deadline)).await
    }

    /// Is [`Self::scan`] with requests that wait for a slow or throttled store, and are not shed.
    pub async fn scan_in_background(
        &self,
        from: Position,
        byte_limit: usize,
    ) -> Result<ScanPage, ReadError> {
        self.scan_with_access(from, byte_limit, Access { fills_caches: true, ..Access::WARM_UP })
            .await
    }

    async fn scan_with_access(
        &self,
        from: Position,
        byte_limit: usize,
        access: Access,
    ) -> Result<ScanPage, ReadError> {
        let (mut runs, mut page_ends) = (Vec::new(), Vec::new());
        for run in self.runs.iter().take_while(|run| !self.is_cleared(run)) {
            runs.push((run.clone(), false));
            page_ends.push(self.find_page_end(run, from, byte_limit as u64, access));
        }
        let last = try_join_all(page_ends).await?.into_iter().min().unwrap_or(Position::MAX);

        let mut merger =
            Merger::open(&self.source, &runs, &(from..=last), access, DamagePolicy::Accept).await?;
        merger
            .hide_prefixes(&Vec::from_iter(runs.iter().map(|(run, _)| self.get_drops_above(run))));
        let mut page = ScanPage { records: Vec::new(), next: last.checked_add(1) };
        while merger.advance().await? {
            let record = merger.get_record();
            let is_listed = record.get_kind().is_value()
                || (access.deadline.is_none() && !is_request(record.get_position()));
            match merger.get_status() {
                Status::Current if is_listed => page.records.push(record.to_record()),
                Status::Unreplayed if !is_request(record.get_position()) => {
                    let resolved = resolve_marked_edits(record);
                    page.records.push(resolved.unwrap_or_else(|| record.to_record()));
                }
                _ => {}
            }
        }
        let damage = merger
            .list_damage()
            .filter(|range| !range.info.is_dropped && !range.info.is_request_only);
        if let Some(range) = damage.min_by_key(|range| range.info.first_position) {
            let damaged_position = range.info.first_position;
            if damaged_position == from {
                return Err(range.create_error(&self.source));
            }
            page.records.retain(|record| record.get_position() < damaged_position);
            page.next = Some(damaged_position);
        }
        Ok(page)
    }

    /// Returns the last position of a page that reads about `byte_limit` bytes of `run`, in one GET.
    /// Without a deadline, a page of small segments takes one round of concurrent GETs.
    pub(crate) async fn find_page_end(
        &self,
        run: &Run,
        from: Position,
        byte_limit: u64,
        access: Access,
    ) -> Result<Position, ReadError> {
        let from = from.max(run.first_position);
        let parts = run.get_parts_from(from);
        let (Some(part), Some(last_part)) = (parts.first(), parts.last()) else {
            return Ok(Position::MAX);
        };
        let mut last = part.info.last_position;
        let segments = catch_damage(part.load_segments(&self.source, access).await)?;
        let following = segments
            .iter()
            .flat_map(|segments| segments.iter())
            .skip_while(|segment| segment.last_position < from);
        let mut byte_count = 0;
        let small_segments = following.take(READ_AHEAD_COUNT).take_while(|segment| {
            byte_count += segment.length;
            byte_count <= byte_limit
        });
        if access.deadline.is_none()
            && let Some(segment) = small_segments.last()
        {
            last = segment.last_position;
        } else if let Some(segment) = segments.and_then(|segments| find_segment(segments, from)) {
            let index = segment.find_partition(from);
            last = segment.partitions[index].last_position;
            let result = self.source.load_partition(segment, index, access).await;
            if let Some(partition) = catch_damage(result)? {
                let start = partition.find_block(from);
                let end = find_block_end(&partition, start, byte_limit);
                last = *partition.get_extent(start..end).positions.end();
            }
        }
        Ok(if last == last_part.info.last_position { Position::MAX } else { last })
    }
}
