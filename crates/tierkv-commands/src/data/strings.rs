//! String commands other than counters.

use tierkv_format::string_editor::StringEditor;
use tierkv_format::{Expiry, RecordKind, RecordRef};

use super::options::{Condition, ExpiryOption, SetOptions};
use super::time::TimeFormat;
use super::{OldValue, WriteContext, check_string_length, get_string};
use crate::arguments::Arguments;
use crate::error::{CommandError, CommandResult};
use crate::number::parse_integer_argument;
use crate::reply::ReplyWriter;

/// `GET`
pub(crate) fn get_value(
    record: Option<RecordRef<'_>>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_optional_bulk(get_string(record)?);
    Ok(())
}

/// `MGET`, which reads a key of another type as null.
pub(crate) fn get_values(
    records: &[Option<RecordRef<'_>>],
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let start = writer.get_length();
    writer.write_array_header(records.len());
    for record in records {
        let string = record.filter(|record| record.get_kind() == RecordKind::String);
        writer.write_optional_bulk(string.map(RecordRef::get_value));
        writer.check_reply_size(start)?;
    }
    Ok(())
}

/// `STRLEN`
pub(crate) fn get_length(
    record: Option<RecordRef<'_>>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_integer(get_string(record)?.map_or(0, <[u8]>::len) as i64);
    Ok(())
}

/// `GETRANGE`. Both offsets are inclusive, and a negative one counts from the end.
pub(crate) fn get_range(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (first, last) =
        (parse_integer_argument(arguments.get(2))?, parse_integer_argument(arguments.get(3))?);
    let value = get_string(record)?.unwrap_or_default();
    let resolve_offset = |offset: i64| if offset < 0 { (value.len() as i64 + offset).max(0) } else { offset } as usize;
    let is_reversed = first < 0 && first > last;
    let end = if is_reversed { 0 } else { value.len().min(resolve_offset(last) + 1) };
    writer.write_bulk(value.get(resolve_offset(first)..end).unwrap_or_default());
    Ok(())
}

/// `SET`
pub(crate) fn set_value(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let options = SetOptions::parse_set(context.arguments)?;
    let expiry_ms = context.parse_expiry_option(options.expiry, 1)?;
    let old = if options.needs_old_value() { context.load_old_value()? } else { OldValue(None) };
    let should_set = match options.key_condition {
        Condition::IfEqual(expected) => old.get_string()? == Some(expected),
        condition => condition.accepts_presence(old.is_present()),
    };
    if options.returns_old_value {
        writer.write_optional_bulk(old.get_string()?);
    } else if should_set {
        writer.write_ok();
    } else {
        writer.write_null();
    }
    if !should_set && !old.is_present() && context.is_elapsed(expiry_ms) {
        context.delete_absent_key();
    }
    let value = context.arguments.get(2);
    match options.expiry {
        _ if !should_set => Ok(()),
        ExpiryOption::Keep => context.update_string(&old, value),
        _ => context.store_string(value, expiry_ms),
    }
}

/// `SETEX`, `PSETEX`
pub(crate) fn set_expiring_value(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let expiry_ms = context.parse_time(
        context.arguments.get(2),
        TimeFormat::from_command(context.command.id),
        1,
    )?;
    writer.write_ok();
    context.store_string(context.arguments.get(3), Some(expiry_ms))
}

/// `MSET`
pub(crate) fn set_values(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    context.check_pairs(1)?;
    writer.write_ok();
    store_pairs(context)
}

/// `SETNX`, `MSETNX`
pub(crate) fn set_absent_values(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    context.check_pairs(1)?;
    for key in context.command.get_keys(context.arguments) {
        if context.load_key(key)?.is_present() {
            writer.write_integer(0);
            return Ok(());
        }
    }
    writer.write_integer(1);
    store_pairs(context)
}

fn store_pairs(context: &mut WriteContext<'_>) -> CommandResult {
    let pairs = context.arguments.skip(1).iter_pairs();
    pairs.clone().try_for_each(|(_, value)| check_string_length(value.len()))?;
    pairs.for_each(|(key, value)| {
        context.keyspace.put(key, RecordKind::String, Expiry::NEVER, value)
    });
    Ok(())
}

/// `GETSET`
pub(crate) fn swap_value(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    get_value(context.load_old_value()?.view(), writer)?;
    context.store_string(context.arguments.get(2), None)
}

/// `GETDEL`
pub(crate) fn take_value(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let old = context.load_old_value()?;
    get_value(old.view(), writer)?;
    if old.is_present() {
        context.delete_key();
    } else {
        context.delete_absent_key();
    }
    Ok(())
}

/// `GETEX`
pub(crate) fn get_value_and_set_expiry(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let options = SetOptions::parse(context.command.id, context.arguments.skip(2))?;
    let expiry_ms = context.parse_expiry_option(options.expiry, 1)?;
    let old = context.load_old_value()?;
    get_value(old.view(), writer)?;
    let is_persisted = options.expiry == ExpiryOption::Persist && old.get_expiry_ms().is_some();
    if let Some(record) = old.view().filter(|_| expiry_ms.is_some() || is_persisted) {
        context.update_expiry(record, expiry_ms);
    } else if context.is_elapsed(expiry_ms) {
        context.delete_absent_key();
    } else if options.expiry == ExpiryOption::Persist {
        context.keep_value(context.arguments.get(1), &old);
    }
    Ok(())
}

/// `SETRANGE`
pub(crate) fn set_range(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let offset = usize::try_from(parse_integer_argument(context.arguments.get(2))?)
        .map_err(|_| CommandError::Other("offset is out of range"))?;
    let patch = context.arguments.get(3);
    let old = context.load_old_value()?;
    let old_value = old.get_string()?.unwrap_or_default();
    if patch.is_empty() {
        writer.write_integer(old_value.len() as i64);
        return Ok(());
    }
    let end = offset.saturating_add(patch.len());
    check_string_length(end)?;
    let mut editor = StringEditor::new(old_value);
    editor.write_bytes(offset, patch);
    writer.write_integer(editor.get_length() as i64);
    context.edit_string(&old, &mut editor)
}

/// `APPEND`
pub(crate) fn append_value(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let old = context.load_old_value()?;
    let (prefix, suffix) = (old.get_string()?.unwrap_or_default(), context.arguments.get(2));
    check_string_length(prefix.len() + suffix.len())?;
    writer.write_integer((prefix.len() + suffix.len()) as i64);
    let mut editor = StringEditor::new(prefix);
    editor.write_bytes(prefix.len(), suffix);
    context.edit_string(&old, &mut editor)
}

/// `DELIFEQ`
pub(crate) fn delete_equal_value(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let old = context.load_old_value()?;
    let is_equal = old.get_string()? == Some(context.arguments.get(2));
    if is_equal {
        context.delete_key();
    } else if !old.is_present() {
        context.delete_absent_key();
    }
    writer.write_integer(is_equal.into());
    Ok(())
}
