//! Writes that reach an owner after their client has given up and deleted the key (A1-A5).

use std::collections::BTreeSet;
use std::sync::Arc;

use tierkv_cluster::NetworkFaults;
use tierkv_server::Port;
use tierkv_simulation::abandonment::{
    Rows, run_abandoned_flush_scenario, run_abandonment_scenario, run_proxied_abandonment_scenario,
};
use tierkv_simulation::failure::Check;
use tierkv_simulation::nemesis::FaultKind::*;
use tierkv_simulation::parameters::{Parameters, get_peer_address};
use tierkv_simulation::resp::{Connection, Reply};
use tierkv_simulation::world::World;
use tierkv_simulation::{Report, run_scenario};
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::{
    SECOND, Stage, check_rule, check_scenario, create_parameters, create_rule, expect_success,
};

const SEED_COUNT: u64 = 60;

fn draw_parameters(seed: u64) -> Parameters {
    // `TaskStalls` is absent: a real thread cannot delay one socket's task and run its timers on time.
    let fault_kinds = vec![
        Crash,
        InterruptedTakeover,
        Pause,
        PauseAndIsolate,
        ShutDown,
        Isolate,
        Partition,
        LossyNetwork,
        StoreCutOff,
        StoreOutage,
        StoreErrors,
        AmbiguousWrites,
        DelayedReplies,
    ];
    let mut parameters = Parameters { fault_kinds, ..Parameters::draw(seed) };
    // The ordinary client's `FLUSHALL` would delete the rows that must remain.
    parameters.node.server.allow_flush = false;
    if seed.is_multiple_of(2) {
        // With exhausted client buffers, flow control holds all but 32 commands of a pipeline.
        parameters.node.server.client_buffer_bytes = 0;
    }
    parameters
}

fn run_random_seed(seed: u64, bug: Option<&'static str>) -> Report {
    run_scenario(seed, draw_parameters(seed), bug, run_abandonment_scenario)
}

fn run_flush_seed(seed: u64, bug: Option<&'static str>) -> Report {
    let mut parameters = draw_parameters(seed);
    parameters.node.server.allow_flush = true;
    run_scenario(seed, parameters, bug, run_abandoned_flush_scenario)
}

/// Finds a seed in which `bug` lets an abandoned write undo a later one, and checks it without the bug.
fn check_random_rule(bug: &'static str, run_seed: fn(u64, Option<&'static str>) -> Report) {
    // About one seed in 200 reaches the race, and any change to the order of tasks changes which.
    let reaches_race = |seed: &u64| {
        let failure = run_seed(*seed, Some(bug)).failure;
        failure.is_some_and(|failure| failure.message.starts_with("an abandoned write undid"))
    };
    let seed = (0..3000).find(reaches_race).unwrap_or_else(|| panic!("no seed reaches {bug}"));
    // The first `SEED_COUNT` seeds may not include this one.
    expect_success(seed, &run_seed(seed, None));
}

#[test]
fn deletes_outlast_abandoned_writes_under_random_faults() {
    let mut missing_probes = BTreeSet::from([
        "server.close_checked",
        "server.write_expired",
        "server.write_from_before_failover",
        "server.write_superseded",
    ]);
    for seed in 0..SEED_COUNT {
        let report = run_random_seed(seed, None);
        expect_success(seed, &report);
        missing_probes.retain(|name| !report.probe_counts.contains_key(*name));
    }
    assert!(missing_probes.is_empty(), "no seed reached {missing_probes:?}");
}

#[test]
fn random_faults_expose_a_missing_check_for_later_writes() {
    check_random_rule("no_overtaking_check", run_random_seed);
}

#[test]
fn random_faults_expose_an_abandoned_delete() {
    check_random_rule("abandoned_delete_applies", run_random_seed);
}

#[test]
fn deletes_outlast_abandoned_writes_behind_a_proxy_under_random_faults() {
    let run_seed = |seed, bug| {
        run_scenario(seed, draw_parameters(seed), bug, run_proxied_abandonment_scenario)
    };
    (0..SEED_COUNT).for_each(|seed| expect_success(seed, &run_seed(seed, None)));
    check_random_rule("no_delete_hold", run_seed);
}

