//! Parquet files that PyArrow wrote. `fixtures/generate.py` has their values.

use super::Fixture;

fn read_fixture(name: &str) -> Vec<u8> {
    let directory = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/process/bulk/fixtures");
    std::fs::read(format!("{directory}/{name}.parquet")).unwrap()
}

fn start_with_file(name: &str) -> Fixture {
    let fixture = Fixture::start();
    fixture.write_file("rows.parquet", read_fixture(name));
    fixture
}

#[test]
fn int96_timestamps_keep_their_range_and_precision() {
    let fixture = start_with_file("int96");
    fixture.run_import("rows.parquet");
    fixture.assert_hash(
        "a",
        r#"nested=[{"time":"9999-12-31T00:00:00"}] precise=2023-11-14T22:13:20.123456789 time=9999-12-31T00:00:00"#,
    );
    fixture.assert_hash("b", "time=0001-01-01T00:00:00");
}

#[test]
fn page_with_a_wrong_checksum_is_refused() {
    let fixture = start_with_file("page_checksum");
    fixture.run_import("rows.parquet");
    let mut bytes = read_fixture("page_checksum");
    let offset = bytes.windows(7).position(|window| window == b"1000000").unwrap();
    bytes[offset] = b'9';
    fixture.write_file("rows.parquet", bytes);
    fixture.assert_import_fails("rows.parquet", "checksum");
    fixture.assert_hash("a", "amount=1000000");
}

#[test]
fn uuids_become_text() {
    const UUID: &str = "11111111-2222-3333-4444-555555555555";
    let fixture = start_with_file("uuid");
    fixture.run_import("rows.parquet");
    fixture.assert_hash(UUID, &format!("list=[\"{UUID}\"]"));
}

#[test]
fn float_key_becomes_an_integer_only_if_it_is_exact() {
    let fixture = start_with_file("float_key");
    fixture
        .assert_import_fails("rows.parquet", "rows.parquet:2: the key column \"key\" is a float");
    fixture.assert_hash("42", "a=1");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(1));
}

#[test]
fn distinct_lists_stay_distinct() {
    let fixture = start_with_file("lists");
    fixture.run_import("rows.parquet");
    for (key, list) in (1..).zip([r#"["x, y"]"#, r#"["x","y"]"#, "[null]", r#"["null"]"#, "[]"]) {
        fixture.assert_hash(&format!("{key}"), &format!("a={list}"));
    }
}

#[test]
fn values_keep_their_precision_and_unit() {
    let fixture = start_with_file("types");
    fixture.run_import("rows.parquet");
    let expected_fields = [
        "amount=-12345678901234567890.10",
        "category=x",
        "duration=PT90.5S",
        r#"floats=[0.1,"NaN","-inf"]"#,
        r#"map={"1":"ff"}"#,
        r#"struct={"a":true,"b":"x,\"y\"","c":null}"#,
        "time=1970-01-01T00:00:01.500Z",
        "unsigned=18446744073709551615",
        "vector=[0.1,2.0]",
    ];
    fixture.assert_hash("7", &expected_fields.join(" "));
}

#[test]
fn time_out_of_range_is_a_bad_row() {
    let fixture = start_with_file("time_range");
    fixture.assert_import_fails("rows.parquet", "rows.parquet:1: column \"a\" has a date or time");
    fixture.assert_hash("invalid", "");
    fixture.assert_hash("valid", r#"a=["1970-01-01T00:00:00"]"#);
}
