//! Point lookups.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Either, join_all, select};
use tierkv_cache::{AccessKind, RowLookup, RowRead};
use tierkv_format::edit::resolve_marked_edits;
use tierkv_format::segment::{BlockRecords, Family, decode_block, is_frame_intact};
use tierkv_format::{Key, Position, Record, RecordKind, SegmentInfo};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::Priority;
use tokio::time::{Instant, sleep};

use crate::error::ReadError;
use crate::probe::Probe;
use crate::run::{ListedSegment, Run};
use crate::source::Access;
use crate::tree::Tree;

const OVERLOAD_RETRY_DELAY: Duration = Duration::from_millis(50);

/// The first step of a lookup.
pub enum StartedLookup {
    /// The filters in RAM exclude every run.
    Absent,
    /// The SSD reads the newest run that may hold the key. A row that it finds is the key's newest
    /// record, unless its kind is `Damaged`.
    Reading(RowRead),
}

impl Tree {
    /// Returns the newest record of `key`, which may be a tombstone or expired, in an allocation of
    /// its own.
    pub fn get(
        &self,
        key: Key<'_>,
        deadline: Instant,
    ) -> impl Future<Output = Result<Option<Record>, ReadError>> {
        self.look_up(key, Access::for_read(deadline))
    }

    /// Like [`Self::get`], for any `kind`. Only a client's read counts as one for the SSD cache and the store.
    pub fn load(
        &self,
        key: Key<'_>,
        deadline: Instant,
        kind: AccessKind,
    ) -> impl Future<Output = Result<Option<Record>, ReadError>> {
        let priority = if kind == AccessKind::Read { Priority::Read } else { Priority::Load };
        self.look_up(key, Access { kind, priority, ..Access::for_read(deadline) })
    }

    /// Returns `None`, and starts nothing, if the first step is not one small SSD read, or if
    /// `may_read` returns false.
    #[inline]
    pub fn start_lookup(
        &self,
        key: Key<'_>,
        may_read: impl FnOnce() -> bool,
    ) -> Option<StartedLookup> {
        let segment = match self.find_candidate_run(0, key) {
            None => return Some(StartedLookup::Absent),
            Some((_, Probe::Passed(segment))) => segment,
            Some(_) => return None,
        };
        self.record_lookup();
        let (disk_cache, id) =
            (&self.source.context.disk_cache, (self.source.namespace, &segment.info.id));
        let read = disk_cache.start_row_read(id, &segment.disk_handle, key.position, may_read);
        read.map(StartedLookup::Reading)
    }

    /// Like [`Self::get`], after [`Self::start_lookup`] of this version returned `read` for `key`.
    pub fn resume_lookup(
        &self,
        read: RowRead,
        key: Key<'_>,
        deadline: Instant,
    ) -> impl Future<Output = Result<Option<Record>, ReadError>> {
        self.finish_lookup(read, key, Access::for_read(deadline))
    }

    #[inline]
    fn record_lookup(&self) {
        self.source.save_schedule.record_use();
        self.register_filter_demand();
    }

    async fn look_up(&self, key: Key<'_>, access: Access) -> Result<Option<Record>, ReadError> {
        match self.start_lookup(key, || true) {
            Some(StartedLookup::Absent) => Ok(None),
            Some(StartedLookup::Reading(read)) => self.finish_lookup(read, key, access).await,
            None => Box::pin(self.search_runs(key, access)).await,
        }
    }

    async fn finish_lookup(
        &self,
        read: RowRead,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        let id = read.get_segment_id();
        match read.wait_for_answer(key, access.kind).await {
            RowLookup::Hit(record) if record.get_kind() != RecordKind::Damaged => Ok(Some(record)),
            answer => {
                let access = Access { disk_answer: Some((id, answer.map_row(drop))), ..access };
                Box::pin(self.search_runs(key, access)).await
            }
        }
    }

