//! Point lookups.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{Either, join_all, select};
use tierkv_cache::{Guard, RowLookup};
use tierkv_format::segment::{BlockRecords, Partition, decode_block, is_frame_intact};
use tierkv_format::{Key, Position, Record, RecordKind, SegmentId, SegmentInfo};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use crate::error::ReadError;
use crate::run::{Run, find_segment};
use crate::source::Access;
use crate::tree::Tree;

/// What the metadata in RAM says about one position in one run.
enum Probe<'a> {
    Excluded,
    Possible(&'a SegmentInfo),
    NeedsMetadata,
}

impl Tree {
    /// Returns the runs that count for `position`, newest first.
    #[inline]
    fn list_runs_at(&self, position: Position) -> impl Iterator<Item = &Arc<Run>> + Clone {
        let is_request = position & 1 == 1;
        let runs = self.runs.iter().take_while(move |run| is_request || !self.is_cleared(run));
        runs.filter(move |run| run.first_position <= position)
    }

    #[inline]
    fn probe_run<'a>(&self, guard: &Guard<'_>, run: &'a Run, position: Position) -> Probe<'a> {
        let part = run.get_parts_from(position).first();
        let Some(part) = part.filter(|part| part.info.first_position <= position) else {
            return Probe::Excluded;
        };
        let Some(segments) = part.get_loaded_segments() else { return Probe::NeedsMetadata };
        let segment = find_segment(segments, position);
        let Some(segment) = segment.filter(|segment| segment.first_position <= position) else {
            return Probe::Excluded;
        };
        let key = self.source.get_partition_key(segment, segment.find_partition(position));
        match self.source.context.metadata_cache.get::<Partition>(guard, key) {
            Some(partition) if partition.may_contain(position) => Probe::Possible(segment),
            Some(_) => Probe::Excluded,
            None => Probe::NeedsMetadata,
        }
    }

