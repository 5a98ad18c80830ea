//! `tierkv import` and `export`.

use std::path::PathBuf;

use anyhow::Result;
use tierkv_bulk::{ImportOptions, export_cluster, import_files};
use tierkv_runtime::Env;

use super::client::ClientOptions;
use super::options::StoreOptions;
use super::print_line;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    #[command(flatten)]
    options: ImportOptions,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// New or empty local directory for a manifest and one Parquet file per namespace
    #[arg(long, value_name = "DIR")]
    output: PathBuf,
}

pub fn run_import(args: ImportArgs) -> Result<()> {
    let connect = |address: &str, timeout| args.client.connect(address, timeout);
    let summary = import_files(&args.options, &args.address, &connect)?;
    print_line(summary)?;
    summary.check_success()
}

pub async fn run_export(args: ExportArgs) -> Result<()> {
    let env = Env::for_current_runtime();
    let store = args.location.open_store(&env).await?;
    let key_count = export_cluster(env, store, &args.output).await?;
    print_line(format!("Exported {key_count} keys. The files are outside the erasure deadline."))
}
