//! One thread's share of a workload's traffic, on Poisson schedules.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};

use super::checker::{Checker, FAILURE_LATENCY_NS};
use super::dataset::{Dataset, Partition, RowId};
use super::event_loop::Source;
use super::history::{Version, WriteKind};
use super::key::KeyId;
use super::reduce_hash;
use super::sender::{Command, ReadPurpose, Request, Sender, Write};
use super::table::{PROJECTION_COUNT, WHOLE_ROW};
use super::workload::Workload;
use crate::arrivals::Arrivals;
use crate::options::SizeRange;
use crate::statistics::add_count;
use crate::time_slots::is_in_roofline_slot;
use crate::worker::Schedule;

/// Bounds the work between two polls, so that a generator that is behind still reads replies.
const MAX_OPERATIONS_PER_CALL: usize = 1024;
/// A client that shares connections sends what is due this often. The wait counts as latency.
const BATCH_INTERVAL_NS: u64 = 100_000;
/// Beyond these limits for one thread, arrivals fail with `NOT_SENT`.
const MAX_PENDING_COUNT: usize = 4 << 20;
const MAX_BUFFERED_BYTES: usize = 512 << 20;
/// Encoding a longer pipeline would delay fetches.
const MAX_BACKFILL_PIPELINE_BYTES: f64 = 256e3;
/// Bursts delete only one row in this many, so that a faster system does not empty its tables.
const BURST_ROW_STRIDE: u32 = 32;

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct OfferedLoad {
    /// Rows that fetches read, and rows that are written, per second.
    pub rate: f64,
    pub duration: Duration,
    /// Whether to end as soon as the limits that define capacity can no longer be met.
    pub stops_on_failure: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum StreamKind {
    Fetches,
    Updates,
    DeleteBursts,
    Backfill,
}

/// Arrivals of pipelines of one kind.
struct Stream {
    kind: StreamKind,
    length: SizeRange,
    arrivals: Arrivals,
}

pub struct Traffic<'a> {
    pub alternates_with_roofline: bool,
    dataset: &'a Dataset,
    workload: &'a Workload,
    partition: Partition,
    random: SmallRng,
    streams: Vec<Stream>,
    /// Each table's index, as often as its weight.
    weighted_tables: Vec<u8>,
    load: OfferedLoad,
    /// 1% of the fetches and of the writes of all threads.
    max_late_fetch_count: u64,
    max_late_write_count: u64,
    /// The duration of earlier traffic, which has moved the hot set.
    elapsed_s: f64,
    next_batch_ns: u64,
    absent_sequence: u64,
    backfill_cursor: u64,
    /// The reads of the fetch being built, with their keys and projections.
    reads: Vec<(KeyId, u8, Request)>,
    updated_rows: Vec<RowId>,
}

