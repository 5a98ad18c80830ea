//! A node's one source of validated time. It gives the clocks' readings to the [`Validator`].

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Env, TaskClass};
use tierkv_store::{ClockLimit, ClockSample, STORE_CLOCK_TOLERANCE_MS, Store};
use tokio::time::{Instant, sleep};

use super::queued_expiries::StoreOffsetPeak;
use super::suspension::SuspensionMeter;
use super::validator::{MAX_GAP_MS, PeerClock, Readings, UNKNOWN_TIME, Validator};
use super::{MAX_CLOCK_LEAD_MS, TimeBounds};

const UPDATE_INTERVAL: Duration = Duration::from_secs(1);
/// Readers of a disputed time update it this often, so that a new sample ends the dispute at once.
const DISPUTED_UPDATE_INTERVAL_MS: u64 = 5;
const WARNING_INTERVAL_MS: u64 = 60_000;
/// The value of `validated_at_ms` while the time is disputed. No elapsed time is near it.
const DISPUTED: u64 = 1 << 63;

/// Returns whether the wall clock has moved ahead of the monotonic clock. Either the wall clock was
/// set, or the machine was suspended, which stops the monotonic clock.
#[inline]
fn is_forward_step(old_wall_offset_ms: u64, wall_offset_ms: u64) -> bool {
    wall_offset_ms.wrapping_sub(old_wall_offset_ms) as i64 > STORE_CLOCK_TOLERANCE_MS as i64
}

struct State {
    validator: Validator,
    /// `None` until the peers were asked, because the first validation must consider them.
    peers: Option<Vec<PeerClock>>,
    /// The process is a cluster's node, so only an outage lets the store's date age.
    is_store_polled: bool,
    /// The result of the last update.
    time: TimeBounds,
    updated_at_ms: u64,
    next_warning_ms: u64,
    store_offset_peak: StoreOffsetPeak,
}

/// Fields that end in `_at_ms` count from `origin`.
pub struct TimeSource {
    env: Env,
    store: Store,
    max_skew_ms: AtomicU64,
    origin: Instant,
    suspensions: SuspensionMeter,
    validated_at_ms: AtomicU64,
    /// The first undisputed time.
    first_time_ms: OnceLock<u64>,
    /// The validated time minus the time since `origin`, modulo 2^64.
    offset_ms: AtomicU64,
    /// The same for the wall clock at the last update.
    wall_offset_ms: AtomicU64,
    /// The same for the earliest time that the store's clock can show.
    store_offset_ms: AtomicU64,
    expected_offset_ms: AtomicI64,
    unconfirmed_progress_ms: AtomicU64,
    state: Mutex<State>,
}

impl TimeSource {
    pub(crate) fn start(env: &Env, store: &Store) -> Arc<Self> {
        let origin = Instant::now();
        let source = Arc::new(Self {
            env: env.clone(),
            store: store.clone(),
            max_skew_ms: 0.into(),
            origin,
            suspensions: SuspensionMeter::new(env),
            validated_at_ms: DISPUTED.into(),
            first_time_ms: OnceLock::new(),
            offset_ms: 0.into(),
            wall_offset_ms: env.get_unix_ms().into(),
            store_offset_ms: 0.into(),
            expected_offset_ms: (UNKNOWN_TIME.latest_ms as i64).into(),
            unconfirmed_progress_ms: 0.into(),
            state: Mutex::new(State {
                validator: Validator::new(origin),
                peers: None,
                is_store_polled: false,
                time: UNKNOWN_TIME,
                updated_at_ms: 0,
                next_warning_ms: 0,
                store_offset_peak: StoreOffsetPeak::default(),
            }),
        });
        env.spawn_detached(TaskClass::Control, Self::run_updates(Arc::downgrade(&source)));
        source
    }

    /// It sends no request: a node polls its registration, and each reply has a date.
    async fn run_updates(source: Weak<Self>) {
        loop {
            sleep(UPDATE_INTERVAL).await;
            let Some(source) = source.upgrade() else { return };
            source.update_state(&mut source.state.lock());
        }
    }

    #[inline]
    fn get_elapsed_ms(&self) -> u64 {
        self.origin.elapsed().as_millis() as u64
    }

    /// Returns the current time. Unlike a namespace clock, it can decrease.
    #[inline]
    pub fn get_time(&self) -> TimeBounds {
        let wall_offset_ms = self.wall_offset_ms.load(Ordering::Acquire);
        let boot_ms = self.suspensions.read_boot_ms(&self.env);
        let (wall_ms, elapsed_ms) = (self.env.get_unix_ms(), self.get_elapsed_ms());
        // An update ends the validation before it marks a suspension as reported.
        let is_suspended = self.suspensions.find_suspension_ms(boot_ms, elapsed_ms).is_some();
        let validated_at_ms = self.validated_at_ms.load(Ordering::Acquire);
        let offset_ms = self.offset_ms.load(Ordering::Relaxed);
        if is_suspended || is_forward_step(wall_offset_ms, wall_ms.wrapping_sub(elapsed_ms)) {
            return self.lock_updated_state().time;
        } else if elapsed_ms.wrapping_sub(validated_at_ms) <= MAX_GAP_MS {
            return TimeBounds::from_time(offset_ms.wrapping_add(elapsed_ms));
        }
        self.get_disputed_time()
    }

