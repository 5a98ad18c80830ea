//! An import restores nothing that was deleted since its source time.

use std::time::{Duration, SystemTime};

use super::{Fixture, format_summary};
use crate::harness::{run_to_success, wait_until};

pub(super) fn format_source_time(time: SystemTime) -> String {
    format!("--source-time {}", humantime::format_rfc3339_millis(time))
}

#[test]
fn older_export_restores_no_deleted_key_or_field() {
    let fixture = Fixture::start();
    for key in ["erased", "deleted", "reduced", "changed"] {
        fixture.run_command(&format!("HSET {key} a 1 b 2"));
    }
    fixture.run_export();
    for command in ["ERASE erased", "DEL deleted", "HDEL reduced a", "HSET changed a 3"] {
        fixture.run_command(command);
    }
    let later = format_source_time(SystemTime::now() + Duration::from_secs(1));
    fixture.assert_import_fails(&format!("export {later}"), "later than the export");
    assert_eq!(fixture.run_import("export"), format_summary(2, 2, 1));
    fixture.assert_hash("erased", "");
    fixture.assert_hash("deleted", "");
    fixture.assert_hash("reduced", "b=2");
    fixture.assert_hash("changed", "a=1 b=2");

    fixture.run_command("FLUSHALL");
    fixture.assert_import_fails("export", "a FLUSHALL after the source time");
    fixture.assert_hash("changed", "");
    assert_eq!(fixture.run_import("export --undo-flushall"), format_summary(2, 2, 1));
    fixture.assert_hash("erased", "");
    fixture.assert_hash("reduced", "b=2");
}

#[test]
fn export_restores_the_rows_that_were_rewritten_just_before_its_snapshot() {
    let fixture = Fixture::start_without_erase_block();
    // With this source time, every delete below is recent however slow the machine is.
    let source_time = format_source_time(SystemTime::now());
    for command in ["DEL replaced", "ERASE erased", "HDEL reduced a", "DEL deleted"] {
        fixture.run_command(command);
    }
    for key in ["replaced", "erased", "reduced", "deleted"] {
        fixture.run_command(&format!("HSET {key} a 1 b 2"));
    }
    fixture.run_export();
    fixture.run_command("DEL deleted");
    fixture.run_command("HDEL reduced b");
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        fixture.run_command("FLUSHALL");
        let summary = run_import(&fixture, &format!("export --undo-flushall {source_time}"));
        assert_eq!(summary, format_summary(3, 1, 1));
        fixture.assert_hash("replaced", "a=1 b=2");
        fixture.assert_hash("erased", "a=1 b=2");
        fixture.assert_hash("reduced", "a=1");
        fixture.assert_hash("deleted", "");
    }
}

#[test]
fn source_beside_a_newer_export_restores_no_deleted_key_or_field() {
    let fixture = Fixture::start();
    for key in ["erased", "deleted", "reduced"] {
        fixture.run_command(&format!("HSET {key} a 1 b 2"));
    }
    let source_time = format_source_time(SystemTime::now());
    fixture.write_file("old.csv", "key,a,b\nerased,1,2\ndeleted,1,2\nreduced,1,2\n");
    for command in ["ERASE erased", "DEL deleted", "HDEL reduced a"] {
        fixture.run_command(command);
    }
    fixture.run_export();
    let assert_deleted = || {
        fixture.assert_hash("erased", "");
        fixture.assert_hash("deleted", "");
        fixture.assert_hash("reduced", "b=2");
    };
    for paths in ["old.csv export", "export old.csv"] {
        let arguments = format!("{paths} {source_time}");
        fixture.run_import(&arguments);
        assert_deleted();
        fixture.assert_bulk_import_fails(
            &format!("{arguments} --replace"),
            "import the export by itself",
        );
        fixture.assert_bulk_import_fails(
            &format!("{arguments} --replace --restore-ended-data"),
            "may have been written again",
        );
        assert_deleted();
    }
}

#[test]
fn export_of_only_bulk_imported_rows_restores_no_expired_key() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\na,1\n");
    fixture.run_bulk_import("rows.csv --replace");
    fixture.run_export();
    fixture.run_command("PEXPIRE a 100");
    wait_until("the key expires", || fixture.run_command("EXISTS a") == redis::Value::Int(0));
    fixture.assert_import_fails("export", "1 rows were not imported");
    fixture.assert_bulk_import_fails("export", "1 rows were not imported");
    fixture.assert_hash("a", "");
}

