//! The kinds of key, the commands that implement each operation on them, and the meaning of the replies.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tierkv_bench::topology::get_tag_slot;
use tierkv_history::{Operation, Response};
use tierkv_testkit::client::Reply;

use super::session::{Command, create_command};

pub const MAX_TTL: Duration = Duration::from_secs(4);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum KeyKind {
    String,
    /// A hash whose two fields always hold the same value.
    Hash,
    /// Two strings in one slot that always hold the same value.
    Pair,
    Counter,
}

#[derive(Clone, Debug)]
pub struct Key {
    pub index: u64,
    pub kind: KeyKind,
    pub slot: u16,
    pub name: String,
    /// The second key of a pair.
    pub partner_name: String,
    /// ERASE blocks later writes, so it is no variant of DEL.
    pub has_erase_block: bool,
}

/// The commands of one operation. The last one's reply is its result.
#[derive(Clone, Debug)]
pub struct Step {
    pub key: Key,
    pub operation: Operation,
    pub commands: Vec<Command>,
    pub request_id: Option<u64>,
}

impl Key {
    pub fn new(prefix: &str, index: u64, has_erase_block: bool) -> Self {
        let kinds = [
            KeyKind::String,
            KeyKind::Hash,
            KeyKind::String,
            KeyKind::Pair,
            KeyKind::String,
            KeyKind::Counter,
        ];
        let tag = format!("{prefix}:{index}");
        let (name, partner_name) = (format!("{{{tag}}}a"), format!("{{{tag}}}b"));
        Self {
            index,
            kind: kinds[index as usize % kinds.len()],
            slot: get_tag_slot(tag.as_bytes()),
            name,
            partner_name,
            has_erase_block,
        }
    }

    /// The bytes name the key and the value, and their length and padding follow from those.
    fn encode_value(&self, value: u64) -> Vec<u8> {
        let mut random = SmallRng::seed_from_u64(value);
        let max_length = if random.random_ratio(1, 50) { 40_000 } else { 2_000 };
        let mut padding = vec![0; random.random_range(0..max_length)];
        random.fill_bytes(&mut padding);
        [format!("{value} {} ", self.name).into_bytes(), padding].concat()
    }

    fn decode_value(&self, reply: &Reply) -> Response {
        let Reply::Bulk(bytes) = reply else {
            return if *reply == Reply::Null { Response::Value(None) } else { Response::Invalid };
        };
        let digits = bytes
            .split(|&byte| byte == b' ')
            .next()
            .and_then(|digits| std::str::from_utf8(digits).ok());
        match digits.and_then(|digits| digits.parse().ok()) {
            Some(value) if self.kind == KeyKind::Counter || *bytes == self.encode_value(value) => {
                Response::Value(Some(value))
            }
            _ => Response::Invalid,
        }
    }

    /// `use_variant` selects the second way to express the operation, if there is one.
    pub fn create_step(&self, operation: Operation, use_variant: bool) -> Step {
        let is_erase = operation == Operation::Delete && use_variant && self.has_erase_block;
        let operation = if is_erase { Operation::Erase } else { operation };
        let (name, partner) = (self.name.as_bytes(), self.partner_name.as_bytes());
        let bytes =
            operation.get_written_value().map(|value| self.encode_value(value)).unwrap_or_default();
        let value = bytes.as_slice();
        let single = |arguments: &[&[u8]]| vec![create_command(arguments)];
        let transaction = |commands: &[&[&[u8]]]| {
            let body = commands.iter().map(|arguments| create_command(arguments));
            [create_command(&[b"MULTI"])]
                .into_iter()
                .chain(body)
                .chain([create_command(&[b"EXEC"])])
                .collect()
        };
        let commands = match (operation, self.kind, use_variant) {
            (Operation::Read, KeyKind::Hash, _) => single(&[b"HMGET", name, b"a", b"b"]),
            (Operation::Read, KeyKind::Pair, false) => single(&[b"MGET", name, partner]),
            (Operation::Read, KeyKind::Pair, true) => {
                transaction(&[&[b"GET", name], &[b"GET", partner]])
            }
            (Operation::Read, ..) => single(&[b"GET", name]),
            (Operation::Write { .. }, KeyKind::Hash, false) => {
                single(&[b"HSET", name, b"a", value, b"b", value])
            }
            (Operation::Write { .. }, KeyKind::Hash, true) => {
                transaction(&[&[b"HSET", name, b"a", value], &[b"HSET", name, b"b", value]])
            }
            (Operation::Write { .. }, KeyKind::Pair, false) => {
                single(&[b"MSET", name, value, partner, value])
            }
            (Operation::Write { .. }, KeyKind::Pair, true) => {
                transaction(&[&[b"SET", name, value], &[b"SET", partner, value]])
            }
            (Operation::Write { .. }, ..) => single(&[b"SET", name, value]),
            (Operation::WriteExpiring { ttl_us, .. }, ..) => {
                single(&[b"SET", name, value, b"PX", (ttl_us / 1000).to_string().as_bytes()])
            }
            (Operation::WriteIfAbsent { .. }, KeyKind::Pair, _) => {
                single(&[b"MSETNX", name, value, partner, value])
            }
            (Operation::WriteIfAbsent { .. }, ..) => single(&[b"SETNX", name, value]),
            (Operation::Swap { .. }, ..) => single(&[b"SET", name, value, b"GET"]),
            (Operation::CompareAndSwap { .. }, ..) => transaction(&[&[b"SET", name, value]]),
            (Operation::Delete, KeyKind::Pair, false) => single(&[b"DEL", name, partner]),
            (Operation::Delete, KeyKind::Pair, true) => single(&[b"ERASE", name, partner]),
            (Operation::Delete, _, false) => single(&[b"DEL", name]),
            (Operation::Delete, _, true) => single(&[b"ERASE", name]),
            // The block of one key must refuse the whole write of a pair. Unlike DEL, this SET deletes a damaged key.
            (Operation::Erase, KeyKind::Pair, _) => {
                transaction(&[&[b"ERASE", name], &[b"SET", partner, b"", b"PXAT", b"1"]])
            }
            (Operation::Erase, ..) => single(&[b"ERASE", name]),
            (Operation::Unblock, ..) => single(&[b"TIERKV", b"UNBLOCK", name]),
            (Operation::Increment, ..) => single(&[b"INCR", name]),
        };
        Step { key: self.clone(), operation, commands, request_id: None }
    }
}

