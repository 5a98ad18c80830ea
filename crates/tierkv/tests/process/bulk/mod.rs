//! `import` and `export` against real nodes.

mod collections;
mod deletes;
mod directories;
mod erased_keys;
mod export_faults;
mod exports;
mod ingest;
mod large_transactions;
mod migration;
mod migration_deletes;
mod migration_earlier_nodes;
mod migration_floor;
mod migration_guards;
mod parquet_files;
mod resuming;
mod sources;
mod text_files;
mod tracking;
mod warming;
mod wide_rows;

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::Arc;

use arrow_array::{ArrayRef, BinaryArray, Float64Array, Int64Array, RecordBatch};
use redis::{Commands, Connection};
use tempfile::TempDir;

use crate::harness::{
    Cluster, ObjectStore, Process, SMALL_SIZE_FLAGS, StoreKind, create_command, run_to_error,
    run_to_success, wait_until,
};

fn create_import(cluster: &Cluster, directory: &Path, arguments: &str) -> Command {
    let mut command = create_command();
    command
        .current_dir(directory)
        .args(["import", "--address", &cluster.get_address(0)])
        .args(arguments.split(' '));
    command
}

fn connect(cluster: &Cluster) -> Connection {
    redis::Client::open(format!("redis://{}", cluster.get_endpoint_address(0)))
        .unwrap()
        .get_connection()
        .unwrap()
}

fn read_hash(connection: &mut Connection, key: &str) -> String {
    let mut fields: Vec<(String, String)> = connection.hgetall(key).unwrap();
    fields.sort();
    fields.iter().map(|(field, value)| format!("{field}={value}")).collect::<Vec<_>>().join(" ")
}

fn format_summary(
    row_count: usize,
    dropped_row_count: usize,
    dropped_field_count: usize,
) -> String {
    format!(
        "Imported {row_count} rows.\nDropped {dropped_row_count} rows and {dropped_field_count} \
         fields that were deleted since the source time, and 0 expired rows.\n"
    )
}

/// One node, and a working directory for input files.
struct Fixture {
    cluster: Cluster,
    directory: TempDir,
}

impl Fixture {
    fn start() -> Self {
        Self { cluster: Cluster::start(1, 3, "--allow-flush"), directory: TempDir::new().unwrap() }
    }

    fn start_without_erase_block() -> Self {
        let store = ObjectStore::start(StoreKind::StandIn);
        run_to_success(&mut store.create_command(&["init", "--namespaces=3", "--erase-block=0s"]));
        let cluster =
            Cluster::start_on_store(store, 1, format!("{SMALL_SIZE_FLAGS} --allow-flush"));
        Self { cluster, directory: TempDir::new().unwrap() }
    }

    fn write_file(&self, name: &str, bytes: impl AsRef<[u8]>) {
        let path = self.directory.path().join(name);
        std::fs::create_dir_all(path.parent().unwrap()).unwrap();
        std::fs::write(path, bytes).unwrap();
    }

    fn write_batch(&self, name: &str, batch: &RecordBatch) {
        let mut writer =
            parquet::arrow::ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(batch).unwrap();
        self.write_file(name, writer.into_inner().unwrap());
    }

    #[track_caller]
    fn run_command(&self, command: &str) -> redis::Value {
        let arguments: Vec<_> = command.split(' ').collect();
        redis::Cmd::new().arg(arguments).query(&mut connect(&self.cluster)).unwrap()
    }

    /// Runs a command that takes the cluster's store, and returns its output.
    #[track_caller]
    fn run_tool(&self, arguments: &str) -> String {
        let mut command = self.cluster.store.create_command(&Vec::from_iter(arguments.split(' ')));
        run_to_success(command.current_dir(&self.directory))
    }

    #[track_caller]
    fn run_export(&self) {
        self.run_tool("export --output export");
    }

    #[track_caller]
    fn run_import(&self, arguments: &str) -> String {
        run_to_success(&mut create_import(&self.cluster, self.directory.path(), arguments))
    }

    /// Also asserts that the message holds no cell that contains `SECRET`.
    #[track_caller]
    fn assert_import_fails(&self, arguments: &str, expected_message: &str) {
        let output =
            create_import(&self.cluster, self.directory.path(), arguments).output().unwrap();
        let errors = String::from_utf8(output.stderr).unwrap();
        assert_eq!(output.status.code(), Some(1), "{arguments}: {errors}");
        assert!(errors.contains(expected_message) && !errors.contains("SECRET"), "{errors}");
    }

    /// An empty `expected_fields` means that the key is absent.
    #[track_caller]
    fn assert_hash(&self, key: &str, expected_fields: &str) {
        assert_eq!(read_hash(&mut connect(&self.cluster), key), expected_fields, "key {key}");
    }
}

