//! `tierkv init`.

use std::sync::Arc;

use anyhow::{Result, ensure};
use tierkv_engine::{EngineError, initialize_cluster, read_cluster_record, update_cluster_record};
use tierkv_format::{ClusterRecord, FeatureSet, SLOT_COUNT};
use tierkv_runtime::Env;
use tierkv_s3::{S3Backend, check_store};
use tierkv_store::{Store, StoreConfig};

use super::cluster_settings::parse_erase_block;
use super::options::StoreOptions;
use super::print_line;

/// Divides evenly among many cluster sizes, and gives each of 160 nodes three.
const DEFAULT_NAMESPACE_COUNT: u16 = 480;

pub fn create_namespace_count_parser() -> clap::builder::RangedI64ValueParser<u16> {
    clap::value_parser!(u16).range(1..=SLOT_COUNT as i64)
}

#[derive(clap::Args)]
pub struct FeatureOptions {
    /// Also enable the stored formats that a later release may not read. Only for tests
    #[arg(long, hide = true)]
    unstable_features: bool,
}

impl FeatureOptions {
    pub fn get_features(&self) -> FeatureSet {
        if self.unstable_features { FeatureSet::SUPPORTED } else { FeatureSet::STABLE }
    }
}

#[derive(clap::Args)]
pub struct InitArgs {
    #[command(flatten)]
    features: FeatureOptions,
    #[command(flatten)]
    location: StoreOptions,
    /// Number of namespaces, at least three for each expected node. It cannot be changed later [default: 480]
    #[arg(long, value_name = "COUNT", value_parser = create_namespace_count_parser())]
    namespaces: Option<u16>,
    /// How long a write to an erased key gets ERASED. It may be 0s or forever [default: 7d]
    #[arg(long, value_name = "DURATION", value_parser = parse_erase_block)]
    erase_block: Option<u64>,
}

/// Creates the cluster unless it exists, and completes an interrupted call.
pub async fn create_cluster(
    env: &Env,
    store: &Store,
    namespace_count: u16,
    features: FeatureSet,
    erase_block_ms: Option<u64>,
) -> Result<ClusterRecord> {
    let mut record = initialize_cluster(env, store, namespace_count, features).await?;
    if let Some(block_ms) = erase_block_ms {
        let set_block =
            |record: &mut ClusterRecord| _ = record.settings.erase_block_ms.get_or_insert(block_ms);
        record = update_cluster_record(env, store, set_block).await?;
        ensure!(
            record.settings.erase_block_ms == erase_block_ms,
            "the cluster already exists with another erase_block; `tierkv configure` changes it"
        );
    }
    tierkv_admin::store_record_copies(store, &record).await?;
    Ok(record)
}

pub async fn run_init(args: InitArgs) -> Result<()> {
    let env = Env::for_current_runtime();
    let backend = Arc::new(S3Backend::connect(args.location.create_s3_config()?).await?);
    let report = check_store(&env, &backend).await?;
    let store = Store::new(env.clone(), backend, StoreConfig::default());
    let namespace_count = match (args.namespaces, read_cluster_record(&store).await) {
        (Some(namespace_count), _) => namespace_count,
        (None, Err(EngineError::NotInitialized)) => DEFAULT_NAMESPACE_COUNT,
        (None, existing) => existing?.namespace_count,
    };
    let record = create_cluster(
        &env,
        &store,
        namespace_count,
        args.features.get_features(),
        args.erase_block,
    )
    .await?;
    for warning in report.warnings {
        eprintln!("warning: {warning}");
    }
    print_line(format!(
        "Cluster {:016x} at {} is ready, with {} namespaces.",
        record.cluster_id, args.location.store, record.namespace_count
    ))
}
