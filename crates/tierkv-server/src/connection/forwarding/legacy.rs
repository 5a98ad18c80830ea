//! Converts batches to and from the messages of 0.2.0, which a rolling upgrade needs.
//!
//! That release has no streams and one response for each message, and it sends errors as replies.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Context;

use bytes::Bytes;
use prost::Message as _;
use tierkv_cluster::WitnessList;
use tierkv_commands::{CommandKind, find_command};

use crate::connection::AdmissionResult;
use crate::connection::execution::Executor;
use crate::failure::{Cause, FAILURE_CODES, Failure, ForwardedFailure};
use crate::link::{
    ArrivalTimes, BatchHeader, ForwardedCommand, ForwardedWrite, InboundLink, InboundRequest,
    LinkVersion, RequestHandler, ResponseHeader, decode_outcome, encode_outcome,
};
use crate::pipeline::{Access, CommandNumber, Outcome, Refusal};

/// The credit of a message.
const MAX_RESPONSE_BYTES: u64 = 1 << 20;

#[derive(prost::Message)]
#[prost(skip_debug)]
struct Message {
    #[prost(fixed64, tag = 2)]
    client_id: u64,
    #[prost(message, repeated, tag = 3)]
    commands: Vec<Command>,
    #[prost(fixed64, optional, tag = 5)]
    released_watch_id: Option<u64>,
    #[prost(fixed64, optional, tag = 7)]
    witness_digest: Option<u64>,
}

#[derive(prost::Message)]
#[prost(skip_debug)]
struct Command {
    #[prost(uint32, tag = 1)]
    slot: u32,
    #[prost(uint64, tag = 2)]
    epoch: u64,
    #[prost(bytes = "bytes", tag = 3)]
    request: Bytes,
    #[prost(bool, tag = 4)]
    is_resp3: bool,
    #[prost(message, optional, tag = 5)]
    arrival: Option<ArrivalTimes>,
    #[prost(fixed64, optional, tag = 6)]
    watch_id: Option<u64>,
    #[prost(uint32, tag = 7)]
    watch_count: u32,
    #[prost(uint64, optional, tag = 8)]
    read_timeout_us: Option<u64>,
    #[prost(bool, tag = 9)]
    was_overtaken: bool,
    #[prost(bool, tag = 10)]
    is_continuation: bool,
    #[prost(uint64, optional, tag = 11)]
    load_timeout_us: Option<u64>,
    #[prost(bool, tag = 30)]
    drop_erased_writes: bool,
}

#[derive(prost::Message)]
#[prost(skip_debug)]
struct Response {
    #[prost(message, repeated, tag = 3)]
    results: Vec<CommandResult>,
    #[prost(bool, tag = 5)]
    is_delegation_refused: bool,
    #[prost(message, optional, tag = 6)]
    witnesses: Option<WitnessList>,
}

#[derive(Clone, prost::Message)]
#[prost(skip_debug)]
struct CommandResult {
    #[prost(enumeration = "ResultKind", tag = 1)]
    kind: i32,
    #[prost(bytes = "bytes", tag = 2)]
    reply: Bytes,
    #[prost(uint64, tag = 3)]
    epoch: u64,
    #[prost(bool, tag = 4)]
    needs_hold: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, prost::Enumeration)]
enum ResultKind {
    Answered = 0,
    Refused = 1,
    Overtaken = 2,
    Expired = 3,
    Deferred = 4,
}

impl Command {
    fn from_descriptor((command, request): (ForwardedCommand, &[u8])) -> Self {
        Self {
            slot: command.slot.into(),
            epoch: command.epoch,
            request: Bytes::copy_from_slice(request),
            is_resp3: command.is_resp3,
            arrival: command.write.map(|write| write.arrival),
            watch_id: command.watch.map(|(id, _)| id),
            watch_count: command.watch.map_or(0, |(_, count)| count),
            read_timeout_us: command.read_timeout_us,
            was_overtaken: command.write.is_some_and(|write| write.was_overtaken),
            is_continuation: (command.write)
                .is_some_and(|write| write.inherited == Some(AdmissionResult::Queued)),
            load_timeout_us: command.load_timeout_us.filter(|_| command.write.is_none()),
            drop_erased_writes: command.drop_erased_writes,
        }
    }

