//! What a client sent and what it got back.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A command on one key. Every written `value` must be unique within its key, except in repeats of a request ID.
///
/// A key is either a register or a counter: do not mix `Increment` with operations that write a `value`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// GET. Responds with `Value`.
    Read,
    /// SET. Responds with `Done`.
    Write { value: u64 },
    /// SET with PX. Responds with `Done`.
    WriteExpiring { value: u64, ttl_us: u64 },
    /// SET with NX. Responds with `Flag`.
    WriteIfAbsent { value: u64 },
    /// SET with GET. Responds with the previous `Value`.
    Swap { value: u64 },
    /// WATCH, a read that returned `expected`, then MULTI, SET, EXEC. Responds with `Flag`; it may always abort.
    CompareAndSwap { expected: Option<u64>, value: u64 },
    /// DEL responds with `Flag` (whether the key existed), ERASE under an `erase_block` of 0s with `Done`.
    Delete,
    /// ERASE with a block that outlasts the history. Responds with `Done`.
    Erase,
    /// TIERKV UNBLOCK. Responds with `Flag` (whether the key was blocked).
    Unblock,
    /// INCR. Responds with the new `Value`.
    Increment,
}

impl Operation {
    pub fn get_written_value(self) -> Option<u64> {
        match self {
            Self::Write { value }
            | Self::WriteExpiring { value, .. }
            | Self::WriteIfAbsent { value }
            | Self::Swap { value }
            | Self::CompareAndSwap { value, .. } => Some(value),
            Self::Read | Self::Delete | Self::Erase | Self::Unblock | Self::Increment => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    /// The command ran and its result is not known, as after `OK` or once its reply is erased.
    Done,
    Value(Option<u64>),
    Flag(bool),
    /// `ERASED`: the write would have stored a value under a blocked key.
    Erased,
    /// The repeat of a request whose reply is erased, in a cluster with erase blocks.
    DoneOrErased,
    /// Damaged bytes, another key's value, or keys of one transaction that differ. Always a violation.
    Invalid,
}

impl Response {
    /// Returns the meaning of "already ran". With erase blocks, the first attempt may have got `ERASED`.
    pub fn for_expired_reply(has_erase_blocks: bool) -> Self {
        if has_erase_blocks { Self::DoneOrErased } else { Self::Done }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Completed(Response),
    /// An error that promises that this attempt was not applied, or a request that was never sent.
    Refused,
    /// `INDETERMINATE`: applies before any write that is sent after this reply, or never.
    Indeterminate,
    /// A timeout or a lost connection: applies at any later time, or never.
    Unanswered,
}

/// One attempt of one command. All events of a history use the same monotonic clock.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Event {
    pub key: u64,
    /// Taken before the request was sent.
    pub start_us: u64,
    /// Taken after the reply arrived. Events whose times are equal count as concurrent.
    pub end_us: u64,
    pub operation: Operation,
    pub outcome: Outcome,
    /// Attempts on one key with the same ID (ONCE) apply at most once and all get the same response.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_id: Option<u64>,
    /// Completed events on one key with the same ID were pipelined, and apply in the order of the history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pipeline_id: Option<u64>,
    /// Shown in reports, for example the node and the error code.
    pub note: String,
}

impl Event {
    pub fn new(
        key: u64,
        start_us: u64,
        end_us: u64,
        operation: Operation,
        outcome: Outcome,
    ) -> Self {
        Self {
            key,
            start_us,
            end_us,
            operation,
            outcome,
            request_id: None,
            pipeline_id: None,
            note: String::new(),
        }
    }

    /// Returns the register value that this event proves to have been current at some time.
    pub(crate) fn get_observed_value(&self) -> Option<u64> {
        match (self.operation, self.outcome) {
            (
                Operation::Read | Operation::Swap { .. },
                Outcome::Completed(Response::Value(value)),
            ) => value,
            (
                Operation::CompareAndSwap { expected, .. },
                Outcome::Completed(Response::Flag(true)),
            ) => expected,
            _ => None,
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (start_s, end_s) = (self.start_us as f64 / 1e6, self.end_us as f64 / 1e6);
        write!(output, "{start_s:.6}..{end_s:.6} {:?} -> {:?}", self.operation, self.outcome)?;
        if let Some(id) = self.request_id {
            write!(output, " request {id}")?;
        }
        if let Some(id) = self.pipeline_id {
            write!(output, " pipeline {id}")?;
        }
        write!(output, " {}", self.note)
    }
}
