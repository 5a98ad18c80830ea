//! `struct`: conversion between values and the fields of a C structure.

use std::ffi::c_int;

use super::{decode_integer, set_functions};
use crate::replies::truncate_number;
use crate::state::{Lua, Value, export_function};

const MAX_INTEGER_BYTES: usize = 32;
const NATIVE_ALIGNMENT_BYTES: usize = 8;

pub(super) fn push_library(lua: Lua<'_>) {
    let functions = [
        ("pack", export_function!(pack_fields)),
        ("unpack", export_function!(unpack_fields)),
        ("size", export_function!(measure_fields)),
    ];
    lua.push_table(0, functions.len());
    set_functions(lua, &functions);
}

struct Field {
    option: u8,
    /// 0 for a string of variable length.
    size: usize,
    padding_bytes: usize,
}

/// The unread part of the format in argument 1.
struct Format<'a> {
    lua: Lua<'a>,
    text: &'a [u8],
    is_big_endian: bool,
    alignment_bytes: usize,
}

impl<'a> Format<'a> {
    fn new(lua: Lua<'a>) -> Self {
        Self { lua, text: lua.check_string(1), is_big_endian: false, alignment_bytes: 1 }
    }

    fn read_size(&mut self, default: usize) -> usize {
        let mut size = None;
        while let [digit @ b'0'..=b'9', rest @ ..] = self.text {
            (size, self.text) = (Some(size.unwrap_or(0) * 10 + usize::from(digit - b'0')), rest);
            if size > Some(i32::MAX as usize) {
                self.lua.raise_error("integral size overflow");
            }
        }
        size.unwrap_or(default)
    }

    /// Returns the next field, which follows `offset` bytes.
    fn read_field(&mut self, offset: usize) -> Option<Field> {
        let lua = self.lua;
        loop {
            lua.charge_steps(1);
            let option = *self.text.split_off_first().filter(|option| **option != 0)?;
            let size = match option {
                b'b' | b'B' | b'x' => 1,
                b'h' | b'H' => 2,
                b'f' => 4,
                b'l' | b'L' | b'T' | b'd' => 8,
                b'i' | b'I' => self.read_size(4),
                b'c' => self.read_size(1),
                b's' => 0,
                b' ' => continue,
                b'<' | b'>' => {
                    self.is_big_endian = option == b'>';
                    continue;
                }
                b'!' => {
                    let size = self.read_size(NATIVE_ALIGNMENT_BYTES);
                    if !size.is_power_of_two() {
                        lua.raise_error(format_args!("alignment {size} is not a power of 2"));
                    }
                    self.alignment_bytes = size;
                    continue;
                }
                _ => {
                    let option = char::from(option);
                    lua.refuse_argument(1, format_args!("invalid format option '{option}'"))
                }
            };
            if option != b'c' && size > MAX_INTEGER_BYTES {
                lua.raise_error(format_args!(
                    "integral size {size} is larger than limit of {MAX_INTEGER_BYTES}"
                ));
            }
            let mask = if option == b'c' { 0 } else { size.clamp(1, self.alignment_bytes) - 1 };
            return Some(Field {
                option,
                size,
                padding_bytes: (mask + 1 - (offset & mask)) & mask,
            });
        }
    }
}

fn pack_fields(lua: Lua<'_>) -> c_int {
    let (mut format, start, mut index) = (Format::new(lua), lua.get_buffer_length(), 1);
    // Valkey's errors call a missing argument nil.
    lua.push_nil();
    while let Some(Field { option, size, padding_bytes }) =
        format.read_field(lua.get_buffer_length() - start)
    {
        let mut bytes = [0; MAX_INTEGER_BYTES];
        lua.append_bytes(&bytes[..padding_bytes]);
        index += c_int::from(option != b'x');
        let bits = match option {
            b'x' => 0,
            b'f' => (lua.check_number(index) as f32).to_bits().into(),
            b'd' => lua.check_number(index).to_bits(),
            b'c' | b's' => {
                let text = lua.check_string(index);
                let field = if size == 0 { Some(text) } else { text.get(..size) };
                lua.append_bytes(
                    field.unwrap_or_else(|| lua.refuse_argument(index + 1, "string too short")),
                );
                lua.append_bytes(&bytes[..usize::from(option == b's')]);
                continue;
            }
            _ => match lua.check_number(index) {
                number @ 0.0.. => number as u64,
                number => truncate_number(number) as u64,
            },
        };
        bytes[..8].copy_from_slice(&bits.to_le_bytes());
        if format.is_big_endian {
            bytes[..size].reverse();
        }
        lua.append_bytes(&bytes[..size]);
    }
    lua.push_buffer(start);
    1
}

fn unpack_fields(lua: Lua<'_>) -> c_int {
    let (mut format, input) = (Format::new(lua), lua.check_string(2));
    let mut offset = match lua.check_optional_integer(3, 1) {
        index @ 1.. => index as usize - 1,
        _ => lua.refuse_argument(3, "offset must be 1 or greater"),
    };
    lua.set_top(2);
    while let Some(Field { option, mut size, padding_bytes }) = format.read_field(offset) {
        lua.reserve_stack(8);
        if option == b'c' && size == 0 {
            let Value::Number(length) = lua.get_value(-1) else {
                lua.raise_error("format 'c0' needs a previous size")
            };
            lua.pop_values(1);
            size = truncate_number(length) as usize;
        }
        offset += padding_bytes;
        let Some(rest) = input.get(offset..).filter(|rest| rest.len() >= size) else {
            lua.refuse_argument(2, "data string too short")
        };
        match option {
            b'x' => {}
            b'c' => lua.push_string(&rest[..size]),
            b's' => {
                let length = memchr::memchr(0, rest)
                    .unwrap_or_else(|| lua.raise_error("unfinished string in data"));
                lua.push_string(&rest[..length]);
                size = length + 1;
            }
            _ => lua.push_number(decode_number(option, &rest[..size], format.is_big_endian)),
        }
        offset += size;
    }
    lua.push_number((offset + 1) as f64);
    lua.get_top() - 2
}

fn decode_number(option: u8, field: &[u8], is_big_endian: bool) -> f64 {
    let mut bytes = [0; MAX_INTEGER_BYTES];
    bytes[..field.len()].copy_from_slice(field);
    if is_big_endian {
        bytes[..field.len()].reverse();
    }
    let bits = u64::from_le_bytes(*bytes.first_chunk().expect("the array has over 8 bytes"));
    match option {
        b'f' => f32::from_bits(bits as u32).into(),
        b'd' => f64::from_bits(bits),
        _ => decode_integer(bytes[..field.len().min(8)].iter().rev(), option.is_ascii_lowercase()),
    }
}

fn measure_fields(lua: Lua<'_>) -> c_int {
    let (mut format, mut offset) = (Format::new(lua), 0);
    while let Some(Field { option, size, padding_bytes }) = format.read_field(offset) {
        match (option, size) {
            (b's', _) => lua.refuse_argument(1, "option 's' has no fixed size"),
            (b'c', 0) => lua.refuse_argument(1, "option 'c0' has no fixed size"),
            _ => offset += padding_bytes + size,
        }
    }
    lua.push_number(offset as f64);
    1
}
