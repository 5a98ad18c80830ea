//! The event that must precede the transmission of a reply.

use super::confirmation_waits::ConfirmationId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReleaseCondition {
    /// The reply depends on no stored data.
    Immediate,
    /// The reply was rendered from memory, and is replaced by an error if the confirmation fails.
    Confirmed(ConfirmationId),
    /// The reply is the result of an operation that confirms ownership by itself.
    Completed,
    /// The reply acknowledges a write, which may apply even if its commit times out.
    Committed,
    /// The reply comes from the owner of the command's slot.
    Forwarded,
}
