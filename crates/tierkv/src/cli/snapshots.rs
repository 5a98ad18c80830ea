//! `tierkv snapshot`.

use std::ffi::OsString;
use std::os::unix::ffi::OsStringExt;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::builder::{OsStringValueParser, TypedValueParser};
use tierkv_admin::SnapshotInfo;

use super::admin::open_admin;
use super::options::StoreOptions;
use super::owners::OwnerOptions;
use super::print_line;

/// The start of a key, in any encoding.
pub type Prefix = Vec<u8>;

/// The end of the year 9999, after which RFC 3339 has no time.
const MAX_TIME_MS: u64 = 253_402_300_799_000;

#[derive(clap::Subcommand)]
pub enum SnapshotCommand {
    /// Take a snapshot with every acknowledged write, and print its ID
    Create {
        #[command(flatten)]
        location: StoreOptions,
        #[command(flatten)]
        owners: OwnerOptions,
    },
    /// List the snapshots, oldest first
    List {
        #[command(flatten)]
        location: StoreOptions,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete a snapshot before it expires
    Delete {
        /// The snapshot
        #[arg(value_parser = parse_snapshot_id, required_unless_present = "snapshot")]
        id: Option<u64>,
        /// The same as ID
        #[arg(long, value_name = "ID", value_parser = parse_snapshot_id, conflicts_with = "id")]
        snapshot: Option<u64>,
        #[command(flatten)]
        location: StoreOptions,
        #[command(flatten)]
        owners: OwnerOptions,
    },
}

/// An empty prefix is most likely an unset variable, and would select every key.
pub fn create_prefix_parser() -> impl TypedValueParser<Value = Prefix> {
    OsStringValueParser::new().try_map(|text: OsString| match text.into_vec() {
        prefix if prefix.is_empty() || prefix.ends_with(b"*") => {
            Err("expected a literal prefix such as card: that is not empty and has no final *")
        }
        prefix => Ok(prefix),
    })
}

pub fn parse_snapshot_id(text: &str) -> Result<u64, &'static str> {
    let time = humantime::parse_rfc3339(text.trim())
        .ok()
        .and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    time.map(|time| time.as_millis() as u64)
        .ok_or("expected an ID from `tierkv snapshot list`, such as 2026-05-01T08:00:00Z")
}

pub fn format_time(time_ms: u64) -> String {
    let time = UNIX_EPOCH + Duration::from_millis(time_ms.min(MAX_TIME_MS));
    humantime::format_rfc3339_millis(time).to_string().replace(".000Z", "Z")
}

fn format_row([id, kind, end, expiry, changed, state]: [&str; 6]) -> String {
    format!("{id:24}  {kind:9}  {end:20}  {expiry:20}  {changed:>13}  {state}")
}

fn describe_snapshot(snapshot: &SnapshotInfo) -> String {
    format_row([
        &format_time(snapshot.id),
        if snapshot.is_scheduled { "scheduled" } else { "manual" },
        &format_time(snapshot.end_ms.next_multiple_of(1000)),
        &format_time(snapshot.expiry_ms / 1000 * 1000),
        &ByteSize(snapshot.changed_bytes).to_string(),
        &match snapshot.missing_namespace_count {
            0 => "ready".into(),
            count => format!("unusable: {count} namespaces lack it"),
        },
    ])
}

pub async fn run_snapshot_command(command: SnapshotCommand, start_time: Instant) -> Result<()> {
    match command {
        SnapshotCommand::Create { location, owners } => {
            let admin = open_admin(&location).await?;
            let owners = owners.connect(&admin, start_time).await?;
            print_line(format_time(admin.create_snapshot(&owners).await?))
        }
        SnapshotCommand::List { location, json: false } => {
            let snapshots = open_admin(&location).await?.list_snapshots().await?;
            print_line(format_row([
                "ID",
                "KIND",
                "NO WRITE AFTER",
                "EXPIRES",
                "WRITTEN SINCE",
                "STATE",
            ]))?;
            snapshots.iter().map(describe_snapshot).try_for_each(print_line)
        }
        SnapshotCommand::List { location, json: true } => {
            let snapshots = open_admin(&location).await?.list_snapshots().await?;
            let mut list = serde_json::to_value(&snapshots)?;
            for (index, snapshot) in snapshots.iter().enumerate() {
                list[index]["id"] = format_time(snapshot.id).into();
            }
            print_line(format!("{list:#}"))
        }
        SnapshotCommand::Delete { id, snapshot, location, owners } => {
            let (id, admin) =
                (id.or(snapshot).context("expected an ID")?, open_admin(&location).await?);
            if admin.list_snapshots().await?.iter().all(|snapshot| snapshot.id != id) {
                return print_line(format!("There is no snapshot {}.", format_time(id)));
            }
            admin.delete_snapshot(&owners.connect(&admin, start_time).await?, id).await?;
            print_line(format!("Deleted snapshot {}.", format_time(id)))
        }
    }
}
