//! Sends the batches of a connection, one request for each.

use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use slab::Slab;
use tierkv_runtime::instrument::is_bug_planted;
use tokio::time::Instant;

use super::destinations::{LOCAL_LINK_ID, UsedLinks};
use super::encode_arrival;
use super::entry_round::EntryRound;
use super::forwarder::{ConnectionState, Forwarder, Part};
use super::legacy::encode_request;
use super::remote_watch::WatchHolder;
use crate::connection::execution::Executor;
use crate::connection::limits::ACCEPTANCE_WINDOW_BYTES;
use crate::handlers::LinkWatches;
use crate::link::{
    BatchHeader, ClockOffset, ForwardedCommand, ForwardedWrite, Link, LinkEvent, LinkVersion,
    Mailbox, ResponseSink,
};
use crate::pipeline::{Batch, Command, CommandNumber, Pipeline};
use crate::server::Server;

/// While the client buffers are nearly empty, this many batches of a node share a quarter of them as extra
/// credit. So a reply that is larger than expected seldom needs a second attempt.
const EXTRA_CREDIT_COUNT: usize = 256;

/// A batch that lacks its last response.
pub(super) struct Flight {
    pub batch: Batch,
    /// `None` for this node.
    pub link: Option<Arc<Link>>,
    pub round: EntryRound,

    /// The numbers of the commands, if the response lacks them.
    pub legacy_numbers: Vec<CommandNumber>,
    _extra_credit_token: Option<Arc<()>>,
}

#[derive(Default)]
pub(super) struct Flights {
    /// The key of a flight plus 1 is the tag of its request.
    pub running: Slab<Flight>,
    pub mailbox: Arc<Mailbox>,
    /// The first event, if it waits for its entry round. Later ones wait too, which keeps their order.
    pub unconfirmed_event: Option<(u64, LinkEvent)>,
    /// Each yields the key of a lost flight, and whether its writes can no longer start.
    pub settlements: Option<FuturesUnordered<BoxFuture<'static, (usize, bool)>>>,
    /// Runs the commands for this node that could not start in place.
    pub local_executor: Option<Box<Executor>>,
    pub local_responses: Vec<(u64, Vec<u8>, bool)>,
    local_watches: Option<Arc<Mutex<LinkWatches>>>,
}

impl Flights {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.running.is_empty()
    }

    pub fn release_memory(&mut self) {
        if self.is_empty() {
            (self.running, self.settlements, self.local_executor, self.local_responses) =
                Default::default();
        }
    }

    /// A batch that only joins a stream has needed no route, and takes the link of an earlier one.
    pub fn find_link(&self, link_id: u64, used_links: &UsedLinks) -> Arc<Link> {
        let used_links = used_links.iter().filter(|(used, ..)| used.link_id == link_id);
        let running_links = self.running.iter().filter_map(|(_, flight)| flight.link.as_ref());
        let mut links = used_links.map(|(_, _, link)| link).chain(running_links);
        links.find(|link| link.id == link_id).expect("a stream has a flight").clone()
    }
}

impl Forwarder {
    /// Returns whether a response may be ready.
    #[inline]
    pub(super) fn send_batches(
        &mut self,
        state: &ConnectionState<'_>,
        used_links: &UsedLinks,
        now: Instant,
    ) -> bool {
        let mut has_local_batch = false;
        while let Some(batch) = self.pipeline.take_batch() {
            let link = (batch.link_id != LOCAL_LINK_ID)
                .then(|| self.flights.find_link(batch.link_id, used_links));
            has_local_batch |= link.is_none();
            link.iter().for_each(|link| self.hedges.record_batch(&batch, link, now));
            self.send_batch(batch, link, state, now);
        }
        has_local_batch
    }

