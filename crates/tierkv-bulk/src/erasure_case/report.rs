//! Checking the receipts of a case, and the report for an auditor.

use std::fmt;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use redis::Value;

use super::case_file::{CaseOptions, Entry};
use super::fetch_identity;
use super::requests::run_requests;
use crate::slot_owners::{ClusterIdentity, Connect, OwnerMap, describe_error};

#[derive(Clone, PartialEq)]
pub(super) enum ReceiptState {
    Complete,
    Pending,
    Failed(String),
}

/// Its `Display` output names the keys.
#[expect(missing_debug_implementations, reason = "keys appear in no Debug output")]
pub struct ErasureReport {
    case_id: String,
    cluster: ClusterIdentity,
    check_time: SystemTime,
    rows: Vec<(Entry, ReceiptState)>,
}

pub(super) fn check_receipts(
    owners: &OwnerMap<'_>,
    entries: &[Entry],
    options: &[&str],
) -> Result<Vec<ReceiptState>> {
    let requests: Vec<_> = entries
        .iter()
        .filter_map(|entry| {
            Some([&[entry.key.as_str(), entry.receipt.as_ref()?], options].concat())
        })
        .collect();
    let mut replies = run_requests(owners, "Checking receipts", "ERASURE", &requests)?.into_iter();
    let get_state = |entry: &Entry| match entry.receipt.as_ref().and_then(|_| replies.next()) {
        None => ReceiptState::Failed("no receipt; repeat `tierkv erase`".into()),
        Some(Value::SimpleString(state)) if state == "complete" => ReceiptState::Complete,
        Some(Value::SimpleString(state)) if state == "pending" => ReceiptState::Pending,
        Some(Value::ServerError(error)) => ReceiptState::Failed(describe_error(&error)),
        Some(_) => ReceiptState::Failed("the reply to ERASURE is malformed".into()),
    };
    Ok(entries.iter().map(get_state).collect())
}

pub fn check_case(
    options: &CaseOptions,
    address: &str,
    connect: &Connect<'_>,
) -> Result<ErasureReport> {
    let owners = OwnerMap::fetch(connect, address)?;
    let cluster = fetch_identity(address, connect)?;
    let case = options.read_case(&cluster.id)?.with_context(|| {
        format!(
            "{} does not exist; check --case and --case-directory",
            options.get_path().display()
        )
    })?;
    let check_time = SystemTime::now();
    let states = check_receipts(&owners, &case.entries, &[])?;
    let rows = case.entries.into_iter().zip(states).collect();
    Ok(ErasureReport { case_id: options.id.clone(), cluster, check_time, rows })
}

/// A receipt starts with the cluster's Unix time in milliseconds.
fn parse_receipt_time(receipt: &str) -> Option<SystemTime> {
    let seconds = receipt.split('-').next()?.parse::<u64>().ok()? / 1000;
    Some(UNIX_EPOCH + Duration::from_secs(u32::try_from(seconds).ok()?.into()))
}

impl ErasureReport {
    fn count_rows(&self, expected: &ReceiptState) -> usize {
        self.rows.iter().filter(|(_, state)| state == expected).count()
    }

    /// Fails unless every receipt is complete.
    pub fn check_complete(&self) -> Result<()> {
        let count = self.rows.len() - self.count_rows(&ReceiptState::Complete);
        ensure!(count == 0, "the erasure of {count} of {} keys is not complete", self.rows.len());
        Ok(())
    }
}

impl fmt::Display for ErasureReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_time = |time| humantime::format_rfc3339_seconds(time).to_string();
        let (key_count, cluster) = (self.rows.len(), &self.cluster);
        let complete_count = self.count_rows(&ReceiptState::Complete);
        let pending_count = self.count_rows(&ReceiptState::Pending);
        let failed_count = key_count - complete_count - pending_count;
        write!(
            formatter,
            "Erasure report\n\
             Case:     {}\n\
             Cluster:  {} at {}\n\
             Checked:  {}\n\
             Keys:     {key_count}: {complete_count} complete, {pending_count} pending, {failed_count} failed\n\n\
             complete: the key's data is gone from every object and cache of this cluster.\n\
             pending:  it is unreadable, and its bytes are still being removed.\n\
             Exports and other copies of the bucket are not covered.\n\n\
             {:<9} {:<21} {:<8} {:<39} KEY",
            self.case_id,
            cluster.id,
            cluster.store_location,
            format_time(self.check_time),
            "STATE",
            "ERASED",
            "HAD ROW",
            "RECEIPT",
        )?;
        for (entry, state) in &self.rows {
            let receipt = entry.receipt.as_deref().unwrap_or("-");
            let time = parse_receipt_time(receipt).map_or_else(|| "-".into(), format_time);
            let had_row =
                entry.had_row.map_or("unknown", |had_row| if had_row { "yes" } else { "no" });
            let (name, cause) = match state {
                ReceiptState::Complete => ("complete", String::new()),
                ReceiptState::Pending => ("pending", String::new()),
                ReceiptState::Failed(cause) => ("FAILED", format!("  ({cause})")),
            };
            // As a JSON string, a key cannot forge a line.
            let key = serde_json::Value::from(entry.key.as_str());
            write!(formatter, "\n{name:<9} {time:<21} {had_row:<8} {receipt:<39} {key}{cause}")?;
        }
        Ok(())
    }
}
