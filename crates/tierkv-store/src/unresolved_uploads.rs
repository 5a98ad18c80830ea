//! Keeps a PUT that got no reply from creating its object after erasure has deleted it.
//!
//! Immutable objects are created with `If-None-Match`, so an empty object under the same key, a
//! *fence*, makes the late request fail. Every reader takes a fence for a torn upload.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use crate::backend::{Condition, ListPage, Method, Upload};
use crate::config::Priority;
use crate::error::StoreError;
use crate::executor::Call;
use crate::store::Store;

/// S3 accepts a signature for 15 minutes, and from a clock that is 15 minutes fast for 30.
pub const MAX_REQUEST_LIFETIME: Duration = Duration::from_secs(30 * 60);
const FENCE_CONCURRENCY: usize = 16;

struct KeyState {
    /// The calls of [`Store::create`] that are running.
    call_count: usize,
    /// The requests that are in flight, or ended without a reply that excludes a later effect.
    request_count: usize,
    last_send_time: Instant,
}

#[derive(Default)]
struct State {
    keys: BTreeMap<String, KeyState>,
    /// Expired keys are removed once there are this many.
    cleanup_key_count: usize,
}

impl KeyState {
    fn is_obsolete(&self) -> bool {
        self.call_count == 0
            && (self.request_count == 0 || self.last_send_time.elapsed() > MAX_REQUEST_LIFETIME)
    }
}

#[derive(Default)]
pub(crate) struct UnresolvedUploads {
    state: Mutex<State>,
    /// Namespaces share the keys of stream logs, and would otherwise all fence them at once.
    fence_lock: tokio::sync::Mutex<()>,
}

/// While it exists, its key is not fenced.
pub(crate) struct CreateGuard<'a>(&'a UnresolvedUploads, &'a str);

impl Drop for CreateGuard<'_> {
    fn drop(&mut self) {
        self.0.update_key(self.1, |state| state.call_count -= 1);
    }
}

impl UnresolvedUploads {
    fn update_key(&self, key: &str, change: impl FnOnce(&mut KeyState)) {
        let State { keys, cleanup_key_count } = &mut *self.state.lock();
        let new = KeyState { call_count: 0, request_count: 0, last_send_time: Instant::now() };
        let state = keys.entry(key.into()).or_insert(new);
        change(state);
        if state.is_obsolete() {
            keys.remove(key);
        } else if keys.len() > *cleanup_key_count {
            keys.retain(|_, state| !state.is_obsolete());
            *cleanup_key_count = keys.len() * 2;
        }
    }

    pub fn start_call<'a>(&'a self, key: &'a str) -> CreateGuard<'a> {
        self.update_key(key, |state| state.call_count += 1);
        CreateGuard(self, key)
    }

    pub fn record_request(&self, key: &str) {
        self.update_key(key, |state| {
            (state.request_count, state.last_send_time) = (state.request_count + 1, Instant::now());
        });
    }

    pub fn record_reply(&self, key: &str) {
        self.update_key(key, |state| state.request_count = state.request_count.saturating_sub(1));
    }

    fn needs_fence(&self, key: &str) -> bool {
        let state = self.state.lock();
        state.keys.get(key).is_some_and(|state| state.call_count == 0 && !state.is_obsolete())
    }
}

impl Store {
    /// Fences each absent object under `prefixes` that an abandoned request of this process may
    /// still create.
    pub async fn fence_unresolved_uploads(&self, prefixes: &[String]) -> Result<(), StoreError> {
        let uploads = &self.unresolved_uploads;
        let _guard = uploads.fence_lock.lock().await;
        let has_prefix = |key: &&String| prefixes.iter().any(|prefix| key.starts_with(prefix));
        let keys = Vec::from_iter(uploads.state.lock().keys.keys().filter(has_prefix).cloned());
        for keys in keys.chunks(FENCE_CONCURRENCY) {
            try_join_all(Vec::from_iter(keys.iter().map(|key| self.fence_upload(key)))).await?;
        }
        Ok(())
    }

    async fn fence_upload(&self, key: &str) -> Result<(), StoreError> {
        if !self.unresolved_uploads.needs_fence(key) {
            return Ok(());
        }
        // A manifest may name a stored object, and a store that ignored the condition would destroy it.
        // Its key stays recorded, because it needs a fence after its deletion.
        match self.get_etag(key, Priority::Warmup).await {
            Err(StoreError::NotFound { .. }) => {}
            result => return result.map(drop),
        }
        let call = self.executor.describe_call(Method::Put, key, Priority::Warmup);
        let (call, fence) =
            (Call { is_repeatable: false, ..call }, Upload::new(Default::default()));
        if self.put(call, &fence, &Condition::IfAbsent, None).await?.is_some() {
            record_probe("store.upload_fenced");
            self.unresolved_uploads.update_key(key, |state| state.request_count = 0);
        }
        Ok(())
    }

    /// Returns a handle for garbage collection. Its listings omit the fences that are still needed.
    pub fn hide_fences(&self) -> Self {
        Self { hides_fences: true, ..self.clone() }
    }

    pub(crate) fn remove_fences(&self, page: &mut ListPage) {
        let Some(sample) = self.get_clock_sample() else { return };
        page.entries.retain(|entry| {
            let age = Duration::from_millis(sample.unix_ms.abs_diff(entry.modified_unix_ms));
            entry.length > 0 || age > MAX_REQUEST_LIFETIME
        });
    }
}
