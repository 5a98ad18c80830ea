//! Suspends failed flushes and compactions during an outage. Each attempt builds its segments again, so
//! overlapping attempts would raise the memory of a node whose write queue is already full.

use std::time::Duration;

use tierkv_format::{SegmentId, SegmentKind};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::Method;
use tokio::time::sleep;

use crate::namespace::Namespace;

const POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Usually a commit finds the store again. Without one, a probe does.
const PROBE_INTERVAL: Duration = Duration::from_secs(3);

impl Namespace {
    /// Returns once the store answers uploads, or at once if no outage is known.
    pub(super) async fn wait_for_outage_end(&self) {
        let (store, env) = (&self.engine.store, &self.engine.env);
        let poll_state = async {
            while store.has_upload_outage() {
                sleep(POLL_INTERVAL).await;
            }
        };
        let send_probes = async {
            record_probe("engine.maintenance_waits_for_store");
            let unused_id = SegmentId { epoch: self.epoch, random: env.next_u64() };
            let key = unused_id.get_object_key(self.id, SegmentKind::Table);
            loop {
                sleep(env.apply_jitter(PROBE_INTERVAL)).await;
                store.probe_access(Method::Put, &key, PROBE_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = poll_state => {}
            () = send_probes => {}
        }
    }
}
