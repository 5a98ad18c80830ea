//! Admits the reads of a fetch that miss RAM together, once the SSD's queue has room for them.
//!
//! Under overload, fetches wait in arrival order, where they cost no CPU time. One that has waited for
//! half of `read_timeout` is refused whole. See `journal/overload.md`.

use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::time::{sleep, timeout};

use crate::server::Server;

/// Keeps a fast disk busy for several poll intervals.
const MAX_LOOKUP_COUNT: usize = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
/// A longer pipeline needs further decisions.
const LOADS_PER_DECISION: usize = 512;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LoadDecision {
    Admitted,
    Refused,
}

#[derive(Default)]
pub(crate) enum LoadGate {
    #[default]
    Undecided,
    Waiting(BoxFuture<'static, LoadDecision>),
    Decided {
        decision: LoadDecision,
        remaining_count: usize,
    },
}

fn has_room(server: &Server) -> bool {
    server.engine.get_tree_context().disk_cache.get_lookup_count() < MAX_LOOKUP_COUNT
}

async fn wait_for_room(server: Arc<Server>) -> LoadDecision {
    let wait = async {
        let _turn = server.load_queue.lock().await;
        while !has_room(&server) {
            sleep(POLL_INTERVAL).await;
        }
    };
    let result = timeout(server.config.read_timeout.get() / 2, wait).await;
    result.map_or(LoadDecision::Refused, |()| LoadDecision::Admitted)
}

impl LoadGate {
    /// Returns `None` if the command must be started again after the next event.
    pub fn decide_load(&mut self, server: &Arc<Server>) -> Option<LoadDecision> {
        if let Self::Undecided | Self::Decided { remaining_count: 0, .. } = self {
            *self = match has_room(server) && server.load_queue.try_lock().is_ok() {
                true => Self::from_decision(LoadDecision::Admitted),
                false => Self::Waiting(wait_for_room(server.clone()).boxed()),
            };
        }
        let Self::Decided { decision, remaining_count } = self else { return None };
        *remaining_count -= 1;
        Some(*decision)
    }

    /// Returns whether a load is admitted now. After false, the caller calls [`Self::decide_load`].
    pub fn try_admit_load(&mut self, server: &Arc<Server>) -> bool {
        !matches!(self, Self::Decided { decision: LoadDecision::Refused, .. })
            && self.decide_load(server) == Some(LoadDecision::Admitted)
    }

    fn from_decision(decision: LoadDecision) -> Self {
        Self::Decided { decision, remaining_count: LOADS_PER_DECISION }
    }

    pub(super) fn is_waiting(&self) -> bool {
        matches!(self, Self::Waiting(_))
    }

    /// Returns whether a wait has ended.
    #[inline]
    pub(super) fn poll_wait(&mut self, context: &mut Context<'_>) -> bool {
        let Self::Waiting(wait) = self else { return false };
        let Poll::Ready(decision) = wait.poll_unpin(context) else { return false };
        *self = Self::from_decision(decision);
        true
    }
}
