//! Runs the commands of one request against its inputs, and adds their writes to the open batch.

use tierkv_format::hash::list_expiry_changes;
use tierkv_format::request::{RequestMatch, RequestRecord};
use tierkv_format::{Feature, OwnedKey, Record, RecordKind, RequestId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::admission::Admission;
use super::horizon::InputExpiry;
use super::inputs::{Input, Inputs, is_repeat};
use super::script_reads::ReadDependency;
use super::submit::WriteRequest;
use super::ticket::{Evaluation, Outcome};
use super::transaction::Transaction;
use super::watch::Watch;
use super::writer::{WriteContext, WriteState, Writer};
use crate::backup::JournalEntry;
use crate::clock::TimeBounds;
use crate::error::{ReadError, WriteError};
use crate::expiry::ExpiryDependencies;
use crate::snapshot::get_live_record;

/// The fields of a [`WriteRequest`] that decide whether its commands run.
#[derive(Clone, Copy)]
pub(super) struct Conditions<'a> {
    pub slot: u16,
    pub request_id: Option<&'a RequestId>,
    pub watches: &'a [Watch],
    pub admission: Admission,
    /// Only a ticket can wait for the backup's journal.
    pub has_ticket: bool,
}

impl Writer {
    /// Returns `None` after adding to the `read_keys` of `request`, which must then be evaluated again.
    pub(super) fn evaluate_request(
        &self,
        state: &mut WriteState,
        request: &mut WriteRequest,
        mut inputs: Inputs,
        admission: Admission,
    ) -> Option<Evaluation> {
        let WriteRequest { slot, request_id, watches, evaluate, read_keys, .. } = request;
        let conditions = Conditions {
            slot: *slot,
            request_id: request_id.as_ref(),
            watches,
            admission,
            has_ticket: true,
        };
        self.context.clock.get_time();
        self.evaluate_commands(state, conditions, &mut inputs, evaluate)
            .map_err(|missing_keys| read_keys.extend(missing_keys))
            .ok()
    }

