//! Keeps a forwarded write together with the expiry commands behind it (F6).
//!
//! An `EXPIRE` that misses the message of its `HSET` waits for the response to that. In an outage this
//! takes all of `write_timeout`, and the row would commit without an expiry time.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use tierkv_format::Position;
use tokio::time::Instant;

use crate::connection::write_gate::MAX_CONTINUATION_COUNT;
use crate::connection::{OperationResult, RequestBatch, WriteKind};
use crate::failure::Failure;

/// How the first write of a chain ended.
struct Outcome {
    reply_time: Instant,
    /// Its error, if it certainly had no effect.
    refusal: Option<OperationResult>,
}

/// A write's membership in a *chain*: one write, and the expiry commands for its key that directly follow.
pub(super) struct ChainMember {
    outcome: Arc<OnceLock<Outcome>>,
    /// See [`Chain::has_started_write`].
    has_started_write: Arc<AtomicBool>,
    pub is_continuation: bool,
    /// The key of an expiry command.
    expiry_position: Option<Position>,
    /// When a write of that key, for which the command had waited, was answered and may apply.
    earlier_reply_time: Option<Instant>,
}

/// Returns whether a write with the final `result` has applied or may still apply.
pub(super) fn may_apply(result: &OperationResult) -> bool {
    match result {
        Ok(reply) => !reply.starts_with(b"-OOM") && !reply.starts_with(b"-UNAVAILABLE"),
        Err(failure) => matches!(failure, Failure::Indeterminate(_)),
    }
}

impl ChainMember {
    /// Records the final `result` of this write.
    pub fn record_result(&self, result: &OperationResult) {
        if !self.is_continuation {
            let refusal = (!may_apply(result)).then(|| result.clone());
            self.has_started_write.fetch_or(refusal.is_none(), Ordering::Relaxed);
            self.outcome.get_or_init(|| Outcome { reply_time: Instant::now(), refusal });
        }
    }

    /// Records that earlier writes of the connection to `sorted_positions` are answered, and may apply.
    pub fn record_earlier_writes(&mut self, sorted_positions: &[Position]) {
        if self.expiry_position.is_some_and(|own| sorted_positions.binary_search(&own).is_ok()) {
            self.earlier_reply_time.get_or_insert_with(Instant::now);
        }
    }

    /// Returns the time from which the timeouts of an expiry command run, if a write of its key has started.
    pub fn get_renewal_time(&self) -> Option<Instant> {
        let outcome = self.outcome.get().filter(|_| self.has_started_write.load(Ordering::Relaxed));
        outcome.map(|outcome| outcome.reply_time).max(self.earlier_reply_time)
    }

    /// Returns the error of the first write, if it was refused and no earlier one needs the expiry.
    pub fn get_refusal(&self) -> Option<OperationResult> {
        self.outcome.get().filter(|_| self.get_renewal_time().is_none())?.refusal.clone()
    }
}

struct Chain {
    position: Position,
    /// That of the first write.
    deadline: Instant,
    continuation_count: u32,
    outcome: Arc<OnceLock<Outcome>>,
    /// The first write may apply, or one of the writes to its key that directly preceded it.
    has_started_write: Arc<AtomicBool>,
}

impl Chain {
    fn is_refused(&self) -> bool {
        self.outcome.get().is_some_and(|outcome| outcome.refusal.is_some())
    }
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
                    && (now < chain.deadline || !chain.is_refused())
            })
    }

    /// Adds a write of `batch`. `target` is its first key and its kind, unless it has several slots.
    pub fn add_write(
        &mut self,
        target: Option<(Position, WriteKind)>,
        batch: &RequestBatch,
    ) -> ChainMember {
        let expiry_position =
            target.and_then(|(position, kind)| (kind == WriteKind::Expiry).then_some(position));
        if target
            .is_some_and(|(position, kind)| self.is_continuation(position, kind, batch.start_time))
            && let Some(chain) = &mut self.0
        {
            chain.continuation_count = match chain.is_refused() {
                // The next write may be a retry of this one, which needs its own decision.
                true => MAX_CONTINUATION_COUNT,
                false => chain.continuation_count + 1,
            };
            return ChainMember {
                outcome: chain.outcome.clone(),
                has_started_write: chain.has_started_write.clone(),
                is_continuation: true,
                expiry_position,
                earlier_reply_time: None,
            };
        }
        let previous = self.0.take().filter(|chain| {
            target.is_some_and(|(position, _)| position == chain.position)
                && chain.continuation_count == 0
                && batch.arrival.time < chain.deadline
        });
        let needs_expiry = |kind: WriteKind| {
            kind.stores_data() || (kind == WriteKind::Delete && previous.is_some())
        };
        let target = target.filter(|(_, kind)| needs_expiry(*kind));
        let has_started_write = previous.map(|chain| chain.has_started_write).unwrap_or_default();
        let member = ChainMember {
            outcome: Arc::default(),
            has_started_write,
            is_continuation: false,
            expiry_position,
            earlier_reply_time: None,
        };
        self.0 = target.map(|(position, _)| Chain {
            position,
            deadline: batch.deadline,
            continuation_count: 0,
            outcome: member.outcome.clone(),
            has_started_write: member.has_started_write.clone(),
        });
        member
    }
}
