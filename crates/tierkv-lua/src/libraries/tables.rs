//! `table`, whose loops count against the budget.

use std::ffi::c_int;

use mlua_sys::lua_upvalueindex;

use super::{push_standard_library, set_functions};
use crate::state::{Lua, Value, export_function};

const CALLBACK_STEP_COUNT: usize = 4;

pub(super) fn push_library(lua: Lua<'_>) {
    push_standard_library(lua, mlua_sys::luaopen_table);
    let functions = [
        ("concat", export_function!(visit_elements)),
        ("maxn", export_function!(visit_elements)),
        ("foreach", export_function!(run_with_callback)),
        ("foreachi", export_function!(run_with_callback)),
        ("insert", export_function!(|lua| shift_elements(lua, 3))),
        ("remove", export_function!(|lua| shift_elements(lua, 2))),
        ("sort", export_function!(sort_elements)),
    ];
    set_functions(lua, &functions);
}

fn visit_elements(lua: Lua<'_>) -> c_int {
    lua.check_table(1);
    let last = lua.check_optional_integer(4, i64::MAX).clamp(0, lua.get_length(1) as i64);
    lua.charge_steps((last - lua.check_optional_integer(3, 0).clamp(0, last)) as usize);
    lua.call_original()
}

/// With `argument_count` arguments, the second is the index from which elements move.
fn shift_elements(lua: Lua<'_>, argument_count: c_int) -> c_int {
    lua.check_table(1);
    if lua.get_top() >= argument_count {
        let length = lua.get_length(1) as i64;
        let index = lua.check_optional_integer(2, length) as c_int;
        lua.charge_steps((length - i64::from(index)).max(0) as usize);
    }
    lua.call_original()
}

fn sort_elements(lua: Lua<'_>) -> c_int {
    lua.check_table(1);
    if lua.get_value(2) != Value::Nil {
        return run_with_callback(lua);
    }
    let compare = export_function!(|lua| {
        charge_callback(lua);
        lua.push_boolean(lua.is_less(1, 2));
        1
    });
    lua.set_top(1);
    lua.push_function(compare, 0);
    lua.call_original()
}

/// Wraps the callback in argument 2, because a C function runs no instruction.
fn run_with_callback(lua: Lua<'_>) -> c_int {
    lua.check_table(1);
    lua.check_function(2);
    let call_back = export_function!(|lua| {
        charge_callback(lua);
        lua.push_copy(lua_upvalueindex(1));
        lua.insert_value(1);
        lua.call_function(2, 1);
        1
    });
    lua.set_top(2);
    lua.push_function(call_back, 1);
    lua.call_original()
}

fn charge_callback(lua: Lua<'_>) {
    lua.context.charge_operation(CALLBACK_STEP_COUNT);
}
