//! Backup and promotion under random faults, and beside ingests, restores, FLUSHALL, erasure and damage.

mod late_uploads;
mod lost_writes;
mod sources;
mod transactions;

use std::sync::Arc;

use futures::future::join;
use send_wrapper::SendWrapper;
use tierkv_admin::{Admin, Backup, DestructionEvidence, PromotionOptions, RestoreOptions};
use tierkv_format::backup::{JOURNAL_PREFIX, PROGRESS_KEY};
use tierkv_format::id::SCRIPT_PREFIX;
use tierkv_simulation::backups::{
    Connector, PromotedNode, open_backup, promote_backup, run_drill, run_one_pass, start_backup,
};
use tierkv_simulation::client::Client;
use tierkv_simulation::erasure::{MarkerClient, Removal};
use tierkv_simulation::nemesis::FaultKind;
use tierkv_simulation::parameters::{ClockMode, Parameters};
use tierkv_simulation::resp::Reply;
use tierkv_simulation::run_scenario;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, FaultRule, MemoryBackend, Method};
use tokio::time::{sleep, timeout};

use crate::snapshots::{run_commands, start_cluster, write_filler};
use crate::stage::{
    SECOND, check_rule, check_scenario, create_churn_parameters, create_parameters, create_rule,
    expect_success,
};

/// `BACKUP_SEEDS` selects more.
const SEED_COUNT: u64 = 30;

fn draw_parameters(seed: u64) -> Parameters {
    let mut parameters = Parameters::draw(seed);
    parameters.node.server.allow_flush = false;
    parameters.fault_duration = parameters.fault_duration.clamp(5 * SECOND, 15 * SECOND);
    // Damaged segments and wrong clocks make passes fail until an operator acts.
    parameters.fault_kinds.retain(|kind| FaultKind::COMMON.contains(kind));
    let parameters =
        Parameters { clock_mode: ClockMode::Exact, has_expiry_clients: false, ..parameters };
    match seed % 4 {
        0 => parameters.with_replicas(),
        1 => parameters.with_merged_logs(),
        _ => parameters,
    }
}

#[test]
fn promotion_under_random_faults_keeps_deletes_and_copied_writes() {
    let seed_count = std::env::var("BACKUP_SEEDS").map_or(SEED_COUNT, |text| text.parse().unwrap());
    let mut delete_count = 0;
    for seed in 0..seed_count {
        let report = run_scenario(seed, draw_parameters(seed), None, run_drill);
        expect_success(seed, &report);
        delete_count += report.probe_counts.get("simulation.journaled_delete").unwrap_or(&0);
    }
    assert!(delete_count > 10 * seed_count, "{delete_count} deletes were acknowledged");
}

#[test]
fn drill_detects_each_missing_use_of_the_journal() {
    for bug in ["delete_ignores_journal", "journal_ignores_fence", "promotion_ignores_journal"] {
        let fails = |seed| {
            run_scenario(seed, draw_parameters(seed), Some(bug), run_drill).failure.is_some()
        };
        assert!((0..SEED_COUNT).any(fails), "no seed detects {bug}");
    }
}

/// Promotes the backup, and checks each command's reply.
async fn check_promotion(world: &Arc<World>, expected: &[(&str, Reply)]) -> PromotedNode {
    promote_backup(world).await.unwrap();
    let mut node = PromotedNode::start(world);
    for (command, reply) in expected {
        assert_eq!(node.run_command(command).await, *reply, "{command}");
    }
    node
}

fn create_text(text: &str) -> Reply {
    Reply::Text(text.into())
}

async fn is_indeterminate(client: &mut Client, command: &str) -> bool {
    let reply = client.send_command(0, command).await;
    matches!(reply, Some(Reply::Error(error)) if error.starts_with("INDETERMINATE"))
}

#[test]
fn first_copy_waits_for_deletes_that_were_queued_before_the_backup() {
    let mut parameters = create_parameters(1);
    parameters.node.engine.min_stream_namespace_count = 1;
    parameters.node.server.write_timeout = (60 * SECOND).into();
    check_rule("backup_starts_before_queued_deletes", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        write_filler(&mut client).await;
        run_commands(&mut client, "SET deleted 1").await;
        let (stream, _) = world.monitor.list_used_streams()[0];
        world.backend.set_faults([create_rule(
            Fault::Unavailable,
            Method::Put,
            &stream.to_string(),
        )]);
        client.timeout = 60 * SECOND;
        let back_up = async {
            let result = timeout(20 * SECOND, run_one_pass(&world)).await;
            world.backend.clear_faults();
            if result.is_err() {
                run_one_pass(&world).await.unwrap();
            }
        };
        join(run_commands(&mut client, "DEL deleted"), back_up).await;
        check_promotion(&world, &[("GET deleted", Reply::Null)]).await;
    });
}