    /// Returns a lower bound of this process's age, which a jump of its monotonic clock does not raise.
    pub(crate) fn get_validated_uptime(&self) -> Duration {
        let now_ms = self.get_time().now_ms;
        Duration::from_millis(now_ms.saturating_sub(*self.first_time_ms.get().unwrap_or(&now_ms)))
    }

    #[cold]
    fn get_disputed_time(&self) -> TimeBounds {
        let mut state = self.state.lock();
        if self.get_elapsed_ms().wrapping_sub(state.updated_at_ms) >= DISPUTED_UPDATE_INTERVAL_MS {
            self.update_state(&mut state);
        }
        state.time
    }

    /// Returns whether the clocks disagreed at the last update. It reads no clock.
    #[inline]
    pub fn is_disputed(&self) -> bool {
        self.validated_at_ms.load(Ordering::Relaxed) == DISPUTED
    }

    /// Returns the length of the disputed interval at the last update.
    pub(crate) fn get_disputed_ms(&self) -> u64 {
        self.state.lock().time.get_disputed_ms()
    }

    /// Returns how much of the disputed interval no clock contradicts, and only lacks a second source.
    #[inline]
    pub(crate) fn get_unconfirmed_progress_ms(&self) -> u64 {
        self.unconfirmed_progress_ms.load(Ordering::Relaxed)
    }

    /// Returns the highest offset that this node's time or the store's recent dates had at the last
    /// update. Call it before reading the time.
    #[inline]
    pub(crate) fn get_expected_offset_ms(&self) -> i64 {
        self.expected_offset_ms.load(Ordering::Acquire)
    }

    /// Returns whether the store's latest date is further ahead of `expected_offset_ms` than validation tolerates.
    pub(crate) fn is_offset_outdated(&self, expected_offset_ms: i64) -> bool {
        let (sample, now) = (self.store.get_clock_sample(), Instant::now());
        let max_offset_ms = self.get_store_clock_limit(expected_offset_ms).unix_ms as i64;
        sample.is_some_and(|sample| self.get_store_offset_ms(&sample, now) > max_offset_ms)
    }

    /// Returns the latest time of the store's clock at which `expected_offset_ms` is not outdated.
    pub(crate) fn get_store_clock_limit(&self, expected_offset_ms: i64) -> ClockLimit {
        let tolerance_ms = self.get_max_skew_ms() + STORE_CLOCK_TOLERANCE_MS;
        let unix_ms = tolerance_ms.saturating_add_signed(expected_offset_ms);
        ClockLimit { unix_ms, instant: self.origin }
    }

    fn get_store_offset_ms(&self, sample: &ClockSample, now: Instant) -> i64 {
        *sample.get_range_ms(now).start() as i64 - (now - self.origin).as_millis() as i64
    }

    /// Returns the latest time that the store's clock can show, minus `max_clock_skew`.
    pub(super) fn get_store_bound_ms(&self) -> Option<u64> {
        let (sample, now) = (self.store.get_clock_sample()?, Instant::now());
        let is_usable = self.state.lock().validator.is_sample_usable(&sample, now);
        is_usable.then(|| sample.get_range_ms(now).end().saturating_sub(self.get_max_skew_ms()))
    }

    /// Returns the latest time at which an owner may report an expiry without publishing it (R4).
    pub fn get_unpublished_time_limit_ms(&self) -> u64 {
        let store_ms =
            self.store_offset_ms.load(Ordering::Relaxed).wrapping_add(self.get_elapsed_ms());
        store_ms.saturating_add(STORE_CLOCK_TOLERANCE_MS + self.get_max_skew_ms())
    }

    /// Returns how far any node's [`Self::get_unpublished_time_limit_ms`] can be ahead of this node's
    /// time, beyond `max_clock_skew`.
    pub fn measure_unpublished_lead(&self) -> Duration {
        let now_ms = self.get_time().now_ms;
        let measure_lead_ms = |sample: ClockSample| {
            sample.get_range_ms(Instant::now()).end().saturating_sub(now_ms)
                + STORE_CLOCK_TOLERANCE_MS
        };
        let lead_ms = self.store.get_clock_sample().map_or(u64::MAX, measure_lead_ms);
        Duration::from_millis(lead_ms.min(MAX_CLOCK_LEAD_MS))
    }

    pub(super) fn get_max_skew_ms(&self) -> u64 {
        self.max_skew_ms.load(Ordering::Relaxed)
    }

    /// Reads all clocks now, with whatever is known of the peers, and returns the time.
    pub(crate) fn validate_time(&self, max_skew: Duration) -> TimeBounds {
        self.max_skew_ms.store(max_skew.as_millis() as u64, Ordering::Relaxed);
        self.state.lock().peers.get_or_insert_default();
        self.lock_updated_state().time
    }

