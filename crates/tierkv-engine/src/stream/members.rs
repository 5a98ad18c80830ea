//! The namespaces of a leader: their batches, their flushes, and the end of their memberships.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tierkv_format::{NamespaceId, StreamManifest};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{run_loop_checkpoint, yield_if_due};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;

use super::collection::get_stream_lifetime;
use super::flush_schedule::{FlushSchedule, StreamLoad, get_cycle_log_count};
use super::membership::{EndedMembership, Membership, StreamHandle};
use super::shared_log::{BATCH_WORK_BYTES, MemberBatch, SharedLog};
use super::state::{LogVolume, StreamState};
use crate::commit::{Demand, LogSource, Sequencer};
use crate::engine::Engine;
use crate::namespace::Namespace;
use crate::write::Batch;

/// While large batches wait, the leader checks this often whether they fill a log.
const POLL_INTERVAL: Duration = Duration::from_millis(25);
/// An idle leader waits this long for more flushes before it drops their logs.
const TRIM_DELAY: Duration = Duration::from_secs(1);
/// After this long without a commit, a long stream is flushed, so that a takeover has less to read.
const IDLE_FLUSH_DELAY: Duration = Duration::from_secs(60);
/// An idle leader swaps this often, which overwrites a corrupt manifest object and detects a seal.
const REFRESH_INTERVAL: Duration = Duration::from_secs(600);
/// A stream is retired once it has this many times the logs at which flushes are due.
const OVERDUE_FACTOR: usize = 4;

struct Member {
    membership: Arc<Membership>,
    /// Taken but not visible, oldest first.
    sent_batches: VecDeque<Arc<Batch>>,
}

/// What ends [`LogSource::wait_for_change`], besides a change of the members.
#[derive(Clone, Copy, PartialEq)]
enum BatchWait {
    Notification,
    Until(Instant),
    /// No batch is taken before the next swap ends.
    Nothing,
}

pub(super) struct Members {
    engine: Arc<Engine>,
    handle: Arc<StreamHandle>,
    state: StreamState,
    flush_schedule: FlushSchedule,
    members: BTreeMap<NamespaceId, Member>,
    /// The members and former members that have unflushed batches in the stream.
    unflushed_namespaces: BTreeMap<NamespaceId, Arc<Namespace>>,
    /// The stream takes no further batches or members.
    is_retired: bool,
    /// Cancelled if the running uploads must stop.
    abort_signal: CancellationToken,
    /// The next swap drops a log.
    has_flushed_logs: bool,
    batch_wait: BatchWait,
    /// Before this time the batches are unlikely to fill a log. Looking at hundreds of them is slow.
    next_poll_time: Instant,
    open_time: Instant,
    last_swap_time: Instant,
    idle_flush_time: Option<Instant>,
}

impl Members {
    /// Opens the new stream of `manifest` for attachments.
    pub fn open(engine: Arc<Engine>, manifest: &StreamManifest) -> Self {
        let (handle, now) = (StreamHandle::new(manifest.stream), Instant::now());
        engine.streams.set_open_stream(Some(handle.clone()));
        Self {
            engine,
            handle,
            state: StreamState::new(manifest.clone()),
            flush_schedule: FlushSchedule::default(),
            members: BTreeMap::new(),
            unflushed_namespaces: BTreeMap::new(),
            is_retired: false,
            has_flushed_logs: false,
            abort_signal: CancellationToken::new(),
            batch_wait: BatchWait::Notification,
            next_poll_time: now,
            open_time: now,
            last_swap_time: now,
            idle_flush_time: None,
        }
    }

    pub fn get_abort_signal(&self) -> CancellationToken {
        self.abort_signal.clone()
    }

    pub fn create_proposal(&self, logs: &[SharedLog]) -> StreamManifest {
        self.state.create_proposal(&Vec::from_iter(logs.iter().map(|log| (log.info, &log.footer))))
    }

