//! A command on one slot, from its admission to its final outcome.

use std::time::Duration;

use tokio::time::Instant;

use super::Refusal;

/// Numbers the commands of a connection in request order.
pub(crate) type CommandNumber = u64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Access {
    /// A read outside a transaction. It is served during a planned move, and has the shortest deadline.
    PlainRead,
    /// Any other command that writes nothing.
    Query,
    /// A write whose reply is small, so that it needs no credit.
    Write,
    /// A write whose reply may hold stored data.
    ReturningWrite,
}

impl Access {
    #[inline]
    pub fn is_write(self) -> bool {
        matches!(self, Self::Write | Self::ReturningWrite)
    }

    #[inline]
    pub fn needs_credit(self) -> bool {
        self != Self::Write
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum State {
    Waiting,
    /// With the index of its stream, or [`super::IN_PLACE`].
    Sent(u32),
    Finished,
}

pub(crate) struct Command<T> {
    pub slot: u16,
    pub access: Access,
    /// Replaces the timeout of a plain read, in microseconds.
    pub client_timeout_us: Option<u32>,
    /// Its arrival, or the origin of the connection's clock at its admission (F7).
    pub(super) start_time: Instant,
    /// The number after that of the connection's previous write.
    pub(super) write_end_number: CommandNumber,
    pub payload: T,
    /// The epoch that the latest attempt named.
    pub epoch: u64,
    /// The command that the owner must have accepted before the latest attempt.
    pub predecessor: Option<CommandNumber>,
    /// That of the latest attempt.
    pub refusal: Option<Refusal>,
    /// How often an owner has refused it while it was the first unfinished command.
    pub(super) leading_refusal_count: u8,
    /// When it was added, or last stopped waiting for credit.
    pub(super) admission_time: Instant,
    pub(super) state: State,
    /// The reserved size of the reply while it is sent. Otherwise the size that it needs, if that is known.
    pub(super) credit_bytes: u32,
    /// The distance to the next command of its batch, or 0.
    pub(super) next_distance: u32,
}

impl<T> Command<T> {
    #[inline]
    pub fn new(
        slot: u16,
        access: Access,
        arrival_time: Instant,
        admission_time: Instant,
        payload: T,
    ) -> Self {
        Self {
            slot,
            access,
            client_timeout_us: None,
            start_time: arrival_time,
            write_end_number: 0,
            payload,
            epoch: 0,
            predecessor: None,
            refusal: None,
            leading_refusal_count: 0,
            admission_time,
            state: State::Waiting,
            credit_bytes: 0,
            next_distance: 0,
        }
    }

    #[inline]
    pub fn get_client_timeout(&self) -> Option<Duration> {
        self.client_timeout_us.map(|timeout_us| Duration::from_micros(timeout_us.into()))
    }
}
