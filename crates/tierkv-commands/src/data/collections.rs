//! The commands of sorted sets, sets and lists.
//!
//! A command records each member that it removes in the deletion ledger, unless it trims by score
//! or index.

mod algebra;
mod list_reads;
mod list_writes;
mod members;
mod operands;
mod pops;
mod ranges;
mod scores;

use std::ops::Range;

use tierkv_format::collection::{CollectionEditor, CollectionView, Entry, encode_collection};
use tierkv_format::restore_entry::RestoreEntry;
use tierkv_format::{FormatError, RecordKind, RecordRef};

pub use self::members::MAX_REPEATED_COUNT;
pub(super) use self::members::parse_random_count;
pub(crate) use self::operands::parse_key_count;
pub(crate) use self::scores::reports_old_scores;
use super::{OldValue, WriteContext};
use crate::arguments::Arguments;
use crate::command::Command;
use crate::error::{CommandError, CommandResult};
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// A longer trim gets one ledger entry for its key instead of one for each member (K7).
const MAX_LISTED_TRIM_COUNT: usize = 1024;

/// The inputs of a read command.
#[derive(Clone, Copy)]
pub(crate) struct ReadContext<'a> {
    pub command: &'a Command,
    pub arguments: Arguments<'a>,
    pub records: &'a [Option<RecordRef<'a>>],
    pub now_ms: u64,
}

impl<'a> ReadContext<'a> {
    /// Returns the collection of the first key.
    #[inline]
    fn get_collection(&self, kind: RecordKind) -> CommandResult<CollectionView<'a>> {
        get_collection(self.records[0], kind)
    }
}

#[inline(never)]
pub(crate) fn dispatch_read(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    use CommandId::*;
    let count_members = |kind, writer: &mut ReplyWriter<'_>| {
        writer.write_integer(context.get_collection(kind)?.get_member_count() as i64);
        Ok(())
    };
    match context.command.id {
        ZCard => count_members(RecordKind::SortedSet, writer),
        SCard => count_members(RecordKind::Set, writer),
        LLen => count_members(RecordKind::List, writer),
        ZScore | ZMScore => scores::get_scores(context, writer),
        ZRank | ZRevRank => scores::get_rank(context, writer),
        ZCount | ZLexCount => ranges::count_range(context, writer),
        ZRange | ZRevRange | ZRangeByScore | ZRevRangeByScore | ZRangeByLex | ZRevRangeByLex => {
            ranges::get_range(context, writer)
        }
        ZRandMember => members::get_random_members(context, RecordKind::SortedSet, writer),
        SRandMember => members::get_random_members(context, RecordKind::Set, writer),
        ZScan => members::scan_members(context, RecordKind::SortedSet, writer),
        SScan => members::scan_members(context, RecordKind::Set, writer),
        SIsMember | SMIsMember => members::test_members(context, writer),
        SMembers => members::get_members(context, writer),
        ZUnion | ZInter | ZInterCard | ZDiff | SUnion | SInter | SInterCard | SDiff => {
            algebra::get_combination(context, writer)
        }
        LIndex => list_reads::get_element(context, writer),
        LRange => list_reads::get_range(context, writer),
        LPos => list_reads::find_positions(context, writer),
        _ => Err(CommandError::Other("the command is not a read command")),
    }
}

#[inline(never)]
pub(crate) fn dispatch_write(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    use CommandId::*;
    if !context.keyspace.allows_collections() {
        return Err(CommandError::CollectionsDisabled);
    }
    match context.command.id {
        ZAdd | ZIncrBy => scores::set_scores(context, writer),
        ZRem => members::remove_members(context, RecordKind::SortedSet, writer),
        SRem => members::remove_members(context, RecordKind::Set, writer),
        SAdd => members::add_members(context, writer),
        SMove => members::move_member(context, writer),
        ZRemRangeByRank | ZRemRangeByScore | ZRemRangeByLex => {
            ranges::remove_range(context, writer)
        }
        ZRangeStore => ranges::store_range(context, writer),
        ZUnionStore | ZInterStore | ZDiffStore | SUnionStore | SInterStore | SDiffStore => {
            algebra::store_combination(context, writer)
        }
        ZPopMin | ZPopMax => pops::pop_scores(context, writer),
        LPop | RPop => pops::pop_elements(context, writer),
        ZMPop => pops::pop_from_first_key(context, RecordKind::SortedSet, writer),
        LMPop => pops::pop_from_first_key(context, RecordKind::List, writer),
        SPop => pops::pop_random_members(context, writer),
        LPush | RPush | LPushX | RPushX => list_writes::push_elements(context, writer),
        LInsert => list_writes::insert_element(context, writer),
        LSet => list_writes::set_element(context, writer),
        LRem => list_writes::remove_elements(context, writer),
        LTrim => list_writes::trim_list(context, writer),
        LMove | RPopLPush => list_writes::move_element(context, writer),
        _ => Err(CommandError::Other("the command is not a data command")),
    }
}

