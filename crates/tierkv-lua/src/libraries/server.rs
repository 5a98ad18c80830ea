//! `server`, which is also named `redis`.

use std::ffi::c_int;
use std::fmt::Display;

use tierkv_commands::{
    ArgumentBuffer, CommandError, CommandKind, Protocol, ReplyWriter, format_score, resolve_command,
};

use super::set_functions;
use crate::budget::BYTES_PER_STEP;
use crate::compute_digest;
use crate::context::{Abort, BufferKind};
use crate::replies::push_reply;
use crate::state::{Lua, MAX_BUFFER_BYTES, Value, export_function};

const COMMAND_STEP_COUNT: usize = 100;
const ARGUMENT_STEP_COUNT: usize = 10;
const MIN_REPLY_LIMIT_BYTES: usize = 1 << 20;
/// The start of [`CommandError::ReplyTooLarge`].
const LARGE_REPLY_ERROR: &[u8] = b"-ERR reply exceeds maximum allowed size";
const NUMBERS: [(&str, u32); 10] = [
    ("LOG_DEBUG", 0),
    ("LOG_VERBOSE", 1),
    ("LOG_NOTICE", 2),
    ("LOG_WARNING", 3),
    ("REPL_NONE", 0),
    ("REPL_AOF", 1),
    ("REPL_SLAVE", 2),
    ("REPL_REPLICA", 2),
    ("REPL_ALL", REPLICATE_ALL),
    ("REDIS_VERSION_NUM", 0x07_02_04),
];
const REDIS_VERSION: &[u8] = b"7.2.4";
const REPLICATE_ALL: u32 = 3;

pub(super) fn push_library(lua: Lua<'_>) {
    let functions = [
        ("call", export_function!(|lua| if run_command(lua) { 1 } else { lua.raise_value() })),
        ("pcall", export_function!(run_protected_command)),
        ("acl_check_cmd", export_function!(check_command)),
        ("error_reply", export_function!(|lua| create_reply(lua, true))),
        ("status_reply", export_function!(|lua| create_reply(lua, false))),
        ("sha1hex", export_function!(hash_string)),
        ("setresp", export_function!(set_protocol)),
        ("log", export_function!(discard_log_message)),
        ("set_repl", export_function!(check_replication)),
        ("replicate_commands", export_function!(|lua| return_boolean(lua, true))),
        // These have an effect only in Valkey's debugger.
        ("breakpoint", export_function!(|lua| return_boolean(lua, false))),
        ("debug", export_function!(|_| 0)),
    ];
    lua.push_table(0, functions.len() + NUMBERS.len() + 1);
    set_functions(lua, &functions);
    for (name, number) in NUMBERS {
        lua.push_number(number.into());
        lua.set_field(name);
    }
    lua.push_string(REDIS_VERSION);
    lua.set_field("REDIS_VERSION");
}

fn return_boolean(lua: Lua<'_>, value: bool) -> c_int {
    lua.push_boolean(value);
    1
}

/// Returns false.
#[cold]
fn push_error(lua: Lua<'_>, error: impl Display) -> bool {
    lua.push_message(error);
    lua.wrap_in_table("err");
    false
}

fn raise_reply(lua: Lua<'_>, error: &str) -> ! {
    push_error(lua, error);
    lua.raise_value()
}

