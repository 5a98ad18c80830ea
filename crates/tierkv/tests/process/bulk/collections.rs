//! Sorted sets, sets and lists in `export`, `import`, `migrate` and `verify`.

use std::sync::Arc;

use arrow_array::builder::{BinaryBuilder, Float64Builder, ListBuilder, StructBuilder};
use arrow_array::cast::AsArray;
use arrow_array::{ArrayRef, RecordBatch, StringArray};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use redis::{Connection, Value};
use tempfile::TempDir;
use tierkv_testkit::valkey::Valkey;

use super::migration::create_migrate_command;
use super::migration_deletes::{finish_migration, run_commands};
use super::{Fixture, connect, create_import, format_summary};
use crate::harness::{
    Cluster, ObjectStore, SMALL_SIZE_FLAGS, StoreKind, run_to_success, wait_until,
};

const WRITES: [&str; 5] = [
    "ZADD {a}zset -inf a 0.1 b 1e300 c inf d",
    "SADD {a}set a b c",
    "RPUSH {a}list b a c a",
    "RPUSH {a}trimmed a b c",
    "EXPIRE {a}zset 1000",
];
const LARGE_MEMBER_COUNT: usize = 100_000;

fn connect_to_source(source: &Valkey) -> Connection {
    redis::Client::open(format!("redis://{}", source.address)).unwrap().get_connection().unwrap()
}

fn write_large_collections(connection: &mut Connection) {
    let members = Vec::from_iter((0..LARGE_MEMBER_COUNT).map(|index| format!("\0{index}")));
    let pairs = Vec::from_iter((0..).map(|index| f64::from(index % 999) / 7.0).zip(&members));
    redis::cmd("ZADD").arg("large-zset").arg(pairs).exec(connection).unwrap();
    redis::cmd("SADD").arg("large-set").arg(&members).exec(connection).unwrap();
    redis::cmd("RPUSH").arg("large-list").arg(&members).arg("").exec(connection).unwrap();
}

/// Returns the members, each of a sorted set with its score. Those of a set are sorted.
fn read_members(connection: &mut Connection, key: &str) -> String {
    let type_name: String = redis::cmd("TYPE").arg(key).query(connection).unwrap();
    let mut members: Vec<String> = match &*type_name {
        "zset" => {
            let pairs: Vec<(String, f64)> =
                redis::cmd("ZRANGE").arg((key, 0, -1, "WITHSCORES")).query(connection).unwrap();
            pairs.iter().map(|(member, score)| format!("{member}={score:?}")).collect()
        }
        "set" => redis::cmd("SMEMBERS").arg(key).query(connection).unwrap(),
        _ => redis::cmd("LRANGE").arg((key, 0, -1)).query(connection).unwrap(),
    };
    if type_name == "set" {
        members.sort();
    }
    members.join(" ")
}

fn read_all_members(connection: &mut Connection) -> [String; 6] {
    ["{a}zset", "{a}set", "{a}list", "large-zset", "large-set", "large-list"]
        .map(|key| read_members(connection, key))
}

impl Fixture {
    fn start_with_collections() -> Self {
        let fixture = Self::start();
        fixture.run_commands(&WRITES);
        fixture
    }

    fn run_commands(&self, commands: &[&str]) {
        commands.iter().for_each(|command| _ = self.run_command(command));
    }

    /// Returns the arguments of a plain and of a bulk import.
    fn list_import_variants(&self, arguments: &str) -> [String; 2] {
        [arguments.into(), self.format_bulk_arguments(arguments)]
    }

    #[track_caller]
    fn assert_members(&self, key: &str, expected_members: &str) {
        assert_eq!(read_members(&mut connect(&self.cluster), key), expected_members, "key {key}");
    }

    #[track_caller]
    fn assert_ttls(&self) {
        assert!(matches!(self.run_command("TTL {a}zset"), Value::Int(700..=1001)));
        assert_eq!(self.run_command("TTL {a}list"), Value::Int(-1));
    }

    fn format_foreign_export(&self) -> String {
        format!("{}/export --accept-lost-deletes", self.directory.path().display())
    }
}

