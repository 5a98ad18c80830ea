//! The manifest swap: the commit point (M1-M3).

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_format::id::get_manifest_key;
use tierkv_format::{Manifest, NamespaceId};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{Condition, PutOutcome};
use tokio::time::sleep;

use super::head::{Head, ManifestObject, read_head};
use crate::backoff::Backoff;
use crate::engine::Engine;
use crate::error::EngineError;

/// Publishes `proposal` as the successor of `parent`, retrying until the outcome is known.
///
/// The only error is `Fenced`, after which the swap may or may not have been published. The same
/// holds if the future is dropped.
pub(crate) async fn swap_manifest(
    engine: &Engine,
    parent: &Head,
    mut proposal: Manifest,
) -> Result<Head, EngineError> {
    proposal.sequence = parent.manifest.sequence + 1;
    engine.adopt_features(parent.manifest.get_features());
    proposal.feature_bits = engine.get_features().to_bits();
    assert_valid_successor(&parent.manifest, &proposal);
    let mut swap = Swap { engine, parent, proposal, nonces: Vec::new() };
    let mut replaced = parent.other.clone();
    let mut backoff = Backoff::new(Duration::from_secs(1));
    loop {
        match swap.send_requests(&replaced).await {
            Ok(head) if swap.is_own_request(&head.manifest) => return Ok(head),
            Ok(head) if head.manifest == parent.manifest => {
                record_probe("engine.swap_retried");
                replaced = head.other;
            }
            Ok(_) => {
                record_probe("engine.swap_fenced");
                return Err(EngineError::Fenced);
            }
            Err(error) => {
                tracing::debug!(namespace = swap.proposal.namespace, %error, "the swap is unresolved")
            }
        }
        backoff.wait(&engine.env).await;
    }
}

/// # Panics
/// If publishing `proposal` would undo a part of `parent`, or disorder the logs.
fn assert_valid_successor(parent: &Manifest, proposal: &Manifest) {
    let list_counters = |manifest: &Manifest| {
        [
            ("epoch", manifest.epoch),
            ("owner_epoch", manifest.get_owner_epoch()),
            ("last_batch", manifest.last_batch),
            ("clock_ms", manifest.clock_ms),
            ("request_floor_ms", manifest.request_floor_ms),
            ("erased_before_ms", manifest.erased_before_ms),
            ("cleared_through_batch", manifest.tree.cleared_through_batch.unwrap_or(0)),
        ]
    };
    for ((name, old), (_, new)) in list_counters(parent).into_iter().zip(list_counters(proposal)) {
        assert!(old <= new, "{proposal:?} lowers {name} from {old} to {new}");
    }
    let batches = proposal.logs.iter().map(|log| log.batch).chain([proposal.last_batch + 1]);
    assert!(batches.is_sorted_by(|left, right| left < right), "{proposal:?} has unordered logs");
}

struct Swap<'a> {
    engine: &'a Engine,
    parent: &'a Head,
    proposal: Manifest,
    /// The nonce of every request so far. Any of them may still apply.
    nonces: Vec<u64>,
}

impl<'a> Swap<'a> {
    fn is_own_request(&self, manifest: &Manifest) -> bool {
        manifest.sequence == self.proposal.sequence && self.nonces.contains(&manifest.nonce)
    }

    /// Returns a request that yields the new head if its reply alone proves publication (M3).
    fn create_request(
        &mut self,
        replaced: &ManifestObject,
    ) -> impl Future<Output = Option<Head>> + use<'a> {
        if self.nonces.is_empty() || !is_bug_planted("no_nonce") {
            self.nonces.push(self.engine.env.next_u64());
        }
        let manifest =
            Manifest { nonce: self.nonces[self.nonces.len() - 1], ..self.proposal.clone() };
        let condition = if is_bug_planted("no_if_match") {
            Condition::None
        } else {
            Condition::IfMatch(replaced.etag.clone())
        };
        // Void objects can share an ETag, so a match on one does not prove that the parent is the head.
        let is_match_conclusive =
            replaced.manifest.is_some() || is_bug_planted("no_read_after_void");
        let (store, parent) = (&self.engine.store, self.parent);
        async move {
            let key = get_manifest_key(manifest.namespace as NamespaceId, manifest.sequence);
            match store.put_once(&key, manifest.to_bytes(), condition).await {
                PutOutcome::Stored { etag, is_proven }
                    if is_match_conclusive
                        && (is_proven || is_bug_planted("no_reply_etag_check")) =>
                {
                    let other = ManifestObject {
                        manifest: Some(parent.manifest.clone()),
                        etag: parent.etag.clone(),
                    };
                    Some(Head { manifest: Arc::new(manifest), etag, other })
                }
                _ => None,
            }
        }
    }

    /// Sends the proposal, with hedges, and returns a head that was current after a request ended.
    async fn send_requests(&mut self, replaced: &ManifestObject) -> Result<Head, EngineError> {
        let store = &self.engine.store;
        let mut requests = FuturesUnordered::new();
        for _ in 0..self.engine.get_commit_copy_count() {
            requests.push(self.create_request(replaced));
        }
        let hedge_timer = sleep(store.get_put_hedge_delay()).fuse();
        let head_read = Fuse::terminated();
        tokio::pin!(hedge_timer, head_read);
        loop {
            tokio::select! {
                biased;
                Some(reply) = requests.next() => match reply {
                    Some(head) => return Ok(head),
                    // A request that is still in flight may be the cause of a rejection, so keep
                    // waiting for it while reading the head.
                    None if head_read.is_terminated() => {
                        record_probe("engine.swap_reads_head");
                        head_read.set(read_head(store, self.proposal.namespace as NamespaceId).fuse());
                    }
                    None => {}
                },
                head = &mut head_read => return head,
                () = &mut hedge_timer => {
                    if head_read.is_terminated() && store.try_start_hedge() {
                        record_probe("engine.swap_hedged");
                        requests.push(self.create_request(replaced));
                    }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::LogEntry;

    use super::*;

    #[test]
    #[should_panic(expected = "lowers last_batch from 2 to 0")]
    fn lower_counter_is_refused() {
        assert_valid_successor(
            &Manifest { last_batch: 2, ..Manifest::default() },
            &Manifest::default(),
        );
    }

    #[test]
    #[should_panic(expected = "unordered logs")]
    fn log_after_the_last_batch_is_refused() {
        let logs = vec![LogEntry { batch: 1, ..LogEntry::default() }];
        assert_valid_successor(&Manifest::default(), &Manifest { logs, ..Manifest::default() });
    }
}
