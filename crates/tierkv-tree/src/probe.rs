//! What RAM alone says about a position: the part of a lookup that needs no I/O.

use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_cache::{BloomProbe, PinnedFilters, prefetch_value};
use tierkv_format::segment::{Family, Partition};
use tierkv_format::{Key, Position, SegmentId};

use crate::probe_table::ProbeEntry;
use crate::run::{ListedSegment, Run};
use crate::tree::Tree;

/// The number of positions whose cache misses overlap.
pub(crate) const PROBE_BATCH_COUNT: usize = 32;

/// What the metadata in RAM says about one position in one run.
#[derive(Clone, Copy)]
pub(crate) enum Probe<'a> {
    Excluded,
    /// The segment's filter passes the position.
    Passed(&'a ListedSegment),
    NeedsFilter(&'a ListedSegment),
    NeedsRunIndex,
}

/// A probe that holds unless a Bloom filter, whose cache line is being prefetched, refutes it.
type PendingProbe<'a, 'g> = (Probe<'a>, Option<BloomProbe<'g>>);

#[inline]
fn finish_probe<'a>((probe, bloom_probe): PendingProbe<'a, '_>) -> Probe<'a> {
    if bloom_probe.is_none_or(BloomProbe::is_positive) { probe } else { Probe::Excluded }
}

impl Tree {
    #[inline]
    fn with_filters<T>(&self, probe: impl FnOnce(PinnedFilters<'_>) -> T) -> T {
        let cache = &self.source.context.metadata_cache;
        probe(cache.get_filter_pool().pin_filters(&cache.pin()))
    }

    #[inline]
    fn start_segment_probe<'a: 'g, 'g>(
        &self,
        filters: PinnedFilters<'g>,
        segment: &'a ListedSegment,
        position: Position,
    ) -> PendingProbe<'a, 'g> {
        match segment.filters.start_probe(filters, position) {
            Some(bloom_probe) => (Probe::Passed(segment), Some(bloom_probe)),
            None => (self.probe_without_bloom_filter(filters, segment, position), None),
        }
    }

    fn probe_without_bloom_filter<'a>(
        &self,
        filters: PinnedFilters<'_>,
        segment: &'a ListedSegment,
        position: Position,
    ) -> Probe<'a> {
        let (family, info) = (Family::from_position(position), &segment.info);
        let may_contain = if info.has_paged_filters() {
            info.get_filter(family).is_none().then_some(false)
        } else {
            let key = self.source.get_partition_key(info, info.find_partition(position));
            let partition =
                self.source.context.metadata_cache.get::<Partition>(filters.get_guard(), key);
            partition.map(|partition| partition.may_contain(position))
        };
        match may_contain {
            Some(true) => Probe::Passed(segment),
            Some(false) => Probe::Excluded,
            None => Probe::NeedsFilter(segment),
        }
    }

    #[inline]
    fn start_probe<'a: 'g, 'g>(
        &self,
        filters: PinnedFilters<'g>,
        run: &'a Run,
        position: Position,
    ) -> PendingProbe<'a, 'g> {
        match run.find_part(position).map(|part| part.find_listed_segment(position)) {
            None | Some(Some(None)) => (Probe::Excluded, None),
            Some(None) => (Probe::NeedsRunIndex, None),
            Some(Some(Some(segment))) => self.start_segment_probe(filters, segment, position),
        }
    }

    pub(crate) fn probe_segment<'a>(
        &self,
        segment: &'a ListedSegment,
        position: Position,
    ) -> Probe<'a> {
        self.with_filters(|filters| {
            finish_probe(self.start_segment_probe(filters, segment, position))
        })
    }

    /// Returns the runs that count for `key`, newest first.
    #[inline]
    pub(crate) fn get_runs_for(&self, key: Key<'_>) -> &[Arc<Run>] {
        let runs = self.get_uncleared_runs(key.position);
        if self.dropped_prefixes.is_empty() { runs } else { self.select_undropped_runs(runs, key) }
    }

    #[inline]
    fn get_uncleared_runs(&self, position: Position) -> &[Arc<Run>] {
        if self.cleared_through_batch.is_none()
            || Family::from_position(position) == Family::Request
        {
            return &self.runs;
        }
        &self.runs[..self.runs.iter().take_while(|run| !self.is_cleared(run)).count()]
    }

    /// Returns the first run from `first_index` on that RAM alone cannot exclude for `key`.
    pub(crate) fn find_candidate_run(
        &self,
        first_index: usize,
        key: Key<'_>,
    ) -> Option<(usize, Probe<'_>)> {
        let position = key.position;
        let entries = self.probe_table.get_entries(&self.runs);
        entries.iter().for_each(prefetch_value);
        let run_indexes = first_index..self.get_runs_for(key).len();
        self.with_filters(|filters| {
            // The cache misses of all runs overlap.
            let mut probes = SmallVec::<[_; 16]>::new();
            for entry in entries.iter().filter(|entry| run_indexes.contains(&entry.run_index)) {
                let pending = match &entry.segment {
                    Some(segment) if !segment.contains_position(position) => continue,
                    Some(segment) => self.start_segment_probe(filters, segment, position),
                    None => self.start_probe(filters, &self.runs[entry.run_index], position),
                };
                probes.push((entry, pending));
            }
            probes.iter().find_map(|(entry, pending)| {
                let probe = finish_probe(*pending);
                (!matches!(probe, Probe::Excluded) || self.is_damaged_at(entry, position))
                    .then_some((entry.run_index, probe))
            })
        })
    }

    #[inline]
    fn is_damaged_at(&self, entry: &ProbeEntry, position: Position) -> bool {
        entry.segment.is_none() && {
            let run = &self.runs[entry.run_index];
            run.damage.iter().any(|range| range.affects(position)) && run.first_position <= position
        }
    }

    /// Returns whether a filter in RAM says that a run newer than run `run_index` holds `position`.
    pub(crate) fn is_probably_shadowed(&self, run_index: usize, position: Position) -> bool {
        self.with_filters(|filters| {
            let mut probes =
                self.runs[..run_index].iter().map(|run| self.start_probe(filters, run, position));
            probes.any(|pending| matches!(finish_probe(pending), Probe::Passed(_)))
        })
    }

    /// Returns, for each of `positions`, the segment of `run` that may hold it, if RAM names one.
    pub(crate) fn find_probable_segments(
        &self,
        run: &Run,
        positions: impl Iterator<Item = Position>,
    ) -> SmallVec<[Option<SegmentId>; PROBE_BATCH_COUNT]> {
        self.with_filters(|filters| {
            // The cache misses of all positions overlap.
            let probes: SmallVec<[_; PROBE_BATCH_COUNT]> =
                positions.map(|position| self.start_probe(filters, run, position)).collect();
            let get_segment = |pending| match finish_probe(pending) {
                Probe::Passed(segment) | Probe::NeedsFilter(segment) => Some(segment.info.id),
                _ => None,
            };
            probes.into_iter().map(get_segment).collect()
        })
    }

    /// Returns true if the filters in RAM prove that no run holds `key`. False means unknown.
    pub fn is_absent(&self, key: Key<'_>) -> bool {
        self.find_candidate_run(0, key).is_none()
    }

    /// Returns true if a request ID that carries `id_time_ms` is later than all IDs that the runs
    /// hold or have lost, so that it is absent. False means unknown.
    #[inline]
    pub fn is_request_id_fresh(&self, id_time_ms: u64) -> bool {
        Some(id_time_ms) > self.latest_request_id_ms
    }
}

/// Returns an upper bound of the times in the request IDs of `runs`.
pub(crate) fn find_latest_request_id_ms(runs: &[Arc<Run>]) -> Option<u64> {
    if runs.iter().any(|run| !run.damage.is_empty()) {
        return Some(u64::MAX);
    }
    let parts = runs.iter().flat_map(|run| &run.parts);
    parts.filter_map(|part| part.info.summary.get_request_id_limit_ms()).max()
}
