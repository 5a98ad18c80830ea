//! The rendered replies of a connection that wait for a batch of writes to become visible.
//!
//! Replies leave in order, so only the oldest wait has a waker and a timer.

use std::collections::{BTreeMap, VecDeque};
use std::task::{Context, Poll};

use futures::FutureExt;
use futures::future::BoxFuture;
use tierkv_format::NamespaceId;
use tokio::time::{Instant, timeout_at};

use super::router::Router;

/// What a reply waits for, in the epoch of the connection's guard for `namespace`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Commit {
    pub namespace: NamespaceId,
    pub batch: u64,
    pub deadline: Instant,
    /// The batch holds the command's own write. Otherwise the command only read from it.
    pub has_own_write: bool,
}

pub(super) struct CommitWait {
    pub sequence: u64,
    pub request_bytes: usize,
    pub commit: Commit,
}

pub(super) enum FinishedWaits {
    Visible(CommitWait),
    /// The oldest commit failed or timed out. These are all waits, and each commit needs its own result.
    Undecided(BTreeMap<Commit, Vec<CommitWait>>),
}

#[derive(Default)]
pub(super) struct CommitWaits {
    waits: VecDeque<CommitWait>,
    /// Returns whether the oldest commit became visible in time.
    oldest_result: Option<BoxFuture<'static, bool>>,
}

impl CommitWaits {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.waits.is_empty()
    }

    #[inline]
    pub fn add_wait(&mut self, wait: CommitWait) {
        self.waits.push_back(wait);
    }

    #[inline]
    pub fn take_finished(
        &mut self,
        context: &mut Context<'_>,
        router: &Router,
    ) -> Option<FinishedWaits> {
        let Commit { namespace, batch, deadline, .. } = self.waits.front()?.commit;
        let progress = router.get_guard(namespace).get_namespace().get_progress();
        if batch > progress.get_visible_batch() {
            let result = self.oldest_result.get_or_insert_with(|| {
                let progress = progress.clone();
                let wait = async move { progress.wait_for_batch(batch).await.is_ok() };
                timeout_at(deadline, wait).map(|result| result == Ok(true)).boxed()
            });
            match result.poll_unpin(context) {
                Poll::Pending => return None,
                Poll::Ready(true) => {}
                Poll::Ready(false) => return Some(self.take_all()),
            }
        }
        self.oldest_result = None;
        self.waits.pop_front().map(FinishedWaits::Visible)
    }

    #[cold]
    fn take_all(&mut self) -> FinishedWaits {
        let mut waits_by_commit = BTreeMap::<_, Vec<_>>::new();
        for wait in std::mem::take(self).waits {
            waits_by_commit.entry(wait.commit).or_default().push(wait);
        }
        FinishedWaits::Undecided(waits_by_commit)
    }

    pub fn get_size_bytes(&self) -> usize {
        self.waits.capacity() * size_of::<CommitWait>()
    }
}
