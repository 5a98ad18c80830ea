//! Write requests that wait for records from the SSD or the store.
//!
//! All reads start at once, and the requests of a slot are then evaluated in submission order.
//! Invariant: every write to a slot with a queue also updates the queue's records, so a loaded
//! record is the key's newest one however long its request waits.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tierkv_cache::AccessKind;
use tierkv_format::key::is_request;
use tierkv_format::{Key, OwnedKey, Record};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_runtime::{Reservation, Task, TaskClass};
use tokio::sync::{Semaphore, oneshot, watch};
use tokio::time::Instant;

use super::admission::Admission;
use super::batch::get_memory_bytes;
use super::inputs::{Input, InputReader, collect_inputs, is_repeat};
use super::submit::WriteRequest;
use super::ticket::{Evaluation, Stage};
use super::writer::{WriteState, Writer};
use crate::error::{ReadError, TreeError, WriteError};

/// The memory of a waiting request and of its read, beyond `size_bytes`.
pub(super) const REQUEST_OVERHEAD_BYTES: usize = 2048;
/// A longer row is loaded only if the queue has room for the copies that its write makes.
const LARGE_ROW_BYTES: usize = 256 << 10;
/// One request loads this many records at a time.
const MAX_CONCURRENT_LOAD_COUNT: usize = 512;
/// How long those loads together may exceed `read_timeout`.
const MAX_LOAD_DELAY: Duration = Duration::from_secs(10);
const UNLOADED_ROWS_ERROR: &str =
    "the keys of the imported rows could not be loaded together; split it";

enum LoadState {
    Loading { load_id: u64, _task: Task<()> },
    Finished(Result<Record, WriteError>),
}

struct LoadedKey {
    state: LoadState,
    /// The number of uses by waiting requests.
    use_count: usize,
    /// The error of a load that a later request has started again, and how many of the oldest uses
    /// precede that request. Those do not wait a second time.
    earlier_failure: Option<(WriteError, usize)>,
    reservation: Reservation,
}

pub(super) struct WaitingRequest {
    request: WriteRequest,
    admission: Admission,
    sender: oneshot::Sender<Evaluation>,
    reservation: Reservation,
    /// The loads of this many of the request's first keys are known to have ended.
    loaded_key_count: usize,
    /// The request was submitted as [`Admission::Continued`], like the `EXPIRE` behind an `HSET`.
    is_continuation: bool,
    /// Its receivers wait until the request is dropped.
    end_sender: Option<watch::Sender<()>>,
}

impl WaitingRequest {
    pub fn new(
        request: WriteRequest,
        admission: Admission,
        reservation: Reservation,
    ) -> (Self, Stage) {
        let (sender, receiver) = oneshot::channel();
        let waiting = Self {
            request,
            // The decision is final, because the caller bases the admission of later requests on it.
            admission: match admission {
                Admission::Refused => Admission::Refused,
                Admission::Admitted | Admission::Continued => Admission::Continued,
            },
            sender,
            reservation,
            loaded_key_count: 0,
            is_continuation: admission == Admission::Continued,
            end_sender: None,
        };
        (waiting, Stage::Loading(receiver))
    }

    /// Returns whether no client can learn the result, and no applied write depends on the request.
    fn is_abandoned(&self) -> bool {
        self.sender.is_closed()
            && (!self.is_continuation || is_bug_planted("step_discards_continuation"))
            && !is_bug_planted("step_runs_abandoned_request")
    }
}

#[derive(Default)]
pub(super) struct SlotQueue {
    requests: VecDeque<WaitingRequest>,
    keys: BTreeMap<OwnedKey, LoadedKey>,
}

impl SlotQueue {
    /// Call it after a write to `key`.
    pub fn update_record(&mut self, key: &OwnedKey, inputs: &InputReader) {
        if let Some(loaded) = self.keys.get_mut(key) {
            let input = inputs.find_input(key.view()).expect("a queued write is in the row index");
            loaded.state = LoadState::Finished(Ok(input.record));
        }
    }

    /// Returns an input of the first request.
    fn get_input(&self, key: Key<'_>) -> Result<Option<Input>, WriteError> {
        let loaded = &self.keys[&key.to_owned_key()];
        match &loaded.state {
            LoadState::Loading { .. } => match &loaded.earlier_failure {
                Some((error, 1..)) => Err(error.clone()),
                _ => Ok(None),
            },
            LoadState::Finished(result) => Ok(Some(Input::from_visible_record(result.clone()?))),
        }
    }

