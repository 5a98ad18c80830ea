//! What a seed decides about its cluster and its pipelines.

use std::time::Duration;

use tierkv_store::Latency;

use super::CommandKind;
use crate::nemesis::FaultKind::{self, *};
use crate::parameters::Parameters;
use crate::random::Random;

const FAULT_KINDS: [FaultKind; 10] = [
    Crash,
    Pause,
    ShutDown,
    Isolate,
    Partition,
    LossyNetwork,
    StoreCutOff,
    StoreOutage,
    AmbiguousWrites,
    DelayedReplies,
];

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub read_timeout: Duration,
    pub write_timeout: Duration,
    /// By how much each pipelining connection may take a node over `client_buffer_limit`, beyond one command.
    pub connection_excess_bytes: usize,
}

impl Limits {
    /// Those of `docs/reference/guarantees.md`, for the default timeouts.
    pub const DOCUMENTED: Self = Self {
        read_timeout: Duration::from_secs(2),
        write_timeout: Duration::from_secs(5),
        connection_excess_bytes: 0,
    };
}

#[derive(Clone, Debug)]
pub struct Workload {
    pub parameters: Parameters,
    pub limits: Limits,
    pub client_count: usize,
    pub command_kinds: Vec<CommandKind>,
    /// The number of keys of each connection.
    pub key_count: usize,
    pub value_bytes: usize,
    pub max_command_key_count: usize,
    pub max_pipeline_length: usize,
    /// The size of the values that a client reads and writes in one pipeline, and in one second.
    pub max_pipeline_bytes: usize,
    pub slow_reader_probability: f64,
    /// Whether any error or close fails the run.
    pub requires_success: bool,
}

impl Workload {
    pub fn draw(seed: u64) -> Self {
        let random = &mut Random::new(seed);
        let median = random.draw_duration(4, 30);
        let fault_kind_count = random.draw(0..4);
        let mut parameters = Parameters {
            namespace_count: random.choose(&[2, 3, 6]),
            worker_count: random.choose(&[1, 2]),
            store_latency: Latency::LogNormal { put_median: median, other_median: median * 2 / 3 },
            network_latency: Duration::from_millis(random.choose(&[0, 1, 3])),
            reorder_probability: random.choose(&[0.0, 0.1, 1.0]),
            tag_count: random.choose(&[1, 3, 16]),
            fault_kinds: (0..fault_kind_count).map(|_| random.choose(&FAULT_KINDS)).collect(),
            fault_duration: Duration::from_millis(random.draw(3000..7000)),
            mean_fault_interval: random.draw_duration(400, 1500),
            ..Parameters::new(random.choose(&[2, 3, 3, 4]))
        };
        parameters.node.server.direct_writes = false;
        parameters.node.server.split_transactions = true;
        let has_small_buffers = random.draw_flag(0.4);
        if has_small_buffers {
            parameters.node.server.client_buffer_bytes = random.choose(&[2 << 20, 8 << 20]);
        }
        parameters.node.row_cache_bytes = random.choose(&[0, 16 << 20, 16 << 20]);
        parameters.node.engine.flush_log_count = random.draw_size(8, 64);
        let slow_reader_probability = random.choose(&[0.0, 0.5]);
        let max_pipeline_length = random.choose(&[10, 100, 2000]);
        let mut command_kinds = vec![CommandKind::Get, CommandKind::Set];
        command_kinds.extend(CommandKind::ALL.iter().filter(|_| random.draw_flag(0.6)));
        Self {
            parameters,
            limits: Limits::DOCUMENTED,
            client_count: random.draw(2..=4),
            command_kinds,
            key_count: random.choose(&[4, 16]),
            value_bytes: random.choose(&[20, 20, 2000, 30_000, 200_000]),
            max_command_key_count: 4,
            max_pipeline_length,
            max_pipeline_bytes: random.choose(&[1 << 20, 1 << 20, 4 << 20]),
            slow_reader_probability,
            requires_success: fault_kind_count == 0
                && !has_small_buffers
                && slow_reader_probability == 0.0,
        }
    }

    /// Adds replicas, short stalls, and clients that check the order of hedged reads. In two seeds of three,
    /// a commit is faster than most stalls.
    pub fn with_hedges(self, seed: u64) -> Self {
        let mut parameters = self.parameters.with_replicas();
        if !seed.is_multiple_of(3) {
            parameters.store_latency = Latency::Fixed(Duration::from_millis(1));
            parameters.node.engine.commit_interval = Duration::ZERO.into();
        }
        Self { parameters, ..self }
    }

    /// A peak may be a fifth above the limit, and each connection can always run one command.
    pub(super) fn get_max_client_bytes(&self) -> usize {
        let command_bytes = self.max_command_key_count * self.value_bytes;
        self.parameters.node.server.client_buffer_bytes / 5 * 6
            + self.client_count * (command_bytes + self.limits.connection_excess_bytes)
    }
}
