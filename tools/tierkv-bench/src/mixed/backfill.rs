//! A backfill that only the server slows: it rewrites the first table in a closed loop.

use std::time::Duration;

use super::checker::Checker;
use super::dataset::{Dataset, Partition, RowId};
use super::event_loop::Source;
use super::history::WriteKind;
use super::sender::{Sender, Write};
use crate::worker::Schedule;

const MAX_PIPELINE_LENGTH: usize = 512;

#[derive(Clone, Copy, Debug)]
pub struct BackfillLoad {
    /// Writes in flight, over all threads.
    pub concurrency: usize,
    pub duration: Duration,
}

pub struct UnthrottledBackfill {
    partition: Partition,
    row_count: u32,
    next_row: u32,
    max_pending_count: usize,
    end_ns: u64,
}

impl UnthrottledBackfill {
    pub fn new(dataset: &Dataset, partition: Partition, load: BackfillLoad) -> Self {
        Self {
            partition,
            row_count: dataset.get_table(0).spec.row_count,
            next_row: 0,
            max_pending_count: load.concurrency.div_ceil(partition.count),
            end_ns: load.duration.as_nanos() as u64,
        }
    }
}

impl Source for UnthrottledBackfill {
    fn issue_requests(
        &mut self,
        sender: &mut Sender<'_>,
        checker: &mut Checker<'_>,
        now_ns: u64,
    ) -> anyhow::Result<Schedule> {
        checker.failed_requests.clear();
        let length = MAX_PIPELINE_LENGTH.min(self.max_pending_count);
        if now_ns >= self.end_ns {
            return Ok(Schedule::Finished);
        } else if sender.count_pending_requests() + length > self.max_pending_count {
            return Ok(Schedule::AfterReply);
        }
        sender.select_write_connections();
        for _ in 0..length * self.partition.count {
            let id = RowId { table_index: 0, row: self.next_row };
            self.next_row = (self.next_row + 1) % self.row_count;
            if self.partition.contains(id.row) {
                sender.send_write(Write { id, kind: WriteKind::Whole, has_expiry: false }, now_ns);
            }
        }
        Ok(Schedule::At(now_ns))
    }
}
