//! `BITFIELD` and `BITFIELD_RO`: big-endian integers of 1 to 64 bits at any bit offset of a string.

use std::ops::Range;

use smallvec::SmallVec;
use tierkv_format::RecordRef;
use tierkv_format::string_editor::StringEditor;

use super::bits::parse_bit_offset;
use super::{WriteContext, check_string_length, get_string};
use crate::arguments::Arguments;
use crate::error::{CommandError, CommandResult};
use crate::number::{parse_integer, parse_integer_argument};
use crate::reply::ReplyWriter;

const INVALID_TYPE: CommandError = CommandError::Other(
    "Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported but i64 is.",
);

#[derive(Clone, Copy)]
enum Overflow {
    Wrap,
    Saturate,
    Fail,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Action {
    Get,
    Set,
    Increment,
}

#[derive(Clone, Copy)]
struct Field {
    is_signed: bool,
    bit_count: usize,
    bit_offset: usize,
}

impl Field {
    fn parse(type_name: &[u8], offset: &[u8]) -> CommandResult<Self> {
        let (prefix, digits) = type_name.split_first().ok_or(INVALID_TYPE)?;
        let (is_signed, bit_count) = match (prefix, parse_integer(digits)) {
            (b'i', Some(count @ 1..=64)) => (true, count as usize),
            (b'u', Some(count @ 1..=63)) => (false, count as usize),
            _ => return Err(INVALID_TYPE),
        };
        let bit_offset = match offset.strip_prefix(b"#") {
            Some(index) => parse_bit_offset(index, bit_count as u32)?,
            None => parse_bit_offset(offset, 1)?,
        };
        Ok(Self { is_signed, bit_count, bit_offset })
    }

    fn get_byte_range(self) -> Range<usize> {
        self.bit_offset / 8..(self.bit_offset + self.bit_count).div_ceil(8)
    }

    /// Returns the field's bytes as the high bytes of a word, and the number of bits below the field.
    fn load_word(self, editor: &mut StringEditor<'_>) -> (i128, usize) {
        let bytes = editor.read_bytes(self.get_byte_range().start);
        (i128::from_be_bytes(bytes), 128 - self.bit_offset % 8 - self.bit_count)
    }

    fn get_mask(self) -> i128 {
        (1 << self.bit_count) - 1
    }

    fn get_minimum(self) -> i128 {
        if self.is_signed { -1 << (self.bit_count - 1) } else { 0 }
    }

    /// Returns the number in the field's range that has the same low bits as `number`.
    fn wrap_number(self, number: i128) -> i128 {
        (number.wrapping_sub(self.get_minimum()) & self.get_mask()) + self.get_minimum()
    }

    fn limit_number(self, number: i128, overflow: Overflow) -> Option<i128> {
        let nearest = number.clamp(self.get_minimum(), self.get_minimum() + self.get_mask());
        match overflow {
            Overflow::Wrap => Some(self.wrap_number(number)),
            Overflow::Saturate => Some(nearest),
            Overflow::Fail => (nearest == number).then_some(number),
        }
    }

    fn read_number(self, editor: &mut StringEditor<'_>) -> i128 {
        let (word, shift) = self.load_word(editor);
        self.wrap_number(word >> shift)
    }

    fn write_number(self, editor: &mut StringEditor<'_>, number: i128) {
        let ((word, shift), range) = (self.load_word(editor), self.get_byte_range());
        let word = (word & !(self.get_mask() << shift)) | ((number & self.get_mask()) << shift);
        editor.write_bytes(range.start, &word.to_be_bytes()[..range.len()]);
    }
}

struct Operation {
    action: Action,
    field: Field,
    operand: i64,
    overflow: Overflow,
}

fn find_choice<T: Copy>(text: &[u8], choices: [(&str, T); 3]) -> Option<T> {
    let choice = choices.iter().find(|(name, _)| text.eq_ignore_ascii_case(name.as_bytes()));
    choice.map(|(_, value)| *value)
}

fn parse_operations(arguments: Arguments<'_>) -> CommandResult<SmallVec<[Operation; 4]>> {
    let actions = [("get", Action::Get), ("set", Action::Set), ("incrby", Action::Increment)];
    let overflows =
        [("wrap", Overflow::Wrap), ("sat", Overflow::Saturate), ("fail", Overflow::Fail)];
    let (mut operations, mut overflow) = (SmallVec::new(), Overflow::Wrap);
    let mut rest = arguments.skip(2);
    while !rest.is_empty() {
        if rest.len() > 1 && rest.get(0).eq_ignore_ascii_case(b"overflow") {
            overflow = find_choice(rest.get(1), overflows)
                .ok_or(CommandError::Other("Invalid OVERFLOW type specified"))?;
            rest = rest.skip(2);
            continue;
        }
        let action = find_choice(rest.get(0), actions).ok_or(CommandError::Syntax)?;
        let word_count = if action == Action::Get { 3 } else { 4 };
        if rest.len() < word_count {
            return Err(CommandError::Syntax);
        }
        let field = Field::parse(rest.get(1), rest.get(2))?;
        let operand = if action == Action::Get { 0 } else { parse_integer_argument(rest.get(3))? };
        operations.push(Operation { action, field, operand, overflow });
        rest = rest.skip(word_count);
    }
    Ok(operations)
}

/// Returns whether a `BITFIELD` has a `GET` or `SET`, whose result is a part of the stored string.
pub(crate) fn returns_stored_bits(arguments: Arguments<'_>) -> bool {
    parse_operations(arguments).is_ok_and(|operations| {
        operations.iter().any(|operation| operation.action != Action::Increment)
    })
}

/// `BITFIELD_RO`
pub(crate) fn get_fields(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let operations = parse_operations(arguments)?;
    if operations.iter().any(|operation| operation.action != Action::Get) {
        return Err(CommandError::Other("BITFIELD_RO only supports the GET subcommand"));
    }
    let mut editor = StringEditor::new(get_string(record)?.unwrap_or_default());
    writer.write_array_header(operations.len());
    for operation in operations {
        writer.write_integer(operation.field.read_number(&mut editor) as i64);
    }
    Ok(())
}

/// `BITFIELD`
pub(crate) fn update_fields(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let operations = parse_operations(context.arguments)?;
    let writes = operations.iter().filter(|operation| operation.action != Action::Get);
    let length = writes.map(|operation| operation.field.get_byte_range().end).max().unwrap_or(0);
    check_string_length(length)?;
    let old = context.load_old_value()?;
    let mut editor = StringEditor::new(old.get_string()?.unwrap_or_default());
    // A write that fails by overflow also extends the string.
    if length > editor.get_length() {
        editor.write_bytes(length, &[]);
    }
    writer.write_array_header(operations.len());
    for Operation { action, field, operand, overflow } in operations {
        let old_number = field.read_number(&mut editor);
        let new_number = match action {
            Action::Get => old_number,
            Action::Set if field.is_signed => operand.into(),
            Action::Set => operand.cast_unsigned().into(),
            Action::Increment => old_number + i128::from(operand),
        };
        let Some(new_number) = field.limit_number(new_number, overflow) else {
            writer.write_null();
            continue;
        };
        if new_number != old_number {
            field.write_number(&mut editor, new_number);
        }
        writer.write_integer(if action == Action::Set { old_number } else { new_number } as i64);
    }
    if length == 0 { Ok(()) } else { context.edit_string(&old, &mut editor) }
}
