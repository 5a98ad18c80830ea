//! Commands on the connection itself: `HELLO`, `AUTH`, `CLIENT`, `PING` and the like.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tierkv_commands::{Arguments, CommandError, CommandId, Protocol, ReplyWriter, parse_integer};
use tierkv_engine::TimeBounds;
use tokio::time::Instant;

use super::library::Library;
use super::{HandlerResult, Refusal, Session, get_keyword, refuse_subcommand};
use crate::monitoring::{COMPATIBLE_REDIS_VERSION, get_mode_name};
use crate::security::{DEFAULT_USER_NAME, GuessResult, MAX_READ_TIMEOUT, User, UserRole};
use crate::worker::{Port, Worker};

/// The connection closes after this many wrong passwords, so that guesses cannot be pipelined.
const MAX_AUTHENTICATION_FAILURES: u32 = 5;
/// How long a password waits for its address's limit on guesses.
const GUESS_WAIT_TIMEOUT: Duration = Duration::from_secs(3);
/// Gives each waiting connection the same chance of the next guess.
const MAX_GUESS_JITTER_MS: u64 = 10;
const MAX_ATTRIBUTE_BYTES: usize = 1024;
const NO_TRACKING_ERROR: &str = "ERR client-side caching is not supported, because it can serve a \
    deleted value; turn it off (rueidis and valkey-go: set ClientOption.DisableCache to true)";

/// The commands of [`run_stateless_command`]. A transaction may contain them.
pub(super) const STATELESS_COMMANDS: [CommandId; 8] = [
    CommandId::Ping,
    CommandId::Echo,
    CommandId::Time,
    CommandId::Select,
    CommandId::Unwatch,
    CommandId::ReadOnly,
    CommandId::ReadWrite,
    CommandId::Asking,
];

const DISPUTED_TIME_ERROR: &str = "UNAVAILABLE the clocks disagree; see `tierkv status`";

/// The wait of an `AUTH` or `HELLO` whose address has sent too many wrong passwords.
#[derive(Clone, Copy)]
pub(crate) struct GuessWait {
    /// `None` once it has passed.
    pub resume_time: Option<Instant>,
    deadline: Instant,
}

/// What `CLIENT LIST` shows of a connection.
pub(crate) struct ClientInfo {
    peer_address: Arc<str>,
    connect_time: Instant,
    name: String,
    user_name: Option<Arc<str>>,
    protocol: Protocol,
    library_name: String,
    library_version: String,
    /// The connection belongs to the non-cluster endpoint.
    pub(super) is_proxied: bool,
}

impl ClientInfo {
    /// The known behaviors are those of cluster clients, so none applies to the non-cluster endpoint.
    fn get_library(&self) -> Library {
        if self.is_proxied { Library::Unnamed } else { Library::from_name(&self.library_name) }
    }

    fn write_line(&self, client_id: u64, text: &mut String) {
        let _ = writeln!(
            text,
            "id={client_id} addr={} name={} age={} flags=N db=0 user={} resp={} lib-name={} lib-ver={}",
            self.peer_address,
            self.name,
            self.connect_time.elapsed().as_secs(),
            self.user_name.as_deref().unwrap_or_default(),
            get_protocol_version(self.protocol),
            self.library_name,
            self.library_version,
        );
    }
}

fn get_protocol_version(protocol: Protocol) -> i64 {
    if protocol == Protocol::Resp3 { 3 } else { 2 }
}

pub(super) fn register_client(worker: &Worker, peer_address: &Arc<str>) -> u64 {
    let client_id = worker.server.last_client_id.fetch_add(1, Ordering::Relaxed) + 1;
    let info = ClientInfo {
        peer_address: peer_address.clone(),
        connect_time: Instant::now(),
        name: String::new(),
        user_name: None,
        protocol: Protocol::Resp2,
        library_name: String::new(),
        library_version: String::new(),
        is_proxied: false,
    };
    worker.server.clients.lock().insert(client_id, info);
    client_id
}

impl Drop for Session {
    fn drop(&mut self) {
        self.report_lost_watch();
        self.worker.server.clients.lock().remove(&self.client_id);
    }
}

