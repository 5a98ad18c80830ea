//! A replica's side of the reads that an entry node has hedged (F9).
//!
//! A refusal says nothing about the key. [`Refusal::Retry`] means that the row is not cached, and a
//! failure that it cannot be loaded.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::{BoxFuture, Shared, WeakShared};
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tierkv_cluster::{NamespaceGuard, RoundTicket, Route};
use tierkv_commands::{
    Arguments, Command, CommandKind, Protocol, ReplyWriter, RequestLimits, RequestParser,
    resolve_command,
};
use tierkv_engine::{Read, ReadScope, ReadSequence, ReplicaReader, ReplicaRefusal, Snapshot};
use tierkv_format::{Key, NamespaceId, SLOT_COUNT};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::Instant;

use super::read::{ReadDeadlines, StartedRead, render_records, render_snapshot, wait_for_snapshot};
use crate::connection::Cost;
use crate::failure::Failure;
use crate::link::{BatchHeader, ForwardedCommand, ResponseHeader, encode_outcome};
use crate::pipeline::{Outcome, Refusal};
use crate::worker::Worker;

/// The most reads of one batch that load rows at once.
const MAX_LOAD_COUNT: usize = 64;
const NO_REPLICA: Refusal = Refusal::NoOwner { epoch: 0 };

type Readers = BTreeMap<NamespaceId, Result<ReplicaReader, ReplicaRefusal>>;
type Round = BoxFuture<'static, Arc<Readers>>;
/// The namespaces of a round. It is `None` once that has started.
type RoundNamespaces = Arc<Mutex<Option<Vec<NamespaceId>>>>;
type JoinableRound = (RoundNamespaces, WeakShared<Round>);

/// Lets the batches of one loop iteration share a round. It has the latest one for each list of the
/// witnesses' process IDs, because a silent witness delays all batches of its round.
#[derive(Default)]
pub(crate) struct ReplicaRounds(Mutex<BTreeMap<Vec<u64>, JoinableRound>>);

impl ReplicaRounds {
    /// Returns a round for `namespaces` that has not started (Q5).
    fn join_round(&self, worker: &Arc<Worker>, namespaces: Vec<NamespaceId>) -> Shared<Round> {
        let find_term = |id: &NamespaceId| worker.server.engine.get_replica(*id)?.get_term();
        let term = namespaces.iter().find_map(find_term);
        let witnesses = term.iter().flat_map(|term| &term.witnesses);
        let key = Vec::from_iter(witnesses.map(|witness| witness.process_id));
        let mut rounds = self.0.lock();
        if let Some((shared_namespaces, round)) = rounds.get(&key)
            && let Some(round) = round.upgrade()
        {
            match &mut *shared_namespaces.lock() {
                Some(shared_namespaces) => {
                    shared_namespaces.extend(namespaces);
                    return round;
                }
                None if is_bug_planted("hedge_joins_started_round") => return round,
                None => {}
            }
        }
        let (server, namespaces) = (worker.server.clone(), Arc::new(Mutex::new(Some(namespaces))));
        let shared_namespaces = namespaces.clone();
        let round = async move {
            let mut namespaces = namespaces.lock().take().expect("a round starts once");
            namespaces.sort_unstable();
            namespaces.dedup();
            let readers = server.cluster.open_replica_readers(&namespaces).await;
            Arc::new(namespaces.into_iter().zip(readers).collect())
        };
        let round = round.boxed().shared();
        rounds.retain(|_, (_, round)| round.upgrade().is_some());
        rounds.extend(round.downgrade().map(|round| (key, (shared_namespaces, round))));
        round
    }
}

