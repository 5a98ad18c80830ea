//! Promotions after the source, or the backup, has lost writes (Z2, Z6, Z11).

use tierkv_admin::{KeyOutcome, RepairOptions};
use tierkv_format::backup::{BackupObject, Journal};

use super::*;

fn list_data_keys(world: &World) -> Vec<String> {
    let is_data = |key: &String| {
        matches!(key.split('/').nth(1), Some("manifest" | "log" | "table" | "source"))
    };
    world.backend.list_keys("").into_iter().filter(is_data).collect()
}

async fn roll_back_deletes(world: &Arc<World>) -> Client {
    roll_back_commands(world, "HDEL key note").await
}

type Objects = Vec<(bytes::Bytes, String)>;

/// Writes `key`, runs a pass, and returns the source's objects.
async fn save_old_copy(world: &Arc<World>) -> (Client, Objects) {
    let (mut client, _) = start_cluster(world).await;
    run_commands(&mut client, "HSET key holder 1 note 1").await;
    run_one_pass(world).await.unwrap();
    sleep(SECOND).await;
    let read_object = |key: String| (world.backend.read_object(&key).unwrap().bytes, key);
    (client, list_data_keys(world).into_iter().map(read_object).collect())
}

/// Puts `old_objects` back, accepts that rollback, and keeps the node stopped.
async fn repair_old_copy(world: &Arc<World>, old_objects: Objects) {
    world.shut_down_node(0).await;
    world.monitor.disable();
    for key in list_data_keys(world) {
        world.backend.remove_object(&key);
    }
    old_objects.into_iter().for_each(|(bytes, key)| world.backend.write_object(&key, bytes));
    let repair = async {
        let options = RepairOptions { accepts_rollback: true, ..RepairOptions::default() };
        let admin = Admin::open(world.env.clone(), world.backend.create_store(&world.env)).await?;
        admin.apply_repair(&admin.plan_repair(options).await?).await
    };
    SendWrapper::new(repair).await.unwrap();
}

/// Runs a pass, and loses five later runs of `command` in a rollback.
async fn roll_back_commands(world: &Arc<World>, command: &str) -> Client {
    let (mut client, old_objects) = save_old_copy(world).await;
    // The rollback loses the markers of this pass, which copies no further batch.
    run_one_pass(world).await.unwrap();
    for _ in 0..5 {
        run_commands(&mut client, command).await;
    }
    roll_back_source(world, old_objects).await
}

/// Is [`repair_old_copy`], after which the operator accepts the bucket as the source, and starts the node.
async fn roll_back_source(world: &Arc<World>, old_objects: Objects) -> Client {
    repair_old_copy(world, old_objects).await;
    let (backup, store) =
        (open_backup(world).await.unwrap(), world.backend.create_store(&world.env));
    let id = backup.cluster_record.source.as_ref().unwrap().id;
    let markers = tierkv_engine::SourceMarkers::read_markers(&store, &backup.store, id).await;
    markers.unwrap().record_pass().await.unwrap();
    world.start_node(0);
    world.wait_until_converged().await;
    Client::new(world)
}

#[test]
fn repaired_copy_from_before_the_last_pass_changes_nothing_in_the_backup() {
    check_rule(
        "outdated_copy_is_source",
        create_single_namespace_parameters(),
        |world| async move {
            let (_, old_objects) = save_old_copy(&world).await;
            run_one_pass(&world).await.unwrap();
            repair_old_copy(&world, old_objects).await;
            world.start_node(0);
            world.wait_until_converged().await;
            assert!(is_indeterminate(&mut Client::new(&world), "DEL key").await);
            run_one_pass(&world).await.unwrap_err();
            check_promotion(&world, &[("EXISTS key", Reply::Integer(1))]).await;
        },
    );
}

