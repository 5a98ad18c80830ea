//! Decides which time the clocks support. It performs no I/O.
//!
//! The sources are the store's date, this node's wall clock, the peers' clocks, and the *monotonic
//! time*: the last validated time plus the monotonic clock's progress since then. That progress counts
//! only while updates are frequent, because a gap between two updates is either a pause or a jump.

use std::time::Duration;

use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tierkv_store::{ClockSample, STORE_CLOCK_TOLERANCE_MS};
use tokio::time::Instant;

use super::{SLOWDOWN_DIVISOR, TimeBounds};

/// The longest time between two updates that needs no confirmation by another machine.
pub(super) const MAX_GAP_MS: u64 = 3000;
/// An older date was extrapolated for so long that the peers must confirm the monotonic clock's rate.
const MAX_DATE_AGE: Duration = Duration::from_secs(5);
/// The time before any second source is known. Its end is in the year 10889.
pub(super) const UNKNOWN_TIME: TimeBounds = TimeBounds { now_ms: 0, latest_ms: 1 << 48 };

/// The clocks of another node.
#[derive(Clone, Copy, Debug)]
pub struct PeerClock {
    pub wall: ClockSample,
    /// `None` if the peer never validated its time, or has an unconfirmed gap.
    pub monotonic: Option<ClockSample>,
}

/// All sources at one instant.
#[derive(Clone)]
pub(super) struct Readings {
    pub now: Instant,
    pub wall_ms: u64,
    pub store: Option<ClockSample>,
    pub peers: Vec<PeerClock>,
    pub max_skew_ms: u64,
}

impl Readings {
    fn get_tolerance_ms(&self) -> u64 {
        self.max_skew_ms + STORE_CLOCK_TOLERANCE_MS
    }

    fn is_near(&self, sample: &ClockSample, unix_ms: u64) -> bool {
        sample.get_distance_ms(unix_ms, self.now) <= self.get_tolerance_ms()
    }

    fn get_earliest_ms(&self, sample: &ClockSample) -> u64 {
        *sample.get_range_ms(self.now).start()
    }

    fn list_peer_wall_times(&self) -> impl Iterator<Item = u64> + Clone {
        self.peers.iter().map(|peer| self.get_earliest_ms(&peer.wall))
    }

    fn list_peer_monotonic_times(&self) -> impl Iterator<Item = u64> + Clone {
        self.peers.iter().filter_map(|peer| Some(self.get_earliest_ms(&peer.monotonic?)))
    }

    /// Returns how many of the peers' monotonic times agree with `unix_ms`, and how many do not.
    fn count_monotonic_votes(&self, unix_ms: u64) -> (usize, usize) {
        let times = self.list_peer_monotonic_times();
        let is_near = |peer_ms: &u64| peer_ms.abs_diff(unix_ms) <= self.get_tolerance_ms();
        let near_count = times.clone().filter(is_near).count();
        (near_count, times.count() - near_count)
    }

    /// Returns whether half of the peers or more have no clock that agrees with `store`.
    fn is_contradicted_by_peers(&self, store: &ClockSample) -> bool {
        let contradicts = |peer: &&PeerClock| {
            let mut samples = peer.monotonic.iter().chain([&peer.wall]);
            !samples.any(|sample| self.is_near(store, self.get_earliest_ms(sample)))
        };
        let contradiction_count = self.peers.iter().filter(contradicts).count();
        contradiction_count > 0
            && contradiction_count * 2 >= self.peers.len()
            && !is_bug_planted("clock_step_ignores_peers")
    }

    /// Returns whether the wall clock is near `store` wherever in its round trip the date was taken, or
    /// else near the clock of a peer.
    fn is_wall_clock_confirmed(&self, store: &ClockSample) -> bool {
        let mut peer_samples =
            self.peers.iter().flat_map(|peer| peer.monotonic.iter().chain([&peer.wall]));
        let is_certainly_near = |sample: &ClockSample| {
            sample.get_max_distance_ms(self.wall_ms, self.now) <= self.get_tolerance_ms()
        };
        is_certainly_near(store) || peer_samples.any(is_certainly_near)
    }

    /// Returns whether the wall clock agrees with `reference`, or a peer's shows that it is the wrong one.
    fn has_supporting_wall_clock(&self, reference: &ClockSample) -> bool {
        let mut times = self.list_peer_wall_times().chain([self.wall_ms]);
        times.any(|wall_ms| self.is_near(reference, wall_ms))
    }