    /// Callers box this future, which is several times larger than that of the common lookup.
    async fn search_runs(&self, key: Key<'_>, access: Access) -> Result<Option<Record>, ReadError> {
        self.record_lookup();
        let runs = self.get_runs_for(key);
        let (mut next_index, mut prefetch) = (0, None);
        while let Some((index, probe)) = self.find_candidate_run(next_index, key) {
            next_index = index + 1;
            let (run, older_runs) = (&runs[index], &runs[next_index..]);
            let result = match probe {
                Probe::Excluded => Ok(None),
                Probe::Passed(segment) => self.get_row_first(segment, key, access).await,
                // Most keys that reach the oldest run are in it, so its filter would only add a read.
                Probe::NeedsFilter(segment)
                    if older_runs.iter().all(|run| run.find_part(key.position).is_none()) =>
                {
                    self.get_from_oldest_run(segment, key, access).await
                }
                Probe::NeedsFilter(_) | Probe::NeedsRunIndex => {
                    // A cold lookup waits for one round of GETs instead of one for each run.
                    let prefetch = prefetch.get_or_insert_with(|| {
                        Box::pin(self.prefetch_metadata(older_runs, key.position, access).fuse())
                    });
                    match select(Box::pin(self.get_filter_first(run, key, access)), prefetch).await
                    {
                        Either::Left((result, _)) => result,
                        Either::Right(((), lookup)) => lookup.await,
                    }
                }
            };
            let record = match result {
                Err(error) if error.is_damage() && is_bug_planted("skip_unreadable") => None,
                result => result?,
            };
            if record.as_ref().is_some_and(|record| record.get_kind() != RecordKind::Damaged) {
                return Ok(record);
            }
            if !run.damage.is_empty() && Box::pin(self.check_damage(run, key, access)).await? {
                return Ok(None);
            }
            if let Some(record) = record {
                let create_error = || ReadError::Corrupt { object: format!("run {:016x}", run.id) };
                return resolve_marked_edits(record.view()).map(Some).ok_or_else(create_error);
            }
        }
        Ok(None)
    }

    /// Fails if a damaged range of `run` affects `key`. Returns true if an operator dropped it.
    async fn check_damage(
        &self,
        run: &Run,
        key: Key<'_>,
        access: Access,
    ) -> Result<bool, ReadError> {
        for range in run.damage.iter().filter(|range| range.info.contains_position(key.position)) {
            range.load_filter(&self.source, access).await?;
            if range.affects(key.position) {
                record_probe("tree.read_in_damaged_range");
                if let Some(deadline) = access.deadline.filter(|_| !run.source_logs.is_empty()) {
                    self.source.log_checks.confirm_damage(run.id, deadline).await?;
                }
                return if range.info.is_dropped {
                    Ok(true)
                } else {
                    Err(range.create_error(&self.source))
                };
            }
        }
        Ok(false)
    }

