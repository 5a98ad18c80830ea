//! Interleavings of manifest swaps and garbage collection that random faults rarely produce.

use std::sync::Arc;
use std::time::Duration;

use tierkv_engine::{read_head, read_manifest_object};
use tierkv_format::id::get_manifest_key;
use tierkv_history::Operation;
use tierkv_simulation::client::Client;
use tierkv_simulation::failure::Check;
use tierkv_simulation::request::Request;
use tierkv_simulation::run_scenario;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::{Instant, sleep, sleep_until};

use crate::stage::{
    SECOND, Stage, check_rule, create_churn_parameters, create_parameters, create_rule,
    expect_success,
};

fn get_head_sequence(world: &World) -> u64 {
    world.monitor.list_heads()[0].sequence
}

/// Leaves the object after the head as a swap that was torn to no bytes would.
fn tear_next_swap(world: &World) {
    world.backend.write_object(&get_manifest_key(0, get_head_sequence(world) + 1), "");
}

/// Lets a successor write until its next swap would replace the object of `sequence`, tears that
/// swap, and pauses the successor. Returns the successor.
async fn take_over_and_tear(stage: &mut Stage, sequence: u64) -> usize {
    let successor = stage.wait_for_successor().await.unwrap();
    while {
        assert!(stage.write_at(successor).await);
        get_head_sequence(&stage.world) % 2 == sequence % 2
    } {}
    stage.world.get_process(successor).pause();
    // Its peers would take over in turn.
    stage.others.iter().for_each(|index| stage.world.get_process(*index).pause());
    tear_next_swap(&stage.world);
    successor
}

async fn read_from_successor(stage: &mut Stage, successor: usize) {
    stage.others.iter().for_each(|index| stage.world.get_process(*index).resume());
    stage.read_at(successor).await;
}

/// A duplicate of an old swap lands on a void object, and restores the ETag that a former owner holds.
#[test]
fn delayed_duplicate_does_not_restore_an_etag() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let (sequence, duplicate_time) =
            (get_head_sequence(&world) + 1, Instant::now() + 6 * SECOND);
        tear_next_swap(&world);
        // The first request fails, so that the second has the void object's ETag.
        let rules = [Fault::Conflict, Fault::DelayedApply(5 * SECOND)];
        let rules = rules.map(|fault| create_rule(fault, Method::Put, "/manifest/").with_count(1));
        stage.set_store_faults(stage.owner, rules);
        assert!(stage.write_at(stage.owner).await);
        world.wait_until("the empty swap", || get_head_sequence(&world) > sequence).await;
        sleep(Duration::from_millis(50)).await;

        stage.suspend_owner();
        let successor = take_over_and_tear(&mut stage, sequence).await;
        sleep_until(duplicate_time).await;
        world.get_process(stage.owner).resume();
        // A write that the node finds on resuming counts from the start of the pause, and expires.
        sleep(Duration::from_millis(1)).await;
        stage.write_at(stage.owner).await;
        read_from_successor(&mut stage, successor).await;
    }
    check_rule("no_nonce", create_parameters(3), run);
}

/// A swap that replaces a void object is slow, and meets a later void object with the same ETag.
#[test]
fn replacing_a_void_object_proves_nothing() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let sequence = get_head_sequence(&world) + 1;
        tear_next_swap(&world);
        // The log is stored only after the takeover, which would otherwise adopt it.
        let log_rule = create_rule(Fault::Conflict, Method::Put, "/log/");
        stage.set_store_faults(
            stage.owner,
            [create_rule(Fault::Latency(4 * SECOND), Method::Put, "/manifest/"), log_rule.clone()],
        );
        let (mut client, process) = (Client::new(&world), world.get_process(stage.owner));
        let request = Request::new(8, stage.create_write());
        let write = world.spawn(async move { client.run_request(&process, request).await });
        // The first request is rejected, and the retry has the void object's ETag.
        sleep(4 * SECOND + SECOND / 2).await;
        // A later hedge of the retry would finish the swap before the takeover.
        let hedge_rule = create_rule(Fault::Timeout, Method::Put, "/manifest/");
        stage.set_store_faults(stage.owner, [hedge_rule, log_rule]);
        stage.isolate_owner();
        let successor = take_over_and_tear(&mut stage, sequence).await;
        stage.set_store_faults(stage.owner, []);
        write.await;
        read_from_successor(&mut stage, successor).await;
        stage
            .client
            .run_request(&world.get_process(successor), Request::new(8, Operation::Read))
            .await;
    }
    let mut parameters = create_parameters(3);
    parameters.node.server.write_timeout = (9 * SECOND).into();
    check_rule("no_read_after_void", parameters, run);
}