/// Answers the request `body`, whose header has a `replica_scope`, in a new task. `respond` gets its
/// only response, with the outcomes of the leading commands in their order.
pub(crate) fn start_replica_batch(
    worker: &Arc<Worker>,
    mut body: Vec<u8>,
    respond: impl FnOnce(Vec<u8>) + Send + 'static,
) {
    let (server, mut input, mut output) = (&worker.server, &body[..], Vec::new());
    ResponseHeader::default().encode_to(&mut output);
    let header = BatchHeader::decode_from(&mut input).unwrap_or_default();
    let credit_bytes = header.credit_bytes as usize;
    let reservation = server.client_memory.try_reserve(credit_bytes.saturating_add(body.len()));
    let (Some(scope), Some(reservation)) = (header.replica_scope, reservation) else {
        return respond(output);
    };
    let (mut descriptors, requests) =
        input.split_at(input.len().saturating_sub(header.request_bytes as usize));
    let requests_offset = body.len() - requests.len();
    let commands = std::iter::from_fn(|| ForwardedCommand::decode_from(&mut descriptors));
    let commands =
        Vec::from_iter(commands.take_while(|command| usize::from(command.slot) < SLOT_COUNT));
    let get_namespace = |command: &ForwardedCommand| server.slot_map.get_namespace(command.slot);
    let round =
        worker.replica_rounds.join_round(worker, commands.iter().map(get_namespace).collect());
    let worker = worker.clone();
    server.env.spawn_detached(TaskClass::Current, async move {
        let (readers, ticket) = (round.await, worker.routes.get_ticket());
        let batch = ReplicaBatch { worker: &worker, readers: &readers, scope, ticket };
        batch
            .answer_reads(&commands, &mut body[requests_offset..], credit_bytes, &mut output)
            .await;
        respond(output);
        drop(reservation);
    });
}

/// A read whose keys are all in the slot of its descriptor.
struct ParsedRead<'a> {
    command: &'static Command,
    arguments: Arguments<'a>,
    keys: Vec<Key<'a>>,
    namespace: NamespaceId,
    protocol: Protocol,
}

impl ParsedRead<'_> {
    fn render_reply(&self, worker: &Worker, snapshot: &Snapshot) -> Vec<u8> {
        let render = |snapshot: &Snapshot, writer: &mut ReplyWriter<'_>| {
            render_records(
                self.command,
                self.arguments,
                &snapshot.records,
                snapshot.now_ms,
                writer,
            );
        };
        render_snapshot(worker, self.protocol, snapshot, render)
    }
}

struct ReplicaBatch<'a> {
    worker: &'a Arc<Worker>,
    readers: &'a Readers,
    scope: ReadScope,
    /// For the namespaces that this node owns by now.
    ticket: RoundTicket,
}

