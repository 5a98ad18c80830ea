//! Directed scenarios for the non-cluster endpoint (F1-F8). The random seeds use both ports.

use std::sync::Arc;

use tierkv_history::{Operation, Outcome};
use tierkv_server::Port;
use tierkv_simulation::abandonment::Rows;
use tierkv_simulation::client::Client;
use tierkv_simulation::failure::Check;
use tierkv_simulation::parameters::{Parameters, get_peer_address};
use tierkv_simulation::request::Request;
use tierkv_simulation::resp::{Connection, Reply};
use tierkv_simulation::world::World;
use tokio::time::{Instant, sleep};

use crate::stage::{SECOND, Stage, check_rule, check_scenario, create_parameters};

/// Returns a connection to the first node that is no owner, whose link to the owner is open.
pub async fn connect_to_entry_node(stage: &Stage) -> Connection {
    let stream = stage.world.get_process(stage.others[0]).connect_to_port(Port::Proxy, 0);
    let mut connection = Connection::new(stream.unwrap());
    // Without a handshake, A8 would hold the next write, which hides a defect in the other rules.
    run_pipeline(&mut connection, &["PING"]).await;
    assert_eq!(run_pipeline(&mut connection, &["EXISTS key"]).await, [Some(Reply::Integer(0))]);
    connection
}

pub async fn run_pipeline(connection: &mut Connection, commands: &[&str]) -> Vec<Option<Reply>> {
    let commands = Vec::from_iter(commands.iter().map(|command| command.to_string()));
    connection.send_commands(commands.iter()).await;
    let mut replies = Vec::new();
    for _ in commands {
        replies.push(connection.receive_reply().await);
    }
    replies
}

pub fn block_streams(world: &World, source_index: usize, destination_index: usize) {
    world
        .network
        .block_streams(get_peer_address(source_index), get_peer_address(destination_index));
}

pub fn heal_after(world: &Arc<World>, delay: std::time::Duration) -> impl Sized {
    let network = world.network.clone();
    world.spawn(async move {
        sleep(delay).await;
        network.heal();
    })
}

async fn expect_reply(stage: &mut Stage, command: &str, expected: Reply) {
    let reply = run_pipeline(&mut connect_without_check(stage), &[command]).await.remove(0);
    if reply.as_ref() != Some(&expected) {
        stage.world.failures.report(Check::History, format!("{command} returned {reply:?}"));
    }
}

fn connect_without_check(stage: &Stage) -> Connection {
    Connection::new(
        stage.world.get_process(stage.others[1]).connect_to_port(Port::Proxy, 0).unwrap(),
    )
}

#[test]
fn read_gets_no_error_while_the_owner_is_killed_paused_or_isolated() {
    async fn run(world: Arc<World>) {
        let (mut stage, mut client) = (Stage::start(world.clone()).await, Client::new(&world));
        client.port = Port::Proxy;
        let (process, read) =
            (world.get_process(stage.others[0]), Request::new(0, Operation::Read));
        client.run_request(&process, read).await;
        match stage.client.random.draw(0..3) {
            0 => world.kill_node(stage.owner),
            1 => world.get_process(stage.owner).pause(),
            _ => stage.isolate_owner(),
        }
        let start_time = Instant::now();
        let attempt = client.run_request(&process, read).await;
        assert!(matches!(attempt.outcome, Outcome::Completed(_)), "{}", attempt.error);
        assert!(start_time.elapsed() <= 2 * SECOND);
    }
    check_scenario(create_parameters(3), run);
}

#[test]
fn increment_whose_response_is_lost_applies_once() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        block_streams(&world, stage.owner, stage.others[0]);
        let _healer = heal_after(&world, SECOND * 5 / 4);
        let replies = run_pipeline(&mut connection, &["INCR counter"]).await;
        expect_reply(&mut stage, "INCR counter", Reply::Integer(2)).await;
        assert!(
            matches!(&replies[0], Some(Reply::Error(text)) if text.starts_with("INDETERMINATE"))
        );
    }
    check_rule("repeat_lost_write", create_parameters(3), run);
}

/// After `INDETERMINATE`, a write on another connection must not be followed by the lost one.
#[test]
fn write_in_a_stalled_link_does_not_start_after_its_reply() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        block_streams(&world, stage.others[0], stage.owner);
        let _healer = heal_after(&world, 2 * SECOND);
        run_pipeline(&mut connection, &["INCR counter"]).await;
        let reply = run_pipeline(&mut connect_without_check(&stage), &["INCR counter"]).await;
        let [Some(Reply::Integer(count))] = reply[..] else { panic!("{reply:?}") };
        sleep(3 * SECOND).await;
        expect_reply(&mut stage, "INCR counter", Reply::Integer(count + 1)).await;
    }
    check_rule("indeterminate_after_broken_link", create_parameters(3), run);
}

#[test]
fn abandoned_write_in_a_stalled_link_does_not_undo_a_delete() {
    async fn run(world: Arc<World>) {
        let (mut stage, rows) = (Stage::start(world.clone()).await, Rows::new(&world, 0, 1));
        let mut connection = connect_to_entry_node(&stage).await;
        block_streams(&world, stage.others[0], stage.owner);
        rows.send_writes(&mut connection).await;
        sleep(SECOND / 10).await;
        drop(connection);
        rows.retry_and_delete(&mut stage.client).await;
        sleep(stage.client.random.draw_duration(1, 5000)).await;
        world.network.heal();
        sleep(2 * SECOND).await;
        rows.check_deleted(&mut stage.client).await;
    }
    check_rule("forwarded_write_loses_arrival", create_parameters(3), run);
}

