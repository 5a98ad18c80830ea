//! Decides which batches form a log, when it is uploaded, and when a swap names it. It performs no
//! I/O and reads no clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tierkv_format::NamespaceId;
use tokio::time::Instant;

use crate::config::{CommitMode, EngineConfig};
use crate::write::NextBatch;

/// The idle time after which an empty swap copies the last changes to the other manifest object.
const MIRROR_DELAY: Duration = Duration::from_secs(1);
/// Above this size, sending a log twice costs more than the round trip that it saves.
const MAX_EMBEDDED_BYTES: usize = 1 << 20;
/// The limits of the logs that are sent but not published.
const MAX_SENT_BYTES: usize = 64 << 20;
const MAX_SENT_LOG_COUNT: usize = 16;
/// No further upload starts while an earlier log has been waiting this long for its commit. In an
/// outage, it would only take memory and make more writes indeterminate.
const STALL_DELAY: Duration = Duration::from_millis(500);
/// A namespace's commit rates, in bytes per second, at the lowest and the highest compaction debt.
const THROTTLED_RATES: (f64, f64) = (256e6, 4e6);

/// The next batch of a namespace that has room for it.
#[derive(Clone, Copy)]
pub(crate) struct Offer {
    pub namespace: NamespaceId,
    pub batch: NextBatch,
    /// From 0 (compaction keeps up) to 1.
    pub compaction_debt: f64,
}

/// What waits to be published.
#[derive(Default)]
pub(crate) struct Demand {
    /// In namespace order.
    pub offers: Vec<Offer>,
    /// When a swap is needed even without a batch.
    pub swap_time: Option<Instant>,
    /// Clients' requests are held meanwhile, so `commit_interval` does not apply.
    pub is_urgent: bool,
    /// No swap starts before this time.
    pub pause_end: Option<Instant>,
    /// The wall clock. If it is given, intervals end when it is a multiple of `commit_interval`. All nodes
    /// then commit together, so a reply seldom waits for an earlier write's later commit on another node.
    pub unix_ms: Option<u64>,
}

/// The batches of one log.
#[derive(Debug, PartialEq)]
pub(crate) struct LogPlan {
    /// The namespace and number of each batch, in namespace order.
    pub batches: Vec<(NamespaceId, u64)>,
    /// How much compaction debt delays the next batches of these namespaces, in total.
    pub added_delay: Duration,
}

#[derive(Debug, PartialEq)]
pub(crate) enum Action {
    /// Upload a log, and then call [`Sequencer::record_upload`].
    Upload(LogPlan),
    /// Upload a log beside a swap that embeds it, and then call [`Sequencer::record_swap`].
    SwapWithCopy(LogPlan),
    /// Publish the oldest `log_count` uploaded logs, and then call [`Sequencer::record_swap`].
    Swap { log_count: usize },
    /// Nothing is due before this time, unless the demand changes or a request ends.
    Wait(Option<Instant>),
}

struct Member {
    next_batch: u64,
    /// The earliest time for another batch while compaction is behind.
    earliest_batch: Instant,
}

struct SentLog {
    byte_count: usize,
    is_clearing: bool,
    /// It was sent before it was full.
    is_partial: bool,
}

pub(crate) struct Sequencer {
    commit_interval: Duration,
    /// Replaces a shorter `commit_interval` while the store throttles uploads.
    min_commit_interval: Duration,
    embeds_logs: bool,
    /// The size at which a log is sent without waiting for `commit_interval`.
    full_log_bytes: usize,
    members: BTreeMap<NamespaceId, Member>,
    /// The next log starts with this namespace or the following one, so that none starves.
    next_namespace: NamespaceId,
    /// Oldest first.
    sent_logs: VecDeque<SentLog>,
    /// The number of the first `sent_logs` that are proven or embedded.
    nameable_count: usize,
    /// The start time and the log count of the unresolved swap.
    swap: Option<(Instant, usize)>,
    is_swap_due: bool,
    /// When a log was last published, or was sent with none before it.
    progress_time: Instant,
    /// The end of `commit_interval`. Logs that are already uploaded do not wait for it.
    earliest_commit: Instant,
    /// When the last swap with a change began, if the other manifest object lacks that change.
    unmirrored_since: Option<Instant>,
}

