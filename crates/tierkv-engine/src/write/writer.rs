//! The write state of a namespace, and the operations that lock it.
//!
//! A request that finds the lock held for long is deferred, so that its thread can serve other
//! connections. Every later operation that changes the order of writes runs the deferred ones first.

use std::collections::BTreeMap;
use std::ops::RangeBounds;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tierkv_format::{Key, NamespaceId, OwnedKey, Position};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::admission::Admission;
use super::batch::{Batch, BatchEnd};
use super::evaluation::Conditions;
use super::horizon::HorizonState;
use super::inputs::{InputReader, Inputs, append_inputs, collect_inputs};
use super::loading::{REQUEST_OVERHEAD_BYTES, SlotQueue, WaitingRequest};
use super::overload::OverloadDetector;
use super::queue::{NextBatch, Queue};
use super::submit::WriteRequest;
use super::ticket::{Evaluation, Outcome, Progress, Stage};
use super::transaction::Transaction;
use super::watch::{Watch, WatchRegistry};
use crate::backup::JournalEntry;
use crate::clock::{NamespaceClock, QueuedExpiries};
use crate::engine::Engine;
use crate::error::{ReadError, TreeError, WriteError};
use crate::expiry::{ExpiryDependencies, ExpiryIndex, QueuedKey, QueuedView};
use crate::large_value_limit::RefusedValues;
use crate::ledger::Ledger;
use crate::published::PublishedState;
use crate::rows::RowState;

/// An ordinary request holds the lock for about a microsecond.
const MAX_LOCK_WAIT: Duration = Duration::from_micros(200);
const DEFERRED_POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The parts of a namespace that its writer shares with readers and commits.
#[derive(Clone)]
pub(crate) struct WriteContext {
    pub engine: Arc<Engine>,
    pub epoch: u64,
    pub rows: Arc<RowState>,
    pub clock: Arc<NamespaceClock>,
    pub expiry_index: Arc<ExpiryIndex>,
    pub ledger: Arc<Ledger>,
    pub progress: Arc<Progress>,
    pub published: Arc<PublishedState>,
    pub commit_wakeup: Arc<Notify>,
}

pub(super) struct WriteState {
    pub queue: Queue,
    pub is_accepting: bool,
    /// An ingest is committing, so every request waits in `slot_queues`.
    pub is_paused: bool,
    pub horizon: HorizonState,
    /// The requests that wait for a read, or for an earlier request of their slot.
    pub slot_queues: BTreeMap<u16, SlotQueue>,
    pub inputs: InputReader,
    pub next_load_id: u64,
    pub overload: OverloadDetector,
    pub refused_values: RefusedValues,
    pub watches: WatchRegistry,
    pub expiry_dependencies: ExpiryDependencies,
    pub queued_expiries: QueuedExpiries,
    /// The batch of the last FLUSHALL while that is unpublished.
    pub queued_clear_batch: Option<u64>,
    /// The last batch with a request whose ticket was dropped before its evaluation.
    pub abandoned_batch: u64,
}

impl WriteState {
    /// Returns false if every request must wait in `slot_queues`.
    #[inline]
    pub fn may_evaluate(&self) -> bool {
        !self.is_paused && !self.horizon.is_request_waiting()
    }
}

#[repr(align(64))]
pub(crate) struct Writer {
    pub(super) context: WriteContext,
    pub(super) state: Mutex<WriteState>,
    pub(super) batch_end: BatchEnd,
    /// Equals that of `state`, which a transaction cannot borrow while it joins a batch.
    pub(super) inputs: InputReader,
    deferred: Mutex<Vec<WaitingRequest>>,
    has_deferred: AtomicBool,
    /// Wakes the task that calls [`Self::plan_horizon`].
    pub horizon_wakeup: Notify,
}

