//! Loads rows from the sorted runs for reads. Concurrent reads of one row share one load.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{BoxFuture, Shared, WeakShared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use smallvec::SmallVec;
use tierkv_cache::{AccessKind, FillVersion, RowRead};
use tierkv_format::{Key, OwnedKey, Record};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{MemoryPool, Reservation};
use tierkv_tree::Tree;
use tokio::time::Instant;

use super::{RowState, Runs, Source};
use crate::error::{ReadError, TreeError};

/// The limit on the number of pending reads bounds the memory of shorter rows, unless a read has many keys.
const MIN_RESERVED_BYTES: usize = 4 << 10;

/// The number of rows that one command loads at a time.
const MAX_CONCURRENT_LOAD_COUNT: usize = 1024;

fn is_short(record: &Record) -> bool {
    record.as_bytes().len() < MIN_RESERVED_BYTES
}

type Load = BoxFuture<'static, Result<Record, ReadError>>;
/// The flag is set for a replica's tree. Its objects may be deleted, which must not fail an owner's read.
type LoadKey = Arc<(OwnedKey, FillVersion, bool)>;

/// Reads a key from the sorted runs. An absent key has a tombstone.
pub(crate) async fn read_from_tree(
    tree: &Tree,
    key: Key<'_>,
    deadline: Instant,
    kind: AccessKind,
    started_read: Option<RowRead>,
) -> Result<Record, ReadError> {
    let record = match started_read {
        Some(read) => tree.resume_lookup(read, key, deadline).await?,
        None => tree.load(key, deadline, kind).await?,
    };
    Ok(record.unwrap_or_else(|| Record::new_tombstone(key)))
}

pub(super) struct Loader {
    /// Each with its deadline.
    running: Mutex<BTreeMap<LoadKey, (WeakShared<Load>, Instant)>>,
    /// The loaded rows that reads still hold.
    pool: MemoryPool,
}

/// Removes a load from [`Loader::running`] when it ends or is cancelled.
struct Registration {
    rows: Arc<RowState>,
    key: LoadKey,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.rows.loader.running.lock().remove(&self.key);
    }
}

struct ReservedRecord {
    record: Record,
    _reservation: Reservation,
}

impl AsRef<[u8]> for ReservedRecord {
    fn as_ref(&self) -> &[u8] {
        self.record.as_bytes()
    }
}

impl Loader {
    pub fn new(pool: MemoryPool) -> Self {
        Self { running: Mutex::default(), pool }
    }

    /// Charges `record` to the pool until its last copy is dropped. One row may exceed the limit.
    fn reserve_record(&self, record: Record) -> Result<Record, ReadError> {
        let length = record.as_bytes().len();
        if self.pool.get_used_bytes() >= self.pool.get_limit_bytes() {
            let reason = "pending reads of large rows have used up their share of memory_limit";
            return Err(TreeError::Unavailable(reason.into()).into());
        }
        let _reservation = self.pool.force_reserve(length);
        Ok(Record::from_encoded(Bytes::from_owner(ReservedRecord { record, _reservation })))
    }
}

impl RowState {
    /// Returns the record of each of `sources`, those of a [`View`](super::View) with `runs`.
    pub async fn load_sources(
        self: &Arc<Self>,
        sources: SmallVec<[Source; 1]>,
        runs: &Runs,
        deadline: Instant,
    ) -> Result<SmallVec<[Record; 1]>, ReadError> {
        let load = |source| async move {
            match source {
                Source::Ram(record) => Ok(record),
                Source::Tree(key) => self.load_row(runs, key, deadline, AccessKind::Read).await,
            }
        };
        let sources = match sources.into_inner() {
            Ok([source]) => return Ok(SmallVec::from_buf([load(source).await?])),
            Err(sources) => sources,
        };
        let has_many_keys = sources.len() > MAX_CONCURRENT_LOAD_COUNT;
        let loads = stream::iter(sources).map(|source| {
            let is_reserved = has_many_keys && matches!(source, Source::Tree(_));
            load(source)
                .map(move |row| if is_reserved { self.reserve_short_row(row?) } else { row })
        });
        loads.buffered(MAX_CONCURRENT_LOAD_COUNT).try_collect().await
    }

