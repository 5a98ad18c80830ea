//! The hash commands with a `FIELDS count field ...` clause: per-field expiry, and `HGETDEL`.

use tierkv_format::RecordRef;
use tierkv_format::hash::{HashEditor, HashEntry, HashView};

use super::options::{ExpireConditions, ExpiryOption, SetOptions};
use super::time::{ABSENT, NO_EXPIRY, TimeFormat};
use super::{OldValue, WriteContext, get_hash, hash_reads};
use crate::arguments::Arguments;
use crate::error::{CommandError, CommandResult};
use crate::number::parse_integer_argument;
use crate::reply::ReplyWriter;

const CONDITION_FAILED: i64 = 0;
const EXPIRY_CHANGED: i64 = 1;
const FIELD_DELETED: i64 = 2;

/// Splits `[option ...] FIELDS count field ...` into the options and the clause from `count` on.
pub(crate) fn split_options(
    arguments: Arguments<'_>,
) -> CommandResult<(Arguments<'_>, Arguments<'_>)> {
    let index = arguments.iter().position(|argument| argument.eq_ignore_ascii_case(b"fields"));
    let index = index
        .filter(|index| index + 1 < arguments.len())
        .ok_or(CommandError::FieldCountMismatch)?;
    Ok((arguments.take(index), arguments.skip(index + 1)))
}

/// Checks `count field ...`, with `width` arguments for each field, and returns those arguments.
fn parse_fields(clause: Arguments<'_>, width: i64) -> CommandResult<Arguments<'_>> {
    let count = parse_integer_argument(clause.get(0))?;
    let fields = clause.skip(1);
    let is_valid = count > 0 && count.checked_mul(width) == Some(fields.len() as i64);
    if is_valid { Ok(fields) } else { Err(CommandError::FieldCountMismatch) }
}

/// Returns the fields of a command without options. Valkey 9 ignores the word `FIELDS` there.
fn parse_fields_without_options(arguments: Arguments<'_>) -> CommandResult<Arguments<'_>> {
    parse_fields(arguments.skip(3), 1)
}

/// Returns the entry with a new expiry time, or `None` if that time is not in the future.
fn apply_expiry_time(
    entry: HashEntry<'_>,
    expiry_ms: Option<u64>,
    now_ms: u64,
) -> Option<HashEntry<'_>> {
    expiry_ms.is_none_or(|expiry_ms| expiry_ms > now_ms).then_some(HashEntry { expiry_ms, ..entry })
}

/// Replies with an array, for which `update` writes one element per field. `update` returns the
/// field's new entry, and may change only its expiry time or delete it. If `is_deleting`, each field
/// that is absent afterwards counts as deleted. Otherwise the command counts as a write of the key.
fn update_fields<'a>(
    context: &mut WriteContext<'_>,
    old: &'a OldValue,
    fields: Arguments<'a>,
    is_deleting: bool,
    writer: &mut ReplyWriter<'_>,
    update: impl Fn(Option<HashEntry<'a>>, &mut ReplyWriter<'_>) -> Option<HashEntry<'a>>,
) -> CommandResult {
    let mut editor = HashEditor::new(old.get_hash()?, fields.len());
    let start = writer.get_length();
    writer.write_array_header(fields.len());
    let (mut is_changed, mut deleted_fields) = (false, Vec::new());
    let (has_snapshot, mut expiring_fields) = (context.keyspace.has_snapshot(), Vec::new());
    for field in fields.iter() {
        editor.update_field(field, |entry| {
            let updated = update(entry, writer);
            is_changed |=
                updated.map(|entry| entry.expiry_ms) != entry.map(|entry| entry.expiry_ms);
            deleted_fields.extend((is_deleting && updated.is_none()).then_some(field));
            expiring_fields.extend(updated.filter(|_| has_snapshot));
            updated
        })?;
        writer.check_reply_size(start)?;
    }
    if is_changed {
        context.update_hash(old, editor)?;
        context.keyspace.record_field_expiries(
            context.arguments.get(1),
            old.get_hash()?,
            expiring_fields,
        )?;
    } else if !is_deleting {
        context.keep_value(context.arguments.get(1), old);
    }
    context.record_field_deletions(deleted_fields);
    Ok(())
}

/// `HTTL`, `HPTTL`, `HEXPIRETIME`, `HPEXPIRETIME`
pub(crate) fn get_expiry_times(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    format: TimeFormat,
    now_ms: u64,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let fields = parse_fields_without_options(arguments).map_err(|error| match error {
        CommandError::FieldCountMismatch => CommandError::Syntax,
        other => other,
    })?;
    let hash = get_hash(record)?;
    writer.write_array_header(fields.len());
    for field in fields.iter() {
        let entry = hash.get_entry(field)?;
        writer.write_integer(
            entry.map_or(ABSENT, |entry| format.convert_to_reply(entry.expiry_ms, now_ms)),
        );
    }
    Ok(())
}

