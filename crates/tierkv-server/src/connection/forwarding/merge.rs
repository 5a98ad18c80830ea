//! Combines the replies of a command that was split by slot.

use std::ops::Range;

use tierkv_commands::{CommandError, Protocol, ReplyWriter, parse_integer};

use crate::connection::OperationResult;
use crate::connection::reply_gate::LARGE_REPLY_BYTES;
use crate::failure::Failure;
use crate::handlers::read::get_max_reply_bytes;
use crate::server::Server;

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
fn split_header(reply: &[u8]) -> (Option<i64>, &[u8]) {
    let length = reply.iter().position(|byte| *byte == b'\r').unwrap_or(reply.len());
    (reply.get(1..length).and_then(parse_integer), reply.get(length + 2..).unwrap_or_default())
}

/// Removes the first reply from `replies`, which a node has rendered.
fn take_reply<'a>(replies: &mut &'a [u8]) -> &'a [u8] {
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

/// The results of a command's parts so far.
pub(super) struct SplitCommand {
    merge: Merge,
    /// For each part, the location of its reply in `replies`.
    ranges: Vec<Range<u32>>,
    replies: Vec<u8>,
    unfinished_count: usize,
    /// The first error. The later replies are dropped.
    error: Option<OperationResult>,
    may_apply: bool,
}

impl SplitCommand {
    pub fn new(merge: Merge, part_count: usize) -> Self {
        let (ranges, replies) = (vec![0..0; part_count], Vec::new());
        Self { merge, ranges, replies, unfinished_count: part_count, error: None, may_apply: false }
    }

    pub fn get_size_bytes(&self) -> usize {
        self.replies.len() + self.ranges.len() * (size_of::<Range<u32>>() + size_of::<usize>())
    }

    /// Returns the command's result after its last part. If a part of a write failed and another may have
    /// applied, that is `INDETERMINATE`.
    pub fn add_result(
        &mut self,
        server: &Server,
        index: u16,
        result: Result<&[u8], Failure>,
        is_write: bool,
    ) -> Option<OperationResult> {
        self.may_apply |= result
            .as_ref()
            .map_or_else(|failure| failure.may_apply(), |reply| !reply.starts_with(b"-"));
        if self.error.is_none() {
            self.error = match result {
                Ok(reply) if !reply.starts_with(b"-") => {
                    self.try_add_reply(server, index, reply).err()
                }
                result => Some(result.map(Vec::from)),
            };
            if self.error.is_some() {
                self.replies = Vec::new();
            }
        }
        self.unfinished_count -= 1;
        (self.unfinished_count == 0).then(|| match self.error.take() {
            Some(_) if is_write && self.may_apply => Err(Failure::PartialWrite),
            Some(error) => error,
            None => {
                let get_reply =
                    |range: &Range<u32>| &self.replies[range.start as usize..range.end as usize];
                let mut output = Vec::with_capacity(self.replies.len());
                self.merge
                    .write_reply(&Vec::from_iter(self.ranges.iter().map(get_reply)), &mut output);
                Ok(output)
            }
        })
    }

    /// Returns the command's result if `reply` does not fit.
    fn try_add_reply(
        &mut self,
        server: &Server,
        index: u16,
        reply: &[u8],
    ) -> Result<(), OperationResult> {
        let (memory, reply_bytes) = (&server.client_memory, self.replies.len() + reply.len());
        let max_bytes = get_max_reply_bytes(memory);
        if reply_bytes > max_bytes {
            return Err(Ok(
                format!("-{}\r\n", CommandError::ReplyTooLarge(max_bytes as u32)).into()
            ));
        } else if reply_bytes > LARGE_REPLY_BYTES
            && memory.get_used_bytes() >= memory.get_limit_bytes() + reply_bytes
        {
            return Err(Err(Failure::ClientBuffersFull));
        }
        self.ranges[usize::from(index)] = self.replies.len() as u32..reply_bytes as u32;
        self.replies.extend_from_slice(reply);
        Ok(())
    }
}

impl Merge {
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
