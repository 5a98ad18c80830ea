//! The steps that directed scenarios share.

use std::sync::Arc;
use std::time::Duration;

use tierkv_history::{Operation, Outcome};
use tierkv_simulation::client::Client;
use tierkv_simulation::parameters::{Parameters, get_peer_address};
use tierkv_simulation::request::Request;
use tierkv_simulation::scheduler::RunState;
use tierkv_simulation::world::World;
use tierkv_simulation::{Report, run_scenario};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

pub const SECOND: Duration = Duration::from_secs(1);
/// A scenario that depends on which node succeeds an owner runs with this many seeds.
const SEED_COUNT: u64 = 12;

/// Returns parameters without hedging, so that a fault rule can count requests.
pub fn create_parameters(node_count: usize) -> Parameters {
    let mut parameters = Parameters::new(node_count);
    parameters.node.store.get_hedge.max_count = 0;
    parameters.node.store.put_hedge.max_count = 0;
    parameters
}

/// Returns parameters under which every second commit causes a flush, garbage is deleted at once,
/// and every read of a run needs the store.
pub fn create_churn_parameters(node_count: usize) -> Parameters {
    let mut parameters = create_parameters(node_count);
    let config = &mut parameters.node;
    config.row_cache_bytes = 0;
    config.engine.flush_log_count = 2;
    config.engine.commit_interval = Duration::ZERO.into();
    config.engine.gc_grace = Duration::ZERO.into();
    config.engine.orphan_scan_interval = SECOND.into();
    config.tree.block_bytes = 64;
    config.tree.segment_bytes = 256;
    config.tree.index_segment_count = 4;
    config.tree.step_segment_count = 2;
    config.tree.merge_policy.size_ratio = 1.0;
    config.tree.merge_policy.min_run_bytes = 1;
    parameters
}

#[track_caller]
pub fn expect_success(description: impl std::fmt::Debug, report: &Report) {
    if let Some(failure) = &report.failure {
        panic!("{description:?}: {failure}");
    }
}

/// Checks that `scenario` passes with every seed.
pub fn check_scenario<F: Future<Output = ()> + Send + 'static>(
    parameters: Parameters,
    scenario: fn(Arc<World>) -> F,
) {
    for seed in 0..SEED_COUNT {
        expect_success(seed, &run_scenario(seed, parameters.clone(), None, scenario));
    }
}

/// Checks that `scenario` passes with every seed, and fails with some seed once `bug` is planted.
pub fn check_rule<F: Future<Output = ()> + Send + 'static>(
    bug: &'static str,
    parameters: Parameters,
    scenario: fn(Arc<World>) -> F,
) {
    check_scenario(parameters.clone(), scenario);
    let failure = (0..SEED_COUNT)
        .find_map(|seed| run_scenario(seed, parameters.clone(), Some(bug), scenario).failure);
    println!("{bug}: {}", failure.unwrap_or_else(|| panic!("the scenario does not detect {bug}")));
}

/// Like [`check_rule`] for a bug that a standby hides, as the wait for the end of its term does.
pub fn check_rule_without_standbys<F: Future<Output = ()> + Send + 'static>(
    bug: &'static str,
    mut parameters: Parameters,
    scenario: fn(Arc<World>) -> F,
) {
    check_scenario(parameters.clone(), scenario);
    parameters.node.cluster.standby_interval = None;
    check_rule(bug, parameters, scenario);
}

pub fn create_rule(fault: Fault, method: Method, key_contains: &str) -> FaultRule {
    FaultRule::new(fault).with_method(method).with_key(key_contains)
}

/// A converged, idle cluster with one namespace, in which key 0 is written and cached.
pub struct Stage {
    pub world: Arc<World>,
    pub client: Client,
    /// The index of the first owner.
    pub owner: usize,
    /// The indexes of the other nodes, in an order that depends on the seed.
    pub others: Vec<usize>,
}

impl Stage {
    pub async fn start(world: Arc<World>) -> Self {
        world.start_nodes();
        world.wait_until_converged().await;
        let owner = world.find_owner(0).unwrap();
        let mut others: Vec<_> =
            (0..world.machines.len()).filter(|index| *index != owner).collect();
        others.sort_by_cached_key(|_| world.env.next_u64());
        let mut stage = Self { client: Client::new(&world), world, owner, others };
        assert!(stage.write_at(owner).await);
        stage.read_at(owner).await;
        sleep(2 * SECOND).await;
        stage
    }

    pub fn create_write(&self) -> Operation {
        Operation::Write { value: self.world.take_timestamp_us() }
    }

    /// Writes key 0 through node `index`, and returns whether that was acknowledged.
    pub async fn write_at(&mut self, index: usize) -> bool {
        let (process, request) =
            (self.world.get_process(index), Request::new(0, self.create_write()));
        matches!(self.client.run_request(&process, request).await.outcome, Outcome::Completed(_))
    }

    pub async fn read_at(&mut self, index: usize) {
        let process = self.world.get_process(index);
        self.client.run_request(&process, Request::new(0, Operation::Read)).await;
    }

    /// Waits a few seconds for a running node other than the first owner to own the namespace.
    pub async fn wait_for_successor(&self) -> Option<usize> {
        let deadline = Instant::now() + 6 * SECOND;
        let is_owner = |index: &usize| {
            let process = self.world.find_process(*index);
            let process = process.filter(|process| process.get_run_state() == RunState::Running);
            let node = process.and_then(|process| process.get_node());
            node.is_some_and(|node| !node.cluster.list_owned_namespaces().is_empty())
        };
        while Instant::now() < deadline {
            if let Some(successor) = self.others.iter().copied().find(is_owner) {
                return Some(successor);
            }
            sleep(Duration::from_millis(5)).await;
        }
        None
    }

    /// Blocks all datagrams between the nodes `left` and the nodes `right`.
    pub fn partition(&self, left: &[usize], right: &[usize]) {
        let list_addresses =
            |indexes: &[usize]| Vec::from_iter(indexes.iter().copied().map(get_peer_address));
        self.world.network.partition(&list_addresses(left), &list_addresses(right));
    }

    pub fn isolate_owner(&self) {
        self.partition(&[self.owner], &self.others);
    }

    pub fn suspend_owner(&self) {
        self.isolate_owner();
        self.world.get_process(self.owner).pause();
    }

    pub fn set_store_faults(&self, index: usize, rules: impl IntoIterator<Item = FaultRule>) {
        self.world.machines[index].link.client.set_client_faults(rules);
    }

    pub fn cut_off_store(&self, index: usize) {
        self.set_store_faults(index, [Fault::Unavailable.into()]);
    }

    /// Resumes node `index` without the store and with only `reachable_nodes`, and reads from it.
    pub async fn read_from_former_owner(&mut self, index: usize, reachable_nodes: &[usize]) {
        let mut unreachable_nodes = Vec::from_iter(0..self.world.machines.len());
        unreachable_nodes.retain(|other| *other != index && !reachable_nodes.contains(other));
        self.world.network.heal();
        self.partition(&[&[index], reachable_nodes].concat(), &unreachable_nodes);
        self.cut_off_store(index);
        self.world.get_process(index).resume();
        self.read_at(index).await;
    }

    /// Writes each of `keys` in a commit of its own.
    pub async fn write_keys(&mut self, keys: impl IntoIterator<Item = u64>) {
        for key in keys {
            let write = self.create_write();
            self.client.write_key(key, write).await;
        }
    }
}

/// Returns `count` keys that hold strings, without key 0.
pub fn list_string_keys(count: u64) -> impl Iterator<Item = u64> {
    (1..=count).map(|index| index * 8)
}
