//! The arguments of `EVAL script numkeys [key ...] [arg ...]` and of its variants.

use crate::arguments::Arguments;
use crate::command::{Command, Role};
use crate::error::{CommandError, CommandResult};
use crate::number::parse_integer_argument;

pub const MAX_SCRIPT_BYTES: usize = 256 << 10;

#[derive(Clone, Copy)]
pub struct ScriptCall<'a> {
    pub text: &'a [u8],
    pub keys: Arguments<'a>,
    pub values: Arguments<'a>,
    pub is_read_only: bool,
}

impl<'a> ScriptCall<'a> {
    /// `command` is `EVAL` or `EVAL_RO`, and [`crate::resolve_command`] has accepted `arguments`.
    pub fn new(command: &Command, arguments: Arguments<'a>) -> Self {
        let (key_count, rest) = (command.get_keys(arguments).len(), arguments.skip(3));
        Self {
            text: arguments.get(1),
            keys: rest.take(key_count),
            values: rest.skip(key_count),
            is_read_only: command.role == Role::Read,
        }
    }
}

/// Checks a call of at least three arguments, and returns its number of keys.
#[inline(never)]
pub(crate) fn count_script_keys(arguments: Arguments<'_>) -> CommandResult<usize> {
    match usize::try_from(parse_integer_argument(arguments.get(2))?) {
        Err(_) => Err(CommandError::Other("Number of keys can't be negative")),
        Ok(count) if count > arguments.len() - 3 => {
            Err(CommandError::Other("Number of keys can't be greater than number of args"))
        }
        Ok(_) if arguments.get(1).len() > MAX_SCRIPT_BYTES => Err(CommandError::ScriptTooLarge),
        Ok(count) => Ok(count),
    }
}
