//! A former owner must not answer from its SSD or its Bloom filters.

use std::sync::Arc;

use tierkv_history::{Operation, Outcome};
use tierkv_simulation::client::Client;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::request::Request;
use tierkv_simulation::world::World;
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters, list_string_keys};

/// A string key that only the successor writes.
const ABSENT_KEY: u64 = 3;

/// Changes `parameters` so that rows are flushed early, and then are on the SSD and not in RAM.
pub fn configure_ssd_reads(mut parameters: Parameters) -> Parameters {
    parameters.node.row_cache_bytes = 0;
    parameters.node.disk_cache_bytes = 16 << 20;
    parameters.node.engine.flush_log_count = 2;
    parameters
}

/// Flushes key 0, isolates the owner, writes `key` at its successor, and reads `key` from both.
async fn read_after_takeover(world: Arc<World>, key: u64) {
    let mut stage = Stage::start(world.clone()).await;
    stage.write_keys(list_string_keys(8)).await;
    sleep(3 * SECOND).await;
    let (former_owner, read) = (world.get_process(stage.owner), Request::new(key, Operation::Read));
    stage.client.run_request(&former_owner, read).await;

    stage.cut_off_store(stage.owner);
    stage.isolate_owner();
    let successor = world.get_process(stage.wait_for_successor().await.expect("no takeover"));
    // The successor refuses the writes of a connection that predates the failover.
    stage.client = Client::new(&world);
    for request in [Request::new(key, stage.create_write()), read] {
        let attempt = stage.client.run_request(&successor, request).await;
        assert!(matches!(attempt.outcome, Outcome::Completed(_)), "{request:?}: {}", attempt.error);
    }
    stage.client.run_request(&former_owner, read).await;
}

#[test]
fn former_owner_does_not_answer_from_its_ssd() {
    check_rule("unconfirmed_ssd_read", configure_ssd_reads(create_parameters(4)), |world| {
        read_after_takeover(world, 0)
    });
}

#[test]
fn former_owner_does_not_answer_from_its_filters() {
    check_rule("unconfirmed_filter_miss", configure_ssd_reads(create_parameters(4)), |world| {
        read_after_takeover(world, ABSENT_KEY)
    });
}
