//! Lets concurrent callers share one read, and later ones reuse its result.

use std::collections::BTreeMap;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::error::EngineError;

type Read<V> = Arc<OnceCell<Result<V, EngineError>>>;

pub(crate) struct SharedReads<K, V>(Mutex<BTreeMap<K, Read<V>>>);

impl<K, V> Default for SharedReads<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Copy + Ord, V: Clone> SharedReads<K, V> {
    /// Returns the result of an earlier or running read of `key`, or else of `read`. Only the callers
    /// that waited for it get an error, or a value that is not `is_reusable`.
    pub async fn get_or_read<F: Future<Output = Result<V, EngineError>>>(
        &self,
        key: K,
        is_reusable: fn(&V) -> bool,
        read: impl FnOnce() -> F,
    ) -> Result<V, EngineError> {
        let cell = self.0.lock().entry(key).or_default().clone();
        // Most callers only wait, and should not pay for the size of a download's future.
        let result = cell.get_or_init(|| Box::pin(read())).await.clone();
        if !result.as_ref().is_ok_and(is_reusable) {
            let mut reads = self.0.lock();
            if reads.get(&key).is_some_and(|current| Arc::ptr_eq(current, &cell)) {
                reads.remove(&key);
            }
        }
        result
    }

    pub fn clear_results(&self) {
        self.0.lock().clear();
    }
}