#[test]
fn repeat_of_a_delete_that_a_former_owner_did_not_journal_waits_for_a_pass() {
    check_rule("repeat_ignores_journal", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET deleted 1").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "ONCE counter first INCR counter").await;
        world.backup_backend.set_faults([Fault::Unavailable.into()]);
        assert!(is_indeterminate(&mut client, "ONCE deleted id DEL deleted").await);
        world.kill_node(0);
        world.backup_backend.clear_faults();
        start_cluster(&world).await;
        assert!(is_indeterminate(&mut client, "ONCE deleted id DEL deleted").await);
        assert_eq!(
            run_commands(&mut client, "ONCE counter first INCR counter").await,
            Reply::Integer(1)
        );
        run_one_pass(&world).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(
            run_commands(&mut client, "ONCE deleted id DEL deleted").await,
            Reply::Integer(1)
        );
    });
}

#[test]
fn repeat_of_a_removal_that_finds_nothing_journals_its_rows() {
    const CASES: [(&str, &str); 9] = [
        ("ZADD K 0 a", "ZREMRANGEBYLEX K - +"),
        ("ZADD K 0 a", "ZPOPMIN K"),
        ("ZADD K 0 a", "ZMPOP 1 K MAX"),
        ("SADD K a", "SPOP K"),
        ("SADD K a", "SMOVE K Kx a"),
        ("RPUSH K a", "LPOP K"),
        ("RPUSH K a", "LMOVE K Kx LEFT LEFT"),
        ("SET K a", "DELIFEQ K a"),
        ("SET K a", "RENAME K Kx"),
    ];
    check_rule("empty_removal_is_not_journaled", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        let format_command =
            |command: &str, index: usize| command.replace(" K", &format!(" {{{index}}}"));
        for (index, (write, _)) in CASES.iter().enumerate() {
            run_commands(&mut client, &format_command(write, index)).await;
        }
        run_one_pass(&world).await.unwrap();
        world.backup_backend.set_faults([Fault::Unavailable.into()]);
        for (index, (_, removal)) in CASES.iter().enumerate() {
            assert!(is_indeterminate(&mut client, &format_command(removal, index)).await);
        }
        world.kill_node(0);
        world.backup_backend.clear_faults();
        start_cluster(&world).await;
        for (index, (_, removal)) in CASES.iter().enumerate() {
            assert!(!is_indeterminate(&mut client, &format_command(removal, index)).await);
        }
        let mut node = check_promotion(&world, &[("GET {8}x", create_text("a"))]).await;
        for (index, (_, removal)) in CASES.iter().enumerate() {
            assert_eq!(
                node.run_command(&format!("EXISTS {{{index}}}")).await,
                Reply::Integer(0),
                "{removal}"
            );
        }
    });
}

#[test]
fn receipt_of_a_key_with_journaled_deletes_completes_after_a_promotion() {
    let mut parameters = create_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 10 * SECOND;
    check_rule("journal_omits_entry_batch", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "HSET key a 1 b 1").await;
        run_one_pass(&world).await.unwrap();
        let Reply::Text(receipt) =
            run_commands(&mut client, "HDEL key a; DEL key; ERASE key").await
        else {
            panic!("ERASE returned no receipt");
        };
        let mut node = check_promotion(&world, &[]).await;
        let admin = open_backup(&world).await.unwrap();
        let former = MemoryBackend::new(0);
        let destroyed = former.create_store(&world.env);
        former.write_object("w1/log/1", "an interrupted deletion left this");
        let (connector, location) =
            (Connector(former.clone()), &admin.cluster_record.former_stores[0]);
        let forget = || {
            admin.forget_copy(&connector, location, &destroyed, DestructionEvidence::Unversioned)
        };
        forget().await.unwrap_err();
        former.remove_object("w1/log/1");
        forget().await.unwrap();
        sleep(40 * SECOND).await;
        assert_eq!(
            node.run_command(&format!("ERASURE key {receipt}")).await,
            create_text("complete")
        );
    });
}

#[test]
fn erasure_that_the_backup_may_lack_must_be_repeated() {
    check_scenario(create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        let Reply::Text(receipt) = run_commands(&mut client, "ERASE key").await else { panic!() };
        let command = format!("ERASURE key {receipt} BLOCKED");
        assert_eq!(run_commands(&mut client, &command).await, create_text("pending"));
        world.backup_backend.set_faults([Fault::Unavailable.into()]);
        assert!(is_indeterminate(&mut client, "ERASE key").await);
        for _ in 0..2 {
            let reply = client.send_command(0, &command).await;
            assert!(
                matches!(&reply, Some(Reply::Error(error)) if error.starts_with("NOTERASED")),
                "{reply:?}"
            );
            world.kill_node(0);
            world.backup_backend.clear_faults();
            start_cluster(&world).await;
        }
        run_one_pass(&world).await.unwrap();
        sleep(5 * SECOND).await;
        assert_eq!(run_commands(&mut client, &command).await, create_text("pending"));
    });
}

