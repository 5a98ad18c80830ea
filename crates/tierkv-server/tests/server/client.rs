//! A RESP client that shows each reply as one line, such as `*[$value :1 $null]`.

use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt, BufReader};

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// What [`Client::receive`] returns once the server has closed the connection.
pub const CLOSED: &str = "closed";

pub struct Client(pub BufReader<Box<dyn Stream>>);

/// Encodes commands whose arguments are separated by spaces.
pub fn encode_commands(commands: &[impl AsRef<str>]) -> Vec<u8> {
    let encode = |command: &str| {
        let arguments = command.split(' ').map(|text| format!("${}\r\n{text}\r\n", text.len()));
        format!("*{}\r\n{}", command.split(' ').count(), arguments.collect::<String>())
    };
    commands.iter().map(|command| encode(command.as_ref())).collect::<String>().into_bytes()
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
        let mut line = String::new();
        if self.0.read_line(&mut line).await.unwrap_or(0) == 0 {
            return CLOSED.into();
        }
        let (marker, text) = line.strip_suffix("\r\n").unwrap().split_at(1);
        match (marker, text.parse::<usize>()) {
            ("+" | "-" | ":", _) => format!("{marker}{text}"),
            ("$" | "=", Ok(length)) => {
                let mut value = vec![0; length + 2];
                self.0.read_exact(&mut value).await.unwrap();
                format!("{marker}{}", String::from_utf8_lossy(&value[..length]))
            }
            ("*" | "~" | "%" | ">", Ok(count)) => {
                let count = if marker == "%" { 2 * count } else { count };
                format!("{marker}[{}]", Box::pin(self.receive_replies(count)).await.join(" "))
            }
            _ => format!("{marker}null"),
        }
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
