//! Sends the late reads of a connection to replicas too (F9, F10).
//!
//! A hedge changes nothing about the attempts on the owner until a replica's reply is used. So a replica
//! that refuses, or never answers, costs only the hedge.

mod policy;
mod requests;
mod responses;
mod silence;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use slab::Slab;
use smallvec::SmallVec;
use tierkv_engine::ReadScope;
use tierkv_runtime::Reservation;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

pub(crate) use self::policy::HedgePolicy;
pub(crate) use self::silence::SilenceDetector;
use super::destinations::{LOCAL_LINK_ID, UsedLinks};
use super::forwarder::{ConnectionState, Forwarder};
use crate::link::{Link, Mailbox};
use crate::pipeline::{Batch, CommandNumber, ReadGroup};

/// After this much silence, a replica may read the store in place of the owner.
const ABSENCE_TIMEOUT: Duration = Duration::from_millis(25);
/// A pass visits every command. With more than this many, only the timer starts one.
const MAX_EAGER_COMMAND_COUNT: usize = 1024;
/// For each command, this much time separates the passes of the timer.
const PASS_INTERVAL_PER_COMMAND: Duration = Duration::from_micros(2);
/// While the late reads can get no hedge, as in a cold start, the interval of the passes doubles up to this.
const MAX_PASS_BACKOFF: Duration = Duration::from_millis(32);

/// What is known of the owner of a read.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum OwnerStatus {
    Punctual,
    /// The read gets one hedge, within the budget.
    Late,
    /// Its link answers nothing. The read is hedged at once and repeatedly, without a budget.
    Silent,
    /// It has been silent for [`ABSENCE_TIMEOUT`], or cannot be reached.
    Absent,
}

fn get_link_status(link: &Link, delay: Duration, now: Instant) -> OwnerStatus {
    match link.silence.get_silence(link, now) {
        silence if silence >= ABSENCE_TIMEOUT => OwnerStatus::Absent,
        silence if silence >= 2 * delay => OwnerStatus::Silent,
        _ => OwnerStatus::Punctual,
    }
}

/// The hedges so far of the group that starts with one read.
#[derive(Clone, Copy, Default)]
struct History {
    /// A hedge is running, or a replica has failed to load the row.
    is_closed: bool,
    /// Also counts a hedge that exceeded the budget.
    attempt_count: u8,
    retry_time: Option<Instant>,
    is_uncached: bool,
    /// The size of the reply, if it has exceeded a hedge's credit.
    reply_bytes: u32,
}

impl History {
    /// Returns the scope of the next hedge, if one is due.
    fn find_scope(self, status: OwnerStatus, now: Instant) -> Option<ReadScope> {
        let (min_status, scope) = match self {
            Self { is_uncached: true, .. } => (OwnerStatus::Absent, ReadScope::Store),
            Self { attempt_count: 0, .. } => (OwnerStatus::Late, ReadScope::Caches),
            _ => (OwnerStatus::Silent, ReadScope::Caches),
        };
        (status >= min_status && !self.is_closed && self.retry_time <= Some(now)).then_some(scope)
    }
}

/// A request to a replica that lacks its response.
struct Hedge {
    groups: Vec<ReadGroup>,
    /// Covers the response.
    _reservation: Reservation,
}

#[derive(Default)]
pub(super) struct Hedges {
    /// The key of a hedge is the tag of its request.
    running: Slab<Hedge>,
    mailbox: Option<Arc<Mailbox>>,
    /// By the first read of a group.
    histories: BTreeMap<CommandNumber, History>,
    /// When a read may become late, or may be hedged again.
    pub pass_time: Option<Instant>,
    /// A read may need a hedge before `pass_time`.
    pub needs_pass: bool,
    /// A command has been added since the latest dispatch.
    pub has_new_command: bool,
    /// The interval after the latest pass, if that found late reads and sent no hedge.
    pass_backoff: Duration,
    /// The number of reads that the latest dispatch has sent.
    sent_count: usize,
}

impl Hedges {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    /// Forgets the reads of a pipeline that has become empty.
    #[inline]
    pub fn reset(&mut self) {
        match self.is_empty() {
            true => *self = Self::default(),
            false => (self.pass_time, self.histories) = Default::default(),
        }
    }

    /// Records that `batch` goes to the owner at the end of `link`.
    #[inline]
    pub fn record_batch(&mut self, batch: &Batch, link: &Link, now: Instant) {
        if batch.credit_bytes > 0 {
            self.sent_count += batch.command_count;
            self.needs_pass |= !link.silence.get_silence(link, now).is_zero();
        }
    }
}

