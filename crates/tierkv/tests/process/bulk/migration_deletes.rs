//! Which removals in the source of `tierkv migrate` count as deletes for a later import.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::mpsc::{Sender, channel};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use rustix::process::Signal;
use tierkv_testkit::client::Reply;
use tierkv_testkit::valkey::Valkey;

use super::migration::start_migration;
use super::{Fixture, connect, read_hash};
use crate::harness::{Process, WAIT_TIMEOUT, create_command, wait_until};

pub(super) fn run_commands(source: &Valkey, commands: &[&str]) {
    for command in commands {
        assert!(!matches!(source.execute(command), Reply::Error(_)), "{command}");
    }
}

/// Ends `migration`, which reads no key between the changes of `change_source`.
pub(super) fn finish_migration(
    fixture: &Fixture,
    mut migration: Process,
    change_source: impl FnOnce(),
) {
    migration.send_signal(Signal::STOP);
    change_source();
    migration.send_signal(Signal::CONT);
    let (is_successful, log) = (migration.terminate(WAIT_TIMEOUT), fixture.take_migration_log());
    assert!(is_successful, "{log}");
}

/// Merges `a=old b=old` into each key, and asserts the resulting fields. It ignores the floor.
#[track_caller]
fn assert_older_import(fixture: &Fixture, expected_rows: &[(&str, &str)]) {
    let rows = String::from_iter(expected_rows.iter().map(|(key, _)| format!("{key},old,old\n")));
    fixture.write_file("rows.csv", format!("key,a,b\n{rows}"));
    fixture.run_import("rows.csv --accept-lost-deletes --max-dropped-percent 100");
    let read_row = |key| (key, read_hash(&mut connect(&fixture.cluster), key));
    let actual = Vec::from_iter(expected_rows.iter().map(|(key, _)| read_row(*key)));
    let expected = expected_rows.iter().map(|(key, fields)| (*key, fields.to_string()));
    assert_eq!(actual, Vec::from_iter(expected));
}

