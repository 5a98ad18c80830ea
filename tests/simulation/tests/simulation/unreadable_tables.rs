//! An intact segment answers 404 for longer than the confirmation time.

use std::sync::Arc;

use tierkv_format::{SegmentId, SegmentKind};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, Method};
use tokio::time::sleep;

use crate::stage::*;

fn create_damage_parameters() -> Parameters {
    let mut parameters = create_churn_parameters(1);
    parameters.node.tree = create_parameters(1).node.tree;
    parameters.node.disk_cache_bytes = 0;
    parameters.node.store.damage_confirmation_time = 30 * SECOND;
    parameters
}

async fn hide_segment_until_damage_is_recorded(world: Arc<World>) {
    let mut stage = Stage::start(world.clone()).await;
    stage.write_keys([8]).await;
    sleep(SECOND).await;
    let list_runs = || world.monitor.list_heads()[0].tree.runs.clone();
    let has_recorded_damage = || list_runs().iter().any(|run| !run.damage.is_empty());
    let segment =
        list_runs()[0].parts[0].inline_segments[0].id.get_object_key(0, SegmentKind::Table);
    world.damage_oracle.start_wrong_replies();
    stage.set_store_faults(0, [create_rule(Fault::NotFound, Method::Get, &segment)]);
    assert_eq!(stage.client.read_key(8).await, None);
    let orphan = SegmentId::default().get_object_key(0, SegmentKind::Table);
    world.backend.write_object(&orphan, "orphan");

    for _ in 0..60 {
        assert!(stage.write_at(0).await);
        sleep(SECOND / 4).await;
    }
    assert!(list_runs().len() <= 16 && !has_recorded_damage());
    // Only a merge records damage, and without writes the run count may be too low for one.
    let end = tokio::time::Instant::now() + 30 * SECOND;
    while tokio::time::Instant::now() + SECOND < end {
        assert!(stage.write_at(0).await);
        sleep(SECOND / 4).await;
    }
    assert!(has_recorded_damage() && world.backend.read_object(&orphan).is_some());

    stage.set_store_faults(0, []);
    world.damage_oracle.end_wrong_replies(&world).await;
    world
        .wait_until("the orphan's deletion", || world.backend.read_object(&orphan).is_none())
        .await;
    for key in [0, 8] {
        stage.client.read_key(key).await;
    }
}

#[test]
fn orphans_are_kept_while_there_is_damage() {
    check_rule(
        "gc_during_damage",
        create_damage_parameters(),
        hide_segment_until_damage_is_recorded,
    );
}

#[test]
fn recorded_damage_is_withdrawn_when_the_segment_returns() {
    check_rule("no_withdrawal", create_damage_parameters(), hide_segment_until_damage_is_recorded);
}
