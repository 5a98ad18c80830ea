use std::time::Duration;

use tierkv_runtime::instrument::plant_bug;
use tierkv_store::ClockSample;
use tokio::time::Instant;

use super::validator::{Readings, UNKNOWN_TIME, Validator};
use super::{PeerClock, TimeBounds};

const YEAR_MS: i64 = 365 * 86_400_000;

/// One node's clocks, and those of the store and of two peers. Each error is relative to `true_ms`.
struct Clocks {
    validator: Validator,
    now: Instant,
    true_ms: u64,
    wall_error_ms: i64,
    /// `None` in an outage.
    store_error_ms: Option<i64>,
    store_sample: Option<ClockSample>,
    peer_count: usize,
    peer_wall_error_ms: i64,
    has_peer_monotonic_time: bool,
}

impl Clocks {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            validator: Validator::new(now),
            now,
            true_ms: 1_800_000_000_000,
            wall_error_ms: 0,
            store_error_ms: Some(0),
            store_sample: None,
            peer_count: 2,
            peer_wall_error_ms: 0,
            has_peer_monotonic_time: true,
        }
    }

    fn create_validated() -> Self {
        let mut clocks = Self::new();
        (0..60).for_each(|_| clocks.expect_exact_time());
        clocks
    }

    fn create_sample(&self, error_ms: i64, resolution_ms: u64) -> ClockSample {
        let unix_ms = self.true_ms.saturating_add_signed(error_ms);
        ClockSample { unix_ms, resolution_ms, sent_at: self.now, received_at: self.now }
    }

    fn advance_one_second(&mut self) -> TimeBounds {
        self.true_ms += 1000;
        self.now += Duration::from_secs(1);
        let new_sample = self.store_error_ms.map(|error_ms| self.create_sample(error_ms, 1000));
        self.store_sample = new_sample.or(self.store_sample);
        let peer = PeerClock {
            wall: self.create_sample(self.peer_wall_error_ms, 0),
            monotonic: self.has_peer_monotonic_time.then(|| self.create_sample(0, 0)),
        };
        self.validator.validate_time(Readings {
            now: self.now,
            wall_ms: self.true_ms.saturating_add_signed(self.wall_error_ms),
            store: self.store_sample,
            peers: vec![peer; self.peer_count],
            max_skew_ms: 500,
        })
    }

    fn jump_both_clocks(&mut self) {
        self.now += Duration::from_millis(YEAR_MS as u64);
        self.wall_error_ms = YEAR_MS;
    }

    #[track_caller]
    fn expect_exact_time(&mut self) {
        assert_eq!(self.advance_one_second(), TimeBounds::from_time(self.true_ms));
    }

    #[track_caller]
    fn expect_dispute(&mut self) {
        let time = self.advance_one_second();
        let contains_true_time = (time.now_ms..=time.latest_ms).contains(&self.true_ms);
        assert!(time.is_disputed() && contains_true_time, "{time:?} at {}", self.true_ms);
    }
}

#[test]
fn slow_reply_validates_a_first_wall_clock_only_together_with_a_peer() {
    for (wall_error_ms, peer_count) in [(5500, 0), (5500, 2), (0, 0), (0, 2)] {
        let mut clocks =
            Clocks { wall_error_ms, peer_count, store_error_ms: None, ..Clocks::new() };
        (0..3).for_each(|_| clocks.expect_dispute());
        let sample = clocks.create_sample(0, 1000);
        clocks.store_sample =
            Some(ClockSample { sent_at: clocks.now - Duration::from_secs(3), ..sample });
        match (wall_error_ms, peer_count) {
            (0, 2) => clocks.expect_exact_time(),
            _ => clocks.expect_dispute(),
        }
        (clocks.wall_error_ms, clocks.store_error_ms) = (0, Some(0));
        clocks.expect_exact_time();
    }
}

