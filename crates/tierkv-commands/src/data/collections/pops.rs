//! Commands that remove members and return them.

use std::ops::Range;

use tierkv_format::RecordKind;
use tierkv_format::collection::{CollectionEditor, CollectionView};

use super::members::choose_entries;
use super::operands::{limit_indexes, parse_choice, parse_count};
use super::{Target, write_entries, write_entry_array};
use crate::arguments::Arguments;
use crate::data::WriteContext;
use crate::error::{CommandError, CommandResult};
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// Returns the count after the key, if there is one, and `excess_error` if more arguments follow.
fn parse_pop_count(
    arguments: Arguments<'_>,
    excess_error: CommandError,
) -> CommandResult<Option<usize>> {
    match arguments.len() {
        2 => Ok(None),
        3 => parse_count(arguments.get(2), 0, "value is out of range, must be positive").map(Some),
        _ => Err(excess_error),
    }
}

/// Returns the indexes of the first `count` members, or of the last ones if `is_from_end`.
pub(super) fn select_end(
    collection: &CollectionView<'_>,
    is_from_end: bool,
    count: usize,
) -> Range<usize> {
    limit_indexes(0..collection.get_member_count(), is_from_end, 0, count)
}

/// Removes the members at `indexes`, and records each in the deletion ledger.
pub(super) fn remove_recorded_range(
    context: &mut WriteContext<'_>,
    target: &Target<'_>,
    indexes: Range<usize>,
) -> CommandResult {
    let collection = target.get_collection()?;
    let mut editor = CollectionEditor::new(collection);
    // This fails if one of the entries is malformed.
    editor.remove_range(indexes.clone())?;
    context.update_collection(target, &editor)?;
    for entry in collection.iter_range(indexes).flatten() {
        context.keyspace.record_field_deletion(target.key, entry.bytes);
    }
    Ok(())
}

/// `LPOP`, `RPOP`
pub(super) fn pop_elements(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let count = parse_pop_count(context.arguments, CommandError::WrongArity(context.command.name))?;
    let target = context.load_target(context.arguments.get(1), RecordKind::List)?;
    let (list, is_from_end) = (target.get_collection()?, context.command.id == CommandId::RPop);
    let indexes = select_end(&list, is_from_end, count.unwrap_or(1));
    match (target.old.is_present(), count) {
        (false, None) => writer.write_null(),
        (false, Some(_)) => writer.write_null_array(),
        (true, None) => {}
        (true, Some(_)) => writer.write_array_header(indexes.len()),
    }
    write_entries(writer, list.iter_range(indexes.clone()).reverse_if(is_from_end), false)?;
    remove_recorded_range(context, &target, indexes)
}

/// `ZPOPMIN`, `ZPOPMAX`
pub(super) fn pop_scores(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let count = parse_pop_count(context.arguments, CommandError::Syntax)?;
    let target = context.load_target(context.arguments.get(1), RecordKind::SortedSet)?;
    let (collection, is_from_end) =
        (target.get_collection()?, context.command.id == CommandId::ZPopMax);
    let indexes = select_end(&collection, is_from_end, count.unwrap_or(1));
    if count.is_none() && !indexes.is_empty() {
        write_nested_pairs(writer, &collection, indexes.clone(), is_from_end)?;
    } else {
        let entries = collection.iter_range(indexes.clone()).reverse_if(is_from_end);
        write_entry_array(writer, entries, true)?;
    }
    remove_recorded_range(context, &target, indexes)
}

/// Writes an array of member and score for each of `indexes`, in RESP2 too.
fn write_nested_pairs(
    writer: &mut ReplyWriter<'_>,
    collection: &CollectionView<'_>,
    indexes: Range<usize>,
    is_reversed: bool,
) -> CommandResult {
    let start = writer.get_length();
    for entry in collection.iter_range(indexes).reverse_if(is_reversed) {
        let entry = entry?;
        writer.write_array_header(2);
        writer.write_bulk(entry.bytes);
        writer.write_score(entry.get_score());
    }
    writer.check_reply_size(start)
}

/// `LMPOP`, `ZMPOP`
pub(super) fn pop_from_first_key(
    context: &mut WriteContext<'_>,
    kind: RecordKind,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (keys, is_list) = (context.command.get_keys(context.arguments), kind == RecordKind::List);
    let mut operands = context.arguments.skip(2 + keys.len()).iter();
    let end_names = if is_list { ["left", "right"] } else { ["min", "max"] };
    let is_from_end = parse_choice(operands.next().ok_or(CommandError::Syntax)?, end_names)?;
    let count = match (operands.next(), operands.next()) {
        (None, _) => 1,
        (Some(option), Some(count)) if option.eq_ignore_ascii_case(b"count") => {
            parse_count(count, 1, "count should be greater than 0")?
        }
        _ => return Err(CommandError::Syntax),
    };
    if operands.next().is_some() {
        return Err(CommandError::Syntax);
    }
    for key in keys {
        let target = context.load_target(key, kind)?;
        let collection = target.get_collection()?;
        let indexes = select_end(&collection, is_from_end, count);
        if indexes.is_empty() {
            continue;
        }
        writer.write_array_header(2);
        writer.write_bulk(key);
        writer.write_array_header(indexes.len());
        if is_list {
            write_entries(
                writer,
                collection.iter_range(indexes.clone()).reverse_if(is_from_end),
                false,
            )?;
        } else {
            write_nested_pairs(writer, &collection, indexes.clone(), is_from_end)?;
        }
        return remove_recorded_range(context, &target, indexes);
    }
    writer.write_null_array();
    Ok(())
}

/// `SPOP`
pub(super) fn pop_random_members(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let count = parse_pop_count(context.arguments, CommandError::Syntax)?;
    let target = context.load_target(context.arguments.get(1), RecordKind::Set)?;
    let collection = target.get_collection()?;
    let entries = choose_entries(&collection, count.unwrap_or(1), context.now_ms)?;
    match count {
        Some(_) => writer.write_set_header(entries.len()),
        None if entries.is_empty() => writer.write_null(),
        None => {}
    }
    write_entries(writer, entries.iter().copied().map(Ok), false)?;
    let mut editor = CollectionEditor::new(collection);
    entries.iter().for_each(|entry| editor.remove_entry(*entry));
    context.update_collection(&target, &editor)?;
    context.record_field_deletions(entries.iter().map(|entry| entry.bytes));
    Ok(())
}
