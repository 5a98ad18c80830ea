//! Confirms every owned namespace regularly, also without reads.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;

use super::worker::{Route, Worker};
use crate::error::ClusterError;
use crate::ownership::Ownership;

const WITNESS_REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Confirms every owned namespace regularly. That makes restarted witnesses read the head while the store is
/// available, gives them the clock and the manifest number, and shows an idle owner that it
/// was replaced. It returns only if it cannot open its socket.
pub(crate) async fn refresh_witnesses(ownership: Arc<Ownership>) -> ClusterError {
    let worker = match Worker::start(&ownership) {
        Ok(worker) => worker,
        Err(error) => return error,
    };
    loop {
        for owned in ownership.list_owned() {
            if let Route::Local(guard) = worker.get_route(owned.namespace.get_id()) {
                guard.refresh_witnesses();
            }
        }
        sleep(ownership.node.env.apply_jitter(WITNESS_REFRESH_INTERVAL)).await;
    }
}