#[test]
fn text_files_as_users_save_them_give_the_same_rows() {
    let (cluster, directory) = (Cluster::start(1, 2, ""), TempDir::new().unwrap());
    let clean = "id,name,score\n1,\"Zoë, A\",0.50\n2,,7\n";
    let utf_16: Vec<u8> =
        format!("\u{feff}{clean}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let files: [(&str, &[u8], &str); 7] = [
        ("clean.csv", clean.as_bytes(), ""),
        ("excel.CSV", "\u{feff}ID, name ,score,\r\n\r\n1,\"Zoë, A\",0.50,\r\n,,,\r\n2,,7,".as_bytes(), ""),
        ("padded.csv", "name, id, score\n\"Zoë, A\", 1, 0.50\n, 2, 7\n".as_bytes(), ""),
        ("wide.csv", &utf_16, ""),
        ("semicolon.csv", "id;name;score\n1;Zoë, A;0.50\n2;;7\n".as_bytes(), " --delimiter ;"),
        ("tabs.tsv", "id\tname\tscore\n1\tZoë, A\t0.50\n2\t\t7\n".as_bytes(), ""),
        ("rows.jsonl", b"\xef\xbb\xbf{\"id\":1,\"name\":\"Zo\\u00eb, A\",\"score\":0.50}\r\n\n{\"score\":7,\"name\":null,\"id\":\"2\"}", ""),
    ];
    let mut connection = connect(&cluster);
    for (name, bytes, options) in files {
        std::fs::write(directory.path().join(name), bytes).unwrap();
        let arguments = format!("{name} --key-column id --key-prefix {name}:{options}");
        assert_eq!(
            run_to_success(&mut create_import(&cluster, directory.path(), &arguments)),
            format_summary(2, 0, 0)
        );
        assert_eq!(read_hash(&mut connection, &format!("{name}:1")), "name=Zoë, A score=0.50");
        assert_eq!(read_hash(&mut connection, &format!("{name}:2")), "score=7");
    }
    let error = run_to_error(&mut create_import(
        &cluster,
        directory.path(),
        "semicolon.csv --key-column id",
    ));
    assert!(error.contains("--delimiter"), "{error}");
}

#[test]
fn bad_rows_are_reported_by_line_and_the_others_are_imported() {
    let (cluster, directory) = (Cluster::start(1, 1, ""), TempDir::new().unwrap());
    let mut connection = connect(&cluster);
    let () = connection.set("string", "value").unwrap();
    let text = b"key,a\r\n\r\nfirst,\"x\ny\"\r\n,SECRET\r\nwide,1,2\r\nstring,1\r\nlatin,\xe9\r\nlast,1\r\nopen,\"SECRET\r\nswallowed,1";
    std::fs::write(directory.path().join("rows.csv"), text).unwrap();
    let output = create_import(&cluster, directory.path(), "rows.csv").output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    let lines: Vec<_> = errors
        .lines()
        .filter_map(|line| line.strip_prefix("rows.csv:")?.split(':').next())
        .collect();
    assert_eq!(lines, ["5", "6", "7", "8", "10"], "{errors}");
    assert!(!output.status.success() && errors.contains("WRONGTYPE") && !errors.contains("SECRET"));
    assert_eq!(
        (read_hash(&mut connection, "first"), read_hash(&mut connection, "last")),
        ("a=x\ny".into(), "a=1".into())
    );
}

#[test]
fn parquet_columns_become_fields_or_a_string() {
    let (cluster, directory) = (Cluster::start(1, 1, ""), TempDir::new().unwrap());
    let batch = RecordBatch::try_from_iter([
        ("key", Arc::new(Int64Array::from(vec![1, 2])) as ArrayRef),
        ("score", Arc::new(Float64Array::from(vec![Some(0.25), None]))),
        ("blob", Arc::new(BinaryArray::from_vec(vec![b"a\0", b"b"]))),
    ])
    .unwrap();
    let file = std::fs::File::create(directory.path().join("rows.parquet")).unwrap();
    let mut writer = parquet::arrow::ArrowWriter::try_new(file, batch.schema(), None).unwrap();
    writer.write(&batch).unwrap();
    writer.close().unwrap();
    for arguments in ["rows.parquet", "rows.parquet --key-prefix s --value-column blob --ttl 1h"] {
        run_to_success(&mut create_import(&cluster, directory.path(), arguments));
    }
    let mut connection = connect(&cluster);
    assert_eq!(
        (read_hash(&mut connection, "1"), read_hash(&mut connection, "2")),
        ("blob=a\0 score=0.25".into(), "blob=b".into())
    );
    assert_eq!(connection.get::<_, String>("s1").unwrap(), "a\0");
    assert!((3000..=3600).contains(&connection.ttl::<_, i64>("s1").unwrap()));
}

