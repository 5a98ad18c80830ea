//! The time from which the timeouts of a connection's commands run (F7).
//!
//! A command counts from its arrival, or from the *origin* if that is later. Only a wait that the client
//! has caused moves the origin. See `journal/read-deadlines.md`.

use std::time::Duration;

use tokio::time::Instant;

/// Output that is full for a shorter time is only in transit.
const MIN_READER_PAUSE: Duration = Duration::from_millis(100);
/// After a failure, only a slow reader moves the origin until this many times `read_timeout` after the
/// start of that command. A command that had no time left so prolongs nothing.
const FAILURE_RETENTION_FACTOR: u32 = 3;
/// Input that starts this late has waited for the node, which was busy or paused.
const MIN_START_DELAY: Duration = Duration::from_millis(50);
/// The commands that start this soon after such a delay have waited only for the node too.
const LATE_START_DURATION: Duration = Duration::from_millis(100);

/// Consecutive replies that have left together.
pub(crate) struct Release {
    pub time: Instant,
    /// Until then the connection had waited for a command other than a plain read, such as a write.
    pub wait_end_time: Option<Instant>,
    /// One of the replies reports a timeout or an overload.
    pub has_failure: bool,
}

#[derive(Default)]
pub(super) struct Clock {
    origin: Option<Instant>,
    /// The end of the latest wait for the client, or for a command other than a plain read.
    resume_time: Option<Instant>,
    /// The latest start time of a command that has failed.
    failed_start_time: Option<Instant>,
    /// Since when the output has been full.
    full_since: Option<Instant>,
    /// When the connection last started new input late.
    late_start_time: Option<Instant>,
}

impl Clock {
    #[inline]
    pub fn get_start_time(&self, arrival_time: Instant) -> Instant {
        self.origin.map_or(arrival_time, |origin| origin.max(arrival_time))
    }

    /// Returns the time from which the short timeouts of an attempt run. No failure stops that time.
    #[inline]
    pub fn get_attempt_time(&self, admission_time: Instant) -> Instant {
        self.resume_time.map_or(admission_time, |time| time.max(admission_time))
    }

    /// Records that input which arrived at `arrival_time`, behind no other, starts at `now`.
    #[inline]
    pub fn record_input_start(&mut self, arrival_time: Instant, now: Instant) {
        if now >= arrival_time + MIN_START_DELAY {
            self.late_start_time = Some(now);
        }
    }

    fn is_in_late_start(&self, time: Instant) -> bool {
        self.late_start_time
            .is_some_and(|start| (start..start + LATE_START_DURATION).contains(&time))
    }

    /// `is_output_full` states that unread replies keep further commands from running.
    #[inline]
    pub fn record_output(&mut self, is_output_full: bool, get_time: impl FnOnce() -> Instant) {
        if is_output_full || self.full_since.is_some() {
            let now = get_time();
            let pause_start_time = self.full_since.unwrap_or(now);
            if now >= pause_start_time + MIN_READER_PAUSE {
                (self.origin, self.resume_time) = (Some(now), Some(now));
            }
            self.full_since = is_output_full.then_some(pause_start_time);
        }
    }

    /// `command_times` has the start time of the first command of `release` and the admission time of its
    /// last one, unless none was in the pipeline. So a window shares its time only with the previous one.
    #[inline]
    pub fn record_release(
        &mut self,
        release: &Release,
        command_times: Option<(Instant, Instant)>,
        read_timeout: Duration,
    ) {
        let (start_time, admission_time) = command_times.unzip();
        self.resume_time = self.resume_time.max(release.wait_end_time);
        if release.has_failure {
            self.failed_start_time = self.failed_start_time.max(start_time);
        }
        let get_retention = || FAILURE_RETENTION_FACTOR * read_timeout;
        if self.failed_start_time.is_none_or(|time| release.time >= time + get_retention()) {
            let renewal_time = release.wait_end_time.filter(|_| !release.has_failure);
            let times = admission_time.into_iter().chain(renewal_time);
            self.origin = self.origin.max(times.filter(|time| !self.is_in_late_start(*time)).max());
        }
    }
}
