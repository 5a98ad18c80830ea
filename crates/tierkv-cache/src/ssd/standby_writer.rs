//! Writes the single rows and metadata blocks of standby copies, one segment at a time.
//!
//! They arrive for hundreds of segments at once, and each append takes two disk operations on threads
//! that share the event loops' cores. So the segments take turns at a fixed rate, which makes each append
//! as large as necessary. Inserts are visible while they wait. See `journal/ssd-fetch-latency.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tierkv_format::{Position, RecordRef};
use tierkv_runtime::{MemoryPool, Reservation};
use tokio::sync::Notify;
use tokio::time::{Instant, sleep, sleep_until};

use super::appender::{Appender, PENDING_OVERHEAD_BYTES};
use super::item::Item;
use super::level::{COLD_HEAT, READ_HEAT};
use super::marks::update_file_levels;
use super::segment::{PendingKey, Segment, SegmentKey};
use super::storage::Storage;

const MAX_PENDING_BYTES: usize = 16 << 20;
/// The extract of a new segment is usually written within this time, and takes the segment's metadata along.
const MIN_WAIT: Duration = Duration::from_millis(500);
/// The pause between two segments, while at least half of the memory is free.
const TURN_INTERVAL: Duration = Duration::from_millis(10);

struct Turn {
    segment: Arc<Segment>,
    /// The rows that the owner's clients have read.
    positions: Vec<Position>,
    /// Covers `positions`.
    memory: Reservation,
}

#[derive(Default)]
struct Queue {
    order: VecDeque<(SegmentKey, Instant)>,
    turns: BTreeMap<SegmentKey, Turn>,
}

pub(super) struct StandbyWriter {
    storage: Arc<Storage>,
    appender: Arc<Appender>,
    memory: MemoryPool,
    queue: Mutex<Queue>,
    turn_added: Notify,
}

impl StandbyWriter {
    pub fn new(storage: Arc<Storage>, appender: Arc<Appender>) -> Self {
        let memory =
            MemoryPool::new(MAX_PENDING_BYTES.min(storage.device.get_capacity_bytes() / 4));
        Self { storage, appender, memory, queue: Mutex::default(), turn_added: Notify::new() }
    }

    pub fn get_pending_bytes(&self) -> usize {
        self.memory.get_used_bytes()
    }

    pub fn is_half_full(&self) -> bool {
        self.memory.get_used_bytes() > self.memory.get_limit_bytes() / 2
    }

    pub fn insert_row(&self, key: SegmentKey, record: RecordRef<'_>) {
        let (position, item) = (record.get_position(), Item::Row(record));
        let segment = self.storage.catalog.admit_segment(key);
        // A complete file has the row, and lacks only its level.
        let is_cached = segment.as_ref().and_then(|segment| segment.get_file());
        let body = (!is_cached.is_some_and(|file| file.is_complete))
            .then(|| (PendingKey::Item(position), item.to_bytes(), READ_HEAT));
        self.add_turn(segment, body, Some(position));
    }

    pub fn insert_metadata(&self, key: SegmentKey, offset: u64, body: Vec<u8>) {
        let body = (PendingKey::Metadata(offset), body, COLD_HEAT);
        self.add_turn(self.storage.catalog.admit_segment(key), Some(body), None);
    }

    /// Drops the insert if the memory is full.
    fn add_turn(
        &self,
        segment: Option<Arc<Segment>>,
        body: Option<(PendingKey, Vec<u8>, u8)>,
        position: Option<Position>,
    ) {
        let byte_count = body.as_ref().map_or(0, |body| body.1.len() + PENDING_OVERHEAD_BYTES);
        let Some((segment, memory)) = segment.zip(self.memory.try_reserve(byte_count.max(1)))
        else {
            self.storage.device.counts.dropped_inserts_total.inc();
            return;
        };
        if let Some((key, body, level)) = body {
            segment.add_pending(key, body.into(), level, memory);
        }
        let Queue { order, turns } = &mut *self.queue.lock();
        let turn = turns.entry(segment.key).or_insert_with(|| {
            order.push_back((segment.key, Instant::now()));
            self.turn_added.notify_one();
            Turn {
                segment: segment.clone(),
                positions: Vec::new(),
                memory: self.memory.force_reserve(0),
            }
        });
        // The former segment of this key may have been removed.
        turn.segment = segment;
        turn.positions.extend(position);
        turn.memory.force_grow(2 * size_of::<Position>());
    }

    pub async fn run(self: Arc<Self>) {
        loop {
            let Some((key, queue_time)) = self.queue.lock().order.pop_front() else {
                self.turn_added.notified().await;
                continue;
            };
            while !self.is_half_full() && queue_time.elapsed() < MIN_WAIT {
                sleep_until((queue_time + MIN_WAIT).min(Instant::now() + 10 * TURN_INTERVAL)).await;
            }
            let turn = self.queue.lock().turns.remove(&key).expect("a queued key has a turn");
            self.run_turn(turn).await;
            if !self.is_half_full() {
                sleep(TURN_INTERVAL).await;
            }
        }
    }

    /// Raises the levels of the rows that the file has, and appends only the others.
    async fn run_turn(&self, Turn { segment, mut positions, memory: _memory }: Turn) {
        positions.sort_unstable();
        positions.dedup();
        if !positions.is_empty() {
            let mut cached_keys = Vec::new();
            let raise_level = |index: usize, level: u8| {
                cached_keys.push(PendingKey::Item(positions[index]));
                level.max(READ_HEAT)
            };
            let _levels_guard = segment.lock_levels().await;
            // After an error, the remaining rows are appended.
            let _ =
                update_file_levels(&self.storage.device, &segment, &positions, raise_level).await;
            segment.remove_pending(cached_keys);
        }
        self.appender.write_segment(segment).await;
    }
}
