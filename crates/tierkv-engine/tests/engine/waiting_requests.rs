//! Drops, ingests and imports beside earlier requests that wait for their rows (W12).

use std::time::Duration;

use tierkv_engine::{Admission, IngestState, Source, Ticket};
use tierkv_runtime::instrument::plant_bug;
use tierkv_store::{Fault, FaultRule, Method};

use crate::harness::{Cluster, Node, get_reply, sleep_seconds, write_value};

#[derive(Clone, Copy, Debug)]
enum Step {
    Drop,
    Begin,
    Restore,
    Track,
}

const STEPS: [Step; 4] = [Step::Drop, Step::Begin, Step::Restore, Step::Track];
const SNAPSHOT_ID: u64 = 1;

/// Returns an owner whose rows `t:key` and `u:key` take longer to load than any step takes.
async fn start_node_with_cold_rows() -> Node {
    let mut cluster = Cluster::create(1).await;
    cluster.config.read_timeout = Duration::from_secs(20).into();
    let node = cluster.take_over().await;
    node.set("t:key", "old").await;
    node.set("u:key", "old").await;
    node.namespace.create_snapshot(SNAPSHOT_ID).await.unwrap();
    node.evict_rows();
    let rule = FaultRule::new(Fault::Latency(Duration::from_secs(1))).with_method(Method::Get);
    let tables = cluster.list_objects("/table/");
    node.client.set_client_faults(tables.iter().map(|key| rule.clone().with_key(key)));
    node
}

fn submit_cold_write(node: &Node, key: &str, admission: Admission) -> Ticket {
    let request = node.create_request(key, |transaction, key| {
        write_value(transaction, key, Some("new"), None);
        String::new()
    });
    let ticket = node.namespace.submit_with_admission(request, admission);
    assert!(ticket.is_loading());
    ticket
}

async fn run_step(node: &Node, step: Step) {
    let namespace = &node.namespace;
    let result = match step {
        Step::Drop => namespace.drop_prefix(1, "t:".into(), async { true }).await,
        Step::Begin => namespace.begin_ingest(1, Source::default()).await.map(drop),
        Step::Restore => namespace.begin_restore(1, SNAPSHOT_ID).await.map(drop),
        Step::Track => namespace.begin_tracked_import(1, namespace.get_uptime()).await,
    };
    result.unwrap();
}

/// Returns the value of `u:key` after a write whose ticket was dropped before `step`.
async fn abandon_write(step: Step, admission: Admission) -> Option<String> {
    let node = start_node_with_cold_rows().await;
    drop(submit_cold_write(&node, "u:key", admission));
    run_step(&node, step).await;
    sleep_seconds(20).await;
    node.client.clear_faults();
    node.get("u:key").await
}

#[tokio::test(start_paused = true)]
async fn step_discards_an_abandoned_write() {
    for (bug, expected) in [(None, "old"), (Some("step_runs_abandoned_request"), "new")] {
        plant_bug(bug);
        for step in STEPS {
            assert_eq!(
                abandon_write(step, Admission::Admitted).await.unwrap(),
                expected,
                "{step:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn step_runs_an_abandoned_expiry_that_continues_a_write() {
    for (bug, expected) in [(None, "new"), (Some("step_discards_continuation"), "old")] {
        plant_bug(bug);
        assert_eq!(abandon_write(Step::Drop, Admission::Continued).await.unwrap(), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn drop_follows_the_writes_that_wait_for_their_rows() {
    for (bug, expected) in [(None, None), (Some("step_overtakes_waiting_request"), Some("new"))] {
        plant_bug(bug);
        let node = start_node_with_cold_rows().await;
        let tickets = ["t:key", "u:key"].map(|key| {
            drop(submit_cold_write(&node, key, Admission::Admitted));
            submit_cold_write(&node, key, Admission::Admitted)
        });
        run_step(&node, Step::Drop).await;
        for ticket in tickets {
            get_reply(ticket).await.unwrap();
        }
        assert_eq!(node.get("t:key").await.as_deref(), expected);
        assert_eq!(node.get("u:key").await.as_deref(), Some("new"));
    }
}

#[tokio::test(start_paused = true)]
async fn restore_replaces_another_that_is_still_beginning() {
    let node = start_node_with_cold_rows().await;
    let _ticket = submit_cold_write(&node, "u:key", Admission::Admitted);
    let begin_restore = |job_id| node.namespace.begin_restore(job_id, SNAPSHOT_ID);
    let (_, state) = tokio::join!(biased; begin_restore(1), async {
        tokio::time::sleep(Duration::from_millis(500)).await;
        begin_restore(2).await
    });
    assert!(matches!(state, Ok(IngestState::Open { .. })), "{state:?}");
}

#[tokio::test(start_paused = true)]
async fn ingest_is_refused_if_an_abandoned_write_applies_between_its_start_and_its_begin() {
    for is_abandoned in [false, true] {
        let node = start_node_with_cold_rows().await;
        let _ticket =
            Some(submit_cold_write(&node, "u:key", Admission::Admitted)).filter(|_| !is_abandoned);
        let start_uptime = node.namespace.get_uptime();
        sleep_seconds(20).await;
        let state = node.namespace.begin_ingest(1, Source::default()).await;
        let Ok(IngestState::Open { ingest_id, .. }) = state else { panic!("{state:?}") };
        let result = node.namespace.list_writes_before_barrier(ingest_id, start_uptime);
        assert_eq!(result.is_err(), is_abandoned, "{result:?}");
    }
}
