//! Runs a phase on several threads and merges their statistics.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use crate::dataset::{Dataset, KeyBuffer, KeySpace};
use crate::options::{DataOptions, GeneratorOptions, TrafficOptions};
use crate::oracle::Oracle;
use crate::phase::{IntervalObserver, PhaseRecorder, PhaseReport};
use crate::request::Operation;
use crate::sweep::Sweep;
use crate::topology::TopologyWatcher;
use crate::traffic::Traffic;
use crate::worker::{Source, Worker};

/// One generator process's view of a data set. What it learns about rows carries over from phase to phase.
pub struct Generator {
    pub(crate) options: GeneratorOptions,
    pub(crate) dataset: Dataset,
    pub(crate) oracle: Oracle,
    pub topology: Arc<TopologyWatcher>,
    pub(crate) cold_cursor: AtomicU64,
    pub(crate) backfill_cursor: AtomicU64,
    pub(crate) is_stop_requested: AtomicBool,
}

impl Generator {
    pub fn connect(
        seeds: &[SocketAddr],
        data: DataOptions,
        options: GeneratorOptions,
    ) -> anyhow::Result<Self> {
        data.validate()?;
        options.validate()?;

        let run_id = options.run_id.unwrap_or_else(|| rand::random_range(1..=u32::MAX));
        Ok(Self {
            topology: TopologyWatcher::start(seeds, &options.credentials)?,
            oracle: Oracle::new(
                data.keys,
                data.backfill_keys,
                run_id,
                options.generator_index,
                options.generator_count,
            ),
            dataset: Dataset::new(data),
            options,
            cold_cursor: AtomicU64::new(0),
            backfill_cursor: AtomicU64::new(0),
            is_stop_requested: AtomicBool::new(false),
        })
    }

    /// Writes this process's share of the rows. It must be the first phase.
    pub fn load_rows(&self, observer: IntervalObserver<'_>) -> anyhow::Result<PhaseReport> {
        let data = &self.dataset.options;
        let report = self.run_sweep(Operation::Load, observer, || {
            let rows = self.iterate_owned_rows(data.get_first_cold_row() + data.cold_keys);
            rows.filter(|row| !(data.keys..data.get_first_cold_row()).contains(row))
        })?;
        if self.options.generator_count == 1 {
            self.oracle.mark_freshly_loaded();
        }
        Ok(report)
    }

    /// Reads this process's share of the rows that are not cold, least popular first.
    pub fn warm_rows(&self, observer: IntervalObserver<'_>) -> anyhow::Result<PhaseReport> {
        let rows =
            (0..self.oracle.get_local_count()).rev().map(|index| self.oracle.get_owned_row(index));
        self.run_sweep(Operation::ReadRow, observer, || {
            rows.clone().filter(|&row| row < self.dataset.options.keys)
        })
    }

    /// Reads every field of every row that a run of this generator tried to write.
    pub fn verify_rows(&self, observer: IntervalObserver<'_>) -> anyhow::Result<PhaseReport> {
        let rows = self.iterate_owned_rows(self.dataset.options.get_first_cold_row());
        let mut rows: Vec<_> = rows.filter(|&row| self.oracle.was_written(row)).collect();
        // Concurrent reads of one slot share the server's block fetches, and reversed bits alternate between nodes.
        let mut key = KeyBuffer::for_options(&self.dataset.options);
        rows.sort_by_cached_key(|&row| key.set_key(KeySpace::Row, row).reverse_bits());
        self.run_sweep(Operation::ReadRow, observer, || rows.iter().copied())
    }

    /// Runs the job until `traffic.duration` has passed or `stop_traffic` is called.
    pub fn run_traffic(
        &self,
        traffic: &TrafficOptions,
        observer: IntervalObserver<'_>,
    ) -> anyhow::Result<PhaseReport> {
        traffic.validate(&self.dataset.options)?;
        let field_count = self.dataset.options.get_field_count().min(traffic.read_fields.into());
        self.run_phase(field_count, traffic.interval, traffic.duration, observer, |thread_index| {
            Traffic::new(self, traffic, thread_index)
        })
    }

    /// Ends the phase that is running on another thread.
    pub fn stop_traffic(&self) {
        self.is_stop_requested.store(true, Ordering::Relaxed);
    }

    fn iterate_owned_rows(&self, row_count: u32) -> impl Iterator<Item = u32> {
        (0..).map(|index| self.oracle.get_owned_row(index)).take_while(move |&row| row < row_count)
    }

    fn run_sweep<Rows: Iterator<Item = u32>>(
        &self,
        operation: Operation,
        observer: IntervalObserver<'_>,
        iterate_rows: impl Fn() -> Rows + Sync,
    ) -> anyhow::Result<PhaseReport> {
        let field_count = self.dataset.options.get_field_count();
        self.run_phase(
            field_count,
            Duration::from_secs(1),
            Duration::MAX,
            observer,
            |thread_index| {
                Sweep::new(
                    self,
                    operation,
                    iterate_rows()
                        .skip(thread_index as usize)
                        .step_by(self.options.threads as usize),
                )
            },
        )
    }

    fn run_phase<S: Source>(
        &self,
        field_count: usize,
        interval: Duration,
        offered_duration: Duration,
        observer: IntervalObserver<'_>,
        create_source: impl Fn(u32) -> S + Sync,
    ) -> anyhow::Result<PhaseReport> {
        let mut recorder = PhaseRecorder::start(interval);
        recorder.has_histograms = self.options.histograms;
        let start = recorder.start_time;
        let result = std::thread::scope(|scope| {
            let (mut threads, mut receivers) = (Vec::new(), Vec::new());
            for thread_index in 0..self.options.threads {
                let (sender, receiver) = mpsc::channel();
                let create_source = &create_source;
                receivers.push(receiver);
                threads.push(scope.spawn(move || {
                    let run_worker = || {
                        Worker::new(self, field_count, start)?.run_source(
                            &mut create_source(thread_index),
                            interval,
                            &sender,
                        )
                    };
                    // Only the first error is reported; the other threads fail because it stops them.
                    run_worker().or_else(|error| {
                        if self.is_stop_requested.swap(true, Ordering::Relaxed) {
                            Ok(())
                        } else {
                            Err(error)
                        }
                    })
                }));
            }
            recorder.record_intervals(&receivers, observer);
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("a generator thread panicked"))
        });
        self.is_stop_requested.store(false, Ordering::Relaxed);
        result?;
        Ok(recorder.finish(offered_duration))
    }
}
