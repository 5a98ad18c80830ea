//! Dispatches data commands.
//!
//! Invariant: a command changes the keyspace only after its last fallible step, and an error
//! replaces any partial reply.

use smallvec::SmallVec;
use tierkv_format::{Record, RecordKind, RecordRef};

use crate::arguments::Arguments;
use crate::command::{Command, CommandKind};
use crate::data::collections::{self, ReadContext};
use crate::data::time::TimeFormat;
use crate::data::{
    WriteContext, bit_fields, bits, counters, field_expiry, hash_reads, hash_writes, hyperloglog,
    key_copies, keys, random_fields, strings,
};
use crate::error::CommandResult;
use crate::keyspace::Keyspace;
use crate::reply::ReplyWriter;
use crate::table::CommandId;

/// Executes a command of kind [`CommandKind::Read`] and writes its reply. Returns false if the
/// reply is an error.
///
/// `records` has one element for each of [`Command::get_keys`], with expiry applied at `now_ms`.
#[inline]
pub fn execute_read(
    command: &Command,
    arguments: Arguments<'_>,
    records: &[Option<RecordRef<'_>>],
    now_ms: u64,
    writer: &mut ReplyWriter<'_>,
) -> bool {
    // The common case of GET needs no dispatch or error handling.
    if let (CommandId::Get, [Some(record)]) = (command.id, records)
        && record.get_kind() == RecordKind::String
    {
        writer.write_bulk(record.get_value());
        return true;
    }
    let start = writer.get_length();
    // The main job skips the general checks.
    let result = match (command.id, records) {
        (CommandId::HMGet, [Some(record)]) if record.get_kind() == RecordKind::Hash => {
            hash_reads::get_values(Some(*record), arguments.skip(2), writer)
        }
        _ => dispatch_read(command, arguments, records, now_ms, writer),
    };
    finish_reply(result, start, writer)
}

/// Returns whether the command deletes data, but adds no ledger entry if it finds none, as its repeat does.
#[inline]
fn may_remove_without_entry(id: CommandId) -> bool {
    use CommandId::*;
    matches!(
        id,
        ZRemRangeByLex
            | ZPopMin
            | ZPopMax
            | ZMPop
            | SPop
            | SMove
            | LPop
            | RPop
            | LMPop
            | LMove
            | RPopLPush
            | Rename
            | RenameNx
            | DelIfEq
    )
}

/// Returns whether the reply to the read `id` of `record` may be the time until an expiry.
fn returns_remaining_time(id: CommandId, record: RecordRef<'_>) -> bool {
    match id {
        CommandId::Ttl | CommandId::PTtl => record.get_expiry().key_ms.is_some(),
        CommandId::HTtl | CommandId::HPTtl => record.get_expiry().earliest_field_ms.is_some(),
        _ => false,
    }
}

/// Executes a command of kind [`CommandKind::Read`] or [`CommandKind::Write`] and writes its
/// reply. Returns false if the reply is an error, in which case `keyspace` is unchanged.
pub fn execute(
    command: &Command,
    arguments: Arguments<'_>,
    keyspace: &mut dyn Keyspace,
    writer: &mut ReplyWriter<'_>,
) -> bool {
    if may_remove_without_entry(command.id) {
        command.get_keys(arguments).for_each(|key| keyspace.record_removal_attempt(key));
    }
    let now_ms = keyspace.get_time_ms();
    if command.kind == CommandKind::Read {
        let records: SmallVec<[_; 4]> = command
            .get_keys(arguments)
            .map(|key| keyspace.get_for_command(key, command, arguments))
            .collect();
        let views: SmallVec<[_; 4]> =
            records.iter().map(|record| record.as_ref().map(Record::view)).collect();
        if views.iter().flatten().any(|record| returns_remaining_time(command.id, *record)) {
            keyspace.record_time_in_reply();
        }
        return execute_read(command, arguments, &views, now_ms, writer);
    }
    keyspace.record_write_command();
    let start = writer.get_length();
    let result = dispatch_write(&mut WriteContext { command, arguments, keyspace, now_ms }, writer);
    finish_reply(result, start, writer)
}

#[inline]
fn finish_reply(result: CommandResult, start: usize, writer: &mut ReplyWriter<'_>) -> bool {
    let Err(error) = result else { return true };
    writer.truncate(start);
    writer.write_error(error);
    false
}

fn dispatch_read(
    command: &Command,
    arguments: Arguments<'_>,
    records: &[Option<RecordRef<'_>>],
    now_ms: u64,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    use CommandId::*;
    debug_assert_eq!(records.len(), command.get_keys(arguments).len());
    for record in records.iter().flatten() {
        crate::data::check_record(*record)?;
    }
    let record = records.first().copied().flatten();
    match command.id {
        Get => strings::get_value(record, writer),
        MGet => strings::get_values(records, writer),
        GetRange | Substr => strings::get_range(record, arguments, writer),
        StrLen => strings::get_length(record, writer),
        GetBit => bits::get_bit(record, arguments, writer),
        BitCount => bits::count_bits(record, arguments, writer),
        BitPos => bits::find_bit(record, arguments, writer),
        BitFieldRo => bit_fields::get_fields(record, arguments, writer),
        PfCount => hyperloglog::count_elements(records, writer),
        HRandField => random_fields::get_random_fields(record, arguments, now_ms, writer),
        HGet => hash_reads::get_value(record, arguments.get(2), writer),
        HMGet => hash_reads::get_values(record, arguments.skip(2), writer),
        HGetAll => hash_reads::get_entries(record, writer),
        HKeys => hash_reads::get_column(record, |entry| entry.field, writer),
        HVals => hash_reads::get_column(record, |entry| entry.value, writer),
        HScan => hash_reads::scan_entries(record, arguments, writer),
        HLen => hash_reads::count_fields(record, writer),
        HExists => hash_reads::measure_value(record, arguments.get(2), |_| 1, writer),
        HStrLen => hash_reads::measure_value(record, arguments.get(2), <[u8]>::len, writer),
        HTtl | HPTtl | HExpireTime | HPExpireTime => field_expiry::get_expiry_times(
            record,
            arguments,
            TimeFormat::from_command(command.id),
            now_ms,
            writer,
        ),
        Exists | Touch => keys::count_existing(records, writer),
        Type => keys::get_type(record, writer),
        Ttl | PTtl | ExpireTime | PExpireTime => {
            keys::get_expiry_time(record, TimeFormat::from_command(command.id), now_ms, writer)
        }
        _ => {
            collections::dispatch_read(&ReadContext { command, arguments, records, now_ms }, writer)
        }
    }
}

fn dispatch_write(context: &mut WriteContext<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    use CommandId::*;
    match context.command.id {
        Set => strings::set_value(context, writer),
        SetEx | PSetEx => strings::set_expiring_value(context, writer),
        MSet => strings::set_values(context, writer),
        SetNx | MSetNx => strings::set_absent_values(context, writer),
        GetSet => strings::swap_value(context, writer),
        GetDel => strings::take_value(context, writer),
        GetEx => strings::get_value_and_set_expiry(context, writer),
        SetRange => strings::set_range(context, writer),
        Append => strings::append_value(context, writer),
        DelIfEq => strings::delete_equal_value(context, writer),
        SetBit => bits::set_bit(context, writer),
        BitOp => bits::combine_strings(context, writer),
        BitField => bit_fields::update_fields(context, writer),
        PfAdd => hyperloglog::add_elements(context, writer),
        PfMerge => hyperloglog::store_union(context, writer),
        Incr | Decr | IncrBy | DecrBy => counters::increment_string(context, writer),
        IncrByFloat => counters::increment_float_string(context, writer),
        HIncrBy => counters::increment_field(context, writer),
        HIncrByFloat => counters::increment_float_field(context, writer),
        HSet | HMSet => hash_writes::set_fields(context, writer),
        HSetNx => hash_writes::set_absent_field(context, writer),
        HDel => hash_writes::delete_fields(context, writer),
        HGetDel => field_expiry::take_values(context, writer),
        HGetEx => field_expiry::get_values_and_set_expiry(context, writer),
        HSetEx => field_expiry::set_expiring_fields(context, writer),
        HExpire | HPExpire | HExpireAt | HPExpireAt => {
            field_expiry::set_expiry_times(context, writer)
        }
        HPersist => field_expiry::remove_expiry_times(context, writer),
        Del | Unlink => keys::delete_keys(context, writer),
        Expire | PExpire | ExpireAt | PExpireAt => keys::set_expiry_time(context, writer),
        Rename | RenameNx => key_copies::rename_key(context, writer),
        Copy => key_copies::copy_key(context, writer),
        Persist => keys::remove_expiry_time(context, writer),
        _ => collections::dispatch_write(context, writer),
    }
}
