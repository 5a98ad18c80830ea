//! The conditions under which `tierkv migrate` stops, and what it keeps of each row.

use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use serde_json::json;
use tierkv_testkit::valkey::Valkey;

use super::migration::{create_migrate_command, start_migration};
use super::{Fixture, connect, read_hash};
use crate::harness::{Client, Process, WAIT_TIMEOUT, create_command, run_to_success, wait_until};

impl Fixture {
    pub(super) fn start_migration(&self, source: &Valkey, flags: &[&str]) -> Process {
        start_migration(
            create_migrate_command(source, &self.cluster, flags),
            &self.directory.path().join("log"),
        )
    }

    /// Returns the output of the last migration, and removes it.
    pub(super) fn take_migration_log(&self) -> String {
        let path = self.directory.path().join("log");
        let log = std::fs::read_to_string(&path).unwrap();
        std::fs::remove_file(path).unwrap();
        log
    }

    #[track_caller]
    pub(super) fn assert_cutover_fails(&self, migration: Process, expected_message: &str) {
        let (is_successful, log) = (migration.terminate(WAIT_TIMEOUT), self.take_migration_log());
        assert!(!is_successful && log.contains(expected_message), "{log}");
    }

    #[track_caller]
    pub(super) fn assert_migration_is_refused(
        &self,
        source: &Valkey,
        flags: &[&str],
        expected_message: &str,
    ) {
        let path = self.directory.path().join("log");
        let _migration =
            Process::spawn_logged(create_migrate_command(source, &self.cluster, flags), &path)
                .unwrap();
        let remove_notices = |log: String| {
            String::from_iter(
                log.split_inclusive('\n').filter(|line| !line.starts_with("Set notify")),
            )
        };
        wait_until("the migration prints a line", || {
            remove_notices(std::fs::read_to_string(&path).unwrap()).ends_with('\n')
        });
        let log = remove_notices(self.take_migration_log());
        assert!(log.starts_with("error") && log.contains(expected_message), "{log}");
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn resume_is_refused_if_one_source_node_has_lost_its_keys() {
    let (sources, fixture) = (Valkey::start_cluster(), Fixture::start());
    let writes = (0..10_000).map(|index| vec!["SET".into(), index.to_string(), "value".into()]);
    Client::for_valkey(&sources.each_ref().map(|source| source.address))
        .run_commands(&Vec::from_iter(writes));
    drop(fixture.start_migration(&sources[0], &[]));
    fixture.take_migration_log();
    sources[1].execute("FLUSHALL");
    fixture.assert_migration_is_refused(&sources[0], &["--resume"], "pass --accept-removals");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(10_000));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn open_or_moved_slot_stops_the_migration() {
    let (sources, fixture) = (Valkey::start_cluster(), Fixture::start());
    let node_id = sources[1].execute("CLUSTER MYID").as_text().unwrap().to_owned();
    sources[0].execute(&format!("CLUSTER SETSLOT 7 MIGRATING {node_id}"));
    fixture.assert_migration_is_refused(&sources[1], &[], "moving a slot");
    sources[0].execute("CLUSTER SETSLOT 7 STABLE");
    let migration = fixture.start_migration(&sources[0], &[]);
    for source in sources.iter().rev() {
        source.execute(&format!("CLUSTER SETSLOT 7 NODE {node_id}"));
    }
    fixture.assert_cutover_fails(migration, "moved a slot");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn promoted_replica_stops_the_migration() {
    let (primary, replica, fixture) =
        (Valkey::start(&["--repl-diskless-sync-delay", "0"]), Valkey::start(&[]), Fixture::start());
    let has_replica =
        || primary.execute("INFO replication").as_text().unwrap().contains("state=online");
    replica.execute(&format!("REPLICAOF 127.0.0.1 {}", primary.address.port()));
    wait_until("the replica is attached", has_replica);
    fixture.assert_migration_is_refused(&replica, &[], "it is a replica");
    let migration = fixture.start_migration(&primary, &[]);
    replica.execute("REPLICAOF NO ONE");
    wait_until("the replica is detached", || !has_replica());
    fixture.assert_cutover_fails(migration, "as in a failover");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn dropped_rows_are_reported_before_the_cutover() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    source.execute("MSET {a}deleted 1 {a}kept 2");
    source.execute("XADD stream * a 1");
    fixture.run_command("DEL {a}deleted");
    let expected = "except 1 rows and 0 fields that were deleted in the cluster (see --source-time), and 1 rows";
    fixture.assert_cutover_fails(fixture.start_migration(&source, &[]), expected);
    fixture.run_command("FLUSHALL");
    fixture.assert_migration_is_refused(&source, &[], "because of a FLUSHALL");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn fields_keep_their_order() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    source.execute("HSET hash z 1 a 2 m 3");
    assert!(fixture.start_migration(&source, &[]).terminate(WAIT_TIMEOUT));
    let fields: Vec<String> = redis::from_redis_value(fixture.run_command("HKEYS hash")).unwrap();
    assert_eq!(fields, ["z", "a", "m"]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn outage_lengthens_no_ttl() {
    const EXPIRY_MS: i64 = 4_000_000_000_000;
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let migration = fixture.start_migration(&source, &[]);
    fixture.cluster.store.set_faults(json!([{"fault": "unavailable", "methods": ["PUT"]}]));
    // Each value fills a chunk, so the last row waits for the commit of the first.
    let mut writes = redis::pipe();
    for index in 0..3 {
        writes.cmd("SET").arg((format!("{{tag}}{index}"), "v".repeat(4 << 20), "PXAT", EXPIRY_MS));
    }
    writes
        .atomic()
        .exec(&mut redis::Client::open(format!("redis://{}", source.address)).unwrap())
        .unwrap();
    std::thread::sleep(Duration::from_secs(3));
    fixture.cluster.store.set_faults(json!([]));
    assert!(migration.terminate(WAIT_TIMEOUT), "{}", fixture.take_migration_log());
    let expiry_ms: i64 =
        redis::from_redis_value(fixture.run_command("PEXPIRETIME {tag}2")).unwrap();
    assert!(expiry_ms.abs_diff(EXPIRY_MS) < 1000, "{expiry_ms}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn source_with_several_databases_must_name_one() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    source.execute("SET key 1");
    source.execute("MOVE key 1");
    fixture.assert_migration_is_refused(&source, &[], "also has keys in db1");
    let (url, address) = (format!("redis://{}/0", source.address), fixture.cluster.get_address(0));
    run_to_success(create_command().args([
        "migrate",
        "--compare",
        "--from",
        &url,
        "--address",
        &address,
    ]));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn followed_deletes_block_an_older_export_but_not_the_source() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let keys = ["deleted", "reduced", "recreated", "refilled"];
    keys.iter().for_each(|key| _ = source.execute(&format!("HSET {key} a 1 b 2")));
    let migration = fixture.start_migration(&source, &[]);
    fixture.run_export();
    for (command, expected_fields) in [
        ("DEL deleted", ""),
        ("HDEL reduced a", "b=2"),
        ("DEL recreated", ""),
        ("HSET recreated a 3", "a=3"),
        ("HDEL refilled a", "b=2"),
        ("HSET refilled a 3", "a=3 b=2"),
    ] {
        source.execute(command);
        let key = command.split(' ').nth(1).unwrap();
        wait_until(command, || read_hash(&mut connect(&fixture.cluster), key) == expected_fields);
    }
    assert!(migration.terminate(WAIT_TIMEOUT));
    fixture.assert_import_fails("export", "may have missed deletes");
    fixture.run_import("export --accept-lost-deletes");
    fixture.assert_hash("deleted", "");
    fixture.assert_hash("reduced", "b=2");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn changes_are_tracked_before_the_removals_are_counted() {
    let (source, fixture) = (
        Valkey::start(&["--slowlog-log-slower-than", "0", "--slowlog-max-len", "100000"]),
        Fixture::start(),
    );
    source.execute("SET key 1");
    fixture.run_command("SET key 1");
    drop(fixture.start_migration(&source, &["--resume"]));
    let mut connection = redis::Client::open(format!("redis://{}", source.address)).unwrap();
    let entries: Vec<(u64, u64, u64, Vec<String>, String, String)> =
        redis::cmd("SLOWLOG").arg(("GET", -1)).query(&mut connection).unwrap();
    let mut commands = entries.iter().rev().map(|entry| &*entry.3[0]);
    assert_eq!(commands.find(|name| ["SUBSCRIBE", "EXISTS"].contains(name)), Some("SUBSCRIBE"));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn download_of_an_rdb_file_is_no_failover() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let has_replica = || source.execute("INFO replication").as_text().unwrap().contains("port=0");
    let mut download = TcpStream::connect(source.address).unwrap();
    download.write_all(b"SYNC\r\n").unwrap();
    wait_until("the download starts", has_replica);
    let migration = fixture.start_migration(&source, &[]);
    drop(download);
    wait_until("the download ends", || !has_replica());
    assert!(migration.terminate(WAIT_TIMEOUT), "{}", fixture.take_migration_log());
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn resume_from_an_older_copy_of_the_source_restores_no_followed_delete() {
    let (source, older_copy, fixture) = (Valkey::start(&[]), Valkey::start(&[]), Fixture::start());
    for server in [&source, &older_copy] {
        server.execute("HSET deleted a 1");
    }
    let migration = fixture.start_migration(&source, &[]);
    source.execute("DEL deleted");
    assert!(migration.terminate(WAIT_TIMEOUT));
    fixture.take_migration_log();
    let migration = fixture.start_migration(&older_copy, &["--resume"]);
    fixture.assert_hash("deleted", "");
    fixture.assert_cutover_fails(migration, "If the source has lost no write");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn rename_in_an_older_copy_of_the_source_restores_no_followed_delete() {
    let (source, older_copy, fixture) = (Valkey::start(&[]), Valkey::start(&[]), Fixture::start());
    for server in [&source, &older_copy] {
        for key in ["key", "field", "slow"] {
            server.execute(&format!("HSET {key} a 1 b 2"));
        }
    }
    let migration = fixture.start_migration(&source, &[]);
    source.execute("DEL key slow");
    source.execute("HDEL field a");
    assert!(migration.terminate(WAIT_TIMEOUT));
    fixture.take_migration_log();
    let migration = fixture.start_migration(&older_copy, &["--resume"]);
    let mut renames = redis::pipe();
    for key in ["key", "field"] {
        renames.rename(key, "temporary").rename("temporary", key);
    }
    let mut connection = redis::Client::open(format!("redis://{}", older_copy.address)).unwrap();
    renames.rename("slow", "temporary").atomic().exec(&mut connection).unwrap();
    wait_until("the rename is copied", || {
        !read_hash(&mut connect(&fixture.cluster), "temporary").is_empty()
    });
    older_copy.execute("RENAME temporary slow");
    fixture.assert_cutover_fails(migration, "the two sides differ");
    let rows = ["key", "field", "slow"].map(|key| read_hash(&mut connect(&fixture.cluster), key));
    assert_eq!(rows, ["", "b=2", ""]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn source_may_close_idle_connections() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    source.execute("SET key 1");
    let mut migration = fixture.start_migration(&source, &[]);
    source.execute("CONFIG SET timeout 1");
    // The round waits for its commit, so every connection but the subscriber's becomes idle.
    fixture.cluster.store.set_faults(json!([{"fault": "unavailable", "methods": ["PUT"]}]));
    source.execute("SET key 2");
    wait_until("the source closes the idle connections", || {
        source.execute("CLIENT LIST TYPE normal").as_text().unwrap().lines().count() == 1
    });
    source.execute("CONFIG SET timeout 0");
    fixture.cluster.store.set_faults(json!([]));
    source.execute("SET key 3");
    migration.check_running().unwrap();
    let (is_successful, log) = (migration.terminate(WAIT_TIMEOUT), fixture.take_migration_log());
    assert!(is_successful && !log.contains("warning"), "{log}");
}
