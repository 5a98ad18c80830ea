//! Chooses the thread that passes an event loop's reads to the kernel.
//!
//! Even an asynchronous read blocks its submitter while the device has no free request. On the event loop,
//! that would also stop RAM hits and commits for the length of a stall. But a separate thread adds latency
//! at high rates, so the loop submits while it has fresh evidence that the device has free requests.
//! See `journal/ssd-fetch-latency.md`.

use std::io;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

use tierkv_runtime::{ThreadClass, set_thread_class};
use tokio::time::Instant;

/// A completed read proves that the device worked after its submission. That proof lasts this long.
pub(super) const MAX_EVIDENCE_AGE: Duration = Duration::from_millis(2);
/// An eighth of a block device's usual requests, so that a loop cannot use them up within that time.
const MAX_INLINE_READS_IN_FLIGHT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SubmissionMode {
    Inline,
    Thread,
}

#[derive(Default)]
pub(super) struct SubmissionPolicy {
    /// The latest submission time among the reads that have succeeded.
    evidence_time: Option<Instant>,
}

impl SubmissionPolicy {
    pub fn record_success(&mut self, submission_time: Instant) {
        self.evidence_time = self.evidence_time.max(Some(submission_time));
    }

    pub fn choose_mode(&self, now: Instant, in_flight_count: usize) -> SubmissionMode {
        let has_evidence = self.evidence_time.is_some_and(|time| now - time < MAX_EVIDENCE_AGE);
        match has_evidence && in_flight_count < MAX_INLINE_READS_IN_FLIGHT {
            true => SubmissionMode::Inline,
            false => SubmissionMode::Thread,
        }
    }
}

pub(super) enum Submitter<B> {
    Inline(Box<dyn Fn(B) + Send + Sync>),
    /// The driver bounds the queued batches by its reads in flight. The thread ends after this is dropped.
    Thread(Sender<B>),
}

impl<B: Send + 'static> Submitter<B> {
    pub fn start(
        mode: SubmissionMode,
        submit_batch: impl Fn(B) + Send + Sync + 'static,
    ) -> io::Result<Self> {
        if mode == SubmissionMode::Inline {
            return Ok(Self::Inline(Box::new(submit_batch)));
        }
        let (sender, batches) = channel();
        std::thread::Builder::new().name("tierkv-submit".into()).spawn(move || {
            set_thread_class(ThreadClass::ReadSubmitter);
            batches.into_iter().for_each(submit_batch);
        })?;
        Ok(Self::Thread(sender))
    }

    pub fn submit_batch(&self, batch: B) -> io::Result<()> {
        match self {
            Self::Inline(submit_batch) => submit_batch(batch),
            Self::Thread(sender) => (sender.send(batch))
                .map_err(|_| io::Error::other("the submission thread has ended"))?,
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::SubmissionMode::{Inline, Thread};
    use super::*;

    #[test]
    fn loop_submits_only_soon_after_the_submission_of_a_completed_read() {
        let (mut policy, start_time) = (SubmissionPolicy::default(), Instant::now());
        assert_eq!(policy.choose_mode(start_time, 0), Thread);
        policy.record_success(start_time);
        assert_eq!(policy.choose_mode(start_time + MAX_EVIDENCE_AGE / 2, 0), Inline);
        assert_eq!(policy.choose_mode(start_time, MAX_INLINE_READS_IN_FLIGHT), Thread);
        // A read that completes late is no evidence.
        policy.record_success(start_time);
        assert_eq!(policy.choose_mode(start_time + MAX_EVIDENCE_AGE, 0), Thread);
    }
}
