//! Requests whose Lua scripts change nothing (U6). Like other reads they use the published state, so they
//! wait for no commit and hold no lock.

mod following_read;
mod job;
mod rows;

use std::collections::BTreeMap;
use std::sync::Arc;

use tierkv_cluster::{Confirmation, NamespaceGuard};
use tierkv_commands::{CommandId, CommandKind, Protocol};
use tierkv_engine::{Read, ReadError, ReadSequence, Snapshot};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::sync::{Mutex, watch};

use self::job::{Job, create_empty_snapshot};
pub(crate) use self::rows::PublishedRows;
use super::read::{ReadDeadlines, check_reply_size, finish_confirmation, wait_for_rows};
use super::write::{Script, check_key_count, run_queued_read};
use super::{Flow, HandlerResult, Session, Wait, get_common_slot, route_request};
use crate::connection::{Cost, OperationResult, Request};
use crate::failure::{Failure, Redirect};
use crate::monitoring::CommandLabel;
use crate::worker::Worker;

/// A request that needs more runs continues as an operation, which yields between them.
const MAX_IMMEDIATE_RUN_COUNT: usize = 2;
/// If this many long runs find further keys, writes may keep changing which keys the script needs.
const MAX_DISCARDED_LONG_RUN_COUNT: usize = 2;
const EMPTY_TRANSACTION_REPLY: &[u8] = b"*0\r\n";

/// A connection's read-only scripts that may still read further keys of their slots, and the reads behind them.
#[derive(Default)]
pub(super) struct ReadScripts {
    /// The channel of each slot's last script. It closes when that script and those before it have ended,
    /// and then says whether any of them has read again after its start.
    last_scripts: BTreeMap<u16, watch::Receiver<bool>>,
    /// The size of `last_scripts` at which the ended scripts are removed.
    sweep_threshold: usize,
    /// Its holder is the connection's only script on another thread.
    thread_turn: Option<Arc<Mutex<()>>>,
}

impl ReadScripts {
    /// Returns whether `request` must wait, because an earlier script could still see its effect, or a
    /// newer state than it does. Scripts and plain reads order themselves instead.
    #[inline]
    pub fn is_blocking(&mut self, request: &Request<'_>) -> bool {
        !self.last_scripts.is_empty()
            && request.command.id != CommandId::EvalRo
            && request.command.kind != CommandKind::Read
            && request.first_key.is_some_and(|key| self.is_running(key.get_slot()))
    }

    #[inline]
    pub fn is_running(&mut self, slot: u16) -> bool {
        if self.last_scripts.is_empty() {
            return false;
        } else if self.last_scripts.get(&slot).is_some_and(|script| script.has_changed().is_err()) {
            self.last_scripts.remove(&slot);
        }
        self.last_scripts.contains_key(&slot) && !is_bug_planted("command_passes_read_script")
    }

    fn add_request(&mut self, slot: u16) -> SlotOrder {
        if self.last_scripts.len() > self.sweep_threshold {
            self.last_scripts.retain(|_, script| script.has_changed().is_ok());
            self.sweep_threshold = 2 * self.last_scripts.len();
        }
        let (has_read_again, receiver) = watch::channel(false);
        SlotOrder { predecessor: self.last_scripts.insert(slot, receiver), has_read_again }
    }

    fn get_thread_turn(&mut self) -> Arc<Mutex<()>> {
        self.thread_turn.get_or_insert_default().clone()
    }
}

impl Session {
    /// `EVAL_RO` with keys.
    pub(super) fn start_read_only_call(&mut self, request: &Request<'_>) -> HandlerResult {
        let (slot, mut script) = (get_common_slot(request)?, Script::default());
        check_key_count(&self.worker.server, request.key_count)?;
        script.add_command(request, &self.worker.server)?;
        Ok(self.start_read_script(request, slot, &mut script))
    }

    /// Starts a transaction or a script that names no key.
    pub(super) fn start_keyless_script(&mut self, request: &Request<'_>, script: Script) -> Flow {
        let cost = Cost { request_bytes: script.size_bytes, read_count: 1 };
        let mut job = Job::new(self.worker.server.clone(), None, self.protocol, script);
        if let Ok(Some(reply)) = job.run_once(&create_empty_snapshot()) {
            self.replies.append_rendered(&reply);
            return self.finish_gated_reply(request);
        }
        let (worker, turn) = (self.worker.clone(), self.read_scripts.get_thread_turn());
        self.replies.push_operation(CommandLabel::new(request, None), cost, async move {
            let _turn = turn.lock().await;
            let permit = job.acquire_thread().await?;
            let (.., result) = Box::new(job).run_on_thread(create_empty_snapshot(), permit).await?;
            let reply =
                result.ok().flatten().expect("the second run has all steps, and needs no key");
            check_reply_size(&worker, reply.len()).map(|()| reply)
        });
        Flow::Started
    }

