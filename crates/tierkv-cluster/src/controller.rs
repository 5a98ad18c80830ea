//! Applies each change of the view to the layout, the slot map history and the routes.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use crate::clients::record_slot_map;
use crate::ownership::update_destinations;
use crate::parts::Parts;
use crate::placement::Planner;

/// Changes of the view within this time are applied together.
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(5);

pub(crate) struct Controller {
    parts: Arc<Parts>,
    planner: Planner,
}

impl Controller {
    pub fn new(parts: Arc<Parts>) -> Self {
        Self { planner: Planner::new(parts.node.clone()), parts }
    }

    pub fn apply_view(&mut self) {
        let layout = self.planner.update_layout(&self.parts.membership);
        record_slot_map(&self.parts.clients, &layout);
        update_destinations(&self.parts.ownership, &layout);
        self.parts.placement.publish_layout(layout);
    }

    pub async fn run(mut self) {
        loop {
            self.parts.membership.wait_for_change().await;
            let start_time = Instant::now();
            self.apply_view();
            // While hundreds of nodes join, planning takes at most a fifth of one thread.
            let join_delay = self.parts.placement.get_layout().join_delay;
            sleep(MIN_UPDATE_INTERVAL.max(start_time.elapsed() * 4).max(join_delay)).await;
        }
    }
}