/// Accepts only text that cannot forge a field or a line of `CLIENT LIST`.
fn parse_attribute(bytes: &[u8], attribute_name: &str) -> HandlerResult<String> {
    if bytes.len() > MAX_ATTRIBUTE_BYTES {
        return Err(Refusal::Formatted(format!(
            "ERR {attribute_name} cannot be longer than {MAX_ATTRIBUTE_BYTES} bytes"
        )));
    } else if !bytes.iter().all(u8::is_ascii_graphic) {
        return Err(Refusal::Formatted(format!(
            "ERR {attribute_name} cannot contain spaces, newlines or special characters."
        )));
    }
    Ok(String::from_utf8_lossy(bytes).into_owned())
}

pub(super) fn run_stateless_command(
    id: CommandId,
    arguments: Arguments<'_>,
    time: TimeBounds,
    writer: &mut ReplyWriter<'_>,
) -> HandlerResult<()> {
    match (id, arguments.len()) {
        (CommandId::Ping, 1) => writer.write_simple("PONG"),
        (CommandId::Ping | CommandId::Echo, 2) => writer.write_bulk(arguments.get(1)),
        (CommandId::Ping, _) => return Err(CommandError::WrongArity("ping").into()),
        // Clients derive absolute expiry times and request IDs from it.
        (CommandId::Time, _) if time.is_disputed() => {
            return Err(Refusal::Fixed(DISPUTED_TIME_ERROR));
        }
        (CommandId::Time, _) => write_time(time.now_ms.saturating_mul(1000), writer),
        (CommandId::Select, _) => match parse_integer(arguments.get(1)) {
            Some(0) => writer.write_ok(),
            Some(_) => return Err(Refusal::Fixed("ERR DB index is out of range")),
            None => return Err(CommandError::NotInteger.into()),
        },
        // There are no replicas and no slot imports, so the cluster flags change nothing.
        _ if STATELESS_COMMANDS.contains(&id) => writer.write_ok(),
        _ => return Err(Refusal::Fixed("ERR the command has no handler")),
    }
    Ok(())
}

pub(super) fn write_time(time_us: u64, writer: &mut ReplyWriter<'_>) {
    writer.write_array_header(2);
    writer.write_bulk((time_us / 1_000_000).to_string().as_bytes());
    writer.write_bulk((time_us % 1_000_000).to_string().as_bytes());
}

impl Session {
    pub(super) fn update_client_info<T>(&self, update: impl FnOnce(&mut ClientInfo) -> T) -> T {
        let mut clients = self.worker.server.clients.lock();
        update(
            clients.get_mut(&self.client_id).expect("a session is registered until it is dropped"),
        )
    }

    /// Returns to the state of a new connection.
    pub(super) fn reset_state(&mut self) {
        (self.protocol, self.transaction, self.has_direct_routing, self.has_other_database) =
            Default::default();
        self.take_watches();
        self.set_client_name(String::new());
        self.update_client_info(|info| info.protocol = Protocol::default());
        let user = self.worker.server.users.lock().get_initial_user();
        self.set_user(user);
    }

    fn set_client_name(&mut self, name: String) {
        self.watch_guard.set_client_name(&name);
        self.update_client_info(|info| info.name = name);
    }

    fn set_user(&mut self, user: Option<User>) {
        // `RESET` does not extend a running deadline.
        let deadline = (self.authentication_deadline)
            .unwrap_or_else(|| Instant::now() + self.worker.server.config.authentication_timeout);
        self.authentication_deadline = user.is_none().then_some(deadline);
        self.update_client_info(|info| {
            info.user_name = user.as_ref().map(|user| user.name.clone())
        });
        self.router.read_timeout = user.as_ref().and_then(|user| user.read_timeout);
        self.rate_credit.set_limiter(
            user.as_ref().and_then(|user| user.rate_limiter.clone()),
            self.worker.server.start_time,
        );
        self.user = user;
    }

    /// Applies reloaded definitions of the user. A differing `CLIENT READTIMEOUT` stays in effect.
    #[inline]
    pub(super) fn refresh_user(&mut self) {
        while let Some(user) = &self.user
            && let Some(replacement) = user.get_replacement()
        {
            if self.router.read_timeout == user.read_timeout {
                self.router.read_timeout = replacement.read_timeout;
            }
            self.rate_credit
                .set_limiter(replacement.rate_limiter.clone(), self.worker.server.start_time);
            let have_rights_changed =
                user.rights != replacement.rights || user.role != replacement.role;
            self.user = Some(replacement.clone());
            // Its commands were checked against the former rights.
            if have_rights_changed {
                self.abort_transaction();
            }
        }
    }