#[test]
fn erasure_must_be_repeated_once_after_a_drop_of_its_key() {
    let parameters = Parameters { namespace_count: 1, ..create_parameters(1) };
    check_rule("erasure_repeat_ignores_drop", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        let Reply::Text(receipt) = run_commands(&mut client, "ERASE t:key").await else { panic!() };
        sleep(SECOND).await;
        run_commands(&mut client, "SET t:key later; TIERKV INGEST DROP 0 1 116 58").await;
        let command = format!("ERASURE t:key {receipt} BLOCKED");
        let reply = client.send_command(0, &command).await;
        assert!(
            matches!(&reply, Some(Reply::Error(error)) if error.starts_with("NOTERASED")),
            "{reply:?}"
        );
        run_commands(&mut client, "ERASE t:key").await;
        assert_eq!(run_commands(&mut client, &command).await, create_text("pending"));
    });
}

#[test]
fn repair_from_the_backup_replaces_a_rotted_object() {
    check_scenario(create_churn_parameters(1), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        write_filler(&mut client).await;
        run_one_pass(&world).await.unwrap();
        world.shut_down_node(0).await;
        run_one_pass(&world).await.unwrap();
        world.monitor.disable();
        world.backend.corrupt_object(&world.backup_backend.list_keys("/table/")[0], 20);
        let copy = open_backup(&world).await.unwrap();
        let summary =
            SendWrapper::new(tool.admin.repair_from_backup(&copy, &[], true)).await.unwrap();
        assert_eq!(summary.object_count, 1);
        assert_eq!(
            SendWrapper::new(tool.admin.verify(&[])).await.unwrap().count_damaged_objects(),
            0
        );
    });
}

#[test]
fn pass_keeps_the_journal_of_later_deletes() {
    check_rule("backup_deletes_later_journal", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "SET deleted 1").await;
        let slow_client = world.backup_backend.create_client();
        slow_client.set_client_faults([create_rule(
            Fault::Latency(2 * SECOND),
            Method::Put,
            "/manifest/",
        )]);
        let backup = start_backup(&world, slow_client).await.unwrap();
        let delete = async {
            sleep(2 * SECOND).await;
            run_commands(&mut client, "DEL deleted").await;
        };
        join(backup.run_pass(false, drop), delete).await.0.unwrap();
        check_promotion(&world, &[("GET deleted", Reply::Null)]).await;
    });
}

#[test]
fn paused_pass_replaces_nothing_after_a_promotion() {
    check_rule("backup_ignores_seal", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "SET lost 1").await;
        let slow_client = world.backup_backend.create_client();
        slow_client.set_client_faults([create_rule(
            Fault::Latency(2 * SECOND),
            Method::Get,
            "/manifest/",
        )]);
        let backup = start_backup(&world, slow_client).await.unwrap();
        let promote = async {
            sleep(SECOND).await;
            promote_backup(&world).await.unwrap();
        };
        join(backup.run_pass(false, drop), promote).await.0.unwrap_err();
        check_promotion(&world, &[("GET lost", Reply::Null)]).await;
    });
}

async fn erase_beside_a_backup(world: Arc<World>) {
    let (mut client, _) = start_cluster(&world).await;
    let mut markers = MarkerClient::new(&world);
    let marker = markers.store_marker(Removal::Erase).await.unwrap();
    let text = marker.text.clone();
    write_filler(&mut client).await;
    run_one_pass(&world).await.unwrap();
    assert!(markers.remove_marker(marker).await);
    sleep(2 * world.parameters.node.engine.default_settings.erasure_deadline).await;
    assert!(!markers.poll_receipts().await, "the receipt is complete without a further pass");
    for _ in 0..30 {
        run_one_pass(&world).await.unwrap();
        sleep(SECOND).await;
    }
    assert!(markers.poll_receipts().await);
    assert_backup_lacks(&world, &text);
}

fn assert_backup_lacks(world: &World, text: &str) {
    for key in world.backup_backend.list_keys("") {
        let bytes = world.backup_backend.read_object(&key).unwrap().bytes;
        assert!(!bytes.windows(text.len()).any(|window| window == text.as_bytes()), "{key}");
    }
}

#[test]
fn receipt_is_complete_only_once_the_backup_is_clean() {
    let mut parameters = create_churn_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 10 * SECOND;
    for bug in ["erasure_ignores_backup", "backup_keeps_replaced_objects"] {
        check_rule(bug, parameters.clone(), erase_beside_a_backup);
    }
}

