//! `HRANDFIELD`.

use rand::Rng;
use tierkv_format::hash::HashEntry;
use tierkv_format::{FormatError, RecordRef};

use super::collections::parse_random_count;
use super::get_hash;
use crate::arguments::Arguments;
use crate::error::CommandResult;
use crate::random::create_generator;
use crate::reply::ReplyWriter;

pub(crate) fn get_random_fields(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    now_ms: u64,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let options = (arguments.len() > 2).then(|| parse_random_count(arguments, b"withvalues"));
    let (options, hash) = (options.transpose()?, get_hash(record)?);
    let (field_count, mut generator) = (hash.get_field_count(), create_generator(now_ms));
    let get_entry = |index| hash.get_entry_at(index)?.ok_or(FormatError::Truncated("hash"));
    let mut choose_index = || generator.random_range(0..field_count);
    let Some((may_repeat, count, has_values)) = options else {
        let entry = (field_count > 0).then(|| get_entry(choose_index())).transpose()?;
        writer.write_optional_bulk(entry.map(|entry| entry.field));
        return Ok(());
    };
    if field_count == 0 || (!may_repeat && count >= field_count) {
        return write_fields(writer, field_count, hash.iter(), has_values);
    } else if !may_repeat {
        let indexes = rand::seq::index::sample(&mut generator, field_count, count);
        return write_fields(writer, count, indexes.into_iter().map(get_entry), has_values);
    } else if count < field_count {
        return write_fields(
            writer,
            count,
            (0..count).map(|_| get_entry(choose_index())),
            has_values,
        );
    }
    // Access by index is linear in a small hash.
    let entries = hash.iter().collect::<Result<Vec<_>, _>>()?;
    let chosen = (0..count).map(|_| Ok(entries[generator.random_range(0..entries.len())]));
    write_fields(writer, count, chosen, has_values)
}

fn write_fields<'a>(
    writer: &mut ReplyWriter<'_>,
    entry_count: usize,
    entries: impl Iterator<Item = Result<HashEntry<'a>, FormatError>>,
    has_values: bool,
) -> CommandResult {
    let start = writer.get_length();
    match has_values {
        true => writer.write_pair_array_header(entry_count),
        false => writer.write_array_header(entry_count),
    }
    for entry in entries {
        let HashEntry { field, value, .. } = entry?;
        if has_values {
            writer.write_pair_header();
            writer.write_bulk(field);
            writer.write_bulk(value);
        } else {
            writer.write_bulk(field);
        }
        writer.check_reply_size(start)?;
    }
    Ok(())
}
