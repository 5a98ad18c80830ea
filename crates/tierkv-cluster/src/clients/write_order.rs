//! Detects a redirected write that would run out of order. See `journal/client-retries.md`.
//!
//! While its slot map names a crashed node, Valkey GLIDE sends each command of a pipeline to a random
//! node, and resends the nodes' parts in any order. So a node tells the owner of each such write
//! before it redirects it. The owner refuses the resent write if another write of its key came
//! through a different node. The redirect has corrected the client's map, so a retry is in order.
//! Threads that share a redis-py client split a pipeline in the same way, in any move. redis-py
//! resends in the pipeline's order, so only a direct write that ran can overtake one of its writes.
//! A direct write that equals a redirected one shows by arriving before its turn.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::{NamespaceId, Position};
use tierkv_runtime::instrument::record_probe;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use super::key_filter::KeyFilter;
use super::{ClientSupport, has_client_requests};
use crate::hash::NodeKey;
use crate::transport::{
    Attempts, Origin, OvertakenWrite, OvertakenWrites, RequestKind, WriteSummary,
};

/// The longest time between the arrivals of two commands of one pipeline, before any is resent.
const PIPELINE_DURATION: Duration = Duration::from_secs(5);
/// redis-py resends a pipeline's writes one at a time, which can take any time. So a redirected write
/// is forgotten only when no write at all has been resent for this long.
const RESEND_TIMEOUT: Duration = Duration::from_secs(120);
const REPORT_ATTEMPTS: Attempts = Attempts::new(10, 50);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const REPORT_CONCURRENCY: usize = 64;
/// The number of positions that fit one datagram.
const MAX_REPORT_KEY_COUNT: usize = 128;
/// The number of overtaken writes that fit one datagram.
const MAX_TRANSFER_WRITE_COUNT: usize = 44;
/// The same for returned writes.
const MAX_RETURNED_WRITE_COUNT: usize = 26;
const MAX_TRACKED_KEY_COUNT: usize = 64 * 1024;
const MAX_TRACKED_REDIRECT_COUNT: usize = 64 * 1024;
const MAX_KEY_REDIRECT_COUNT: usize = 8 * 1024;
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// The node that redirected a write, or `None` for one that came directly.
type Source = Option<NodeKey>;

/// How a write arrived from a client.
#[derive(Clone, Copy)]
pub struct WriteArrival {
    pub is_increment: bool,
    /// This node does not run the write, and need not remember it if it becomes the owner.
    pub is_refused: bool,
    /// The client resends redirected writes one at a time, in the pipeline's order.
    pub has_ordered_resends: bool,
}

struct RedirectedWrite {
    digest: u64,
    /// The sender and the number of its request, which a duplicated datagram repeats.
    report_id: (NodeKey, u64),
    /// As in [`WriteSummary`].
    client_id: Option<u64>,
    sequence: u64,
    has_ordered_resends: bool,
    is_unordered: bool,
    /// A direct write is among the causes of `is_unordered`.
    has_direct_write: bool,
    /// Later direct writes do not overtake it, and it may never be resent: an equal write has been
    /// resent in order, or the namespace has moved.
    has_pipeline_ended: bool,
    time: Instant,
}

impl RedirectedWrite {
    fn get_connection(&self) -> Option<(NodeKey, u64)> {
        self.client_id.map(|client_id| (self.report_id.0, client_id))
    }
}

struct KeyWrites {
    source: Source,
    time: Instant,
    /// The time of the latest write whose source was not `source`.
    other_source_time: Option<Instant>,
    direct_write_time: Option<Instant>,
    /// When a write arrived that is no increment. Increments alone can run in any order.
    replacement_time: Option<Instant>,
    /// The writes that have not been resent yet.
    redirected: Vec<RedirectedWrite>,
}

impl KeyWrites {
    fn has_replacement(&self, write: &RedirectedWrite) -> bool {
        self.replacement_time.is_some_and(|time| is_recent(time, write.time))
    }