#[test]
fn bounds_contain_the_true_time_unless_the_store_and_every_node_share_an_error() {
    let errors = [-YEAR_MS, -5000, 0, 5000, YEAR_MS];
    for index in 0..2 * errors.len().pow(3) {
        let [wall_ms, store_ms, peer_ms] = [1, 5, 25].map(|divisor| errors[index / divisor % 5]);
        let is_restart = index >= errors.len().pow(3);
        // A new process has no third source, so it is covered only while one of the two is right.
        if (is_restart && wall_ms != 0 && store_ms != 0)
            || (store_ms != 0 && [wall_ms, peer_ms] == [store_ms; 2])
        {
            continue;
        }
        let mut clocks = if is_restart { Clocks::new() } else { Clocks::create_validated() };
        (clocks.wall_error_ms, clocks.peer_wall_error_ms) = (wall_ms, peer_ms);
        clocks.store_error_ms = Some(store_ms);
        let is_exact = store_ms == 0 && (wall_ms == 0 || (peer_ms == 0 && !is_restart));
        for _ in 0..20 {
            if is_exact { clocks.expect_exact_time() } else { clocks.expect_dispute() }
        }
        (clocks.wall_error_ms, clocks.peer_wall_error_ms, clocks.store_error_ms) = (0, 0, Some(0));
        clocks.expect_exact_time();
    }
}

#[test]
fn wall_clock_alone_validates_nothing() {
    let mut clocks = Clocks { store_error_ms: None, ..Clocks::new() };
    assert_eq!(clocks.advance_one_second(), UNKNOWN_TIME);
}

#[test]
fn jump_of_the_wall_and_monotonic_clocks_is_disputed_until_the_store_confirms_a_correction() {
    for (store_error_ms, is_correlated) in
        [(Some(0), false), (Some(0), true), (None, false), (None, true)]
    {
        let mut clocks = Clocks { store_error_ms, ..Clocks::create_validated() };
        clocks.jump_both_clocks();
        if is_correlated {
            (clocks.peer_wall_error_ms, clocks.has_peer_monotonic_time) = (YEAR_MS, false);
        }
        (0..20).for_each(|_| clocks.expect_dispute());
        (clocks.wall_error_ms, clocks.peer_wall_error_ms, clocks.store_error_ms) = (0, 0, Some(0));
        clocks.expect_exact_time();
    }
    if cfg!(debug_assertions) {
        plant_bug(Some("trust_monotonic_gap"));
        let mut clocks =
            Clocks { store_error_ms: None, peer_count: 0, ..Clocks::create_validated() };
        clocks.jump_both_clocks();
        assert!(clocks.advance_one_second().now_ms > clocks.true_ms);
    }
}

#[test]
fn backward_jump_of_both_clocks_is_disputed() {
    let mut clocks = Clocks { store_error_ms: None, peer_count: 0, ..Clocks::create_validated() };
    clocks.now -= Duration::from_secs(30);
    clocks.wall_error_ms = -30_000;
    let time = clocks.advance_one_second();
    assert_eq!((time.now_ms, time.latest_ms), (clocks.true_ms - 30_000, clocks.true_ms - 1000));
}

#[test]
fn time_advances_in_an_outage_and_peers_confirm_a_pause() {
    let mut clocks = Clocks { store_error_ms: None, ..Clocks::create_validated() };
    (0..1000).for_each(|_| clocks.expect_exact_time());
    clocks.now += Duration::from_secs(60);
    (clocks.true_ms, clocks.peer_count) = (clocks.true_ms + 60_000, 0);
    clocks.expect_dispute();
    clocks.peer_count = 2;
    (0..1000).for_each(|_| clocks.expect_exact_time());
}

#[test]
fn peers_expose_clocks_that_run_fast_in_an_outage() {
    let mut clocks = Clocks { store_error_ms: None, ..Clocks::create_validated() };
    for second in 0..100 {
        clocks.now += Duration::from_secs(1);
        clocks.wall_error_ms += 1000;
        let time = clocks.advance_one_second();
        assert!(time.now_ms <= clocks.true_ms + 2000, "{time:?} after {second} s");
    }
}

#[test]
fn frozen_machine_catches_up_when_the_other_clocks_agree() {
    for peer_count in [0, 2] {
        let mut clocks = Clocks { peer_count, ..Clocks::create_validated() };
        clocks.true_ms += 600_000;
        clocks.wall_error_ms = -600_000;
        clocks.expect_dispute();
        clocks.wall_error_ms = 0;
        clocks.expect_exact_time();
    }
}

#[test]
fn process_that_starts_slightly_slow_disputes_the_times_that_its_predecessor_reached() {
    let mut clocks = Clocks { wall_error_ms: -1900, peer_count: 0, ..Clocks::new() };
    clocks.expect_dispute();
    let last_time = (0..4).map(|_| clocks.advance_one_second()).max_by_key(|time| time.now_ms);
    assert_eq!(last_time, Some(TimeBounds::from_time(clocks.true_ms - 1900)));
}
