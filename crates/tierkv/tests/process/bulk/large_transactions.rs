//! Imports whose transactions exceed a limit of the server.

use super::{Fixture, create_import, format_summary};
use crate::harness::{Process, wait_until};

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
