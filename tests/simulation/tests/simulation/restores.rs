//! The keys that a restore must leave, and how it counts them.

use std::sync::Arc;

use tierkv_admin::{KeyOutcome, RestoreOptions, RestoreSummary};
use tierkv_simulation::client::Client;
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::resp::Reply;
use tierkv_simulation::world::World;
use tokio::time::sleep;

use crate::snapshots::{assert_values, run_commands, start_cluster, write_filler};
use crate::stage::{SECOND, check_rule, check_scenario, create_churn_parameters};

#[track_caller]
fn assert_counts(summary: &RestoreSummary, expected: &[(KeyOutcome, u64)]) {
    assert_eq!(Vec::from_iter(summary.key_counts.clone()), expected);
}

async fn assert_integers(client: &mut Client, expected: &[(&str, u64)]) {
    for (command, number) in expected {
        assert_eq!(run_commands(client, command).await, Reply::Integer(*number), "{command}");
    }
}

async fn write_during_restore(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "HSET a f 1; HSET b f 1; HSET c f 1").await;
    let options =
        RestoreOptions { snapshot_id: tool.create_snapshot().await.unwrap(), ..Default::default() };
    run_commands(&mut client, "HSET a f 2; HSET b f 2; HSET c f 2").await;
    let write = async {
        tool.has_begun.cancelled().await;
        run_commands(&mut client, "HINCRBY a count 1").await
    };
    let summary = tokio::join!(biased; tool.admin.apply_restore(&options, &tool), write).0.unwrap();
    assert_counts(&summary, &[(KeyOutcome::Restored, 2), (KeyOutcome::Concurrent, 1)]);
    assert!(!summary.is_complete());
}

#[test]
fn key_that_a_concurrent_write_keeps_is_not_counted_as_restored() {
    check_rule("restore_counts_hidden_row", Parameters::new(1), write_during_restore);
}

async fn renew_ttls(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    let writes = "SET renewed 1 EX 5; SET expired 1 EX 5; HSET h a 1; HSETEX h EX 5 FIELDS 1 b 1";
    run_commands(&mut client, writes).await;
    let earlier_id = tool.create_snapshot().await.unwrap();
    write_filler(&mut client).await;
    let snapshot_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "EXPIRE renewed 999; HEXPIRE h 999 FIELDS 1 b; HSET h a 2").await;
    // Every merge keeps expired data for a minute.
    sleep(70 * SECOND).await;
    // The runs of the snapshot can now be merged.
    tool.admin.delete_snapshot(&tool, earlier_id).await.unwrap();
    write_filler(&mut client).await;
    let options = RestoreOptions { snapshot_id, ..Default::default() };
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_counts(&summary, &[(KeyOutcome::Restored, 1), (KeyOutcome::Renewed, 2)]);
    assert_values(&mut client, &[("renewed", Some("1")), ("expired", None)]).await;
    assert_integers(&mut client, &[("HLEN h", 2), ("HINCRBY h a 0", 1)]).await;
}

#[test]
fn data_that_has_outlived_its_ttl_in_the_snapshot_is_left() {
    let mut parameters = create_churn_parameters(1);
    // Every two adjacent runs are due for a merge.
    parameters.node.tree.merge_policy.min_run_bytes = 1 << 20;
    for bug in ["restore_removes_renewed_key", "merge_expires_snapshot"] {
        check_rule(bug, parameters.clone(), renew_ttls);
    }
}