    /// Takes `script`, which is read-only, unless the request is blocked.
    pub(super) fn start_read_script(
        &mut self,
        request: &Request<'_>,
        slot: u16,
        script: &mut Script,
    ) -> Flow {
        let (deadlines, has_predecessor) =
            (self.get_read_deadlines(request.batch), self.read_scripts.is_running(slot));
        // A connection keeps its guard until the reply to a recalled script, which would wait for the move.
        let is_repeatable = self.is_link() && script.watches.is_empty();
        let held = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return flow,
        };
        let namespace = held.guard.get_namespace();
        // The write queue orders it after the connection's writes, and knows whether it used the time.
        if self.write_gate.has_unanswered_write(&self.replies) || namespace.get_time().is_disputed()
        {
            return match has_predecessor {
                true => Flow::Blocked(Wait::Replies),
                false => self.submit_script(request, slot, script),
            };
        } else if !self.replies.writes.is_empty() || self.read_sequence.has_unfinished_read() {
            // Those reads may answer from queued writes, of a key that this script does not declare.
            return Flow::Blocked(Wait::Replies);
        } else if self.reply_gate.is_waiting() {
            return Flow::Blocked(Wait::Memory);
        }
        let (label, declared_count) =
            (CommandLabel::new(request, Some(slot)), script.read_keys.len());
        let (server, namespace) = (self.worker.server.clone(), Some((namespace.clone(), slot)));
        let watch_check = script.take_watch_check();
        let mut job = Job::new(server, namespace, self.protocol, std::mem::take(script));
        let mut read = job.start_read(&mut self.read_sequence);
        for _ in 0..MAX_IMMEDIATE_RUN_COUNT {
            let (Read::Ready(snapshot), false) =
                (&read, has_predecessor || job.is_long || watch_check.is_some())
            else {
                break;
            };
            if let Ok(Some(reply)) = job.run_once(snapshot) {
                self.replies.append_rendered(&reply);
                let max_reply_bytes = self.reply_gate.get_max_reply_bytes();
                let Some(reply_bytes) = self.replies.discard_large_reply(max_reply_bytes) else {
                    self.replies.push_read(label, &held.guard);
                    return Flow::Started;
                };
                *script = job.script;
                script.read_keys.truncate(declared_count);
                return self.delay_large_read(request, reply_bytes);
            }
            read = job.start_read(&mut self.read_sequence);
        }
        let cost =
            Cost { request_bytes: job.script.size_bytes, read_count: job.script.read_keys.len() };
        let operation = ScriptOperation {
            worker: self.worker.clone(),
            guard: held.guard.clone(),
            slot,
            is_repeatable,
            watch_check,
            cost,
            deadlines,
            thread_turn: self.read_scripts.get_thread_turn(),
            order: self.read_scripts.add_request(slot),
        };
        let confirmation = held.guard.join_confirmation(request.batch.ticket);
        self.replies.push_operation(
            label,
            cost,
            operation.finish(Box::new(job), read, confirmation),
        );
        Flow::Started
    }
}

/// A request that waits for rows, for a thread, for an earlier script of its slot, or for its watches.
struct ScriptOperation {
    worker: Arc<Worker>,
    guard: NamespaceGuard,
    slot: u16,
    /// The watches of a transaction, which are checked after its run.
    watch_check: Option<Script>,
    /// Its entry node repeats it after a redirect, so the client sees none.
    is_repeatable: bool,
    cost: Cost,
    deadlines: ReadDeadlines,
    thread_turn: Arc<Mutex<()>>,
    order: SlotOrder,
}

impl ScriptOperation {
    async fn finish(
        mut self,
        job: Box<Job>,
        read: Read,
        confirmation: Confirmation,
    ) -> OperationResult {
        let protocol = job.protocol;
        let result = self.run_job(job, read).await;
        // After a failure, the later commands must still follow the earlier scripts.
        self.order.wait_for_predecessor().await;
        let (reply, required_clock_ms) = result?;
        let _reservation = self.worker.server.client_memory.force_reserve(reply.len());
        // A watch that holds now has held during the run.
        if let Some(check) = self.watch_check.take() {
            let check_reply = Box::pin(self.run_in_write_queue(check, protocol)).await?;
            if check_reply != EMPTY_TRANSACTION_REPLY && !is_bug_planted("script_ignores_watch") {
                return Ok(check_reply);
            }
        }
        // The reply is fixed, so the later requests of the slot wait for their confirmations beside this one.
        drop(self.order);
        let Self { worker, guard, deadlines, .. } = self;
        finish_confirmation(&worker, &guard, confirmation, required_clock_ms, deadlines).await?;
        Ok(reply)
    }