impl<'a> Traffic<'a> {
    /// All threads of a phase pass the same `seed`. `elapsed_s` is the duration of earlier traffic.
    pub fn new(
        dataset: &'a Dataset,
        workload: &'a Workload,
        partition: Partition,
        load: OfferedLoad,
        seed: u64,
        elapsed_s: f64,
    ) -> Self {
        let mut shared_random = SmallRng::seed_from_u64(seed);
        let mut random = SmallRng::seed_from_u64(shared_random.next_u64() ^ partition.index as u64);
        let read_rate = load.rate / (1.0 + workload.writes_per_read);
        let write_rate = load.rate - read_rate;
        let (backfill_share, backfill_length) =
            workload.backfill.as_ref().map_or((0.0, 1), |backfill| {
                let row_bytes = dataset.get_table(backfill.table_index).spec.get_row_bytes();
                let max_length = (MAX_BACKFILL_PIPELINE_BYTES / row_bytes).ceil() as usize;
                (backfill.share, backfill.pipeline_length.min(max_length))
            });
        let burst_share = workload.delete_burst_share;
        let update_share = (1.0 - backfill_share - burst_share).max(0.0);
        let streams = [
            (StreamKind::Fetches, read_rate, workload.fetch_width),
            (StreamKind::Updates, write_rate * update_share, workload.write_pipeline_length),
            (
                StreamKind::DeleteBursts,
                write_rate * burst_share,
                workload.delete_burst_length.into(),
            ),
            (StreamKind::Backfill, write_rate * backfill_share, backfill_length.into()),
        ];
        let streams = streams.map(|(kind, rate, length)| {
            let (index, count) = (partition.index as u32, partition.count as u32);
            let arrivals = Arrivals::new(rate / length.get_mean(), None, index, count, &mut random);
            Stream { kind, length, arrivals }
        });
        let get_late_limit = |rate: f64| (rate * load.duration.as_secs_f64() / 100.0).ceil() as u64;
        let weights = workload.tables.iter().zip(0..);
        Self {
            alternates_with_roofline: false,
            dataset,
            workload,
            partition,
            random,
            streams: streams.into(),
            weighted_tables: weights
                .flat_map(|(table, index)| vec![index; table.weight.into()])
                .collect(),
            load,
            max_late_fetch_count: get_late_limit(read_rate / workload.fetch_width.get_mean()),
            max_late_write_count: get_late_limit(write_rate),
            elapsed_s,
            next_batch_ns: 0,
            // Not seeded, so that the keys are also new to a server that has served this seed before.
            absent_sequence: rand::random::<u64>() >> 18,
            backfill_cursor: shared_random.next_u32().into(),
            reads: Vec::new(),
            updated_rows: Vec::new(),
        }
    }

    #[inline]
    fn draw_event(&mut self, probability: f64) -> bool {
        probability > 0.0 && self.random.random::<f64>() < probability
    }

    #[inline]
    fn choose_table(&mut self) -> u8 {
        self.weighted_tables[reduce_hash(self.random.next_u64(), self.weighted_tables.len())]
    }

    #[inline]
    fn choose_row(&mut self, table_index: u8, time_ns: u64) -> RowId {
        let time_s = self.elapsed_s + time_ns as f64 * 1e-9;
        let row = self.dataset.get_popularity(table_index).sample_row(&mut self.random, time_s);
        RowId { table_index, row }
    }

    #[inline]
    fn choose_projection(&mut self, table_index: u8) -> u8 {
        let spec = &self.dataset.get_table(table_index).spec;
        if spec.field_count == 0 || self.draw_event(spec.whole_read_share) {
            return WHOLE_ROW;
        }
        1 + reduce_hash(self.random.next_u64(), usize::from(PROJECTION_COUNT - 1)) as u8
    }

    #[inline]
    fn choose_absent_key(&mut self, table_index: u8) -> KeyId {
        if self.draw_event(self.workload.new_absent_share) {
            self.absent_sequence += 1;
            return KeyId::from_absent_sequence(self.absent_sequence);
        }
        KeyId::from_absent_rank(
            self.dataset.get_popularity(table_index).sample_rank(&mut self.random),
        )
    }

    fn send_fetch(
        &mut self,
        sender: &mut Sender<'_>,
        purpose: ReadPurpose,
        width: usize,
        start_ns: u64,
    ) {
        for _ in 0..width {
            let table_index = self.choose_table();
            let projection = self.choose_projection(table_index);
            let is_absent = self.draw_event(self.workload.absent_share);
            let (key_id, id) = if is_absent {
                (self.choose_absent_key(table_index), RowId { table_index, row: 0 })
            } else {
                let id = self.choose_row(table_index, start_ns);
                (KeyId::from_row(id.row), id)
            };
            let command = Command::Read { projection, is_absent, purpose };
            self.reads.push((
                key_id,
                projection,
                Request { command, id, version: Version(0), start_ns },
            ));
        }
        // A separate loop, so that the cache misses on the floors overlap.
        for (.., request) in &mut self.reads {
            if let Command::Read { is_absent: false, .. } = request.command {
                request.version = self.dataset.get_history(request.id).get_floor();
            }
        }
        for (key_id, projection, request) in self.reads.drain(..) {
            sender.send_key_read(key_id, projection, request);
        }
    }

