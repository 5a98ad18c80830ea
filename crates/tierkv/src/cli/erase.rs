//! `tierkv erase` and `erasure-report`.

use std::path::PathBuf;

use anyhow::Result;
use tierkv_bulk::{CaseOptions, EraseSummary, check_case, erase_case};

use super::client::ClientOptions;
use super::print_line;

#[derive(clap::Args)]
pub struct EraseArgs {
    /// Text file with one key on each line
    #[arg(long, value_name = "FILE")]
    keys_from: PathBuf,
    #[command(flatten)]
    target: CaseArgs,
}

#[derive(clap::Args)]
pub struct CaseArgs {
    #[command(flatten)]
    case: CaseOptions,
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

pub fn run_erase(EraseArgs { keys_from, target }: &EraseArgs) -> Result<()> {
    let connect = |address: &str, timeout| target.client.connect_for_writes(address, timeout);
    let EraseSummary { key_count, skipped_count, absent_count } =
        erase_case(keys_from, &target.case, &target.address, &connect)?;
    print_line(format!(
        "{key_count} keys are erased, {skipped_count} of them by an earlier run. {absent_count} had no row.\n\
         The keys and receipts are in {}. `tierkv erasure-report` shows when their bytes are gone.",
        target.case.get_path().display()
    ))
}

pub fn run_erasure_report(args: &CaseArgs) -> Result<()> {
    let connect = |address: &str, timeout| args.client.connect(address, timeout);
    let report = check_case(&args.case, &args.address, &connect)?;
    print_line(&report)?;
    report.check_complete()
}