/// `HEXPIRE`, `HPEXPIRE`, `HEXPIREAT`, `HPEXPIREAT`
pub(crate) fn set_expiry_times(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (options, clause) = split_options(context.arguments.skip(3))?;
    let conditions = ExpireConditions::parse(options)?;
    let fields = parse_fields(clause, 1)?;
    let expiry_ms = context.parse_time(
        context.arguments.get(2),
        TimeFormat::from_command(context.command.id),
        0,
    )?;
    let (old, now_ms) = (context.load_old_value()?, context.now_ms);
    let is_deleting = context.is_elapsed(Some(expiry_ms));
    update_fields(context, &old, fields, is_deleting, writer, |entry, writer| {
        let (code, updated) = match entry {
            None => (ABSENT, None),
            Some(entry) if !conditions.accepts_change(entry.expiry_ms, expiry_ms) => {
                (CONDITION_FAILED, Some(entry))
            }
            Some(entry) => {
                let updated = apply_expiry_time(entry, Some(expiry_ms), now_ms);
                (if updated.is_some() { EXPIRY_CHANGED } else { FIELD_DELETED }, updated)
            }
        };
        writer.write_integer(code);
        updated
    })
}

/// `HPERSIST`
pub(crate) fn remove_expiry_times(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let fields = parse_fields_without_options(context.arguments)?;
    let old = context.load_old_value()?;
    update_fields(context, &old, fields, false, writer, |entry, writer| {
        writer.write_integer(
            entry.map_or(ABSENT, |entry| entry.expiry_ms.map_or(NO_EXPIRY, |_| EXPIRY_CHANGED)),
        );
        entry.map(|entry| HashEntry { expiry_ms: None, ..entry })
    })
}

/// `HGETDEL`
pub(crate) fn take_values(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let fields = parse_fields_without_options(context.arguments)?;
    let old = context.load_old_value()?;
    update_fields(context, &old, fields, true, writer, |entry, writer| {
        writer.write_optional_bulk(entry.map(|entry| entry.value));
        None
    })
}

/// Parses the options and fields of `HGETEX` or `HSETEX`.
fn parse_options_and_fields<'a>(
    context: &WriteContext<'a>,
    width: i64,
) -> CommandResult<(SetOptions<'a>, Arguments<'a>)> {
    let (options, clause) = split_options(context.arguments.skip(2))?;
    Ok((SetOptions::parse(context.command.id, options)?, parse_fields(clause, width)?))
}

/// `HGETEX`
pub(crate) fn get_values_and_set_expiry(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (options, fields) = parse_options_and_fields(context, 1)?;
    let (old, now_ms) = (context.load_old_value()?, context.now_ms);
    old.get_hash()?;
    if options.expiry == ExpiryOption::Unspecified {
        return hash_reads::get_values(old.view(), fields, writer);
    }
    let expiry_ms = context.parse_expiry_option(options.expiry, 0)?;
    let is_deleting = context.is_elapsed(expiry_ms);
    update_fields(context, &old, fields, is_deleting, writer, |entry, writer| {
        writer.write_optional_bulk(entry.map(|entry| entry.value));
        apply_expiry_time(entry?, expiry_ms, now_ms)
    })
}

/// Records the absent fields of `pairs` as deleted if `expiry_ms` is not in the future, because an
/// older copy may hold them.
fn delete_absent_fields(
    context: &mut WriteContext<'_>,
    hash: HashView<'_>,
    pairs: Arguments<'_>,
    expiry_ms: Option<u64>,
) -> CommandResult {
    let mut absent_fields = Vec::new();
    for (field, _) in pairs.iter_pairs().filter(|_| context.is_elapsed(expiry_ms)) {
        absent_fields.extend(hash.get_value(field)?.is_none().then_some(field));
    }
    context.record_field_deletions(absent_fields);
    Ok(())
}

/// `HSETEX`
pub(crate) fn set_expiring_fields(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (options, fields) = parse_options_and_fields(context, 2)?;
    let (old, now_ms) = (context.load_old_value()?, context.now_ms);
    let hash = old.get_hash()?;
    // Only then could the command delete the data of an older copy.
    let accepts_present_data = options.key_condition.accepts_presence(true)
        && options.field_condition.accepts_presence(true);
    if !options.key_condition.accepts_presence(old.is_present()) {
        writer.write_integer(0);
        // Valkey reports no invalid time here.
        let expiry_ms = context.parse_expiry_option(options.expiry, 0).unwrap_or(None);
        return delete_absent_fields(
            context,
            hash,
            fields,
            expiry_ms.filter(|_| accepts_present_data),
        );
    }
    let expiry_ms = context.parse_expiry_option(options.expiry, 0)?;
    let mut editor = HashEditor::new(hash, fields.len() / 2);
    for (field, value) in fields.iter_pairs() {
        if !options.field_condition.accepts_presence(hash.get_value(field)?.is_some()) {
            writer.write_integer(0);
            return delete_absent_fields(
                context,
                hash,
                fields,
                expiry_ms.filter(|_| accepts_present_data),
            );
        }
        editor.update_field(field, |current| {
            let entry =
                HashEntry { field, value, expiry_ms: current.and_then(|entry| entry.expiry_ms) };
            if options.expiry == ExpiryOption::Keep {
                Some(entry)
            } else {
                apply_expiry_time(entry, expiry_ms, now_ms)
            }
        })?;
    }
    writer.write_integer(1);
    context.update_hash(&old, editor)?;
    if context.is_elapsed(expiry_ms) {
        context.record_field_deletions(fields.iter_pairs().map(|(field, _)| field));
    } else {
        let entries =
            fields.iter_pairs().map(|(field, value)| HashEntry { field, value, expiry_ms });
        context.keyspace.record_field_expiries(context.arguments.get(1), hash, entries)?;
    }
    Ok(())
}
