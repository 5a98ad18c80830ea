//! The union, intersection and difference of sets and of sorted sets.

use tierkv_format::collection::{CollectionView, Entry};
use tierkv_format::{RecordKind, RecordRef};

use super::operands::parse_count;
use super::{ReadContext, get_collection, write_entries, write_entry_array};
use crate::arguments::Arguments;
use crate::command::Command;
use crate::data::options::Keyword;
use crate::data::{OldValue, WriteContext, check_input_length};
use crate::error::{CommandError, CommandResult};
use crate::reply::ReplyWriter;
use crate::score::parse_score;
use crate::table::CommandId;

/// Processing this many members takes about a second. A request may repeat a large key.
const MAX_PROCESSED_MEMBER_COUNT: usize = 4_000_000;

type ScoredMembers<'a> = Vec<(&'a [u8], f64)>;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Union,
    Intersection,
    Difference,
}

struct Input<'a> {
    collection: CollectionView<'a>,
    weight: f64,
}

fn replace_nan(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}

fn add_scores(left: f64, right: f64) -> f64 {
    replace_nan(left + right)
}

fn is_count_only(command: &Command) -> bool {
    matches!(command.id, CommandId::ZInterCard | CommandId::SInterCard)
}

impl<'a> Input<'a> {
    fn iter_members(&self) -> impl Iterator<Item = CommandResult<(&'a [u8], f64)>> {
        let has_scores = self.collection.get_kind() == RecordKind::SortedSet;
        self.collection.iter().map(move |entry| {
            let entry = entry?;
            let score = if has_scores { entry.get_score() } else { 1.0 };
            Ok((entry.bytes, replace_nan(score * self.weight)))
        })
    }
}

struct Combination<'a> {
    kind: RecordKind,
    operation: Operation,
    /// At least one.
    inputs: Vec<Input<'a>>,
    aggregate: fn(f64, f64) -> f64,
    has_scores: bool,
    max_count: usize,
}

impl<'a> Combination<'a> {
    /// `records` are those of the input keys.
    fn parse(
        command: &Command,
        arguments: Arguments<'_>,
        records: impl Iterator<Item = Option<RecordRef<'a>>>,
    ) -> CommandResult<Self> {
        use CommandId::*;
        let kind = if command.group == "set" { RecordKind::Set } else { RecordKind::SortedSet };
        let operation = match command.id {
            ZUnion | ZUnionStore | SUnion | SUnionStore => Operation::Union,
            ZDiff | ZDiffStore | SDiff | SDiffStore => Operation::Difference,
            _ => Operation::Intersection,
        };
        let (inputs, max_count) = (Vec::new(), usize::MAX);
        let mut combination =
            Self { kind, operation, inputs, aggregate: add_scores, has_scores: false, max_count };
        let options = arguments.skip(2 + command.get_keys(arguments).len());
        // Valkey checks the options of a set command before the types, and otherwise after them.
        if kind == RecordKind::Set {
            combination.parse_options(command, options)?;
        }
        let mut input_length = 0;
        for record in records {
            input_length += record.map_or(0, RecordRef::get_value_length);
            check_input_length(input_length)?;
            let set_kind = record.map(RecordRef::get_kind).filter(|kind| *kind == RecordKind::Set);
            let collection = get_collection(record, set_kind.unwrap_or(kind))?;
            combination.inputs.push(Input { collection, weight: 1.0 });
        }
        if kind == RecordKind::SortedSet {
            combination.parse_options(command, options)?;
        }
        Ok(combination)
    }

    fn parse_options(&mut self, command: &Command, options: Arguments<'_>) -> CommandResult {
        let (mut options, is_count_only) = (options.iter(), is_count_only(command));
        let combines_scores = self.operation != Operation::Difference && !is_count_only;
        while let Some(option) = options.next() {
            match Keyword::new(option).as_bytes() {
                b"weights" if combines_scores && options.len() >= self.inputs.len() => {
                    for (input, text) in self.inputs.iter_mut().zip(options.by_ref()) {
                        input.weight = parse_score(text)
                            .ok_or(CommandError::Other("weight value is not a float"))?;
                    }
                }
                b"aggregate" if combines_scores => {
                    self.aggregate =
                        match Keyword::new(options.next().unwrap_or_default()).as_bytes() {
                            b"sum" => add_scores,
                            b"min" => f64::min,
                            b"max" => f64::max,
                            _ => return Err(CommandError::Syntax),
                        };
                }
                b"withscores" if !is_count_only && !command.is_write() => self.has_scores = true,
                b"limit" if is_count_only => {
                    let text = options.next().ok_or(CommandError::Syntax)?;
                    let limit = parse_count(text, 0, "LIMIT can't be negative")?;
                    self.max_count = if limit == 0 { usize::MAX } else { limit };
                }
                _ => return Err(CommandError::Syntax),
            }
        }
        Ok(())
    }

