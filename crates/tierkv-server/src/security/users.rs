//! Named users, their roles and their passwords.
//!
//! Only digests of passwords stay in memory, and no error message quotes a secret file's contents.

use std::collections::BTreeMap;
use std::fmt;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use serde::Deserialize;
use tokio_util::sync::CancellationToken;

use super::rate_limit::RateLimiter;
use super::rights::KeyRights;
use super::users_file::{UsersError, parse_users_file, read_secret_file};

/// The user that `AUTH password` selects.
pub const DEFAULT_USER_NAME: &str = "default";

/// What a user may do. Each role includes the ones before it.
#[derive(Clone, Copy, Debug, Deserialize, PartialEq, Eq, PartialOrd, Ord)]
#[serde(rename_all = "lowercase")]
pub enum UserRole {
    Read,
    Write,
    Admin,
}

/// An authenticated identity.
#[derive(Clone, Debug)]
pub struct User {
    pub name: Arc<str>,
    pub role: UserRole,
    /// Overrides the node's setting of this name.
    pub split_transactions: Option<bool>,
    /// A write to a blocked key stores nothing, and replies as on an absent key instead of with `ERASED`.
    /// It is off because the writer cannot tell. Set it for a batch job that one error would fail; see
    /// `journal/erase-blocks.md`.
    pub drop_erased_writes: bool,
    /// Overrides the node's setting of this name.
    pub direct_writes: Option<bool>,
    /// What `CLIENT READTIMEOUT` starts as on this user's connections.
    pub read_timeout: Option<Duration>,
    /// Every writing `EXEC` of this user needs a watch.
    pub require_watch: bool,
    /// It lacks `allow_erase`. The owner of a forwarded write knows only this part of `rights`.
    pub(crate) denies_erase: bool,
    /// The owner of a forwarded write knows only this part of `role`.
    pub(crate) lacks_admin_role: bool,
    /// `None` if the role alone decides.
    pub(crate) rights: Option<Arc<KeyRights>>,
    pub(crate) rate_limiter: Option<Arc<RateLimiter>>,
    /// Shared by all connections of this user.
    is_revoked: Arc<AtomicBool>,
    /// Mirrors `is_revoked`, to wake idle connections.
    pub(crate) revocation: CancellationToken,
    /// The definition with which a reload has replaced this one.
    replacement: Arc<OnceLock<User>>,
}

impl User {
    fn new(name: &str, role: UserRole) -> Self {
        Self {
            name: name.into(),
            role,
            split_transactions: None,
            drop_erased_writes: false,
            direct_writes: None,
            read_timeout: None,
            require_watch: false,
            denies_erase: false,
            lacks_admin_role: role != UserRole::Admin,
            rights: None,
            rate_limiter: None,
            is_revoked: Arc::default(),
            revocation: CancellationToken::new(),
            replacement: Arc::default(),
        }
    }

    /// Makes this user's connections continue as `new_user`, whose revocation also closes them.
    fn set_replacement(&self, new_user: &mut Self) {
        new_user.is_revoked = self.is_revoked.clone();
        new_user.revocation = self.revocation.clone();
        self.replacement.get_or_init(|| new_user.clone());
    }

    #[inline]
    pub(crate) fn get_replacement(&self) -> Option<&Self> {
        self.replacement.get()
    }

    fn revoke(&self) {
        self.is_revoked.store(true, Ordering::Relaxed);
        self.revocation.cancel();
    }

    #[inline]
    pub(crate) fn is_revoked(&self) -> bool {
        self.is_revoked.load(Ordering::Relaxed)
    }
}

#[derive(Clone)]
struct Account {
    user: User,
    password_digests: Vec<blake3::Hash>,
}

/// The users of a node. With none, every connection has the admin role.
#[derive(Clone)]
pub struct Users {
    accounts: BTreeMap<Vec<u8>, Account>,
    /// The identity of all connections while there are no accounts.
    anonymous_user: User,
}

impl Default for Users {
    fn default() -> Self {
        Self {
            accounts: BTreeMap::new(),
            anonymous_user: User::new(DEFAULT_USER_NAME, UserRole::Admin),
        }
    }
}

impl Users {
    /// Reads the configured secrets. `password_file` and `password` both define the user `default`,
    /// with the admin role.
    pub fn load(
        password_file: Option<&Path>,
        users_file: Option<&Path>,
        password: Option<String>,
    ) -> Result<Self, UsersError> {
        let mut users = Self::default();
        if let Some(password) = password {
            users.add_user(DEFAULT_USER_NAME, UserRole::Admin, &[password])?;
        }
        if let Some(path) = password_file {
            let text = read_secret_file(path)?;
            let password = text.trim_end_matches(['\r', '\n']);
            users.add_user(DEFAULT_USER_NAME, UserRole::Admin, &[password])?;
        }
        if let Some(path) = users_file {
            for (name, definition) in parse_users_file(path)?.users {
                users.add_user(&name, definition.role, &definition.passwords)?;
                let account =
                    users.accounts.get_mut(name.as_bytes()).expect("the user was just added");
                definition.apply_settings(&mut account.user)?;
            }
        }
        Ok(users)
    }

