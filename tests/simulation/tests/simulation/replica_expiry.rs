//! Replica reads of rows that expire, and beside a stalled write that used such a row (Q6, Q8).

use std::sync::Arc;

use tierkv_simulation::client::Client;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::replica_reads::read_from_replica;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, check_scenario, create_parameters, create_rule};
use crate::terms::start_term;

const SETUP: &str = "MSET {t}a old {t}b old; HSET {t}row name old; \
    SET {t}lease 1 PXAT DEADLINE; HSETEX {t}row PXAT DEADLINE FIELDS 1 lease 1";
const TRANSFER: &str = "MULTI; GET {t}lease; SET {t}a new; EXEC";

fn create_term_parameters() -> Parameters {
    create_parameters(4).with_replicas()
}

fn create_text(text: &str) -> Option<Reply> {
    Some(Reply::Text(text.into()))
}

/// Runs the commands of `text` on the first owner, and returns the last reply.
async fn run_commands(stage: &Stage, text: &str) -> Option<Reply> {
    let (commands, process) =
        (Vec::from_iter(text.split("; ").map(String::from)), stage.world.get_process(stage.owner));
    let replies = Client::new(&stage.world).send_commands(&process, &commands).await?;
    replies.into_iter().nth(commands.len() - 1).map(|(reply, _)| reply)
}

/// Returns a stage whose leases expire in 100 ms, and their expiry time. PUTs then take 1.2 s.
async fn start_leases(world: &Arc<World>) -> (Stage, u64) {
    let (stage, _) = start_term(world).await;
    let deadline_ms = world.env.get_unix_ms() + 2000;
    run_commands(&stage, &SETUP.replace("DEADLINE", &deadline_ms.to_string())).await.unwrap();
    sleep(SECOND / 1000 * (deadline_ms - 100 - world.env.get_unix_ms()) as u32).await;
    world.backend.set_faults([create_rule(Fault::Latency(SECOND * 6 / 5), Method::Put, "")]);
    (stage, deadline_ms)
}

/// `writes` precede the expiry of the leases. So no later `read` may return `old`.
async fn check_overdue_write(world: Arc<World>, writes: &str, read: &str) {
    let (stage, deadline_ms) = start_leases(&world).await;
    let read_late = async {
        sleep(SECOND / 2).await;
        read_from_replica(&world, read).await
    };
    let writes = writes.replace("DEADLINE", &deadline_ms.to_string());
    let (_, reply) = tokio::join!(biased; run_commands(&stage, &writes), read_late);
    assert_eq!(reply, None);
    world.backend.clear_faults();
    sleep(3 * SECOND).await;
    assert_eq!(read_from_replica(&world, read).await, create_text("new"));
}

#[test]
fn replica_refuses_a_row_whose_own_expiry_makes_a_write_overdue() {
    check_rule("replica_expires_by_own_clock", create_term_parameters(), |world| {
        let writes = "MULTI; HGET {t}row lease; HSET {t}row name new; EXEC";
        check_overdue_write(world, writes, "HGET {t}row name")
    });
}

#[test]
fn replica_refuses_a_row_whose_write_used_another_key() {
    for bug in ["replica_ignores_horizon", "horizon_ignores_other_keys"] {
        check_rule(bug, create_term_parameters(), |world| {
            check_overdue_write(world, TRANSFER, "GET {t}a")
        });
    }
    check_rule("horizon_ignores_other_keys", create_term_parameters(), |world| {
        let writes = "MULTI; HGET {t}row name; SET {t}a new; EXEC; HDEL {t}row lease";
        check_overdue_write(world, writes, "GET {t}a")
    });
}

#[test]
fn replica_refuses_a_row_whose_write_used_a_queued_expiry() {
    check_rule("horizon_ignores_queued_expiry", create_term_parameters(), |world| {
        check_overdue_write(world, "SET {t}a new PXAT DEADLINE; PERSIST {t}a", "GET {t}a")
    });
    check_rule("horizon_ignores_queued_expiry", create_term_parameters(), |world| {
        check_overdue_write(
            world,
            "MULTI; SET {t}a new PXAT DEADLINE; PERSIST {t}a; EXEC",
            "GET {t}a",
        )
    });
}

/// The owner reaches only the store, so its successor would adopt the write.
#[test]
fn write_that_the_witnesses_cannot_expect_does_not_run() {
    async fn run(world: Arc<World>) {
        let (mut stage, _) = start_leases(&world).await;
        world.backend.clear_faults();
        stage.isolate_owner();
        let read_late = async {
            sleep(SECOND / 5).await;
            read_from_replica(&world, "GET {t}a").await
        };
        let (_, reply) = tokio::join!(biased; run_commands(&stage, TRANSFER), read_late);
        assert_eq!(reply, create_text("old"));
        stage.owner = stage.wait_for_successor().await.unwrap();
        assert_eq!(run_commands(&stage, "GET {t}a").await, reply);
    }
    check_rule("write_precedes_held_horizon", create_term_parameters(), run);
}

#[test]
fn overdue_write_of_one_row_stops_no_read_of_another() {
    check_scenario(create_term_parameters(), |world| async move {
        let (stage, _) = start_leases(&world).await;
        let read_late = async {
            sleep(SECOND / 2).await;
            read_from_replica(&world, "GET {t}a").await
        };
        let writes = "INCR {t}lease; INCR {t}lease; SET {t}b new EX 3600; APPEND {t}b er";
        let (_, reply) = tokio::join!(biased; run_commands(&stage, writes), read_late);
        assert_eq!(reply, create_text("old"));
    });
}

#[test]
fn read_that_waited_returns_no_data_that_has_long_expired() {
    async fn run(world: Arc<World>) {
        let (stage, _) = start_leases(&world).await;
        let read_late = async {
            sleep(SECOND / 5).await;
            run_commands(&stage, "GET {t}a").await
        };
        let writes = "MULTI; GET {t}lease; SET {t}a new PX 300; EXEC";
        let (_, reply) = tokio::join!(biased; run_commands(&stage, writes), read_late);
        assert!(
            matches!(&reply, Some(Reply::Error(error)) if error.contains("expired while")),
            "{reply:?}"
        );
    }
    check_rule("waiting_read_ignores_replica", create_term_parameters(), run);
}

#[test]
fn replica_of_a_namespace_without_commits_reports_an_expiry() {
    check_scenario(create_term_parameters(), |world| async move {
        let (mut stage, _) = start_term(&world).await;
        run_commands(&stage, "SET row 1 PX 3000").await.unwrap();
        sleep(2 * SECOND).await;
        world.backend.set_faults([Fault::Unavailable.into()]);
        for _ in 0..6 {
            stage.read_at(stage.owner).await;
            sleep(SECOND).await;
        }
        world.kill_node(stage.owner);
        assert_eq!(read_from_replica(&world, "GET row").await, Some(Reply::Null));
    });
}
