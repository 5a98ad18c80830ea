//! Runs the phases of one workload against one system, on several threads.

use std::sync::{OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::ensure;

use super::backfill::{BackfillLoad, UnthrottledBackfill};
use super::checker::Checker;
use super::collection::{WINDOW_SCRIPT, WINDOW_SCRIPT_DIGEST};
use super::dataset::{Dataset, Partition, RowId};
use super::event_loop::{EventLoop, REPORT_INTERVAL, Source};
use super::sender::Sender;
use super::sweep::{Sweep, SweepKind};
use super::traffic::{OfferedLoad, Traffic};
use super::workload::{Backfill, Workload};
use crate::client::{Client, Credentials};
use crate::phase::{IntervalObserver, PhaseRecorder, PhaseReport};
use crate::topology::Topology;
use tierkv_testkit::process::pin_current_thread;

const MAX_VERIFIED_ROW_COUNT: usize = 50_000;
const SCRIPT_LOAD_TIMEOUT: Duration = Duration::from_secs(10);

/// What it learns about rows carries over from phase to phase.
pub struct Session {
    /// The caller updates it between phases.
    pub topology: Topology,
    /// Whether traffic omits the fetches that are due in the disk roofline's time slots.
    pub alternates_with_roofline: bool,
    /// Whether a closed connection is replaced. Otherwise it ends the phase.
    pub reopens_connections: bool,
    workload: Workload,
    dataset: Dataset,
    credentials: Credentials,
    /// One thread runs on each.
    cpus: Vec<usize>,
    traffic_phase_count: u64,
    traffic_duration_s: f64,
}

impl Session {
    pub fn new(
        workload: Workload,
        topology: Topology,
        credentials: Credentials,
        cpus: Vec<usize>,
    ) -> anyhow::Result<Self> {
        workload.validate()?;
        let dataset = Dataset::new(&workload);
        Ok(Self {
            topology,
            alternates_with_roofline: false,
            reopens_connections: false,
            workload,
            dataset,
            credentials,
            cpus,
            traffic_phase_count: 0,
            traffic_duration_s: 0.0,
        })
    }

    /// Returns a session for another `workload`, which takes one of this session's threads.
    pub fn split_off_thread(&mut self, workload: Workload) -> anyhow::Result<Self> {
        let cpus = self.cpus.split_off(self.cpus.len() - 1);
        Self::new(workload, self.topology.clone(), self.credentials.clone(), cpus)
    }

    pub fn run_backfill(&self, load: BackfillLoad) -> anyhow::Result<PhaseReport> {
        self.run_phase(Duration::MAX, &mut |_| {}, |partition| {
            UnthrottledBackfill::new(&self.dataset, partition, load)
        })
    }

    /// Changes the writes of later traffic.
    pub fn set_writes(
        &mut self,
        writes_per_read: f64,
        backfill: Option<Backfill>,
    ) -> anyhow::Result<()> {
        (self.workload.writes_per_read, self.workload.backfill) = (writes_per_read, backfill);
        self.workload.validate()
    }

    pub fn load_rows(&self) -> anyhow::Result<PhaseReport> {
        let mut collections = self.workload.tables.iter().filter_map(|table| table.collection);
        if collections.any(|collection| collection.uses_script) {
            self.load_script()?;
        }
        self.run_sweep(SweepKind::Write, &self.dataset.iterate_rows().collect::<Vec<_>>())
    }

    fn load_script(&self) -> anyhow::Result<()> {
        for &address in &self.topology.nodes {
            let mut client = Client::connect(address, &self.credentials, SCRIPT_LOAD_TIMEOUT)?;
            let reply = client.execute(&["SCRIPT", "LOAD", WINDOW_SCRIPT])?;
            ensure!(
                reply.as_text() == Some(WINDOW_SCRIPT_DIGEST),
                "SCRIPT LOAD returned {reply:?}"
            );
        }
        Ok(())
    }

    pub fn read_hot_rows(&self) -> anyhow::Result<PhaseReport> {
        self.read_rows(self.dataset.iterate_rows().filter(|&id| self.dataset.is_hot(id)).collect())
    }

    /// Reads every field of an evenly spaced sample of the rows that were written after the load.
    pub fn verify_rows(&self) -> anyhow::Result<PhaseReport> {
        let was_written = |&id: &RowId| {
            let version = self.dataset.get_history(id).get_last_sent();
            version.get_generation() > 1 || version.get_edit_count() > 0
        };
        let rows: Vec<_> = self.dataset.iterate_rows().filter(was_written).collect();
        let stride = rows.len().div_ceil(MAX_VERIFIED_ROW_COUNT).max(1);
        self.read_rows(rows.into_iter().step_by(stride).collect())
    }

    /// The report's duration is shorter than `load.duration` only if the traffic ended early.
    pub fn run_traffic(
        &mut self,
        load: OfferedLoad,
        observer: IntervalObserver<'_>,
    ) -> anyhow::Result<PhaseReport> {
        self.traffic_phase_count += 1;
        let seed = u64::from(self.workload.seed) << 32 | self.traffic_phase_count;
        let report = self.run_phase(load.duration, observer, |partition| {
            let mut traffic = Traffic::new(
                &self.dataset,
                &self.workload,
                partition,
                load,
                seed,
                self.traffic_duration_s,
            );
            traffic.alternates_with_roofline = self.alternates_with_roofline;
            traffic
        })?;
        self.traffic_duration_s += report.total.duration_s;
        Ok(report)
    }

    fn read_rows(&self, mut rows: Vec<RowId>) -> anyhow::Result<PhaseReport> {
        // Concurrent reads of one slot share the server's block fetches, and reversed bits alternate between nodes.
        rows.sort_by_cached_key(|&id| self.dataset.create_key(id).slot.reverse_bits());
        self.run_sweep(SweepKind::Read, &rows)
    }

    fn run_sweep(&self, kind: SweepKind, rows: &[RowId]) -> anyhow::Result<PhaseReport> {
        let report = self.run_phase(Duration::MAX, &mut |_| {}, |partition| {
            let is_own = |id: &RowId| match kind {
                SweepKind::Write => partition.contains(id.row),
                SweepKind::Read => partition.contains(self.dataset.create_key(*id).slot.into()),
            };
            Sweep::new(&self.dataset, kind, rows.iter().copied().filter(is_own).collect())
        })?;
        let finished_count = report.total.counts.reads + report.total.counts.writes;
        ensure!(
            finished_count == rows.len() as u64,
            "a connection failed after {finished_count} of {} rows: {}",
            rows.len(),
            report.total
        );
        Ok(report)
    }

    fn run_phase<S: Source + Send>(
        &self,
        duration: Duration,
        observer: IntervalObserver<'_>,
        create_source: impl Fn(Partition) -> S,
    ) -> anyhow::Result<PhaseReport> {
        let count = self.cpus.len();
        let workers = (0..count).map(|index| {
            let sender = Sender::new(&self.dataset, &self.topology, &self.workload, count);
            let checker = Checker::new(&self.dataset);
            let mut event_loop =
                EventLoop::connect(sender, checker, &self.topology, &self.credentials)?;
            event_loop.reopens_connections = self.reopens_connections;
            Ok((event_loop, create_source(Partition { index, count }), self.cpus[index]))
        });
        let workers = workers.collect::<anyhow::Result<Vec<_>>>()?;
        let mut recorder = PhaseRecorder::start(REPORT_INTERVAL);
        let stop_time = &OnceLock::new();
        let mismatches = std::thread::scope(|scope| {
            let (mut threads, mut receivers) = (Vec::new(), Vec::new());
            for (event_loop, source, cpu) in workers {
                let (reports, receiver) = mpsc::channel();
                receivers.push(receiver);
                threads.push(scope.spawn(move || {
                    pin_current_thread(&[cpu])?;
                    // Each thread's schedule starts when that thread runs.
                    let result = event_loop.run_source(source, Instant::now(), stop_time, &reports);
                    if result.is_err() {
                        stop_time.get_or_init(Instant::now);
                    }
                    result
                }));
            }
            recorder.record_intervals(&receivers, observer);
            let results = threads
                .into_iter()
                .map(|thread| thread.join().expect("a generator thread panicked"));
            results.collect::<anyhow::Result<Vec<_>>>()
        })?;
        for mismatch in mismatches.iter().flatten() {
            mismatch.record_verdict(&self.dataset, &mut recorder.total);
        }
        let stop_duration = stop_time.get().map_or(duration, |time| *time - recorder.start_time);
        Ok(recorder.finish(duration.min(stop_duration)))
    }
}