fn wait_for_absence(source: &Valkey, key: &str) {
    wait_until(key, || source.execute(&format!("EXISTS {key}")) == Reply::Integer(0));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn delete_counts_whatever_the_state_of_its_copy() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    for key in
        ["expiring", "reduced", "recreated", "refilled", "renamed", "past", "rewritten", "lasting"]
    {
        source.execute(&format!("HSET {key} a 1 b 2"));
    }
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        // The copies have missed a renewal of their TTLs.
        fixture.run_command("PEXPIRE expiring 900");
        fixture.run_command("PEXPIRE reduced 900");
        run_commands(&source, &["DEL expiring", "HDEL reduced a", "HDEL lasting a"]);
        run_commands(&source, &["HSET uncopied a 1", "UNLINK uncopied"]);
        run_commands(&source, &["HSET uncopied-field a 1 b 2", "HDEL uncopied-field a"]);
        run_commands(&source, &["DEL recreated", "HSET recreated a 3 b 3"]);
        run_commands(&source, &["HDEL refilled a", "HSET refilled a 3"]);
        run_commands(&source, &["RENAME renamed other", "EXPIRE past 0"]);
        run_commands(&source, &["EXPIRE rewritten 0", "HSET rewritten a 3 b 3"]);
    });
    assert!(!read_hash(&mut connect(&fixture.cluster), "reduced").contains("a="));
    fixture.run_command("IMPORT reduced 0 ACCEPTLOST MERGE a old");
    fixture.assert_hash("reduced", "b=2");
    let expected_rows = [
        ("expiring", ""),
        ("lasting", "b=old"),
        ("uncopied", ""),
        ("uncopied-field", "b=2"),
        ("recreated", "a=3 b=3"),
        ("refilled", "a=3 b=2"),
        ("renamed", ""),
        ("past", ""),
        ("rewritten", "a=3 b=3"),
    ];
    assert_older_import(&fixture, &expected_rows);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn hdel_of_a_rewritten_field_counts_although_another_field_expires() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET key a 1 b 2 lock 1"]);
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        run_commands(&source, &["HDEL key a", "HSET key a 3", "HPEXPIRE key 0 FIELDS 1 lock"]);
    });
    assert_older_import(&fixture, &[("key", "a=3 b=2")]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn del_after_a_field_expiry_counts_unlike_the_expiry_of_the_last_field() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET deleted a 1 lock 1", "HSETEX expired EX 1000 FIELDS 1 a 1"]);
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        // In a transaction, no invalidation message separates the two events.
        let mut connection = redis::Client::open(format!("redis://{}", source.address)).unwrap();
        let mut writes = redis::pipe();
        writes.atomic().cmd("HPEXPIRE").arg(("deleted", 0, "FIELDS", 1, "lock")).del("deleted");
        writes.hset("deleted", "a", 3).exec(&mut connection).unwrap();
        fixture.run_command("HPEXPIRE expired 1 FIELDS 1 a");
        run_commands(&source, &["HPEXPIRE expired 1 FIELDS 1 a"]);
        wait_for_absence(&source, "expired");
        run_commands(&source, &["HSET expired a 3"]);
    });
    assert_older_import(&fixture, &[("deleted", "a=3"), ("expired", "a=old b=old")]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn expiry_eviction_and_changes_of_another_database_are_no_deletes() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET evicted a 1", "EXPIRE evicted 1000"]);
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        run_commands(&source, &["CONFIG SET maxmemory-policy volatile-lru maxmemory 1"]);
        wait_for_absence(&source, "evicted");
        run_commands(&source, &["CONFIG SET maxmemory 0", "SET expired 1 PX 1"]);
        run_commands(&source, &["HSETEX expired-field PX 50 FIELDS 1 a 1"]);
        wait_for_absence(&source, "expired");
        wait_for_absence(&source, "expired-field");
        let mut other_database =
            redis::Client::open(format!("redis://{}/1", source.address)).unwrap();
        let mut writes = redis::pipe();
        writes.set("other-database", 1).del("other-database").exec(&mut other_database).unwrap();
    });
    let keys = ["evicted", "expired", "expired-field", "other-database"];
    assert_older_import(&fixture, &keys.map(|key| (key, "a=old b=old")));
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn copy_keeps_no_old_value_of_data_that_was_rewritten_and_has_expired() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET key a old", "HSET field a old b old"]);
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        run_commands(
            &source,
            &["HSETEX field PX 1 FIELDS 1 a new", "HSET key a new", "PEXPIRE key 2"],
        );
        wait_for_absence(&source, "key");
    });
    fixture.assert_hash("key", "");
    fixture.assert_hash("field", "b=old");
    assert_older_import_is_refused(&fixture);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn removal_without_an_event_counts_as_a_delete() {
    let (source, fixture) = (Valkey::start(&["--rename-command", "CONFIG", ""]), Fixture::start());
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        run_commands(&source, &["HSET uncopied a 1", "DEL uncopied"]);
    });
    assert_older_import(&fixture, &[("uncopied", "")]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn events_of_other_subscribers_are_not_changed() {
    let (source, fixture) = (Valkey::start(&["--notify-keyspace-events", "Ex"]), Fixture::start());
    fixture.assert_migration_is_refused(
        &source,
        &[],
        "run CONFIG SET notify-keyspace-events xEEghxe",
    );
    run_commands(&source, &["CONFIG SET notify-keyspace-events xEEghxe"]);
    let migration = fixture.start_migration(&source, &[]);
    run_commands(&source, &["CONFIG SET notify-keyspace-events Ex"]);
    fixture.assert_cutover_fails(migration, "no longer includes");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn events_are_disabled_again_unless_another_migration_needs_them() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let read_setting = || source.execute("CONFIG GET notify-keyspace-events");
    let original_setting = read_setting();
    finish_migration(&fixture, fixture.start_migration(&source, &[]), || {});
    assert_eq!(read_setting(), original_setting);
    let first = fixture.start_migration(&source, &["--prefix", "a"]);
    fixture.take_migration_log();
    let second = fixture.start_migration(&source, &["--prefix", "b"]);
    assert!(first.terminate(WAIT_TIMEOUT));
    finish_migration(&fixture, second, || {});
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn resume_from_the_same_process_copies_a_recreated_key() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET recreated a 1"]);
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || run_commands(&source, &["DEL recreated"]));
    run_commands(&source, &["HSET recreated a 2"]);
    finish_migration(&fixture, fixture.start_migration(&source, &["--resume"]), || {});
    fixture.assert_hash("recreated", "a=2");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn trusted_source_restores_its_own_keys_but_no_erased_one() {
    let (source, successor, fixture) = (Valkey::start(&[]), Valkey::start(&[]), Fixture::start());
    for server in [&source, &successor] {
        run_commands(server, &["HSET recreated a 1", "HSET erased a 1"]);
    }
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || run_commands(&source, &["DEL recreated"]));
    fixture.run_command("ERASE erased");
    fixture.assert_cutover_fails(
        fixture.start_migration(&successor, &["--resume"]),
        "pass --trust-source",
    );
    let migration = fixture.start_migration(&successor, &["--resume", "--trust-source"]);
    fixture.assert_cutover_fails(migration, "Only in the source: 1");
    fixture.assert_hash("recreated", "a=1");
    fixture.assert_hash("erased", "");
}

