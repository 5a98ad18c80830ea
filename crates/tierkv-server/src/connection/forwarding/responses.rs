//! Reports the outcomes of a connection's batches to its pipeline, and their replies to its reply queue.

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::task::{Context, Poll};

use futures::{FutureExt, StreamExt};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::forwarder::{ConnectionState, Forwarder, Part};
use super::legacy::convert_response;
use super::lost_writes::wait_until_settled;
use crate::connection::AdmissionResult;
use crate::connection::write_gate::MAX_CONTINUATION_COUNT;
use crate::failure::{Cause, Failure};
use crate::handlers::add_once_element;
use crate::link::{LinkError, LinkEvent, ResponseHeader, decode_outcome};
use crate::pipeline::{Access, CommandNumber, Outcome, Refusal};

impl Forwarder {
    /// Returns whether any batch had an event.
    #[inline]
    pub(super) fn poll_responses(
        &mut self,
        context: &mut Context<'_>,
        state: &mut ConnectionState<'_>,
        now: Instant,
    ) -> io::Result<bool> {
        let mut has_progress = false;
        while let Poll::Ready((tag, event)) = (self.flights.unconfirmed_event.take())
            .map_or_else(|| self.flights.mailbox.poll_event(context), Poll::Ready)
        {
            let key = tag as usize - 1;
            let flight = &mut self.flights.running[key];
            let link = flight.link.as_ref().expect("only a link has events");
            match (link.witness_cache.poll_round(state.worker, &mut flight.round, context), event) {
                (_, LinkEvent::Failed(error)) => self.end_flight(key, Some(error), state, now),
                (Poll::Ready(is_confirmed), LinkEvent::Response { body, is_final }) => {
                    link.silence.record_response(now);
                    let body = convert_response(link.version, body, &flight.legacy_numbers);
                    self.apply_response(key, &body, is_final, is_confirmed, state, now);
                }
                (Poll::Pending, event) => {
                    self.flights.unconfirmed_event = Some((tag, event));
                    break;
                }
            }
            has_progress = true;
        }
        if let Some(executor) = &mut self.flights.local_executor {
            executor.poll_streams(context, &mut self.flights.local_responses);
            for (tag, body, is_final) in std::mem::take(&mut self.flights.local_responses) {
                self.apply_response(tag as usize - 1, &body, is_final, true, state, now);
                has_progress = true;
            }
        }
        while let Some(settlements) = &mut self.flights.settlements
            && let Poll::Ready(Some((key, is_settled))) = settlements.poll_next_unpin(context)
        {
            if !is_settled {
                // A write may still start, so no reply to it or to a later command would be safe.
                return Err(io::Error::other("a forwarded write has no known outcome"));
            }
            for number in self.pipeline.close_batch(&self.flights.running.remove(key).batch) {
                self.pipeline.try_finish_command(number, true, now);
                let failure = Failure::Indeterminate("the link to the owner of the slot was lost");
                self.fail_part(number, failure, state);
            }
            has_progress = true;
        }
        Ok(has_progress)
    }