/// Copies the arguments of the running function.
fn collect_arguments(lua: Lua<'_>, buffer: &mut ArgumentBuffer) -> Result<(), &'static str> {
    let argument_count = lua.get_top();
    if argument_count == 0 {
        return Err("ERR Please specify at least one argument for this call");
    }
    buffer.clear();
    let mut byte_count = 0;
    for index in 1..=argument_count {
        match lua.get_value(index) {
            Value::String(text) => {
                byte_count += text.len();
                if byte_count > MAX_BUFFER_BYTES {
                    lua.context.abort_script(Abort::Memory);
                }
                buffer.push(text);
            }
            Value::Number(number) => buffer.push(&format_score(number)),
            _ => return Err("ERR Command arguments must be strings or integers"),
        }
    }
    lua.context.record_buffer_length(BufferKind::Arguments, byte_count);
    lua.charge_steps(argument_count as usize * ARGUMENT_STEP_COUNT + byte_count / BYTES_PER_STEP);
    Ok(())
}

/// Pushes the reply of the command in the arguments. Returns false if that is an error.
fn run_command(lua: Lua<'_>) -> bool {
    let call = lua.get_call();
    if let Err(error) = collect_arguments(lua, &mut call.buffers.arguments) {
        return push_error(lua, error);
    }
    let arguments = call.buffers.arguments.view();
    let command = match resolve_command(arguments).map_err(describe_invalid_command) {
        Ok(command) => command,
        Err(error) => return push_error(lua, error),
    };
    if let Err(error) = call.host.check_access(command, arguments) {
        call.host.report_refusal(command, arguments);
        return push_error(lua, error);
    } else if command.is_write() && !call.allows_writes {
        return push_error(lua, "ERR Write commands are not allowed from read-only scripts.");
    }
    let reply = &mut call.buffers.reply;
    // A read starts again with more room, so that a script without memory ends before a large reply exists.
    let mut max_bytes = match command.kind {
        CommandKind::Read => lua
            .context
            .get_buffer_length(BufferKind::Reply)
            .clamp(MIN_REPLY_LIMIT_BYTES, MAX_BUFFER_BYTES),
        _ => MAX_BUFFER_BYTES,
    };
    loop {
        reply.clear();
        let mut writer = ReplyWriter::new(reply, call.protocol).with_max_reply_bytes(max_bytes);
        let Some(work_bytes) = call.host.run_command(command, arguments, &mut writer) else {
            lua.context.abort_script(Abort::Host)
        };
        if max_bytes >= MAX_BUFFER_BYTES || !reply.starts_with(LARGE_REPLY_ERROR) {
            lua.context.record_buffer_length(BufferKind::Reply, reply.len());
            lua.charge_steps(
                COMMAND_STEP_COUNT + (work_bytes as usize + reply.len()) / BYTES_PER_STEP,
            );
            break;
        }
        let discarded_bytes = max_bytes;
        max_bytes = MAX_BUFFER_BYTES.min(4 * max_bytes);
        lua.context.record_buffer_length(BufferKind::Reply, max_bytes);
        lua.charge_steps(discarded_bytes / BYTES_PER_STEP);
    }
    push_reply(lua, &mut &reply[..]);
    reply[0] != b'-'
}

/// The result owns no memory.
fn describe_invalid_command(error: CommandError) -> CommandError {
    CommandError::Other(match error {
        CommandError::UnknownCommand(_) => "Unknown command called from script",
        CommandError::WrongArity(_) => "Wrong number of args calling command from script",
        error => return error,
    })
}

fn run_protected_command(lua: Lua<'_>) -> c_int {
    run_command(lua);
    1
}

fn check_command(lua: Lua<'_>) -> c_int {
    let call = lua.get_call();
    if let Err(error) = collect_arguments(lua, &mut call.buffers.arguments) {
        raise_reply(lua, error);
    }
    let arguments = call.buffers.arguments.view();
    let command = resolve_command(arguments).ok();
    let Some(command) = command else {
        raise_reply(lua, "ERR Invalid command passed to server.acl_check_cmd()")
    };
    let has_role = call.allows_writes || !command.is_write();
    return_boolean(lua, has_role && call.host.check_access(command, arguments).is_ok())
}

fn create_reply(lua: Lua<'_>, is_error: bool) -> c_int {
    match (lua.get_top(), lua.get_value(1)) {
        (1, Value::String(text)) if is_error => {
            let mut text = text.strip_prefix(b"-").unwrap_or(text);
            while let [rest @ .., b'\r' | b'\n'] = text {
                text = rest;
            }
            // The first of several words is the error code.
            lua.push_string(if text.contains(&b' ') { b"" } else { b"ERR " });
            lua.push_string(text);
            lua.concatenate_values(2);
            lua.wrap_in_table("err");
        }
        (1, Value::String(_)) => lua.wrap_in_table("ok"),
        _ => _ = push_error(lua, "ERR wrong number or type of arguments"),
    }
    1
}

fn hash_string(lua: Lua<'_>) -> c_int {
    let text = match lua.get_value(1) {
        _ if lua.get_top() != 1 => raise_reply(lua, "ERR wrong number of arguments"),
        Value::String(_) | Value::Number(_) => lua.check_string(1),
        _ => b"",
    };
    lua.charge_steps(ARGUMENT_STEP_COUNT + text.len() / 8);
    lua.push_string(&compute_digest(text));
    1
}

fn set_protocol(lua: Lua<'_>) -> c_int {
    if lua.get_top() != 1 {
        raise_reply(lua, "ERR server.setresp() requires one argument.");
    }
    lua.get_call().protocol = match lua.check_integer(1) {
        2 => Protocol::Resp2,
        3 => Protocol::Resp3,
        _ => raise_reply(lua, "ERR RESP version must be 2 or 3."),
    };
    0
}

/// A message may hold keys and values, which must not reach the log.
fn discard_log_message(lua: Lua<'_>) -> c_int {
    if lua.get_top() < 2 {
        raise_reply(lua, "ERR server.log() requires two arguments or more.");
    } else if !(0..=3).contains(&lua.check_integer(1)) {
        raise_reply(lua, "ERR Invalid log level.");
    }
    0
}

fn check_replication(lua: Lua<'_>) -> c_int {
    if lua.check_integer(1) != i64::from(REPLICATE_ALL) {
        raise_reply(lua, "ERR every write is durable, so set_repl accepts only REPL_ALL");
    }
    0
}
