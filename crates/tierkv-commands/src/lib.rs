//! The RESP codec, the command table and the data commands.
//!
//! This crate performs no I/O. A server parses a request with [`RequestParser`], looks it up with
//! [`resolve_command`], loads the keys that [`Command::get_keys`] names, and calls [`execute_read`]
//! or [`execute`]. `docs/reference/commands.md` lists the commands and limits.

mod arguments;
mod command;
mod data;
mod error;
mod execute;
mod float;
mod glob;
mod inline;
mod introspection;
mod key_access;
mod keyspace;
mod lookup;
mod number;
mod parser;
mod random;
mod reply;
mod request_skipper;
mod scan;
pub mod scan_cursor;
mod score;
mod script_call;
mod table;
mod used_expiry;
mod write_effect;

pub use arguments::{ArgumentBuffer, Arguments, OwnedArguments};
pub use command::{Command, CommandKind, KeyRange, Role};
pub use data::collections::MAX_REPEATED_COUNT;
pub use data::import::{ImportOutcome, ImportRow, MirroredDeletes};
pub use error::CommandError;
pub use execute::{execute, execute_read};
pub use glob::{GlobPattern, MAX_PATTERN_BYTES};
pub use introspection::execute_command_introspection;
pub use key_access::KeyAccess;
pub use keyspace::{Keyspace, MemoryKeyspace};
pub use lookup::{find_command, resolve_command};
pub use number::parse_integer;
pub use parser::{Frame, ProtocolError, RequestLimits, RequestParser};
pub use random::run_with_seed;
pub use reply::{MAX_REPLY_BYTES, Protocol, ReplyWriter, list_element_offsets};
pub use request_skipper::RequestSkipper;
pub use scan::{ScanOptions, write_scan_header};
pub use score::{format_score, parse_score};
pub use script_call::{MAX_SCRIPT_BYTES, ScriptCall};
pub use table::{COMMANDS, CommandId};
pub use write_effect::{WriteEffect, WriteKind};