impl Sequencer {
    pub fn new(config: &EngineConfig, now: Instant) -> Self {
        Self {
            commit_interval: config.commit_interval.get(),
            min_commit_interval: Duration::ZERO,
            embeds_logs: config.commit_mode == CommitMode::Embedded,
            full_log_bytes: config.batch_bytes,
            members: BTreeMap::new(),
            next_namespace: 0,
            sent_logs: VecDeque::new(),
            nameable_count: 0,
            swap: None,
            is_swap_due: false,
            progress_time: now,
            earliest_commit: now,
            unmirrored_since: Some(now),
        }
    }

    /// A shorter interval also ends the running one sooner.
    pub fn set_commit_interval(&mut self, interval: Duration, now: Instant) {
        if interval < std::mem::replace(&mut self.commit_interval, interval) {
            self.earliest_commit = self.earliest_commit.min(now + interval);
        }
    }

    pub fn set_min_commit_interval(&mut self, interval: Duration) {
        self.min_commit_interval = interval;
    }

    /// Accepts offers of `namespace`, starting with `next_batch`.
    pub fn add_member(&mut self, namespace: NamespaceId, next_batch: u64, now: Instant) {
        let former = self.members.insert(namespace, Member { next_batch, earliest_batch: now });
        assert!(former.is_none(), "namespace {namespace} is already a member");
    }

    pub fn remove_member(&mut self, namespace: NamespaceId) {
        assert!(self.members.remove(&namespace).is_some(), "namespace {namespace} is no member");
    }

    /// Returns the number of logs that are sent but not published.
    pub fn get_sent_count(&self) -> usize {
        self.sent_logs.len()
    }

    /// Returns false if no offer is accepted until a swap ends.
    pub fn can_send(&self, now: Instant) -> bool {
        self.sent_logs.is_empty()
            || (self.sent_logs.len() < MAX_SENT_LOG_COUNT
                && self.sent_logs.iter().map(|log| log.byte_count).sum::<usize>() < MAX_SENT_BYTES
                && now < self.progress_time + STALL_DELAY)
    }

    /// Returns when offers that fill no log are accepted, or `None` until a swap has ended.
    pub fn get_partial_log_time(&self) -> Option<Instant> {
        // With one partial log at a time, a slow store gets fewer and larger commits.
        (self.swap.is_none() && self.sent_logs.iter().all(|log| !log.is_partial))
            .then_some(self.earliest_commit)
    }

    /// Returns the next action, which the caller must perform.
    pub fn plan_action(&mut self, demand: &Demand, now: Instant) -> Action {
        let offers = if self.can_send(now) { &demand.offers[..] } else { &[] };
        let get_send_time = |offer: &Offer| self.members[&offer.namespace].earliest_batch;
        let throttle_end = offers.iter().map(get_send_time).filter(|time| *time > now).min();
        let ready: Vec<_> = offers.iter().filter(|offer| get_send_time(offer) <= now).collect();
        let wait_until =
            |time: Option<Instant>| Action::Wait(time.into_iter().chain(throttle_end).min());

        let ready_bytes: usize = ready.iter().map(|offer| offer.batch.byte_count).sum();
        if ready_bytes >= self.full_log_bytes || ready.iter().any(|offer| offer.batch.is_full) {
            return Action::Upload(self.plan_log(ready, false, now));
        } else if self.swap.is_some() {
            return wait_until(None);
        } else if demand.pause_end > Some(now) {
            return wait_until(demand.pause_end);
        }

        let has_log = !ready.is_empty() && self.get_partial_log_time().is_some();
        let mirror_time = self.unmirrored_since.map(|time| time + MIRROR_DELAY);
        let swap_time = demand.swap_time.into_iter().chain(mirror_time).min();
        let commit_time = if has_log { Some(now) } else { swap_time }
            .map(|time| if demand.is_urgent { time } else { time.max(self.earliest_commit) });
        if commit_time.is_some_and(|time| time <= now) {
            self.earliest_commit = self.compute_interval_end(demand.unix_ms, now);
            self.is_swap_due |= swap_time.is_some_and(|time| time <= now);
            if has_log {
                let is_embedded = self.embeds_logs
                    && self.sent_logs.is_empty()
                    && ready_bytes <= MAX_EMBEDDED_BYTES;
                let plan = self.plan_log(ready, true, now);
                if !is_embedded {
                    return Action::Upload(plan);
                }
                self.nameable_count = 1;
                self.start_swap(now);
                return Action::SwapWithCopy(plan);
            }
        }
        if self.nameable_count > 0 || self.is_swap_due {
            return Action::Swap { log_count: self.start_swap(now) };
        }
        wait_until(commit_time)
    }

