//! The bit commands of strings, except `BITFIELD`. Bit 0 is the most significant bit of byte 0.

use std::ops::Range;

use tierkv_format::string_editor::StringEditor;
use tierkv_format::{Expiry, RecordKind, RecordRef};

use super::{WriteContext, check_input_length, check_string_length, get_string};
use crate::arguments::Arguments;
use crate::error::{CommandError, CommandResult};
use crate::number::{parse_integer, parse_integer_argument};
use crate::reply::ReplyWriter;

/// Parses a number of units of `unit_bits` bits. As in Valkey, the result must be below 2^32.
pub(super) fn parse_bit_offset(text: &[u8], unit_bits: u32) -> CommandResult<usize> {
    let offset = parse_integer(text).and_then(|count| u32::try_from(count).ok());
    let offset = offset.and_then(|count| count.checked_mul(unit_bits));
    Ok(offset.ok_or(CommandError::Other("bit offset is not an integer or out of range"))? as usize)
}

/// Returns the byte that holds bit `offset`, which is 0 beyond the end, and the mask of that bit.
fn locate_bit(value: &[u8], offset: usize) -> (u8, u8) {
    (value.get(offset / 8).copied().unwrap_or(0), 0x80 >> (offset % 8))
}

fn is_bit_set(value: &[u8], offset: usize) -> bool {
    let (byte, mask) = locate_bit(value, offset);
    byte & mask != 0
}

/// `GETBIT`
pub(crate) fn get_bit(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let offset = parse_bit_offset(arguments.get(2), 1)?;
    writer.write_integer(is_bit_set(get_string(record)?.unwrap_or_default(), offset).into());
    Ok(())
}

/// `SETBIT`
pub(crate) fn set_bit(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let offset = parse_bit_offset(context.arguments.get(2), 1)?;
    let bit @ (b"0" | b"1") = context.arguments.get(3) else {
        return Err(CommandError::Other("bit is not an integer or out of range"));
    };
    check_string_length(offset / 8 + 1)?;
    let old = context.load_old_value()?;
    let value = old.get_string()?.unwrap_or_default();
    let (mut editor, (byte, mask)) = (StringEditor::new(value), locate_bit(value, offset));
    let new_byte = if bit == b"1" { byte | mask } else { byte & !mask };
    if value.get(offset / 8) != Some(&new_byte) {
        editor.write_bytes(offset / 8, &[new_byte]);
    }
    writer.write_integer((byte & mask != 0).into());
    context.edit_string(&old, &mut editor)
}

/// The operands `[first [last [BYTE | BIT]]]`. Both indexes are inclusive, and a negative one counts
/// from the end.
struct IndexRange {
    first: i64,
    last: Option<i64>,
    unit_bits: usize,
}

impl IndexRange {
    fn parse(operands: Arguments<'_>) -> CommandResult<Self> {
        if operands.len() > 3 {
            return Err(CommandError::Syntax);
        }
        let parse_index =
            |index| operands.iter().nth(index).map(parse_integer_argument).transpose();
        let first = parse_index(0)?.unwrap_or(0);
        let unit_bits = match operands.iter().nth(2) {
            Some(unit) if unit.eq_ignore_ascii_case(b"bit") => 1,
            Some(unit) if !unit.eq_ignore_ascii_case(b"byte") => return Err(CommandError::Syntax),
            _ => 8,
        };
        Ok(Self { first, last: parse_index(1)?, unit_bits })
    }

    fn resolve_bit_offsets(&self, value: &[u8]) -> Range<usize> {
        let unit_count = value.len() * 8 / self.unit_bits;
        let resolve_index = |index: i64| match usize::try_from(index) {
            Ok(index) => index,
            Err(_) => unit_count.saturating_sub(index.unsigned_abs() as usize),
        };
        let end = unit_count.min(resolve_index(self.last.unwrap_or(-1)) + 1);
        resolve_index(self.first).min(end) * self.unit_bits..end * self.unit_bits
    }
}