#[test]
fn former_owner_uploads_no_erased_row_once_it_reaches_the_backup_again() {
    let mut parameters = Parameters { namespace_count: 1, ..create_parameters(2) };
    parameters.node.engine.default_settings.erasure_deadline = 10 * SECOND;
    check_rule("journal_retry_keeps_former_rows", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        // Each EXISTS updates the client's route.
        client.send_command(0, "EXISTS key").await;
        run_commands(&mut client, "HSET key card <secret> other 1").await;
        run_one_pass(&world).await.unwrap();
        let owner = world.find_owner(0).unwrap();
        let backup_client = &world.machines[owner].backup_client;
        backup_client.set_client_faults([Fault::Unavailable.into()]);
        assert!(is_indeterminate(&mut client, "HDEL key other").await);
        world.get_process(owner).get_node().unwrap().cluster.drain().await.unwrap();
        sleep(5 * SECOND).await;
        client.send_command(0, "EXISTS key").await;
        let Reply::Text(receipt) = run_commands(&mut client, "ERASE key").await else { panic!() };
        for _ in 0..30 {
            run_one_pass(&world).await.unwrap();
            sleep(SECOND).await;
        }
        let state = run_commands(&mut client, &format!("ERASURE key {receipt}")).await;
        assert_eq!(state, Reply::Text("complete".into()));
        backup_client.set_client_faults([]);
        sleep(10 * SECOND).await;
        assert_backup_lacks(&world, "<secret>");
    });
}

#[test]
fn promotion_keeps_flushall_erase_blocks_transactions_and_request_ids() {
    let mut parameters = create_parameters(1).with_erase_blocks(0);
    parameters.node.server.allow_flush = true;
    check_scenario(parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET a 1; ERASE copied; ONCE n id INCR n; FLUSHALL; SET b 1")
            .await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "HSET c f 1 g 1; HDEL c f; ERASE journaled; FLUSHALL").await;
        run_commands(&mut client, "MULTI; DEL {t}d; SET {t}d 2; SET {t}e 2 PX 1; EXEC").await;
        let expected = [
            ("EXISTS a", Reply::Integer(0)),
            ("EXISTS b", Reply::Integer(0)),
            ("EXISTS c", Reply::Integer(0)),
            ("GET {t}d", create_text("2")),
            ("GET {t}e", Reply::Null),
            ("ONCE n id INCR n", Reply::Integer(1)),
            ("EXISTS n", Reply::Integer(0)),
        ];
        let mut node = check_promotion(&world, &expected).await;
        for key in ["copied", "journaled"] {
            assert!(
                matches!(node.run_command(&format!("SET {key} 1")).await, Reply::Error(_)),
                "{key}"
            );
        }
    });
}

#[test]
fn promotion_keeps_a_drop_and_the_later_rows_of_its_prefix() {
    check_rule("drop_ignores_journal", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET t:flushed 1").await;
        sleep(300 * SECOND).await;
        run_commands(&mut client, "SET t:logged 1; SET other 1").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "HSET t:journaled a 1 b 1; HDEL t:journaled a").await;
        run_commands(
            &mut client,
            "TIERKV INGEST DROP 0 1 116 58; HSET t:later a 1 b 1; HDEL t:later a",
        )
        .await;
        let expected = [
            ("EXISTS t:flushed", Reply::Integer(0)),
            ("EXISTS t:logged", Reply::Integer(0)),
            ("EXISTS t:journaled", Reply::Integer(0)),
            ("HLEN t:later", Reply::Integer(1)),
            ("GET other", create_text("1")),
        ];
        check_promotion(&world, &expected).await;
    });
}

#[test]
fn backup_deletes_a_script_after_script_flush_but_not_after_its_loss() {
    let mut parameters = create_parameters(1);
    parameters.node.server.allow_flush = true;
    check_scenario(parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SCRIPT FLUSH; SCRIPT LOAD return(1)").await;
        run_one_pass(&world).await.unwrap();
        world.backend.remove_object(&world.backend.list_keys(SCRIPT_PREFIX)[0]);
        run_one_pass(&world).await.unwrap();
        assert_eq!(world.backup_backend.list_keys(SCRIPT_PREFIX).len(), 1);
        run_commands(&mut client, "SCRIPT FLUSH").await;
        run_one_pass(&world).await.unwrap();
        assert_eq!(world.backup_backend.list_keys(SCRIPT_PREFIX).len(), 0);
    });
}

#[test]
fn pass_deletes_the_late_upload_of_a_flushed_script() {
    let mut parameters = create_parameters(1);
    parameters.node.server.allow_flush = true;
    check_scenario(parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        // Only the name of the second script has a generation.
        for _ in 0..2 {
            run_commands(&mut client, "SCRIPT LOAD return(1)").await;
            run_one_pass(&world).await.unwrap();
            let key = &world.backup_backend.list_keys(SCRIPT_PREFIX)[0];
            run_commands(&mut client, "SCRIPT FLUSH").await;
            run_one_pass(&world).await.unwrap();
            world.backup_backend.write_object(key, "return(1)");
            run_one_pass(&world).await.unwrap();
            assert_eq!(world.backup_backend.list_keys(SCRIPT_PREFIX).len(), 0);
        }
    });
}