    fn apply_response(
        &mut self,
        key: usize,
        body: &[u8],
        is_final: bool,
        is_confirmed: bool,
        state: &mut ConnectionState<'_>,
        now: Instant,
    ) {
        let (flight, mut input) = (&self.flights.running[key], body);
        let (batch, header) =
            (flight.batch, ResponseHeader::decode_from(&mut input).unwrap_or_default());
        match (&flight.link, &header.witnesses) {
            (Some(link), _) if header.is_delegation_refused => {
                link.witness_cache.record_refused_delegation()
            }
            (Some(link), Some(list)) => link.witness_cache.record_witnesses(state.worker, list),
            _ => {}
        }
        let is_valid = is_confirmed && !header.is_delegation_refused;
        let (mut body_key, mut outcome_count) = (None, 0);
        let (mut reply_count, mut total_bytes, mut max_bytes) = (0, 0, 0);
        while let Some((number, outcome)) = decode_outcome(&mut input, body.len()) {
            outcome_count += 1;
            if !self.pipeline.is_in_flight(&batch, number) {
                continue;
            }
            let reply_bytes = match &outcome {
                Outcome::Completed(range) => range.len(),
                Outcome::Refused(Refusal::NoCredit { reply_bytes }) => *reply_bytes as usize,
                _ => 0,
            };
            if reply_bytes > 0 && self.pipeline.get_command(number).access.needs_credit() {
                (reply_count, total_bytes) = (reply_count + 1, total_bytes + reply_bytes);
                max_bytes = reply_bytes.max(max_bytes);
            }
            match outcome {
                Outcome::Refused(refusal) => self.apply_refusal(key, number, refusal, state, now),
                _ if !is_valid => self.refuse_command(number, Refusal::Retry, now),
                Outcome::Completed(range)
                    if self.pipeline.try_finish_command(number, true, now) =>
                {
                    self.deliver_reply(number, body, &mut body_key, range, state)
                }
                Outcome::Failed(failure)
                    if self.pipeline.try_finish_command(number, failure.may_apply(), now) =>
                {
                    self.fail_part(number, failure, state)
                }
                Outcome::Completed(_) | Outcome::Failed(_) => {}
            }
        }
        if let Some(mean_bytes) = total_bytes.checked_div(reply_count) {
            self.pipeline.expect_reply_bytes(max_bytes.min(4 * mean_bytes));
        }
        let flight = &mut self.flights.running[key];
        flight.batch.command_count = batch.command_count.saturating_sub(outcome_count);
        if is_final {
            let error = (flight.batch.command_count > 0).then_some(LinkError::Lost);
            self.end_flight(key, error, state, now);
        } else if header.is_accepted {
            for number in batch.first_number..=batch.last_number {
                if self.pipeline.is_in_flight(&batch, number) {
                    self.set_accepted(number, true);
                }
            }
        }
    }

    /// Delivers the reply of a command that the pipeline has finished. It is `range` of the response
    /// `body`, and `body_key` is `None` for the first reply of that.
    #[inline(always)]
    pub(super) fn deliver_reply(
        &mut self,
        number: CommandNumber,
        body: &[u8],
        body_key: &mut Option<u32>,
        range: Range<usize>,
        state: &mut ConnectionState<'_>,
    ) {
        match *self.set_accepted(number, true) {
            Part { sequence, write: Some(ref write), .. } if write.needs_once_element => {
                state.replies.finish_forwarded(sequence, Ok(add_once_element(&body[range])))
            }
            Part { sequence, index: None, .. } => {
                state.replies.receive_reply(sequence, body, body_key, range)
            }
            _ => self.finish_split_part(number, Ok(&body[range]), state),
        }
    }

    /// After an `error`, repeats the commands that lack an outcome. A write that may have arrived is never
    /// repeated: its flight remains until it is settled.
    #[inline]
    fn end_flight(
        &mut self,
        key: usize,
        error: Option<LinkError>,
        state: &ConnectionState<'_>,
        now: Instant,
    ) {
        self.pipeline.record_batch_end(&self.flights.running[key].batch);
        let Some(error) = error else { return drop(self.flights.running.remove(key)) };
        let (server, mut writes, mut arrival_time) = (&state.worker.server, BTreeMap::new(), None);
        for number in self.pipeline.close_batch(&self.flights.running[key].batch) {
            let command = self.pipeline.get_command(number);
            if let Some(write) = &command.payload.write
                && error == LinkError::Lost
                && !is_bug_planted("repeat_lost_write")
            {
                arrival_time = arrival_time.max(Some(write.arrival.time));
                let latest = writes.entry(server.slot_map.get_namespace(command.slot)).or_default();
                *latest = (command.epoch, command.slot).max(*latest);
            } else {
                self.refuse_command(number, Refusal::Unreachable, now);
            }
        }
        let flight = &self.flights.running[key];
        let Some((link, arrival_time)) = flight.link.clone().zip(arrival_time) else {
            assert!(writes.is_empty(), "this node has reported no outcome for a write");
            return drop(self.flights.running.remove(key));
        };
        let deadline = self.write_deadlines.get_reply_deadline(arrival_time);
        let settlement = wait_until_settled(state.worker.clone(), link, writes, deadline);
        let settlements = self.flights.settlements.get_or_insert_default();
        settlements.push(settlement.map(move |is_settled| (key, is_settled)).boxed());
    }

    #[inline]
    fn set_accepted(&mut self, number: CommandNumber, is_accepted: bool) -> &mut Part {
        let part = &mut self.pipeline.get_command_mut(number).payload;
        match (std::mem::replace(&mut part.is_accepted, is_accepted), is_accepted) {
            (false, true) => self.unaccepted_bytes -= part.request.get_length(),
            (true, false) => self.unaccepted_bytes += part.request.get_length(),
            _ => {}
        }
        part
    }