/// Divides `offsets` into the bit offsets before its whole 64-bit words, those words, and the rest.
fn split_words(value: &[u8], offsets: Range<usize>) -> (Range<usize>, &[[u8; 8]], Range<usize>) {
    let start = offsets.start.next_multiple_of(8).min(offsets.end);
    let (words, _) = value[start / 8..offsets.end / 8].as_chunks();
    (offsets.start..start, words, start + words.len() * 64..offsets.end)
}

/// `BITCOUNT`
pub(crate) fn count_bits(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let range = IndexRange::parse(arguments.skip(2))?;
    let value = get_string(record)?.unwrap_or_default();
    let is_reversed = range.first < 0 && range.last.is_some_and(|last| range.first > last);
    let offsets = if is_reversed { 0..0 } else { range.resolve_bit_offsets(value) };
    let (head, words, tail) = split_words(value, offsets);
    let inner_count: u32 = words.iter().map(|word| u64::from_ne_bytes(*word).count_ones()).sum();
    let outer_count = head.chain(tail).filter(|offset| is_bit_set(value, *offset)).count();
    writer.write_integer(i64::from(inner_count) + outer_count as i64);
    Ok(())
}

/// `BITPOS`
pub(crate) fn find_bit(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let is_set = match parse_integer_argument(arguments.get(2))? {
        bit @ (0 | 1) => bit == 1,
        _ => return Err(CommandError::Other("The bit argument must be 1 or 0.")),
    };
    let range = IndexRange::parse(arguments.skip(3))?;
    let Some(value) = get_string(record)? else {
        writer.write_integer(if is_set { -1 } else { 0 });
        return Ok(());
    };
    let offsets = range.resolve_bit_offsets(value);
    let (head, words, _) = split_words(value, offsets.clone());
    let skipped_word = [if is_set { 0 } else { u8::MAX }; 8];
    let skipped_count = words.iter().take_while(|word| **word == skipped_word).count();
    // Without `last`, the search includes the zero bit that follows the string.
    let end = offsets.end + usize::from(range.last.is_none() && !offsets.is_empty());
    let rest = head.end + skipped_count * 64..end;
    let offset = head.chain(rest).find(|offset| is_bit_set(value, *offset) == is_set);
    writer.write_integer(offset.map_or(-1, |offset| offset as i64));
    Ok(())
}

fn combine_bytes(result: &mut [u8], source: &[u8], combine: impl Fn(u8, u8) -> u8) {
    let (head, tail) = result.split_at_mut(source.len());
    head.iter_mut().zip(source).for_each(|(byte, other)| *byte = combine(*byte, *other));
    tail.iter_mut().for_each(|byte| *byte = combine(*byte, 0));
}

/// `BITOP`. A shorter source is padded with zeros.
pub(crate) fn combine_strings(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (key, source_keys) = (context.arguments.get(2), context.arguments.skip(3));
    let is_operator = |name: &str| context.arguments.get(1).eq_ignore_ascii_case(name.as_bytes());
    let operator = ["and", "or", "xor", "not"].into_iter().find(|name| is_operator(name));
    let operator = operator.ok_or(CommandError::Syntax)?;
    if operator == "not" && source_keys.len() != 1 {
        return Err(CommandError::Other("BITOP NOT must be called with a single source key."));
    }
    let sources = context.load_keys(source_keys)?;
    let values = sources.iter().map(|source| Ok(source.get_string()?.unwrap_or_default()));
    let values = values.collect::<CommandResult<Vec<_>>>()?;
    let length = values.iter().map(|value| value.len()).max().unwrap_or(0);
    check_input_length(length * values.len())?;
    let mut result = vec![if matches!(operator, "and" | "not") { u8::MAX } else { 0 }; length];
    for value in values {
        match operator {
            "and" => combine_bytes(&mut result, value, |left, right| left & right),
            "or" => combine_bytes(&mut result, value, |left, right| left | right),
            _ => combine_bytes(&mut result, value, |left, right| left ^ right),
        }
    }
    if length > 0 {
        context.keyspace.put(key, RecordKind::String, Expiry::NEVER, &result);
    } else if context.load_key(key)?.is_present() {
        context.keyspace.delete(key);
    } else {
        context.keyspace.record_key_deletion(key);
    }
    writer.write_integer(length as i64);
    Ok(())
}