impl ReplicaBatch<'_> {
    /// Appends outcomes until a command is no valid read, or its reply exceeds the rest of `credit_bytes`.
    async fn answer_reads(
        &self,
        commands: &[ForwardedCommand],
        requests: &mut [u8],
        mut credit_bytes: usize,
        output: &mut Vec<u8>,
    ) {
        let (mut parser, mut offset) = (RequestParser::new(RequestLimits::DEFAULT), 0);
        let frames = Vec::from_iter(commands.iter().map_while(|_| {
            let frame = parser.parse(&mut requests[offset..]).ok()?.filter(|f| !f.is_empty())?;
            offset += frame.get_length();
            Some((offset - frame.get_length(), frame))
        }));
        let reads = commands.iter().zip(frames).map_while(|(command, (offset, frame))| {
            self.parse_read(command, parser.get_arguments(frame, &requests[offset..]))
        });
        let (reads, mut sequence) = (Vec::from_iter(reads), ReadSequence::default());
        let guards = self.find_guards();
        // Each read takes its view when it starts, so a later read of a slot is never older.
        let start_read = |index: usize| match guards.get(&reads[index].namespace) {
            Some(guard) => self.read_as_owner(&reads[index], guard, &mut sequence).left_future(),
            None => self.read_as_replica(&reads[index]).right_future(),
        };
        let mut outcomes =
            futures::stream::iter(0..reads.len()).map(start_read).buffered(MAX_LOAD_COUNT);
        for (command, read) in commands.iter().zip(&reads) {
            let Some(outcome) = outcomes.next().await else { break };
            // Only the reply that is next has credit, so the waiting reads hold just their shared rows.
            let mut reply = Vec::new();
            let outcome = outcome.map_reply(|rows| reply = read.render_reply(self.worker, &rows));
            let Some(remaining_bytes) = credit_bytes.checked_sub(reply.len()) else {
                let refusal = Refusal::NoCredit { reply_bytes: reply.len() as u32 };
                return encode_outcome(command.number, Outcome::Refused(refusal), output);
            };
            credit_bytes = remaining_bytes;
            encode_outcome(command.number, outcome.map_reply(|()| &reply[..]), output);
        }
    }

    fn parse_read<'a>(
        &self,
        descriptor: &ForwardedCommand,
        arguments: Arguments<'a>,
    ) -> Option<ParsedRead<'a>> {
        let (server, command) = (&self.worker.server, resolve_command(arguments).ok()?);
        let keys: Vec<_> =
            command.get_keys(arguments).map(|key| server.key_hasher.hash_key(key)).collect();
        let is_valid = command.kind == CommandKind::Read
            && !keys.is_empty()
            && keys.iter().all(|key: &Key<'_>| key.get_slot() == descriptor.slot);
        is_valid.then(|| ParsedRead {
            command,
            arguments,
            keys,
            namespace: server.slot_map.get_namespace(descriptor.slot),
            protocol: if descriptor.is_resp3 { Protocol::Resp3 } else { Protocol::Resp2 },
        })
    }

    /// Returns the namespaces that this node has taken over. Entry nodes learn that only later.
    fn find_guards(&self) -> BTreeMap<NamespaceId, NamespaceGuard> {
        let find_guard = |(namespace, reader): (&NamespaceId, &Result<_, _>)| match reader
            .is_err()
            .then(|| self.worker.routes.get_route(*namespace))?
        {
            Route::Local(guard) => Some((*namespace, guard)),
            _ => None,
        };
        self.readers.iter().filter_map(find_guard).collect()
    }

    async fn read_as_replica(&self, read: &ParsedRead<'_>) -> Outcome<Snapshot> {
        let render = |snapshot: &Snapshot| read.render_reply(self.worker, snapshot);
        let is_same_reply = |left: &Snapshot, right: &Snapshot| render(left) == render(right);
        let result = match self.readers.get(&read.namespace).unwrap_or(&Err(ReplicaRefusal::NoTerm))
        {
            Ok(reader) => reader.read_keys(&read.keys, self.scope, is_same_reply).await,
            Err(cause) => Err(*cause),
        };
        result.map_or_else(|cause| self.refuse_read(cause), Outcome::Completed)
    }

    fn refuse_read(&self, cause: ReplicaRefusal) -> Outcome<Snapshot> {
        let counters = &mut self.worker.metrics.lock().counters;
        *counters.replica_refusals_total_by_cause.entry(cause).or_default() += 1;
        match cause {
            ReplicaRefusal::NotCached => Outcome::Refused(Refusal::Retry),
            ReplicaRefusal::Unreadable => {
                Outcome::Failed(Failure::unavailable("the replica cannot load the row"))
            }
            _ => Outcome::Refused(NO_REPLICA),
        }
    }

    fn read_as_owner<'a>(
        &'a self,
        parsed: &'a ParsedRead<'a>,
        guard: &NamespaceGuard,
        sequence: &mut ReadSequence,
    ) -> BoxFuture<'a, Outcome<Snapshot>> {
        record_probe("server.hedge_reaches_successor");
        let read = guard.get_namespace().read_in_sequence(&parsed.keys, sequence);
        if matches!(read, Read::Pending(_)) && self.scope == ReadScope::Caches {
            return std::future::ready(self.refuse_read(ReplicaRefusal::NotCached)).boxed();
        }
        let (confirmation, guard) = (guard.join_confirmation(self.ticket), guard.clone());
        let start_time = Instant::now();
        let snapshot = wait_for_snapshot(
            self.worker,
            StartedRead { read, confirmation, guard },
            Cost { request_bytes: 0, read_count: parsed.keys.len() },
            ReadDeadlines { start_time, client: None, backlog: None, confirmation: None },
            |snapshot: &Snapshot| parsed.render_reply(self.worker, snapshot),
        );
        snapshot.map(|result| result.map_or_else(Outcome::Failed, Outcome::Completed)).boxed()
    }
}