    /// Returns whether the first request needs no further load. It examines each key once.
    fn is_first_request_loaded(&mut self) -> bool {
        while let index = self.requests[0].loaded_key_count
            && let Some(key) = self.requests[0].request.get_key(index)
        {
            match self.get_input(key) {
                Ok(None) => return false,
                Ok(Some(input)) if index > 0 || !is_repeat(&input) => {}
                _ => break,
            }
            self.requests[0].loaded_key_count += 1;
        }
        true
    }

    /// Returns the memory of the rows that the first request has loaded, if it also reads `key`.
    fn count_request_bytes(&self, key: &OwnedKey) -> usize {
        let first_keys = self.requests.front().map(|waiting| &waiting.request.read_keys);
        let keys =
            BTreeSet::from_iter(first_keys.filter(|keys| keys.contains(key)).into_iter().flatten());
        keys.into_iter().map(|key| self.keys[key].reservation.get_byte_count()).sum()
    }

    fn release_keys(&mut self, request: &WriteRequest) {
        for key in request.get_keys() {
            if let std::collections::btree_map::Entry::Occupied(mut loaded) =
                self.keys.entry(key.to_owned_key())
            {
                loaded.get_mut().use_count -= 1;
                if let Some((_, use_count)) = &mut loaded.get_mut().earlier_failure {
                    *use_count = use_count.saturating_sub(1);
                }
                if loaded.get().use_count == 0 {
                    loaded.remove();
                }
            }
        }
    }
}

impl WriteState {
    /// Fails every waiting request with `error`, and cancels its loads.
    pub fn refuse_waiting_requests(&mut self, error: WriteError) {
        let queues = std::mem::take(&mut self.slot_queues).into_values();
        for waiting in queues.flat_map(|queue| queue.requests) {
            let _ = waiting.sender.send(error.clone().into());
        }
    }
}

impl Writer {
    pub(super) fn enqueue_request(
        self: &Arc<Self>,
        state: &mut WriteState,
        request: WriteRequest,
        mut admission: Admission,
    ) -> Stage {
        record_probe("engine.write_waits_for_read");
        let slot = request.slot;
        let pool = &self.context.engine.queue_memory;
        let byte_count = request.size_bytes + REQUEST_OVERHEAD_BYTES;
        // A repeat of a queued request is never refused: the first attempt may still apply.
        let is_queued_repeat =
            request.request_id.as_ref().map(|request_id| request_id.get_key()).is_some_and(|key| {
                state.inputs.is_queued(key)
                    || state
                        .slot_queues
                        .get(&slot)
                        .is_some_and(|queue| queue.keys.contains_key(&key.to_owned_key()))
            });
        if admission == Admission::Admitted
            && self.is_overloaded(state, self.context.clock.get_time().now_ms)
        {
            record_probe("engine.write_refused_for_overload");
            admission = Admission::Refused;
        }
        // A refused request with an ID still loads its record, which may show that it already ran.
        let Some(reservation) = (admission.try_reserve(pool, byte_count))
            .or_else(|| request.request_id.as_ref().and_then(|_| pool.try_reserve(byte_count)))
            .or_else(|| is_queued_repeat.then(|| pool.force_reserve(byte_count)))
        else {
            return Stage::Evaluated(WriteError::QueueFull.into());
        };
        let (waiting, stage) = WaitingRequest::new(request, admission, reservation);
        self.add_waiting_request(state, waiting);
        stage
    }

    /// Discards the abandoned requests that wait now, and returns once the others are evaluated (W12).
    /// It does not wait for later requests, and must not be called during a pause of the caller's own.
    pub async fn end_waiting_requests(self: &Arc<Self>) {
        if is_bug_planted("step_overtakes_waiting_request") {
            return;
        }
        let mut end_receivers = Vec::new();
        {
            let state = &mut *self.lock_in_order();
            for slot_queue in state.slot_queues.values_mut() {
                for mut waiting in std::mem::take(&mut slot_queue.requests) {
                    if waiting.is_abandoned() {
                        record_probe("engine.abandoned_request_discarded");
                        slot_queue.release_keys(&waiting.request);
                    } else {
                        end_receivers.push(waiting.end_sender.get_or_insert_default().subscribe());
                        slot_queue.requests.push_back(waiting);
                    }
                }
            }
            self.finish_all_loads(state);
        }
        for mut receiver in end_receivers {
            let _ = receiver.changed().await;
        }
    }

