//! A takeover while node IDs are reused and the former processes may still run (V1-V3, T2).
//!
//! The manifest names one process of each node: node 0 has the owner, and the others its witnesses. A
//! pause or a partition is a process that takes no step. Time passes only in the claimant's wait.

use crate::checker::{ENVIRONMENT, Protocol, Steps};

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    RevokeByNodeId,
    VoteByNodeId,
    StopRecordByNodeId,
    InheritUnprovenExit,
    PresumeByDefault,
    PresumeWithSilentOwner,
    PresumeWithSilentWitness,
    NoPresumptionDelay,
    OwnerSkipsRegistrationRead,
    WitnessSkipsRegistrationRead,
}

#[derive(Clone, Copy)]
pub struct Identity {
    pub witness_count: usize,
    pub presume_exit: bool,
    pub defect: Option<Defect>,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum NamedProcess {
    /// Its latest registration read succeeded, and has not expired.
    #[default]
    Valid,
    ReadExpired,
    /// It was superseded, but its read failed or its clock was frozen.
    Unaware,
    KnowsClaim,
    Exited,
}

/// What the registration says about the named process.
#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
enum Evidence {
    #[default]
    Silent,
    Superseded,
    Revoked,
}

#[derive(Clone, Copy, Debug, Default, Hash, PartialEq, Eq, PartialOrd, Ord)]
struct Node {
    named: NamedProcess,
    registration: Evidence,
    has_replacement: bool,
    /// What the claimant has concluded.
    evidence: Evidence,
}

#[derive(Clone, Debug, Hash, PartialEq)]
pub struct State {
    nodes: Vec<Node>,
    is_successor_active: bool,
}

impl Identity {
    fn has_defect(&self, defect: Defect) -> bool {
        self.defect == Some(defect)
    }

    fn get_read_quorum(&self) -> usize {
        self.witness_count.div_ceil(2)
    }

    fn add_node_steps(&self, steps: &mut Steps<'_, State>, index: usize) {
        let node = steps.state.nodes[index];
        let has_exited = node.named == NamedProcess::Exited;
        let mut add_step = |is_enabled: bool, description, change: &dyn Fn(&mut Node)| {
            if is_enabled {
                steps.add(index, description, |state| {
                    change(&mut state.nodes[index]);
                    // Witnesses are interchangeable. A trace is readable only with their original order.
                    if self.defect.is_none() {
                        state.nodes[1..].sort();
                    }
                });
            }
        };
        add_step(true, "crashes", &|node| node.named = NamedProcess::Exited);
        add_step(!has_exited && !node.has_replacement, "stops, and records that", &|node| {
            (node.named, node.registration) = (NamedProcess::Exited, Evidence::Revoked);
        });
        add_step(has_exited, "is forgotten", &|node| node.registration = Evidence::Revoked);
        add_step(true, "is replaced on another machine", &|node| {
            (node.has_replacement, node.registration) =
                (true, node.registration.max(Evidence::Superseded));
        });
        let can_inherit_exit = node.has_replacement && self.has_defect(Defect::InheritUnprovenExit);
        add_step(
            has_exited || can_inherit_exit,
            "has a successor that gets a released lock or socket",
            &|node| {
                (node.has_replacement, node.registration) = (true, Evidence::Revoked);
            },
        );
        add_step(
            node.has_replacement && self.has_defect(Defect::StopRecordByNodeId),
            "has a replacement that records its own stop",
            &|node| node.registration = Evidence::Revoked,
        );
        add_step(!has_exited, "acknowledges the claim", &|node| {
            (node.named, node.evidence) = (NamedProcess::KnowsClaim, Evidence::Revoked);
        });
        add_step(
            node.has_replacement && index > 0 && self.has_defect(Defect::RevokeByNodeId),
            "has a replacement that acknowledges the claim",
            &|node| node.evidence = Evidence::Revoked,
        );
        add_step(true, "has its registration read by the claimant", &|node| {
            node.evidence = node.evidence.max(node.registration);
        });
    }

