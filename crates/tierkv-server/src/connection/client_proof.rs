//! Finds output whose acknowledgement proves that the client of an overtaken write still waits (A7).

use tierkv_engine::Admission;

use super::input::Input;
use super::output::Output;
use super::reply_probe::{get_reply_type, is_repeatable};
use super::transport::Transport;
use crate::handlers::Session;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum ProofSource {
    /// The connection will send output before the write starts.
    PendingOutput,
    /// The transport has just sent a byte that is no part of a reply.
    TransportProbe,
    None,
}

/// Call it when the client has acknowledged all output that the transport has taken.
#[cold]
pub(super) fn request_proof(
    transport: &impl Transport,
    session: &mut Session,
    input: &Input,
    output: &mut Output,
) -> ProofSource {
    if output.has_unsent_bytes() {
        // Other output waits for a client that does not read, whose close would be a reset.
        return match session.reply_probe.is_active() {
            true => ProofSource::PendingOutput,
            false => ProofSource::None,
        };
    } else if transport.try_send_probe() {
        return ProofSource::TransportProbe;
    } else if has_earlier_reply(session) {
        return ProofSource::PendingOutput;
    }
    let Some(reply_type) = find_probed_reply_type(session, input) else { return ProofSource::None };
    session.reply_probe.send_probe(reply_type, output.get_queue());
    ProofSource::PendingOutput
}

/// Returns whether the oldest unanswered command gets its reply without an end of the check.
fn has_earlier_reply(Session { replies, proxy, .. }: &Session) -> bool {
    // A finished reply can wait for the forwarded reads of its batch.
    !replies.is_empty()
        && proxy.as_ref().is_none_or(|proxy| {
            replies.is_first_running()
                && proxy.dispatcher.may_await_reply(replies.get_first_sequence())
        })
}

/// Returns the type of the next reply, if a close in its place would be harmless.
fn find_probed_reply_type(session: &Session, input: &Input) -> Option<u8> {
    let Session { replies, reply_probe, worker, .. } = session;
    // Some libraries continue a transaction on their next connection, without its `WATCH`.
    if reply_probe.is_active()
        || session.has_watch()
        || worker.server.engine.decide_admission() == Admission::Refused
        || reply_probe.has_unrepeatable_write(replies, worker.server.config.write_timeout.get())
        || !input
            .list_parsed_commands()
            .all(|(command, arguments)| is_repeatable(command, arguments))
    {
        return None;
    }
    let command = match replies.is_empty() {
        true => input.list_parsed_commands().next()?.0,
        false => replies.get_first_label().get_command()?,
    };
    get_reply_type(command.id)
}
