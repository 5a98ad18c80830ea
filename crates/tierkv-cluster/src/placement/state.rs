//! Publishes the current layout to the other parts.

use std::sync::Arc;
use std::time::Duration;

use tierkv_format::NamespaceId;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::layout::Layout;
use crate::hash::NodeKey;

pub(crate) struct Placement {
    local_key: NodeKey,
    layout: watch::Sender<Arc<Layout>>,
}

impl Placement {
    pub fn new(local_key: NodeKey) -> Self {
        Self { local_key, layout: watch::Sender::new(Arc::new(Layout::new())) }
    }

    /// Wakes every waiter, also if `layout` is unchanged.
    pub fn publish_layout(&self, layout: Arc<Layout>) {
        self.layout.send_replace(layout);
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
        let mut changes = self.layout.subscribe();
        loop {
            let layout = changes.borrow_and_update().clone();
            if condition(&layout) {
                return layout;
            }
            changes.changed().await.expect("`self` holds the sender");
        }
    }

    /// Waits until the members have not changed for `settle_time`, or for ten times as long.
    pub async fn wait_for_stable_layout(&self, settle_time: Duration) {
        let wait = async {
            while let Some(remaining) =
                settle_time.checked_sub(self.get_layout().creation_time.elapsed())
                && !remaining.is_zero()
            {
                sleep(remaining).await;
            }
        };
        let _ = timeout(settle_time * 10, wait).await;
    }
}
