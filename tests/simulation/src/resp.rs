//! A connection that a node may close at any byte.

use tierkv_testkit::async_client::encode_commands;
use tierkv_testkit::resp::{Frame, parse_frame};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Null,
    Integer(u64),
    /// A simple or bulk string, or a negative integer.
    Text(String),
    Error(String),
    Array(Vec<Reply>),
}

impl From<Frame<'_>> for Reply {
    fn from(frame: Frame<'_>) -> Self {
        let decode = |bytes| String::from_utf8_lossy(bytes).into_owned();
        match frame {
            Frame::Simple(text) | Frame::Bulk(text) => Self::Text(decode(text)),
            Frame::Error(text) => Self::Error(decode(text)),
            Frame::Integer(value) => {
                u64::try_from(value).map_or_else(|_| Self::Text(value.to_string()), Self::Integer)
            }
            Frame::Null => Self::Null,
            Frame::Array(elements) => Self::Array(elements.iter().map(Self::from).collect()),
        }
    }
}

impl Reply {
    pub fn requests_reconnect(&self) -> bool {
        matches!(self, Self::Error(error) if error.ends_with("; reconnect"))
    }

    pub fn is_redirect(&self) -> bool {
        matches!(self, Self::Error(error) if error.starts_with("MOVED") || error.starts_with("TRYAGAIN"))
    }
}

pub struct Connection<S = DuplexStream> {
    stream: S,
    input: Vec<u8>,
}

impl Connection {
    pub fn new(stream: DuplexStream) -> Self {
        Self { stream, input: Vec::with_capacity(1024) }
    }

    /// Sends commands whose arguments are separated by spaces. Returns false if the node closed
    /// the connection.
    pub async fn send_commands(&mut self, commands: impl Iterator<Item = &String>) -> bool {
        let output = encode_commands(&commands.collect::<Vec<_>>());
        self.stream.write_all(&output).await.is_ok()
    }

    /// Ends the node's input, as a FIN does, while its replies can still be delivered.
    pub async fn close_sending_half(&mut self) {
        self.stream.shutdown().await.expect("an in-memory stream shuts down without I/O");
    }

    /// Separates the directions, so that a client can receive while it sends.
    pub fn split_stream(self) -> (Connection<ReadHalf<DuplexStream>>, WriteHalf<DuplexStream>) {
        let (stream, writer) = tokio::io::split(self.stream);
        (Connection { stream, input: self.input }, writer)
    }
}

impl<S: AsyncRead + Unpin> Connection<S> {
    /// Returns `None` once the node has closed the connection.
    pub async fn receive_reply(&mut self) -> Option<Reply> {
        loop {
            if let Some((frame, length)) =
                parse_frame(&self.input).expect("a node sends valid RESP2")
            {
                let reply = frame.into();
                self.input.drain(..length);
                return Some(reply);
            }
            self.stream.read_buf(&mut self.input).await.ok().filter(|length| *length > 0)?;
        }
    }
}