#[test]
fn promotion_deletes_the_late_upload_of_a_flushed_script() {
    let mut parameters = create_parameters(1);
    parameters.node.server.allow_flush = true;
    check_rule("promotion_keeps_flushed_scripts", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SCRIPT LOAD return(1)").await;
        let flushed_key = &world.backend.list_keys(SCRIPT_PREFIX)[0];
        run_commands(&mut client, "SCRIPT FLUSH; SCRIPT LOAD return(2)").await;
        // The name of a script that release 0.3.0 loads has no generation.
        let Reply::Text(digest) = run_commands(&mut client, "SCRIPT LOAD return(3)").await else {
            panic!()
        };
        world.backend.write_object(&format!("{SCRIPT_PREFIX}{digest}"), "return(3)");
        run_one_pass(&world).await.unwrap();
        world.backup_backend.write_object(flushed_key, "return(1)");
        promote_backup(&world).await.unwrap();
        let keys = world.backup_backend.list_keys(SCRIPT_PREFIX);
        assert_eq!(keys, world.backend.list_keys(SCRIPT_PREFIX));
    });
}

#[test]
fn backup_has_the_snapshots_and_the_ingest_of_a_restore() {
    check_scenario(create_churn_parameters(1), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "SET restored 1; SET deleted 1").await;
        let snapshot_id = tool.create_snapshot().await.unwrap();
        run_commands(&mut client, "SET restored 2; SET inserted 2").await;
        write_filler(&mut client).await;
        run_one_pass(&world).await.unwrap();
        tool.admin
            .apply_restore(&RestoreOptions { snapshot_id, ..Default::default() }, &tool)
            .await
            .unwrap();
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "DEL deleted").await;
        let expected = [
            ("GET restored", create_text("1")),
            ("GET inserted", Reply::Null),
            ("GET deleted", Reply::Null),
        ];
        check_promotion(&world, &expected).await;
        let snapshots = open_backup(&world).await.unwrap().list_snapshots().await.unwrap();
        assert!(
            snapshots
                .iter()
                .any(|each| each.id == snapshot_id && each.missing_namespace_count == 0)
        );
    });
}

#[test]
fn outage_of_the_backup_bounds_memory_and_stops_only_deletes() {
    const VALUE_BYTES: usize = 1 << 20;
    let scenario = |world: Arc<World>| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        world.backup_backend.set_faults([FaultRule::new(Fault::Timeout)]);
        let engine = world.get_process(0).get_node().unwrap().engine.clone();
        for index in 0..100 {
            run_commands(
                &mut client,
                &format!("HSET key{index} a {} b 1", "x".repeat(VALUE_BYTES)),
            )
            .await;
            assert!(
                is_indeterminate(
                    &mut client,
                    &format!("ONCE key{index} id{index} HDEL key{index} b")
                )
                .await
            );
            sleep(12 * SECOND).await;
        }
        let queued_bytes = engine.get_statistics().backup_queue_bytes as usize;
        assert!((60 * VALUE_BYTES..66 * VALUE_BYTES).contains(&queued_bytes), "{queued_bytes}");
        world.backup_backend.clear_faults();
        sleep(30 * SECOND).await;
        assert!(is_indeterminate(&mut client, "ONCE key99 id99 HDEL key99 b").await);
        assert_eq!(run_commands(&mut client, "HDEL key99 b").await, Reply::Integer(0));
        check_promotion(&world, &[("HLEN key99", Reply::Integer(1))]).await;
    };
    expect_success(0, &run_scenario(0, create_parameters(1), None, scenario));
}

#[test]
fn damage_of_either_bucket_is_an_error_and_replaces_no_intact_copy() {
    check_scenario(create_churn_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        write_filler(&mut client).await;
        run_one_pass(&world).await.unwrap();
        world.backup_backend.remove_object(&world.backup_backend.list_keys("/table/")[0]);
        run_one_pass(&world).await.unwrap();
        let admin = open_backup(&world).await.unwrap();
        assert_eq!(SendWrapper::new(admin.verify(&[])).await.unwrap().count_damaged_objects(), 0);

        run_commands(&mut client, "SET key 2; DEL other").await;
        write_filler(&mut client).await;
        let progress = world.backup_backend.read_object(PROGRESS_KEY);
        world.backend.set_faults([create_rule(
            Fault::RepeatedFlipDownload,
            Method::Get,
            "/table/",
        )]);
        run_one_pass(&world).await.unwrap_err();
        assert!(world.backup_backend.read_object(PROGRESS_KEY) == progress);
        let keys = world.backup_backend.list_keys(JOURNAL_PREFIX);
        keys.iter().for_each(|key| world.backup_backend.corrupt_object(key, 20));
        assert!(format!("{:#}", promote_backup(&world).await.unwrap_err()).contains(&keys[0]));
        SendWrapper::new(admin.verify_journal()).await.unwrap_err();
        remove_journal(&world);
        check_promotion(&world, &[("GET key", create_text("1"))]).await;
    });
}

