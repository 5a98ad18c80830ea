//! `cmsgpack`: MessagePack without the binary and extension types.

use std::ffi::c_int;

use super::{decode_integer, measure_array, set_functions};
use crate::replies::truncate_number;
use crate::state::{Lua, Value, export_function};

/// As in Valkey, a table at this depth is encoded as nil.
const MAX_ENCODE_DEPTH: usize = 16;
const MAX_DECODE_DEPTH: usize = 1000;

// The first marker of each type. The following markers have twice the width each.
const NIL: u8 = 0xc0;
const FALSE: u8 = 0xc2;
const FLOAT_32: u8 = 0xca;
const FLOAT_64: u8 = 0xcb;
const UNSIGNED_8: u8 = 0xcc;
const SIGNED_8: u8 = 0xd0;
const STRING_8: u8 = 0xd9;
const ARRAY_16: u8 = 0xdc;
const MAP_16: u8 = 0xde;
// These markers hold the length in their low bits.
const SHORT_MAP: u8 = 0x80;
const SHORT_ARRAY: u8 = 0x90;
const SHORT_STRING: u8 = 0xa0;

pub(super) fn push_library(lua: Lua<'_>) {
    let unpack_one =
        export_function!(|lua| unpack_values(lua, 1, lua.check_optional_integer(2, 0)));
    let unpack_limit = export_function!(|lua| {
        unpack_values(lua, lua.check_integer(2), lua.check_optional_integer(3, 0))
    });
    let functions = [
        ("pack", export_function!(pack_values)),
        ("unpack", export_function!(|lua| unpack_values(lua, 0, 0))),
        ("unpack_one", unpack_one),
        ("unpack_limit", unpack_limit),
    ];
    lua.push_table(0, functions.len());
    set_functions(lua, &functions);
}

fn pack_values(lua: Lua<'_>) -> c_int {
    if lua.get_top() == 0 {
        lua.refuse_argument(0, "MessagePack pack needs input.");
    }
    let start = lua.get_buffer_length();
    for index in 1..=lua.get_top() {
        lua.push_copy(index);
        append_value(lua, 0);
    }
    lua.push_buffer(start);
    1
}

/// Appends the low `bit_count` bits of `bits` in the narrowest form. `marker` has `min_width` bytes.
fn append_bits(lua: Lua<'_>, marker: u8, min_width: u32, bits: u64, bit_count: u32) {
    let width = bit_count.div_ceil(8).next_power_of_two().max(min_width);
    lua.append_bytes(&[marker + (width / min_width).ilog2() as u8]);
    lua.append_bytes(&bits.to_be_bytes()[8 - width as usize..]);
}

fn append_unsigned(lua: Lua<'_>, marker: u8, min_width: u32, value: u64) {
    append_bits(lua, marker, min_width, value, u64::BITS - value.leading_zeros());
}

fn append_number(lua: Lua<'_>, number: f64) {
    match truncate_number(number) {
        integer if integer as f64 != number => match f64::from(number as f32) == number {
            true => append_unsigned(lua, FLOAT_32, 4, (number as f32).to_bits().into()),
            false => append_unsigned(lua, FLOAT_64, 8, number.to_bits()),
        },
        integer @ -32..128 => lua.append_bytes(&[integer as u8]),
        integer @ 128.. => append_unsigned(lua, UNSIGNED_8, 1, integer as u64),
        integer => append_bits(lua, SIGNED_8, 1, integer as u64, 65 - integer.leading_ones()),
    }
}

/// Appends the value on the top, and pops it.
fn append_value(lua: Lua<'_>, depth: usize) {
    match lua.get_value(-1) {
        Value::Boolean(value) => lua.append_bytes(&[FALSE + u8::from(value)]),
        Value::Number(number) => append_number(lua, number),
        Value::String(text) => {
            match text.len() {
                length @ ..32 => lua.append_bytes(&[SHORT_STRING + length as u8]),
                length => append_unsigned(lua, STRING_8, 1, length as u64),
            }
            lua.append_bytes(text);
        }
        Value::Table if depth < MAX_ENCODE_DEPTH => append_table(lua, depth + 1),
        _ => lua.append_bytes(&[NIL]),
    }
    lua.pop_values(1);
}

