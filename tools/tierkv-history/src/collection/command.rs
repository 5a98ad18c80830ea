//! The requests of a history of collections, their random choice, and their text.

use super::{CollectionKeys, Kind, ScriptPart};
use crate::row_search::ModelOperation;

/// Low enough that members often have equal scores.
const SCORE_LIMIT: u64 = 500;
const MAX_TTL_MS: u64 = 600;

/// A member is a positive number. Its *value* is its score, or the value of a hash field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    ReadAll,
    CountMembers,
    /// Reads the value, the membership in a set, or the first index in a list.
    FindMember {
        member: i64,
    },
    /// Only for a sorted set.
    CountScores {
        min: i64,
        max: i64,
    },
    /// Adds `count` members from `first` on, with values that depend on `salt`. A list gets them at its head if
    /// `salt` is even.
    Insert {
        first: i64,
        count: i64,
        salt: i64,
    },
    /// For a list, `count` is 1, and all equal members are removed.
    Remove {
        first: i64,
        count: i64,
    },
    /// Only for a sorted set or hash.
    Increment {
        member: i64,
    },
    /// Keeps the first `count` members of a list, or the last ones of a sorted set.
    Trim {
        count: usize,
    },
    /// Only for a sorted set.
    RemoveScores {
        min: i64,
        max: i64,
    },
    /// Removes the first member of a sorted set or list, or any member of a set.
    Pop,
    /// Moves `member` of a set, or the head of a list, to the other key.
    Move {
        member: i64,
    },
    /// Replaces the other key by this sorted set or set.
    Store,
    /// Replaces the other key by this one, with its TTL. The two may then share pages.
    Copy,
    /// Only in a transaction, in which its error for an absent key is text like `OK`.
    Rename,
    /// `expiry_ms` is a time of the history's clock. `None` removes the TTL.
    SetExpiry {
        expiry_ms: Option<u64>,
    },
    Delete,
    Erase {
        starts_block: bool,
    },
    Unblock,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Command {
    /// 0 or 1.
    pub key: usize,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Request {
    pub kind: Kind,
    pub id: Option<u64>,
    /// Several commands form a transaction. A pop from a set must be alone.
    pub commands: Vec<Command>,
    pub script: Option<ScriptPart>,
}

pub(super) fn compute_value(member: i64, salt: i64) -> i64 {
    1 + (member * 37 + salt) % SCORE_LIMIT as i64
}

impl Action {
    pub(super) fn is_read(self) -> bool {
        use Action::*;
        matches!(self, ReadAll | CountMembers | FindMember { .. } | CountScores { .. })
    }

    pub(super) fn draw_read(keys: &CollectionKeys, draw: &mut impl FnMut(u64) -> u64) -> Self {
        match draw(6) {
            0 => Self::CountMembers,
            1 if keys.kind == Kind::SortedSet => {
                let min = draw(SCORE_LIMIT) as i64;
                Self::CountScores { min, max: min + draw(SCORE_LIMIT) as i64 }
            }
            1 | 2 => Self::FindMember { member: 1 + draw(keys.member_count) as i64 },
            _ => Self::ReadAll,
        }
    }

    pub(super) fn draw_fill(keys: &CollectionKeys, draw: &mut impl FnMut(u64) -> u64) -> Self {
        Self::Insert { first: 1, count: keys.member_count as i64, salt: draw(SCORE_LIMIT) as i64 }
    }

    /// Returns a write that a transaction may contain.
    pub(super) fn draw_write(keys: &CollectionKeys, draw: &mut impl FnMut(u64) -> u64) -> Self {
        use Kind::*;
        let member = 1 + draw(keys.member_count * 3 / 2) as i64;
        let max_count = if draw(5) == 0 { keys.member_count / 3 } else { 3 };
        let count = 1 + draw(max_count) as i64;
        match (draw(40), keys.kind) {
            (0, _) => Self::Delete,
            (1..3, _) => Self::draw_fill(keys, draw),
            (3, _) => Self::SetExpiry { expiry_ms: None },
            (4, SortedSet | Set) => Self::Store,
            (27, _) => Self::Copy,
            (_, Bitmap | HyperLogLog) => Self::Insert { first: member, count, salt: 0 },
            (5..11, List) => Self::Remove { first: member, count: 1 },
            (5..11, _) => Self::Remove { first: member, count },
            (11..16, SortedSet | Hash) => Self::Increment { member },
            (11..16, _) => Self::Move { member },
            (16, SortedSet | List) => Self::Trim { count: member as usize },
            (17..19, SortedSet | List) => Self::Trim { count: keys.member_count as usize },
            (19..24, SortedSet | List) => Self::Pop,
            (24..27, SortedSet) => {
                let min = draw(SCORE_LIMIT) as i64;
                Self::RemoveScores { min, max: min + draw(SCORE_LIMIT / 8) as i64 }
            }
            _ => Self::Insert { first: member, count, salt: draw(SCORE_LIMIT) as i64 },
        }
    }

    pub(super) fn draw_expiry(now_us: u64, draw: &mut impl FnMut(u64) -> u64) -> Self {
        Self::SetExpiry { expiry_ms: Some(now_us / 1000 + draw(MAX_TTL_MS)) }
    }
}

impl Command {
    pub(super) fn format_text(self, keys: &CollectionKeys) -> String {
        use Action::*;
        use Kind::*;
        let (key, other_key) = (keys.format_key(self.key), keys.format_key(1 - self.key));
        let text = |member| keys.format_member(member);
        let join_members = |first: i64, count: i64, format: &dyn Fn(i64) -> String| {
            Vec::from_iter((first..first + count).map(format)).join(" ")
        };
        let get_offset = |member: i64| member * keys.member_bytes as i64 * 8 + 7;
        let select_name = |names: [&'static str; 4]| names[keys.kind as usize];
        match (self.action, keys.kind) {
            (ReadAll | CountMembers | FindMember { .. }, HyperLogLog) => format!("PFCOUNT {key}"),
            (Insert { first, count, .. }, HyperLogLog) => {
                format!("PFADD {key} {}", join_members(first, count, &text))
            }
            (ReadAll, Bitmap) => format!("GET {key}"),
            (CountMembers, Bitmap) => format!("BITCOUNT {key}"),
            (FindMember { member }, Bitmap) => format!("GETBIT {key} {}", get_offset(member)),
            (Insert { first, count: 1, .. }, Bitmap) => {
                format!("SETBIT {key} {} 1", get_offset(first))
            }
            (Insert { first, count, .. }, Bitmap) => {
                // ONCE refuses SET, which returns the old bits.
                let format_change = |member| format!("INCRBY u1 {} 1", get_offset(member));
                format!(
                    "BITFIELD {key} OVERFLOW SAT {}",
                    join_members(first, count, &format_change)
                )
            }
            (Rename, _) => format!("RENAME {key} {other_key}"),
            (ReadAll, SortedSet) => format!("ZRANGE {key} 0 -1 WITHSCORES"),
            (ReadAll, Set) => format!("SMEMBERS {key}"),
            (ReadAll, List) => format!("LRANGE {key} 0 -1"),
            (ReadAll, Hash) => format!("HGETALL {key}"),
            (CountMembers, _) => {
                format!("{} {key}", select_name(["ZCARD", "SCARD", "LLEN", "HLEN"]))
            }
            (FindMember { member }, _) => {
                format!(
                    "{} {key} {}",
                    select_name(["ZSCORE", "SISMEMBER", "LPOS", "HGET"]),
                    text(member)
                )
            }
            (CountScores { min, max }, _) => format!("ZCOUNT {key} {min} {max}"),
            (Insert { first, count, salt }, kind) => {
                let push = if salt % 2 == 0 { "LPUSH" } else { "RPUSH" };
                let members = join_members(first, count, &|member| match kind {
                    SortedSet => format!("{} {}", compute_value(member, salt), text(member)),
                    Hash => format!("{} {}", text(member), compute_value(member, salt)),
                    Set | List | Bitmap | HyperLogLog => text(member),
                });
                format!("{} {key} {members}", select_name(["ZADD", "SADD", push, "HSET"]))
            }
            (Remove { first, count }, kind) => {
                let name = select_name(["ZREM", "SREM", "LREM", "HDEL"]);
                let limit = if kind == List { " 0" } else { "" };
                format!("{name} {key}{limit} {}", join_members(first, count, &text))
            }
            (Increment { member }, Hash) => format!("HINCRBY {key} {} 1", text(member)),
            (Increment { member }, _) => format!("ZINCRBY {key} 1 {}", text(member)),
            (Trim { count }, List) => format!("LTRIM {key} 0 {}", count - 1),
            (Trim { count }, _) => format!("ZREMRANGEBYRANK {key} 0 -{}", count + 1),
            (RemoveScores { min, max }, _) => format!("ZREMRANGEBYSCORE {key} {min} {max}"),
            (Pop, SortedSet) => format!("ZPOPMIN {key}"),
            (Pop, Set) => format!("SPOP {key}"),
            (Pop, _) => format!("LPOP {key}"),
            (Move { member }, Set) => format!("SMOVE {key} {other_key} {}", text(member)),
            (Move { .. }, _) => format!("LMOVE {key} {other_key} LEFT RIGHT"),
            (Copy, _) => format!("COPY {key} {other_key} REPLACE"),
            (Store, Set) => format!("SUNIONSTORE {other_key} {key}"),
            (Store, _) => format!("ZUNIONSTORE {other_key} 1 {key}"),
            (SetExpiry { expiry_ms: Some(time_ms) }, _) => {
                format!("PEXPIREAT {key} {}", keys.origin_ms + time_ms)
            }
            (SetExpiry { .. }, _) => format!("PERSIST {key}"),
            (Delete, _) => format!("DEL {key}"),
            (Erase { .. }, _) => format!("ERASE {key}"),
            (Unblock, _) => format!("TIERKV UNBLOCK {key}"),
        }
    }
}

impl Request {
    /// Returns the commands, with spaces between their arguments. The last one's reply is that of the request.
    pub(super) fn format_commands(&self, keys: &CollectionKeys) -> Vec<String> {
        let routing_key = keys.format_key(self.commands[0].key);
        let once = self.id.map(|id| format!("ONCE {routing_key} {}.id{id}", keys.prefix));
        let mut texts =
            Vec::from_iter(self.commands.iter().map(|command| command.format_text(keys)));
        if let Some(script) = &self.script {
            texts.splice(script.indexes.clone(), [script.format_call(keys, &self.commands)]);
        }
        let (command_count, parts) = (texts.len(), once.into_iter().chain(texts));
        match command_count {
            1 => vec![Vec::from_iter(parts).join(" ")],
            _ => ["MULTI".into()].into_iter().chain(parts).chain(["EXEC".into()]).collect(),
        }
    }
}

impl ModelOperation for Request {
    fn is_read(&self) -> bool {
        self.commands.iter().all(|command| command.action.is_read())
    }

    fn list_expiry_times(&self) -> impl Iterator<Item = u64> {
        self.commands.iter().filter_map(|command| match command.action {
            Action::SetExpiry { expiry_ms } => expiry_ms,
            _ => None,
        })
    }
}
