//! Starts servers on this machine, for `tierkv bench compare` and `tierkv check`.

pub mod ports;
pub mod process;

use std::ffi::OsString;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

/// Returns a command of a tierkv `binary` that uses `bucket` on the S3 stand-in at `endpoint`.
///
/// The environment is cleared, so that the user's own credentials and settings never reach a test process.
pub fn create_command(binary: &Path, arguments: &[&str], bucket: &str, endpoint: &str) -> Command {
    let mut command = Command::new(binary);
    let is_inherited =
        |(name, _): &(OsString, _)| name.to_str().is_some_and(|name| name.starts_with("RUST_"));
    command.env_clear().envs(std::env::vars_os().filter(is_inherited));
    command.envs([
        ("AWS_ACCESS_KEY_ID", "check"),
        ("AWS_SECRET_ACCESS_KEY", "check"),
        ("AWS_REGION", "us-east-1"),
    ]);
    let store = format!("s3://{bucket}/cluster");
    command.args(arguments).args(["--store", &store, "--endpoint", endpoint]);
    command
}

/// Returns the environment variable for a flag of `serve`. The flag itself overrides it.
pub fn get_setting_variable(flag: &str) -> String {
    format!("TIERKV_{}", flag.to_uppercase().replace('-', "_"))
}

/// Polls `condition` until it holds. Returns false after `timeout`.
pub fn wait_until(timeout: Duration, mut condition: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + timeout;
    while !condition() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    true
}
