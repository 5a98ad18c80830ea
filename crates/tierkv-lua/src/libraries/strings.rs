//! `string`, whose searches and repetitions count against the budget.

use std::ffi::c_int;

use mlua_sys::lua_upvalueindex;

use super::matcher::Matcher;
use super::{push_standard_library, remove_fields, set_functions};
use crate::budget::BYTES_PER_STEP;
use crate::state::{Lua, Value, export_function};

const SPECIAL_BYTES: &[u8] = b"^$*+?.([%-";

pub(super) fn open_library(lua: Lua<'_>) {
    push_standard_library(lua, mlua_sys::luaopen_string);
    remove_fields(lua, &["dump"]);
    let functions = [
        ("find", export_function!(|lua| search_string(lua, true))),
        ("match", export_function!(|lua| search_string(lua, false))),
        ("gmatch", export_function!(create_match_iterator)),
        ("gfind", export_function!(create_match_iterator)),
        ("gsub", export_function!(replace_matches)),
        ("rep", export_function!(repeat_string)),
    ];
    set_functions(lua, &functions);
}

/// In Lua 5.1, a pattern ends at its first NUL.
fn check_pattern(lua: Lua<'_>, index: c_int) -> &[u8] {
    let pattern = lua.check_string(index);
    lua.charge_steps(pattern.len() / 8);
    &pattern[..memchr::memchr(0, pattern).unwrap_or(pattern.len())]
}

/// Returns whether `pattern` starts with `^`, and the rest of it.
fn split_anchor(pattern: &[u8]) -> (bool, &[u8]) {
    pattern.strip_prefix(b"^").map_or((false, pattern), |rest| (true, rest))
}

/// `string.find` if `returns_offsets`, else `string.match`.
fn search_string(lua: Lua<'_>, returns_offsets: bool) -> c_int {
    let (subject, pattern) = (lua.check_string(1), check_pattern(lua, 2));
    let first_offset = match lua.check_optional_integer(3, 1) {
        index @ ..0 => subject.len().saturating_sub(index.unsigned_abs() as usize),
        index => (index as usize).saturating_sub(1).min(subject.len()),
    };
    let push_offsets = |start: usize, end: usize| {
        lua.push_number((start + 1) as f64);
        lua.push_number(end as f64);
        2
    };
    if returns_offsets
        && (lua.is_true(4) || !pattern.iter().any(|byte| SPECIAL_BYTES.contains(byte)))
    {
        let (haystack, needle) = (&subject[first_offset..], lua.check_string(2));
        let index = memchr::memmem::find(haystack, needle);
        lua.charge_steps(index.unwrap_or(haystack.len()) / BYTES_PER_STEP);
        if let Some(index) = index {
            return push_offsets(first_offset + index, first_offset + index + needle.len());
        }
    } else {
        let ((is_anchored, pattern), mut matcher) =
            (split_anchor(pattern), Matcher::new(lua, subject));
        for start in first_offset..=if is_anchored { first_offset } else { subject.len() } {
            match matcher.match_at(start, pattern) {
                Some(end) if returns_offsets => {
                    return push_offsets(start, end) + matcher.push_captures(0);
                }
                Some(_) => return matcher.push_captures(1),
                None => {}
            }
        }
    }
    lua.push_nil();
    1
}

fn create_match_iterator(lua: Lua<'_>) -> c_int {
    lua.check_string(1);
    lua.check_string(2);
    lua.set_top(2);
    lua.push_number(0.0);
    lua.push_function(export_function!(find_next_match), 3);
    1
}

/// Its upvalues are the subject, the pattern and the next offset.
fn find_next_match(lua: Lua<'_>) -> c_int {
    let subject = lua.check_string(lua_upvalueindex(1));
    let pattern = check_pattern(lua, lua_upvalueindex(2));
    let mut matcher = Matcher::new(lua, subject);
    for start in lua.check_integer(lua_upvalueindex(3)) as usize..=subject.len() {
        if let Some(end) = matcher.match_at(start, pattern) {
            lua.push_number(end.max(start + 1) as f64);
            lua.replace_value(lua_upvalueindex(3));
            return matcher.push_captures(1);
        }
    }
    0
}

fn replace_matches(lua: Lua<'_>) -> c_int {
    let subject = lua.check_string(1);
    let (is_anchored, pattern) = split_anchor(check_pattern(lua, 2));
    let max_match_count = lua.check_optional_integer(4, subject.len() as i64 + 1);
    if matches!(lua.get_value(3), Value::Nil | Value::Boolean(_) | Value::Null | Value::Thread) {
        lua.refuse_argument(3, "string/function/table expected");
    }
    let (buffer_start, mut matcher) = (lua.get_buffer_length(), Matcher::new(lua, subject));
    let (mut offset, mut copied_length, mut match_count) = (0, 0, 0);
    while match_count < max_match_count && offset <= if is_anchored { 0 } else { subject.len() } {
        if let Some(end) = matcher.match_at(offset, pattern) {
            lua.append_bytes(&subject[copied_length..offset]);
            append_replacement(lua, &matcher);
            (copied_length, match_count) = (end, match_count + 1);
        }
        offset = copied_length.max(offset + 1);
    }
    lua.append_bytes(&subject[copied_length..]);
    lua.push_buffer(buffer_start);
    lua.push_number(match_count as f64);
    2
}

/// Appends what argument 3 makes of the last match.
fn append_replacement(lua: Lua<'_>, matcher: &Matcher<'_>) {
    let buffer_length = lua.get_buffer_length();
    match lua.get_value(3) {
        Value::Function => {
            lua.push_copy(3);
            lua.call_function(matcher.push_captures(1), 1);
        }
        Value::Table => {
            matcher.push_capture(0);
            lua.look_up_key(3);
        }
        _ => return append_template(lua, matcher, lua.check_string(3)),
    }
    lua.context.charge_operation(1);
    // The callback may have caught the error of a function that had appended to the buffer.
    lua.truncate_buffer(buffer_length);
    match lua.get_value(-1) {
        Value::Nil | Value::Boolean(false) => lua.append_bytes(matcher.matched_text),
        Value::String(_) | Value::Number(_) => lua.append_bytes(lua.check_string(-1)),
        _ => {
            lua.raise_error(format_args!("invalid replacement value (a {})", lua.get_type_name(-1)))
        }
    }
    lua.pop_values(1);
}

fn append_template(lua: Lua<'_>, matcher: &Matcher<'_>, mut template: &[u8]) {
    while let Some(index) = memchr::memchr(b'%', template) {
        lua.append_bytes(&template[..index]);
        match template.get(index + 1).copied().unwrap_or(0) {
            b'0' => lua.append_bytes(matcher.matched_text),
            digit @ b'1'..=b'9' => {
                matcher.push_capture((digit - b'1').into());
                lua.append_bytes(lua.check_string(-1));
                lua.pop_values(1);
            }
            byte => lua.append_bytes(&[byte]),
        }
        template = template.get(index + 2..).unwrap_or_default();
    }
    lua.append_bytes(template);
}

fn repeat_string(lua: Lua<'_>) -> c_int {
    let (text, start) = (lua.check_string(1), lua.get_buffer_length());
    let length = text.len().saturating_mul(lua.check_integer(2).max(0) as usize);
    lua.charge_appended_bytes(length);
    lua.append_bytes(&text[..text.len().min(length)]);
    let buffer = &mut lua.get_call().buffers.text;
    while let missing_length @ 1.. = start + length - buffer.len() {
        buffer.extend_from_within(start..buffer.len().min(start + missing_length));
    }
    lua.push_buffer(start);
    1
}
