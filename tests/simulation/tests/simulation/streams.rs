//! The rules of commit streams that random faults rarely test.

use std::sync::Arc;

use tierkv_format::id::{STREAM_LOG_PREFIX, get_manifest_key};
use tierkv_simulation::erasure::{MarkerClient, Removal};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::recovery::{check_erasure, check_rollback_guard, copy_bucket};
use tierkv_simulation::world::World;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters};

fn create_stream_parameters(node_count: usize) -> Parameters {
    let mut parameters = create_parameters(node_count);
    parameters.node.engine.min_stream_namespace_count = 1;
    parameters
}

/// The stage's write has created the stream. The next attaches, and the last is committed by it.
async fn start_attached_stage(world: &Arc<World>) -> Stage {
    let mut stage = Stage::start(world.clone()).await;
    stage.write_keys([0, 0]).await;
    assert!(world.monitor.list_heads()[0].get_open_attachment().is_some());
    stage
}

#[test]
fn loss_of_the_attaching_manifest_does_not_hide_the_stream() {
    async fn run(world: Arc<World>) {
        let mut stage = start_attached_stage(&world).await;
        world.kill_node(0);
        world.replace_disk(0);
        world.monitor.disable();
        let sequence = world.monitor.list_heads()[0].sequence;
        world.backend.write_object(&get_manifest_key(0, sequence), "");
        world.start_nodes();
        stage.client.read_key(0).await;
    }
    check_rule("attach_in_one_manifest", create_stream_parameters(1), run);
}

#[test]
fn rollback_of_a_stream_alone_is_refused() {
    async fn run(world: Arc<World>) {
        let mut stage = start_attached_stage(&world).await;
        sleep(3 * SECOND).await;
        let copy = copy_bucket(&world);
        stage.write_keys([0]).await;
        check_rollback_guard(&world, copy).await;
    }
    check_rule("stream_commits_not_counted", create_stream_parameters(3), run);
}

#[test]
fn erasure_waits_for_the_logs_of_a_stream() {
    async fn run(world: Arc<World>) {
        let stage = start_attached_stage(&world).await;
        let rule = FaultRule::new(Fault::Denied);
        stage.set_store_faults(0, [rule.with_method(Method::Delete).with_key(STREAM_LOG_PREFIX)]);
        let mut markers = MarkerClient::new(&world);
        let marker = markers.store_marker(Removal::Erase).await.unwrap();
        assert!(markers.remove_marker(marker).await);
        sleep(200 * SECOND).await;
        markers.poll_receipts().await;
        stage.set_store_faults(0, []);
        check_erasure(&world, &mut markers).await;
    }
    let mut parameters = create_stream_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 64 * SECOND;
    check_rule("erasure_ignores_streams", parameters, run);
}

#[test]
fn stream_that_changes_between_slow_reads_is_no_maintenance_error() {
    async fn run(world: Arc<World>) {
        let mut stage = start_attached_stage(&world).await;
        let (stream, _) = world.monitor.list_used_streams()[0];
        let rule = FaultRule::new(Fault::Latency(SECOND / 4)).with_method(Method::Get);
        stage.set_store_faults(0, [rule.with_key(&stream.to_string())]);
        let start_time = tokio::time::Instant::now();
        while start_time.elapsed() < 15 * SECOND {
            stage.write_keys([0]).await;
            sleep(SECOND / 20).await;
        }
        let engine = world.get_process(0).get_node().unwrap().engine.clone();
        assert_eq!(engine.get_statistics().maintenance_errors_total, 0);
    }
    let mut parameters = create_stream_parameters(1);
    parameters.node.engine.orphan_scan_interval = SECOND.into();
    check_rule("busy_stream_is_an_error", parameters, run);
}
