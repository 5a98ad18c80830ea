//! What the server needs to know about a command before it runs.

use crate::arguments::Arguments;
use crate::data::bit_fields::returns_stored_bits;
use crate::data::collections::parse_key_count;
use crate::data::import::ImportRow;
use crate::data::options::SetOptions;
use crate::script_call::count_script_keys;
use crate::table::CommandId;

/// Who executes a command.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommandKind {
    /// [`crate::execute_read`] or [`crate::execute`].
    Read,
    /// [`crate::execute`].
    Write,
    /// The server.
    Server,
}

/// The least privilege that a command needs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// Allowed before authentication.
    Anonymous,
    /// Allowed to every authenticated user.
    Connection,
    Read,
    Write,
    Admin,
}

/// The argument indexes of a command's keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum KeyRange {
    None,
    /// Argument 1.
    First,
    /// Argument 2, which follows a subcommand.
    Second,
    /// Every argument after the name.
    All,
    /// Every argument from index 2.
    FromSecond,
    /// Arguments 1, 3, 5 and so on.
    Pairs,
    /// Arguments 1 and 2.
    FirstTwo,
    /// Argument 1 is the number of the keys that follow it.
    Counted,
    /// Argument 1, and as many after argument 2 as that gives.
    FirstAndCounted,
    /// Argument 2 is the number of the keys that follow it, which may be 0.
    Script,
}

impl KeyRange {
    /// Returns the index of the `numkeys` argument.
    #[inline]
    pub(crate) fn get_count_index(self) -> Option<usize> {
        match self {
            Self::Counted => Some(1),
            Self::FirstAndCounted | Self::Script => Some(2),
            _ => None,
        }
    }
}

/// The reply can contain a stored string, field or member.
pub(crate) const RETURNS_DATA: u8 = 1;
/// The effect and the reply do not depend on the old value.
pub(crate) const BLIND: u8 = 2;
/// `COMMAND` lists it as `fast`.
pub(crate) const FAST: u8 = 4;
/// `COMMAND` lists it as `denyoom`.
pub(crate) const GROWS: u8 = 8;

/// One row of the command table.
#[derive(Debug)]
pub struct Command {
    pub id: CommandId,
    /// Lower case.
    pub name: &'static str,
    /// The argument count including the name; a negative value is a minimum.
    pub arity: i8,
    pub kind: CommandKind,
    pub role: Role,
    pub keys: KeyRange,
    pub(crate) flags: u8,
    pub group: &'static str,
}

impl Command {
    #[inline]
    pub fn accepts_argument_count(&self, count: usize) -> bool {
        let required_count = usize::from(self.arity.unsigned_abs());
        count == required_count || (self.arity < 0 && count > required_count)
    }

    /// Iterates over the keys in argument order, with repetitions.
    #[inline(always)]
    pub fn get_keys<'a>(
        &self,
        arguments: Arguments<'a>,
    ) -> impl ExactSizeIterator<Item = &'a [u8]> + Clone + use<'a> {
        let first_index = match self.keys {
            KeyRange::Second | KeyRange::FromSecond | KeyRange::Script => 2,
            _ => 1,
        };
        let (count, step) = match self.keys {
            KeyRange::None => (0, 1),
            KeyRange::Second => (usize::from(arguments.len() > 2), 1),
            KeyRange::First => (usize::from(arguments.len() > 1), 1),
            KeyRange::All | KeyRange::FromSecond => {
                (arguments.len().saturating_sub(first_index), 1)
            }
            KeyRange::Pairs => (arguments.len() / 2, 2),
            KeyRange::FirstTwo => (arguments.len().saturating_sub(1).min(2), 1),
            KeyRange::Counted => (self.count_keys(arguments, 1), 1),
            KeyRange::FirstAndCounted => (self.count_keys(arguments, 2), 1),
            KeyRange::Script if arguments.len() < 3 => (0, 1),
            KeyRange::Script => (count_script_keys(arguments).unwrap_or(0), 1),
        };
        let skipped_index = self.keys.get_count_index().unwrap_or(usize::MAX);
        let indexes = (0..count).map(move |index| first_index + index * step);
        indexes.map(move |index| arguments.get(index + usize::from(index >= skipped_index)))
    }

    /// Returns the number of keys before and after the `numkeys` at `count_index`, or 0 if that is invalid.
    #[cold]
    fn count_keys(&self, arguments: Arguments<'_>, count_index: usize) -> usize {
        parse_key_count(self, arguments, count_index).map_or(0, |count| count_index - 1 + count)
    }

    /// Returns whether this is a command of sorted sets, sets or lists.
    pub fn is_for_collections(&self) -> bool {
        matches!(self.group, "sortedset" | "set" | "list")
    }

    /// Returns whether the command runs a script, which may use any key in the slot of its keys.
    #[inline]
    pub fn is_script(&self) -> bool {
        self.keys == KeyRange::Script
    }

    /// Returns whether the command removes from its first key what it stores under its second.
    pub fn is_move(&self) -> bool {
        use CommandId::*;
        matches!(self.id, Rename | RenameNx | SMove | LMove | RPopLPush)
    }

    /// Returns whether this is `TIERKV UNBLOCK`.
    #[inline]
    pub fn is_unblock(&self) -> bool {
        self.id == CommandId::Tierkv && self.keys == KeyRange::Second
    }

    /// Returns false for a blind write, which never calls [`crate::Keyspace::get`].
    #[inline]
    pub fn needs_old_value(&self, arguments: Arguments<'_>) -> bool {
        match self.id {
            CommandId::Set => {
                SetOptions::parse_set(arguments).is_ok_and(|options| options.needs_old_value())
            }
            CommandId::Import => ImportRow::parse(arguments).is_ok_and(|row| row.needs_old_value()),
            _ => !self.has_flag(BLIND),
        }
    }

    /// Returns whether a successful call writes a new version of each of its keys that exists.
    pub fn always_replaces_record(&self, arguments: Arguments<'_>) -> bool {
        use CommandId::*;
        match self.id {
            HSet | HMSet | HIncrBy | HIncrByFloat | Del | Unlink | GetDel | GetSet | Append
            | Incr | Decr | IncrBy | DecrBy | IncrByFloat => true,
            // A further argument is a condition.
            Expire | PExpire | ExpireAt | PExpireAt => arguments.len() == 3,
            _ => false,
        }
    }

    /// Returns whether `ONCE` may store the reply: it cannot contain a stored string, field or member.
    /// Counters and scores are allowed. So are reads such as `EXISTS`, which a transaction may include.
    pub fn is_reply_storable(&self, arguments: Arguments<'_>) -> bool {
        match self.id {
            CommandId::Set => {
                !SetOptions::parse_set(arguments).is_ok_and(|options| options.returns_old_value)
            }
            CommandId::BitField => !returns_stored_bits(arguments),
            CommandId::Erase | CommandId::Import => true,
            _ => self.kind != CommandKind::Server && !self.has_flag(RETURNS_DATA),
        }
    }

    #[inline]
    pub(crate) fn has_flag(&self, flag: u8) -> bool {
        self.flags & flag != 0
    }
}
