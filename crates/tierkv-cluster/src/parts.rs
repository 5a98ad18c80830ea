//! Constructs the parts of one node, each from those below it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crate::clients::ClientState;
use crate::health::HealthContext;
use crate::local_node::LocalNode;
use crate::lost_watches::LostWatches;
use crate::membership::{Membership, NewRegistration, NodeState};
use crate::ownership::Ownership;
use crate::placement::Placement;
use crate::transport::{Network, Transport};

/// After this long, a namespace without an owner no longer keeps a node from being ready.
const READINESS_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Parts {
    pub node: Arc<LocalNode>,
    pub transport: Arc<Transport>,
    pub membership: Arc<Membership>,
    pub lost_watches: Arc<LostWatches>,
    pub placement: Arc<Placement>,
    pub ownership: Arc<Ownership>,
    pub health: Arc<HealthContext>,
    pub clients: ClientState,
    has_been_ready: AtomicBool,
}

impl Parts {
    pub fn new(node: LocalNode, network: Arc<dyn Network>, registration: &NewRegistration) -> Self {
        let node = Arc::new(node);
        let transport =
            Arc::new(Transport::new(&node, network, registration.member.message_version));
        let membership = Arc::new(Membership::new(node.clone(), transport.clone(), registration));
        let placement = Arc::new(Placement::new(node.key));
        let ownership = Arc::new(Ownership::new(
            node.clone(),
            transport.clone(),
            membership.clone(),
            placement.clone(),
        ));
        Self {
            lost_watches: Arc::new(LostWatches::new(membership.clone(), transport.clone())),
            health: Arc::new(HealthContext::new(ownership.clone())),
            clients: ClientState::new(ownership.clone(), registration.is_after_crash),
            node,
            transport,
            membership,
            placement,
            ownership,
            has_been_ready: AtomicBool::new(false),
        }
    }

    pub fn is_ready(&self) -> bool {
        if !self.has_been_ready.load(Ordering::Relaxed) {
            if self.node.start_time.elapsed() < READINESS_TIMEOUT
                && !self.ownership.is_every_slot_served()
            {
                return false;
            }
            self.has_been_ready.store(true, Ordering::Relaxed);
        }
        !self.membership.is_stopped()
            && self.membership.get_local_member().state == NodeState::Active
    }
}
