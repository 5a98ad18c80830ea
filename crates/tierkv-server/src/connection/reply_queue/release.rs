//! Decides when the first reply leaves, and which error replaces it.

use std::task::{Poll, ready};

use tierkv_commands::{Protocol, ReplyWriter};
use tierkv_runtime::instrument::record_probe;

use super::entries::Entry;
use super::{ReplyQueue, may_apply};
use crate::connection::ReleaseCondition;
use crate::connection::byte_queue::ByteQueue;
use crate::failure::{Failure, Redirect};
use crate::monitoring::{ClientLabel, LatencyRecorder};
use crate::worker::Worker;

impl ReplyQueue {
    /// Returns whether the first reply waits for [`Self::stop_withholding`].
    #[inline]
    pub(in crate::connection) fn is_withholding(&self) -> bool {
        self.redirects.is_withholding()
    }

    /// Lets the redirects of all current entries leave.
    pub(in crate::connection) fn stop_withholding(&mut self) {
        self.redirects.stop_withholding(self.get_next_sequence());
    }

    /// Moves the replies that are ready to `output`, and returns whether there were any.
    /// `record_redirect` gets each redirect that the router does not know, before it is sent.
    #[inline]
    pub(in crate::connection) fn release_replies(
        &mut self,
        output: &mut ByteQueue,
        worker: &Worker,
        client: ClientLabel<'_>,
        mut record_redirect: impl FnMut(u16, &Redirect),
    ) -> bool {
        let start_sequence = self.get_first_sequence();
        if self.is_withholding()
            || self.is_empty()
            || self.batches.get_finished().is_none()
            || !self.entries.get_entry(start_sequence).is_finished()
        {
            return false;
        }
        let mut recorder = LatencyRecorder::new(worker, client);
        recorder.write_reply_time = self.write_reply_time;
        while let Some(batch) = self.batches.get_finished() {
            let end_sequence = batch.end_sequence;
            recorder.select_batch(batch.start_time);
            if batch.is_confirmed() && !self.redirects.has_repetitions() {
                let exec_sequence = (self.uncommitted_exec_sequence)
                    .filter(|sequence| *sequence >= self.get_first_sequence());
                let inspected_sequence =
                    self.audit_events.get_first_sequence().min(exec_sequence.unwrap_or(u64::MAX));
                self.entries.release_plain_prefix(
                    end_sequence.min(inspected_sequence),
                    output,
                    &mut recorder,
                    &worker.buffer_pool,
                );
            }
            if self.get_first_sequence() == end_sequence {
                self.batches.remove_oldest();
            } else if !self.release_entry(output, &mut recorder, &mut record_redirect) {
                break;
            }
        }
        self.write_reply_time = recorder.write_reply_time;
        let first_sequence = self.get_first_sequence();
        self.writes.remove_before(first_sequence);
        self.redirects.remove_before(first_sequence);
        first_sequence > start_sequence
    }

