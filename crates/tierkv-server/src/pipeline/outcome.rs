//! How one attempt to run a command ends. It crosses a link as a type, and becomes text only at the socket.

use crate::failure::Failure;

/// `R` is the reply, or its location.
pub(crate) enum Outcome<R> {
    Completed(R),
    /// It is final. [`Failure::may_apply`] states whether a write can still take effect.
    Failed(Failure),
    /// The command had no effect, and neither have those that follow it in its slot and stream (F5).
    Refused(Refusal),
}

impl<R> Outcome<R> {
    pub fn map_reply<S>(self, convert: impl FnOnce(R) -> S) -> Outcome<S> {
        match self {
            Self::Completed(reply) => Outcome::Completed(convert(reply)),
            Self::Failed(failure) => Outcome::Failed(failure),
            Self::Refused(refusal) => Outcome::Refused(refusal),
        }
    }
}

/// Why a command must be sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    /// The node does not serve the named epoch. It serves `epoch`, or none if that is 0.
    NoOwner { epoch: u64 },
    /// There is no link to the owner.
    Unreachable,
    /// The client buffers of the owner or of the entry node are exhausted.
    NoMemory,
    /// The credit of the batch is used up. `reply_bytes` is the size of the reply, or 0 if that is unknown.
    NoCredit { reply_bytes: u32 },
    /// Another write or a `FLUSHALL` runs first.
    SlotReserved,
    /// A write of another connection came first, so the client must be shown to be connected (A3, A8).
    Overtaken { needs_hold: bool },
    /// The write is too old, unless the entry node has renewed its arrival time since (A3).
    Expired,
    /// The next attempt needs no delay.
    Retry,
}

impl Refusal {
    /// Returns whether the next attempt waits for a backoff.
    pub(super) fn needs_backoff(self) -> bool {
        !matches!(self, Self::Retry | Self::NoCredit { .. } | Self::Overtaken { .. })
    }

    pub fn is_unrouted(self) -> bool {
        matches!(self, Self::NoOwner { .. } | Self::Unreachable)
    }
}
