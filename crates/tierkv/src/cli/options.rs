//! The settings of `serve`. Each field is a flag, a TOML key and a `TIERKV_*` variable. Its comment
//! is its help, and its row in `docs/reference/configuration.md`. The layers define the defaults.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use clap::{Args, ValueEnum};
use tierkv_cluster::ClusterConfig;
use tierkv_engine::EngineConfig;
use tierkv_runtime::Env;
use tierkv_s3::{S3Backend, S3Config};
use tierkv_server::ServerConfig;
use tierkv_store::{Store, StoreConfig};
use tierkv_tree::TreeConfig;
use tracing_subscriber::filter::LevelFilter;

use super::cluster_settings::ClusterSettingOptions;
use super::logging::LogFormat;
use super::values::{
    parse_buffer_size, parse_cache_size, parse_count, parse_duration, parse_positive_duration,
    resolve_address,
};

pub const SETTINGS_HELP: &str = "Each flag is also a TOML key and a variable: --memory-limit is \
    memory_limit and TIERKV_MEMORY_LIMIT. A flag overrides a variable, which overrides the file.";

fn format_duration(duration: Duration) -> String {
    humantime::format_duration(duration).to_string().replace(' ', "")
}

/// Returns the option value for a layer's enum variant: `io-uring` for `IoUring`.
fn format_variant(variant: impl std::fmt::Debug) -> String {
    heck::AsKebabCase(format!("{variant:?}")).to_string()
}

fn get_cluster_defaults() -> ClusterConfig {
    ClusterConfig::new("", "", SocketAddr::from(([0; 4], 0)))
}

// The settings that locate a cluster, shared by every command that reads the store.
#[derive(Clone, Debug, Default, Args)]
pub struct StoreOptions {
    /// TOML file with settings
    #[arg(long, value_name = "FILE")]
    pub config: Option<PathBuf>,
    /// Location of the cluster. Credentials come from the standard AWS_* variables
    #[arg(long, value_name = "s3://BUCKET/PREFIX")]
    pub store: String,
    /// URL of an S3-compatible server [default: Amazon S3]
    #[arg(long, value_name = "URL")]
    pub endpoint: Option<String>,
    /// Region of the bucket [default: AWS_REGION]
    #[arg(long)]
    pub region: Option<String>,
    /// Encrypt uploads with this SSE-KMS key, except to a backup or export in another region or on another server [default: the bucket's encryption]
    #[arg(long, help_heading = "Security", value_name = "KEY")]
    pub kms_key_id: Option<String>,
}

impl StoreOptions {
    pub fn create_s3_config(&self) -> Result<S3Config> {
        let mut config = S3Config::new(&self.store, self.endpoint.as_deref())?;
        config.region.clone_from(&self.region);
        config.kms_key_id.clone_from(&self.kms_key_id);
        Ok(config)
    }

    /// Returns the options for `url`. Its server, region and KMS key default to those of this store.
    pub fn locate_other_store(
        &self,
        url: &str,
        endpoint: Option<String>,
        region: Option<String>,
    ) -> Self {
        // A KMS key belongs to one server and region.
        let own_region = self.region.clone().or_else(|| std::env::var("AWS_REGION").ok());
        let resolve_endpoint = |endpoint: &Option<String>| {
            S3Config::new(url, endpoint.as_deref()).ok().map(|config| config.get_endpoint())
        };
        let has_same_key = (region.is_none() || region == own_region)
            && (endpoint.is_none()
                || resolve_endpoint(&endpoint) == resolve_endpoint(&self.endpoint));
        Self {
            config: None,
            store: url.into(),
            kms_key_id: self.kms_key_id.clone().filter(|_| has_same_key),
            endpoint: endpoint.or_else(|| self.endpoint.clone()),
            region: region.or_else(|| self.region.clone()),
        }
    }

