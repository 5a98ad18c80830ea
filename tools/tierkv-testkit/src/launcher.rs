//! The command lines of a local cluster: its store, its nodes and its tools.

use std::ffi::{OsStr, OsString};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, ensure};

pub const ACCESS_KEY: &str = "testaccess";
pub const SECRET_KEY: &str = "testsecret";

/// Returns a command whose environment holds only static credentials and the `RUST_` variables,
/// so that the user's own credentials and settings never reach a test process.
pub fn create_isolated_command(program: impl AsRef<OsStr>) -> Command {
    let mut command = Command::new(program);
    let is_inherited =
        |(name, _): &(OsString, _)| name.to_str().is_some_and(|name| name.starts_with("RUST_"));
    command.env_clear().envs(std::env::vars_os().filter(is_inherited));
    command.envs([
        ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ("AWS_REGION", "us-east-1"),
    ]);
    command
}

/// Runs `command` and returns its standard output. An exit status other than 0 is an error.
pub fn run_command(command: &mut Command) -> anyhow::Result<String> {
    let name =
        format!("{} {:?}", command.get_program().display(), Vec::from_iter(command.get_args()));
    let output = command.output().with_context(|| format!("cannot run {name}"))?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(output.status.success(), "{name} failed ({}): {stdout}{stderr}", output.status);
    Ok(stdout.into_owned())
}

/// Returns the command that runs the S3 stand-in of a tierkv `binary`.
pub fn create_stand_in_command(binary: &Path, address: SocketAddr, directory: &Path) -> Command {
    let mut command = create_isolated_command(binary);
    command.args(["s3sim", "--listen", &address.to_string(), "--dir"]).arg(directory);
    command
}

/// Returns the command that runs MinIO from `PATH`, without telemetry. Its objects are in
/// `directory/data`, and its certificates in `directory/certificates`.
pub fn create_minio_command(address: SocketAddr, directory: &Path) -> Command {
    let mut command = Command::new("minio");
    command
        .args(["server", "--quiet", "--address", &address.to_string()])
        .args(["--certs-dir", "certificates", "data"])
        .envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
        .envs(["MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE"].map(|name| (name, "off")))
        .current_dir(directory);
    command
}

/// A tierkv binary, and the location of a cluster's store.
#[derive(Clone)]
pub struct Launcher {
    pub binary: PathBuf,
    pub store_url: String,
    pub endpoint: String,
}

impl Launcher {
    pub fn new(binary: impl Into<PathBuf>, bucket: &str, store_address: SocketAddr) -> Self {
        Self {
            binary: binary.into(),
            store_url: format!("s3://{bucket}/cluster"),
            endpoint: format!("http://{store_address}"),
        }
    }

    /// Returns a command with `arguments` and the flags that name the store.
    pub fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = create_isolated_command(&self.binary);
        command.args(arguments).args(["--store", &self.store_url, "--endpoint", &self.endpoint]);
        command
    }

    /// `settings` are named as flags, and passed in the environment so that a flag overrides them.
    pub fn create_node_command(
        &self,
        node_id: &str,
        address: SocketAddr,
        cache_directory: &Path,
        settings: &[(&str, String)],
    ) -> Command {
        let mut command =
            self.create_command(&["serve", "--node-id", node_id, "--listen", &address.to_string()]);
        command.arg("--cache-dir").arg(cache_directory);
        for (flag, value) in settings {
            command.env(format!("TIERKV_{}", flag.to_uppercase().replace('-', "_")), value);
        }
        command
    }
}
