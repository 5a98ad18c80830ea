//! A pipelining client of the endpoint, which moves to the next node when its connection fails.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tierkv_testkit::client::{self, Client as Connection, Credentials};
use tierkv_testkit::ports::get_proxy_address;
use tierkv_testkit::resp::write_command;

use super::wait_until;

const PIPELINE_LENGTH: usize = 1000;

pub fn connect(address: SocketAddr) -> io::Result<Connection> {
    Connection::connect(address, &Credentials::default(), Duration::from_secs(30))
}

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Nil,
    Integer(i64),
    Text(String),
    /// The error code, a space and the message.
    Error(String),
}

impl Reply {
    fn from_scalar(reply: client::Reply) -> Self {
        match reply {
            client::Reply::Null => Self::Nil,
            client::Reply::Integer(integer) => Self::Integer(integer),
            client::Reply::Error(message) => Self::Error(message),
            client::Reply::Array(elements) => Self::Text(format!("{elements:?}")),
            text => Self::Text(text.as_text().expect("the reply is UTF-8 text").to_owned()),
        }
    }

    pub fn get_error_code(&self) -> Option<&str> {
        match self {
            Self::Error(text) => text.split(' ').next(),
            _ => None,
        }
    }
}

impl From<Option<&String>> for Reply {
    fn from(value: Option<&String>) -> Self {
        value.cloned().map_or(Self::Nil, Self::Text)
    }
}

pub struct Client {
    /// The nodes' endpoints. The first is in use.
    addresses: Vec<SocketAddr>,
    connection: Option<Connection>,
    /// The codes after which a command is sent again.
    pub retried_codes: Vec<&'static str>,
}

impl Client {
    pub fn new(direct_addresses: &[SocketAddr]) -> Self {
        let addresses = direct_addresses.iter().copied().map(get_proxy_address).collect();
        Self { addresses, connection: None, retried_codes: vec!["UNAVAILABLE", "INDETERMINATE"] }
    }

    /// Returns a client of Valkey servers, which sends a redirected command to each of them in turn.
    pub fn for_valkey(addresses: &[SocketAddr]) -> Self {
        Self {
            addresses: addresses.into(),
            connection: None,
            retried_codes: vec!["MOVED", "CLUSTERDOWN"],
        }
    }

    fn send_pipeline(&mut self, commands: &[&[String]]) -> io::Result<Vec<Reply>> {
        let mut connection =
            self.connection.take().map_or_else(|| connect(self.addresses[0]), Ok)?;
        let mut replies = Vec::new();
        for chunk in commands.chunks(PIPELINE_LENGTH) {
            let mut bytes = Vec::new();
            chunk.iter().for_each(|words| write_command(&mut bytes, words));
            connection.send(&bytes)?;
            for _ in chunk {
                replies.push(Reply::from_scalar(connection.receive()?));
            }
        }
        if replies.iter().any(|reply| reply.get_error_code() == Some("MOVED")) {
            self.addresses.rotate_left(1);
            return Ok(replies);
        }
        let requests_reconnect =
            |reply: &Reply| matches!(reply, Reply::Error(text) if text.ends_with("; reconnect"));
        self.connection = (!replies.iter().any(requests_reconnect)).then_some(connection);
        Ok(replies)
    }

    /// Runs `commands`. They may be sent more than once.
    pub fn run_commands(&mut self, commands: &[Vec<String>]) -> Vec<Reply> {
        let mut replies: Vec<Option<Reply>> = vec![None; commands.len()];
        wait_until("every command has a reply", || {
            let indexes: Vec<_> =
                (0..commands.len()).filter(|index| replies[*index].is_none()).collect();
            let batch: Vec<&[String]> = indexes.iter().map(|index| &*commands[*index]).collect();
            let Ok(batch_replies) = self.send_pipeline(&batch) else {
                self.addresses.rotate_left(1);
                return false;
            };
            for (index, reply) in indexes.into_iter().zip(batch_replies) {
                if !reply.get_error_code().is_some_and(|code| self.retried_codes.contains(&code)) {
                    replies[index] = Some(reply);
                }
            }
            replies.iter().all(Option::is_some)
        });
        replies.into_iter().flatten().collect()
    }

    pub fn run_command(&mut self, words: &[&str]) -> Reply {
        self.run_commands(&[words.iter().map(|word| word.to_string()).collect()]).remove(0)
    }

    pub fn read_keys<'a>(&mut self, keys: impl IntoIterator<Item = &'a String>) -> Vec<Reply> {
        let commands: Vec<_> =
            keys.into_iter().map(|key| vec!["GET".into(), key.clone()]).collect();
        self.run_commands(&commands)
    }
}