    /// Moves `monotonic_ms` toward the wall clock, which is more exact than the store's date.
    fn follow_wall_clock(&self, monotonic_ms: u64, step_ms: u64, store: &ClockSample) -> u64 {
        let Self { wall_ms, max_skew_ms, now, .. } = *self;
        if wall_ms <= monotonic_ms + max_skew_ms {
            return wall_ms.max(monotonic_ms.saturating_sub(step_ms / SLOWDOWN_DIVISOR));
        }
        let is_far = |peer: &&PeerClock| peer.wall.get_distance_ms(wall_ms, now) > max_skew_ms;
        if self.peers.iter().filter(is_far).count() * 2 > self.peers.len() {
            return monotonic_ms;
        }
        let limit_ms = self.get_earliest_ms(store) + store.resolution_ms + max_skew_ms;
        wall_ms.min(limit_ms).max(monotonic_ms)
    }
}

/// Returns the smallest interval that contains all `times`.
fn enclose_times(times: impl Iterator<Item = u64> + Clone) -> TimeBounds {
    let bounds = times.clone().min().zip(times.max());
    bounds.map_or(UNKNOWN_TIME, |(now_ms, latest_ms)| TimeBounds { now_ms, latest_ms })
}

pub(super) struct Validator {
    origin: Instant,
    /// The monotonic clock at the last update, from `origin`.
    elapsed_ms: u64,
    /// The time between the last two updates.
    step_ms: u64,
    /// The monotonic time at the last update. `None` until the wall clock and the store first agree.
    monotonic_ms: Option<u64>,
    /// How much of `monotonic_ms` comes from gaps that no other machine has confirmed.
    unconfirmed_ms: i64,
    /// Extrapolating an earlier sample would cross a gap.
    first_sample_time: Option<Instant>,
    /// The latest time at which an earlier process may have reported an expiry.
    predecessor_ms: u64,
    /// The peers' samples were discarded, so they cannot yet contradict a correction.
    is_waiting_for_peers: bool,
}

impl Validator {
    pub fn new(origin: Instant) -> Self {
        Self {
            origin,
            elapsed_ms: 0,
            step_ms: 0,
            monotonic_ms: None,
            unconfirmed_ms: 0,
            first_sample_time: None,
            predecessor_ms: 0,
            is_waiting_for_peers: false,
        }
    }

    /// Returns the monotonic time at the last update, unless it includes an unconfirmed gap.
    pub fn get_confirmed_monotonic_ms(&self) -> Option<u64> {
        self.monotonic_ms.filter(|_| self.unconfirmed_ms == 0)
    }

    pub fn is_sample_usable(&self, sample: &ClockSample, now: Instant) -> bool {
        self.first_sample_time.is_none_or(|time| sample.sent_at >= time)
            && sample.received_at <= now
    }

    /// Records the progress of the monotonic clock.
    pub fn advance_to(&mut self, now: Instant) {
        let elapsed_ms = (now - self.origin).as_millis() as u64;
        let step_ms = elapsed_ms as i64 - self.elapsed_ms as i64;
        (self.elapsed_ms, self.step_ms) = (elapsed_ms, step_ms.unsigned_abs());
        self.monotonic_ms = self.monotonic_ms.map(|time_ms| time_ms.saturating_add_signed(step_ms));
        if !(0..=MAX_GAP_MS as i64).contains(&step_ms) && !is_bug_planted("trust_monotonic_gap") {
            record_probe("engine.monotonic_gap");
            self.unconfirmed_ms += step_ms;
            self.discard_samples_before(now);
        }
    }

    /// Records that the monotonic clock was stopped for `duration_ms` before `now`, by the boot clock alone.
    pub fn add_suspension(&mut self, duration_ms: u64, now: Instant) {
        self.monotonic_ms = self.monotonic_ms.map(|time_ms| time_ms + duration_ms);
        self.unconfirmed_ms += duration_ms as i64;
        self.discard_samples_before(now);
    }

    /// Call it if the monotonic clock may have jumped or stopped before `time`.
    pub fn discard_samples_before(&mut self, time: Instant) {
        self.first_sample_time = Some(time);
    }