    /// Removes a redirected write with `digest`. It prefers one that is next among those of its
    /// connection, and then one whose pipeline has not ended. Any other overtakes those before it.
    fn take_resent_write(
        &mut self,
        digest: u64,
        has_ordered_resends: bool,
    ) -> Option<RedirectedWrite> {
        let mut next_sequences = BTreeMap::new();
        for write in self.redirected.iter().filter(|write| !write.has_pipeline_ended) {
            if let Some(connection) = write.get_connection() {
                let sequence = next_sequences.entry(connection).or_insert(write.sequence);
                *sequence = write.sequence.min(*sequence);
            }
        }
        let is_early = |write: &RedirectedWrite| {
            (write.get_connection().and_then(|connection| next_sequences.get(&connection)))
                .is_some_and(|sequence| *sequence < write.sequence)
        };
        let matches =
            self.redirected.iter().enumerate().filter(|(_, write)| write.digest == digest);
        let (index, _) =
            matches.min_by_key(|(_, write)| (is_early(write), write.has_pipeline_ended))?;
        let resent = self.redirected.remove(index);
        if is_early(&resent) {
            let connection = resent.get_connection();
            for write in &mut self.redirected {
                if write.get_connection() == connection && write.sequence < resent.sequence {
                    write.has_direct_write = !write.has_pipeline_ended;
                    write.is_unordered |= write.has_direct_write;
                }
            }
        }
        if has_ordered_resends && !resent.has_direct_write {
            for write in self.redirected.iter_mut().filter(|write| write.digest == digest) {
                write.has_pipeline_ended = !write.has_direct_write;
            }
        }
        Some(resent)
    }
}

fn is_recent(time: Instant, now: Instant) -> bool {
    now < time + PIPELINE_DURATION
}

struct RecentWrites {
    keys: BTreeMap<Position, KeyWrites>,
    redirect_count: usize,
    /// The keys of the direct writes that were left out because `keys` was full.
    overflow_keys: KeyFilter,
    /// When the owner of each namespace last stopped its writes for a move to this node.
    transfer_times: BTreeMap<NamespaceId, Instant>,
    /// The number of redirects that were recorded without a report of their own.
    unreported_count: u64,
    resend_time: Option<Instant>,
    sweep_time: Option<Instant>,
}

impl Default for RecentWrites {
    fn default() -> Self {
        Self {
            keys: BTreeMap::new(),
            redirect_count: 0,
            overflow_keys: KeyFilter::new(PIPELINE_DURATION),
            transfer_times: BTreeMap::new(),
            unreported_count: 0,
            resend_time: None,
            sweep_time: None,
        }
    }
}

impl RecentWrites {
    fn remove_old_writes(&mut self, now: Instant) {
        if self.sweep_time.is_some_and(|time| now < time + SWEEP_INTERVAL) {
            return;
        }
        let is_table_full = self.redirect_count >= MAX_TRACKED_REDIRECT_COUNT;
        (self.sweep_time, self.redirect_count) = (Some(now), 0);
        self.overflow_keys.remove_old_keys(now);
        let is_resending = self.resend_time.is_some_and(|time| now < time + RESEND_TIMEOUT);
        self.keys.retain(|_, key| {
            // A full table refuses redirects, so no client could correct its map and resend.
            let is_full = is_table_full || key.redirected.len() >= MAX_KEY_REDIRECT_COUNT;
            key.redirected.retain(|write| match is_full && !write.is_unordered {
                true => is_recent(write.time, now),
                false => is_resending || now < write.time + RESEND_TIMEOUT,
            });
            self.redirect_count += key.redirected.len();
            is_recent(key.time, now) || !key.redirected.is_empty()
        });
    }

    fn record_write(&mut self, position: Position, source: Source, now: Instant) -> &mut KeyWrites {
        let create_key = || KeyWrites {
            source,
            time: now,
            other_source_time: None,
            direct_write_time: None,
            replacement_time: None,
            redirected: Vec::new(),
        };
        let key = self.keys.entry(position).or_insert_with(create_key);
        if key.source != source {
            key.other_source_time = Some(key.time);
            key.redirected.iter_mut().for_each(|write| write.is_unordered = true);
        }
        if source.is_none() {
            key.direct_write_time = Some(now);
            key.redirected
                .iter_mut()
                .for_each(|write| write.has_direct_write = !write.has_pipeline_ended);
        }
        (key.source, key.time) = (source, now);
        key
    }

