//! The deletes that wait for their upload to the backup's journal (Z4). It performs no I/O.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tierkv_format::backup::{JournalMigrations, JournalRecord, JournalSection};
use tierkv_format::history::Branch;
use tierkv_format::key::is_request;
use tierkv_format::ledger::LedgerEntry;
use tierkv_format::{DroppedPrefix, NamespaceId, OwnedKey, Position, Record};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{MemoryPool, Reservation, yield_if_due};
use tokio::sync::watch;

use super::transaction_rows::TransactionRows;
use crate::error::WriteError;
use crate::write::{Progress, WriteContext};

/// Beyond this, the records of published batches are dropped, and their deletes are not acknowledged.
const MAX_PUBLISHED_BYTES: usize = 64 << 20;
/// The journal takes at most the write queue's memory divided by this, so that other writes continue.
const POOL_SHARE_DIVISOR: usize = 4;
/// Beyond this, a promotion can keep a further transaction in part (Z13). A delete may have to upload all of it.
const MAX_TRANSACTION_BYTES: usize = 32 << 20;
/// A section shows another history than the copy's for this many activations with writes.
const MAX_BRANCH_COUNT: usize = 16;
/// A record's entry in the map, and its key's allocation.
const RECORD_OVERHEAD_BYTES: usize = 160;

/// One deleting transaction, FLUSHALL, drop, or start or end of a migration.
#[derive(Default)]
pub(crate) struct JournalEntry {
    pub batch: u64,
    pub is_clearing: bool,
    pub records: Vec<Record>,
    pub dropped_prefixes: Option<Vec<DroppedPrefix>>,
    pub migrations: Option<JournalMigrations>,
}

/// The entries of consecutive batches. It keeps only the last record of each key.
#[derive(Default)]
pub(super) struct Changes {
    last_batch: u64,
    clock_ms: u64,
    clearing_batch: Option<u64>,
    records: BTreeMap<OwnedKey, (u64, Record)>,
    dropped_prefixes: Option<Vec<DroppedPrefix>>,
    migrations: Option<JournalMigrations>,
    branches: Vec<Branch>,
    byte_count: usize,
}

pub(super) fn get_memory_bytes(record: &Record) -> usize {
    record.get_length() + RECORD_OVERHEAD_BYTES
}

impl Changes {
    fn add_record(&mut self, key: OwnedKey, batch: u64, record: Record) {
        self.byte_count += get_memory_bytes(&record);
        let replaced = self.records.insert(key, (batch, record));
        self.byte_count -= replaced.map_or(0, |(_, record)| get_memory_bytes(&record));
    }

    fn append(&mut self, later: Self) {
        (self.last_batch, self.clock_ms) = (later.last_batch, later.clock_ms);
        self.clearing_batch = later.clearing_batch.or(self.clearing_batch);
        self.dropped_prefixes = later.dropped_prefixes.or(self.dropped_prefixes.take());
        self.migrations = later.migrations.or(self.migrations.take());
        for (key, (batch, record)) in later.records {
            self.add_record(key, batch, record);
        }
    }

    pub fn get_last_batch(&self) -> u64 {
        self.last_batch
    }

    pub async fn into_section(self, (namespace, epoch): QueueId) -> JournalSection {
        let Self { clock_ms, clearing_batch, .. } = self;
        let mut records = Vec::with_capacity(self.records.len());
        for (batch, record) in self.records.into_values() {
            let mut bytes = Vec::new();
            record.view().append_encoded_in_steps(&mut bytes, yield_if_due).await;
            yield_if_due(bytes.len()).await;
            records.push(JournalRecord { batch, bytes: bytes.into() });
        }
        let (namespace, dropped_prefixes) =
            (namespace.into(), self.dropped_prefixes.unwrap_or_default());
        JournalSection {
            namespace,
            epoch,
            clock_ms,
            clearing_batch,
            records,
            dropped_prefixes,
            migrations: self.migrations,
            branches: self.branches,
            ..JournalSection::default()
        }
    }
}

#[derive(Clone, Copy, Default)]
struct Outcome {
    stored_batch: u64,
    /// No earlier waiter may succeed, because its entry may have been dropped.
    failed_batch: u64,
}

/// The wait of a reply for the journal. The default has failed.
#[derive(Default)]
pub(crate) enum JournalWait {
    #[default]
    Failed,
    Stored,
    Pending(Box<PendingWait>),
}

pub(crate) struct PendingWait {
    batch: u64,
    receiver: watch::Receiver<Outcome>,
}

