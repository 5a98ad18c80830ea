//! Expiry under wrong clocks (X4). One key expires once; each clock is before or past that time.
//!
//! Either any of the nodes' wall and monotonic clocks are wrong, or the store's clock is. Nodes may
//! all restart, which loses the time that witnesses held, and the store may be unreachable.

use crate::checker::{ENVIRONMENT, Protocol, Steps, find_first_violation};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    StoreIsOneVote,
    StoreAloneDecides,
    ActivationAdoptsWallClock,
    TrustMonotonicGap,
    WitnessVotesAcrossGap,
    ServeDisputedKey,
    DeleteWritesNothing,
    IgnoreBootClock,
}

#[derive(Clone, Copy)]
pub struct ValidatedTime(pub Option<Defect>);

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
enum WrongClocks {
    #[default]
    None,
    Nodes,
    Store,
    /// Only a delete must survive this.
    All,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq)]
struct NodeClocks {
    is_wall_past: bool,
    /// `None` until the process first validates its time.
    is_monotonic_past: Option<bool>,
    has_gap: bool,
}

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    wrong_clocks: WrongClocks,
    is_true_time_past: bool,
    is_store_past: bool,
    is_store_down: bool,
    /// The owner, then its witness.
    nodes: [NodeClocks; 2],
    is_namespace_past: bool,
    is_manifest_past: bool,
    was_reported_expired: bool,
    was_reported_in_outage: bool,
    was_deleted: bool,
    has_expired_during_freeze: bool,
    has_returned: bool,
}

impl ValidatedTime {
    /// Returns whether the earliest and the latest possible time of node `index` are past the expiry.
    fn compute_bounds(self, state: &State, index: usize) -> (bool, bool) {
        let has_defect = |defect| self.0 == Some(defect);
        let (node, peer) = (state.nodes[index], state.nodes[1 - index]);
        let mut sources =
            Vec::from_iter(node.is_monotonic_past.into_iter().chain([node.is_wall_past]));
        if state.is_store_down {
            let is_confirmed = peer.is_monotonic_past == node.is_monotonic_past
                && (!peer.has_gap || has_defect(Defect::WitnessVotesAcrossGap));
            let has_gap = node.has_gap && !is_confirmed && !has_defect(Defect::TrustMonotonicGap);
            if has_gap || node.is_monotonic_past.is_none() {
                return (false, true);
            }
        } else if has_defect(Defect::StoreAloneDecides) {
            sources = vec![state.is_store_past];
        } else if node.is_wall_past == peer.is_wall_past
            && (node.is_wall_past == state.is_store_past || has_defect(Defect::StoreIsOneVote))
        {
            sources = vec![node.is_wall_past];
        } else {
            sources.push(state.is_store_past);
        }
        (!sources.contains(&false), sources.contains(&true))
    }
}

fn add_fault_steps(steps: &mut Steps<'_, State>) {
    let wrong_clocks = steps.state.wrong_clocks;
    if wrong_clocks == WrongClocks::None {
        for choice in [WrongClocks::Nodes, WrongClocks::Store, WrongClocks::All] {
            steps.add(ENVIRONMENT, "some clocks become unreliable", |state| {
                state.wrong_clocks = choice
            });
        }
    }
    if matches!(wrong_clocks, WrongClocks::Store | WrongClocks::All) {
        steps.add(ENVIRONMENT, "the store's clock jumps", |state| state.is_store_past ^= true);
    }
    for index in (0..2).filter(|_| matches!(wrong_clocks, WrongClocks::Nodes | WrongClocks::All)) {
        steps.add(index, "its wall clock jumps", |state| state.nodes[index].is_wall_past ^= true);
        steps.add(index, "its monotonic clock jumps", |state| {
            let node = &mut state.nodes[index];
            node.is_monotonic_past = node.is_monotonic_past.map(|is_past| !is_past);
            node.has_gap = true;
        });
    }
    steps.add(ENVIRONMENT, "the store fails or recovers", |state| state.is_store_down ^= true);
}

impl Protocol for ValidatedTime {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        let has_defect = |defect| self.0 == Some(defect);
        add_fault_steps(steps);
        if !state.is_true_time_past {
            steps.add(ENVIRONMENT, "the expiry time passes", |state| {
                (state.is_true_time_past, state.is_store_past) = (true, true);
                for node in &mut state.nodes {
                    node.is_wall_past = true;
                    node.is_monotonic_past = node.is_monotonic_past.and(Some(true));
                }
            });
        }
        if !state.is_true_time_past && state.wrong_clocks == WrongClocks::Nodes {
            steps.add(ENVIRONMENT, "the expiry time passes while all nodes are frozen", |state| {
                (state.is_true_time_past, state.is_store_past) = (true, true);
                state.has_expired_during_freeze = true;
                for node in state.nodes.iter_mut().filter(|_| !has_defect(Defect::IgnoreBootClock))
                {
                    node.is_monotonic_past = node.is_monotonic_past.and(Some(true));
                    node.has_gap = true;
                }
            });
        }
        for index in 0..2 {
            let (is_past, may_be_past) = self.compute_bounds(state, index);
            if is_past == may_be_past {
                steps.add(index, "validates its time", |state| {
                    let node = &mut state.nodes[index];
                    (node.is_monotonic_past, node.has_gap) = (Some(is_past), false);
                });
            }
        }

        let (is_past, may_be_past) = self.compute_bounds(state, 0);
        steps.add(0, "advances the namespace clock", |state| state.is_namespace_past |= is_past);
        if state.is_namespace_past {
            steps.add(0, "reports the key expired", |state| {
                state.was_reported_expired = true;
                state.was_reported_in_outage |= state.is_store_down && is_past;
            });
        } else if !is_past && (!may_be_past || has_defect(Defect::ServeDisputedKey)) {
            steps.add(0, "returns the value", |state| {
                let is_protected =
                    state.was_reported_expired && state.wrong_clocks != WrongClocks::All;
                state.has_returned |=
                    is_protected || state.was_deleted || state.has_expired_during_freeze;
            });
        }
        if state.is_store_down {
            return;
        }
        steps.add(0, "publishes its clock", |state| {
            state.is_manifest_past = state.is_namespace_past
        });
        if state.is_namespace_past {
            steps.add(0, "deletes the expired key", |state| {
                state.was_deleted = true;
                state.is_manifest_past |= !has_defect(Defect::DeleteWritesNothing);
            });
        }
        steps.add(ENVIRONMENT, "all nodes restart", |state| {
            state.nodes.iter_mut().for_each(|node| node.is_monotonic_past = None);
            state.is_namespace_past = state.is_manifest_past
                || has_defect(Defect::ActivationAdoptsWallClock) && state.nodes[0].is_wall_past;
        });
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let is_in_future = state.is_namespace_past && !state.is_true_time_past;
        find_first_violation([
            (
                is_in_future && state.wrong_clocks != WrongClocks::All,
                "the namespace clock is in the future",
            ),
            (state.has_returned, "an expired key returned"),
        ])
    }

    fn is_goal(&self, state: &State) -> bool {
        state.was_reported_in_outage
            && state.was_deleted
            && state.wrong_clocks == WrongClocks::Nodes
    }
}
