//! How the machine's cores, memory and disks are divided.

use std::path::PathBuf;
use std::str::FromStr;

use anyhow::ensure;
use bytesize::ByteSize;
use clap::value_parser;

use crate::client::Credentials;
use crate::mixed::{TableSpec, Workload};
use tierkv_testkit::process::list_allowed_cpus;

/// The reference caches: the share of the rows that is hot, and the caches as multiples of their size.
const HOT_SHARE: f64 = 0.27;
const DISK_PER_HOT_BYTE: f64 = 1.5;
const RAM_PER_HOT_BYTE: f64 = 0.02;
pub const REFERENCE_DISK_SHARE: f64 = HOT_SHARE * DISK_PER_HOT_BYTE;

/// Distinct integers, written like `1-4,9`.
#[derive(Clone, Debug, PartialEq)]
pub struct NumberList(pub Vec<u32>);

impl FromStr for NumberList {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut numbers = std::collections::BTreeSet::new();
        for part in text.split(',') {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            match (first.parse::<u32>(), last.parse::<u32>()) {
                (Ok(first), Ok(last)) if first <= last && last - first < 10_000 => {
                    numbers.extend(first..=last)
                }
                _ => {
                    return Err(format!(
                        "{part:?} is neither N nor a range FIRST-LAST of at most 10000 numbers"
                    ));
                }
            }
        }
        Ok(Self(numbers.into_iter().collect()))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum CacheMode {
    /// All rows fit RAM
    Ram,
    /// The data is ten times the RAM cache, and fits the SSD
    Ssd,
    /// 27% of the rows are hot and have been read; the SSD is 1.5 times their size, and RAM 2%
    Reference,
}

/// Of all nodes together.
#[derive(Clone, Copy, Debug)]
pub struct CacheSizes {
    /// `None` for all that the memory limit allows.
    pub ram_bytes: Option<f64>,
    pub disk_bytes: f64,
}

impl CacheMode {
    pub fn get_sizes(self, workload: &Workload) -> CacheSizes {
        let data_bytes = workload.get_data_bytes();
        let ample_bytes = (4.0 * data_bytes).max(6e9);
        let (ram_bytes, disk_bytes) = match self {
            Self::Ram => (None, ample_bytes),
            Self::Ssd => (Some(data_bytes / 10.0), ample_bytes),
            Self::Reference => {
                (Some(data_bytes * HOT_SHARE * RAM_PER_HOT_BYTE), data_bytes * REFERENCE_DISK_SHARE)
            }
        };
        CacheSizes { ram_bytes, disk_bytes }
    }

    /// With the reference caches, traffic stays within a fixed set of hot rows.
    pub fn restrict_hot_set(self, workload: &mut Workload) {
        for table in workload.tables.iter_mut().filter(|_| self == Self::Reference) {
            table.hot_row_count =
                TableSpec::round_row_count(f64::from(table.row_count) * HOT_SHARE);
            table.turnover_period_s = 0.0;
        }
    }
}

#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Machine")]
pub struct MachineOptions {
    /// Server processes of each system
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..=64))]
    pub nodes: u16,
    /// Zones of a tierkv cluster, each with consecutive nodes
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..=64))]
    pub zones: u16,
    /// CPUs of each server process
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    pub node_cores: u16,
    /// Let all servers share this many CPUs, as a large cluster on one machine must
    #[arg(long, value_name = "COUNT", value_parser = value_parser!(u16).range(1..))]
    pub server_cores: Option<u16>,
    /// Send the load of every tierkv system to each key's owner, instead of to the endpoints
    #[arg(long)]
    pub direct: bool,
    /// Use the endpoints or proxies of only this many nodes [default: all]
    #[arg(long, value_name = "COUNT", conflicts_with = "direct", value_parser = value_parser!(u16).range(1..))]
    pub entry_nodes: Option<u16>,
    /// CPUs of the S3 stand-in
    #[arg(long, default_value_t = 2, value_parser = value_parser!(u16).range(1..))]
    pub store_cores: u16,
    /// CPUs, and threads, of the generator
    #[arg(long, default_value_t = 3, value_parser = value_parser!(u16).range(1..))]
    pub generator_cores: u16,
    /// Run on fewer CPUs than these add up to. Counts are then valid, but not latencies or capacities
    #[arg(long)]
    pub share_cpus: bool,
    /// Let idle CPUs halt, instead of polling. It saves power, but on a virtual machine it adds
    /// milliseconds to the p99 (journal/mixed-benchmark.md)
    #[arg(long)]
    pub halt_idle_cpus: bool,
    /// Let Kvrocks use the page cache even where --caches limits the RAM cache. Its data then
    /// fits RAM, which tierkv's does not (journal/direct-ssd-reads.md)
    #[arg(long)]
    pub keep_page_cache: bool,
    /// Memory limit of all tierkv nodes together
    #[arg(long, value_name = "SIZE", default_value = "16GiB")]
    pub total_memory: ByteSize,
    /// Namespaces of a tierkv cluster [default: that of `tierkv init`, or else 3 per node]
    #[arg(long, value_name = "COUNT")]
    pub namespaces: Option<u16>,
    /// Latency profile of the S3 stand-in
    #[arg(long, default_value = "s3", value_parser = ["none", "s3", "express", "slow"])]
    pub latency: String,
    /// Parent directory of the SSD caches and of the peers' files
    #[arg(long, value_name = "DIR", default_value = "/var/tmp")]
    pub disk_dir: PathBuf,
    /// Parent directory of the stand-in's objects
    #[arg(long, value_name = "DIR", default_value = "/dev/shm")]
    pub store_dir: PathBuf,
    /// Directory in which to keep the servers' logs
    #[arg(long, value_name = "DIR")]
    pub log_dir: Option<PathBuf>,
    /// First port to use [default: free ports from 13000]
    #[arg(long, value_parser = value_parser!(u16).range(1..=60_000))]
    pub port: Option<u16>,
    #[command(flatten)]
    pub credentials: Credentials,
}

pub struct CpuLayout {
    pub nodes: Vec<Vec<usize>>,
    pub store: Vec<usize>,
    pub generator: Vec<usize>,
}

impl MachineOptions {
    /// Divides the CPUs on which this process may run. Without `has_servers`, only the generator needs any.
    pub fn assign_cpus(&self, has_servers: bool) -> anyhow::Result<CpuLayout> {
        let allowed_cpus = list_allowed_cpus()?;
        let (node_count, store_cores) =
            if has_servers { (self.nodes, self.store_cores) } else { (0, 0) };
        let shared_cores = self.server_cores.filter(|_| has_servers);
        let required_count = shared_cores
            .map_or(usize::from(node_count) * usize::from(self.node_cores), usize::from)
            + usize::from(store_cores)
            + usize::from(self.generator_cores);
        ensure!(
            self.share_cpus || required_count <= allowed_cpus.len(),
            "--nodes, --node-cores, --store-cores and --generator-cores need {required_count} CPUs, \
             but {} are available; lower them, or pass --share-cpus",
            allowed_cpus.len()
        );
        let mut cpus = allowed_cpus.into_iter().cycle();
        let mut take_cpus = |count: u16| cpus.by_ref().take(count.into()).collect();
        let shared_cpus: Option<Vec<_>> = shared_cores.map(&mut take_cpus);
        Ok(CpuLayout {
            nodes: (0..node_count)
                .map(|_| shared_cpus.clone().unwrap_or_else(|| take_cpus(self.node_cores)))
                .collect(),
            store: take_cpus(store_cores),
            generator: take_cpus(self.generator_cores),
        })
    }
}
