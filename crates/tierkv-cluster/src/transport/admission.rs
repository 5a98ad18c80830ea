//! The processes whose messages a node accepts, and the datagrams that it has seen from each.
//!
//! A copy of the bucket has the same secrets and node IDs. But a process registers in only one store,
//! so its random ID identifies that store.

use std::collections::{BTreeMap, VecDeque};

use super::endpoint::Endpoint;
use crate::hash::NodeKey;

/// The view and the store can name different processes of one node.
const PROCESSES_PER_NODE: usize = 2;
/// A process has one stream for each worker thread, and a few others.
const STREAM_LIMIT: usize = 4096;
/// A datagram is dropped if this many later ones of its stream have overtaken it.
const WINDOW_LENGTH: usize = 256;

/// The highest sequence numbers received, in order. One counter serves all recipients of a socket, so
/// the numbers have gaps of any size, which a bitmap could not span.
#[derive(Default)]
struct ReplayWindow(VecDeque<u64>);

impl ReplayWindow {
    /// Returns whether `sequence` is certainly new.
    fn insert(&mut self, sequence: u64) -> bool {
        let is_newest = self.0.back() < Some(&sequence);
        let search_result =
            if is_newest { Err(self.0.len()) } else { self.0.binary_search(&sequence) };
        let Err(mut index) = search_result else { return false };
        if self.0.len() == WINDOW_LENGTH {
            if index == 0 {
                return false;
            }
            self.0.pop_front();
            index -= 1;
        }
        self.0.insert(index, sequence);
        true
    }
}

struct AdmittedProcess {
    process_id: u64,
    windows: BTreeMap<u64, ReplayWindow>,
    /// A relayed record has named it. Such a record starts at the process, or at a peer that has proven it.
    is_relayed: bool,
}

#[derive(Debug, PartialEq)]
pub(crate) enum AdmissionDecision {
    Accepted { is_first: bool },
    Replayed,
    UnknownSender,
}

/// For each node, its processes in the order of their admission.
#[derive(Default)]
pub(crate) struct Admission(BTreeMap<NodeKey, Vec<AdmittedProcess>>);

impl Admission {
    pub fn admit_process(&mut self, peer: &Endpoint) {
        let process_id = peer.process_id;
        let processes = self.0.entry(peer.key).or_default();
        if processes.iter().any(|known| known.process_id == process_id) {
            return;
        }
        if processes.len() == PROCESSES_PER_NODE {
            processes.remove(0);
        }
        processes.push(AdmittedProcess { process_id, windows: BTreeMap::new(), is_relayed: false });
    }

    fn find_process(&self, key: NodeKey, process_id: u64) -> Option<&AdmittedProcess> {
        self.0.get(&key)?.iter().find(|process| process.process_id == process_id)
    }

    pub fn is_admitted(&self, key: NodeKey, process_id: u64) -> bool {
        self.find_process(key, process_id).is_some()
    }

    pub fn is_proven(&self, key: NodeKey, process_id: u64) -> bool {
        self.find_process(key, process_id)
            .is_some_and(|process| process.is_relayed || !process.windows.is_empty())
    }

    /// Returns whether this is the first relayed record of an admitted process.
    pub fn mark_relayed(&mut self, key: NodeKey, process_id: u64) -> bool {
        let mut processes = self.0.get_mut(&key).into_iter().flatten();
        let process = processes.find(|process| process.process_id == process_id);
        process.is_some_and(|process| !std::mem::replace(&mut process.is_relayed, true))
    }

    pub fn check_datagram(
        &mut self,
        sender: &Endpoint,
        stream: u64,
        sequence: u64,
    ) -> AdmissionDecision {
        let Some(processes) = self.0.get_mut(&sender.key) else {
            return AdmissionDecision::UnknownSender;
        };
        let Some(process) =
            processes.iter_mut().find(|known| known.process_id == sender.process_id)
        else {
            return AdmissionDecision::UnknownSender;
        };
        let windows = &mut process.windows;
        let is_first = windows.is_empty();
        let has_capacity = windows.len() < STREAM_LIMIT || windows.contains_key(&stream);
        match has_capacity && windows.entry(stream).or_default().insert(sequence) {
            true => AdmissionDecision::Accepted { is_first },
            false => AdmissionDecision::Replayed,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn window_accepts_reordered_numbers_once() {
        let mut window = ReplayWindow::default();
        let sequences =
            Vec::from_iter((0..4 * WINDOW_LENGTH as u64).map(|index| (index ^ 63) * 1000));
        for (index, sequence) in sequences.iter().enumerate() {
            assert!(window.insert(*sequence));
            assert!(sequences[..=index].iter().all(|earlier| !window.insert(*earlier)));
        }
        assert_eq!(window.0.len(), WINDOW_LENGTH);
    }
}
