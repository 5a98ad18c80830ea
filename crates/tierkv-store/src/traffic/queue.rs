//! The requests that wait for a permit, and the order in which they get one.

use std::collections::{BTreeMap, VecDeque};

use tokio::sync::oneshot;

use super::{Permit, RequestInfo};
use crate::config::Priority::{self, Commit, Compaction, Load, Read, Warmup};

/// The priority that goes first in each turn. Strict priorities would starve flushes during a cold
/// start, and with them commits. A turn that its priority cannot use goes to the most urgent other.
const TURNS: [Priority; 10] =
    [Read, Read, Warmup, Read, Read, Compaction, Read, Read, Warmup, Load];

pub(super) struct Waiter {
    pub request: RequestInfo,
    pub sender: oneshot::Sender<Permit>,
    sequence: u64,
}

/// Requests that the same limits apply to, so that a blocked one never delays an eligible one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct LaneKey {
    pub is_read: bool,
    pub is_paced: bool,
    pub is_bulk_commit: bool,
    pub exceeds_window: bool,
    /// `None` for all prefixes without a limit.
    pub limited_prefix: Option<String>,
}

#[derive(Default)]
pub(super) struct WaitQueue {
    /// Indexed by priority. No lane is empty.
    lanes: [BTreeMap<LaneKey, VecDeque<Waiter>>; 5],
    lengths: [usize; 5],
    next_sequence: u64,
    turn_index: usize,
}

impl WaitQueue {
    pub fn get_length(&self, priority: Priority) -> usize {
        self.lengths[priority as usize]
    }

    pub fn get_total_length(&self) -> usize {
        self.lengths.iter().sum()
    }

    pub fn get_lane_length(&self, priority: Priority, key: &LaneKey) -> usize {
        self.lanes[priority as usize].get(key).map_or(0, VecDeque::len)
    }

    pub fn push_request(
        &mut self,
        key: LaneKey,
        request: RequestInfo,
    ) -> oneshot::Receiver<Permit> {
        let (sender, receiver) = oneshot::channel();
        let index = request.priority as usize;
        self.next_sequence += 1;
        self.lengths[index] += 1;
        let waiter = Waiter { request, sender, sequence: self.next_sequence };
        let lane = self.lanes[index].entry(key).or_default();
        // Otherwise the flush that its namespace's commits wait for would follow all later ones.
        match waiter.request.is_retry && waiter.request.is_background_upload() {
            true => {
                let retry_count = lane.iter().take_while(|other| other.request.is_retry).count();
                lane.insert(retry_count, waiter)
            }
            false => lane.push_back(waiter),
        }
        receiver
    }

    /// Removes the next waiter whose request `is_eligible`.
    pub fn pop_eligible(
        &mut self,
        mut is_eligible: impl FnMut(&RequestInfo) -> bool,
    ) -> Option<Waiter> {
        let order = [Commit, TURNS[self.turn_index], Read, Load, Warmup, Compaction];
        let waiter =
            order.into_iter().find_map(|priority| self.pop_oldest(priority, &mut is_eligible))?;
        if waiter.request.priority != Commit {
            self.turn_index = (self.turn_index + 1) % TURNS.len();
        }
        Some(waiter)
    }

    fn pop_oldest(
        &mut self,
        priority: Priority,
        is_eligible: &mut impl FnMut(&RequestInfo) -> bool,
    ) -> Option<Waiter> {
        let (lanes, length) =
            (&mut self.lanes[priority as usize], &mut self.lengths[priority as usize]);
        lanes.retain(|_, lane| {
            while lane.pop_front_if(|waiter| waiter.sender.is_closed()).is_some() {
                *length -= 1;
            }
            !lane.is_empty()
        });
        let eligible_lanes = lanes.iter().filter(|(_, lane)| is_eligible(&lane[0].request));
        let key = eligible_lanes.min_by_key(|(_, lane)| lane[0].sequence)?.0.clone();
        let lane = lanes.get_mut(&key)?;
        let waiter = lane.pop_front()?;
        if lane.is_empty() {
            lanes.remove(&key);
        }
        *length -= 1;
        Some(waiter)
    }
}