/// Requires that `pass` fails, and leaves the copy in its epoch.
async fn check_pass_keeps_copy<T>(world: &World, pass: impl Future<Output = anyhow::Result<T>>) {
    let store = world.backup_backend.create_store(&world.env);
    let former_epoch = tierkv_engine::read_head(&store, 0).await.unwrap().manifest.epoch;
    assert!(pass.await.is_err());
    assert_eq!(tierkv_engine::read_head(&store, 0).await.unwrap().manifest.epoch, former_epoch);
}

fn create_single_namespace_parameters() -> Parameters {
    Parameters { namespace_count: 1, ..create_parameters(1) }
}

#[test]
fn pass_after_a_rollback_keeps_the_deletes_that_follow_it() {
    let parameters = create_single_namespace_parameters();
    check_rule("pass_copies_source_behind_journal", parameters, |world| async move {
        run_commands(&mut roll_back_deletes(&world).await, "DEL key").await;
        check_pass_keeps_copy(&world, run_one_pass(&world)).await;
        let options = PromotionOptions { accepts_lost_deletes: true, ..Default::default() };
        open_backup(&world).await.unwrap().promote_backup(options, |_, _| ()).await.unwrap();
        check_promotion(&world, &[("EXISTS key", Reply::Integer(0))]).await;
    });
}

#[test]
fn promotion_refuses_a_journal_that_uses_batch_numbers_again() {
    let parameters = create_single_namespace_parameters();
    check_rule("promotion_accepts_reused_batches", parameters, |world| async move {
        run_commands(&mut roll_back_deletes(&world).await, "DEL key").await;
        let error = promote_backup(&world).await.unwrap_err();
        assert!(error.to_string().contains("a repair that lost writes"), "{error:#}");
    });
}

#[test]
fn restore_after_a_promotion_undoes_no_trim_or_move_of_a_journaled_row() {
    check_rule("promotion_adds_no_restore_entries", create_parameters(1), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "ZADD window 1 a 2 b 3 c; SET {k}old 1; SET other 1").await;
        let snapshot_id = tool.create_snapshot().await.unwrap();
        run_commands(&mut client, "SET other 2").await;
        run_one_pass(&world).await.unwrap();
        SendWrapper::new(tool.admin.delete_snapshot(&tool, snapshot_id)).await.unwrap();
        run_commands(&mut client, "ZREMRANGEBYSCORE window 1 1").await;
        run_commands(&mut client, "ZREM window b; RENAME {k}old {k}new").await;
        check_promotion(&world, &[("ZCARD window", Reply::Integer(1))]).await;
        sleep(10 * SECOND).await;
        let options = RestoreOptions { snapshot_id, ..Default::default() };
        let admin = open_backup(&world).await.unwrap();
        let summary = SendWrapper::new(admin.plan_restore(&options, drop)).await.unwrap();
        let expected = [
            (KeyOutcome::Restored, 1),
            (KeyOutcome::Deleted, 1),
            (KeyOutcome::Moved, 1),
            (KeyOutcome::Trimmed, 1),
        ];
        assert_eq!(summary.key_counts, expected.into());
    });
}

#[test]
fn promotion_applies_a_drop_beside_a_lost_log() {
    check_scenario(create_single_namespace_parameters(), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "SET t:flushed 1; SET deleted 1").await;
        tool.create_snapshot().await.unwrap();
        run_commands(&mut client, "SET t:logged 1; SET lost 1").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "TIERKV INGEST DROP 0 1 116 58; DEL deleted").await;
        run_commands(&mut client, "HSET t:later a 1 b 1; HDEL t:later a").await;
        world.backup_backend.remove_object(&world.backup_backend.list_keys("/log/")[0]);
        let options = PromotionOptions { accepts_damage: true, ..Default::default() };
        open_backup(&world).await.unwrap().promote_backup(options, |_, _| ()).await.unwrap();
        let expected = [("t:flushed", 0), ("t:logged", 0), ("deleted", 0), ("t:later", 1)];
        let mut node = PromotedNode::start(&world);
        for (key, count) in expected {
            assert_eq!(
                node.run_command(&format!("EXISTS {key}")).await,
                Reply::Integer(count),
                "{key}"
            );
        }
    });
}