impl Forwarder {
    /// Sends the hedges that are due. It follows each dispatch. Returns whether it has sent any.
    #[inline]
    pub(super) fn send_hedges(&mut self, state: &ConnectionState<'_>, now: Instant) -> bool {
        let (hedges, worker) = (&mut self.hedges, state.worker);
        let min_interval = PASS_INTERVAL_PER_COMMAND * self.pipeline.count_commands() as u32;
        if hedges.sent_count > 0 {
            let mut policy = worker.hedge_policy.lock();
            policy.record_reads(std::mem::take(&mut hedges.sent_count), now);
            let time = now + policy.get_delay().max(min_interval);
            hedges.pass_time = Some(hedges.pass_time.map_or(time, |other| other.min(time)));
            hedges.pass_backoff = Duration::ZERO;
        }
        // A read can lose its owner in any dispatch, also after the passes have stopped.
        let has_stopped =
            hedges.pass_time.is_none() && !is_bug_planted("hedge_passes_stay_stopped");
        hedges.needs_pass |= (std::mem::take(&mut hedges.has_new_command) || has_stopped)
            && self.pipeline.has_unrouted_command();
        let old_count = hedges.running.len();
        let is_requested = std::mem::take(&mut hedges.needs_pass)
            && (hedges.pass_time.is_none()
                || self.pipeline.count_commands() <= MAX_EAGER_COMMAND_COUNT);
        if is_requested || hedges.pass_time.is_some_and(|time| now >= time) {
            self.run_hedge_pass(state, now);
            self.hedges.pass_time = self.hedges.pass_time.map(|time| time.max(now + min_interval));
        }
        self.hedges.running.len() > old_count
    }

    #[inline(never)]
    fn run_hedge_pass(&mut self, state: &ConnectionState<'_>, now: Instant) {
        let has_unrouted_command = self.pipeline.has_unrouted_command();
        // An earlier write got the same error, and its repetition must not follow a read.
        if state.gate.is_fenced()
            || (self.pipeline.get_credit_bytes() == 0 && !has_unrouted_command)
        {
            self.hedges.pass_time = None;
            return;
        }
        let delay = state.worker.hedge_policy.lock().get_delay();
        let (mut late_time, mut has_late_stream) = (None::<Instant>, false);
        let mut links = SmallVec::<[(Arc<Link>, OwnerStatus); 16]>::new();
        for stream in self.pipeline.list_streams().filter(|stream| stream.link_id != LOCAL_LINK_ID)
        {
            let link = self.flights.find_link(stream.link_id, &UsedLinks::new());
            let status = get_link_status(&link, delay, now);
            links.push((link, status));
            match stream.due_time + delay {
                time if time <= now => has_late_stream = true,
                time => late_time = Some(late_time.map_or(time, |other| other.min(time))),
            }
        }
        let get_pass_time = |interval| late_time.into_iter().chain([now + interval]).min();
        self.hedges.pass_time = get_pass_time(delay);
        let has_silent_owner = has_unrouted_command
            || links.iter().any(|(link, status)| {
                *status >= OwnerStatus::Silent || link.get_connect_deadline().is_some()
            });
        if !has_late_stream && !has_silent_owner {
            return;
        }
        let find_owner = |group: &ReadGroup| {
            let Some(stream) = group.stream else {
                return group.is_unrouted.then_some((None, OwnerStatus::Absent));
            };
            let (link, status) = links.iter().find(|(link, _)| link.id == stream.link_id)?;
            let status = match *status {
                _ if group.is_unrouted && link.get_connect_deadline().is_some() => {
                    OwnerStatus::Absent
                }
                OwnerStatus::Punctual if stream.due_time + delay <= now => OwnerStatus::Late,
                status => status,
            };
            (status >= OwnerStatus::Late).then_some((Some(&**link), status))
        };
        let (pipeline, histories) = (&self.pipeline, &mut self.hedges.histories);
        histories.retain(|number, _| pipeline.is_unfinished(*number));
        let mut plan = requests::Plan::new(state.worker, delay, now);
        let groups = pipeline.list_read_groups(has_silent_owner, |group| {
            find_owner(group).is_some_and(|(link, status)| {
                let history = histories.get(&group.numbers[0]).copied().unwrap_or_default();
                plan.try_add_group(group.slot, link, status, history)
            })
        });
        self.hedges.pass_backoff = match groups.is_empty() {
            true => (2 * self.hedges.pass_backoff).clamp(delay, MAX_PASS_BACKOFF.min(8 * delay)),
            false => Duration::ZERO,
        };
        self.hedges.pass_time = get_pass_time(self.hedges.pass_backoff.max(delay));
        self.send_planned_hedges(plan, groups, state);
    }
}
