//! Moves a row's heat from its previous version to the one that a flush writes.
//!
//! Otherwise the old version would stay on the SSD and the new one would be evicted as unread. What a
//! flush cannot finish at once is finished after it, on the latest tree. See `journal/ssd-cache.md`.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tierkv_cache::{COLD_HEAT, DEAD_HEAT, UNREAD_HEAT, UNUSED_HEAT};
use tierkv_format::{Position, Record, SegmentId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Reservation, TaskClass, yield_if_due};
use tokio::time::{Instant, sleep, timeout_at};

use crate::merged_heat::Mark;
use crate::probe::PROBE_BATCH_COUNT;
use crate::tree::Tree;

/// The work of one batch of probes, as a byte count for [`yield_if_due`].
const BATCH_WORK_BYTES: usize = 4 << 10;
const CONCURRENT_SEGMENT_COUNT: usize = 8;
/// A flush spends a quarter of the time since the previous one on its marks, within these limits.
const MIN_DURATION: Duration = Duration::from_millis(100);
const MAX_DURATION: Duration = Duration::from_secs(1);
const DURATION_DIVISOR: u32 = 4;
/// Deferred rows are visited in batches of this size, each on the then latest tree.
const BATCH_ROW_COUNT: usize = 16 << 10;
const BATCH_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// Deferred rows are given up after this many batches in a row have finished none.
const MAX_FAILURE_COUNT: usize = 240;

/// A cached version of a row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Version {
    run_id: u64,
    segment: SegmentId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Newest {
    /// The flush has not written it yet.
    Unwritten,
    /// The first version that the cache holds.
    NotFound,
    Found(Version),
}

/// The search for the older versions of one written row.
struct Search {
    position: Position,
    newest: Newest,
    /// The highest heat that was taken from an older version.
    old_heat: Option<u8>,
    has_failed: bool,
}

impl Search {
    fn new(position: Position) -> Self {
        Self { position, newest: Newest::Unwritten, old_heat: None, has_failed: false }
    }

    /// Before a flush, all but the first older version are dead or are the work of a deferred search.
    fn is_active(&self) -> bool {
        !self.has_failed && (self.newest != Newest::Unwritten || self.old_heat.is_none())
    }

    /// Returns the mark for `version`, whose heat is `heat`.
    fn visit_version(&mut self, version: Version, heat: u8) -> Option<Mark> {
        let newer_run_id = match self.newest {
            Newest::NotFound => {
                self.newest = Newest::Found(version);
                return None;
            }
            Newest::Found(newest) if newest == version => return None,
            Newest::Found(newest) => Some(newest.run_id),
            Newest::Unwritten => None,
        };
        self.old_heat = self.old_heat.max(Some(heat));
        Some(Mark::Replaced { newer_run_id })
    }
}

type Batch = (Vec<Search>, Reservation);

/// The searches for the cached rows that an ingest will replace.
#[derive(Default)]
pub(crate) struct ReplacedRows(Vec<Batch>);

/// The searches that flushes have deferred.
#[derive(Default)]
pub(crate) struct DeferredHeat {
    last_flush_end: Option<Instant>,
    /// Their run is in no tree yet.
    unapplied: Vec<Batch>,
    queue: VecDeque<Batch>,
    /// The latest version of the tree, which the task that empties `queue` holds.
    latest_tree: Weak<Mutex<Tree>>,
}

impl Tree {
    /// Returns the heat of each of `records`, and marks their previous versions as dead.
    pub(crate) async fn inherit_heat(&self, records: &[Record]) -> Vec<u8> {
        let (context, deferred) = (&self.source.context, &self.source.deferred_heat);
        if !context.has_disk_cache() {
            return vec![UNREAD_HEAT; records.len()];
        }
        let idle_duration =
            deferred.lock().last_flush_end.map_or(Duration::MAX, |end| end.elapsed());
        let duration = (idle_duration / DURATION_DIVISOR).clamp(MIN_DURATION, MAX_DURATION);
        let deadline = Instant::now() + duration;
        let (mut heats, mut searches) =
            (Vec::with_capacity(records.len()), Vec::with_capacity(records.len()));
        for position in records.iter().map(Record::get_position) {
            // Only a retry reads a request record.
            heats.push(if position & 1 == 1 { UNUSED_HEAT } else { UNREAD_HEAT });
            if position & 1 == 0 {
                searches.push(Search::new(position));
            }
            yield_if_due(0).await;
        }
        self.search_older_versions(&mut searches, deadline, Search::visit_version).await;

        let mut failed_searches = Vec::new();
        let mut searches = searches.into_iter();
        for (index, heat) in heats.iter_mut().filter(|heat| **heat == UNREAD_HEAT).enumerate() {
            if index.is_multiple_of(PROBE_BATCH_COUNT) {
                let batch = searches.as_slice().iter().take(PROBE_BATCH_COUNT);
                context.disk_cache.prefetch_ram_heats(batch.map(|search| search.position));
            }
            let search = searches.next().expect("each data record has a search");
            let position = search.position;
            *heat = match search.old_heat {
                // An earlier attempt of this flush has taken the heat.
                Some(DEAD_HEAT) => COLD_HEAT,
                Some(old_heat) => old_heat.max(UNREAD_HEAT),
                None if search.has_failed => {
                    failed_searches.push(search);
                    COLD_HEAT
                }
                None => UNREAD_HEAT,
            };
            // The reads of an unflushed row never reach the SSD.
            if *heat <= COLD_HEAT {
                *heat = context.disk_cache.apply_ram_heat(position, *heat);
            }
            if failed_searches.len() == BATCH_ROW_COUNT {
                self.defer_searches(std::mem::take(&mut failed_searches));
            }
            yield_if_due(0).await;
        }
        self.defer_searches(failed_searches);
        deferred.lock().last_flush_end = Some(Instant::now());
        heats
    }