#[test]
fn repair_of_a_backup_hides_no_batch_of_its_journal() {
    let mut parameters = create_single_namespace_parameters();
    parameters.node.server.allow_flush = true;
    check_rule("repair_adds_batch_to_copy", parameters, |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "SET flushed 1").await;
        tool.create_snapshot().await.unwrap();
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "FLUSHALL; SET later 1").await;
        // The failed pass leaves a log that follows the copy.
        world.backup_backend.set_faults([create_rule(
            Fault::Unavailable,
            Method::Put,
            "/manifest/",
        )]);
        run_one_pass(&world).await.unwrap_err();
        world.backup_backend.clear_faults();
        world.backup_backend.remove_object(&world.backup_backend.list_keys("/manifest/")[0]);
        let admin = open_backup(&world).await.unwrap();
        let repair = async {
            let options = RepairOptions { trusts_logs: true, ..RepairOptions::default() };
            admin.apply_repair(&admin.plan_repair(options).await?).await
        };
        SendWrapper::new(repair).await.unwrap();
        check_promotion(&world, &[("EXISTS flushed", Reply::Integer(0))]).await;
    });
}

#[test]
fn promotion_refuses_two_drops_with_one_number() {
    let parameters = create_single_namespace_parameters();
    check_rule("promotion_accepts_reused_batches", parameters, |world| async move {
        let mut client = roll_back_commands(&world, "TIERKV INGEST DROP 0 1 97 58").await;
        for index in 0..20 {
            run_commands(&mut client, &format!("SET t:{index} 1")).await;
        }
        // It replaces the copy, and keeps the journal object of the lost drop.
        run_one_pass(&world).await.unwrap_err();
        run_commands(&mut client, "TIERKV INGEST DROP 0 2 116 58").await;
        let error = promote_backup(&world).await.unwrap_err();
        assert!(error.to_string().contains("a repair that lost writes"), "{error:#}");
    });
}

#[test]
fn pass_that_is_paused_across_a_rollback_keeps_the_copy() {
    check_rule(
        "pass_checks_stale_journal",
        create_single_namespace_parameters(),
        |world| async move {
            let (mut client, old_objects) = save_old_copy(&world).await;
            let slow_client = world.backup_backend.create_client();
            let backup = start_backup(&world, slow_client.clone()).await.unwrap();
            // The pass reads the fence after its listing. A future that nobody polls is a paused process.
            slow_client.set_client_faults([create_rule(
                Fault::Latency(2 * SECOND),
                Method::Get,
                "backup/fence",
            )]);
            let mut pass = Box::pin(backup.run_pass(false, drop));
            timeout(SECOND, &mut pass).await.unwrap_err();
            for _ in 0..5 {
                run_commands(&mut client, "HDEL key note").await;
            }
            let mut client = roll_back_source(&world, old_objects).await;
            run_commands(&mut client, "DEL key").await;
            slow_client.set_client_faults([]);
            check_pass_keeps_copy(&world, pass).await;
        },
    );
}

#[test]
fn pass_that_cannot_read_the_journal_after_a_rollback_keeps_the_copy() {
    check_scenario(create_single_namespace_parameters(), |world| async move {
        let mut client = roll_back_deletes(&world).await;
        run_commands(&mut client, "SET other 1").await;
        world.backup_backend.set_faults([create_rule(
            Fault::RepeatedFlipDownload,
            Method::Get,
            JOURNAL_PREFIX,
        )]);
        check_pass_keeps_copy(&world, run_one_pass(&world)).await;
        world.backup_backend.clear_faults();
        run_commands(&mut client, "DEL key").await;
        let options = PromotionOptions { accepts_lost_deletes: true, ..Default::default() };
        open_backup(&world).await.unwrap().promote_backup(options, |_, _| ()).await.unwrap();
        check_promotion(&world, &[("EXISTS key", Reply::Integer(0))]).await;
    });
}

