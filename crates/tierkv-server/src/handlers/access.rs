//! The one access check of all ports, the rate limit, and the choice of the commands to audit.
//!
//! All run on the entry node, before any routing. A script or scan takes its user's rights to the owner.

use std::sync::Arc;

use tierkv_commands::{Arguments, Command, CommandId, CommandKind, Role, WriteKind};

use super::{HandlerResult, Refusal, Session, get_keyword, import, refuse_subcommand};
use crate::connection::{ReplyQueue, Request, find_write_kind};
use crate::security::{
    AuditEvent, AuditLog, Denial, KeyDigest, KeyRights, PendingEvent, TokenRequest, TokenResult,
    User, UserRole, list_erased_keys,
};

/// The subcommands and steps that the audit log names. Any other word could be a key or a password.
const KEYWORDS: &str = "get set len reset list load show flush unblock drain hotkeys digest status \
    generation warm drop ingest begin commit abort clock writes track untrack openmigration \
    closemigration abortmigrations raisefloor restore snapshot deletesnapshot";
const RATE_LIMIT_ERROR: &str =
    "UNAVAILABLE too many connections of this user wait for max_commands_per_second";

/// A refusal for lack of authentication or rights.
#[derive(Debug, thiserror::Error)]
#[error("{message}")]
pub(super) struct Denied {
    code: &'static str,
    message: String,
    key: Option<Box<[u8]>>,
}

impl From<Denial<'_>> for Refusal {
    fn from(denial: Denial<'_>) -> Self {
        let (message, key) = (denial.get_message().into(), denial.get_key().map(Box::from));
        Self::Denied(Box::new(Denied { code: "NOPERM", message, key }))
    }
}

#[cold]
fn deny_command(code: &'static str, reason: std::fmt::Arguments<'_>) -> Refusal {
    Refusal::Denied(Box::new(Denied { code, message: format!("{code} {reason}"), key: None }))
}

/// Returns the command that `request` is, or wraps in `ONCE`.
fn unwrap_command<'a>(request: &Request<'a>) -> (&'static Command, Arguments<'a>) {
    let inner = (request.command.id == CommandId::Once).then(|| request.arguments.skip(3));
    inner
        .and_then(|inner| Some((tierkv_commands::resolve_command(inner).ok()?, inner)))
        .unwrap_or((request.command, request.arguments))
}

/// Returns a name such as `erase` or `tierkv|ingest|restore`.
fn describe_action(command: &Command, arguments: Arguments<'_>) -> String {
    let keyword_count = match command.id {
        CommandId::Tierkv if get_keyword(arguments, 1) == "ingest" => 2,
        CommandId::Tierkv => usize::from(!command.is_unblock()),
        CommandId::Config | CommandId::Client | CommandId::Script | CommandId::SlowLog => 1,
        _ => 0,
    };
    let keywords = (1..=keyword_count).map_while(|index| {
        let argument = get_keyword(arguments, index);
        KEYWORDS.split(' ').find(|keyword| *keyword == argument)
    });
    Vec::from_iter([command.name].into_iter().chain(keywords)).join("|")
}

fn is_administrative(request: &Request<'_>) -> bool {
    let get_subcommand = || get_keyword(request.arguments, 1);
    match request.command.id {
        CommandId::Config => get_subcommand() == "set",
        CommandId::Client => get_subcommand() == "list",
        CommandId::Script => get_subcommand() == "flush",
        CommandId::Tierkv => match &*get_subcommand() {
            "status" | "generation" | "warm" => false,
            "ingest" => !["clock", "writes", "track", "untrack"]
                .contains(&&*get_keyword(request.arguments, 2)),
            _ => true,
        },
        _ => request.command.role == Role::Admin || import::may_undo_erase(request),
    }
}

impl Session {
    #[inline]
    pub(super) fn get_rights(&self) -> Option<&Arc<KeyRights>> {
        self.user.as_ref()?.rights.as_ref()
    }

    #[inline]
    pub(super) fn check_permission(&self, request: &Request<'_>) -> HandlerResult<()> {
        let required_role = match request.command.role {
            Role::Anonymous if request.command.id != CommandId::Hello || self.user.is_none() => {
                return Ok(());
            }
            Role::Anonymous | Role::Connection | Role::Read => UserRole::Read,
            Role::Write if import::may_undo_erase(request) => UserRole::Admin,
            Role::Write => UserRole::Write,
            Role::Admin => UserRole::Admin,
        };
        self.require_role(required_role, request.command.name)?;
        if let Some(rights) = self.get_rights() {
            match (request.command.kind, request.key_count, request.first_key) {
                (CommandKind::Read, 1, Some(key)) if rights.may_read(key.bytes) => {}
                _ => self.check_rights(rights, request)?,
            }
        }
        if required_role == UserRole::Read { Ok(()) } else { self.check_direct_write(request) }
    }

