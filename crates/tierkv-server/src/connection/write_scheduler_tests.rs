//! Under the paused clock, each write costs `MIN_WRITE_COST`.

use std::future::poll_fn;

use tokio::time::{sleep, timeout};

use super::*;

/// Starts writes as a connection does, and returns the most that it started without suspending.
async fn run_writes(scheduler: Arc<WriteScheduler>, mut remaining_count: u32) -> u32 {
    let (mut turn, mut longest_run) = (WriteTurn::new(scheduler), 0);
    poll_fn(|context| {
        turn.poll_wait(context);
        turn.begin_batch(Instant::now());
        let initial_count = remaining_count;
        while remaining_count > 0 && turn.try_start_write(context) {
            turn.charge_write(1);
            remaining_count -= 1;
        }
        turn.end_batch();
        longest_run = longest_run.max(initial_count - remaining_count);
        if remaining_count == 0 { Poll::Ready(longest_run) } else { Poll::Pending }
    })
    .await
}

/// Records enough batches of reads to claim all of the thread's time.
fn start_reads(scheduler: &Arc<WriteScheduler>) {
    let turn = WriteTurn::new(scheduler.clone());
    tokio::spawn(async move {
        loop {
            (0..100).for_each(|_| turn.record_batch(0));
            sleep(Duration::from_millis(1)).await;
        }
    });
}

#[tokio::test(start_paused = true)]
async fn writes_without_reads_yield_but_never_sleep() {
    let start_time = Instant::now();
    assert_eq!(run_writes(WriteScheduler::new(), 50_000).await, 1000);
    assert_eq!(start_time.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn writes_beside_reads_get_their_minimum_share() {
    let (scheduler, start_time) = (WriteScheduler::new(), Instant::now());
    start_reads(&scheduler);
    run_writes(scheduler, 100_000).await;
    let share = (MIN_WRITE_COST * 100_000).div_duration_f64(start_time.elapsed());
    assert!((0.2..0.3).contains(&share), "{share}");
}

#[tokio::test(start_paused = true)]
async fn short_pipeline_overtakes_a_backfill() {
    let scheduler = WriteScheduler::new();
    start_reads(&scheduler);
    let backfill = tokio::spawn(run_writes(scheduler.clone(), 1_000_000));
    sleep(Duration::from_millis(20)).await;
    timeout(Duration::from_millis(20), run_writes(scheduler, 500)).await.unwrap();
    assert!(!backfill.is_finished());
}

#[tokio::test(start_paused = true)]
async fn connection_that_closes_while_it_waits_passes_its_turn_on() {
    let scheduler = WriteScheduler::new();
    start_reads(&scheduler);
    let backfill = tokio::spawn(run_writes(scheduler.clone(), 1_000_000));
    sleep(Duration::from_millis(20)).await;
    backfill.abort();
    timeout(Duration::from_millis(20), run_writes(scheduler, 500)).await.unwrap();
}
