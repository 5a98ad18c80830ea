//! `tierkv upgrade`.

use anyhow::Result;
use tierkv_admin::Admin;
use tierkv_cluster::upgrade_cluster;
use tierkv_format::Feature;
use tierkv_runtime::Env;

use super::init::FeatureOptions;
use super::options::StoreOptions;
use super::print_line;

#[derive(clap::Args)]
pub struct UpgradeArgs {
    #[command(flatten)]
    location: StoreOptions,
    #[command(flatten)]
    features: FeatureOptions,
}

pub async fn run_upgrade(UpgradeArgs { location, features }: UpgradeArgs) -> Result<()> {
    let env = Env::for_current_runtime();
    let store = location.open_store(&env).await?;
    let mut admin = Admin::open(env.clone(), store.clone()).await?;
    admin.restore_erase_block().await?;
    admin.check_upgrade(features.get_features()).await?;
    let record = upgrade_cluster(&env, &store, features.get_features()).await?;
    print_line(format!(
        "Cluster {:016x} has format version {}. Running nodes adopt it within seconds; \
         `tierkv status` shows when all have.",
        record.cluster_id,
        record.features.get_format_version()
    ))?;
    if !admin.cluster_record.features.contains(Feature::DeletionLedger) {
        print_line(
            "The former format recorded no ERASE, so the keys that were erased until now take writes \
             and imported rows. Erase them again.",
        )?;
    }
    Ok(())
}
