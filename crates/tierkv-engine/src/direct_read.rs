//! The read of one key that RAM lacks, if the filters or one SSD read answer it. It needs no future,
//! and its row is used in the page buffer. See `journal/direct-ssd-reads.md`.

use std::sync::Arc;
use std::task::{Context, Poll};

use futures::FutureExt;
use smallvec::smallvec;
use tierkv_cache::{AccessKind, Guard, Lookup, RowRead};
use tierkv_format::{Key, RecordKind, RecordRef};
use tierkv_runtime::DiskReadGuard;
use tierkv_runtime::instrument::record_probe;
use tierkv_tree::StartedLookup;
use tokio::time::Instant;

use crate::clock::TimeBounds;
use crate::namespace::Namespace;
use crate::read::Read;
use crate::rows::Runs;
use crate::snapshot::LoadedRead;

pub enum DirectRead {
    Absent,
    Loading(RowLoad),
}

/// A read as of the instant at which it started, however it ends.
pub struct RowLoad {
    read: RowRead,
    runs: Runs,
    /// It is not disputed.
    time: TimeBounds,
    _guard: DiskReadGuard,
}

impl RowLoad {
    /// After [`tierkv_cache::SLOW_READ_DURATION`], the caller must use [`Namespace::resume_read`].
    #[inline]
    pub fn poll_pages(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.read.poll_pages(context)
    }
}

impl Namespace {
    /// Starts a read of `key` after [`Self::advance_time`] and a miss of [`Self::read_cached`].
    /// Returns `None` if the caller must use [`Self::read`], or if `may_load` returns false.
    #[inline]
    pub fn start_direct_read(
        &self,
        guard: &Guard<'_>,
        key: Key<'_>,
        may_load: impl FnOnce() -> bool,
    ) -> Option<DirectRead> {
        self.rows.prefetch_base();
        let time = self.clock.get_observed_time();
        let visible_batch = self.progress.get_visible_batch();
        if time.is_disputed()
            || self.find_exposed_write(&[key]).is_some()
            || self.expiry_index.may_be_overdue(key.position, time.now_ms, visible_batch)
        {
            return None;
        }
        let snapshot = self.index.read(guard);
        let Lookup::Missing = snapshot.get_uncounted(key) else { return None };
        let runs = self.rows.get_runs(snapshot).ok()?.filter(|_| self.is_serving())?;
        Some(match runs.tree.start_lookup(key, may_load)? {
            StartedLookup::Absent => DirectRead::Absent,
            StartedLookup::Reading(read) => DirectRead::Loading(RowLoad {
                read,
                runs,
                time,
                _guard: DiskReadGuard::register_read(),
            }),
        })
    }

    /// Caches the loaded row of `key`, and returns the result of `render` for it and the time of the
    /// read. Returns `None` if the read needs [`Self::resume_read`].
    #[inline]
    pub fn try_finish_read<T>(
        &self,
        RowLoad { read, runs, time, .. }: &mut RowLoad,
        key: Key<'_>,
        mut render: impl FnMut(Option<RecordRef<'_>>, u64) -> T,
    ) -> Option<T> {
        self.index.prefetch_locked_state();
        read.try_use_row(key, |record| {
            let kind = record.get_kind();
            (kind != RecordKind::Damaged && !record.has_expired_data(time.now_ms)).then(|| {
                record_probe("engine.direct_read_finished");
                self.rows.fill_row(runs, record);
                render((kind != RecordKind::Tombstone).then_some(record), time.now_ms)
            })
        })
    }

    /// Converts the `load` of `key`, which began at `start_time`, to the result of [`Self::read`].
    pub fn resume_read(self: &Arc<Self>, load: RowLoad, key: Key<'_>, start_time: Instant) -> Read {
        record_probe("engine.direct_read_resumed");
        let (RowLoad { read, runs, time, .. }, key) = (load, key.to_owned_key());
        let (namespace, deadline) =
            (self.clone(), start_time + self.engine.config.read_timeout.get());
        let load = async move {
            let load =
                namespace.rows.resume_load(&runs, key, deadline, AccessKind::Read, Some(read));
            let records = smallvec![load.await?];
            let published_clock_ms = namespace.get_published_clock_ms();
            Ok(LoadedRead { records, record_indexes: None, time, published_clock_ms, queued: None })
        };
        Read::Pending(load.boxed())
    }
}
