//! Sorted set commands on a range of ranks, scores or members.

use std::ops::Range;

use tierkv_format::RecordKind::SortedSet;
use tierkv_format::collection::{CollectionView, encode_score};

use super::operands::{IndexRange, limit_indexes};
use super::pops::remove_recorded_range;
use super::{ReadContext, write_entry_array};
use crate::arguments::Arguments;
use crate::data::WriteContext;
use crate::data::options::Keyword;
use crate::error::{CommandError, CommandResult};
use crate::number::parse_integer_argument;
use crate::reply::ReplyWriter;
use crate::score::parse_score_bound;
use crate::table::CommandId;

#[derive(Clone, Copy, PartialEq, Eq)]
enum RangeType {
    Rank,
    Score,
    Member,
}

impl RangeType {
    fn from_command(id: CommandId) -> Self {
        use CommandId::*;
        match id {
            ZCount | ZRangeByScore | ZRevRangeByScore | ZRemRangeByScore => Self::Score,
            ZLexCount | ZRangeByLex | ZRevRangeByLex | ZRemRangeByLex => Self::Member,
            _ => Self::Rank,
        }
    }
}

/// A position between the members of a sorted set whose scores are equal.
#[derive(Clone, Copy)]
enum MemberBound<'a> {
    Start,
    Before(&'a [u8]),
    After(&'a [u8]),
    End,
}

impl<'a> MemberBound<'a> {
    fn parse(text: &'a [u8], is_maximum: bool) -> CommandResult<Self> {
        match (text, is_maximum) {
            (b"-", _) => Ok(Self::Start),
            (b"+", _) => Ok(Self::End),
            ([b'[', member @ ..], false) | ([b'(', member @ ..], true) => Ok(Self::Before(member)),
            ([b'(' | b'[', member @ ..], _) => Ok(Self::After(member)),
            _ => Err(CommandError::Other("min or max not valid string range item")),
        }
    }

    fn count_preceding_members(self, collection: &CollectionView<'_>) -> CommandResult<usize> {
        let (mut low, mut high) = (0, collection.get_member_count());
        while low < high {
            let middle = low.midpoint(high);
            let is_preceding = collection.get_entry(middle)?.is_some_and(|entry| match self {
                Self::Start => false,
                Self::Before(member) => entry.bytes < member,
                Self::After(member) => entry.bytes <= member,
                Self::End => true,
            });
            if is_preceding { low = middle + 1 } else { high = middle }
        }
        Ok(low)
    }
}

/// Returns the lowest encoded score that follows the bound.
#[inline]
fn parse_score_limit(text: &[u8], is_maximum: bool) -> CommandResult<u64> {
    let number = text.strip_prefix(b"(");
    let score = match number.unwrap_or(text) {
        b"" => 0.0,
        text => parse_score_bound(text).ok_or(CommandError::Other("min or max is not a float"))?,
    };
    Ok(encode_score(score) + u64::from(number.is_some() != is_maximum))
}

enum Bounds<'a> {
    Ranks(IndexRange),
    EncodedScores(Range<u64>),
    Members(MemberBound<'a>, MemberBound<'a>),
}

impl<'a> Bounds<'a> {
    #[inline]
    fn parse(range_type: RangeType, minimum: &'a [u8], maximum: &'a [u8]) -> CommandResult<Self> {
        Ok(match range_type {
            RangeType::Rank => Self::Ranks(IndexRange::parse(minimum, maximum)?),
            RangeType::Score => Self::EncodedScores(
                parse_score_limit(minimum, false)?..parse_score_limit(maximum, true)?,
            ),
            RangeType::Member => Self::Members(
                MemberBound::parse(minimum, false)?,
                MemberBound::parse(maximum, true)?,
            ),
        })
    }

    /// For a command whose only operands are the bounds.
    #[inline]
    fn from_request(id: CommandId, arguments: Arguments<'a>) -> CommandResult<Self> {
        Self::parse(RangeType::from_command(id), arguments.get(2), arguments.get(3))
    }

    #[inline]
    fn select_indexes(&self, collection: &CollectionView<'_>) -> CommandResult<Range<usize>> {
        let (start, end) = match self {
            Self::Ranks(ranks) => return Ok(ranks.select_indexes(collection.get_member_count())),
            Self::EncodedScores(keys) => {
                (collection.count_lower_keys(keys.start)?, collection.count_lower_keys(keys.end)?)
            }
            Self::Members(start, end) => (
                start.count_preceding_members(collection)?,
                end.count_preceding_members(collection)?,
            ),
        };
        Ok(start..end.max(start))
    }
}

