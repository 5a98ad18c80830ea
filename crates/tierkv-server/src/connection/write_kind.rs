//! The effect of a write, as far as admission and the ordering of abandoned writes depend on it.

use tierkv_commands::{Arguments, CommandId, find_command};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteKind {
    Store,
    /// Adds to a number or a HyperLogLog. Increments commute, so one does not supersede another.
    Increment,
    Delete,
    /// Sets an expiry time, which can shorten or extend the life of data.
    Expiry,
    /// `RENAME`, a Lua script, or a transaction that stores data and has commands of several kinds.
    Mixed,
}

impl WriteKind {
    #[inline]
    pub fn from_command(id: CommandId) -> Self {
        use CommandId::*;
        match id {
            Del | Unlink | GetDel | DelIfEq | HDel | HGetDel | Erase => Self::Delete,
            ZRem | ZRemRangeByRank | ZRemRangeByScore | ZRemRangeByLex | ZPopMin | ZPopMax
            | ZMPop | SRem | SPop | LRem | LTrim | LPop | RPop | LMPop => Self::Delete,
            Expire | PExpire | ExpireAt | PExpireAt | HExpire | HPExpire | HExpireAt
            | HPExpireAt => Self::Expiry,
            Incr | Decr | IncrBy | DecrBy | IncrByFloat | HIncrBy | HIncrByFloat | ZIncrBy => {
                Self::Increment
            }
            PfAdd => Self::Increment,
            Rename | RenameNx | Eval | EvalSha => Self::Mixed,
            _ => Self::Store,
        }
    }

    /// Returns whether a single command of this kind deletes data.
    #[inline]
    pub fn is_deleting_command(self) -> bool {
        matches!(self, Self::Delete | Self::Mixed)
    }

    /// Returns the kind of a request, or of the command that it wraps in `ONCE`.
    #[inline]
    pub fn from_request(id: CommandId, arguments: Arguments<'_>) -> Self {
        let name = (id == CommandId::Once).then(|| arguments.iter().nth(3));
        Self::from_command(name.flatten().and_then(find_command).map_or(id, |command| command.id))
    }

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
