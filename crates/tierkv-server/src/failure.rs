//! The errors that this node's state causes, and their reply codes.

use std::fmt;
use std::sync::Arc;

use crate::pipeline::Refusal;

/// An error that clients answer by sending the command again.
#[derive(Clone, Debug)]
pub(crate) enum Redirect {
    /// Another node, at this `host:port`, owns the slot.
    Moved(Arc<str>),
    /// `MOVED` that only repeats an earlier refusal in the pipeline.
    StaleMoved(Arc<str>),
    TryAgain,
}

impl Redirect {
    /// Returns whether the resent command can come back on this connection. Such a reply is withheld
    /// until the pipeline ends, so that the resent command is not mistaken for a part of it.
    pub fn is_withheld(&self) -> bool {
        !matches!(self, Self::Moved(_))
    }
}

#[derive(Clone, Debug)]
pub(crate) enum Failure {
    Redirect(Redirect),
    Unavailable(Arc<str>),
    /// A read used up `read_timeout` partly before it started.
    Overdue,
    DiskOverloaded,
    /// A write used up `write_timeout` before it started, or follows one that did.
    WriteExpired,
    /// A later write to the key overtook a write whose client has closed the connection, or may have (A9).
    WriteSuperseded,
    /// The connection predates a failover, so its client may have repeated its writes elsewhere.
    StaleConnection,
    Corrupt(String),
    WriteQueueFull,
    TooManyLargeValues,
    ClientBuffersFull,
    NoInterpreterMemory,
    Indeterminate(&'static str),
    /// A write to several slots failed in some of them.
    PartialWrite,
    /// A writing `EXEC` may lack the watch that its client expects.
    NoWatch(&'static str),
    /// The request ID has a record, but erasure has removed the digest of its arguments.
    UsedId,
    ExpiredId,
    Invalid(String),
    LostDeletes(String),
    Erased,
    /// An entry node reached no owner by the command's deadline.
    NoOwner,
    /// A loaded reply exceeds the credit of its batch. The entry node repeats the read.
    NoCredit {
        reply_bytes: u32,
    },
    Forwarded(Arc<ForwardedFailure>),
}

/// The failure of a command on its owner.
#[derive(Debug)]
pub(crate) struct ForwardedFailure {
    pub code_index: usize,
    pub cause: Cause,
    /// The error reply, with its code.
    pub message: Box<str>,
}

/// What a failure implies for the later commands of its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Cause {
    Other,
    /// Data was unavailable, so a backlog of reads is shed.
    Unavailable,
    /// The read may have been shed.
    Overdue,
    QueueFull,
    Superseded,
}

impl Cause {
    /// In the order of their numbers on a link.
    pub const ALL: [Self; 5] =
        [Self::Other, Self::Unavailable, Self::Overdue, Self::QueueFull, Self::Superseded];
}

/// The labels of the error counters.
pub(crate) const FAILURE_CODES: [&str; 11] = [
    "MOVED",
    "TRYAGAIN",
    "UNAVAILABLE",
    "CORRUPT",
    "OOM",
    "INDETERMINATE",
    "NOWATCH",
    "EXPIREDID",
    "ERR",
    "LOSTDELETES",
    "ERASED",
];

impl Failure {
    pub fn unavailable(reason: &str) -> Self {
        Self::Unavailable(reason.into())
    }

    pub fn for_lost_watch() -> Self {
        Self::unavailable("the watched slot has moved; start again with WATCH")
    }

    pub fn for_commit_timeout(has_own_write: bool) -> Self {
        match has_own_write {
            true => Self::Indeterminate("the commit did not finish within write_timeout"),
            false => Self::unavailable("an earlier write to the key is not committed yet"),
        }
    }

    /// Returns whether a write with this failure has applied or may still apply.
    pub fn may_apply(&self) -> bool {
        self.get_code_index() == Self::PartialWrite.get_code_index()
    }

    /// Returns whether it reports a timeout or an overload.
    pub fn is_transient(&self) -> bool {
        matches!(FAILURE_CODES[self.get_code_index()], "UNAVAILABLE" | "OOM" | "INDETERMINATE")
    }

    /// Returns `None` unless an entry node repeats the command instead of sending this error.
    pub fn to_refusal(&self) -> Option<Refusal> {
        match *self {
            Self::Redirect(_) => Some(Refusal::NoOwner { epoch: 0 }),
            Self::NoCredit { reply_bytes } => Some(Refusal::NoCredit { reply_bytes }),
            _ => None,
        }
    }