fn remove_journal(world: &World) {
    for key in world.backup_backend.list_keys(JOURNAL_PREFIX) {
        world.backup_backend.remove_object(&key);
    }
}

#[test]
fn promotion_keeps_the_deletes_of_a_lost_or_corrupt_last_journal_object() {
    async fn check_damage(world: Arc<World>, damage: fn(&MemoryBackend, &[String])) {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "DEL key").await;
        damage(&world.backup_backend, &world.backup_backend.list_keys(JOURNAL_PREFIX));
        check_promotion(&world, &[("GET key", Reply::Null)]).await;
    }
    check_rule("journal_has_one_object", create_parameters(1), |world| {
        check_damage(world, |backend, keys| _ = backend.remove_object(&keys[0]))
    });
    check_scenario(create_parameters(1), |world| {
        check_damage(world, |backend, keys| backend.corrupt_object(&keys[0], 20))
    });
}

#[test]
fn promotion_refuses_a_journal_with_a_gap_until_a_pass_fills_it() {
    check_rule("journal_gap_is_ignored", create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "DEL key").await;
        remove_journal(&world);
        run_commands(&mut client, "DEL {key}other").await;
        promote_backup(&world).await.unwrap_err();
        run_one_pass(&world).await.unwrap();
        check_promotion(&world, &[("GET key", Reply::Null)]).await;
    });
}

#[test]
fn pass_refuses_a_source_that_has_lost_the_ingest_of_a_restore() {
    check_rule("backup_ignores_lost_ingest", create_parameters(1), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_commands(&mut client, "SET key 1").await;
        let snapshot_id = tool.create_snapshot().await.unwrap();
        run_commands(&mut client, "SET key 2").await;
        let options = RestoreOptions { snapshot_id, ..Default::default() };
        tool.admin.apply_restore(&options, &tool).await.unwrap();
        run_one_pass(&world).await.unwrap();
        world.shut_down_node(0).await;
        world.monitor.disable();
        // An old copy of the bucket has the same batches, but not the ingest.
        for key in world.backend.list_keys("/manifest/").iter().filter(|key| key.starts_with('n')) {
            let bytes = world.backend.read_object(key).unwrap().bytes;
            let mut manifest = tierkv_format::Manifest::from_bytes(&bytes).unwrap();
            manifest.tree.committed_job_ids.clear();
            world.backend.write_object(key, manifest.to_bytes());
        }
        let error = run_one_pass(&world).await.unwrap_err();
        assert!(format!("{error:#}").contains("as after a rollback"), "{error:#}");
    });
}

#[test]
fn delete_fails_before_the_timeout_of_the_writes_behind_it_if_the_backup_hangs() {
    let mut parameters = create_parameters(1);
    parameters.node.server.write_timeout = (3 * SECOND).into();
    check_rule("delete_waits_for_whole_timeout", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        world.backup_backend.set_faults([FaultRule::new(Fault::Timeout)]);
        let start_time = tokio::time::Instant::now();
        assert!(is_indeterminate(&mut client, "DEL key").await);
        assert!(start_time.elapsed() < SECOND * 5 / 2, "{:?}", start_time.elapsed());
    });
}

#[test]
fn promotion_keeps_an_open_migration_and_the_floor_of_a_closed_one() {
    async fn check_step(world: Arc<World>, commands: &str) {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, commands).await;
        promote_backup(&world).await.unwrap();
        let promoted = open_backup(&world).await.unwrap();
        let read_state = async |store| {
            let head = tierkv_engine::read_head(&store, 0).await.unwrap();
            head.manifest
                .ledger
                .clone()
                .map(|ledger| (ledger.migration_floor_ms, ledger.open_migrations))
        };
        let expected = read_state(world.backend.create_store(&world.env)).await;
        assert_eq!(read_state(promoted.store).await, expected);
    }
    check_rule("migration_ignores_journal", create_parameters(1), |world| {
        check_step(world, "TIERKV INGEST OPENMIGRATION 0 1 2")
    });
    check_rule("migration_ignores_journal", create_parameters(1), |world| {
        check_step(
            world,
            "TIERKV INGEST OPENMIGRATION 0 1 2; TIERKV INGEST CLOSEMIGRATION 0 1 RAISEFLOOR",
        )
    });
}