impl JournalWait {
    pub fn get_result(&self) -> Option<Result<(), WriteError>> {
        let is_stored = match self {
            Self::Failed => false,
            Self::Stored => true,
            Self::Pending(wait) => {
                let is_closed = wait.receiver.has_changed().is_err();
                let Outcome { stored_batch, failed_batch } = *wait.receiver.borrow();
                if wait.batch > stored_batch.max(failed_batch) && !is_closed {
                    return None;
                }
                failed_batch < wait.batch && wait.batch <= stored_batch
            }
        };
        Some(if is_stored { Ok(()) } else { Err(WriteError::NotJournaled) })
    }

    /// The future is safe to cancel.
    pub async fn wait_for_result(&mut self) {
        if let Self::Pending(wait) = self {
            let batch = wait.batch;
            let has_ended =
                |outcome: &Outcome| batch <= outcome.stored_batch.max(outcome.failed_batch);
            let _ = wait.receiver.wait_for(has_ended).await;
        }
    }
}

/// A namespace and its epoch.
pub(super) type QueueId = (NamespaceId, u64);

struct Queue {
    progress: Arc<Progress>,
    /// One for each batch. The write queue bounds them.
    unpublished: VecDeque<Changes>,
    published: Option<Changes>,
    /// The current upload has a section of this queue.
    is_uploading: bool,
    last_batch: u64,
    /// The journal may lack the deletes through this batch, which ran at or before `gap_ms`.
    gap_batch: u64,
    gap_ms: u64,
    /// The last batch that has an entry for each row, until that entry is stored or dropped.
    unstored_rows: BTreeMap<Position, u64>,
    transaction_rows: TransactionRows,
    /// Empty until the namespace has a ledger, and then constant in the epoch.
    branches: Vec<Branch>,
    outcome: watch::Sender<Outcome>,
}

impl Queue {
    fn fail_waiters(&self) {
        self.outcome.send_modify(|outcome| outcome.failed_batch = self.last_batch);
    }

    fn is_fenced(&self) -> bool {
        self.progress.get_batch_result(u64::MAX).is_some()
    }

    /// Moves the batches that are published by now. `total_bytes` counts those of all queues.
    fn advance(&mut self, total_bytes: &mut usize, max_bytes: usize) {
        while let Some(result) = (self.unpublished.front())
            .and_then(|changes| self.progress.get_batch_result(changes.last_batch))
            && let Some(changes) = self.unpublished.pop_front()
        {
            if result.is_ok() && *total_bytes < max_bytes {
                let published = self.published.get_or_insert_default();
                *total_bytes -= published.byte_count;
                published.append(changes);
                *total_bytes += published.byte_count;
            } else if result.is_ok() {
                record_probe("engine.journal_overflow");
                (self.gap_batch, self.gap_ms) = (changes.last_batch, changes.clock_ms);
                for OwnedKey { position, .. } in changes.records.keys() {
                    if self.unstored_rows.get(position) == Some(&changes.last_batch) {
                        self.unstored_rows.remove(position);
                    }
                }
                self.fail_waiters();
            }
        }
    }

    fn wait_for_last_batch(&self) -> JournalWait {
        let (batch, receiver) = (self.last_batch, self.outcome.subscribe());
        JournalWait::Pending(Box::new(PendingWait { batch, receiver }))
    }
}

pub(super) struct JournalQueues {
    queues: BTreeMap<QueueId, Queue>,
    published_bytes: usize,
    /// The `published_bytes` that the current upload has taken.
    upload_bytes: usize,
    /// The size of the `transaction_rows` of all queues.
    transaction_bytes: usize,
    /// The write queue's memory, and the part of it that these three use.
    pool: MemoryPool,
    reservation: Reservation,
    /// The last upload failed, so no reply waits for the next.
    is_failing: bool,
}

impl JournalQueues {
    pub fn new(pool: MemoryPool) -> Self {
        Self {
            queues: BTreeMap::new(),
            published_bytes: 0,
            upload_bytes: 0,
            transaction_bytes: 0,
            reservation: pool.force_reserve(0),
            pool,
            is_failing: false,
        }
    }

    fn get_max_reserved_bytes(&self) -> usize {
        self.pool.get_limit_bytes() / POOL_SHARE_DIVISOR
    }

    /// While uploads succeed, the records leave soon, and dropping any would fail their deletes.
    fn get_max_published_bytes(&self) -> usize {
        match self.is_failing && !is_bug_planted("journal_ignores_memory_limit") {
            true => MAX_PUBLISHED_BYTES.min(self.get_max_reserved_bytes() / 2),
            false => MAX_PUBLISHED_BYTES,
        }
    }

    fn update_reservation(&mut self) {
        let required =
            self.get_max_reserved_bytes().min(self.get_queued_bytes() + self.upload_bytes);
        let reserved = self.reservation.get_byte_count();
        self.reservation.force_grow(required.saturating_sub(reserved));
        self.reservation.shrink(reserved.saturating_sub(required));
    }

    pub fn get_queued_bytes(&self) -> usize {
        self.published_bytes + self.transaction_bytes
    }