    /// `other` is a result of [`Self::locate_other_store`] to which the command uploads.
    pub fn warn_if_kms_key_is_unused(&self, other: &Self) {
        if self.kms_key_id != other.kms_key_id {
            eprintln!(
                "warning: {} is in another region or on another server, so it uses its bucket's default encryption instead of kms_key_id",
                other.store
            );
        }
    }

    pub async fn open_store(&self, env: &Env) -> Result<Store> {
        let backend = Arc::new(S3Backend::connect(self.create_s3_config()?).await?);
        Ok(Store::new(env.clone(), backend, StoreConfig::default()))
    }
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Compression {
    None,
    Lz4,
    Zstd,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum CommitMode {
    Embedded,
    Sequential,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum NetworkIo {
    Epoll,
    IoUring,
}

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum DiskIo {
    IoUring,
    Aio,
    Pread,
}

// `--help` lists the settings without a heading first. They are those that most deployments set.
#[derive(Clone, Debug, Args)]
pub struct ServeOptions {
    #[command(flatten)]
    pub location: StoreOptions,

    /// Unique, stable name of this node: up to 64 letters, digits, `-`, `_` and `.`
    #[arg(long, value_name = "ID")]
    pub node_id: String,
    /// Directory of the SSD cache
    #[arg(long, value_name = "DIR")]
    pub cache_dir: PathBuf,
    /// Directories on further SSDs, separated by commas. A change of the list counts as replacing a disk
    #[arg(long, value_name = "DIRS")]
    pub extra_cache_dirs: Option<String>,
    /// Failure domain, such as an availability zone
    #[arg(long)]
    pub zone: Option<String>,
    /// Only forward requests, and own no namespace. Such a node needs a new ID
    #[arg(long)]
    pub entry_only: bool,
    /// State that the platform ends a node's process before it starts another with the same ID, so that a power loss needs no `node forget`. If that is false, stale reads are possible. Set it on every node
    #[arg(long)]
    pub presume_exit: bool,
    /// Address of the direct port
    #[arg(long, value_name = "HOST:PORT", value_parser = resolve_address)]
    #[arg(default_value = "127.0.0.1:7000")]
    pub listen: SocketAddr,
    /// Address at which clients reach this node [default: --listen]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// File with the default user's password [default: the variable TIERKV_PASSWORD]
    #[arg(long, value_name = "FILE")]
    pub password_file: Option<PathBuf>,
    /// Limit on resident memory [default: half of the machine's or cgroup's memory]
    #[arg(long, value_name = "SIZE", value_parser = parse_buffer_size)]
    pub memory_limit: Option<usize>,
    /// Size of the SSD cache; 0 disables it
    #[arg(long, value_name = "SIZE", value_parser = parse_cache_size)]
    #[arg(default_value = "10GiB")]
    pub disk_cache: usize,

    /// Address of the endpoint, which serves all keys to non-cluster clients [default: --listen, port + 3000]
    #[arg(long, help_heading = "Network", value_name = "HOST:PORT", value_parser = resolve_address)]
    pub proxy_listen: Option<SocketAddr>,
    /// Constant address of a load balancer for all nodes' --shard-listen. Opens the shard port, on which cluster clients can write
    #[arg(long, help_heading = "Network", value_name = "HOST:PORT")]
    pub shard_advertise: Option<String>,
    /// Address of the shard port [default: --listen, port + 4000]
    #[arg(long, help_heading = "Network", value_name = "HOST:PORT", value_parser = resolve_address)]
    pub shard_listen: Option<SocketAddr>,
    /// UDP and TCP address for other nodes [default: --listen, port + 1000]
    #[arg(long, help_heading = "Network", value_name = "HOST:PORT", value_parser = resolve_address)]
    pub peer_listen: Option<SocketAddr>,
    /// Address at which other nodes reach --peer-listen [default: --peer-listen; for 0.0.0.0, the advertised host]
    #[arg(long, help_heading = "Network", value_name = "HOST:PORT", value_parser = resolve_address)]
    pub peer_advertise: Option<SocketAddr>,
    /// Address of /metrics, /healthz and /readyz [default: --listen, port + 2000]
    #[arg(long, help_heading = "Network", value_name = "HOST:PORT", value_parser = resolve_address)]
    pub http_listen: Option<SocketAddr>,
    /// Limit on client connections. It is lowered to half of the hard limit on open files; `INFO` shows the result as `maxclients`
    #[arg(long, help_heading = "Network", value_name = "COUNT", value_parser = |text: &str| parse_count(text, 1_000_000))]
    #[arg(default_value_t = ServerConfig::default().max_connections.get())]
    pub max_connections: usize,

    /// TOML file with named users and their roles
    #[arg(long, help_heading = "Security", value_name = "FILE")]
    pub users_file: Option<PathBuf>,
    /// Append erasures, administrative commands, refusals and failed logins to this JSON Lines file
    #[arg(long, help_heading = "Security", value_name = "FILE")]
    pub audit_log: Option<PathBuf>,
    /// The key of the deletion ledger, if `tierkv ledger-key` has set one
    #[arg(long, help_heading = "Security", value_name = "FILE")]
    pub ledger_key_file: Option<PathBuf>,
    /// PEM certificate chain. Clients must then use TLS
    #[arg(long, help_heading = "Security", value_name = "FILE")]
    pub tls_certificate: Option<PathBuf>,
    /// PEM private key
    #[arg(long, help_heading = "Security", value_name = "FILE")]
    pub tls_key: Option<PathBuf>,
    /// Require client certificates from this PEM authority
    #[arg(long, help_heading = "Security", value_name = "FILE")]
    pub tls_client_ca: Option<PathBuf>,
    /// Listen beyond loopback without authentication
    #[arg(long, help_heading = "Security")]
    pub allow_unauthenticated: bool,
    /// Enable FLUSHALL and FLUSHDB. Set it on every node
    #[arg(long, help_heading = "Security")]
    pub allow_flush: bool,
    /// On --proxy-listen and --shard-listen, run deletes, MSET and MULTI with several slots as one transaction for each
    #[arg(long, help_heading = "Security")]
    pub split_transactions: bool,
    /// Allow writes on --listen. Only for programs that never have two unanswered commands of one key, because cluster clients reorder redirected writes
    #[arg(long, help_heading = "Security")]
    pub direct_writes: bool,

    /// Threads that serve clients [default: the number of cores, and at most one for each 64 MiB of --memory-limit]
    #[arg(long, help_heading = "Resources", value_name = "COUNT")]
    #[arg(value_parser = |text: &str| parse_count(text, 1024))]
    pub threads: Option<usize>,
    /// RAM cache of rows [default: what the other pools leave of --memory-limit]
    #[arg(long, help_heading = "Resources", value_name = "SIZE", value_parser = parse_cache_size)]
    pub memory_cache: Option<usize>,
    /// RAM cache of filters and indexes [default: 10% of --memory-limit, and more as needed]
    #[arg(long, help_heading = "Resources", value_name = "SIZE", value_parser = parse_cache_size)]
    pub metadata_cache: Option<usize>,
    /// Memory of uncommitted writes [default: 1GB, at most 25% of --memory-limit]
    #[arg(long, help_heading = "Resources", value_name = "SIZE", value_parser = parse_buffer_size)]
    pub write_queue_limit: Option<usize>,
    /// Memory of all connections' buffers [default: 1GiB, at most 8% of --memory-limit]
    #[arg(long, help_heading = "Resources", value_name = "SIZE", value_parser = parse_buffer_size)]
    pub client_buffer_limit: Option<usize>,

    /// Time after which a read gets UNAVAILABLE
    #[arg(long, help_heading = "Timeouts", value_name = "DURATION", value_parser = parse_positive_duration)]
    #[arg(default_value = format_duration(EngineConfig::default().read_timeout.get()))]
    pub read_timeout: Duration,
    /// Time from its arrival after which a write gets INDETERMINATE, or is refused if it has not started
    #[arg(long, help_heading = "Timeouts", value_name = "DURATION", value_parser = parse_positive_duration)]
    #[arg(default_value = format_duration(ServerConfig::default().write_timeout.get()))]
    pub write_timeout: Duration,
    /// How long a starting node waits for an unavailable store [default: 30s with an empty cache directory, otherwise no limit]
    #[arg(long, help_heading = "Timeouts", value_name = "DURATION", value_parser = parse_duration)]
    pub start_timeout: Option<Duration>,
    /// How long a stopping node waits for other nodes to take its namespaces
    #[arg(long, help_heading = "Timeouts", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(get_cluster_defaults().shutdown_timeout.get()))]
    pub shutdown_timeout: Duration,
    /// How long a stopping node keeps answering MOVED after it has handed over its namespaces
    #[arg(long, help_heading = "Timeouts", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(ServerConfig::default().shutdown_delay.get()))]
    pub shutdown_delay: Duration,
    /// Interval of heartbeats between nodes
    #[arg(long, help_heading = "Timeouts", value_name = "DURATION", value_parser = parse_positive_duration)]
    #[arg(default_value = format_duration(get_cluster_defaults().heartbeat_interval.get()))]
    pub heartbeat_interval: Duration,

    #[command(flatten)]
    pub cluster_settings: ClusterSettingOptions,

    /// How long a replaced object remains, for verify and export
    #[arg(long, help_heading = "Retention", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(EngineConfig::default().gc_grace.get()))]
    pub gc_grace: Duration,
    /// Interval of the search for objects that no manifest names
    #[arg(long, help_heading = "Retention", value_name = "DURATION", value_parser = parse_positive_duration)]
    #[arg(default_value = format_duration(EngineConfig::default().orphan_scan_interval.get()))]
    pub orphan_scan_interval: Duration,
    /// How long the store may still apply the uploads of a process that has ended; erasure receipts wait for it, and can be false if it is too low
    #[arg(long, help_heading = "Retention", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(EngineConfig::default().late_upload_window))]
    pub late_upload_window: Duration,
    /// Bytes per second that the scrubber reads on this node; 0 disables it
    #[arg(long, help_heading = "Retention", value_name = "SIZE", value_parser = parse_cache_size)]
    #[arg(default_value_t = EngineConfig::default().scrub_bytes_per_second.get())]
    pub scrub_rate: usize,
    /// Time between the scrubber's passes over a namespace
    #[arg(long, help_heading = "Retention", value_name = "DURATION", value_parser = parse_positive_duration)]
    #[arg(default_value = format_duration(EngineConfig::default().scrub_interval.get()))]
    pub scrub_interval: Duration,

    /// Minimum time between two commits of a namespace. A lower one cuts write latency and costs more PUTs
    #[arg(long, help_heading = "Tuning", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(EngineConfig::default().commit_interval.get()))]
    pub commit_interval: Duration,
    /// Upload a log segment beside its manifest, or before it
    #[arg(long, help_heading = "Tuning", value_name = "MODE")]
    #[arg(default_value = format_variant(EngineConfig::default().commit_mode))]
    pub commit_mode: CommitMode,
    /// Copies of each commit request that are sent at once, up to 4. More cut write latency and multiply PUTs
    #[arg(long, help_heading = "Tuning", value_name = "COUNT")]
    #[arg(value_parser = |text: &str| parse_count(text, 4))]
    #[arg(default_value_t = EngineConfig::default().commit_copies)]
    pub commit_copies: usize,
    /// Percentage of a thread that serves reads in which the writes of a backfill may start
    #[arg(long, help_heading = "Tuning", value_name = "PERCENT")]
    #[arg(value_parser = |text: &str| parse_count(text, 100))]
    #[arg(default_value_t = ServerConfig::default().backfill_percent.get())]
    pub backfill_percent: usize,
    /// Size at which a namespace flushes its memtable [default: 64MiB, at most 3% of --memory-limit]
    #[arg(long, help_heading = "Tuning", value_name = "SIZE", value_parser = parse_buffer_size)]
    pub memtable_size: Option<usize>,
    /// Size of a table segment [default: 64MiB, at most 1/60 of --memory-limit]
    #[arg(long, help_heading = "Tuning", value_name = "SIZE", value_parser = parse_buffer_size)]
    pub segment_size: Option<usize>,
    /// Size of a block, which is the GET for one cold row
    #[arg(long, help_heading = "Tuning", value_name = "SIZE", value_parser = parse_buffer_size)]
    #[arg(default_value_t = TreeConfig::default().block_bytes)]
    pub block_size: usize,
    /// Codec of runs of at least four segments
    #[arg(long, help_heading = "Tuning", value_name = "CODEC")]
    #[arg(default_value = format_variant(TreeConfig::default().compression))]
    pub compression: Compression,
    /// Interval at which the caches of standby namespaces are refreshed; 0 keeps none, and no replicas
    #[arg(long, help_heading = "Tuning", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(get_cluster_defaults().standby_interval.map_or(Duration::ZERO, |interval| interval.get())))]
    pub standby_interval: Duration,
    /// Time between the confirmation rounds of a busy thread. A longer one saves CPU time and adds latency
    #[arg(long, help_heading = "Tuning", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(get_cluster_defaults().confirmation_spacing))]
    pub confirmation_spacing: Duration,
    /// How long cached reads continue without the store, from 5s to 7d. `node forget` waits a tenth longer for a node that may still run. A node exits if its registration is lost and not restored within this time
    #[arg(long, help_heading = "Tuning", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(get_cluster_defaults().outage_read_limit))]
    pub outage_read_limit: Duration,
    /// Witnesses per node, 3 or 2. With 2, reads cost less CPU and a failover needs both of them
    #[arg(long, help_heading = "Tuning", value_name = "COUNT", value_parser = clap::value_parser!(u8).range(2..=3))]
    #[arg(default_value = get_cluster_defaults().witness_count.to_string())]
    pub witness_count: u8,
    /// How client sockets are polled
    #[arg(long, help_heading = "Tuning", value_name = "METHOD")]
    #[arg(default_value = format_variant(tierkv_server::IoBackend::default()))]
    pub network_io: NetworkIo,
    /// How the SSD cache is read
    #[arg(long, help_heading = "Tuning", value_name = "METHOD")]
    #[arg(default_value = format_variant(tierkv_cache::ReadMethod::default()))]
    pub disk_io: DiskIo,

    /// One of off, error, warn, info, debug and trace
    #[arg(long, help_heading = "Logging", value_name = "LEVEL", default_value = "info")]
    pub log_level: LevelFilter,
    /// Format of the log on standard error
    #[arg(long, help_heading = "Logging", value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    /// Commands that take longer go to SLOWLOG
    #[arg(long, help_heading = "Logging", value_name = "DURATION", value_parser = parse_duration)]
    #[arg(default_value = format_duration(ServerConfig::default().slowlog_threshold.get()))]
    pub slowlog_threshold: Duration,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn second_bucket_keeps_the_kms_key_only_on_the_same_server_and_region() {
        let (endpoint, region) = (Some("http://127.0.0.1:1"), Some("eu-west-1"));
        let options = StoreOptions {
            store: "s3://first".into(),
            endpoint: endpoint.map(String::from),
            region: region.map(String::from),
            kms_key_id: Some("alias/key".into()),
            config: None,
        };
        for (endpoint, region, is_key_expected) in [
            (None, None, true),
            (endpoint, region, true),
            (Some("http://127.0.0.1:1/"), None, true),
            (None, Some("eu-north-1"), false),
            (Some("http://127.0.0.1:2"), region, false),
        ] {
            let other = options.locate_other_store(
                "s3://second",
                endpoint.map(String::from),
                region.map(String::from),
            );
            assert_eq!(other.kms_key_id.is_some(), is_key_expected, "{endpoint:?} {region:?}");
        }
    }
}
