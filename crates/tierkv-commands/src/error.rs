//! Error replies. Each text starts with its code and matches Valkey's where Valkey has that error.

use tierkv_format::FormatError;
use tierkv_format::record::{MAX_KEY_BYTES, MAX_VALUE_BYTES};

use crate::glob::MAX_PATTERN_BYTES;
use crate::script_call::MAX_SCRIPT_BYTES;

const MAX_QUOTED_BYTES: usize = 512;

/// Why a command was refused. A command that fails changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum CommandError {
    /// Unlike Valkey's, this text omits the arguments: they are keys and values, and clients log errors.
    #[error("ERR unknown command '{0}'")]
    UnknownCommand(String),
    #[error("ERR unknown subcommand. Try {} HELP.", .command.to_ascii_uppercase())]
    UnknownSubcommand { command: &'static str },
    #[error("ERR wrong number of arguments for '{0}' command")]
    WrongArity(&'static str),
    #[error("ERR syntax error")]
    Syntax,
    #[error("ERR Unsupported option")]
    UnsupportedOption,
    #[error("WRONGTYPE Operation against a key holding the wrong kind of value")]
    WrongType,
    #[error("ERR value is not an integer or out of range")]
    NotInteger,
    #[error("ERR value is not a valid float")]
    NotFloat,
    #[error("ERR increment or decrement would overflow")]
    Overflow,
    #[error("ERR increment would produce NaN or Infinity")]
    NonFiniteResult,
    #[error("ERR invalid expire time in '{0}' command")]
    InvalidExpireTime(&'static str),
    #[error("ERR numfields should be greater than 0 and match the provided number of fields")]
    FieldCountMismatch,
    #[error("ERR unknown type name")]
    UnknownType,
    /// An error that only one command gives. The text excludes the code.
    #[error("ERR {0}")]
    Other(&'static str),
    #[error("ERR key exceeds maximum allowed size ({MAX_KEY_BYTES} bytes)")]
    KeyTooLarge,
    #[error("ERR string exceeds maximum allowed size ({MAX_VALUE_BYTES} bytes)")]
    StringTooLarge,
    #[error("ERR hash exceeds maximum allowed size ({MAX_VALUE_BYTES} bytes)")]
    HashTooLarge,
    #[error("ERR collection exceeds maximum allowed size ({MAX_VALUE_BYTES} bytes)")]
    CollectionTooLarge,
    #[error(
        "ERR sorted sets, sets and lists are not enabled in this cluster's stored format; run tierkv upgrade"
    )]
    CollectionsDisabled,
    #[error("ERR at least 1 input key is needed for '{0}' command")]
    NoInputKey(&'static str),
    #[error("ERR the command would process more than {0} members")]
    TooManyMembers(usize),
    #[error("ERR the command would process more than {0} bytes")]
    TooManyBytes(usize),
    #[error("WRONGTYPE Key is not a valid HyperLogLog string value.")]
    NotHyperLogLog,
    #[error("INVALIDOBJ Corrupted HLL object detected")]
    CorruptHyperLogLog,
    #[error("ERR reply exceeds maximum allowed size ({0} bytes)")]
    ReplyTooLarge(u32),
    #[error("ERR pattern exceeds maximum allowed size ({MAX_PATTERN_BYTES} bytes)")]
    PatternTooLong,
    #[error("ERR script exceeds maximum allowed size ({MAX_SCRIPT_BYTES} bytes)")]
    ScriptTooLarge,
    #[error("CORRUPT the stored {0}")]
    Format(#[from] FormatError),
    #[error("CORRUPT the latest version of the key may be in a damaged segment")]
    DamagedRecord,
    #[error("CORRUPT the stored reply is malformed")]
    MalformedReply,
}

impl CommandError {
    /// Returns a bounded form of a command name, for an error text.
    /// As in Valkey, it ends at the first NUL.
    pub fn quote_name(name: &[u8]) -> String {
        let name = name.split(|byte| *byte == 0).next().unwrap_or_default();
        String::from_utf8_lossy(&name[..name.len().min(MAX_QUOTED_BYTES)]).into_owned()
    }
}

pub(crate) type CommandResult<T = ()> = Result<T, CommandError>;
