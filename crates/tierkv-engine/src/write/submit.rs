//! Accepting and evaluating write requests.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use tierkv_format::request::RequestRecord;
use tierkv_format::{Feature, Key, OwnedKey, Record, RecordKind, RequestId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::admission::Admission;
use super::deletions::ImportedFields;
use super::inputs::{Input, InputReader, Inputs, collect_inputs, is_repeat};
use super::loading::SlotQueue;
use super::overload::OverloadDetector;
use super::queue::Queue;
use super::ticket::{Evaluated, Evaluation, Outcome, Stage, Ticket};
use super::transaction::Transaction;
use super::watch::{Watch, WatchRegistry};
use crate::clock::TimeBounds;
use crate::error::{ReadError, WriteError};
use crate::ledger::Ledger;
use crate::namespace::Namespace;
use crate::rows::RowState;
use crate::snapshot::get_live_record;

/// Applies commands to a transaction, and returns their reply.
type Evaluate = Box<dyn FnOnce(&mut Transaction) -> Vec<u8> + Send>;

/// Commands on one slot that apply atomically.
pub struct WriteRequest {
    pub slot: u16,
    /// The keys whose records `evaluate` reads. A blind write has none.
    pub read_keys: Vec<OwnedKey>,
    /// The memory that `evaluate` holds.
    pub size_bytes: usize,
    pub request_id: Option<RequestId>,
    /// Watched keys of `slot`.
    pub watches: Vec<Watch>,
    /// Filled by [`Namespace::declare_imported_row`].
    pub imported_fields: Vec<ImportedFields>,
    /// Runs at most once, under the namespace's write lock.
    pub evaluate: Evaluate,
}

impl WriteRequest {
    /// Returns the keys to load: the request record, the watched keys, then `read_keys`.
    pub(super) fn get_keys(&self) -> impl Iterator<Item = Key<'_>> {
        let watched_keys = self.watches.iter().map(|watch| &watch.key);
        self.request_id
            .iter()
            .map(RequestId::get_key)
            .chain(watched_keys.chain(&self.read_keys).map(OwnedKey::view))
    }
}

/// The fields of a [`WriteRequest`] that decide whether its commands run.
#[derive(Clone, Copy)]
struct Conditions<'a> {
    slot: u16,
    request_id: Option<&'a RequestId>,
    watches: &'a [Watch],
    admission: Admission,
}

/// The write state of a namespace.
pub(crate) struct Writer {
    pub queue: Queue,
    pub is_accepting: bool,
    /// The requests that wait for a read, or for an earlier request of their slot.
    pub(super) slot_queues: BTreeMap<u16, SlotQueue>,
    pub(super) inputs: InputReader,
    pub(super) next_load_id: u64,
    pub(super) overload: OverloadDetector,
    watches: WatchRegistry,
    transaction: Transaction,
}

impl Writer {
    pub fn new(
        engine: &crate::Engine,
        rows: Arc<RowState>,
        next_batch: u64,
        ledger: Arc<Ledger>,
    ) -> Self {
        Self {
            queue: Queue::new(engine.queue_memory.clone(), engine.config.batch_bytes, next_batch),
            is_accepting: true,
            slot_queues: BTreeMap::new(),
            inputs: InputReader::new(rows),
            next_load_id: 0,
            overload: OverloadDetector::new(engine.config.write_timeout),
            watches: WatchRegistry::default(),
            transaction: Transaction::new(ledger, engine.queue_memory.clone()),
        }
    }

    pub fn record_commit(&mut self, now_ms: u64) {
        self.inputs.release_buffer();
        self.transaction.release_buffer();
        self.overload.record_commit(self.queue.get_oldest_evaluation_ms(), now_ms);
    }

    pub fn has_loading_requests(&self) -> bool {
        !self.slot_queues.is_empty()
    }

    /// Refuses further requests, and discards all that are not published (W7). Returns their
    /// batches, for the caller to free.
    pub fn discard_requests(&mut self) -> impl Send + use<> {
        self.is_accepting = false;
        self.slot_queues.values_mut().for_each(SlotQueue::refuse_requests);
        self.slot_queues.clear();
        self.queue.discard_batches()
    }
}

