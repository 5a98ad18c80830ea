//! `import --bulk`.

use std::process::Stdio;

use redis::Value;
use serde_json::json;
use tempfile::TempDir;

use super::{Fixture, connect, create_import, format_summary};
use crate::harness::{Cluster, Process, Reply, wait_until};

impl Fixture {
    pub(super) fn format_bulk_arguments(&self, arguments: &str) -> String {
        let launcher = &self.cluster.store.launcher;
        format!(
            "{arguments} --bulk --store {} --endpoint {}",
            launcher.store_url, launcher.endpoint
        )
    }

    #[track_caller]
    pub(super) fn run_bulk_import(&self, arguments: &str) -> String {
        self.run_import(&self.format_bulk_arguments(arguments))
    }

    #[track_caller]
    pub(super) fn assert_bulk_import_fails(&self, arguments: &str, expected_message: &str) {
        self.assert_import_fails(&self.format_bulk_arguments(arguments), expected_message);
    }

    pub(super) fn write_numbered_rows(&self, row_count: usize) {
        let rows: String = (0..row_count).map(|index| format!("k{index},{index},new\n")).collect();
        self.write_file("rows.csv", format!("key,a,b\n{rows}"));
    }

    /// Returns an import of `rows.csv` that has committed namespace 0, and cannot upload to namespace 1.
    pub(super) fn start_blocked_import(&self) -> Process {
        self.cluster.store.set_faults(
            json!([{"fault": "unavailable", "methods": ["PUT"], "key_contains": "00001/table/"}]),
        );
        let arguments = self.format_bulk_arguments("rows.csv --replace --threads 1");
        let mut command = create_import(&self.cluster, self.directory.path(), &arguments);
        command.stdout(Stdio::null()).stderr(Stdio::null());
        let import = Process::spawn(command).unwrap();
        wait_until("namespace 0 commits", || {
            self.cluster.sum_statistic("/engine/ingested_rows_total") > 0
        });
        import
    }

    pub(super) fn interrupt_bulk_import(&self) {
        drop(self.start_blocked_import());
        self.cluster.store.set_faults(json!([]));
    }
}

#[test]
fn rows_equal_those_of_the_socket_import() {
    let read_results = |is_bulk: bool| {
        let fixture = Fixture::start();
        let run_import = if is_bulk { Fixture::run_bulk_import } else { Fixture::run_import };
        for command in [
            "HSET exported a 1 b 2 c 3",
            "HPEXPIREAT exported 4000000000000 FIELDS 2 a b",
            "SET text old PXAT 4000000000001",
        ] {
            fixture.run_command(command);
        }
        fixture.run_export();
        for command in [
            "HDEL exported a",
            "SET text changed",
            "HSET replaced z 1",
            "EXPIRE replaced 1000",
            "SET retyped x",
            "HSET nulled z 1",
            "DEL deleted",
            "ERASE erased",
            "HDEL reduced a",
            "HSET emptied z 1",
            "HDEL emptied a b",
            "SET s:nulled x",
        ] {
            fixture.run_command(command);
        }
        let rows = "key,a,b\nreplaced,1,\nretyped,1,2\nnulled,,\ndeleted,1,2\nerased,1,2\nreduced,1,2\nemptied,1,2\n";
        fixture.write_file("rows.csv", rows);
        let summaries =
            ["export", "rows.csv --replace", "rows.csv --key-prefix s: --value-column a"]
                .map(|arguments| run_import(&fixture, arguments));
        assert_eq!(
            summaries,
            [format_summary(2, 0, 1), format_summary(4, 3, 1), format_summary(7, 0, 0)]
        );
        fixture.write_file("repeated.csv", "key,a\nrepeated,1\nrepeated,2\n");
        run_import(&fixture, "repeated.csv --replace --ttl 1h");
        fixture.assert_hash("repeated", "a=2");
        assert!(matches!(fixture.run_command("TTL repeated"), Value::Int(3000..=3600)));

        let mut reads = redis::pipe();
        for key in
            ["exported", "replaced", "retyped", "nulled", "deleted", "erased", "reduced", "emptied"]
        {
            reads.hgetall(key).pexpire_time(key).get(format!("s:{key}"));
            reads.cmd("HPEXPIRETIME").arg(key).arg(&["FIELDS", "2", "b", "c"]);
        }
        reads
            .get("text")
            .pexpire_time("text")
            .query::<Vec<Value>>(&mut connect(&fixture.cluster))
            .unwrap()
    };
    assert_eq!(read_results(true), read_results(false));
}

