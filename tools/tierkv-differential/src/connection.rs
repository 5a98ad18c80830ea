//! A blocking RESP client that keeps the exact type of each reply. It shares no code with the
//! reply writer that it checks.

use std::io::{self, BufReader, Read, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use tierkv_commands::Protocol;
use tierkv_testkit::resp::write_command;

use crate::{Reply, Request, Target};

pub(super) const IO_TIMEOUT: Duration = Duration::from_secs(60);

/// A connection to one server. It does not follow `MOVED`.
pub struct Connection<S>(BufReader<S>);

impl Connection<TcpStream> {
    pub fn connect(address: impl ToSocketAddrs, protocol: Protocol) -> io::Result<Self> {
        let stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(IO_TIMEOUT))?;
        stream.set_write_timeout(Some(IO_TIMEOUT))?;
        Self::new(stream, protocol)
    }
}

impl<S: Read + Write> Connection<S> {
    pub fn new(stream: S, protocol: Protocol) -> io::Result<Self> {
        let mut connection = Self(BufReader::new(stream));
        match connection.call(&["HELLO", if protocol == Protocol::Resp3 { "3" } else { "2" }])? {
            Reply::Aggregate(..) => Ok(connection),
            reply => Err(io::Error::other(format!("HELLO returned {reply}"))),
        }
    }

    /// Sends one request and returns its reply.
    pub fn call(&mut self, arguments: &[impl AsRef<[u8]>]) -> io::Result<Reply> {
        let mut bytes = Vec::new();
        write_command(&mut bytes, arguments);
        self.send_bytes(&bytes)
    }

    /// Sends `bytes` unchanged and returns the next reply.
    pub fn send_bytes(&mut self, bytes: &[u8]) -> io::Result<Reply> {
        self.0.get_mut().write_all(bytes)?;
        Reply::read_from(&mut self.0)
    }
}

impl<S: Read + Write> Target for Connection<S> {
    fn execute_pipeline(&mut self, requests: &[Request]) -> io::Result<Vec<Reply>> {
        let mut bytes = Vec::new();
        requests.iter().for_each(|request| write_command(&mut bytes, &request.arguments));
        self.0.get_mut().write_all(&bytes)?;
        requests.iter().map(|_| Reply::read_from(&mut self.0)).collect()
    }
}
