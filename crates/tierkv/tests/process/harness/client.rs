//! A pipelining cluster client that shows every error other than a redirection.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use tierkv_format::get_slot;
use tierkv_testkit::client::{self, Client as Connection, Credentials};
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
    addresses: Vec<SocketAddr>,
    /// Indexes into `addresses`.
    owners: HashMap<u16, usize>,
    connections: HashMap<usize, Connection>,
    /// The codes after which a command is sent again, besides `MOVED`.
    pub retried_codes: Vec<&'static str>,
}

impl Client {
    pub fn new(addresses: &[SocketAddr]) -> Self {
        let addresses = addresses.to_vec();
        let retried_codes = vec!["TRYAGAIN", "UNAVAILABLE", "INDETERMINATE"];
        Self { addresses, owners: HashMap::new(), connections: HashMap::new(), retried_codes }
    }

    fn send_pipeline(&mut self, node: usize, commands: &[&[String]]) -> io::Result<Vec<Reply>> {
        let mut connection = match self.connections.remove(&node) {
            Some(connection) => connection,
            None => connect(self.addresses[node])?,
        };
        let mut replies = Vec::new();
        for chunk in commands.chunks(PIPELINE_LENGTH) {
            let mut bytes = Vec::new();
            chunk.iter().for_each(|words| write_command(&mut bytes, words));
            connection.send(&bytes)?;
            for _ in chunk {
                replies.push(Reply::from_scalar(connection.receive()?));
            }
        }
        self.connections.insert(node, connection);
        Ok(replies)
    }

    /// Runs `commands`, whose second word is a key. They may be sent more than once.
    pub fn run_commands(&mut self, commands: &[Vec<String>]) -> Vec<Reply> {
        let mut replies: Vec<Option<Reply>> = vec![None; commands.len()];
        let get_command_slot = |index: usize| get_slot(commands[index][1].as_bytes());
        wait_until("every command has a reply", || {
            let mut batches: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
            for index in (0..commands.len()).filter(|index| replies[*index].is_none()) {
                let node = *self.owners.entry(get_command_slot(index)).or_default();
                batches.entry(node).or_default().push(index);
            }
            for (node, indexes) in batches {
                let batch: Vec<&[String]> =
                    indexes.iter().map(|index| &*commands[*index]).collect();
                let Ok(batch_replies) = self.send_pipeline(node, &batch) else {
                    let next_node = (node + 1) % self.addresses.len();
                    self.owners
                        .extend(indexes.iter().map(|index| (get_command_slot(*index), next_node)));
                    continue;
                };
                for (index, reply) in indexes.into_iter().zip(batch_replies) {
                    match (reply.get_error_code(), &reply) {
                        (Some("MOVED"), Reply::Error(text)) => {
                            let owner = self
                                .addresses
                                .iter()
                                .position(|address| text.ends_with(&address.to_string()));
                            self.owners.insert(get_command_slot(index), owner.unwrap());
                        }
                        (Some(code), _) if self.retried_codes.contains(&code) => {}
                        _ => replies[index] = Some(reply),
                    }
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
