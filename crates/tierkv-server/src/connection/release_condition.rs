//! The event that must precede the transmission of a reply.

use tierkv_format::NamespaceId;

use super::HeldNamespace;

/// Identifies the ownership confirmation of one namespace in the current batch. Only joining that
/// confirmation creates one, so a reply cannot depend on a confirmation that never started.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct ConfirmationId(NamespaceId);

impl ConfirmationId {
    pub(super) fn get_namespace(self) -> NamespaceId {
        self.0
    }
}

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
}

impl HeldNamespace {
    /// Returns the condition for a reply that is rendered from this namespace's state.
    #[inline]
    pub fn require_confirmation(&mut self) -> ReleaseCondition {
        self.join_confirmation();
        ReleaseCondition::Confirmed(ConfirmationId(self.id))
    }
}