    /// Returns the heat of the ingested rows at `positions`. Their previous versions are read until its
    /// commit, so they keep their heat, and are added to `replaced` as far as memory allows.
    pub(crate) async fn copy_heat(
        &self,
        positions: &[Position],
        replaced: &mut ReplacedRows,
    ) -> Vec<u8> {
        let context = &self.source.context;
        if !context.has_disk_cache() {
            return vec![UNUSED_HEAT; positions.len()];
        }
        let mut heats = Vec::with_capacity(positions.len());
        for positions in positions.chunks(BATCH_ROW_COUNT) {
            let mut searches = Vec::from_iter(positions.iter().copied().map(Search::new));
            let read_heat = |search: &mut Search, _, heat| {
                search.old_heat = Some(heat);
                None
            };
            self.search_older_versions(&mut searches, Instant::now() + BATCH_TIMEOUT, read_heat)
                .await;
            for searches in searches.chunks(PROBE_BATCH_COUNT) {
                context
                    .disk_cache
                    .prefetch_ram_heats(searches.iter().map(|search| search.position));
                heats.extend(searches.iter().map(|search| {
                    let default_heat = if search.has_failed { COLD_HEAT } else { UNUSED_HEAT };
                    match search.old_heat.unwrap_or(default_heat).max(UNUSED_HEAT) {
                        heat @ ..=COLD_HEAT => {
                            context.disk_cache.apply_ram_heat(search.position, heat)
                        }
                        heat => heat,
                    }
                }));
                yield_if_due(BATCH_WORK_BYTES).await;
            }
            // An unused row is evicted as early as a dead one.
            searches.retain(|search| search.has_failed || search.old_heat > Some(UNUSED_HEAT));
            searches.shrink_to_fit();
            let memory = context.deferred_heat_memory.try_reserve(size_of_val(&searches[..]));
            replaced
                .0
                .extend(memory.filter(|_| !searches.is_empty()).map(|memory| (searches, memory)));
        }
        heats
    }

    /// Returns whether a compaction step that starts now could not tell which of its rows are hot.
    pub fn is_heat_unavailable(&self) -> bool {
        self.source.context.disk_cache.is_bypassed()
            || self.source.deferred_heat.lock().latest_tree.strong_count() > 0
    }

    /// Marks `replaced` as dead in the background. This version must have the ingested run.
    pub(crate) fn mark_replaced_rows(&self, replaced: ReplacedRows) {
        self.source.deferred_heat.lock().queue.extend(replaced.0);
        self.continue_inheritance(false);
    }

    /// Without memory, the old versions keep their heat until a compaction passes it on.
    fn defer_searches(&self, searches: Vec<Search>) {
        let byte_count = searches.capacity() * size_of::<Search>();
        if !searches.is_empty()
            && let Some(memory) = self.source.context.deferred_heat_memory.try_reserve(byte_count)
        {
            record_probe("tree.heat_deferred");
            self.source.deferred_heat.lock().unapplied.push((searches, memory));
        }
    }

    /// Makes this the version on which deferred searches run. `has_new_run` says that it has the run
    /// of the latest flush.
    pub(crate) fn continue_inheritance(&self, has_new_run: bool) {
        let deferred = &mut *self.source.deferred_heat.lock();
        if has_new_run {
            deferred.queue.extend(deferred.unapplied.drain(..));
        }
        if let Some(latest_tree) = deferred.latest_tree.upgrade() {
            *latest_tree.lock() = self.clone();
        } else if !deferred.queue.is_empty() {
            let latest_tree = Arc::new(Mutex::new(self.clone()));
            deferred.latest_tree = Arc::downgrade(&latest_tree);
            self.source
                .context
                .env
                .spawn_detached(TaskClass::Background, run_deferred_searches(latest_tree));
        }
    }