    /// Like [`Self::load_sources`], but returns `None` unless the SSD proves each record. It caches nothing.
    pub async fn load_cached_sources(
        &self,
        sources: SmallVec<[Source; 1]>,
        runs: &Runs,
    ) -> Option<SmallVec<[Record; 1]>> {
        let has_many_keys = sources.len() > MAX_CONCURRENT_LOAD_COUNT;
        let load = |source| async move {
            let key = match source {
                Source::Ram(record) => return Ok(record),
                Source::Tree(key) => key,
            };
            let record = runs.tree.load_cached(key.view()).await.ok_or(())?;
            record_probe("engine.replica_read_from_disk");
            match record.unwrap_or_else(|| Record::new_tombstone(key.view())) {
                record if is_short(&record) && !has_many_keys => Ok(record),
                record => self.loader.reserve_record(record).map_err(drop),
            }
        };
        stream::iter(sources).map(load).buffered(MAX_CONCURRENT_LOAD_COUNT).try_collect().await.ok()
    }

    /// Charges a result of [`Self::load_row`] to the read pool even if it is short.
    fn reserve_short_row(&self, record: Record) -> Result<Record, ReadError> {
        if is_short(&record) { self.loader.reserve_record(record) } else { Ok(record) }
    }

    /// Reads `key` from `runs`, and caches it. An absent key has a tombstone.
    pub fn load_row(
        self: &Arc<Self>,
        runs: &Runs,
        key: OwnedKey,
        deadline: Instant,
        kind: AccessKind,
    ) -> impl Future<Output = Result<Record, ReadError>> {
        self.resume_load(runs, key, deadline, kind, None)
    }

    /// Like [`Self::load_row`]. `started_read` is the first step of a lookup of `key` in `runs`.
    pub async fn resume_load(
        self: &Arc<Self>,
        runs: &Runs,
        key: OwnedKey,
        deadline: Instant,
        kind: AccessKind,
        mut started_read: Option<RowRead>,
    ) -> Result<Record, ReadError> {
        let is_unpinned = runs.tree.is_unpinned() && !is_bug_planted("owner_joins_replica_load");
        let key = Arc::new((key, runs.version, is_unpinned));
        loop {
            let (load, load_deadline) =
                self.join_load(runs, &key, deadline, kind, started_read.take());
            if load_deadline > deadline {
                let timeout = TreeError::Unavailable("the read exceeded read_timeout".into());
                return Box::pin(tokio::time::timeout_at(deadline, load))
                    .await
                    .map_err(|_| timeout)?;
            }
            let result = load.await;
            if result.is_ok() || !(load_deadline..deadline).contains(&Instant::now()) {
                return result;
            }
        }
    }

    fn join_load(
        self: &Arc<Self>,
        runs: &Runs,
        key: &LoadKey,
        deadline: Instant,
        kind: AccessKind,
        started_read: Option<RowRead>,
    ) -> (Shared<Load>, Instant) {
        let mut running = self.loader.running.lock();
        if let Some((load, load_deadline)) = running.get(key)
            && let Some(load) = load.upgrade()
        {
            record_probe("engine.row_load_shared");
            return (load, *load_deadline);
        }
        let (registration, runs) =
            (Registration { rows: self.clone(), key: key.clone() }, runs.clone());
        let load = async move {
            let Registration { rows, key } = &registration;
            let record =
                read_from_tree(&runs.tree, key.0.view(), deadline, kind, started_read).await?;
            rows.fill_row(&runs, record.view());
            if is_short(&record) { Ok(record) } else { rows.loader.reserve_record(record) }
        };
        let load = load.boxed().shared();
        running.insert(key.clone(), (load.downgrade().expect("the load has not run"), deadline));
        (load, deadline)
    }
}
