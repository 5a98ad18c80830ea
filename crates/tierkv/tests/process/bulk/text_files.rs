//! CSV, TSV and JSON Lines files, and directories of them.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, StringArray};

use super::{Fixture, format_summary};

#[test]
fn ambiguous_quotes_need_the_quoting_option() {
    let fixture = Fixture::start();
    let text = "key,v\na,\"left\nb,SECRET\nc,screen 5\"\n";
    for (name, text) in [("rows.csv", text.to_owned()), ("rows.tsv", text.replace(',', "\t"))] {
        fixture.write_file(name, text);
        let arguments = format!("{name} --key-prefix {name}:");
        fixture.assert_import_fails(&arguments, "line 2: a cell starts with a quote");
        fixture.assert_hash(&format!("{name}:a"), "");
        fixture.run_import(&format!("{arguments} --quoting none"));
        for (key, fields) in [("a", "v=\"left"), ("b", "v=SECRET"), ("c", "v=screen 5\"")] {
            fixture.assert_hash(&format!("{name}:{key}"), fields);
        }
    }
    fixture.write_file("quoted.tsv", "key\tv\n\"a\"\t\"x\t\"\"y\"\"\"\n");
    fixture.run_import("quoted.tsv --quoting csv");
    fixture.assert_hash("a", "v=x\t\"y\"");
}

#[test]
fn malformed_or_ambiguous_rows_are_reported_and_not_stored() {
    let fixture = Fixture::start();
    for (format, text, expected_message) in [
        ("csv", "key,v\na,\"SECRET\" x\n", "rows:2: a quote is not closed"),
        ("csv", "key,v\na,\"x\n\nSECRET\nb,\"y\"\n", "rows:2: a quote is not closed"),
        ("csv", "key, v\na, \"SECRET\"\n", "rows:2: a space precedes an opening quote"),
        ("csv", "key,amount,note\na,1,000,\n", "rows:2: the row has 4 columns"),
        ("csv", "key,v\r\r\rSECRET\r", "rows:4: the row has 1 columns"),
        ("csv", "key,v\n\u{feff}key,v\n", "rows:2: the row repeats the header"),
        ("csv", "key,v,w\nkey,w,v\nSECRET,1,2\n", "line 2: the row is a header with another order"),
        ("csv", "key,v,w\nKey,W,V\nSECRET,1,2\n", "line 2: the row is a header with another order"),
        ("csv", "key,v,w\nkey,w,x\nSECRET,1,2\n", "line 2: the row is a header with another order"),
        ("csv", "\"key\",\"v\"\n\u{feff}\"key\",\"v\"\n", "rows:2: the row repeats the header"),
        ("csv", "key,v\n\u{feff}SECRET,1\n", "rows:2: the row starts with a byte order mark"),
        ("csv", "key,v\n42.0,1\n", "rows:2: the key column \"key\" is an integer in floating"),
        ("csv", "key,v\n4.11111E+15,1\n", "rows:2: the key column \"key\" is an integer in"),
        ("csv", "key,v\n1.2345678E7,1\n", "rows:2: the key column \"key\" is an integer in"),
        ("csv", "key,v\n-1e+16,1\n", "rows:2: the key column \"key\" is an integer in"),
        ("csv", "key,v\nSECRET ,1\n", "rows:2: the key column \"key\" starts or ends with"),
        ("csv", "Key,KEY\na,b\n", "several columns are named"),
        ("tsv", "key\tv\na\t\\N\n", "rows:2: a cell may be a database's null marker"),
        ("jsonl", r#"{"key":"SECRET","v":1,"key":"b"}"#, "rows:1: column 3 has the name of"),
        ("jsonl", r#"{"key":1.2345678901234568e16,"v":1}"#, "rows:1: the key column \"key\" is a"),
        ("jsonl", r#"{"key":{"$oid":"SECRET"},"v":1}"#, "rows:1: the key column \"key\" is a list"),
    ] {
        fixture.write_file("rows", text);
        fixture.assert_import_fails(&format!("rows --format {format}"), expected_message);
    }
    fixture.write_file("rows.csv.bz2", b"BZh");
    fixture.assert_import_fails("rows.csv.bz2 --format csv", "it is compressed");
    fixture.assert_import_fails("/dev/stdin --format csv", "not a regular file");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(0));
}

#[test]
fn numeric_keys_have_one_spelling_unless_verbatim() {
    let fixture = Fixture::start();
    let text = "{\"key\":42.0,\"v\":1}\n{\"key\":123456789012345678901,\"v\":9007199254740993}";
    fixture.write_file("rows.jsonl", text);
    fixture.write_file("rows.csv", "key,v\n1.0,2\n");
    fixture.run_import("rows.jsonl");
    fixture.run_import("rows.csv --verbatim-keys");
    fixture.assert_hash("42", "v=1");
    fixture.assert_hash("123456789012345678901", "v=9007199254740993");
    fixture.assert_hash("1.0", "v=2");
}

#[test]
fn different_composite_keys_never_collide() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "x,y,v\na:b,c,1\na,b:c,2\n");
    fixture.assert_import_fails("rows.csv --key-column x,y", "rows.csv:3: the key column \"y\"");
    fixture.assert_hash("a:b:c", "v=1");
    fixture.run_import("rows.csv --key-column x,y --key-separator |");
    fixture.assert_hash("a|b:c", "v=2");
}

