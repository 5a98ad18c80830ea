//! Point reads.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;
use tierkv_cache::{Guard, Lookup, RowSnapshot};
use tierkv_format::{Key, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use crate::clock::TimeBounds;
use crate::error::ReadError;
use crate::expiry::{QueuedView, ReadSequence};
use crate::namespace::Namespace;
use crate::rows::{Runs, Source, View};
use crate::snapshot::{LoadedRead, QueuedWrites, Snapshot};

pub enum Read {
    /// It depends on no expiry, so its `required_clock_ms` is zero.
    Ready(Snapshot),
    /// The records were in RAM, but some data is expired or the time is disputed.
    Loaded(LoadedRead),
    /// Ends within `read_timeout`.
    Pending(BoxFuture<'static, Result<LoadedRead, ReadError>>),
}

impl Read {
    /// Returns the snapshot for a caller that uses the whole records.
    pub async fn wait(self) -> Result<Snapshot, ReadError> {
        self.wait_for_reply(|left, right| left.records == right.records).await
    }

    /// See [`LoadedRead::resolve_expiry`].
    pub async fn wait_for_reply(
        self,
        is_same_reply: impl Fn(&Snapshot, &Snapshot) -> bool,
    ) -> Result<Snapshot, ReadError> {
        match self {
            Self::Ready(snapshot) => Ok(snapshot),
            Self::Loaded(read) => read.resolve_expiry(is_same_reply).await,
            Self::Pending(load) => load.await?.resolve_expiry(is_same_reply).await,
        }
    }
}

impl Namespace {
    /// Looks `key` up in RAM, without locks. `Some(None)` means that the key is absent, and `None`
    /// that the caller must use [`Self::read`]. `now_ms` is a recent [`Self::get_time_ms`].
    #[inline]
    pub fn read_cached<'a>(
        &'a self,
        guard: &'a Guard<'_>,
        key: Key<'_>,
        now_ms: u64,
    ) -> Option<Option<RecordRef<'a>>> {
        self.sample_read(key, now_ms);
        if self.may_have_overdue_write(key, now_ms) || self.find_exposed_write(&[key]).is_some() {
            return None;
        }
        self.find_live_record(self.index.read(guard), key, now_ms).filter(|_| self.is_serving())
    }

    /// Like [`Self::read_cached`] for several keys of one slot, from one snapshot.
    #[inline]
    pub fn read_batch<'a, 'k>(
        &'a self,
        guard: &'a Guard<'_>,
        keys: impl Iterator<Item = Key<'k>>,
        now_ms: u64,
    ) -> Option<SmallVec<[Option<RecordRef<'a>>; 4]>> {
        let mut keys = keys.peekable();
        if keys.peek().is_some_and(|key| self.may_have_overdue_write(*key, now_ms))
            || self.get_exposed_batch().is_some()
        {
            return None;
        }
        let snapshot = self.index.read(guard);
        // A write in `snapshot` may have found one of the keys expired after `now_ms`.
        let now_ms = now_ms.max(self.get_observed_time_ms());
        let records: Option<_> = keys
            .inspect(|key| self.sample_read(*key, now_ms))
            .map(|key| self.find_live_record(snapshot, key, now_ms))
            .collect();
        records.filter(|_| snapshot.has_current_generation() && self.is_serving())
    }

    /// Call it before the lookup, since a commit ends the condition.
    #[inline]
    fn may_have_overdue_write(&self, key: Key<'_>, now_ms: u64) -> bool {
        let index = &self.expiry_index;
        index.may_have_overdue_request(u64::MAX) && {
            let latest_ms = if self.clock.is_disputed() { u64::MAX } else { now_ms };
            index.may_have_overdue_request(latest_ms)
                && index.may_be_overdue(key.position, latest_ms, self.progress.get_visible_batch())
        }
    }

    #[inline]
    fn find_live_record<'a>(
        &self,
        snapshot: RowSnapshot<'a>,
        key: Key<'_>,
        now_ms: u64,
    ) -> Option<Option<RecordRef<'a>>> {
        let record = match snapshot.get(key) {
            Lookup::Found(row) => row.get_record(),
            Lookup::Absent => return Some(None),
            Lookup::Missing => return None,
        };
        let is_alive = (record.get_expiry().get_earliest_ms())
            .is_none_or(|expiry_ms| now_ms <= expiry_ms && !self.clock.is_disputed());
        match record.get_kind() {
            RecordKind::Tombstone => Some(None),
            kind => (is_alive && kind != RecordKind::Damaged).then_some(Some(record)),
        }
    }

    /// Reads `keys`, which share a slot, as of this call.
    pub fn read(self: &Arc<Self>, keys: &[Key<'_>]) -> Read {
        self.read_in_sequence(keys, &mut ReadSequence::default())
    }

    /// Like [`Self::read`], with a result that is no older than those of the earlier reads of `sequence`.
    pub fn read_in_sequence(
        self: &Arc<Self>,
        keys: &[Key<'_>],
        sequence: &mut ReadSequence,
    ) -> Read {
        let result = match remove_duplicates(keys) {
            Some((keys, record_indexes)) => self.start_read(&keys, Some(record_indexes), sequence),
            None => self.start_read(keys, None, sequence),
        };
        result.unwrap_or_else(|error| Read::Pending(std::future::ready(Err(error)).boxed()))
    }

    fn start_read(
        self: &Arc<Self>,
        keys: &[Key<'_>],
        record_indexes: Option<Box<[usize]>>,
        sequence: &mut ReadSequence,
    ) -> Result<Read, ReadError> {
        let published_clock_ms = self.get_published_clock_ms();
        let (view, time, queued) = self.create_timed_view(keys, published_clock_ms, sequence)?;
        let has_expired_data = |record: &&Record| record.view().has_expired_data(time.now_ms);
        let expired_kind = view.list_ram_records().find(has_expired_data).map(Record::get_kind);
        if expired_kind == Some(RecordKind::Hash) {
            self.request_clock_publication(time.now_ms);
        } else if expired_kind.is_none()
            && view.runs.is_none()
            && queued.is_none()
            && !time.is_disputed()
        {
            let snapshot = Snapshot::new(view.list_ram_records(), time.now_ms)?;
            return Ok(Read::Ready(match record_indexes {
                Some(record_indexes) => snapshot.select_records(&record_indexes),
                None => snapshot,
            }));
        }
        let records = SmallVec::new();
        let mut read = LoadedRead { records, record_indexes, time, published_clock_ms, queued };
        let Some(runs) = view.runs else {
            read.records = view.list_ram_records().cloned().collect();
            return Ok(Read::Loaded(read));
        };
        Ok(Read::Pending(self.clone().load_sources(view.sources, runs, read).boxed()))
    }

    /// Returns the published state of `keys`, its time, and the writes that the read may have to follow.
    fn create_timed_view(
        &self,
        keys: &[Key<'_>],
        published_clock_ms: u64,
        sequence: &mut ReadSequence,
    ) -> Result<(View, TimeBounds, Option<Box<QueuedWrites>>), ReadError> {
        let initial_batch = self.progress.get_visible_batch();
        let time = self.get_time();
        let may_be_overdue = |key: &Key<'_>| {
            self.expiry_index.may_be_overdue(key.position, time.latest_ms, initial_batch)
        };
        let exposed_batch = self.find_exposed_write(keys);
        let included_batch = sequence.get_included_batch(keys).max(exposed_batch.unwrap_or(0));
        if included_batch <= initial_batch && !keys.iter().any(may_be_overdue) {
            let prune = |record: RecordRef<'_>| self.prune_record(record, published_clock_ms);
            let view = self.rows.create_view(keys, prune)?;
            // Such a write may have found one key expired after `time`, and changed another.
            let may_have_later_write = keys.len() > 1
                && self.get_observed_time_ms() > time.now_ms
                && self.index.update(|index| index.get_published_batch()) > initial_batch;
            if !may_have_later_write {
                return Ok((view, time, None));
            }
        }
        let QueuedView { keys: queued_keys, view, time, last_batch } =
            self.writer.list_queued_versions(keys, included_batch)?;
        let may_need_queue = included_batch > initial_batch
            || view.runs.is_some()
            || queued_keys.iter().any(|key| key.list_overdue_versions().next().is_some())
            || view.list_ram_records().any(|record| record.view().has_expired_data(time.now_ms));
        let queued = last_batch.filter(|_| may_need_queue).map(|last_batch| {
            let has_versions = queued_keys.iter().any(|key| !key.versions.is_empty());
            Box::new(QueuedWrites {
                keys: queued_keys,
                last_batch,
                exposed_batch,
                start_time_in_term: (has_versions && self.get_term().is_some()).then(Instant::now),
                turn: sequence.add_read(keys, last_batch),
                turn_deadline: None,
                progress: self.progress.clone(),
                deadline: Instant::now() + self.engine.config.read_timeout.get(),
            })
        });
        Ok((view, time, queued))
    }

    /// Returns `record` without what is expired at the published time `clock_ms`, if that changes it.
    /// [`Self::read_cached`] can then serve it again.
    fn prune_record(
        &self,
        record: RecordRef<'_>,
        clock_ms: u64,
    ) -> Result<Option<Record>, ReadError> {
        if !record.has_expired_data(clock_ms)
            || self.expiry_index.may_be_watched(record.get_position())
        {
            return Ok(None);
        }
        record_probe("engine.cached_row_pruned");
        Ok(record.apply_expiry(clock_ms)?.map(|(record, _)| record))
    }

    async fn load_sources(
        self: Arc<Self>,
        sources: SmallVec<[Source; 1]>,
        runs: Runs,
        mut read: LoadedRead,
    ) -> Result<LoadedRead, ReadError> {
        let deadline = Instant::now() + self.engine.config.read_timeout.get();
        read.records = self.rows.load_sources(sources, &runs, deadline).await?;
        Ok(LoadedRead { published_clock_ms: self.get_published_clock_ms(), ..read })
    }
}

/// Returns the distinct keys and the index among them of each of `keys`, unless all are distinct.
fn remove_duplicates<'a>(keys: &[Key<'a>]) -> Option<(Vec<Key<'a>>, Box<[usize]>)> {
    let mut distinct_keys = (keys.len() > 1).then(|| keys.to_vec())?;
    distinct_keys.sort_unstable();
    distinct_keys.dedup();
    let find_index = |key: &Key<'_>| distinct_keys.partition_point(|other| other < key);
    let indexes =
        (distinct_keys.len() < keys.len()).then(|| keys.iter().map(find_index).collect())?;
    Some((distinct_keys, indexes))
}
