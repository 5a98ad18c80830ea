//! Under the paused clock, each write costs `MIN_WRITE_COST`.

use std::future::poll_fn;
use std::task::Poll;

use super::*;

const BACKFILL_PERCENT: usize = 5;

/// Returns the scheduler of a thread that has just served a read.
fn start_scheduler() -> WriteScheduler {
    let scheduler = WriteScheduler::start(&Env::for_test(1), BACKFILL_PERCENT.into());
    scheduler.record_reads(Instant::now());
    scheduler
}

/// Serves reads in iterations of `iteration` until `writer_count` connections have started
/// `write_count` writes in all. Returns their share of the time.
async fn measure_share(
    scheduler: &WriteScheduler,
    iteration: Duration,
    writer_count: u32,
    write_count: u32,
) -> f64 {
    let start_writer = |_| tokio::spawn(run_writes(scheduler, write_count / writer_count));
    let (writers, start_time) =
        (Vec::from_iter((0..writer_count).map(start_writer)), Instant::now());
    while !writers.iter().all(|writer| writer.is_finished()) {
        scheduler.record_reads(Instant::now());
        tokio::time::advance(iteration).await;
    }
    (MIN_WRITE_COST * write_count).div_duration_f64(start_time.elapsed())
}

/// Starts writes as a connection does, and returns the most that it started without suspending.
fn run_writes(
    scheduler: &WriteScheduler,
    mut remaining_count: u32,
) -> impl Future<Output = u32> + use<> {
    let (mut turn, mut longest_run) = (WriteTurn::new(scheduler), 0);
    poll_fn(move |context| {
        turn.begin_batch(Instant::now(), false);
        let initial_count = remaining_count;
        while remaining_count > 0 && turn.try_start_write(context, 100, false) {
            remaining_count -= 1;
        }
        longest_run = longest_run.max(initial_count - remaining_count);
        if remaining_count == 0 { Poll::Ready(longest_run) } else { Poll::Pending }
    })
}

#[tokio::test(start_paused = true)]
async fn writes_on_an_idle_thread_yield_but_never_sleep() {
    let (scheduler, start_time) = (start_scheduler(), Instant::now());
    let longest_run = run_writes(&scheduler, 50_000).await;
    assert_eq!(MIN_WRITE_COST * longest_run, MIN_SLICE);
    assert_eq!(start_time.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn long_iterations_serve_many_writers_at_once() {
    let scheduler = start_scheduler();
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
    let scheduler = start_scheduler();
    let backfills = [(); 4].map(|()| tokio::spawn(run_writes(&scheduler, 1_000_000)));
    run_writes(&scheduler, 500).await;
    backfills[1..].iter().for_each(|backfill| backfill.abort());
    run_writes(&scheduler, 500).await;
    assert!(!backfills[0].is_finished());
}

#[tokio::test(start_paused = true)]
async fn replies_of_a_large_commit_are_released_in_slices() {
    let (scheduler, start_time) = (start_scheduler(), Instant::now());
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
        let (scheduler, start_time) = (start_scheduler(), Instant::now());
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

#[tokio::test(start_paused = true)]
async fn backfill_beside_reads_is_limited_unless_they_saturate_the_thread() {
    for (iteration_ms, writer_count, shares) in
        [(1, 1, 0.04..0.07), (1, 8, 0.04..0.07), (20, 1, 0.2..0.3), (20, 100, 0.2..0.3)]
    {
        let (scheduler, iteration) = (start_scheduler(), Duration::from_millis(iteration_ms));
        let initial_share = measure_share(&scheduler, iteration, writer_count, 1_000_000).await;
        assert!(initial_share > 0.2, "{initial_share} in the grace period");
        measure_share(&scheduler, iteration, writer_count, 4_000_000).await;
        let share = measure_share(&scheduler, iteration, writer_count, 1_000_000).await;
        assert!(shares.contains(&share), "{share} at {iteration_ms} ms, {writer_count} writers");
    }
}

#[tokio::test(start_paused = true)]
async fn paced_writer_catches_up_at_twice_its_rate() {
    const ITERATION: Duration = Duration::from_millis(1);
    const WRITES_PER_ITERATION: u32 = 320;
    let scheduler = start_scheduler();
    let mut turn = WriteTurn::new(&scheduler);
    for _ in 0..2000 {
        scheduler.record_reads(Instant::now());
        tokio::time::advance(ITERATION).await;
        turn.begin_batch(Instant::now(), true);
        for _ in 0..WRITES_PER_ITERATION {
            let is_started =
                poll_fn(|context| Poll::Ready(turn.try_start_write(context, 100, false)));
            assert!(is_started.await);
        }
    }
    // The first backlog outlasts the grace period.
    measure_share(&scheduler, ITERATION, 1, 5_000_000).await;
    let share = measure_share(&scheduler, ITERATION, 1, 1_000_000).await;
    let paced_share = (MIN_WRITE_COST * WRITES_PER_ITERATION).div_duration_f64(ITERATION);
    assert!(share > 1.8 * paced_share, "{share}");
}

#[tokio::test(start_paused = true)]
async fn long_pipeline_gets_half_of_the_slices_beside_hundreds_of_later_ones() {
    let scheduler = start_scheduler();
    let long_pipeline = tokio::spawn(run_writes(&scheduler, 20_000));
    tokio::time::advance(Duration::from_millis(1)).await;
    let others = Vec::from_iter((0..200).map(|_| tokio::spawn(run_writes(&scheduler, 2000))));
    long_pipeline.await.unwrap();
    assert!(!others.iter().any(|other| other.is_finished()));
}

#[tokio::test(start_paused = true)]
async fn thread_without_reads_grants_long_slices() {
    let scheduler = start_scheduler();
    tokio::time::advance(READ_IDLE_TIME).await;
    assert_eq!(MIN_WRITE_COST * run_writes(&scheduler, 50_000).await, WRITE_ONLY_SLICE);
}