#[test]
fn deletes_succeed_if_each_upload_takes_most_of_the_write_timeout() {
    let mut parameters = create_parameters(1);
    parameters.node.server.write_timeout = (3 * SECOND).into();
    check_scenario(parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        let latency = Fault::Latency(SECOND * 11 / 5);
        world.backup_backend.set_faults([create_rule(latency, Method::Put, JOURNAL_PREFIX)]);
        client.timeout = 10 * SECOND;
        client.send_command(0, "DEL key").await;
        sleep(5 * SECOND).await;
        for _ in 0..3 {
            assert_eq!(client.send_command(0, "DEL key").await, Some(Reply::Integer(0)));
        }
    });
}

/// The owner may return, and journal its deletes to the former server.
#[test]
fn repeated_pass_does_not_succeed_before_the_owner_knows_the_new_location() {
    check_scenario(create_parameters(1), |world| async move {
        let (_, tool) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        world.kill_node(0);
        let change = |record: &mut tierkv_format::ClusterRecord| {
            record.backup.as_mut().unwrap().endpoint = Some("http://other".into());
        };
        tierkv_engine::update_cluster_record(&world.env, &tool.admin.store, change).await.unwrap();
        let admin = Admin::open(world.env.clone(), tool.admin.store.clone()).await.unwrap();
        let backup = Backup::new(admin, open_backup(&world).await.unwrap(), false);
        assert!(backup.run_pass(false, drop).await.is_err());
    });
}

#[test]
fn pass_copies_a_crashed_cluster_whose_settings_have_changed() {
    check_scenario(create_parameters(1), |world| async move {
        let (mut client, tool) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "SET key 1").await;
        sleep(SECOND).await;
        world.kill_node(0);
        let change =
            |record: &mut tierkv_format::ClusterRecord| record.settings.erase_block_ms = Some(1);
        tierkv_engine::update_cluster_record(&world.env, &tool.admin.store, change).await.unwrap();
        let admin = Admin::open(world.env.clone(), tool.admin.store.clone()).await.unwrap();
        let backup = Backup::new(admin, open_backup(&world).await.unwrap(), false);
        backup.run_pass(false, drop).await.unwrap();
        check_promotion(&world, &[("GET key", create_text("1"))]).await;
    });
}

#[test]
fn large_journal_becomes_a_run_with_every_delete_and_its_time() {
    let mut parameters =
        Parameters { namespace_count: 1, ..create_parameters(1).with_erase_blocks(0) };
    parameters.node.server.allow_flush = true;
    check_scenario(parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_commands(&mut client, "SET flushed 1; DEL early").await;
        write_filler(&mut client).await;
        sleep(300 * SECOND).await;
        run_commands(&mut client, "SET logged 1; SET t:logged 1").await;
        run_one_pass(&world).await.unwrap();
        sleep(60 * SECOND).await;
        let source_ms = world.env.get_unix_ms();
        sleep(60 * SECOND).await;
        let is_cleared = world.create_random().draw_flag(0.5);
        run_commands(&mut client, if is_cleared { "FLUSHALL" } else { "DEL flushed" }).await;
        run_commands(
            &mut client,
            "TIERKV INGEST DROP 0 1 116 58; HSET t:later a 1 b 1; HDEL t:later a",
        )
        .await;
        run_commands(&mut client, "DEL deleted; ERASE erased").await;
        let admin = open_backup(&world).await.unwrap();
        let options = PromotionOptions { always_writes_runs: true, ..Default::default() };
        admin.promote_backup(options, |_, _| ()).await.unwrap();
        assert!(tierkv_engine::read_head(&admin.store, 0).await.unwrap().manifest.logs.is_empty());
        let later_ms = world.env.get_unix_ms();
        let expected = [
            ("EXISTS flushed", Reply::Integer(0)),
            ("EXISTS logged", Reply::Integer((!is_cleared).into())),
            ("EXISTS t:logged", Reply::Integer(0)),
            ("HLEN t:later", Reply::Integer(1)),
            (
                &*format!("IMPORT deleted {source_ms} STRING value"),
                create_text(if is_cleared { "-2" } else { "-1" }),
            ),
            (&*format!("IMPORT deleted {later_ms} STRING value"), Reply::Integer(0)),
        ];
        let mut node = check_promotion(&world, &expected).await;
        assert!(matches!(node.run_command("SET erased 1").await, Reply::Error(_)));
        let admin = open_backup(&world).await.unwrap();
        assert_eq!(SendWrapper::new(admin.verify(&[])).await.unwrap().count_damaged_objects(), 0);
    });
}

