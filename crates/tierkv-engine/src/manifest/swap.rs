//! The manifest swap: the commit point (M1-M3, M6).

use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tierkv_format::Manifest;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{Condition, PutOutcome, Store};
use tokio::time::sleep;

use super::damaged_pair::{LostParentCheck, read_damaged_pair};
use super::head::{Head, ManifestObject, read_pair_head};
use super::paired::PairedManifest;
use crate::backoff::Backoff;
use crate::engine::Engine;
use crate::error::EngineError;

/// The delay doubles after each hedge, and is then at least this. The request timeout ends the series.
const MIN_REPEATED_HEDGE_DELAY: Duration = Duration::from_millis(150);

/// Publishes `proposal` as the successor of `parent`, retrying until the outcome is known.
///
/// The only error is `Fenced`, after which the swap may or may not have been published. The same
/// holds if the future is dropped.
pub(crate) async fn swap_manifest(
    engine: &Engine,
    parent: &Head,
    proposal: Manifest,
) -> Result<Head, EngineError> {
    swap_manifest_in(engine, &engine.store, parent, proposal, None).await
}

/// Like [`swap_manifest`], with the further parameters of [`swap_pair_in`].
pub(crate) async fn swap_manifest_in(
    engine: &Engine,
    store: &Store,
    parent: &Head,
    mut proposal: Manifest,
    check: Option<&LostParentCheck<'_>>,
) -> Result<Head, EngineError> {
    engine.adopt_features(parent.manifest.get_features());
    proposal.feature_bits = engine.get_features().to_bits();
    proposal.settings_revision = engine.get_settings_revision();
    swap_pair_in(engine, store, parent, proposal, check).await.map_err(|_| EngineError::Fenced)
}

/// Like [`swap_manifest`] for any pair of objects. The error is the head that another process wrote.
pub(crate) async fn swap_pair<M: PairedManifest>(
    engine: &Engine,
    parent: &Head<M>,
    proposal: M,
) -> Result<Head<M>, Head<M>> {
    swap_pair_in(engine, &engine.store, parent, proposal, None).await
}

/// Like [`swap_pair`], through the handle `store`. Without `check`, a pair with no intact manifest
/// leaves the swap unresolved.
pub(crate) async fn swap_pair_in<M: PairedManifest>(
    engine: &Engine,
    store: &Store,
    parent: &Head<M>,
    mut proposal: M,
    check: Option<&LostParentCheck<'_>>,
) -> Result<Head<M>, Head<M>> {
    proposal.set_version(parent.manifest.get_sequence() + 1, 0);
    parent.manifest.assert_valid_successor(&proposal);
    let id = parent.manifest.get_id().expect("reading a head checks its ID");
    let mut swap = Swap { engine, store, id, parent, proposal, nonces: Vec::new() };
    let (mut replaced, mut has_replaced_void) = (parent.other.clone(), false);
    let mut backoff = Backoff::new(Duration::from_secs(1));
    loop {
        has_replaced_void |= replaced.manifest.is_none();
        let result = match swap.send_requests(&replaced).await {
            Err(error) if !matches!(error, EngineError::Store(_)) => {
                swap.read_damaged_head(check).await.and_then(|head| head.ok_or(error))
            }
            result => result,
        };
        match result {
            Ok(head) if swap.is_own_request(&head.manifest) => {
                // The request may have replaced a void object of a later sequence.
                let needs_check = has_replaced_void && head.other.manifest.is_none();
                return match check.filter(|_| needs_check) {
                    Some(check) if !check().await => Err(head),
                    _ => Ok(Head { has_replaced_void, ..head }),
                };
            }
            Ok(head) if head.manifest == parent.manifest => {
                record_probe("engine.swap_retried");
                replaced = head.other;
            }
            Ok(head) => {
                record_probe("engine.swap_fenced");
                return Err(head);
            }
            Err(error) => {
                tracing::debug!(proposal = ?swap.proposal, %error, "the swap is unresolved")
            }
        }
        backoff.wait(&engine.env).await;
    }
}