    /// Replaces the readings of the peers' clocks.
    pub fn set_peer_clocks(&self, peers: Vec<PeerClock>, max_skew: Duration) {
        let mut state = self.state.lock();
        (state.peers, state.is_store_polled) = (Some(peers), true);
        drop(state);
        self.validate_time(max_skew);
    }

    /// Returns this node's contribution to its peers' [`PeerClock::monotonic`].
    pub fn get_monotonic_time_ms(&self) -> Option<u64> {
        match self.get_time() {
            time if time.is_disputed() => self.state.lock().validator.get_confirmed_monotonic_ms(),
            time => Some(time.now_ms),
        }
    }

    /// Returns the store's latest date, unless the monotonic clock may have jumped since.
    pub fn get_store_sample(&self) -> Option<ClockSample> {
        let state = self.lock_updated_state();
        let sample = self.store.get_clock_sample();
        sample.filter(|sample| state.validator.is_sample_usable(sample, Instant::now()))
    }

    fn lock_updated_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        self.update_state(&mut state);
        state
    }

    fn update_state(&self, state: &mut State) {
        // In this order, a preemption between the readings makes no clock seem fast.
        let (store, wall_ms) = (self.store.get_clock_sample(), self.env.get_unix_ms());
        let (boot_ms, now) = (self.suspensions.read_boot_ms(&self.env), Instant::now());
        let elapsed_ms = (now - self.origin).as_millis() as u64;
        if let Some(suspension_ms) = self.suspensions.find_suspension_ms(boot_ms, elapsed_ms) {
            record_probe("engine.suspension");
            self.validated_at_ms.store(DISPUTED, Ordering::Release);
            self.suspensions.mark_reported(suspension_ms);
            state.validator.add_suspension(suspension_ms, now);
        }
        self.suspensions.discard_monotonic_jump(&self.env, elapsed_ms);
        let wall_offset_ms = wall_ms.wrapping_sub(elapsed_ms);
        if is_forward_step(self.wall_offset_ms.load(Ordering::Relaxed), wall_offset_ms) {
            record_probe("engine.wall_clock_step");
            self.validated_at_ms.store(DISPUTED, Ordering::Release);
            state.validator.discard_samples_before(now);
        }
        self.wall_offset_ms.store(wall_offset_ms, Ordering::Release);
        let store_offset_ms = store.map(|sample| self.get_store_offset_ms(&sample, now));
        if let Some(offset_ms) = store_offset_ms {
            self.store_offset_ms.store(offset_ms as u64, Ordering::Relaxed);
        }
        let Some(peers) = state.peers.clone() else { return state.validator.advance_to(now) };
        let readings = Readings { now, wall_ms, store, peers, max_skew_ms: self.get_max_skew_ms() };
        let mut time = state.validator.validate_time(readings.clone());
        // A clock that runs fast has no gap, so only another machine can reveal it.
        let unconfirmed_ms = match state.is_store_polled && !time.is_disputed() {
            true => state.validator.measure_unconfirmed_progress_ms(&readings, time.now_ms),
            false => 0,
        };
        self.unconfirmed_progress_ms.store(unconfirmed_ms, Ordering::Relaxed);
        time.now_ms = time.now_ms.saturating_sub(unconfirmed_ms);
        (state.time, state.updated_at_ms) = (time, elapsed_ms);
        if time.is_disputed() {
            self.validated_at_ms.store(DISPUTED, Ordering::Release);
        } else {
            self.first_time_ms.get_or_init(|| time.now_ms);
            self.offset_ms.store(time.now_ms.wrapping_sub(elapsed_ms), Ordering::Relaxed);
            self.validated_at_ms.store(elapsed_ms, Ordering::Release);
        }
        // An earlier peak would hide a freeze during the gap that has made the date unusable.
        let peak_offset_ms = match store.filter(|date| state.validator.is_sample_usable(date, now))
        {
            Some(_) => store_offset_ms
                .map(|offset_ms| state.store_offset_peak.record_offset(offset_ms, now)),
            None => {
                state.store_offset_peak = StoreOffsetPeak::default();
                store_offset_ms
            }
        };
        let expected_offset_ms =
            peak_offset_ms.unwrap_or(i64::MIN).max(time.latest_ms as i64 - elapsed_ms as i64);
        self.expected_offset_ms.store(expected_offset_ms, Ordering::Release);
        if !time.is_disputed() {
            return;
        }
        record_probe("engine.time_disputed");
        if elapsed_ms >= state.next_warning_ms {
            state.next_warning_ms = elapsed_ms + WARNING_INTERVAL_MS;
            tracing::warn!(
                earliest_ms = time.now_ms,
                latest_ms = time.latest_ms,
                wall_ms,
                store_ms = store.map(|sample| sample.unix_ms),
                "the clocks disagree, or a pause is unconfirmed; commands that depend on a time \
                 between earliest_ms and latest_ms fail"
            );
        }
    }
}
