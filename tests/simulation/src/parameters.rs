//! Everything that a seed decides before its cluster starts.

use std::net::SocketAddr;
use std::time::Duration;

use tierkv_cluster::ClusterConfig;
use tierkv_engine::{ClusterSettings, CommitMode};
use tierkv_format::{Compression, Feature, FeatureSet};
use tierkv_node::memory::{MemoryBudget, MemoryOverrides};
use tierkv_node::node::NodeConfig;
use tierkv_store::Latency;
use tierkv_tree::MergePolicy;

use crate::nemesis::FaultKind;
use crate::random::Random;

/// One seed in this many runs ten times as long, with more nodes, keys and clients.
const LONG_SEED_INTERVAL: u64 = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ClockMode {
    Exact,
    /// Any two wall clocks differ by less than `max_clock_skew`.
    Skewed,
    /// Wall clocks also jump by hours and stop.
    Faulty,
    /// The store's clock jumps by hours instead.
    FaultyStore,
}

/// What happens after the faults have stopped and the cluster has recovered.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Epilogue {
    None,
    /// All nodes restart with empty disks.
    WipeAll,
    /// The cluster idles for `erasure_deadline`, and no deleted byte or orphan may remain.
    AwaitErasure,
    /// The bucket is restored from a copy that was taken during the run.
    RestoreBucket,
    /// A manifest object rots or vanishes just after a write.
    DamageManifest,
}

#[derive(Clone, Debug)]
pub struct Parameters {
    pub node_count: usize,
    pub zone_count: usize,
    pub namespace_count: u16,
    pub worker_count: usize,
    /// The settings of every node, apart from its identity.
    pub node: NodeConfig,
    pub store_latency: Latency,
    pub has_crc64: bool,
    pub list_page_size: usize,
    pub network_latency: Duration,
    pub reorder_probability: f64,
    pub clock_mode: ClockMode,
    pub has_expiry_clients: bool,

    pub client_count: usize,
    pub key_count: u64,
    /// Keys are spread over this many hash slots.
    pub tag_count: u64,
    pub max_padding_bytes: u64,
    pub max_think_time: Duration,
    /// Whether a client deletes marker values and searches for them.
    pub has_markers: bool,
    pub has_ingests: bool,
    pub has_collections: bool,
    pub has_snapshots: bool,
    pub has_scripts: bool,
    /// Whether the clients and the faults wait for the replicas to start, and some clients read from them.
    pub has_replicas: bool,
    /// Whether the cluster has the feature `ReplicaReads`.
    pub has_terms: bool,
    /// Clients of the direct port send `CLIENT ROUTING DIRECT`, which replaces `direct_writes`.
    pub has_direct_routing: bool,

    pub fault_kinds: Vec<FaultKind>,
    pub fault_duration: Duration,
    pub mean_fault_interval: Duration,
    pub epilogue: Epilogue,
}

pub fn get_node_id(index: usize) -> String {
    format!("node{index}")
}

/// Returns the index in a node ID or in a client address.
pub fn parse_node_index(name: &str) -> Option<usize> {
    name.strip_prefix("node")?.split(':').next()?.parse().ok()
}

pub fn get_peer_address(index: usize) -> SocketAddr {
    ([127, 0, 0, 1], 8000 + index as u16).into()
}

/// Returns the settings of a node with 8 GiB and no options.
pub fn create_default_config() -> NodeConfig {
    let budget = MemoryBudget::divide(8 << 30, MemoryOverrides::default())
        .expect("the default pools fit 8 GiB");
    NodeConfig::new(ClusterConfig::new("", "", get_peer_address(0)), &budget)
}

