//! Keeps a forwarded write together with the expiry commands behind it (F6).
//!
//! An `EXPIRE` that misses the message of its `HSET` waits for the response to that. In an outage this
//! takes all of `write_timeout`, and the row would commit without an expiry time.

use std::sync::{Arc, OnceLock};

use tierkv_format::Position;
use tokio::time::Instant;

use crate::connection::write_gate::MAX_CONTINUATION_COUNT;
use crate::connection::{OperationResult, RequestBatch, WriteKind};
use crate::failure::Failure;

/// How the first write of a chain ended.
enum Outcome {
    /// It may apply. The time is that of its reply.
    Started(Instant),
    Refused(OperationResult),
}

/// A write's membership in a *chain*: one write, and the expiry commands for its key that directly follow.
#[derive(Default)]
pub(super) struct ChainMember {
    outcome: Arc<OnceLock<Outcome>>,
    /// In a continuation, [`Chain::earlier_outcome`].
    earlier_outcome: Option<Arc<OnceLock<Outcome>>>,
    pub is_continuation: bool,
}

impl ChainMember {
    /// Records the final `result` of this write.
    pub fn record_result(&self, result: &OperationResult) {
        if !self.is_continuation {
            self.outcome.get_or_init(|| match result {
                Ok(reply) if reply.starts_with(b"-OOM") || reply.starts_with(b"-UNAVAILABLE") => {
                    Outcome::Refused(result.clone())
                }
                Ok(_) | Err(Failure::Indeterminate(_)) => Outcome::Started(Instant::now()),
                Err(_) => Outcome::Refused(result.clone()),
            });
        }
    }

    /// If the first write was refused, an earlier one that has started still needs the expiry.
    fn get_outcome(&self) -> Option<&Outcome> {
        match (self.outcome.get()?, self.earlier_outcome.as_deref().and_then(OnceLock::get)) {
            (Outcome::Refused(_), Some(earlier @ Outcome::Started(_))) => Some(earlier),
            (outcome, _) => Some(outcome),
        }
    }

    /// Returns the time from which the timeouts of a continuation run, if the first write has started.
    pub fn get_renewal_time(&self) -> Option<Instant> {
        let Outcome::Started(time) = self.get_outcome()? else { return None };
        Some(*time)
    }

    /// Returns the error of the first write, if it was refused.
    pub fn get_refusal(&self) -> Option<OperationResult> {
        let Outcome::Refused(result) = self.get_outcome()? else { return None };
        Some(result.clone())
    }
}

struct Chain {
    position: Position,
    /// That of the first write.
    deadline: Instant,
    continuation_count: u32,
    outcome: Arc<OnceLock<Outcome>>,
    /// That of the oldest unanswered write to the key that directly preceded the first write.
    earlier_outcome: Option<Arc<OnceLock<Outcome>>>,
}

/// The chain of a connection's latest write.
#[derive(Default)]
pub(super) struct Continuations(Option<Chain>);

impl Continuations {
    pub fn is_continuation(&self, position: Position, kind: WriteKind, now: Instant) -> bool {
        kind == WriteKind::Expiry
            && self.0.as_ref().is_some_and(|chain| {
                chain.position == position
                    && chain.continuation_count < MAX_CONTINUATION_COUNT
                    && (now < chain.deadline
                        || !matches!(chain.outcome.get(), Some(Outcome::Refused(_))))
            })
    }

    /// Adds a write of `batch`. `target` is its first key and its kind, unless it has several slots.
    pub fn add_write(
        &mut self,
        target: Option<(Position, WriteKind)>,
        batch: &RequestBatch,
    ) -> ChainMember {
        if target
            .is_some_and(|(position, kind)| self.is_continuation(position, kind, batch.start_time))
            && let Some(chain) = &mut self.0
        {
            chain.continuation_count = match chain.outcome.get() {
                // The next write may be a retry of this one, which needs its own decision.
                Some(Outcome::Refused(_)) => MAX_CONTINUATION_COUNT,
                _ => chain.continuation_count + 1,
            };
            return ChainMember {
                outcome: chain.outcome.clone(),
                earlier_outcome: chain.earlier_outcome.clone(),
                is_continuation: true,
            };
        }
        let (member, deadline) = (ChainMember::default(), batch.deadline);
        let earlier_outcome = (self.0.take())
            .filter(|chain| target.is_some_and(|(position, _)| position == chain.position))
            .and_then(|chain| {
                let mut outcomes = chain.earlier_outcome.into_iter().chain([chain.outcome]);
                outcomes.find(|outcome| outcome.get().is_none())
            });
        self.0 = target.filter(|(_, kind)| kind.stores_data()).map(|(position, _)| Chain {
            position,
            deadline,
            continuation_count: 0,
            outcome: member.outcome.clone(),
            earlier_outcome,
        });
        member
    }
}
