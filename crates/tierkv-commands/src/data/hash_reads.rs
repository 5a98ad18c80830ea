//! Hash commands that read values.

use tierkv_format::RecordRef;
use tierkv_format::hash::HashEntry;

use super::get_hash;
use crate::arguments::Arguments;
use crate::error::CommandResult;
use crate::reply::ReplyWriter;
use crate::scan::{DEFAULT_ROW_SCAN_COUNT, ScanOptions, parse_cursor, write_scan_header};
use crate::table::CommandId;

/// The server prefetches this much of a row. In a longer one, the entries of several fields are loaded together.
const MAX_PREFETCHED_BYTES: usize = 1 << 10;
const LOADED_FIELD_COUNT: usize = 16;

/// `HGET`
pub(crate) fn get_value(
    record: Option<RecordRef<'_>>,
    field: &[u8],
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_optional_bulk(get_hash(record)?.get_value(field)?);
    Ok(())
}

/// `HMGET`
pub(crate) fn get_values(
    record: Option<RecordRef<'_>>,
    fields: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let hash = get_hash(record)?;
    let start = writer.get_length();
    writer.write_array_header(fields.len());
    let is_large = record.is_some_and(|record| record.get_length() > MAX_PREFETCHED_BYTES);
    for (index, field) in fields.iter().enumerate() {
        if is_large && index % LOADED_FIELD_COUNT == 0 {
            hash.load_entries(fields.skip(index).take(LOADED_FIELD_COUNT).iter());
        }
        writer.write_optional_bulk(hash.get_value(field)?);
        writer.check_reply_size(start)?;
    }
    Ok(())
}

/// `HGETALL`
pub(crate) fn get_entries(
    record: Option<RecordRef<'_>>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let hash = get_hash(record)?;
    writer.write_map_header(hash.get_field_count());
    for entry in hash.iter() {
        let entry = entry?;
        writer.write_bulk(entry.field);
        writer.write_bulk(entry.value);
    }
    Ok(())
}

/// `HKEYS`, `HVALS`
pub(crate) fn get_column(
    record: Option<RecordRef<'_>>,
    select: fn(HashEntry<'_>) -> &[u8],
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let hash = get_hash(record)?;
    writer.write_array_header(hash.get_field_count());
    for entry in hash.iter() {
        writer.write_bulk(select(entry?));
    }
    Ok(())
}

/// `HLEN`
pub(crate) fn count_fields(
    record: Option<RecordRef<'_>>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_integer(get_hash(record)?.get_field_count() as i64);
    Ok(())
}

/// `HEXISTS`, `HSTRLEN`. An absent field gives 0.
pub(crate) fn measure_value(
    record: Option<RecordRef<'_>>,
    field: &[u8],
    measure: fn(&[u8]) -> usize,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    writer.write_integer(get_hash(record)?.get_value(field)?.map_or(0, measure) as i64);
    Ok(())
}

/// `HSCAN`
pub(crate) fn scan_entries(
    record: Option<RecordRef<'_>>,
    arguments: Arguments<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let cursor = parse_cursor(arguments.get(2))?;
    let hash = get_hash(record)?;
    // Valkey does not check the options if the key is absent.
    let options = match record {
        Some(_) => ScanOptions::parse_options(cursor, arguments.skip(3), CommandId::HScan)?,
        None => ScanOptions::default(),
    };
    let (entries, next_cursor) = hash.scan(cursor, options.count.unwrap_or(DEFAULT_ROW_SCAN_COUNT));
    let mut elements = Vec::new();
    for entry in entries {
        let entry = entry?;
        if options.matches_name(entry.field) {
            elements.push(entry.field);
            elements.extend((!options.omits_values).then_some(entry.value));
        }
    }
    write_scan_header(writer, next_cursor, elements.len());
    elements.into_iter().for_each(|element| writer.write_bulk(element));
    Ok(())
}
