//! Restores beside a failed step, an expiring snapshot and later writes (K8, K9).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use async_trait::async_trait;
use tierkv_admin::{KeyOutcome, Owners, RestoreOptions};
use tierkv_format::{NamespaceId, Position};
use tierkv_simulation::client::Client;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::tools::Tool;
use tierkv_simulation::world::World;
use tokio::time::sleep;

use crate::snapshots::{assert_values, run_commands, start_cluster};
use crate::stage::{SECOND, check_rule, check_scenario, create_parameters};

enum CommitFault {
    FailInLastNamespace,
    FailBeforeFirst,
    /// Runs these commands before the commit, and those after it.
    Write(&'static str, &'static str),
}

struct FaultyOwners {
    world: Arc<World>,
    fault: CommitFault,
}

#[async_trait]
impl Owners for FaultyOwners {
    async fn send_step(
        &self,
        step: &'static str,
        namespace: NamespaceId,
        numbers: Vec<u64>,
    ) -> Result<(String, u64, u64)> {
        let (tool, mut client) = (Tool::new(&self.world), Client::new(&self.world));
        let send = tool.send_step(step, namespace, numbers);
        match (step, &self.fault) {
            ("COMMIT", CommitFault::FailInLastNamespace) if namespace == 1 => {
                sleep(5 * SECOND).await;
                bail!("the owner does not answer")
            }
            ("COMMIT", CommitFault::Write(before, after)) => {
                run_commands(&mut client, before).await;
                let reply = send.await;
                run_commands(&mut client, after).await;
                reply
            }
            _ => send.await,
        }
    }

    async fn fetch_early_writes(
        &self,
        _: BTreeMap<NamespaceId, u64>,
    ) -> Result<BTreeSet<Position>> {
        ensure!(!matches!(self.fault, CommitFault::FailBeforeFirst), "an owner does not answer");
        Ok(BTreeSet::new())
    }
}

fn create_schedule_parameters() -> Parameters {
    let mut parameters = Parameters { namespace_count: 2, ..create_parameters(1) };
    parameters.node.engine.default_settings.snapshots = "20s:40s".parse().unwrap();
    parameters
}

/// Runs one failing restore for each of `faults`, and returns after the expiry of their snapshot.
async fn restore_in_part(
    world: &Arc<World>,
    faults: Vec<CommitFault>,
) -> (Client, Tool, RestoreOptions) {
    let (mut client, tool) = start_cluster(world).await;
    // The two keys are in different namespaces.
    run_commands(&mut client, "SET a good; SET b good").await;
    sleep(45 * SECOND).await;
    let snapshots = tool.admin.list_snapshots().await.unwrap();
    let complete = snapshots.iter().filter(|each| each.missing_namespace_count == 0);
    let snapshot_id = complete.map(|each| each.id).max().unwrap();
    run_commands(&mut client, "SET a bad; SET b bad").await;
    let options = RestoreOptions { snapshot_id, ..Default::default() };
    for fault in faults {
        let owners = FaultyOwners { world: world.clone(), fault };
        tool.admin.apply_restore(&options, &owners).await.unwrap_err();
    }
    sleep(120 * SECOND).await;
    assert_values(&mut client, &[("a", Some("bad")), ("b", Some("good"))]).await;
    (client, tool, options)
}

#[test]
fn partial_restore_is_repeated_with_the_same_options_after_its_snapshot_has_expired() {
    for bug in ["restore_needs_every_barrier", "failed_restore_releases_snapshot"] {
        check_rule(bug, create_schedule_parameters(), |world| async move {
            let (mut client, tool, options) =
                restore_in_part(&world, vec![CommitFault::FailInLastNamespace]).await;
            let other_options = RestoreOptions { prefix: "a".into(), ..options.clone() };
            tool.admin.apply_restore(&other_options, &tool).await.unwrap_err();
            let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
            assert!(summary.skipped_namespace_count == 1 && !summary.is_complete());
            assert_values(&mut client, &[("a", Some("good")), ("b", Some("good"))]).await;
        });
    }
}

#[test]
fn failed_repeat_of_a_partial_restore_keeps_the_snapshot() {
    check_rule(
        "failed_restore_releases_snapshot",
        create_schedule_parameters(),
        |world| async move {
            let faults = vec![CommitFault::FailInLastNamespace, CommitFault::FailBeforeFirst];
            let (mut client, tool, options) = restore_in_part(&world, faults).await;
            tool.admin.apply_restore(&options, &tool).await.unwrap();
            assert_values(&mut client, &[("a", Some("good")), ("b", Some("good"))]).await;
        },
    );
}

#[test]
fn only_a_write_before_the_commit_counts_as_concurrent() {
    let mut parameters = Parameters { namespace_count: 1, ..create_parameters(1) };
    parameters.node.engine.flush_log_count = 100;
    check_rule("restore_checks_later_batches", parameters, |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "HSET early a good; HSET late a good").await;
        let snapshot_id = tool.create_snapshot().await.unwrap();
        run_commands(&mut client, "HSET early a bad; HSET late a bad").await;
        let fault = CommitFault::Write("HSET early b 1", "HSET late b 1");
        let options = RestoreOptions { snapshot_id, ..Default::default() };
        let summary = tool.admin.apply_restore(&options, &FaultyOwners { world, fault }).await;
        let expected = [(KeyOutcome::Restored, 1), (KeyOutcome::Concurrent, 1)];
        assert_eq!(summary.unwrap().key_counts, expected.into());
        assert_eq!(run_commands(&mut client, "HGET late a").await, Reply::Text("good".into()));
    });
}

/// Known issue: journal/bugs/restore-reports-conservatively.md
#[test]
#[should_panic(expected = "a later write counts as concurrent")]
fn known_bug_flushed_write_after_the_commit_does_not_count_as_concurrent() {
    let mut parameters = Parameters { namespace_count: 1, ..create_parameters(1) };
    parameters.node.engine.flush_log_count = 1;
    check_scenario(parameters, |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "HSET late a good").await;
        let snapshot_id = tool.create_snapshot().await.unwrap();
        run_commands(&mut client, "HSET late a bad").await;
        let later_writes = "HSET late b 1; HSET late b 2; HSET late b 3; HSET late b 4";
        let fault = CommitFault::Write("PING", later_writes);
        let options = RestoreOptions { snapshot_id, ..Default::default() };
        let summary = tool.admin.apply_restore(&options, &FaultyOwners { world, fault }).await;
        assert_eq!(run_commands(&mut client, "HGET late a").await, Reply::Text("good".into()));
        let key_counts = summary.unwrap().key_counts;
        let is_concurrent = key_counts.contains_key(&KeyOutcome::Concurrent);
        assert!(!is_concurrent, "a later write counts as concurrent");
    });
}
