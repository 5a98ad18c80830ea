//! Finds the keys that were written between the start of this process and the barriers (I7).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use redis::FromRedisValue;
use tierkv_format::{NamespaceId, Position};

use super::owners::{STALL_TIMEOUT, create_command};
use super::{CONCURRENT_REQUEST_COUNT, OwnerClient, run_in_parallel};
use crate::Connection;
use crate::slot_owners::is_transient;

/// The fastest of these replies determines the error of the start time.
const CLOCK_SAMPLE_COUNT: usize = 16;

/// Returns a lower bound on the node's clock at `start_time`, in microseconds.
fn fetch_start_us(
    connection: &mut Connection,
    namespace: NamespaceId,
    start_time: Instant,
) -> Result<u64> {
    let (command, mut start_us) = (create_command("CLOCK", namespace, &[]), 0);
    for _ in 0..CLOCK_SAMPLE_COUNT {
        let (_, clock_us, _): (String, u64, u64) = match command.query(connection) {
            Err(error)
                if error.detail().is_some_and(|text| text.starts_with("expected TIERKV")) =>
            {
                bail!("a node does not support TIERKV INGEST CLOCK; upgrade all nodes first")
            }
            reply => reply?,
        };
        start_us = start_us.max(clock_us.saturating_sub(start_time.elapsed().as_micros() as u64));
    }
    Ok(start_us)
}

impl OwnerClient<'_> {
    /// Returns the positions of the keys that were written from `start_time` on, and that the rows
    /// of `ingest_ids` would replace.
    pub fn fetch_early_writes(
        &self,
        ingest_ids: &BTreeMap<NamespaceId, u64>,
        start_time: Instant,
    ) -> Result<BTreeSet<Position>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (namespace, ingest_id) in ingest_ids {
            let address = self.owners.get_owner(self.get_first_slot(*namespace));
            groups.entry(address).or_default().push((*namespace, *ingest_id));
        }
        let positions = Mutex::new(BTreeSet::new());
        run_in_parallel(groups.into_values(), CONCURRENT_REQUEST_COUNT, |group, _| {
            let mut session = None;
            group.into_iter().try_for_each(|(namespace, ingest_id)| {
                let bytes: Vec<u8> = (self.send_step_with_start(
                    &mut session,
                    "WRITES",
                    namespace,
                    ingest_id,
                    start_time,
                ))
                .with_context(|| format!("namespace {namespace}"))?;
                let (words, rest) = bytes.as_chunks();
                ensure!(rest.is_empty(), "the reply to TIERKV INGEST WRITES is malformed");
                let mut positions = positions.lock().expect("no thread panics");
                positions.extend(words.iter().copied().map(u64::from_le_bytes));
                Ok(())
            })
        })?;
        Ok(positions.into_inner().expect("no thread panics"))
    }

    /// Sends `step` with `id` and the owner's clock at `start_time`.
    /// `session` is a connection, and the clock of its node's process at `start_time`.
    pub(super) fn send_step_with_start<T: FromRedisValue>(
        &self,
        session: &mut Option<(Connection, u64)>,
        step: &str,
        namespace: NamespaceId,
        id: u64,
        start_time: Instant,
    ) -> Result<T> {
        let (slot, first_attempt_time) = (self.get_first_slot(namespace), Instant::now());
        let mut query_owner = || {
            let (mut connection, start_us) = match session.take() {
                Some(session) => session,
                None => {
                    let mut connection = self.owners.connect_to_owner(slot)?;
                    let start_us = fetch_start_us(&mut connection, namespace, start_time)?;
                    (connection, start_us)
                }
            };
            let command = create_command(step, namespace, &[id, start_us]);
            let reply = command.query(&mut connection)?;
            *session = Some((connection, start_us));
            anyhow::Ok(reply)
        };
        loop {
            match query_owner() {
                Err(error)
                    if is_transient(&error) && first_attempt_time.elapsed() < STALL_TIMEOUT =>
                {
                    self.owners.reload_after_failure(slot)
                }
                result => return result,
            }
        }
    }
}
