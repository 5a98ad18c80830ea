//! Authentication, rights and audit of clients, and encryption of their connections.

mod audit;
mod guess_limiter;
mod prefix_set;
mod rate_limit;
mod rights;
mod tls;
mod users;
mod users_file;

pub use self::audit::AuditFile;
pub(crate) use self::audit::{
    AuditEvent, AuditLog, KeyDigest, OK_OUTCOME, PendingEvent, PendingEvents,
};
pub(crate) use self::guess_limiter::{GuessLimiter, GuessResult};
pub(crate) use self::rate_limit::{RateCredit, TokenRequest, TokenResult};
pub(crate) use self::rights::{Denial, KeyRights, list_erased_keys};
pub use self::tls::{SharedAcceptor, TlsConfig, TlsError};
pub use self::users::{DEFAULT_USER_NAME, User, UserRole, Users};
pub(crate) use self::users_file::MAX_READ_TIMEOUT;
pub use self::users_file::UsersError;