fn append_table(lua: Lua<'_>, depth: usize) {
    let append_header = |short_marker, marker, length| match length {
        ..16 => lua.append_bytes(&[short_marker + length as u8]),
        _ => append_unsigned(lua, marker, 2, length as u64),
    };
    let table = lua.get_top();
    lua.reserve_stack(8);
    match measure_array(lua, table) {
        Some((entry_count, length)) if entry_count == length => {
            append_header(SHORT_ARRAY, ARRAY_16, length);
            for index in 1..=length {
                lua.push_element(table, index);
                append_value(lua, depth);
            }
        }
        _ => {
            let mut entry_count = 0;
            lua.visit_entries(table, || entry_count += 1);
            append_header(SHORT_MAP, MAP_16, entry_count);
            lua.visit_entries(table, || {
                lua.push_copy(-2);
                append_value(lua, depth);
                append_value(lua, depth);
            });
        }
    }
}

/// Unless `max_count` and `offset` are both 0, the first result is the next offset, or -1 at the end.
fn unpack_values(lua: Lua<'_>, max_count: i64, offset: i64) -> c_int {
    let (input, is_whole) = (lua.check_string(1), max_count == 0 && offset == 0);
    let length = input.len();
    if offset < 0 || max_count < 0 {
        lua.raise_error(format_args!(
            "Invalid request to unpack with offset of {offset} and limit of {max_count}."
        ));
    }
    let Some(mut rest) = input.get(offset as usize..) else {
        lua.raise_error(format_args!("Start offset {offset} greater than input length {length}."))
    };
    lua.set_top(2);
    let mut value_count = 0;
    while !rest.is_empty() && (is_whole || i64::from(value_count) < max_count) {
        push_value(lua, &mut rest, 0);
        value_count += 1;
    }
    lua.push_number(if rest.is_empty() { -1.0 } else { (length - rest.len()) as f64 });
    lua.replace_value(2);
    value_count + c_int::from(!is_whole)
}

fn take_bytes<'a>(lua: Lua<'_>, input: &mut &'a [u8], length: usize) -> &'a [u8] {
    input.split_off(..length).unwrap_or_else(|| lua.raise_error("Missing bytes in input."))
}

fn take_array<const N: usize>(lua: Lua<'_>, input: &mut &[u8]) -> [u8; N] {
    take_bytes(lua, input, N).try_into().expect("the length is `N`")
}

fn push_value(lua: Lua<'_>, input: &mut &[u8], depth: usize) {
    lua.charge_steps(1);
    lua.reserve_stack(8);
    if depth > MAX_DECODE_DEPTH {
        lua.raise_error("Too many nested data structures in input.");
    }
    let [marker] = take_array(lua, input);
    let mut take_integer = |first_marker: u8, min_width: usize| {
        let bytes = take_bytes(lua, input, min_width << (marker - first_marker));
        // As in Valkey, an unsigned integer from 2^63 on wraps around.
        decode_integer(bytes.iter(), first_marker == SIGNED_8 || bytes.len() == 8)
    };
    let (kind, length) = match marker {
        ..SHORT_MAP | 0xe0.. => return lua.push_number((marker as i8).into()),
        NIL => return lua.push_nil(),
        FALSE..=0xc3 => return lua.push_boolean(marker != FALSE),
        FLOAT_32 => return lua.push_number(f32::from_be_bytes(take_array(lua, input)).into()),
        FLOAT_64 => return lua.push_number(f64::from_be_bytes(take_array(lua, input))),
        UNSIGNED_8..SIGNED_8 => return lua.push_number(take_integer(UNSIGNED_8, 1)),
        SIGNED_8..=0xd3 => return lua.push_number(take_integer(SIGNED_8, 1)),
        SHORT_MAP..SHORT_STRING => (marker & 0xf0, usize::from(marker & 0x0f)),
        SHORT_STRING..NIL => (SHORT_STRING, usize::from(marker - SHORT_STRING)),
        STRING_8..ARRAY_16 => (SHORT_STRING, take_integer(STRING_8, 1) as usize),
        ARRAY_16..MAP_16 => (SHORT_ARRAY, take_integer(ARRAY_16, 2) as usize),
        MAP_16..=0xdf => (SHORT_MAP, take_integer(MAP_16, 2) as usize),
        _ => lua.raise_error("Bad data format in input."),
    };
    if kind == SHORT_STRING {
        return lua.push_string(take_bytes(lua, input, length));
    }
    lua.push_table(0, 0);
    for index in 1..=length {
        push_value(lua, input, depth + 1);
        if kind == SHORT_ARRAY {
            lua.set_element(-2, index);
        } else {
            push_value(lua, input, depth + 1);
            lua.set_entry(-3);
        }
    }
}
