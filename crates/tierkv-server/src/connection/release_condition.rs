//! The event that must precede the transmission of a reply.

use tierkv_format::NamespaceId;

use super::confirmation_waits::ConfirmationId;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum ReleaseCondition {
    /// The reply depends on no stored data.
    Immediate,
    /// The reply was rendered from memory, and is replaced by an error if the confirmation fails.
    Confirmed(ConfirmationId),
    /// Like `Confirmed`, for a reply that is rendered from a page of the SSD.
    Loaded(ConfirmationId),
    /// The reply is the result of an operation that confirms ownership by itself.
    Completed,
    /// The reply acknowledges a write, which may apply even if its commit times out.
    Committed,
    /// The reply comes from the owner of the command's slot.
    Forwarded {
        /// It is a read behind no write. The replies of its batch leave together with it.
        is_fetch: bool,
    },
}

impl ReleaseCondition {
    /// Returns the namespace that the reply's batch must confirm for it.
    pub(super) fn get_confirmed_namespace(self) -> Option<NamespaceId> {
        match self {
            Self::Confirmed(id) | Self::Loaded(id) => Some(id.get_namespace()),
            Self::Immediate | Self::Completed | Self::Committed | Self::Forwarded { .. } => None,
        }
    }
}
