//! The globals of a script. None reaches a file, the process, bytecode or the debug interface.

mod base;
mod bit;
mod json;
mod json_decoder;
mod matcher;
mod message_pack;
mod random;
mod server;
mod strings;
mod structs;
mod tables;

use std::ffi::c_int;

use mlua_sys::lua_CFunction;

pub(crate) use self::json::JsonSettings;
use crate::state::{GLOBALS_INDEX, Lua, Value};

type PushLibrary = fn(Lua<'_>);

const OPTIONAL_LIBRARIES: [(&str, PushLibrary); 6] = [
    ("table", tables::push_library),
    ("math", random::push_math_library),
    ("bit", bit::push_library),
    ("cjson", json::push_library),
    ("cmsgpack", message_pack::push_library),
    ("struct", structs::push_library),
];

/// Sets the globals. Each call copies them, so it omits the libraries that `code` cannot reach.
pub(crate) fn open_libraries(lua: Lua<'_>, code: &[u8]) {
    let is_named = |name: &str| memchr::memmem::find(code, name.as_bytes()).is_some();
    let (top, may_compute_names) = (lua.get_top(), is_named("_G") || is_named("loadstring"));
    if may_compute_names || is_named("coroutine") {
        // The interval of a running coroutine cannot shrink when it creates a large string.
        lua.context.limit_hook_interval(1);
    }
    base::open_library(lua);
    strings::open_library(lua);
    lua.push_copy(GLOBALS_INDEX);
    for (name, push_library) in OPTIONAL_LIBRARIES {
        if may_compute_names || is_named(name) {
            push_library(lua);
            lua.set_field(name);
        }
    }
    server::push_library(lua);
    lua.set_field("server");
    lua.push_field(GLOBALS_INDEX, "server");
    lua.set_field("redis");
    // Without these entries, each call could rehash the globals.
    for name in ["KEYS", "ARGV"] {
        lua.push_boolean(false);
        lua.set_field(name);
    }
    base::protect_globals(lua);
    lua.set_top(top);
}

/// Pushes a library of Lua's own.
fn push_standard_library(lua: Lua<'_>, open: lua_CFunction) {
    lua.push_function(open, 0);
    lua.call_function(0, 1);
}

/// Adds `functions` to the table on the top. Each can call the one that it replaces.
fn set_functions(lua: Lua<'_>, functions: &[(&str, lua_CFunction)]) {
    for (name, function) in functions {
        let has_original = lua.push_field(lua.get_top(), name) != Value::Nil;
        lua.pop_values((!has_original).into());
        lua.push_function(*function, has_original.into());
        lua.set_field(name);
    }
}

/// Removes fields of the table on the top.
fn remove_fields(lua: Lua<'_>, names: &[&str]) {
    for name in names {
        lua.push_nil();
        lua.set_field(name);
    }
}

/// Returns the number of entries and the largest key of `table`, if all keys are positive integers.
fn measure_array(lua: Lua<'_>, table: c_int) -> Option<(usize, usize)> {
    let mut size = Some((0, 0));
    lua.visit_entries(table, || {
        size = match (size, lua.get_value(-2)) {
            (Some((entry_count, max_key)), Value::Number(key))
                if key >= 1.0 && key.fract() == 0.0 =>
            {
                Some((entry_count + 1, (key as usize).max(max_key)))
            }
            _ => None,
        };
    });
    size
}

/// Reads an integer of up to 8 bytes, whose most significant byte comes first.
fn decode_integer<'a>(bytes: impl ExactSizeIterator<Item = &'a u8>, is_signed: bool) -> f64 {
    let unused_bit_count = 64 - 8 * bytes.len().clamp(1, 8);
    let bits = bytes.fold(0, |bits: u64, byte| bits << 8 | u64::from(*byte));
    match is_signed {
        true => ((bits << unused_bit_count) as i64 >> unused_bit_count) as f64,
        false => bits as f64,
    }
}
