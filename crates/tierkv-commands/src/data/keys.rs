//! Commands that apply to a key of any type.

use tierkv_format::RecordRef;

use super::WriteContext;
use super::options::ExpireConditions;
use super::time::{ABSENT, TimeFormat};
use crate::error::CommandResult;
use crate::reply::ReplyWriter;

pub(crate) fn get_type_name(record: Option<RecordRef<'_>>) -> &'static str {
    record.and_then(|record| record.get_kind().get_type_name()).unwrap_or("none")
}

/// `TYPE`
pub(crate) fn get_type(
    record: Option<RecordRef<'_>>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_simple(get_type_name(record));
    Ok(())
}

/// `EXISTS`, `TOUCH`
pub(crate) fn count_existing(
    records: &[Option<RecordRef<'_>>],
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_integer(records.iter().flatten().count() as i64);
    Ok(())
}

/// `TTL`, `PTTL`, `EXPIRETIME`, `PEXPIRETIME`
pub(crate) fn get_expiry_time(
    record: Option<RecordRef<'_>>,
    format: TimeFormat,
    now_ms: u64,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_integer(
        record.map_or(ABSENT, |record| format.convert_to_reply(record.get_expiry_ms(), now_ms)),
    );
    Ok(())
}

/// `DEL`, `UNLINK`
pub(crate) fn delete_keys(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let mut existing_keys = smallvec::SmallVec::<[_; 4]>::new();
    let mut absent_keys = smallvec::SmallVec::<[_; 4]>::new();
    for key in context.arguments.skip(1).iter() {
        if context.load_key(key)?.is_present() {
            existing_keys.push(key);
        } else {
            absent_keys.push(key);
        }
    }
    absent_keys.iter().for_each(|key| context.keyspace.record_key_deletion(key));
    existing_keys.sort_unstable();
    existing_keys.dedup();
    existing_keys.iter().for_each(|key| context.keyspace.delete(key));
    context.arguments.skip(1).iter().for_each(|key| context.keyspace.apply_erase_prefixes(key));
    writer.write_integer(existing_keys.len() as i64);
    Ok(())
}

/// `EXPIRE`, `PEXPIRE`, `EXPIREAT`, `PEXPIREAT`
pub(crate) fn set_expiry_time(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let conditions = ExpireConditions::parse(context.arguments.skip(3))?;
    let format = TimeFormat::from_command(context.command.id);
    let expiry_ms = context.parse_time(context.arguments.get(2), format, i64::MIN)?;
    let is_accepted = |current_ms| conditions.accepts_change(current_ms, expiry_ms);
    replace_expiry_time(context, is_accepted, Some(expiry_ms), writer)
}

/// `PERSIST`
pub(crate) fn remove_expiry_time(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    replace_expiry_time(context, |current_ms| current_ms.is_some(), None, writer)
}

fn replace_expiry_time(
    context: &mut WriteContext<'_>,
    is_accepted: impl FnOnce(Option<u64>) -> bool,
    expiry_ms: Option<u64>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let old = context.load_old_value()?;
    let record = old.view().filter(|record| is_accepted(record.get_expiry_ms()));
    if let Some(record) = record {
        context.update_expiry(record, expiry_ms);
    } else if !old.is_present() && context.is_elapsed(expiry_ms) {
        context.delete_absent_key();
    } else {
        context.keep_value(context.arguments.get(1), &old);
    }
    writer.write_integer(record.is_some().into());
    Ok(())
}
