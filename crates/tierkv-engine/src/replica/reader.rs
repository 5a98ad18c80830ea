//! Linearizable reads of a replica (Q5, Q6, Q8). The caller supplies the marks of the term's witnesses.

use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_format::{Key, Record, Term};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, timeout_at};

use super::handle::{Command, Replica};
use crate::clock::TimeBounds;
use crate::commit::Mark;
use crate::engine::Engine;
use crate::error::ReadError;
use crate::snapshot::{LoadedRead, Snapshot, get_live_record};

/// Why only the owner can answer a read. None of these says anything about the key.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum ReplicaRefusal {
    #[error("this node is not the replica of an open term")]
    NoTerm,
    #[error("too few witnesses reported a mark")]
    Unconfirmed,
    #[error("the replica lacks a batch that may be visible")]
    Behind,
    #[error("the reply may depend on an expiry that the owner has not confirmed")]
    UncertainExpiry,
    #[error("a row is not cached")]
    NotCached,
    /// A replica pins no object, so this does not imply damage.
    #[error("a row cannot be loaded")]
    Unreadable,
}

impl From<ReadError> for ReplicaRefusal {
    fn from(_: ReadError) -> Self {
        Self::Unreadable
    }
}

/// Where a replica may look for a row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ReadScope {
    /// RAM and the SSD.
    Caches,
    Store,
}

/// Answers the reads that arrived before one round of marks started.
pub struct ReplicaReader {
    engine: Arc<Engine>,
    replica: Arc<Replica>,
    mark: Mark,
}

impl Replica {
    /// Returns the term of the owner's latest manifest. It may name another replica, or have ended.
    pub fn get_term(&self) -> Option<Arc<Term>> {
        let state = self.state.borrow();
        state.term.clone().filter(|_| state.rows.is_some())
    }
}

impl ReplicaReader {
    /// `mark` covers those that `k - r + 1` witnesses reported. `r` witnesses reported `held_batch` or later.
    pub async fn open(
        engine: Arc<Engine>,
        replica: Arc<Replica>,
        mark: Mark,
        held_batch: u64,
    ) -> Result<Self, ReplicaRefusal> {
        let is_behind = || replica.get_visible_batch() < Some(mark.batch);
        let held_batch = if is_bug_planted("visible_on_receipt") { u64::MAX } else { held_batch };
        if replica.get_visible_batch() < Some(held_batch) {
            replica.run_command(|sender| Command::Publish(mark.term, held_batch, sender)).await;
        }
        if is_behind() && !is_bug_planted("replica_ignores_marked_batch") {
            return Err(ReplicaRefusal::Behind);
        }
        Ok(Self { engine, replica, mark })
    }

    /// Reads `keys`, which share a slot, from one snapshot. The reply needs no further confirmation.
    /// See [`LoadedRead::resolve_expiry`] for `is_same_reply`. It ends within `read_timeout`.
    pub async fn read_keys(
        &self,
        keys: &[Key<'_>],
        scope: ReadScope,
        is_same_reply: impl Fn(&Snapshot, &Snapshot) -> bool,
    ) -> Result<Snapshot, ReplicaRefusal> {
        let Self { engine, replica, mark } = self;
        // The requests before the closed time must be in the view, and the view's batches before the clock.
        let (_pin, closed_ms) = (replica.pin_loads(), replica.state.borrow().closed_ms);
        let rows = replica.get_rows().ok_or(ReplicaRefusal::NoTerm)?;
        let view = rows.create_view(keys, |_| Ok(None))?;
        let clock_ms = {
            // A promotion, a FLUSHALL and an ingest change the rows only after the term.
            let state = replica.state.borrow();
            let is_in_term = state.term.as_ref().is_some_and(|term| term.number == mark.term);
            (is_in_term && state.rows.is_some())
                .then_some(state.clock_ms)
                .ok_or(ReplicaRefusal::NoTerm)?
        };
        let own_time = engine.time_source.get_time();
        let marked_ms =
            if is_bug_planted("replica_ignores_marked_clock") { 0 } else { mark.clock_ms };
        let now_ms = own_time.now_ms.max(clock_ms).max(marked_ms);
        let time = TimeBounds { now_ms, latest_ms: own_time.latest_ms.max(now_ms) };
        if time.latest_ms > mark.horizon.time_ms && !is_bug_planted("replica_ignores_horizon") {
            record_probe("engine.replica_passed_horizon");
            return Err(ReplicaRefusal::UncertainExpiry);
        }
        let deadline = Instant::now() + engine.config.read_timeout.get();
        let records: SmallVec<[Record; 1]> = match (&view.runs, scope) {
            (None, _) => view.list_ram_records().cloned().collect(),
            (Some(runs), ReadScope::Caches) => {
                let load = rows.load_cached_sources(view.sources, runs);
                timeout_at(deadline, load).await.ok().flatten().ok_or(ReplicaRefusal::NotCached)?
            }
            (Some(runs), ReadScope::Store) => {
                rows.load_sources(view.sources, runs, deadline).await?
            }
        };
        // A queued request may have used data that has expired since the closed time, and changed any part of its row.
        for record in
            records.iter().filter(|record| record.view().has_expired_data(time.latest_ms + 1))
        {
            let (closed_record, _) = get_live_record(record, closed_ms)?;
            if closed_record
                .is_some_and(|record| record.view().has_expired_data(time.latest_ms + 1))
                && !is_bug_planted("replica_expires_by_own_clock")
            {
                record_probe("engine.replica_expiry_refused");
                return Err(ReplicaRefusal::UncertainExpiry);
            }
        }
        let read = LoadedRead {
            records,
            record_indexes: None,
            time,
            published_clock_ms: closed_ms,
            queued: None,
        };
        let snapshot = read.resolve_expiry(is_same_reply).await?;
        engine.counters.replica_reads_total.inc();
        Ok(Snapshot { required_clock_ms: 0, ..snapshot })
    }
}
