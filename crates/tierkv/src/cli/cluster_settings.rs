//! The flags of the cluster-wide settings, and `tierkv configure`.

use std::time::Duration;

use anyhow::{Result, ensure};
use tierkv_admin::Admin;
use tierkv_cluster::wait_for_settings;
use tierkv_engine::{
    ClusterSettings, SnapshotSchedule, read_cluster_record, update_cluster_record,
};
use tierkv_format::{ClusterRecord, Feature, FeatureSet, KeyPrefixes, StoredSettings};
use tierkv_runtime::Env;

use super::options::StoreOptions;
use super::print_line;
use super::values::{parse_duration, parse_positive_duration};

/// The cluster record holds the settings of 256 revisions, and each `DEL` compares every prefix.
const MAX_PREFIX_LIST_BYTES: usize = 1024;

/// Returns milliseconds.
pub fn parse_erase_block(text: &str) -> Result<u64, String> {
    let duration = match text.trim() {
        "forever" => ClusterSettings::FOREVER,
        _ => parse_duration(text).map_err(|error| format!("{error}, or forever"))?,
    };
    Ok(duration.as_nanos().div_ceil(1_000_000) as u64)
}

fn parse_prefixes(text: &str) -> Result<KeyPrefixes, String> {
    if text.is_empty() {
        Ok(KeyPrefixes::default())
    } else if text.len() > MAX_PREFIX_LIST_BYTES {
        Err(format!("the limit is {MAX_PREFIX_LIST_BYTES} bytes"))
    } else if text
        .split(',')
        .any(|prefix| prefix.is_empty() || prefix.trim() != prefix || prefix.ends_with('*'))
    {
        Err("expected literal prefixes such as user:,card: without surrounding spaces or a final *"
            .into())
    } else {
        Ok(text.split(',').map(str::to_owned).collect())
    }
}

#[derive(Clone, Debug, clap::Args)]
pub struct ClusterSettingOptions {
    /// Time within which deleted, overwritten and expired data is physically erased [default: 14d]
    #[arg(long, help_heading = "Cluster-wide", value_name = "DURATION", value_parser = parse_positive_duration)]
    erasure_deadline: Option<Duration>,
    /// How long a UUIDv7 or ULID request ID can be retried [default: 7d]
    #[arg(long, help_heading = "Cluster-wide", value_name = "DURATION", value_parser = parse_positive_duration)]
    request_id_retention: Option<Duration>,
    /// Largest tolerated difference between the nodes' clocks [default: 500ms]
    #[arg(long, help_heading = "Cluster-wide", value_name = "DURATION", value_parser = parse_positive_duration)]
    max_clock_skew: Option<Duration>,
    /// How long a delete keeps imports from restoring its key. ERASE does so forever [default: 400d]
    #[arg(long, help_heading = "Cluster-wide", value_name = "DURATION", value_parser = parse_positive_duration)]
    ledger_retention: Option<Duration>,
    /// How long a write to an erased key gets ERASED. It may be 0s or forever [default: 7d]
    #[arg(long, help_heading = "Cluster-wide", value_name = "DURATION", value_parser = parse_erase_block)]
    erase_block: Option<u64>,
    /// Comma-separated prefixes of the keys whose DEL and UNLINK act as ERASE
    #[arg(long, help_heading = "Cluster-wide", value_name = "PREFIXES", value_parser = parse_prefixes)]
    erase_prefixes: Option<KeyPrefixes>,
}

impl ClusterSettingOptions {
    pub fn to_stored_settings(&self) -> StoredSettings {
        let to_ms = |duration: Duration| duration.as_millis().clamp(1, u64::MAX.into()) as u64;
        StoredSettings {
            erasure_deadline_ms: self.erasure_deadline.map(to_ms),
            request_id_retention_ms: self.request_id_retention.map(to_ms),
            max_clock_skew_ms: self.max_clock_skew.map(to_ms),
            ledger_retention_ms: self.ledger_retention.map(to_ms),
            erase_block_ms: self.erase_block,
            erase_prefixes: self.erase_prefixes.clone(),
            snapshots: None,
        }
    }
}

#[derive(clap::Args)]
pub struct ConfigureArgs {
    #[command(flatten)]
    location: StoreOptions,
    #[command(flatten)]
    settings: ClusterSettingOptions,
    /// Scheduled snapshots, as INTERVAL:LIFETIME pairs such as 1h:3h,6h:24h,24h:84h, or off [default: off]
    #[arg(long, help_heading = "Cluster-wide", value_name = "SCHEDULE")]
    snapshots: Option<SnapshotSchedule>,
}

fn check_format_support(features: FeatureSet, changes: &StoredSettings) -> Result<()> {
    ensure!(
        features.contains(Feature::ClusterSettings),
        "format version 1 stores no settings; run `tierkv upgrade` first"
    );
    ensure!(
        features.contains(Feature::EraseBlocks)
            || changes.erase_prefixes.iter().all(|list| list.prefixes.is_empty()),
        "--erase-prefixes blocks no write in this format; run `tierkv upgrade` first"
    );
    ensure!(
        features.contains(Feature::Snapshots) || changes.snapshots.is_none(),
        "this format has no snapshots; run `tierkv upgrade` first"
    );
    Ok(())
}

pub async fn run_configure(args: ConfigureArgs) -> Result<()> {
    let env = Env::for_current_runtime();
    let store = args.location.open_store(&env).await?;
    let mut record = read_cluster_record(&store).await?;
    let snapshots = args.snapshots.map(SnapshotSchedule::to_stored);
    let changes = StoredSettings { snapshots, ..args.settings.to_stored_settings() };
    check_format_support(record.features, &changes)?;
    if changes != StoredSettings::default() {
        let apply = |record: &mut ClusterRecord| record.settings = changes.or(&record.settings);
        record = update_cluster_record(&env, &store, apply).await?;
    }
    if changes.erase_block_ms.is_some() {
        let (store, cluster_record) = (store.clone(), record.clone());
        Admin { env, store, cluster_record, ledger_key: None }.save_erase_block().await?;
    }
    // These decide the outcome of a request, which a later adoption cannot change.
    if record.features.contains(Feature::EraseBlocks)
        && (changes.erase_block_ms.is_some() || changes.erase_prefixes.is_some())
    {
        wait_for_settings(&store, &record).await?;
    }
    if changes != StoredSettings::default() {
        super::backup::copy_settings_to_backup(&args.location, &record).await?;
    }
    ClusterSettings::list_stored_values(&record.settings).into_iter().try_for_each(print_line)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn erase_block_can_be_set_before_the_upgrade_but_no_erase_prefix() {
        let features = FeatureSet::from_bits((1 << Feature::EraseBlocks as u32) - 1);
        let mut changes = StoredSettings { erase_block_ms: Some(0), ..Default::default() };
        check_format_support(features, &changes).unwrap();
        changes.erase_prefixes = parse_prefixes("user:").ok();
        check_format_support(features, &changes).unwrap_err();
    }
}
