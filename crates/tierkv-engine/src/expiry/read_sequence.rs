//! Keeps a connection's reads of a key in order while one of them may wait for a commit (R4).
//!
//! Such a read can answer from queued writes. So each later read also takes those versions when it
//! starts, waits until the earlier reads have chosen their state, and uses the ones that are visible then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Poll, Waker};

use parking_lot::Mutex;
use tierkv_format::{Key, Position};
use tierkv_runtime::instrument::is_bug_planted;

/// The reads that have not chosen their state, by number.
type Turns = Arc<Mutex<BTreeMap<u64, Option<Waker>>>>;

/// The reads of one connection that may include queued writes.
#[derive(Default)]
pub struct ReadSequence {
    turns: Option<Turns>,
    next_number: u64,
    /// For each position, the number of its latest such read, and the last batch that it may include.
    latest_reads: BTreeMap<Position, (u64, u64)>,
    /// The size of `latest_reads` at which its finished reads are removed.
    sweep_threshold: usize,
}

impl ReadSequence {
    /// Returns the last batch that an unfinished read of one of `keys` may include, or 0.
    #[inline]
    pub fn get_included_batch(&mut self, keys: &[Key<'_>]) -> u64 {
        if self.latest_reads.is_empty() {
            return 0;
        }
        let first_number =
            self.turns.as_ref().and_then(|turns| turns.lock().keys().next().copied());
        let is_unfinished = |number: u64| first_number.is_some_and(|first| number >= first);
        if first_number.is_none() || self.latest_reads.len() > self.sweep_threshold {
            self.latest_reads.retain(|_, (number, _)| is_unfinished(*number));
            self.sweep_threshold = self.latest_reads.len() * 2;
        }
        let reads = keys.iter().filter_map(|key| self.latest_reads.get(&key.position));
        reads
            .filter(|(number, _)| is_unfinished(*number))
            .map(|(_, batch)| *batch)
            .max()
            .unwrap_or(0)
    }

    pub fn has_unfinished_read(&self) -> bool {
        self.turns.as_ref().is_some_and(|turns| !turns.lock().is_empty())
    }

    pub(crate) fn add_read(&mut self, keys: &[Key<'_>], last_batch: u64) -> ReadTurn {
        self.next_number += 1;
        let (turns, number) = (self.turns.get_or_insert_default().clone(), self.next_number);
        turns.lock().insert(number, None);
        self.latest_reads.extend(keys.iter().map(|key| (key.position, (number, last_batch))));
        ReadTurn { turns, number }
    }
}

/// Holds back the later reads of a [`ReadSequence`] until it is dropped.
pub(crate) struct ReadTurn {
    turns: Turns,
    number: u64,
}

impl ReadTurn {
    pub async fn wait_for_earlier_reads(&self) {
        std::future::poll_fn(|context| {
            let mut turns = self.turns.lock();
            if turns.keys().next() == Some(&self.number)
                || is_bug_planted("read_overtakes_waiting_read")
            {
                return Poll::Ready(());
            }
            turns.insert(self.number, Some(context.waker().clone()));
            Poll::Pending
        })
        .await
    }
}

impl Drop for ReadTurn {
    fn drop(&mut self) {
        let mut turns = self.turns.lock();
        turns.remove(&self.number);
        let waker = turns.values_mut().next().and_then(Option::take);
        drop(turns);
        waker.into_iter().for_each(Waker::wake);
    }
}
