//! A blocking connection, for topology queries, statistics and other low-rate requests.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream, ToSocketAddrs};
use std::time::Duration;

use anyhow::Context;

use crate::resp::{Frame, parse_frame, write_command};

pub const DIRECT_ROUTING_COMMAND: [&str; 3] = ["CLIENT", "ROUTING", "DIRECT"];

/// An owned reply.
#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Simple(String),
    Error(String),
    Integer(i64),
    Bulk(Vec<u8>),
    Null,
    Array(Vec<Reply>),
}

impl From<Frame<'_>> for Reply {
    fn from(frame: Frame<'_>) -> Self {
        match frame {
            Frame::Simple(text) => Self::Simple(String::from_utf8_lossy(text).into_owned()),
            Frame::Error(text) => Self::Error(String::from_utf8_lossy(text).into_owned()),
            Frame::Integer(value) => Self::Integer(value),
            Frame::Bulk(bytes) => Self::Bulk(bytes.to_vec()),
            Frame::Null => Self::Null,
            Frame::Array(elements) => Self::Array(elements.iter().map(Self::from).collect()),
        }
    }
}

impl Reply {
    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Simple(text) => Some(text),
            Self::Bulk(bytes) => std::str::from_utf8(bytes).ok(),
            _ => None,
        }
    }
}

/// Command-line options for AUTH.
#[derive(Clone, Default, clap::Args)]
pub struct Credentials {
    /// User name for AUTH
    #[arg(long, env = "TIERKV_USER", requires = "password")]
    pub user: Option<String>,
    /// Password for AUTH; prefer the environment variable, which other users cannot list
    #[arg(long, env = "TIERKV_PASSWORD", hide_env_values = true)]
    pub password: Option<String>,
}

impl std::fmt::Debug for Credentials {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Credentials").field("user", &self.user).finish_non_exhaustive()
    }
}

impl Credentials {
    /// Returns the AUTH command, or `None` without a password.
    pub fn get_command(&self) -> Option<Vec<&str>> {
        let password = self.password.as_deref()?;
        Some(["AUTH"].into_iter().chain(self.user.as_deref()).chain([password]).collect())
    }
}

pub fn resolve_address(address: &str) -> anyhow::Result<SocketAddr> {
    let addresses = address
        .to_socket_addrs()
        .with_context(|| format!("cannot resolve {address:?} as HOST:PORT"))?;
    // Servers listen on 127.0.0.1 by default, while `localhost` often resolves to ::1 first.
    addresses
        .min_by_key(SocketAddr::is_ipv6)
        .with_context(|| format!("{address:?} has no IP address"))
}

pub struct Client {
    stream: TcpStream,
    input: Vec<u8>,
}

impl Client {
    /// Connects and authenticates. `timeout` limits the connect and each later socket operation.
    pub fn connect(
        address: SocketAddr,
        credentials: &Credentials,
        timeout: Duration,
    ) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&address, timeout)?;
        stream.set_nodelay(true)?;
        let mut client = Self { stream, input: Vec::new() };
        client.set_timeout(timeout)?;
        if let Some(command) = credentials.get_command()
            && let Reply::Error(message) = client.execute(&command)?
        {
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, message));
        }
        Ok(client)
    }

    /// Allows writes on tierkv's direct port. Other servers reply with an error, and need no declaration.
    pub fn declare_direct_routing(&mut self) -> io::Result<()> {
        self.execute(&DIRECT_ROUTING_COMMAND).map(drop)
    }

    pub fn into_stream(self) -> TcpStream {
        self.stream
    }

    pub fn set_timeout(&mut self, timeout: Duration) -> io::Result<()> {
        self.stream.set_read_timeout(Some(timeout))?;
        self.stream.set_write_timeout(Some(timeout))
    }

    /// Sends encoded commands without reading their replies.
    pub fn send(&mut self, commands: &[u8]) -> io::Result<()> {
        self.stream.write_all(commands)
    }

    pub fn receive(&mut self) -> io::Result<Reply> {
        loop {
            if let Some((frame, length)) = parse_frame(&self.input)? {
                let reply = frame.into();
                self.input.drain(..length);
                return Ok(reply);
            }
            let mut chunk = [0; 16 << 10];
            match self.stream.read(&mut chunk) {
                Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Ok(length) => self.input.extend_from_slice(&chunk[..length]),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
    }

    pub fn execute(&mut self, arguments: &[impl AsRef<[u8]>]) -> io::Result<Reply> {
        let mut command = Vec::new();
        write_command(&mut command, arguments);
        self.send(&command)?;
        self.receive()
    }

    /// Returns the reply to `TIERKV STATUS`.
    pub fn fetch_status(&mut self) -> io::Result<serde_json::Value> {
        match self.execute(&["TIERKV", "STATUS"])? {
            Reply::Bulk(text) => Ok(serde_json::from_slice(&text)?),
            reply => Err(io::Error::other(format!("TIERKV STATUS returned {reply:?}"))),
        }
    }

    /// Returns the numeric fields of INFO.
    pub fn get_info(&mut self) -> io::Result<BTreeMap<String, f64>> {
        let reply = self.execute(&["INFO"])?;
        let fields =
            reply.as_text().unwrap_or_default().lines().filter_map(|line| line.split_once(':'));
        Ok(fields
            .filter_map(|(name, value)| Some((name.to_owned(), value.parse().ok()?)))
            .collect())
    }
}
