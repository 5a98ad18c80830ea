//! Decides from evidence about the processes that a manifest names whether its owner is revoked.

use std::time::Duration;

use tierkv_format::{Manifest, NamedOwner, NamedProcess};
use tierkv_runtime::instrument::is_bug_planted;

use crate::membership::{NodeState, READ_VALIDITY, Registration, add_clock_rate_margin};
use crate::placement::get_revocation_quorum;
use crate::transport::NamespaceReport;

/// Allows for monotonic clocks that run at different rates during [`READ_VALIDITY`].
const CLOCK_RATE_MARGIN: Duration = Duration::from_millis(500);
/// With `presume_exit`, a process counts as exited once it has been superseded for this long.
pub(super) const PRESUMPTION_TIME: Duration = READ_VALIDITY.saturating_add(CLOCK_RATE_MARGIN);
/// The process ID of a witness that release 0.1.0 has named. It stands for all processes of that node.
pub(super) const ANY_PROCESS: u64 = 0;

/// Returns the owner of `manifest`, unless it has released the namespace.
pub(super) fn get_named_owner(manifest: &Manifest) -> Option<NamedOwner> {
    let find_witness = |node_id: &String| {
        let mut processes =
            manifest.witness_processes.iter().filter(|_| !is_bug_planted("revoke_by_node_id"));
        let any_process =
            || NamedProcess { node_id: node_id.clone(), process_id: ANY_PROCESS, disk_id: 0 };
        processes.find(|process| process.node_id == *node_id).cloned().unwrap_or_else(any_process)
    };
    Some(NamedOwner {
        process: manifest.owner.clone().filter(|_| !manifest.is_released)?,
        witnesses: manifest.witnesses.iter().map(find_witness).collect(),
        read_lease_ms: manifest.read_lease_ms,
    })
}

/// Returns for how long `named` must have been superseded to have lost its lease (V5), if its limit is recorded.
pub(super) fn get_lease_wait(
    named: &NamedProcess,
    registration: &Registration,
) -> Option<Duration> {
    let Registration::Intact(_, details) = registration else { return None };
    let mut predecessors = details.predecessors.iter().filter(|_| named.process_id != ANY_PROCESS);
    let limit_ms =
        predecessors.find(|each| each.process_id == named.process_id)?.outage_read_limit_ms?;
    let wait = add_clock_rate_margin(Duration::from_millis(limit_ms));
    Some(if is_bug_planted("superseded_without_lease_wait") { Duration::ZERO } else { wait })
}

/// What is known about a named process. Without evidence it is silent.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Evidence {
    /// It neither serves nor confirms the former epoch any more.
    Revoked {
        /// The claimant has learned every namespace time that the node received in this last period.
        clock_history: Duration,
    },
    /// Its node ID has had another registration for at least `age`. It may still run.
    Superseded { age: Duration },
}

impl Evidence {
    pub const EXITED: Self = Self::Revoked { clock_history: Duration::ZERO };

    /// `report` comes from any process that has the node ID of `named`.
    pub fn from_report(named: &NamedProcess, report: &NamespaceReport) -> Option<Self> {
        let clock_history = if report.process_id == named.process_id {
            Duration::MAX
        } else if named.process_id == ANY_PROCESS || report.disk_id == named.disk_id {
            Duration::from_millis(report.uptime_ms)
        } else {
            return None;
        };
        Some(Self::Revoked { clock_history })
    }

    /// `registration` must have been read after the manifest that names `named`.
    pub fn from_registration(named: &NamedProcess, registration: &Registration) -> Option<Self> {
        let Registration::Intact(member, details) = registration else { return None };
        if named.process_id == ANY_PROCESS
            && member.state != NodeState::Forgotten
            && details.may_predecessor_run()
        {
            return Some(Self::Superseded { age: Duration::ZERO });
        } else if [ANY_PROCESS, member.process_id].contains(&named.process_id) {
            return member.is_terminated().then_some(Self::EXITED);
        }
        let has_exited = member.state == NodeState::Forgotten
            || member.disk_id == named.disk_id
            || details.have_all_predecessors_exited
            || details
                .predecessors
                .iter()
                .any(|process| process.process_id == named.process_id && process.has_exited)
            || (member.is_terminated() && is_bug_planted("stop_record_by_node_id"));
        Some(if has_exited { Self::EXITED } else { Self::Superseded { age: Duration::ZERO } })
    }
}

pub(crate) struct RevocationTracker {
    /// Of the owner, and then of each witness.
    evidence: Vec<Option<Evidence>>,
    /// How far a former owner's namespace clock can be ahead of this node's time.
    max_clock_skew: Duration,
    /// The `read_lease_ms` of the manifest, which only releases before 0.3.0 set.
    lease: Duration,
    presume_exit: bool,
}

impl RevocationTracker {
    pub fn new(
        witness_count: usize,
        max_clock_skew: Duration,
        lease: Duration,
        presume_exit: bool,
    ) -> Self {
        Self { evidence: vec![None; 1 + witness_count], max_clock_skew, lease, presume_exit }
    }

