//! Replica reads while a namespace gets a new owner by each of the possible ways.

use std::sync::Arc;

use tierkv_cluster::ReplicaRoute;
use tierkv_format::id::get_manifest_key;
use tierkv_history::{Operation, Outcome};
use tierkv_simulation::parameters::{Parameters, get_node_id};
use tierkv_simulation::process::Process;
use tierkv_simulation::recovery::copy_bucket;
use tierkv_simulation::request::Request;
use tierkv_simulation::world::World;
use tierkv_store::Fault;
use tokio::time::{Instant, sleep};

use crate::stage::{SECOND, Stage, check_rule, check_scenario, create_parameters};
use crate::terms::{read_at_replica, start_term};

fn create_term_parameters() -> Parameters {
    create_parameters(4).with_replicas()
}

fn is_owner(world: &World, index: usize) -> bool {
    !world.get_process(index).get_node().unwrap().cluster.list_owned_namespaces().is_empty()
}

/// The owner dies in an outage. At every instant until the replica serves, it answers, and all nodes route to it.
#[test]
fn reads_have_no_gap_from_the_death_of_the_owner_to_the_takeover() {
    check_scenario(create_term_parameters(), |world| async move {
        let (mut stage, replica) = start_term(&world).await;
        stage.write_keys([0; 3]).await;
        let entry = stage.others.iter().copied().find(|index| *index != replica).unwrap();
        let worker = world.get_process(entry).get_node().unwrap().cluster.create_worker().unwrap();
        let expected_route = worker.get_replica_route(0).unwrap();
        let address = format!("{}:7000", get_node_id(replica));
        assert!(matches!(&expected_route, ReplicaRoute::Remote(peer) if *peer.address == address));
        world.kill_node(stage.owner);
        world.backend.set_faults([Fault::Unavailable.into()]);
        let outage_end = Instant::now() + 5 * SECOND;
        while !is_owner(&world, replica) {
            assert_eq!(worker.get_replica_route(0).as_ref(), Some(&expected_route));
            let is_answered = read_at_replica(&world).await;
            sleep(SECOND / 500).await;
            assert!(is_answered || is_owner(&world, replica));
            if Instant::now() > outage_end {
                world.backend.clear_faults();
            }
        }
        world
            .wait_until("the next term", || {
                worker.get_replica_route(0).is_some_and(|route| route != expected_route)
            })
            .await;
        stage.write_keys([0]).await;
        sleep(SECOND).await;
        assert!(read_at_replica(&world).await);
    });
}

#[test]
fn replica_reads_are_linearizable_through_planned_moves() {
    check_scenario(create_term_parameters(), |world| async move {
        let (mut stage, _) = start_term(&world).await;
        let (mover, owner) = (world.clone(), stage.owner);
        let _restart = world.spawn(async move {
            mover.shut_down_node(owner).await;
            sleep(5 * SECOND).await;
            mover.start_node(owner);
        });
        let mut answering_owners = Vec::new();
        while answering_owners.len() < 3 {
            stage.write_keys([0]).await;
            if read_at_replica(&world).await {
                answering_owners.push(world.find_owner(0));
                answering_owners.dedup();
            }
        }
    });
}

/// The successor finds only the other object, and is not the replica, which has lost the store.
#[test]
fn successor_ends_the_term_after_the_head_is_lost() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = start_term(&world).await;
        // No other node knows of this manifest, so the rollback guard does not stop the takeover.
        assert!(stage.write_at(stage.owner).await);
        world.kill_node(stage.owner);
        let sequence = world.monitor.list_heads()[0].sequence;
        world.monitor.disable();
        world.backend.write_object(&get_manifest_key(0, sequence), Vec::new());
        stage.cut_off_store(replica);
        stage.others.retain(|index| *index != replica);
        let successor = stage.wait_for_successor().await.unwrap();
        assert!(stage.write_at(successor).await);
        read_at_replica(&world).await;
    }
    check_rule("serve_before_term_ends", create_term_parameters(), run);
}

/// Returns once `process` has acknowledged a write of key 0.
async fn write_when_served(stage: &mut Stage, process: &Process) {
    let is_serving =
        || process.get_node().is_some_and(|node| !node.cluster.list_owned_namespaces().is_empty());
    stage.world.wait_until("the takeover", is_serving).await;
    let request = Request::new(0, stage.create_write());
    assert!(matches!(
        stage.client.run_request(process, request).await.outcome,
        Outcome::Completed(_)
    ));
}

/// The replaced processes are paused, and reach only each other and a slow store when they resume.
#[test]
fn replica_of_a_replaced_cluster_answers_nothing_when_it_resumes() {
    async fn run(world: Arc<World>) {
        let (mut stage, _) = start_term(&world).await;
        stage.write_keys([0]).await;
        let old_processes = world.list_processes();
        old_processes.iter().for_each(|process| process.pause());
        stage.partition(&[0, 1, 2], &[10, 11, 12]);
        let replacements = [0, 1, 2].map(|index| {
            world.start_extra_process(
                index,
                10 + index,
                world.backend.create_client(),
                world.monitor.clone(),
            )
        });
        write_when_served(&mut stage, &replacements[world.find_owner(0).unwrap()]).await;
        (0..3).for_each(|index| stage.set_store_faults(index, [Fault::Latency(SECOND / 2).into()]));
        old_processes.iter().for_each(|process| process.resume());
        for _ in 0..100 {
            read_at_replica(&world).await;
            sleep(SECOND / 50).await;
        }
    }
    let mut parameters = create_parameters(3).with_replicas();
    parameters.node.cluster.presume_exit = true;
    check_rule("no_registration_check", parameters, run);
}

/// The nodes keep running. Whatever they answer goes into the history, so a rolled-back value fails the run.
#[test]
fn replica_returns_no_value_of_a_restored_bucket() {
    check_scenario(create_term_parameters(), |world| async move {
        let (mut stage, _) = start_term(&world).await;
        let copy = copy_bucket(&world);
        stage.write_keys([0; 3]).await;
        sleep(2 * SECOND).await;
        world.monitor.disable();
        world.backend.list_keys("").iter().for_each(|key| _ = world.backend.remove_object(key));
        copy.into_iter().for_each(|(key, bytes)| world.backend.write_object(&key, bytes));
        world.kill_node(stage.owner);
        world.start_node(stage.owner);
        stage.client.timeout = SECOND / 5;
        let mut answer_count = 0;
        for _ in 0..20 {
            answer_count += usize::from(read_at_replica(&world).await);
            for process in world.list_processes() {
                stage.client.run_request(&process, Request::new(0, Operation::Read)).await;
            }
        }
        assert!(answer_count > 0);
    });
}
