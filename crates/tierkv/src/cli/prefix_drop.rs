//! `tierkv drop`.

use std::time::Instant;

use anyhow::{Result, ensure};
use tierkv_format::dropped_prefix::MAX_PREFIX_BYTES;

use super::admin::open_admin;
use super::options::StoreOptions;
use super::owners::OwnerOptions;
use super::print_line;
use super::snapshots::{Prefix, create_prefix_parser};

#[derive(clap::Args)]
pub struct DropArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// Delete the keys that start with this text. It stays in the manifests, so it must not be personal data
    #[arg(long, value_parser = create_prefix_parser())]
    prefix: Prefix,
    /// Carry out the plan
    #[arg(long)]
    apply: bool,
    #[command(flatten)]
    owners: OwnerOptions,
}

pub async fn run_drop(
    DropArgs { location, prefix, apply, owners }: DropArgs,
    start_time: Instant,
) -> Result<()> {
    ensure!(prefix.len() <= MAX_PREFIX_BYTES, "--prefix exceeds {MAX_PREFIX_BYTES} bytes");
    let (admin, text) = (open_admin(&location).await?, String::from_utf8_lossy(&prefix));
    if !apply {
        let (matching_count, sampled_count) = admin.sample_prefix(&prefix).await?;
        return print_line(format!(
            "The drop would delete every key that starts with {text:?}: {matching_count} of a sample of \
             {sampled_count} keys.\nNothing was changed. Repeat this command with --apply."
        ));
    }
    admin.drop_prefix(&owners.connect(&admin, start_time).await?, &prefix).await?;
    print_line(format!("Deleted every key that starts with {text:?}."))
}
