//! Phases that send one request per row, in a closed loop, and repeat it until it succeeds.

use anyhow::ensure;

use super::checker::Checker;
use super::dataset::{Dataset, RowId};
use super::event_loop::Source;
use super::history::WriteKind;
use super::sender::{ReadPurpose, Sender, Write};
use super::table::WHOLE_ROW;
use crate::worker::Schedule;

const RETRY_DELAY_NS: u64 = 200_000_000;
const STALL_LIMIT_S: u64 = 60;
/// Limits on one thread's requests in flight.
const MAX_WRITE_COUNT: usize = 32 << 10;
const MAX_READ_COUNT: usize = 256;
const MAX_BYTES_IN_FLIGHT: f64 = 16e6;
const MAX_PIPELINE_LENGTH: usize = 512;

#[derive(Clone, Copy)]
pub enum SweepKind {
    Write,
    Read,
}

pub struct Sweep<'a> {
    dataset: &'a Dataset,
    kind: SweepKind,
    /// In reverse order.
    remaining_rows: Vec<RowId>,
    resume_at_ns: u64,
    /// The lowest number of unfinished rows so far, and when it was reached.
    min_unfinished_count: usize,
    progress_ns: u64,
}

impl<'a> Sweep<'a> {
    pub fn new(dataset: &'a Dataset, kind: SweepKind, mut rows: Vec<RowId>) -> Self {
        rows.reverse();
        Self {
            dataset,
            kind,
            remaining_rows: rows,
            resume_at_ns: 0,
            min_unfinished_count: usize::MAX,
            progress_ns: 0,
        }
    }
}

impl Source for Sweep<'_> {
    fn issue_requests(
        &mut self,
        sender: &mut Sender<'_>,
        checker: &mut Checker<'_>,
        now_ns: u64,
    ) -> anyhow::Result<Schedule> {
        if !checker.failed_requests.is_empty() {
            self.remaining_rows.extend(checker.failed_requests.drain(..).map(|request| request.id));
            self.resume_at_ns = now_ns + RETRY_DELAY_NS;
        }
        let pending_count = sender.count_pending_requests();
        let unfinished_count = self.remaining_rows.len() + pending_count;
        if unfinished_count < self.min_unfinished_count {
            (self.min_unfinished_count, self.progress_ns) = (unfinished_count, now_ns);
        }
        ensure!(
            now_ns - self.progress_ns < STALL_LIMIT_S * 1_000_000_000,
            "no request succeeded for {STALL_LIMIT_S} s; the last error was {:?}",
            checker.last_error
        );
        let Some(next) = self.remaining_rows.last() else {
            return Ok(if pending_count == 0 { Schedule::Finished } else { Schedule::AfterReply });
        };
        if now_ns < self.resume_at_ns {
            return Ok(Schedule::At(self.resume_at_ns));
        }
        let row_bytes = self.dataset.get_table(next.table_index).spec.get_row_bytes();
        let window = match self.kind {
            SweepKind::Write => MAX_WRITE_COUNT,
            SweepKind::Read => MAX_READ_COUNT,
        };
        let window = window.min((MAX_BYTES_IN_FLIGHT / row_bytes).ceil() as usize);
        let length = MAX_PIPELINE_LENGTH.min(window.div_ceil(8));
        if pending_count + length > window {
            return Ok(Schedule::AfterReply);
        }
        sender.select_read_connections();
        sender.select_write_connections();
        for id in std::iter::from_fn(|| self.remaining_rows.pop()).take(length) {
            match self.kind {
                SweepKind::Read => sender.send_row_read(id, WHOLE_ROW, ReadPurpose::Sweep, now_ns),
                SweepKind::Write => sender
                    .send_write(Write { id, kind: WriteKind::Whole, has_expiry: false }, now_ns),
            }
        }
        Ok(Schedule::At(now_ns))
    }
}