#[test]
fn writes_outlast_abandoned_flushes_under_random_faults() {
    (0..SEED_COUNT).for_each(|seed| expect_success(seed, &run_flush_seed(seed, None)));
    check_random_rule("flush_ignores_close", run_flush_seed);
}

/// The entry node's datagrams are slow, so a write can reach the owner between a token and its clear.
#[test]
fn write_outlasts_a_clear_that_was_sent_before_its_client_closed() {
    let mut parameters = create_parameters(2);
    parameters.node.server.allow_flush = true;
    check_rule("write_passes_clear_token", parameters, |world| async move {
        let mut stage = Stage::start(world.clone()).await;
        let faults = NetworkFaults { latency: SECOND / 25, ..NetworkFaults::default() };
        world.network.set_sender_faults(get_peer_address(stage.others[0]), faults);
        for step in 1..8 {
            let (rows, entry) = (Rows::new(&world, 0, 1), world.get_process(stage.others[0]));
            rows.check_abandoned_flush(&mut stage.client, &entry, SECOND * step / 45).await;
        }
    });
}

/// Returns a connection that node `index` has accepted.
async fn open_connection(world: &World, index: usize) -> Connection {
    let connection = Connection::new(world.get_process(index).connect(0).unwrap());
    sleep(SECOND).await;
    connection
}

/// Delivers the writes of `rows` as a retransmission does: their FIN follows much later.
async fn deliver_late(stage: &mut Stage, rows: &Rows, connections: &mut [Connection]) {
    sleep(SECOND).await;
    for connection in connections {
        rows.send_writes(connection).await;
    }
    sleep(2 * SECOND).await;
    rows.check_deleted(&mut stage.client).await;
}

#[test]
fn late_write_reaches_the_successor_of_a_failed_owner() {
    async fn run(world: Arc<World>) {
        let (mut stage, rows) = (Stage::start(world.clone()).await, Rows::new(&world, 0, 1));
        let mut connections = [
            open_connection(&world, stage.others[0]).await,
            open_connection(&world, stage.others[1]).await,
        ];
        rows.retry_and_delete(&mut stage.client).await;
        world.kill_node(stage.owner);
        stage.wait_for_successor().await.unwrap();
        deliver_late(&mut stage, &rows, &mut connections).await;
    }
    check_rule("connections_outlive_failover", create_parameters(3), run);
}

#[test]
fn late_write_reaches_an_owner_that_returned_from_a_partition() {
    async fn run<const PARTITION_SECONDS: u32>(world: Arc<World>) {
        let (mut stage, rows) = (Stage::start(world.clone()).await, Rows::new(&world, 0, 1));
        let mut connections = [open_connection(&world, stage.owner).await];
        stage.isolate_owner();
        stage.wait_for_successor().await.unwrap();
        rows.retry_and_delete(&mut stage.client).await;
        sleep(PARTITION_SECONDS * SECOND).await;
        world.network.heal();
        world.wait_until("the failback", || world.find_owner(0) == Some(stage.owner)).await;
        deliver_late(&mut stage, &rows, &mut connections).await;
    }
    check_scenario(create_parameters(3), run::<0>);
    // A1 refuses the write too, until 6 s after the failover.
    check_rule("connections_outlive_failure", create_parameters(3), run::<6>);
}

/// A8 also stops an abandoned write, so only a delete shows the lack of A3 or A5.
#[derive(Clone, Copy)]
enum Abandoned {
    Write,
    Delete,
}

impl Abandoned {
    async fn send_commands(self, rows: &Rows, connection: &mut Connection) {
        match self {
            Self::Write => rows.send_writes(connection).await,
            Self::Delete => rows.send_deletes(connection).await,
        }
    }

    async fn undo_commands(self, rows: &Rows, stage: &mut Stage) {
        match self {
            Self::Write => rows.retry_and_delete(&mut stage.client).await,
            Self::Delete => rows.write_last_row(&mut stage.client).await,
        }
    }

    async fn check_undone(self, rows: &Rows, stage: &mut Stage) {
        match self {
            Self::Write => rows.check_deleted(&mut stage.client).await,
            Self::Delete => rows.check_last_row(&mut stage.client).await,
        }
    }
}

