//! The owner's half of M4: a successful swap is acknowledged only after a second proof of ownership.
//!
//! The swap alone proves nothing if the store ignored its condition, or if an earlier version of the
//! object was put back. `claim_check.rs` has the successor's half.

use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::join_all;
use tierkv_format::{NamespaceId, Term};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::sleep;

use crate::claim_check::is_unclaimed;
use crate::engine::Engine;
use crate::namespace::Namespace;

const ROUND_RETRY_DELAY: Duration = Duration::from_millis(500);

/// The witnesses of a node's namespaces.
#[async_trait::async_trait]
pub trait CommitWitnesses: Send + Sync {
    /// Returns whether a round that starts now confirms the epoch of each of `namespaces`. It fences
    /// those that are superseded, and has a short timeout. It carries their marks.
    async fn confirm_epochs(&self, namespaces: &[Arc<Namespace>]) -> bool;

    /// Returns whether no successor can have served `namespace` before this call (M6). It has a short timeout.
    async fn confirm_ownership(&self, namespace: &Arc<Namespace>) -> bool;

    /// Returns whether `term` has ended (Q7), with a short timeout.
    async fn end_term(&self, namespace: NamespaceId, term: &Term) -> bool;
}

impl Engine {
    /// An engine without witnesses relies on the conditions of its swaps alone.
    pub fn set_commit_witnesses(&self, witnesses: Weak<dyn CommitWitnesses>) {
        *self.commit_witnesses.lock() = Some(witnesses);
    }

    /// Returns whether each of `namespaces` is confirmed by its witnesses, or acknowledges nothing more.
    pub(super) async fn confirm_by_witnesses(&self, namespaces: &[Arc<Namespace>]) -> bool {
        let witnesses = self.commit_witnesses.lock().clone();
        // The round would hide the last three bugs from their tests.
        let is_disabled = is_bug_planted("no_commit_confirmation")
            || is_bug_planted("no_nonce")
            || is_bug_planted("no_read_after_void")
            || is_bug_planted("revoke_head_writer_only");
        let Some(witnesses) = witnesses else { return true };
        let Some(witnesses) = witnesses.upgrade() else { return false };
        let unfenced = namespaces.iter().filter(|namespace| !namespace.is_fenced());
        let marks = Vec::from_iter(namespaces.iter().map(|namespace| namespace.get_mark()));
        let is_confirmed =
            is_disabled || witnesses.confirm_epochs(&Vec::from_iter(unfenced.cloned())).await;
        if is_confirmed {
            namespaces.iter().zip(marks).for_each(|(each, mark)| each.record_held_mark(mark));
        }
        is_confirmed
    }

    /// Returns whether the owner of `namespace` may continue after its published manifest is lost (M6).
    /// The store is no substitute for the witnesses, because it shows a former owner the same objects.
    pub(super) async fn confirm_ownership(&self, namespace: &Arc<Namespace>) -> bool {
        let witnesses = self.commit_witnesses.lock().clone();
        let Some(witnesses) = witnesses else { return true };
        let Some(witnesses) = witnesses.upgrade() else { return false };
        witnesses.confirm_ownership(namespace).await && !namespace.is_fenced()
    }

    /// Returns once each of `namespaces`, whose batches a stream has just committed, is confirmed or fenced.
    pub(crate) async fn confirm_stream_commit(&self, namespaces: &[Arc<Namespace>]) {
        if self.confirm_by_witnesses(namespaces).await {
            return;
        }
        record_probe("engine.stream_commit_confirmed_by_store");
        // A swap of an owner that is cut off competes with its successor's claim, so it comes last.
        let mut checks = Vec::new();
        for namespace in namespaces {
            checks.push(async move {
                if !is_unclaimed(namespace).await {
                    let _ = namespace.publish_barrier().await;
                }
            });
        }
        // One manifest that cannot be written must not stop the stream after the witnesses have returned.
        let repeat_rounds = async {
            sleep(ROUND_RETRY_DELAY).await;
            while !self.confirm_by_witnesses(namespaces).await {
                sleep(ROUND_RETRY_DELAY).await;
            }
        };
        tokio::select! {
            biased;
            _ = join_all(checks) => {}
            () = repeat_rounds => {}
        }
    }
}
