//! Authentication of clients and encryption of their connections.

mod guess_limiter;
mod tls;
mod users;

pub(crate) use self::guess_limiter::{GuessLimiter, GuessResult};
pub use tls::{SharedAcceptor, TlsConfig, TlsError};
pub(crate) use users::MAX_READ_TIMEOUT;
pub use users::{DEFAULT_USER_NAME, User, UserRole, Users, UsersError};
