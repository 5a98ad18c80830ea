//! Sends the first byte of a write's reply before the write starts (A7).
//!
//! A closed socket answers any byte with a reset, so its acknowledgement proves that the client waits.
//! The byte fixes the type of the reply. An error then closes the connection instead, and client
//! libraries resend their whole pipeline.
//!
//! Invariant: no write that is unsafe to repeat runs between the last answered pipeline and a probed reply.

use std::time::Duration;

use tierkv_commands::{Arguments, Command, CommandId, Role};
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::byte_queue::ByteQueue;
use super::{ReplyQueue, Request, WriteKind};

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Idle,
    /// The output has this first byte of the oldest unreleased reply.
    Sent(u8),
    /// That reply had another type, so the client gets no further output.
    Failed,
}

#[derive(Default)]
pub(crate) struct ReplyProbe {
    state: State,
    /// The sequence number and start time of the latest write that is unsafe to repeat.
    unrepeatable_write: Option<(u64, Instant)>,
}

/// Returns the first byte of every successful reply to the repeatable form of a write.
pub(super) fn get_reply_type(id: CommandId) -> Option<u8> {
    use CommandId::*;
    match id {
        Set | SetEx | PSetEx | MSet | HMSet => Some(b'+'),
        HSet | HDel | Del | Unlink | Expire | PExpire | ExpireAt | PExpireAt => Some(b':'),
        _ => None,
    }
}

/// Returns whether a second run of the command leaves the same data as the first, except for a TTL.
#[inline]
pub(super) fn is_repeatable(command: &Command, arguments: Arguments<'_>) -> bool {
    match command.id {
        CommandId::Set => !command.needs_old_value(arguments),
        CommandId::Exec => false,
        _ if command.role < Role::Write => true,
        id => get_reply_type(id).is_some() || WriteKind::from_command(id) == WriteKind::Expiry,
    }
}

impl ReplyProbe {
    /// Returns false if `request` must wait for the probed reply. Its reply is the next one of `replies`.
    #[inline]
    pub fn try_admit_request(&mut self, request: &Request<'_>, replies: &ReplyQueue) -> bool {
        if is_repeatable(request.command, request.arguments) {
            return true;
        }
        self.unrepeatable_write = Some((replies.get_next_sequence(), request.batch.start_time));
        !self.is_active()
    }

    #[inline]
    pub(super) fn is_active(&self) -> bool {
        !matches!(self.state, State::Idle)
    }

    pub(super) fn has_failed(&self) -> bool {
        matches!(self.state, State::Failed)
    }

    /// Returns whether a client that resends its pipeline could repeat an unrepeatable write. One
    /// that started within `write_timeout` may belong to a pipeline that has only paused.
    pub(super) fn has_unrepeatable_write(
        &self,
        replies: &ReplyQueue,
        write_timeout: Duration,
    ) -> bool {
        self.unrepeatable_write.is_some_and(|(sequence, start_time)| {
            sequence >= replies.get_first_sequence() || start_time.elapsed() < write_timeout
        })
    }

    /// Appends `reply_type`, as the first byte of the oldest unreleased reply, to `output`.
    pub(super) fn send_probe(&mut self, reply_type: u8, output: &mut ByteQueue) {
        record_probe("server.reply_probe_sent");
        output.buffer.push(reply_type);
        self.state = State::Sent(reply_type);
    }

    /// Adapts the replies that have just been released, which follow `offset` bytes of `output`.
    #[cold]
    pub(super) fn adapt_replies(&mut self, output: &mut ByteQueue, offset: usize) {
        let Some(&first_byte) = output.get_bytes().get(offset) else { return };
        let index = output.buffer.len() - output.get_length() + offset;
        match self.state {
            State::Idle => {}
            State::Sent(reply_type) if reply_type == first_byte => {
                output.buffer.remove(index);
                self.state = State::Idle;
            }
            State::Sent(_) | State::Failed => {
                record_probe("server.probed_reply_failed");
                output.buffer.truncate(index);
                self.state = State::Failed;
            }
        }
    }
}