    fn has_report(&self, position: Position, report_id: (NodeKey, u64)) -> bool {
        (self.keys.get(&position))
            .is_some_and(|key| key.redirected.iter().any(|write| write.report_id == report_id))
    }

    fn has_capacity(&self, position: Position) -> bool {
        self.keys.get(&position).is_none_or(|key| key.redirected.len() < MAX_KEY_REDIRECT_COUNT)
            && self.redirect_count < MAX_TRACKED_REDIRECT_COUNT
            && self.keys.len() < MAX_TRACKED_KEY_COUNT + MAX_TRACKED_REDIRECT_COUNT
    }

    /// Returns the writes at `positions` that `source` has redirected, and that may still be resent in order.
    fn list_pending_writes(
        &self,
        positions: RangeInclusive<Position>,
        source: NodeKey,
    ) -> Vec<WriteSummary> {
        let mut pending = Vec::new();
        for (&position, key) in self.keys.range(positions) {
            for write in &key.redirected {
                if write.has_ordered_resends
                    && write.report_id.0 == source
                    && !write.has_direct_write
                {
                    pending.push(WriteSummary {
                        positions: vec![position],
                        digest: write.digest,
                        client_id: write.client_id,
                        sequence: write.sequence,
                        has_ordered_resends: true,
                        has_pipeline_ended: write.has_pipeline_ended,
                    });
                }
            }
        }
        pending
    }

    /// Records a write that `local_key`, this node, has redirected. Returns whether there was room for it.
    fn record_own_redirect(
        &mut self,
        local_key: NodeKey,
        write: &WriteSummary,
        now: Instant,
    ) -> bool {
        let is_recorded = |position| {
            self.keys.get(position).is_some_and(|key| {
                key.redirected.iter().any(|other| {
                    (other.report_id.0, other.client_id, other.sequence)
                        == (local_key, write.client_id, write.sequence)
                })
            })
        };
        write.positions.iter().all(is_recorded) || {
            self.unreported_count += 1;
            self.record_redirect((local_key, self.unreported_count), write, now)
        }
    }

    /// Returns the overtaken writes at `positions`, and keeps the others from causing a conflict if
    /// their namespace returns.
    fn hand_over_writes(
        &mut self,
        positions: RangeInclusive<Position>,
        now: Instant,
    ) -> Vec<OvertakenWrite> {
        self.remove_old_writes(now);
        let mut overtaken = Vec::new();
        for (&position, key) in self.keys.range_mut(positions) {
            key.direct_write_time = None;
            key.redirected
                .iter_mut()
                .for_each(|write| write.has_pipeline_ended = !write.has_direct_write);
            for write in key.redirected.iter().filter(|write| write.has_direct_write) {
                let has_replacement = key.has_replacement(write);
                overtaken.push(OvertakenWrite { position, digest: write.digest, has_replacement });
            }
        }
        overtaken
    }

    /// Returns whether there was room for all of `writes`.
    fn record_overtaken_writes(
        &mut self,
        report_id: (NodeKey, u64),
        writes: &[OvertakenWrite],
        now: Instant,
    ) -> bool {
        self.remove_old_writes(now);
        let is_repeated =
            writes.first().is_some_and(|write| self.has_report(write.position, report_id));
        is_repeated
            || writes.iter().all(|write| {
                if !self.has_capacity(write.position) {
                    return false;
                }
                self.redirect_count += 1;
                let key = self.record_write(write.position, Some(report_id.0), now);
                if write.has_replacement {
                    key.replacement_time = Some(now);
                }
                let overtaken = RedirectedWrite {
                    digest: write.digest,
                    report_id,
                    client_id: None,
                    sequence: 0,
                    has_ordered_resends: false,
                    is_unordered: true,
                    has_direct_write: true,
                    has_pipeline_ended: false,
                    time: now,
                };
                // A resend matches the first equal write.
                key.redirected.insert(0, overtaken);
                true
            })
    }