#[test]
fn export_restores_collections_in_another_cluster() {
    let source = Fixture::start_with_collections();
    write_large_collections(&mut connect(&source.cluster));
    // These are logged as edits.
    source.run_commands(&["ZADD large-zset 5 new", "SADD large-set new", "LPOP large-list"]);
    source.run_export();
    let expected = read_all_members(&mut connect(&source.cluster));
    for variant_index in 0..2 {
        let mut target = Fixture::start();
        target.run_commands(&["SET {a}list old EX 100", "SADD {a}set old"]);
        let arguments =
            &target.list_import_variants(&source.format_foreign_export())[variant_index];
        assert_eq!(target.run_import(arguments), format_summary(7, 0, 0));
        assert_eq!(target.run_command("ZREM large-zset new"), Value::Int(1));
        target.run_command("ZADD large-zset 5 new");
        target.cluster.kill_all_nodes();
        target.cluster.start_all_nodes();
        assert!(read_all_members(&mut connect(&target.cluster)) == expected, "{arguments}");
        target.assert_ttls();
        run_to_success(&mut target.cluster.store.create_command(&["verify"]));
    }
}

#[test]
fn import_drops_removed_members_and_restores_trimmed_ones_on_request() {
    for variant_index in 0..2 {
        let fixture = Fixture::start_with_collections();
        fixture.run_commands(&["SADD erased a", "SADD emptied a"]);
        fixture.run_export();
        fixture.run_commands(&["ZREM {a}zset b", "ZPOPMAX {a}zset", "ZREMRANGEBYRANK {a}zset 0 0"]);
        fixture.run_commands(&["SREM {a}set a", "LPOP {a}list", "LTRIM {a}trimmed 0 0"]);
        fixture.run_commands(&["LREM {a}list 0 a", "ERASE erased", "SPOP emptied"]);
        let arguments = &fixture.list_import_variants("export")[variant_index];
        let output = fixture.run_import(&format!("{arguments} --undo-flushall"));
        assert_eq!(output, format_summary(4, 2, 6));
        fixture.assert_members("{a}zset", "a=-inf c=1e300");
        fixture.assert_members("{a}set", "b c");
        fixture.assert_members("{a}list", "c");
        fixture.assert_members("{a}trimmed", "a b c");
        assert_eq!(fixture.run_command("EXISTS erased emptied"), Value::Int(0));
        fixture.assert_ttls();
    }
}

