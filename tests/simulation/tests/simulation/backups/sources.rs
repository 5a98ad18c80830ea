//! Copies of the source, and backups that it has forgotten (Z9, Z10).

use tierkv_admin::ForgetOutcome;
use tierkv_format::backup::SourceMarker;

use super::*;

/// A bucket that was copied before the last pass has the source's objects, except these markers.
fn remove_source_markers(world: &World) {
    for key in world.backend.list_keys("backup/source/") {
        world.backend.remove_object(&key);
    }
}

#[test]
fn copy_from_before_the_last_pass_changes_nothing_in_the_backup() {
    check_rule("outdated_copy_is_source", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        run_one_pass(&world).await.unwrap();
        world.shut_down_node(0).await;
        remove_source_markers(&world);
        world.start_node(0);
        world.wait_until_converged().await;
        assert!(is_indeterminate(&mut Client::new(&world), "DEL key").await);
        let error = run_one_pass(&world).await.unwrap_err();
        assert!(error.to_string().contains("lacks the backup's last pass"), "{error:#}");
        check_promotion(&world, &[("GET key", create_text("1"))]).await;
    });
}

#[test]
fn connected_copy_stops_journaling_after_the_next_pass_of_the_source() {
    check_rule("outdated_copy_is_source", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "DEL other").await;
        sleep(10 * SECOND).await;
        run_one_pass(&world).await.unwrap();
        remove_source_markers(&world);
        sleep(10 * SECOND).await;
        assert!(is_indeterminate(&mut client, "DEL key").await);
        check_promotion(&world, &[("GET key", create_text("1"))]).await;
    });
}

#[test]
fn source_that_has_lost_its_newest_marker_keeps_its_backup() {
    check_scenario(create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_one_pass(&world).await.unwrap();
        world.backend.remove_object(world.backend.list_keys("backup/source/").last().unwrap());
        sleep(10 * SECOND).await;
        run_commands(&mut client, "DEL key").await;
        run_one_pass(&world).await.unwrap();
        assert_eq!(world.backend.list_keys("backup/source/").len(), 2);
    });
}

async fn forget_backup(world: &Arc<World>) -> anyhow::Result<ForgetOutcome> {
    let admin = Admin::open(world.env.clone(), world.backend.create_store(&world.env)).await?;
    let (connector, store) =
        (Connector(world.backup_backend.clone()), world.backup_backend.create_store(&world.env));
    let location = admin.cluster_record.backup.as_ref().unwrap();
    admin.forget_copy(&connector, location, &store, DestructionEvidence::Unversioned).await
}

#[test]
fn outdated_bucket_forgets_the_backup_only_beside_a_pass_of_another() {
    check_scenario(create_parameters(1), |world| async move {
        start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        remove_source_markers(&world);
        let error = forget_backup(&world).await.unwrap_err();
        assert!(error.to_string().contains("has a later pass than this bucket"), "{error:#}");
        let id = open_backup(&world).await.unwrap().cluster_record.source.unwrap().id;
        let run_other_pass = async {
            sleep(20 * SECOND).await;
            world.backup_backend.write_object(&SourceMarker::Pass(1000).get_key(id), "marker");
        };
        let (outcome, ()) = join(forget_backup(&world), run_other_pass).await;
        assert!(matches!(outcome.unwrap(), ForgetOutcome::LeftToSource { .. }));
    });
}

#[test]
fn source_from_before_the_backup_has_not_forgotten_it() {
    check_scenario(create_parameters(1), |world| async move {
        let (_, tool) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        let (backup, connector) =
            (open_backup(&world).await.unwrap(), Connector(world.backend.clone()));
        assert_eq!(backup.is_forgotten_by_source(&connector).await, Some(false));
        let restore = |record: &mut tierkv_format::ClusterRecord| record.backup = None;
        tierkv_engine::update_cluster_record(&world.env, &tool.admin.store, restore).await.unwrap();
        assert_eq!(backup.is_forgotten_by_source(&connector).await, None);
    });
}

#[test]
fn node_closes_a_forgotten_backup_once_it_answers() {
    check_rule("forgotten_backup_stays_open", create_parameters(1), |world| {
        check_forgotten_backup(world, false)
    });
    check_scenario(create_parameters(1), |world| check_forgotten_backup(world, true));
}

async fn check_forgotten_backup(world: Arc<World>, has_failed_promotion: bool) {
    let (mut client, _) = start_cluster(&world).await;
    run_commands(&mut client, "SET key 1").await;
    run_one_pass(&world).await.unwrap();
    if has_failed_promotion {
        world.backup_backend.set_faults([create_rule(
            Fault::Unavailable,
            Method::Put,
            "/manifest/",
        )]);
        promote_backup(&world).await.unwrap_err();
    }
    world.backup_backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    assert!(matches!(forget_backup(&world).await.unwrap(), ForgetOutcome::Detached { .. }));
    sleep(60 * SECOND).await;
    run_commands(&mut client, "DEL key").await;
    world.backup_backend.clear_faults();
    sleep(30 * SECOND).await;
    let error = promote_backup(&world).await.unwrap_err();
    assert!(error.to_string().contains("has forgotten this backup"), "{error:#}");

    let backup = open_backup(&world).await.unwrap();
    let options = PromotionOptions { accepts_lost_deletes: true, ..Default::default() };
    backup.promote_backup(options, |_, _| ()).await.unwrap();
    let head = tierkv_engine::read_head(&backup.store, 0).await.unwrap();
    assert_eq!(head.manifest.ledger.as_ref().unwrap().floor_ms, None);
}
