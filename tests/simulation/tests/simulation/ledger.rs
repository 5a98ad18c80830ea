//! Imports of older copies and erasure receipts, around queued deletes, takeovers and retention.

use tierkv_simulation::erasure::{MarkerClient, Removal, find_marker};
use tierkv_simulation::failure::Check;
use tierkv_simulation::import::{CopiedRow, ImportClient};
use tierkv_simulation::recovery::check_erasure;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::run_scenario;
use tierkv_store::{Fault, Method};
use tokio::time::{Instant, sleep};

use crate::stage::{
    SECOND, Stage, check_rule, create_churn_parameters, create_parameters, create_rule,
    expect_success, list_string_keys,
};

#[test]
fn import_is_filtered_by_a_queued_delete() {
    check_rule("ledger_ignores_queue", create_parameters(1), |world| async move {
        let (stage, mut importer) = (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0);
        let commands = [importer.format_deletion(&row), row.format_import()];
        let replies =
            importer.client.send_commands(&world.get_process(stage.owner), &commands).await;
        assert_eq!(replies.unwrap().len(), 2);
        importer.check_absence(&row).await;
    });
}

#[test]
fn imported_list_is_filtered_by_a_queued_removal() {
    const ENCODED_LIST: &str = "\x02\0\0\0\x06\0\x08\0secretok";
    check_rule("ledger_ignores_queue", create_parameters(1), |world| async move {
        let mut stage = Stage::start(world.clone()).await;
        let import =
            format!("IMPORT {{t0}}list {} COLLECTION list {ENCODED_LIST}", world.env.get_unix_ms());
        let commands = ["LREM {t0}list 0 secret".into(), import, "LLEN {t0}list".into()];
        let replies = stage.client.send_commands(&world.get_process(stage.owner), &commands).await;
        if replies.unwrap().into_iter().map(|(reply, _)| reply).ne([0, 1, 1].map(Reply::Integer)) {
            world.failures.report(Check::History, "an import restored a removed member".to_owned());
        }
    });
}

/// The source starts long after the evaluation of a delete, which an outage keeps invisible.
#[test]
fn entry_has_the_time_of_its_commit() {
    check_rule("ledger_stamps_before_commit", create_churn_parameters(1), |world| async move {
        let (mut stage, mut importer) =
            (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0);
        importer.client.timeout = 30 * SECOND;
        assert_eq!(
            importer.client.send_command(0, &row.format_import()).await,
            Some(Reply::Integer(0))
        );
        let delay = Fault::Latency(3 * SECOND / 2);
        let rule = create_rule(delay, Method::Put, "/manifest/");
        sleep(3 * SECOND).await;
        stage.set_store_faults(stage.owner, [rule]);
        let start_time = Instant::now();
        let copy_row = async {
            sleep(SECOND).await;
            row.copy_again(&world)
        };
        let (is_deleted, late_row) = tokio::join!(biased; importer.delete_row(&row), copy_row);
        assert!(is_deleted && start_time.elapsed() > SECOND);
        stage.set_store_faults(stage.owner, []);
        importer.import_deleted_row(&late_row).await;
        stage.write_keys(list_string_keys(6)).await;
        importer.import_deleted_row(&late_row).await;
    });
}

#[test]
fn successor_filters_by_the_entries_that_it_replays() {
    check_rule("ledger_replay_has_no_time", create_parameters(3), |world| async move {
        let (mut stage, mut importer) =
            (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0);
        importer.client.read_key(0).await;
        assert!(importer.delete_row(&row).await);
        world.kill_node(stage.owner);
        stage.write_keys([0]).await;
        importer.client.read_key(0).await;
        importer.import_deleted_row(&row).await;
    });
}

#[test]
fn source_is_refused_once_retention_has_dropped_its_entries() {
    let mut parameters = create_parameters(1);
    parameters.node.engine.default_settings.ledger_retention = 2 * SECOND;
    parameters.node.engine.default_settings.erasure_deadline = 8 * SECOND;
    check_rule("ledger_ignores_floor", parameters, |world| async move {
        let (_stage, mut importer) = (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0);
        assert!(importer.delete_row(&row).await);
        sleep(12 * SECOND).await;
        importer.import_deleted_row(&row).await;
    });
}

#[test]
fn successor_deletes_the_replaced_objects_before_a_receipt_is_complete() {
    let mut parameters = create_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 20 * SECOND;
    check_rule("successor_skips_erasure_confirmation", parameters, |world| async move {
        let (stage, mut markers) = (Stage::start(world.clone()).await, MarkerClient::new(&world));
        world.backend.set_faults([create_rule(Fault::Unavailable, Method::Delete, "")]);
        let marker = markers.store_marker(Removal::Erase).await.unwrap();
        assert!(markers.remove_marker(marker).await);
        sleep(20 * SECOND).await;
        world.kill_node(stage.owner);
        world.start_nodes();
        sleep(10 * SECOND).await;
        markers.poll_receipts().await;
        world.backend.clear_faults();
        check_erasure(&world, &mut markers).await;
    });
}

