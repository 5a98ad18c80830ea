//! `tierkv restore`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Result, ensure};
use tierkv_admin::{Admin, KeyOutcome, RestoreOptions, RestoreSummary};
use tierkv_bulk::Progress;

use super::admin::open_admin;
use super::ledger_key::read_ledger_key;
use super::options::StoreOptions;
use super::owners::OwnerOptions;
use super::print_line;
use super::snapshots::{Prefix, create_prefix_parser, parse_snapshot_id};

#[derive(clap::Args)]
pub struct RestoreArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// An ID from `tierkv snapshot list`
    #[arg(long, value_name = "ID", value_parser = parse_snapshot_id)]
    snapshot: u64,
    /// Restore only the keys that start with this text
    #[arg(long, value_parser = create_prefix_parser())]
    prefix: Option<Prefix>,
    /// Also restore the snapshot's TTLs, and what a later TTL, a trim or `import --replace` has removed. Deletes stay
    #[arg(long)]
    include_absent: bool,
    /// End an unfinished bulk import that blocks the restore
    #[arg(long)]
    abort_import: bool,
    /// Also print each affected key, which may be personal data
    #[arg(long)]
    keys: bool,
    /// The ledger key, if the cluster keeps it outside the bucket
    #[arg(long, value_name = "FILE")]
    ledger_key_file: Option<PathBuf>,
    /// Carry out the plan
    #[arg(long)]
    apply: bool,
    #[command(flatten)]
    owners: OwnerOptions,
}

fn print_key(outcome: KeyOutcome, key: &[u8]) {
    // The summary reports a closed output, once the restore is complete.
    let _ = print_line(format!("{} {}", format!("{outcome:?}").to_lowercase(), key.escape_ascii()));
}

fn print_summary(summary: &RestoreSummary, is_applied: bool) -> Result<()> {
    let [restored_count, removed_count] =
        [KeyOutcome::Restored, KeyOutcome::Removed].map(|outcome| summary.get_key_count(outcome));
    print_line(match is_applied {
        true => format!("Restored {restored_count} keys and removed {removed_count}."),
        false => {
            format!("The restore would restore {restored_count} keys and remove {removed_count}.")
        }
    })?;
    for (outcome, text) in [
        (
            KeyOutcome::Concurrent,
            "were written during the restore, and are NOT restored. Pause their writers and repeat it.",
        ),
        (
            KeyOutcome::Deleted,
            "were deleted or erased, in whole or in part. That data stays absent.",
        ),
        (
            KeyOutcome::Absent,
            "have a shorter TTL, or lost data to a TTL, a trim or a replacement of the whole value. Only --include-absent undoes that.",
        ),
        (
            KeyOutcome::Rewritten,
            "were deleted and written again, in whole or in part. That data keeps its later value.",
        ),
    ] {
        if let count @ 1.. = summary.get_key_count(outcome) {
            print_line(format!("{count} keys {text}"))?;
        }
    }
    Ok(())
}

pub async fn run_restore(args: RestoreArgs, start_time: Instant) -> Result<()> {
    let ledger_key = args.ledger_key_file.as_deref().map(read_ledger_key).transpose()?;
    let admin = Admin { ledger_key, ..open_admin(&args.location).await? };
    let options = RestoreOptions {
        snapshot_id: args.snapshot,
        prefix: args.prefix.unwrap_or_default(),
        includes_absent: args.include_absent,
        aborts_import: args.abort_import,
        report_key: args.keys.then_some(print_key),
    };
    if !args.apply {
        let progress = Progress::new("Comparing", admin.cluster_record.namespace_count.into());
        let summary =
            admin.plan_restore(&options, move |count| progress.set_position(count as u64)).await?;
        print_summary(&summary, false)?;
        return print_line("Nothing was changed. Repeat this command with --apply.");
    }
    let summary =
        admin.apply_restore(&options, &args.owners.connect(&admin, start_time).await?).await?;
    print_summary(&summary, true)?;
    let rewritten_count = summary.get_key_count(KeyOutcome::Rewritten);
    ensure!(
        rewritten_count == 0,
        "{rewritten_count} keys keep a value from after the snapshot, because their old one was deleted; --keys lists them"
    );
    Ok(())
}
