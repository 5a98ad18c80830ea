//! Case-insensitive lookup of a command by name, in a hash table built at compile time.

use tierkv_format::record::MAX_KEY_BYTES;

use crate::arguments::Arguments;
use crate::command::Command;
use crate::data::collections::parse_key_count;
use crate::error::CommandError;
use crate::script_call::count_script_keys;
use crate::table::{COMMANDS, CommandId, UNBLOCK_COMMAND};

const BUCKET_COUNT: usize = 1024;
/// Setting bit 5 folds the case of a letter, and turns no other byte into a letter.
const CASE_BITS: u64 = u64::from_le_bytes([0x20; 8]);

/// A name of 3 to 16 bytes as its first and last bytes, which together cover all of it.
#[derive(Clone, Copy)]
struct PackedName {
    head: u64,
    tail: u64,
}

impl PackedName {
    #[inline(always)]
    const fn pack(name: &[u8]) -> Option<Self> {
        let (head, tail) = if let [first, second, third] = *name {
            (u32::from_le_bytes([first, second, third, 0]) as u64, 0)
        } else if name.len() > 16 {
            return None;
        } else if let (Some(head), Some(tail)) = (name.first_chunk(), name.last_chunk()) {
            (u64::from_le_bytes(*head), u64::from_le_bytes(*tail))
        } else if let (Some(head), Some(tail)) = (name.first_chunk(), name.last_chunk()) {
            (u32::from_le_bytes(*head) as u64, u32::from_le_bytes(*tail) as u64)
        } else {
            return None;
        };
        Some(Self { head, tail })
    }

    /// `self` has only lowercase letters and underscores, of which only the letters have bit 5.
    #[inline(always)]
    fn matches_name(self, name: Self) -> bool {
        name.head | (self.head & CASE_BITS) == self.head
            && name.tail | (self.tail & CASE_BITS) == self.tail
    }

    #[inline(always)]
    const fn get_bucket(self) -> usize {
        let (head, tail) = (self.head | CASE_BITS, self.tail | CASE_BITS);
        let hash = (head ^ tail.rotate_left(29)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> (u64::BITS - BUCKET_COUNT.ilog2())) as usize
    }
}

/// Open addressing with linear probing.
static BUCKETS: [Option<(PackedName, &Command)>; BUCKET_COUNT] = {
    let mut buckets = [None; BUCKET_COUNT];
    let mut index = 0;
    while index < COMMANDS.len() {
        let name =
            PackedName::pack(COMMANDS[index].name.as_bytes()).expect("a name has 3 to 16 bytes");
        let mut bucket = name.get_bucket();
        while buckets[bucket].is_some() {
            bucket = (bucket + 1) % BUCKET_COUNT;
        }
        buckets[bucket] = Some((name, &COMMANDS[index]));
        index += 1;
    }
    buckets
};

#[inline]
pub fn find_command(name: &[u8]) -> Option<&'static Command> {
    let packed = PackedName::pack(name)?;
    let mut bucket = packed.get_bucket();
    loop {
        let (candidate, command) = BUCKETS[bucket]?;
        if candidate.matches_name(packed) && command.name.len() == name.len() {
            return Some(command);
        }
        bucket = (bucket + 1) % BUCKET_COUNT;
    }
}

/// Finds the command of a request and checks its argument count, key count and key lengths.
/// The execution functions require that this check passed.
#[inline]
pub fn resolve_command(arguments: Arguments<'_>) -> Result<&'static Command, CommandError> {
    let name = arguments.iter().next().unwrap_or_default();
    let Some(mut command) = find_command(name) else {
        return Err(CommandError::UnknownCommand(CommandError::quote_name(name)));
    };
    if command.id == CommandId::Tierkv
        && arguments.iter().nth(1).is_some_and(|name| name.eq_ignore_ascii_case(b"unblock"))
    {
        command = &UNBLOCK_COMMAND;
    }
    if !command.accepts_argument_count(arguments.len()) {
        return Err(CommandError::WrongArity(command.name));
    }
    if let Some(index) = command.keys.get_count_index() {
        match command.is_script() {
            true => count_script_keys(arguments)?,
            false => parse_key_count(command, arguments, index)?,
        };
    }
    if command.get_keys(arguments).any(|key| key.len() > MAX_KEY_BYTES) {
        return Err(CommandError::KeyTooLarge);
    }
    Ok(command)
}
