//! Transactions that only read. Like single reads they use the published state, so they wait for no commit.

use tierkv_commands::{Arguments, Command, CommandKind, ReplyWriter};
use tierkv_engine::{Snapshot, TimeBounds};
use tierkv_format::OwnedKey;

use super::client::run_stateless_command;
use super::read::{StartedRead, render_records};
use super::transaction_work::{TOO_MUCH_WORK, TransactionWork, estimate_work_bytes};
use super::write::{REPLY_TOO_LARGE, Script};
use super::{Flow, Session, route_request};
use crate::connection::{Cost, KeyUse, Request};

impl Session {
    /// Returns false if `script` needs the write queue, which also orders it after this connection's writes.
    pub(super) fn can_use_published_state(&self, script: &Script) -> bool {
        let is_unused =
            |key: &OwnedKey| self.replies.writes.get_key_use(key.position) == KeyUse::None;
        script.is_read_only() && script.watches.is_empty() && script.read_keys.iter().all(is_unused)
    }

    /// Takes `script` unless routing blocks it.
    pub(super) fn start_read_transaction(
        &mut self,
        request: &Request<'_>,
        slot: u16,
        script: &mut Script,
    ) -> Flow {
        let held = match route_request(&mut self.router, &mut self.replies, request, slot) {
            Ok(held) => held,
            Err(flow) => return flow,
        };
        let script = std::mem::take(script);
        let confirmation = held.guard.join_confirmation(request.batch.ticket);
        let keys: Vec<_> = script.read_keys.iter().map(OwnedKey::view).collect();
        let read = held.guard.get_namespace().read_in_sequence(&keys, &mut self.read_sequence);
        let read = StartedRead { read, confirmation, guard: held.guard.clone() };
        let cost = Cost { request_bytes: script.size_bytes, read_count: keys.len() };
        let time = self.worker.server.engine.get_time_source().get_time();
        self.queue_read_reply(request, slot, read, cost, move |snapshot, writer| {
            render_script(&script, snapshot, time, writer, |_, _, _| {
                unreachable!("it has no script")
            });
        });
        Flow::Started
    }
}

/// Writes the reply of commands that change nothing. The records of `snapshot` start with those of their keys.
pub(super) fn render_script(
    script: &Script,
    snapshot: &Snapshot,
    time: TimeBounds,
    writer: &mut ReplyWriter<'_>,
    mut run_lua_script: impl FnMut(&Command, Arguments<'_>, &mut ReplyWriter<'_>),
) {
    let (start, mut work) = (writer.get_length(), TransactionWork::default());
    if script.is_transaction {
        writer.write_array_header(script.list_commands().len());
    }
    let mut remaining_records = &snapshot.records[..];
    for (command, arguments) in script.list_commands() {
        let records;
        (records, remaining_records) =
            remaining_records.split_at(command.get_keys(arguments).len());
        if writer.get_length() - start > writer.get_max_reply_bytes() {
            writer.write_error(REPLY_TOO_LARGE);
            continue;
        }
        let row_bytes = records.iter().flatten().map(|row| row.view().get_value_length()).sum();
        if !work.add_work(estimate_work_bytes(command, arguments, row_bytes, false)) {
            writer.truncate(start);
            return writer.write_error(format_args!("ERR {TOO_MUCH_WORK}"));
        } else if command.kind == CommandKind::Read {
            render_records(command, arguments, records, snapshot.now_ms, writer);
        } else if command.is_script() {
            run_lua_script(command, arguments, writer);
        } else if let Err(refusal) = run_stateless_command(command.id, arguments, time, writer) {
            writer.write_error(refusal);
        }
    }
}