impl Parameters {
    /// Returns default settings, one namespace, no random clients and no faults.
    pub fn new(node_count: usize) -> Self {
        let mut node = create_default_config();
        node.server.direct_writes = true;
        node.engine.late_upload_window = Duration::ZERO;
        // The random clients write their keys again after ERASE; see `with_erase_blocks`.
        node.engine.default_settings.erase_block = Duration::ZERO;
        // The search for markers reads uncompressed bytes.
        node.tree.compression = Compression::None;
        node.engine.max_merge_delay = Duration::ZERO;
        node.row_cache_bytes = 1 << 20;
        node.metadata_cache_bytes = 1 << 20;
        Self {
            node_count,
            zone_count: 1,
            namespace_count: 1,
            worker_count: 1,
            node,
            store_latency: Latency::Fixed(Duration::from_millis(10)),
            has_crc64: true,
            list_page_size: 1000,
            network_latency: Duration::ZERO,
            reorder_probability: 0.0,
            clock_mode: ClockMode::Exact,
            has_expiry_clients: false,
            client_count: 0,
            key_count: 8,
            tag_count: 1,
            max_padding_bytes: 0,
            max_think_time: Duration::from_millis(100),
            has_markers: false,
            has_ingests: false,
            has_collections: false,
            has_snapshots: false,
            has_scripts: false,
            has_replicas: false,
            has_terms: true,
            has_direct_routing: false,
            fault_kinds: Vec::new(),
            fault_duration: Duration::ZERO,
            mean_fault_interval: Duration::from_secs(1),
            epilogue: Epilogue::None,
        }
    }

    pub fn draw(seed: u64) -> Self {
        let random = &mut Random::new(seed);
        let is_long = seed % LONG_SEED_INTERVAL == LONG_SEED_INTERVAL - 1;
        let node_counts: &[usize] = if is_long { &[3, 4, 5, 6] } else { &[1, 2, 3, 3, 3, 4, 4, 5] };
        let mut parameters = Self::new(random.choose(node_counts));
        let has_markers = random.draw_flag(0.15);
        draw_node_config(random, &mut parameters.node, has_markers);

        let clock_mode = match random.draw(0..10) {
            0 => ClockMode::Faulty,
            1 | 2 => ClockMode::Skewed,
            3 if !has_markers => ClockMode::FaultyStore,
            _ => ClockMode::Exact,
        };
        // Few kinds at a time reach deeper states than all kinds at once.
        let kind_probability = random.choose(&[0.1, 0.2, 0.4, 0.8]);
        let mut fault_kinds = vec![random.choose(FaultKind::COMMON)];
        fault_kinds.extend(FaultKind::COMMON.iter().filter(|_| random.draw_flag(kind_probability)));
        if clock_mode == ClockMode::Faulty {
            fault_kinds.extend([
                FaultKind::ClockJump,
                FaultKind::ClockFreeze,
                FaultKind::CorrelatedClockJump,
            ]);
        } else if clock_mode == ClockMode::FaultyStore {
            fault_kinds.extend([FaultKind::StoreClockJump; 2]);
        }
        let epilogue = match random.draw(0..20) {
            0..10 if has_markers && clock_mode != ClockMode::Faulty => Epilogue::AwaitErasure,
            10..13 => Epilogue::WipeAll,
            13 => Epilogue::RestoreBucket,
            14 => Epilogue::DamageManifest,
            _ => Epilogue::None,
        };
        if random.draw_flag(0.1) && epilogue != Epilogue::AwaitErasure {
            fault_kinds.push(FaultKind::DamagedSegment);
        }
        // These seeds stand for faults that last for hours.
        if seed.is_multiple_of(2) {
            parameters.node.store.damage_confirmation_time = Duration::ZERO;
        }
        // Most nodes here own one namespace, which by default commits without a stream.
        if !seed.is_multiple_of(3) {
            parameters.node.engine.min_stream_namespace_count = 1;
        }
        parameters.node.server.allow_flush = random.draw_flag(0.1);

        let median = random.draw_duration(4, 30);
        let scale = if is_long { 10 } else { 1 };
        // Busy clients fill batches and queues, and cost too much to be the rule.
        let is_busy = !is_long && random.draw_flag(0.03);
        let namespace_factor = if seed % 7 == 1 { 3 } else { 1 };
        Self {
            zone_count: random.choose(&[1, 1, 2, 3]),
            namespace_count: random.choose(if is_long { &[2, 5, 9] } else { &[1, 1, 1, 2, 2, 3] })
                * namespace_factor,
            worker_count: random.choose(&[1, 1, 2]),
            store_latency: Latency::LogNormal { put_median: median, other_median: median * 2 / 3 },
            has_crc64: random.draw_flag(0.8),
            list_page_size: random.choose(&[2, 1000]),
            network_latency: Duration::from_millis(random.choose(&[0, 0, 0, 1, 3])),
            reorder_probability: random.choose(&[0.0, 0.1, 1.0]),
            clock_mode,
            has_expiry_clients: !parameters.node.server.allow_flush
                && (clock_mode != ClockMode::Exact || seed.is_multiple_of(4)),
            client_count: random.draw(2..=if is_long || is_busy { 6 } else { 4 }),
            key_count: random.draw_size(4, 40 * scale) as u64,
            tag_count: random.choose(&[1, 2, 3, 8]),
            max_padding_bytes: random.choose(&[0, 0, 100, 600, 5000]),
            max_think_time: random.draw_duration(40, 400) / if is_busy { 20 } else { 1 },
            has_markers,
            has_ingests: seed % 5 == 3,
            fault_kinds,
            fault_duration: Duration::from_millis(random.draw(1500..4000) * scale as u64),
            mean_fault_interval: random.draw_duration(150, 1000),
            epilogue,
            ..parameters
        }
    }

