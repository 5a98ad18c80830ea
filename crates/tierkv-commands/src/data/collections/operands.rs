//! The counts, indexes and directions that the commands of collections share.

use std::ops::Range;

use crate::arguments::Arguments;
use crate::command::Command;
use crate::error::{CommandError, CommandResult};
use crate::number::{parse_integer, parse_integer_argument};
use crate::table::CommandId;

/// Parses the `numkeys` at `index`, and checks that so many arguments follow it.
pub(crate) fn parse_key_count(
    command: &Command,
    arguments: Arguments<'_>,
    index: usize,
) -> CommandResult<usize> {
    use CommandId::*;
    let text = arguments.iter().nth(index).ok_or(CommandError::WrongArity(command.name))?;
    let count = match command.id {
        SInterCard | ZMPop | LMPop => parse_count(text, 1, "numkeys should be greater than 0")?,
        _ => (usize::try_from(parse_integer_argument(text)?).ok().filter(|count| *count > 0))
            .ok_or(CommandError::NoInputKey(command.name))?,
    };
    match command.id {
        _ if count < arguments.len() - index => Ok(count),
        SInterCard => {
            Err(CommandError::Other("Number of keys can't be greater than number of args"))
        }
        _ => Err(CommandError::Syntax),
    }
}

/// `message` is the error for any text but an integer from `minimum` on.
pub(super) fn parse_count(
    text: &[u8],
    minimum: i64,
    message: &'static str,
) -> CommandResult<usize> {
    let count = parse_integer(text).filter(|count| *count >= minimum);
    Ok(count.ok_or(CommandError::Other(message))? as usize)
}

/// Returns whether the integer is negative, and its magnitude.
pub(super) fn parse_signed_count(text: &[u8]) -> CommandResult<(bool, usize)> {
    match parse_integer_argument(text)? {
        i64::MIN => Err(CommandError::Other(
            "value is out of range, value must between -9223372036854775807 and 9223372036854775807",
        )),
        count => Ok((count < 0, count.unsigned_abs() as usize)),
    }
}

/// Returns whether `text` is the second of `names`.
pub(super) fn parse_choice(text: &[u8], names: [&str; 2]) -> CommandResult<bool> {
    let index = names.iter().position(|name| text.eq_ignore_ascii_case(name.as_bytes()));
    Ok(index.ok_or(CommandError::Syntax)? == 1)
}

/// The first and the last index of a range. A negative one counts from the end.
#[derive(Clone, Copy)]
pub(super) struct IndexRange(i64, i64);

impl IndexRange {
    pub fn parse(first: &[u8], last: &[u8]) -> CommandResult<Self> {
        Ok(Self(parse_integer_argument(first)?, parse_integer_argument(last)?))
    }

    /// Returns the part of the range that exists among `member_count` members.
    pub fn select_indexes(self, member_count: usize) -> Range<usize> {
        let count = member_count as i64;
        let [first, last] =
            [self.0, self.1].map(|index| if index < 0 { index + count } else { index });
        let (start, end) = (first.max(0), last.min(count - 1) + 1);
        if start < end { start as usize..end as usize } else { 0..0 }
    }
}

/// Returns up to `count` of `indexes` after the first `offset`, both counted from the end if `is_reversed`.
pub(super) fn limit_indexes(
    indexes: Range<usize>,
    is_reversed: bool,
    offset: usize,
    count: usize,
) -> Range<usize> {
    let offset = offset.min(indexes.len());
    let count = count.min(indexes.len() - offset);
    let start = if is_reversed { indexes.end - offset - count } else { indexes.start + offset };
    start..start + count
}
