//! Adds a client's command to the pipeline of its connection.

use std::sync::Arc;

use tierkv_commands::WriteKind;
use tierkv_format::{Position, SLOT_COUNT};
use tierkv_runtime::instrument::is_bug_planted;

use super::Proxy;
use super::split::Parts;
use crate::connection::{
    AdmissionResult, Merge, Part, Rejection, RemoteWatch, Request, RequestBatch, WriteState,
};
use crate::handlers::write::reject_write;
use crate::handlers::{Flow, HandlerResult, Session, Wait};
use crate::monitoring::CommandLabel;
use crate::pipeline::{Access, Command, MIN_CREDIT_BYTES, Pipeline};

/// A command with at most this many keys starts without a check of the client buffers.
const MAX_UNRESERVED_KEY_COUNT: usize = 16;
/// The peak memory of one part: its command in a queue that has just doubled, its credit, and as much again
/// for its request and reply on an owner. That may be this node, which also serves the parts of the others.
const PART_BYTES: usize = 2 * Pipeline::<Part>::COMMAND_BYTES + 2 * MIN_CREDIT_BYTES;

/// What the parts of one command share.
pub(super) struct Forward {
    pub access: Access,
    /// The first written key and the kind of a write to one slot.
    pub write_target: Option<(Position, WriteKind)>,
    /// With the number of its earlier `WATCH` commands.
    pub watch: Option<(Arc<RemoteWatch>, u32)>,
    pub needs_once_element: bool,
    /// The result of [`Session::lacks_audit_line`].
    pub lacks_audit_line: bool,
}

impl Forward {
    #[inline]
    pub fn new(access: Access) -> Self {
        Self {
            access,
            write_target: None,
            watch: None,
            needs_once_element: false,
            lacks_audit_line: false,
        }
    }
}

impl Session {
    /// Starts a command with `run` if this node owns `slot`, and otherwise forwards `encoded`.
    #[inline(always)]
    pub(super) fn run_or_forward(
        &mut self,
        request: &Request<'_>,
        slot: u16,
        encoded: &[u8],
        forward: Forward,
        run: impl FnOnce(&mut Self) -> HandlerResult,
    ) -> HandlerResult {
        let is_local =
            self.router.find_served_epoch(slot, forward.access == Access::PlainRead).is_some()
                && !(self.reply_gate.is_output_full && forward.access.needs_credit())
                && self.may_run_in_place(request.batch, slot, forward.access);
        let (is_started, inherited) =
            match if is_local { run(self)? } else { Flow::Blocked(Wait::Route) } {
                // Otherwise it has failed for good.
                Flow::Started if self.replies.get_last_slot().is_some() => (true, None),
                Flow::Blocked(Wait::Route) => match self.admit_forwarded_command(request, &forward)
                {
                    Ok(inherited) => (false, inherited),
                    Err(flow) => return Ok(flow),
                },
                flow => return Ok(flow),
            };

        let mut command = self.create_part(request, &forward, inherited, slot, encoded);
        command.payload.is_accepted = is_started;
        self.add_part(command);
        Ok(Flow::Started)
    }

    #[inline]
    fn may_run_in_place(&mut self, batch: &RequestBatch, slot: u16, access: Access) -> bool {
        let Proxy { forwarder, is_contended, .. } = self.get_proxy();
        let pipeline = forwarder.get_pipeline();
        (!*is_contended || is_bug_planted("overtaken_write_blocks_backlog"))
            && pipeline.may_run_in_place(slot)
            && !(access == Access::PlainRead
                && pipeline.is_admission_late(batch.get_input_time(), batch.start_time))
    }

    /// Returns `None` if the client buffers have room for the parts of a command with `key_count` keys.
    pub(super) fn reserve_parts(
        &mut self,
        request: &Request<'_>,
        key_count: usize,
    ) -> Option<Flow> {
        let needed_bytes = key_count.min(SLOT_COUNT) * PART_BYTES;
        let has_room = key_count <= MAX_UNRESERVED_KEY_COUNT
            || self.reply_gate.has_room(&self.worker.server.client_memory, needed_bytes);
        (!has_room).then(|| self.wait_for_memory(request, needed_bytes))
    }

    pub(super) fn forward_parts(
        &mut self,
        request: &Request<'_>,
        forward: Forward,
        (parts, merge): (Parts, Merge),
    ) -> Flow {
        let (sequence, is_split) = (self.replies.get_next_sequence(), parts.len() > 1);
        let inherited = match self.admit_forwarded_command(request, &forward) {
            Ok(inherited) => inherited,
            Err(flow) => return flow,
        };
        if is_split {
            self.get_proxy().forwarder.add_split_command(sequence, merge, parts.len());
        }
        for (index, (slot, encoded)) in (0..).zip(parts) {
            let mut command = self.create_part(request, &forward, inherited, slot, &encoded);
            command.payload.index = is_split.then_some(index);
            self.add_part(command);
        }
        Flow::Started
    }

    #[inline(always)]
    fn add_part(&mut self, command: Command<Part>) {
        let proxy = self.proxy.as_mut().expect("the session belongs to a forwarding port");
        proxy.forwarder.add_command(command, &self.worker);
    }

    /// Adds the command's entry to the reply queue, and returns the result that a write inherits.
    #[inline(always)]
    fn admit_forwarded_command(
        &mut self,
        request: &Request<'_>,
        forward: &Forward,
    ) -> Result<Option<AdmissionResult>, Flow> {
        let Self { worker, replies, write_gate, .. } = self;
        let (label, is_write, mut inherited) =
            (CommandLabel::new(request, None), forward.access.is_write(), None);
        if is_write {
            inherited = write_gate
                .admit_forwarded_write(&worker.server, request.batch, replies, forward.write_target)
                .map_err(|failure| {
                    reject_write(worker, replies, label, Rejection::Refused(failure))
                })?;
        }
        replies.push_forwarded(label, !is_write, write_gate.has_unanswered_write(replies));
        Ok(inherited)
    }

    /// Returns a part of the last command of the reply queue.
    #[inline(always)]
    fn create_part(
        &mut self,
        request: &Request<'_>,
        forward: &Forward,
        inherited: Option<AdmissionResult>,
        slot: u16,
        encoded: &[u8],
    ) -> Command<Part> {
        let (batch, access) = (request.batch, forward.access);
        let is_expiry = forward.write_target.is_some_and(|(_, kind)| kind == WriteKind::Expiry);
        let proxy = self.proxy.as_mut().expect("the session belongs to a forwarding port");
        let part = Part {
            sequence: self.replies.get_next_sequence() - 1,
            index: None,
            request: proxy.forwarder.requests.add_request(encoded, &self.worker.buffer_pool),
            is_resp3: self.protocol == tierkv_commands::Protocol::Resp3,
            drop_erased_writes: self.user.as_ref().is_some_and(|user| user.drop_erased_writes),
            denies_erase: self.is_erase_denied() || forward.lacks_audit_line,
            lacks_admin_role: self.lacks_admin_role(),
            is_accepted: false,
            write: (access.is_write()).then(|| {
                Box::new(WriteState {
                    arrival: batch.arrival,
                    awaited_check_number: None,
                    is_expiry,
                    needs_once_element: forward.needs_once_element,
                    inherited,
                })
            }),
            watch: forward.watch.clone().map(Box::new),
        };
        let mut command =
            Command::new(slot, access, batch.get_input_time(), batch.start_time, part);
        command.client_timeout_us =
            (self.router.read_timeout.filter(|_| access == Access::PlainRead))
                .map(|timeout| timeout.as_micros().try_into().unwrap_or(u32::MAX));
        command
    }
}
