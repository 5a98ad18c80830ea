//! Deletes objects so that one whose requests always fail does not keep the others.

use std::collections::BTreeSet;

use futures::future::join_all;
use parking_lot::Mutex;
use tierkv_store::{Store, StoreError};

/// The keys that the last call failed to delete are divided among this many requests.
const RETRY_REQUEST_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct Deleter {
    failed_keys: Mutex<BTreeSet<String>>,
}

impl Deleter {
    /// Returns the deleted keys, and an error if any request failed.
    pub async fn delete_objects(
        &self,
        store: &Store,
        keys: Vec<String>,
    ) -> (BTreeSet<String>, Result<(), StoreError>) {
        let failed_keys = std::mem::take(&mut *self.failed_keys.lock());
        let (retried, new): (Vec<_>, Vec<_>) =
            keys.into_iter().partition(|key| failed_keys.contains(key));
        let groups = retried.chunks(retried.len().div_ceil(RETRY_REQUEST_COUNT).max(1));
        let requests: Vec<_> = groups.chain([&new[..]]).map(|keys| store.delete(keys)).collect();
        let (mut deleted, mut result) = (BTreeSet::new(), Ok(()));
        for reply in join_all(requests).await {
            result = result.and(reply.map(|keys| deleted.extend(keys)));
        }
        *self.failed_keys.lock() =
            retried.into_iter().chain(new).filter(|key| !deleted.contains(key)).collect();
        (deleted, result)
    }
}
