//! Imports whose transactions exceed a limit of the server.

use super::{Fixture, create_import, format_summary};
use crate::harness::{Cluster, Process, wait_until};

#[test]
fn many_updates_of_a_large_hash_are_imported_in_order() {
    let fixture = Fixture::start();
    fixture.run_command(&format!("HSET row large {}", "v".repeat(4 << 20)));
    let rows: String = (1..=1100).map(|count| format!("row,{count}\n")).collect();
    fixture.write_file("rows.csv", format!("key,count\n{rows}"));
    assert_eq!(fixture.run_import("rows.csv"), format_summary(1100, 0, 0));
    assert_eq!(fixture.run_command("HGET row count"), redis::Value::BulkString(b"1100".into()));
}

#[test]
fn resumed_import_does_not_repeat_a_split_transaction() {
    let fixture = Fixture::start();
    let rows: String = (1..=1100).map(|count| format!("row,{count},old\n")).collect();
    fixture.write_file("rows.csv", format!("key,count,v\n{rows}"));
    fixture.run_command(&format!("HSET row blob {}", "v".repeat(4 << 20)));
    // The rate limit delays the end of the chunk by 1,100 seconds.
    let arguments = "rows.csv --max-rate 1";
    let command = create_import(&fixture.cluster, fixture.directory.path(), arguments);
    let mut import = Process::spawn(command).unwrap();
    wait_until("the last row is applied", || {
        fixture.run_command("HGET row count") == redis::Value::BulkString(b"1100".into())
    });
    import.child.kill().unwrap();
    import.child.wait().unwrap();
    fixture.run_command("HSET row blob small v new");
    let summary = fixture.run_import("rows.csv");
    fixture.assert_hash("row", "blob=small count=1100 v=new");
    assert_eq!(summary, format_summary(1100, 0, 0));
}

#[test]
fn rows_whose_keys_have_deleted_fields_and_exceed_the_write_queue_are_imported() {
    const ROW_COUNT: usize = 48;
    let cluster = Cluster::start(1, 1, "--write-queue-limit 16MiB");
    let fixture = Fixture { cluster, directory: tempfile::tempdir().unwrap() };
    let (mut client, value) = (fixture.cluster.create_client(), "v".repeat(1 << 20));
    for index in 0..ROW_COUNT {
        let key = format!("{{tag}}{index}");
        client.run_command(&["HDEL", &key, "a"]);
        client.run_command(&["HSET", &key, "b", &value]);
    }
    // This flushes the rows, so that they leave the memory.
    fixture.run_tool("snapshot create");
    let rows: String = (0..ROW_COUNT).map(|index| format!("{{tag}}{index},1,1\n")).collect();
    fixture.write_file("rows.csv", format!("key,a,b\n{rows}"));
    assert_eq!(fixture.run_import("rows.csv --replace"), format_summary(ROW_COUNT, 0, ROW_COUNT));
    fixture.assert_hash("{tag}7", "b=1");
}
