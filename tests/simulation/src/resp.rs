//! The client side of RESP2.

use std::io::Write;

use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Reply {
    Null,
    Integer(u64),
    /// A simple or bulk string.
    Text(String),
    Error(String),
    Array(Vec<Reply>),
}

/// Returns the first reply of `input` and removes it, or `None` if it is incomplete.
fn parse_reply(input: &mut &[u8]) -> Option<Reply> {
    let line_length = memchr::memchr(b'\n', input)? + 1;
    let line = input.split_off(..line_length)?;
    let text = String::from_utf8_lossy(&line[1..line_length - 2]);
    Some(match (line[0], text.parse::<usize>()) {
        (b':', Ok(value)) => Reply::Integer(value as u64),
        (b'-', _) => Reply::Error(text.into()),
        (b'$', Ok(length)) => {
            Reply::Text(String::from_utf8_lossy(&input.split_off(..length + 2)?[..length]).into())
        }
        (b'*', Ok(count)) => {
            Reply::Array((0..count).map(|_| parse_reply(input)).collect::<Option<_>>()?)
        }
        (b'$' | b'*', Err(_)) => Reply::Null,
        _ => Reply::Text(text.into()),
    })
}

pub struct Connection {
    stream: DuplexStream,
    input: Vec<u8>,
}

impl Connection {
    pub fn new(stream: DuplexStream) -> Self {
        Self { stream, input: Vec::with_capacity(1024) }
    }

    /// Sends commands whose arguments are separated by spaces. Returns false if the node closed
    /// the connection.
    pub async fn send_commands(&mut self, commands: impl Iterator<Item = &String>) -> bool {
        let mut output = Vec::with_capacity(256);
        for command in commands {
            let _ = write!(output, "*{}\r\n", command.split(' ').count());
            for argument in command.split(' ') {
                let _ = write!(output, "${}\r\n{argument}\r\n", argument.len());
            }
        }
        self.stream.write_all(&output).await.is_ok()
    }

    /// Ends the node's input, as a FIN does, while its replies can still be delivered.
    pub async fn close_sending_half(&mut self) {
        self.stream.shutdown().await.expect("an in-memory stream shuts down without I/O");
    }

    /// Returns `None` once the node has closed the connection.
    pub async fn receive_reply(&mut self) -> Option<Reply> {
        loop {
            let mut remaining = &self.input[..];
            if let Some(reply) = parse_reply(&mut remaining) {
                self.input.drain(..self.input.len() - remaining.len());
                return Some(reply);
            }
            self.stream.read_buf(&mut self.input).await.ok().filter(|length| *length > 0)?;
        }
    }
}
