//! Divides the groups of late reads among their replicas, and sends the requests.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::ReplicaRoute;
use tierkv_engine::ReadScope;
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::{Hedge, History, OwnerStatus, get_link_status};
use crate::connection::forwarding::forwarder::{ConnectionState, Forwarder};
use crate::connection::forwarding::legacy::encode_request;
use crate::handlers::start_replica_batch;
use crate::link::{BatchHeader, ForwardedCommand, Link, LinkEvent, LinkVersion, ResponseSink};
use crate::pipeline::{Access, ReadGroup};
use crate::worker::Worker;

/// Bounds the reads of one request. The others wait for a later pass.
const MAX_READ_COUNT: usize = 512;
/// With this much more credit, replies that are larger than expected seldom need a second hedge.
const EXTRA_CREDIT_BYTES: usize = 16 << 10;

#[derive(Clone)]
enum Replica {
    Local,
    Remote(Arc<Link>),
}

struct PlannedHedge {
    /// Each owner has its own witnesses, whose round must not delay the reads of another owner.
    owner_link_id: Option<u64>,
    replica: Replica,
    scope: ReadScope,
    groups: Vec<ReadGroup>,
    read_count: usize,
}

/// The hedges of one pass.
pub(super) struct Plan<'a> {
    worker: &'a Arc<Worker>,
    delay: Duration,
    now: Instant,
    /// The namespaces that have been looked up.
    replicas: Vec<(NamespaceId, Option<Replica>)>,
    hedges: Vec<PlannedHedge>,
    /// For each added group, its index in `hedges`, and whether it needs the budget.
    assignments: Vec<(usize, bool)>,
}

impl<'a> Plan<'a> {
    pub fn new(worker: &'a Arc<Worker>, delay: Duration, now: Instant) -> Self {
        let (replicas, hedges, assignments) = Default::default();
        Self { worker, delay, now, replicas, hedges, assignments }
    }

    /// Returns false if the reads of `slot` get no hedge in this pass. `owner` is the link that carries them.
    pub fn try_add_group(
        &mut self,
        slot: u16,
        owner: Option<&Link>,
        status: OwnerStatus,
        history: History,
    ) -> bool {
        let replica = self.find_replica(self.worker.server.slot_map.get_namespace(slot));
        let get_link_id = |replica: &Replica| match replica {
            Replica::Local => None,
            Replica::Remote(link) => Some(link.id),
        };
        let Some(replica) = replica.filter(|replica| {
            get_link_id(replica).is_none_or(|id| owner.is_none_or(|owner| owner.id != id))
        }) else {
            return false;
        };
        owner.inspect(|link| link.silence.start_probe(link, self.delay, self.now));
        let Some(scope) = history.find_scope(status, self.now) else { return false };
        let owner_link_id = owner.map(|link| link.id);
        let is_same = |hedge: &PlannedHedge| {
            (hedge.owner_link_id, hedge.scope) == (owner_link_id, scope)
                && get_link_id(&hedge.replica) == get_link_id(&replica)
        };
        let index = self.hedges.iter().position(is_same).unwrap_or_else(|| {
            self.hedges.push(PlannedHedge {
                owner_link_id,
                replica,
                scope,
                groups: Vec::new(),
                read_count: 0,
            });
            self.hedges.len() - 1
        });
        self.assignments.push((index, status == OwnerStatus::Late));
        true
    }

    /// Returns `None` also if the replica's link is silent, or leads to a node of 0.2.0.
    fn find_replica(&mut self, namespace: NamespaceId) -> Option<Replica> {
        if let Some((_, replica)) = self.replicas.iter().find(|(id, _)| *id == namespace) {
            return replica.clone();
        }
        let (worker, route) = (self.worker, self.worker.routes.get_replica_route(namespace));
        let replica = route.and_then(|route| match route {
            ReplicaRoute::Local => Some(Replica::Local),
            ReplicaRoute::Remote(peer) => {
                let link = worker.links.lock().get_link(worker, &peer)?;
                let is_usable = link.version == LinkVersion::Current
                    && get_link_status(&link, self.delay, self.now) < OwnerStatus::Absent;
                is_usable.then_some(Replica::Remote(link))
            }
        });
        self.replicas.push((namespace, replica.clone()));
        replica
    }
}

