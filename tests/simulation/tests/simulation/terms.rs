//! Replica reads between random cuts of single links. Those are too short for a failure to be declared,
//! so owners, witnesses and replicas get each possible subset of the marks and of the ends of terms.

use std::sync::Arc;

use tierkv_history::Operation;
use tierkv_simulation::failure::Check;
use tierkv_simulation::ingest::{INGESTED_VALUE, IngestClient};
use tierkv_simulation::keyspace::flush_keys;
use tierkv_simulation::parameters::{ClockMode, Parameters, parse_node_index};
use tierkv_simulation::replica_reads::{read_from_replica, read_key_from_replica};
use tierkv_simulation::request::Request;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::tools::Tool;
use tierkv_simulation::world::World;
use tierkv_simulation::{Report, run_scenario};
use tierkv_store::Fault;
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, check_scenario, create_parameters, expect_success};

const MAX_SEED_COUNT: u64 = 1000;

fn find_replica(world: &World) -> Option<usize> {
    parse_node_index(&world.monitor.list_heads()[0].get_open_term()?.replica.node_id)
}

/// Returns whether the replica answered.
pub async fn read_at_replica(world: &World) -> bool {
    read_key_from_replica(world, 0).await.map(|event| world.history.lock().push(event)).is_some()
}

/// Replaces all cuts by `lasting_cut` and random ones.
fn cut_random_links(stage: &mut Stage, lasting_cut: Option<[usize; 2]>) {
    let (node_count, probability) =
        (stage.world.machines.len(), stage.client.random.choose(&[0.0, 0.3, 0.6]));
    stage.world.network.heal();
    for left in 0..node_count {
        for right in 0..node_count {
            if lasting_cut == Some([left, right])
                || (left < right && stage.client.random.draw_flag(probability))
            {
                stage.partition(&[left], &[right]);
            }
        }
    }
}

async fn run_random_cuts(world: Arc<World>) {
    let (mut stage, mut random) = (Stage::start(world.clone()).await, world.create_random());
    stage.client.timeout = 2 * SECOND;
    sleep(SECOND).await;
    let has_replica = |index: &usize| {
        world.get_process(*index).get_node().unwrap().engine.get_replica(0).is_some()
    };
    let replica = stage.others.iter().copied().find(has_replica).unwrap();
    let lasting_cut = random.draw_flag(0.5).then_some([stage.owner, replica]);
    for _ in 0..6 {
        if random.draw_flag(0.5) {
            // A new term opens, unless the replica is cut off.
            world.network.heal();
            lasting_cut.inspect(|[left, right]| stage.partition(&[*left], &[*right]));
            sleep(SECOND).await;
        }
        cut_random_links(&mut stage, lasting_cut);
        let owner = world.find_owner(0).unwrap();
        let Some(process) = world.find_process(owner) else { continue };
        match random.draw(0..10) {
            0 => _ = flush_keys(&mut stage.client, &process).await,
            1 | 2 => {
                let index =
                    if random.draw_flag(0.5) { owner } else { random.choose(&stage.others) };
                world.kill_node(index);
                world.start_node(index);
                sleep(SECOND).await;
            }
            3..6 => {
                let write =
                    Operation::WriteExpiring { value: world.take_timestamp_us(), ttl_us: 900_000 };
                stage.client.run_request(&process, Request::new(0, write)).await;
                world.network.heal();
                sleep(SECOND / 2).await;
                stage.partition(&[owner], &[replica]);
                sleep(SECOND / 1000 * random.draw(200..600)).await;
            }
            _ => drop(stage.write_at(owner).await),
        }
        cut_random_links(&mut stage, lasting_cut);
        read_at_replica(&world).await;
        stage.client.run_request(&process, Request::new(0, Operation::Read)).await;
        read_at_replica(&world).await;
    }
    world.network.heal();
    stage.write_keys([0]).await;
}

fn run_seed(seed: u64, bug: Option<&'static str>) -> Report {
    let mut parameters = create_parameters(3 + seed as usize % 3).with_replicas();
    parameters.clock_mode = ClockMode::Skewed;
    parameters.node.server.allow_flush = true;
    parameters.node.engine.min_stream_namespace_count = 1 + seed as usize % 2;
    run_scenario(seed, parameters, bug, run_random_cuts)
}

#[test]
fn replica_reads_are_linearizable_between_random_cuts() {
    let mut read_count = 0;
    for seed in 0..160 {
        let report = run_seed(seed, None);
        expect_success(seed, &report);
        read_count += report.probe_counts.get("simulation.replica_read").unwrap_or(&0);
    }
    assert!(read_count > 120, "replicas answered {read_count} reads");
}

macro_rules! define_tests {
    ($($name:ident: $bug:literal;)*) => {
        $(#[test]
        fn $name() {
            check_detection($bug);
        })*
    };
}

