//! Uploads that the store itself refuses if its clock is later than the caller expects (X4).
//!
//! The condition is the expiry time of the request's signature, so it costs no request.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use tierkv_runtime::TaskClass;
use tokio::time::Instant;

use crate::backend::{Condition, Method, Upload};
use crate::config::Priority;
use crate::error::StoreError;
use crate::executor::Call;
use crate::store::Store;
use crate::upload::PutReply;

/// A probe that has not shown the support is repeated after this time.
const PROBE_INTERVAL: Duration = Duration::from_secs(60);
/// The signatures of a probe expire this long before and after the store's date.
const PROBE_MARGIN_MS: u64 = 10_000;

/// The latest time that the store's clock may show. It advances with the monotonic clock.
#[derive(Clone, Copy)]
pub struct ClockLimit {
    pub unix_ms: u64,
    pub instant: Instant,
}

impl ClockLimit {
    pub(crate) fn get_current_ms(self) -> u64 {
        self.unix_ms.saturating_add(self.instant.elapsed().as_millis() as u64)
    }
}

pub(crate) struct ClockCondition {
    pub limit: ClockLimit,
    /// It starts at the first refusal, and its end removes the condition.
    pub verification: Shared<BoxFuture<'static, ()>>,
}

#[derive(Default)]
pub(crate) struct ClockConditionSupport {
    is_proven: bool,
    probe_time: Option<Instant>,
}

impl Store {
    /// Returns a handle whose uploads apply only if the store's clock is within `limit` when they
    /// arrive, or after `verification` has ended. That runs only after a refusal, or at once if the
    /// store is not known to enforce the limit.
    pub async fn with_clock_limit(
        &self,
        limit: ClockLimit,
        verification: BoxFuture<'static, ()>,
    ) -> Self {
        if !self.check_clock_condition_support() {
            verification.await;
            return self.clone();
        }
        let condition = ClockCondition { limit, verification: verification.shared() };
        Self { clock_condition: Some(Arc::new(condition)), ..self.clone() }
    }

    /// Returns whether a probe has shown the support, and otherwise starts one if it is due.
    fn check_clock_condition_support(&self) -> bool {
        let mut support = self.clock_condition_support.lock();
        if !support.is_proven
            && support.probe_time.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL)
        {
            support.probe_time = Some(Instant::now());
            let store = self.clone();
            self.executor.env.spawn_detached(TaskClass::Control, async move {
                if store.probe_clock_condition().await {
                    store.clock_condition_support.lock().is_proven = true;
                }
            });
        }
        support.is_proven
    }

    /// Returns whether the store refuses an expired signature, and admits a valid one.
    pub async fn probe_clock_condition(&self) -> bool {
        let Ok(sample) = self.read_clock().await else { return false };
        let key = format!("probe/{:016x}", self.executor.env.next_u64());
        // The object is absent, so neither request should store it.
        let condition = Condition::IfMatch(format!("\"{:032}\"", 0));
        let upload = Upload::new(Bytes::from_static(b"probe"));
        for (unix_ms, is_refusal_expected) in [
            (sample.unix_ms.saturating_sub(PROBE_MARGIN_MS), true),
            (sample.unix_ms + PROBE_MARGIN_MS, false),
        ] {
            let call = self.executor.describe_call(Method::Put, &key, Priority::Commit);
            let (call, instant) = (Call { is_repeatable: false, ..call }, sample.received_at);
            let limit = Some(ClockLimit { unix_ms, instant });
            let is_refused = match self.send_put(call, &upload, &condition, None, limit).await {
                Ok(PutReply::Denied) => true,
                Ok(PutReply::Rejected) | Err(StoreError::NotFound { .. }) => false,
                Ok(PutReply::Stored(_)) => {
                    let _ = self.delete(std::slice::from_ref(&key)).await;
                    false
                }
                Err(_) => return false,
            };
            if is_refused != is_refusal_expected {
                return false;
            }
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use tierkv_runtime::Env;
    use tokio::time::sleep;

    use super::*;
    use crate::{Fault, FaultRule, MemoryBackend};

    const VERIFICATION_DURATION: Duration = Duration::from_millis(500);

    /// Returns whether the upload of `key` waited for the verification.
    async fn upload_object(env: &Env, store: &Store, key: &str) -> bool {
        let limit = ClockLimit { unix_ms: env.get_unix_ms() + 2000, instant: Instant::now() };
        let verification = async { sleep(VERIFICATION_DURATION).await };
        let store = store.with_clock_limit(limit, verification.boxed()).await;
        store.create(key, Bytes::from_static(b"log"), Priority::Commit).await.unwrap();
        limit.instant.elapsed() >= VERIFICATION_DURATION
    }

    #[tokio::test(start_paused = true)]
    async fn verification_runs_only_before_the_probe_and_after_a_refusal() {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        let store = backend.create_store(&env);
        assert!(upload_object(&env, &store, "a").await);
        assert!(!upload_object(&env, &store, "b").await);
        backend.set_clock_offset_ms(3000);
        assert!(upload_object(&env, &store, "c").await);
        assert_eq!(backend.list_keys(""), ["a", "b", "c"]);
    }

    #[tokio::test(start_paused = true)]
    async fn verification_always_runs_if_the_store_ignores_the_limit() {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        let store = backend.create_store(&env);
        backend.set_faults([FaultRule::new(Fault::IgnoreCondition)]);
        for key in ["a", "b"] {
            assert!(upload_object(&env, &store, key).await);
        }
        assert_eq!(backend.list_keys(""), ["a", "b"]);
    }
}