    async fn search_older_versions(
        &self,
        searches: &mut [Search],
        deadline: Instant,
        choose_mark: fn(&mut Search, Version, u8) -> Option<Mark>,
    ) {
        for run in self.runs.iter().take_while(|run| !self.is_cleared(run)) {
            let mut candidates = Vec::new();
            for searches in searches.chunks_mut(PROBE_BATCH_COUNT) {
                let active = searches.iter().filter(|search| search.is_active());
                let segments =
                    self.find_probable_segments(run, active.map(|search| search.position));
                let active = searches.iter_mut().filter(|search| search.is_active());
                candidates.extend(active.zip(segments).filter_map(|(search, segment)| {
                    Some((Version { run_id: run.id, segment: segment? }, search))
                }));
                yield_if_due(BATCH_WORK_BYTES).await;
            }
            self.mark_versions(candidates, deadline, choose_mark).await;
        }
    }

    /// Gives the newest versions, which their flush wrote as cold, the heat of the older ones.
    async fn finish_searches(&self, searches: &mut [Search]) {
        let deadline = Instant::now() + BATCH_TIMEOUT;
        for search in searches.iter_mut() {
            (search.newest, search.has_failed) = (Newest::NotFound, false);
        }
        self.search_older_versions(searches, deadline, Search::visit_version).await;
        let mut candidates = Vec::new();
        for search in searches {
            if let (Newest::Found(version), false) = (search.newest, search.has_failed) {
                candidates.push((version, search));
            }
        }
        candidates.sort_by_key(|(version, _)| *version);
        let inherit =
            |search: &mut Search, _, _| Some(Mark::Inherited(search.old_heat.unwrap_or(DEAD_HEAT)));
        self.mark_versions(candidates, deadline, inherit).await;
    }

    /// Applies the result of `choose_mark` to each of `candidates` that the cache holds. They are
    /// grouped by segment, and sorted within each.
    async fn mark_versions(
        &self,
        mut candidates: Vec<(Version, &mut Search)>,
        deadline: Instant,
        choose_mark: fn(&mut Search, Version, u8) -> Option<Mark>,
    ) {
        let (source, mut visits) = (&self.source, Vec::new());
        for group in candidates.chunk_by_mut(|(left, _), (right, _)| left == right) {
            visits.push(async move {
                let positions: Vec<_> = group.iter().map(|(_, search)| search.position).collect();
                let (disk_cache, version) = (&source.context.disk_cache, group[0].0);
                let mut update = |index: usize, heat| {
                    let Some(mark) = choose_mark(group[index].1, version, heat) else {
                        return heat;
                    };
                    source.running_merges.record_mark(version.run_id, positions[index], mark);
                    mark.apply(heat)
                };
                let is_finished = Instant::now() < deadline && !disk_cache.is_slow() && {
                    let visit = disk_cache.update_heats(
                        source.namespace,
                        version.segment,
                        &positions,
                        &mut update,
                    );
                    matches!(timeout_at(deadline, visit).await, Ok(Ok(())))
                };
                if !is_finished {
                    group.iter_mut().for_each(|(_, search)| search.has_failed = true);
                }
            });
        }
        stream::iter(visits).buffer_unordered(CONCURRENT_SEGMENT_COUNT).collect::<()>().await;
    }
}

/// `latest_tree` is a copy, so it keeps no object from being deleted.
async fn run_deferred_searches(latest_tree: Arc<Mutex<Tree>>) {
    let (source, mut failure_count) = (latest_tree.lock().source.clone(), 0);
    loop {
        let (mut searches, memory) = {
            let mut deferred = source.deferred_heat.lock();
            if failure_count == MAX_FAILURE_COUNT {
                deferred.queue.clear();
            }
            let Some(batch) = deferred.queue.pop_front() else {
                deferred.latest_tree = Weak::new();
                return;
            };
            batch
        };
        let (tree, search_count) = (latest_tree.lock().clone(), searches.len());
        if !source.context.disk_cache.is_slow() {
            tree.finish_searches(&mut searches).await;
        }
        searches.retain(|search| search.has_failed);
        failure_count = if searches.len() < search_count { 0 } else { failure_count + 1 };
        if !searches.is_empty() {
            source.deferred_heat.lock().queue.push_back((searches, memory));
        }
        if failure_count > 0 {
            sleep(RETRY_DELAY).await;
        }
    }
}