fn check_detection(bug: &'static str) {
    let is_detected = |seed: &u64| {
        run_seed(*seed, Some(bug)).failure.is_some_and(|failure| failure.check == Check::History)
    };
    let seed = (0..MAX_SEED_COUNT).find(is_detected).unwrap_or_else(|| panic!("{bug} survives"));
    println!("{bug}: seed {seed}");
    expect_success(seed, &run_seed(seed, None));
}

define_tests! {
    store_confirms_no_mark: "store_confirms_mark";
    witness_abstains_after_the_term: "witness_answers_ended_term";
    replica_needs_a_quorum: "replica_asks_one_witness";
    replica_needs_the_marked_batch: "replica_ignores_marked_batch";
    replica_expires_only_up_to_the_closed_time: "replica_expires_by_own_clock";
    end_of_a_term_needs_a_quorum: "one_witness_ends_term";
    successor_ends_the_term: "serve_before_term_ends";
}

/// Returns an idle cluster with an open term, and the index of its replica.
pub async fn start_term(world: &Arc<World>) -> (Stage, usize) {
    let stage = Stage::start(world.clone()).await;
    world.wait_until("a term", || find_replica(world).is_some()).await;
    sleep(2 * SECOND).await;
    (stage, find_replica(world).unwrap())
}

fn list_other_witnesses(world: &World, replica: usize) -> Vec<usize> {
    let head = world.monitor.list_heads().remove(0);
    head.witnesses
        .iter()
        .filter_map(|id| parse_node_index(id))
        .filter(|index| *index != replica)
        .collect()
}

/// Writes key 0 with a TTL of 900 ms, on an owner whose clock is 400 ms ahead of its replica's.
async fn write_with_fast_clock(world: &Arc<World>) -> (Stage, usize) {
    let (mut stage, replica) = start_term(world).await;
    *world.machines[stage.owner].clock.offset_ms.lock() = 400;
    sleep(10 * SECOND).await;
    let write = Operation::WriteExpiring { value: world.take_timestamp_us(), ttl_us: 900_000 };
    stage.client.write_key(0, write).await;
    (stage, replica)
}

/// The witnesses hold a time past the TTL, which the replica's own clock has not reached.
#[test]
fn replica_with_a_slow_clock_does_not_undo_an_expiry() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = write_with_fast_clock(&world).await;
        sleep(SECOND / 2).await;
        stage.partition(&[stage.owner], &[replica]);
        sleep(SECOND * 55 / 100).await;
        stage.read_at(stage.owner).await;
        read_at_replica(&world).await;
    }
    check_rule("replica_ignores_marked_clock", create_parameters(4).with_replicas(), run);
}

/// Without witnesses, the owner's read publishes a time past the TTL, which only a mark tells the replica.
#[test]
fn published_clock_expires_nothing_until_the_witnesses_hold_it() {
    async fn run(world: Arc<World>) {
        let (mut stage, _) = write_with_fast_clock(&world).await;
        sleep(SECOND * 9 / 10).await;
        stage.isolate_owner();
        stage.read_at(stage.owner).await;
        read_at_replica(&world).await;
    }
    check_rule("mark_omits_clock", create_parameters(4).with_replicas(), run);
}

/// The owner reaches only the replica, and does so before the feed's next retransmission.
#[test]
fn replica_refuses_once_it_has_ended_the_term() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = start_term(&world).await;
        let witnesses = list_other_witnesses(&world, replica);
        stage.isolate_owner();
        stage.client.timeout = SECOND * 205 / 1000;
        stage.write_at(stage.owner).await;
        world.network.heal();
        stage.partition(&[stage.owner], &witnesses);
        sleep(SECOND / 10).await;
        stage.read_at(stage.owner).await;
        read_at_replica(&world).await;
    }
    check_rule("replica_answers_ended_term", create_parameters(4).with_replicas(), run);
}

#[test]
fn replaced_witnesses_confirm_no_replica_read() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = start_term(&world).await;
        let owner = world.get_process(stage.owner).get_node().unwrap().cluster.clone();
        let count_changes = || owner.get_statistics().witness_changes_total;
        for witness in list_other_witnesses(&world, replica).into_iter().take(2) {
            let others = (0..world.machines.len()).filter(|index| *index != witness);
            let change_count = count_changes();
            stage.partition(&[witness], &Vec::from_iter(others));
            // The head shows a change one swap before the owner stops asking the former set (R2).
            world
                .wait_until("the witness change", || {
                    !list_other_witnesses(&world, replica).contains(&witness)
                        && count_changes() > change_count
                })
                .await;
        }
        sleep(SECOND / 4).await;
        stage.partition(&[stage.owner], &[replica]);
        stage.write_at(stage.owner).await;
        stage.world.get_process(stage.owner).pause();
        world.network.heal();
        stage.isolate_owner();
        read_at_replica(&world).await;
    }
    check_rule("witness_change_keeps_term", create_parameters(9).with_replicas(), run);
}

