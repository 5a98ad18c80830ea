//! Rows that are sorted sets, sets or lists: their commands, and the checks of their replies.
//!
//! A row is a window of constant length over the member numbers 0, 1, 2 and so on. Its *offset* is the first number.
//! Each update adds the next member and then removes the oldest one, so between the two the window has one more.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};

use super::hash_integer;
use super::history::Version;
use super::key::Key;
use super::table::WriteReply;
use crate::options::SizeRange;
use crate::oracle::Violation;
use crate::resp::{Frame, write_bulk, write_header};

const MEMBER_LENGTH: usize = 16;
/// A fetch reads this many members of a list.
const RECENT_COUNT: u64 = 10;
/// A rate limiter. Its arguments are the last score to remove, the limit, and the new score and member.
pub const WINDOW_SCRIPT: &str = "redis.call('ZREMRANGEBYSCORE', KEYS[1], '-inf', ARGV[1])
local count = redis.call('ZCARD', KEYS[1])
if count >= tonumber(ARGV[2]) then return 0 end
redis.call('ZADD', KEYS[1], ARGV[3], ARGV[4])
redis.call('EXPIRE', KEYS[1], 604800)
return count + 1";
pub const WINDOW_SCRIPT_DIGEST: &str = "e50e0f8c2f79b7cf78bbd2e1eb0cb2268d65834c";

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum CollectionKind {
    /// ZADD and ZREMRANGEBYSCORE; ZCOUNT.
    SortedSet,
    /// SADD and SREM; SCARD or SISMEMBER.
    Set,
    /// LPUSH and LTRIM; LRANGE.
    List,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize, Serialize)]
#[serde(deny_unknown_fields)]
pub struct CollectionSpec {
    pub kind: CollectionKind,
    /// The limits of a Pareto distribution: one row in `n` has over `n` times the minimum.
    pub member_count: SizeRange,
    /// The most popular rows, which have `hot_member_count` members and divide the table's `hot_key_share`.
    pub hot_key_count: u32,
    pub hot_member_count: usize,
    /// Each update of a sorted set is one call of [`WINDOW_SCRIPT`].
    #[serde(default)]
    pub uses_script: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Query {
    Whole,
    /// A count, or a list's newest members.
    Summary,
    /// Like `Summary`, but a set is asked for its newest member.
    Newest,
}

#[derive(Clone, Copy)]
pub struct Window {
    kind: CollectionKind,
    length: u64,
    salt: u64,
    pub uses_script: bool,
}

/// Each write of a collection starts a generation.
pub fn get_offset(version: Version) -> u64 {
    u64::from(version.get_generation() / 2)
}

fn begin_command(output: &mut Vec<u8>, name: &str, key: &Key, argument_count: usize) {
    write_header(output, b'*', 2 + argument_count);
    write_bulk(output, name.as_bytes());
    key.bulk.append_to(output);
}

fn append_command(output: &mut Vec<u8>, name: &str, key: &Key, arguments: &[&[u8]]) {
    begin_command(output, name, key, arguments.len());
    arguments.iter().for_each(|argument| write_bulk(output, argument));
}

fn check_range(value: u64, allowed: RangeInclusive<u64>) -> Result<(), Violation> {
    match value {
        _ if value < *allowed.start() => Err(Violation::Stale),
        _ if value > *allowed.end() => Err(Violation::NeverAccepted),
        _ => Ok(()),
    }
}

pub fn check_absent_reply(reply: Frame<'_>) -> Result<(), Violation> {
    match reply {
        Frame::Integer(0) => Ok(()),
        Frame::Array(members) if members.count == 0 => Ok(()),
        _ => Err(Violation::Foreign),
    }
}

impl Window {
    /// `salt` is a hash of the table and `row`.
    #[inline]
    pub fn new(spec: &CollectionSpec, row: u32, salt: u64) -> Self {
        let SizeRange { min, max } = spec.member_count;
        let length = match row < spec.hot_key_count {
            true => spec.hot_member_count as u64,
            false => (((min as u64) << 32) / ((salt >> 32) + 1)).min(max as u64),
        };
        let uses_script = spec.uses_script && spec.kind == CollectionKind::SortedSet;
        Self { kind: spec.kind, length, salt, uses_script }
    }

    /// Returns a checksum and `number`, in hexadecimal.
    #[inline]
    fn encode_member(self, number: u64) -> [u8; MEMBER_LENGTH] {
        let bits = hash_integer(self.salt ^ number) << 32 | number;
        std::array::from_fn(|index| b"0123456789abcdef"[(bits >> (60 - 4 * index)) as usize & 15])
    }

    fn decode_member(self, member: Frame<'_>) -> Result<u64, Violation> {
        let Frame::Bulk(bytes) = member else { return Err(Violation::MalformedReply) };
        let digits = bytes.get(MEMBER_LENGTH / 2..).and_then(|digits| str::from_utf8(digits).ok());
        let number = digits.and_then(|digits| u64::from_str_radix(digits, 16).ok());
        number.filter(|number| self.encode_member(*number) == bytes).ok_or(Violation::Damaged)
    }