    /// Makes the batches of `logs` visible. They are proven, and `manifest` is published.
    pub async fn publish_logs(&mut self, manifest: &StreamManifest, logs: Vec<SharedLog>) {
        publish_batches(&logs).await;
        let described_logs = Vec::from_iter(logs.iter().map(|log| (log.info, &log.footer)));
        self.state.record_publication(manifest, &described_logs);
        let load = StreamLoad {
            member_count: self.members.len(),
            memory_bytes: self.engine.memtable_memory.get_used_bytes(),
            elapsed: self.last_swap_time.elapsed(),
        };
        self.flush_schedule.record_publication(manifest, &self.engine.config, load);
        (self.last_swap_time, self.has_flushed_logs) =
            (Instant::now(), self.state.has_flushed_logs());
        for MemberBatch { membership, batch, .. } in logs.into_iter().flat_map(|log| log.batches) {
            let namespace = &membership.namespace;
            let member = self.members.get_mut(&namespace.id);
            let oldest = member.and_then(|member| member.sent_batches.pop_front());
            assert_eq!(
                oldest.map(|batch| batch.number),
                Some(batch.number),
                "batches are unordered"
            );
            self.unflushed_namespaces.entry(namespace.id).or_insert_with(|| namespace.clone());
            namespace.start_due_flush();
            self.state
                .record_visibility(namespace.id, namespace.ledger.get_visible_ms(batch.number));
            self.idle_flush_time = Some(self.last_swap_time + IDLE_FLUSH_DELAY);
            if membership.is_end_requested() {
                self.handle.notify_change();
            }
            drop(batch);
            yield_if_due(BATCH_WORK_BYTES).await;
        }

        for (id, batch, log_number) in self.state.list_oldest_batches() {
            if self.flush_schedule.is_flush_due(id, log_number) {
                self.unflushed_namespaces[&id].request_flush_or_merge(batch);
            }
        }
        let log_count = get_cycle_log_count(&self.engine.config, self.members.len());
        let log_count = log_count.max(32).saturating_mul(OVERDUE_FACTOR);
        if manifest.logs.len() > log_count {
            let overdue =
                self.state.list_due_flushes(LogVolume { log_count, byte_count: u64::MAX });
            for (id, batch) in overdue {
                self.unflushed_namespaces[&id].mark_flush_as_overdue(batch);
            }
            self.retire_stream("a namespace does not flush");
        }
    }

    fn request_flushes(&self, limit: LogVolume) {
        for (id, batch) in self.state.list_due_flushes(limit) {
            self.unflushed_namespaces[&id].request_flush(batch);
        }
    }

    pub fn retire_stream(&mut self, reason: &'static str) {
        if !std::mem::replace(&mut self.is_retired, true) {
            tracing::info!(stream = %self.handle.get_id(), reason, "retiring the commit stream");
            self.engine.streams.set_open_stream(None);
        }
    }

    pub fn fence_members(&self) {
        self.members.values().for_each(|member| member.membership.namespace.fence());
    }

    /// Ends every membership of the retired stream, and makes its batches leave it. No swap may be
    /// unresolved.
    pub fn end_memberships(mut self) {
        for membership in self.handle.take_new_members(true) {
            membership.set_result(EndedMembership::default());
        }
        std::mem::take(&mut self.members)
            .into_values()
            .for_each(|member| self.end_membership(member));
        for (id, namespace) in &self.unflushed_namespaces {
            namespace.request_flush(self.state.record_flush(*id, 0).unwrap_or(0));
        }
    }

    fn end_membership(&self, Member { membership, sent_batches }: Member) {
        let logs = self.state.list_logs(membership.namespace.id);
        membership.set_result(EndedMembership { logs, unresolved_batches: sent_batches.into() });
    }

    fn update_members(&mut self, sequencer: &mut Sequencer, now: Instant) {
        // A new member may follow a fenced instance of its namespace, which is found below.
        let new_members = self.handle.take_new_members(self.is_retired);
        // Its successor must seal the stream, which a busy leader would prevent, and cannot report
        // its flush to this process.
        let mut has_fenced_namespace =
            self.members.values().any(|member| member.membership.namespace.is_fenced());
        self.unflushed_namespaces.retain(|id, namespace| {
            let is_fenced = namespace.is_fenced();
            let is_unflushed = self.state.record_flush(*id, namespace.get_merged_batch()).is_some();
            has_fenced_namespace |= is_fenced && is_unflushed;
            is_unflushed
        });
        self.has_flushed_logs = self.state.has_flushed_logs();
        if has_fenced_namespace {
            self.retire_stream("a namespace with batches in it is fenced");
            // A retried upload could store a value again that the successor has erased.
            for member in self.members.values_mut() {
                if member.membership.namespace.is_fenced() && !member.sent_batches.is_empty() {
                    member.sent_batches.clear();
                    self.abort_signal.cancel();
                }
            }
        }

        for membership in new_members {
            if self.is_retired {
                membership.set_result(EndedMembership::default());
                continue;
            }
            let id = membership.namespace.id;
            sequencer.add_member(id, membership.attachment.first_batch, now);
            self.members.insert(id, Member { membership, sent_batches: VecDeque::new() });
        }
        let has_ended = |_: &_, member: &mut Member| {
            (self.is_retired || member.membership.is_end_requested())
                && member.sent_batches.is_empty()
        };
        for (id, member) in Vec::from_iter(self.members.extract_if(.., has_ended)) {
            sequencer.remove_member(id);
            self.end_membership(member);
        }
    }
}