    /// Fails, without any effect, with the keys whose records the check of erase blocks needs as inputs.
    /// It fails with none if the request needs a ticket, or waits for the horizon.
    pub(super) fn evaluate_commands(
        &self,
        state: &mut WriteState,
        request: Conditions<'_>,
        inputs: &mut Inputs,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Result<Evaluation, Vec<OwnedKey>> {
        for Input { record, .. } in inputs.iter() {
            if let Some(expiry_ms) = record.view().get_expiry().get_earliest_ms() {
                let (batch, visible_batch) =
                    (state.queue.get_open_batch(), self.context.progress.get_visible_batch());
                self.context.expiry_index.record_input(
                    record.get_position(),
                    expiry_ms,
                    batch,
                    visible_batch,
                );
            }
        }
        let evaluation = self.evaluate_at_current_time(state, request, inputs, evaluate);
        state.expiry_dependencies.update_index();
        evaluation
    }

    #[inline]
    fn evaluate_at_current_time(
        &self,
        state: &mut WriteState,
        request: Conditions<'_>,
        inputs: &mut Inputs,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Result<Evaluation, Vec<OwnedKey>> {
        let expected_offset_ms = self.context.engine.time_source.get_expected_offset_ms();
        let time = self.context.clock.get_observed_time();
        let now_ms = time.now_ms;
        if let Some(request_id) = request.request_id {
            if is_repeat(&inputs[0]) {
                let journal = self.wait_for_repeated_deletes(state, &inputs[0]);
                return Ok(Evaluation { journal, ..evaluate_repeat(request_id, &inputs[0]) });
            }
            // The floor is read after the record, which compaction drops only below a published floor.
            let floor_ms = self
                .context
                .engine
                .get_settings()
                .get_request_floor_ms(now_ms)
                .max(self.context.published.get_manifest().request_floor_ms);
            if request_id.id_time_ms.is_some_and(|time_ms| time_ms < floor_ms) {
                return Ok(WriteError::ExpiredId.into());
            }
        }
        let WriteContext { ledger, engine, .. } = &self.context;
        let transaction = &mut Transaction::new(request.slot, time, ledger, &self.inputs, engine);
        transaction.time.unconfirmed_progress_ms = engine.time_source.get_unconfirmed_progress_ms();
        transaction.time.expected_offset_ms = expected_offset_ms;
        match self.run_transaction(state, transaction, request, inputs, evaluate) {
            Err(WriteError::Erased) if !transaction.blocks.missing_keys.is_empty() => {
                record_probe("engine.block_check_needs_records");
                Err(std::mem::take(&mut transaction.blocks.missing_keys))
            }
            Err(WriteError::NotJournaled) => Err(Vec::new()),
            Err(_) if state.horizon.is_request_waiting() => {
                self.horizon_wakeup.notify_one();
                Err(Vec::new())
            }
            result => Ok(result.unwrap_or_else(Evaluation::from)),
        }
    }

    fn run_transaction(
        &self,
        state: &mut WriteState,
        transaction: &mut Transaction,
        request: Conditions<'_>,
        inputs: &mut Inputs,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Result<Evaluation, WriteError> {
        let TimeBounds { now_ms, latest_ms } = transaction.time.get_bounds();
        let first_data_index = usize::from(request.request_id.is_some());
        // An import sees a queued FLUSHALL in the ledger, without an input from its batch.
        let mut input_batch =
            inputs.iter().map(|input| input.batch).max().max(state.queued_clear_batch);
        transaction.has_watch_failed = (request.watches.iter().zip(&inputs[first_data_index..]))
            .any(|(watch, input)| {
                let max_watch_ms = self.context.engine.get_settings().get_max_watch_ms();
                watch.has_failed(self.context.epoch, &input.record, now_ms, max_watch_ms)
            });
        let has_expiring_input = (inputs[first_data_index..].iter())
            .any(|input| input.record.view().get_expiry().get_earliest_ms().is_some());
        let mut required_clock_ms = 0;
        let mut input_expiry =
            InputExpiry { earliest_ms: u64::MAX, is_queued: input_batch > Some(0) };
        let mut record_input_expiry = |record: &Record| {
            let expiry_ms =
                has_expiring_input.then(|| record.view().get_expiry().get_earliest_ms());
            input_expiry.earliest_ms =
                expiry_ms.flatten().unwrap_or(u64::MAX).min(input_expiry.earliest_ms);
        };
        transaction.features = self.context.published.get_features();
        transaction.has_snapshot = self.context.published.may_have_snapshot();
        let logs_edits = transaction.features.contains(Feature::LoggedEdits);
        transaction.keep_entry_inputs(&inputs[first_data_index..]);
        for Input { record, base_batch, .. } in inputs.drain(first_data_index..) {
            let base_batch =
                base_batch.filter(|batch| logs_edits && state.queue.is_edit_base(*batch));
            if record.get_kind() != RecordKind::Damaged
                && !record.view().has_expired_data(latest_ms)
            {
                record_input_expiry(&record);
                transaction.add_read(record, base_batch);
                continue;
            } else if transaction.has_version(record.get_key()) {
                continue;
            }
            let (live_record, clock_ms) =
                get_live_record(&record, now_ms).map_err(WriteError::Read)?;
            let pruned = live_record.unwrap_or_else(|| Record::new_tombstone(record.get_key()));
            if pruned.view().has_expired_data(latest_ms) {
                return Err(WriteError::Read(ReadError::for_disputed_time()));
            }
            let dependency = state.expiry_dependencies.find_elapsed(record.get_position(), now_ms);
            input_batch = input_batch.max(dependency.map(|dependency| dependency.batch));
            required_clock_ms = required_clock_ms.max(clock_ms);
            let changes =
                base_batch.and_then(|_| list_expiry_changes(record.view(), pruned.view(), now_ms));
            record_input_expiry(&pruned);
            transaction.add_pruned_read(pruned, base_batch.zip(changes));
        }

        // A watch depends on every expiry time of its key.
        for watch in request.watches {
            transaction.get(watch.key.view());
        }
        let reply = evaluate(transaction);
        let dependency = self.check_script_reads(state, transaction, request.request_id.is_some());
        if !transaction.blocks.missing_keys.is_empty() {
            return Err(WriteError::Erased);
        }
        let read_wait = match dependency {
            ReadDependency::Wait(wait) => Some(wait),
            ReadDependency::NextPass if !transaction.is_refused() => {
                return Ok(WriteError::NotJournaled.into());
            }
            ReadDependency::None | ReadDependency::NextPass => None,
        };
        let is_journaled = !transaction.deletions.journaled_positions.is_empty();
        if is_journaled && !request.has_ticket {
            return Err(WriteError::NotJournaled);
        }
        let hidden_ms = state.find_hidden_expiry_ms(transaction, input_expiry);
        let may_wait = transaction.has_writes()
            || request.request_id.is_some()
            || state.queue.get_oldest_evaluation_ms().is_some();
        if may_wait && !state.horizon.admit_request(hidden_ms, now_ms) {
            return Err(WriteError::QueueFull);
        }
        transaction.blocks.update_counters(&self.context.engine.counters);
        let is_imported = transaction.has_only_imported_writes();
        transaction.record_tracked_writes();
        if let Some(error) = transaction.limit_error.take() {
            if let Some((position, byte_count)) = transaction.refused_value {
                state.refused_values.add_value(position, byte_count);
            }
            return Err(error);
        } else if let Some(misuse) = transaction.misuse.get() {
            return Err(WriteError::Internal(misuse));
        } else if let Some(error) = transaction.deletions.get_source_error() {
            return Err(WriteError::Source(error));
        } else if transaction.time.depends_on_dispute() {
            return Err(WriteError::Read(ReadError::for_disputed_time()));
        }
        // Any commit publishes the clock, so one record makes every expiry that was seen durable.
        // A record of the expired key would count as a change for watches and for an open ingest.
        if required_clock_ms > self.context.published.get_clock_ms()
            && !transaction.has_writes()
            && transaction.time.has_write_command()
            && !is_bug_planted("delete_of_expired_key_writes_nothing")
        {
            record_probe("engine.expiry_stored");
            transaction.add_write(self.create_filler_record(request.slot));
        }
        // The journal orders its rows by their batches.
        if is_journaled
            && !transaction.has_writes()
            && !is_bug_planted("empty_removal_is_not_journaled")
        {
            transaction.add_write(self.create_filler_record(request.slot));
        }
        if let Some(request_id) = &request.request_id
            && (transaction.has_writes() || !is_bug_planted("no_failure_record"))
        {
            let recorded_reply = transaction.recorded_reply.take();
            let outcome =
                Some((&request_id.argument_digest, recorded_reply.as_deref().unwrap_or(&reply)));
            let record = RequestRecord {
                id_time_ms: request_id.id_time_ms,
                recorded_at_ms: now_ms,
                is_journaled: is_journaled || read_wait.is_some(),
                outcome,
            };
            transaction.add_write(record.to_record(request_id.get_key()));
        }
        if !transaction.has_writes() {
            // It may follow a multi-key request on a key that the request used and left unchanged. That
            // order reaches an expiry only through this key's own, or through another key.
            if has_expiring_input || transaction.may_have_several_keys() {
                input_batch =
                    input_batch.max(state.expiry_dependencies.find_multi_key_batch(request.slot));
            }
            if let Some(batch) = input_batch.filter(|batch| *batch > 0)
                && !is_bug_planted("read_ignores_queued_read")
            {
                self.add_expiry_dependencies(&mut state.expiry_dependencies, transaction, batch);
                state.horizon.record_request(batch, hidden_ms, u64::MAX);
            }
            let batch = input_batch.filter(|_| !is_bug_planted("early_failure_reply"));
            let outcome = Outcome::new(reply, Some(required_clock_ms));
            return Ok(Evaluation {
                result: Ok(outcome),
                batch: batch.unwrap_or(0),
                may_apply: false,
                journal: read_wait,
            });
        }
        let queued_bytes = transaction.get_queued_bytes();
        if request.admission != Admission::Continued
            && (self.is_overloaded(state, now_ms)
                || self.context.engine.is_large_write_refused(queued_bytes))
        {
            record_probe("engine.write_refused_for_overload");
            return Err(WriteError::QueueFull);
        }

        let former_state = state.queue.get_unsent_state();
        let batch = state.queue.try_reserve(queued_bytes, now_ms, request.admission);
        let batch = batch.ok_or(WriteError::QueueFull)?;
        self.add_expiry_dependencies(&mut state.expiry_dependencies, transaction, batch.number);
        let lowered_ms =
            transaction.find_written_expiry_ms().filter(|ms| *ms < input_expiry.earliest_ms);
        state.horizon.record_request(batch.number, hidden_ms, lowered_ms.unwrap_or(u64::MAX));
        if transaction.time.has_relative_expiry {
            batch.has_relative_expiry = true;
            state.queued_expiries.record_batch(batch.number, transaction.time.expected_offset_ms);
        }
        let mut slot_queue = state.slot_queues.get_mut(&request.slot);
        transaction.blocks.update_filter();
        let journaled_records = is_journaled.then(|| transaction.list_journaled_records());
        // The rows of an import do not depend on each other.
        if self.context.engine.backup.has_backup()
            && !(is_journaled || is_imported)
            && let Some(records) = transaction.list_dependent_rows()
        {
            self.add_dependent_rows(batch.number, records);
        }
        let (versions, changes) = transaction.take_writes();
        for version in versions {
            state.watches.mark_changed(version.get_key().position);
            state.refused_values.remove_value(version.get_key().position);
            let key = slot_queue.is_some().then(|| version.get_key().to_owned_key());
            batch.add_version(state.inputs.get_index(), version, changes, is_imported);
            if let Some((slot_queue, key)) = slot_queue.as_mut().zip(key) {
                slot_queue.update_record(&key, &state.inputs);
            }
        }
        self.batch_end.set_batch(batch);
        let batch = batch.number;
        if state.queue.get_unsent_state() != former_state {
            self.context.commit_wakeup.notify_one();
        }
        let journal = journaled_records.and_then(|records| {
            self.journal_deletes(JournalEntry { batch, records, ..JournalEntry::default() })
        });
        let batch = if is_bug_planted("ack_before_publish") { 0 } else { batch };
        Ok(Evaluation {
            result: Ok(Outcome::new(reply, None)),
            batch,
            may_apply: true,
            journal: journal.or(read_wait),
        })
    }

    /// Orders `transaction`, whose reply waits for `batch`, before the expiry of the data that it used.
    #[inline]
    fn add_expiry_dependencies(
        &self,
        dependencies: &mut ExpiryDependencies,
        transaction: &Transaction,
        batch: u64,
    ) {
        if transaction.may_have_several_keys() {
            dependencies.add_multi_key_request(transaction.list_data_positions(), batch);
        }
        let Some(expiry_ms) = transaction.time.get_used_expiry_ms() else { return };
        // A queued write may have set that time. In its very millisecond, the write would delete instead.
        let expiry_ms = expiry_ms.saturating_sub(1);
        for position in transaction.list_data_positions() {
            dependencies.add_dependency(position, batch, expiry_ms);
            // The transaction itself may have set that time, so that no input had it.
            let visible_batch = self.context.progress.get_visible_batch();
            self.context.expiry_index.record_input(position, expiry_ms, batch, visible_batch);
        }
    }

    /// Returns a record without effect: a tombstone of the empty request ID, which no client can use.
    fn create_filler_record(&self, slot: u16) -> Record {
        let secret = &self.context.engine.get_cluster_record().secret;
        Record::new_tombstone(RequestId::new(secret, slot, b"", []).get_key())
    }

    /// Queues a record without effect in `slot`, so that its batch has a log.
    pub fn queue_filler_record(&self, slot: u16) {
        let mut state = self.state.lock();
        let conditions = Conditions {
            slot,
            request_id: None,
            watches: &[],
            admission: Admission::Continued,
            has_ticket: false,
        };
        if state.is_accepting {
            let _ =
                self.evaluate_commands(&mut state, conditions, &mut Inputs::new(), |transaction| {
                    transaction.add_write(self.create_filler_record(slot));
                    Vec::new()
                });
        }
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
        Ok(Some((digest, reply))) => match request_id.compare_digest(digest) {
            RequestMatch::OtherArguments => Err(WriteError::IdMismatch),
            request_match => Ok(Outcome {
                has_other_rights: request_match == RequestMatch::OtherRights,
                ..Outcome::new(reply.to_vec(), None)
            }),
        },
        Ok(None) => Err(WriteError::UsedId),
        Err(error) => Err(WriteError::Read(error.into())),
    };
    Evaluation {
        result,
        batch: if is_bug_planted("early_duplicate_reply") { 0 } else { input.batch },
        may_apply: true,
        journal: None,
    }
}
