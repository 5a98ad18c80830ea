//! `cjson`: its settings and its encoder.

use std::ffi::c_int;
use std::ops::RangeInclusive;

use super::json_decoder::decode_json;
use super::{measure_array, set_functions};
use crate::state::{Lua, Value, export_function};

/// Also bounds the settings, because each level is a recursive call.
const MAX_DEPTH: usize = 1000;
const MAX_PRECISION: usize = 14;

/// They last for one call.
#[derive(Clone, Copy)]
pub(crate) struct JsonSettings {
    pub(super) max_decode_depth: usize,
    max_encode_depth: usize,
    precision: usize,
    converts_sparse_arrays: bool,
    sparse_ratio: usize,
    max_safe_length: usize,
}

impl Default for JsonSettings {
    fn default() -> Self {
        Self {
            max_decode_depth: MAX_DEPTH,
            max_encode_depth: MAX_DEPTH,
            precision: MAX_PRECISION,
            converts_sparse_arrays: false,
            sparse_ratio: 2,
            max_safe_length: 10,
        }
    }
}

pub(super) fn push_library(lua: Lua<'_>) {
    macro_rules! export_setting {
        ($field:ident, $range:expr) => {
            export_function!(|lua| {
                update_setting(lua, 1, &mut lua.get_call().json_settings.$field, $range)
            })
        };
    }
    let functions = [
        ("encode", export_function!(encode_json)),
        ("decode", export_function!(decode_json)),
        ("decode_max_depth", export_setting!(max_decode_depth, 1..=MAX_DEPTH)),
        ("encode_max_depth", export_setting!(max_encode_depth, 1..=MAX_DEPTH)),
        ("encode_number_precision", export_setting!(precision, 1..=MAX_PRECISION)),
        ("encode_sparse_array", export_function!(configure_sparse_arrays)),
    ];
    lua.push_table(0, functions.len() + 1);
    set_functions(lua, &functions);
    lua.push_null();
    lua.set_field("null");
}

/// Sets `setting` to argument `index` if that is present, and pushes it.
fn update_setting(
    lua: Lua<'_>,
    index: c_int,
    setting: &mut usize,
    range: RangeInclusive<usize>,
) -> c_int {
    let value = lua.check_optional_integer(index, *setting as i64) as usize;
    if !range.contains(&value) {
        let (minimum, maximum) = range.into_inner();
        lua.refuse_argument(
            index,
            format_args!("expected integer between {minimum} and {maximum}"),
        );
    }
    *setting = value;
    lua.push_number(value as f64);
    1
}

fn configure_sparse_arrays(lua: Lua<'_>) -> c_int {
    let settings = &mut lua.get_call().json_settings;
    lua.set_top(3);
    match lua.get_value(1) {
        Value::Nil => {}
        Value::Boolean(true) | Value::String(b"on") => settings.converts_sparse_arrays = true,
        Value::Boolean(false) | Value::String(b"off") => settings.converts_sparse_arrays = false,
        _ => lua.refuse_argument(1, "invalid option"),
    }
    lua.push_boolean(settings.converts_sparse_arrays);
    update_setting(lua, 2, &mut settings.sparse_ratio, 0..=i32::MAX as usize);
    update_setting(lua, 3, &mut settings.max_safe_length, 0..=i32::MAX as usize);
    3
}

fn encode_json(lua: Lua<'_>) -> c_int {
    if lua.get_top() != 1 {
        lua.refuse_argument(1, "expected 1 argument");
    }
    let start = lua.get_buffer_length();
    append_value(lua, 0);
    lua.push_buffer(start);
    1
}

fn refuse_value(lua: Lua<'_>, index: c_int, reason: &str) -> ! {
    lua.raise_error(format_args!("Cannot serialise {}: {reason}", lua.get_type_name(index)))
}

/// Appends the value on the top.
fn append_value(lua: Lua<'_>, depth: usize) {
    match lua.get_value(-1) {
        Value::Nil | Value::Null => lua.append_bytes(b"null"),
        Value::Boolean(value) => lua.append_bytes(if value { b"true" } else { b"false" }),
        Value::Number(number) => append_number(lua, number),
        Value::String(text) => append_string(lua, text),
        Value::Table => append_table(lua, depth + 1),
        Value::Function | Value::Thread => refuse_value(lua, -1, "type not supported"),
    }
}

#[inline(never)]
fn append_number(lua: Lua<'_>, number: f64) {
    if !number.is_finite() {
        lua.raise_error("Cannot serialise number: must not be NaN or Inf");
    }
    let (precision, mut text) = (lua.get_call().json_settings.precision as c_int, [0_u8; 32]);
    // SAFETY: the arguments fit the format, and the size is that of the buffer.
    let length = unsafe {
        libc::snprintf(text.as_mut_ptr().cast(), text.len(), c"%.*g".as_ptr(), precision, number)
    };
    lua.append_bytes(&text[..length as usize]);
}

#[inline(never)]
fn append_string(lua: Lua<'_>, mut text: &[u8]) {
    let needs_escape = |byte: &u8| byte.is_ascii_control() || matches!(byte, b'"' | b'/' | b'\\');
    lua.append_bytes(b"\"");
    while let Some(index) = text.iter().position(needs_escape) {
        lua.append_bytes(&text[..index]);
        let mut escape = *b"\\u0000";
        hex::encode_to_slice([text[index]], &mut escape[4..]).expect("a byte has 2 digits");
        match SHORT_ESCAPES.iter().find(|(byte, _)| *byte == text[index]) {
            Some((_, name)) => lua.append_bytes(&[b'\\', *name]),
            None => lua.append_bytes(&escape),
        }
        text = &text[index + 1..];
    }
    lua.append_bytes(text);
    lua.append_bytes(b"\"");
}

/// Each byte that has an escape of one letter, and that letter.
pub(super) const SHORT_ESCAPES: [(u8, u8); 8] = [
    (b'"', b'"'),
    (b'\\', b'\\'),
    (b'/', b'/'),
    (0x08, b'b'),
    (b'\t', b't'),
    (b'\n', b'n'),
    (0x0c, b'f'),
    (b'\r', b'r'),
];

fn append_table(lua: Lua<'_>, depth: usize) {
    let (settings, table) = (lua.get_call().json_settings, lua.get_top());
    lua.reserve_stack(8);
    if depth > settings.max_encode_depth {
        lua.raise_error(format_args!("Cannot serialise, excessive nesting ({depth})"));
    }
    if let Some((entry_count, length @ 1..)) = measure_array(lua, table) {
        let max_length = (entry_count * settings.sparse_ratio).max(settings.max_safe_length);
        if settings.sparse_ratio == 0 || length <= max_length {
            for index in 1..=length {
                lua.append_bytes(if index == 1 { b"[" } else { b"," });
                lua.push_element(table, index);
                append_value(lua, depth);
                lua.pop_values(1);
            }
            return lua.append_bytes(b"]");
        } else if !settings.converts_sparse_arrays {
            refuse_value(lua, table, "excessively sparse array");
        }
    }
    let mut separator: &[u8] = b"";
    lua.append_bytes(b"{");
    lua.visit_entries(table, || {
        lua.append_bytes(std::mem::replace(&mut separator, b","));
        match lua.get_value(-2) {
            Value::String(text) => append_string(lua, text),
            Value::Number(number) => {
                lua.append_bytes(b"\"");
                append_number(lua, number);
                lua.append_bytes(b"\"");
            }
            _ => refuse_value(lua, -2, "table key must be a number or string"),
        }
        lua.append_bytes(b":");
        append_value(lua, depth);
    });
    lua.append_bytes(b"}");
}
