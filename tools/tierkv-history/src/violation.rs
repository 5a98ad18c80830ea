//! The checker's findings.

use std::fmt;

use serde::Serialize;

use crate::event::Event;

const CONTEXT_WRITE_COUNT: usize = 10;
const CONTEXT_READ_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
pub enum ViolationKind {
    /// The key was absent although an acknowledged write should be visible.
    LostWrite,
    /// Any other response that no order of the operations explains.
    NotLinearizable,
    /// A value was returned after its key was deleted or had expired.
    Resurrection,
    /// Damaged bytes, a value that nobody wrote, or a part of a transaction.
    InvalidValue,
    RefusedWriteApplied,
    /// Repeats of one request ID got different responses.
    DivergentRepeat,
    /// An increment was lost or applied twice.
    WrongCounter,
    /// The search exceeded `Options::configuration_limit`; the history may still be correct.
    Inconclusive,
}

impl ViolationKind {
    /// Returns the promises of `docs/reference/guarantees.md` that this kind contradicts.
    pub fn get_promises(self) -> &'static str {
        match self {
            Self::LostWrite => "P1, P4",
            Self::NotLinearizable => "P1, P2, P4",
            Self::Resurrection => "P3",
            Self::InvalidValue => "P5, P7",
            Self::RefusedWriteApplied | Self::DivergentRepeat => "P7",
            Self::WrongCounter => "P1, P2, P7",
            Self::Inconclusive => "none",
        }
    }
}

/// The first event of a key that cannot be explained.
#[derive(Clone, Debug, Serialize)]
pub struct Violation {
    pub kind: ViolationKind,
    pub event: Event,
    /// The latest events of the key that started before `event` ended, and the write of the value that it observed.
    pub context: Vec<Event>,
}

impl Violation {
    /// `events` are the key's events in order of their start.
    pub(crate) fn new(kind: ViolationKind, event: &Event, events: &[&Event]) -> Self {
        let (mut write_count, mut read_count) = (0, 0);
        let observed = event.get_observed_value();
        let is_relevant = |other: &&&Event| {
            let is_read = other.operation == crate::Operation::Read;
            let is_related = (observed.is_some()
                && other.operation.get_written_value() == observed)
                || (event.request_id.is_some() && other.request_id == event.request_id);
            if is_related || other.outcome == crate::Outcome::Refused {
                return is_related;
            }
            let (count, limit) = if is_read {
                (&mut read_count, CONTEXT_READ_COUNT)
            } else {
                (&mut write_count, CONTEXT_WRITE_COUNT)
            };
            *count += 1;
            *count <= limit
        };
        let earlier = events.iter().rev().filter(|other| other.start_us <= event.end_us);
        let mut context: Vec<Event> =
            earlier.filter(is_relevant).map(|&other| other.clone()).collect();
        context.reverse();
        Self { kind, event: event.clone(), context }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, output: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            output,
            "{:?} ({}) on key {}: {}",
            self.kind,
            self.kind.get_promises(),
            self.event.key,
            self.event
        )?;
        self.context.iter().try_for_each(|event| write!(output, "\n    {event}"))
    }
}
