//! Sends the steps of `TIERKV INGEST` to the owner of a namespace, through failovers and outages.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tierkv_engine::{CommitRequest, IngestState, Source};
use tierkv_format::{NamespaceId, SlotMap};

use crate::slot_owners::{Connect, fetch_owners, is_transient};

/// Exceeds the node's own limit for one step.
const REPLY_TIMEOUT: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A step fails after it has failed, or its verification has not advanced, for this long.
const STALL_TIMEOUT: Duration = Duration::from_secs(300);

/// The name of a state, and its two numbers.
type Reply = (String, u64, u64);

pub struct OwnerClient<'a> {
    connect: &'a Connect<'a>,
    seed_address: String,
    slot_map: SlotMap,
    /// The owner's address by first slot.
    owners: Mutex<BTreeMap<u16, String>>,
    has_stalled: AtomicBool,
}

fn create_command(step: &str, namespace: NamespaceId, numbers: &[u64]) -> redis::Cmd {
    redis::cmd("TIERKV").arg("INGEST").arg(step).arg(namespace).arg(numbers).clone()
}

impl<'a> OwnerClient<'a> {
    pub fn new(connect: &'a Connect<'a>, address: &str, slot_map: SlotMap) -> Result<Self> {
        let owners = fetch_owners(connect, address)?.into();
        Ok(Self {
            connect,
            seed_address: address.into(),
            slot_map,
            owners,
            has_stalled: false.into(),
        })
    }

    /// Returns whether a step has ended without a reply, so that it may have applied.
    pub fn has_stalled(&self) -> bool {
        self.has_stalled.load(Relaxed)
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
        CommitRequest { job_id, index }: CommitRequest,
    ) -> Result<()> {
        let numbers = [job_id, index.id.epoch, index.id.random, index.length, index.checksum];
        match &*self.send_step(namespace, &create_command("COMMIT", namespace, &numbers))?.0 {
            "committed" => Ok(()),
            state => bail!("the reply to TIERKV INGEST COMMIT has the unknown state {state:?}"),
        }
    }

    pub(super) fn abort_ingest(&self, namespace: NamespaceId, ingest_id: u64) -> Result<()> {
        self.send_step(namespace, &create_command("ABORT", namespace, &[ingest_id])).map(drop)
    }

    /// Repeats `command` until its state is final.
    fn send_step(&self, namespace: NamespaceId, command: &redis::Cmd) -> Result<Reply> {
        let (mut progress_time, mut verified_count) = (Instant::now(), 0);
        loop {
            let error = match self.send_once(namespace, command) {
                Ok((state, count, _)) if state == "verifying" => {
                    if count > verified_count {
                        (progress_time, verified_count) = (Instant::now(), count);
                    }
                    anyhow::anyhow!("it has verified {count} segments")
                }
                Err(error) if is_transient(&error) => {
                    std::thread::sleep(RETRY_DELAY);
                    self.reload_owners();
                    error
                }
                result => return result,
            };
            if progress_time.elapsed() > STALL_TIMEOUT {
                self.has_stalled.store(true, Relaxed);
                return Err(error)
                    .context(format!("the owner made no progress for {STALL_TIMEOUT:?}"));
            }
        }
    }

    fn send_once(&self, namespace: NamespaceId, command: &redis::Cmd) -> Result<Reply> {
        let address = {
            let (owners, slots) =
                (self.owners.lock().expect("no thread panics"), self.slot_map.get_slots(namespace));
            owners.range(..=slots.start()).next_back().expect("slot 0 has an owner").1.clone()
        };
        Ok(command.query(&mut (self.connect)(&address, REPLY_TIMEOUT)?)?)
    }

    fn reload_owners(&self) {
        let mut addresses: BTreeSet<_> =
            self.owners.lock().expect("no thread panics").values().cloned().collect();
        addresses.insert(self.seed_address.clone());
        if let Some(owners) =
            addresses.iter().find_map(|address| fetch_owners(self.connect, address).ok())
        {
            *self.owners.lock().expect("no thread panics") = owners;
        }
    }
}