/// Returns the address of a proxy, and a channel of commands. Each runs in the source just before
/// the next HPTTL, which follows the read of a hash's fields. A reply with the text `delayed` takes 3 s.
fn start_injecting_proxy(source_address: SocketAddr) -> (SocketAddr, Sender<&'static str>) {
    let listener = TcpListener::bind((source_address.ip(), 0)).unwrap();
    let (address, (sender, commands)) = (listener.local_addr().unwrap(), channel::<&str>());
    let commands = Arc::new(Mutex::new(commands));
    std::thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(source_address).unwrap();
            let (mut input, mut output) =
                (server.try_clone().unwrap(), client.try_clone().unwrap());
            std::thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let length @ 1.. = input.read(&mut buffer)? {
                    if String::from_utf8_lossy(&buffer[..length]).contains("\r\ndelayed\r\n") {
                        std::thread::sleep(Duration::from_secs(3));
                    }
                    output.write_all(&buffer[..length])?;
                }
                std::io::Result::Ok(())
            });
            let commands = commands.clone();
            std::thread::spawn(move || {
                let mut buffer = vec![0; 1 << 16];
                while let Ok(length @ 1..) = client.read(&mut buffer) {
                    if String::from_utf8_lossy(&buffer[..length]).contains("\r\nFIELDS\r\n")
                        && let Ok(command) = commands.lock().unwrap().try_recv()
                    {
                        let mut source =
                            redis::Client::open(format!("redis://{source_address}")).unwrap();
                        redis::Cmd::new()
                            .arg(Vec::from_iter(command.split(' ')))
                            .exec(&mut source)
                            .unwrap();
                    }
                    server.write_all(&buffer[..length]).unwrap();
                }
                server.shutdown(Shutdown::Both)
            });
        }
    });
    (address, sender)
}