/// Reads wait for exposed batches (Q3), and would wait five times as long if the task yielded between them.
async fn publish_batches(logs: &[SharedLog]) {
    for MemberBatch { membership, batch, clock_ms } in logs.iter().flat_map(|log| &log.batches) {
        let is_exposed = membership.namespace.get_exposed_batch().is_some();
        membership.namespace.publish_stream_batch(batch.number, *clock_ms);
        match is_exposed {
            true => run_loop_checkpoint(),
            false => yield_if_due(BATCH_WORK_BYTES).await,
        }
    }
}

impl LogSource for Members {
    type Log = SharedLog;

    fn get_engine(&self) -> &Engine {
        &self.engine
    }

    fn collect_demand(&mut self, sequencer: &mut Sequencer, now: Instant) -> Option<Demand> {
        if now >= self.open_time + get_stream_lifetime(&self.engine.get_settings()) {
            record_probe("engine.stream_expired");
            self.retire_stream("erasure needs it to end");
        }
        if self.handle.wakeups.take_change() || self.is_retired {
            self.update_members(sequencer, now);
        }
        if self.abort_signal.is_cancelled() {
            return None;
        }
        if self.idle_flush_time.take_if(|time| *time <= now).is_some() {
            let config = &self.engine.config;
            let byte_count = config.memtable_bytes as u64 / 4;
            self.request_flushes(LogVolume { log_count: config.flush_log_count, byte_count });
        }
        let swap_delay = if self.has_flushed_logs { TRIM_DELAY } else { REFRESH_INTERVAL };
        let mut demand = Demand {
            offers: Vec::new(),
            swap_time: Some(self.last_swap_time + swap_delay),
            is_urgent: false,
            pause_end: self.engine.streams.get_pause_end(),
            unix_ms: Some(self.engine.env.get_unix_ms()),
        };
        self.batch_wait = BatchWait::Nothing;
        if self.is_retired || !sequencer.can_send(now) {
            return (sequencer.get_sent_count() > 0).then_some(demand);
        }
        let poll_time = sequencer
            .get_partial_log_time()
            .map_or(self.next_poll_time, |time| time.min(self.next_poll_time));
        if now < poll_time {
            self.batch_wait = BatchWait::Until(poll_time);
            return Some(demand);
        }
        let mut has_batches = false;
        for Member { membership, .. } in self.members.values() {
            let namespace = &membership.namespace;
            let batch =
                namespace.writer.get_next_batch().filter(|_| !membership.is_end_requested());
            let Some(batch) = batch else { continue };
            if !batch.fits_stream() {
                membership.request_end();
                continue;
            }
            has_batches = true;
            match namespace.create_offer(batch) {
                Some(offer) => demand.offers.push(offer),
                None => namespace.start_due_flush(),
            }
        }
        let config = &self.engine.config;
        let poll_delay =
            match demand.offers.iter().map(|offer| offer.batch.byte_count).sum::<usize>() {
                byte_count if byte_count >= config.batch_bytes => Duration::ZERO,
                // Right after a log was taken, the batches say little about the write rate.
                byte_count
                    if byte_count >= config.batch_bytes / 8 || sequencer.get_sent_count() > 0 =>
                {
                    POLL_INTERVAL
                }
                _ => config.commit_interval.get(),
            };
        self.next_poll_time = now + poll_delay;
        self.batch_wait = if has_batches {
            BatchWait::Until(now + POLL_INTERVAL)
        } else {
            BatchWait::Notification
        };
        Some(demand)
    }

    fn take_log(&mut self, batches: &[(NamespaceId, u64)]) -> Option<SharedLog> {
        let take_batch = |&(id, number): &(NamespaceId, u64)| {
            let member = self.members.get_mut(&id).expect("only members make offers");
            let (membership, batch) =
                (member.membership.clone(), member.membership.namespace.writer.take_batch()?);
            assert!(batch.number == number && !batch.is_clearing, "another batch was offered");
            member.sent_batches.push_back(batch.clone());
            let clock_ms = membership.namespace.get_time_ms();
            Some(MemberBatch { membership, batch, clock_ms })
        };
        let batches = batches.iter().filter_map(take_batch).collect();
        let (number, directories) = self.state.allocate_log();
        Some(SharedLog::new(
            self.engine.clone(),
            self.handle.get_id(),
            number,
            batches,
            directories,
        ))
    }

    async fn wait_for_change(&self) {
        let (wakeups, now) = (&self.handle.wakeups, Instant::now());
        let deadline = match self.batch_wait {
            BatchWait::Until(time) => Some(time),
            _ => self.idle_flush_time,
        };
        let age = now - self.open_time;
        let expiry =
            self.engine.sleep_by_settings(|each| get_stream_lifetime(each).saturating_sub(age));
        tokio::select! {
            biased;
            () = wakeups.change.notified() => {}
            () = wakeups.batch.notified(), if self.batch_wait == BatchWait::Notification => {}
            () = sleep_until(deadline.unwrap_or(now)), if deadline.is_some() => {}
            () = expiry, if !self.is_retired => {}
        }
    }
}
