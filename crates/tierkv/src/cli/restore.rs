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
    /// Also undo the TTLs that were shortened since the snapshot, and restore what they or an import have removed. Deletes and trims stay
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
            KeyOutcome::Deleted,
            "were deleted, erased or trimmed, in whole or in part. That data stays absent.",
        ),
        (
            KeyOutcome::Rewritten,
            "were deleted or trimmed and written again, in whole or in part. That data keeps its later value.",
        ),
        (
            KeyOutcome::Absent,
            "have a shorter TTL, are absent, or may have lost data to a shorter TTL. Only --include-absent undoes that.",
        ),
        (
            KeyOutcome::Renewed,
            "have outlived a TTL of the snapshot, in whole or in part. That data keeps its current state.",
        ),
        (
            KeyOutcome::Moved,
            "are left, because they may hold the only copy of data that was renamed or moved.",
        ),
        (
            KeyOutcome::Trimmed,
            "are left, because it is unknown what a large trim, or a write just before a promotion, has removed.",
        ),
        (
            KeyOutcome::Ambiguous,
            "are lists that are left, because it is unknown which elements were removed and which overwritten.",
        ),
        (
            KeyOutcome::Oversized,
            "are left, because their restored and their later data together exceed 16 MiB.",
        ),
        (KeyOutcome::Corrupt, "are left, because their versions in the snapshot are corrupt."),
        (
            KeyOutcome::Concurrent,
            "were written during the restore, and may not be restored. Pause their writers and repeat it.",
        ),
    ] {
        if let count @ 1.. = summary.get_key_count(outcome) {
            print_line(format!("{count} keys {text}"))?;
        }
    }
    if let count @ 1.. = summary.skipped_namespace_count {
        print_line(format!(
            "An earlier run has restored {count} namespaces, in which the snapshot has ended since. It may have left some of their keys."
        ))?;
    }
    if summary.has_dropped_keys {
        print_line("The keys that `tierkv drop` has deleted stay absent, and are not counted.")?;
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
    ensure!(
        summary.is_complete(),
        "some keys are not restored, for the reasons above; --keys lists them"
    );
    Ok(())
}
