//! The state of the slots, for `CLUSTER INFO`.

use super::ClientSupport;
use crate::ownership::{Destination, LocalState};

#[derive(Clone, Copy, Debug, Default)]
pub struct SlotHealth {
    pub served_count: usize,
    /// Slots whose owner this node cannot reach, and may or may not be running.
    pub suspected_count: usize,
    /// Slots without an owner.
    pub failed_count: usize,
    /// No other node answers this one.
    pub is_isolated: bool,
}

impl ClientSupport<'_> {
    pub fn get_slot_health(self) -> SlotHealth {
        let (clients, is_isolated) = (self.0, self.0.membership.is_isolated());
        let mut health = SlotHealth { is_isolated, ..SlotHealth::default() };
        for namespace in clients.node.list_namespaces() {
            let count = clients.ownership.routes.read(namespace, |entry| {
                match (&entry.local, &entry.remote) {
                    (LocalState::Serving(_), _) => &mut health.served_count,
                    (LocalState::Idle, Destination::Owner(_)) if !is_isolated => {
                        &mut health.served_count
                    }
                    (LocalState::Idle, Destination::Owner(_)) | (LocalState::Redirecting(_), _) => {
                        &mut health.suspected_count
                    }
                    (LocalState::Idle, Destination::Successor(_)) => &mut health.failed_count,
                    _ => &mut health.failed_count,
                }
            });
            *count += clients.node.slot_map.get_slots(namespace).len();
        }
        health
    }
}
