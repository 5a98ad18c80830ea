//! Reads that entry nodes hedge to replicas: their order, and the latency of fetches through faults.

use std::sync::Arc;
use std::time::Duration;

use tierkv_server::Port;
use tierkv_simulation::client::Client;
use tierkv_simulation::failure::Check;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::process::Process;
use tierkv_simulation::request_path::{Workload, run_workload};
use tierkv_simulation::resp::{Connection, Reply};
use tierkv_simulation::run_scenario;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Latency};
use tokio::time::{Instant, sleep, timeout};

use crate::stage::{SECOND, Stage, check_rule, create_parameters, expect_success};

const SEED_COUNT: u64 = 40;
const MAX_SEED_COUNT: u64 = 400;
const ZONE_COUNT: usize = 3;
const ROW_COUNT: usize = 60;
/// The fetches before this one fill the replicas' caches.
const FAULT_INDEX: usize = 50;

#[test]
fn hedged_reads_keep_the_order_of_their_connection() {
    let mut won_count = 0;
    for seed in 0..SEED_COUNT {
        let report = run_workload(seed, Workload::draw(seed).with_hedges(seed), None);
        expect_success(seed, &report);
        won_count += report.probe_counts.get("server.hedge_won").unwrap_or(&0);
    }
    assert!(won_count > 10 * SEED_COUNT, "replicas answered {won_count} hedges");
}

#[test]
fn seeds_detect_each_planted_bug() {
    let run = |seed, bug| {
        let mut workload = Workload { client_count: 0, ..Workload::draw(seed).with_hedges(seed) };
        workload.parameters.fault_kinds.clear();
        run_workload(seed, workload, bug)
    };
    for bug in [
        "hedge_passes_write",
        "hedge_follows_owner_reply",
        "owner_reply_follows_hedge",
        "hedge_joins_started_round",
    ] {
        let is_detected = |seed: &u64| {
            run(*seed, Some(bug)).failure.is_some_and(|failure| failure.check == Check::History)
        };
        let seed =
            (0..MAX_SEED_COUNT).find(is_detected).unwrap_or_else(|| panic!("{bug} survives"));
        println!("{bug}: seed {seed}");
        expect_success(seed, &run(seed, None));
    }
}

#[derive(Clone, Copy, Debug)]
enum OwnerFault {
    Kill,
    Freeze,
    CutOff,
    /// Each node of its zone is killed or frozen.
    ZoneLoss,
}

/// Returns a fetch with each kind of read, and its replies.
fn create_fetch() -> (Vec<String>, Vec<Reply>) {
    let get_value = |index: usize| Reply::Text(index.to_string());
    let (mut commands, mut replies): (Vec<_>, Vec<_>) = (0..ROW_COUNT)
        .flat_map(|index| {
            [
                (format!("GET s{index}"), get_value(index)),
                (format!("HMGET h{index} a b"), Reply::Array(vec![get_value(index), Reply::Null])),
                (format!("ZCOUNT {{s{index}}}z 0 9"), Reply::Integer(1)),
                (format!("GET absent{index}"), Reply::Null),
            ]
        })
        .unzip();
    commands.push((0..ROW_COUNT).fold("MGET".into(), |text, index| format!("{text} s{index}")));
    replies.push(Reply::Array((0..ROW_COUNT).map(get_value).collect()));
    (commands, replies)
}

/// Rewrites the rows with the same values, on a new connection whenever the previous one waits.
async fn write_continuously(world: Arc<World>, entry: Arc<Process>) {
    let mut client = Client::new(&world);
    (client.port, client.timeout) = (Port::Proxy, SECOND / 4);
    let writes = Vec::from_iter((0..ROW_COUNT).map(|index| format!("SET s{index} {index}")));
    loop {
        client.send_commands(&entry, &writes).await;
        sleep(SECOND / 100).await;
    }
}