    pub fn is_failing(&self) -> bool {
        self.is_failing
    }

    /// `last_batch` is that of the write queue, whose lock the caller holds.
    pub fn open_queue(&mut self, context: &WriteContext, last_batch: u64) -> QueueId {
        let manifest = context.published.get_manifest();
        let id = (manifest.namespace as NamespaceId, context.epoch);
        let queue = self.queues.entry(id).or_insert_with(|| Queue {
            progress: context.progress.clone(),
            unpublished: VecDeque::new(),
            published: None,
            is_uploading: false,
            last_batch: 0,
            gap_batch: last_batch,
            gap_ms: context.clock.get_observed_time_ms(),
            unstored_rows: BTreeMap::new(),
            transaction_rows: TransactionRows::default(),
            branches: Vec::new(),
            outcome: watch::Sender::default(),
        });
        if let Some(ledger) = manifest.ledger.as_ref().filter(|_| queue.branches.is_empty()) {
            queue.branches =
                ledger.branches.rchunks(MAX_BRANCH_COUNT).next().unwrap_or_default().into();
        }
        id
    }

    pub fn add_entry(&mut self, id: QueueId, entry: JournalEntry, clock_ms: u64) -> JournalWait {
        // The upload of a visible batch may have begun without this entry.
        let is_open = |queue: &&mut Queue| entry.batch > queue.progress.get_visible_batch();
        let max_bytes = self.get_max_published_bytes();
        let Some(queue) = self.queues.get_mut(&id).filter(is_open) else {
            return JournalWait::Failed;
        };
        queue.advance(&mut self.published_bytes, max_bytes);
        if queue.unpublished.back().is_none_or(|changes| changes.last_batch < entry.batch) {
            queue.unpublished.push_back(Changes { last_batch: entry.batch, ..Changes::default() });
        }
        let changes = queue.unpublished.back_mut().expect("the batch was added");
        changes.clock_ms = clock_ms;
        changes.dropped_prefixes = entry.dropped_prefixes.or(changes.dropped_prefixes.take());
        changes.migrations = entry.migrations.or(changes.migrations.take());
        changes.clearing_batch =
            changes.clearing_batch.or(entry.is_clearing.then_some(entry.batch));
        self.transaction_bytes -= queue.transaction_rows.get_byte_count();
        for (key, (batch, record)) in queue.transaction_rows.take_required_rows(&entry.records) {
            if batch == entry.batch && !is_bug_planted("journal_has_two_rows_of_one_batch") {
                queue.unstored_rows.insert(key.position, batch);
            }
            changes.add_record(key, batch, record);
        }
        self.transaction_bytes += queue.transaction_rows.get_byte_count();
        for record in entry.records {
            if !is_request(record.get_position()) {
                queue.unstored_rows.insert(record.get_position(), entry.batch);
            }
            let numbered = LedgerEntry::assign_batch(record.view(), entry.batch);
            let record =
                numbered.filter(|_| !is_bug_planted("journal_omits_entry_batch")).unwrap_or(record);
            changes.add_record(record.get_key().to_owned_key(), entry.batch, record);
        }
        queue.last_batch = entry.batch;
        let wait = match self.is_failing {
            _ if is_bug_planted("delete_ignores_journal") => JournalWait::Stored,
            true => JournalWait::Failed,
            false => queue.wait_for_last_batch(),
        };
        self.update_reservation();
        wait
    }

    /// Keeps the results of a transaction without a delete, until a copy has them or a delete needs them (Z13).
    pub fn add_transaction(&mut self, id: QueueId, entry: JournalEntry, clock_ms: u64) {
        let max_bytes = MAX_TRANSACTION_BYTES.min(self.get_max_reserved_bytes() / 4);
        let byte_count: usize = entry.records.iter().map(get_memory_bytes).sum();
        let Some(queue) = self.queues.get_mut(&id) else { return };
        let is_in_batch =
            |record: &Record| queue.unstored_rows.get(&record.get_position()) == Some(&entry.batch);
        if entry.records.iter().any(is_in_batch) {
            // A promotion could not order two versions of a row that have one batch.
            self.add_entry(id, entry, clock_ms);
        } else if self.transaction_bytes + byte_count <= max_bytes {
            self.transaction_bytes -= queue.transaction_rows.get_byte_count();
            queue.transaction_rows.add_rows(entry.batch, entry.records);
            self.transaction_bytes += queue.transaction_rows.get_byte_count();
            self.update_reservation();
        }
    }

    pub fn remove_copied_transactions(&mut self, namespace: NamespaceId, copied_batch: u64) {
        for (_, queue) in self.queues.range_mut((namespace, 0)..=(namespace, u64::MAX)) {
            queue.transaction_rows.remove_copied_rows(copied_batch);
        }
        self.count_transaction_bytes();
        self.update_reservation();
    }

