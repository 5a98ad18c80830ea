//! Reports the outcomes of a stream: a refusal at once, and any other outcome in request order.

use tierkv_runtime::instrument::is_bug_planted;

use super::stream::Stream;
use super::{Origin, Responder};
use crate::failure::Failure;
use crate::handlers::Session;
use crate::link::{ResponseHeader, encode_outcome};
use crate::monitoring::{ClientLabel, LatencyRecorder};
use crate::pipeline::{CommandNumber, Outcome, Refusal};

/// A command with entries in the reply queue. A transaction has one for each request.
pub(super) struct StartedCommand {
    pub number: CommandNumber,
    /// The sequence number after its last entry.
    pub end_sequence: u64,
    pub slot: u16,
    /// Its remaining entries are discarded.
    pub is_reported: bool,
}

#[cold]
fn convert_failure<R>(failure: Failure) -> Outcome<R> {
    match failure {
        Failure::StaleConnection => Outcome::Refused(Refusal::Unreachable),
        failure => failure.to_refusal().map_or(Outcome::Failed(failure), Outcome::Refused),
    }
}

impl Stream {
    /// `started_index` is that of the batch of the latest step. Returns whether any reply was released.
    #[inline]
    pub(super) fn send_responses(
        &mut self,
        origin: &Origin,
        started_index: Option<usize>,
        responder: &mut impl Responder,
    ) -> bool {
        let old_sequence = self.session.replies.get_first_sequence();
        if let Some(index) = started_index {
            let batch = &self.batches[index];
            let needs_response = batch.header.needs_acceptance || batch.started_count == 0;
            if !self.refusals.is_empty() || (batch.descriptor_bytes == 0 && needs_response) {
                self.send_response(origin, index, responder);
            }
        }
        while !self.started.is_empty() && self.session.replies.is_first_ready() {
            self.send_response(origin, 0, responder);
        }
        let Session { replies, router, .. } = &mut self.session;
        router.release_closed_guards(replies.get_first_sequence()..replies.get_next_sequence());
        replies.get_first_sequence() > old_sequence
    }

    /// Sends the refusals of the latest step, and the replies that are ready if `index` is 0.
    fn send_response(&mut self, origin: &Origin, index: usize, responder: &mut impl Responder) {
        let Self {
            session: Session { replies, router, .. },
            batches,
            started,
            refusals,
            refused_slots,
            ..
        } = self;
        let batch = &mut batches[index];
        let is_started = batch.descriptor_bytes == 0;
        let header = ResponseHeader {
            is_accepted: is_started && std::mem::take(&mut batch.header.needs_acceptance),
            is_delegation_refused: batch.header.witness_digest.is_some_and(|digest| {
                !origin.worker.routes.check_delegation(router.list_guards(), digest)
                    && !is_bug_planted("no_delegation_check")
            }),
            witnesses: (router.list_guards().next())
                .filter(|_| batch.header.needs_witnesses)
                .and_then(|guard| guard.list_witnesses()),
        };
        responder.send_response(batch.request_number, |output| {
            header.encode_to(output);
            for (number, refusal) in refusals.drain(..) {
                encode_outcome(number, Outcome::Refused(refusal), output);
            }
            let client = ClientLabel { peer_address: &origin.peer_address, user: None };
            let mut recorder = LatencyRecorder::new(&origin.worker, client);
            while index == 0 && batch.started_count > 0 {
                let command = &mut started[0];
                let is_last = replies.get_first_sequence() + 1 == command.end_sequence;
                let report = |result: Result<&[u8], Failure>| {
                    // The client got `QUEUED` for a command that aborts its transaction here.
                    let is_queued = !is_last && result.as_ref().is_ok_and(|reply| reply[0] == b'+');
                    if !is_queued && !std::mem::replace(&mut command.is_reported, true) {
                        let outcome = result.map_or_else(convert_failure, Outcome::Completed);
                        if let Outcome::Refused(refusal) = outcome {
                            refused_slots.insert(command.slot, refusal);
                        }
                        encode_outcome(command.number, outcome, output);
                    }
                };
                if !replies.try_release_first(&mut recorder, report) {
                    break;
                } else if is_last {
                    started.pop_front();
                    batch.started_count -= 1;
                }
            }
            is_started && batch.started_count == 0
        });
        if is_started && batches[index].started_count == 0 {
            batches.remove(index);
        }
    }
}
