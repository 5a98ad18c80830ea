//! Set commands, and the sorted set commands that treat members in the same way.

use rand::Rng;
use smallvec::SmallVec;
use tierkv_format::collection::{CollectionEditor, CollectionView, Entry};
use tierkv_format::{FormatError, RecordKind};

use super::operands::parse_signed_count;
use super::{ReadContext, write_entries, write_entry_array};
use crate::arguments::Arguments;
use crate::data::WriteContext;
use crate::error::{CommandError, CommandResult};
use crate::random::create_generator;
use crate::reply::ReplyWriter;
use crate::scan::{DEFAULT_ROW_SCAN_COUNT, ScanOptions, parse_cursor, write_scan_header};
use crate::score::format_score;
use crate::table::CommandId;

/// Choosing this many members of a large collection takes about a second.
pub const MAX_REPEATED_COUNT: usize = 1_000_000;

fn list_distinct_members(members: Arguments<'_>) -> SmallVec<[&[u8]; 4]> {
    let mut members = SmallVec::from_iter(members.iter());
    members.sort_unstable();
    members.dedup();
    members
}

/// `SADD`
pub(super) fn add_members(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let target = context.load_target(context.arguments.get(1), RecordKind::Set)?;
    let collection = target.get_collection()?;
    let (mut editor, mut added_count) = (CollectionEditor::new(collection), 0);
    for member in list_distinct_members(context.arguments.skip(2)) {
        let entry = Entry::new(RecordKind::Set, member, 0.0);
        if collection.find_entry(entry)?.is_none() {
            editor.insert_entry(entry);
            added_count += 1;
        }
    }
    writer.write_integer(added_count);
    context.update_collection(&target, &editor)
}

/// `SREM`, `ZREM`
pub(super) fn remove_members(
    context: &mut WriteContext<'_>,
    kind: RecordKind,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let target = context.load_target(context.arguments.get(1), kind)?;
    let (collection, members) =
        (target.get_collection()?, list_distinct_members(context.arguments.skip(2)));
    let (mut editor, mut removed_count) = (CollectionEditor::new(collection), 0);
    for member in &members {
        if let Some(score) = collection.find_score(member)? {
            editor.remove_entry(Entry::new(kind, member, score));
            removed_count += 1;
        }
    }
    writer.write_integer(removed_count);
    context.update_collection(&target, &editor)?;
    context.record_field_deletions(members);
    Ok(())
}

/// `SMOVE`
pub(super) fn move_member(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let source = context.load_target(context.arguments.get(1), RecordKind::Set)?;
    let destination = context.load_target(context.arguments.get(2), RecordKind::Set)?;
    let source_set = source.get_collection()?;
    // With an absent source, Valkey ignores the type of the destination.
    let destination_set =
        if source.old.is_present() { destination.get_collection()? } else { source_set };
    let entry = Entry::new(RecordKind::Set, context.arguments.get(3), 0.0);
    let is_member = source_set.find_entry(entry)?.is_some();
    writer.write_integer(is_member.into());
    if source.key == destination.key {
        if is_member {
            context.keep_value(source.key, &source.old);
        }
        return Ok(());
    } else if !is_member {
        context.record_field_deletions([entry.bytes]);
        return Ok(());
    }
    let [mut removal, mut insertion] = [source_set, destination_set].map(CollectionEditor::new);
    removal.remove_entry(entry);
    if destination_set.find_entry(entry)?.is_none() {
        insertion.insert_entry(entry);
    }
    context.update_both_collections((&source, &removal), (&destination, &insertion), entry.bytes)
}

/// `SISMEMBER`, `SMISMEMBER`
pub(super) fn test_members(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (collection, members) =
        (context.get_collection(RecordKind::Set)?, context.arguments.skip(2));
    if context.command.id == CommandId::SMIsMember {
        writer.write_array_header(members.len());
    }
    for member in members.iter() {
        writer.write_integer(collection.find_score(member)?.is_some().into());
    }
    Ok(())
}