    #[inline(never)]
    fn check_rights(&self, rights: &KeyRights, request: &Request<'_>) -> HandlerResult<()> {
        let server = &self.worker.server;
        rights.check_command(request.command, request.arguments, &server.engine)?;
        if request.command.id == CommandId::Once && request.arguments.len() > 3 {
            let inner = self.resolve_once_command(request)?;
            rights.check_command(inner.command, inner.arguments, &server.engine)?;
        }
        Ok(())
    }

    #[inline]
    pub(super) fn require_role(&self, role: UserRole, command_name: &str) -> HandlerResult<()> {
        match &self.user {
            Some(user) if user.is_revoked() => {
                Err(deny_command("NOAUTH", format_args!("This user was changed or removed.")))
            }
            Some(user) if user.role >= role => Ok(()),
            Some(User { name, .. }) => Err(deny_command(
                "NOPERM",
                format_args!("User {name} has no permissions to run the '{command_name}' command"),
            )),
            None => Err(deny_command("NOAUTH", format_args!("Authentication required."))),
        }
    }

    /// Refuses or delays a command for its user's `max_commands_per_second`.
    #[inline(never)]
    pub(super) fn acquire_tokens(&mut self, request: &Request<'_>) -> HandlerResult<()> {
        use CommandId::*;
        // A slowed pipeline could outlast the drain, and its client would resend it.
        if self.worker.server.is_draining() {
            return Ok(());
        }
        let (write_timeout, was_waiting) =
            (self.worker.server.config.write_timeout.get(), self.rate_credit.is_waiting());
        let result = self.rate_credit.acquire_tokens(TokenRequest {
            now: request.batch.start_time,
            debt_time: request.batch.arrival.burst_time + write_timeout / 3,
            max_delay: write_timeout * 3 / 2,
            is_write: request.command.is_write(),
            is_expiry: find_write_kind(request.command, request.arguments) == WriteKind::Expiry,
        });
        // A refusal of these would change the meaning of the commands that follow.
        let changes_session = matches!(
            request.command.id,
            Multi
                | Exec
                | Discard
                | Watch
                | Unwatch
                | Auth
                | Hello
                | Select
                | Client
                | Reset
                | Quit
        );
        match result {
            TokenResult::Granted => return Ok(()),
            TokenResult::Refused if changes_session => return Ok(()),
            TokenResult::Refused => return Err(Refusal::Fixed(RATE_LIMIT_ERROR)),
            TokenResult::Delayed => {}
        }
        if let Some(user) = self.user.as_ref().filter(|_| !was_waiting) {
            self.worker.metrics.lock().update_user(user, |counts| counts.delay_count += 1);
        }
        // A planned move waits for the guards, and would delay other users.
        if self.replies.is_empty() {
            self.router.release_guards();
        }
        Err(Refusal::Delayed)
    }

    fn create_audit_event(&self, action: String, key_digests: Vec<KeyDigest>) -> AuditEvent {
        let user = self.user.as_ref().map(|user| user.name.clone());
        let address = Some(self.peer_address.clone());
        AuditEvent { user, address, action, key_digests, ..AuditEvent::default() }
    }

    #[cold]
    pub(super) fn record_denial(&self, request: &Request<'_>, denied: &Denied) {
        if let Some(user) = &self.user {
            self.worker.metrics.lock().update_user(user, |counts| counts.denial_count += 1);
        }
        let Some(log) = &self.worker.server.audit_log else { return };
        log.record_refusal(self.user.as_ref().map(|user| &user.name), denied.code, || {
            let (command, arguments) = unwrap_command(request);
            let key = denied.key.as_deref().or_else(|| command.get_keys(arguments).next());
            let digests = Vec::from_iter(key.map(|key| log.compute_digest(key)));
            self.create_audit_event(describe_action(command, arguments), digests)
        });
    }

    /// Logs `name` only if a user has it, because clients sometimes send the password in its position.
    pub(super) fn record_failed_login(&self, name: &[u8], outcome: &'static str) {
        let Some(log) = &self.worker.server.audit_log else { return };
        let name = self.worker.server.users.lock().find_user_name(name);
        log.record_refusal(name.as_ref(), outcome, || {
            self.create_audit_event("auth".into(), Vec::new())
        });
    }