    /// Returns the reply, and the clock value on which it depends.
    async fn run_job(
        &mut self,
        mut job: Box<Job>,
        mut read: Read,
    ) -> Result<(Vec<u8>, u64), Failure> {
        let mut long_run_count = 0;
        loop {
            let mut snapshot = self.wait_for_snapshot(read).await?;
            let result = if job.is_long {
                // That read has loaded the rows. Keeping them during the wait would retain replaced versions.
                drop(snapshot);
                self.order.wait_for_predecessor().await;
                let _turn = self.thread_turn.lock().await;
                let permit = job.acquire_thread().await?;
                // Its guard would hold the move, and so the writes of all clients, until all scripts have run.
                if self.is_repeatable && self.guard.is_moving() {
                    record_probe("server.script_yields_to_move");
                    return Err(Failure::Redirect(Redirect::TryAgain));
                }
                self.order.has_read_again.send_replace(true);
                snapshot =
                    self.wait_for_snapshot(job.start_read(&mut ReadSequence::default())).await?;
                long_run_count += 1;
                let result;
                (job, snapshot, result) = job.run_on_thread(snapshot, permit).await?;
                result
            } else {
                job.run_once(&snapshot)
            };
            let required_clock_ms = snapshot.required_clock_ms;
            drop(snapshot);
            let Self { worker, guard, deadlines, .. } = &*self;
            match result {
                Err(error) => {
                    let deadline = deadlines.start_time + worker.server.config.write_timeout.get();
                    return Err(worker.convert_write_error(guard, error, deadline).await);
                }
                Ok(Some(reply)) => {
                    check_reply_size(worker, reply.len())?;
                    let _reservation = worker.server.client_memory.force_reserve(reply.len());
                    if !self.order.wait_for_predecessor().await {
                        return Ok((reply, required_clock_ms));
                    }
                    record_probe("server.script_follows_repeated_read");
                }
                Ok(None) if long_run_count >= MAX_DISCARDED_LONG_RUN_COUNT => {
                    record_probe("server.script_returns_to_write_queue");
                    return Ok((
                        Box::pin(self.run_in_write_queue(job.script, job.protocol)).await?,
                        0,
                    ));
                }
                Ok(None) => tokio::task::yield_now().await,
            }
            self.order.has_read_again.send_replace(true);
            read = job.start_read(&mut ReadSequence::default());
        }
    }

    async fn wait_for_snapshot(&self, read: Read) -> Result<Snapshot, Failure> {
        let Self { worker, guard, cost, deadlines, .. } = self;
        let has_same_rows = |left: &Snapshot, right: &Snapshot| left.records == right.records;
        let snapshot = wait_for_rows(worker, guard, read, *cost, *deadlines, has_same_rows).await?;
        match guard.get_namespace().get_time().is_disputed() {
            true => Err(worker.convert_read_error(guard, ReadError::for_disputed_time()).await),
            false => Ok(snapshot),
        }
    }

    /// The write queue holds the later writes of the slot between two runs. The reply waits until the
    /// state that it used is published.
    async fn run_in_write_queue(&mut self, script: Script, protocol: Protocol) -> OperationResult {
        self.order.wait_for_predecessor().await;
        self.order.has_read_again.send_replace(true);
        run_queued_read(&self.worker, &self.guard, self.slot, script, protocol).await
    }
}

/// The position of a request among the [`ReadScripts`] of its slot. Dropping it ends the request.
struct SlotOrder {
    predecessor: Option<watch::Receiver<bool>>,
    has_read_again: watch::Sender<bool>,
}

impl SlotOrder {
    fn is_predecessor_running(&self) -> bool {
        self.predecessor.as_ref().is_some_and(|predecessor| predecessor.has_changed().is_ok())
    }

    /// Returns whether an earlier script of the slot may have seen a newer state than this one has.
    async fn wait_for_predecessor(&mut self) -> bool {
        let Some(mut predecessor) = self.predecessor.take() else { return false };
        while predecessor.changed().await.is_ok() {}
        let has_read_again =
            *predecessor.borrow() && !is_bug_planted("read_script_goes_back_in_time");
        self.has_read_again.send_modify(|own| *own |= has_read_again);
        has_read_again
    }
}
