//! Point reads.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use smallvec::SmallVec;
use tierkv_cache::Guard;
use tierkv_format::{Key, OwnedKey, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::Tree;
use tokio::time::Instant;

use crate::clock::TimeBounds;
use crate::error::ReadError;
use crate::namespace::Namespace;
use crate::snapshot::{LoadedRead, QueuedWrites, Snapshot};
use crate::visible::Lookup;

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

/// Reads a key from the sorted runs. An absent key has a tombstone.
pub(crate) async fn read_from_tree(
    tree: &Tree,
    key: Key<'_>,
    deadline: Instant,
) -> Result<Record, ReadError> {
    Ok(tree.get(key, deadline).await?.unwrap_or_else(|| Record::new_tombstone(key)))
}

enum Source {
    Ram(Record),
    Tree(OwnedKey),
}

/// The visible state of some keys at one instant.
struct View {
    sources: SmallVec<[Source; 1]>,
    /// Pins the tree (G1), if a key needs it.
    tree: Option<Arc<Tree>>,
    removal_count: u64,
}

impl View {
    fn get_ram_records(&self) -> impl Iterator<Item = &Record> {
        self.sources
            .iter()
            .filter_map(|source| if let Source::Ram(record) = source { Some(record) } else { None })
    }
}

impl Namespace {
    /// Looks `key` up in the row cache, without locks. `Some(None)` means that the key is absent, and
    /// `None` that the caller must use [`Self::read`]. `now_ms` is a recent [`Self::get_time_ms`].
    #[inline]
    pub fn read_cached<'a>(
        &'a self,
        guard: &'a Guard<'_>,
        key: Key<'_>,
        now_ms: u64,
    ) -> Option<Option<RecordRef<'a>>> {
        let record = self.engine.row_cache.get(guard, self.get_generation(), key)?;
        let is_alive = (record.get_expiry().get_earliest_ms())
            .is_none_or(|expiry_ms| now_ms <= expiry_ms && !self.clock.is_disputed());
        (self.is_serving() && is_alive)
            .then(|| (record.get_kind() != RecordKind::Tombstone).then_some(record))
    }

    /// Reads `keys`, which share a slot, as of this call.
    pub fn read(self: &Arc<Self>, keys: &[Key<'_>]) -> Read {
        self.start_read(keys)
            .unwrap_or_else(|error| Read::Pending(std::future::ready(Err(error)).boxed()))
    }

    fn start_read(self: &Arc<Self>, keys: &[Key<'_>]) -> Result<Read, ReadError> {
        let published_clock_ms = self.get_published_clock_ms();
        let time = self.get_time();
        let visible_batch = self.progress.get_visible_batch();
        let may_have_extension = |key: &Key<'_>| {
            self.expiry_index.may_have_extension(key.position, time.now_ms, visible_batch)
        };
        let (view, queued) = if keys.iter().any(may_have_extension) {
            let writer = self.writer.lock();
            let queued = QueuedWrites {
                versions: keys.iter().map(|key| writer.queue.list_versions(*key)).collect(),
                progress: self.progress.clone(),
                deadline: Instant::now() + self.engine.config.read_timeout,
            };
            (self.create_view(keys, 0)?, Some(Box::new(queued)))
        } else {
            (self.create_view(keys, published_clock_ms)?, None)
        };
        let has_expired_data = |record: &&Record| record.view().has_expired_data(time.now_ms);
        let expired_kind = view.get_ram_records().find(has_expired_data).map(Record::get_kind);
        if expired_kind == Some(RecordKind::Hash) {
            self.request_clock_publication(time.now_ms);
        } else if expired_kind.is_none() && view.tree.is_none() && !time.is_disputed() {
            return Snapshot::new(view.get_ram_records(), time.now_ms).map(Read::Ready);
        }
        if view.tree.is_none() {
            let records = view.get_ram_records().cloned().collect();
            return Ok(Read::Loaded(LoadedRead { records, time, published_clock_ms, queued }));
        }
        Ok(Read::Pending(self.clone().load_view(view, queued, time).boxed()))
    }

    /// Returns `record` without what is expired at the published time `clock_ms`, if that changes it.
    fn prune_record(&self, record: &Record, clock_ms: u64) -> Result<Option<Record>, ReadError> {
        if !record.view().has_expired_data(clock_ms)
            || self.expiry_index.may_be_watched(record.get_position())
        {
            return Ok(None);
        }
        record_probe("engine.cached_row_pruned");
        Ok(record.view().apply_expiry(clock_ms)?.map(|(record, _)| record))
    }

    /// Removes what is expired at `prune_ms` from the cached rows, so that [`Self::read_cached`] serves them again.
    fn create_view(&self, keys: &[Key<'_>], prune_ms: u64) -> Result<View, ReadError> {
        let guard = self.visible.read();
        let visible = guard.as_ref().ok_or(ReadError::NotOwner)?;
        let mut view =
            View { sources: SmallVec::new(), tree: None, removal_count: visible.removal_count };
        for key in keys {
            let (record, is_cached) = match self.look_up_in_ram(visible, *key)? {
                Lookup::Cached(record) => (record, true),
                Lookup::Uncached(record) => (record, false),
                Lookup::NeedsIo => {
                    view.tree.get_or_insert_with(|| visible.tree.clone());
                    view.sources.push(Source::Tree(key.to_owned_key()));
                    continue;
                }
            };
            let pruned = self.prune_record(&record, prune_ms)?;
            let needs_insert = !is_cached || pruned.is_some();
            let record = pruned.unwrap_or(record);
            if needs_insert {
                self.engine.row_cache.insert(self.get_generation(), record.view());
            }
            view.sources.push(Source::Ram(record));
        }
        Ok(view)
    }

    async fn load_view(
        self: Arc<Self>,
        view: View,
        queued: Option<Box<QueuedWrites>>,
        time: TimeBounds,
    ) -> Result<LoadedRead, ReadError> {
        let deadline = Instant::now() + self.engine.config.read_timeout;
        let records: SmallVec<[Record; 1]> = match &view.sources[..] {
            [source] => SmallVec::from_buf([self.load_source(&view, source, deadline).await?]),
            sources => {
                try_join_all(sources.iter().map(|source| self.load_source(&view, source, deadline)))
                    .await?
                    .into()
            }
        };
        Ok(LoadedRead { records, time, published_clock_ms: self.get_published_clock_ms(), queued })
    }

    async fn load_source(
        &self,
        view: &View,
        source: &Source,
        deadline: Instant,
    ) -> Result<Record, ReadError> {
        let key = match source {
            Source::Ram(record) => return Ok(record.clone()),
            Source::Tree(key) => key.view(),
        };
        let tree = view.tree.as_ref().expect("create_view pins the tree for a key that needs it");
        let record = read_from_tree(tree, key, deadline).await?;
        // A write since the view was created is still in a memtable, unless records have left them.
        if let Some(visible) = self.visible.read().as_ref() {
            let is_newest = visible.removal_count == view.removal_count
                && visible.get_from_memtables(key).is_none();
            if is_newest || is_bug_planted("stale_cache_fill") {
                self.engine.row_cache.insert(self.get_generation(), record.view());
            } else {
                record_probe("engine.cache_fill_skipped");
            }
        }
        Ok(record)
    }
}