#[test]
fn import_of_own_export_brings_back_nothing_that_was_trimmed_or_has_expired() {
    for variant_index in 0..2 {
        let fixture = Fixture::start();
        fixture.run_commands(&["ZADD trimmed 1 a 2 b", "ZADD emptied 1 a", "HSET field a 1 b 2"]);
        fixture.run_commands(&["SET expired old", "SET shortened old", "SET overwritten old"]);
        fixture.run_commands(&[
            "HSET changed a old",
            "SET extended old EX 1000",
            "RPUSH list a b a b",
        ]);
        fixture.run_export();
        fixture.run_commands(&["ZREMRANGEBYSCORE trimmed 1 1", "ZREMRANGEBYRANK emptied 0 0"]);
        fixture.run_commands(&["HPEXPIRE field 500 FIELDS 1 a", "PEXPIRE expired 500"]);
        fixture.run_commands(&["EXPIRE shortened 1000", "SET overwritten new", "LTRIM list -2 -1"]);
        fixture.run_commands(&["HSET changed a new b new", "SET extended new EX 2000"]);
        while fixture.run_command("EXISTS expired") != Value::Int(0) {
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        let arguments = &fixture.list_import_variants("export")[variant_index];
        fixture.assert_import_fails(arguments, "6 rows were not imported");
        fixture.assert_members("trimmed", "b=2.0");
        for (command, expected) in [
            ("EXISTS emptied expired", 0),
            ("HLEN field", 1),
            ("LLEN list", 2),
            ("PERSIST shortened", 1),
            ("HLEN changed", 1),
        ] {
            assert_eq!(fixture.run_command(command), Value::Int(expected), "{command}");
        }
        for command in ["GET overwritten", "GET extended", "HGET changed a"] {
            assert_eq!(fixture.run_command(command), Value::BulkString("old".into()), "{command}");
        }
    }
}

#[test]
fn import_whose_rows_lose_all_fields_and_members_fails() {
    let fixture = Fixture::start();
    fixture.run_commands(&["HSET hash a 1", "RPUSH list a a"]);
    fixture.run_export();
    fixture.run_commands(&["HDEL hash a", "LPOP list 2"]);
    for arguments in fixture.list_import_variants("export") {
        fixture.assert_import_fails(&arguments, "2 of 2 rows were dropped");
    }
}

/// Exports the cluster, and returns the name and the rows of its one file with collections.
fn export_collections(fixture: &Fixture) -> (String, RecordBatch) {
    fixture.run_export();
    let name = "export/namespace-00002.parquet";
    let file = std::fs::File::open(fixture.directory.path().join(name)).unwrap();
    let reader = ParquetRecordBatchReaderBuilder::try_new(file).unwrap();
    // Release 0.2.0 refuses this version.
    assert_eq!(reader.schema().metadata()["tierkv.export"], "3");
    (name.into(), reader.build().unwrap().next().unwrap().unwrap())
}

#[test]
fn collection_that_is_written_during_an_import_is_kept() {
    for variant_index in 0..2 {
        let fixture = Fixture::start_with_collections();
        let (directory, (name, _)) = (fixture.directory.path(), export_collections(&fixture));
        fixture.run_command("SADD {a}set earlier");
        let arguments = &fixture.list_import_variants(
            "- --format parquet --accept-lost-deletes --accept-unverified-export",
        )[variant_index];
        let mut import = create_import(&fixture.cluster, directory, arguments)
            .stdin(std::process::Stdio::piped())
            .spawn()
            .unwrap();
        wait_until("the import starts", || directory.join("tierkv-import-state.json").exists());
        fixture.run_commands(&["RPUSH {a}list new", "LTRIM {a}trimmed 1 0"]);
        let mut file = std::fs::File::open(directory.join(name)).unwrap();
        std::io::copy(&mut file, &mut import.stdin.take().unwrap()).unwrap();
        // A plain import reports its withheld rows.
        assert_eq!(import.wait().unwrap().success(), variant_index == 1);
        fixture.assert_members("{a}set", "a b c");
        fixture.assert_members("{a}list", "b a c a new");
        fixture.assert_members("{a}trimmed", "");
    }
}

#[test]
fn malformed_collection_is_a_bad_row_and_keeps_its_key() {
    let fixture = Fixture::start();
    fixture.run_command("SADD {a}set a");
    let (_, batch) = export_collections(&fixture);
    let cases: [(&str, &[Option<f64>], &str); 8] = [
        ("zset", &[Some(1.0), Some(2.0)], "repeated"),
        ("zset", &Vec::from_iter((0..200).map(|score| Some(f64::from(score)))), "repeated"),
        ("set", &[None, None], "repeated"),
        ("zset", &[Some(f64::NAN)], "NaN"),
        ("zset", &[None], "null"),
        ("list", &[], "no members"),
        ("hash", &[None], "does not match"),
        ("stream", &[], "is unknown"),
    ];
    for (type_name, scores, expected_message) in cases {
        let fields = batch["members"].as_list::<i32>().values().as_struct().fields().clone();
        let mut lists = ListBuilder::new(StructBuilder::from_fields(fields, 0));
        for score in scores {
            lists.values().field_builder::<BinaryBuilder>(0).unwrap().append_value("SECRET");
            lists.values().field_builder::<Float64Builder>(1).unwrap().append_option(*score);
            lists.values().append(true);
        }
        lists.append(true);
        let columns =
            ["key", "value", "fields", "expires_at_ms"].map(|name| (name, batch[name].clone()));
        let types: ArrayRef = Arc::new(StringArray::from(vec![type_name]));
        let columns =
            columns.into_iter().chain([("type", types), ("members", Arc::new(lists.finish()))]);
        fixture.write_batch("edited.parquet", &RecordBatch::try_from_iter(columns).unwrap());
        fixture.assert_import_fails(
            "edited.parquet --accept-lost-deletes --accept-unverified-export",
            expected_message,
        );
        fixture.assert_members("{a}set", "a");
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn cluster_without_the_feature_refuses_collections() {
    let (exported, store) =
        (Fixture::start_with_collections(), ObjectStore::start(StoreKind::StandIn));
    exported.run_export();
    run_to_success(&mut store.create_command(&["init", "--namespaces=3"]));
    let mask = !(1 << tierkv_format::Feature::Collections as u32);
    for (key, bytes) in store.read_all_objects() {
        if let Ok(mut record) = tierkv_format::ClusterRecord::from_bytes(&bytes) {
            record.features =
                tierkv_format::FeatureSet::from_bits(record.features.to_bits() & mask);
            store.write_object(&key, record.to_bytes());
        } else if let Ok(mut manifest) = tierkv_format::Manifest::from_bytes(&bytes) {
            manifest.feature_bits &= mask;
            store.write_object(&key, manifest.to_bytes());
        }
    }
    let cluster = Cluster::start_on_store(store, 1, SMALL_SIZE_FLAGS.to_string());
    let (target, source) =
        (Fixture { cluster, directory: TempDir::new().unwrap() }, Valkey::start(&[]));
    for arguments in target.list_import_variants(&exported.format_foreign_export()) {
        target.assert_import_fails(&arguments, "lists are not enabled");
    }
    run_commands(&source, &WRITES);
    target.assert_cutover_fails(target.start_migration(&source, &[]), "lists are not enabled");
    assert_eq!(target.run_command("DBSIZE"), Value::Int(0));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn migration_follows_and_compares_collections() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &WRITES);
    run_commands(&source, &["SADD to-string a", "SET to-set a", "SADD emptied a"]);
    write_large_collections(&mut connect_to_source(&source));
    let assert_equal_members = || {
        let expected = read_all_members(&mut connect_to_source(&source));
        assert!(read_all_members(&mut connect(&fixture.cluster)) == expected);
    };
    let migration = fixture.start_migration(&source, &[]);
    assert_equal_members();
    finish_migration(&fixture, migration, || {
        run_commands(&source, &["ZINCRBY {a}zset 0.2 b", "LSET {a}list 0 z", "SPOP emptied"]);
        run_commands(
            &source,
            &["ZADD large-zset 1 new", "SPOP large-set 9", "LTRIM large-list 5 -1"],
        );
        run_commands(&source, &["SET to-string b", "SUNIONSTORE to-set {a}set"]);
    });
    assert_equal_members();
    fixture.assert_ttls();
    fixture.assert_members("to-set", "a b c");

    run_commands(&source, &["ZADD large-zset 1.0000000000000002 new", "RPOPLPUSH {a}list {a}list"]);
    run_commands(&source, &["SADD {a}set d", "PERSIST {a}zset"]);
    let members = vec![vec![0_u8; 1 << 20]; 17];
    redis::cmd("RPUSH")
        .arg("oversized")
        .arg(members)
        .exec(&mut connect_to_source(&source))
        .unwrap();
    let output =
        create_migrate_command(&source, &fixture.cluster, &["--compare"]).output().unwrap();
    let expected = "Equal keys: 5\nWith another value or TTL: 4\nOf the unsupported type \"list above 16777216 bytes\": 1\n";
    assert!(!output.status.success() && output.stdout == expected.as_bytes(), "{output:?}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn migration_records_removed_members_and_trimmed_ones_only_without_their_events() {
    let exported = Fixture::start_with_collections();
    exported.run_command("ZADD lexical 0 a 0 b");
    exported.run_export();
    for (flags, expected_trimmed) in [("", "a b c"), ("Eghxe", "a")] {
        let (source, fixture) =
            (Valkey::start(&["--notify-keyspace-events", flags]), Fixture::start());
        run_commands(&source, &WRITES);
        run_commands(&source, &["ZADD lexical 0 a 0 b"]);
        finish_migration(&fixture, fixture.start_migration(&source, &[]), || {
            run_commands(&source, &["ZREM {a}zset b", "ZPOPMAX {a}zset", "SREM {a}set a"]);
            run_commands(
                &source,
                &["LPOP {a}list", "LTRIM {a}trimmed 0 0", "ZREMRANGEBYLEX lexical - [a"],
            );
        });
        fixture.write_file("rows.csv", "key,a\nk,1\n");
        fixture.assert_import_fails("rows.csv", "--accept-lost-deletes");
        fixture.run_import(&exported.format_foreign_export());
        fixture.assert_members("{a}zset", "a=-inf c=1e300");
        fixture.assert_members("{a}set", "b c");
        fixture.assert_members("{a}list", "a c a");
        fixture.assert_members("lexical", "b=0.0");
        fixture.assert_members("{a}trimmed", expected_trimmed);
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn migration_defers_changes_of_a_large_collection_but_not_its_delete() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    // Each list is deferred for 100 s.
    for key in ["changed", "deleted"] {
        redis::cmd("RPUSH")
            .arg((key, vec!["a"; 1_000_000]))
            .exec(&mut connect_to_source(&source))
            .unwrap();
    }
    let migration = fixture.start_migration(&source, &[]);
    run_commands(&source, &["RPUSH changed b", "DEL deleted"]);
    // The second marker belongs to a later round than those changes.
    for marker in ["first", "second"] {
        source.execute(&format!("SET {marker} 1"));
        wait_until(marker, || fixture.run_command(&format!("EXISTS {marker}")) == Value::Int(1));
    }
    assert_eq!(fixture.run_command("EXISTS deleted"), Value::Int(0));
    assert_eq!(fixture.run_command("LLEN changed"), Value::Int(1_000_000));
    finish_migration(&fixture, migration, || {});
    assert_eq!(fixture.run_command("LLEN changed"), Value::Int(1_000_001));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn migrated_hyperloglog_keeps_counting_like_its_source() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let add_elements = |connection: &mut Connection, key: u32, elements: std::ops::Range<u32>| {
        let mut pipeline = redis::pipe();
        pipeline.pfadd(key, Vec::from_iter(elements)).pfcount(key);
        pipeline.query::<(u32, u32)>(connection).unwrap()
    };
    // The first stays sparse, the second becomes dense after the migration, and the third is dense.
    let counts = [20, 1000, 50_000];
    for count in counts {
        add_elements(&mut connect_to_source(&source), count, 0..count);
    }
    finish_migration(&fixture, fixture.start_migration(&source, &[]), || {});
    for count in counts {
        for (elements, expected_reply) in [(0..count, 0), (count / 2..3 * count, 1)] {
            let (_, expected_count) =
                add_elements(&mut connect_to_source(&source), count, elements.clone());
            assert_eq!(
                add_elements(&mut connect(&fixture.cluster), count, elements),
                (expected_reply, expected_count)
            );
        }
    }
}

#[test]
fn import_keeps_the_fields_and_members_that_were_deleted_and_written_again() {
    let fixture = Fixture::start_with_collections();
    fixture.run_command("HSET hash a 1 b 1 c 1");
    fixture.run_export();
    fixture.run_commands(&["SREM {a}set a b", "SADD {a}set a d", "ZREM {a}zset a b"]);
    fixture.run_commands(&["ZADD {a}zset 7 a 8 c", "LREM {a}list 1 a", "LTRIM {a}trimmed 0 0"]);
    fixture.run_commands(&["HDEL hash a b", "HSET hash a 2 c 2"]);
    let read_keys = || {
        ["{a}set", "{a}zset", "{a}list", "{a}trimmed"]
            .map(|key| read_members(&mut connect(&fixture.cluster), key))
    };
    fixture.assert_bulk_import_fails("export", "5 rows were not imported");
    assert_eq!(read_keys(), ["a c d", "a=7.0 c=8.0 d=inf", "b c a", "a"]);
    fixture.assert_hash("hash", "a=2 c=2");
    fixture.assert_import_fails("export", "2 rows were not imported");
    assert_eq!(read_keys(), ["a c", "a=7.0 c=1e300 d=inf", "b c a", "a"]);
    fixture.assert_hash("hash", "a=2 c=1");
}

#[test]
fn import_keeps_a_member_deleted_that_smove_found_absent() {
    let fixture = Fixture::start_with_collections();
    fixture.run_export();
    fixture.run_tool("drop --prefix {a} --apply");
    fixture.run_commands(&["SMOVE {a}set {a}other a", "SADD {a}set c", "SMOVE {a}set {a}other b"]);
    fixture.run_import("export --undo-flushall");
    assert_eq!(read_members(&mut connect(&fixture.cluster), "{a}set"), "c");
}

#[test]
fn import_of_a_snapshot_leaves_the_destinations_of_later_moves() {
    let fixture = Fixture::start_with_collections();
    fixture.run_commands(&["SADD {a}done x", "RPUSH {a}running x", "SADD {a}x y", "SADD {a}y z"]);
    let id = fixture.run_tool("snapshot create");
    fixture.run_tool(&format!("export --snapshot {} --output export", id.trim()));
    fixture.run_commands(&["SMOVE {a}set {a}done a", "LMOVE {a}list {a}running LEFT RIGHT"]);
    fixture.run_command("RENAME {a}x {a}y");
    let variants = fixture.list_import_variants("export --undo-flushall");
    for arguments in &variants {
        fixture.run_command("LTRIM {a}trimmed 0 0");
        fixture.assert_import_fails(arguments, "3 rows were not imported");
        let expected = [("done", "a x"), ("running", "x b"), ("y", "y"), ("trimmed", "a b c")];
        expected
            .iter()
            .for_each(|(key, members)| fixture.assert_members(&format!("{{a}}{key}"), members));
    }
    for arguments in &variants {
        fixture.run_tool("drop --prefix {a} --apply");
        fixture.run_import(arguments);
        fixture.assert_members("{a}done", "x");
    }
}

#[test]
fn import_replaces_the_destination_of_a_move_only_on_request() {
    let fixture = Fixture::start_with_collections();
    fixture.run_command("SADD {a}done x");
    fixture.run_export();
    let variants = fixture.list_import_variants("export");
    for (arguments, member) in variants.iter().zip(["a", "b"]) {
        fixture.run_command(&format!("SMOVE {{a}}set {{a}}done {member}"));
        fixture.assert_import_fails(arguments, "1 rows were not imported");
        fixture.assert_members("{a}done", &format!("{member} x"));
        fixture.run_import(&format!("{arguments} --replace-moved-data"));
        fixture.assert_members("{a}done", "x");
    }
}

#[test]
fn import_undoes_an_overwrite_with_a_ttl_and_keeps_a_drop() {
    let fixture = Fixture::start();
    fixture.run_commands(&["SET card good", "SET private:key 1"]);
    fixture.run_export();
    fixture.run_tool("drop --prefix private: --apply");
    for arguments in fixture.list_import_variants("export") {
        fixture.run_command("SET card bad EX 86400");
        fixture.assert_import_fails(&arguments, "--restore-ended-data");
        assert_ne!(fixture.run_command("TTL card"), Value::Int(-1));
        fixture.assert_import_fails(
            &format!("{arguments} --restore-ended-data --max-dropped-percent 0"),
            "",
        );
        assert_eq!(fixture.run_command("TTL card"), Value::Int(-1));
        assert_eq!(fixture.run_command("EXISTS private:key"), Value::Int(0));
    }
}

#[test]
fn import_keeps_a_rewritten_field_whose_exported_ttl_has_elapsed() {
    let fixture = Fixture::start();
    for key in ["rewritten", "unchanged"] {
        fixture.run_command(&format!("HSET {key} a 1 b 1"));
        fixture.run_command(&format!("HEXPIRE {key} 15 FIELDS 1 b"));
    }
    fixture.run_export();
    fixture.run_commands(&["HDEL rewritten b", "HSET rewritten b 2"]);
    wait_until("the field expires", || fixture.run_command("HLEN unchanged") == Value::Int(1));
    fixture.assert_bulk_import_fails("export", "1 rows were not imported");
    fixture.run_import("export");
    fixture.assert_hash("rewritten", "a=1 b=2");
    fixture.assert_hash("unchanged", "a=1");
}
