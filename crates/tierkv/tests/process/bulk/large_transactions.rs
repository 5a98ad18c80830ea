//! Imports whose transactions exceed a limit of the server.

use super::{Fixture, format_summary};

#[test]
fn many_updates_of_a_large_hash_are_imported_in_order() {
    let fixture = Fixture::start();
    fixture.run_command(&format!("HSET row large {}", "v".repeat(4 << 20)));
    let rows: String = (1..=1100).map(|count| format!("row,{count}\n")).collect();
    fixture.write_file("rows.csv", format!("key,count\n{rows}"));
    assert_eq!(fixture.run_import("rows.csv"), format_summary(1100, 0, 0));
    assert_eq!(fixture.run_command("HGET row count"), redis::Value::BulkString(b"1100".into()));
}