/// An absent key reads as a collection without members.
#[inline]
fn get_collection(
    record: Option<RecordRef<'_>>,
    kind: RecordKind,
) -> CommandResult<CollectionView<'_>> {
    match record {
        None => Ok(CollectionView::new_empty(kind, 0)),
        Some(record) if record.get_kind() == kind => Ok(CollectionView::from_record(record)?),
        Some(_) => Err(CommandError::WrongType),
    }
}

/// Writes one array element for each entry: its member, or the pair of member and score.
fn write_entries<'a>(
    writer: &mut ReplyWriter<'_>,
    entries: impl Iterator<Item = Result<Entry<'a>, FormatError>>,
    has_scores: bool,
) -> CommandResult {
    let start = writer.get_length();
    for entry in entries {
        let entry = entry?;
        if has_scores {
            writer.write_pair_header();
        }
        writer.write_bulk(entry.bytes);
        if has_scores {
            writer.write_score(entry.get_score());
        }
        writer.check_reply_size(start)?;
    }
    Ok(())
}

/// Like [`write_entries`], with the header of the array.
fn write_entry_array<'a>(
    writer: &mut ReplyWriter<'_>,
    entries: impl ExactSizeIterator<Item = Result<Entry<'a>, FormatError>>,
    has_scores: bool,
) -> CommandResult {
    match has_scores {
        true => writer.write_pair_array_header(entries.len()),
        false => writer.write_array_header(entries.len()),
    }
    write_entries(writer, entries, has_scores)
}

/// A key that a command may change.
struct Target<'a> {
    key: &'a [u8],
    kind: RecordKind,
    old: OldValue,
    /// For the collection that replaces an absent key.
    seed: u32,
}

impl Target<'_> {
    #[inline]
    fn get_collection(&self) -> CommandResult<CollectionView<'_>> {
        match self.old.view() {
            None => Ok(CollectionView::new_empty(self.kind, self.seed)),
            record => get_collection(record, self.kind),
        }
    }
}

impl WriteContext<'_> {
    #[inline]
    fn load_target<'k>(&mut self, key: &'k [u8], kind: RecordKind) -> CommandResult<Target<'k>> {
        let old = self.load_key(key)?;
        let seed = if old.is_present() { 0 } else { self.keyspace.get_member_seed(key) };
        Ok(Target { key, kind, old, seed })
    }

    /// Stores the edited collection with the key's expiry time, or removes the key if no member remains.
    #[inline]
    fn update_collection(
        &mut self,
        target: &Target<'_>,
        editor: &CollectionEditor<'_>,
    ) -> CommandResult {
        if !editor.has_changes() {
            self.keep_value(target.key, &target.old);
            return Ok(());
        }
        let Target { key, kind, ref old, .. } = *target;
        if !self.keyspace.admit_change(key, old.view()) {
            return Ok(());
        }
        self.keyspace.apply_update(
            key,
            kind,
            old.get_expiry_ms(),
            editor.create_update()?,
            Some(editor),
        )
    }

    /// Moves `member` between two keys. Only the destination can become too large, so it is stored first.
    fn update_both_collections(
        &mut self,
        (source, removal): (&Target<'_>, &CollectionEditor<'_>),
        (destination, insertion): (&Target<'_>, &CollectionEditor<'_>),
        member: &[u8],
    ) -> CommandResult {
        let Target { key, kind, old, .. } = source;
        if !self.keyspace.admit_change(key, old.view()) {
            return Ok(());
        }
        let update = removal.create_update()?;
        self.update_collection(destination, insertion)?;
        self.keyspace.apply_update(key, *kind, old.get_expiry_ms(), update, Some(removal))?;
        self.keyspace.record_field_deletion(key, member);
        self.keyspace.record_move(key, destination.key);
        Ok(())
    }

    /// Removes the members in `ranges` of indexes, which descend. Only a restore learns which they were.
    fn trim_collection(&mut self, target: &Target<'_>, ranges: &[Range<usize>]) -> CommandResult {
        let collection = target.get_collection()?;
        let (mut editor, mut members) = (CollectionEditor::new(collection), Vec::new());
        let is_listed = ranges.iter().map(Range::len).sum::<usize>() <= MAX_LISTED_TRIM_COUNT;
        for range in ranges {
            editor.remove_range(range.clone())?;
            if is_listed && self.keyspace.has_snapshot() {
                for entry in collection.iter_range(range.clone()) {
                    members.push(Some(entry?.bytes));
                }
            }
        }
        self.update_collection(target, &editor)?;
        for member in members.into_iter().chain((!is_listed).then_some(None)) {
            self.keyspace.add_restore_entry(target.key, member, RestoreEntry::Trim);
        }
        Ok(())
    }

    /// Replaces the key of argument 1, whatever its type, and replies with the member count.
    fn store_entries(
        &mut self,
        kind: RecordKind,
        entries: Vec<Entry<'_>>,
        writer: &mut ReplyWriter<'_>,
    ) -> CommandResult {
        let key = self.arguments.get(1);
        writer.write_integer(entries.len() as i64);
        if entries.is_empty() {
            match self.load_old_value()?.is_present() {
                true => self.delete_key(),
                false => self.delete_absent_key(),
            }
            return Ok(());
        }
        let update = encode_collection(kind, self.keyspace.get_member_seed(key), entries);
        self.keyspace.apply_update(key, kind, None, update, None)
    }
}