    fn choose_write(&mut self, id: RowId) -> Write {
        let spec = &self.dataset.get_table(id.table_index).spec;
        let kind = if self.draw_event(self.workload.delete_share) {
            WriteKind::Delete
        } else if spec.supports_edits() && self.draw_event(spec.edit_share) {
            WriteKind::Edit
        } else {
            WriteKind::Whole
        };
        Write { id, kind, has_expiry: self.draw_event(spec.expire_share) }
    }

    fn send_update(&mut self, sender: &mut Sender<'_>, id: RowId, start_ns: u64) {
        let spec = &self.dataset.get_table(id.table_index).spec;
        if self.draw_event(spec.replacement_share) {
            let popularity = self.dataset.get_popularity(id.table_index);
            let row = popularity.replace_row(&mut self.random, |row| self.partition.contains(row));
            sender.send_write(
                self.choose_write(RowId { row: row.unwrap_or(id.row), ..id }),
                start_ns,
            );
        } else if self.draw_event(spec.transaction_share) {
            // A transaction is two writes.
            if self.draw_event(0.5) {
                sender.send_transaction(
                    [id, id.get_partner()].map(|id| self.choose_write(id)),
                    start_ns,
                );
            }
        } else if self.draw_event(self.workload.read_then_write_share) {
            let projection = self.choose_projection(id.table_index);
            sender.send_row_read(id, projection, ReadPurpose::Update, start_ns);
        } else {
            sender.send_write(self.choose_write(id), start_ns);
        }
    }

    /// Sends `length` writes on average. It draws that many rows for each thread and keeps its own,
    /// so that every row gets exactly its share of the writes.
    fn send_writes(
        &mut self,
        sender: &mut Sender<'_>,
        kind: StreamKind,
        length: usize,
        start_ns: u64,
    ) {
        let mut rows = std::mem::take(&mut self.updated_rows);
        let burst_table_index = self.choose_table();
        for _ in 0..length * self.partition.count {
            let id = match (kind, &self.workload.backfill) {
                (StreamKind::Backfill, Some(backfill)) => {
                    self.backfill_cursor += 1;
                    let offset = self.backfill_cursor % backfill.rows.len() as u64;
                    RowId {
                        table_index: backfill.table_index,
                        row: backfill.rows.start + offset as u32,
                    }
                }
                (StreamKind::DeleteBursts, _) => {
                    let row_count = self.dataset.get_table(burst_table_index).spec.hot_row_count;
                    let row = self.random.random_range(0..row_count) | (BURST_ROW_STRIDE - 1);
                    RowId { table_index: burst_table_index, row }
                }
                _ => {
                    let table_index = self.choose_table();
                    self.choose_row(table_index, start_ns)
                }
            };
            rows.extend(self.partition.contains(id.row).then_some(id));
        }
        // Overlaps the cache misses on the histories.
        for &id in &rows {
            std::hint::black_box(self.dataset.get_history(id).get_floor());
        }
        for id in rows.drain(..) {
            let create_write = |kind| Write { id, kind, has_expiry: false };
            match kind {
                StreamKind::Backfill => sender.send_write(create_write(WriteKind::Whole), start_ns),
                StreamKind::DeleteBursts => {
                    sender.send_write(create_write(WriteKind::Delete), start_ns)
                }
                _ => self.send_update(sender, id, start_ns),
            }
        }
        self.updated_rows = rows;
    }