    /// Returns the end of the interval that starts with a commit at `now`.
    fn compute_interval_end(&self, unix_ms: Option<u64>, now: Instant) -> Instant {
        let interval = self.commit_interval;
        let phase_ms = unix_ms.and_then(|time| time.checked_rem(interval.as_millis() as u64));
        let aligned_end = now + interval - Duration::from_millis(phase_ms.unwrap_or(0));
        // A commit just before a multiple replaces the one at that multiple.
        let is_early = aligned_end < self.earliest_commit + interval / 20;
        match interval < self.min_commit_interval {
            true => now + self.min_commit_interval,
            false if is_early => now + interval,
            false => aligned_end,
        }
    }

    fn plan_log(&mut self, mut offers: Vec<&Offer>, is_partial: bool, now: Instant) -> LogPlan {
        let first_index = offers.partition_point(|offer| offer.namespace < self.next_namespace);
        offers.rotate_left(first_index);
        let mut plan = LogPlan { batches: Vec::new(), added_delay: Duration::ZERO };
        let mut log = SentLog { byte_count: 0, is_clearing: false, is_partial };
        for &Offer { namespace, batch, compaction_debt } in offers {
            let member = self.members.get_mut(&namespace).expect("only members make offers");
            assert_eq!(
                batch.number, member.next_batch,
                "namespace {namespace} offers a wrong batch"
            );
            member.next_batch += 1;
            if compaction_debt > 0.0 {
                let (highest_rate, lowest_rate) = THROTTLED_RATES;
                let rate = highest_rate * (lowest_rate / highest_rate).powf(compaction_debt);
                let delay = Duration::from_secs_f64(batch.byte_count as f64 / rate);
                let usual_delay = if is_partial { self.commit_interval } else { Duration::ZERO };
                plan.added_delay += delay.saturating_sub(usual_delay);
                member.earliest_batch = now + delay;
            }
            plan.batches.push((namespace, batch.number));
            log.byte_count += batch.byte_count;
            log.is_clearing |= batch.is_clearing;
            self.next_namespace = namespace + 1;
            if log.byte_count >= self.full_log_bytes {
                break;
            }
        }
        plan.batches.sort_unstable();
        if self.sent_logs.is_empty() {
            self.progress_time = now;
        }
        self.sent_logs.push_back(log);
        plan
    }

    /// Returns how many logs the swap names. Only the first of them can be clearing.
    fn start_swap(&mut self, now: Instant) -> usize {
        let later = self.sent_logs.iter().skip(1).take_while(|log| !log.is_clearing);
        let log_count = self.nameable_count.min(1 + later.count());
        (self.swap, self.is_swap_due) = (Some((now, log_count)), false);
        log_count
    }

    /// Call it with the encoded length of the log of [`Action::SwapWithCopy`], which is far above the
    /// planned one if a flush has turned its edits into whole rows. If it returns false, the action has
    /// become [`Action::Upload`].
    pub fn confirm_embedding(&mut self, log_bytes: usize) -> bool {
        if log_bytes > MAX_EMBEDDED_BYTES {
            (self.swap, self.nameable_count) = (None, 0);
        }
        self.swap.is_some()
    }

    /// Records that the oldest running upload is proven.
    pub fn record_upload(&mut self) {
        self.nameable_count += 1;
        assert!(self.nameable_count <= self.sent_logs.len(), "no upload is running");
    }

    /// Records that the swap is published. `has_changes` tells whether it had any besides its logs.
    pub fn record_swap(&mut self, has_changes: bool, now: Instant) {
        let (start_time, log_count) = self.swap.take().expect("a swap is running");
        self.sent_logs.drain(..log_count);
        self.nameable_count -= log_count;
        self.unmirrored_since = (has_changes || log_count > 0).then_some(start_time);
        if log_count > 0 {
            self.progress_time = now;
        }
    }
}
