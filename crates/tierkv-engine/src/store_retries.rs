//! The retries of a tool that reads the store beside running owners.

use std::time::Duration;

use tierkv_store::{ClockError, StoreError};
use tokio::time::{Instant, sleep};

use crate::error::{EngineError, ReadError, TreeError};

const FIRST_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(5);
/// A read fails after transient errors for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(120);
/// A wrong 404 or a damaged download does not end a snapshot until this many reads have failed.
const MAX_READ_COUNT: usize = 2;

/// Returns whether an outage explains `error`.
pub fn is_transient(error: &EngineError) -> bool {
    matches!(
        error,
        EngineError::Store(StoreError::Unavailable { .. })
            | EngineError::Read(ReadError::Tree(TreeError::Unavailable(_)))
            | EngineError::Timeout(_)
            | EngineError::Clock(
                ClockError::NoDate | ClockError::SlowReplies | ClockError::Store(_)
            )
    )
}

pub async fn retry_read<T, F: Future<Output = Result<T, EngineError>>>(
    read: impl Fn() -> F,
) -> Result<T, EngineError> {
    let (mut first_failure_time, mut delay, mut read_count) = (None, FIRST_RETRY_DELAY, 1);
    loop {
        match read().await {
            Err(error) if is_transient(&error) => {
                if first_failure_time.get_or_insert_with(Instant::now).elapsed() > STALL_TIMEOUT {
                    return Err(error);
                }
            }
            Err(_) if read_count < MAX_READ_COUNT => read_count += 1,
            result => return result,
        }
        sleep(delay).await;
        delay = MAX_RETRY_DELAY.min(2 * delay);
    }
}
