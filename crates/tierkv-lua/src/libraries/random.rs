//! `math`, with a generator for each call. After `math.randomseed` it returns Valkey's sequence.

use std::ffi::c_int;

use super::{push_standard_library, set_functions};
use crate::state::{Lua, export_function};

// The parameters of POSIX `lrand48`.
const MULTIPLIER: u64 = 0x5_deec_e66d;
const INCREMENT: u64 = 0xb;
const SEED_LOW_BITS: u64 = 0x330e;
const STATE_MASK: u64 = (1 << 48) - 1;

pub(super) fn push_math_library(lua: Lua<'_>) {
    push_standard_library(lua, mlua_sys::luaopen_math);
    let functions =
        [("random", export_function!(generate_number)), ("randomseed", export_function!(set_seed))];
    set_functions(lua, &functions);
}

fn set_seed(lua: Lua<'_>) -> c_int {
    lua.get_call().random_state =
        Some(u64::from(lua.check_integer(1) as u32) << 16 | SEED_LOW_BITS);
    0
}

fn generate_number(lua: Lua<'_>) -> c_int {
    let call = lua.get_call();
    let state = call.random_state.get_or_insert_with(|| call.host.create_seed());
    *state = state.wrapping_mul(MULTIPLIER).wrapping_add(INCREMENT) & STATE_MASK;
    let fraction = f64::from((*state >> 17) as i32 % i32::MAX) / f64::from(i32::MAX);
    let get_bound = |index| f64::from(lua.check_integer(index) as i32);
    let (minimum, maximum) = match lua.get_top() {
        0 => {
            lua.push_number(fraction);
            return 1;
        }
        1 => (1.0, get_bound(1)),
        2 => (get_bound(1), get_bound(2)),
        _ => lua.raise_error("wrong number of arguments"),
    };
    if minimum > maximum {
        lua.refuse_argument(lua.get_top(), "interval is empty");
    }
    lua.push_number((fraction * (maximum - minimum + 1.0)).floor() + minimum);
    1
}
