use super::*;

const SPACING: Duration = Duration::from_micros(500);
const MICROSECOND: Duration = Duration::from_micros(1);

/// Returns the number of rounds in one second of reads that arrive every `interval`.
fn count_open_loop_rounds(spacing: Duration, interval: Duration) -> usize {
    let start_time = Instant::now();
    count_rounds(&mut RoundPacer::new(spacing, start_time), start_time, interval)
}

fn count_rounds(pacer: &mut RoundPacer, start_time: Instant, interval: Duration) -> usize {
    let mut round_count = 0;
    for index in 0..Duration::from_secs(1).div_duration_f64(interval) as u32 {
        let now = start_time + interval * index;
        if !pacer.delay_round(now) {
            pacer.record_start(now);
            round_count += 1;
        }
    }
    round_count
}

#[test]
fn frequent_reads_share_rounds_and_infrequent_ones_are_not_delayed() {
    assert!((2000..2050).contains(&count_open_loop_rounds(SPACING, 50 * MICROSECOND)));
    assert_eq!(count_open_loop_rounds(SPACING, 1000 * MICROSECOND), 1000);
    assert_eq!(count_open_loop_rounds(Duration::ZERO, 50 * MICROSECOND), 20_000);
}

#[test]
fn spacing_resumes_soon_after_stalls() {
    let mut now = Instant::now();
    let mut pacer = RoundPacer::new(SPACING, now);
    for _ in 0..20 {
        assert!(count_rounds(&mut pacer, now, 50 * MICROSECOND) < 2100);
        now += Duration::from_secs(1);
        pacer.record_start(now);
        while pacer.delay_round(now) {
            now += 5000 * MICROSECOND;
            pacer.record_start(now);
        }
    }
}

#[test]
fn client_that_waits_for_each_reply_loses_under_one_percent_of_its_rate() {
    let (round_trip, timer_delay) = (100 * MICROSECOND, 2000 * MICROSECOND);
    let start_time = Instant::now();
    let (mut pacer, mut now) = (RoundPacer::new(SPACING, start_time), start_time);
    for _ in 0..1_000_000 {
        if pacer.delay_round(now) {
            now += timer_delay;
        }
        pacer.record_start(now);
        now += round_trip;
    }
    assert!(now - start_time < round_trip * 1_010_000, "{:?}", now - start_time);
}

#[test]
fn hedge_delay_follows_the_round_trip_within_its_limits() {
    let mut estimate = RoundTripEstimate::default();
    for (round_trip_us, expected_us) in [(4000, 6000), (1_000_000, 15_000), (100, 1000)] {
        (0..200).for_each(|_| estimate.record_sample(round_trip_us * MICROSECOND));
        assert!(estimate.get_hedge_delay().abs_diff(expected_us * MICROSECOND) < MICROSECOND);
    }
}