async fn undo_shorter_ttls(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    let members = Vec::from_iter((0..1100).map(|index| index.to_string())).join(" ");
    let writes = "SET expired 1; SET hours 1; ZADD z 1 a 2 b; HSET merged a 1; RPUSH long";
    run_commands(&mut client, &format!("{writes} {members}")).await;
    let snapshot_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "PEXPIRE expired 1; EXPIRE hours 7200; APPEND hours 2").await;
    run_commands(&mut client, "ZREMRANGEBYRANK z 0 0; PEXPIRE z 1; LTRIM long -1 -1").await;
    let expiry_ms = world.env.get_unix_ms() + 1000;
    run_commands(&mut client, &format!("IMPORT merged 0 PXAT {expiry_ms} MERGE b 1")).await;
    sleep(3 * SECOND).await;
    run_commands(&mut client, "HSET merged c 1").await;
    let mut options = RestoreOptions { snapshot_id, ..Default::default() };
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    use KeyOutcome::{Absent, Deleted, Restored, Trimmed};
    assert_counts(&summary, &[(Restored, 1), (Deleted, 1), (Absent, 4), (Trimmed, 1)]);
    assert_values(&mut client, &[("expired", None), ("hours", Some("1"))]).await;
    assert_integers(&mut client, &[("ZCARD z", 0), ("HEXISTS merged a", 0)]).await;

    options.includes_absent = true;
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_counts(&summary, &[(Restored, 4), (Deleted, 1), (Trimmed, 1)]);
    let expected =
        [("ZCARD z", 1), ("LLEN long", 1), ("HEXISTS merged a", 1), ("EXISTS expired", 1)];
    assert_integers(&mut client, &expected).await;
}

#[test]
fn include_absent_undoes_shorter_ttls_and_no_trim() {
    check_rule("trim_has_no_entry", Parameters::new(1), undo_shorter_ttls);
}

async fn rename_keys(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET t:{a} 1; SET t:{b} 1; SET other{b} 2").await;
    let snapshot_id = tool.create_snapshot().await.unwrap();
    run_commands(&mut client, "SET new{a} 2; RENAME new{a} t:{a}").await;
    run_commands(&mut client, "RENAME other{b} new{b}; RENAME new{b} t:{b}").await;
    let options = RestoreOptions { snapshot_id, prefix: b"t:".into(), ..Default::default() };
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_counts(&summary, &[(KeyOutcome::Restored, 1), (KeyOutcome::Moved, 1)]);
    assert_values(&mut client, &[("t:{a}", Some("1")), ("t:{b}", Some("2"))]).await;
}

#[test]
fn rename_is_undone_unless_it_moved_data_of_the_snapshot() {
    check_scenario(create_churn_parameters(1), rename_keys);
}

async fn drop_move_sources(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET old:{a} 1; SADD old:{b} member; SET other 1").await;
    let options =
        RestoreOptions { snapshot_id: tool.create_snapshot().await.unwrap(), ..Default::default() };
    run_commands(&mut client, "RENAME old:{a} new:{a}; SMOVE old:{b} new:{b} member").await;
    run_commands(&mut client, "SET other 2; SET inserted 2").await;
    tool.admin.drop_prefix(&tool, b"old:").await.unwrap();
    write_filler(&mut client).await;
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_eq!(summary.get_key_count(KeyOutcome::Moved), 2);
    let expected = [("new:{a}", Some("1")), ("other", Some("1")), ("inserted", None)];
    assert_values(&mut client, &expected).await;
    assert_integers(&mut client, &[("SCARD new:{b}", 1)]).await;
}

#[test]
fn destination_of_a_move_is_left_after_a_drop_of_its_source() {
    check_rule("restore_ignores_dropped_source", create_churn_parameters(1), drop_move_sources);
}

async fn rewrite_data_with_ttls(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    run_commands(&mut client, "SET key 1 EX 5; HSET h a 1; HSETEX h EX 5 FIELDS 1 b 1").await;
    let options =
        RestoreOptions { snapshot_id: tool.create_snapshot().await.unwrap(), ..Default::default() };
    run_commands(&mut client, "DEL key; SET key 2; HDEL h b; HSET h b 2").await;
    sleep(10 * SECOND).await;
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_counts(&summary, &[(KeyOutcome::Rewritten, 2)]);
    assert_values(&mut client, &[("key", Some("2"))]).await;
    assert_integers(&mut client, &[("HINCRBY h b 0", 2)]).await;
}

#[test]
fn rewritten_data_is_left_after_its_ttl_in_the_snapshot() {
    check_scenario(Parameters::new(1), rewrite_data_with_ttls);
}