struct Swap<'a, M: PairedManifest> {
    engine: &'a Engine,
    store: &'a Store,
    id: M::Id,
    parent: &'a Head<M>,
    proposal: M,
    /// The nonce of every request so far. Any of them may still apply.
    nonces: Vec<u64>,
}

impl<'a, M: PairedManifest> Swap<'a, M> {
    fn is_own_request(&self, manifest: &M) -> bool {
        manifest.get_sequence() == self.proposal.get_sequence()
            && self.nonces.contains(&manifest.get_nonce())
    }

    /// Returns the head if the manifest in RAM determines it. If no manifest is intact and `check`
    /// passes, that is the parent.
    async fn read_damaged_head(
        &self,
        check: Option<&LostParentCheck<'_>>,
    ) -> Result<Option<Head<M>>, EngineError> {
        let [target, parent_object] = read_damaged_pair(self.store, self.id, self.parent).await?;
        let head = Head::from_snapshot(&target, &parent_object);
        if parent_object.manifest.is_some() {
            return Ok(head);
        }
        let Some(check) = check else { return Ok(None) };
        // An older manifest in the target is replaced like a void one.
        let is_later =
            |head: &Head<M>| head.manifest.get_sequence() >= self.proposal.get_sequence();
        if head.as_ref().is_some_and(is_later) {
            return Ok(head);
        } else if !check().await {
            return Ok(None);
        }
        record_probe("engine.lost_pair_replaced");
        Ok(Some(Head { other: target, ..self.parent.clone() }))
    }

    /// Returns a request that yields the new head if its reply alone proves publication (M3).
    fn create_request(
        &mut self,
        replaced: &ManifestObject<M>,
    ) -> impl Future<Output = Option<Head<M>>> + use<'a, M> {
        if self.nonces.is_empty() || !is_bug_planted("no_nonce") {
            self.nonces.push(self.engine.env.next_u64());
        }
        let (mut manifest, sequence) = (self.proposal.clone(), self.proposal.get_sequence());
        manifest.set_version(sequence, self.nonces[self.nonces.len() - 1]);
        let key = M::get_object_key(self.id, sequence);
        let condition = if is_bug_planted("no_if_match") {
            Condition::None
        } else {
            replaced.create_condition()
        };
        // Void objects can share an ETag, so a match on one does not prove that the parent is the head.
        let is_match_conclusive =
            replaced.manifest.is_some() || is_bug_planted("no_read_after_void");
        let (store, parent) = (self.store, self.parent);
        async move {
            match store.put_once(&key, manifest.to_bytes(), condition).await {
                PutOutcome::Stored { etag, is_proven }
                    if is_match_conclusive
                        && (is_proven || is_bug_planted("no_reply_etag_check")) =>
                {
                    let other = ManifestObject {
                        manifest: Some(parent.manifest.clone()),
                        etag: parent.etag.clone(),
                    };
                    Some(Head {
                        manifest: Arc::new(manifest),
                        etag,
                        other,
                        has_replaced_void: false,
                    })
                }
                _ => None,
            }
        }
    }

    /// Sends the proposal, with hedges, and returns a head that was current after a request ended.
    async fn send_requests(
        &mut self,
        replaced: &ManifestObject<M>,
    ) -> Result<Head<M>, EngineError> {
        let store = self.store;
        let mut requests = FuturesUnordered::new();
        for _ in 0..self.engine.get_commit_copy_count() {
            requests.push(self.create_request(replaced));
        }
        let mut hedge_delay = store.get_put_hedge_delay();
        let hedge_timer = sleep(hedge_delay);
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
                                    head_read.set(read_pair_head::<M>(store, self.id).fuse());
                                }
                                None => {}
                            },
                            head = &mut head_read => return head,
                            () = &mut hedge_timer => {
            hedge_delay = MIN_REPEATED_HEDGE_DELAY.max(2 * hedge_delay);
            hedge_timer.set(sleep(hedge_delay));
                                if head_read.is_terminated() && store.try_start_hedge() {
                                    record_probe("engine.swap_hedged");
                                    requests.push(self.create_request(replaced));
                                }
                            }
                        }
        }
    }
}
