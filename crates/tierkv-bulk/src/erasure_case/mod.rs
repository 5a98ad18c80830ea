//! Erasing a customer's keys as one case, and keeping the receipts. See `docs/guide/erasure.md`.

mod case_file;
mod key_list;
mod report;
mod requests;

use std::collections::HashSet;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use redis::Value;

pub use self::case_file::CaseOptions;
use self::case_file::{Case, Entry};
pub use self::report::{ErasureReport, check_case};
use self::report::{ReceiptState, check_receipts};
use self::requests::run_requests;
use crate::slot_owners::{ClusterIdentity, Connect, OwnerMap, describe_error, parse_identity};

const MAX_KEY_COUNT: usize = 1_000_000;
const INFO_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub struct EraseSummary {
    /// The distinct keys in the list.
    pub key_count: usize,
    /// Those that already had a valid receipt in the case.
    pub skipped_count: usize,
    /// Those that had no row when they were erased.
    pub absent_count: usize,
}

fn fetch_identity(address: &str, connect: &Connect<'_>) -> Result<ClusterIdentity> {
    let info: redis::InfoDict =
        redis::cmd("INFO").arg("server").query(&mut connect(address, INFO_TIMEOUT)?)?;
    parse_identity(&info, address)
}

/// Adds the keys in the file at `key_path` to the case, and erases those that lack a valid receipt or
/// were unblocked or changed since.
pub fn erase_case(
    key_path: &Path,
    options: &CaseOptions,
    address: &str,
    connect: &Connect<'_>,
) -> Result<EraseSummary> {
    let keys = key_list::read_key_list(key_path)
        .with_context(|| format!("cannot read {}, so nothing was erased", key_path.display()))?;
    let owners = OwnerMap::fetch(connect, address)?;
    let cluster_id = fetch_identity(address, connect)?.id;
    let _lock = options.lock_case()?;
    let mut case = options.read_case(&cluster_id)?.unwrap_or_else(|| Case::new(cluster_id));
    let mut known_keys: HashSet<_> = case.entries.iter().map(|entry| entry.key.clone()).collect();
    let new_keys = keys.iter().filter(|key| known_keys.insert((*key).clone()));
    case.entries.extend(new_keys.map(|key| Entry {
        key: key.clone(),
        had_row: None,
        receipt: None,
    }));
    ensure!(case.entries.len() <= MAX_KEY_COUNT, "a case has at most {MAX_KEY_COUNT} keys");
    // From here on, a report fails until these keys are erased.
    options.write_case(&case)?;

    let keys = HashSet::<_>::from_iter(keys);
    let states = check_receipts(&owners, &case.entries, &["BLOCKED"])?;
    let indexes: Vec<_> = (0..states.len())
        .filter(|index| matches!(states[*index], ReceiptState::Failed(_)))
        .filter(|index| keys.contains(&case.entries[*index].key))
        .collect();
    let run_command = |case: &Case, phase, name| {
        let requests = indexes.iter().map(|index| vec![case.entries[*index].key.as_str()]);
        run_requests(&owners, phase, name, &requests.collect::<Vec<_>>())
            .context("repeat this command, which is safe")
    };
    for (index, reply) in indexes.iter().zip(run_command(&case, "Reading keys", "EXISTS")?) {
        let entry = &mut case.entries[*index];
        // An unacknowledged ERASE would make the former receipt valid again.
        entry.receipt = None;
        if let Value::Int(count) = reply {
            entry.had_row = entry.had_row.max(Some(count > 0));
        }
    }
    options.write_case(&case)?;

    let mut errors = Vec::new();
    for (index, reply) in indexes.iter().zip(run_command(&case, "Erasing", "ERASE")?) {
        match reply {
            Value::ServerError(error) => errors.push(error),
            reply => case.entries[*index].receipt = Some(redis::from_redis_value(reply)?),
        }
    }
    options.write_case(&case)?;
    if let Some(error) = errors.first() {
        bail!("{} of {} keys were not erased: {}", errors.len(), keys.len(), describe_error(error));
    }
    let absent_entries = case.entries.iter().filter(|entry| entry.had_row == Some(false));
    Ok(EraseSummary {
        key_count: keys.len(),
        skipped_count: keys.len() - indexes.len(),
        absent_count: absent_entries.filter(|entry| keys.contains(&entry.key)).count(),
    })
}