    fn send_batch(
        &mut self,
        batch: Batch,
        link: Option<Arc<Link>>,
        state: &ConnectionState<'_>,
        now: Instant,
    ) {
        let (worker, pipeline, flights) = (state.worker, &self.pipeline, &mut self.flights);
        let (server, commands) = (&*worker.server, pipeline.list_commands(&batch));
        let reads = commands.clone().map(|(_, command)| (command.slot, command.epoch));
        let (round, witness_digest) = (link.as_ref().filter(|_| batch.has_only_independent_reads))
            .and_then(|link| link.witness_cache.start_round(worker, reads))
            .unzip();
        let has_extra_credit = batch.credit_bytes > 0
            && state.limits.allows_extra_credit
            && Arc::strong_count(&server.extra_credit_token) <= EXTRA_CREDIT_COUNT;
        let extra_bytes = server.client_memory.get_limit_bytes() / 4 / EXTRA_CREDIT_COUNT;
        let header = BatchHeader {
            client_id: self.client_id,
            stream_number: batch.stream_number,
            credit_bytes: (batch.credit_bytes + if has_extra_credit { extra_bytes } else { 0 })
                as u64,
            needs_acceptance: self.unaccepted_bytes > ACCEPTANCE_WINDOW_BYTES / 2,
            needs_witnesses: batch.has_only_independent_reads && link.is_some() && round.is_none(),
            witness_digest,
            ..BatchHeader::default()
        };
        let version = link.as_ref().map_or(LinkVersion::Current, |link| link.version);
        let legacy_numbers = match version {
            LinkVersion::Legacy => commands.clone().map(|(number, _)| number).collect(),
            LinkVersion::Current => Vec::new(),
        };
        if !batch.has_only_independent_reads {
            for watch in commands.clone().filter_map(|(_, command)| command.payload.watch.as_ref())
            {
                watch.0.record_holder(match &link {
                    Some(link) => WatchHolder::Link(link.clone()),
                    None => {
                        WatchHolder::Local(flights.local_watches.get_or_insert_default().clone())
                    }
                });
            }
        }
        let write_timeout = self.write_deadlines.record_flight(server, flights.is_empty());
        let write_timeout = link.as_ref().map(|_| write_timeout);
        let descriptors = commands.map(|(number, command)| {
            (
                describe_command(server, pipeline, number, command, write_timeout, now),
                self.requests.get_bytes(&command.payload.request),
            )
        });
        let encode = |output: &mut Vec<u8>| encode_request(version, header, descriptors, output);
        let tag = flights.running.vacant_key() as u64 + 1;
        if let Some(link) = &link {
            if let Err(error) = link.send_request(flights.mailbox.clone(), tag, encode) {
                flights.mailbox.deliver_event(tag, LinkEvent::Failed(error));
            }
        } else {
            let (mut body, watches) = (Vec::new(), flights.local_watches.get_or_insert_default());
            encode(&mut body);
            let executor = flights.local_executor.get_or_insert_with(|| {
                Box::new(Executor::new(
                    worker.clone(),
                    "local".into(),
                    Arc::new(true.into()),
                    watches.clone(),
                ))
            });
            executor.execute_batch(
                tag,
                &body,
                ClockOffset::default(),
                &mut flights.local_responses,
            );
        }
        flights.running.insert(Flight {
            batch,
            link,
            round: round.unwrap_or(EntryRound::Confirmed),

            legacy_numbers,
            _extra_credit_token: has_extra_credit.then(|| server.extra_credit_token.clone()),
        });
    }
}

/// `write_timeout` is present if `command` goes to another node.
#[inline(always)]
fn describe_command(
    server: &Server,
    pipeline: &Pipeline<Part>,
    number: CommandNumber,
    command: &Command<Part>,
    write_timeout: Option<Duration>,
    now: Instant,
) -> ForwardedCommand {
    let part = &command.payload;
    let (client_timeout, load_timeout) =
        pipeline.get_owner_timeouts(command, server.config.read_timeout.get(), now);
    let load_timeout = if part.write.is_some() { write_timeout } else { load_timeout };
    ForwardedCommand {
        number,
        slot: command.slot,
        epoch: command.epoch,
        request_bytes: part.request.get_length() as u32,
        access: command.access,
        is_resp3: part.is_resp3,
        drop_erased_writes: part.drop_erased_writes,
        denies_erase: part.denies_erase,
        lacks_admin_role: part.lacks_admin_role,
        predecessor: command.predecessor,
        read_timeout_us: client_timeout.map(|timeout| timeout.as_micros() as u64),
        load_timeout_us: load_timeout.map(|timeout| timeout.as_micros() as u64),
        watch: part.watch.as_ref().map(|watch| (watch.0.id, watch.1)),
        write: part.write.as_ref().map(|write| {
            let (mut arrival, was_overtaken) =
                (write.arrival, write.awaited_check_number.is_some());
            if was_overtaken
                && !arrival.is_connection_closed
                && is_bug_planted("close_within_transit_ignored")
            {
                arrival.earliest_close_time += server.config.write_timeout.get();
            }
            ForwardedWrite {
                arrival: encode_arrival(server.start_time, arrival),
                was_overtaken,
                inherited: write.inherited.filter(|_| write.is_expiry),
            }
        }),
    }
}
