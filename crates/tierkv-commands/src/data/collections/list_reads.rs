//! List commands that read elements.

use tierkv_format::FormatError;
use tierkv_format::RecordKind::List;
use tierkv_format::collection::CollectionView;

use super::operands::{IndexRange, parse_count, parse_signed_count};
use super::pops::select_end;
use super::{ReadContext, write_entry_array};
use crate::data::options::Keyword;
use crate::error::{CommandError, CommandResult};
use crate::reply::ReplyWriter;

/// Returns the index that `text` names in `list`, if it exists.
pub(super) fn parse_index(list: &CollectionView<'_>, text: &[u8]) -> CommandResult<Option<usize>> {
    Ok(IndexRange::parse(text, text)?.select_indexes(list.get_member_count()).next())
}

/// Iterates over the indexes of `element` among the first `max_length` elements, or among the last
/// ones and backwards if `is_from_end`.
pub(super) fn find_indexes<'a>(
    list: &CollectionView<'a>,
    element: &'a [u8],
    is_from_end: bool,
    max_length: usize,
) -> impl Iterator<Item = Result<usize, FormatError>> + use<'a> {
    let (indexes, length) = (select_end(list, is_from_end, max_length), list.get_member_count());
    list.iter_range(indexes).reverse_if(is_from_end).enumerate().filter_map(
        move |(offset, entry)| {
            let index = if is_from_end { length - 1 - offset } else { offset };
            entry.map(|entry| (entry.bytes == element).then_some(index)).transpose()
        },
    )
}

/// `LINDEX`
pub(super) fn get_element(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let list = context.get_collection(List)?;
    // Valkey does not check the index if the key is absent.
    let entry = match context.records[0] {
        Some(_) if let Some(index) = parse_index(&list, context.arguments.get(2))? => {
            list.get_entry(index)?
        }
        _ => None,
    };
    writer.write_optional_bulk(entry.map(|entry| entry.bytes));
    Ok(())
}

/// `LRANGE`
pub(super) fn get_range(context: &ReadContext<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let range = IndexRange::parse(context.arguments.get(2), context.arguments.get(3))?;
    let list = context.get_collection(List)?;
    write_entry_array(writer, list.iter_range(range.select_indexes(list.get_member_count())), false)
}

/// `LPOS`
pub(super) fn find_positions(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (mut is_from_end, mut rank, mut count, mut max_length) = (false, 1, None, usize::MAX);
    let parse_limit = |text, message| {
        parse_count(text, 0, message).map(|limit| if limit == 0 { usize::MAX } else { limit })
    };
    let mut options = context.arguments.skip(3).iter();
    while let Some(option) = options.next() {
        match (Keyword::new(option).as_bytes(), options.next()) {
            (b"rank", Some(b"0")) => {
                return Err(CommandError::Other(
                    "RANK can't be zero: use 1 to start from the first match, 2 from the second ... \
                     or use negative to start from the end of the list",
                ));
            }
            (b"rank", Some(text)) => (is_from_end, rank) = parse_signed_count(text)?,
            (b"count", Some(text)) => count = Some(parse_limit(text, "COUNT can't be negative")?),
            (b"maxlen", Some(text)) => max_length = parse_limit(text, "MAXLEN can't be negative")?,
            _ => return Err(CommandError::Syntax),
        }
    }
    let list = context.get_collection(List)?;
    let matches = find_indexes(&list, context.arguments.get(2), is_from_end, max_length);
    let indexes: Vec<_> =
        matches.take(count.unwrap_or(1).saturating_add(rank - 1)).collect::<Result<_, _>>()?;
    let indexes = indexes.get(rank - 1..).unwrap_or_default();
    match count {
        Some(_) => writer.write_array_header(indexes.len()),
        None if indexes.is_empty() => writer.write_null(),
        None => {}
    }
    let start = writer.get_length();
    indexes.iter().for_each(|index| writer.write_integer(*index as i64));
    writer.check_reply_size(start)
}