    /// Advances `runs` to the first run that RAM alone cannot exclude for `position`.
    #[inline]
    fn find_candidate_run<'a>(
        &self,
        runs: &mut impl Iterator<Item = &'a Arc<Run>>,
        position: Position,
    ) -> Option<(&'a Run, Probe<'a>)> {
        let guard = self.source.context.metadata_cache.pin();
        runs.find_map(|run| {
            let probe = self.probe_run(&guard, run, position);
            let is_excluded = matches!(probe, Probe::Excluded)
                && !run.damage.iter().any(|range| range.affects(position));
            (!is_excluded).then_some((&**run, probe))
        })
    }

    /// Returns whether a filter in RAM says that a run newer than run `run_index` holds `position`.
    pub(crate) fn is_probably_shadowed(&self, run_index: usize, position: Position) -> bool {
        let guard = self.source.context.metadata_cache.pin();
        let mut newer_runs = self.runs[..run_index].iter();
        newer_runs.any(|run| matches!(self.probe_run(&guard, run, position), Probe::Possible(_)))
    }

    /// Returns the newest segment that may hold `position`, if the filters in RAM name one.
    pub(crate) fn find_probable_segment(&self, position: Position) -> Option<SegmentId> {
        match self.find_candidate_run(&mut self.list_runs_at(position), position)? {
            (_, Probe::Possible(segment)) => Some(segment.id),
            _ => None,
        }
    }

    /// Returns true if the filters in RAM prove that no run holds `key`. False means unknown.
    pub fn is_absent(&self, key: Key<'_>) -> bool {
        self.find_candidate_run(&mut self.list_runs_at(key.position), key.position).is_none()
    }

    /// Returns the newest record of `key`, which may be a tombstone or expired, in an allocation of
    /// its own.
    pub async fn get(&self, key: Key<'_>, deadline: Instant) -> Result<Option<Record>, ReadError> {
        self.source.save_schedule.record_use();
        let access = Access::for_read(deadline);
        let mut runs = self.list_runs_at(key.position);
        let mut prefetch = None;
        while let Some((run, probe)) = self.find_candidate_run(&mut runs, key.position) {
            let result = match probe {
                Probe::Excluded => Ok(None),
                Probe::Possible(segment) => self.get_from_segment(segment, key, access).await,
                Probe::NeedsMetadata => {
                    // A cold lookup waits for one round of GETs instead of one for each run.
                    let prefetch = prefetch.get_or_insert_with(|| {
                        let older_runs = runs.clone().collect();
                        Box::pin(self.prefetch_metadata(older_runs, key.position, access).fuse())
                    });
                    match select(Box::pin(self.get_with_cold_metadata(run, key, access)), prefetch)
                        .await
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
            if record.is_some() {
                return Err(ReadError::Corrupt { object: format!("run {:016x}", run.id) });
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
    ) -> Result<Option<&'a Arc<SegmentInfo>>, ReadError> {
        let part = run.get_parts_from(position).first();
        let Some(part) = part.filter(|part| part.info.first_position <= position) else {
            return Ok(None);
        };
        let segment = find_segment(part.load_segments(&self.source, access).await?, position);
        Ok(segment.filter(|segment| segment.first_position <= position))
    }

    /// Loads the filters and indexes that cover `position` in `runs` into the cache, concurrently.
    async fn prefetch_metadata(&self, runs: Vec<&Arc<Run>>, position: Position, access: Access) {
        let mut loads = Vec::new();
        for run in runs {
            loads.push(async move {
                let segment = self.load_segment(run, position, access).await.ok()??;
                self.source
                    .load_partition(segment, segment.find_partition(position), access)
                    .await
                    .ok()
            });
        }
        // The lookup repeats a failed load if it reaches that run, and reports the error then.
        join_all(loads).await;
    }

    async fn get_with_cold_metadata(
        &self,
        run: &Run,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        let Some(segment) = self.load_segment(run, key.position, access).await? else {
            return Ok(None);
        };
        let index = segment.find_partition(key.position);
        match self.source.load_partition(segment, index, access).await {
            Ok(partition) if !partition.may_contain(key.position) => Ok(None),
            Ok(_) => self.get_from_segment(segment, key, access).await,
            // The SSD needs no filter.
            Err(error) => self.get_from_disk(segment, key).await?.ok_or(error),
        }
    }

    /// Returns what `segment` holds for `key`, if the SSD knows.
    #[inline]
    async fn get_from_disk(
        &self,
        segment: &SegmentInfo,
        key: Key<'_>,
    ) -> Result<Option<Option<Record>>, ReadError> {
        match self.source.context.disk_cache.get_row(self.source.namespace, segment.id, key).await {
            RowLookup::Hit(record) => Ok(Some(Some(record))),
            RowLookup::Absent => Ok(Some(None)),
            RowLookup::Miss => Ok(None),
            RowLookup::Overloaded => {
                Err(ReadError::Unavailable("too many SSD reads are queued".into()))
            }
        }
    }

    async fn get_from_segment(
        &self,
        segment: &SegmentInfo,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        match self.get_from_disk(segment, key).await? {
            Some(record) => Ok(record),
            None => Box::pin(self.get_from_store(segment, key, access)).await,
        }
    }

    /// Reads the one block of `segment` that can hold `key`, and caches the outcome on the SSD.
    async fn get_from_store(
        &self,
        segment: &SegmentInfo,
        key: Key<'_>,
        access: Access,
    ) -> Result<Option<Record>, ReadError> {
        let (source, id) = (&self.source, segment.id);
        let partition =
            source.load_partition(segment, segment.find_partition(key.position), access).await?;
        let block_index = partition.find_block(key.position);
        let range = partition.get_extent(block_index..block_index + 1).bytes;
        source.context.counters.block_fetches_total.add(1);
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
                disk_cache.insert_row(source.namespace, id, record);
                return Ok(Some(record.to_record()));
            }
        }
        source.context.counters.false_positive_fetches_total.add(1);
        if !has_position {
            disk_cache.insert_absent(source.namespace, id, key.position);
        }
        Ok(None)
    }
}
