//! Node IDs that are reused on other machines while the former processes still run.

use std::sync::Arc;

use tierkv_cluster::ExitPolicy;
use tierkv_history::{Operation, Outcome};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::process::Process;
use tierkv_simulation::request::Request;
use tierkv_simulation::world::{OPERATOR_INDEX, World};
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

use crate::stage::{SECOND, Stage, check_rule, check_rule_without_standbys, create_parameters};

/// The replacement of node `index` has the peer address of this index plus `index`.
const REPLACEMENT_OFFSET: usize = 10;

fn create_presuming_parameters() -> Parameters {
    let mut parameters = create_parameters(3);
    parameters.node.cluster.presume_exit = true;
    parameters
}

/// Cuts the nodes `indexes` off from all others, replacements included.
fn isolate_nodes(stage: &Stage, indexes: &[usize]) {
    let others = (0..2 * REPLACEMENT_OFFSET).filter(|index| !indexes.contains(index));
    stage.partition(indexes, &Vec::from_iter(others));
}

fn start_replacement(world: &Arc<World>, index: usize) -> Arc<Process> {
    world.start_extra_process(
        index,
        REPLACEMENT_OFFSET + index,
        world.backend.create_client(),
        world.monitor.clone(),
    )
}

/// Returns whether one of `processes` acknowledges a write of key 0 within 10 s.
async fn try_write(stage: &mut Stage, processes: &[Arc<Process>]) -> bool {
    let deadline = Instant::now() + 10 * SECOND;
    for process in processes.iter().cycle().take_while(|_| Instant::now() < deadline) {
        let is_owner =
            process.get_node().is_some_and(|node| !node.cluster.list_owned_namespaces().is_empty());
        let request = Request::new(0, stage.create_write());
        if is_owner
            && matches!(
                stage.client.run_request(process, request).await.outcome,
                Outcome::Completed(_)
            )
        {
            return true;
        }
        sleep(SECOND / 100).await;
    }
    false
}

/// The owner and one of its two witnesses lose the store and the third node, but keep a client.
async fn replace_one_of_an_isolated_quorum(world: Arc<World>, is_owner_replaced: bool) {
    let mut stage = Stage::start(world.clone()).await;
    let isolated = [stage.others[0], stage.owner];
    isolate_nodes(&stage, &isolated);
    isolated.iter().for_each(|index| stage.cut_off_store(*index));
    let replacement = start_replacement(&world, isolated[usize::from(is_owner_replaced)]);
    let writers = [replacement, world.get_process(stage.others[1])];
    try_write(&mut stage, &writers).await;
    stage.read_at(stage.owner).await;
}

#[test]
fn replacement_of_a_witness_does_not_revoke_it() {
    check_rule("revoke_by_node_id", create_parameters(3), |world| {
        replace_one_of_an_isolated_quorum(world, false)
    });
}

#[test]
fn replacement_of_an_owner_waits_for_a_silent_witness() {
    check_rule("presume_with_silent_witness", create_presuming_parameters(), |world| {
        replace_one_of_an_isolated_quorum(world, true)
    });
}

/// The old processes are paused, and can reach the store, slowly, when they resume.
#[test]
fn replaced_cluster_serves_no_stale_read_when_it_resumes() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let (old_processes, old_owner) = (world.list_processes(), world.get_process(stage.owner));
        old_processes.iter().for_each(|process| process.pause());
        isolate_nodes(&stage, &[0, 1, 2]);
        let replacements = [0, 1, 2].map(|index| start_replacement(&world, index));
        assert!(try_write(&mut stage, &replacements).await, "the new cluster needs no operator");
        (0..3).for_each(|index| stage.set_store_faults(index, [Fault::Latency(SECOND / 2).into()]));
        old_processes.iter().for_each(|process| process.resume());
        stage.client.run_request(&old_owner, Request::new(0, Operation::Read)).await;
    }
    check_rule("no_registration_check", create_presuming_parameters(), run);
    check_rule_without_standbys("no_presumption_delay", create_presuming_parameters(), run);
}