    /// Returns the segment of `run` whose range includes `position`.
    async fn load_segment<'a>(
        &self,
        run: &'a Run,
        position: Position,
        access: Access,
    ) -> Result<Option<&'a ListedSegment>, ReadError> {
        let Some(part) = run.find_part(position) else { return Ok(None) };
        part.load_segments(&self.source, access).await?;
        Ok(part.find_listed_segment(position).expect("the list was just loaded"))
    }

    /// Loads the filters and indexes that cover `position` in `runs` into the caches, concurrently.
    async fn prefetch_metadata(&self, runs: &[Arc<Run>], position: Position, access: Access) {
        let (source, mut loads) = (&self.source, Vec::new());
        for run in runs {
            loads.push(async move {
                let segment = self.load_segment(run, position, access).await.ok()??;
                let state =
                    source.context.disk_cache.get_segment_state(source.namespace, segment.info.id);
                let is_cold = state.cached_bytes == 0
                    && matches!(self.probe_segment(segment, position), Probe::NeedsFilter(_));
                if is_cold { self.check_filter(segment, position, access).await.ok() } else { None }
            });
        }
        // The lookup repeats a failed load if it reaches that run, and reports the error then.
        join_all(loads).await;
    }

    /// Returns false if the widest available filter of `segment` excludes `position`.
    pub(crate) async fn check_filter(
        &self,
        segment: &ListedSegment,
        position: Position,
        access: Access,
    ) -> Result<bool, ReadError> {
        let (source, info, family) = (&self.source, &segment.info, Family::from_position(position));
        if !info.has_paged_filters() {
            let partition = source.load_partition(info, info.find_partition(position), access);
            return Ok(partition.await?.may_contain(position));
        }
        let Some(filter) = info.get_filter(family) else { return Ok(false) };
        if let Some(is_listed) = source.probe_page(info.id, filter, position).await {
            source.request_bloom_filter(segment.filters.get_slot(), info.id, family, *filter);
            return Ok(is_listed);
        }
        if matches!(self.probe_segment(segment, position), Probe::Excluded) {
            return Ok(false);
        }
        Box::pin(source.probe_stored_filter(segment, position, access)).await
    }

    /// Looks up a key that `run` is unlikely to hold.
    async fn get_filter_first(
        &self,
        run: &Run,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        let Some(segment) = self.load_segment(run, key.position, access).await? else {
            return Ok(None);
        };
        let may_contain = self.check_filter(segment, key.position, access).await;
        if may_contain == Ok(false) {
            return Ok(None);
        }
        // The SSD needs no filter.
        if let Some(record) = self.get_from_disk(segment, key, access).await? {
            return Ok(record);
        }
        may_contain?;
        self.get_from_store(&segment.info, key, access).await
    }

    /// Looks up a key that `segment` is likely to hold.
    async fn get_row_first(
        &self,
        segment: &ListedSegment,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        if let Some(record) = self.get_from_disk(segment, key, access).await? {
            return Ok(record);
        }
        if !Box::pin(self.check_filter(segment, key.position, access)).await? {
            return Ok(None);
        }
        Box::pin(self.get_from_store(&segment.info, key, access)).await
    }

    /// Like [`Self::get_row_first`], and brings the filter into RAM if that displaces no other.
    async fn get_from_oldest_run(
        &self,
        segment: &ListedSegment,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        let (source, family) = (&self.source, Family::from_position(key.position));
        if let Some(filter) = segment.info.get_filter(family) {
            source.request_bloom_filter(
                segment.filters.get_slot(),
                segment.info.id,
                family,
                *filter,
            );
        } else if source.context.metadata_cache.has_free_space() {
            let index = segment.info.find_partition(key.position);
            Box::pin(source.load_cached_partition(&segment.info, index, true)).await;
        }
        self.get_row_first(segment, key, access).await
    }

    /// Returns what `segment` holds for `key`, if the SSD knows or has stalled.
    #[inline]
    async fn get_from_disk(
        &self,
        segment: &ListedSegment,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Option<Record>>, ReadError> {
        let disk_cache = &self.source.context.disk_cache;
        let mut earlier_answer = access.disk_answer.filter(|(id, _)| *id == segment.info.id);
        loop {
            let answer = match earlier_answer.take() {
                Some((_, RowLookup::Absent)) => RowLookup::Absent,
                Some((_, RowLookup::Miss)) => RowLookup::Miss,
                Some((_, RowLookup::Stalled)) => RowLookup::Stalled,
                Some((_, RowLookup::Overloaded)) => RowLookup::Overloaded,
                _ => {
                    disk_cache
                        .get_row_for(self.source.namespace, segment.info.id, key, access.kind)
                        .await
                }
            };
            match answer {
                RowLookup::Hit(record) => return Ok(Some(Some(record))),
                RowLookup::Absent => return Ok(Some(None)),
                RowLookup::Miss => return Ok(None),
                RowLookup::Stalled => {
                    return Box::pin(self.get_during_stall(segment, key, access)).await.map(Some);
                }
                RowLookup::Overloaded => {}
            }
            // A client may send deletes and never read their replies, so a load retries until its deadline.
            if access.kind == AccessKind::Read
                || access.deadline <= Some(Instant::now() + OVERLOAD_RETRY_DELAY)
            {
                return Err(ReadError::Unavailable("too many SSD reads are queued".into()));
            }
            Box::pin(sleep(OVERLOAD_RETRY_DELAY)).await;
        }
    }

    /// Reads the one block of `segment` that can hold `key`, and caches the outcome on the SSD.
    pub(crate) async fn get_from_store(
        &self,
        segment: &SegmentInfo,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        let (source, id) = (&self.source, segment.id);
        let partition =
            source.load_partition(segment, segment.find_partition(key.position), access).await?;
        source.count_non_read_fetch(access);
        let block_index = partition.find_block(key.position);
        let range = partition.get_extent(block_index..block_index + 1).bytes;
        source.context.counters.block_fetches_total.inc();
        source.context.counters.read_fetches_total.inc_by((access.kind == AccessKind::Read).into());
        let verify = |bytes: &[u8]| is_frame_intact(id, range.start, bytes);
        let frame = source.fetch(id, range.clone(), access, verify).await?;
        let block = decode_block(id, range.start, &frame)
            .map_err(|error| source.convert_error(id, error))?;

        let (disk_cache, mut has_position) = (&source.context.disk_cache, false);
        for record in BlockRecords::new(&[block]) {
            if record.get_position() > key.position {
                break;
            }
            has_position |= record.get_position() == key.position;
            if has_position && record.get_key() == key {
                if access.caches_row {
                    disk_cache.insert_row_for(source.namespace, id, record, access.kind);
                }
                return Ok(Some(record.to_record()));
            }
        }
        source.context.counters.false_positive_fetches_total.inc();
        if !has_position && access.caches_row {
            disk_cache.insert_absent(source.namespace, id, key.position);
        }
        Ok(None)
    }
}