/// The owner is paused while it retries the upload of a value, and resumes after its erasure.
#[test]
fn replaced_process_uploads_nothing_when_it_resumes() {
    let mut parameters = create_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 10 * SECOND;
    parameters.node.engine.flush_log_count = 2;
    parameters.node.cluster.presume_exit = true;
    check_rule("no_upload_gate", parameters, |world| async move {
        let (mut stage, mut markers) =
            (Stage::start(world.clone()).await, MarkerClient::new(&world));
        world.backend.set_faults([create_rule(Fault::Unavailable, Method::Put, "/table/")]);
        let marker = markers.store_marker(Removal::Delete).await.unwrap();
        let (text, process) = (marker.text.clone(), world.get_process(stage.owner));
        stage.write_keys([0, 0]).await;
        process.pause();
        world.backend.clear_faults();
        world.replace_disk(stage.owner);
        world.start_node(stage.owner);
        stage.write_keys([0]).await;
        assert!(markers.remove_marker(marker).await);
        let has_marker = || find_marker(&world, &text, |_| false).is_some();
        world.wait_until("the erasure", || !has_marker()).await;

        world.backend.set_faults([create_rule(Fault::Latency(SECOND / 2), Method::Get, "")]);
        process.resume();
        for _ in 0..200 {
            sleep(SECOND / 100).await;
            if has_marker() {
                world.failures.report(Check::Erasure, "the marker is stored again".into());
            }
        }
    });
}

#[test]
fn takeovers_do_not_apply_an_unflushed_delete_to_a_later_source() {
    let report = run_scenario(1, create_parameters(1), None, async |world| {
        let (stage, mut importer) = (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0);
        assert!(importer.delete_row(&row).await);
        sleep(5 * SECOND).await;
        let later_import = row.copy_again(&world).format_import();
        for _ in 0..2 {
            world.kill_node(stage.owner);
            world.start_node(stage.owner);
            sleep(8 * SECOND).await;
        }
        assert!(!world.monitor.list_heads()[0].logs.is_empty());
        importer.import_deleted_row(&row).await;
        assert_eq!(importer.client.send_command(0, &later_import).await, Some(Reply::Integer(0)));
    });
    expect_success("takeovers", &report);
}

#[test]
fn import_restores_no_field_that_was_rewritten_and_expired_before_a_takeover() {
    check_rule("import_ignores_expired_write", create_parameters(1), |world| async move {
        let (stage, mut importer) = (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0).with_options("JOB 7");
        importer.expect_success("TIERKV INGEST TRACK 0 7 1000000000000").await;
        importer.expect_success(&format!("HSETEX {} PX 500 FIELDS 1 secret 2", row.key)).await;
        world.kill_node(stage.owner);
        world.start_node(stage.owner);
        sleep(8 * SECOND).await;
        importer.expect_success(&format!("HSET {} later 1", row.key)).await;
        importer.import_deleted_row(&row).await;
    });
}

#[test]
fn successor_refuses_imports_while_a_migration_is_open() {
    check_rule("import_ignores_open_migration", create_parameters(1), |world| async move {
        let (stage, mut importer) = (Stage::start(world.clone()).await, ImportClient::new(&world));
        importer.expect_success("TIERKV INGEST OPENMIGRATION 0 7 0").await;
        let row = CopiedRow::new(&world, 0);
        // The source reports the delete as an expiry, so its row adds no entry.
        importer
            .expect_success(&row.clone().with_options("MIRROR MIGRATION 7 PXAT 1").format_import())
            .await;
        world.kill_node(stage.owner);
        world.start_node(stage.owner);
        sleep(8 * SECOND).await;
        importer.import_deleted_row(&row).await;
        importer.expect_success("TIERKV INGEST ABORTMIGRATIONS 0").await;
        importer.import_deleted_row(&row).await;
        sleep(5 * SECOND).await;
        importer.expect_success(&row.copy_again(&world).format_import()).await;
    });
}

#[test]
fn newer_source_restores_no_erased_key_after_a_takeover() {
    check_rule("newer_source_passes_erase", create_parameters(1), |world| async move {
        let (stage, mut importer) = (Stage::start(world.clone()).await, ImportClient::new(&world));
        let row = CopiedRow::new(&world, 0);
        importer.expect_success(&format!("ERASE {}", row.key)).await;
        world.kill_node(stage.owner);
        world.start_node(stage.owner);
        sleep(8 * SECOND).await;
        importer.import_deleted_row(&row.copy_again(&world)).await;
    });
}