#[test]
fn shards_sort_on_disk_and_import_each_row_once() {
    const ROW_COUNT: usize = 60_000;
    let fixture = Fixture::start();
    fixture.write_numbered_rows(ROW_COUNT);
    let import_shard = |index| {
        let output = fixture.run_bulk_import(&format!(
            "rows.csv --value-column a --sort-memory 1MiB --shard-count 2 --shard-index {index}"
        ));
        output.split(' ').nth(1).unwrap().parse::<usize>().unwrap()
    };
    let row_counts = [0, 1].map(import_shard);
    assert!(row_counts[0] + row_counts[1] == ROW_COUNT && row_counts[1] > 0, "{row_counts:?}");
    let mut reads = redis::pipe();
    (0..ROW_COUNT).step_by(97).for_each(|index| _ = reads.get(format!("k{index}")));
    let values: Vec<usize> = reads.query(&mut connect(&fixture.cluster)).unwrap();
    assert!(values.into_iter().eq((0..ROW_COUNT).step_by(97)));
}

#[test]
fn refused_import_changes_nothing_and_blocks_no_other() {
    let (fixture, other) = (Fixture::start(), Fixture::start());
    fixture.write_numbered_rows(10);
    fixture.write_file("damaged.parquet", "PAR1SECRETPAR1");
    fixture.write_file("bad.csv", "key,a\nk1,1\n,SECRET\n");
    for (arguments, expected_message) in [
        ("rows.csv", "pass --replace"),
        ("rows.csv --replace --max-rate 5", "--max-rate does not apply"),
        ("rows.csv --replace --shard-count 2 --shard-index 2", "must be below --shard-count"),
        ("rows.csv --replace --sort-directory absent", "--sort-directory"),
        ("rows.csv --replace --source-time 2999-01-01T00:00:00Z", "future"),
        ("rows.csv damaged.parquet --replace", "cannot import damaged.parquet"),
        ("bad.csv --replace --max-bad-rows 0", "bad.csv:3"),
    ] {
        fixture.assert_bulk_import_fails(arguments, expected_message);
    }
    fixture.assert_import_fails(
        &other.format_bulk_arguments("rows.csv --replace"),
        "different clusters",
    );
    assert_eq!(fixture.run_command("DBSIZE"), Value::Int(0));
    assert_eq!(fixture.run_bulk_import("rows.csv --replace"), format_summary(10, 0, 0));
    fixture.run_command("FLUSHALL");
    fixture.assert_bulk_import_fails("rows.csv --replace", "a FLUSHALL after the source time");
    assert_eq!(
        fixture.run_bulk_import("rows.csv --replace --undo-flushall"),
        format_summary(10, 0, 0)
    );
    fixture.assert_hash("k1", "a=1 b=new");
}

#[test]
fn restore_revives_no_value_that_expired_under_an_ingested_ttl() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\nk,old\n");
    fixture.run_command("HSET k v old");
    let id = fixture.run_tool("snapshot create");
    fixture.run_bulk_import("rows.csv --replace --ttl 10s");
    wait_until("the row expires", || fixture.run_command("EXISTS k") == Value::Int(0));
    fixture.run_command("HSET k other new");
    let mut restore =
        fixture.cluster.store.create_command(&["restore", "--snapshot", id.trim(), "--apply"]);
    assert_eq!(restore.output().unwrap().status.code(), Some(1));
    fixture.assert_hash("k", "other=new");
    fixture.run_tool(&format!("restore --snapshot {} --apply --include-absent", id.trim()));
    fixture.assert_hash("k", "v=old");
}

#[test]
fn import_resumes_after_kills_and_later_writes_win() {
    let mut fixture =
        Fixture { cluster: Cluster::start(3, 3, ""), directory: TempDir::new().unwrap() };
    fixture.write_numbered_rows(60);
    fixture.interrupt_bulk_import();
    let create_write = |index: usize| match index % 3 {
        0 => format!("DEL k{index}"),
        1 => format!("HSET k{index} b later"),
        _ => format!("HGET k{index} b"),
    };
    let split_command = |command: String| Vec::from_iter(command.split(' ').map(str::to_owned));
    fixture
        .cluster
        .create_client()
        .run_commands(&Vec::from_iter((0..60).map(create_write).map(split_command)));
    fixture.cluster.kill_all_nodes();
    fixture.cluster.start_all_nodes();

    assert_eq!(fixture.run_bulk_import("rows.csv --replace"), format_summary(60, 0, 0));
    let mut client = fixture.cluster.create_client();
    for index in 0..60 {
        let expected =
            [Reply::Nil, Reply::Text("later".into()), Reply::Text("new".into())][index % 3].clone();
        assert_eq!(client.run_command(&["HGET", &format!("k{index}"), "b"]), expected, "k{index}");
    }
}

