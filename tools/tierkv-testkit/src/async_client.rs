//! A client for any stream, which shows each reply as one line, such as `*[$value :1 $null]`.

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, AsyncWriteExt, BufReader};

use crate::exact_reply::ExactReply;
use crate::resp::write_command;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// What [`Client::receive`] returns once the server has closed the connection.
pub const CLOSED: &str = "closed";

pub struct Client(pub BufReader<Box<dyn Stream>>);

/// Encodes commands whose arguments are separated by spaces.
pub fn encode_commands(commands: &[impl AsRef<str>]) -> Vec<u8> {
    let mut output = Vec::new();
    for command in commands {
        write_command(&mut output, &command.as_ref().split(' ').collect::<Vec<_>>());
    }
    output
}

impl Client {
    pub fn new(stream: impl Stream + 'static) -> Self {
        Self(BufReader::new(Box::new(stream)))
    }

    pub async fn send_bytes(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
        self.0.flush().await.unwrap();
    }

    pub async fn send(&mut self, commands: &[impl AsRef<str>]) {
        self.send_bytes(&encode_commands(commands)).await;
    }

    pub async fn receive(&mut self) -> String {
        if self.0.fill_buf().await.unwrap_or_default().is_empty() {
            return CLOSED.into();
        }
        format!("{:#}", ExactReply::read_async(&mut self.0).await.unwrap())
    }

    pub async fn receive_replies(&mut self, count: usize) -> Vec<String> {
        let mut replies = Vec::new();
        for _ in 0..count {
            replies.push(self.receive().await);
        }
        replies
    }

    /// Sends every command before it reads, as redis-py does.
    pub async fn run_pipeline(&mut self, commands: &[impl AsRef<str>]) -> Vec<String> {
        self.send(commands).await;
        self.receive_replies(commands.len()).await
    }

    pub async fn call(&mut self, command: &str) -> String {
        self.run_pipeline(&[command]).await.remove(0)
    }

    /// Runs a pipeline of commands with their expected replies. An expected error is a prefix.
    pub async fn check_pipeline(&mut self, steps: &[(&str, &str)]) {
        let commands: Vec<_> = steps.iter().map(|(command, _)| command).collect();
        for ((command, expected), actual) in steps.iter().zip(self.run_pipeline(&commands).await) {
            let is_expected_error = expected.starts_with('-') && actual.starts_with(expected);
            assert!(
                is_expected_error || actual == *expected,
                "{command}: {actual}, not {expected}"
            );
        }
    }

    /// Runs the steps as one pipeline, or each after the previous reply.
    pub async fn check_steps(&mut self, is_pipelined: bool, steps: &[(&str, &str)]) {
        for chunk in steps.chunks(if is_pipelined { steps.len() } else { 1 }) {
            self.check_pipeline(chunk).await;
        }
    }
}