fn start_proxied_migration(fixture: &Fixture, source: &Valkey) -> (Process, Sender<&'static str>) {
    let (proxy_address, injected_commands) = start_injecting_proxy(source.address);
    let mut command = create_command();
    command.args(["migrate", "--from", &format!("redis://{proxy_address}")]);
    command.args(["--address", &fixture.cluster.get_address(0)]);
    (start_migration(command, &fixture.directory.path().join("log")), injected_commands)
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn slow_reply_lengthens_no_ttl() {
    const EXPIRY_MS: i64 = 4_000_000_000_000;
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    source.execute(&format!("SET key delayed PXAT {EXPIRY_MS}"));
    let _migration = start_proxied_migration(&fixture, &source);
    let expiry_ms: i64 = redis::from_redis_value(fixture.run_command("PEXPIRETIME key")).unwrap();
    assert!(expiry_ms.abs_diff(EXPIRY_MS) < 1000, "{expiry_ms}");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn removal_during_the_read_of_its_key_counts_exactly() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    let cases = [
        ("hdel", "HDEL hdel a", "b=3", "b=old"),
        ("field", "HPEXPIRE field 0 FIELDS 1 a", "b=3", "b=old"),
        ("key", "PEXPIRE key 0", "", ""),
    ];
    cases.iter().for_each(|(key, ..)| run_commands(&source, &[&format!("HSET {key} a 1 b 2")]));
    let (migration, injected_commands) = start_proxied_migration(&fixture, &source);
    for (key, removal, expected_copy, _) in cases {
        injected_commands.send(removal).unwrap();
        run_commands(&source, &[&format!("HSET {key} b 3")]);
        wait_until(removal, || read_hash(&mut connect(&fixture.cluster), key) == expected_copy);
    }
    // Twelve consecutive reads overlap an HDEL.
    let fields = String::from_iter((0..12).map(|index| format!(" f{index} 1")));
    run_commands(&source, &[&format!("HSET busy a 1{fields}")]);
    wait_until("the copy", || !read_hash(&mut connect(&fixture.cluster), "busy").is_empty());
    for index in 0..12 {
        injected_commands.send(format!("HDEL busy f{index}").leak()).unwrap();
    }
    run_commands(&source, &["HSET busy a 2"]);
    wait_until("the HDELs", || read_hash(&mut connect(&fixture.cluster), "busy") == "a=2");
    finish_migration(&fixture, migration, || {});
    assert_older_import(&fixture, &cases.map(|(key, _, _, expected)| (key, expected)));
    fixture.run_command(&format!("IMPORT busy 0 ACCEPTLOST MERGE{fields}"));
    assert_older_import(&fixture, &[("busy", "a=old b=old")]);
}

#[track_caller]
fn assert_older_import_is_refused(fixture: &Fixture) {
    fixture.write_file("rows.csv", "key,a,b\nkey,old,old\n");
    fixture.assert_import_fails("rows.csv", "`tierkv migrate` may have missed deletes");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn delete_before_a_resume_counts_if_its_copy_has_expired() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET key a 1"]);
    finish_migration(&fixture, fixture.start_migration(&source, &[]), || {});
    fixture.run_command("PEXPIRE key 100");
    run_commands(&source, &["DEL key"]);
    wait_until("the copy expires", || read_hash(&mut connect(&fixture.cluster), "key").is_empty());
    finish_migration(&fixture, fixture.start_migration(&source, &["--resume"]), || {});
    assert_older_import_is_refused(&fixture);
    fixture.assert_hash("key", "");
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn killed_resume_refuses_older_imports_but_no_later_migration() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET key a 1", "HSET erased a 1"]);
    finish_migration(&fixture, fixture.start_migration(&source, &[]), || {});
    run_commands(&source, &["DEL key", "HSET key a 2"]);
    drop(fixture.start_migration(&source, &["--resume"]));
    fixture.take_migration_log();
    assert_older_import_is_refused(&fixture);
    fixture.run_command("ERASE erased");
    run_commands(&source, &["HSET key a 3"]);
    let migration = fixture.start_migration(&source, &["--resume"]);
    fixture.assert_cutover_fails(migration, "Only in the source: 1");
    fixture.assert_hash("key", "a=3");
    fixture.assert_hash("erased", "");
}

pub(super) fn fetch_time_ms(fixture: &Fixture) -> u64 {
    let (seconds, microseconds): (u64, u64) =
        redis::from_redis_value(fixture.run_command("TIME")).unwrap();
    seconds * 1000 + microseconds / 1000
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn ambiguous_removal_refuses_imports_from_before_the_cutover() {
    for commands in [
        &["HPEXPIRE key 0 FIELDS 1 a", "HSET key a 3"][..],
        &["HDEL key a b", "HSET key a 3"],
        &["HSET uncopied a 1", "EXPIRE uncopied 0"],
    ] {
        let (source, fixture) = (Valkey::start(&[]), Fixture::start());
        run_commands(&source, &["HSET key a 1 b 2 c 3"]);
        let (migration, mut time_ms) = (fixture.start_migration(&source, &[]), 0);
        finish_migration(&fixture, migration, || {
            time_ms = fetch_time_ms(&fixture);
            run_commands(&source, commands);
        });
        assert_older_import_is_refused(&fixture);
        let mut import = redis::cmd("IMPORT");
        import.arg(("key", time_ms, "MERGE", "a", "old"));
        let error = import.exec(&mut connect(&fixture.cluster)).unwrap_err();
        assert_eq!(error.code(), Some("LOSTDELETES"), "{commands:?}");
        fixture.run_command(&format!("IMPORT key {} MERGE a new", fetch_time_ms(&fixture)));
    }
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn ambiguous_event_delays_no_read_of_a_deleted_state() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET key a 1 b 2", "HSET reduced a 1 b 2"]);
    let migration = fixture.start_migration(&source, &[]);
    run_commands(&source, &["HPEXPIRE key 0 FIELDS 1 a", "HDEL reduced a", "HSET unrelated a 1"]);
    wait_until("a later key", || read_hash(&mut connect(&fixture.cluster), "unrelated") == "a=1");
    run_commands(&source, &["HSET key a 3", "HSET reduced a 3"]);
    finish_migration(&fixture, migration, || {});
    assert_older_import(&fixture, &[("key", "a=3 b=old"), ("reduced", "a=3 b=old")]);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn unambiguous_deletes_leave_the_floor() {
    let (source, fixture) = (Valkey::start(&[]), Fixture::start());
    run_commands(&source, &["HSET key a 1", "HSET other a 1"]);
    let migration = fixture.start_migration(&source, &[]);
    finish_migration(&fixture, migration, || {
        run_commands(&source, &["HDEL key a", "HSET key b 2", "DEL other"]);
    });
    assert_eq!(fixture.run_command("IMPORT key 0 MERGE a old"), redis::Value::Int(-1));
}
