//! Generates pipelines of valid and invalid data commands and transactions.
//!
//! It avoids the differences that `docs/reference/commands.md` lists.

use std::fmt;

use rand::Rng;

use tierkv_commands::{
    COMMANDS, Command, CommandError, CommandId, CommandKind, KeyRange, OwnedArguments,
    resolve_command,
};

use crate::collections;
use crate::operands::Operands;

/// Covers the delay between the two servers, and is well below the spacing of relative times.
const TIME_TOLERANCE_SECONDS: u64 = 200;

/// What to generate. A seed uses its own keys, all in one slot, and deletes them first.
#[derive(Clone, Copy, Debug)]
pub struct Workload {
    pub seed: u64,
    /// A lower bound; the last pipeline may exceed it.
    pub request_count: usize,
    pub max_pipeline_length: usize,
    /// The probability of a `MULTI` block in place of a single command.
    pub transaction_probability: f64,
    /// The commands are those of sorted sets, sets, lists and HyperLogLogs, instead of strings and hashes.
    /// So no command returns the bytes of a HyperLogLog, whose cached count differs.
    pub uses_collections: bool,
}

impl Workload {
    pub fn new(seed: u64, request_count: usize) -> Self {
        Self {
            seed,
            request_count,
            max_pipeline_length: 200,
            transaction_probability: 0.03,
            uses_collections: false,
        }
    }
}

/// Which replies count as equal.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Comparison {
    Exact,
    /// Groups of `width` elements may be in any order.
    Unordered {
        width: usize,
    },
    /// Non-negative integers may differ by `tolerance`.
    Approximate {
        tolerance: u64,
    },
    /// Strings and scores may differ.
    Shape,
    /// One comparison for each element of an array.
    Elements(Vec<Comparison>),
}

#[derive(Clone)]
pub struct Request {
    pub arguments: Vec<Vec<u8>>,
    pub comparison: Comparison,
}

impl Request {
    fn new(name: &str, comparison: Comparison) -> Self {
        Self { arguments: vec![name.into()], comparison }
    }
}

/// Prints the generated arguments, each cut to 60 bytes.
impl fmt::Display for Request {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut shown =
            self.arguments.iter().take(30).map(|argument| &argument[..argument.len().min(60)]);
        shown.try_for_each(|argument| write!(formatter, "\"{}\" ", argument.escape_ascii()))
    }
}

/// An iterator over the pipelines of a workload.
pub struct Generator {
    workload: Workload,
    operands: Operands,
    commands: Vec<&'static Command>,
    generated_count: usize,
}

impl Iterator for Generator {
    type Item = Vec<Request>;

    fn next(&mut self) -> Option<Vec<Request>> {
        if self.generated_count >= self.workload.request_count {
            return None;
        }
        let mut pipeline = Vec::new();
        if self.generated_count == 0 {
            // The count depends on what an earlier run left.
            let mut reset = Request::new("DEL", Comparison::Approximate { tolerance: u64::MAX });
            reset
                .arguments
                .extend((0..Operands::KEY_COUNT).map(|index| self.operands.get_key(index)));
            pipeline.push(reset);
        }
        let length = self.operands.random.random_range(1..=self.workload.max_pipeline_length);
        while pipeline.len() < length {
            if self.operands.random.random_bool(self.workload.transaction_probability) {
                self.push_transaction(&mut pipeline);
            } else {
                self.push_request(&mut pipeline, false);
            }
        }
        self.generated_count += pipeline.len();
        Some(pipeline)
    }
}

impl Generator {
    pub fn new(workload: Workload) -> Self {
        use CommandId::*;
        let is_selected = |command: &&tierkv_commands::Command| {
            command.kind != CommandKind::Server
                && (command.group == "keyspace"
                    || (command.is_for_collections() || command.group == "hyperloglog")
                        == workload.uses_collections)
        };
        let mut commands: Vec<_> = COMMANDS.iter().filter(is_selected).collect();
        // Extra weight keeps the keys populated and exposes their state.
        let frequent_ids: &[_] = match workload.uses_collections {
            true => &[ZAdd, ZAdd, ZAdd, ZAdd, SAdd, SAdd, RPush, ZRange, SMembers, LRange],
            false => &[Set, HSet, HSetEx, HGetAll, Get],
        };
        for id in frequent_ids {
            commands.extend([&COMMANDS[*id as usize]; 4]);
        }
        Self { workload, operands: Operands::new(workload.seed), commands, generated_count: 0 }
    }