    /// Selects the default `erase_block`. In one seed of four, the blocked keys exceed their memory.
    pub fn with_erase_blocks(mut self, seed: u64) -> Self {
        self.node.engine.default_settings.erase_block = ClusterSettings::default().erase_block;
        if seed % 4 == 1 {
            self.node.engine.block_filter_bytes = 100;
        }
        self
    }

    /// Adds the clients of collections and wide hashes, whose model has no FLUSHALL.
    pub fn with_collections(mut self) -> Self {
        self.node.server.allow_flush = false;
        Self { has_collections: true, ..self }
    }

    /// Makes each namespace with an edited row merge its logs up to three times between flushes.
    pub fn with_merged_logs(mut self) -> Self {
        let engine = &mut self.node.engine;
        (engine.large_value_bytes, engine.large_value_weight) = (0, 1000);
        (engine.memtable_memory_bytes, engine.memtable_bytes) = (16 << 20, 1 << 20);
        engine.max_merged_log_count = 3;
        self
    }

    /// Adds a snapshot schedule, and clients that take, export and restore snapshots, and drop prefixes.
    pub fn with_snapshots(mut self) -> Self {
        self.node.server.allow_flush = false;
        self.node.engine.default_settings.snapshots = "1s:2s,3s:6s".parse().expect("it is valid");
        Self {
            has_snapshots: true,
            fault_duration: self.fault_duration.max(Duration::from_secs(6)),
            ..self
        }
    }

    /// Like [`Self::with_collections`], and those clients also use Lua scripts and HyperLogLogs.
    pub fn with_scripts(self) -> Self {
        Self { has_scripts: true, ..self.with_collections() }
    }

    pub fn with_replicas(mut self) -> Self {
        self.node.cluster.standby_interval.get_or_insert(Duration::from_secs(30).into());
        Self { has_replicas: true, has_terms: true, node_count: self.node_count.max(3), ..self }
    }

    pub fn get_features(&self) -> FeatureSet {
        let omitted =
            FeatureSet::from_features(if self.has_terms { &[] } else { &[Feature::ReplicaReads] });
        FeatureSet::from_bits(FeatureSet::SUPPORTED.to_bits() & !omitted.to_bits())
    }

    pub fn has_erase_blocks(&self) -> bool {
        !self.node.engine.default_settings.erase_block.is_zero()
    }

    pub fn create_node_config(&self, index: usize) -> NodeConfig {
        let mut config = self.node.clone();
        config.cluster.node_id = get_node_id(index);
        config.cluster.address = format!("{}:7000", config.cluster.node_id);
        config.cluster.peer_address = get_peer_address(index);
        if self.zone_count > 1 {
            config.cluster.zone = format!("zone{}", index % self.zone_count);
        }
        config
    }

