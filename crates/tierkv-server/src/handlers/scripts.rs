//! `SCRIPT`, and the entry node's part of `EVAL` and `EVALSHA`.
//!
//! `EVALSHA` becomes `EVAL` before it is routed, so an owner needs no script of its own (U3), and gets the
//! rights of its user (U5).

use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, try_join_all};
use tierkv_cache::Guard;
use tierkv_commands::{
    ArgumentBuffer, Arguments, CommandError, CommandId, MAX_SCRIPT_BYTES, Protocol, ReplyWriter,
    RequestLimits, find_command,
};
use tierkv_format::Feature;
use tierkv_lua::{ScriptDigest, check_script, parse_digest};
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::write::{Script, ScriptCaller};
use super::{Flow, HandlerResult, Refusal, Session, Wait, get_keyword, refuse_subcommand};
use crate::connection::Request;
use crate::failure::Failure;
use crate::scripts::{LoadError, StoredScript};
use crate::security::UserRole;
use crate::server::Server;

const NO_SCRIPT_ERROR: &str = "NOSCRIPT No matching script.";
/// With this code, clients load the script again, which repairs it.
const DAMAGED_SCRIPT_ERROR: &str = "NOSCRIPT The stored script is damaged; load it again.";
const MAX_DIGEST_COUNT: usize = 100;
/// The index of the command in `ONCE key request-id COMMAND`.
const ONCE_COMMAND_INDEX: usize = 3;

type FetchResult = Result<StoredScript, Failure>;

pub(super) struct FailedLookup {
    time: Instant,
    failure: Failure,
    /// The call that started the fetch has got `failure`.
    is_reported: bool,
}

/// The search for the script of an `EVALSHA`.
#[derive(Default)]
pub(super) enum ScriptLookup {
    #[default]
    Idle,
    Fetching(Box<(ScriptDigest, BoxFuture<'static, FetchResult>)>),
    Fetched(Box<(ScriptDigest, StoredScript)>),
    /// The store failed at this time. That answers every call that had arrived by then.
    Failed(Box<FailedLookup>),
}

/// Returns the index of the name of the script command that `request` is or wraps.
#[inline]
pub(super) fn find_script_command(request: &Request<'_>) -> Option<usize> {
    if request.command.id != CommandId::Once {
        return request.command.is_script().then_some(0);
    }
    let name = request.arguments.skip(ONCE_COMMAND_INDEX).iter().next()?;
    find_command(name)?.is_script().then_some(ONCE_COMMAND_INDEX)
}

async fn run_store_operation<T, E: Into<LoadError>>(
    timeout: Duration,
    operation: impl Future<Output = Result<T, E>>,
) -> Result<T, Failure> {
    let result = tokio::time::timeout(timeout, operation).await;
    let result = result.map_err(|_| Failure::unavailable("the store of scripts timed out"))?;
    result.map_err(|error| match error.into() {
        LoadError::Store(error) => Failure::unavailable(&error.to_string()),
        error => Failure::Invalid(error.to_string()),
    })
}

fn fetch_script(server: &Server, digest: Option<ScriptDigest>) -> BoxFuture<'static, FetchResult> {
    let Some(digest) = digest else { return Box::pin(async { Ok(StoredScript::Absent) }) };
    let fetch = server.scripts.clone().fetch_script(digest);
    Box::pin(run_store_operation(server.config.read_timeout.get(), fetch))
}

/// An error is the reply.
fn require_text(script: StoredScript) -> Result<Bytes, &'static str> {
    match script {
        StoredScript::Intact(text) => Ok(text),
        StoredScript::Damaged(_) => Err(DAMAGED_SCRIPT_ERROR),
        StoredScript::Absent => Err(NO_SCRIPT_ERROR),
    }
}