async fn remove_list_elements(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    // The first list has no removal, and the last two have nothing else.
    let cases = [
        ("LSET $ 0 x; RPUSH $ a", "a b a c"),
        ("LSET $ 0 x; LREM $ 1 x", "b a c"),
        ("LSET $ 0 x; LTRIM $ 1 -1", "b a c"),
        ("LPOP $; RPUSH $ a", "b a c a"),
        ("LSET $ 0 x; LREM $ 1 a", "x b c"),
        ("LPOP $; LTRIM $ 0 1", "b a"),
        ("LPOP $ 4", ""),
    ];
    for index in 0..cases.len() {
        run_commands(&mut client, &format!("RPUSH {index} a b a c")).await;
    }
    let options =
        RestoreOptions { snapshot_id: tool.create_snapshot().await.unwrap(), ..Default::default() };
    for (index, (commands, _)) in cases.iter().enumerate() {
        run_commands(&mut client, &commands.replace('$', &index.to_string())).await;
    }
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    for (index, (commands, expected)) in cases.iter().enumerate() {
        let expected = expected.split_terminator(' ').map(|element| Reply::Text(element.into()));
        let reply = run_commands(&mut client, &format!("LRANGE {index} 0 -1")).await;
        assert_eq!(reply, Reply::Array(expected.collect()), "{commands}");
    }
    use KeyOutcome::{Ambiguous, Deleted, Restored};
    assert_counts(&summary, &[(Restored, 1), (Deleted, 2), (Ambiguous, 4)]);
    assert!(!summary.is_complete());
}

#[test]
fn list_is_left_unless_its_history_has_no_removal() {
    check_rule("restore_matches_list_by_value", Parameters::new(1), remove_list_elements);
}

async fn replace_keys_with_short_ttls(world: Arc<World>) {
    let (mut client, tool) = start_cluster(&world).await;
    let cases = [
        "SET $ 1 PX 2000",
        "PSETEX $ 2000 1",
        "SET $ 1 GET PX 2000",
        "SET $x 1 PX 2000; COPY $x $ REPLACE",
        "SET $x 1 PX 2000; RENAME $x $",
        "HSETEX $x PX 2000 FIELDS 1 f 1; COPY $x $ REPLACE",
        "HSETEX $x PX 2000 FIELDS 1 f 1; RENAME $x $",
        "IMPORT $ 0 PXAT @ STRING 1",
        "IMPORT $ 0 FIELDPXAT REPLACE f 1 @",
    ];
    let keys = Vec::from_iter((0..cases.len()).map(|index| format!("{{{index}}}")));
    for key in &keys {
        run_commands(&mut client, &format!("HSET {key} f 1")).await;
    }
    run_commands(&mut client, "SET {2} 1; SET hours 1 EX 7200").await;
    let options =
        RestoreOptions { snapshot_id: tool.create_snapshot().await.unwrap(), ..Default::default() };
    for (commands, key) in cases.iter().zip(&keys) {
        let expiry_ms = (world.env.get_unix_ms() + 2000).to_string();
        run_commands(&mut client, &commands.replace('$', key).replace('@', &expiry_ms)).await;
    }
    sleep(5 * SECOND).await;
    for key in &keys {
        run_commands(&mut client, &format!("HSET {key} other 1")).await;
    }
    // This TTL cannot have elapsed.
    run_commands(&mut client, "SET hours 2 EX 7200").await;
    let summary = tool.admin.apply_restore(&options, &tool).await.unwrap();
    assert_counts(&summary, &[(KeyOutcome::Restored, 1), (KeyOutcome::Absent, cases.len() as u64)]);
    for key in &keys {
        assert_integers(&mut client, &[(&format!("HEXISTS {key} f"), 0)]).await;
    }
}

#[test]
fn value_that_expired_under_the_ttl_of_its_replacement_stays_absent() {
    check_rule("shorter_ttl_has_no_entry", Parameters::new(1), replace_keys_with_short_ttls);
}
