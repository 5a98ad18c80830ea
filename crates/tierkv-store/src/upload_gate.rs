//! Delays the uploads of a process that may have been replaced during a pause. They could store a
//! value again that its successor has erased.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::store::Store;

const POLL_INTERVAL: Duration = Duration::from_millis(10);

type Predicate = Box<dyn Fn() -> bool + Send>;

#[derive(Default)]
pub(crate) struct UploadGate(Mutex<Option<Predicate>>);

impl UploadGate {
    fn is_open(&self) -> bool {
        self.0.lock().as_ref().is_none_or(|is_open| is_open()) || is_bug_planted("no_upload_gate")
    }

    /// The caller's request timeout bounds the wait.
    pub async fn wait_until_open(&self) {
        while !self.is_open() {
            record_probe("store.upload_gated");
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }
}

impl Store {
    /// Makes each request of [`Self::create`], retries and hedges included, wait for `is_open`.
    pub fn set_upload_gate(&self, is_open: impl Fn() -> bool + Send + 'static) {
        *self.upload_gate.0.lock() = Some(Box::new(is_open));
    }

    /// Returns a handle with a gate of its own, for which [`Self::put_once`] waits too. See [`Self::set_upload_gate`].
    pub fn with_upload_gate(&self, is_open: impl Fn() -> bool + Send + 'static) -> Self {
        let store =
            Self { upload_gate: Arc::default(), gates_single_uploads: true, ..self.clone() };
        store.set_upload_gate(is_open);
        store
    }

    /// Returns a handle whose uploads wait whenever those of `other` do.
    pub fn with_upload_gate_of(self, other: &Self) -> Self {
        Self { upload_gate: other.upload_gate.clone(), ..self }
    }
}