    pub fn record_evidence(&mut self, index: usize, evidence: Option<Evidence>) {
        self.evidence[index] = evidence;
    }

    pub fn lacks_evidence(&self, index: usize) -> bool {
        self.evidence[index].is_none()
    }

    pub fn is_superseded(&self, index: usize) -> bool {
        matches!(self.evidence[index], Some(Evidence::Superseded { .. }))
    }

    /// Returns whether a named process has itself answered.
    pub fn has_running_process(&self) -> bool {
        (self.evidence.iter().flatten())
            .any(|evidence| matches!(evidence, Evidence::Revoked { clock_history: Duration::MAX }))
    }

    /// Once the owner is revoked, returns how long the activation must still wait: for leases to
    /// end, and until every namespace time that it has not learned has passed on its own clock.
    pub fn get_activation_delay(&self) -> Option<Duration> {
        let (owner, witnesses) = (self.evidence[0], &self.evidence[1..]);
        let get_clock_delay = |evidence: &Option<Evidence>| match evidence {
            Some(Evidence::Revoked { clock_history }) => {
                Some(self.max_clock_skew.saturating_sub(*clock_history))
            }
            _ => None,
        };
        // An owner without witnesses takes no lease, and publishes every time at which it reports an expiry.
        let require_witnesses = |delay| if witnesses.is_empty() { Duration::ZERO } else { delay };
        let by_owner = get_clock_delay(&owner).map(require_witnesses);

        let mut clock_delays = Vec::from_iter(witnesses.iter().filter_map(get_clock_delay));
        clock_delays.sort();
        let quorum = get_revocation_quorum(witnesses.len())
            - usize::from(is_bug_planted("small_revocation_quorum"));
        let witness_delay = clock_delays.last().map(|delay| self.lease.max(*delay));
        // Each time that was reported is held by a witness of any quorum. A revoked owner uses no lease.
        let lease = if by_owner.is_some() { Duration::ZERO } else { self.lease };
        let by_witnesses =
            clock_delays.get(quorum.saturating_sub(1)).map(|delay| lease.max(*delay));

        let can_presume = self.presume_exit
            && matches!(owner, Some(Evidence::Superseded { .. }))
            && (!witnesses.contains(&None) || is_bug_planted("presume_with_silent_witness"));
        let presumption_time = (READ_VALIDITY
            + CLOCK_RATE_MARGIN.max(require_witnesses(self.lease)))
        .max(require_witnesses(self.max_clock_skew));
        let presumption_delays = self.evidence.iter().filter_map(|evidence| match evidence {
            Some(Evidence::Superseded { .. }) if is_bug_planted("no_presumption_delay") => {
                Some(Duration::ZERO)
            }
            Some(Evidence::Superseded { age }) => Some(presumption_time.saturating_sub(*age)),
            _ => None,
        });
        let by_presumption = presumption_delays.chain(witness_delay).max().filter(|_| can_presume);

        [by_owner, by_witnesses, by_presumption].into_iter().flatten().min()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `states` has a letter for the owner and for each witness: acknowledged, exited, superseded or `-`.
    fn get_delay_ms(states: &str, lease_ms: u64, presume_exit: bool) -> Option<u128> {
        let mut tracker = RevocationTracker::new(
            states.len() - 1,
            Duration::from_millis(100),
            Duration::from_millis(lease_ms),
            presume_exit,
        );
        for (index, state) in states.chars().enumerate() {
            let evidence = match state {
                'a' => Some(Evidence::Revoked { clock_history: Duration::MAX }),
                'e' => Some(Evidence::EXITED),
                's' => Some(Evidence::Superseded { age: Duration::ZERO }),
                _ => None,
            };
            tracker.record_evidence(index, evidence);
        }
        tracker.get_activation_delay().map(|delay| delay.as_millis())
    }

    #[test]
    fn activation_needs_revocation_or_a_superseded_owner_with_no_silent_witness() {
        for states in ["-", "-s", "-as", "-sss", "-ass", "s-", "sas-", "sss-"] {
            assert_eq!(get_delay_ms(states, 0, true), None, "{states}");
        }
        for (states, expected_ms, expected_with_lease_ms) in [
            ("a---", 0, 0),
            ("e---", 100, 100),
            ("e", 0, 0),
            ("-aa-", 0, 9000),
            ("eaea", 0, 0),
            ("sae-", 100, 9000),
            ("s", 3500, 3500),
            ("ssas", 3500, 12000),
        ] {
            assert_eq!(get_delay_ms(states, 0, true), Some(expected_ms), "{states}");
            assert_eq!(get_delay_ms(states, 9000, true), Some(expected_with_lease_ms), "{states}");
        }
    }

    #[test]
    fn superseded_process_is_not_revoked_by_default() {
        for states in ["s", "ss", "sas", "ssas"] {
            assert_eq!(get_delay_ms(states, 0, false), None, "{states}");
        }
        assert_eq!(get_delay_ms("saas", 0, false), Some(0));
    }
}