impl Step {
    /// Wraps the step in ONCE with the request ID `id_text`, which the history knows as `request_id`.
    pub fn add_request_id(mut self, request_id: u64, id_text: &str) -> Self {
        let prefix = create_command(&[b"ONCE", self.key.name.as_bytes(), id_text.as_bytes()]);
        match &mut self.commands[..] {
            [command] => drop(command.splice(..0, prefix)),
            _ => self.commands.insert(1, prefix),
        }
        Self { request_id: Some(request_id), ..self }
    }

    /// Interprets a reply that is not an error.
    pub fn interpret_reply(&self, reply: &Reply) -> Response {
        let key_count = if self.key.kind == KeyKind::Pair { 2 } else { 1 };
        match (self.operation, reply) {
            (Operation::Read, Reply::Array(values)) => match &values[..] {
                [first, second] if first == second => self.key.decode_value(first),
                _ => Response::Invalid,
            },
            (Operation::Read, _) if matches!(self.key.kind, KeyKind::Hash | KeyKind::Pair) => {
                Response::Invalid
            }
            (Operation::Read | Operation::Swap { .. }, _) => self.key.decode_value(reply),
            (_, Reply::Array(replies))
                if replies.iter().any(|reply| matches!(reply, Reply::Error(_))) =>
            {
                Response::Invalid
            }
            (Operation::CompareAndSwap { .. }, Reply::Array(_) | Reply::Null) => {
                Response::Flag(*reply != Reply::Null)
            }
            (Operation::Delete, _) if self.commands[0][0] == b"ERASE" => Response::Done,
            (Operation::Delete, &Reply::Integer(count)) if count == 0 || count == key_count => {
                Response::Flag(count > 0)
            }
            (Operation::Erase, Reply::Bulk(_) | Reply::Array(_)) => Response::Done,
            (
                Operation::WriteIfAbsent { .. } | Operation::Unblock,
                &Reply::Integer(flag @ 0..=1),
            ) => Response::Flag(flag == 1),
            (Operation::Increment, &Reply::Integer(value @ 1..)) => {
                Response::Value(Some(value as u64))
            }
            (
                Operation::Write { .. } | Operation::WriteExpiring { .. },
                Reply::Simple(_) | Reply::Integer(_) | Reply::Array(_),
            ) => Response::Done,
            _ => Response::Invalid,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partial_foreign_and_damaged_reads_are_invalid() {
        let key = Key::new("test", 3, false);
        let step = key.create_step(Operation::Read, false);
        let interpret = |first: &Reply, second: &Reply| {
            step.interpret_reply(&Reply::Array(vec![first.clone(), second.clone()]))
        };
        let [one, two] = [1, 2].map(|value| Reply::Bulk(key.encode_value(value)));
        let foreign = Reply::Bulk(Key::new("test", 9, false).encode_value(1));
        let damaged = Reply::Bulk([key.encode_value(1), vec![0]].concat());
        assert_eq!(interpret(&one, &one), Response::Value(Some(1)));
        assert_eq!(interpret(&Reply::Null, &Reply::Null), Response::Value(None));
        for (first, second) in
            [(&one, &two), (&one, &Reply::Null), (&foreign, &foreign), (&damaged, &damaged)]
        {
            assert_eq!(interpret(first, second), Response::Invalid);
        }
    }
}