    /// Adds a user. Several passwords allow a rotation without downtime.
    pub fn add_user(
        &mut self,
        name: &str,
        role: UserRole,
        passwords: &[impl AsRef<str>],
    ) -> Result<(), UsersError> {
        if name.is_empty() || !name.bytes().all(|byte| byte.is_ascii_graphic()) {
            return Err(UsersError::InvalidName { name: name.to_owned() });
        }
        if passwords.is_empty() || passwords.iter().any(|password| password.as_ref().is_empty()) {
            return Err(UsersError::EmptyPassword { name: name.to_owned() });
        }
        if self.accounts.contains_key(name.as_bytes()) {
            return Err(UsersError::Duplicate { name: name.to_owned() });
        }
        let password_digests =
            passwords.iter().map(|password| blake3::hash(password.as_ref().as_bytes())).collect();
        let user = User::new(name, role);
        self.accounts.insert(name.as_bytes().to_vec(), Account { user, password_digests });
        Ok(())
    }

    /// Revokes each user that `new_users` lacks or reduces to the read role. Other changes apply to
    /// open connections, because a client that can still write would resend a pipeline after a close.
    pub(crate) fn replace_with(&mut self, mut new_users: Self) {
        for (name, Account { user: old, .. }) in &self.accounts {
            let get_definition = |user: &User| {
                (
                    user.role,
                    user.split_transactions,
                    user.read_timeout,
                    user.require_watch,
                    user.drop_erased_writes,
                    user.direct_writes,
                    user.rights.clone(),
                    user.rate_limiter.as_ref().map(|limiter| limiter.commands_per_second),
                )
            };
            match new_users.accounts.get_mut(name).map(|account| &mut account.user) {
                Some(new) if get_definition(new) == get_definition(old) => *new = old.clone(),
                Some(new) if new.role >= old.role.min(UserRole::Write) => old.set_replacement(new),
                _ => old.revoke(),
            }
        }
        if self.is_authentication_required() || new_users.is_authentication_required() {
            self.anonymous_user.revoke();
            *self = new_users;
        }
    }

    pub fn is_authentication_required(&self) -> bool {
        !self.accounts.is_empty()
    }

    /// Returns the identity of a new connection.
    pub(crate) fn get_initial_user(&self) -> Option<User> {
        self.accounts.is_empty().then(|| self.anonymous_user.clone())
    }

    pub(crate) fn list_user_names(&self) -> impl Iterator<Item = Arc<str>> {
        self.accounts.values().map(|account| account.user.name.clone())
    }

    pub(crate) fn find_user_name(&self, name: &[u8]) -> Option<Arc<str>> {
        self.accounts.get(name).map(|account| account.user.name.clone())
    }

    /// Returns the user if `password` is one of its passwords.
    pub(crate) fn authenticate(&self, name: &[u8], password: &[u8]) -> Option<User> {
        if self.accounts.is_empty() {
            return self.get_initial_user().filter(|user| user.name.as_bytes() == name);
        }
        let digest = blake3::hash(password);
        let account = self.accounts.get(name)?;
        // `blake3::Hash` compares in constant time.
        account.password_digests.contains(&digest).then(|| account.user.clone())
    }
}

impl fmt::Debug for Users {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_list().entries(self.accounts.values().map(|account| &account.user)).finish()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load_users_file(text: &str) -> Result<Users, UsersError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), text).unwrap();
        Users::load(None, Some(file.path()), None)
    }

    #[test]
    fn users_file_defines_roles_and_several_passwords() {
        let users =
            load_users_file("[users.scorer]\nrole = 'read'\npasswords = ['old', 'new']").unwrap();
        assert_eq!(users.authenticate(b"scorer", b"old").unwrap().role, UserRole::Read);
        assert!(users.authenticate(b"scorer", b"new").is_some());
        assert!(users.authenticate(b"scorer", b"").is_none());
        assert!(users.authenticate(b"default", b"new").is_none());
        assert!(users.get_initial_user().is_none());
    }

    #[test]
    fn password_file_loses_only_its_line_ending() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(file.path(), " secret \r\n").unwrap();
        let users = Users::load(Some(file.path()), None, None).unwrap();
        assert_eq!(users.authenticate(b"default", b" secret ").unwrap().role, UserRole::Admin);
        assert!(!format!("{users:?}").contains("secret"));
    }

    #[test]
    fn invalid_files_are_refused_without_quoting_secrets() {
        for text in [
            "",
            "[users.a]\nrole = 'read'\npasswords = 'hunter2'",
            "[users.a]\nrole = 'read'\npasswords = [hunter2]",
            "[users.a]\nrole = 'hunter2'\npasswords = ['x']",
            "[users.a]\nrole = 'read'\npasswords = ['hunter2', '']",
            "[users.a]\nrole = 'read'\npasswords = ['x']\nread_timeout = 'hunter2'",
            "[users.a]\nrole = 'read'\npasswords = ['x']\nread_timeout = '0s'",
            "[users.a]\nrole = 'read'\npasswords = ['x']\nread_prefixes = 'hunter2'",
            "[users.a]\nrole = 'read'\npasswords = ['x']\nwrite_prefixes = ['hunter2*']",
            "[users.a]\nrole = 'read'\npasswords = ['x']\nmax_commands_per_second = 0",
            "[users.'a b']\nrole = 'read'\npasswords = ['hunter2']",
        ] {
            let error = load_users_file(text).unwrap_err();
            assert!(!format!("{error} {error:?}").contains("hunter2"), "{error}");
        }
        assert!(Users::load(None, None, Some(String::new())).is_err());
    }
}