impl Namespace {
    /// Submits a request without blocking. The requests of a slot are evaluated in submission order.
    pub fn submit(self: &Arc<Self>, request: WriteRequest) -> Ticket {
        self.submit_with_admission(request, Admission::Admitted)
    }

    /// Like [`Self::submit`], with the `admission` of the batch that `request` belongs to.
    pub fn submit_with_admission(
        self: &Arc<Self>,
        mut request: WriteRequest,
        admission: Admission,
    ) -> Ticket {
        let mut writer = self.writer.lock();
        let stage = if !writer.is_accepting {
            Stage::Evaluated(WriteError::NotOwner.into())
        } else if writer.slot_queues.contains_key(&request.slot) {
            self.enqueue_request(&mut writer, request, admission)
        } else {
            match collect_inputs(request.get_keys(), |key| {
                writer.inputs.get_input(key, request.request_id.as_ref())
            }) {
                Ok(Some(inputs)) if self.add_field_entry_keys(&mut request, &inputs) == 0 => {
                    Stage::Evaluated(self.evaluate_request(&mut writer, request, inputs, admission))
                }
                Ok(_) => self.enqueue_request(&mut writer, request, admission),
                Err(error) => Stage::Evaluated(WriteError::Read(error).into()),
            }
        };
        drop(writer);
        Ticket { progress: self.progress.clone(), stage }
    }

