//! The rights that a command needs for each of its keys.
//!
//! A write that is not listed here needs both rights for all keys, and an unlisted server command is
//! refused. So a new row of the command table grants nothing by omission.

use crate::arguments::Arguments;
use crate::command::{Command, CommandKind, KeyRange};
use crate::data::collections::reports_old_scores;
use crate::data::options::{Condition, SetOptions};
use crate::table::CommandId;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyAccess {
    Read,
    /// The reply shows at most sizes, and whether the key, a field or a member exists or expires.
    Write,
    ReadAndWrite,
    ReadOrWrite,
}

impl Command {
    /// Returns the access to the first key and to the other keys, or `None` unless the command is known
    /// to use only those. `ONCE` and scripts need a further check of each command that they run.
    #[inline]
    pub fn get_key_access(&self, arguments: Arguments<'_>) -> Option<[KeyAccess; 2]> {
        use CommandId::*;
        let access = match (self.kind, self.id) {
            _ if self.keys == KeyRange::None => return None,
            (CommandKind::Read, _) | (_, Prefetch | Watch | EvalRo | EvalShaRo) => KeyAccess::Read,
            (CommandKind::Write, _) => return Some(get_write_access(self.id, arguments)),
            (_, Erase | Import | Once) => KeyAccess::Write,
            (_, Erasure | Eval | EvalSha) => KeyAccess::ReadOrWrite,
            _ if self.is_unblock() => KeyAccess::Write,
            _ => return None,
        };
        Some([access; 2])
    }
}

fn get_write_access(id: CommandId, arguments: Arguments<'_>) -> [KeyAccess; 2] {
    use CommandId::*;
    use KeyAccess::{Read, ReadAndWrite, Write};
    let is_write_only = match id {
        Copy => return [Read, Write],
        BitOp | ZRangeStore | ZUnionStore | ZInterStore | ZDiffStore | SUnionStore
        | SInterStore | SDiffStore | PfMerge => return [Write, Read],
        Rename | RenameNx | SMove | LMove | RPopLPush => return [ReadAndWrite, Write],
        Set => !SetOptions::parse_set(arguments).is_ok_and(|options| {
            options.returns_old_value || matches!(options.key_condition, Condition::IfEqual(_))
        }),
        ZAdd => !reports_old_scores(arguments),
        // `SETRANGE` can turn a string into a HyperLogLog, whose registers `PFADD` then shows.
        SetNx | SetEx | PSetEx | MSet | MSetNx | Append | PfAdd => true,
        HSet | HMSet | HSetNx | HSetEx | HDel => true,
        HExpire | HPExpire | HExpireAt | HPExpireAt | HPersist => true,
        // A removal by range shows names and scores, through its count or the rank of a probe member.
        ZRem | SAdd | SRem => true,
        LPush | RPush | LPushX | RPushX | LSet | LTrim => true,
        Del | Unlink | Expire | PExpire | ExpireAt | PExpireAt | Persist => true,
        _ => false,
    };
    [if is_write_only { Write } else { ReadAndWrite }; 2]
}
