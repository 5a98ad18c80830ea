//! The verification of exports.

use parquet::arrow::arrow_reader::ParquetRecordBatchReader;

use super::{Fixture, format_summary};
use crate::harness::{ObjectStore, StoreKind, create_command, run_to_error, run_to_success};

const MANIFEST: &str = "_manifest.tierkv.json";
const LAST_FILE: &str = "namespace-00002.parquet";

#[test]
fn incomplete_or_damaged_export_writes_nothing() {
    let (source, target) = (Fixture::start(), Fixture::start());
    let rows: String = (0..90).map(|index| format!("{index},SECRET\n")).collect();
    source.write_file("rows.csv", format!("key,v\n{rows}"));
    source.run_import("rows.csv");
    source.run_export();
    let directory = source.directory.path().join("export");
    let path = directory.to_str().unwrap();
    let argument = &format!("--accept-lost-deletes {path}");

    for name in [LAST_FILE, MANIFEST] {
        let path = directory.join(name);
        let original = std::fs::read(&path).unwrap();
        for offset in (0..original.len()).step_by(original.len() / 50) {
            let mut damaged = original.clone();
            damaged[offset] ^= 1;
            std::fs::write(&path, damaged).unwrap();
            target.assert_import_fails(argument, name);
        }
        std::fs::write(&path, &original[1..]).unwrap();
        target.assert_import_fails(&format!("{argument} --accept-unverified-export"), "damaged");
        std::fs::remove_file(&path).unwrap();
        target.assert_import_fails(argument, name);
        target.assert_import_fails(&format!("{argument}/namespace-00000.parquet"), name);
        std::fs::write(&path, original).unwrap();
    }
    std::fs::copy(directory.join(LAST_FILE), directory.join("other.parquet")).unwrap();
    target.assert_import_fails(argument, "other.parquet: it is not listed");
    std::fs::remove_file(directory.join("other.parquet")).unwrap();
    assert_eq!(target.run_command("DBSIZE"), redis::Value::Int(0));

    // Without its manifest, an export has the layout of tierkv 0.1.0.
    std::fs::remove_file(directory.join(MANIFEST)).unwrap();
    let arguments = format!("{path} --accept-unverified-export");
    target.assert_import_fails(&arguments, "from an unknown cluster");
    let summary = target.run_import(&format!("{arguments} --accept-lost-deletes"));
    assert_eq!(summary, format_summary(90, 0, 0));
    target.assert_hash("89", "v=SECRET");
}

#[test]
fn hash_that_is_too_wide_for_separate_arguments_is_one_row() {
    let fixture = Fixture::start();
    let members: String = (0..100_001).map(|index| format!(",\"{index}\":1")).collect();
    fixture.write_file("rows.jsonl", format!("{{\"key\":\"a\"{members}}}"));
    assert_eq!(fixture.run_import("rows.jsonl"), format_summary(1, 0, 0));
    fixture.run_export();
    fixture.run_command("HSET a stale 1");
    assert_eq!(fixture.run_import("export"), format_summary(1, 0, 0));
    assert_eq!(fixture.run_command("HLEN a"), redis::Value::Int(100_001));
}

#[test]
fn url_is_never_taken_for_a_local_path() {
    let fixture = Fixture::start();
    let store = &fixture.cluster.store;
    let export = store.create_command(&["export", "--output", "gs://bucket/snapshot"]);
    let mut serve = store.create_command(&["serve", "--node-id", "other"]);
    serve.args(["--listen", &fixture.cluster.get_address(1)]);
    serve.env("TIERKV_CACHE_DIR", "s3://bucket/cache");
    let mut s3sim = create_command();
    s3sim.args(["s3sim", "--listen", "127.0.0.1:0", "--dir", "file:///data"]);
    for mut command in [export, serve, s3sim] {
        let error = run_to_error(command.current_dir(&fixture.directory));
        assert!(error.contains("expected a local path"), "{error}");
    }
    fixture.assert_import_fails("gs://bucket/snapshot", "gs:// URLs are not supported");
    assert_eq!(fixture.directory.path().read_dir().unwrap().count(), 0);
}

#[test]
fn export_of_a_backup_is_refused() {
    let (mut fixture, backup) = (Fixture::start(), ObjectStore::start(StoreKind::StandIn));
    fixture.run_command("HSET erased a 1");
    fixture.cluster.kill_all_nodes();
    backup.restore_objects(&fixture.cluster.store.read_all_objects());
    fixture.cluster.start_all_nodes();
    fixture.run_command("ERASE erased");
    run_to_success(
        backup.create_command(&["export", "--output", "export"]).current_dir(&fixture.directory),
    );
    fixture.assert_import_fails("export", "an export of a copy");
    fixture.assert_bulk_import_fails("export", "an export of a copy");
    fixture.assert_hash("erased", "");
}

