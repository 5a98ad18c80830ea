//! Ends the deadlock with a client that reads no reply until it has sent a pipeline beyond the buffers.
//!
//! After a close, its library would resend the applied writes. So each further command gets the same
//! error, of which only the count is stored, and the connection closes once the client has all replies.

use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::Connection;
use crate::connection::batch_runner::Stall;
use crate::connection::{COMMANDS_PER_STEP, Transport};
use crate::failure::Failure;

const FAILURE: Failure = Failure::ClientBuffersFull;
/// Errors are rendered only while the output is below this size.
const MAX_OUTPUT_BYTES: usize = 16 * 1024;

pub(super) struct PipelineRefusal {
    unanswered_count: u64,
    /// A client that still sends at this time is disconnected.
    deadline: Instant,
}

impl<T: Transport> Connection<T> {
    /// Returns whether the client may be blocked in sending a pipeline of which writes have applied.
    pub(super) fn may_be_deadlocked(&self) -> bool {
        self.pipeline_refusal.is_none()
            && self.session.write_gate.has_had_write()
            && self.output.is_blocked()
            && !self.session.is_closing
            && !self.reader.is_end_of_input()
            && !self.reader.get_arrivals().is_socket_empty()
    }

    pub(super) fn start_pipeline_refusal(&mut self, now: Instant) {
        record_probe("server.pipeline_refused");
        let deadline = now + self.session.worker.server.config.client_timeout;
        self.pipeline_refusal = Some(PipelineRefusal { unanswered_count: 0, deadline });
    }

    /// Replaces [`Self::start_commands`]. Returns whether anything changed.
    #[cold]
    pub(super) fn refuse_commands(&mut self) -> bool {
        let Self { pipeline_refusal: Some(refusal), reader, runner, session, output, .. } = self
        else {
            return false;
        };
        let (old_length, was_closing) = (reader.get_length(), session.is_closing);
        let (input, mut refused_count, mut stall) = (reader.get_requests().0, 0, Stall::Commands);
        for _ in 0..COMMANDS_PER_STEP {
            let result =
                input.fill_window(session.is_authenticated(), session.worker.server.key_hasher);
            session.is_closing |= result.is_err();
            if !matches!(result, Ok(true)) {
                stall = Stall::Input;
                break;
            }
            refused_count += u64::from(input.skip_request());
        }
        runner.skip_batch(stall);
        session.worker.metrics.lock().failure_counts[FAILURE.get_code_index()] += refused_count;
        refusal.unanswered_count += refused_count;

        let (old_count, queue) = (refusal.unanswered_count, output.get_queue());
        let reply = format!("-{}\r\n", FAILURE.describe(0));
        while refusal.unanswered_count > 0
            && session.replies.is_empty()
            && queue.get_length() < MAX_OUTPUT_BYTES
        {
            queue.buffer.extend_from_slice(reply.as_bytes());
            refusal.unanswered_count -= 1;
        }
        let is_answered = session.replies.is_empty()
            && !output.has_unsent_bytes()
            && reader.get_length() == 0
            && reader.get_arrivals().is_socket_empty();
        session.is_closing |= is_answered || Instant::now() >= refusal.deadline;
        reader.get_length() < old_length
            || refusal.unanswered_count < old_count
            || session.is_closing != was_closing
    }
}
