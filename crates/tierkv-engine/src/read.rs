//! Point reads.

use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use smallvec::SmallVec;
use tierkv_cache::Guard;
use tierkv_format::{Key, OwnedKey, Record, RecordKind, RecordRef};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_tree::Tree;
use tokio::time::{Instant, timeout_at};

use crate::error::{ReadError, TreeError};
use crate::namespace::Namespace;
use crate::visible::Lookup;
use crate::write::QueuedVersion;

/// The records of some keys at one instant, without deleted or expired data.
pub struct Snapshot {
    pub records: SmallVec<[Option<Record>; 1]>,
    pub now_ms: u64,
    /// The clock value that must be published, or held by witnesses, before the reply (R4).
    /// Zero if nothing was expired.
    pub required_clock_ms: u64,
}

pub enum Read {
    Ready(Snapshot),
    /// Ends within `read_timeout`.
    Pending(BoxFuture<'static, Result<Snapshot, ReadError>>),
}

impl Read {
    pub async fn wait(self) -> Result<Snapshot, ReadError> {
        match self {
            Self::Ready(snapshot) => Ok(snapshot),
            Self::Pending(future) => future.await,
        }
    }
}

impl Snapshot {
    fn new<'a>(records: impl Iterator<Item = &'a Record>, now_ms: u64) -> Result<Self, ReadError> {
        let mut snapshot = Self { records: SmallVec::new(), now_ms, required_clock_ms: 0 };
        for record in records {
            let (record, required_clock_ms) = get_live_record(record, now_ms)?;
            snapshot.records.push(record);
            snapshot.required_clock_ms = snapshot.required_clock_ms.max(required_clock_ms);
        }
        Ok(snapshot)
    }
}

/// Returns what a client sees of `record` at `now_ms`, and the clock value on which that depends.
pub(crate) fn get_live_record(
    record: &Record,
    now_ms: u64,
) -> Result<(Option<Record>, u64), ReadError> {
    if record.get_kind() == RecordKind::Damaged {
        return Err(ReadError::for_damaged_record());
    }
    let (record, required_clock_ms) =
        record.view().apply_expiry(now_ms)?.unwrap_or_else(|| (record.clone(), 0));
    Ok(((record.get_kind() != RecordKind::Tombstone).then_some(record), required_clock_ms))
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
    change_count: u64,
    removal_count: u64,
}

impl View {
    fn may_have_expired_data(&self, now_ms: u64) -> bool {
        self.sources.iter().any(|source| match (source, &self.tree) {
            (Source::Ram(record), _) => record.view().has_expired_data(now_ms),
            (Source::Tree(key), tree) => {
                tree.iter().any(|tree| tree.may_have_expired_data(key.view().position, now_ms))
            }
        })
    }

    fn get_ram_records(&self) -> impl Iterator<Item = &Record> {
        self.sources
            .iter()
            .filter_map(|source| if let Source::Ram(record) = source { Some(record) } else { None })
    }
}

impl Namespace {
    /// Looks `key` up in the row cache, without locks. `Some(None)` means that the key is absent, and
    /// `None` that the caller must use [`Self::read`].
    #[inline]
    pub fn read_cached<'a>(
        &'a self,
        guard: &'a Guard<'_>,
        key: Key<'_>,
        now_ms: u64,
    ) -> Option<Option<RecordRef<'a>>> {
        let record = self.engine.row_cache.get(guard, self.get_generation(), key)?;
        (self.is_serving() && !record.has_expired_data(now_ms))
            .then(|| (record.get_kind() != RecordKind::Tombstone).then_some(record))
    }

    /// Reads `keys`, which share a slot, as of this call.
    pub fn read(self: &Arc<Self>, keys: &[Key<'_>]) -> Read {
        self.start_read(keys)
            .unwrap_or_else(|error| Read::Pending(std::future::ready(Err(error)).boxed()))
    }

    fn start_read(self: &Arc<Self>, keys: &[Key<'_>]) -> Result<Read, ReadError> {
        let now_ms = self.get_time_ms();
        let mut view = self.create_view(keys)?;
        if !view.may_have_expired_data(now_ms) {
            return self.read_view(view, SmallVec::new(), now_ms);
        }

        // A queued write that was evaluated before a record expired, such as PERSIST, can keep it alive.
        // Writes that are evaluated after this point see a clock of at least `now_ms`.
        let writer = self.writer.lock();
        if self
            .visible
            .read()
            .as_ref()
            .is_none_or(|visible| visible.change_count != view.change_count)
        {
            view = self.create_view(keys)?;
        }
        let queued: SmallVec<[_; 1]> =
            keys.iter().map(|key| writer.queue.get_version(*key)).collect();
        drop(writer);
        self.read_view(view, queued, now_ms)
    }

    /// `queued` has the queued version of each key, and is empty if no key can be expired.
    fn read_view(
        self: &Arc<Self>,
        view: View,
        queued: SmallVec<[Option<QueuedVersion>; 1]>,
        now_ms: u64,
    ) -> Result<Read, ReadError> {
        if view.tree.is_none() && queued.iter().all(Option::is_none) {
            return Snapshot::new(view.get_ram_records(), now_ms).map(Read::Ready);
        }
        Ok(Read::Pending(self.clone().finish_read(view, queued, now_ms).boxed()))
    }

    fn create_view(&self, keys: &[Key<'_>]) -> Result<View, ReadError> {
        let guard = self.visible.read();
        let visible = guard.as_ref().ok_or(ReadError::NotOwner)?;
        let mut view = View {
            sources: SmallVec::new(),
            tree: None,
            change_count: visible.change_count,
            removal_count: visible.removal_count,
        };
        for key in keys {
            view.sources.push(match self.look_up_in_ram(visible, *key)? {
                Lookup::Cached(record) => Source::Ram(record),
                Lookup::Uncached(record) => {
                    self.engine.row_cache.insert(self.get_generation(), record.view());
                    Source::Ram(record)
                }
                Lookup::NeedsIo => {
                    view.tree.get_or_insert_with(|| visible.tree.clone());
                    Source::Tree(key.to_owned_key())
                }
            });
        }
        Ok(view)
    }

    async fn finish_read(
        self: Arc<Self>,
        view: View,
        queued: SmallVec<[Option<QueuedVersion>; 1]>,
        now_ms: u64,
    ) -> Result<Snapshot, ReadError> {
        let deadline = Instant::now() + self.engine.config.read_timeout;
        let records: SmallVec<[Record; 1]> = match &view.sources[..] {
            [source] => SmallVec::from_buf([self.load_source(&view, source, deadline).await?]),
            sources => {
                try_join_all(sources.iter().map(|source| self.load_source(&view, source, deadline)))
                    .await?
                    .into()
            }
        };
        drop(view);
        let snapshot = Snapshot::new(records.iter(), now_ms)?;
        let versions = || queued.iter().flatten();
        if versions().all(|version| version.first_evaluated_ms >= snapshot.required_clock_ms) {
            return Ok(snapshot);
        }

        record_probe("engine.expired_read_waits_for_commit");
        let last_batch = versions().map(|version| version.batch).max().unwrap_or(0);
        timeout_at(deadline, self.progress.wait_for_batch(last_batch))
            .await
            .map_err(|_| {
                TreeError::Unavailable("a queued write decides whether the key has expired".into())
            })?
            .map_err(|_| ReadError::NotOwner)?;
        let newest = records
            .iter()
            .zip(&queued)
            .map(|(record, queued)| queued.as_ref().map_or(record, |queued| &queued.record));
        Snapshot::new(newest, now_ms)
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
