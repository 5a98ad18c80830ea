//! Sorted set commands that set or read the scores of named members.

use smallvec::SmallVec;
use tierkv_format::RecordKind::SortedSet;
use tierkv_format::collection::{CollectionEditor, Entry};

use super::ReadContext;
use crate::Arguments;
use crate::data::WriteContext;
use crate::data::options::Keyword;
use crate::error::{CommandError, CommandResult};
use crate::reply::ReplyWriter;
use crate::score::parse_score;
use crate::table::CommandId;

#[derive(Default)]
struct AddOptions {
    only_adds: bool,
    only_updates: bool,
    only_raises: bool,
    only_lowers: bool,
    counts_updates: bool,
    is_increment: bool,
}

/// Returns whether the reply to this `ZADD` depends on stored scores.
pub(crate) fn reports_old_scores(arguments: Arguments<'_>) -> bool {
    AddOptions::parse(CommandId::ZAdd, arguments.skip(2))
        .is_ok_and(|(options, _)| options.counts_updates || options.is_increment)
}

impl AddOptions {
    /// Also returns the pairs of score and member.
    fn parse(id: CommandId, mut operands: Arguments<'_>) -> CommandResult<(Self, Arguments<'_>)> {
        let mut options = Self { is_increment: id == CommandId::ZIncrBy, ..Self::default() };
        for option in operands.iter().take_while(|option| option.len() <= 4) {
            match Keyword::new(option).as_bytes() {
                b"nx" => options.only_adds = true,
                b"xx" => options.only_updates = true,
                b"gt" => options.only_raises = true,
                b"lt" => options.only_lowers = true,
                b"ch" => options.counts_updates = true,
                b"incr" => options.is_increment = true,
                _ => break,
            }
            operands = operands.skip(1);
        }
        let Self { only_adds, only_updates, only_raises, only_lowers, .. } = options;
        let message = if operands.is_empty() || !operands.len().is_multiple_of(2) {
            return Err(CommandError::Syntax);
        } else if only_adds && only_updates {
            "XX and NX options at the same time are not compatible"
        } else if u8::from(only_adds) + u8::from(only_raises) + u8::from(only_lowers) > 1 {
            "GT, LT, and/or NX options at the same time are not compatible"
        } else if options.is_increment && operands.len() > 2 {
            "INCR option supports a single increment-element pair"
        } else {
            return Ok((options, operands));
        };
        Err(CommandError::Other(message))
    }

    /// Returns the member's new score, or `None` if a condition prevents the change.
    fn compute_score(&self, current: Option<f64>, operand: f64) -> CommandResult<Option<f64>> {
        let Some(current) = current else { return Ok((!self.only_updates).then_some(operand)) };
        let score = if self.is_increment { current + operand } else { operand };
        if score.is_nan() && !self.only_adds {
            return Err(CommandError::Other("resulting score is not a number (NaN)"));
        }
        let is_prevented = self.only_adds
            || (self.only_raises && score <= current)
            || (self.only_lowers && score >= current);
        Ok((!is_prevented).then_some(score))
    }
}

/// `ZADD`, `ZINCRBY`
pub(super) fn set_scores(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (options, operands) = AddOptions::parse(context.command.id, context.arguments.skip(2))?;
    let mut pairs = SmallVec::<[_; 4]>::with_capacity(operands.len() / 2);
    for (score, member) in operands.iter_pairs() {
        pairs.push((member, parse_score(score).ok_or(CommandError::NotFloat)?));
    }
    // The sort is stable, so the scores of a repeated member keep their order.
    pairs.sort_by_key(|(member, _)| *member);
    let target = context.load_target(context.arguments.get(1), SortedSet)?;
    let collection = target.get_collection()?;
    let (mut editor, mut count, mut accepted_score) = (CollectionEditor::new(collection), 0, None);
    for group in pairs.chunk_by(|left, right| left.0 == right.0) {
        let member = group[0].0;
        let old_score = collection.find_score(member)?;
        let mut score = old_score;
        for (_, operand) in group {
            accepted_score = options.compute_score(score, *operand)?;
            if accepted_score.is_some() && accepted_score != score {
                count += i64::from(score.is_none() || options.counts_updates);
                score = accepted_score;
            }
        }
        if score != old_score {
            old_score.inspect(|score| editor.remove_entry(Entry::new(SortedSet, member, *score)));
            score.inspect(|score| editor.insert_entry(Entry::new(SortedSet, member, *score)));
        }
    }
    match options.is_increment {
        true => writer.write_optional_score(accepted_score),
        false => writer.write_integer(count),
    }
    context.update_collection(&target, &editor)
}

/// `ZSCORE`, `ZMSCORE`
pub(super) fn get_scores(context: &ReadContext<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let (collection, members) = (context.get_collection(SortedSet)?, context.arguments.skip(2));
    if context.command.id == CommandId::ZMScore {
        writer.write_array_header(members.len());
    }
    for member in members.iter() {
        writer.write_optional_score(collection.find_score(member)?);
    }
    Ok(())
}

/// `ZRANK`, `ZREVRANK`
pub(super) fn get_rank(context: &ReadContext<'_>, writer: &mut ReplyWriter<'_>) -> CommandResult {
    let ReadContext { command, arguments, .. } = *context;
    let has_score = match arguments.len() {
        3 => false,
        4 if arguments.get(3).eq_ignore_ascii_case(b"withscore") => true,
        4 => return Err(CommandError::Syntax),
        _ => return Err(CommandError::WrongArity(command.name)),
    };
    let (collection, member) = (context.get_collection(SortedSet)?, arguments.get(2));
    let Some(score) = collection.find_score(member)? else {
        if has_score {
            writer.write_null_array()
        } else {
            writer.write_null()
        }
        return Ok(());
    };
    let index = (collection.find_entry(Entry::new(SortedSet, member, score))?)
        .ok_or(tierkv_format::FormatError::Malformed("order of members"))?;
    let is_reversed = command.id == CommandId::ZRevRank;
    let rank = if is_reversed { collection.get_member_count() - 1 - index } else { index };
    if has_score {
        writer.write_array_header(2);
    }
    writer.write_integer(rank as i64);
    if has_score {
        writer.write_score(score);
    }
    Ok(())
}
