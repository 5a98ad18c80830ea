//! Combines the replies of a command that was split by slot.

use tierkv_commands::{Protocol, ReplyWriter, parse_integer};

use crate::connection::OperationResult;
use crate::failure::Failure;

/// How the replies of the parts form the client's reply.
pub(crate) enum Merge {
    /// There is one part, or all have the same reply.
    First,
    Sum,
    /// An array of all elements of the parts.
    Concatenation,
    /// An array that takes its elements from the parts with these indexes, in order.
    Elements(Vec<usize>),
    Receipts,
    /// For each command of a transaction, its own merge and the indexes of the parts that ran it.
    Transaction(Vec<(Merge, Vec<usize>)>),
}

/// Returns the number in the first line of `reply`, and what follows that line.
pub(crate) fn split_header(reply: &[u8]) -> (Option<i64>, &[u8]) {
    let length = reply.iter().position(|byte| *byte == b'\r').unwrap_or(reply.len());
    (reply.get(1..length).and_then(parse_integer), reply.get(length + 2..).unwrap_or_default())
}

/// Removes the first reply from `replies`, which a node has rendered.
pub(crate) fn take_reply<'a>(replies: &mut &'a [u8]) -> &'a [u8] {
    let (all_replies, mut remaining_count) = (*replies, 1);
    while let (1.., Some(marker)) = (remaining_count, replies.first()) {
        let (number, rest) = split_header(replies);
        (*replies, remaining_count) = (rest, remaining_count - 1);
        match (marker, number.and_then(|number| usize::try_from(number).ok())) {
            (b'$' | b'=', Some(length)) => *replies = rest.get(length + 2..).unwrap_or_default(),
            (b'*' | b'~', Some(count)) => remaining_count += count,
            (b'%', Some(count)) => remaining_count += 2 * count,
            _ => {}
        }
    }
    &all_replies[..all_replies.len() - replies.len()]
}

impl Merge {
    /// If a part of a write failed and another may have applied, the result is `INDETERMINATE`.
    pub(super) fn merge_results(
        &self,
        mut results: Vec<OperationResult>,
        is_write: bool,
    ) -> OperationResult {
        let is_error =
            |result: &OperationResult| !result.as_ref().is_ok_and(|reply| !reply.starts_with(b"-"));
        let may_apply = |result: &OperationResult| match result {
            Ok(reply) => !reply.starts_with(b"-") || reply.starts_with(b"-INDETERMINATE"),
            Err(failure) => matches!(failure, Failure::Indeterminate(_)),
        };
        if let Some(index) = results.iter().position(is_error) {
            return match is_write && results.iter().any(may_apply) {
                true => Err(Failure::PartialWrite),
                false => results.swap_remove(index),
            };
        }
        let replies: Vec<&[u8]> = results.iter().flatten().map(Vec::as_slice).collect();
        let mut output = Vec::with_capacity(replies.iter().map(|reply| reply.len()).sum());
        self.write_reply(&replies, &mut output);
        Ok(output)
    }

    fn write_reply(&self, replies: &[&[u8]], output: &mut Vec<u8>) {
        if let Some(error) = replies.iter().find(|reply| reply.starts_with(b"-")) {
            // Of the commands in a split transaction, only `MGET` can fail in one slot without writing.
            if !matches!(self, Self::Elements(_))
                && replies.iter().any(|reply| !reply.starts_with(b"-"))
            {
                let mut writer = ReplyWriter::new(output, Protocol::Resp2);
                return writer.write_error(Failure::PartialWrite.describe(0));
            }
            return output.extend_from_slice(error);
        }
        let mut bodies: Vec<_> = replies.iter().map(|reply| split_header(reply).1).collect();
        // These types have the same encoding in both protocols.
        let mut writer = ReplyWriter::new(output, Protocol::Resp2);
        match self {
            Self::First => output.extend_from_slice(replies[0]),
            Self::Sum => {
                writer.write_integer(replies.iter().filter_map(|reply| split_header(reply).0).sum())
            }
            Self::Concatenation => {
                let counts = replies.iter().filter_map(|reply| split_header(reply).0);
                writer.write_array_header(counts.sum::<i64>() as usize);
                bodies.iter().for_each(|body| output.extend_from_slice(body));
            }
            Self::Elements(part_indexes) => {
                writer.write_array_header(part_indexes.len());
                for index in part_indexes {
                    output.extend_from_slice(take_reply(&mut bodies[*index]));
                }
            }
            Self::Receipts => {
                let receipts: Vec<_> = bodies.iter().map(|body| body.trim_ascii_end()).collect();
                // Before `tierkv upgrade` a receipt is a time, and the latest one covers all keys.
                let times: Option<Vec<_>> = receipts.iter().copied().map(parse_integer).collect();
                match times.and_then(|times| times.into_iter().max()) {
                    Some(time_ms) => writer.write_bulk(time_ms.to_string().as_bytes()),
                    None => writer.write_bulk(&receipts.join(&b',')),
                }
            }
            Self::Transaction(commands) => {
                writer.write_array_header(commands.len());
                for (merge, part_indexes) in commands {
                    let take_part = |index: &usize| take_reply(&mut bodies[*index]);
                    let replies: Vec<_> = part_indexes.iter().map(take_part).collect();
                    merge.write_reply(&replies, output);
                }
            }
        }
    }
}