#[test]
fn migration_ends_while_the_backup_is_down_and_stays_open_in_it() {
    async fn check_end(world: Arc<World>, fault: Fault, command: &str) {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "TIERKV INGEST OPENMIGRATION 0 1 2").await;
        world.backup_backend.set_faults([create_rule(fault, Method::Put, JOURNAL_PREFIX)]);
        run_commands(&mut client, command).await;
        promote_backup(&world).await.unwrap();
        let store = open_backup(&world).await.unwrap().store;
        let head = tierkv_engine::read_head(&store, 0).await.unwrap();
        assert_eq!(head.manifest.ledger.as_ref().unwrap().open_migrations.len(), 1);
    }
    let mut parameters = create_parameters(1);
    parameters.node.server.write_timeout = (3 * SECOND).into();
    check_rule("migration_ignores_journal", parameters.clone(), |world| {
        check_end(world, Fault::Timeout, "TIERKV INGEST CLOSEMIGRATION 0 1")
    });
    check_rule("migration_ignores_journal", parameters, |world| {
        check_end(world, Fault::Unavailable, "TIERKV INGEST CLOSEMIGRATION 0 1 RAISEFLOOR")
    });
}

/// Opens a migration, and restarts its owner. As with an owner of 0.3.0, the journal lacks that start.
async fn inherit_migration(world: &Arc<World>, faults: Vec<FaultRule>) -> Client {
    let (mut client, _) = start_cluster(world).await;
    run_one_pass(world).await.unwrap();
    run_commands(&mut client, "TIERKV INGEST OPENMIGRATION 0 1 2").await;
    world.shut_down_node(0).await;
    remove_journal(world);
    world.backup_backend.set_faults(faults);
    world.start_node(0);
    world.wait_until_converged().await;
    sleep(5 * SECOND).await;
    Client::new(world)
}

#[test]
fn inherited_migration_ends_without_the_backup_only_if_that_has_its_start() {
    const CLOSE: &str = "TIERKV INGEST CLOSEMIGRATION 0 1 RAISEFLOOR";
    fn create_outage() -> Vec<FaultRule> {
        vec![create_rule(Fault::Unavailable, Method::Put, JOURNAL_PREFIX)]
    }
    check_rule("inherited_migration_ignores_journal", create_parameters(1), |world| async move {
        let mut client = inherit_migration(&world, Vec::new()).await;
        world.backup_backend.set_faults(create_outage());
        run_commands(&mut client, CLOSE).await;
        promote_backup(&world).await.unwrap();
        let store = open_backup(&world).await.unwrap().store;
        let head = tierkv_engine::read_head(&store, 0).await.unwrap();
        assert_eq!(head.manifest.ledger.as_ref().unwrap().open_migrations.len(), 1);
    });
    check_rule("migration_ignores_journal", create_parameters(1), |world| async move {
        let mut client = inherit_migration(&world, create_outage()).await;
        client.timeout = 60 * SECOND;
        assert!(matches!(client.send_command(0, CLOSE).await, Some(Reply::Error(_))));
    });
}

#[test]
fn large_promotion_with_a_wrong_clock_fails_before_it_closes_the_fence() {
    check_scenario(create_parameters(1), |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        run_commands(&mut client, "DEL key").await;
        world.backup_backend.set_clock_offset_ms(5000);
        let options = PromotionOptions { always_writes_runs: true, ..Default::default() };
        open_backup(&world).await.unwrap().promote_backup(options, |_, _| ()).await.unwrap_err();
        world.backup_backend.set_clock_offset_ms(0);
        run_commands(&mut client, "DEL key").await;
        run_one_pass(&world).await.unwrap();
    });
}

#[test]
fn journal_takes_a_part_of_the_write_queue_while_the_backup_is_down() {
    const QUEUE_BYTES: usize = 1 << 20;
    const VALUE_BYTES: usize = 20_000;
    let mut parameters = create_parameters(1);
    parameters.node.engine.write_queue_bytes = QUEUE_BYTES;
    check_rule("journal_ignores_memory_limit", parameters, |world| async move {
        let (mut client, _) = start_cluster(&world).await;
        run_one_pass(&world).await.unwrap();
        world.backup_backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        let engine = world.get_process(0).get_node().unwrap().engine.clone();
        for index in 0..40 {
            let value = "x".repeat(VALUE_BYTES);
            run_commands(&mut client, &format!("HSET key{index} a {value} b 1")).await;
            assert!(is_indeterminate(&mut client, &format!("HDEL key{index} b")).await);
        }
        let queued_bytes = engine.get_statistics().backup_queue_bytes as usize;
        assert!(queued_bytes < QUEUE_BYTES / 8 + 2 * VALUE_BYTES, "{queued_bytes}");
        let share = engine.get_write_queue_share();
        assert!((0.125..=0.25).contains(&share), "{share}");
        world.backup_backend.clear_faults();
        sleep(30 * SECOND).await;
        assert_eq!(engine.get_write_queue_share(), 0.0);
    });
}
