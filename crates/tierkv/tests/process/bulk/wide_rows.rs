//! Rows with more fields than one command takes as separate arguments.

use redis::Value;

use super::{Fixture, format_summary};

fn write_wide_row(fixture: &Fixture, field_count: usize, value: &str) {
    let members: String = (0..field_count).map(|index| format!(",\"{index:x}\":{value}")).collect();
    fixture.write_file("rows.jsonl", format!("{{\"key\":\"card\"{members}}}"));
}

#[test]
fn hash_of_a_million_fields_fits_the_buffers_of_a_small_node() {
    let fixture = Fixture::start();
    write_wide_row(&fixture, 1_100_000, "\"\"");
    assert_eq!(fixture.run_import("rows.jsonl --replace"), format_summary(1, 0, 0));
    write_wide_row(&fixture, 200_000, "null");
    fixture.run_import("rows.jsonl");
    assert_eq!(fixture.run_command("HLEN card"), Value::Int(900_000));
}

#[test]
fn refused_wide_row_changes_nothing() {
    let fixture = Fixture::start();
    fixture.run_command(&format!("HSET card large {}", "x".repeat(12 << 20)));
    write_wide_row(&fixture, 200_000, "12345678901234567890");
    fixture.assert_import_fails("rows.jsonl", "rows.jsonl:1");
    assert_eq!(fixture.run_command("HLEN card"), Value::Int(1));
}