    fn count_transaction_bytes(&mut self) {
        let rows = self.queues.values().map(|queue| &queue.transaction_rows);
        self.transaction_bytes = rows.map(TransactionRows::get_byte_count).sum();
    }

    /// Waits for every entry that the queue has not dropped.
    pub fn wait_for_entries(&self, id: QueueId) -> JournalWait {
        let Some(queue) = self.queues.get(&id) else { return JournalWait::Failed };
        let stored_batch = queue.outcome.borrow().stored_batch;
        match self.is_failing {
            true => JournalWait::Failed,
            false if stored_batch >= queue.last_batch => JournalWait::Stored,
            false if queue.gap_batch >= queue.last_batch && queue.published.is_none() => {
                JournalWait::Stored
            }
            false => queue.wait_for_last_batch(),
        }
    }

    /// Returns whether a delete at `time_ms` may be missing from both the journal and a copy through `copied_batch`.
    pub fn may_lack_delete(&self, id: QueueId, time_ms: u64, copied_batch: u64) -> bool {
        (self.queues.get(&id))
            .is_none_or(|queue| time_ms <= queue.gap_ms && copied_batch < queue.gap_batch)
    }

    /// Returns whether an entry that the journal has not stored yet has a row at one of `positions`.
    pub fn has_unstored_row(
        &self,
        id: QueueId,
        mut positions: impl Iterator<Item = Position>,
    ) -> bool {
        (self.queues.get(&id))
            .is_none_or(|queue| positions.any(|each| queue.unstored_rows.contains_key(&each)))
    }

    /// Returns the last batch whose deletes the journal may lack for good.
    pub fn get_gap_batch(&self, id: QueueId) -> u64 {
        self.queues.get(&id).map_or(u64::MAX, |queue| queue.gap_batch)
    }

    pub fn has_queue(&self, id: QueueId) -> bool {
        self.queues.contains_key(&id)
    }

    /// Returns whether rows of a fenced epoch of `namespace` may still be uploaded.
    pub fn has_former_rows(&self, namespace: NamespaceId) -> bool {
        self.queues.range((namespace, 0)..=(namespace, u64::MAX)).any(|(_, queue)| {
            queue.is_fenced()
                && (queue.is_uploading
                    || queue.published.is_some()
                    || !queue.unpublished.is_empty())
        })
    }

    /// Returns the first unpublished batch of each queue.
    pub fn list_awaited_batches(&self) -> Vec<(Arc<Progress>, u64)> {
        let find_batch =
            |queue: &Queue| Some((queue.progress.clone(), queue.unpublished.front()?.last_batch));
        self.queues.values().filter_map(find_batch).collect()
    }

    /// Returns the content of the next upload. The previous one must have ended.
    pub fn take_published(&mut self) -> Vec<(QueueId, Changes)> {
        let (mut taken, max_bytes) = (Vec::new(), self.get_max_published_bytes());
        self.queues.retain(|id, queue| {
            let is_fenced = queue.is_fenced();
            queue.advance(&mut self.published_bytes, max_bytes);
            let changes = queue.published.take();
            queue.is_uploading = changes.is_some();
            taken.extend(
                changes
                    .map(|changes| (*id, Changes { branches: queue.branches.clone(), ..changes })),
            );
            !is_fenced || queue.is_uploading
        });
        self.upload_bytes = std::mem::take(&mut self.published_bytes);
        self.count_transaction_bytes();
        self.update_reservation();
        taken
    }

    pub fn record_upload(&mut self, batches: &[(QueueId, u64)]) {
        (self.is_failing, self.upload_bytes) = (false, 0);
        self.update_reservation();
        for (id, batch) in batches {
            if let Some(queue) = self.queues.get_mut(id) {
                queue.unstored_rows.retain(|_, row_batch| *row_batch > *batch);
                queue.outcome.send_modify(|outcome| outcome.stored_batch = *batch);
            }
        }
    }

    /// The current upload continues, but no reply waits for it.
    pub fn record_delay(&mut self) {
        self.is_failing = true;
        self.queues.values().for_each(Queue::fail_waiters);
    }

    /// A former owner keeps no rows for a later upload, because they would delay its namespace's erasure.
    pub fn record_failure(&mut self) {
        self.is_failing = true;
        let max_bytes = self.get_max_published_bytes();
        self.queues.retain(|_, queue| {
            queue.advance(&mut self.published_bytes, max_bytes);
            queue.fail_waiters();
            let is_fenced = queue.is_fenced();
            let dropped = queue.published.take_if(|_| is_fenced);
            self.published_bytes -= dropped.map_or(0, |changes| changes.byte_count);
            !is_fenced
        });
        self.count_transaction_bytes();
        self.update_reservation();
    }
}