    pub(super) fn refuse_command(&mut self, number: CommandNumber, refusal: Refusal, now: Instant) {
        self.set_accepted(number, false);
        self.hedges.needs_pass |= refusal.is_unrouted();
        self.pipeline.refuse_command(number, refusal, now);
    }

    fn apply_refusal(
        &mut self,
        key: usize,
        number: CommandNumber,
        mut refusal: Refusal,
        state: &mut ConnectionState<'_>,
        now: Instant,
    ) {
        let (server, command) = (&state.worker.server, self.pipeline.get_command_mut(number));
        match (refusal, &mut command.payload.write) {
            (Refusal::NoOwner { epoch }, _) if epoch > command.epoch => {
                server.links.record_epoch(server.slot_map.get_namespace(command.slot), epoch);
                refusal = Refusal::Retry;
            }
            // A read behind a write shares its refusal, also on a node that serves reads.
            (Refusal::NoOwner { epoch: 0 }, None)
                if command.access == Access::PlainRead && command.predecessor.is_none() =>
            {
                if let Some(link) = &self.flights.running[key].link {
                    record_probe("server.read_refused_before_takeover");
                    let namespace = server.slot_map.get_namespace(command.slot);
                    link.owner_polls.record_refusal(namespace, command.epoch, now);
                }
            }
            (Refusal::Overtaken { needs_hold }, Some(write)) => {
                record_probe("server.forwarded_write_overtaken");
                state.gate.request_overtaken_write_check(write.arrival, write.is_continuation());
                if needs_hold {
                    state.gate.request_hold(write.arrival);
                }
                write.awaited_check_number = Some(state.gate.get_finished_check_count());
            }
            _ => {}
        }
        self.refuse_command(number, refusal, now);
    }

    /// Delivers the `failure` of a command that the pipeline has finished.
    #[cold]
    pub(super) fn fail_part(
        &mut self,
        number: CommandNumber,
        failure: Failure,
        state: &mut ConnectionState<'_>,
    ) {
        let Part { sequence, index, ref write, ref watch, .. } = *self.set_accepted(number, true);
        watch.iter().for_each(|watch| watch.0.record_failure());
        if matches!(failure, Failure::WriteExpired) {
            state.worker.metrics.lock().counters.expired_writes_total += 1;
        }
        // The expiry commands behind a refused write share its result, unless an earlier write needs them.
        if !failure.may_apply()
            && write.as_ref().is_some_and(|write| write.inherited != Some(AdmissionResult::Queued))
        {
            let result = match failure.get_cause() {
                Cause::QueueFull => Some(AdmissionResult::QueueFull),
                Cause::Superseded => Some(AdmissionResult::Superseded),
                _ => None,
            };
            let later_writes = (self.pipeline.list_later_payloads(number))
                .filter_map(|part| Some((part.sequence, part.write.as_mut()?)))
                .take_while(|(_, write)| write.inherited.is_some());
            state.gate.record_forwarded_refusal(sequence, result);
            for (sequence, write) in later_writes.take(MAX_CONTINUATION_COUNT as usize) {
                write.inherited = result;
                state.gate.record_forwarded_refusal(sequence, result);
            }
        }
        match index {
            None => state.replies.finish_forwarded(sequence, Err(failure)),
            Some(_) => self.finish_split_part(number, Err(failure), state),
        }
    }

    fn finish_split_part(
        &mut self,
        number: CommandNumber,
        result: Result<&[u8], Failure>,
        state: &mut ConnectionState<'_>,
    ) {
        const INVARIANT: &str = "the command has several parts";
        let part = self.pipeline.get_command(number);
        let (sequence, is_write) = (part.payload.sequence, part.access.is_write());
        let command = self.split_commands.get_mut(&sequence).expect(INVARIANT);
        self.heap_bytes -= command.get_size_bytes();
        match command.add_result(
            &state.worker.server,
            part.payload.index.expect(INVARIANT),
            result,
            is_write,
        ) {
            Some(result) => {
                self.split_commands.remove(&sequence);
                state.replies.finish_forwarded(sequence, result);
            }
            None => self.heap_bytes += command.get_size_bytes(),
        }
    }
}
