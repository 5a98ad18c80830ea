//! The keys that only one connection uses, and the values that its replies allow for each.
//!
//! Replies are checked in request order. So a reordered, repeated or lost command, and a refused write
//! that applies, each give a reply that the model does not allow.

use std::collections::BTreeSet;

use tierkv_runtime::instrument::record_probe;

use super::Workload;
use crate::resp::Reply;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    Get,
    MultiGet,
    Exists,
    /// `GETEX`: a write with a large reply.
    GetAndExpire,
    Set,
    MultiSet,
    Swap,
    Increment,
    Delete,
}

use CommandKind::*;

impl CommandKind {
    pub const ALL: [Self; 9] =
        [Get, MultiGet, Exists, GetAndExpire, Set, MultiSet, Swap, Increment, Delete];

    pub fn is_read(self) -> bool {
        matches!(self, Get | MultiGet | Exists)
    }

    pub(super) fn has_several_keys(self) -> bool {
        matches!(self, MultiGet | Exists | MultiSet | Delete)
    }
}

/// Each key whose index is a multiple of this holds an integer without padding.
pub const COUNTER_INTERVAL: usize = 4;

#[derive(Debug)]
pub struct Command {
    pub kind: CommandKind,
    /// Distinct key indexes.
    pub keys: Vec<usize>,
    /// What `Set`, `MultiSet` and `Swap` store.
    pub value: u64,
}

pub struct Model {
    names: Vec<String>,
    padding: String,
    possible_values: Vec<BTreeSet<Option<u64>>>,
}

impl Model {
    pub fn new(workload: &Workload, connection_id: u64) -> Self {
        let format_name =
            |key| format!("{{t{}}}c{connection_id}.{key}", key % workload.parameters.tag_count);
        Self {
            names: (0..workload.key_count as u64).map(format_name).collect(),
            padding: "x".repeat(workload.value_bytes),
            possible_values: vec![BTreeSet::from([None]); workload.key_count],
        }
    }

    fn get_padding(&self, key: usize) -> &str {
        if key.is_multiple_of(COUNTER_INTERVAL) { "" } else { &self.padding }
    }

    pub fn list_arguments(&self, command: &Command) -> Vec<String> {
        let (name, options): (_, &[&str]) = match command.kind {
            Get => ("GET", &[]),
            MultiGet => ("MGET", &[]),
            Exists => ("EXISTS", &[]),
            GetAndExpire => ("GETEX", &["EX", "86400"]),
            Set => ("SET", &[]),
            MultiSet => ("MSET", &[]),
            Swap => ("SET", &["GET"]),
            Increment => ("INCR", &[]),
            Delete => ("DEL", &[]),
        };
        let mut arguments = vec![name.to_owned()];
        for &key in &command.keys {
            arguments.push(self.names[key].clone());
            if matches!(command.kind, Set | MultiSet | Swap) {
                arguments.push(command.value.to_string() + self.get_padding(key));
            }
        }
        arguments.extend(options.iter().map(|option| option.to_string()));
        arguments
    }

    /// Applies `command`, unless its `reply` is impossible. `None` stands for a closed connection.
    pub fn check_reply(&mut self, command: &Command, reply: Option<&Reply>) -> Result<(), String> {
        let error_code = match reply {
            Some(Reply::Error(error)) => error.split(' ').next(),
            _ => None,
        };
        match (reply, error_code) {
            (_, Some("OOM" | "UNAVAILABLE")) if command.kind.is_read() => {}
            (_, Some("OOM" | "UNAVAILABLE")) => record_probe("pipeline.write_refused"),
            (_, Some("INDETERMINATE")) if !command.kind.is_read() => {
                record_probe("pipeline.write_indeterminate");
                self.apply_command(command, false);
            }
            (None, _) => self.apply_command(command, false),
            (Some(reply), None) if self.allows_result(command, reply) => {
                self.apply_command(command, true)
            }
            (Some(reply), _) => {
                let keys =
                    command.keys.iter().map(|key| (&self.names[*key], &self.possible_values[*key]));
                let (reply, keys) = (format!("{reply:?}"), Vec::from_iter(keys));
                return Err(format!(
                    "{command:?} got {reply:.200}; the possible values are {keys:?}"
                ));
            }
        }
        Ok(())
    }

    fn allows_result(&self, Command { kind, keys, .. }: &Command, reply: &Reply) -> bool {
        let values = || keys.iter().map(|key| &self.possible_values[*key]);
        match (kind, reply) {
            (Get | GetAndExpire | Swap, _) => self.allows_value(keys[0], reply),
            (MultiGet, Reply::Array(replies)) => {
                replies.len() == keys.len()
                    && keys.iter().zip(replies).all(|(key, reply)| self.allows_value(*key, reply))
            }
            (Set | MultiSet, Reply::Text(text)) => text == "OK",
            (Increment, Reply::Integer(sum)) => {
                values().flatten().any(|value| value.unwrap_or(0) + 1 == *sum)
            }
            (Exists | Delete, Reply::Integer(count)) => {
                let min_count = values().filter(|values| !values.contains(&None)).count();
                let max_count =
                    values().filter(|values| values.iter().any(Option::is_some)).count();
                (min_count..=max_count).contains(&(*count as usize))
            }
            _ => false,
        }
    }

    fn allows_value(&self, key: usize, reply: &Reply) -> bool {
        let value = match reply {
            Reply::Null => Some(None),
            Reply::Text(text) => text
                .strip_suffix(self.get_padding(key))
                .and_then(|text| text.parse().ok())
                .map(Some),
            _ => None,
        };
        value.is_some_and(|value| self.possible_values[key].contains(&value))
    }

    /// An uncertain write can commit after later reads, so only an acknowledged write removes values.
    fn apply_command(&mut self, command: &Command, is_acknowledged: bool) {
        for &key in &command.keys {
            let values = &mut self.possible_values[key];
            let new_values = match command.kind {
                Get | MultiGet | Exists | GetAndExpire => return,
                Set | MultiSet | Swap => vec![Some(command.value)],
                Increment => values.iter().map(|value| Some(value.unwrap_or(0) + 1)).collect(),
                Delete => vec![None],
            };
            if is_acknowledged {
                values.clear();
            }
            values.extend(new_values);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_must_agree_with_the_reply_to_the_write_before_it() {
        for (write_reply, expected) in [
            (Reply::Text("OK".into()), [false, true]),
            (Reply::Error("OOM".into()), [true, false]),
            (Reply::Error("UNAVAILABLE".into()), [true, false]),
            (Reply::Error("INDETERMINATE".into()), [true, true]),
        ] {
            let mut model = Model::new(&Workload::draw(0), 0);
            let [write, read] = [Set, Get].map(|kind| Command { kind, keys: vec![0], value: 7 });
            model.check_reply(&write, Some(&write_reply)).unwrap();
            let replies = [Reply::Null, Reply::Text("7".into())];
            assert_eq!(
                replies.map(|reply| model.check_reply(&read, Some(&reply)).is_ok()),
                expected
            );
        }
    }
}
