//! `bit`: the operations of LuaBitOp on signed 32-bit integers.

use std::ffi::c_int;

use super::set_functions;
use crate::state::{Lua, export_function};

pub(super) fn push_library(lua: Lua<'_>) {
    let functions = [
        ("tobit", export_function!(|lua| return_bits(lua, check_bits(lua, 1)))),
        ("bnot", export_function!(|lua| return_bits(lua, !check_bits(lua, 1)))),
        ("bswap", export_function!(|lua| return_bits(lua, check_bits(lua, 1).swap_bytes()))),
        ("band", export_function!(|lua| combine_arguments(lua, |left, right| left & right))),
        ("bor", export_function!(|lua| combine_arguments(lua, |left, right| left | right))),
        ("bxor", export_function!(|lua| combine_arguments(lua, |left, right| left ^ right))),
        ("lshift", export_function!(|lua| shift_bits(lua, u32::wrapping_shl))),
        ("rshift", export_function!(|lua| shift_bits(lua, u32::wrapping_shr))),
        ("arshift", export_function!(|lua| shift_bits(lua, shift_with_sign))),
        ("rol", export_function!(|lua| shift_bits(lua, u32::rotate_left))),
        ("ror", export_function!(|lua| shift_bits(lua, u32::rotate_right))),
        ("tohex", export_function!(format_hexadecimal)),
    ];
    lua.push_table(0, functions.len());
    set_functions(lua, &functions);
}

/// Returns the low bits of the nearest integer.
fn check_bits(lua: Lua<'_>, index: c_int) -> u32 {
    // The sum has a unit in the last place of 1.
    (lua.check_number(index) + (3_u64 << 51) as f64).to_bits() as u32
}

fn return_bits(lua: Lua<'_>, bits: u32) -> c_int {
    lua.push_number(f64::from(bits as i32));
    1
}

fn combine_arguments(lua: Lua<'_>, combine: fn(u32, u32) -> u32) -> c_int {
    let operands = (2..=lua.get_top()).rev().map(|index| check_bits(lua, index));
    return_bits(lua, operands.fold(check_bits(lua, 1), combine))
}

fn shift_bits(lua: Lua<'_>, shift: fn(u32, u32) -> u32) -> c_int {
    return_bits(lua, shift(check_bits(lua, 1), check_bits(lua, 2)))
}

fn shift_with_sign(bits: u32, bit_count: u32) -> u32 {
    (bits as i32).wrapping_shr(bit_count) as u32
}

fn format_hexadecimal(lua: Lua<'_>) -> c_int {
    let bits = check_bits(lua, 1);
    let signed_count = if lua.get_top() < 2 { 8 } else { check_bits(lua, 2) as i32 };
    let mut digits = [0; 8];
    hex::encode_to_slice(bits.to_be_bytes(), &mut digits).expect("4 bytes have 8 digits");
    if signed_count < 0 {
        digits.make_ascii_uppercase();
    }
    lua.push_string(&digits[8 - signed_count.unsigned_abs().min(8) as usize..]);
    1
}
