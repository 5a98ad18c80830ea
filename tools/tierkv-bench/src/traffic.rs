//! The fraud-scoring job: fetches and writes, on a Poisson schedule or in a closed loop.

use std::sync::atomic::Ordering;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::arrivals::Arrivals;
use crate::generator::Generator;
use crate::options::TrafficOptions;
use crate::oracle::Oracle;
use crate::request::{Operation, Request};
use crate::sampler::{ZipfSampler, get_row_of_rank};
use crate::statistics::add_count;
use crate::tracker::Fetch;
use crate::worker::{Schedule, Source, Worker};

/// Bounds the work between two polls, so that a generator that is behind still reads replies.
const MAX_REQUESTS_PER_CALL: usize = 1024;
/// A key has one write in flight at a time. After this many busy popular keys, a write tries uniformly chosen ones.
const SKEWED_ATTEMPT_COUNT: u32 = 8;
const MAX_ATTEMPT_COUNT: u32 = 64;

pub struct Traffic<'a> {
    generator: &'a Generator,
    options: &'a TrafficOptions,
    random: SmallRng,
    row_sampler: ZipfSampler,
    counter_sampler: ZipfSampler,
    fetch_arrivals: Arrivals,
    write_arrivals: Arrivals,
    next_batch_ns: u64,
    /// The reads of the fetch being built.
    reads: Vec<Request>,
}

impl<'a> Traffic<'a> {
    pub fn new(generator: &'a Generator, options: &'a TrafficOptions, thread_index: u32) -> Self {
        let mut random = SmallRng::from_os_rng();
        let thread_count = generator.options.threads;
        let fetch_rate = options.read_rate as f64 * 2.0
            / (options.fetch_width.min + options.fetch_width.max) as f64;
        let write_rate = options.write_rate as f64;
        Self {
            generator,
            options,
            row_sampler: ZipfSampler::new(generator.dataset.options.keys, options.skew),
            counter_sampler: ZipfSampler::new(Oracle::COUNTER_COUNT, options.skew),
            fetch_arrivals: Arrivals::new(
                fetch_rate,
                options.read_concurrency,
                thread_index,
                thread_count,
                &mut random,
            ),
            write_arrivals: Arrivals::new(
                write_rate,
                options.write_concurrency,
                thread_index,
                thread_count,
                &mut random,
            ),
            random,
            next_batch_ns: 0,
            reads: Vec::new(),
        }
    }

    #[inline]
    fn get_row(&self, rank: u32, time_ns: u64) -> u32 {
        match self.options.turnover_period.as_nanos() as u64 {
            0 => rank,
            period_ns => get_row_of_rank(
                rank,
                self.generator.dataset.options.keys,
                time_ns as f64 / period_ns as f64,
            ),
        }
    }

    #[inline]
    fn choose_read(&mut self, worker: &mut Worker<'_>) -> (Operation, u32) {
        let (options, data) = (self.options, &self.generator.dataset.options);
        let choice = self.random.random::<f64>();
        if choice >= options.cold_share + options.hot_key_share {
            let operation = if choice < 1.0 - options.absent_share {
                Operation::ReadRow
            } else {
                Operation::ReadAbsent
            };
            if data.generated && operation == Operation::ReadAbsent {
                return (operation, self.random.random());
            }
            let rank = self.row_sampler.sample_rank(&mut self.random);
            return (operation, self.get_row(rank, worker.now_ns));
        }
        if choice >= options.cold_share {
            return (Operation::ReadRow, 0);
        }
        worker.tracker.statistics.counts.cold_reads += 1;
        let generator = self.generator;
        let sequence = generator.cold_cursor.fetch_add(1, Ordering::Relaxed)
            * u64::from(generator.options.generator_count);
        let cold_index = u64::from(options.cold_offset)
            + sequence
            + u64::from(generator.options.generator_index);
        (
            Operation::ReadRow,
            data.get_first_cold_row() + (cold_index % u64::from(data.cold_keys)) as u32,
        )
    }

    fn send_fetch(&mut self, worker: &mut Worker<'_>, start_ns: u64) -> usize {
        let width =
            self.random.random_range(self.options.fetch_width.min..=self.options.fetch_width.max);
        worker.tracker.statistics.send_delay.record_latency(worker.now_ns - start_ns);
        let fetch_index =
            Some(worker.tracker.fetches.insert(Fetch { remaining_count: width, is_failed: false })
                as u32);
        for _ in 0..width {
            let (operation, key_index) = self.choose_read(worker);
            self.reads
                .push(Request { fetch_index, ..Request::new(operation, key_index, start_ns) });
        }
        // A separate loop, so that the cache misses on the floors overlap.
        for read in &mut self.reads {
            read.version = self.generator.oracle.get_floor(read.key_index);
        }
        self.reads.drain(..).for_each(|read| worker.send_request(read));
        width
    }

