//! Makes the owners record the writes during an import without `--bulk` (L9).

use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};

use super::owners::create_command;
use super::{OwnerClient, run_in_parallel};

const CONCURRENT_REQUEST_COUNT: usize = 128;
/// Tracking also ends by itself, so an outage does not delay the result of the import for long.
const END_TIMEOUT: Duration = Duration::from_secs(10);

impl OwnerClient<'_> {
    /// Afterwards, no row of `job_id` replaces a write that was acknowledged from `start_time` on.
    /// If the rows `ignore_drops`, it fails after a drop or FLUSHALL since then, which they would undo.
    pub fn begin_write_tracking(
        &self,
        job_id: u64,
        start_time: Instant,
        ignore_drops: bool,
    ) -> Result<()> {
        let namespaces = 0..self.slot_map.get_namespace_count();
        run_in_parallel(namespaces, CONCURRENT_REQUEST_COUNT, |namespace, _| {
            let (_, cleared_count, _): (String, u64, u64) = match self
                .send_step_with_start(&mut None, "TRACK", namespace, job_id, start_time)
            {
                Err(error) if error.to_string().contains("expected TIERKV") => {
                    bail!("a node does not support TIERKV INGEST TRACK; upgrade all nodes first")
                }
                result => result.with_context(|| format!("namespace {namespace}"))?,
            };
            ensure!(
                !ignore_drops || cleared_count == 0,
                "a drop or a FLUSHALL may have run since the start, and --undo-flushall would undo it"
            );
            Ok(())
        })
    }

    pub fn end_write_tracking(&self, job_id: u64) -> Result<()> {
        let namespaces = 0..self.slot_map.get_namespace_count();
        run_in_parallel(namespaces, CONCURRENT_REQUEST_COUNT, |namespace, _| {
            let command = create_command("UNTRACK", namespace, &[job_id]);
            let slot = self.get_first_slot(namespace);
            match self.owners.query_with_retries(slot, &command, END_TIMEOUT) {
                // A node of an earlier release tracks nothing.
                Err(error) if error.to_string().contains("expected TIERKV") => Ok(()),
                result => result,
            }
        })
    }
}
