//! Hash commands that set or delete fields. Setting a field removes its expiry time.

use tierkv_format::hash::{HashEditor, HashEntry};

use super::WriteContext;
use crate::error::CommandResult;
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// `HSET`, `HMSET`
pub(crate) fn set_fields(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    context.check_pairs(2)?;
    let pairs = context.arguments.skip(2).iter_pairs();
    let old = context.load_old_value()?;
    let mut editor = HashEditor::new(old.get_hash()?, pairs.len());
    let mut added_count = 0;
    for (field, value) in pairs {
        added_count += i64::from(editor.set_field(HashEntry { field, value, expiry_ms: None })?);
    }
    match context.command.id {
        CommandId::HMSet => writer.write_ok(),
        _ => writer.write_integer(added_count),
    }
    context.update_hash(&old, editor)
}

/// `HSETNX`
pub(crate) fn set_absent_field(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (field, value) = (context.arguments.get(2), context.arguments.get(3));
    let old = context.load_old_value()?;
    let mut editor = HashEditor::new(old.get_hash()?, 1);
    let is_added = editor.set_field(HashEntry { field, value, expiry_ms: None })?;
    writer.write_integer(is_added.into());
    if is_added { context.update_hash(&old, editor) } else { Ok(()) }
}

/// `HDEL`
pub(crate) fn delete_fields(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let fields = context.arguments.skip(2);
    let old = context.load_old_value()?;
    let mut editor = HashEditor::new(old.get_hash()?, fields.len());
    let mut deleted_count = 0;
    for field in fields.iter() {
        deleted_count += i64::from(editor.update_field(field, |_| None)?.is_some());
    }
    writer.write_integer(deleted_count);
    if deleted_count > 0 {
        context.update_hash(&old, editor)?;
    }
    context.record_field_deletions(fields.iter());
    Ok(())
}
