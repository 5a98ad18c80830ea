//! Under the paused clock, each write costs `MIN_WRITE_COST`.

use std::future::poll_fn;
use std::task::Poll;

use super::*;

/// Starts writes as a connection does, and returns the most that it started without suspending.
fn run_writes(
    scheduler: &WriteScheduler,
    mut remaining_count: u32,
) -> impl Future<Output = u32> + use<> {
    let (mut turn, mut longest_run) = (WriteTurn::new(scheduler), 0);
    poll_fn(move |context| {
        turn.begin_batch(Instant::now(), false);
        let initial_count = remaining_count;
        while remaining_count > 0 && turn.try_start_write(context, 100) {
            remaining_count -= 1;
        }
        longest_run = longest_run.max(initial_count - remaining_count);
        if remaining_count == 0 { Poll::Ready(longest_run) } else { Poll::Pending }
    })
}

#[tokio::test(start_paused = true)]
async fn writes_on_an_idle_thread_yield_but_never_sleep() {
    let (scheduler, start_time) = (WriteScheduler::start(&Env::for_test(1)), Instant::now());
    let longest_run = run_writes(&scheduler, 50_000).await;
    assert_eq!(MIN_WRITE_COST * longest_run, MIN_SLICE);
    assert_eq!(start_time.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn long_iterations_serve_many_writers_at_once() {
    let scheduler = WriteScheduler::start(&Env::for_test(1));
    let writers: Vec<_> = (0..512).map(|_| tokio::spawn(run_writes(&scheduler, 100))).collect();
    let mut iteration_count = 0;
    while !writers.iter().all(|writer| writer.is_finished()) {
        tokio::time::advance(Duration::from_millis(30)).await;
        iteration_count += 1;
    }
    assert!(iteration_count < 32, "{iteration_count}");
}

#[tokio::test(start_paused = true)]
async fn short_pipeline_overtakes_a_backfill_and_a_closed_connection() {
    let scheduler = WriteScheduler::start(&Env::for_test(1));
    let backfills = [(); 4].map(|()| tokio::spawn(run_writes(&scheduler, 1_000_000)));
    run_writes(&scheduler, 500).await;
    backfills[1..].iter().for_each(|backfill| backfill.abort());
    run_writes(&scheduler, 500).await;
    assert!(!backfills[0].is_finished());
}

#[tokio::test(start_paused = true)]
async fn replies_of_a_large_commit_are_released_in_slices() {
    let (scheduler, start_time) = (WriteScheduler::start(&Env::for_test(1)), Instant::now());
    let (mut turn, mut replies, mut longest_run) = (ReplyTurn::new(&scheduler), 0..50_000, 0u32);
    poll_fn(|context| {
        let first_index = replies.start;
        turn.release_replies(context, |_| replies.next().is_some());
        longest_run = longest_run.max(replies.start - first_index);
        if replies.is_empty() { Poll::Ready(()) } else { Poll::Pending }
    })
    .await;
    assert_eq!(MIN_WRITE_COST * longest_run / REPLIES_PER_WRITE, MIN_SLICE);
    assert_eq!(start_time.elapsed(), Duration::ZERO);
}

/// Reads that never end fill every iteration of the event loop.
#[tokio::test(start_paused = true)]
async fn writes_beside_reads_get_their_minimum_share() {
    const WRITE_COUNT: u32 = 2_000_000;
    for (iteration_ms, writer_count) in [(3, 1), (3, 100), (30, 1), (30, 100)] {
        let (scheduler, start_time) = (WriteScheduler::start(&Env::for_test(1)), Instant::now());
        let start_writer = |_| tokio::spawn(run_writes(&scheduler, WRITE_COUNT / writer_count));
        let writers = Vec::from_iter((0..writer_count).map(start_writer));
        let get_share = || (MIN_WRITE_COST * WRITE_COUNT).div_duration_f64(start_time.elapsed());
        while !writers.iter().all(|writer| writer.is_finished()) && get_share() >= 0.2 {
            tokio::time::advance(Duration::from_millis(iteration_ms)).await;
        }
        let share = get_share();
        assert!(
            (0.2..0.3).contains(&share),
            "{share} at {iteration_ms} ms, {writer_count} writers"
        );
    }
}