    /// Makes the reply to `request`, which is the last in the queue, complete its event if it has one.
    #[inline]
    pub(super) fn audit_command(&mut self, request: &Request<'_>) {
        if self.worker.server.audit_log.is_some() && !self.is_link() {
            self.add_audit_events(request);
        }
    }

    /// Returns whether `request` could erase under a new prefix, although [`Self::audit_command`] logs no
    /// delete for it. An `EXEC` with `has_lua_script` cannot be told from its scripts, which owners log.
    #[inline]
    pub(super) fn lacks_audit_line(&self, request: &Request<'_>, has_lua_script: bool) -> bool {
        let server = &self.worker.server;
        if server.audit_log.is_none() || self.is_link() {
            return false;
        }
        let (command, arguments) = unwrap_command(request);
        let is_delete = |event: &AuditEvent| matches!(&*event.action, "del" | "unlink");
        match command.id {
            CommandId::Del | CommandId::Unlink => {
                list_erased_keys(command, arguments, &server.engine).next().is_none()
            }
            CommandId::Exec => !has_lua_script && !self.queued_audit_events.iter().any(is_delete),
            _ => false,
        }
    }

    #[inline(never)]
    fn add_audit_events(&mut self, request: &Request<'_>) {
        let worker = &self.worker;
        let Some(log) = &worker.server.audit_log else { return };
        let (command, arguments) = unwrap_command(request);
        let keys = list_erased_keys(command, arguments, &worker.server.engine);
        let mut key_digests = Vec::from_iter(keys.map(|key| log.compute_digest(key)));
        let is_administrative = is_administrative(request);
        if is_administrative {
            key_digests.extend(command.get_keys(arguments).map(|key| log.compute_digest(key)));
        }
        let mut action = match command.id {
            CommandId::Exec | CommandId::Discard | CommandId::Reset => {
                let events = std::mem::take(&mut self.queued_audit_events);
                for event in events.into_iter().filter(|_| command.id == CommandId::Exec) {
                    add_pending_event(&mut self.replies, log, event);
                }
                return;
            }
            _ if key_digests.is_empty() && !is_administrative => return,
            _ => describe_action(command, arguments),
        };
        if command.id == CommandId::Import {
            action += "|restoreerased";
        }
        let mut event = self.create_audit_event(action, key_digests);
        if event.action == "config|set" {
            event.settings = super::administration::list_setting_changes(arguments).collect();
        }
        match &mut self.transaction {
            // It is aborted, so its commands never run, and have no limit on their size.
            Some(transaction) if transaction.script.is_empty() => {}
            Some(transaction) => {
                transaction.script.size_bytes += size_of::<AuditEvent>();
                self.queued_audit_events.push(event);
            }
            None => add_pending_event(&mut self.replies, log, event),
        }
    }

    pub(super) fn run_acl_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        let user = self.user.as_ref().expect("the permission is checked");
        let mut writer = self.replies.get_writer(self.protocol);
        match (&*get_keyword(arguments, 1), arguments.len()) {
            ("whoami", 2) => writer.write_bulk(user.name.as_bytes()),
            ("writeprefixes", 2) => {
                let prefixes = user.rights.as_ref().and_then(|rights| rights.list_write_prefixes());
                let prefixes = prefixes.unwrap_or_else(|| vec![b""]);
                writer.write_array_header(prefixes.len());
                prefixes.iter().for_each(|prefix| writer.write_bulk(prefix));
            }
            (subcommand, _) => {
                return Err(refuse_subcommand("acl", subcommand, &["whoami", "writeprefixes"]));
            }
        }
        Ok(())
    }

    /// `TIERKV DIGEST key`. Replies with the form that `key` has in the audit log.
    pub(super) fn run_digest_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        self.require_role(UserRole::Admin, "tierkv|digest")?;
        let digest = KeyDigest::new(&self.worker.server.engine.get_ledger_key(), arguments.get(2));
        self.get_writer().write_bulk(digest.to_hex().as_bytes());
        Ok(())
    }
}

fn add_pending_event(replies: &mut ReplyQueue, log: &Arc<AuditLog>, event: AuditEvent) {
    let sequence = replies.get_next_sequence() - 1;
    replies.audit_events.add_event(sequence, PendingEvent { log: log.clone(), event: Some(event) });
}
