//! Commands that store a value of any type under another key, with its key and field expiry times.
//!
//! As with `SET`, replacing the destination adds nothing to the deletion ledger.

use super::WriteContext;
use crate::error::{CommandError, CommandResult};
use crate::number::parse_integer_argument;
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// `RENAME`, `RENAMENX`. The value remains stored, so `erase_prefixes` does not apply to the source.
pub(crate) fn rename_key(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (source, destination_key) = (context.load_old_value()?, context.arguments.get(2));
    let record = source.view().ok_or(CommandError::Other("no such key"))?;
    let may_replace = context.command.id == CommandId::Rename;
    let is_renamed = destination_key != context.arguments.get(1)
        && (may_replace || !context.load_key(destination_key)?.is_present());
    if is_renamed {
        context.keyspace.put_copy(destination_key, record.get_expiry(), record);
        context.keyspace.record_replaced_fields(destination_key, record.get_expiry());
        context.delete_key();
        context.keyspace.record_move(context.arguments.get(1), destination_key);
    } else if may_replace {
        context.keep_value(context.arguments.get(1), &source);
    }
    match may_replace {
        true => writer.write_ok(),
        false => writer.write_integer(is_renamed.into()),
    }
    Ok(())
}

/// `COPY`
pub(crate) fn copy_key(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (mut options, mut may_replace) = (context.arguments.skip(3).iter(), false);
    while let Some(option) = options.next() {
        if option.eq_ignore_ascii_case(b"replace") {
            may_replace = true;
            continue;
        }
        let database = options.next().filter(|_| option.eq_ignore_ascii_case(b"db"));
        if parse_integer_argument(database.ok_or(CommandError::Syntax)?)? != 0 {
            return Err(CommandError::Other("DB index is out of range"));
        }
    }
    let destination_key = context.arguments.get(2);
    if destination_key == context.arguments.get(1) {
        return Err(CommandError::Other("source and destination objects are the same"));
    }
    match context.load_old_value()?.view() {
        Some(record) if may_replace || !context.load_key(destination_key)?.is_present() => {
            context.keyspace.put_copy(destination_key, record.get_expiry(), record);
            context.keyspace.record_replaced_fields(destination_key, record.get_expiry());
            writer.write_integer(1);
        }
        _ => writer.write_integer(0),
    }
    Ok(())
}