impl Writer {
    pub fn new(context: WriteContext) -> Self {
        let (pool, config) = (&context.engine.queue_memory, &context.engine.config);
        let next_batch = context.progress.get_visible_batch() + 1;
        let state = WriteState {
            queue: Queue::new(pool.clone(), config.batch_bytes, next_batch),
            is_accepting: true,
            is_paused: false,
            horizon: HorizonState::default(),
            slot_queues: BTreeMap::new(),
            inputs: InputReader::new(context.rows.clone()),
            next_load_id: 0,
            overload: OverloadDetector::new(config.write_timeout.clone()),
            refused_values: RefusedValues::default(),
            watches: WatchRegistry::default(),
            expiry_dependencies: ExpiryDependencies::new(
                pool.clone(),
                context.expiry_index.clone(),
            ),
            queued_expiries: QueuedExpiries::default(),
            queued_clear_batch: None,
            abandoned_batch: 0,
        };
        let (batch_end, deferred, has_deferred, horizon_wakeup) = Default::default();
        let inputs = InputReader::new(context.rows.clone());
        Self {
            context,
            state: Mutex::new(state),
            batch_end,
            inputs,
            deferred,
            has_deferred,
            horizon_wakeup,
        }
    }

    #[inline]
    pub fn prefetch_open_batch(&self) {
        self.batch_end.prefetch_lines();
    }

