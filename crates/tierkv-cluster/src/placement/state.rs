//! Publishes the current layout to the other parts.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::NamespaceId;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use super::layout::Layout;
use crate::hash::NodeKey;

pub(crate) struct Placement {
    local_key: NodeKey,
    layout: watch::Sender<Arc<Layout>>,
    /// Unlike `layout`, it wakes waiters in a fixed order, which a simulation needs if one task has several.
    change: Notify,
}

impl Placement {
    pub fn new(local_key: NodeKey) -> Self {
        Self {
            local_key,
            layout: watch::Sender::new(Arc::new(Layout::new())),
            change: Notify::new(),
        }
    }

    /// Wakes every waiter, also if `layout` is unchanged.
    pub fn publish_layout(&self, layout: Arc<Layout>) {
        self.layout.send_replace(layout);
        self.change.notify_waiters();
    }

    pub fn subscribe(&self) -> watch::Receiver<Arc<Layout>> {
        self.layout.subscribe()
    }

    pub fn get_layout(&self) -> Arc<Layout> {
        self.layout.borrow().clone()
    }

    pub fn is_target(&self, namespace: NamespaceId) -> bool {
        self.layout.borrow().get_target(namespace) == Some(self.local_key)
    }

    /// Returns the first layout, from the current one on, for which `condition` holds. The condition
    /// is also evaluated after each change of the view.
    pub async fn wait_for_layout(&self, mut condition: impl FnMut(&Layout) -> bool) -> Arc<Layout> {
        loop {
            let change = self.change.notified();
            let layout = self.get_layout();
            if condition(&layout) {
                return layout;
            }
            change.await;
        }
    }

    /// Waits until the members have not changed for `settle_time`, or for ten times as long. Both
    /// times grow while many nodes join.
    pub async fn wait_for_stable_layout(&self, settle_time: Duration) {
        let (start_time, mut join_delay) = (Instant::now(), Duration::ZERO);
        loop {
            let layout = self.get_layout();
            join_delay = join_delay.max(layout.join_delay);
            let duration = settle_time + 2 * join_delay;
            let end_time = (layout.creation_time + duration).min(start_time + duration * 10);
            if Instant::now() >= end_time {
                return;
            }
            sleep_until(end_time).await;
        }
    }
}