    fn push_transaction(&mut self, pipeline: &mut Vec<Request>) {
        pipeline.push(Request::new("MULTI", Comparison::Exact));
        let start = pipeline.len();
        for _ in 0..self.operands.random.random_range(0..6) {
            self.push_request(pipeline, true);
        }
        let comparisons =
            pipeline[start..].iter().map(|request| request.comparison.clone()).collect();
        let name = if self.operands.random.random_bool(0.9) { "EXEC" } else { "DISCARD" };
        pipeline.push(Request::new(name, Comparison::Elements(comparisons)));
    }

    fn push_request(&mut self, pipeline: &mut Vec<Request>, is_in_transaction: bool) {
        let command = self.commands[self.operands.random.random_range(0..self.commands.len())];
        let mut arguments =
            vec![command.name.as_bytes().to_vec(), self.operands.generate_key(command.group)];
        if self.operands.random.random_bool(0.5) {
            arguments[0].make_ascii_uppercase();
        }
        let template = match Vec::from_iter(get_template(command.id).split('|'))[..] {
            [template] => template,
            ref templates => templates[self.operands.random.random_range(0..templates.len())],
        };
        for placeholder in template.split_whitespace() {
            self.push_operands(placeholder, command, &mut arguments);
        }
        if command.id == CommandId::BitOp {
            arguments.insert(1, self.operands.choose_word("AND and OR XOR xor NOT x").into());
        }
        if self.operands.random.random_bool(0.08) {
            self.mutate_arguments(command, &mut arguments);
        }
        let comparison = self.choose_comparison(command.id, &arguments);
        let error = resolve_command(OwnedArguments::from_iter(&arguments).view()).err();
        // Valkey queues a command with an invalid `numkeys`.
        if !is_in_transaction || matches!(error, None | Some(CommandError::WrongArity(_))) {
            collections::push_request(pipeline, command.id, Request { arguments, comparison });
        }
    }