#[test]
fn export_of_a_copy_with_writes_of_its_own_is_refused() {
    let mut fixture = Fixture::start();
    let start_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
    fixture.run_command("HSET {a}deleted a 1");
    fixture.cluster.kill_all_nodes();
    let copy = fixture.cluster.store.read_all_objects();
    fixture.cluster.start_all_nodes();
    fixture.run_command("DEL {a}deleted");
    fixture.cluster.kill_all_nodes();
    let original = fixture.cluster.store.read_all_objects();

    let serve_objects = |fixture: &mut Fixture, objects| {
        fixture.cluster.store.restore_objects(objects);
        fixture.cluster.remove_cache_directories();
        fixture.cluster.start_all_nodes();
    };
    serve_objects(&mut fixture, &copy);
    for index in 0..3 {
        fixture.run_command(&format!("HSET {{a}}other a {index}"));
    }
    fixture.run_export();
    fixture.cluster.kill_all_nodes();
    serve_objects(&mut fixture, &original);
    fixture.assert_import_fails("export", "is not the cluster's batch");
    fixture.assert_bulk_import_fails("export", "is not the cluster's batch");
    fixture.assert_hash("{a}deleted", "");
    let mut export = fixture.cluster.store.create_command(&["export", "--output", "own-export"]);
    crate::harness::run_to_success(export.current_dir(&fixture.directory));

    // The number of the delete's batch is below the export's last batch, which does not include it.
    let arguments = format!("export --accept-lost-deletes --source-time {start_time}");
    fixture.assert_import_fails(&arguments, "may have been written again");
    fixture.assert_bulk_import_fails(&arguments, "may have been written again");
    fixture.assert_hash("{a}other", "a=2");
    fixture.assert_hash("{a}deleted", "");

    // An export of the original includes the delete, which still applies to the rows of the copy.
    let arguments = format!("own-export {arguments}");
    fixture.assert_bulk_import_fails(&arguments, "may have been written again");
    fixture.assert_hash("{a}deleted", "");
}

#[test]
fn only_a_drop_in_a_namespace_with_unverified_history_fails_the_import() {
    let mut fixture = Fixture::start();
    for key in ["{b}verified", "{a}unverified"] {
        fixture.run_command(&format!("HSET {key} a 1"));
    }
    fixture.cluster.stop_node(0);
    let original = fixture.cluster.store.read_all_objects();
    fixture.cluster.start_all_nodes();
    fixture.run_command("HSET {a}other a 1");
    fixture.run_export();
    fixture.cluster.kill_all_nodes();
    fixture.cluster.store.restore_objects(&original);
    fixture.cluster.remove_cache_directories();
    fixture.cluster.start_all_nodes();

    let arguments = "export --accept-lost-deletes";
    fixture.run_command("ERASE {b}verified");
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        assert_eq!(run_import(&fixture, arguments), format_summary(2, 1, 0));
    }
    for command in ["HDEL {a}unverified a", "DEL {a}unverified"] {
        fixture.run_command(command);
        fixture.assert_import_fails(arguments, "may have been written again");
        fixture.assert_bulk_import_fails(arguments, "may have been written again");
    }
}

/// Earlier importers refuse every version but 1.
#[test]
fn export_has_a_version_that_importers_without_the_ledger_refuse() {
    let fixture = Fixture::start();
    fixture.run_export();
    let file =
        std::fs::File::open(fixture.directory.path().join("export").join(LAST_FILE)).unwrap();
    let metadata =
        parquet::file::metadata::ParquetMetaDataReader::new().parse_and_finish(&file).unwrap();
    let entries = metadata.file_metadata().key_value_metadata().unwrap();
    let version = entries.iter().find(|entry| entry.key == "tierkv.export").unwrap();
    assert_eq!(version.value.as_deref(), Some("2"));
}

#[test]
fn export_that_another_program_saved_is_not_taken_for_a_table() {
    let fixture = Fixture::start();
    fixture.run_command("HSET {a}card email a");
    fixture.run_export();
    let file = std::fs::File::open(fixture.directory.path().join("export").join(LAST_FILE));
    let batch =
        ParquetRecordBatchReader::try_new(file.unwrap(), 10).unwrap().next().unwrap().unwrap();
    fixture.write_batch("subset.parquet", &batch);
    fixture.assert_import_fails("subset.parquet --replace", "--accept-unverified-export");
    fixture.run_import("subset.parquet --accept-unverified-export --accept-lost-deletes");
    fixture.assert_hash("{a}card", "email=a");
}

#[test]
fn export_of_a_backup_at_the_same_location_restores_nothing_deleted() {
    let mut fixture = Fixture::start();
    for key in ["erased", "reduced"] {
        fixture.run_command(&format!("HSET {key} a 1 b 2"));
    }
    fixture.cluster.stop_node(0);
    let backup = fixture.cluster.store.read_all_objects();
    fixture.cluster.start_all_nodes();
    for command in ["ERASE erased", "HDEL reduced a", "FLUSHALL"] {
        fixture.run_command(command);
    }
    // The deletes must precede the source time by more than max_clock_skew.
    std::thread::sleep(std::time::Duration::from_secs(3));
    fixture.cluster.stop_node(0);
    let current = fixture.cluster.store.read_all_objects();
    fixture.cluster.store.restore_objects(&backup);
    fixture.run_export();
    fixture.cluster.store.restore_objects(&current);
    fixture.cluster.start_all_nodes();
    fixture.assert_import_fails("export", "a FLUSHALL after the source time");
    fixture.assert_bulk_import_fails("export", "a FLUSHALL after the source time");
    for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
        assert_eq!(run_import(&fixture, "export --undo-flushall"), format_summary(1, 1, 1));
    }
}

#[test]
fn export_with_a_manifest_is_imported_despite_a_late_marker() {
    let fixture = Fixture::start();
    fixture.run_command("HSET key v exported");
    fixture.run_export();
    fixture.write_file("export/INCOMPLETE", "The export has not finished.\n");
    fixture.run_command("HSET key v later");
    fixture.run_import("export");
    fixture.assert_hash("key", "v=exported");
}