    fn authenticate(&mut self, name: &[u8], password: &[u8]) -> HandlerResult<()> {
        let (server, now) = (&self.worker.server, Instant::now());
        let deadline =
            self.guess_wait.take().map_or(now + GUESS_WAIT_TIMEOUT, |wait| wait.deadline);
        let result = (server.guess_limiter.lock()).check_password(
            &server.users.lock(),
            &self.peer_address,
            name,
            password,
        );
        let error = match result {
            GuessResult::Accepted(user) => {
                self.set_user(Some(user));
                return Ok(());
            }
            GuessResult::Delayed(time) if time < deadline => {
                let jitter = Duration::from_millis(server.env.next_u64() % MAX_GUESS_JITTER_MS);
                self.guess_wait = Some(GuessWait { resume_time: Some(time + jitter), deadline });
                return Err(Refusal::Delayed);
            }
            GuessResult::Delayed(_) => {
                "UNAVAILABLE too many wrong passwords came from this address; try again"
            }
            GuessResult::Wrong => "WRONGPASS invalid username-password pair or user is disabled.",
        };
        self.worker.metrics.lock().counters.authentication_failures_total += 1;
        self.record_failed_login(name, error.split(' ').next().unwrap_or_default());
        self.authentication_failure_count += 1;
        self.is_closing = self.authentication_failure_count >= MAX_AUTHENTICATION_FAILURES;
        // The name is not logged: clients sometimes send the password in its position.
        tracing::debug!(peer_address = %self.peer_address, "authentication failed");
        Err(Refusal::Fixed(error))
    }

    pub(super) fn run_auth(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        match arguments.len() {
            2 if !self.worker.server.users.lock().is_authentication_required() => {
                return Err(Refusal::Fixed(
                    "ERR AUTH <password> called without any password configured for the default \
                     user. Are you sure your configuration is correct?",
                ));
            }
            2 => self.authenticate(DEFAULT_USER_NAME.as_bytes(), arguments.get(1))?,
            3 => self.authenticate(arguments.get(1), arguments.get(2))?,
            _ => return Err(CommandError::Syntax.into()),
        }
        self.get_writer().write_ok();
        Ok(())
    }

    /// `HELLO [version [AUTH user password] [SETNAME name]]`.
    pub(super) fn run_hello(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        let protocol = match arguments.skip(1).iter().next().map(parse_integer) {
            None => self.protocol,
            Some(Some(2)) => Protocol::Resp2,
            Some(Some(3)) => Protocol::Resp3,
            Some(Some(_)) => return Err(Refusal::Fixed("NOPROTO unsupported protocol version")),
            Some(None) => {
                return Err(Refusal::Fixed(
                    "ERR Protocol version is not an integer or out of range",
                ));
            }
        };
        let (mut options, mut credentials, mut name) = (arguments.skip(2), None, None);
        while !options.is_empty() {
            options = match (&*get_keyword(options, 0), options.len()) {
                ("auth", 3..) => {
                    credentials = Some((options.get(1), options.get(2)));
                    options.skip(3)
                }
                ("setname", 2..) => {
                    name = Some(parse_attribute(options.get(1), "Client names")?);
                    options.skip(2)
                }
                // The option is not quoted, because it may be a misplaced password.
                _ => return Err(Refusal::Fixed("ERR Syntax error in HELLO option")),
            };
        }
        if let Some((user_name, password)) = credentials {
            self.authenticate(user_name, password)?;
        } else if !self.is_authenticated() {
            return Err(Refusal::Fixed(
                "NOAUTH HELLO must be called with the client already authenticated, otherwise use \
                 HELLO <proto> AUTH <user> <pass>",
            ));
        }
        self.protocol = protocol;
        self.update_client_info(|info| info.protocol = protocol);
        name.into_iter().for_each(|name| self.set_client_name(name));
        self.write_hello_reply();
        Ok(())
    }

