//! Outside writes to the head, and logs that a takeover adopts or cannot read.

use std::collections::BTreeMap;
use std::sync::Arc;

use tierkv_format::id::get_manifest_key;
use tierkv_simulation::failure::Check;
use tierkv_simulation::nemesis::FaultKind::*;
use tierkv_simulation::parameters::{Epilogue, Parameters};
use tierkv_simulation::world::World;
use tierkv_simulation::{run_random_scenario, run_scenario};
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, create_parameters, create_rule, expect_success};

#[test]
fn overwritten_heads_lose_no_acknowledged_write() {
    let mut probe_counts = BTreeMap::<String, u64>::new();
    for seed in 0..100 {
        let fault_kinds =
            vec![OverwrittenHead, Crash, AmbiguousWrites, DamagedUploads, StoreErrors];
        let parameters =
            Parameters { fault_kinds, epilogue: Epilogue::WipeAll, ..Parameters::draw(seed) };
        let report = run_scenario(seed, parameters, None, run_random_scenario);
        expect_success(seed, &report);
        report
            .probe_counts
            .into_iter()
            .for_each(|(name, count)| *probe_counts.entry(name).or_default() += count);
    }
    for name in ["fault.overwritten_head", "engine.following_log_adopted"] {
        assert!(probe_counts[name] >= 10, "{name} occurred {} times", probe_counts[name]);
    }
}

#[test]
fn incomplete_listing_does_not_hide_an_acknowledged_write() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        assert!(stage.write_at(0).await);
        world.kill_node(0);
        world.replace_disk(0);
        world.monitor.disable();
        world
            .backend
            .write_object(&get_manifest_key(0, world.monitor.list_heads()[0].sequence), "");
        stage.set_store_faults(
            0,
            [create_rule(Fault::OmitListEntry, Method::List, "/log/").with_count(1)],
        );
        world.start_nodes();
        stage.client.read_key(0).await;
    }
    check_rule("single_listing", create_parameters(1), run);
}

#[test]
fn keys_of_a_log_are_served_again_once_it_is_readable() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        world.kill_node(0);
        stage.set_store_faults(0, [create_rule(Fault::NotFound, Method::Get, "/log/")]);
        world.start_nodes();
        world.wait_until_converged().await;
        stage.write_keys([8]).await;
        stage.set_store_faults(0, []);
        sleep(2 * SECOND).await;
        if stage.client.read_key(0).await.is_none() {
            world.failures.report(Check::Progress, "key 0 stays CORRUPT".into());
        }
    }
    check_rule("no_log_recovery", create_parameters(1), run);
}
