//! Lets a lookup call a provisional run corrupt only if its logs have just failed another read.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, watch};
use tokio::time::{Instant, timeout_at};

use crate::error::ReadError;
use crate::tree::Tree;

/// A lookup relies on a check that started at most this long before it.
const MAX_CHECK_AGE: Duration = Duration::from_secs(1);

#[derive(Default)]
struct LogCheck {
    /// `None` before the first check.
    start_time: Option<Instant>,
    unreadable_run_ids: Vec<u64>,
}

/// The rereads of the logs of a tree's provisional runs.
#[derive(Default)]
pub struct LogChecks {
    /// `None` if nothing rereads the logs.
    last_check: watch::Sender<Option<LogCheck>>,
    check_requested: Notify,
}

impl LogChecks {
    /// Records a check of all provisional runs, of which `unreadable_run_ids` could not be rebuilt.
    pub fn record_check(&self, start_time: Instant, unreadable_run_ids: Vec<u64>) {
        self.last_check
            .send_replace(Some(LogCheck { start_time: Some(start_time), unreadable_run_ids }));
    }

    pub async fn wait_for_request(&self) {
        self.check_requested.notified().await;
    }

    /// Fails with `Unavailable` unless a recent check has found the logs of run `run_id` unreadable.
    pub(crate) async fn confirm_damage(
        &self,
        run_id: u64,
        deadline: Instant,
    ) -> Result<(), ReadError> {
        let now = Instant::now();
        let is_usable = |check: &Option<LogCheck>| {
            let is_recent = |start_time| now < start_time + MAX_CHECK_AGE;
            check.as_ref().is_none_or(|check| check.start_time.is_some_and(is_recent))
        };
        let mut receiver = self.last_check.subscribe();
        if !is_usable(&receiver.borrow()) {
            self.check_requested.notify_one();
        }
        match timeout_at(deadline, receiver.wait_for(is_usable)).await {
            Ok(Ok(check))
                if check.iter().all(|check| check.unreadable_run_ids.contains(&run_id)) =>
            {
                Ok(())
            }
            _ => {
                Err(ReadError::Unavailable("an unreadable log segment is being read again".into()))
            }
        }
    }
}

impl Tree {
    /// Declares that the caller rereads the logs of provisional runs. The result pins no object.
    pub fn start_log_checks(&self) -> Arc<LogChecks> {
        self.source.log_checks.last_check.send_replace(Some(LogCheck::default()));
        self.source.log_checks.clone()
    }
}
