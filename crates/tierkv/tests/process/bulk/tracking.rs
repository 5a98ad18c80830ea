//! The writes that `TIERKV INGEST TRACK` finds since the start of an importer.

use std::io::Write;
use std::process::Stdio;

use super::{Fixture, connect, create_import, read_hash};
use crate::harness::wait_until;

fn run_direct_command(fixture: &Fixture, command: &str) -> redis::Value {
    let url = format!("redis://{}", fixture.cluster.get_address(0));
    let mut client = redis::Client::open(url).unwrap().get_connection().unwrap();
    redis::cmd("CLIENT").arg("ROUTING").arg("DIRECT").exec(&mut client).unwrap();
    redis::Cmd::new().arg(Vec::from_iter(command.split(' '))).query(&mut client).unwrap()
}

#[test]
fn track_records_the_earlier_writes_of_clients_but_not_the_rows_of_another_import() {
    let mut fixture = Fixture::start();
    let mut connection = connect(&fixture.cluster);
    // The hash tag `b` is in namespace 0.
    run_direct_command(&fixture, "TIERKV INGEST TRACK 0 1 1000000000000");
    let (_, since_us, _): (String, u64, u64) =
        redis::from_redis_value(run_direct_command(&fixture, "TIERKV INGEST CLOCK 0")).unwrap();
    let (row, write) = ("IMPORT KEY 0 JOB 1 MERGE a 1", "HSET KEY b 1");
    let cases: [(&[&str], bool); 10] = [
        (&[row], false),
        (&["MULTI", row, row, "EXEC"], false),
        (&[write], true),
        (&[write, row], true),
        (&[row, write], true),
        (&["MULTI", write, row, "EXEC"], true),
        (&["MULTI", row, write, "EXEC"], true),
        (&["MULTI", row, "HINCRBY KEY a 1", "EXEC"], true),
        (&["MULTI", "IMPORT {b}other 0 JOB 1 MERGE a 1", write, "EXEC"], true),
        (&["IMPORT KEY 0 MERGE b 1"], true),
    ];
    // A pipeline puts the commands of a key into one batch.
    let mut pipeline = redis::pipe();
    for (index, (commands, _)) in cases.iter().enumerate() {
        for command in *commands {
            let command = command.replace("KEY", &format!("{{b}}{index}"));
            pipeline.add_command(redis::Cmd::new().arg(Vec::from_iter(command.split(' '))).clone());
        }
    }
    pipeline.exec(&mut connection).unwrap();
    run_direct_command(&fixture, &format!("TIERKV INGEST TRACK 0 2 {since_us}"));

    // A bulk import omits the keys of both kinds.
    let (_, ingest_id, _): (String, u64, u64) =
        redis::from_redis_value(run_direct_command(&fixture, "TIERKV INGEST BEGIN 0 3 0")).unwrap();
    let reply =
        run_direct_command(&fixture, &format!("TIERKV INGEST WRITES 0 {ingest_id} {since_us}"));
    let bytes: Vec<u8> = redis::from_redis_value(reply).unwrap();
    assert_eq!(std::collections::BTreeSet::from_iter(bytes.chunks(8)).len(), cases.len() + 1);

    fixture.cluster.kill_all_nodes();
    fixture.cluster.start_all_nodes();
    for (index, (commands, is_withheld)) in cases.into_iter().enumerate() {
        let reply =
            run_direct_command(&fixture, &format!("IMPORT {{b}}{index} 0 JOB 2 MERGE a 5 b 5"));
        assert_eq!(reply, redis::Value::Int(if is_withheld { -4 } else { 0 }), "{commands:?}");
    }
}

#[test]
fn import_restores_no_key_or_field_that_was_rewritten_and_has_expired() {
    for is_bulk in [false, true] {
        let fixture = Fixture::start();
        let arguments = match is_bulk {
            true => fixture.format_bulk_arguments("- --format csv --replace"),
            false => "- --format csv".into(),
        };
        let mut command = create_import(&fixture.cluster, fixture.directory.path(), &arguments);
        let mut import = command.stdin(Stdio::piped()).spawn().unwrap();
        let state_file = fixture.directory.path().join("tierkv-import-state.json");
        wait_until("the import has started", || state_file.exists());
        for command in [
            "HSET key score new",
            "PEXPIRE key 1",
            "HSET field score new other 1",
            "HPEXPIRE field 1 FIELDS 1 score",
        ] {
            fixture.run_command(command);
        }
        wait_until("the expiry", || {
            read_hash(&mut connect(&fixture.cluster), "field") == "other=1"
        });
        import
            .stdin
            .take()
            .unwrap()
            .write_all(b"key,score\nkey,old\nfield,old\nother,old\n")
            .unwrap();
        // Only a plain import reports the rows that it withholds.
        assert_eq!(import.wait().unwrap().success(), is_bulk);
        fixture.assert_hash("key", "");
        fixture.assert_hash("field", "other=1");
        fixture.assert_hash("other", "score=old");
    }
}