async fn fetch_through_fault(world: Arc<World>, fault: OwnerFault, has_outage: bool) {
    world.start_nodes();
    world.wait_until_converged().await;
    let owner = world.find_owner(0).unwrap();
    let others = (0..world.machines.len()).filter(|index| *index != owner).collect();
    let mut stage = Stage { world: world.clone(), client: Client::new(&world), owner, others };
    let entry = world.get_process((owner + 1) % world.machines.len());
    stage.client.port = stage.client.random.choose(&[Port::Proxy, Port::Shard]);
    let writes = Vec::from_iter((0..ROW_COUNT).flat_map(|index| {
        [
            format!("SET s{index} {index}"),
            format!("HSET h{index} a {index}"),
            format!("ZADD {{s{index}}}z 1 member"),
        ]
    }));
    stage.client.send_commands(&entry, &writes).await;
    let _writer = world.spawn(write_continuously(world.clone(), entry.clone()));
    sleep(5 * SECOND).await;
    let (fetch, expected) = create_fetch();
    for index in 0..300 {
        if index == FAULT_INDEX {
            world.backend.set_faults(has_outage.then_some(Fault::Unavailable.into()));
            match fault {
                OwnerFault::Kill => world.kill_node(stage.owner),
                OwnerFault::Freeze => world.get_process(stage.owner).pause(),
                OwnerFault::CutOff => stage.isolate_owner(),
                OwnerFault::ZoneLoss => {
                    for index in (owner % ZONE_COUNT..world.machines.len()).step_by(ZONE_COUNT) {
                        match stage.client.random.draw_flag(0.5) {
                            true => world.kill_node(index),
                            false => world.get_process(index).pause(),
                        }
                    }
                }
            }
        }
        let start_time = Instant::now();
        let replies = stage.client.send_commands(&entry, &fetch).await.unwrap();
        let replies = Vec::from_iter(replies.into_iter().map(|(reply, _)| reply));
        let mismatch = replies.iter().zip(&expected).find(|(reply, expected)| reply != expected);
        assert_eq!((replies.len(), mismatch), (expected.len(), None), "fetch {index}");
        let latency = start_time.elapsed();
        assert!(latency <= Duration::from_millis(100), "fetch {index} took {latency:?}");
        sleep(SECOND / 50).await;
    }
    world.backend.clear_faults();
    world.network.heal();
    world.list_processes().iter().for_each(|process| process.resume());
}

fn create_fetch_parameters(node_count: usize, network_latency_ms: u64) -> Parameters {
    let mut parameters = Parameters {
        zone_count: ZONE_COUNT,
        namespace_count: 12,
        store_latency: Latency::Fixed(Duration::from_millis(30)),
        network_latency: Duration::from_millis(network_latency_ms),
        ..create_parameters(node_count).with_replicas()
    };
    parameters.node.disk_cache_bytes = 64 << 20;
    parameters
}

#[test]
fn fetches_succeed_at_once_while_an_owner_is_dead_frozen_or_cut_off() {
    for seed in 0..24 {
        let fault = [OwnerFault::Kill, OwnerFault::Freeze, OwnerFault::CutOff][seed as usize % 3];
        let (has_outage, node_count) = (seed / 3 % 2 == 1, [3, 6][seed as usize / 6 % 2]);
        let parameters = create_fetch_parameters(node_count, seed / 12);
        let scenario = move |world| fetch_through_fault(world, fault, has_outage);
        let report = run_scenario(seed, parameters, None, scenario);
        expect_success((seed, fault, has_outage, node_count), &report);
    }
}

#[test]
fn fetches_succeed_at_once_after_the_loss_of_a_zone() {
    let run = |seed: u64, (node_count, namespace_count, has_outage), bug| {
        let parameters =
            Parameters { namespace_count, ..create_fetch_parameters(node_count, seed % 2) };
        let scenario = move |world| fetch_through_fault(world, OwnerFault::ZoneLoss, has_outage);
        run_scenario(seed, parameters, bug, scenario)
    };
    let cases = [(3, 12, false), (9, 72, false), (12, 96, true), (12, 96, false), (40, 120, false)];
    for (seed, case) in (0..).zip(cases) {
        expect_success((seed, case), &run(seed, case, None));
    }
    assert!(run(3, cases[3], Some("standby_is_witness")).failure.is_some());
}

/// The second read arrives during the hedge of the first, and has then made no attempt of its own.
#[test]
fn read_behind_a_hedged_read_of_a_dead_owner_is_hedged_too() {
    async fn run(world: Arc<World>) {
        let stage = Stage::start(world.clone()).await;
        sleep(3 * SECOND).await;
        world.backend.set_faults([Fault::Unavailable.into()]);
        world.kill_node(stage.owner);
        sleep(SECOND).await;
        let stream = world.get_process(stage.others[0]).connect_to_port(Port::Proxy, 0).unwrap();
        let (mut connection, read) = (Connection::new(stream), "EXISTS absent".to_string());
        for gap_ms in 0..10 {
            for _ in 0..2 {
                connection.send_commands(std::iter::once(&read)).await;
                sleep(Duration::from_millis(gap_ms)).await;
            }
            for _ in 0..2 {
                let reply = timeout(SECOND / 10, connection.receive_reply()).await;
                assert_eq!(reply, Ok(Some(Reply::Integer(0))), "gap_ms={gap_ms}");
            }
        }
        world.backend.clear_faults();
    }
    let mut parameters = create_parameters(4).with_replicas();
    (parameters.network_latency, parameters.node.disk_cache_bytes) = (SECOND / 1000, 64 << 20);
    check_rule("hedge_passes_stay_stopped", parameters, run);
}