#[test]
fn rerun_restores_no_erased_key() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\na,1\n,2\n");
    fixture.assert_import_fails("rows.csv", "rows.csv:3");
    fixture.assert_hash("a", "v=1");
    fixture.run_command("ERASE a");
    fixture.assert_import_fails("rows.csv", "rows.csv:3");
    fixture.assert_hash("a", "");
}

#[test]
fn source_that_is_newer_than_a_delete_writes_the_key() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\na,1\n");
    let before_delete = format_source_time(SystemTime::now());
    fixture.run_command("DEL a");
    let arguments = "rows.csv --max-dropped-percent 100";
    assert_eq!(fixture.run_import(arguments), format_summary(0, 1, 0));
    assert_eq!(
        fixture.run_import(&format!("{arguments} {before_delete}")),
        format_summary(0, 1, 0)
    );
    let future = format_source_time(SystemTime::now() + Duration::from_hours(1));
    fixture.assert_import_fails(&format!("rows.csv {future}"), "future");
    fixture.assert_hash("a", "");

    wait_until("the delete precedes the source time by max_clock_skew", || {
        let now = format_source_time(SystemTime::now());
        fixture.run_import(&format!("{arguments} {now}")) == format_summary(1, 0, 0)
    });
    fixture.assert_hash("a", "v=1");
}

#[test]
fn export_of_another_cluster_needs_its_deletes_repeated() {
    let (source, target) = (Fixture::start(), Fixture::start());
    for key in ["erased", "kept"] {
        source.run_command(&format!("HSET {key} a 1"));
    }
    source.run_export();
    source.run_command("ERASE erased");
    let export = source.directory.path().join("export").display().to_string();
    target.assert_import_fails(&export, "repeat those deletes here");
    assert_eq!(target.run_command("DBSIZE"), redis::Value::Int(0));

    target.run_command("ERASE erased");
    let summary = target.run_import(&format!("{export} --accept-lost-deletes"));
    assert_eq!(summary, format_summary(1, 1, 0));
    target.assert_hash("erased", "");
}

#[test]
fn row_whose_fields_are_all_deleted_still_replaces_its_key() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,email,phone\ncard,a,555\ncard,b,\n");
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        fixture.run_command("HSET card phone 1");
        fixture.run_command("HDEL card email");
        run_import(&fixture, "rows.csv --replace --max-dropped-percent 100");
        fixture.assert_hash("card", "");
    }
}

#[test]
fn source_below_one_floor_writes_nothing_until_it_is_accepted() {
    let mut fixture = Fixture::start();
    fixture.write_numbered_rows(60);
    fixture.cluster.stop_node(0);
    let store = &fixture.cluster.store;
    store.list_keys("00001/manifest/").iter().for_each(|key| store.delete_object(key));
    run_to_success(&mut store.create_command(&[
        "repair",
        "--drop-damaged",
        "--namespace",
        "1",
        "--apply",
    ]));
    fixture.cluster.start_all_nodes();
    fixture.assert_import_fails("rows.csv", "--accept-lost-deletes");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(0));
    assert_eq!(fixture.run_import("rows.csv --accept-lost-deletes"), format_summary(60, 0, 0));
}

#[test]
fn import_that_drops_over_half_of_its_rows_fails_unless_that_is_accepted() {
    let fixture = Fixture::start();
    fixture.write_numbered_rows(4);
    for (prefix, arguments) in [
        ("plain:", "rows.csv".into()),
        ("bulk:", fixture.format_bulk_arguments("rows.csv --replace")),
    ] {
        let arguments = format!("{arguments} --key-prefix {prefix}");
        fixture.run_command(&format!("DEL {prefix}k0"));
        fixture.run_command(&format!("ERASE {prefix}k1"));
        assert_eq!(fixture.run_import(&arguments), format_summary(2, 2, 0));
        fixture.run_command(&format!("DEL {prefix}k2"));
        fixture.assert_import_fails(&arguments, "3 of 4 rows were dropped");
        fixture
            .assert_import_fails(&format!("{arguments} --max-dropped-percent 74"), "3 of 4 rows");
        let summary = fixture.run_import(&format!("{arguments} --max-dropped-percent 75"));
        assert_eq!(summary, format_summary(1, 3, 0));
    }
}
