//! Keeps a replica from answering while a write is overdue (R4, Q8).
//!
//! A replica knows no queued request. It refuses a row that has an expiry since the closed time, which covers
//! a request that uses only that row's published data. Every other use of an expiry is *hidden*. The witnesses
//! hold a *horizon*, at which the replica stops, and a request runs only if its hidden expiry does not precede it.

use std::collections::VecDeque;
use std::sync::Arc;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use super::transaction::Transaction;
use super::writer::{WriteState, Writer};

/// The horizon without a hidden expiry. It has a short encoding.
const MAX_HORIZON_MS: u64 = 1 << 48;
const MIN_RENEWAL_INTERVAL_MS: u64 = 100;

struct BatchExpiries {
    batch: u64,
    /// The earliest expiry time that a request has used, and that the published row may lack.
    hidden_ms: u64,
    /// The earliest expiry time that a write has given to a row which had no earlier one.
    lowered_ms: u64,
}

#[derive(Default)]
pub(super) struct HorizonState {
    /// No round of a replica can find only later horizons. It is 0 outside a term.
    limit_ms: u64,
    /// A request waits for this lower limit, and every later request waits behind it.
    requested_ms: Option<u64>,
    /// When the limit may rise.
    renewal_ms: u64,
    /// Of the unpublished batches that have such times, in order.
    batches: VecDeque<BatchExpiries>,
}

/// What a transaction's inputs tell about its rows on a replica.
#[derive(Clone, Copy)]
pub(super) struct InputExpiry {
    /// That of the live data, or `u64::MAX`.
    pub earliest_ms: u64,
    pub is_queued: bool,
}

impl HorizonState {
    pub fn is_request_waiting(&self) -> bool {
        self.requested_ms.is_some()
    }

    fn find_earliest_ms(&self, get_time_ms: fn(&BatchExpiries) -> u64) -> u64 {
        self.batches.iter().map(get_time_ms).min().unwrap_or(u64::MAX)
    }

    /// Returns whether a request with `hidden_ms` may run. If not, it pauses the evaluation.
    #[inline]
    pub fn admit_request(&mut self, hidden_ms: u64, now_ms: u64) -> bool {
        if hidden_ms >= self.limit_ms {
            return true;
        }
        record_probe("engine.write_waits_for_horizon");
        // The margin spares the next requests a round.
        self.requested_ms = Some(hidden_ms - hidden_ms.saturating_sub(now_ms) / 4);
        false
    }

    /// Records a request whose reply waits for `batch`.
    #[inline]
    pub fn record_request(&mut self, batch: u64, hidden_ms: u64, lowered_ms: u64) {
        if hidden_ms.min(lowered_ms) == u64::MAX {
            return;
        }
        match self.batches.back_mut() {
            Some(last) if last.batch >= batch => {
                last.hidden_ms = last.hidden_ms.min(hidden_ms);
                last.lowered_ms = last.lowered_ms.min(lowered_ms);
            }
            _ => self.batches.push_back(BatchExpiries { batch, hidden_ms, lowered_ms }),
        }
    }

    pub fn remove_batches(&mut self, last_batch: u64) {
        while self.batches.pop_front_if(|expiries| expiries.batch <= last_batch).is_some() {}
    }
}

impl WriteState {
    /// Returns the last time at which the results of `transaction` hold, if a replica cannot find that in
    /// the row, and otherwise `u64::MAX`.
    #[inline]
    pub fn find_hidden_expiry_ms(&self, transaction: &Transaction, input: InputExpiry) -> u64 {
        let Some(used_ms) = transaction.time.get_used_expiry_ms() else { return u64::MAX };
        let is_grouped = |position| self.expiry_dependencies.is_grouped(position);
        let has_other_keys = transaction.may_have_several_keys()
            || transaction.list_data_positions().any(is_grouped)
            || self.queued_clear_batch.is_some();
        let is_unpublished = used_ms < input.earliest_ms
            || (input.is_queued
                && used_ms >= self.horizon.find_earliest_ms(|each| each.lowered_ms));
        let is_hidden = (has_other_keys && !is_bug_planted("horizon_ignores_other_keys"))
            || (is_unpublished && !is_bug_planted("horizon_ignores_queued_expiry"));
        if is_hidden { used_ms.saturating_sub(1) } else { u64::MAX }
    }
}

/// A new horizon for the marks.
pub(crate) enum HorizonChange {
    /// It needs a quorum, and then [`Writer::lower_horizon`].
    Lower(u64),
    Raise(u64),
}

impl Writer {
    /// Returns the change that is due, and the time until the next one. Only one task may call it.
    pub fn plan_horizon(&self, has_term: bool) -> (Option<HorizonChange>, u64) {
        let horizon = &mut self.state.lock().horizon;
        if !has_term {
            return ((horizon.limit_ms > 0).then_some(HorizonChange::Lower(0)), u64::MAX);
        } else if let Some(requested_ms) = horizon.requested_ms {
            return (Some(HorizonChange::Lower(requested_ms)), 0);
        } else if horizon.limit_ms == MAX_HORIZON_MS {
            return (None, u64::MAX);
        }
        let (now_ms, mut change) = (self.context.clock.get_time().now_ms, None);
        if now_ms >= horizon.renewal_ms || horizon.limit_ms == 0 {
            let horizon_ms = horizon.find_earliest_ms(|each| each.hidden_ms).min(MAX_HORIZON_MS);
            change = (horizon_ms > horizon.limit_ms).then_some(HorizonChange::Raise(horizon_ms));
            horizon.limit_ms = horizon.limit_ms.max(horizon_ms);
            horizon.renewal_ms = compute_renewal_ms(horizon.limit_ms, now_ms);
        }
        (change, horizon.renewal_ms - now_ms)
    }

    /// Evaluates the waiting requests, because every round of a replica now finds `horizon_ms` or less.
    pub fn lower_horizon(self: &Arc<Self>, horizon_ms: u64) {
        let mut state = self.lock_in_order();
        state.horizon.renewal_ms =
            compute_renewal_ms(horizon_ms, self.context.clock.get_time().now_ms);
        state.horizon.limit_ms = horizon_ms;
        if state.horizon.requested_ms.take().is_some() {
            self.finish_all_loads(&mut state);
        }
    }
}

fn compute_renewal_ms(horizon_ms: u64, now_ms: u64) -> u64 {
    now_ms + (horizon_ms.saturating_sub(now_ms) / 3).max(MIN_RENEWAL_INTERVAL_MS)
}
