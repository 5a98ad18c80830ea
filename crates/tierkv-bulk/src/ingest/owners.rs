//! Sends the steps of `TIERKV INGEST` to the owner of a namespace, through failovers and outages.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tierkv_engine::{CommitRequest, IngestState, Source};
use tierkv_format::{NamespaceId, SlotMap};

use crate::slot_owners::{Connect, OwnerMap, is_transient};

/// A step fails after it has failed, or its verification has not advanced, for this long.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// The name of a state, and its two numbers.
type Reply = (String, u64, u64);

pub struct OwnerClient<'a> {
    pub(super) owners: OwnerMap<'a>,
    pub(super) slot_map: SlotMap,
    has_stalled: AtomicBool,
}

pub(super) fn create_command(step: &str, namespace: NamespaceId, numbers: &[u64]) -> redis::Cmd {
    redis::cmd("TIERKV").arg("INGEST").arg(step).arg(namespace).arg(numbers).clone()
}

impl<'a> OwnerClient<'a> {
    pub fn new(connect: &'a Connect<'a>, address: &str, slot_map: SlotMap) -> Result<Self> {
        Ok(Self { owners: OwnerMap::fetch(connect, address)?, slot_map, has_stalled: false.into() })
    }

    /// Returns whether a step has ended without a reply, so that it may have applied.
    pub fn has_stalled(&self) -> bool {
        self.has_stalled.load(Relaxed)
    }

    pub(super) fn get_first_slot(&self, namespace: NamespaceId) -> u16 {
        *self.slot_map.get_slots(namespace).start()
    }

    pub(super) fn begin_ingest(
        &self,
        namespace: NamespaceId,
        job_id: u64,
        source: Source,
    ) -> Result<IngestState> {
        let mut command = create_command("BEGIN", namespace, &[job_id, source.time_ms]);
        command.arg(source.accepts_lost_deletes.then_some("ACCEPTLOST"));
        command.arg(source.ignores_flushall.then_some("IGNOREFLUSH"));
        command.arg(source.restore_before_ms.map(|_| "RESTOREERASED"));
        let (state, ingest_id, remaining_ms) = self.send_step(namespace, &command)?;
        Ok(match &*state {
            "open" => {
                IngestState::Open { ingest_id, remaining_time: Duration::from_millis(remaining_ms) }
            }
            "busy" => IngestState::Busy { ingest_id },
            "committed" => IngestState::Committed,
            _ => bail!("the reply to TIERKV INGEST BEGIN has the unknown state {state:?}"),
        })
    }

    pub(super) fn commit_ingest(
        &self,
        namespace: NamespaceId,
        request: CommitRequest,
    ) -> Result<()> {
        match &*self.send_numbers("COMMIT", namespace, &request.list_arguments())?.0 {
            "committed" => Ok(()),
            state => bail!("the reply to TIERKV INGEST COMMIT has the unknown state {state:?}"),
        }
    }

    pub(super) fn abort_ingest(&self, namespace: NamespaceId, ingest_id: u64) -> Result<()> {
        self.send_numbers("ABORT", namespace, &[ingest_id]).map(drop)
    }

    /// Repeats `step` with the arguments `numbers` until its state is final.
    pub fn send_numbers(
        &self,
        step: &str,
        namespace: NamespaceId,
        numbers: &[u64],
    ) -> Result<Reply> {
        self.send_step(namespace, &create_command(step, namespace, numbers))
    }

    /// Repeats `command` until its state is final.
    fn send_step(&self, namespace: NamespaceId, command: &redis::Cmd) -> Result<Reply> {
        let (mut progress_time, mut verified_count) = (Instant::now(), 0);
        let slot = self.get_first_slot(namespace);
        loop {
            let error = match self.owners.query_owner(slot, command) {
                Ok((state, count, _)) if state == "verifying" => {
                    if count > verified_count {
                        (progress_time, verified_count) = (Instant::now(), count);
                    }
                    anyhow::anyhow!("it has verified {count} segments")
                }
                Err(error) if is_transient(&error) => error,
                result => return result,
            };
            if progress_time.elapsed() > STALL_TIMEOUT {
                self.has_stalled.store(true, Relaxed);
                return Err(error)
                    .context(format!("the owner made no progress for {STALL_TIMEOUT:?}"));
            }
        }
    }
}