/// The replacement of an isolated owner stops cleanly. That says nothing about the owner's process.
#[test]
fn stop_of_a_replacement_does_not_revoke_the_owner() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let isolated = [stage.owner, stage.others[0], stage.others[1]];
        isolate_nodes(&stage, &isolated);
        isolated.iter().for_each(|index| stage.cut_off_store(*index));
        let replacement = start_replacement(&world, stage.owner);
        world.wait_until("the replacement's start", || replacement.get_node().is_some()).await;
        replacement.get_node().unwrap().cluster.shut_down().await;
        let writers = [2, 3].map(|position| world.get_process(stage.others[position]));
        try_write(&mut stage, &writers).await;
        stage.read_at(stage.owner).await;
    }
    check_rule("stop_record_by_node_id", create_parameters(5), run);
}

#[test]
fn replaced_cluster_that_keeps_running_without_the_store_serves_no_stale_read() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let indexes = Vec::from_iter(0..world.machines.len());
        isolate_nodes(&stage, &indexes);
        indexes.iter().for_each(|index| stage.cut_off_store(*index));
        let replacements = indexes.iter().map(|index| start_replacement(&world, *index));
        try_write(&mut stage, &Vec::from_iter(replacements)).await;
        stage.read_at(stage.owner).await;
    }
    for node_count in [1, 3] {
        check_rule_without_standbys("presume_exit_by_default", create_parameters(node_count), run);
    }
}

fn create_limited_parameters() -> Parameters {
    let mut parameters = create_parameters(3);
    parameters.node.cluster.outage_read_limit = 60 * SECOND;
    parameters
}

/// Cuts the owner and one witness off from the store, the operator and all other nodes, and returns them.
fn isolate_quorum(stage: &Stage) -> [usize; 2] {
    let isolated = [stage.owner, stage.others[0]];
    isolate_nodes(stage, &isolated);
    stage.partition(&isolated, &[OPERATOR_INDEX]);
    isolated.iter().for_each(|index| stage.cut_off_store(*index));
    isolated
}

/// Writes through the node that [`isolate_quorum`] left, and then reads from the first owner.
async fn read_after_takeover(stage: &mut Stage) {
    let writers = [stage.world.get_process(stage.others[1])];
    assert!(try_write(stage, &writers).await, "the remaining node does not take over");
    stage.read_at(stage.owner).await;
}

#[test]
fn forgotten_quorum_that_keeps_running_serves_no_stale_read() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        // Forgetting either one completes the revocation.
        let index = isolate_quorum(&stage)[world.env.next_u64() as usize % 2];
        assert!(world.forget_node(index, ExitPolicy::Wait(&drop)).await);
        read_after_takeover(&mut stage).await;
    }
    for bug in ["no_outage_read_limit", "forget_without_wait"] {
        check_rule(bug, create_limited_parameters(), run);
    }
}

/// The owner reads its registration until the wait is nearly over, but cannot answer the challenge.
#[test]
fn forgotten_owner_that_cannot_upload_serves_no_stale_read() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let [_, witness] = isolate_quorum(&stage);
        let rule = FaultRule::new(Fault::Denied);
        // The witness keeps its lease, and does not see the claim.
        stage.set_store_faults(witness, [rule.clone().with_key("manifest")]);
        stage.set_store_faults(
            stage.owner,
            [rule.clone().with_method(Method::Put), rule.with_key("manifest")],
        );
        let cut_off_store = async {
            sleep(60 * SECOND).await;
            stage.cut_off_store(stage.owner);
        };
        let command = world.forget_node(stage.owner, ExitPolicy::Wait(&drop));
        assert!(tokio::join!(biased; command, cut_off_store).0);
        read_after_takeover(&mut stage).await;
    }
    check_rule("open_challenge_renews_lease", create_limited_parameters(), run);
}

#[test]
fn forget_of_a_stopped_replacement_waits_for_its_predecessor() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        isolate_quorum(&stage);
        let replacement = start_replacement(&world, stage.owner);
        world.wait_until("the replacement's start", || replacement.get_node().is_some()).await;
        replacement.get_node().unwrap().cluster.shut_down().await;
        assert!(world.forget_node(stage.owner, ExitPolicy::Wait(&drop)).await);
        read_after_takeover(&mut stage).await;
    }
    check_rule("forget_ignores_predecessors", create_limited_parameters(), run);
}
