//! Waiting for the outcome of a write (W4, W5).

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::{Notify, oneshot};

use crate::backup::JournalWait;
use crate::error::WriteError;

/// The batches that are published and visible.
pub struct Progress {
    visible_batch: AtomicU64,
    /// Zero until the namespace is fenced. Batches from this one on will never apply.
    first_unsent_batch: AtomicU64,
    changed: Notify,
}

impl Progress {
    pub(crate) fn new(visible_batch: u64) -> Self {
        Self {
            visible_batch: visible_batch.into(),
            first_unsent_batch: 0.into(),
            changed: Notify::new(),
        }
    }

    pub(crate) fn set_visible(&self, batch: u64) {
        self.visible_batch.store(batch, Ordering::SeqCst);
        self.changed.notify_waiters();
    }

    #[inline]
    pub fn get_visible_batch(&self) -> u64 {
        self.visible_batch.load(Ordering::SeqCst)
    }

    pub(crate) fn set_fenced(&self, first_unsent_batch: u64) {
        self.first_unsent_batch.store(first_unsent_batch, Ordering::SeqCst);
        self.changed.notify_waiters();
    }

    /// Returns `None` while `batch` may still commit.
    #[inline]
    pub fn get_batch_result(&self, batch: u64) -> Option<Result<(), WriteError>> {
        if batch <= self.visible_batch.load(Ordering::SeqCst) {
            return Some(Ok(()));
        }
        match self.first_unsent_batch.load(Ordering::SeqCst) {
            0 => None,
            first_unsent_batch
                if batch >= first_unsent_batch || is_bug_planted("report_not_applied") =>
            {
                Some(Err(WriteError::NotOwner))
            }
            _ => {
                record_probe("engine.indeterminate_write");
                Some(Err(WriteError::Indeterminate))
            }
        }
    }

    pub async fn wait_for_batch(&self, batch: u64) -> Result<(), WriteError> {
        loop {
            let changed = self.changed.notified();
            match self.get_batch_result(batch) {
                Some(result) => return result,
                None => changed.await,
            }
        }
    }
}

/// The result of a write request.
pub struct Outcome {
    pub reply: Vec<u8>,
    /// Present if the request wrote nothing, so that no swap proves ownership. The caller must then
    /// confirm ownership (R1) with this required clock value before it replies.
    pub confirmation: Option<u64>,
    /// `reply` is the recorded one of a user with other rights, so the client must not get its values.
    pub has_other_rights: bool,
}

impl Outcome {
    pub fn new(reply: Vec<u8>, confirmation: Option<u64>) -> Self {
        Self { reply, confirmation, has_other_rights: false }
    }
}

/// When the reply to a request of [`crate::Namespace::try_write`] may be sent.
#[derive(Clone, Copy, Debug)]
pub struct Evaluated {
    /// The batch that must be visible first, or 0.
    pub batch: u64,
    /// See [`Outcome::confirmation`]. If it is present, a failure of `batch` is never indeterminate.
    pub confirmation: Option<u64>,
}

/// An evaluated request whose result is withheld until `batch` is visible.
pub(super) struct Evaluation {
    pub result: Result<Outcome, WriteError>,
    pub batch: u64,
    /// Whether `batch` holds this request or an earlier attempt of it.
    pub may_apply: bool,
    /// What the reply to a delete also waits for, if the cluster has a backup (Z4).
    pub journal: Option<JournalWait>,
}

impl From<WriteError> for Evaluation {
    fn from(error: WriteError) -> Self {
        Self { result: Err(error), batch: 0, may_apply: false, journal: None }
    }
}

pub(super) enum Stage {
    Loading(oneshot::Receiver<Evaluation>),
    Evaluated(Evaluation),
}

/// A submitted write request. Dropping the ticket does not cancel the write, but lets a drop or an
/// import discard it while it waits for a read (W12).
pub struct Ticket {
    pub(super) progress: Arc<Progress>,
    pub(super) stage: Stage,
}

impl Ticket {
    /// Returns whether the request had to wait for a read from the SSD or the store.
    pub fn is_loading(&self) -> bool {
        matches!(self.stage, Stage::Loading(_))
    }

    /// Returns whether the write queue refused the request at its submission.
    pub fn is_queue_full(&self) -> bool {
        matches!(
            self.stage,
            Stage::Evaluated(Evaluation { result: Err(WriteError::QueueFull), .. })
        )
    }

    /// If the request is in a batch and succeeds exactly when that batch does, returns the batch's
    /// number and the reply. The reply must not be sent before a ticket of that batch and epoch has
    /// succeeded, so one ticket can stand for many. This ticket's outcome then has an empty reply.
    pub fn take_queued_reply(&mut self) -> Option<(u64, Vec<u8>)> {
        match &mut self.stage {
            Stage::Evaluated(Evaluation {
                result: Ok(Outcome { reply, confirmation: None, has_other_rights: false }),
                batch,
                may_apply: true,
                journal: None,
            }) => Some((*batch, std::mem::take(reply))),
            _ => None,
        }
    }

    /// Returns the result if it is known. A ticket yields its result once.
    pub fn try_take(&mut self) -> Option<Result<Outcome, WriteError>> {
        if let Stage::Loading(receiver) = &mut self.stage {
            self.stage = Stage::Evaluated(receiver.try_recv().ok()?);
        }
        let Stage::Evaluated(evaluation) = &mut self.stage else { return None };
        Some(match self.progress.get_batch_result(evaluation.batch)? {
            Ok(()) => {
                (evaluation.journal.as_ref().map_or(Some(Ok(())), JournalWait::get_result)?).and(
                    std::mem::replace(
                        &mut evaluation.result,
                        Err(WriteError::Internal("the result was already taken")),
                    ),
                )
            }
            Err(error) if evaluation.may_apply => Err(error),
            Err(_) => Err(WriteError::NotOwner),
        })
    }

    /// Waits until the request needs no further read. The future is safe to cancel.
    pub async fn wait_until_evaluated(&mut self) {
        if let Stage::Loading(receiver) = &mut self.stage {
            // The sender is dropped only when the namespace is fenced before the evaluation.
            self.stage =
                Stage::Evaluated(receiver.await.unwrap_or_else(|_| WriteError::NotOwner.into()));
        }
    }

    /// Waits for the result. The caller applies `write_timeout`. The future is safe to cancel.
    pub async fn wait(&mut self) -> Result<Outcome, WriteError> {
        self.wait_until_evaluated().await;
        if let Stage::Evaluated(evaluation) = &mut self.stage
            && self.progress.wait_for_batch(evaluation.batch).await.is_ok()
            && let Some(journal) = &mut evaluation.journal
        {
            journal.wait_for_result().await;
        }
        self.try_take().expect("the batch is visible or the namespace is fenced")
    }
}
