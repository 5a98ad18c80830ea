//! An open migration refuses other imports, and its end raises the floor.

use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;
use tierkv_testkit::valkey::Valkey;

use super::migration_deletes::{fetch_time_ms, finish_migration, run_commands};
use super::{Fixture, connect, read_hash};
use crate::harness::{Cluster, Process, create_command, run_to_success, wait_until};

/// Returns whether the cluster refuses a row of `key` from `time_ms`. The row has expired, so it writes nothing.
fn is_refused(fixture: &Fixture, time_ms: u64) -> bool {
    let mut import = redis::cmd("IMPORT");
    import.arg(("key", time_ms, "PXAT", 1, "STRING", ""));
    let result = import.exec(&mut connect(&fixture.cluster));
    result.inspect_err(|error| assert_eq!(error.code(), Some("LOSTDELETES"))).is_err()
}

#[track_caller]
fn assert_floor_since(fixture: &Fixture, time_ms: u64) {
    assert!(is_refused(fixture, time_ms), "the floor misses a hidden delete");
    assert!(!is_refused(fixture, fetch_time_ms(fixture)), "a current source is refused");
}

fn run_abort(address: &str) {
    run_to_success(create_command().args(["migrate", "--abort", "--address", address]));
}

fn start_migration(fixture: &Fixture, source: &Valkey) -> Process {
    run_commands(source, &["HSET key a 1 b 2"]);
    fixture.start_migration(source, &[])
}

/// Deletes field `a` of `key` and writes it again, which adds no ledger entry.
fn run_hidden_delete(source: &Valkey) {
    let mut client = redis::Client::open(format!("redis://{}", source.address)).unwrap();
    let mut writes = redis::pipe();
    writes.atomic().cmd("HPEXPIRE").arg(("key", 0, "FIELDS", 1, "a"));
    writes.hset("key", "a", 3).exec(&mut client).unwrap();
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn killed_migration_refuses_imports_until_an_abort_or_a_cutover_raises_the_floor() {
    for is_aborted in [true, false] {
        let (source, cluster) = (Valkey::start(&[]), Cluster::start(1, 100, ""));
        let mut fixture = Fixture { cluster, directory: tempfile::tempdir().unwrap() };
        let migration = start_migration(&fixture, &source);
        run_hidden_delete(&source);
        wait_until("the row", || read_hash(&mut connect(&fixture.cluster), "key") == "a=3 b=2");
        drop(migration);
        fixture.take_migration_log();
        fixture.cluster.kill_all_nodes();
        fixture.cluster.start_all_nodes();
        let time_ms = fetch_time_ms(&fixture);
        assert!(is_refused(&fixture, time_ms));
        fixture.write_file("rows.csv", "key,a\nkey,old\n");
        fixture.assert_import_fails("rows.csv", "a migration is open");
        fixture.assert_bulk_import_fails("rows.csv --replace", "a migration is open");
        fixture.run_import("rows.csv --key-prefix other: --accept-lost-deletes");
        match is_aborted {
            true => run_abort(&fixture.cluster.get_address(0)),
            false => {
                finish_migration(&fixture, fixture.start_migration(&source, &["--resume"]), || {})
            }
        }
        assert_floor_since(&fixture, time_ms);
        fixture.assert_hash("key", "a=3 b=2");
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn abort_raises_the_floor_above_a_copy_that_precedes_a_queued_row() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let migration = start_migration(&fixture, &source);
    let is_queue_empty = || fixture.cluster.sum_statistic("/engine/queue_bytes") == 0;
    wait_until("the queue is empty", is_queue_empty);
    let fault = json!({"fault": "unavailable", "methods": ["PUT"], "key_contains": "/log/"});
    fixture.cluster.store.set_faults(json!([fault]));
    run_hidden_delete(&source);
    wait_until("the row is queued", || !is_queue_empty());
    drop(migration);
    let address = fixture.cluster.get_address(0);
    let abort = std::thread::spawn(move || run_abort(&address));
    // A raise before the row would refuse the source times of up to max_clock_skew + 1 s later.
    std::thread::sleep(Duration::from_secs(3));
    let time_ms = fetch_time_ms(&fixture);
    fixture.cluster.store.set_faults(json!([]));
    abort.join().unwrap();
    fixture.assert_hash("key", "a=3 b=2");
    assert_floor_since(&fixture, time_ms);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn aborted_migration_applies_no_further_row() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let migration = start_migration(&fixture, &source);
    run_abort(&fixture.cluster.get_address(0));
    run_hidden_delete(&source);
    fixture.assert_cutover_fails(migration, "the migration was aborted");
    fixture.assert_hash("key", "a=1 b=2");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn cutover_leaves_the_migration_of_another_prefix_open() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    drop(fixture.start_migration(&source, &["--prefix", "a"]));
    fixture.take_migration_log();
    finish_migration(&fixture, fixture.start_migration(&source, &["--prefix", "b"]), || {});
    let time_ms = fetch_time_ms(&fixture);
    assert!(is_refused(&fixture, time_ms));
    finish_migration(
        &fixture,
        fixture.start_migration(&source, &["--prefix", "a", "--resume"]),
        || {},
    );
    assert_floor_since(&fixture, time_ms);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn failed_migration_raises_and_prints_the_floor() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let (mut migration, time_ms) = (start_migration(&fixture, &source), fetch_time_ms(&fixture));
    migration.send_signal(Signal::STOP);
    run_hidden_delete(&source);
    run_commands(&source, &["CLIENT KILL TYPE pubsub"]);
    migration.send_signal(Signal::CONT);
    fixture.assert_cutover_fails(migration, "An import now needs a --source-time");
    assert_floor_since(&fixture, time_ms);
}
