//! The commands for each operation of a history, and the meaning of their replies.

use tierkv_history::{Operation, Outcome, Response};

use crate::parameters::Parameters;
use crate::resp::Reply;

/// How one key of the history is stored.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum KeyKind {
    String,
    /// A hash with two equal fields.
    Hash,
    /// Two strings that are always written together.
    Pair,
    Counter,
}

impl KeyKind {
    /// Keys 0, 3, 5 and 6 of every eight are strings, 1 is a counter, 2 and 7 hashes, and 4 a pair.
    pub fn from_key(key: u64) -> Self {
        match key % 8 {
            1 => Self::Counter,
            2 | 7 => Self::Hash,
            4 => Self::Pair,
            _ => Self::String,
        }
    }
}

#[derive(Clone, Copy, Debug)]
pub struct RequestId {
    pub number: u64,
    /// The time in the ID, which makes it a UUIDv7.
    pub unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Request {
    pub key: u64,
    pub operation: Operation,
    pub id: Option<RequestId>,
    /// Selects ERASE instead of DEL, and MULTI instead of MSET.
    pub is_alternative: bool,
}

pub fn get_key_name(parameters: &Parameters, key: u64) -> String {
    format!("{{t{}}}{key}", key % parameters.tag_count)
}

fn encode_value(parameters: &Parameters, key: u64, value: u64) -> String {
    let hash = value.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 32;
    format!("{value}.{key}.{}", "x".repeat((hash % (parameters.max_padding_bytes + 1)) as usize))
}

impl Request {
    pub fn new(key: u64, operation: Operation) -> Self {
        Self { key, operation, id: None, is_alternative: false }
    }

    pub fn with_id(self, number: u64) -> Self {
        Self { id: Some(RequestId { number, unix_ms: None }), ..self }
    }

    pub fn encode_commands(&self, parameters: &Parameters) -> Vec<String> {
        use {KeyKind as Kind, Operation::*};
        let (kind, name) = (KeyKind::from_key(self.key), get_key_name(parameters, self.key));
        let value = self.operation.get_written_value();
        let value = value.map_or(String::new(), |value| encode_value(parameters, self.key, value));
        let once = self.id.map(|RequestId { number, unix_ms }| match unix_ms {
            Some(ms) => {
                format!("ONCE {name} {:08x}-{:04x}-7000-8000-{number:012x}", ms >> 16, ms & 0xffff)
            }
            None => format!("ONCE {name} id{number}"),
        });
        let create_transaction = |commands: &[String]| {
            [&["MULTI".into()], once.as_slice(), commands, &["EXEC".into()]].concat()
        };
        let delete = if self.is_alternative { "ERASE" } else { "DEL" };
        let command = match (self.operation, kind) {
            (Read, Kind::Hash) => format!("HMGET {name} a b"),
            (Read, Kind::Pair) => format!("MGET {name} {name}b"),
            (Read, _) => format!("GET {name}"),
            (Write { .. }, Kind::Hash) => format!("HSET {name} a {value} b {value}"),
            (Write { .. }, Kind::Pair) if self.is_alternative => {
                let commands = [format!("SET {name} {value}"), format!("SET {name}b {value}")];
                return create_transaction(&commands);
            }
            (Write { .. }, Kind::Pair) => format!("MSET {name} {value} {name}b {value}"),
            (Write { .. }, _) => format!("SET {name} {value}"),
            (WriteExpiring { ttl_us, .. }, _) => format!("SET {name} {value} PX {}", ttl_us / 1000),
            (WriteIfAbsent { .. }, Kind::Pair) => format!("MSETNX {name} {value} {name}b {value}"),
            (WriteIfAbsent { .. }, _) => format!("SETNX {name} {value}"),
            (Swap { .. }, _) => format!("SET {name} {value} GET"),
            (CompareAndSwap { .. }, _) => {
                return create_transaction(&[format!("SET {name} {value}")]);
            }
            (Delete, Kind::Pair) => format!("{delete} {name} {name}b"),
            (Delete, _) => format!("{delete} {name}"),
            // The block of one key must refuse the whole write of a pair.
            (Erase, Kind::Pair) if !self.is_alternative => {
                return create_transaction(&[format!("ERASE {name}"), format!("DEL {name}b")]);
            }
            (Erase, Kind::Pair) => format!("ERASE {name} {name}b"),
            (Erase, _) => format!("ERASE {name}"),
            (Unblock, _) => format!("TIERKV UNBLOCK {name}"),
            (Increment, _) => format!("INCR {name}"),
        };
        vec![once.map_or(command.clone(), |once| format!("{once} {command}"))]
    }

    /// Interprets the reply to the last command. Returns `None` for an undocumented error.
    pub fn decode_outcome(&self, parameters: &Parameters, reply: &Reply) -> Option<Outcome> {
        let Reply::Error(error) = reply else {
            let response = self.decode_response(parameters, reply);
            return Some(Outcome::Completed(response.unwrap_or(Response::Invalid)));
        };
        match error.split(' ').next()? {
            "ERASED" => Some(Outcome::Completed(Response::Erased)),
            "MOVED" | "TRYAGAIN" | "OOM" | "UNAVAILABLE" | "CORRUPT" | "EXECABORT" => {
                Some(Outcome::Refused)
            }
            "NOWATCH" => Some(Outcome::Refused),
            // No simulated client reuses a request ID for another request.
            "EXPIREDID" if error.contains("already ran") => {
                let response = Response::for_expired_reply(parameters.has_erase_blocks());
                self.id.map(|_| Outcome::Completed(response))
            }
            "EXPIREDID" => self.id?.unix_ms.map(|_| Outcome::Refused),
            "INDETERMINATE" => Some(Outcome::Indeterminate),
            _ => None,
        }
    }

    fn decode_response(&self, parameters: &Parameters, reply: &Reply) -> Option<Response> {
        use Operation::*;
        let key_count = if KeyKind::from_key(self.key) == KeyKind::Pair { 2 } else { 1 };
        Some(match (self.operation, reply) {
            (Read, Reply::Array(values)) if values.len() == 2 && values[0] == values[1] => {
                Response::Value(self.decode_value(parameters, &values[0])?)
            }
            (Read | Swap { .. }, _) => Response::Value(self.decode_value(parameters, reply)?),
            (Write { .. } | WriteExpiring { .. }, _) if *reply != Reply::Null => Response::Done,
            (Erase, Reply::Text(_) | Reply::Array(_)) => Response::Done,
            (WriteIfAbsent { .. } | Unblock, Reply::Integer(flag @ 0..=1)) => {
                Response::Flag(*flag == 1)
            }
            (CompareAndSwap { .. }, _) => Response::Flag(*reply != Reply::Null),
            (Delete, Reply::Text(_)) if self.is_alternative => Response::Done,
            (Delete, Reply::Integer(count)) if [0, key_count].contains(count) => {
                Response::Flag(*count > 0)
            }
            (Increment, Reply::Integer(sum)) => Response::Value(Some(*sum)),
            _ => return None,
        })
    }

    fn decode_value(&self, parameters: &Parameters, reply: &Reply) -> Option<Option<u64>> {
        match reply {
            Reply::Null => Some(None),
            Reply::Text(text) if KeyKind::from_key(self.key) == KeyKind::Counter => {
                text.parse().ok().map(Some)
            }
            Reply::Text(text) => {
                let value = text.split('.').next()?.parse().ok()?;
                (*text == encode_value(parameters, self.key, value)).then_some(Some(value))
            }
            _ => None,
        }
    }
}
