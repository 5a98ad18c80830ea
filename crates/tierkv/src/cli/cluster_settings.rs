//! The flags of the cluster-wide settings, and `tierkv configure`.

use std::time::Duration;

use anyhow::{Result, ensure};
use tierkv_engine::{ClusterSettings, read_cluster_record, update_cluster_record};
use tierkv_format::{ClusterRecord, Feature, StoredSettings};
use tierkv_runtime::Env;

use super::options::StoreOptions;
use super::print_line;
use super::values::parse_positive_duration;

#[derive(Clone, Copy, Debug, clap::Args)]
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
}

impl ClusterSettingOptions {
    pub fn to_stored_settings(self) -> StoredSettings {
        let to_ms = |duration: Duration| duration.as_millis().clamp(1, u64::MAX.into()) as u64;
        StoredSettings {
            erasure_deadline_ms: self.erasure_deadline.map(to_ms),
            request_id_retention_ms: self.request_id_retention.map(to_ms),
            max_clock_skew_ms: self.max_clock_skew.map(to_ms),
            ledger_retention_ms: self.ledger_retention.map(to_ms),
        }
    }
}

#[derive(clap::Args)]
pub struct ConfigureArgs {
    #[command(flatten)]
    location: StoreOptions,
    #[command(flatten)]
    settings: ClusterSettingOptions,
}

pub async fn run_configure(args: ConfigureArgs) -> Result<()> {
    let env = Env::for_current_runtime();
    let store = args.location.open_store(&env).await?;
    let mut record = read_cluster_record(&store).await?;
    ensure!(
        record.features.contains(Feature::ClusterSettings),
        "format version 1 stores no settings; run `tierkv upgrade` first"
    );
    let changes = args.settings.to_stored_settings();
    if changes != StoredSettings::default() {
        let apply = |record: &mut ClusterRecord| record.settings = changes.or(record.settings);
        record = update_cluster_record(&env, &store, apply).await?;
    }
    for (name, value) in ClusterSettings::default().apply_stored(record.settings).list_values() {
        print_line(format!("{name} {}", humantime::format_duration(value)))?;
    }
    Ok(())
}
