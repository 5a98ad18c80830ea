//! Runs hundreds of downloads at once, or few if the store or the link is slow.

use std::collections::VecDeque;
use std::task::Poll;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::yield_if_due;
use tierkv_store::{Store, StoreError};
use tokio::time::{Instant, sleep};

use crate::error::EngineError;

const MAX_CONCURRENCY: usize = 256;
const MAX_ATTEMPT_COUNT: usize = 3;
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A download that ends within this time shows that the link has room for another.
const FAST_DOWNLOAD_TIME: Duration = Duration::from_secs(1);
/// A failure is final once no download has succeeded for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(20);
/// The same, after any number of attempts, while `store` is overloaded. Other takeovers then share its
/// rate limit, and a restart would repeat the finished downloads.
const OVERLOADED_STALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns the results of `download` for the indexes below `count`. Downloads that share a slow link
/// all time out, so each one that finds the store unavailable halves the concurrency and is repeated.
/// The finished ones are kept meanwhile.
pub(crate) async fn download_all<T, F>(
    store: &Store,
    count: usize,
    download: impl Fn(usize) -> F,
) -> Result<Vec<T>, EngineError>
where
    F: Future<Output = Result<T, EngineError>>,
{
    let mut results: Vec<Option<T>> = std::iter::repeat_with(|| None).take(count).collect();
    let mut waiting: VecDeque<(usize, usize)> = (0..count).map(|index| (index, 1)).collect();
    let (mut running, mut concurrency) = (FuturesUnordered::new(), MAX_CONCURRENCY);
    let mut progress_time = Instant::now();
    loop {
        let mut finished = None;
        while finished.is_none()
            && running.len() < concurrency
            && let Some((index, attempt)) = waiting.pop_front()
        {
            let download = download(index);
            let mut attempt = Box::pin(async move {
                if attempt > 1 {
                    sleep(RETRY_DELAY).await;
                }
                let start_time = Instant::now();
                (index, attempt, download.await, start_time.elapsed())
            });
            // Most downloads of a large takeover are cached, and need no memory beyond this poll.
            match futures::poll!(&mut attempt) {
                Poll::Ready(outcome) => finished = Some(outcome),
                Poll::Pending => running.push(attempt),
            }
        }
        if finished.is_none() {
            finished = running.next().await;
        }
        yield_if_due(0).await;
        let Some((index, attempt, result, duration)) = finished else {
            return Ok(results.into_iter().flatten().collect());
        };
        match result {
            Ok(output) => {
                (results[index], progress_time) = (Some(output), Instant::now());
                concurrency =
                    MAX_CONCURRENCY.min(concurrency + usize::from(duration < FAST_DOWNLOAD_TIME));
            }
            Err(EngineError::Store(StoreError::Unavailable { .. }))
                if may_repeat(store, attempt, progress_time.elapsed()) =>
            {
                record_probe("engine.log_download_repeated");
                concurrency = concurrency.min(running.len() + 1).div_ceil(2);
                waiting.push_front((index, attempt + 1));
            }
            Err(error) => return Err(error),
        }
    }
}

fn may_repeat(store: &Store, attempt_count: usize, stall_duration: Duration) -> bool {
    (attempt_count < MAX_ATTEMPT_COUNT && stall_duration < STALL_TIMEOUT)
        || (stall_duration < OVERLOADED_STALL_TIMEOUT && store.is_overloaded())
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tierkv_runtime::Env;
    use tierkv_store::MemoryBackend;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn slow_link_finishes_each_download_once() {
        // Each download needs 600 ms of the link, shares it evenly, and times out after 5 s.
        let (running_count, success_count) = (&Cell::new(0), &Cell::new(0));
        let download = |index| async move {
            running_count.update(|count| count + 1);
            let (deadline, mut link_ms) = (Instant::now() + Duration::from_secs(5), 0.0);
            while link_ms < 600.0 && Instant::now() < deadline {
                sleep(Duration::from_millis(50)).await;
                link_ms += 50.0 / f64::from(running_count.get());
            }
            running_count.update(|count| count - 1);
            if link_ms < 600.0 {
                return Err(
                    StoreError::Unavailable { key: "log".into(), cause: "timeout".into() }.into()
                );
            }
            success_count.update(|count| count + 1);
            Ok(index)
        };
        let store = MemoryBackend::new(1).create_store(&Env::for_test(1));
        let start_time = Instant::now();
        assert_eq!(download_all(&store, 125, download).await.unwrap(), Vec::from_iter(0..125));
        assert_eq!(success_count.get(), 125);
        assert!(start_time.elapsed() < Duration::from_secs(95), "{:?}", start_time.elapsed());
    }
}