pub fn create_parameters_with_latency() -> Parameters {
    Parameters { network_latency: SECOND * 3 / 1000, ..create_parameters(3) }
}

/// Deletes `key` on the owner every millisecond until `end_time`, so that every transit is overtaken.
async fn delete_continuously(stage: &Stage, end_time: Instant) {
    let stream = stage.world.get_process(stage.owner).connect(0).unwrap();
    let (mut connection, commands) = (Connection::new(stream), ["DEL key".to_string()]);
    // A8 would hold the first requests behind the deletes of an earlier call.
    run_pipeline(&mut connection, &["PING"]).await;
    let mut command_count = 0;
    while Instant::now() < end_time {
        sleep(SECOND / 1000).await;
        connection.send_commands(commands.iter()).await;
        command_count += 1;
    }
    for _ in 0..command_count {
        assert!(matches!(connection.receive_reply().await, Some(Reply::Integer(_))));
    }
}

#[test]
fn write_to_a_contended_key_never_follows_a_delete_after_its_close() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        for close_delay_ms in (1..30).step_by(2) {
            let mut connection = connect_to_entry_node(&stage).await;
            let close_delay = SECOND * close_delay_ms / 1000;
            let end_time = Instant::now() + close_delay + SECOND / 1000;
            let abandon_write = async move {
                connection.send_commands(["SET key old".to_string()].iter()).await;
                sleep(close_delay).await;
            };
            tokio::join!(biased; abandon_write, delete_continuously(&stage, end_time));
            sleep(SECOND / 4).await;
            expect_reply(&mut stage, "EXISTS key", Reply::Integer(0)).await;
        }
    }
    check_rule("close_within_transit_ignored", create_parameters_with_latency(), run);
}

#[test]
fn write_to_a_contended_key_succeeds() {
    async fn run(world: Arc<World>) {
        let stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        let deletes = delete_continuously(&stage, Instant::now() + 3 * SECOND);
        let (replies, ()) =
            tokio::join!(biased; run_pipeline(&mut connection, &["INCR key"]), deletes);
        if replies != [Some(Reply::Integer(1))] {
            world.failures.report(Check::History, format!("INCR returned {replies:?}"));
        }
    }
    check_rule("no_slot_reservation", create_parameters_with_latency(), run);
}

#[test]
fn pipeline_keeps_its_order_through_a_failover() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        world.kill_node(stage.owner);
        sleep(stage.client.random.draw_duration(20, 200)).await;
        let replies = run_pipeline(&mut connection, &["SET key value", "DEL key"]).await;
        expect_reply(&mut stage, "EXISTS key", Reply::Integer(0)).await;
        assert_eq!(replies[1], Some(Reply::Integer(1)));
    }
    check_rule("repeat_behind_later_commands", create_parameters(3), run);
}

#[test]
fn watch_fails_its_transaction_after_a_write_on_the_next_owner() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        run_pipeline(&mut connection, &["WATCH counter"]).await;
        world.shut_down_node(stage.owner).await;
        expect_reply(&mut stage, "INCR counter", Reply::Integer(1)).await;
        run_pipeline(&mut connection, &["MULTI", "SET counter 10", "EXEC"]).await;
        expect_reply(&mut stage, "INCR counter", Reply::Integer(2)).await;
    }
    check_rule("lost_forwarded_watch_passes", create_parameters(3), run);
}

/// Reads key 0 through node `index` until that node knows the epoch and the owner's witnesses.
async fn create_entry_client(world: &Arc<World>, index: usize) -> Client {
    let mut client = Client::new(world);
    client.port = Port::Proxy;
    for _ in 0..3 {
        client.run_request(&world.get_process(index), Request::new(0, Operation::Read)).await;
    }
    client
}

/// Cuts the owner and `minority` off from the other nodes and the store, overwrites the key on the
/// successor, and reads through the first node of `minority`.
async fn read_from_minority(stage: &mut Stage, client: &mut Client, minority: &[usize]) {
    let cut_off_nodes = [minority, &[stage.owner]].concat();
    stage.others.retain(|index| !minority.contains(index));
    stage.partition(&cut_off_nodes, &stage.others);
    for index in &cut_off_nodes {
        stage.cut_off_store(*index);
        stage.world.get_process(*index).pause();
    }
    let Some(successor) = stage.wait_for_successor().await else { return };
    // The first write can meet a connection from before the failover.
    let _ = stage.write_at(successor).await || stage.write_at(successor).await;
    cut_off_nodes.iter().for_each(|index| stage.world.get_process(*index).resume());
    sleep(SECOND / 1000).await;
    let process = stage.world.get_process(minority[0]);
    client.run_request(&process, Request::new(0, Operation::Read)).await;
}

#[test]
fn entry_node_beside_a_former_owner_releases_no_stale_read() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let entry_index = stage.others[0];
        let mut client = create_entry_client(&world, entry_index).await;
        read_from_minority(&mut stage, &mut client, &[entry_index]).await;
    }
    check_rule("no_entry_round", create_parameters(5), run);
}

/// The entry node and another node stop being witnesses, so a successor does not revoke them.
#[test]
fn former_witnesses_confirm_no_read() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let minority = [stage.others[0], stage.others[1]];
        let mut client = create_entry_client(&world, minority[0]).await;
        for index in minority {
            world.get_process(index).get_node().unwrap().cluster.drain().await.unwrap();
        }
        sleep(2 * SECOND).await;
        read_from_minority(&mut stage, &mut client, &minority).await;
    }
    check_rule("no_delegation_check", create_parameters(6), run);
}
