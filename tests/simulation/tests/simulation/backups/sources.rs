//! Copies of the source, and backups that it has forgotten (Z9, Z10).

use tierkv_admin::ForgetOutcome;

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

#[test]
fn node_closes_a_forgotten_backup_once_it_answers() {
    check_rule("forgotten_backup_stays_open", create_parameters(1), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        run_one_pass(&world).await.unwrap();
        world.backup_backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        let admin = Admin::open(world.env.clone(), tool.admin.store.clone()).await.unwrap();
        let (connector, store) = (
            Connector(world.backup_backend.clone()),
            world.backup_backend.create_store(&world.env),
        );
        let location = admin.cluster_record.backup.as_ref().unwrap();
        let forget =
            admin.forget_copy(&connector, location, &store, DestructionEvidence::Unversioned);
        assert!(matches!(forget.await.unwrap(), ForgetOutcome::Detached { .. }));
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
    });
}