fn render_reply(protocol: Protocol, write: impl FnOnce(&mut ReplyWriter<'_>)) -> Vec<u8> {
    let mut reply = Vec::new();
    write(&mut ReplyWriter::new(&mut reply, protocol));
    reply
}

impl Session {
    /// Returns whether the fetch that blocks an `EVALSHA` has just ended.
    #[inline]
    pub fn poll_script_fetch(&mut self, context: &mut Context<'_>) -> bool {
        let ScriptLookup::Fetching(fetch) = &mut self.script_lookup else { return false };
        let Poll::Ready(result) = fetch.1.as_mut().poll(context) else { return false };
        self.script_lookup = match result {
            Ok(script) => ScriptLookup::Fetched(Box::new((fetch.0, script))),
            Err(failure) => {
                // The reads behind the call have waited too.
                let time = *self.replies.last_load_failure.insert(Instant::now());
                ScriptLookup::Failed(Box::new(FailedLookup { time, failure, is_reported: false }))
            }
        };
        true
    }

    fn require_scripts(&self) -> HandlerResult<()> {
        let is_enabled = self.worker.server.engine.get_features().contains(Feature::Scripts);
        is_enabled.then_some(()).ok_or(Refusal::Fixed(
            "ERR scripts are not enabled in this cluster's stored format; run tierkv upgrade",
        ))
    }

    /// Starts a client's `request`, whose permission is checked, with the script command at argument `index`.
    #[inline(never)]
    pub(super) fn start_script_call(
        &mut self,
        request: &Request<'_>,
        index: usize,
        cache_guard: &Guard,
    ) -> HandlerResult {
        self.require_scripts()?;
        let call = if index == 0 { *request } else { self.resolve_once_command(request)? };
        let stored_text;
        let text = if matches!(call.command.id, CommandId::EvalSha | CommandId::EvalShaRo) {
            stored_text = match self.find_script_text(&call) {
                Ok(Some(text)) => text,
                Ok(None) => return Ok(Flow::Blocked(Wait::Session)),
                // ioredis answers a command's `NOSCRIPT` with an `EVAL` outside the transaction.
                Err(refusal) if self.is_in_transaction() => {
                    return Ok(self.defer_refusal(request, &refusal));
                }
                Err(refusal) => return Err(refusal),
            };
            &stored_text[..]
        } else {
            self.worker.server.scripts.add_evaluated_text(call.arguments.get(1));
            call.arguments.get(1)
        };
        let buffer = self.expand_call(request.arguments, index, call.command.is_write(), text)?;
        let expanded = &Request::resolve(buffer.view(), self.worker.server.key_hasher, call.batch)?;
        if call.key_count > 0 || self.is_in_transaction() {
            return self.dispatch_command(expanded, cache_guard);
        } else if index > 0 {
            return Err(Refusal::Fixed("ERR ONCE needs a script that declares a key"));
        }
        let mut script = Script::default();
        script.add_command(expanded, &self.worker.server)?;
        Ok(self.start_keyless_script(request, script))
    }

    /// Returns `arguments` with an `EVAL` or `EVAL_RO` of `text` at `index`, and with the caller.
    fn expand_call(
        &self,
        arguments: Arguments<'_>,
        index: usize,
        is_write: bool,
        text: &[u8],
    ) -> HandlerResult<ArgumentBuffer> {
        const MAX_FRAMING_BYTES: usize = "$12345678\r\n\r\n".len();
        let user = self.user.as_ref().expect("the permission is checked");
        let caller = ScriptCaller::new(user, &self.peer_address);
        let count = arguments.len() + ScriptCaller::ARGUMENT_COUNT;
        let size_bytes = arguments.get_size_bytes() + text.len() + caller.get_size_bytes();
        let limits = RequestLimits::DEFAULT;
        if count > limits.max_argument_count as usize
            || size_bytes + (count + 1) * MAX_FRAMING_BYTES > limits.max_request_bytes as usize
        {
            return Err(Refusal::Fixed(
                "ERR the script and its arguments exceed the request limit",
            ));
        }
        let name: &[u8] = if is_write { b"EVAL" } else { b"EVAL_RO" };
        let mut buffer = ArgumentBuffer::with_capacity(count, size_bytes);
        let prefix = arguments.take(index).iter().chain([name, text]);
        prefix.chain(arguments.skip(index + 2).iter()).for_each(|argument| buffer.push(argument));
        caller.append_to(&mut buffer);
        Ok(buffer)
    }

    /// Returns `None` while the script is being fetched.
    fn find_script_text(&mut self, call: &Request<'_>) -> HandlerResult<Option<Bytes>> {
        let digest = parse_digest(call.arguments.get(1)).ok_or(Refusal::Fixed(NO_SCRIPT_ERROR))?;
        let server = &self.worker.server;
        if let Some(text) = server.scripts.get_cached_text(&digest) {
            match &mut self.script_lookup {
                ScriptLookup::Failed(lookup) => lookup.is_reported = true,
                lookup => *lookup = ScriptLookup::Idle,
            }
            return Ok(Some(text));
        } else if let ScriptLookup::Failed(lookup) = &mut self.script_lookup
            && (!std::mem::replace(&mut lookup.is_reported, true)
                // The input time of a continuous stream is only a lower bound.
                || (call.batch.get_input_time() < lookup.time
                    && lookup.time.elapsed() < server.config.read_timeout.get()))
        {
            return Err(Refusal::Formatted(lookup.failure.describe(0).to_string()));
        }
        self.script_lookup = match std::mem::take(&mut self.script_lookup) {
            ScriptLookup::Fetched(fetch) if fetch.0 == digest => {
                return require_text(fetch.1).map(Some).map_err(Refusal::Fixed);
            }
            ScriptLookup::Fetching(fetch) if fetch.0 == digest => ScriptLookup::Fetching(fetch),
            _ => {
                record_probe("server.script_fetched");
                ScriptLookup::Fetching(Box::new((digest, fetch_script(server, Some(digest)))))
            }
        };
        Ok(None)
    }

    pub(super) fn start_script_command(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_scripts()?;
        match (&*get_keyword(request.arguments, 1), request.arguments.len()) {
            ("load", 3) => self.start_script_load(request),
            ("exists", 3..) => self.start_script_search(request),
            ("show", 3) => self.start_script_display(request),
            ("flush", 2..) => self.start_script_flush(request),
            // A script ends by itself within its limit on steps.
            ("kill", 2) => Err(Refusal::Fixed("NOTBUSY No scripts in execution right now.")),
            (subcommand, _) => {
                let supported = ["load", "exists", "show", "flush", "kill"];
                Err(refuse_subcommand("script", subcommand, &supported))
            }
        }
    }

    fn start_script_load(&mut self, request: &Request<'_>) -> HandlerResult {
        self.require_role(UserRole::Write, "script|load")?;
        let text = request.arguments.get(2);
        if text.len() > MAX_SCRIPT_BYTES {
            return Err(CommandError::ScriptTooLarge.into());
        }
        Ok(self.start_behind_barrier(request, |worker, protocol| {
            let text = Bytes::copy_from_slice(text);
            async move {
                if let Err(error) = check_script(&text) {
                    return Ok(render_reply(protocol, |writer| writer.write_error(error)));
                }
                let Server { scripts, config, .. } = &*worker.server;
                let load = scripts.load_script(text);
                let digest = run_store_operation(config.write_timeout.get(), load).await?;
                Ok(render_reply(protocol, |writer| writer.write_bulk(&digest)))
            }
        }))
    }

    /// It ignores the scripts of `EVAL`, which the client's other connections may not find.
    fn start_script_search(&mut self, request: &Request<'_>) -> HandlerResult {
        let digests = request.arguments.skip(2);
        if digests.len() > MAX_DIGEST_COUNT {
            let message = format!("ERR SCRIPT EXISTS takes up to {MAX_DIGEST_COUNT} digests");
            return Err(Refusal::Formatted(message));
        }
        Ok(self.start_behind_barrier(request, |worker, protocol| {
            let fetch = |digest| fetch_script(&worker.server, parse_digest(digest));
            let fetches = try_join_all(digests.iter().map(fetch));
            async move {
                let scripts = fetches.await?;
                Ok(render_reply(protocol, |writer| {
                    writer.write_array_header(scripts.len());
                    for script in scripts {
                        writer.write_integer(require_text(script).is_ok().into());
                    }
                }))
            }
        }))
    }

    fn start_script_display(&mut self, request: &Request<'_>) -> HandlerResult {
        let digest = parse_digest(request.arguments.get(2));
        Ok(self.start_behind_barrier(request, |worker, protocol| async move {
            let script = fetch_script(&worker.server, digest).await?;
            Ok(render_reply(protocol, |writer| match require_text(script) {
                Ok(text) => writer.write_bulk(&text),
                Err(error) => writer.write_error(error),
            }))
        }))
    }

    fn start_script_flush(&mut self, request: &Request<'_>) -> HandlerResult {
        const FLUSH_TIMEOUT: Duration = Duration::from_secs(30);
        self.require_role(UserRole::Admin, "script|flush")?;
        let mode = (request.arguments.len(), &*get_keyword(request.arguments, 2));
        if !matches!(mode, (2, _) | (3, "sync" | "async")) {
            return Err(Refusal::Fixed("ERR SCRIPT FLUSH only support SYNC|ASYNC option"));
        }
        Ok(self.start_behind_barrier(request, |worker, protocol| async move {
            let flush = run_store_operation(FLUSH_TIMEOUT, worker.server.scripts.flush_scripts());
            flush.await.map_err(|failure| {
                let cause = failure.describe(0);
                Failure::Invalid(format!("SCRIPT FLUSH may be incomplete, so repeat it: {cause}"))
            })?;
            Ok(render_reply(protocol, |writer| writer.write_ok()))
        }))
    }
}
