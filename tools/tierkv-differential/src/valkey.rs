//! Runs `valkey-server` from `PATH` as the reference.

use std::io;
use std::os::unix::net::UnixStream;
use std::process::Command;

use tempfile::TempDir;
use tierkv_commands::Protocol;
use tierkv_testkit::process::Process;
use tierkv_testkit::wait_until;

use super::connection::{Connection, IO_TIMEOUT};

const SOCKET_NAME: &str = "valkey.sock";

/// An empty Valkey on a private Unix socket, stopped on drop. The replies are those of Valkey 9.1
/// on x86-64.
pub struct ValkeyServer {
    _process: Process,
    directory: TempDir,
}

impl ValkeyServer {
    pub fn start() -> io::Result<Self> {
        let directory = tempfile::tempdir()?;
        let mut command = Command::new("valkey-server");
        command
            .args(["--port", "0", "--save", "", "--unixsocket", SOCKET_NAME])
            .current_dir(&directory);
        let process = Process::spawn_logged(command, &directory.path().join("valkey.log"));
        Ok(Self { _process: process.map_err(io::Error::other)?, directory })
    }

    /// Connects, waiting until the server listens.
    pub fn connect(&self, protocol: Protocol) -> io::Result<Connection<UnixStream>> {
        let path = self.directory.path().join(SOCKET_NAME);
        wait_until(IO_TIMEOUT, || UnixStream::connect(&path).is_ok());
        let stream = UnixStream::connect(&path)?;
        stream.set_read_timeout(Some(IO_TIMEOUT))?;
        Connection::new(stream, protocol)
    }
}
