//! Finds when a connection stopped waiting for a command other than a plain read (F7).
//!
//! A finished reply waits for the reads of its batch, so its release can be much later. That wait must not
//! extend the deadlines of those reads, as it would behind the handshake of each new connection.

use tokio::time::Instant;

/// The state of the first unanswered command.
#[derive(Clone, Copy, Default)]
pub(super) enum CommandWait {
    #[default]
    Unobserved,
    Running,
    /// Its reply waits for later reads. The time is `None` if it had ended before it became the first.
    Held(Option<Instant>),
}

impl CommandWait {
    /// Records a poll that released no reply.
    #[inline]
    pub fn record_poll(&mut self, has_ended: bool) {
        *self = match *self {
            _ if !has_ended => Self::Running,
            Self::Unobserved => Self::Held(None),
            Self::Running => Self::Held(Some(Instant::now())),
            held => held,
        };
    }

    /// Returns the end of the wait for a command whose reply leaves at `now`, if there was one.
    #[inline]
    pub fn take_end_time(&mut self, now: Instant) -> Option<Instant> {
        match std::mem::take(self) {
            Self::Held(time) => time,
            Self::Unobserved | Self::Running => Some(now),
        }
    }
}
