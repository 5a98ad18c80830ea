//! When a starting node may discard the commits of its cache directory (T5).
//!
//! Location 0 is the original. Process 0 owns the directory, and the others are peers with new disks.
//! Time counts the starts of processes.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    IgnoreFormerLocation,
    YoungerProcessCounts,
    LostRegistrationCounts,
    EqualLocationCounts,
}

pub const DEFECTS: &[Defect] = &[
    Defect::IgnoreFormerLocation,
    Defect::YoungerProcessCounts,
    Defect::LostRegistrationCounts,
    Defect::EqualLocationCounts,
];

const MAX_START_COUNT: u8 = 4;

#[derive(Clone, Copy)]
pub struct CopyTests(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Peer {
    start_time: u8,
    has_seen_delete: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
struct Bucket {
    peers: [Option<Peer>; 2],
    has_delete: bool,
}

#[derive(Clone, Copy, Debug, Hash, PartialEq)]
struct Directory {
    location: usize,
    start_time: u8,
    /// The original was in service when this directory's process started.
    is_concurrent: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    time: u8,
    buckets: [Bucket; 2],
    directory: Option<Directory>,
    has_discarded: bool,
    has_lost_delete: bool,
    has_discarded_current_commits: bool,
}

impl CopyTests {
    fn has_defect(&self, defect: Defect) -> bool {
        self.0 == Some(defect)
    }

    fn add_peer_steps(&self, steps: &mut Steps<'_, State>, location: usize, index: usize) {
        let (actor, bucket) = (1 + 2 * location + index, &steps.state.buckets[location]);
        if bucket.peers[index].is_some() {
            steps.add(actor, "stops", |state| state.buckets[location].peers[index] = None);
        } else if steps.state.time < MAX_START_COUNT {
            steps.add(actor, "starts", |state| {
                state.time += 1;
                state.buckets[location].peers[index] =
                    Some(Peer { start_time: state.time, has_seen_delete: bucket.has_delete });
            });
        }
    }

    /// `is_lost` says that the registrations get a wrong 404.
    fn add_discard_step(
        &self,
        steps: &mut Steps<'_, State>,
        last: Directory,
        location: usize,
        is_lost: bool,
    ) {
        let (bucket, is_in_place) = (&steps.state.buckets[location], last.location == location);
        let is_current = is_in_place && bucket.has_delete;
        let is_registered = is_current && !is_lost;
        if is_registered || (is_in_place && !self.has_defect(Defect::EqualLocationCounts)) {
            return;
        }
        let ignores_former_location = self.has_defect(Defect::IgnoreFormerLocation)
            || (is_lost && self.has_defect(Defect::LostRegistrationCounts));
        if (last.location, location) == (0, 1) && !ignores_former_location {
            return;
        }
        for peer in bucket.peers.iter().flatten() {
            if peer.start_time < last.start_time || self.has_defect(Defect::YoungerProcessCounts) {
                // Only the delete of a test beside the running original may be forgotten.
                let is_test = (last.location, location) == (1, 0) && last.is_concurrent;
                steps.add(0, "starts, and discards its commits", |state| {
                    state.has_discarded = true;
                    state.has_lost_delete = !is_test && !peer.has_seen_delete;
                    state.has_discarded_current_commits = is_current;
                });
            }
        }
    }
}

/// A paused or partitioned peer keeps running, but misses the delete.
fn add_delete_step(steps: &mut Steps<'_, State>, location: usize, are_peers_reachable: bool) {
    steps.add(0, "starts, deletes a key, and stops", |state| {
        state.time += 1;
        let is_concurrent = state.buckets[0].peers != [None; 2];
        state.directory = Some(Directory { location, start_time: state.time, is_concurrent });
        let bucket = &mut state.buckets[location];
        bucket.has_delete = true;
        for peer in bucket.peers.iter_mut().flatten() {
            peer.has_seen_delete = are_peers_reachable;
        }
    });
}

impl Protocol for CopyTests {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        if steps.state.has_discarded {
            return;
        }
        for location in 0..2 {
            (0..2).for_each(|index| self.add_peer_steps(steps, location, index));
            steps.add(ENVIRONMENT, "an old copy is restored in place", |state| {
                state.buckets[location].has_delete = false
            });
            match steps.state.directory {
                Some(last) => {
                    for is_lost in [false, true] {
                        self.add_discard_step(steps, last, location, is_lost);
                    }
                }
                None => {
                    for are_peers_reachable in [true, false] {
                        add_delete_step(steps, location, are_peers_reachable);
                    }
                }
            }
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        find_first_violation([
            (state.has_lost_delete, "no node remembers an acknowledged delete"),
            (
                state.has_discarded_current_commits,
                "a node discards the commits of the current bucket",
            ),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.has_discarded
    }
}