    /// Releases the first entry, and returns false if it must wait.
    fn release_entry(
        &mut self,
        output: &mut ByteQueue,
        recorder: &mut LatencyRecorder<'_>,
        record_redirect: &mut impl FnMut(u16, &Redirect),
    ) -> bool {
        let sequence = self.get_first_sequence();
        let Entry { label, condition, .. } = *self.entries.get_entry(sequence);
        let Poll::Ready(failure) = self.get_first_failure() else { return false };
        if failure.as_ref().and_then(Failure::to_refusal).is_some() && self.is_recallable(sequence)
        {
            return false;
        }
        if let Some(Failure::Redirect(redirect)) = &failure {
            if self.redirects.try_withhold(redirect, sequence) {
                return false;
            }
            // A repetition must not renew the redirect, or it would never end on a busy connection.
            if let Some(slot) = label.slot
                && condition != ReleaseCondition::Immediate
                && self.redirects.find_repetition(slot, sequence).is_none()
            {
                record_redirect(slot, redirect);
                self.redirects.record_sent(slot, redirect, self.get_next_sequence());
            }
        }
        recorder.record_command(label, condition);
        let failure =
            failure.map(|failure| self.redirect_filter.filter_failure(sequence, label, failure));
        failure.iter().for_each(|failure| recorder.record_failure(failure));
        self.has_released_failure |= failure.as_ref().is_some_and(Failure::is_transient);
        if failure.is_some() {
            self.last_failure_sequence = Some(sequence);
        }
        let is_indeterminate = failure.as_ref().is_some_and(Failure::may_apply);
        if is_indeterminate {
            self.last_indeterminate_sequence = Some(sequence);
        }
        if is_indeterminate || (failure.is_some() && self.is_failing()) {
            self.failure_end_sequence = Some(sequence + 1);
        }
        self.entries.remove_first(|reply| {
            self.audit_events.record_reply(sequence, reply, failure.as_ref());
            self.uncommitted_exec_sequence.take_if(|exec_sequence| {
                *exec_sequence == sequence
                    && failure.is_none()
                    && matches!(reply, [b'*', b'0'..=b'9', ..])
            });
            match failure {
                None => output.buffer.extend_from_slice(reply),
                Some(failure) => ReplyWriter::new(&mut output.buffer, Protocol::Resp2)
                    .write_error(failure.describe(label.slot.unwrap_or(0))),
            }
        });
        true
    }

    /// Returns whether the queue has a reply that waits for nothing.
    #[inline]
    pub(in crate::connection) fn is_first_ready(&self) -> bool {
        !self.is_empty() && self.get_first_failure().is_ready()
    }

    /// Passes the first reply or its failure to `report`, for an entry node. Returns false if it must wait.
    #[inline]
    pub(in crate::connection) fn try_release_first(
        &mut self,
        recorder: &mut LatencyRecorder<'_>,
        report: impl FnOnce(Result<&[u8], Failure>),
    ) -> bool {
        let sequence = self.get_first_sequence();
        let Poll::Ready(failure) = self.get_first_failure() else { return false };
        let Entry { label, condition, .. } = *self.entries.get_entry(sequence);
        let batch = self.batches.get_finished().expect("the first reply is ready");
        recorder.select_batch(batch.start_time);
        recorder.record_command(label, condition);
        if batch.end_sequence == sequence + 1 {
            self.batches.remove_oldest();
        }
        match (&failure, label.slot) {
            (Some(Failure::Redirect(redirect)), Some(slot)) => {
                self.redirects.record_sent(slot, redirect, self.get_next_sequence())
            }
            (None | Some(Failure::NoCredit { .. }), _) => {}
            (Some(failure), _) => recorder.record_failure(failure),
        }
        self.entries.remove_first(|reply| report(failure.map_or(Ok(reply), Err)));
        self.writes.remove_before(sequence + 1);
        self.redirects.remove_before(sequence + 1);
        true
    }

    /// Returns the error that the first entry gets, or `Pending` if that is not decided yet.
    #[inline]
    pub(super) fn get_first_failure(&self) -> Poll<Option<Failure>> {
        let entry @ Entry { label, condition, .. } =
            self.entries.get_entry(self.get_first_sequence());
        let Some(batch) = self.batches.get_finished().filter(|_| entry.is_finished()) else {
            return Poll::Pending;
        };
        let own_failure = entry
            .get_failure()
            .or_else(|| batch.find_failed_confirmation(condition.get_confirmed_namespace()?));
        let Some(slot) = label.slot else { return Poll::Ready(own_failure.cloned()) };
        if let Some(redirect) = self.redirects.find_repetition(slot, self.get_first_sequence())
            && !may_apply(*condition, own_failure)
        {
            return Poll::Ready(Some(Failure::Redirect(redirect.clone())));
        }
        if let Some(failure) = own_failure.filter(|failure| failure.to_refusal().is_some())
            && ready!(self.writes.poll_may_apply_after(slot, self.get_first_sequence()))
        {
            record_probe("server.redirect_suppressed_by_later_write");
            return Poll::Ready(Some(match failure {
                Failure::NoCredit { .. } => Failure::ClientBuffersFull,
                _ => Failure::unavailable("this node lost the slot"),
            }));
        }
        Poll::Ready(own_failure.cloned())
    }
}
