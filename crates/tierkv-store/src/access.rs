//! Whether the store answers this node, for a comparison with other nodes.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};

use crate::backend::{BackendError, Condition, Method, Upload};
use crate::store::Store;

/// No object has this ETag, so a PUT that requires it changes nothing.
const UNUSED_ETAG: &str = "\"00000000000000000000000000000000\"";
const MIN_OUTAGE_DURATION: Duration = Duration::from_secs(3);

impl Store {
    /// Returns when the first request was sent that followed the store's last answer, if there is
    /// one. Reads and writes are tracked separately, and `method` selects which.
    pub fn get_unanswered_since(&self, method: Method) -> Option<Instant> {
        self.executor.traffic.update_unanswered_since(method, |since| *since)
    }

    /// Returns whether the store has answered no upload for some seconds.
    pub fn has_upload_outage(&self) -> bool {
        self.get_unanswered_since(Method::Put)
            .is_some_and(|time| time.elapsed() > MIN_OUTAGE_DURATION)
    }

    /// Sends one GET of `key` if `method` reads, and otherwise one PUT that the store must reject.
    /// Returns whether the store answered within `duration`. The request bypasses the queue, whose
    /// permits can all belong to hung requests after the store has recovered.
    pub async fn probe_access(&self, method: Method, key: &str, duration: Duration) -> bool {
        let (backend, traffic) = (&self.executor.backend, &self.executor.traffic);
        let method = if method.is_read() { Method::Get } else { Method::Put };
        traffic.update_statistics(|statistics| statistics.record_request(method, 0));
        let request = async {
            if method.is_read() {
                return backend.get(key).await.map(drop);
            }
            let condition = Condition::IfMatch(UNUSED_ETAG.into());
            backend.put(key, &Upload::new(Bytes::new()), &condition).await.map(drop)
        };
        let is_answered = !matches!(
            timeout(duration, request).await,
            Err(_) | Ok(Err(BackendError::Failed(_) | BackendError::Denied(_)))
        );
        if is_answered {
            traffic.update_unanswered_since(method, Option::take);
        }
        is_answered
    }
}
