//! Erasure across takeovers, late uploads and idle periods.

use std::time::Duration;

use tierkv_simulation::erasure::{MarkerClient, Removal, find_marker};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::recovery::check_erasure;
use tierkv_simulation::run_scenario;
use tierkv_store::{Fault, Method};
use tokio::time::{Instant, sleep, sleep_until};

use crate::stage::{SECOND, Stage, create_parameters, create_rule, expect_success};

const DEADLINE: Duration = Duration::from_secs(40);

fn create_erasure_parameters(node_count: usize) -> Parameters {
    let mut parameters = create_parameters(node_count);
    parameters.node.engine.default_settings.erasure_deadline = DEADLINE;
    parameters.node.disk_cache_bytes = 1 << 20;
    parameters
}

/// The owner is paused in a flush for longer than the deadline. When it resumes, it uploads the
/// erased value again, and only then learns that it is fenced.
#[test]
fn erasure_covers_the_uploads_of_a_resumed_former_owner() {
    let mut parameters = create_erasure_parameters(3);
    parameters.node.engine.flush_log_count = 2;
    for seed in 0..8 {
        let report = run_scenario(seed, parameters.clone(), None, async |world| {
            let stage = Stage::start(world.clone()).await;
            let mut markers = MarkerClient::new(&world);
            stage.set_store_faults(
                stage.owner,
                [create_rule(Fault::Unavailable, Method::Put, "/table/")],
            );
            let marker = markers.store_marker(Removal::Erase).await.unwrap();
            let process = world.get_process(stage.owner);
            process.set_breakpoint(Method::Put, "/table/", 0).await.unwrap();
            stage.isolate_owner();
            stage.wait_for_successor().await.unwrap();
            assert!(markers.remove_marker(marker).await);
            sleep(DEADLINE.mul_f64(world.create_random().draw(1.0..2.0))).await;
            assert!(!markers.poll_receipts().await, "the paused node may hold a copy");

            let slow_reads = create_rule(Fault::Latency(SECOND / 2), Method::Get, "");
            stage.set_store_faults(stage.owner, [slow_reads]);
            process.resume();
            sleep(SECOND / 4).await;
            world.network.heal();
            check_erasure(&world, &mut markers).await;
        });
        expect_success(seed, &report);
    }
}

/// A claimant keeps trying to upload the batch that the manifest embeds, although another node has
/// taken over and erased the value in it.
#[test]
fn erasure_waits_for_a_superseded_activation() {
    for seconds in 4..12 {
        let mut parameters = create_erasure_parameters(3);
        parameters.node.engine.default_settings.erasure_deadline = 6 * SECOND;
        let report = run_scenario(1, parameters, None, async move |world| {
            let (mut stage, mut markers) =
                (Stage::start(world.clone()).await, MarkerClient::new(&world));
            let marker = markers.store_marker(Removal::Erase).await.unwrap();
            assert!(
                world.monitor.list_heads()[0].logs.iter().any(|log| log.embedded_copy.is_some())
            );
            world.kill_node(stage.owner);
            world.start_nodes();
            let (claimant, process) = (stage.owner, world.get_process(stage.owner));
            stage.set_store_faults(claimant, [create_rule(Fault::Conflict, Method::Put, "/log/")]);
            process.set_breakpoint(Method::Put, "/log/", 0).await.unwrap();
            stage.suspend_owner();
            stage.wait_for_successor().await.unwrap();
            world.network.heal();
            process.resume();
            stage.write_keys([0]).await;
            assert!(markers.remove_marker(marker).await);

            sleep(seconds * SECOND).await;
            stage.set_store_faults(claimant, []);
            sleep(SECOND).await;
            check_erasure(&world, &mut markers).await;
        });
        expect_success(seconds, &report);
    }
}

/// A duplicate of a table upload re-creates the object after its deletion.
#[test]
fn erasure_waits_for_delayed_uploads() {
    let parameters = create_erasure_parameters(1);
    let max_delay = parameters.node.engine.default_settings.get_max_upload_delay();
    for tenths in 1..10 {
        let report = run_scenario(1, parameters.clone(), None, async move |world| {
            let stage = Stage::start(world.clone()).await;
            let mut markers = MarkerClient::new(&world);
            let marker = markers.store_marker(Removal::Erase).await.unwrap();
            assert!(markers.remove_marker(marker).await);
            let delay = Fault::DelayedApply(max_delay * tenths / 10);
            stage.set_store_faults(0, [create_rule(delay, Method::Put, "/table/").with_count(1)]);
            check_erasure(&world, &mut markers).await;
        });
        expect_success(tenths, &report);
    }
}

/// The deadline counts from the removal, in an idle namespace and across a crash at any time.
#[test]
fn removed_bytes_are_gone_by_the_deadline() {
    for seed in 0..8 {
        let report = run_scenario(seed, create_erasure_parameters(2), None, async |world| {
            let stage = Stage::start(world.clone()).await;
            let (mut markers, mut random) = (MarkerClient::new(&world), world.create_random());
            let mut stored_markers = Vec::new();
            for removal in Removal::ALL {
                stored_markers.push(markers.store_marker(removal).await.unwrap());
            }
            sleep(DEADLINE.mul_f64(random.draw(0.0..1.0))).await;
            let deadline = Instant::now() + DEADLINE;
            for marker in stored_markers {
                assert!(find_marker(&world, &marker.text, |_| false).is_some());
                assert!(markers.remove_marker(marker).await);
            }
            sleep(DEADLINE.mul_f64(random.draw(0.0..0.8))).await;
            world.kill_node(stage.owner);
            sleep(SECOND).await;
            world.start_nodes();

            sleep_until(deadline).await;
            for marker in &markers.dead_markers {
                assert_eq!(find_marker(&world, &marker.text, |_| false), None);
            }
            assert!(markers.poll_receipts().await || markers.poll_receipts().await);
        });
        expect_success(seed, &report);
    }
}