    /// Returns the time at `readings.now`.
    pub fn validate_time(&mut self, mut readings: Readings) -> TimeBounds {
        let now = readings.now;
        self.advance_to(now);
        let had_peers = !readings.peers.is_empty();
        readings.peers.retain(|peer| self.is_sample_usable(&peer.wall, now));
        self.is_waiting_for_peers = had_peers && readings.peers.is_empty();
        if is_bug_planted("no_store_clock_veto") {
            return self.accept_time(readings.wall_ms);
        }
        let store = readings.store.filter(|sample| self.is_sample_usable(sample, now));
        let is_outage = store.is_none_or(|sample| now - sample.received_at > MAX_DATE_AGE);
        let time = match (store, self.monotonic_ms) {
            (Some(store), _) => self.compare_with_store(&readings, &store),
            (None, Some(monotonic_ms)) => self.confirm_gap(&readings, monotonic_ms),
            (None, None) => UNKNOWN_TIME,
        };
        let (near_count, far_count) = readings.count_monotonic_votes(time.now_ms);
        let is_outvoted = is_outage && far_count > near_count;
        let peer_times = readings.list_peer_monotonic_times().filter(|_| is_outvoted);
        enclose_times(peer_times.chain([time.now_ms, time.latest_ms.max(self.predecessor_ms)]))
    }

    /// Returns how much of the monotonic clock's progress until `unix_ms` no other machine confirms.
    pub fn measure_unconfirmed_progress_ms(&self, readings: &Readings, unix_ms: u64) -> u64 {
        let peers = readings.peers.iter().filter_map(|peer| peer.monotonic);
        let samples = peers.chain(readings.store).filter(|sample| {
            self.is_sample_usable(sample, readings.now) && readings.is_near(sample, unix_ms)
        });
        let confirmed_at =
            samples.map(|sample| sample.received_at).max().or(self.first_sample_time);
        let age = readings.now - confirmed_at.unwrap_or(readings.now);
        age.saturating_sub(MAX_DATE_AGE).as_millis() as u64
    }

    fn accept_time(&mut self, unix_ms: u64) -> TimeBounds {
        (self.monotonic_ms, self.unconfirmed_ms) = (Some(unix_ms), 0);
        TimeBounds::from_time(unix_ms)
    }

    /// No time is accepted that the store contradicts, however many nodes agree on it.
    fn compare_with_store(&mut self, readings: &Readings, store: &ClockSample) -> TimeBounds {
        let (wall_ms, store_range) = (readings.wall_ms, store.get_range_ms(readings.now));
        let is_wall_near = readings.is_near(store, wall_ms);
        match self.monotonic_ms.filter(|time_ms| readings.is_near(store, *time_ms)) {
            Some(monotonic_ms) if is_wall_near => {
                self.accept_time(readings.follow_wall_clock(monotonic_ms, self.step_ms, store))
            }
            Some(monotonic_ms) => self.accept_monotonic_time(readings, monotonic_ms, store),
            // The first validation, or a correction, as after a frozen machine resumes.
            None if is_wall_near
                && readings.is_wall_clock_confirmed(store)
                && !self.is_waiting_for_peers
                && !readings.is_contradicted_by_peers(store) =>
            {
                let is_slow = wall_ms + readings.max_skew_ms < *store_range.start();
                if self.monotonic_ms.is_none() && is_slow {
                    self.predecessor_ms = store_range.end() + readings.max_skew_ms;
                }
                self.accept_time(wall_ms)
            }
            None => {
                let peer_times = readings.list_peer_wall_times().filter(|_| is_wall_near);
                let times = [wall_ms, *store_range.start(), *store_range.end()];
                enclose_times(peer_times.chain(self.monotonic_ms).chain(times))
            }
        }
    }

    /// Keeps a monotonic time that `reference` confirms. If no wall clock agrees, the wall clocks may
    /// have been corrected after a start at which they and the store were wrong.
    fn accept_monotonic_time(
        &mut self,
        readings: &Readings,
        monotonic_ms: u64,
        reference: &ClockSample,
    ) -> TimeBounds {
        let time = self.accept_time(monotonic_ms);
        if readings.has_supporting_wall_clock(reference) {
            return time;
        }
        enclose_times([monotonic_ms, readings.wall_ms].into_iter())
    }

    /// The store has not replied since the last gap, so only the peers can confirm that gap.
    fn confirm_gap(&mut self, readings: &Readings, monotonic_ms: u64) -> TimeBounds {
        let (near_count, far_count) = readings.count_monotonic_votes(monotonic_ms);
        if self.unconfirmed_ms != 0 && near_count <= far_count {
            let confirmed_ms = monotonic_ms.saturating_add_signed(-self.unconfirmed_ms);
            return enclose_times([confirmed_ms, monotonic_ms, readings.wall_ms].into_iter());
        }
        let (sent_at, received_at) = (readings.now, readings.now);
        let reference =
            ClockSample { unix_ms: monotonic_ms, resolution_ms: 0, sent_at, received_at };
        self.accept_monotonic_time(readings, monotonic_ms, &reference)
    }
}
