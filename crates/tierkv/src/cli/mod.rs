//! The subcommands.

mod admin;
mod backup;
mod bulk;
mod client;
mod client_connection;
mod cluster_check;
mod cluster_settings;
mod dev;
mod erase;
mod generate;
mod init;
mod ledger_key;
mod logging;
mod migrate;
mod node;
mod options;
mod owners;
mod paths;
mod prefix_drop;
#[cfg(test)]
mod reference;
mod removed_settings;
mod restore;
mod serve;
mod settings;
mod snapshots;
mod status;
mod system;
mod upgrade;
mod values;

use std::ffi::OsString;
use std::io::Write;

use anyhow::Result;
use clap::{ArgMatches, CommandFactory, FromArgMatches, Parser};

pub use self::settings::summarize_error;

#[derive(Parser)]
#[command(name = "tierkv", version, about)]
enum Command {
    /// Start a local cluster on the S3 stand-in
    Dev(dev::DevArgs),
    /// Check a bucket and create a cluster in it
    Init(init::InitArgs),
    /// Run a node
    #[command(args_override_self = true, after_help = options::SETTINGS_HELP)]
    Serve(Box<serve::ServeArgs>),
    /// Show the nodes and namespaces of a running cluster
    Status(status::StatusArgs),
    /// Watch load and latency by node, namespace, slot and user
    Top(status::TopArgs),
    /// Show or change the settings that all nodes share
    Configure(cluster_settings::ConfigureArgs),
    /// Enable the newest format, once every node runs this release
    Upgrade(upgrade::UpgradeArgs),
    /// Make the deletion ledger use a key that is kept outside the bucket
    LedgerKey(ledger_key::LedgerKeyArgs),
    /// Remove a node from the cluster
    #[command(subcommand)]
    Node(node::NodeCommand),
    /// Read and check every object that the manifests name
    Verify(admin::VerifyArgs),
    /// Describe the stored manifests and segments
    Inspect(admin::InspectArgs),
    /// Plan and apply the repair of lost or damaged objects
    Repair(admin::RepairArgs),
    /// Create, list and delete snapshots
    #[command(subcommand)]
    Snapshot(snapshots::SnapshotCommand),
    /// Undo the overwrites and inserts since a snapshot, beside live traffic
    Restore(restore::RestoreArgs),
    /// Delete all keys with a prefix, in seconds
    Drop(prefix_drop::DropArgs),
    /// Copy the cluster to a second bucket, once or continuously
    Backup(backup::BackupArgs),
    /// Make a backup a cluster
    Promote(backup::PromoteArgs),
    /// Load Parquet, CSV or JSON Lines files into hashes or strings
    Import(Box<bulk::ImportArgs>),
    /// Copy a live Redis or Valkey, follow its changes, and compare the two sides
    Migrate(migrate::MigrateArgs),
    /// Load the keys with a prefix into the SSD caches, as hot rows
    Warm(bulk::WarmArgs),
    /// Write the current data or a snapshot to Parquet files
    Export(bulk::ExportArgs),
    /// Erase a list of keys as one case, and save the receipts
    Erase(erase::EraseArgs),
    /// Check the receipts of a case, and print a report. Fails unless all are complete
    ErasureReport(erase::CaseArgs),
    /// Run the fraud-scoring job against a Redis-protocol server or cluster, and check every answer
    Bench(Box<tierkv_bench::Args>),
    /// Build a checkable data set of any size into a new cluster, for `bench --generated`
    Generate(generate::GenerateArgs),
    /// Check the promises on real processes under faults
    Check(Box<tierkv_check::Args>),
    /// Run the S3 stand-in
    S3sim(tierkv_s3sim::Args),
    /// Join several S3 stand-ins into one store
    S3simRouter(tierkv_s3sim::RouterArgs),
    /// Print a shell completion script
    Completions { shell: clap_complete::Shell },
}

/// Reads the flags, the variables and the configuration file.
fn parse_arguments(arguments: &[OsString]) -> Result<ArgMatches> {
    let command = settings::apply_settings(Command::command(), arguments)?;
    let matches = command.try_get_matches_from(arguments)?;
    paths::refuse_urls(&matches)?;
    Ok(matches)
}

fn list_serve_settings(matches: &ArgMatches) -> Vec<(String, String)> {
    settings::list_effective_settings(
        matches.subcommand_matches("serve").expect("serve was selected"),
    )
}

pub fn run_command(arguments: Vec<OsString>) -> Result<()> {
    let main_time = std::time::Instant::now();
    let matches = parse_arguments(&arguments)?;
    system::raise_open_file_limit()?;
    system::reserve_file_descriptors();
    match Command::from_arg_matches(&matches)? {
        Command::Dev(args) => block_on(dev::run_dev(args)),
        Command::Init(args) => block_on(init::run_init(args)),
        Command::Serve(args) => {
            let read_settings = move || Ok(list_serve_settings(&parse_arguments(&arguments)?));
            serve::run_serve(*args, list_serve_settings(&matches), Box::new(read_settings))
        }
        Command::Status(args) => status::run_status(args),
        Command::Top(args) => status::run_top(args),
        Command::Configure(args) => block_on(cluster_settings::run_configure(args)),
        Command::Upgrade(args) => block_on(upgrade::run_upgrade(args)),
        Command::LedgerKey(args) => block_on(ledger_key::run_ledger_key(args)),
        Command::Node(command) => block_on(node::run_node_command(command)),
        Command::Verify(args) => block_on(admin::run_verify(args)),
        Command::Inspect(args) => block_on(admin::run_inspect(args)),
        Command::Repair(args) => block_on(admin::run_repair(args)),
        Command::Snapshot(command) => {
            block_on_all_cores(snapshots::run_snapshot_command(command, main_time))
        }
        Command::Restore(args) => block_on_all_cores(restore::run_restore(args, main_time)),
        Command::Drop(args) => block_on_all_cores(prefix_drop::run_drop(args, main_time)),
        Command::Backup(args) => block_on_all_cores(backup::run_backup(args)),
        Command::Promote(args) => block_on_all_cores(backup::run_promote(args)),
        Command::Import(args) => bulk::run_import(*args, main_time),
        Command::Migrate(args) => block_on(migrate::run_migrate(args)),
        Command::Warm(args) => bulk::run_warm(&args),
        Command::Export(args) => block_on_all_cores(bulk::run_export(args)),
        Command::Erase(args) => erase::run_erase(&args),
        Command::ErasureReport(args) => erase::run_erasure_report(&args),
        Command::Bench(args) => tierkv_bench::run(*args),
        Command::Generate(args) => generate::run_generate(args),
        Command::Check(args) => tierkv_check::run(&args),
        Command::S3sim(args) => Ok(tierkv_s3sim::run(&args)?),
        Command::S3simRouter(args) => Ok(tierkv_s3sim::run_router(args)?),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Command::command(), "tierkv", &mut script);
            print_line(String::from_utf8(script)?)
        }
    }
}

/// Runs `future` on the calling thread.
fn block_on<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
    runtime.block_on(future)
}

/// Is [`block_on`] for a command whose tasks process much data.
fn block_on_all_cores<T>(future: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Runtime::new()?;
    let result = runtime.block_on(future);
    // After an error, a blocking task may still be repeating its step.
    runtime.shutdown_background();
    result
}

/// Like `println!`, but a closed pipe is an error instead of a panic.
fn print_line(text: impl std::fmt::Display) -> Result<()> {
    Ok(std::io::stdout().write_all(format!("{text}\n").as_bytes())?)
}