    fn to_descriptor(&self, number: CommandNumber) -> ForwardedCommand {
        // The third line of a request is its command's name.
        let name = self.request.split(|byte| *byte == b'\n').nth(2).unwrap_or_default();
        let command = find_command(name.trim_ascii_end());
        let inherited = self.is_continuation.then_some(AdmissionResult::Queued);
        ForwardedCommand {
            number,
            slot: self.slot.try_into().unwrap_or(u16::MAX),
            epoch: self.epoch,
            request_bytes: self.request.len() as u32,
            access: match self.arrival {
                Some(_) if self.is_continuation => Access::Write,
                Some(_) => Access::ReturningWrite,
                None if command.is_some_and(|command| command.kind == CommandKind::Read) => {
                    Access::PlainRead
                }
                None => Access::Query,
            },
            is_resp3: self.is_resp3,
            drop_erased_writes: self.drop_erased_writes,
            denies_erase: false,
            lacks_admin_role: false,
            // The entry node relies on the refusal of all later commands of a slot.
            predecessor: Some(0),
            read_timeout_us: self.read_timeout_us,
            load_timeout_us: self.load_timeout_us,
            watch: self.watch_id.map(|id| (id, self.watch_count)),
            write: (self.arrival).map(|arrival| ForwardedWrite {
                arrival,
                was_overtaken: self.was_overtaken,
                inherited,
            }),
        }
    }
}

impl CommandResult {
    fn from_outcome(outcome: Outcome<Bytes>) -> Self {
        let create = |kind: ResultKind| Self { kind: kind.into(), ..Self::default() };
        match outcome {
            Outcome::Completed(reply) => Self { reply, ..create(ResultKind::Answered) },
            Outcome::Failed(failure) => Self {
                reply: format!("-{}\r\n", failure.describe(0)).into(),
                ..create(ResultKind::Answered)
            },
            Outcome::Refused(refusal) => match refusal {
                Refusal::NoOwner { epoch } => Self { epoch, ..create(ResultKind::Refused) },
                Refusal::Unreachable | Refusal::NoMemory | Refusal::SlotReserved => {
                    create(ResultKind::Refused)
                }
                Refusal::Overtaken { needs_hold } => {
                    Self { needs_hold, ..create(ResultKind::Overtaken) }
                }
                Refusal::Expired => create(ResultKind::Expired),
                Refusal::NoCredit { .. } | Refusal::Retry => create(ResultKind::Deferred),
            },
        }
    }

    fn to_outcome(&self) -> Option<Outcome<&[u8]>> {
        Some(Outcome::Refused(match ResultKind::try_from(self.kind).ok()? {
            ResultKind::Answered => {
                return Some(
                    parse_failure(&self.reply)
                        .map_or(Outcome::Completed(&self.reply), Outcome::Failed),
                );
            }
            ResultKind::Refused => Refusal::NoOwner { epoch: self.epoch },
            ResultKind::Overtaken => Refusal::Overtaken { needs_hold: self.needs_hold },
            ResultKind::Expired => Refusal::Expired,
            ResultKind::Deferred => Refusal::NoCredit { reply_bytes: 0 },
        }))
    }
}

fn parse_failure(reply: &[u8]) -> Option<Failure> {
    let message = str::from_utf8(reply.strip_prefix(b"-")?).ok()?.trim_end();
    let code = message.split(' ').next()?;
    let code_index = FAILURE_CODES.iter().position(|other| *other == code && code != "ERR")?;
    let cause = if code == "OOM" { Cause::QueueFull } else { Cause::Other };
    Some(Failure::Forwarded(ForwardedFailure { code_index, cause, message: message.into() }.into()))
}