#[test]
fn abandoned_import_blocks_another_until_it_is_aborted() {
    let fixture = Fixture::start();
    fixture.write_numbered_rows(60);
    fixture.interrupt_bulk_import();
    let arguments = "rows.csv --replace --state-file other.json";
    fixture.assert_bulk_import_fails(arguments, "pass --abort-other-import");
    assert_eq!(
        fixture.run_bulk_import(&format!("{arguments} --abort-other-import")),
        format_summary(60, 0, 0)
    );
}

#[test]
fn malformed_steps_are_refused() {
    let fixture = Fixture::start();
    for step in [
        "BEGIN",
        "BEGIN 3 1 0",
        "BEGIN 0 x 0",
        "BEGIN 0 1 0 OTHER",
        "ABORT 70000 1",
        "COMMIT 0 1 2 3 4 5",
    ] {
        let result = redis::cmd("TIERKV")
            .arg("INGEST")
            .arg(Vec::from_iter(step.split(' ')))
            .exec(&mut connect(&fixture.cluster));
        assert_eq!(result.unwrap_err().code(), Some("ERR"), "{step}");
    }
}

#[test]
fn import_outlasts_failed_uploads_and_dead_owners() {
    let mut fixture =
        Fixture { cluster: Cluster::start(3, 3, ""), directory: TempDir::new().unwrap() };
    fixture.write_numbered_rows(60);
    let _import = fixture.start_blocked_import();
    fixture.cluster.kill_all_nodes();
    fixture.cluster.store.set_faults(json!([]));
    wait_until("namespace 1 has a segment and its index", || {
        fixture.cluster.store.list_keys("00001/table/").len() == 2
    });
    fixture.cluster.start_all_nodes();
    wait_until("the import ends", || {
        !fixture.directory.path().join("tierkv-import-state.json").exists()
    });
    let mut client = fixture.cluster.create_client();
    for index in 0..60 {
        assert_eq!(
            client.run_command(&["HGET", &format!("k{index}"), "b"]),
            Reply::Text("new".into())
        );
    }
}

#[test]
fn deletes_and_writes_that_change_nothing_win_too() {
    let commands = [
        "DEL KEY",
        "UNLINK KEY",
        "GETDEL KEY",
        "ERASE KEY",
        "PEXPIREAT KEY 1",
        "GETEX KEY PXAT 1",
        "SET KEY x PXAT 1",
        "HDEL KEY b",
        "HGETDEL KEY FIELDS 1 b",
        "HPEXPIREAT KEY 1 FIELDS 1 b",
        "HGETEX KEY PXAT 1 FIELDS 1 b",
    ];
    // The hash tag puts these keys in the last namespace, and `first` in the first.
    let fixture = Fixture::start();
    let rows: String = (0..commands.len()).map(|index| format!("{{a}}{index},new\n")).collect();
    fixture.write_file(
        "rows.csv",
        format!("key,b\n{{b}}first,new\n{{a}}same,new\n{{a}}other,new\n{rows}"),
    );
    fixture.run_command("HSET {a}same b old");
    fixture.run_command("HSET {a}other c old");
    fixture.interrupt_bulk_import();
    for (index, command) in commands.iter().enumerate() {
        fixture.run_command(&command.replace("KEY", &format!("{{a}}{index}")));
    }
    fixture.run_command("HSET {a}same b old");
    fixture.run_command("HDEL {a}other b");
    assert_eq!(
        fixture.run_bulk_import("rows.csv --replace"),
        format_summary(commands.len() + 3, 0, 0)
    );
    (0..commands.len()).for_each(|index| fixture.assert_hash(&format!("{{a}}{index}"), ""));
    fixture.assert_hash("{a}same", "b=old");
    fixture.assert_hash("{a}other", "c=old");
}