    fn send_due_pipelines(
        &mut self,
        stream: &mut Stream,
        sender: &mut Sender<'_>,
        checker: &mut Checker<'_>,
        now_ns: u64,
        is_full: bool,
    ) {
        let due_ns = now_ns.min(self.load.duration.as_nanos() as u64);
        let mut operation_count = 0;
        while operation_count < MAX_OPERATIONS_PER_CALL
            && let Some(start_ns) = stream.arrivals.take_due(due_ns, 0, &mut self.random)
        {
            if self.alternates_with_roofline
                && stream.kind == StreamKind::Fetches
                && is_in_roofline_slot(now_ns - start_ns)
            {
                continue;
            }
            let length = self.random.random_range(stream.length.min..=stream.length.max);
            if is_full || now_ns - start_ns > FAILURE_LATENCY_NS {
                record_unsent_pipeline(checker, stream.kind, length);
                continue;
            }
            if let (StreamKind::Backfill, Some(backfill)) = (stream.kind, &self.workload.backfill)
                && backfill
                    .max_pending_count
                    .is_some_and(|max| sender.count_pending_requests() > max)
            {
                checker.statistics.counts.deferred_writes += length as u64;
                continue;
            }
            let starts_pipeline = operation_count == 0 || !self.workload.shares_connections;
            operation_count += length;
            checker.statistics.send_delay.record_latency(now_ns - start_ns);
            if stream.kind == StreamKind::Fetches {
                if starts_pipeline {
                    sender.select_read_connections();
                }
                self.send_fetch(sender, checker.begin_fetch(length), length, start_ns);
            } else {
                if starts_pipeline {
                    sender.select_write_connections();
                }
                self.send_writes(sender, stream.kind, length, start_ns);
            }
        }
    }
}

fn record_unsent_pipeline(checker: &mut Checker<'_>, kind: StreamKind, length: usize) {
    checker.limit_misses.failure_count += 1;
    let statistics = &mut checker.statistics;
    if kind == StreamKind::Fetches {
        statistics.record_fetch(0, true, FAILURE_LATENCY_NS);
        add_count(&mut statistics.counts.read_errors, "NOT_SENT", length as u64);
    } else {
        (0..length).for_each(|_| statistics.record_write(0, Some("NOT_SENT"), FAILURE_LATENCY_NS));
    }
}

impl Source for Traffic<'_> {
    fn issue_requests(
        &mut self,
        sender: &mut Sender<'_>,
        checker: &mut Checker<'_>,
        now_ns: u64,
    ) -> anyhow::Result<Schedule> {
        if now_ns < self.next_batch_ns {
            return Ok(Schedule::At(self.next_batch_ns));
        }
        checker.failed_requests.clear();
        for read in checker.due_updates.drain(..) {
            sender.send_write(self.choose_write(read.id), read.start_ns);
        }
        let is_full = sender.count_pending_requests() > MAX_PENDING_COUNT
            || sender.count_buffered_bytes() > MAX_BUFFERED_BYTES;
        let (mut streams, mut deadline_ns) = (std::mem::take(&mut self.streams), u64::MAX);
        for stream in &mut streams {
            self.send_due_pipelines(stream, sender, checker, now_ns, is_full);
            deadline_ns = deadline_ns.min(stream.arrivals.get_deadline_ns(now_ns, 0));
        }
        self.streams = streams;
        let end_ns = self.load.duration.as_nanos() as u64;
        if now_ns >= end_ns && deadline_ns > end_ns {
            return Ok(Schedule::Finished);
        }
        if self.workload.shares_connections && deadline_ns > now_ns {
            self.next_batch_ns = now_ns + BATCH_INTERVAL_NS;
        }
        Ok(Schedule::At(deadline_ns.min(end_ns).max(self.next_batch_ns)))
    }

    fn has_failed(&self, checker: &Checker<'_>) -> bool {
        let misses = checker.limit_misses;
        self.load.stops_on_failure
            && (misses.failure_count > 0
                || misses.late_fetch_count > self.max_late_fetch_count
                || misses.late_write_count > self.max_late_write_count)
    }
}