#[test]
fn row_of_only_nulls_is_bad() {
    let fixture = Fixture::start();
    fixture.write_file("rows.jsonl", "{\"key\":null,\"v\":null}\n{\"key\":\"a\",\"v\":1}\n");
    fixture.assert_import_fails("rows.jsonl", "rows.jsonl:1: the key column");
    fixture.assert_hash("a", "v=1");
}

#[test]
fn null_removes_the_stale_value() {
    let fixture = Fixture::start();
    fixture.write_file("old.csv", "key,flag,score,other\na,blocked,1,x\n");
    for (name, text, options, expected_fields) in [
        ("new.csv", "key,flag,score\na,,2\n", "", "other=x score=2"),
        ("new.csv", "key,flag,score\na,new,3\na,,2\n", "", "other=x score=2"),
        ("new.csv", "key,flag,score\na,,2\na,new,3\n", "", "flag=new other=x score=3"),
        ("new.csv", "key,flag,score\na,,\n", "", "other=x"),
        ("new.csv", "key,score\na,2\n", " --replace", "score=2"),
        ("new.csv", "key,score\na,\n", " --value-column score", ""),
        ("new.tsv", "key\tflag\tscore\na\t\\N\t\n", " --null \\N", "other=x score="),
        ("new.jsonl", r#"{"key":"a","flag":null}"#, "", "other=x score=1"),
    ] {
        fixture.run_import("old.csv");
        fixture.assert_hash("a", "flag=blocked other=x score=1");
        fixture.write_file(name, text);
        fixture.run_import(&format!("{name}{options}"));
        fixture.assert_hash("a", expected_fields);
    }
}

#[test]
fn refused_row_does_not_set_the_expiry_of_the_existing_key() {
    let fixture = Fixture::start();
    fixture.run_command("SET a value");
    fixture.write_file("rows.csv", "key,v\na,1\n");
    fixture.assert_import_fails("rows.csv --ttl 1h", "rows.csv:2: WRONGTYPE");
    assert_eq!(fixture.run_command("TTL a"), redis::Value::Int(-1));
}

#[test]
fn partitions_become_columns_and_the_last_row_wins_across_chunks_and_files() {
    let fixture = Fixture::start();
    let rows: String = (1..=10_000).map(|index| format!("a,{index}\n")).collect();
    fixture.write_file("table/day=9/part.csv", "key,v\na,old\n");
    fixture.write_file("table/day=10/zone=x%2Fy/part.csv", format!("key,v\n{rows}"));
    fixture.write_file("table/top.CSV", "key,v\nb,1\n");
    fixture.write_file("table/_SUCCESS", "");
    assert_eq!(fixture.run_import("table"), format_summary(10_002, 0, 0));
    fixture.assert_hash("a", "day=10 v=10000 zone=x/y");
    fixture.assert_hash("b", "v=1");

    fixture.write_file("table/part", "key,v\nc,1\n");
    fixture.assert_import_fails("table", "different extensions");
    fixture.write_file("table/_delta_log/0.json", "");
    fixture.assert_import_fails("table", "may include deleted rows");
}

#[test]
fn text_key_in_floating_point_notation_is_refused_in_typed_formats() {
    let fixture = Fixture::start();
    fixture.write_file("rows.jsonl", r#"{"key":"42.0","v":1}"#);
    let column: ArrayRef = Arc::new(StringArray::from(vec!["42.0"]));
    let batch = RecordBatch::try_from_iter([("key", column.clone()), ("v", column)]).unwrap();
    fixture.write_batch("rows.parquet", &batch);
    for name in ["rows.jsonl", "rows.parquet"] {
        fixture.assert_import_fails(name, "--verbatim-keys");
    }
    fixture.assert_hash("42.0", "");
}

#[test]
fn malformed_utf_16_is_refused() {
    let fixture = Fixture::start();
    let bytes =
        Vec::from_iter("\u{feff}key,v\na,\u{1f600}".encode_utf16().flat_map(u16::to_be_bytes));
    for missing_byte_count in 1..=3 {
        fixture.write_file("rows.csv", &bytes[..bytes.len() - missing_byte_count]);
        fixture.assert_import_fails("rows.csv", "its UTF-16 text");
    }
    fixture.write_file("rows.csv", bytes);
    fixture.run_import("rows.csv");
    fixture.assert_hash("a", "v=\u{1f600}");
}

#[test]
fn permutation_of_the_header_is_imported_only_with_its_option() {
    let fixture = Fixture::start();
    let option = "--accept-header-permutations";
    let arguments = format!("rows.csv --key-column 0 {option}");
    fixture.write_file("rows.csv", "0,1\n\u{feff}1,0\n");
    fixture.assert_import_fails(&arguments, "line 2: the row is a header with another order");
    fixture.write_file("rows.csv", "0,1\n1,0\n2,0\n");
    fixture.assert_import_fails("rows.csv --key-column 0", option);
    assert_eq!(fixture.run_import(&arguments), format_summary(2, 0, 0));
    fixture.assert_hash("1", "1=0");
}

#[test]
fn row_whose_values_name_columns_is_data() {
    let fixture = Fixture::start();
    let rows =
        "a,email,phone,a@b,1,10115\nb,email,phone,c@d,n/a,SW1A\nc,,,,2,1\nkey,,,,NULL,NULL\n";
    fixture.write_file("rows.csv", format!("key,preferred,fallback,email,phone,postcode\n{rows}"));
    assert_eq!(fixture.run_import("rows.csv --null NULL"), format_summary(4, 0, 0));
}