    fn add_activation_steps(&self, steps: &mut Steps<'_, State>) {
        let (owner, witnesses) = (steps.state.nodes[0], &steps.state.nodes[1..]);
        let count_witnesses =
            |minimum| witnesses.iter().filter(|node| node.evidence >= minimum).count();
        let quorum = self.witness_count - self.get_read_quorum() + 1;
        let presumption_quorum = if self.has_defect(Defect::PresumeWithSilentWitness) {
            quorum
        } else {
            self.witness_count
        };
        if owner.evidence == Evidence::Revoked || count_witnesses(Evidence::Revoked) >= quorum {
            steps.add(ENVIRONMENT, "the claimant activates", |state| {
                state.is_successor_active = true
            });
        } else if (self.presume_exit || self.has_defect(Defect::PresumeByDefault))
            && (owner.evidence == Evidence::Superseded
                || self.has_defect(Defect::PresumeWithSilentOwner))
            && count_witnesses(Evidence::Superseded) >= presumption_quorum
        {
            steps.add(ENVIRONMENT, "the claimant waits, and activates", |state| {
                state.is_successor_active = true;
                for node in
                    state.nodes.iter_mut().filter(|_| !self.has_defect(Defect::NoPresumptionDelay))
                {
                    if (node.evidence, node.named) == (Evidence::Superseded, NamedProcess::Valid) {
                        node.named = NamedProcess::ReadExpired;
                    }
                }
            });
        }
    }
}

impl Protocol for Identity {
    type State = State;

    fn create_initial_state(&self) -> State {
        State { nodes: vec![Node::default(); 1 + self.witness_count], is_successor_active: false }
    }

    fn add_steps(&self, steps: &mut Steps<'_, State>) {
        let state = steps.state;
        if !state.is_successor_active {
            (0..state.nodes.len()).for_each(|index| self.add_node_steps(steps, index));
            return self.add_activation_steps(steps);
        }
        // A read that succeeds makes the process exit.
        for index in (0..state.nodes.len())
            .filter(|index| state.nodes[*index].named == NamedProcess::ReadExpired)
        {
            steps.add(index, "cannot read its registration, or had a frozen clock", |state| {
                state.nodes[index].named = NamedProcess::Unaware;
            });
        }
    }

    fn find_violation(&self, state: &State) -> Option<&'static str> {
        let can_answer = |node: &Node, defect| match node.named {
            NamedProcess::Valid | NamedProcess::Unaware => true,
            NamedProcess::ReadExpired => self.has_defect(defect),
            NamedProcess::KnowsClaim | NamedProcess::Exited => false,
        };
        let (owner, witnesses) = (&state.nodes[0], &state.nodes[1..]);
        let voters = witnesses.iter().filter(|node| {
            can_answer(node, Defect::WitnessSkipsRegistrationRead)
                || (node.has_replacement && self.has_defect(Defect::VoteByNodeId))
        });
        // `presume_exit` assumes that an owner and its voters are not all unaware of their replacement.
        let is_excluded = self.presume_exit
            && voters.clone().chain([owner]).all(|node| node.named == NamedProcess::Unaware);
        let is_read_confirmed = can_answer(owner, Defect::OwnerSkipsRegistrationRead)
            && voters.count() >= self.get_read_quorum();
        (state.is_successor_active && is_read_confirmed && !is_excluded).then_some("a stale read")
    }

    /// The whole cluster has restarted: with `presume_exit`, on new machines and without an operator.
    fn is_goal(&self, state: &State) -> bool {
        let expected = if self.presume_exit { Evidence::Superseded } else { Evidence::Revoked };
        state.is_successor_active
            && state.nodes.iter().all(|node| {
                node.registration == expected
                    && node.named == NamedProcess::Exited
                    && node.evidence == expected
            })
    }
}
