//! `WAIT` and `WAITAOF`. An acknowledged write is already in the object store, which stands for any
//! number of replicas, so both commands only wait for the connection's earlier replies.

use tierkv_commands::{CommandId, parse_integer};

use super::{Flow, HandlerResult, Refusal, Session, Wait};
use crate::connection::Request;

fn parse_nonnegative(argument: &[u8]) -> HandlerResult<i64> {
    let refusal = Refusal::Fixed("ERR value is not an integer or out of range");
    parse_integer(argument).filter(|value| *value >= 0).ok_or(refusal)
}

impl Session {
    /// Replies with the requested replica count, or with 0 if a write since the previous `WAIT` got
    /// `INDETERMINATE`. The timeout argument has no effect: the earlier replies must leave first.
    pub(super) fn start_wait(&mut self, request: &Request<'_>) -> HandlerResult {
        let numbers = request.arguments.skip(1).iter().map(parse_nonnegative);
        let numbers = numbers.collect::<HandlerResult<Vec<_>>>()?;
        if !self.replies.is_empty() {
            return Ok(Flow::Blocked(Wait::Replies));
        }
        // An immediate repetition covers the same commands, so that it cannot turn 0 into success.
        let sequence = self.replies.get_next_sequence();
        let covered = &mut self.waited_sequences;
        if sequence != covered.end {
            covered.start = covered.end;
        }
        covered.end = sequence + 1;
        let is_durable = self.replies.get_last_indeterminate_sequence() < Some(covered.start);
        let replica_count = if is_durable { numbers[numbers.len() - 2] } else { 0 };

        let mut writer = self.get_writer();
        if request.command.id == CommandId::WaitAof {
            writer.write_array_header(2);
            writer.write_integer(is_durable.into());
        }
        writer.write_integer(replica_count);
        Ok(self.finish_immediate(request))
    }
}
