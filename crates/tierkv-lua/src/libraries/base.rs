//! The basic functions and `coroutine`.

use std::ffi::c_int;

use super::{push_standard_library, remove_fields, set_functions};
use crate::budget::BYTES_PER_STEP;
use crate::state::{GLOBALS_INDEX, Lua, Value, export_function};

/// `newproxy` would allow finalizers, which run without the instruction hook.
const REMOVED_FUNCTIONS: [&str; 7] =
    ["dofile", "loadfile", "load", "print", "getfenv", "setfenv", "newproxy"];
/// Lua's own limit on the values of a C function.
const MAX_RESULT_COUNT: i64 = 8000;

pub(super) fn open_library(lua: Lua<'_>) {
    push_standard_library(lua, mlua_sys::luaopen_base);
    remove_fields(lua, &REMOVED_FUNCTIONS);
    let functions = [
        ("collectgarbage", export_function!(collect_garbage)),
        ("loadstring", export_function!(load_string)),
        ("pcall", export_function!(call_protected)),
        ("unpack", export_function!(unpack_table)),
    ];
    set_functions(lua, &functions);
}

/// Makes the use of an undefined global an error, as in Valkey. Isolation does not depend on it.
pub(super) fn protect_globals(lua: Lua<'_>) {
    let refuse_read = export_function!(|lua| {
        let name = lua.check_string(2).escape_ascii();
        lua.raise_error(format_args!(
            "Script attempted to access nonexistent global variable '{name}'"
        ))
    });
    let refuse_write =
        export_function!(|lua| lua.raise_error("Attempt to modify a readonly table"));
    lua.push_table(0, 2);
    set_functions(lua, &[("__index", refuse_read), ("__newindex", refuse_write)]);
    lua.set_metatable(GLOBALS_INDEX);
}

fn collect_garbage(lua: Lua<'_>) -> c_int {
    lua.charge_steps(lua.context.heap.get_used_bytes() / BYTES_PER_STEP);
    // Tuning could make each allocation run a whole collection.
    if matches!(lua.get_value(1), Value::String(option) if option.starts_with(b"set")) {
        lua.refuse_argument(1, "the collector cannot be tuned");
    }
    lua.call_original()
}

fn load_string(lua: Lua<'_>) -> c_int {
    let code = lua.check_string(1);
    let chunk_name = if lua.get_value(2) == Value::Nil { code } else { lua.check_string(2) };
    if lua.compile_code(code, chunk_name) {
        return 1;
    }
    lua.push_nil();
    lua.insert_value(-2);
    2
}

/// As in Valkey, it returns the text of an error reply instead of its table.
fn call_protected(lua: Lua<'_>) -> c_int {
    let buffer_length = lua.get_buffer_length();
    let result_count = lua.call_original();
    lua.truncate_buffer(buffer_length);
    if !lua.is_true(1) && lua.get_value(2) == Value::Table {
        match lua.push_field(2, "err") {
            Value::String(_) | Value::Number(_) => lua.replace_value(2),
            _ => lua.pop_values(1),
        }
    }
    result_count
}

/// Lua 5.1.5 computes the number of results with a signed overflow (CVE-2025-46817).
fn unpack_table(lua: Lua<'_>) -> c_int {
    lua.check_table(1);
    let first = lua.check_optional_integer(2, 1) as c_int;
    let last = lua.check_optional_integer(3, lua.get_length(1) as i64) as c_int;
    let result_count = (i64::from(last) - i64::from(first) + 1).max(0);
    if result_count > MAX_RESULT_COUNT {
        lua.raise_error("too many results to unpack");
    }
    lua.charge_steps(result_count as usize);
    lua.call_original()
}
