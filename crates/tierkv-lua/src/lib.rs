//! A sandboxed Lua 5.1 interpreter for `EVAL`.
//!
//! This crate performs no I/O. [`run_script`] sends a script's commands to a [`Host`], which undoes
//! them if the script fails. Each call starts from a copy of the heap that compilation left, so calls
//! share no state. `journal/lua-scripts.md` has the design.

mod budget;
mod context;
mod heap;
mod interpreter;
mod libraries;
mod memory_limit;
mod replies;
mod shebang;
mod state;

use sha1::{Digest, Sha1};
use tierkv_commands::{Arguments, Command, ReplyWriter};

pub use self::budget::{Budget, CpuClock, MAX_STEP_COUNT};
pub use self::interpreter::{check_script, run_script};
pub use self::memory_limit::{MemoryReservation, SharedMemory};

/// The SHA-1 of a script's text, in lowercase hexadecimal.
pub type ScriptDigest = [u8; 40];

pub fn compute_digest(text: &[u8]) -> ScriptDigest {
    let mut digest = [0; 40];
    hex::encode_to_slice(Sha1::digest(text), &mut digest).expect("SHA-1 has 20 bytes");
    digest
}

/// Accepts both cases.
pub fn parse_digest(text: &[u8]) -> Option<ScriptDigest> {
    let digest = ScriptDigest::try_from(text).ok()?;
    digest.iter().all(u8::is_ascii_hexdigit).then(|| digest.map(|digit| digit.to_ascii_lowercase()))
}

/// Returns the end of the names of the scripts that are loaded while the generation object has `etag`.
pub fn get_generation_suffix(etag: &[u8]) -> String {
    format!("-{}", compute_digest(etag).escape_ascii())
}

/// Returns the digest in the name of a stored script, which is `DIGEST` or `DIGEST-GENERATION`.
pub fn parse_script_name(name: &str) -> Option<ScriptDigest> {
    let parse =
        |text: &str| parse_digest(text.as_bytes()).filter(|digest| digest == text.as_bytes());
    match name.split_once('-') {
        Some((digest, generation)) => parse(generation).and(parse(digest)),
        None => parse(name),
    }
}

/// The environment of one script call.
pub trait Host {
    /// Returns the error reply if the script must not run this command on these keys.
    fn check_access(&self, command: &Command, arguments: Arguments<'_>)
    -> Result<(), &'static str>;

    /// Reports that the script called a command which failed [`Self::check_access`].
    fn report_refusal(&mut self, _command: &Command, _arguments: Arguments<'_>) {}

    /// Runs a command that passed [`Self::check_access`], and returns its work as a number of copied
    /// bytes. `None` ends the script, which cannot catch that.
    fn run_command(
        &mut self,
        command: &'static Command,
        arguments: Arguments<'_>,
        writer: &mut ReplyWriter<'_>,
    ) -> Option<u64>;

    /// Returns the seed of `math.random`.
    fn create_seed(&mut self) -> u64;
}

/// How a script call ended. Its reply is written in each case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// The reply holds only numbers, booleans, nulls and `OK`.
    ReturnedNumbers,
    /// The reply holds a string, which may be stored data.
    ReturnedString,
    /// The reply is an error, and the caller must undo the script's commands.
    Failed,
    /// Like [`Self::Failed`] with the reply `OOM`, because the node lacks memory. A later call may succeed.
    NoMemory,
}
