//! The order of a directory's files, and files that belong to a table with a transaction log.

use super::Fixture;
use crate::harness::wait_until;

#[test]
fn row_of_the_last_file_wins_or_the_order_is_refused() {
    let fixture = Fixture::start();
    let cases = [
        ("00000009", "0000000a", ""),
        ("019e70b1-9f00-7000", "019e7120-7c00-7000", ""),
        ("part-9", "part-10", ""),
        ("2024-9-30", "2024-10-1", ""),
        ("019e71b0-9", "019e71b0-10", ""),
        ("m9d30", "m10d1", " --name-order numeric"),
        ("09", "0a", " --name-order bytes"),
        ("019e7120-9", "019e71b0-10", " --name-order bytes"),
    ];
    for (index, (first, last, option)) in cases.into_iter().enumerate() {
        fixture.write_file(&format!("{index}/{first}.csv"), format!("key,v\n{index},first\n"));
        fixture.write_file(&format!("{index}/{last}.csv"), format!("key,v\n{index},last\n"));
        if !option.is_empty() {
            fixture.assert_import_fails(&index.to_string(), "pass --name-order");
        }
        fixture.run_import(&format!("{index}{option}"));
        fixture.assert_hash(&index.to_string(), "v=last");
    }
}

#[test]
fn part_of_a_table_with_a_transaction_log_is_refused() {
    let fixture = Fixture::start();
    let store = &fixture.cluster.store;
    for name in [
        "delta/_delta_log/0.json",
        "delta/day=1/part.csv",
        "iceberg/metadata/v1.metadata.json",
        "iceberg/data/part.csv",
    ] {
        fixture.write_file(name, "key,v\na,1\n");
        store.write_object(name, "key,v\na,1\n".into());
    }
    (0..1001).for_each(|index| {
        store.write_object(&format!("iceberg/metadata/snap-{index}.avro"), "1".into())
    });
    for path in ["delta/day=1", "delta/day=1/part.csv", "iceberg/data"] {
        fixture.assert_import_fails(path, "transaction log");
        fixture.assert_import_fails(&fixture.format_object_arguments(path), "transaction log");
    }
    fixture.assert_hash("a", "");
}

#[test]
fn last_row_of_a_key_wins_although_it_has_expired() {
    for expire in ["EXPIRE expiring 5", "HEXPIRE expiring 5 FIELDS 1 v"] {
        let fixture = Fixture::start();
        let source_time = humantime::format_rfc3339_millis(std::time::SystemTime::now());
        let exports = fixture.directory.path().join("exports");
        std::fs::create_dir(&exports).unwrap();
        fixture.run_command("HSET lasting v old");
        for (name, command) in [("1", "HSET expiring v old"), ("2", expire)] {
            fixture.run_command(command);
            fixture.run_export();
            std::fs::rename(fixture.directory.path().join("export"), exports.join(name)).unwrap();
        }
        wait_until("the key expires", || {
            fixture.run_command("EXISTS expiring") == redis::Value::Int(0)
        });
        fixture.run_command("HSET lasting v new");
        fixture.write_file("rows.csv", "key,v\nexpiring,old\n");
        for paths in ["exports", "rows.csv exports/2"] {
            fixture.assert_import_fails(paths, "import only the newest export");
        }
        fixture.assert_hash("lasting", "v=new");
        fixture.run_bulk_import(&format!("exports --source-time {source_time}"));
        fixture.assert_hash("expiring", "");
        fixture.assert_hash("lasting", "v=old");

        // An expired row does not remove a key that was written again.
        fixture.run_command("HSET expiring v renewed");
        for run_import in [Fixture::run_import, Fixture::run_bulk_import] {
            run_import(&fixture, "exports/2");
            fixture.assert_hash("expiring", "v=renewed");
        }
        fixture.run_import("exports/2 exports/1");
        fixture.assert_hash("expiring", "v=old");
    }
}

#[test]
fn empty_json_lines_file_has_no_rows_if_its_directory_has_data() {
    let fixture = Fixture::start();
    fixture.write_file("parts/part-0.jsonl", "");
    fixture.write_file("parts/part-2.jsonl", "");
    fixture.assert_import_fails("parts", "the file is empty");
    fixture.write_file("parts/part-1.jsonl", r#"{"key":"row","a":1}"#);
    fixture.assert_import_fails("parts/part-0.jsonl parts/part-1.jsonl", "the file is empty");
    fixture.run_import("parts");
    fixture.assert_hash("row", "a=1");
}
