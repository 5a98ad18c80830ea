//! Converts the replies of commands to Lua values, and a script's result to a reply.

use std::ffi::c_int;

use tierkv_commands::{Protocol, ReplyWriter, parse_integer, parse_score};

use crate::Outcome;
use crate::budget::BYTES_PER_STEP;
use crate::context::Abort;
use crate::state::{Lua, Value};

pub(crate) const MAX_REPLY_DEPTH: usize = 100;
/// The steps of looking for the fields that give a table another type than an array.
const TABLE_STEP_COUNT: usize = 20;

/// Pushes the first value of `reply`, which a command of this process wrote, and skips its bytes.
pub(crate) fn push_reply(lua: Lua<'_>, reply: &mut &[u8]) {
    const INVARIANT: &str = "a command writes a valid reply";
    let end = reply.iter().position(|byte| *byte == b'\r').expect(INVARIANT);
    let (marker, text) = (reply[0], &reply[1..end]);
    *reply = &reply[end + 2..];
    let parse_number = || parse_integer(text).expect(INVARIANT);
    lua.charge_steps(1);
    match marker {
        b':' => lua.push_number(parse_number() as f64),
        b'_' => lua.push_nil(),
        b'$' | b'*' if text == b"-1" => lua.push_boolean(false),
        b'$' => {
            let (value, rest) = reply.split_at(parse_number() as usize);
            lua.push_string(value);
            *reply = &rest[2..];
        }
        b'+' | b'-' => {
            lua.push_string(text);
            lua.wrap_in_table(if marker == b'+' { "ok" } else { "err" });
        }
        b',' => {
            lua.push_number(parse_score(text).expect(INVARIANT));
            lua.wrap_in_table("double");
        }
        b'*' => {
            let element_count = parse_number() as usize;
            lua.push_table(element_count, 0);
            for index in 1..=element_count {
                push_reply(lua, reply);
                lua.set_element(-2, index);
            }
        }
        b'%' | b'~' => {
            lua.push_table(0, parse_number() as usize);
            for _ in 0..parse_number() {
                push_reply(lua, reply);
                match marker {
                    b'%' => push_reply(lua, reply),
                    _ => lua.push_boolean(true),
                }
                lua.set_entry(-3);
            }
            lua.wrap_in_table(if marker == b'%' { "map" } else { "set" });
        }
        _ => unreachable!("{INVARIANT}"),
    }
}

/// Converts like C on x86-64, as Valkey does: a number outside the range becomes the minimum.
pub(crate) fn truncate_number(number: f64) -> i64 {
    if number < -(i64::MIN as f64) { number as i64 } else { i64::MIN }
}

/// Writes the value on the top. It raises no error, and runs no metamethod.
pub(crate) fn write_result(lua: Lua<'_>, writer: &mut ReplyWriter<'_>) -> Outcome {
    let max_length = writer.get_length() + writer.get_max_reply_bytes();
    let mut encoder = ResultEncoder { lua, writer, max_length, outcome: Outcome::ReturnedNumbers };
    encoder.write_value(0);
    encoder.outcome
}

struct ResultEncoder<'a, 'w> {
    lua: Lua<'a>,
    writer: &'a mut ReplyWriter<'w>,
    max_length: usize,
    outcome: Outcome,
}

impl ResultEncoder<'_, '_> {
    /// Accounts for a string that is about to be written.
    fn admit_string(&mut self, text: &[u8]) {
        self.outcome = Outcome::ReturnedString;
        self.lua.charge_steps(text.len() / BYTES_PER_STEP);
    }

    /// Pops the value.
    fn write_value(&mut self, depth: usize) {
        let (lua, index) = (self.lua, self.lua.get_top());
        lua.charge_steps(1);
        match lua.get_value(index) {
            Value::Number(number) => self.writer.write_integer(truncate_number(number)),
            Value::String(text) => {
                self.admit_string(text);
                self.writer.write_bulk(text);
            }
            Value::Boolean(value) if lua.get_call().protocol == Protocol::Resp3 => {
                self.writer.write_boolean(value);
            }
            Value::Boolean(true) => self.writer.write_integer(1),
            Value::Table if depth == MAX_REPLY_DEPTH => lua.context.abort_script(Abort::Reply),
            Value::Table => self.write_table(index, depth + 1),
            _ => self.writer.write_null(),
        }
        if self.writer.get_length() > self.max_length {
            lua.context.abort_script(Abort::Reply);
        }
        lua.set_top(index - 1);
    }

    fn write_table(&mut self, table: c_int, depth: usize) {
        let lua = self.lua;
        lua.charge_steps(TABLE_STEP_COUNT);
        // The limit on the depth keeps the stack below the size at which this raises an error.
        lua.reserve_stack(16);
        if let Value::String(text) = lua.push_field(table, "err") {
            self.admit_string(text);
            self.writer.write_raw_error(text);
        } else if let Value::String(text) = lua.push_field(table, "ok") {
            if text != b"OK" {
                self.admit_string(text);
            }
            self.writer.write_raw_simple(text);
        } else if let Value::Number(number) = lua.push_field(table, "double") {
            self.writer.write_score(number);
        } else if let Value::String(text) = lua.push_field(table, "big_number") {
            self.admit_string(text);
            self.writer.write_big_number(text);
        } else if lua.push_field(table, "verbatim_string") == Value::Table
            && let fields = lua.get_top()
            && let Value::String(format) = lua.push_field(fields, "format")
            && let Value::String(text) = lua.push_field(fields, "string")
        {
            self.admit_string(text);
            let format = std::array::from_fn(|index| *format.get(index).unwrap_or(&b' '));
            self.writer.write_verbatim_with_format(&format, text);
        } else if lua.push_field(table, "map") == Value::Table {
            self.write_entries(true, depth);
        } else if lua.push_field(table, "set") == Value::Table {
            self.write_entries(false, depth);
        } else {
            let has_element = |index: &usize| {
                lua.set_top(table);
                lua.push_element(table, *index);
                lua.get_value(-1) != Value::Nil
            };
            let element_count = (1..).take_while(has_element).count();
            self.writer.write_array_header(element_count);
            for index in 1..=element_count {
                lua.push_element(table, index);
                self.write_value(depth);
            }
        }
    }

    /// Writes the table on the top as a map, or its keys as a set.
    fn write_entries(&mut self, is_map: bool, depth: usize) {
        let (lua, table, mut entry_count) = (self.lua, self.lua.get_top(), 0);
        lua.visit_entries(table, || entry_count += 1);
        match is_map {
            true => self.writer.write_map_header(entry_count),
            false => self.writer.write_set_header(entry_count),
        }
        lua.visit_entries(table, || {
            lua.push_copy(-2);
            self.write_value(depth);
            if is_map {
                self.write_value(depth);
            }
        });
    }
}
