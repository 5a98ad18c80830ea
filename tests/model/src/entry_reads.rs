//! One read through an entry node, which runs the confirmation round itself (F1, F2).
//!
//! The first owner holds a value. The read is stale if it returns that value although a successor was
//! active when the read arrived, or if its lookup ran after the owner had discarded its state.

use crate::checker::{ENVIRONMENT, Protocol, Steps};

const OWNER: usize = 10;
const SUCCESSOR: usize = 11;
const ENTRY_NODE: usize = 12;
const WITNESS_COUNT: usize = 5;
/// The owner's witnesses before and after a change, as bit masks.
const SETS: [u8; 2] = [0b00111, 0b11100];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    RoundBeforeArrival,
    LookupBeforeArrival,
    CheckBeforeLookup,
    CachedWitnessSet,
    ProposedSetOnly,
    OneWitnessSuffices,
}

#[derive(Clone, Copy)]
pub struct EntryReads(pub Option<Defect>);

#[derive(Clone, Debug, Default, Hash, PartialEq)]
pub struct State {
    /// Indexes into [`SETS`]: the manifest's, and the two of the owner's plan (R2).
    published_set: usize,
    plan: [usize; 2],
    is_claimed: bool,
    revoked_witnesses: u8,
    has_owner_stopped: bool,
    is_successor_active: bool,
    /// Once the read has arrived, whether the successor was active then.
    arrival: Option<bool>,
    /// Once the lookup has run, whether the owner had stopped.
    lookup: Option<bool>,
    /// The plan that the owner named when it found that it still serves.
    named_plan: Option<[usize; 2]>,
    affirming_witnesses: u8,
    is_released: bool,
}

fn has_quorum(witnesses: u8, set: usize, size: u32) -> bool {
    (witnesses & SETS[set]).count_ones() >= size
}

impl EntryReads {
    fn add_read_steps(&self, steps: &mut Steps<'_, State>) {
        let (state, has_defect) = (steps.state, |defect| self.0 == Some(defect));
        if state.arrival.is_none() {
            steps.add(ENVIRONMENT, "the read arrives", |state| {
                state.arrival = Some(state.is_successor_active)
            });
        }
        if state.arrival.is_some() || has_defect(Defect::RoundBeforeArrival) {
            for witness in
                (0..WITNESS_COUNT).filter(|index| state.revoked_witnesses >> index & 1 == 0)
            {
                steps.add(witness, "affirms", |state| state.affirming_witnesses |= 1 << witness);
            }
        }
        if state.arrival.is_some() || has_defect(Defect::LookupBeforeArrival) {
            if state.lookup.is_none() {
                steps.add(OWNER, "looks the key up", |state| {
                    state.lookup = Some(state.has_owner_stopped)
                });
            }
            if state.named_plan.is_none()
                && !state.has_owner_stopped
                && (state.lookup.is_some() || has_defect(Defect::CheckBeforeLookup))
            {
                steps
                    .add(OWNER, "names its witnesses", |state| state.named_plan = Some(state.plan));
            }
        }
        let (Some(_), Some(_), Some(plan)) = (state.arrival, state.lookup, state.named_plan) else {
            return;
        };
        let sets = match self.0 {
            Some(Defect::CachedWitnessSet) => [0; 2],
            Some(Defect::ProposedSetOnly) => [plan[1]; 2],
            _ => plan,
        };
        let quorum_size = if has_defect(Defect::OneWitnessSuffices) { 1 } else { 2 };
        if sets.iter().all(|set| has_quorum(state.affirming_witnesses, *set, quorum_size)) {
            steps.add(ENTRY_NODE, "releases the reply", |state| state.is_released = true);
        }
    }
}

impl Protocol for EntryReads {
    type State = State;

    fn create_initial_state(&self) -> State {
        State::default()
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        steps.add(OWNER, "proposes other witnesses", |state| state.plan[1] = 1);
        if !state.is_claimed {
            steps.add(OWNER, "its swap applies", |state| state.published_set = state.plan[1]);
        }
        steps.add(OWNER, "learns of its swap", |state| state.plan[0] = state.published_set);
        steps.add(OWNER, "releases or is revoked", |state| state.has_owner_stopped = true);
        steps.add(SUCCESSOR, "claims", |state| state.is_claimed = true);
        if state.is_claimed {
            for witness in 0..WITNESS_COUNT {
                steps.add(witness, "is revoked", |state| state.revoked_witnesses |= 1 << witness);
            }
            if state.has_owner_stopped
                || has_quorum(state.revoked_witnesses, state.published_set, 2)
            {
                steps.add(SUCCESSOR, "activates", |state| state.is_successor_active = true);
            }
        }
        self.add_read_steps(steps);
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        (state.is_released && [state.arrival, state.lookup].contains(&Some(true)))
            .then_some("a stale read was released")
    }

    fn is_goal(&self, state: &State) -> bool {
        state.is_released && state.is_successor_active && state.named_plan == Some([0, 1])
    }
}
