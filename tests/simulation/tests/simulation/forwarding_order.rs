//! Directed scenarios for the order of a slot's forwarded commands (F4-F6).

use std::sync::Arc;
use std::time::Duration;

use tierkv_simulation::failure::Check;
use tierkv_simulation::resp::{Connection, Reply};
use tierkv_simulation::world::World;
use tokio::time::sleep;

use crate::proxy::{
    block_streams, connect_to_entry_node, create_parameters_with_latency, heal_after, run_pipeline,
};
use crate::stage::{SECOND, Stage, check_rule};

const MILLISECOND: Duration = Duration::from_millis(1);

/// Sends each of `commands` by itself, with `interval` between them, and returns the replies.
async fn run_spaced(
    connection: &mut Connection,
    commands: &[&str],
    interval: Duration,
) -> Vec<Reply> {
    for command in commands {
        connection.send_commands([command.to_string()].iter()).await;
        sleep(interval).await;
    }
    let mut replies = Vec::new();
    for _ in commands {
        replies.push(connection.receive_reply().await.unwrap());
    }
    replies
}

fn connect_to_owner(stage: &Stage) -> Connection {
    Connection::new(stage.world.get_process(stage.owner).connect(0).unwrap())
}

fn check_replies(world: &World, is_valid: bool, replies: &[Reply]) {
    if !is_valid {
        world.failures.report(Check::History, format!("{:.200}", format!("{replies:?}")));
    }
}

/// The owner refuses the first write as overtaken, and has no reason of its own to refuse the second.
async fn check_write_behind_refused_write(world: Arc<World>, first_command: &str) {
    let stage = Stage::start(world.clone()).await;
    let mut connection = connect_to_entry_node(&stage).await;
    sleep(SECOND).await;
    run_pipeline(&mut connect_to_owner(&stage), &["SET key 0"]).await;
    let commands = [first_command, "MSET key 1 {key}2 1", "INCR {key}2"];
    let replies = run_spaced(&mut connection, &commands, MILLISECOND).await;
    check_replies(&world, replies[2] == Reply::Integer(2), &replies);
}

#[test]
fn write_does_not_pass_a_refusal_that_the_owner_has_forgotten() {
    let run = |world| check_write_behind_refused_write(world, "PING");
    check_rule("unknown_predecessor_passes", create_parameters_with_latency(), run);
}

#[test]
fn write_does_not_pass_a_refusal_in_a_running_stream() {
    let run = |world| check_write_behind_refused_write(world, "SET other 1");
    check_rule("refusal_is_not_repeated", create_parameters_with_latency(), run);
}

/// The first read exceeds its credit, and the second does not.
#[test]
fn read_behind_a_repeated_read_does_not_go_back_in_time() {
    async fn run(world: Arc<World>) {
        let stage = Stage::start(world.clone()).await;
        let (mut connection, mut writer) =
            (connect_to_entry_node(&stage).await, connect_to_owner(&stage));
        run_pipeline(&mut writer, &["SETRANGE {key}large 1000000 x", "SET key 1000"]).await;
        let writes = run_spaced(&mut writer, &["INCR key"; 300], MILLISECOND);
        let reads = async {
            for _ in 0..10 {
                let replies =
                    run_spaced(&mut connection, &["MGET key {key}large", "GET key"], MILLISECOND)
                        .await;
                let [Reply::Array(first), Reply::Text(second)] = &replies[..] else {
                    panic!("a read failed")
                };
                check_replies(
                    &world,
                    matches!(&first[0], Reply::Text(first) if first <= second),
                    &replies[1..],
                );
                run_pipeline(&mut connection, &["GET key"]).await;
            }
        };
        tokio::join!(biased; writes, reads);
    }
    check_rule("later_read_is_kept", create_parameters_with_latency(), run);
}

#[test]
fn read_before_a_lost_write_does_not_see_it() {
    async fn run(world: Arc<World>) {
        let stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        block_streams(&world, stage.owner, stage.others[0]);
        let _healer = heal_after(&world, SECOND * 5 / 4);
        let replies =
            run_spaced(&mut connection, &["SET key 1", "GET key", "SET key 2"], MILLISECOND).await;
        check_replies(&world, replies[1] != Reply::Text("2".into()), &replies);
    }
    check_rule("repeat_after_later_write", create_parameters_with_latency(), run);
}

/// A client that resent the first write would undo the second.
#[test]
fn write_does_not_apply_behind_one_that_found_no_owner() {
    async fn run(world: Arc<World>) {
        let stage = Stage::start(world.clone()).await;
        let mut connection = connect_to_entry_node(&stage).await;
        stage.others.iter().for_each(|index| stage.cut_off_store(*index));
        world.kill_node(stage.owner);
        sleep(SECOND).await;
        let writes = run_spaced(&mut connection, &["SET key 1", "DEL key"], SECOND * 29 / 10);
        let restore_store = async {
            sleep(3 * SECOND).await;
            stage.others.iter().for_each(|index| stage.set_store_faults(*index, []));
        };
        let (replies, ()) = tokio::join!(biased; writes, restore_store);
        check_replies(
            &world,
            replies.iter().all(|reply| matches!(reply, Reply::Error(_))),
            &replies,
        );
    }
    check_rule("write_follows_failed_write", create_parameters_with_latency(), run);
}