    /// Locks the state, and runs the deferred requests.
    pub(super) fn lock_in_order(self: &Arc<Self>) -> MutexGuard<'_, WriteState> {
        let mut state = self.state.lock();
        self.run_deferred_requests(&mut state);
        state
    }

    /// Like [`Self::lock_in_order`], but gives up if a long transaction holds the lock.
    #[inline]
    fn try_lock_in_order(self: &Arc<Self>) -> Option<MutexGuard<'_, WriteState>> {
        let mut state = match self.has_deferred.load(SeqCst) {
            true => self.state.try_lock(),
            false => self.state.try_lock_for(MAX_LOCK_WAIT),
        }?;
        self.run_deferred_requests(&mut state);
        Some(state)
    }

    #[inline]
    fn run_deferred_requests(self: &Arc<Self>, state: &mut WriteState) {
        if !self.has_deferred.load(SeqCst) {
            return;
        }
        let mut deferred = self.deferred.lock();
        let requests = std::mem::take(&mut *deferred);
        self.has_deferred.store(false, SeqCst);
        drop(deferred);
        // A dropped sender means `NotOwner`.
        if state.is_accepting {
            for waiting in requests {
                self.add_waiting_request(state, waiting);
            }
        }
    }

    fn defer_request(self: &Arc<Self>, waiting: WaitingRequest) {
        let mut deferred = self.deferred.lock();
        deferred.push(waiting);
        if !self.has_deferred.swap(true, SeqCst) {
            let writer = self.clone();
            self.context.engine.env.spawn_detached(TaskClass::Control, async move {
                while writer.has_deferred.load(SeqCst) {
                    tokio::time::sleep(DEFERRED_POLL_INTERVAL).await;
                    if let Some(mut state) = writer.state.try_lock() {
                        writer.run_deferred_requests(&mut state);
                    }
                }
            });
        }
    }

    pub(super) fn submit(
        self: &Arc<Self>,
        mut request: WriteRequest,
        admission: Admission,
    ) -> Stage {
        let state = self.try_lock_in_order();
        let (pool, byte_count) =
            (&self.context.engine.queue_memory, request.size_bytes + REQUEST_OVERHEAD_BYTES);
        if state.is_none()
            && let Some(reservation) = admission.try_reserve(pool, byte_count)
        {
            let (waiting, stage) = WaitingRequest::new(request, admission, reservation);
            self.defer_request(waiting);
            return stage;
        }
        let state = &mut *state.unwrap_or_else(|| self.lock_in_order());
        if !state.is_accepting {
            return Stage::Evaluated(WriteError::NotOwner.into());
        } else if !state.may_evaluate() || state.slot_queues.contains_key(&request.slot) {
            return self.enqueue_request(state, request, admission);
        }
        let request_id = request.request_id.as_ref();
        match collect_inputs(request.get_keys(), |key| state.inputs.get_input(key, request_id)) {
            Ok(Some(inputs)) if self.add_field_entry_keys(&mut request, &inputs) == 0 => {
                match self.evaluate_request(state, &mut request, inputs, admission) {
                    Some(evaluation) => Stage::Evaluated(evaluation),
                    None => self.enqueue_request(state, request, admission),
                }
            }
            Ok(_) => self.enqueue_request(state, request, admission),
            Err(error) => Stage::Evaluated(WriteError::Read(error).into()),
        }
    }

    /// Returns `None`, and writes nothing, if the request would have to wait.
    #[inline]
    pub(super) fn try_evaluate<'a>(
        self: &Arc<Self>,
        slot: u16,
        admission: Admission,
        has_ticket: bool,
        read_keys: impl Iterator<Item = Key<'a>>,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Option<Evaluation> {
        let mut state = self.try_lock_in_order()?;
        if !state.is_accepting || !state.may_evaluate() || state.slot_queues.contains_key(&slot) {
            return None;
        }
        let inputs = &mut Inputs::new();
        append_inputs(inputs, read_keys, |key| state.inputs.get_input(key, None))
            .ok()?
            .then_some(())?;
        let conditions = Conditions { slot, request_id: None, watches: &[], admission, has_ticket };
        self.evaluate_commands(&mut state, conditions, inputs, evaluate).ok()
    }

    pub(super) fn watch(self: &Arc<Self>, key: Key<'_>) -> Watch {
        let mut state = self.lock_in_order();
        let is_changed = match state.inputs.is_queued(key) {
            true => Arc::new(AtomicBool::new(true)),
            false => state.watches.register(key.position),
        };
        // An expiry that must follow a queued request is not visible yet, so it follows the watch too.
        let get_start_ms = || {
            let now_ms = self.context.clock.get_time().now_ms;
            let dependency = state.expiry_dependencies.find_elapsed(key.position, now_ms);
            dependency.map_or(now_ms, |dependency| dependency.expiry_ms)
        };
        Watch {
            key: key.to_owned_key(),
            epoch: self.context.epoch,
            pin: Arc::new(self.context.expiry_index.pin_watch(key.position, get_start_ms)),
            is_changed,
            clear: state.watches.watch_clear(),
        }
    }

    pub(super) fn clear(self: &Arc<Self>) -> Evaluation {
        let mut state = self.lock_in_order();
        if state.is_accepting {
            let batch = state.queue.append_clear(self.context.clock.get_time().now_ms);
            state.inputs.get_index().update(|index| index.queue_clear(batch));
            state.watches.mark_cleared();
            state.refused_values = RefusedValues::default();
            self.context.ledger.record_queued_clear(batch);
            state.queued_clear_batch = Some(batch);
            // These requests arrived earlier, so they must not apply after the FLUSHALL.
            let reason = "a FLUSHALL ran while the request waited for its rows";
            state.refuse_waiting_requests(WriteError::Read(
                TreeError::Unavailable(reason.into()).into(),
            ));
            self.context.commit_wakeup.notify_one();
            Evaluation {
                result: Ok(Outcome::new(Vec::new(), None)),
                batch,
                may_apply: true,
                journal: self.journal_deletes(JournalEntry {
                    batch,
                    is_clearing: true,
                    ..JournalEntry::default()
                }),
            }
        } else {
            WriteError::NotOwner.into()
        }
    }

    /// Returns the state of `keys` for a read that follows one which may include `included_batch`.
    pub fn list_queued_versions(
        &self,
        keys: &[Key<'_>],
        included_batch: u64,
    ) -> Result<QueuedView, ReadError> {
        let (mut state, WriteContext { rows, clock, expiry_index, .. }) =
            (self.state.lock(), &self.context);
        let published_batch = rows.get_index().update(|index| index.get_published_batch());
        let has_dependency = |key: &Key<'_>| {
            state.expiry_dependencies.find_elapsed(key.position, u64::MAX).is_some()
                || state.expiry_dependencies.find_overdue_batch(key.position, u64::MAX).is_some()
        };
        // Such a read orders the queued writes of one key before the next expiry of each other key.
        let may_join_keys =
            keys.len() > 1 && (included_batch > published_batch || keys.iter().any(has_dependency));
        let list_versions = |key: &Key<'_>| {
            let versions = state.queue.list_versions(rows.get_index(), *key);
            let (queued, batch) = (
                QueuedKey { versions, dependency: None, overdue_batch: None },
                state.queue.get_last_batch(),
            );
            // Other reads must look for the dependency that may be added below.
            if may_join_keys || queued.has_expiring_version(batch) {
                let time_ms = clock.get_observed_time_ms();
                expiry_index.record_input(key.position, time_ms, batch, published_batch);
            }
            queued
        };
        let mut queued_keys = Vec::from_iter(keys.iter().map(list_versions));
        let (time, mut last_batch) =
            (clock.get_time(), included_batch.min(state.queue.get_last_batch()));
        for (queued, key) in queued_keys.iter_mut().zip(keys) {
            queued.dependency = state.expiry_dependencies.find_elapsed(key.position, time.now_ms);
            if let Some(dependency) = &mut queued.dependency {
                dependency.has_other_keys |= state.queued_clear_batch.is_some();
            }
            queued.overdue_batch =
                state.expiry_dependencies.find_overdue_batch(key.position, time.latest_ms);
            let batch =
                queued.dependency.map(|dependency| dependency.batch).max(queued.overdue_batch);
            last_batch = last_batch.max(batch.unwrap_or(0));
        }
        // The read may use those versions at this time, so it is a queued request itself.
        for (queued, key) in queued_keys.iter().zip(keys) {
            let may_join_writes = may_join_keys
                && last_batch > published_batch
                && (queued.versions.first().is_some_and(|version| version.batch <= last_batch)
                    || state.expiry_dependencies.is_grouped(key.position));
            if may_join_writes || queued.has_expiring_version(last_batch) {
                state.expiry_dependencies.add_dependency(key.position, last_batch, time.now_ms);
            }
        }
        if may_join_keys && last_batch > published_batch {
            let slot = keys[0].get_slot();
            state.expiry_dependencies.add_multi_key_read(slot, last_batch, time.now_ms);
        }
        state.expiry_dependencies.update_index();
        let last_batch = (last_batch > published_batch).then_some(last_batch);
        let view = rows.create_view(keys, |_| Ok(None))?;
        Ok(QueuedView { keys: queued_keys, view, time, last_batch })
    }

    /// Returns the last published batch, and the keys at `positions` with writes that are overdue at `now_ms`.
    pub fn list_overdue_keys(
        &self,
        positions: impl RangeBounds<Position>,
        now_ms: u64,
    ) -> (u64, Vec<OwnedKey>) {
        let state = self.state.lock();
        let keys = state.queue.list_keys(|position| {
            positions.contains(&position)
                && state.expiry_dependencies.find_overdue_batch(position, now_ms).is_some()
        });
        (state.inputs.get_index().update(|index| index.get_published_batch()), keys)
    }

    pub fn get_oldest_evaluation_ms(&self) -> Option<u64> {
        self.state.lock().queue.get_oldest_evaluation_ms()
    }

    /// Returns whether an unpublished batch has a relative TTL that was counted from an outdated time.
    pub fn has_outdated_expiry(&self) -> bool {
        let time_source = &self.context.engine.time_source;
        self.get_expiry_offset_ms()
            .is_some_and(|offset_ms| time_source.is_offset_outdated(offset_ms))
    }

    /// Returns the lowest clock offset that an unpublished relative TTL expects.
    pub fn get_expiry_offset_ms(&self) -> Option<i64> {
        let visible_batch = self.context.progress.get_visible_batch();
        self.state.lock().queued_expiries.get_lowest_offset_ms(visible_batch)
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.state.lock().queue.get_unsent_bytes()
    }

    pub fn get_last_batch(&self) -> u64 {
        self.state.lock().queue.get_last_batch()
    }

    pub fn get_next_batch(&self) -> Option<NextBatch> {
        self.state.lock().queue.get_next_batch()
    }

    /// Seals the next batch and marks it as sent. Returns `None` once the namespace is fenced.
    pub fn take_batch(&self) -> Option<Arc<Batch>> {
        self.state.lock().queue.take_batch()
    }

    /// Makes the oldest sent batch visible, and releases its replies (W4).
    pub fn publish_batch(&self, namespace: NamespaceId, number: u64) {
        let mut state = self.state.lock();
        // Fencing empties the queue.
        let Some(batch) = state.queue.remove_visible_batch() else { return };
        assert_eq!(batch.number, number, "batches must be published in order");
        let (imported_positions, positions) = batch.partition_positions();
        self.context.engine.recent_batches.add_batch(
            namespace,
            number,
            self.find_timeout_time(&state, &batch),
            positions,
            imported_positions,
            batch.list_expiry_times(),
        );
        let (positions, log_bytes) = (batch.list_positions(), batch.get_replay_bytes());
        let large_writes = batch.list_large_writes(self.context.engine.config.large_value_bytes);
        self.context.rows.publish_batch(number, positions, log_bytes, large_writes);
        state.expiry_dependencies.remove_batches(number);
        state.horizon.remove_batches(number);
        state.queued_clear_batch.take_if(|batch| *batch <= number);
        drop(state);
        self.context.progress.set_visible(number);
    }

    /// Returns the earliest time at which a write of `batch` can have got `INDETERMINATE`, unless that is in the future.
    fn find_timeout_time(&self, state: &WriteState, batch: &Batch) -> Option<Instant> {
        let earliest_time = self.context.engine.recent_batches.start_time;
        if batch.number <= state.abandoned_batch {
            return Some(earliest_time);
        }
        // A write that starts late has only this share of `write_timeout` for its commit.
        let timeout = self.context.engine.config.write_timeout.as_ref()?.get() / 3;
        let age_ms = self.context.clock.get_time().now_ms.saturating_sub(batch.start_ms);
        let excess = Duration::from_millis(age_ms).checked_sub(timeout)?;
        Some(Instant::now().checked_sub(excess).unwrap_or(earliest_time))
    }

    pub fn record_commit(&self, now_ms: u64) {
        let state = &mut *self.state.lock();
        state.overload.record_commit(state.queue.get_oldest_evaluation_ms(), now_ms);
        if let Some(timeout) = self.find_exceeded_timeout(state, now_ms) {
            self.context.engine.drain.record_late_commit(timeout, Instant::now());
        }
    }

    pub fn has_timed_out_write(&self) -> bool {
        let now_ms = self.context.clock.get_time().now_ms;
        self.find_exceeded_timeout(&self.state.lock(), now_ms).is_some()
    }

    /// Returns `write_timeout` if the oldest queued write has waited for longer.
    #[inline]
    fn find_exceeded_timeout(&self, state: &WriteState, now_ms: u64) -> Option<Duration> {
        let age_ms = now_ms.saturating_sub(state.queue.get_oldest_evaluation_ms()?);
        let timeout = self.context.engine.config.write_timeout.as_ref()?.get();
        (age_ms > timeout.as_millis() as u64).then_some(timeout)
    }

    /// Returns whether a new write would time out behind a backlog, although the store takes commits.
    #[inline]
    pub(super) fn is_overloaded(&self, state: &WriteState, now_ms: u64) -> bool {
        state.overload.is_overloaded(now_ms)
            || (self.find_exceeded_timeout(state, now_ms).is_some()
                && self.context.engine.get_drain_progress_time().is_some())
    }

    /// Starts a flush, and returns its last batch. That is sent, but may be unpublished.
    pub fn begin_flush(&self) -> u64 {
        self.state.lock().queue.choose_flush_cut(|min_cut| self.context.rows.begin_flush(min_cut))
    }

    /// Evaluates no request until [`Self::resume_evaluation`].
    pub fn pause_evaluation(&self) {
        self.state.lock().is_paused = !is_bug_planted("writes_run_during_ingest_commit");
    }

    /// Fails every watch, and evaluates the waiting requests against the current runs.
    pub fn resume_evaluation(self: &Arc<Self>) {
        let mut state = self.lock_in_order();
        (state.is_paused, state.refused_values) = (false, RefusedValues::default());
        if !is_bug_planted("ingest_keeps_watches") {
            state.watches.mark_all_changed();
        }
        match is_bug_planted("ingest_keeps_loaded_rows") {
            true => self.finish_all_loads(&mut state),
            false => self.restart_all_loads(&mut state),
        }
    }

    pub fn is_accepting(&self) -> bool {
        self.state.lock().is_accepting
    }

    pub fn stop_accepting(self: &Arc<Self>) {
        self.lock_in_order().is_accepting = false;
    }

    pub fn has_loading_requests(&self) -> bool {
        !self.state.lock().slot_queues.is_empty()
    }

    /// Refuses further requests, and discards all rows and unpublished requests (W7). Returns their
    /// batches, for the caller to free.
    pub fn discard_requests(&self) -> impl Send + use<> {
        let mut state = self.state.lock();
        self.context.rows.close();
        self.context.progress.set_fenced(state.queue.get_first_unsent_batch());
        state.is_accepting = false;
        state.refuse_waiting_requests(WriteError::NotOwner);
        state.expiry_dependencies.remove_batches(u64::MAX);
        state.queue.discard_batches()
    }
}
