//! Decides which requests may get `CORRUPT`.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tierkv_format::key::get_slot_positions;
use tierkv_format::ledger::LedgerKey;
use tierkv_format::stream::StreamLogFooter;
use tierkv_format::{
    Manifest, NamespaceId, Position, RunIndex, SegmentId, SegmentInfo, SegmentKind,
};
use tierkv_history::Operation;

use crate::request::{KeyKind, Request, get_key_name};
use crate::world::World;

#[derive(Default)]
pub struct DamageOracle {
    /// Requests that start before this time may meet wrong 404s or equally damaged downloads.
    wrong_replies_end_us: Mutex<u64>,
    /// Known issue: journal/bugs/real-damage-blocks-withdrawal.md
    blocked_ranges: Mutex<Vec<RangeInclusive<Position>>>,
}

/// Returns the ranges that `head` records for intact objects, each with whether its withdrawal needs
/// an object that is really damaged.
fn list_ranges_of_intact_objects(
    world: &World,
    head: &Manifest,
) -> Vec<(RangeInclusive<Position>, bool)> {
    let is_damaged = |id: SegmentId, kind| {
        world.monitor.is_damaged(&id.get_object_key(head.namespace as NamespaceId, kind))
    };
    let mut ranges = Vec::new();
    for run in &head.tree.runs {
        for range in
            run.damage.iter().filter(|range| !is_damaged(range.object, range.get_object_kind()))
        {
            let positions = range.get_positions();
            let is_blocked = match run.source_logs.is_empty() {
                true => world
                    .monitor
                    .list_damaged_ranges()
                    .iter()
                    .any(|damaged| has_overlap(damaged, &positions)),
                false => {
                    run.source_logs.iter().any(|log| is_damaged(log.segment.id, SegmentKind::Log))
                }
            };
            ranges.push((positions, is_blocked));
        }
    }
    ranges
}

fn has_overlap(left: &RangeInclusive<Position>, right: &RangeInclusive<Position>) -> bool {
    left.start() <= right.end() && right.start() <= left.end()
}

impl DamageOracle {
    pub fn start_wrong_replies(&self) {
        *self.wrong_replies_end_us.lock() = u64::MAX;
    }

    /// Waits until the owners have read the logs again that their takeovers could not read. The
    /// store's faults must have stopped.
    pub async fn end_wrong_replies(&self, world: &World) {
        if *self.wrong_replies_end_us.lock() != u64::MAX {
            return;
        }
        let is_recovered = |head: &Arc<Manifest>| {
            let namespace = head.namespace as NamespaceId;
            let nodes = world.list_processes().into_iter().filter_map(|process| process.get_node());
            let mut owned = nodes.flat_map(|node| node.cluster.list_owned_namespaces());
            owned.any(|owned| (owned.get_id(), owned.get_epoch()) == (namespace, head.epoch))
                && list_ranges_of_intact_objects(world, head)
                    .iter()
                    .all(|(_, is_blocked)| *is_blocked)
        };
        let description = "the end of the damage of intact objects";
        let are_all_recovered = || world.monitor.list_heads().iter().all(is_recovered);
        world.wait_until(description, are_all_recovered).await;
        // A swap that hangs since before the end of the faults can still record damage.
        tokio::time::sleep(world.parameters.node.store.commit_timeout).await;
        world.wait_until(description, are_all_recovered).await;
        // A request can share a load that began earlier.
        tokio::time::sleep(world.parameters.node.engine.read_timeout.get()).await;
        for head in world.monitor.list_heads() {
            let ranges = list_ranges_of_intact_objects(world, &head).into_iter();
            let blocked = ranges.filter_map(|(range, is_blocked)| is_blocked.then_some(range));
            self.blocked_ranges.lock().extend(blocked);
        }
        *self.wrong_replies_end_us.lock() = world.take_timestamp_us();
    }

    /// Returns whether `request`, sent at `start_us`, reads a position of an unreadable object.
    pub fn allows_corrupt(&self, world: &World, request: &Request, start_us: u64) -> bool {
        let (hasher, name) =
            (world.record.get_hasher(), get_key_name(&world.parameters, request.key));
        let key = hasher.hash_key(name.as_bytes());
        let mut read_ranges = vec![key.position..=key.position];
        if KeyKind::from_key(request.key) == KeyKind::Pair {
            let position = hasher.hash_key(format!("{name}b").as_bytes()).position;
            read_ranges.push(position..=position);
        }
        // The record of a request ID is in the slot of its key.
        read_ranges.extend(request.id.map(|_| get_slot_positions(key.get_slot()..=key.get_slot())));
        if world.parameters.has_erase_blocks() && request.operation != Operation::Read {
            let position = LedgerKey::from_secret(&world.record.secret).compute_row_position(key);
            read_ranges.push(position..=position);
        }
        self.allows_corrupt_in(world, &read_ranges, start_us)
    }

    pub fn allows_corrupt_in(
        &self,
        world: &World,
        read_ranges: &[RangeInclusive<Position>],
        start_us: u64,
    ) -> bool {
        let is_read = |damaged: &RangeInclusive<Position>| {
            read_ranges.iter().any(|read| has_overlap(read, damaged))
        };
        start_us < *self.wrong_replies_end_us.lock()
            || world.monitor.list_damaged_ranges().iter().any(is_read)
            || self.blocked_ranges.lock().iter().any(is_read)
    }
}

/// Returns the positions that the segment or run index `key` describes, given its intact `bytes`.
pub(crate) fn get_object_positions(key: &str, bytes: &Bytes) -> Option<RangeInclusive<Position>> {
    if let Ok(RunIndex { segments }) = RunIndex::from_bytes(bytes) {
        return Some(segments.first()?.first_position..=segments.last()?.last_position);
    }
    Some(SegmentInfo::from_footer(SegmentId::parse_object_key(key)?, bytes).ok()?.get_positions())
}

/// Returns the positions that the stream logs among the damaged `objects` describe. The loss of both
/// copies of a directory can affect any position.
pub(crate) fn list_stream_log_positions<'a>(
    objects: impl Iterator<Item = (&'a str, &'a Bytes)>,
) -> Vec<RangeInclusive<Position>> {
    let parse_footer =
        |(key, bytes)| StreamLogFooter::from_log(SegmentId::parse_object_key(key)?, bytes);
    let footers: Vec<_> = objects.filter_map(parse_footer).collect();
    let mut copies = footers.iter().flat_map(|footer| &footer.earlier_directories);
    if copies.any(|copy| footers.iter().any(|footer| footer.directory.log == copy.log)) {
        return vec![0..=Position::MAX];
    }
    let entries = footers.iter().flat_map(|footer| &footer.directory.entries);
    let logs = entries.filter_map(|entry| entry.decode_log(Default::default()).ok());
    logs.map(|log| log.segment.get_positions()).collect()
}
