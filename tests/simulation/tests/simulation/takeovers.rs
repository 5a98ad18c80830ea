//! Interleavings of takeovers and confirmations that random faults rarely produce.

use std::sync::Arc;

use futures::future::select_all;
use tierkv_simulation::failure::Check;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::process::LinkFaults;
use tierkv_simulation::resp::{Connection, Reply};
use tierkv_simulation::run_scenario;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::{
    SECOND, Stage, check_rule, check_scenario, create_parameters, create_rule, expect_success,
};

fn create_parameters_without_standbys(node_count: usize) -> Parameters {
    let mut parameters = create_parameters(node_count);
    parameters.node.cluster.standby_interval = None;
    parameters
}

/// Waits until one of the other nodes sends a swap, and returns that node, paused.
async fn pause_claimant(stage: &Stage) -> usize {
    let set_breakpoint = |index: &usize| {
        stage.world.get_process(*index).set_breakpoint(Method::Put, "/manifest/", 0)
    };
    let (_, position, _) = select_all(stage.others.iter().map(set_breakpoint)).await;
    stage.others[position]
}

/// The first claimant dies after its claim, so the second finds a head that the owner did not write.
#[test]
fn second_claimant_revokes_the_owner() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        stage.suspend_owner();
        let claimant = pause_claimant(&stage).await;
        world.kill_node(claimant);
        let Some(successor) = stage.wait_for_successor().await else { return };
        stage.write_at(successor).await;
        let mut witnesses = stage.others.clone();
        witnesses.retain(|index| ![claimant, successor].contains(index));
        stage.read_from_former_owner(stage.owner, &witnesses).await;
    }
    check_rule("revoke_head_writer_only", create_parameters(7), run);
}

/// A restarted witness has read the head before a takeover, and gets that reply after it.
#[test]
fn slow_head_read_does_not_undo_a_revocation() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        // The standby will be the successor.
        let lacks_replica = |index: &&usize| {
            world.get_process(**index).get_node().unwrap().engine.get_replica(0).is_none()
        };
        let (witness, manifest_reply_delay) =
            (*stage.others.iter().find(lacks_replica).unwrap(), 4 * SECOND);
        let faults = LinkFaults { manifest_reply_delay, ..LinkFaults::default() };
        *world.machines[witness].link.faults.lock() = faults;
        world.kill_node(witness);
        world.start_node(witness);
        sleep(SECOND / 5).await;
        stage.read_at(stage.owner).await;
        // Only an activation names a witness that has not read the head yet.
        world.kill_node(stage.owner);
        world.start_node(stage.owner);
        // Now the last GET of the head read has applied: the fourth, because of that activation.
        // The swaps of a standby's flush and term can add up to two more.
        let has_standbys = world.parameters.node.cluster.standby_interval.is_some();
        let earlier_get_count = if has_standbys { stage.client.random.draw(3..6) } else { 3 };
        sleep(earlier_get_count * manifest_reply_delay + SECOND / 5).await;
        if has_standbys {
            // That flush has left the restarted owner without the row.
            stage.read_at(stage.owner).await;
        }
        stage.suspend_owner();
        let successor = stage.wait_for_successor().await;
        let Some(successor) = successor.filter(|index| *index != witness) else { return };
        stage.write_at(successor).await;
        stage.partition(&[witness], &[successor]);
        stage.cut_off_store(witness);
        sleep(manifest_reply_delay).await;
        stage.read_from_former_owner(stage.owner, &[witness]).await;
        // After so long a pause, the owner uses votes only once its registration read has timed out (V3).
        for _ in 0..15 {
            sleep(SECOND / 10).await;
            stage.read_at(stage.owner).await;
        }
    }
    check_rule("head_read_overwrites_epoch", create_parameters_without_standbys(3), run);
    check_rule("head_read_overwrites_epoch", create_parameters(3), run);
}

