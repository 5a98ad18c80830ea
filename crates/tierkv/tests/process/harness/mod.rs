//! Real `tierkv` processes on a real object store.
//!
//! The store is the stand-in, or MinIO if `TIERKV_TEST_STORE=minio`.

mod client;
mod cluster;
mod store;

use std::process::Command;
use std::time::Duration;

pub use client::{Client, Reply, connect};
pub use cluster::{Cluster, SMALL_SIZE_FLAGS};
pub use store::{ObjectStore, StoreKind};
use tierkv_testkit::launcher::{create_isolated_command, run_command};
pub use tierkv_testkit::process::Process;

const BINARY: &str = env!("CARGO_BIN_EXE_tierkv");
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

/// Returns a `tierkv` command with static credentials and no other settings.
pub fn create_command() -> Command {
    create_isolated_command(BINARY)
}

/// Runs `command`, which must succeed, and returns its standard output.
#[track_caller]
pub fn run_to_success(command: &mut Command) -> String {
    run_command(command).unwrap()
}

/// Runs `command`, which must fail with a one-line error, and returns that line.
#[track_caller]
pub fn run_to_error(command: &mut Command) -> String {
    let output = command.output().unwrap();
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "{command:?}: {}", output.status);
    assert!(stderr.starts_with("error: ") && stderr.lines().count() == 1, "{command:?}: {stderr}");
    stderr
}

#[track_caller]
pub fn wait_until(description: &str, condition: impl FnMut() -> bool) {
    let is_met = tierkv_testkit::wait_until(WAIT_TIMEOUT, condition);
    assert!(is_met, "timed out waiting until {description}");
}
