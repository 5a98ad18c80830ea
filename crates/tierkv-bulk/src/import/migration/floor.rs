//! Making the cluster refuse other imports while a migration is open, and older ones afterwards if its
//! source may have deleted data without a ledger entry (L5).

use std::sync::Mutex;
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use redis::ToRedisArgs;

use crate::import::generations::{CONCURRENT_REQUEST_COUNT, fetch_slot_map};
use crate::import::sender::STALL_TIMEOUT;
use crate::ingest::run_in_parallel;
use crate::slot_owners::{Connect, OwnerMap};

const MAX_FLOOR_WAIT: Duration = Duration::from_secs(5);

/// Opens `run_id` in every namespace, and ends an earlier run of `prefix`.
pub fn open_migration(owners: &OwnerMap<'_>, run_id: u64, prefix: &str) -> Result<()> {
    let digest =
        *blake3::hash(prefix.as_bytes()).as_bytes().first_chunk().expect("it has 32 bytes");
    send_to_all_owners(owners, "OPENMIGRATION", (run_id, u64::from_le_bytes(digest)))
        .context("cannot open the migration")?;
    Ok(())
}

pub fn close_migration(owners: &OwnerMap<'_>, run_id: u64, needs_floor: bool) -> Result<()> {
    let floor = send_to_all_owners(
        owners,
        "CLOSEMIGRATION",
        (run_id, needs_floor.then_some("RAISEFLOOR")),
    )?;
    if needs_floor { wait_for_floor(floor) } else { Ok(()) }
}

/// Ends all open migrations of the cluster, and raises the floor of their namespaces.
pub fn abort_migrations(address: &str, connect: &Connect<'_>) -> Result<()> {
    let owners = OwnerMap::fetch(connect, address)?;
    let floor = send_to_all_owners(&owners, "ABORTMIGRATIONS", None::<u64>);
    match floor.context("cannot abort the migrations")? {
        (0, _) => Ok(()),
        floor => wait_for_floor(floor),
    }
}

/// Prints the floor, and returns once the cluster accepts the current time as a source time.
fn wait_for_floor((earliest_ms, remaining_ms): (u64, u64)) -> Result<()> {
    let earliest_time = chrono::DateTime::from_timestamp_millis(earliest_ms as i64)
        .context("the ledger's floor is no valid time")?
        .to_rfc3339_opts(chrono::SecondsFormat::Millis, true);
    eprintln!(
        "The ledger may lack deletes of the source. An import now needs a --source-time from \
         {earliest_time}, or --accept-lost-deletes."
    );
    std::thread::sleep(Duration::from_millis(remaining_ms).min(MAX_FLOOR_WAIT));
    Ok(())
}

/// Sends `step` of `TIERKV INGEST` for each namespace, and returns the highest pair of numbers in the replies.
fn send_to_all_owners(
    owners: &OwnerMap<'_>,
    step: &str,
    arguments: impl ToRedisArgs + Sync,
) -> Result<(u64, u64)> {
    let (slot_map, highest) = (fetch_slot_map(owners)?, Mutex::new((0, 0)));
    run_in_parallel(0..slot_map.get_namespace_count(), CONCURRENT_REQUEST_COUNT, |namespace, _| {
        let (_, earliest_ms, remaining_ms): (String, u64, u64) = owners.query_with_retries(
            *slot_map.get_slots(namespace).start(),
            redis::cmd("TIERKV").arg(("INGEST", step, namespace, &arguments)),
            STALL_TIMEOUT,
        )?;
        let mut highest = highest.lock().expect("no thread panics");
        *highest = highest.max((earliest_ms, remaining_ms));
        Ok(())
    })
    .map_err(|error| match error.to_string().contains("expected TIERKV INGEST") {
        true => anyhow!("a node does not support TIERKV INGEST {step}; upgrade all nodes first"),
        false => error,
    })?;
    Ok(highest.into_inner().expect("no thread panics"))
}