    pub fn get_cause(&self) -> Cause {
        match self {
            Self::Unavailable(_) => Cause::Unavailable,
            Self::Overdue => Cause::Overdue,
            Self::WriteQueueFull => Cause::QueueFull,
            Self::WriteSuperseded => Cause::Superseded,
            Self::Forwarded(failure) => failure.cause,
            _ => Cause::Other,
        }
    }

    /// Returns an index into [`FAILURE_CODES`].
    pub fn get_code_index(&self) -> usize {
        match self {
            Self::Redirect(Redirect::TryAgain) | Self::StaleConnection => 1,
            Self::Redirect(_) => 0,
            Self::Unavailable(_)
            | Self::Overdue
            | Self::NoOwner
            | Self::DiskOverloaded
            | Self::WriteExpired
            | Self::WriteSuperseded => 2,
            Self::Corrupt(_) => 3,
            Self::WriteQueueFull
            | Self::TooManyLargeValues
            | Self::ClientBuffersFull
            | Self::NoInterpreterMemory
            | Self::NoCredit { .. } => 4,
            Self::Indeterminate(_) | Self::PartialWrite => 5,
            Self::NoWatch(_) => 6,
            Self::UsedId | Self::ExpiredId => 7,
            Self::Invalid(_) => 8,
            Self::LostDeletes(_) => 9,
            Self::Erased => 10,
            Self::Forwarded(failure) => failure.code_index,
        }
    }

    /// Returns the error reply for a command on `slot`.
    pub fn describe(&self, slot: u16) -> impl fmt::Display {
        fmt::from_fn(move |formatter| {
            if !matches!(self, Self::Forwarded(_)) {
                write!(formatter, "{} ", FAILURE_CODES[self.get_code_index()])?;
            }
            formatter.write_str(match self {
                Self::Redirect(redirect) => match redirect {
                    Redirect::Moved(address) | Redirect::StaleMoved(address) => {
                        // Clients split at the last colon, and expect an IPv6 host without brackets.
                        write!(formatter, "{slot} ")?;
                        return address
                            .split(['[', ']'])
                            .try_for_each(|part| formatter.write_str(part));
                    }
                    Redirect::TryAgain => "the owner of the slot is changing",
                },
                Self::Unavailable(reason) => reason,Self::Forwarded(failure) => &failure.message, Self::NoOwner => "this node reached no owner of the slot in time; see `tierkv status`",
                Self::Overdue => "the read did not finish within read_timeout of its arrival",
                Self::DiskOverloaded => "too many SSD reads are queued",
                Self::WriteExpired => {
                    "a write did not start within write_timeout of its arrival; reconnect"
                }
                Self::WriteSuperseded => {
                    "the connection is closed or too far behind, and a later write to the key ran first"
                }
                Self::StaleConnection => "this connection predates a failover; reconnect",
                Self::Corrupt(reason) | Self::Invalid(reason) | Self::LostDeletes(reason) => reason,
                Self::Erased => return write!(formatter, "{}", tierkv_engine::WriteError::Erased),
                Self::TooManyLargeValues => {
                    return write!(formatter, "{}", tierkv_engine::WriteError::TooManyLargeValues);
                }
                Self::NoInterpreterMemory => {
                    return write!(formatter, "{}", tierkv_engine::WriteError::NoInterpreterMemory);
                }
                Self::WriteQueueFull => "the write queue is full; the write was not applied",
                Self::ClientBuffersFull | Self::NoCredit { .. } => {
                    "the client buffer limit is reached; the command was not applied"
                }
                Self::Indeterminate(reason) => {
                    return write!(formatter, "{reason}; the write applies fully or not at all");
                }
                Self::PartialWrite => {
                    "the write failed in some of its slots, and may apply in others"
                }
                Self::NoWatch(reason) => {
                    return write!(formatter, "{reason}; this EXEC did not run, but if it was resent after a reconnect, its first copy may have");
                }
                Self::UsedId => {
                    "a request with this ID already ran, and its arguments and reply are no longer kept"
                }
                Self::ExpiredId => "this request ID is older than request_id_retention",
            })
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn moved_names_an_ipv6_host_without_brackets() {
        for (address, expected) in
            [("[::1]:7000", "MOVED 5 ::1:7000"), ("host:7000", "MOVED 5 host:7000")]
        {
            let failure = Failure::Redirect(Redirect::Moved(address.into()));
            assert_eq!(failure.describe(5).to_string(), expected);
        }
    }
}