    /// Expands one word of a template.
    fn push_operands(
        &mut self,
        placeholder: &'static str,
        command: &Command,
        arguments: &mut Vec<Vec<u8>>,
    ) {
        let operands = &mut self.operands;
        let count = operands.random.random_range(1..5);
        let mut repeat_template = |generator: &mut Self, template: &'static str, count: usize| {
            for placeholder in std::iter::repeat_n(template, count).flat_map(str::split_whitespace)
            {
                generator.push_operands(placeholder, command, arguments);
            }
        };
        let operand = match placeholder {
            "key" => operands.generate_key(command.group),
            "field" => operands.generate_field(),
            "value" => operands.generate_value(),
            "integer" => operands.generate_integer(),
            "float" => operands.generate_float(),
            "pattern" => operands.generate_pattern(),
            "offset" => operands.choose_word("0 0 1 3 20 1000 -1 x").into(),
            "seconds" => operands.generate_time(true, true),
            "milliseconds" => operands.generate_time(true, false),
            "unix_seconds" => operands.generate_time(false, true),
            "unix_milliseconds" => operands.generate_time(false, false),
            "wide_field" => operands.random.random_range(0..900_u32).to_le_bytes().to_vec(),
            "bit" => operands.choose_word("0 0 0 0 1 1 1 1 1 2 -1 x").into(),
            "bit_offset" => operands.generate_bit_offset(),
            "bit_index" if count == 1 => operands.generate_integer(),
            "bit_index" => (operands.random.random_range(-200..200) / (count * count - 3) as i64)
                .to_string()
                .into(),
            "bit_unit" => operands.choose_word("BIT BIT bit BYTE x").into(),
            "bit_type" => operands.generate_bit_field_type(),
            // Valkey saturates a signed field upwards if the operand is near -2^63.
            "bit_number" => (operands.random.random::<i64>()
                >> operands.random.random_range(1..64))
            .to_string()
            .into(),
            "overflow_mode" => operands.choose_word("WRAP SAT sat FAIL fail x").into(),
            "member" => operands.generate_member(),
            "score" => operands.generate_score(),
            "rank" => operands.random.random_range(0..300).to_string().into(),
            "bound" => operands.generate_bound(),
            "member_bound" => operands.generate_member_bound(),
            "index" if count == 1 => operands.generate_integer(),
            "index" => operands.choose_word("0 0 0 1 2 5 100 -1 -1 -1 -2 -100").into(),
            "count" => operands.choose_word("0 1 1 2 2 3 200 -1 -3 x -9223372036854775808").into(),
            "aggregate" => operands.choose_word("SUM min MAX MAX x").into(),
            "length" => operands.choose_word("0 0 1 3 150 x").into(),
            "members" => return repeat_template(self, "member", count),
            "new_members" if operands.random.random_bool(0.1) => {
                return repeat_template(self, "wide_field", count * 60);
            }
            "new_members" => return repeat_template(self, "member", count),
            "scored_members" if operands.random.random_bool(0.1) => {
                return repeat_template(self, "rank wide_field", count * 60);
            }
            "scored_members" => return repeat_template(self, "score member", count),
            "weights" => {
                let key_count = arguments.iter().filter(|word| word.starts_with(b"{")).count();
                let input_count = key_count - usize::from(command.is_write());
                return arguments.extend((0..input_count).map(|_| operands.generate_score()));
            }
            "numkeys" => {
                let index = 1 + usize::from(command.keys == KeyRange::FirstAndCounted);
                let text = match operands.random.random_bool(0.03) {
                    true => operands.choose_word("0 -1 99 x").into(),
                    false => count.to_string(),
                };
                repeat_template(self, "key", count + index - 2);
                return arguments.insert(index, text.into());
            }
            "keys" => return repeat_template(self, "key", count - 1),
            "fields" => return repeat_template(self, "field", count),
            "key_pairs" => return repeat_template(self, "key value", count - 1),
            "field_pairs" if operands.random.random_bool(0.005) => {
                return repeat_template(self, "wide_field integer", 900);
            }
            "field_pairs" => return repeat_template(self, "field value", count),
            "field_clause" | "pair_clause" => {
                repeat_template(
                    self,
                    ["FIELDS 1", "fields 2", "FIELDS 3", "FIELDS 4"][count - 1],
                    1,
                );
                let template = if placeholder == "field_clause" { "field" } else { "field value" };
                return repeat_template(self, template, count);
            }
            "options" => {
                for _ in
                    0..[0, 1, 1, 2][count - 1] + usize::from(self.operands.random.random_bool(0.1))
                {
                    let option = self.operands.choose_word(get_option_names(command.id));
                    repeat_template(self, option, 1);
                    repeat_template(self, get_option_template(option), 1);
                }
                return;
            }
            literal => literal.into(),
        };
        arguments.push(operand);
    }

    /// Removes, inserts or replaces one argument, without creating a key or a short expiry time.
    fn mutate_arguments(&mut self, command: &Command, arguments: &mut Vec<Vec<u8>>) {
        if command.keys != KeyRange::First || arguments.len() == 2 {
            arguments.pop();
            return;
        }
        let word =
            self.operands.choose_word("FIELDS NX XX GT GET KEEPTTL PERSIST FNX unknown").into();
        let index = self.operands.random.random_range(2..arguments.len());
        match self.operands.random.random_range(0..3) {
            0 => drop(arguments.remove(index)),
            1 => arguments.insert(index, word),
            _ => arguments[index] = word,
        }
    }

    fn choose_comparison(&self, id: CommandId, arguments: &[Vec<u8>]) -> Comparison {
        use CommandId::*;
        match id {
            HGetAll => Comparison::Unordered { width: 2 },
            HKeys | HVals => Comparison::Unordered { width: 1 },
            HRandField if arguments.get(2).is_some_and(|count| count == b"9999") => {
                Comparison::Unordered { width: 1 }
            }
            HRandField => Comparison::Shape,
            HScan => {
                let width =
                    if arguments.iter().any(|argument| argument == b"NOVALUES") { 1 } else { 2 };
                Comparison::Elements(vec![Comparison::Exact, Comparison::Unordered { width }])
            }
            ExpireTime | PExpireTime | HExpireTime | HPExpireTime
                if !self.operands.allows_relative_times =>
            {
                Comparison::Exact
            }
            Ttl | HTtl | ExpireTime | HExpireTime => {
                Comparison::Approximate { tolerance: TIME_TOLERANCE_SECONDS }
            }
            PTtl | HPTtl | PExpireTime | HPExpireTime => {
                Comparison::Approximate { tolerance: TIME_TOLERANCE_SECONDS * 1000 }
            }
            _ => collections::choose_comparison(id, arguments),
        }
    }
}

