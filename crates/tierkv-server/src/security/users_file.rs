//! The TOML file of `users_file`. No error message quotes its contents.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::Deserialize;

use super::rate_limit::RateLimiter;
use super::rights::{KeyRights, RightsDefinition};
use super::users::{User, UserRole};

pub(crate) const MAX_READ_TIMEOUT: Duration = Duration::from_secs(3600);
/// A key is compared with each prefix, and each forwarded script carries all of them.
const MAX_PREFIX_COUNT: usize = 64;
const MAX_PREFIX_BYTES: usize = 256;

#[derive(Debug, thiserror::Error)]
pub enum UsersError {
    #[error("cannot read {path}: {source}")]
    Read { path: PathBuf, source: std::io::Error },
    #[error(
        "{path}, line {line_number}: expected [users.NAME] tables, each with role = \"read\", \
         \"write\" or \"admin\" and passwords = [\"...\"], and optionally settings such as \
         read_timeout = \"20ms\", read_prefixes = [\"card:\"], allow_erase = false or \
         max_commands_per_second = 1000"
    )]
    Syntax { path: PathBuf, line_number: usize },
    #[error("{path} defines no users")]
    NoUsers { path: PathBuf },
    #[error("user {name:?} needs at least one password, and no password may be empty")]
    EmptyPassword { name: String },
    #[error("user {name:?} is defined twice")]
    Duplicate { name: String },
    #[error("user name {name:?} must consist of printable ASCII characters without spaces")]
    InvalidName { name: String },
    #[error(
        "the read_timeout of user {name:?} must be a duration from 1ms to 1h, such as \"20ms\""
    )]
    InvalidReadTimeout { name: String },
    #[error(
        "user {name:?} may have {MAX_PREFIX_COUNT} read_prefixes and as many write_prefixes, each \
         of up to {MAX_PREFIX_BYTES} bytes"
    )]
    TooManyPrefixes { name: String },
    #[error("a prefix of user {name:?} ends with *, but it is no pattern; remove the *")]
    PatternAsPrefix { name: String },
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UsersFile {
    #[serde(default)]
    pub users: BTreeMap<String, UserDefinition>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct UserDefinition {
    split_transactions: Option<bool>,
    #[serde(default)]
    drop_erased_writes: bool,
    direct_writes: Option<bool>,
    pub role: UserRole,
    pub passwords: Vec<String>,
    read_timeout: Option<String>,
    #[serde(default)]
    require_watch: bool,
    read_prefixes: Option<Vec<String>>,
    write_prefixes: Option<Vec<String>>,
    allow_erase: Option<bool>,
    max_commands_per_second: Option<NonZeroU32>,
}

impl UserDefinition {
    /// Copies the optional settings to `user`.
    pub fn apply_settings(self, user: &mut User) -> Result<(), UsersError> {
        let name = user.name.to_string();
        user.split_transactions = self.split_transactions;
        user.require_watch = self.require_watch;
        user.drop_erased_writes = self.drop_erased_writes;
        user.denies_erase = self.allow_erase == Some(false);
        user.direct_writes = self.direct_writes;
        user.rate_limiter = self.max_commands_per_second.map(|rate| RateLimiter::new(rate).into());
        for prefixes in self.read_prefixes.iter().chain(&self.write_prefixes) {
            if prefixes.len() > MAX_PREFIX_COUNT
                || prefixes.iter().any(|prefix| prefix.len() > MAX_PREFIX_BYTES)
            {
                return Err(UsersError::TooManyPrefixes { name });
            } else if prefixes.iter().any(|prefix| prefix.ends_with('*')) {
                return Err(UsersError::PatternAsPrefix { name });
            }
        }
        // Otherwise a user with only `read_prefixes` could delete the keys that it must not read.
        let write_prefixes = self.write_prefixes.or_else(|| self.read_prefixes.clone());
        let rights = KeyRights::new(&RightsDefinition {
            read_prefixes: self.read_prefixes.map(FromIterator::from_iter),
            write_prefixes: write_prefixes.map(FromIterator::from_iter),
            denies_erase: self.allow_erase == Some(false),
        });
        user.rights = rights.map(Arc::new);
        if let Some(text) = self.read_timeout {
            let range = Duration::from_millis(1)..=MAX_READ_TIMEOUT;
            let timeout = humantime::parse_duration(&text).ok().filter(|time| range.contains(time));
            user.read_timeout = Some(timeout.ok_or(UsersError::InvalidReadTimeout { name })?);
        }
        Ok(())
    }
}

pub(super) fn read_secret_file(path: &Path) -> Result<String, UsersError> {
    std::fs::read_to_string(path).map_err(|source| UsersError::Read { path: path.into(), source })
}

pub(super) fn parse_users_file(path: &Path) -> Result<UsersFile, UsersError> {
    let text = read_secret_file(path)?;
    // The parser's own message quotes the offending line, which may hold a password.
    let file: UsersFile = toml::from_str(&text).map_err(|error| {
        let offset = error.span().map_or(0, |span| span.start);
        let line_number = 1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count();
        UsersError::Syntax { path: path.into(), line_number }
    })?;
    if file.users.is_empty() {
        return Err(UsersError::NoUsers { path: path.into() });
    }
    Ok(file)
}
