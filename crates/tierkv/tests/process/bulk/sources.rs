//! Compressed files, standard input, S3 objects and the rate limit.

use std::io::Write;
use std::time::{Duration, Instant};

use super::{Fixture, create_import, format_summary};
use crate::harness::run_to_success;

impl Fixture {
    /// Returns the arguments that import `key`, which is relative to the cluster's prefix.
    pub(super) fn format_object_arguments(&self, key: &str) -> String {
        let launcher = &self.cluster.store.launcher;
        format!("--source-endpoint {} {}/{key}", launcher.endpoint, launcher.store_url)
    }
}

fn compress_gzip(text: &str) -> Vec<u8> {
    let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::none());
    encoder.write_all(text.as_bytes()).unwrap();
    encoder.finish().unwrap()
}

#[test]
fn compressed_text_is_verified_before_any_row_is_written() {
    let fixture = Fixture::start();
    let members = [compress_gzip("key,v\na,1\n"), compress_gzip("b,2\n")].concat();
    let mut damaged = members.clone();
    // The last value precedes a line feed and the 8 bytes of the trailer.
    damaged[members.len() - 10] ^= 1;
    for bytes in [&damaged[..], &members[..members.len() - 1]] {
        fixture.write_file("damaged.csv.gz", bytes);
        fixture.assert_import_fails("damaged.csv.gz", "it cannot be decompressed");
    }
    fixture.assert_hash("a", "");
    fixture.write_file("rows.CSV.GZ", members);
    fixture
        .write_file("rows.jsonl.zst", zstd::encode_all(&br#"{"key":"c","v":3}"#[..], 0).unwrap());
    assert_eq!(fixture.run_import("rows.CSV.GZ rows.jsonl.zst"), format_summary(3, 0, 0));
    fixture.assert_hash("b", "v=2");
    fixture.assert_hash("c", "v=3");
}

#[test]
fn standard_input_is_imported_no_faster_than_max_rate() {
    let fixture = Fixture::start();
    let rows: String = (0..200).map(|index| format!("k{index},{index}\n")).collect();
    fixture.write_file("input", format!("key,v\n{rows}"));
    let directory = fixture.directory.path();
    let mut command = create_import(&fixture.cluster, directory, "- --format csv --max-rate 100");
    command.stdin(std::fs::File::open(directory.join("input")).unwrap());
    let start_time = Instant::now();
    assert_eq!(run_to_success(&mut command), format_summary(200, 0, 0));
    assert!(start_time.elapsed() > Duration::from_millis(1500));
    fixture.assert_hash("k199", "v=199");
    fixture.assert_import_fails("-", "standard input needs --format");
    assert_eq!(directory.read_dir().unwrap().count(), 1, "a copy of the input remains");
}

#[test]
fn partitioned_objects_are_imported_despite_damaged_replies() {
    let fixture = Fixture::start();
    let store = &fixture.cluster.store;
    store.write_object("source/day=1/part.csv", "key,v\na,1\n".into());
    store.write_object("source/day=2/part.csv", "key,v\nb,2\n".into());
    store.write_object("source-old/part.csv", "key,v\nc,3\n".into());
    store.set_faults(serde_json::json!([
        {"fault": "flip_download", "key_contains": "source/", "count": 2},
        {"fault": "omit_list_entry", "key_contains": "source", "count": 1},
    ]));
    assert_eq!(
        fixture.run_import(&fixture.format_object_arguments("source")),
        format_summary(2, 0, 0)
    );
    fixture.assert_hash("a", "day=1 v=1");
    fixture.assert_hash("b", "day=2 v=2");
    fixture.assert_hash("c", "");
    fixture.run_import(&fixture.format_object_arguments("source-old/part.csv"));
    fixture.assert_hash("c", "v=3");
    fixture.assert_import_fails(&fixture.format_object_arguments("sour"), "no object has this key");
}

#[test]
fn object_that_fails_its_checksum_is_refused() {
    let fixture = Fixture::start();
    let store = &fixture.cluster.store;
    store.write_object("rows.csv", format!("key,v\na,{}\n", "2".repeat(1000)).into());
    store.set_faults(
        serde_json::json!([{"fault": "repeated_flip_download", "key_contains": "rows.csv"}]),
    );
    fixture.assert_import_fails(
        &fixture.format_object_arguments("rows.csv"),
        "checksum does not match",
    );
    fixture.assert_hash("a", "");
}

#[test]
fn bulk_import_takes_the_source_time_of_an_export_in_the_store() {
    let fixture = Fixture::start();
    fixture.run_command("MSET {a}kept 1 {a}deleted 2");
    fixture.run_export();
    fixture.run_command("DEL {a}deleted");
    for entry in fixture.directory.path().join("export").read_dir().unwrap().map(Result::unwrap) {
        let key = format!("export/{}", entry.file_name().display());
        fixture.cluster.store.write_object(&key, std::fs::read(entry.path()).unwrap().into());
    }
    assert_eq!(
        fixture.run_bulk_import(&fixture.format_object_arguments("export")),
        format_summary(1, 1, 0)
    );
}