/// A claimant's activation is published, and its reply arrives after the next takeover. The next
/// owner reaches the claimant but not the claimant's witness.
#[test]
fn late_activation_reply_does_not_undo_a_revocation() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        // The claimant will lack the store, so the row must follow the flush of a standby's subscription.
        sleep(2 * SECOND).await;
        stage.write_at(stage.owner).await;
        sleep(2 * SECOND).await;
        world.kill_node(stage.owner);
        let claimant = pause_claimant(&stage).await;
        let process = world.get_process(claimant);
        // The activation is published by its second swap (T3).
        for _ in 0..2 {
            process.resume();
            process.set_breakpoint(Method::Put, "/manifest/", 0).await.unwrap();
        }
        let faults = LinkFaults { manifest_reply_delay: 4 * SECOND, ..LinkFaults::default() };
        *world.machines[claimant].link.faults.lock() = faults;

        stage.others.retain(|index| *index != claimant);
        let successor = pause_claimant(&stage).await;
        stage.others.retain(|index| *index != successor);
        stage.partition(&[successor], &stage.others);
        process.resume();
        world.get_process(successor).resume();
        stage.others = vec![successor];
        if stage.wait_for_successor().await.is_some() {
            stage.partition(&[successor], &[claimant]);
            stage.write_at(successor).await;
        }
        // If its witness kept the store, the claimant would give the namespace up for that reason.
        (0..world.machines.len())
            .filter(|index| *index != successor)
            .for_each(|index| stage.cut_off_store(index));
        for _ in 0..40 {
            stage.read_at(claimant).await;
            sleep(SECOND / 10).await;
        }
    }
    // Of four nodes only half remain, so a challenge delays the second claim (P3).
    for create_parameters in [create_parameters_without_standbys, create_parameters] {
        check_scenario(create_parameters(4), run);
        check_rule("stateless_consent", create_parameters(5), run);
    }
}

/// A node takes a namespace over between two commands of one pipeline.
#[test]
fn pipeline_stays_redirected_after_its_first_redirect() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        // After a failover, the successor would refuse the connection's writes in any case (A1).
        let (shutdown_world, owner) = (world.clone(), stage.owner);
        let _shutdown = world.spawn(async move { shutdown_world.shut_down_node(owner).await });
        let process = world.get_process(pause_claimant(&stage).await);
        let delay = create_rule(Fault::Latency(SECOND / 4), Method::Put, "/manifest/");
        stage.set_store_faults(process.node_index, [delay]);
        process.resume();
        let mut connection = Connection::new(process.connect(0).unwrap());
        let mut send_count = 0;
        let is_serving = || !process.get_node().unwrap().cluster.list_owned_namespaces().is_empty();
        while !is_serving() || send_count % 10 != 0 {
            connection.send_commands(["SET key value".to_string()].iter()).await;
            send_count += 1;
            sleep(SECOND / 50).await;
        }
        let mut is_redirected = false;
        for _ in 0..send_count {
            let is_error = matches!(connection.receive_reply().await, Some(Reply::Error(_)));
            if is_redirected && !is_error {
                world.failures.report(Check::Reply, "a write ran after a redirect".into());
            }
            is_redirected |= is_error;
        }
        stage.read_at(process.node_index).await;
    }
    let mut parameters = create_parameters(3);
    parameters.node.server.hold_timeout = (SECOND / 10).into();
    check_rule("no_sticky_redirect", parameters, run);
}

#[test]
fn node_that_restarts_during_a_store_fault_waits_for_its_end() {
    for fault in [Fault::Unavailable, Fault::NotFound] {
        let report = run_scenario(0, create_parameters(1), None, |world| async move {
            let mut stage = Stage::start(world.clone()).await;
            world.kill_node(0);
            world.backend.set_faults([create_rule(fault, Method::Get, "")]);
            world.start_node(0);
            sleep(120 * SECOND).await;
            world.backend.clear_faults();
            stage.client.read_key(0).await;
        });
        expect_success(fault, &report);
        assert!(!report.probe_counts.contains_key("simulation.node_exited"), "{fault:?}");
    }
}
