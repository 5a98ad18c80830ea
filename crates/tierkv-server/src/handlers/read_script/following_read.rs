//! A plain read behind a read-only script of its slot (U6).
//!
//! It starts at once, so that their loads overlap, and reads again if that script has.

use tierkv_commands::ReplyWriter;
use tierkv_engine::{Read, ReadSequence, Snapshot};
use tierkv_format::OwnedKey;
use tierkv_runtime::instrument::record_probe;

use crate::connection::{Cost, LARGE_REPLY_BYTES, LoadDecision, Request};
use crate::failure::Failure;
use crate::handlers::read::{
    count_value_bytes, create_renderer, finish_confirmation, render_loaded_rows, render_snapshot,
    wait_for_rows,
};
use crate::handlers::{Flow, Session, Wait, route_read};
use crate::monitoring::CommandLabel;

/// A larger reply is not kept while an earlier request of its slot runs.
const MAX_WAITING_REPLY_BYTES: usize = 4 << 10;

impl Session {
    #[cold]
    pub(in crate::handlers) fn start_following_read(
        &mut self,
        request: &Request<'_>,
        slot: u16,
    ) -> Flow {
        let deadlines = self.get_read_deadlines(request.batch);
        // A second read would not include the queued writes that these commands have seen.
        if self.write_gate.has_unanswered_write(&self.replies)
            || !self.replies.writes.is_empty()
            || self.read_sequence.has_unfinished_read()
        {
            return Flow::Blocked(Wait::Replies);
        }
        let guard = match route_read(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held.guard.clone(),
            Err(flow) => return flow,
        };
        let (worker, protocol) = (self.worker.clone(), self.protocol);
        let keys = request.hash_keys(worker.server.key_hasher).map(|key| key.to_owned_key());
        let keys = Vec::from_iter(keys);
        let label = CommandLabel::new(request, Some(slot));
        let start_read = {
            let namespace = guard.get_namespace().clone();
            move |sequence: &mut ReadSequence| {
                let views = Vec::from_iter(keys.iter().map(OwnedKey::view));
                namespace.read_in_sequence(&views, sequence)
            }
        };
        let read = start_read(&mut self.read_sequence);
        match &read {
            // It has no load to overlap, and its reply would occupy the client buffers meanwhile.
            Read::Ready(snapshot) if count_value_bytes(snapshot) > LARGE_REPLY_BYTES => {
                return Flow::Blocked(Wait::Replies);
            }
            Read::Pending(_) if deadlines.client.is_none() => {
                match self.load_gate.decide_load(&worker.server) {
                    None => return Flow::Blocked(Wait::Disk),
                    Some(LoadDecision::Admitted) => {}
                    Some(LoadDecision::Refused) => {
                        self.replies.push_failure(label, Failure::DiskOverloaded);
                        return Flow::Started;
                    }
                }
            }
            _ => {}
        }
        let arguments = request.arguments.to_owned_arguments();
        let cost =
            Cost { request_bytes: arguments.get_size_bytes(), read_count: request.key_count };
        let render = create_renderer(request.command, arguments);
        let mut order = self.read_scripts.add_request(slot);
        let confirmation = guard.join_confirmation(request.batch.ticket);
        self.replies.push_operation(label, cost, async move {
            let render =
                |snapshot: &Snapshot, writer: &mut ReplyWriter<'_>| render(snapshot, writer);
            let is_same_reply = |left: &Snapshot, right: &Snapshot| {
                render_snapshot(&worker, protocol, left, render)
                    == render_snapshot(&worker, protocol, right, render)
            };
            let finish_read = async |read| {
                let snapshot =
                    wait_for_rows(&worker, &guard, read, cost, deadlines, is_same_reply).await?;
                let reply = render_loaded_rows(&worker, protocol, &snapshot, render)?;
                let reservation = worker.server.client_memory.force_reserve(reply.len());
                Ok::<_, Failure>((reply, snapshot.required_clock_ms, reservation))
            };
            let mut first_result = Some(finish_read(read).await);
            if order.is_predecessor_running() {
                // No credit covers a reply while it waits. The first read has still loaded its rows.
                first_result.take_if(|result| {
                    result.as_ref().is_ok_and(|(reply, ..)| reply.len() > MAX_WAITING_REPLY_BYTES)
                });
            }
            // After a failure, the later commands must still follow the earlier scripts.
            if order.wait_for_predecessor().await {
                first_result.take_if(|result| result.is_ok());
            }
            let (reply, required_clock_ms, _reservation) = match first_result {
                Some(result) => {
                    drop(order);
                    result?
                }
                None => {
                    record_probe("server.read_follows_repeated_read");
                    order.has_read_again.send_replace(true);
                    let mut sequence = ReadSequence::default();
                    let read = start_read(&mut sequence);
                    // Its state is fixed, unless it may still include a queued write.
                    let _order = sequence.has_unfinished_read().then_some(order);
                    finish_read(read).await?
                }
            };
            finish_confirmation(&worker, &guard, confirmation, required_clock_ms, deadlines)
                .await?;
            Ok(reply)
        });
        Flow::Started
    }
}
