//! Phases that send one request per row and repeat it until it succeeds: load, warm and verify.

use anyhow::ensure;

use crate::generator::Generator;
use crate::request::{Operation, Request};
use crate::worker::{Schedule, Source, Worker};

const RETRY_DELAY_NS: u64 = 200_000_000;
const STALL_LIMIT_S: u64 = 120;
const MAX_BYTES_IN_FLIGHT: usize = 32 << 20;
const MAX_PIPELINE_LENGTH: usize = 2048;

pub struct Sweep<'a, Rows: Iterator> {
    generator: &'a Generator,
    operation: Operation,
    rows: std::iter::Peekable<Rows>,
    concurrency: usize,
    retries: Vec<Request>,
    retry_at_ns: u64,
    /// Rows taken from `rows`, how many of them have succeeded, and when that number last grew.
    started_count: usize,
    finished_count: usize,
    progress_ns: u64,
}

impl<'a, Rows: Iterator<Item = u32>> Sweep<'a, Rows> {
    pub fn new(generator: &'a Generator, operation: Operation, rows: Rows) -> Self {
        let limit = MAX_BYTES_IN_FLIGHT / generator.dataset.options.value_size.max;
        let options = &generator.options;
        let total = if operation == Operation::Load {
            options.load_concurrency
        } else {
            options.sweep_concurrency
        };
        let total = limit.min(total as usize);
        Self {
            generator,
            operation,
            rows: rows.peekable(),
            concurrency: (total / generator.options.threads as usize).max(1),
            retries: Vec::new(),
            retry_at_ns: 0,
            started_count: 0,
            finished_count: 0,
            progress_ns: 0,
        }
    }

    fn send_request(&self, worker: &mut Worker<'_>, row: u32) {
        let version = self.generator.oracle.get_floor(row);
        worker.tracker.single_request_count += 1;
        worker
            .send_request(Request { version, ..Request::new(self.operation, row, worker.now_ns) });
    }
}

impl<Rows: Iterator<Item = u32>> Source for Sweep<'_, Rows> {
    fn issue_requests(&mut self, worker: &mut Worker<'_>) -> anyhow::Result<Schedule> {
        ensure!(!worker.is_stop_requested(), "the phase was stopped");
        self.retries.append(&mut worker.tracker.failed_sweep_requests);
        let unfinished_count = worker.tracker.single_request_count + self.retries.len();
        if self.started_count - unfinished_count > self.finished_count {
            (self.finished_count, self.progress_ns) =
                (self.started_count - unfinished_count, worker.now_ns);
        }
        ensure!(
            worker.now_ns - self.progress_ns < STALL_LIMIT_S * 1_000_000_000,
            "no request succeeded for {STALL_LIMIT_S} s; {unfinished_count} rows fail, the last with {}",
            worker.tracker.last_error
        );
        if worker.now_ns >= self.retry_at_ns {
            self.retry_at_ns = worker.now_ns + RETRY_DELAY_NS;
            for request in std::mem::take(&mut self.retries) {
                self.send_request(worker, request.key_index);
            }
        }
        if self.rows.peek().is_none() {
            return Ok(if unfinished_count == 0 {
                Schedule::Finished
            } else {
                Schedule::AfterReply
            });
        }
        // Waiting for a quarter of the window keeps pipelines long.
        let free_count = self.concurrency - unfinished_count;
        if free_count < MAX_PIPELINE_LENGTH.min(self.concurrency.div_ceil(4)) {
            return Ok(Schedule::AfterReply);
        }
        for _ in 0..free_count.min(MAX_PIPELINE_LENGTH) {
            let Some(row) = self.rows.next() else { break };
            self.started_count += 1;
            self.send_request(worker, row);
        }
        Ok(Schedule::At(worker.now_ns))
    }
}