/// Appends the body of a request for a peer of `version`. It sets `header.request_bytes`.
#[inline]
pub(super) fn encode_request<'a>(
    version: LinkVersion,
    mut header: BatchHeader,
    commands: impl Iterator<Item = (ForwardedCommand, &'a [u8])>,
    output: &mut Vec<u8>,
) {
    if version == LinkVersion::Legacy {
        let BatchHeader { client_id, released_watch_id, witness_digest, .. } = header;
        let commands = commands.map(Command::from_descriptor).collect();
        let message = Message { client_id, commands, released_watch_id, witness_digest };
        return message.encode(output).expect("a Vec grows as needed");
    }
    let (header_offset, mut requests) = (output.len(), smallvec::SmallVec::<[_; 128]>::new());
    header.encode_to(output);
    for (command, request) in commands {
        command.encode_to(output);
        requests.push(request);
        header.request_bytes += request.len() as u64;
    }
    header.update_request_bytes(&mut output[header_offset..]);
    output.reserve(header.request_bytes as usize);
    requests.iter().for_each(|request| output.extend_from_slice(request));
}

/// Returns the response `body` in the current format. `numbers` are those of a legacy message's commands.
#[inline]
pub(super) fn convert_response(
    version: LinkVersion,
    body: Bytes,
    numbers: &[CommandNumber],
) -> Bytes {
    if version == LinkVersion::Current {
        return body;
    }
    let Response { results, is_delegation_refused, witnesses } =
        Response::decode(body).unwrap_or_default();
    let mut output = Vec::new();
    ResponseHeader { is_accepted: false, is_delegation_refused, witnesses }.encode_to(&mut output);
    for (number, outcome) in numbers.iter().zip(results.iter().map_while(CommandResult::to_outcome))
    {
        encode_outcome(*number, outcome, &mut output);
    }
    output.into()
}

/// Runs each message of an entry node of 0.2.0 as a stream of one batch.
pub(in crate::connection) struct LegacyHandler {
    executor: Executor,
    link: Arc<InboundLink>,
    /// By request number.
    responses: BTreeMap<u64, Response>,
    partial_responses: Vec<(u64, Vec<u8>, bool)>,
}

impl LegacyHandler {
    pub fn new(executor: Executor, link: Arc<InboundLink>) -> Self {
        Self { executor, link, responses: BTreeMap::new(), partial_responses: Vec::new() }
    }
}

impl RequestHandler for LegacyHandler {
    fn handle_request(&mut self, request: InboundRequest, _: &mut Context<'_>) {
        let Message { client_id, commands, released_watch_id, witness_digest } =
            Message::decode(request.body).unwrap_or_default();
        if request.number > 0 {
            let results = vec![
                CommandResult::from_outcome(Outcome::Refused(Refusal::Unreachable));
                commands.len()
            ];
            self.responses.insert(request.number, Response { results, ..Response::default() });
        }
        let descriptors = (0..)
            .zip(&commands)
            .map(|(number, command)| (command.to_descriptor(number), &command.request[..]));
        let header = BatchHeader {
            client_id,
            stream_number: request.number,
            credit_bytes: MAX_RESPONSE_BYTES,
            allows_overdraft: true,
            needs_witnesses: witness_digest.is_none(),
            witness_digest,
            released_watch_id,
            ..BatchHeader::default()
        };
        let mut body = Vec::new();
        encode_request(LinkVersion::Current, header, descriptors, &mut body);
        self.executor.execute_batch(
            request.number,
            &body,
            request.clock_offset,
            &mut self.partial_responses,
        );
    }

    fn poll_requests(&mut self, context: &mut Context<'_>) {
        self.executor.poll_streams(context, &mut self.partial_responses);
        for (request_number, body, is_final) in self.partial_responses.drain(..) {
            let response = self.responses.get_mut(&request_number).expect("the message is running");
            let body = Bytes::from(body);
            let mut input = &body[..];
            let header = ResponseHeader::decode_from(&mut input).expect("this node encoded it");
            response.is_delegation_refused |= header.is_delegation_refused;
            response.witnesses = header.witnesses.or(response.witnesses.take());
            while let Some((number, outcome)) = decode_outcome(&mut input, body.len()) {
                let outcome = outcome.map_reply(|range| body.slice(range));
                response.results[number as usize] = CommandResult::from_outcome(outcome);
            }
            if is_final {
                InboundLink::send_response(&self.link, request_number, |output| {
                    response.encode(output).is_ok()
                });
                self.responses.remove(&request_number);
            }
        }
    }
}

impl Drop for LegacyHandler {
    fn drop(&mut self) {
        self.executor.report_lost_watches();
    }
}