    /// Chooses a key that has no write in flight, and reserves it.
    fn reserve_write(&mut self, start_ns: u64) -> Option<Request> {
        let oracle = &self.generator.oracle;
        let mix = self.options.write_mix;
        let [updates, counters, deletes, backfill] =
            [mix.updates, mix.counters, mix.deletes, mix.backfill].map(u32::from);
        let choice = self.random.random_range(0..updates + counters + deletes + backfill);
        (0..MAX_ATTEMPT_COUNT).find_map(|attempt| {
            let mut sample_index = |sampler: &ZipfSampler, count| match attempt {
                ..SKEWED_ATTEMPT_COUNT => sampler.sample_rank(&mut self.random),
                _ => self.random.random_range(0..count),
            };
            let (operation, local_index) = if choice < counters {
                let key_index = oracle
                    .begin_increment(sample_index(&self.counter_sampler, Oracle::COUNTER_COUNT))?;
                return Some(Request::new(Operation::Increment, key_index, start_ns));
            } else if choice < counters + backfill {
                let cursor = self.generator.backfill_cursor.fetch_add(1, Ordering::Relaxed);
                let data = &self.generator.dataset.options;
                let first =
                    if data.backfill_keys > 0 { oracle.get_local_index(data.keys) } else { 0 };
                (
                    Operation::Update,
                    first + (cursor % u64::from(oracle.get_local_count() - first)) as u32,
                )
            } else {
                let rank = sample_index(&self.row_sampler, self.generator.dataset.options.keys);
                let index = oracle.get_local_index(self.get_row(rank, start_ns));
                let is_update = choice < counters + backfill + updates;
                if is_update {
                    (Operation::Update, index)
                } else {
                    (Operation::Delete, Oracle::get_deletable_row(index))
                }
            };
            let row = oracle.get_owned_row(local_index);
            // A second DEL would change nothing and need no commit, so the row is created again instead.
            let operation =
                if oracle.is_known_deleted(row) { Operation::Update } else { operation };
            let version = oracle.begin_write(row, operation == Operation::Delete)?;
            Some(Request { version, ..Request::new(operation, row, start_ns) })
        })
    }

    /// Counts the arrivals that were due before `end_ns` as failures, so that an overloaded generator shows.
    fn abandon_backlog(&mut self, worker: &mut Worker<'_>, end_ns: u64) {
        let (statistics, timeout_ns) =
            (&mut worker.tracker.statistics, self.generator.options.timeout.as_nanos() as u64);
        while self.fetch_arrivals.take_due(end_ns, usize::MAX, &mut self.random).is_some() {
            statistics.record_fetch(timeout_ns, true, timeout_ns);
            add_count(
                &mut statistics.counts.read_errors,
                "NOT_SENT",
                self.options.fetch_width.min as u64,
            );
        }
        while self.write_arrivals.take_due(end_ns, usize::MAX, &mut self.random).is_some() {
            statistics.record_write(timeout_ns, Some("NOT_SENT"), timeout_ns);
        }
    }
}

impl Source for Traffic<'_> {
    fn issue_requests(&mut self, worker: &mut Worker<'_>) -> anyhow::Result<Schedule> {
        let (now_ns, end_ns) = (worker.now_ns, self.options.duration.as_nanos() as u64);
        let timeout_ns = self.generator.options.timeout.as_nanos() as u64;
        if worker.is_stop_requested() {
            return Ok(Schedule::Finished);
        }
        if now_ns < self.next_batch_ns {
            return Ok(Schedule::At(self.next_batch_ns));
        }
        if now_ns > timeout_ns {
            self.abandon_backlog(worker, end_ns.min(now_ns - timeout_ns));
        }
        if now_ns >= end_ns {
            (self.fetch_arrivals.concurrency, self.write_arrivals.concurrency) = (None, None);
        }
        let due_ns = now_ns.min(end_ns);
        let mut read_count = 0;
        while read_count < MAX_REQUESTS_PER_CALL
            && let Some(start_ns) =
                self.fetch_arrivals.take_due(due_ns, worker.tracker.fetches.len(), &mut self.random)
        {
            if self.options.batch_interval.is_zero() {
                // Each fetch is its own pipeline, as in a client library, so that a cold row delays no other fetch.
                worker.pool.begin_pipeline();
            }
            read_count += self.send_fetch(worker, start_ns);
        }
        worker.flush_connections();
        let write_batch_ns = (self.options.write_batch_interval.as_nanos() as u64).max(1);
        let write_due_ns = if now_ns < end_ns { now_ns - now_ns % write_batch_ns } else { end_ns };
        for _ in 0..MAX_REQUESTS_PER_CALL {
            let in_flight_count = worker.tracker.single_request_count;
            let Some(start_ns) =
                self.write_arrivals.take_due(write_due_ns, in_flight_count, &mut self.random)
            else {
                break;
            };
            match self.reserve_write(start_ns) {
                Some(request) => {
                    worker.tracker.single_request_count += 1;
                    worker.send_request(request);
                }
                None => worker.tracker.statistics.record_write(0, Some("NOT_SENT"), timeout_ns),
            }
        }
        let fetch_deadline_ns =
            self.fetch_arrivals.get_deadline_ns(due_ns, worker.tracker.fetches.len());
        let write_deadline_ns =
            self.write_arrivals.get_deadline_ns(due_ns, worker.tracker.single_request_count);
        let write_deadline_ns = match write_deadline_ns.checked_next_multiple_of(write_batch_ns) {
            Some(batch_ns) if write_deadline_ns <= end_ns => batch_ns.min(end_ns),
            _ => write_deadline_ns,
        };
        let deadline_ns = fetch_deadline_ns.min(write_deadline_ns);
        if now_ns >= end_ns && deadline_ns > end_ns {
            return Ok(Schedule::Finished);
        }
        if deadline_ns > now_ns {
            self.next_batch_ns = now_ns + self.options.batch_interval.as_nanos() as u64;
        }
        Ok(Schedule::At(deadline_ns.min(end_ns).max(self.next_batch_ns)))
    }
}
