//! `tierkv import`, `warm` and `export`.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use tierkv_bulk::{
    BulkOptions, ExportOptions, ExportOutput, ExportSummary, ImportOptions, Progress,
    StagedSources, StateLock, export_cluster, import_files, ingest_files, warm_prefix,
};
use tierkv_runtime::Env;

use super::client::ClientOptions;
use super::ledger_key::read_ledger_key;
use super::options::StoreOptions;
use super::print_line;
use super::snapshots::{Prefix, create_prefix_parser, parse_snapshot_id};
use super::system::read_process_start_time;

#[derive(clap::Args)]
pub struct ImportArgs {
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    #[command(flatten)]
    options: ImportOptions,
    /// URL of the S3-compatible server with the s3:// sources [default: Amazon S3]
    #[arg(long, value_name = "URL")]
    source_endpoint: Option<String>,
    /// Afterwards, load all keys with --key-prefix into the SSD caches, as `tierkv warm` does
    #[arg(long)]
    warm: bool,
    #[command(flatten, next_help_heading = "Bulk import")]
    bulk: BulkArgs,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

#[derive(clap::Args)]
struct BulkArgs {
    /// Upload finished segments to --store instead of sending rows to the nodes. Hashes need --replace
    #[arg(long, requires = "store")]
    bulk: bool,
    /// Location of the cluster. Credentials come from the standard AWS_* variables
    #[arg(long, value_name = "s3://BUCKET/PREFIX", requires = "bulk")]
    store: Option<String>,
    /// URL of an S3-compatible server [default: Amazon S3]
    #[arg(long, value_name = "URL")]
    endpoint: Option<String>,
    /// Region of the bucket [default: AWS_REGION]
    #[arg(long)]
    region: Option<String>,
    /// Encrypt uploads with this SSE-KMS key [default: the bucket's encryption]
    #[arg(long, value_name = "KEY")]
    kms_key_id: Option<String>,
    /// The ledger key, if the cluster keeps it outside the bucket
    #[arg(long, value_name = "FILE")]
    ledger_key_file: Option<PathBuf>,
    #[command(flatten)]
    options: BulkOptions,
}

#[derive(clap::Args)]
pub struct WarmArgs {
    /// Any node of the cluster
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7000")]
    address: String,
    /// The text that the keys start with; an empty one selects all keys
    #[arg(long, value_name = "PREFIX")]
    prefix: String,
    #[command(flatten, next_help_heading = "Connection")]
    client: ClientOptions,
}

#[derive(clap::Args)]
pub struct ExportArgs {
    #[command(flatten)]
    location: StoreOptions,
    /// New or empty directory, or s3://BUCKET/PREFIX, for a manifest and the Parquet files
    #[arg(id = "export_output", long = "output", value_name = "DIR")]
    output: PathBuf,
    /// URL of the S3-compatible server of --output [default: --endpoint]
    #[arg(long, value_name = "URL")]
    output_endpoint: Option<String>,
    /// Region of the bucket of --output [default: --region]
    #[arg(long, value_name = "REGION")]
    output_region: Option<String>,
    /// Export this snapshot [default: the current state]
    #[arg(long, value_name = "ID", value_parser = parse_snapshot_id)]
    snapshot: Option<u64>,
    /// Export only the keys that start with this text
    #[arg(long, value_parser = create_prefix_parser())]
    prefix: Option<Prefix>,
    /// Export the snapshot although erasures since then may be unrecorded, so that it may hold erased keys
    #[arg(long, requires = "snapshot")]
    accept_lost_deletes: bool,
    /// The ledger key, if the cluster keeps it outside the bucket
    #[arg(long, value_name = "FILE")]
    ledger_key_file: Option<PathBuf>,
}

pub fn run_import(mut args: ImportArgs, main_time: Instant) -> Result<()> {
    args.options.process_start_time = read_process_start_time(main_time);
    let open_bucket = async |url: &str| {
        let endpoint = args.source_endpoint.clone();
        let location = StoreOptions { store: url.into(), endpoint, ..StoreOptions::default() };
        location.open_store(&Env::for_current_runtime()).await
    };
    let _lock = StateLock::acquire(&args.options)?;
    let runtime = tokio::runtime::Runtime::new()?;
    let _context = runtime.enter();
    let sources = runtime.block_on(StagedSources::create(&mut args.options, open_bucket))?;
    let prefix = args.options.get_key_prefix();
    ensure!(
        !args.warm || !prefix.is_empty(),
        "--warm needs --key-prefix; otherwise import first, and then run `tierkv warm --prefix PREFIX`"
    );
    let connect = |address: &str, timeout| args.client.connect_for_writes(address, timeout);
    let summary = match args.bulk {
        BulkArgs {
            bulk: true,
            store: Some(store),
            endpoint,
            region,
            kms_key_id,
            ledger_key_file,
            options,
        } => {
            let ledger_key = ledger_key_file.as_deref().map(read_ledger_key).transpose()?;
            let location = StoreOptions { config: None, store, endpoint, region, kms_key_id };
            let store = runtime.block_on(location.open_store(&Env::for_current_runtime()))?;
            args.client.cluster_check.require_store(&store);
            ingest_files(
                &args.options,
                &options,
                &sources,
                store,
                ledger_key,
                &args.address,
                &connect,
            )?
        }
        _ => import_files(&args.options, &sources, &args.address, &connect)?,
    };
    print_line(summary)?;
    if args.warm {
        run_warm(&WarmArgs { address: args.address, prefix: prefix.into(), client: args.client })
            .context("the import has finished, but its rows are not warm; run `tierkv warm`")?;
    }
    summary.check_success(args.options.max_dropped_percent)
}

pub fn run_warm(args: &WarmArgs) -> Result<()> {
    let connect = |address: &str, timeout| args.client.connect(address, timeout);
    let summary = warm_prefix(args.prefix.as_bytes(), &args.address, &connect)?;
    print_line(format!("Warmed {} rows ({}).", summary.row_count, ByteSize(summary.row_bytes)))
}

pub async fn run_export(args: ExportArgs) -> Result<()> {
    let env = Env::for_current_runtime();
    let store = args.location.open_store(&env).await?;
    let output = match args.output.to_str().filter(|path| path.starts_with("s3:/")) {
        Some(url) => {
            let location =
                args.location.locate_other_store(url, args.output_endpoint, args.output_region);
            args.location.warn_if_kms_key_is_unused(&location);
            ExportOutput::Bucket(location.open_store(&env).await.context("--output")?)
        }
        None => ExportOutput::Directory(args.output),
    };
    let options = ExportOptions {
        snapshot_id: args.snapshot,
        prefix: args.prefix.unwrap_or_default(),
        accepts_lost_deletes: args.accept_lost_deletes,
    };
    let ledger_key = args.ledger_key_file.as_deref().map(read_ledger_key).transpose()?;
    let mut progress = None;
    let report_progress = move |count: u16| {
        progress.get_or_insert_with(|| Progress::new("Exporting", count.into())).advance_position(1)
    };
    let ExportSummary { key_count, erased_key_count } =
        export_cluster(env, store, output, options, ledger_key, report_progress).await?;
    print_line(format!("Exported {key_count} keys. The files are outside the erasure deadline."))?;
    if erased_key_count > 0 {
        print_line(format!(
            "Omitted {erased_key_count} keys that were erased after the snapshot."
        ))?;
    }
    Ok(())
}