    /// Returns whether there was room for the write.
    fn record_redirect(
        &mut self,
        report_id: (NodeKey, u64),
        write: &WriteSummary,
        now: Instant,
    ) -> bool {
        self.remove_old_writes(now);
        write.positions.iter().all(|position| {
            if self.has_report(*position, report_id) {
                return true;
            } else if !self.has_capacity(*position) {
                return false;
            }
            self.redirect_count += 1;
            let has_overflow_write = self.overflow_keys.may_contain_key(*position, now);
            let key = self.record_write(*position, Some(report_id.0), now);
            if has_overflow_write {
                (key.other_source_time, key.replacement_time) = (Some(now), Some(now));
                key.direct_write_time = Some(now);
            }
            key.redirected.push(RedirectedWrite {
                digest: write.digest,
                report_id,
                client_id: write.client_id,
                sequence: write.sequence,
                has_ordered_resends: write.has_ordered_resends,
                is_unordered: key.other_source_time.is_some_and(|time| is_recent(time, now)),
                has_direct_write: key.direct_write_time.is_some_and(|time| is_recent(time, now)),
                has_pipeline_ended: write.has_pipeline_ended,
                time: now,
            });
            true
        })
    }

    /// Returns whether a write that arrived from a client is in order.
    fn record_arrival(
        &mut self,
        write: &WriteSummary,
        arrival: WriteArrival,
        now: Instant,
    ) -> bool {
        let WriteArrival { is_increment, is_refused, has_ordered_resends } = arrival;
        self.remove_old_writes(now);
        let mut is_unordered = false;
        for position in &write.positions {
            let resent = self
                .keys
                .get_mut(position)
                .and_then(|key| key.take_resent_write(write.digest, has_ordered_resends));
            if let Some(resent) = resent {
                self.resend_time = Some(now);
                let has_replacement = self.keys[position].has_replacement(&resent);
                let has_conflict =
                    if has_ordered_resends { resent.has_direct_write } else { resent.is_unordered };
                is_unordered |= has_conflict && (!is_increment || has_replacement);
            } else if is_refused {
                continue;
            } else if self.keys.len() < MAX_TRACKED_KEY_COUNT || self.keys.contains_key(position) {
                self.record_write(*position, None, now);
            } else {
                self.overflow_keys.insert_key(*position, now);
            }
            if !is_increment && let Some(key) = self.keys.get_mut(position) {
                key.replacement_time = Some(now);
            }
        }
        !is_unordered
    }
}

pub(super) struct WriteOrder {
    writes: Mutex<RecentWrites>,
    report_permits: Semaphore,
}

impl Default for WriteOrder {
    fn default() -> Self {
        Self { writes: Mutex::default(), report_permits: Semaphore::new(REPORT_CONCURRENCY) }
    }
}

impl WriteOrder {
    /// Returns whether the sender of `origin` may redirect the write.
    pub fn record_redirect(&self, origin: Origin, write: &WriteSummary) -> bool {
        self.writes.lock().record_redirect(
            (origin.sender.key, origin.number),
            write,
            Instant::now(),
        )
    }

    pub fn record_overtaken_writes(&self, origin: Origin, writes: &[OvertakenWrite]) -> bool {
        let report_id = (origin.sender.key, origin.number);
        self.writes.lock().record_overtaken_writes(report_id, writes, Instant::now())
    }

    /// Records that `namespace` moves to this node, `local_key`, which has redirected `writes`.
    pub fn record_returned_writes(
        &self,
        local_key: NodeKey,
        namespace: NamespaceId,
        writes: &[WriteSummary],
    ) -> bool {
        let (mut recent, now) = (self.writes.lock(), Instant::now());
        recent.transfer_times.insert(namespace, now);
        writes.iter().all(|write| recent.record_own_redirect(local_key, write, now))
    }
}