/// The operands of the `ZRANGE` family.
struct RangeQuery<'a> {
    bounds: Bounds<'a>,
    is_reversed: bool,
    offset: usize,
    max_count: usize,
    has_scores: bool,
}

impl<'a> RangeQuery<'a> {
    /// `operands` start with the bounds.
    fn parse(id: CommandId, operands: Arguments<'a>) -> CommandResult<Self> {
        use CommandId::*;
        let (mut range_type, is_generic) =
            (RangeType::from_command(id), matches!(id, ZRange | ZRangeStore));
        let mut is_reversed = matches!(id, ZRevRange | ZRevRangeByScore | ZRevRangeByLex);
        let (mut offset, mut max_count, mut has_scores) = (0, -1, false);
        let mut options = operands.skip(2).iter();
        while let Some(option) = options.next() {
            let may_set_type = is_generic && range_type == RangeType::Rank;
            match Keyword::new(option).as_bytes() {
                b"withscores" if id != ZRangeStore => has_scores = true,
                b"limit" if let (Some(first), Some(second)) = (options.next(), options.next()) => {
                    offset = parse_integer_argument(first)?;
                    max_count = parse_integer_argument(second)?;
                }
                b"rev" if is_generic && !is_reversed => is_reversed = true,
                b"byscore" if may_set_type => range_type = RangeType::Score,
                b"bylex" if may_set_type => range_type = RangeType::Member,
                _ => return Err(CommandError::Syntax),
            }
        }
        let is_by_rank = range_type == RangeType::Rank;
        if is_by_rank && max_count != -1 {
            return Err(CommandError::Other(
                "syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            ));
        } else if has_scores && range_type == RangeType::Member {
            return Err(CommandError::Other(
                "syntax error, WITHSCORES not supported in combination with BYLEX",
            ));
        }
        let minimum_index = usize::from(is_reversed && !is_by_rank);
        let (minimum, maximum) = (operands.get(minimum_index), operands.get(1 - minimum_index));
        // A negative offset selects nothing, and a negative count everything.
        let [offset, max_count] = [if is_by_rank { 0 } else { offset }, max_count]
            .map(|number| usize::try_from(number).unwrap_or(usize::MAX));
        let bounds = Bounds::parse(range_type, minimum, maximum)?;
        Ok(Self { bounds, is_reversed, offset, max_count, has_scores })
    }

    fn select_indexes(&self, collection: &CollectionView<'_>) -> CommandResult<Range<usize>> {
        let (indexes, count) =
            (self.bounds.select_indexes(collection)?, collection.get_member_count());
        Ok(match self.bounds {
            Bounds::Ranks(_) if self.is_reversed => count - indexes.end..count - indexes.start,
            _ => limit_indexes(indexes, self.is_reversed, self.offset, self.max_count),
        })
    }
}

/// `ZCOUNT`, `ZLEXCOUNT`
pub(super) fn count_range(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let bounds = Bounds::from_request(context.command.id, context.arguments)?;
    writer.write_integer(bounds.select_indexes(&context.get_collection(SortedSet)?)?.len() as i64);
    Ok(())
}

/// `ZRANGE`, `ZREVRANGE`, and their forms by score and by member.
pub(super) fn get_range(context: &ReadContext<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let query = RangeQuery::parse(context.command.id, context.arguments.skip(2))?;
    let collection = context.get_collection(SortedSet)?;
    let entries = collection.iter_range(query.select_indexes(&collection)?);
    write_entry_array(writer, entries.reverse_if(query.is_reversed), query.has_scores)
}

/// `ZRANGESTORE`
pub(super) fn store_range(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let query = RangeQuery::parse(context.command.id, context.arguments.skip(3))?;
    let source = context.load_target(context.arguments.get(2), SortedSet)?;
    let collection = source.get_collection()?;
    let entries = collection.iter_range(query.select_indexes(&collection)?);
    context.store_entries(SortedSet, entries.collect::<Result<_, _>>()?, writer)
}

/// `ZREMRANGEBYRANK`, `ZREMRANGEBYSCORE`, `ZREMRANGEBYLEX`
pub(super) fn remove_range(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let bounds = Bounds::from_request(context.command.id, context.arguments)?;
    let target = context.load_target(context.arguments.get(1), SortedSet)?;
    let collection = target.get_collection()?;
    let indexes = bounds.select_indexes(&collection)?;
    writer.write_integer(indexes.len() as i64);
    if let Bounds::Members(..) = bounds {
        return remove_recorded_range(context, &target, indexes);
    }
    context.trim_collection(&target, &[indexes])
}
