//! An in-memory server for the commands of mixed workloads, with optional planted bugs.

use std::collections::{BTreeMap, HashMap, HashSet};

use crate::resp::{Frame, parse_frame, write_bulk, write_command, write_header};
use crate::topology::get_tag_slot;

/// A string is a row whose only field has an empty name. An absent row has no fields.
type Row = BTreeMap<Vec<u8>, Vec<u8>>;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Behavior {
    Correct,
    /// Correct: HGETALL's order is unspecified.
    ReversesFields,
    /// Correct: some writes and transactions get an error and are not applied.
    RefusesWrites,
    /// Correct: some writes are applied and get INDETERMINATE.
    TimesOutWrites,
    /// A read returns the row from before the last command of this name.
    ReadsRowBefore(&'static str),
    AppliesTwice(&'static str),
    LosesRows,
    ReadsPreviousKey,
    InventsAbsentRows,
    FlipsBit,
    OmitsField,
    /// A read returns the first field from before the last write.
    TearsRows,
}

pub struct ModelServer {
    pub behavior: Behavior,
    pub command_names: HashSet<String>,
    /// For each key that was never written, the number of reads.
    pub absent_read_counts: HashMap<Vec<u8>, usize>,
    rows: HashMap<Vec<u8>, Row>,
    /// Each key's last write command, and its row before that command.
    previous_rows: HashMap<Vec<u8>, (String, Row)>,
    last_read_row: Row,
    write_count: usize,
}

fn get_slot(key: &[u8]) -> u16 {
    get_tag_slot(key.split(|byte| b"{}".contains(byte)).nth(1).unwrap_or(key))
}

fn parse_integer(bytes: &[u8]) -> usize {
    std::str::from_utf8(bytes).unwrap().parse().unwrap()
}

impl ModelServer {
    pub fn new() -> Self {
        Self {
            behavior: Behavior::Correct,
            command_names: HashSet::new(),
            absent_read_counts: HashMap::new(),
            rows: HashMap::new(),
            previous_rows: HashMap::new(),
            last_read_row: Row::new(),
            write_count: 0,
        }
    }

    /// Executes complete commands and transactions for a node that `owns_slot`, and returns their replies.
    pub fn execute_pipeline(
        &mut self,
        mut input: &[u8],
        owns_slot: impl Fn(u16) -> bool,
    ) -> Vec<u8> {
        let (mut output, mut transaction) = (Vec::new(), None::<Vec<Vec<&[u8]>>>);
        while let Some((Frame::Array(elements), length)) = parse_frame(input).unwrap() {
            input = &input[length..];
            let to_bytes = |frame| {
                if let Frame::Bulk(bytes) = frame { bytes } else { panic!("not a bulk string") }
            };
            let command: Vec<_> = elements.iter().map(to_bytes).collect();
            self.command_names.insert(command[0].escape_ascii().to_string());
            assert!(command.get(1).is_none_or(|key| owns_slot(get_slot(key))));
            match (command[0], &mut transaction) {
                (b"GET" | b"HMGET" | b"HGETALL", _) => self.execute_read(&command, &mut output),
                (b"MULTI", _) => {
                    transaction = Some(Vec::new());
                    output.extend(b"+OK\r\n");
                }
                (b"EXEC", _) => {
                    output.extend(self.execute_writes(&transaction.take().unwrap(), true))
                }
                (_, Some(commands)) => {
                    commands.push(command);
                    output.extend(b"+QUEUED\r\n");
                }
                _ => output.extend(self.execute_writes(&[command], false)),
            }
        }
        assert!(input.is_empty() && transaction.is_none());
        output
    }

    fn execute_writes(&mut self, commands: &[Vec<&[u8]>], is_transaction: bool) -> Vec<u8> {
        self.write_count += 1;
        let failure = self.write_count.is_multiple_of(17).then_some(self.behavior);
        if failure == Some(Behavior::RefusesWrites) {
            return b"-OOM queue is full\r\n".to_vec();
        }
        let mut output = Vec::new();
        if is_transaction {
            write_header(&mut output, b'*', commands.len());
        }
        for command in commands {
            assert_eq!(get_slot(command[1]), get_slot(commands[0][1]));
            if matches!(self.behavior, Behavior::AppliesTwice(name) if name.as_bytes() == command[0])
            {
                self.apply_write(command, &mut Vec::new());
            }
            self.apply_write(command, &mut output);
        }
        if failure == Some(Behavior::TimesOutWrites) {
            b"-INDETERMINATE timeout\r\n".to_vec()
        } else {
            output
        }
    }

    fn apply_write(&mut self, command: &[&[u8]], output: &mut Vec<u8>) {
        let row = self.rows.entry(command[1].to_vec()).or_default();
        let name = command[0].escape_ascii().to_string();
        if name != "EXPIRE" {
            self.previous_rows.insert(command[1].to_vec(), (name.clone(), row.clone()));
        }
        let increment_field = |row: &mut Row, field: &[u8], increment| {
            let value = row.get(field).map_or(0, |value| parse_integer(value)) + increment;
            row.insert(field.to_vec(), format!("{value}").into_bytes());
            value
        };
        let reply = match name.as_str() {
            "SET" => {
                row.insert(Vec::new(), command[2].to_vec());
                return output.extend(b"+OK\r\n");
            }
            "HSET" => command[2..]
                .chunks(2)
                .filter(|pair| row.insert(pair[0].to_vec(), pair[1].to_vec()).is_none())
                .count(),
            "INCR" => increment_field(row, b"", 1),
            "HINCRBY" => increment_field(row, command[2], parse_integer(command[3])),
            "DEL" => std::mem::take(row).len().min(1),
            "EXPIRE" => row.len().min(1),
            _ => panic!("unknown command {name}"),
        };
        write_header(output, b':', reply);
    }

    fn read_row(&mut self, key: &[u8]) -> Row {
        let Some(mut row) = self.rows.get(key).cloned() else {
            *self.absent_read_counts.entry(key.to_vec()).or_default() += 1;
            return if self.behavior == Behavior::InventsAbsentRows {
                self.last_read_row.clone()
            } else {
                Row::new()
            };
        };
        let last_read_row = std::mem::replace(&mut self.last_read_row, row.clone());
        let (last_command, previous_row) = &self.previous_rows[key];
        match self.behavior {
            Behavior::ReadsRowBefore(name) if name == last_command && !previous_row.is_empty() => {
                row = previous_row.clone()
            }
            Behavior::LosesRows => row.clear(),
            Behavior::ReadsPreviousKey if !last_read_row.is_empty() => row = last_read_row,
            Behavior::FlipsBit => {
                row.values_mut().for_each(|value| *value.last_mut().unwrap() ^= 1)
            }
            Behavior::OmitsField => drop(row.pop_first()),
            Behavior::TearsRows if !row.is_empty() => row.extend(previous_row.clone().pop_first()),
            _ => {}
        }
        row
    }

    fn execute_read(&mut self, command: &[&[u8]], output: &mut Vec<u8>) {
        let row = self.read_row(command[1]);
        let append_field = |output: &mut Vec<u8>, field: &[u8]| match row.get(field) {
            Some(value) => write_bulk(output, value),
            None => output.extend(b"$-1\r\n"),
        };
        match command[0] {
            b"GET" => append_field(output, b""),
            b"HMGET" => {
                write_header(output, b'*', command.len() - 2);
                command[2..].iter().for_each(|field| append_field(output, field));
            }
            _ => {
                let mut pairs: Vec<_> = row.iter().map(|(field, value)| [field, value]).collect();
                if self.behavior == Behavior::ReversesFields {
                    pairs.reverse();
                }
                write_command(output, pairs.as_flattened());
            }
        }
    }
}
