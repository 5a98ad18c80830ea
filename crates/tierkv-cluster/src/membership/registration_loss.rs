//! Decides whether a process may restore its lost registration (V7).
//!
//! The lost object may have said that the process was forgotten. `node forget` cannot have finished
//! before the process's outage deadline, so only a restoration that ends before then is safe.

use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::registration::Registration;
use super::registry::create_transient_error;
use super::state::Membership;
use crate::error::ClusterError;

/// After the deadline, a process exits only if its reads show the loss for this long, because the
/// store may answer wrongly while it recovers from an outage.
const CONFIRMATION_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
enum LossState {
    #[default]
    Intact,
    /// An intact registration may come from an upload that the store applied late.
    Restoring,
    LostAfterDeadline {
        first_read_time: Instant,
    },
}

#[derive(Default)]
pub(super) struct RegistrationLoss(Mutex<LossState>);

impl Membership {
    fn may_be_forgotten(&self) -> bool {
        self.lease.has_reached_outage_deadline() && !is_bug_planted("late_registration_restore")
    }

    /// Call it before each upload over a missing or damaged registration, which an error forbids.
    pub(super) fn start_restoration(&self) -> Result<(), ClusterError> {
        let (mut state, node_id) = (self.registration_loss.0.lock(), &self.node.config.node_id);
        match *state {
            _ if !self.may_be_forgotten() => {
                *state = LossState::Restoring;
                return Ok(());
            }
            LossState::Intact => {
                *state = LossState::LostAfterDeadline { first_read_time: Instant::now() };
            }
            LossState::LostAfterDeadline { first_read_time }
                if first_read_time.elapsed() < CONFIRMATION_TIME => {}
            _ => return Err(ClusterError::RegistrationLost(node_id.clone())),
        }
        Err(create_transient_error(node_id, "it is lost, and outage_read_limit has passed"))
    }

    /// Call it when the store has this process's intact registration, before that renews a deadline.
    pub(super) fn accept_intact_registration(
        &self,
        stored: &Registration,
    ) -> Result<(), ClusterError> {
        // A restored record has a new challenge, so an unchanged one shows that no restoration applied.
        let is_changed = *stored != self.latest_registration.lock().content;
        let mut state = self.registration_loss.0.lock();
        if matches!(*state, LossState::Restoring) && is_changed && self.may_be_forgotten() {
            return Err(ClusterError::RegistrationLost(self.node.config.node_id.clone()));
        }
        *state = LossState::Intact;
        Ok(())
    }
}
