//! Uses the replies of replicas, and decides when a refused read is hedged again.

use std::task::{Context, Poll};
use std::time::Duration;

use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::History;
use crate::connection::forwarding::forwarder::{ConnectionState, Forwarder};
use crate::link::{LinkEvent, ResponseHeader, decode_outcome};
use crate::pipeline::{Outcome, ReadGroup, Refusal};

const MIN_BACKOFF: Duration = Duration::from_micros(500);
const MAX_BACKOFF_SHIFT: u8 = 4;

impl History {
    /// Returns the history after `outcome`, which is no reply. It is `None` if the response lacks it.
    fn add_refusal<R>(self, outcome: Option<&Outcome<R>>, now: Instant) -> Self {
        let history = Self { is_closed: false, ..self };
        match outcome {
            Some(Outcome::Failed(_)) => Self { is_closed: true, ..history },
            Some(Outcome::Refused(Refusal::Retry)) if !self.is_uncached => {
                Self { is_uncached: true, ..history }
            }
            Some(&Outcome::Refused(Refusal::NoCredit { reply_bytes }))
                if reply_bytes > self.reply_bytes =>
            {
                Self { reply_bytes, ..history }
            }
            _ => {
                let backoff = MIN_BACKOFF * (1 << self.attempt_count.min(MAX_BACKOFF_SHIFT));
                Self { retry_time: Some(now + backoff), ..history }
            }
        }
    }
}

impl Forwarder {
    /// Returns whether any hedge has ended.
    #[inline]
    pub(in crate::connection::forwarding) fn poll_hedges(
        &mut self,
        context: &mut Context<'_>,
        state: &mut ConnectionState<'_>,
        now: Instant,
    ) -> bool {
        let mut has_progress = false;
        while let Some(mailbox) = self.hedges.mailbox.as_ref().filter(|_| !self.hedges.is_empty())
            && let Poll::Ready((tag, event)) = mailbox.poll_event(context)
        {
            let hedge = self.hedges.running.remove(tag as usize);
            let body = match &event {
                LinkEvent::Response { body, .. } => &body[..],
                LinkEvent::Failed(_) => &[],
            };
            self.apply_hedge_response(&hedge.groups, body, state, now);
            has_progress = true;
        }
        has_progress
    }

    /// `body` has the outcomes of the leading reads of `groups`, in their order.
    #[inline(never)]
    fn apply_hedge_response(
        &mut self,
        groups: &[ReadGroup],
        body: &[u8],
        state: &mut ConnectionState<'_>,
        now: Instant,
    ) {
        let (mut input, mut body_key, mut continued_slots) = (body, None, Vec::new());
        let (mut won_count, mut refused_count) = (0, 0);
        ResponseHeader::decode_from(&mut input);
        for group in groups {
            let history = self.hedges.histories.remove(&group.numbers[0]).unwrap_or_default();
            let mut is_usable = self.pipeline.accepts_replica_replies(group);
            let old_won_count = won_count;
            for &number in &group.numbers {
                let outcome = decode_outcome(&mut input, body.len());
                let outcome = outcome.filter(|(other, _)| *other == number).map(|pair| pair.1);
                refused_count += u64::from(!matches!(outcome, Some(Outcome::Completed(_))));
                match outcome {
                    _ if !is_usable || !self.pipeline.is_unfinished(number) => {}
                    Some(Outcome::Completed(range)) => {
                        self.pipeline.finish_hedged_read(number);
                        self.deliver_reply(number, body, &mut body_key, range, state);
                        won_count += 1;
                    }
                    outcome => {
                        if let Some(Outcome::Refused(Refusal::NoCredit { reply_bytes })) = outcome {
                            self.pipeline.expect_reply_bytes(reply_bytes as usize);
                        }
                        let history = history.add_refusal(outcome.as_ref(), now);
                        self.hedges.histories.insert(number, history);
                        is_usable = false;
                    }
                }
            }
            if self.pipeline.has_slot(group.slot) {
                self.hedges.needs_pass = true;
                continued_slots.extend((won_count > old_won_count).then_some(group.slot));
            }
        }
        for number in self.pipeline.list_outdated_commands(&continued_slots) {
            self.refuse_command(number, Refusal::Retry, now);
        }
        if won_count > 0 {
            record_probe("server.hedge_won");
        }
        let counters = &mut state.worker.metrics.lock().counters;
        counters.hedged_reads_won_total += won_count;
        counters.hedged_reads_refused_total += refused_count;
    }
}