    fn append_insertion(self, output: &mut Vec<u8>, key: &Key, first: u64, count: u64) {
        match self.kind {
            CollectionKind::SortedSet => begin_command(output, "ZADD", key, 2 * count as usize),
            CollectionKind::Set => begin_command(output, "SADD", key, count as usize),
            CollectionKind::List => begin_command(output, "LPUSH", key, count as usize),
        }
        for number in first..first + count {
            if self.kind == CollectionKind::SortedSet {
                write_bulk(output, itoa::Buffer::new().format(number).as_bytes());
            }
            write_bulk(output, &self.encode_member(number));
        }
    }

    /// Appends the two commands that replace the row by the window at `offset`.
    pub fn encode_load(self, output: &mut Vec<u8>, key: &Key, offset: u64) -> [WriteReply; 2] {
        append_command(output, "DEL", key, &[]);
        self.append_insertion(output, key, offset, self.length);
        [WriteReply::AnyCount, WriteReply::Counter(self.length)]
    }

    /// Appends the two commands that advance the window by one, to `offset`.
    pub fn encode_update(self, output: &mut Vec<u8>, key: &Key, offset: u64) -> [WriteReply; 2] {
        self.append_insertion(output, key, offset + self.length - 1, 1);
        let mut digits = itoa::Buffer::new();
        match self.kind {
            CollectionKind::SortedSet => {
                let max = digits.format(offset - 1).as_bytes();
                append_command(output, "ZREMRANGEBYSCORE", key, &[b"-inf", max]);
            }
            CollectionKind::Set => {
                append_command(output, "SREM", key, &[&self.encode_member(offset - 1)])
            }
            CollectionKind::List => {
                append_command(
                    output,
                    "LTRIM",
                    key,
                    &[b"0", digits.format(self.length - 1).as_bytes()],
                );
                return [WriteReply::Counter(self.length + 1), WriteReply::Ok];
            }
        }
        [WriteReply::Count(1); 2]
    }

    /// Like [`Self::encode_update`], with one call of [`WINDOW_SCRIPT`].
    pub fn encode_script_call(self, output: &mut Vec<u8>, key: &Key, offset: u64) -> WriteReply {
        write_header(output, b'*', 8);
        for word in ["EVALSHA", WINDOW_SCRIPT_DIGEST, "1"] {
            write_bulk(output, word.as_bytes());
        }
        key.bulk.append_to(output);
        let member_number = offset + self.length - 1;
        for number in [offset - 1, self.length, member_number] {
            write_bulk(output, itoa::Buffer::new().format(number).as_bytes());
        }
        write_bulk(output, &self.encode_member(member_number));
        WriteReply::Counter(self.length)
    }

    /// `floor` is the highest acknowledged offset.
    pub fn encode_read(self, output: &mut Vec<u8>, key: &Key, query: Query, floor: u64) {
        use CollectionKind::*;
        let mut digits = itoa::Buffer::new();
        let mut append = |name, arguments: &[&[u8]]| append_command(output, name, key, arguments);
        match (self.kind, query) {
            (SortedSet, Query::Whole) => append("ZRANGE", &[b"0", b"-1"]),
            (SortedSet, _) => {
                append("ZCOUNT", &[digits.format(floor + self.length / 2).as_bytes(), b"+inf"])
            }
            (Set, Query::Whole) => append("SMEMBERS", &[]),
            (Set, Query::Summary) => append("SCARD", &[]),
            (Set, Query::Newest) => {
                append("SISMEMBER", &[&self.encode_member(floor + self.length - 1)])
            }
            (List, Query::Whole) => append("LRANGE", &[b"0", b"-1"]),
            (List, _) => append("LRANGE", &[b"0", digits.format(RECENT_COUNT - 1).as_bytes()]),
        }
    }

    /// `offsets` runs from the `floor` of [`Self::encode_read`] to the last offset that was sent.
    pub fn check_reply(
        self,
        query: Query,
        offsets: RangeInclusive<u64>,
        reply: Frame<'_>,
    ) -> Result<(), Violation> {
        use CollectionKind::*;
        let (length, advance) = (self.length, offsets.end() - offsets.start());
        let max_length = length + advance.min(1);
        match (self.kind, query, reply) {
            (SortedSet, Query::Summary | Query::Newest, Frame::Integer(count)) => {
                let min_count = length - length / 2;
                check_range(count as u64, min_count..=max_length.min(min_count + advance))
            }
            (Set, Query::Summary, Frame::Integer(count)) => {
                check_range(count as u64, length..=max_length)
            }
            (Set, Query::Newest, Frame::Integer(flag)) => {
                check_range(flag as u64, u64::from(advance < length)..=1)
            }
            (List, _, Frame::Array(members)) | (_, Query::Whole, Frame::Array(members)) => {
                let numbers = members.iter().map(|member| self.decode_member(member));
                let mut numbers = numbers.collect::<Result<Vec<_>, _>>()?;
                match self.kind {
                    SortedSet => {}
                    Set => numbers.sort_unstable(),
                    List => numbers.reverse(),
                }
                let end = numbers.last().ok_or(Violation::Lost)? + 1;
                check_range(end, offsets.start() + length..=offsets.end() + length)?;
                let max_length = length + u64::from(end > offsets.start() + length);
                let limit = if query == Query::Whole { u64::MAX } else { RECENT_COUNT };
                let is_window = (length.min(limit)..=max_length.min(limit))
                    .contains(&(numbers.len() as u64))
                    && numbers.windows(2).all(|pair| pair[0] + 1 == pair[1]);
                is_window.then_some(()).ok_or(Violation::Partial)
            }
            _ => Err(Violation::MalformedReply),
        }
    }
}