impl ClientSupport<'_> {
    /// GLIDE reloads its slot map every 60 to 90 s.
    pub const SLOT_MAP_LIFETIME: Duration = Duration::from_secs(120);

    /// Returns whether [`Self::report_redirected_write`] must precede a redirect in `namespace`.
    ///
    /// A recent map may name a peer that is down. One that recorded its stop may have been killed since.
    pub fn needs_redirect_report(
        self,
        namespace: NamespaceId,
        splits_between_live_nodes: bool,
    ) -> bool {
        let has_dead_node = || {
            let peers = self.0.membership.list_peers(|peer| !peer.is_live());
            let history = self.0.history.lock();
            let start_time = &self.0.node.start_time;
            (peers.iter().map(|peer| *history.departure_times.get(&peer.key).unwrap_or(start_time)))
                .chain(history.get_namespace(namespace).crash_time)
                .any(|time| time.elapsed() < Self::SLOT_MAP_LIFETIME)
        };
        has_client_requests(self.0) && (splits_between_live_nodes || has_dead_node())
    }

    /// Returns whether GLIDE's writes in `namespace` must pass [`Self::is_write_in_order`]. A process
    /// that started after a crash has not seen it, so any change of the owner counts.
    pub fn has_owner_changed_recently(self, namespace: NamespaceId) -> bool {
        let history = self.0.history.lock();
        let history = history.get_namespace(namespace);
        (history.change_time.max(history.crash_time))
            .is_some_and(|time| time.elapsed() < Self::SLOT_MAP_LIFETIME + PIPELINE_DURATION)
    }

    /// The same for ioredis, which a planned move does not make split a pipeline.
    pub fn has_crashed_recently(self, namespace: NamespaceId) -> bool {
        let crash_time = self.0.history.lock().get_namespace(namespace).crash_time;
        // A node that was declared failed has seen no other node fail.
        let recovery_time = self.0.membership.get_incarnation().get_start_time();
        (crash_time.max(self.get_failure_time()).max(recovery_time))
            .is_some_and(|time| time.elapsed() < Self::SLOT_MAP_LIFETIME + PIPELINE_DURATION)
    }

    /// Records a write that this node redirects, if the owner of `namespace` has already stopped its
    /// writes for a move to this node. Returns false if there was no room for it.
    pub fn record_redirect_in_move(self, namespace: NamespaceId, write: &WriteSummary) -> bool {
        let (mut recent, now) = (self.0.write_order.writes.lock(), Instant::now());
        !write.has_ordered_resends
            || !recent.transfer_times.get(&namespace).is_some_and(|time| is_recent(*time, now))
            || recent.record_own_redirect(self.0.node.key, write, now)
    }

    /// Returns whether the node at `address` has recorded the write, so that it may be redirected.
    pub async fn report_redirected_write(self, address: &str, write: &WriteSummary) -> bool {
        let clients = self.0;
        let report = async {
            let _permit = clients.write_order.report_permits.acquire().await;
            let peer = clients
                .membership
                .list_peers(|peer| peer.is_live() && peer.address == address)
                .pop()?;
            for positions in write.positions.chunks(MAX_REPORT_KEY_COUNT) {
                let part = WriteSummary { positions: positions.to_vec(), ..*write };
                let body = RequestKind::RedirectedWrite(part).into();
                clients.transport.get_outcome(&peer, body, REPORT_ATTEMPTS).await?.then_some(())?;
            }
            Some(())
        };
        timeout(REPORT_TIMEOUT, report).await == Ok(Some(()))
    }

    /// Tells `successor` which resent writes of `namespace` it must refuse, and which of its own
    /// redirects are still to be resent.
    pub(crate) async fn transfer_overtaken_writes(
        self,
        namespace: NamespaceId,
        successor: NodeKey,
    ) {
        let clients = self.0;
        let positions = clients.node.slot_map.get_positions(namespace);
        let (returned, writes) = {
            let mut recent = clients.write_order.writes.lock();
            recent.transfer_times.remove(&namespace);
            let returned = recent.list_pending_writes(positions.clone(), successor);
            (returned, recent.hand_over_writes(positions, Instant::now()))
        };
        let Some(peer) = clients.membership.get_member(successor) else { return };
        let overtaken_lists = (writes.chunks(MAX_TRANSFER_WRITE_COUNT))
            .map(|part| OvertakenWrites { writes: part.to_vec(), ..Default::default() });
        let mut returned_parts = Vec::from_iter(returned.chunks(MAX_RETURNED_WRITE_COUNT));
        if returned_parts.is_empty() && has_client_requests(clients) {
            returned_parts.push(&[]);
        }
        let returned_lists = returned_parts.into_iter().map(|part| OvertakenWrites {
            returned_writes: part.to_vec(),
            namespace: Some(namespace.into()),
            ..Default::default()
        });
        let lists = Vec::from_iter(overtaken_lists.chain(returned_lists));
        let transfer = async {
            for list in lists {
                let body = RequestKind::OvertakenWrites(list).into();
                clients.transport.get_outcome(&peer, body, REPORT_ATTEMPTS).await?.then_some(())?;
            }
            Some(())
        };
        if timeout(REPORT_TIMEOUT, transfer).await != Ok(Some(())) {
            tracing::warn!(namespace, "the successor did not record the overtaken writes");
        }
    }

    /// Records a write that arrived from a client. Returns false if it must be refused.
    pub fn is_write_in_order(self, write: &WriteSummary, arrival: WriteArrival) -> bool {
        let is_in_order =
            self.0.write_order.writes.lock().record_arrival(write, arrival, Instant::now());
        if !is_in_order {
            record_probe("cluster.unordered_write_refused");
        }
        is_in_order
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REPLACEMENT: WriteArrival =
        WriteArrival { is_increment: false, is_refused: false, has_ordered_resends: false };
    const INCREMENT: WriteArrival = WriteArrival { is_increment: true, ..REPLACEMENT };

    fn create_write(position: Position, digest: u64) -> WriteSummary {
        WriteSummary { positions: vec![position], digest, ..Default::default() }
    }

    #[test]
    fn duplicated_report_and_old_write_refuse_nothing() {
        let (mut writes, start_time) = (RecentWrites::default(), Instant::now());
        let (set, delete) = (create_write(0, 1), create_write(0, 2));
        assert!(writes.record_arrival(&delete, REPLACEMENT, start_time));
        let now = start_time + PIPELINE_DURATION;
        assert!((0..2).all(|_| writes.record_redirect((7, 1), &set, now)));
        assert!([&set, &delete, &set].iter().all(|write| writes.record_arrival(
            write,
            REPLACEMENT,
            now
        )));
    }

    #[test]
    fn late_resend_is_checked_until_its_timeout() {
        for (delay, expected) in [(RESEND_TIMEOUT / 2, false), (RESEND_TIMEOUT, true)] {
            let (mut writes, start_time) = (RecentWrites::default(), Instant::now());
            let (increment, delete) = (create_write(0, 1), create_write(0, 2));
            assert!(writes.record_redirect((7, 1), &increment, start_time));
            assert!(writes.record_arrival(&delete, REPLACEMENT, start_time));
            assert_eq!(writes.record_arrival(&increment, INCREMENT, start_time + delay), expected);
        }
    }

    #[test]
    fn redirects_that_fill_the_table_give_way_unless_they_are_unordered() {
        let (mut writes, start_time) = (RecentWrites::default(), Instant::now());
        assert!(writes.record_arrival(&create_write(0, 2), REPLACEMENT, start_time));
        let last_position = MAX_TRACKED_REDIRECT_COUNT as Position;
        for position in 0..last_position {
            assert!(writes.record_redirect((7, position), &create_write(position, 1), start_time));
        }
        let (write, now) = (create_write(last_position, 1), start_time + PIPELINE_DURATION);
        assert!(!writes.record_redirect((8, 0), &write, start_time));
        assert!(writes.record_redirect((8, 1), &write, now));
        assert!(!writes.record_arrival(&create_write(0, 1), REPLACEMENT, now));
    }

    #[test]
    fn full_table_refuses_resent_writes_and_recovers() {
        let (mut writes, start_time) = (RecentWrites::default(), Instant::now());
        let last_position = MAX_TRACKED_KEY_COUNT as Position;
        for position in 0..=last_position {
            assert!(writes.record_arrival(&create_write(position, 1), REPLACEMENT, start_time));
        }
        assert_eq!(writes.keys.len(), MAX_TRACKED_KEY_COUNT);
        let write = create_write(last_position, 2);
        for (now, expected) in [(start_time, false), (start_time + PIPELINE_DURATION, true)] {
            assert!(writes.record_redirect((7, 1), &write, now));
            assert_eq!(writes.record_arrival(&write, REPLACEMENT, now), expected);
        }
        assert_eq!(writes.keys.len(), 1);
    }
}