    /// Like [`Self::submit`] for a request without an ID or watches, which need not own its data.
    /// Returns `None`, and does nothing, if the request would have to wait for a read.
    pub fn try_submit<'a>(
        &self,
        slot: u16,
        admission: Admission,
        read_keys: impl Iterator<Item = Key<'a>>,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Option<Ticket> {
        self.get_time();
        let evaluation = self.try_evaluate(slot, admission, read_keys, evaluate)?;
        Some(Ticket { progress: self.progress.clone(), stage: Stage::Evaluated(evaluation) })
    }

    /// Like [`Self::try_submit`] for a caller that keeps the reply, and discards it after an error.
    /// It reads no clock: call [`Self::advance_time`] after the request has arrived.
    #[inline]
    pub fn try_write<'a>(
        &self,
        slot: u16,
        admission: Admission,
        read_keys: impl Iterator<Item = Key<'a>>,
        evaluate: impl FnOnce(&mut Transaction),
    ) -> Option<Result<Evaluated, WriteError>> {
        let Evaluation { result, batch, .. } =
            self.try_evaluate(slot, admission, read_keys, |transaction| {
                evaluate(transaction);
                Vec::new()
            })?;
        Some(result.map(|outcome| Evaluated { batch, confirmation: outcome.confirmation }))
    }

    #[inline]
    fn try_evaluate<'a>(
        &self,
        slot: u16,
        admission: Admission,
        read_keys: impl Iterator<Item = Key<'a>>,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Option<Evaluation> {
        let mut writer = self.writer.lock();
        if !writer.is_accepting || writer.slot_queues.contains_key(&slot) {
            return None;
        }
        let inputs = collect_inputs(read_keys, |key| writer.inputs.get_input(key, None));
        let conditions = Conditions { slot, request_id: None, watches: &[], admission };
        Some(self.evaluate_commands(&mut writer, conditions, inputs.ok()??, evaluate))
    }

    pub(super) fn evaluate_request(
        &self,
        writer: &mut Writer,
        request: WriteRequest,
        inputs: Inputs,
        admission: Admission,
    ) -> Evaluation {
        let WriteRequest { slot, request_id, watches, evaluate, .. } = request;
        let conditions =
            Conditions { slot, request_id: request_id.as_ref(), watches: &watches, admission };
        self.get_time();
        self.evaluate_commands(writer, conditions, inputs, evaluate)
    }

    fn evaluate_commands(
        &self,
        writer: &mut Writer,
        request: Conditions<'_>,
        inputs: Inputs,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Evaluation {
        for Input { record, .. } in &inputs {
            if let Some(expiry_ms) = record.view().get_expiry().get_earliest_ms() {
                let (batch, visible_batch) =
                    (writer.queue.get_open_batch(), self.progress.get_visible_batch());
                self.expiry_index.record_input(
                    record.get_position(),
                    expiry_ms,
                    batch,
                    visible_batch,
                );
            }
        }
        let time = self.clock.get_observed_time();
        let now_ms = time.now_ms;
        if let Some(request_id) = request.request_id {
            if is_repeat(&inputs[0]) {
                return evaluate_repeat(request_id, &inputs[0]);
            }
            // The floor is read after the record, which compaction drops only below a published floor.
            let floor_ms = self
                .engine
                .get_settings()
                .get_request_floor_ms(now_ms)
                .max(self.get_published().request_floor_ms);
            if request_id.id_time_ms.is_some_and(|time_ms| time_ms < floor_ms) {
                return WriteError::ExpiredId.into();
            }
        }
        writer.transaction.begin(request.slot, time);
        let evaluation = self
            .run_transaction(writer, request, inputs, evaluate)
            .unwrap_or_else(Evaluation::from);
        writer.transaction.reset();
        evaluation
    }

    fn run_transaction(
        &self,
        writer: &mut Writer,
        request: Conditions<'_>,
        inputs: Inputs,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Result<Evaluation, WriteError> {
        let transaction = &mut writer.transaction;
        let TimeBounds { now_ms, latest_ms } = transaction.time.get_bounds();
        let first_data_index = usize::from(request.request_id.is_some());
        let input_batch = inputs.iter().map(|input| input.batch).max();
        transaction.has_watch_failed = (request.watches.iter().zip(&inputs[first_data_index..]))
            .any(|(watch, input)| {
                let max_watch_ms = self.engine.get_settings().get_max_watch_ms();
                watch.has_failed(self.epoch, &input.record, now_ms, max_watch_ms)
            });
        let (mut required_clock_ms, mut pruned_record) = (0, None);
        let logs_edits = self.has_feature(Feature::LoggedEdits);
        for Input { record, base_batch, .. } in inputs.into_iter().skip(first_data_index) {
            if record.get_kind() != RecordKind::Damaged
                && !record.view().has_expired_data(latest_ms)
            {
                transaction.add_read(
                    record,
                    base_batch.filter(|batch| logs_edits && writer.queue.is_edit_base(*batch)),
                );
                continue;
            } else if transaction.has_version(record.get_key()) {
                continue;
            }
            let (live_record, clock_ms) =
                get_live_record(&record, now_ms).map_err(WriteError::Read)?;
            let record = live_record.unwrap_or_else(|| Record::new_tombstone(record.get_key()));
            if record.view().has_expired_data(latest_ms) {
                return Err(WriteError::Read(ReadError::for_disputed_time()));
            } else if clock_ms > self.get_published_clock_ms() {
                pruned_record = Some(record.clone());
            }
            required_clock_ms = required_clock_ms.max(clock_ms);
            transaction.add_read(record, None);
        }

        let reply = evaluate(transaction);
        if transaction.is_too_large {
            return Err(WriteError::QueueFull);
        } else if let Some(misuse) = transaction.misuse.get() {
            return Err(WriteError::Internal(misuse));
        } else if let Some(error) = transaction.deletions.get_source_error() {
            return Err(WriteError::Source(error));
        } else if transaction.time.depends_on_dispute() {
            return Err(WriteError::Read(ReadError::for_disputed_time()));
        }
        // Any commit publishes the clock, so one record makes every expiry that was seen durable.
        let has_changes = transaction.has_writes();
        if let Some(record) = pruned_record
            && !has_changes
            && transaction.time.has_write_command()
            && !is_bug_planted("delete_of_expired_key_writes_nothing")
        {
            record_probe("engine.expiry_stored");
            transaction.add_write(record);
        }
        if let Some(request_id) = &request.request_id
            && (transaction.has_writes() || !is_bug_planted("no_failure_record"))
        {
            let outcome = Some((&request_id.argument_digest, &reply[..]));
            let record = RequestRecord {
                id_time_ms: request_id.id_time_ms,
                recorded_at_ms: now_ms,
                outcome,
            };
            transaction.add_write(record.to_record(request_id.get_key()));
        }
        if !transaction.has_writes() {
            let batch = input_batch.filter(|_| !is_bug_planted("early_failure_reply"));
            let outcome = Outcome { reply, confirmation: Some(required_clock_ms) };
            return Ok(Evaluation {
                result: Ok(outcome),
                batch: batch.unwrap_or(0),
                may_apply: false,
            });
        } else if request.admission != Admission::Continued && writer.overload.is_overloaded(now_ms)
        {
            record_probe("engine.write_refused_for_overload");
            return Err(WriteError::QueueFull);
        }

        let former_state = writer.queue.get_unsent_state();
        let batch =
            writer.queue.try_reserve(transaction.get_memory_bytes(), now_ms, request.admission);
        let batch = batch.ok_or(WriteError::QueueFull)?;
        let mut slot_queue = writer.slot_queues.get_mut(&request.slot);
        let (versions, changes) = transaction.take_writes();
        for version in versions {
            if has_changes {
                writer.watches.mark_changed(version.get_key().position);
            }
            let key = slot_queue.is_some().then(|| version.get_key().to_owned_key());
            batch.add_version(writer.inputs.get_index(), version, changes, now_ms);
            if let Some((slot_queue, key)) = slot_queue.as_mut().zip(key) {
                slot_queue.update_record(&key, &mut writer.inputs);
            }
        }
        let batch = batch.number;
        if writer.queue.get_unsent_state() != former_state {
            self.commit_wakeup.notify_one();
        }
        let batch = if is_bug_planted("ack_before_publish") { 0 } else { batch };
        Ok(Evaluation { result: Ok(Outcome { reply, confirmation: None }), batch, may_apply: true })
    }

    /// Starts watching `key`. A queued write counts as a change, because reads do not see it yet.
    pub fn watch(&self, key: Key<'_>) -> Watch {
        let mut writer = self.writer.lock();
        let is_changed = match writer.inputs.is_queued(key) {
            true => Arc::new(AtomicBool::new(true)),
            false => writer.watches.register(key.position),
        };
        Watch {
            key: key.to_owned_key(),
            epoch: self.epoch,
            pin: Arc::new(self.expiry_index.pin_watch(key.position, || self.get_time_ms())),
            is_changed,
            clear: writer.watches.watch_clear(),
        }
    }

    /// Deletes every key of the namespace. Request records stay. The outcome's reply is empty.
    pub fn clear(self: &Arc<Self>) -> Ticket {
        let mut writer = self.writer.lock();
        let evaluation = if writer.is_accepting {
            let batch = writer.queue.append_clear(self.get_time_ms());
            writer.inputs.get_index().update(|index| index.queue_clear(batch));
            writer.watches.mark_cleared();
            self.ledger.record_queued_clear(batch);
            writer.slot_queues.values_mut().for_each(SlotQueue::clear_records);
            self.commit_wakeup.notify_one();
            self.finish_all_loads(&mut writer);
            Evaluation {
                result: Ok(Outcome { reply: Vec::new(), confirmation: None }),
                batch,
                may_apply: true,
            }
        } else {
            WriteError::NotOwner.into()
        };
        Ticket { progress: self.progress.clone(), stage: Stage::Evaluated(evaluation) }
    }
}

/// Returns the recorded outcome of a request ID. It never changes, so it needs no confirmation.
fn evaluate_repeat(request_id: &RequestId, input: &Input) -> Evaluation {
    record_probe(if input.batch == 0 {
        "engine.repeat_of_published_request"
    } else {
        "engine.repeat_of_queued_request"
    });
    let result = match RequestRecord::parse(input.record.get_value()).map(|record| record.outcome) {
        Ok(Some((digest, reply))) if *digest == request_id.argument_digest => {
            Ok(Outcome { reply: reply.to_vec(), confirmation: None })
        }
        Ok(Some(_)) => Err(WriteError::IdMismatch),
        Ok(None) => Err(WriteError::Applied),
        Err(error) => Err(WriteError::Read(error.into())),
    };
    Evaluation {
        result,
        batch: if is_bug_planted("early_duplicate_reply") { 0 } else { input.batch },
        may_apply: true,
    }
}
