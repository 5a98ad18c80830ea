//! Gives the `ONCE` of a transaction an element in the reply of `EXEC`, for the libraries that need one for
//! each queued command. The entry node adds it, so request records and forwarded requests do not depend on it.

use tierkv_commands::{Arguments, Command, CommandId, Protocol};

use super::Session;
use super::library::Library;
use super::write::Script;

impl Session {
    /// The reply has the element only where a program cannot work without it. The Python package names
    /// itself redis-py and needs the reply without it, but it never watches.
    pub(super) fn needs_once_element(&self, script: &Script, has_watch: bool) -> bool {
        match self.watch_guard.library {
            Library::Glide => true,
            Library::RedisPy => has_watch || self.is_watch_required(),
            Library::NodeRedis => (script.list_commands().zip(script.list_commands().skip(1)))
                .any(|(first, second)| is_conversion_wrong(first, second, self.protocol)),
            _ => false,
        }
    }
}

/// Without the element, node-redis converts the reply of each command as that of the one before it.
/// Returns whether that raises an error or destroys the reply.
fn is_conversion_wrong(
    (command, arguments): (&Command, Arguments<'_>),
    (next_command, next_arguments): (&Command, Arguments<'_>),
    protocol: Protocol,
) -> bool {
    use CommandId::*;
    let has_option =
        |name: &[u8]| arguments.skip(3).iter().any(|option| option.eq_ignore_ascii_case(name));
    match command.id {
        SScan | ZScan | ZPopMin | ZPopMax | ZMPop => true,
        ZRange | ZRangeByScore | ZRandMember | ZUnion | ZInter | ZDiff => has_option(b"withscores"),
        ZRank | ZRevRank => has_option(b"withscore"),
        ZMScore => protocol == Protocol::Resp2,
        // The conversion to a number keeps a number, which is also the usual reply of a script.
        ZAdd | ZIncrBy | ZScore => {
            protocol == Protocol::Resp2
                && !next_command.is_reply_storable(next_arguments)
                && !next_command.is_script()
                && next_command.id != ZScore
        }
        _ => false,
    }
}

/// Returns `reply` with `OK` as its first element, unless it is an error or nil.
pub(crate) fn add_once_element(reply: &[u8]) -> Vec<u8> {
    let split_array = || {
        let (header, elements) = reply.split_at(reply.iter().position(|byte| *byte == b'\n')? + 1);
        let count = std::str::from_utf8(header.strip_prefix(b"*")?).ok()?;
        Some((count.trim_end().parse::<usize>().ok()?, elements))
    };
    match split_array() {
        Some((count, elements)) => {
            [format!("*{}\r\n+OK\r\n", count + 1).as_bytes(), elements].concat()
        }
        None => reply.to_vec(),
    }
}
