//! No import restores an erased key without `--restore-erased`, whatever its source time.

use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use tierkv_testkit::valkey::Valkey;

use super::deletes::format_source_time;
use super::migration_deletes::{finish_migration, run_commands};
use super::{Fixture, create_import, format_summary};

/// Removes the keys `erased` and `deleted`, and returns a source time that the DEL does not apply to.
fn remove_keys(fixture: &Fixture) -> String {
    fixture.run_command("ERASE erased");
    fixture.run_command("DEL deleted");
    std::thread::sleep(Duration::from_secs(3));
    format_source_time(SystemTime::now())
}

#[test]
fn newer_file_restores_an_erased_key_only_on_request() {
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        let mut fixture = Fixture::start();
        fixture.write_file("rows.csv", "key,a\nerased,1\ndeleted,1\n");
        let arguments =
            format!("rows.csv --replace --accept-lost-deletes {}", remove_keys(&fixture));
        for _ in 0..2 {
            assert_eq!(run_import(&fixture, &arguments), format_summary(1, 1, 0));
            fixture.assert_hash("erased", "");
            fixture.cluster.kill_all_nodes();
            fixture.cluster.start_all_nodes();
        }
        let summary = run_import(&fixture, &format!("{arguments} --restore-erased"));
        assert_eq!(summary, format_summary(2, 0, 0));
        fixture.assert_hash("erased", "a=1");
    }
}

#[test]
fn unblock_admits_only_a_source_that_is_newer_than_the_erase() {
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        let fixture = Fixture::start();
        fixture.write_file("rows.csv", "key,a\nerased,1\nother,1\n");
        let (older_time, newer_time) =
            (format_source_time(SystemTime::now()), remove_keys(&fixture));
        fixture.run_command("TIERKV UNBLOCK erased");
        for (source_time, expected_fields) in [(older_time, ""), (newer_time, "a=1")] {
            run_import(&fixture, &format!("rows.csv --replace {source_time}"));
            fixture.assert_hash("erased", expected_fields);
        }
    }
}

#[test]
fn newer_export_of_another_cluster_restores_no_erased_key() {
    let (source, target) = (Fixture::start(), Fixture::start());
    source.run_command("HSET erased a 1");
    source.run_command("HSET deleted a 1");
    remove_keys(&target);
    source.run_export();
    let arguments = format!("{}/export --accept-lost-deletes", source.directory.path().display());
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        assert_eq!(run_import(&target, &arguments), format_summary(1, 1, 0));
        target.assert_hash("erased", "");
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn migration_restores_an_erased_key_only_on_request() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET erased a 1", "HSET deleted a 1"]);
    let source_time = remove_keys(&fixture);
    let mut flags = Vec::from_iter(source_time.split(' '));
    fixture.assert_cutover_fails(fixture.start_migration(&source, &flags), "Only in the source: 1");
    fixture.assert_hash("erased", "");
    flags.extend(["--resume", "--restore-erased"]);
    finish_migration(&fixture, fixture.start_migration(&source, &flags), || {});
    fixture.assert_hash("erased", "a=1");

    let migration = fixture.start_migration(&source, &flags);
    fixture.run_command("ERASE erased");
    run_commands(&source, &["EXPIRE erased 1000"]);
    fixture.assert_cutover_fails(migration, "Only in the source: 1");
    fixture.assert_hash("erased", "");
}

#[test]
fn import_that_replaces_concurrent_writes_undoes_no_concurrent_erase() {
    let fixture = Fixture::start();
    remove_keys(&fixture);
    let (directory, arguments) =
        (fixture.directory.path(), "- --format csv --restore-erased --replace-concurrent-writes");
    let mut import = create_import(&fixture.cluster, directory, arguments)
        .stdin(Stdio::piped())
        .spawn()
        .unwrap();
    // The rows exceed the pipe's buffer, so the import has started once they are written.
    let rows = format!("key,a\nerased,1\nduring,1\nlong,{}\n", "v".repeat(1 << 20));
    import.stdin.as_ref().unwrap().write_all(rows.as_bytes()).unwrap();
    fixture.run_command("ERASE during");
    assert!(import.wait().unwrap().success());
    fixture.assert_hash("erased", "a=1");
    fixture.assert_hash("during", "");
}