    /// Returns the entries of the result, in any order.
    fn compute_entries(&mut self) -> CommandResult<Vec<Entry<'a>>> {
        let count_members = |input: &Input<'_>| input.collection.get_member_count();
        // Valkey adds the scores in this order, on which their rounding depends.
        if self.operation != Operation::Difference {
            self.inputs.sort_by_key(count_members);
        }
        let is_union = self.operation == Operation::Union;
        let max_count = if is_union { usize::MAX } else { count_members(&self.inputs[0]) };
        let counts = self.inputs.iter().map(|input| count_members(input).min(max_count));
        if counts.sum::<usize>() > MAX_PROCESSED_MEMBER_COUNT {
            return Err(CommandError::TooManyMembers(MAX_PROCESSED_MEMBER_COUNT));
        }
        let members = match self.operation {
            Operation::Union => self.compute_union(),
            Operation::Intersection => self.compute_intersection(),
            Operation::Difference => self.compute_difference(),
        };
        Ok(members?
            .into_iter()
            .map(|(member, score)| Entry::new(self.kind, member, score))
            .collect())
    }

    fn compute_union(&self) -> CommandResult<ScoredMembers<'a>> {
        let mut members: Vec<_> =
            self.inputs.iter().flat_map(Input::iter_members).collect::<Result<_, _>>()?;
        members.sort_by_key(|(member, _)| *member);
        members.dedup_by(|(member, score), (kept_member, total)| {
            let is_repeated = member == kept_member;
            if is_repeated {
                *total = (self.aggregate)(*total, *score);
            }
            is_repeated
        });
        Ok(members)
    }

    fn compute_intersection(&self) -> CommandResult<ScoredMembers<'a>> {
        let mut members = Vec::new();
        'candidates: for candidate in self.inputs[0].iter_members() {
            let (member, mut total) = candidate?;
            for Input { collection, weight } in &self.inputs[1..] {
                let Some(score) = collection.find_score(member)? else { continue 'candidates };
                total = (self.aggregate)(total, score * weight);
            }
            members.push((member, total));
            if members.len() == self.max_count {
                break;
            }
        }
        Ok(members)
    }

    fn compute_difference(&self) -> CommandResult<ScoredMembers<'a>> {
        let (first, mut common_members) = (&self.inputs[0], Vec::new());
        for other in &self.inputs[1..] {
            let mut pair = [first.collection, other.collection];
            pair.sort_by_key(CollectionView::get_member_count);
            for entry in pair[0].iter() {
                let member = entry?.bytes;
                common_members.extend(pair[1].find_score(member)?.map(|_| member));
            }
        }
        common_members.sort_unstable();
        let mut members: Vec<_> = first.iter_members().collect::<Result<_, _>>()?;
        members.retain(|(member, _)| common_members.binary_search(member).is_err());
        Ok(members)
    }
}

/// `SUNION`, `SINTER`, `SINTERCARD`, `SDIFF`, and their forms for sorted sets.
pub(super) fn get_combination(
    context: &ReadContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let ReadContext { command, arguments, records, .. } = *context;
    let mut combination = Combination::parse(command, arguments, records.iter().copied())?;
    let mut entries = combination.compute_entries()?;
    if is_count_only(command) {
        writer.write_integer(entries.len() as i64);
        Ok(())
    } else if combination.kind == RecordKind::Set {
        writer.write_set_header(entries.len());
        write_entries(writer, entries.into_iter().map(Ok), false)
    } else {
        entries.sort_unstable();
        write_entry_array(writer, entries.into_iter().map(Ok), combination.has_scores)
    }
}

/// `SUNIONSTORE`, `SINTERSTORE`, `SDIFFSTORE`, and their forms for sorted sets.
pub(super) fn store_combination(
    context: &mut WriteContext<'_>,
    writer: &mut ReplyWriter<'_>,
) -> CommandResult {
    let (command, arguments) = (context.command, context.arguments);
    let inputs: Vec<_> = command
        .get_keys(arguments)
        .skip(1)
        .map(|key| context.load_key(key))
        .collect::<Result<_, _>>()?;
    let mut combination =
        Combination::parse(command, arguments, inputs.iter().map(OldValue::view))?;
    let entries = combination.compute_entries()?;
    context.store_entries(combination.kind, entries, writer)
}