/// Returns the arguments after the first key, as placeholders and literals.
fn get_template(id: CommandId) -> &'static str {
    use CommandId::*;
    match id {
        MGet | Exists | Touch | Del | Unlink => "keys",
        PfCount | PfMerge | BitOp => "keys | key",
        PfAdd => "| members | new_members | value float | scored_members | field_pairs",
        Rename | RenameNx => "key",
        Copy => "key | key REPLACE | key db 0 replace | key DB x | key DB -1 | key unknown",
        GetBit => "bit_offset",
        SetBit => "bit_offset bit",
        BitCount => "| bit_index | bit_index bit_index | bit_index bit_index bit_unit",
        BitPos => {
            "bit | bit bit_index | bit bit_index bit_index | bit bit_index bit_index bit_unit"
        }
        BitField => "options options | OVERFLOW overflow_mode options options",
        BitFieldRo => "get bit_type bit_offset | options",
        HRandField => "| count | count WITHVALUES | 9999 | 9999 withvalues",
        GetRange | Substr => "integer integer",
        Set => "value options",
        SetNx | GetSet | Append | DelIfEq => "value",
        SetEx => "seconds value",
        PSetEx => "milliseconds value",
        MSet | MSetNx => "value key_pairs",
        GetEx => "options",
        SetRange => "offset value",
        IncrBy | DecrBy => "integer",
        IncrByFloat => "float",
        HGet | HExists | HStrLen => "field",
        HMGet => "fields wide_field",
        HDel => "wide_field fields",
        HScan => "0 COUNT 100000 options",
        HTtl | HPTtl | HExpireTime | HPExpireTime | HPersist | HGetDel => "field_clause",
        HSet | HMSet => "field_pairs",
        HSetNx => "field value",
        HSetEx => "options pair_clause",
        HGetEx => "options field_clause",
        HIncrBy => "field integer",
        HIncrByFloat => "field float",
        HExpire => "seconds options field_clause",
        HPExpire => "milliseconds options field_clause",
        HExpireAt => "unix_seconds options field_clause",
        HPExpireAt => "unix_milliseconds options field_clause",
        Expire => "seconds options",
        PExpire => "milliseconds options",
        ExpireAt => "unix_seconds options",
        PExpireAt => "unix_milliseconds options",
        _ => collections::get_template(id),
    }
}

fn get_option_names(id: CommandId) -> &'static str {
    match id {
        CommandId::Set => "NX xx GET IFEQ KEEPTTL EX PX EXAT PXAT",
        CommandId::HSetEx => "NX xx FNX FXX KEEPTTL EX PX EXAT PXAT",
        CommandId::GetEx | CommandId::HGetEx => "persist EX PX EXAT PXAT",
        CommandId::BitField | CommandId::BitFieldRo => "get get SET SET INCRBY INCRBY OVERFLOW",
        CommandId::HScan => "MATCH MATCH MATCH NOVALUES",
        _ if COMMANDS[id as usize].is_for_collections() => collections::get_option_names(id),
        _ => "NX XX gt LT",
    }
}

fn get_option_template(option: &str) -> &'static str {
    match option {
        "EX" => "seconds",
        "PX" => "milliseconds",
        "EXAT" => "unix_seconds",
        "PXAT" => "unix_milliseconds",
        "get" => "bit_type bit_offset",
        "SET" | "INCRBY" => "bit_type bit_offset bit_number",
        "OVERFLOW" => "overflow_mode",
        "IFEQ" => "value",
        "MATCH" => "pattern",
        // In Valkey the meaning of a negative offset depends on the size of the sorted set.
        "LIMIT" => "length count",
        "RANK" | "COUNT" | "MAXLEN" => "count",
        "WEIGHTS" => "weights",
        "AGGREGATE" => "aggregate",
        _ => "",
    }
}