/// No node fails: only the client's packets are lost, and its FIN follows the retransmission.
#[test]
fn retransmitted_write_reaches_a_healthy_cluster() {
    async fn run(world: Arc<World>, abandoned: Abandoned) {
        let mut stage = Stage::start(world.clone()).await;
        for (index, port) in [(stage.owner, Port::Cluster), (stage.others[0], Port::Proxy)] {
            let rows = Rows::new(&world, 0, 3);
            let mut connection =
                Connection::new(world.get_process(index).connect_to_port(port, 0).unwrap());
            sleep(SECOND).await;
            abandoned.undo_commands(&rows, &mut stage).await;
            sleep(stage.client.random.draw_duration(200, 20_000)).await;
            abandoned.send_commands(&rows, &mut connection).await;
            drop(connection);
            sleep(2 * SECOND).await;
            abandoned.check_undone(&rows, &mut stage).await;
        }
    }
    check_scenario(create_parameters(3), |world| run(world, Abandoned::Write));
    check_rule("no_network_delay", create_parameters(3), |world| run(world, Abandoned::Delete));
}

/// The connection stays open, as if a full window hid its close.
#[test]
fn write_in_the_socket_of_a_paused_node_expires() {
    async fn run(world: Arc<World>) {
        let (mut stage, rows) = (Stage::start(world.clone()).await, Rows::new(&world, 0, 1));
        let (mut connection, process) = (open_connection(&world, 0).await, world.get_process(0));
        process.pause();
        rows.send_writes(&mut connection).await;
        sleep(5 * SECOND).await;
        process.resume();
        sleep(2 * SECOND).await;
        rows.check_deleted(&mut stage.client).await;
    }
    check_rule("arrival_at_read", create_parameters(1), run);
    check_rule("no_write_deadline", create_parameters(1), run);
}

/// A node that does not own the row holds its write behind unread replies. The delete runs on the
/// owner, so the node has no record of it when a planned move gives it the namespace.
#[test]
fn held_write_does_not_run_after_a_planned_move() {
    async fn run(world: Arc<World>, abandoned: Abandoned) {
        let (mut stage, rows) = (Stage::start(world.clone()).await, Rows::new(&world, 0, 1));
        let mut connection = open_connection(&world, stage.others[0]).await;
        let echo = format!("ECHO {}", "x".repeat(1 << 20));
        connection.send_commands(std::iter::repeat_n(&echo, 12)).await;
        abandoned.send_commands(&rows, &mut connection).await;
        connection.close_sending_half().await;
        abandoned.undo_commands(&rows, &mut stage).await;
        world.shut_down_node(stage.owner).await;
        stage.wait_for_successor().await.unwrap();
        drop(connection);
        sleep(2 * SECOND).await;
        abandoned.check_undone(&rows, &mut stage).await;
    }
    let mut parameters = create_parameters(2);
    parameters.node.server.write_timeout = (60 * SECOND).into();
    check_scenario(parameters.clone(), |world| run(world, Abandoned::Write));
    check_rule("no_conflict_after_move", parameters, |world| run(world, Abandoned::Delete));
}

#[test]
fn full_queue_takes_the_expiry_time_of_a_queued_row() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let (process, value) =
            (world.get_process(0), "x".repeat(stage.client.random.draw(1000..4000)));
        let create_commands = |row| [format!("HSET {row} a {value}"), format!("EXPIRE {row} 900")];
        stage.set_store_faults(0, [create_rule(Fault::Unavailable, Method::Put, "")]);
        stage
            .client
            .send_commands(&process, &Vec::from_iter((0..50).flat_map(create_commands)))
            .await;
        stage.set_store_faults(0, []);
        sleep(20 * SECOND).await;
        for row in 0..50 {
            if stage.client.send_command(0, &format!("TTL {row}")).await
                == Some(Reply::Text("-1".into()))
            {
                world.failures.report(Check::History, format!("row {row} has no expiry time"));
            }
        }
    }
    let mut parameters = create_parameters(1);
    parameters.node.engine.write_queue_bytes = 32 << 10;
    check_rule("separate_expiry_admission", parameters, run);
}
