//! Which commands write, and which of them may remove data. The match names every command, so that a
//! new one cannot be omitted.

use crate::arguments::Arguments;
use crate::command::Command;
use crate::data::field_expiry::split_options;
use crate::data::import::ImportRow;
use crate::data::options::{ExpiryOption, SetOptions};
use crate::data::time::TimeFormat;
use crate::number::parse_integer;
use crate::table::CommandId;

/// An absolute expiry time counts as past up to this long before it, because a client's clock may be ahead.
const PAST_TIME_MARGIN_MS: u64 = 1000;

/// The effect of a write, as far as admission and the ordering of abandoned writes depend on it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteKind {
    Store,
    /// Adds to a number or a HyperLogLog. Increments commute, so one does not supersede another.
    Increment,
    Delete,
    /// Sets an expiry time, which can shorten or extend the life of data.
    Expiry,
    /// May both store and remove data, as a move or a Lua script does, or is a transaction that stores data
    /// and has commands of several kinds.
    Mixed,
}

impl WriteKind {
    /// Returns the kind of a transaction that has commands of both kinds.
    pub fn merge_with(self, other: Self) -> Self {
        match (self == other, self.stores_data() || other.stores_data()) {
            (true, _) => self,
            (false, true) => Self::Mixed,
            (false, false) => Self::Expiry,
        }
    }