/// The replica has a flushed row in RAM, and misses the ingest that replaces it. It then takes over.
#[test]
fn replica_that_missed_an_ingest_never_returns_the_replaced_row() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = start_term(&world).await;
        let (mut ingest, expected) =
            (IngestClient::new(&world), Reply::Text(INGESTED_VALUE.to_string()));
        stage.client.send_commands(&world.get_process(stage.owner), &["SET row 1".into()]).await;
        sleep(SECOND).await;
        let mut begun = None;
        while begun.is_none() {
            begun = ingest.begin_ingest(0, 0, 1, 0).await;
        }
        let request = ingest.build_run(begun.unwrap().0, &["row".into()]).await.unwrap();
        stage.partition(&[stage.owner], &[replica]);
        assert!(ingest.commit_ingest(0, 0, request).await);
        assert!(read_from_replica(&world, "GET row").await.is_none_or(|reply| reply == expected));
        world.kill_node(stage.owner);
        assert_eq!(stage.wait_for_successor().await, Some(replica));
        let replies =
            stage.client.send_commands(&world.get_process(replica), &["GET row".into()]).await;
        assert_eq!(replies.unwrap()[0].0, expected);
    }
    for bug in ["ingest_keeps_term", "promotion_misses_ingest"] {
        check_rule(bug, create_parameters(4).with_replicas(), run);
    }
}

#[test]
fn replica_answers_at_once_without_the_owner_and_the_store() {
    async fn run(world: Arc<World>) {
        let (mut stage, _) = start_term(&world).await;
        stage.write_keys([0; 5]).await;
        world.kill_node(stage.owner);
        world.backend.set_faults([Fault::Unavailable.into()]);
        for _ in 0..100 {
            let read = tokio::time::timeout(SECOND / 200, read_at_replica(&world));
            assert_eq!(read.await, Ok(true));
            sleep(SECOND / 10).await;
        }
        world.backend.clear_faults();
        stage.write_keys([0]).await;
    }
    for node_count in [3, 6] {
        check_scenario(
            Parameters { zone_count: 3, ..create_parameters(node_count).with_replicas() },
            run,
        );
    }
}

#[test]
fn two_zones_get_no_term_and_the_status_says_why() {
    let parameters = Parameters { zone_count: 2, ..create_parameters(6).with_replicas() };
    let report = run_scenario(1, parameters, None, async |world| {
        let stage = Stage::start(world.clone()).await;
        sleep(5 * SECOND).await;
        let node = world.get_process(stage.owner).get_node().unwrap();
        let status = node.cluster.get_status().namespaces.remove(0);
        assert_eq!((status.replicas.len(), find_replica(&world)), (1, None));
        assert_eq!(status.unprotected_reason, Some("the loss of one zone would stop writes"));
    });
    expect_success(1, &report);
}

/// The replica has the row in RAM, and misses the drop.
#[test]
fn replica_that_missed_a_drop_never_returns_the_dropped_row() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = start_term(&world).await;
        stage.client.send_commands(&world.get_process(stage.owner), &["SET t:row 1".into()]).await;
        assert_eq!(read_from_replica(&world, "GET t:row").await, Some(Reply::Text("1".into())));
        if stage.client.random.draw_flag(0.5) {
            stage.partition(&[stage.owner], &[replica]);
        }
        let tool = Tool::new(&world);
        tool.admin.drop_prefix(&tool, b"t:").await.unwrap();
        let reply = read_from_replica(&world, "GET t:row").await;
        assert!(reply.is_none_or(|reply| reply == Reply::Null));
        world.network.heal();
        sleep(3 * SECOND).await;
        assert_eq!(read_from_replica(&world, "GET t:row").await, Some(Reply::Null));
    }
    check_rule("ingest_keeps_term", create_parameters(4).with_replicas(), run);
}

/// The replica is one of three witnesses. It keeps a second one, and the owner keeps the third.
#[test]
fn owner_commits_without_a_replica_and_one_other_witness() {
    async fn run(world: Arc<World>) {
        let (mut stage, replica) = start_term(&world).await;
        let [kept, lost] = list_other_witnesses(&world, replica)[..] else { panic!("two remain") };
        stage.write_keys([0]).await;
        stage.partition(&[stage.owner], &[replica, lost]);
        assert!(stage.write_at(stage.owner).await);
        stage.partition(&[kept], &[replica]);
        read_at_replica(&world).await;
    }
    check_rule("replica_counts_its_own_mark", create_parameters(4).with_replicas(), run);
}

/// The write's mark stays unconfirmed, so the owner starts no further swap.
#[test]
fn isolated_owner_that_cannot_end_its_term_stops_for_its_successor() {
    async fn run(world: Arc<World>) {
        let (mut stage, _) = start_term(&world).await;
        let process = world.get_process(stage.owner);
        let namespace = process.get_node().unwrap().cluster.list_owned_namespaces().remove(0);
        stage.isolate_owner();
        stage.client.timeout = SECOND / 5;
        stage.write_at(stage.owner).await;
        assert!(stage.wait_for_successor().await.is_some());
        sleep(3 * SECOND).await;
        assert!(!namespace.is_serving());
    }
    check_rule("blocked_owner_misses_successor", create_parameters(4).with_replicas(), run);
}