/// Between the GETs of the two objects, the first is overwritten and the second is torn.
#[test]
fn head_read_returns_no_manifest_that_was_superseded_before_it_began() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        while get_head_sequence(&world).is_multiple_of(2) {
            stage.write_at(stage.owner).await;
        }
        let (sequence, reader) = (get_head_sequence(&world), world.backend.create_client());
        let delay = create_rule(Fault::Latency(SECOND / 2), Method::Get, "/manifest/1");
        reader.set_client_faults([delay]);
        let store = reader.create_store(&world.env);
        let read =
            world.spawn(async move { read_head(&store, 0).await.unwrap().manifest.sequence });
        sleep(SECOND / 10).await;
        stage.write_at(stage.owner).await;
        tear_next_swap(&world);
        if read.await < sequence {
            world.failures.report(Check::ManifestOrder, "read_head returned an old head".into());
        }
    }
    check_rule("no_third_read", create_parameters(1), run);
}

/// An owner is suspended at the start of an orphan scan, and then lists its successor's segments.
#[test]
fn former_owner_deletes_no_segment_of_its_successor() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let process = world.get_process(stage.owner);
        process.set_breakpoint(Method::List, "/table/", 0).await.unwrap();
        stage.suspend_owner();
        let successor = stage.wait_for_successor().await.unwrap();
        stage.write_at(successor).await;
        sleep(2 * SECOND).await;
        // It must not learn of the takeover from the manifests.
        stage.set_store_faults(
            stage.owner,
            [create_rule(Fault::Timeout, Method::Get, "/manifest/")],
        );
        process.resume();
        sleep(2 * SECOND).await;
        stage.read_at(successor).await;
    }
    check_rule("gc_later_epoch", create_churn_parameters(3), run);
}

/// The GET of a read is held while compaction replaces its segment, with no grace period.
#[test]
fn read_pins_its_segment() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        stage.write_at(0).await;
        sleep(SECOND).await;
        let delay = create_rule(Fault::Latency(8 * SECOND), Method::Get, "/table/").with_count(1);
        stage.set_store_faults(stage.owner, [delay]);
        let mut client = Client::new(&world);
        let read = world.spawn(async move { client.read_key(0).await });
        sleep(SECOND / 10).await;
        // Any other compaction would wait for the same GET.
        stage.client.send_command(0, "FLUSHALL").await;
        read.await;
    }
    let mut parameters = create_churn_parameters(1);
    parameters.node.server.allow_flush = true;
    parameters.node.set_read_timeout(9 * SECOND);
    parameters.node.store.request_timeout = 9 * SECOND;
    check_rule("no_pin", parameters, run);
}

/// An upload stored a flipped bit, and a download flips the same bit back. A swap that took the
/// object for published would overwrite the only intact manifest next.
#[test]
fn download_that_undoes_the_damage_of_an_upload_is_not_an_intact_manifest() {
    let report = run_scenario(1, create_parameters(1), None, async |world| {
        let (key, store) = (get_manifest_key(0, 1), world.backend.create_store(&world.env));
        let mut bytes = world.backend.read_object(&key).unwrap().bytes.to_vec();
        bytes[20] ^= 1;
        let bit_count = bytes.len() * 8;
        world.backend.write_object(&key, bytes);
        for _ in 0..10 * bit_count {
            world
                .backend
                .set_faults([create_rule(Fault::FlipDownload, Method::Get, "").with_count(1)]);
            assert!(
                read_manifest_object::<tierkv_format::Manifest>(&store, 0, 1)
                    .await
                    .unwrap()
                    .manifest
                    .is_none()
            );
        }
    });
    expect_success("flipped twice", &report);
}

#[test]
fn starting_node_outlasts_equally_damaged_downloads_of_the_cluster_record() {
    let report = run_scenario(0, create_parameters(1), None, |world| async move {
        let rule = create_rule(Fault::RepeatedFlipDownload, Method::Get, "cluster");
        world.backend.set_faults([rule.with_count(8)]);
        let process = world.start_node(0);
        sleep(20 * SECOND).await;
        assert!(process.get_node().is_some(), "the first process exited");
    });
    expect_success("damaged downloads", &report);
}
