//! List commands that add, replace, remove or move elements.

use tierkv_format::RecordKind::List;
use tierkv_format::collection::CollectionEditor;

use super::list_reads::{find_indexes, parse_index};
use super::operands::{IndexRange, parse_choice, parse_signed_count};
use super::pops::select_end;
use crate::data::WriteContext;
use crate::error::{CommandError, CommandResult};
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// `LPUSH`, `RPUSH`, `LPUSHX`, `RPUSHX`
pub(super) fn push_elements(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    use CommandId::*;
    let (id, target) = (context.command.id, context.load_target(context.arguments.get(1), List)?);
    let list = target.get_collection()?;
    let (mut editor, mut length) = (CollectionEditor::new(list), list.get_member_count());
    if target.old.is_present() || matches!(id, LPush | RPush) {
        for element in context.arguments.skip(2).iter() {
            editor.insert_at(if matches!(id, LPush | LPushX) { 0 } else { length }, element);
            length += 1;
        }
    }
    writer.write_integer(length as i64);
    context.update_collection(&target, &editor)
}

/// `LINSERT`
pub(super) fn insert_element(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let arguments = context.arguments;
    let is_after = parse_choice(arguments.get(2), ["before", "after"])?;
    let target = context.load_target(arguments.get(1), List)?;
    let list = target.get_collection()?;
    let mut editor = CollectionEditor::new(list);
    match find_indexes(&list, arguments.get(3), false, usize::MAX).next().transpose()? {
        Some(index) => {
            editor.insert_at(index + usize::from(is_after), arguments.get(4));
            writer.write_integer(list.get_member_count() as i64 + 1);
        }
        None => writer.write_integer(if target.old.is_present() { -1 } else { 0 }),
    }
    context.update_collection(&target, &editor)
}

/// `LSET`
pub(super) fn set_element(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let target = context.load_target(context.arguments.get(1), List)?;
    if !target.old.is_present() {
        return Err(CommandError::Other("no such key"));
    }
    let list = target.get_collection()?;
    let index = parse_index(&list, context.arguments.get(2))?;
    let index = index.ok_or(CommandError::Other("index out of range"))?;
    let mut editor = CollectionEditor::new(list);
    editor.remove_range(index..index + 1)?;
    editor.insert_at(index, context.arguments.get(3));
    writer.write_ok();
    context.update_collection(&target, &editor)
}

/// `LREM`
pub(super) fn remove_elements(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (is_from_end, count) = parse_signed_count(context.arguments.get(2))?;
    let target = context.load_target(context.arguments.get(1), List)?;
    let (list, element) = (target.get_collection()?, context.arguments.get(3));
    let matches = find_indexes(&list, element, is_from_end, usize::MAX);
    let mut indexes: Vec<_> =
        matches.take(if count == 0 { usize::MAX } else { count }).collect::<Result<_, _>>()?;
    if !is_from_end {
        indexes.reverse();
    }
    let mut editor = CollectionEditor::new(list);
    for run in indexes.chunk_by(|later, earlier| *later == earlier + 1) {
        editor.remove_range(run[0] + 1 - run.len()..run[0] + 1)?;
    }
    writer.write_integer(indexes.len() as i64);
    context.update_collection(&target, &editor)?;
    context.record_field_deletions([element]);
    Ok(())
}

/// `LTRIM`
pub(super) fn trim_list(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let range = IndexRange::parse(context.arguments.get(2), context.arguments.get(3))?;
    let target = context.load_target(context.arguments.get(1), List)?;
    let member_count = target.get_collection()?.get_member_count();
    let kept = range.select_indexes(member_count);
    writer.write_ok();
    context.trim_collection(&target, &[kept.end..member_count, 0..kept.start])
}

/// `LMOVE`, `RPOPLPUSH`
pub(super) fn move_element(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let arguments = context.arguments;
    let parse_end = |index| parse_choice(arguments.get(index), ["left", "right"]);
    let (is_from_end, is_to_end) = match context.command.id {
        CommandId::LMove => (parse_end(3)?, parse_end(4)?),
        _ => (true, false),
    };
    let source = context.load_target(arguments.get(1), List)?;
    let list = source.get_collection()?;
    let indexes = select_end(&list, is_from_end, 1);
    let element = list.get_entry(indexes.start)?.map(|entry| entry.bytes);
    writer.write_optional_bulk(element);
    let Some(element) = element else { return Ok(()) };
    let mut removal = CollectionEditor::new(list);
    removal.remove_range(indexes)?;
    if arguments.get(2) == source.key {
        removal.insert_at(if is_to_end { list.get_member_count() - 1 } else { 0 }, element);
        return context.update_collection(&source, &removal);
    }
    let destination = context.load_target(arguments.get(2), List)?;
    let list = destination.get_collection()?;
    let mut insertion = CollectionEditor::new(list);
    insertion.insert_at(if is_to_end { list.get_member_count() } else { 0 }, element);
    context.update_both_collections((&source, &removal), (&destination, &insertion), element)
}