/// `SMEMBERS`
pub(super) fn get_members(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let collection = context.get_collection(RecordKind::Set)?;
    writer.write_set_header(collection.get_member_count());
    write_entries(writer, collection.iter(), false)
}

/// Returns `count` distinct random entries, or all entries if there are no more.
pub(super) fn choose_entries<'a>(
    collection: &CollectionView<'a>,
    count: usize,
    now_ms: u64,
) -> Result<Vec<Entry<'a>>, FormatError> {
    let member_count = collection.get_member_count();
    if count >= member_count {
        return collection.iter().collect();
    }
    let indexes = rand::seq::index::sample(&mut create_generator(now_ms), member_count, count);
    indexes.into_iter().flat_map(|index| collection.iter_range(index..index + 1)).collect()
}

/// Parses `key count [option]`. Returns whether elements may repeat, their count, and whether `option` is present.
pub(crate) fn parse_random_count(
    arguments: Arguments<'_>,
    option: &[u8],
) -> CommandResult<(bool, usize, bool)> {
    let ((may_repeat, count), has_option) =
        (parse_signed_count(arguments.get(2))?, arguments.len() > 3);
    if arguments.len() > 4 || (has_option && !arguments.get(3).eq_ignore_ascii_case(option)) {
        return Err(CommandError::Syntax);
    } else if has_option && count > i64::MAX as usize / 2 {
        return Err(CommandError::Other("value is out of range"));
    } else if may_repeat && count > MAX_REPEATED_COUNT {
        return Err(CommandError::TooManyMembers(MAX_REPEATED_COUNT));
    }
    Ok((may_repeat, count, has_option))
}

/// `SRANDMEMBER`, `ZRANDMEMBER`
pub(super) fn get_random_members(
    context: &ReadContext<'_>,
    kind: RecordKind,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let ReadContext { arguments, now_ms, .. } = *context;
    if arguments.len() == 2 {
        let entries = choose_entries(&context.get_collection(kind)?, 1, now_ms)?;
        writer.write_optional_bulk(entries.first().map(|entry| entry.bytes));
        return Ok(());
    } else if kind == RecordKind::Set && arguments.len() > 3 {
        return Err(CommandError::Syntax);
    }
    let (may_repeat, count, has_scores) = parse_random_count(arguments, b"withscores")?;
    let collection = context.get_collection(kind)?;
    let member_count = collection.get_member_count();
    if !may_repeat || member_count == 0 {
        let entries = choose_entries(&collection, count, now_ms)?;
        return write_entry_array(writer, entries.into_iter().map(Ok), has_scores);
    }
    let mut generator = create_generator(now_ms);
    let entries = (0..count).map(|_| {
        let entry = collection.get_entry(generator.random_range(0..member_count))?;
        Ok(entry.expect("the index is below member_count"))
    });
    write_entry_array(writer, entries, has_scores)
}

/// `SSCAN`, `ZSCAN`
pub(super) fn scan_members(
    context: &ReadContext<'_>,
    kind: RecordKind,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let cursor = parse_cursor(context.arguments.get(2))?;
    let collection = context.get_collection(kind)?;
    // Valkey does not check the options if the key is absent.
    let options = match context.records[0] {
        Some(_) => {
            ScanOptions::parse_options(cursor, context.arguments.skip(3), context.command.id)?
        }
        None => ScanOptions::default(),
    };
    let (mut entries, next_cursor) =
        collection.scan(cursor, options.count.unwrap_or(DEFAULT_ROW_SCAN_COUNT))?;
    entries.retain(|entry| options.matches_name(entry.bytes));
    let has_scores = kind == RecordKind::SortedSet && !options.omits_values;
    write_scan_header(writer, next_cursor, entries.len() * (1 + usize::from(has_scores)));
    for entry in entries {
        writer.write_bulk(entry.bytes);
        if has_scores {
            writer.write_bulk(&format_score(entry.get_score()));
        }
    }
    Ok(())
}