    pub(super) fn add_waiting_request(
        self: &Arc<Self>,
        state: &mut WriteState,
        waiting: WaitingRequest,
    ) {
        let slot = waiting.request.slot;
        let slot_queue =
            self.start_loads(state, &waiting.request, waiting.request.get_keys(), false);
        slot_queue.requests.push_back(WaitingRequest { loaded_key_count: 0, ..waiting });
        self.evaluate_loaded_requests(state, slot);
    }

    /// With `fills_cache`, the rows also enter the row cache.
    fn start_loads<'w, 'k>(
        self: &Arc<Self>,
        state: &'w mut WriteState,
        request: &WriteRequest,
        keys: impl Iterator<Item = Key<'k>>,
        fills_cache: bool,
    ) -> &'w mut SlotQueue {
        let slot = request.slot;
        let mut slot_queue = state.slot_queues.remove(&slot).unwrap_or_default();
        let permits = (request.get_key(MAX_CONCURRENT_LOAD_COUNT))
            .map(|_| Arc::new(Semaphore::new(MAX_CONCURRENT_LOAD_COUNT)));
        for key in keys {
            let create_loaded_key = || LoadedKey {
                state: self.start_load(state, key, request, permits.clone(), fills_cache),
                use_count: 0,
                earlier_failure: None,
                reservation: self.context.engine.queue_memory.force_reserve(0),
            };
            let loaded =
                slot_queue.keys.entry(key.to_owned_key()).or_insert_with(create_loaded_key);
            if let (LoadState::Finished(Err(error)), 1..) = (&loaded.state, loaded.use_count) {
                loaded.earlier_failure = Some((error.clone(), loaded.use_count));
                loaded.state = self.start_load(state, key, request, permits.clone(), fills_cache);
            }
            loaded.use_count += 1;
        }
        state.slot_queues.entry(slot).or_insert(slot_queue)
    }

    fn start_load(
        self: &Arc<Self>,
        state: &mut WriteState,
        key: Key<'_>,
        request: &WriteRequest,
        permits: Option<Arc<Semaphore>>,
        fills_cache: bool,
    ) -> LoadState {
        // The key has no queued write, so every tree from now on holds its newest record, or a newer
        // one that `update_record` has already delivered.
        let tree = match state.inputs.get_input(key, request.request_id.as_ref()).transpose() {
            Some(Ok(input)) => return LoadState::Finished(Ok(input.record)),
            Some(Err(error)) => return LoadState::Finished(Err(WriteError::Read(error))),
            None if request.changes_records && self.is_value_refused(state, key) => {
                record_probe("engine.large_value_refused_without_load");
                return LoadState::Finished(Err(WriteError::TooManyLargeValues));
            }
            None => self.context.rows.get_tree(),
        };
        let runs = (fills_cache && !request.replaces_records && !is_request(key.position))
            .then(|| self.context.rows.create_view(&[key], |_| Ok(None)).ok()?.runs)
            .flatten();
        state.next_load_id += 1;
        let (writer, key, load_id) = (self.clone(), key.to_owned_key(), state.next_load_id);
        let (mut start_time, timeout) =
            (Instant::now(), self.context.engine.config.read_timeout.get());
        let is_replaced = request.replaces_records && !is_request(key.view().position);
        let kind = if is_replaced { AccessKind::Overwrite } else { AccessKind::Load };
        let task = self.context.engine.env.spawn(TaskClass::Current, async move {
            let mut _permit = None;
            if let Some(permits) = &permits {
                _permit = Some(permits.acquire().await);
                start_time = Instant::now().min(start_time + MAX_LOAD_DELAY);
            }
            let load = async {
                let tree = runs.as_ref().map_or(tree, |runs| Ok(runs.tree.clone()))?;
                let record = tree.load(key.view(), start_time + timeout, kind).await?;
                let record = record.unwrap_or_else(|| Record::new_tombstone(key.view()));
                runs.iter().for_each(|runs| writer.context.rows.fill_row(runs, record.view()));
                Ok(record)
            };
            // Boxed, so that a task is small while it waits for a permit.
            let result = Box::pin(load).await;
            writer.finish_load(&key, load_id, result);
        });
        LoadState::Loading { load_id, _task: task }
    }

    fn is_value_refused(&self, state: &WriteState, key: Key<'_>) -> bool {
        let engine = &self.context.engine;
        state.refused_values.find_byte_count(key.position).is_some_and(|byte_count| {
            !engine.large_value_limit.has_room(byte_count, engine.get_large_value_limit_bytes())
        })
    }

    fn finish_load(
        self: &Arc<Self>,
        key: &OwnedKey,
        finished_load_id: u64,
        result: Result<Record, ReadError>,
    ) {
        let slot = key.view().get_slot();
        let mut state = self.state.lock();
        let length = result.as_ref().map_or(0, |record| record.get_length());
        let has_room = |own_bytes| {
            self.context.engine.has_room_for_large_row(get_memory_bytes(length), own_bytes)
        };
        let is_admitted = length < LARGE_ROW_BYTES
            || has_room(0)
            // Counting visits every key of the request, so it comes last.
            || (has_room(usize::MAX) && state.slot_queues.get(&slot).is_some_and(|queue| has_room(queue.count_request_bytes(key))));
        if let Some(loaded) =
            state.slot_queues.get_mut(&slot).and_then(|queue| queue.keys.get_mut(key))
            && matches!(loaded.state, LoadState::Loading { load_id, .. } if load_id == finished_load_id)
        {
            let (pool, byte_count) = (&self.context.engine.queue_memory, get_memory_bytes(length));
            loaded.state = LoadState::Finished(
                match length <= REQUEST_OVERHEAD_BYTES / 2
                    || (is_admitted
                        && Admission::Continued.try_grow(pool, &mut loaded.reservation, byte_count))
                {
                    true => result,
                    false => Err(TreeError::Unavailable("the write queue is full".into()).into()),
                }
                .map_err(WriteError::Read),
            );
            self.evaluate_loaded_requests(&mut state, slot);
        }
    }

    pub(super) fn finish_all_loads(self: &Arc<Self>, state: &mut WriteState) {
        for slot in state.slot_queues.keys().copied().collect::<Vec<_>>() {
            self.evaluate_loaded_requests(state, slot);
        }
    }

    /// Discards every loaded record, and submits the waiting requests again in their order.
    pub(super) fn restart_all_loads(self: &Arc<Self>, state: &mut WriteState) {
        let queues = std::mem::take(&mut state.slot_queues).into_values();
        for waiting in queues.flat_map(|queue| queue.requests) {
            self.add_waiting_request(state, waiting);
        }
    }

    /// Evaluates the requests of `slot` up to the first that still lacks a record.
    fn evaluate_loaded_requests(self: &Arc<Self>, state: &mut WriteState, slot: u16) {
        while state.may_evaluate()
            && let Some(slot_queue) = state.slot_queues.get_mut(&slot)
        {
            if slot_queue.requests.is_empty() {
                state.slot_queues.remove(&slot);
                return;
            } else if !slot_queue.is_first_request_loaded() {
                return;
            }
            let waiting = &slot_queue.requests[0];
            record_probe("engine.loaded_inputs_collected");
            let get_input = |key: Key<'_>| {
                state
                    .inputs
                    .get_queued_input(key)
                    .map_or_else(|| slot_queue.get_input(key), |input| Ok(Some(input)))
            };
            let Some(inputs) = collect_inputs(waiting.request.get_keys(), get_input).transpose()
            else {
                return;
            };

            let mut waiting = slot_queue.requests.pop_front().expect("the request was found above");
            if let Ok(inputs) = &inputs
                && let added_count @ 1.. = self.add_field_entry_keys(&mut waiting.request, inputs)
            {
                let added_keys = waiting.request.read_keys.iter().rev().take(added_count);
                self.start_loads(state, &waiting.request, added_keys.map(OwnedKey::view), false)
                    .requests
                    .push_front(waiting);
                continue;
            }
            slot_queue.release_keys(&waiting.request);
            let reserved_bytes = waiting.reservation.get_byte_count();
            waiting.reservation.shrink(reserved_bytes);
            let evaluation = match inputs {
                Ok(inputs) => {
                    self.evaluate_request(state, &mut waiting.request, inputs, waiting.admission)
                }
                // The importer sizes a transaction by its own rows, and cannot know those of the keys.
                Err(WriteError::Read(ReadError::Tree(TreeError::Unavailable(_))))
                    if waiting.request.count_rows_with_deleted_fields() > 1 =>
                {
                    Some(WriteError::TooLarge(UNLOADED_ROWS_ERROR).into())
                }
                Err(error) => Some(error.into()),
            };
            if let Some(evaluation) = evaluation {
                if let Err(Evaluation { batch, may_apply: true, .. }) =
                    waiting.sender.send(evaluation)
                {
                    state.abandoned_batch = state.abandoned_batch.max(batch);
                }
            } else {
                waiting.reservation.force_grow(reserved_bytes);
                waiting.loaded_key_count = 0;
                // A script that finds further keys in each run would otherwise load all of them each time.
                self.start_loads(state, &waiting.request, waiting.request.get_keys(), true)
                    .requests
                    .push_front(waiting);
            }
        }
    }
}