#[test]
fn promotion_applies_no_row_of_another_history() {
    check_rule(
        "promotion_accepts_other_history",
        create_single_namespace_parameters(),
        |world| async move {
            let (mut client, old_objects) = save_old_copy(&world).await;
            run_commands(&mut client, "DEL key").await;
            run_one_pass(&world).await.unwrap();
            let mut client = roll_back_source(&world, old_objects).await;
            for _ in 0..10 {
                run_commands(&mut client, "SET other 1").await;
            }
            run_commands(&mut client, "HDEL key note").await;
            let error = promote_backup(&world).await.unwrap_err();
            assert!(error.to_string().contains("a repair that lost writes"), "{error:#}");
            let options = PromotionOptions { accepts_lost_deletes: true, ..Default::default() };
            open_backup(&world).await.unwrap().promote_backup(options, |_, _| ()).await.unwrap();
            check_promotion(&world, &[("EXISTS key", Reply::Integer(0))]).await;
        },
    );
}

/// Rolls the source back to before a copied delete of `key`, and journals a row of that key after
/// `restart_count` restarts. Without `has_branches`, the journal is stored as release 0.3.0 writes it.
async fn check_other_history(world: Arc<World>, restart_count: usize, has_branches: bool) {
    let (mut client, old_objects) = save_old_copy(&world).await;
    run_commands(&mut client, "DEL key").await;
    run_one_pass(&world).await.unwrap();
    let mut client = roll_back_source(&world, old_objects).await;
    for _ in 0..10 {
        run_commands(&mut client, "SET other 1").await;
    }
    for _ in 0..restart_count {
        world.shut_down_node(0).await;
        (client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET other 1").await;
    }
    run_commands(&mut client, "HDEL key note").await;
    for key in world.backup_backend.list_keys(JOURNAL_PREFIX).iter().filter(|_| !has_branches) {
        let object = world.backup_backend.read_object(key).unwrap();
        let mut journal = Journal::from_bytes(&object.bytes).unwrap();
        journal.sections.iter_mut().for_each(|section| section.branches.clear());
        world.backup_backend.write_object(key, journal.to_bytes());
    }
    if let Err(error) = promote_backup(&world).await {
        assert!(error.to_string().contains("a repair that lost writes"), "{error:#}");
        return;
    }
    let count = PromotedNode::start(&world).run_command("EXISTS key").await;
    assert_eq!(count, Reply::Integer(0), "the promotion restored a deleted key");
}

#[test]
fn promotion_applies_no_row_of_another_history_after_a_few_takeovers() {
    check_scenario(create_single_namespace_parameters(), |world| {
        check_other_history(world, 8, true)
    });
}

/// Known issue: journal/bugs/promotion-applies-other-history.md
#[test]
#[should_panic(expected = "the promotion restored a deleted key")]
fn known_bug_promotion_applies_no_row_of_another_history_after_many_takeovers() {
    check_scenario(create_single_namespace_parameters(), |world| {
        check_other_history(world, 17, true)
    });
}

/// Known issue: journal/bugs/promotion-applies-other-history.md
#[test]
#[should_panic(expected = "the promotion restored a deleted key")]
fn known_bug_promotion_applies_no_row_of_another_history_without_branches() {
    check_scenario(create_single_namespace_parameters(), |world| {
        check_other_history(world, 0, false)
    });
}

#[test]
fn import_after_a_promotion_takes_no_journaled_row_for_a_moved_one() {
    check_rule(
        "promotion_marks_every_row_as_moved",
        create_single_namespace_parameters(),
        |world| async move {
            let (mut client, tool) = start_cluster(&world).await;
            run_commands(&mut client, "HSET key holder 1 note 1").await;
            tool.create_snapshot().await.unwrap();
            run_one_pass(&world).await.unwrap();
            run_commands(&mut client, "HDEL key note").await;
            let import = "IMPORT key 0 ACCEPTLOST BATCH 1 MERGE holder 2";
            check_promotion(&world, &[(import, Reply::Integer(0))]).await;
        },
    );
}
