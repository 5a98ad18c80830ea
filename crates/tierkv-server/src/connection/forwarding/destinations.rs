//! What a connection's pipeline needs to know of its node: the owners, the credit and the age of writes.

use std::sync::{Arc, Weak};
use std::time::Duration;

use smallvec::SmallVec;
use tierkv_cluster::{Route, RouteSnapshot};
use tierkv_format::NamespaceId;
use tierkv_runtime::instrument::record_probe;
use tokio::time::Instant;

use super::forwarder::Part;
use crate::connection::WriteGate;
use crate::connection::arrivals::ArrivalTracker;
use crate::connection::write_gate::get_start_deadline;
use crate::failure::Failure;
use crate::link::{Link, LinkVersion};
use crate::pipeline::{Access, Check, Command, CreditLimits, Destination, Environment, Refusal};
use crate::worker::Worker;

/// The link ID of this node. A command goes there if it could not start in place.
pub(super) const LOCAL_LINK_ID: u64 = 0;

/// The link that a worker last used for a namespace, and the route that named it.
#[derive(Clone)]
pub(crate) struct CachedLink {
    address: Arc<str>,
    link_id: u64,
    link: Weak<Link>,
}

/// The open links that one dispatch has used, and whether each is connected.
pub(super) type UsedLinks = SmallVec<[(Destination, bool, Arc<Link>); 16]>;

pub(super) struct NodeEnvironment<'a> {
    pub worker: &'a Arc<Worker>,
    pub gate: &'a mut WriteGate,
    pub arrivals: &'a ArrivalTracker,
    pub now: Instant,
    pub credit_limits: CreditLimits,
    /// By namespace.
    pub cached_links: &'a mut [Option<CachedLink>],
    pub routes: Option<RouteSnapshot>,
    pub used_links: &'a mut UsedLinks,
    /// One of `used_links` has recently refused a read for lack of an owner.
    pub has_refusing_link: bool,
    /// That of a write which this dispatch has refused for its age, and which continued no queued one.
    pub expired_slot: Option<u16>,
}

impl NodeEnvironment<'_> {
    /// Returns the index in `used_links` of the cached link to the owner of `namespace`.
    #[inline]
    fn find_cached_link(&mut self, namespace: NamespaceId) -> Option<usize> {
        let routes = self.routes.get_or_insert_with(|| self.worker.routes.get_route_snapshot());
        let cached = self.cached_links[usize::from(namespace)].as_ref()?;
        if !Arc::ptr_eq(routes.find_owner_address(namespace)?, &cached.address) {
            return None;
        }
        match self.used_links.iter().position(|(used, ..)| used.link_id == cached.link_id) {
            Some(index) => Some(index),
            None => cached
                .link
                .upgrade()
                .filter(|link| !link.is_closed() && !link.is_replaced())
                .map(|link| self.use_link(link)),
        }
    }

    fn use_link(&mut self, link: Arc<Link>) -> usize {
        let destination = Destination {
            link_id: link.id,
            epoch: 0,
            round_trip_time: link.get_round_trip_time(),
            has_streams: link.version == LinkVersion::Current,
        };
        self.has_refusing_link |= link.owner_polls.retain_recent_refusals(self.now);
        self.used_links.push((destination, link.get_connect_deadline().is_none(), link));
        self.used_links.len() - 1
    }
}

impl Environment<Part> for NodeEnvironment<'_> {
    #[inline]
    fn get_time(&self) -> Instant {
        self.now
    }

    #[inline]
    fn get_read_timeout(&self) -> Duration {
        self.worker.server.config.read_timeout.get()
    }

    #[inline]
    fn get_credit_limits(&self) -> CreditLimits {
        self.credit_limits
    }

    #[inline]
    fn check_command(&mut self, command: &mut Command<Part>) -> Check {
        let Some(write) = &mut command.payload.write else {
            // An earlier write got the same error, and its repetition must not follow this read.
            return if self.gate.is_fenced() {
                Check::Failed(Failure::StaleConnection)
            } else {
                Check::Passed
            };
        };
        if self.gate.needs_close_check()
            && write.awaited_check_number == Some(self.gate.get_finished_check_count())
        {
            return Check::Pending;
        }
        // Its continuations learn of the refusal only after the dispatch.
        write.inherited.take_if(|_| self.expired_slot == Some(command.slot));
        write.arrival = self.arrivals.refresh_arrival(write.arrival);
        let is_continuation = write.is_continuation();
        let deadline = get_start_deadline(&self.worker.server, write.arrival.time, is_continuation);
        if self.now >= deadline && command.refusal.is_some_and(Refusal::is_unrouted) {
            // The connection has not stalled, so it can stay open.
            return Check::Failed(Failure::NoOwner);
        }
        match self.gate.check_write_age(self.now, deadline, is_continuation) {
            Ok(()) => Check::Passed,
            Err(failure) => {
                record_probe("server.forwarded_write_expired");
                self.expired_slot = write.inherited.is_none().then_some(command.slot);
                Check::Failed(failure)
            }
        }
    }

    #[inline]
    fn find_destination(&mut self, slot: u16, access: Access) -> Result<Destination, Refusal> {
        let (worker, links) = (self.worker, &self.worker.server.links);
        let namespace = worker.server.slot_map.get_namespace(slot);
        let index = match self.find_cached_link(namespace) {
            Some(index) => index,
            None => match worker.routes.get_route_in_batch(&mut self.routes, namespace) {
                Route::Moved(peer) => {
                    let link =
                        worker.links.lock().get_link(worker, &peer).ok_or(Refusal::Unreachable)?;
                    let cached = CachedLink {
                        address: peer.address,
                        link_id: link.id,
                        link: Arc::downgrade(&link),
                    };
                    self.cached_links[usize::from(namespace)] = Some(cached);
                    self.use_link(link)
                }
                Route::Local(guard) if access == Access::PlainRead || !guard.is_read_only() => {
                    links.record_epoch(namespace, guard.get_namespace().get_epoch());
                    let (epoch, round_trip_time) = (links.get_epoch(namespace), Duration::ZERO);
                    return Ok(Destination {
                        link_id: LOCAL_LINK_ID,
                        epoch,
                        round_trip_time,
                        has_streams: true,
                    });
                }
                _ => return Err(Refusal::NoOwner { epoch: 0 }),
            },
        };
        let epoch = links.get_epoch(namespace);
        match self.used_links[index] {
            // A queued request cannot be withdrawn at the write's deadline.
            (_, false, _) if access != Access::PlainRead => Err(Refusal::Unreachable),
            (_, _, ref link)
                if self.has_refusing_link
                    && access == Access::PlainRead
                    && !link.owner_polls.try_admit_read(namespace, epoch, self.now) =>
            {
                Err(Refusal::NoOwner { epoch: 0 })
            }
            (destination, ..) => Ok(Destination { epoch, ..destination }),
        }
    }
}