#[test]
fn resumed_import_keeps_a_key_deleted_that_it_had_written() {
    const ROW_COUNT: usize = 12_000;
    // Otherwise the import would wait for the store before it sends a chunk.
    const ARGUMENTS: &str = "rows.csv --replace-concurrent-writes";
    let (cluster, directory) = (Cluster::start(1, 1, ""), TempDir::new().unwrap());
    // One hash tag makes each chunk one transaction of 4,096 rows.
    let rows: String = (0..ROW_COUNT).map(|index| format!("{{tag}}{index},{index}\n")).collect();
    std::fs::write(directory.path().join("rows.csv"), format!("key,a\n{rows}")).unwrap();
    let state_file = directory.path().join("tierkv-import-state.json");
    let mut connection = connect(&cluster);

    // The import is killed while its first chunk is queued, so its state shows no progress.
    cluster.store.set_faults(serde_json::json!([{"fault": "unavailable", "methods": ["PUT"]}]));
    let mut command = create_import(&cluster, directory.path(), ARGUMENTS);
    command.stdout(Stdio::null());
    let import = Process::spawn(command).unwrap();
    wait_until("the first chunk is queued", || {
        cluster.sum_statistic("/engine/queue_bytes") > 100_000
    });
    drop(import);
    cluster.store.set_faults(serde_json::json!([]));
    wait_until("the first chunk applies", || connection.exists("{tag}7").unwrap_or(false));
    assert!(connection.del::<_, bool>("{tag}7").unwrap() && state_file.exists());

    let error = run_to_error(&mut create_import(
        &cluster,
        directory.path(),
        &format!("{ARGUMENTS} --key-prefix other"),
    ));
    assert!(error.contains("unfinished import"), "{error}");
    let other_cluster = Cluster::start(1, 1, "");
    let error = run_to_error(&mut create_import(&other_cluster, directory.path(), ARGUMENTS));
    assert!(error.contains("unfinished import"), "{error}");

    // The content changes, but not the length or the modification time.
    let file =
        std::fs::File::options().write(true).open(directory.path().join("rows.csv")).unwrap();
    let modification_time = file.metadata().unwrap().modified().unwrap();
    file.write_all_at(b"key,b", 0).unwrap();
    file.set_modified(modification_time).unwrap();
    let error = run_to_error(&mut create_import(&cluster, directory.path(), ARGUMENTS));
    assert!(error.contains("unfinished import"), "{error}");
    file.write_all_at(b"key,a", 0).unwrap();

    assert_eq!(
        run_to_success(&mut create_import(&cluster, directory.path(), ARGUMENTS)),
        format_summary(ROW_COUNT, 0, 0)
    );
    assert!(!connection.exists::<_, bool>("{tag}7").unwrap() && !state_file.exists());
    assert_eq!(redis::cmd("DBSIZE").query::<usize>(&mut connection).unwrap(), ROW_COUNT - 1);
}

#[test]
fn export_is_read_back_exactly() {
    let (source, directory) = (Cluster::start(1, 3, ""), TempDir::new().unwrap());
    let keys: Vec<Vec<u8>> = (0..3000u32)
        .map(|index| [b"\xff\0\r\n", &index.to_le_bytes()[..]].concat())
        .chain([vec![]])
        .collect();
    let mut writes = redis::pipe();
    for (index, key) in keys.iter().enumerate() {
        match index % 2 {
            0 => writes.set(key, key.repeat(index % 7)),
            _ => writes.hset(key, key, "").hset(key, "b", index).hset(key, "expiring", 1),
        };
        match index % 6 {
            0 | 1 => writes.pexpire_at(key, 4_000_000_000_000 + index as i64),
            2 => writes.del(key),
            3 => writes
                .cmd("HPEXPIREAT")
                .arg(key)
                .arg(4_000_000_000_123u64)
                .arg(&["FIELDS", "1", "expiring"]),
            _ => &mut writes,
        };
    }
    writes.exec(&mut connect(&source)).unwrap();
    let output_directory = directory.path().join("export");
    let mut export =
        source.store.create_command(&["export", "--output", output_directory.to_str().unwrap()]);
    assert!(run_to_success(&mut export).starts_with("Exported 2501 keys."));
    assert!(run_to_error(&mut export).contains("not empty"));

    let target = Cluster::start(1, 2, "");
    let () = connect(&target).hset(&keys[1], "stale", 1).unwrap();
    run_to_success(&mut create_import(&target, directory.path(), "export --accept-lost-deletes"));
    let mut reads = redis::pipe();
    for (index, key) in keys.iter().enumerate() {
        match index % 2 {
            0 => reads.get(key),
            _ => reads
                .hgetall(key)
                .cmd("HPEXPIRETIME")
                .arg(key)
                .arg(&["FIELDS", "2", "b", "expiring"]),
        };
        reads.pexpire_time(key);
    }
    let read_all = |cluster| reads.query::<Vec<redis::Value>>(&mut connect(cluster)).unwrap();
    assert!(read_all(&source) == read_all(&target));
}