impl Forwarder {
    /// `groups` are those that `plan` has added, in that order.
    pub(super) fn send_planned_hedges(
        &mut self,
        Plan { mut hedges, assignments, worker, .. }: Plan<'_>,
        groups: Vec<ReadGroup>,
        state: &ConnectionState<'_>,
    ) {
        for (mut group, (index, needs_budget)) in groups.into_iter().zip(assignments) {
            let hedge = &mut hedges[index];
            group.numbers.truncate(MAX_READ_COUNT - hedge.read_count);
            let Some(&number) = group.numbers.first() else { continue };
            let (history, read_count) =
                (self.hedges.histories.entry(number).or_default(), group.numbers.len());
            history.attempt_count = history.attempt_count.saturating_add(1);
            if needs_budget && !worker.hedge_policy.lock().try_hedge_late_reads(read_count) {
                record_probe("server.hedge_over_budget");
                worker.metrics.lock().counters.hedges_over_budget_total += read_count as u64;
                continue;
            }
            hedge.read_count += read_count;
            hedge.groups.push(group);
        }
        for hedge in hedges.into_iter().filter(|hedge| hedge.read_count > 0) {
            self.send_hedge(hedge, state);
        }
    }

    fn send_hedge(&mut self, hedge: PlannedHedge, state: &ConnectionState<'_>) {
        let PlannedHedge { replica, scope, groups, read_count, .. } = hedge;
        let (worker, histories) = (state.worker, &mut self.hedges.histories);
        let known_bytes = groups.iter().map(|group| histories[&group.numbers[0]].reply_bytes);
        let credit_bytes = read_count * self.pipeline.get_read_credit_bytes()
            + known_bytes.max().unwrap_or(0) as usize
            + if state.limits.allows_extra_credit { EXTRA_CREDIT_BYTES } else { 0 };
        let Some(reservation) = worker.server.client_memory.try_reserve(credit_bytes) else {
            return record_probe("server.hedge_without_memory");
        };
        for group in &groups {
            histories.entry(group.numbers[0]).or_default().is_closed = true;
        }
        worker.metrics.lock().counters.hedged_reads_total += read_count as u64;
        let header = BatchHeader {
            credit_bytes: credit_bytes as u64,
            replica_scope: Some(scope),
            ..BatchHeader::default()
        };
        let commands = groups.iter().flat_map(|group| &group.numbers).map(|&number| {
            let command = self.pipeline.get_command(number);
            let request = self.requests.get_bytes(&command.payload.request);
            let descriptor = ForwardedCommand {
                number,
                request_bytes: request.len() as u32,
                access: Access::PlainRead,
                is_resp3: command.payload.is_resp3,
                ..ForwardedCommand::for_epoch_query(command.slot)
            };
            (descriptor, request)
        });
        let encode =
            |output: &mut Vec<u8>| encode_request(LinkVersion::Current, header, commands, output);
        let mailbox = self.hedges.mailbox.get_or_insert_default().clone();
        let tag = self.hedges.running.vacant_key() as u64;
        match replica {
            Replica::Remote(link) => {
                if let Err(error) = link.send_request(mailbox.clone(), tag, encode) {
                    mailbox.deliver_event(tag, LinkEvent::Failed(error));
                }
            }
            Replica::Local => {
                let mut body = Vec::new();
                encode(&mut body);
                start_replica_batch(worker, body, move |body| {
                    let event = LinkEvent::Response { body: body.into(), is_final: true };
                    mailbox.deliver_event(tag, event);
                });
            }
        }
        self.hedges.running.insert(Hedge { groups, _reservation: reservation });
    }
}
