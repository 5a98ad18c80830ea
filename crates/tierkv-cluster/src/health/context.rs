//! The parts that the health checks use.

use std::sync::Arc;

use crate::local_node::LocalNode;
use crate::membership::Membership;
use crate::ownership::Ownership;
use crate::placement::Placement;
use crate::transport::Transport;

pub(crate) struct HealthContext {
    pub(super) node: Arc<LocalNode>,
    pub(super) transport: Arc<Transport>,
    pub(super) membership: Arc<Membership>,
    pub(super) placement: Arc<Placement>,
    pub(super) ownership: Arc<Ownership>,
}

impl HealthContext {
    pub fn new(ownership: Arc<Ownership>) -> Self {
        Self {
            node: ownership.node.clone(),
            transport: ownership.transport.clone(),
            membership: ownership.membership.clone(),
            placement: ownership.placement.clone(),
            ownership,
        }
    }
}
