//! The `tierkv` command.

mod allocator;
mod cli;

use std::io::{ErrorKind, Write};
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: allocator::CachingAllocator = allocator::CachingAllocator;

fn main() -> ExitCode {
    let Err(error) = cli::run_command(std::env::args_os().collect()) else {
        return ExitCode::SUCCESS;
    };
    let (message, code) = match error.downcast_ref::<clap::Error>() {
        Some(usage)
            if usage.kind() == clap::error::ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand =>
        {
            usage.exit()
        }
        Some(usage) if !usage.use_stderr() => usage.exit(),
        Some(usage) => (cli::summarize_error(usage), 2),
        None => {
            // An error of the Redis client has the same text as its source.
            let mut causes = Vec::from_iter(error.chain().map(ToString::to_string));
            causes.dedup();
            (causes.join(": ").replace(char::is_control, " "), 1)
        }
    };
    // A reader such as `head` that closes the pipe has seen all that it needs.
    if error
        .downcast_ref::<std::io::Error>()
        .is_none_or(|error| error.kind() != ErrorKind::BrokenPipe)
    {
        let _ = writeln!(std::io::stderr(), "error: {message}");
    }
    ExitCode::from(code)
}