    /// Returns how much earlier or later than its TTL a value may expire.
    pub fn get_clock_tolerance_us(&self) -> u64 {
        match self.clock_mode {
            ClockMode::Exact => 5_000,
            ClockMode::Skewed => {
                self.node.engine.default_settings.max_clock_skew.as_micros() as u64
            }
            // A date cannot reveal an error of 3 s, which can affect both the write and the read.
            ClockMode::Faulty | ClockMode::FaultyStore => 6_000_000,
        }
    }
}

/// Scales the sizes down until a few hundred writes cause flushes, compactions and evictions.
fn draw_node_config(random: &mut Random, config: &mut NodeConfig, has_markers: bool) {
    config.row_cache_bytes = random.choose(&[0, 4 << 10, 64 << 10, 1 << 20]);
    config.metadata_cache_bytes = random.choose(&[0, 4 << 10, 1 << 20]);
    config.disk_cache_bytes = random.choose(&[0, 64 << 10, 256 << 10, 16 << 20]);
    config.compaction_memory_bytes = random.choose(&[256 << 10, 64 << 20]);
    config.disk_write_buffer_bytes = config.compaction_memory_bytes / 2;

    let tree = &mut config.tree;
    tree.block_bytes = random.draw_size(64, 8 << 10);
    tree.segment_bytes = tree.block_bytes * random.draw_size(2, 16);
    tree.partition_key_count = random.draw_size(2, 64);
    tree.index_segment_count = random.draw_size(2, 16);
    tree.step_segment_count = random.draw_size(1, 8);
    tree.merge_policy = MergePolicy {
        size_ratio: random.choose(&[1.0, 2.0, 3.0]),
        oldest_size_ratio: random.choose(&[0.5, 2.0, 8.0]),
        max_run_count: random.draw(3..10),
        min_run_bytes: random.choose(&[1, 1, 1 << 10, 256 << 10]),
    };
    if !has_markers && random.draw_flag(0.5) {
        tree.compression = if random.draw_flag(0.9) { Compression::Lz4 } else { Compression::Zstd };
    }

    let engine = &mut config.engine;
    if random.draw_flag(0.3) {
        engine.commit_mode = CommitMode::Sequential;
    }
    engine.commit_interval = random.draw_duration(1, 100).into();
    engine.commit_copies = random.choose(&[1, 1, 1, 2]);
    engine.write_queue_bytes = random.choose(&[32 << 10, 1 << 20, 1 << 20]);
    engine.memtable_memory_bytes = random.choose(&[64 << 10, 16 << 20]);
    engine.replica_memory_bytes = engine.memtable_memory_bytes / 3 * 2;
    engine.memtable_bytes = random.draw_size(2 << 10, 1 << 20);
    engine.flush_log_count = random.draw_size(2, 24);
    engine.batch_bytes = random.draw_size(256, 1 << 20);
    engine.compaction_concurrency = random.draw(1..=4);
    engine.max_merge_delay = Duration::from_millis(random.choose(&[0, 0, 300, 5000]));
    engine.gc_grace = Duration::from_millis(random.choose(&[0, 0, 0, 500, 60_000])).into();
    engine.orphan_scan_interval = random.draw_duration(700, 30_000).into();
    engine.scrub_interval = random.draw_duration(1000, 100_000).into();
    engine.default_settings.request_id_retention = random.draw_duration(1000, 1_000_000);
    if has_markers {
        engine.default_settings.erasure_deadline = random.draw_duration(3000, 6000);
    }
    engine.default_settings.max_clock_skew = Duration::from_millis(random.choose(&[100, 500]));

    let cluster = &mut config.cluster;
    cluster.standby_interval =
        random.draw_flag(0.8).then(|| random.draw_duration(1000, 30_000).into());
    cluster.missed_heartbeat_limit = random.choose(&[1, 2, 3]);
    config.server.write_timeout = random.draw_duration(200, 3000).into();
    config.server.hold_timeout = random.draw_duration(100, 1400).into();
}