    fn write_hello_reply(&mut self) {
        let (client_id, version) = (self.client_id as i64, get_protocol_version(self.protocol));
        let mode = get_mode_name(self.port == Port::Proxy);
        let mut writer = self.get_writer();
        writer.write_map_header(7);
        for text in ["server", "tierkv", "version", COMPATIBLE_REDIS_VERSION] {
            writer.write_bulk(text.as_bytes());
        }
        for (name, number) in [("proto", version), ("id", client_id)] {
            writer.write_bulk(name.as_bytes());
            writer.write_integer(number);
        }
        for text in ["mode", mode, "role", "master", "modules"] {
            writer.write_bulk(text.as_bytes());
        }
        writer.write_array_header(0);
    }

    pub(super) fn run_client_command(&mut self, arguments: Arguments<'_>) -> HandlerResult<()> {
        const SUBCOMMANDS: [&str; 9] = [
            "id",
            "getname",
            "setname",
            "setinfo",
            "info",
            "list",
            "maint_notifications",
            "readtimeout",
            "routing",
        ];
        let (client_id, mut text) = (self.client_id, String::new());
        match (&*get_keyword(arguments, 1), arguments.len()) {
            ("id", 2) => self.get_writer().write_integer(client_id as i64),
            ("getname", 2) => {
                let name = self.update_client_info(|info| info.name.clone());
                self.get_writer()
                    .write_optional_bulk((!name.is_empty()).then_some(name.as_bytes()));
            }
            ("setname", 3) => {
                let name = parse_attribute(arguments.get(2), "Client names")?;
                self.set_client_name(name);
                self.get_writer().write_ok();
            }
            ("setinfo", 4) => {
                let attribute_name = get_keyword(arguments, 2);
                let select: fn(&mut ClientInfo) -> &mut String = match &*attribute_name {
                    "lib-name" => |info| &mut info.library_name,
                    "lib-ver" => |info| &mut info.library_version,
                    _ => {
                        let error = format!("ERR Unrecognized option '{attribute_name}'");
                        return Err(Refusal::Formatted(error));
                    }
                };
                let value = parse_attribute(arguments.get(3), &attribute_name)?;
                let (library, name, version) = self.update_client_info(|info| {
                    *select(info) = value;
                    (info.get_library(), info.library_name.clone(), info.library_version.clone())
                });
                self.library = library;
                self.watch_guard.set_library(
                    Library::from_name(&name),
                    &version,
                    self.port == Port::Proxy,
                );
                self.replies.redirect_filter.ends_watches = self.library == Library::RedisPy;
                self.get_writer().write_ok();
            }
            // The options select how to name a replacement endpoint, which is never announced.
            ("maint_notifications", 3..) => {
                self.accepts_notifications = match &*get_keyword(arguments, 2) {
                    "on" if self.protocol == Protocol::Resp3 => true,
                    "off" => false,
                    _ => return Err(Refusal::Fixed("ERR expected OFF, or ON with RESP3")),
                };
                self.get_writer().write_ok();
            }
            // The client declares that it keeps the order of its own writes after a redirect.
            ("routing", 3) => {
                if get_keyword(arguments, 2) != "direct" {
                    return Err(Refusal::Fixed("ERR expected CLIENT ROUTING DIRECT"));
                }
                self.has_direct_routing = true;
                self.get_writer().write_ok();
            }
            ("tracking" | "caching", _) => return Err(Refusal::Fixed(NO_TRACKING_ERROR)),
            ("readtimeout", 3) => {
                let timeout = (parse_integer(arguments.get(2)))
                    .and_then(|timeout_ms| Some(Duration::from_millis(timeout_ms.try_into().ok()?)))
                    .filter(|timeout| *timeout <= MAX_READ_TIMEOUT)
                    .ok_or(Refusal::Fixed(
                        "ERR the timeout must be from 0 to 3600000 milliseconds",
                    ))?;
                self.router.read_timeout = Some(timeout).filter(|timeout| !timeout.is_zero());
                self.get_writer().write_ok();
            }
            ("info", 2) => {
                self.update_client_info(|info| info.write_line(client_id, &mut text));
                self.get_writer().write_verbatim(text);
            }
            ("list", 2) => {
                self.require_role(UserRole::Admin, "client|list")?;
                for (client_id, info) in self.worker.server.clients.lock().iter() {
                    info.write_line(*client_id, &mut text);
                }
                self.get_writer().write_verbatim(text);
            }
            (subcommand, _) => return Err(refuse_subcommand("client", subcommand, &SUBCOMMANDS)),
        }
        Ok(())
    }
}