    #[inline]
    pub fn stores_data(self) -> bool {
        matches!(self, Self::Store | Self::Increment | Self::Mixed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteEffect {
    pub kind: WriteKind,
    /// It may remove a key, field, member or element. An overwrite and a future expiry do not count.
    pub may_remove: bool,
}

impl WriteEffect {
    /// Returns the effect of a transaction that has both.
    pub fn merge_with(self, other: Self) -> Self {
        Self {
            kind: self.kind.merge_with(other.kind),
            may_remove: self.may_remove || other.may_remove,
        }
    }
}

/// When a command may remove data.
#[derive(Clone, Copy)]
enum Removal {
    Never,
    Always,
    /// Its third argument is a past time.
    PastTime,
    /// One of the options of `SET` has a past time.
    PastOption,
    /// The row of `IMPORT` is empty, or mirrors the deletes of its source.
    ImportedRow,
}

#[inline]
fn classify_command(command: &Command) -> Option<(WriteKind, Removal)> {
    use CommandId::*;
    Some(match command.id {
        SetNx | SetEx | PSetEx | MSet | MSetNx | GetSet | SetRange | Append | SetBit | BitField
        | PfMerge | HSet | HMSet | HSetNx | HPersist | ZAdd | SAdd | LPush | RPush | LPushX
        | RPushX | LInsert | LSet | Persist | Copy => (WriteKind::Store, Removal::Never),
        Set | GetEx | HSetEx | HGetEx => (WriteKind::Store, Removal::PastOption),
        Import => (WriteKind::Store, Removal::ImportedRow),
        Tierkv if command.is_unblock() => (WriteKind::Store, Removal::Never),
        Incr | Decr | IncrBy | DecrBy | IncrByFloat | HIncrBy | HIncrByFloat | ZIncrBy | PfAdd => {
            (WriteKind::Increment, Removal::Never)
        }
        Del | Unlink | GetDel | DelIfEq | HDel | HGetDel | Erase | ZRem | ZRemRangeByRank
        | ZRemRangeByScore | ZRemRangeByLex | ZPopMin | ZPopMax | ZMPop | SRem | SPop | LRem
        | LTrim | LPop | RPop | LMPop => (WriteKind::Delete, Removal::Always),
        Expire | PExpire | ExpireAt | PExpireAt | HExpire | HPExpire | HExpireAt | HPExpireAt => {
            (WriteKind::Expiry, Removal::PastTime)
        }
        Rename | RenameNx | SMove | LMove | RPopLPush | Eval | EvalSha => {
            (WriteKind::Mixed, Removal::Always)
        }
        // An empty result deletes the destination.
        BitOp | ZRangeStore | ZUnionStore | ZInterStore | ZDiffStore | SUnionStore
        | SInterStore | SDiffStore => (WriteKind::Mixed, Removal::Always),
        Get | MGet | GetRange | Substr | StrLen | GetBit | BitCount | BitPos | BitFieldRo
        | PfCount | HGet | HMGet | HGetAll | HKeys | HVals | HScan | HRandField | HExists
        | HLen | HStrLen | HTtl | HPTtl | HExpireTime | HPExpireTime | ZCard | ZScore | ZMScore
        | ZRank | ZRevRank | ZCount | ZLexCount | ZRange | ZRevRange | ZRangeByScore
        | ZRevRangeByScore | ZRangeByLex | ZRevRangeByLex | ZRandMember | ZScan | ZUnion
        | ZInter | ZDiff | ZInterCard | SCard | SIsMember | SMIsMember | SMembers | SRandMember
        | SScan | SUnion | SInter | SDiff | SInterCard | LLen | LIndex | LRange | LPos | Exists
        | Touch | Type | Ttl | PTtl | ExpireTime | PExpireTime | Scan | Keys | DbSize | Erasure
        | EvalRo | EvalShaRo | Prefetch | Watch => return None,
        // These name no data of their own. The server orders the commands that they run, and a clear.
        Once | Exec | FlushAll | FlushDb => return None,
        Script | Multi | Discard | Unwatch | Hello | Auth | Quit | Reset | Ping | Echo | Select
        | ReadOnly | ReadWrite | Asking | Wait | WaitAof | Client | Command | Acl | Config
        | Info | SlowLog | Time | Cluster | Tierkv => return None,
    })
}

impl Command {
    /// Returns whether the command can change the keys that it names.
    #[inline]
    pub fn is_write(&self) -> bool {
        self.get_write_kind().is_some()
    }

    /// Returns the kind of a write without its arguments, which can only turn a store into [`WriteKind::Mixed`].
    #[inline]
    pub fn get_write_kind(&self) -> Option<WriteKind> {
        classify_command(self).map(|(kind, _)| kind)
    }

    /// Returns `None` unless the command writes. `get_time_ms` returns the Unix time.
    #[inline]
    pub fn get_write_effect(
        &self,
        arguments: Arguments<'_>,
        get_time_ms: impl FnOnce() -> u64,
    ) -> Option<WriteEffect> {
        let (kind, removal) = classify_command(self)?;
        let may_remove = match removal {
            Removal::Never => false,
            Removal::Always => true,
            Removal::PastTime => {
                is_past_time(TimeFormat::from_command(self.id), arguments.get(2), get_time_ms)
            }
            Removal::PastOption => match find_expiry_option(self.id, arguments) {
                Some(ExpiryOption::Time(format, time)) => is_past_time(format, time, get_time_ms),
                _ => false,
            },
            Removal::ImportedRow => ImportRow::parse(arguments)
                .is_ok_and(|row| row.is_removal() || row.mirror_id.is_some()),
        };
        let kind = if may_remove && kind == WriteKind::Store { WriteKind::Mixed } else { kind };
        Some(WriteEffect { kind, may_remove })
    }
}

/// Returns `None` for malformed options, with which the command changes nothing.
#[inline]
fn find_expiry_option(id: CommandId, arguments: Arguments<'_>) -> Option<ExpiryOption<'_>> {
    let options = match id {
        CommandId::Set => SetOptions::parse_set(arguments),
        CommandId::GetEx => SetOptions::parse(id, arguments.skip(2)),
        _ => SetOptions::parse(id, split_options(arguments.skip(2)).ok()?.0),
    };
    Some(options.ok()?.expiry)
}

fn is_past_time(format: TimeFormat, text: &[u8], get_time_ms: impl FnOnce() -> u64) -> bool {
    let limit_ms = if format.is_relative() { 0 } else { get_time_ms() + PAST_TIME_MARGIN_MS };
    let time_ms = parse_integer(text).and_then(|time| format.convert_to_unix_ms(time, 0));
    time_ms.is_some_and(|time_ms| time_ms <= limit_ms)
}

#[cfg(test)]
mod tests {
    use crate::{COMMANDS, CommandId, Role};

    #[test]
    fn writes_are_the_commands_that_need_the_role_write() {
        for command in COMMANDS.iter().filter(|command| command.id != CommandId::Once) {
            assert_eq!(command.is_write(), command.role == Role::Write, "{}", command.name);
        }
    }
}
