//! Imports beside other imports, writes and FLUSHALL, and the state files that they refuse.

use std::io::Write;
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::time::Duration;

use redis::Commands;
use rustix::process::Signal;
use serde_json::json;

use super::{Fixture, connect, create_import, format_summary};
use crate::harness::{Cluster, Process, WAIT_TIMEOUT, create_command, run_to_success, wait_until};

const STATE_FILE: &str = "tierkv-import-state.json";
/// The resolution of a process's start time.
const CLOCK_TICK: Duration = Duration::from_millis(10);

impl Fixture {
    /// Returns an import of `rows.csv` that is stopped before it has opened an ingest. It may not
    /// have reached `main` unless `waits_for_main`.
    fn start_paused_bulk_import(&self, waits_for_main: bool) -> Process {
        let store = &self.cluster.store;
        store.set_faults(
            json!([{"fault": "unavailable", "methods": ["GET"], "key_contains": "/cluster"}]),
        );
        let arguments = self.format_bulk_arguments("rows.csv --replace");
        let import =
            Process::spawn(create_import(&self.cluster, self.directory.path(), &arguments));
        let mut import = import.unwrap();
        let lock_file = self.directory.path().join(format!(".{STATE_FILE}.lock"));
        wait_until("the import locks its state file", || !waits_for_main || lock_file.exists());
        import.send_signal(Signal::STOP);
        store.set_faults(json!([]));
        std::thread::sleep(CLOCK_TICK);
        import
    }

    /// Returns an import that waits for its standard input.
    fn start_piped_import(&self, arguments: &str) -> Process {
        self.start_piped_command(create_import(&self.cluster, self.directory.path(), arguments))
    }

    fn start_piped_command(&self, mut command: Command) -> Process {
        command.stdin(Stdio::piped());
        let import = Process::spawn(command).unwrap();
        let copy = self.directory.path().join(format!("{STATE_FILE}.sources/0/stdin"));
        wait_until("the import reads its input", || copy.exists());
        import
    }

    /// Imports `text` from standard input, and calls `run_meanwhile` while the import waits for it.
    fn import_standard_input(&self, arguments: &str, text: &str, run_meanwhile: impl FnOnce()) {
        let mut import = self.start_piped_import(arguments);
        run_meanwhile();
        import.child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
        assert!(import.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    }

    fn remove_state_file(&self) {
        std::fs::remove_file(self.directory.path().join(STATE_FILE)).unwrap();
    }
}

#[test]
fn write_while_a_bulk_import_copies_its_input_wins() {
    let fixture = Fixture::start();
    let arguments = fixture.format_bulk_arguments("- --format csv --replace");
    fixture.import_standard_input(&arguments, "key,v\na,imported\nb,imported\n", || {
        fixture.run_command("HSET a v written");
    });
    fixture.assert_hash("a", "v=written");
    fixture.assert_hash("b", "v=imported");
}

/// Returns the exit code and the errors of a plain import of `text`, which follows `run_meanwhile`.
fn run_plain_import_after(
    fixture: &mut Fixture,
    options: &str,
    text: &str,
    run_meanwhile: impl FnOnce(&mut Fixture),
) -> (Option<i32>, String) {
    let errors = fixture.directory.path().join("errors");
    let arguments = format!("- --format csv{options}");
    let mut command = create_import(&fixture.cluster, fixture.directory.path(), &arguments);
    command.stderr(std::fs::File::create(&errors).unwrap());
    let mut import = fixture.start_piped_command(command);
    run_meanwhile(fixture);
    import.child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
    let status = import.wait_for_exit(WAIT_TIMEOUT).unwrap();
    (status.code(), std::fs::read_to_string(errors).unwrap())
}

#[test]
fn write_while_a_plain_import_copies_its_input_wins() {
    let mut fixture = Fixture::start();
    fixture.run_command("HSET earlier v written");
    let text = "key,v\nconcurrent,new\nearlier,first\nearlier,new\ncounted,new\nrestarted,new\n";
    let (code, errors) = run_plain_import_after(&mut fixture, "", text, |fixture| {
        fixture.run_command("HSET concurrent v written");
        fixture.run_command("HINCRBY counted count 1");
        fixture.cluster.kill_all_nodes();
        fixture.cluster.start_all_nodes();
        fixture.run_command("HSET restarted v written");
    });
    fixture.assert_hash("concurrent", "v=written");
    fixture.assert_hash("restarted", "v=written");
    fixture.assert_hash("earlier", "v=new");
    fixture.assert_hash("counted", "count=1 v=new");
    assert_eq!(code, Some(1));
    for expected in ["stdin:2: the key was written", "stdin:6: the key", "2 rows were not imported"]
    {
        assert!(errors.contains(expected), "{errors}");
    }

    let option = " --replace-concurrent-writes";
    let (code, errors) = run_plain_import_after(&mut fixture, option, text, |fixture| {
        fixture.run_command("HSET concurrent v written");
    });
    assert_eq!(code, Some(0), "{errors}");
    fixture.assert_hash("concurrent", "v=new");
}

#[test]
fn undo_flushall_undoes_no_drop_or_flushall_after_the_start() {
    let (mut fixture, text) = (Fixture::start(), "key,v\nearlier:1,new\nlater:1,new\n");
    fixture.run_tool("drop --prefix earlier: --apply");
    for options in [" --undo-flushall --replace-concurrent-writes", " --undo-flushall"] {
        let (code, errors) = run_plain_import_after(&mut fixture, options, text, |fixture| {
            fixture.run_tool("drop --prefix later: --apply");
        });
        assert_eq!(code, Some(1), "{errors}");
        fixture.assert_hash("later:1", "");
    }
    fixture.assert_hash("earlier:1", "v=new");
    let (code, errors) =
        run_plain_import_after(&mut fixture, " --undo-flushall", text, |fixture| {
            fixture.run_command("FLUSHALL");
        });
    assert_eq!(code, Some(1), "{errors}");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(0));
}

#[test]
fn undo_flushall_replaces_concurrent_writes_on_request() {
    let (mut fixture, text) = (Fixture::start(), "key,v\nhash,imported\n");
    let options = " --undo-flushall --replace-concurrent-writes";
    let (code, errors) = run_plain_import_after(&mut fixture, options, text, |fixture| {
        fixture.run_command("HSET hash v written");
    });
    assert_eq!(code, Some(0), "{errors}");
    fixture.assert_hash("hash", "v=imported");
}

#[test]
fn undo_flushall_undoes_no_drop_or_flushall_before_its_first_step() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\nkey,imported\n");
    let plain = "rows.csv --replace --undo-flushall";
    for (arguments, is_drop) in
        [(plain, true), (plain, false), (&fixture.format_bulk_arguments(plain), true)]
    {
        // This relay delays the first connection of the import.
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let mut command = create_command();
        command.current_dir(&fixture.directory).arg("import").args(arguments.split(' '));
        command.args(["--address", &listener.local_addr().unwrap().to_string()]);
        let mut import = Process::spawn(command).unwrap();
        let first = listener.accept().unwrap().0;
        std::thread::sleep(CLOCK_TICK);
        match is_drop {
            true => drop(fixture.run_tool("drop --prefix k --apply")),
            false => drop(fixture.run_command("FLUSHALL")),
        }
        let address = fixture.cluster.get_address(0);
        std::thread::spawn(move || {
            for client in std::iter::once(first).chain(listener.incoming().flatten()) {
                let node = TcpStream::connect(&address).unwrap();
                for (input, output) in [(&client, &node), (&node, &client)] {
                    let (mut input, mut output) =
                        (input.try_clone().unwrap(), output.try_clone().unwrap());
                    std::thread::spawn(move || std::io::copy(&mut input, &mut output));
                }
            }
        });
        assert_eq!(import.wait_for_exit(WAIT_TIMEOUT).unwrap().code(), Some(1), "{arguments}");
        fixture.assert_hash("key", "");
    }
    fixture.run_import(plain);
    fixture.assert_hash("key", "v=imported");
}

#[test]
fn move_to_the_same_key_counts_as_a_write_during_an_import() {
    let (mut fixture, text) = (Fixture::start(), "key,v\nhash,imported\nset,imported\n");
    fixture.run_command("HSET hash v written");
    fixture.run_command("SADD set member");
    std::thread::sleep(CLOCK_TICK);
    let (_, errors) = run_plain_import_after(&mut fixture, " --replace", text, |fixture| {
        fixture.run_command("RENAME hash hash");
        fixture.run_command("SMOVE set set member");
    });
    assert!(errors.contains("2 rows were not imported"), "{errors}");
    fixture.assert_hash("hash", "v=written");
}

#[test]
fn plain_import_that_is_killed_before_its_first_row_keeps_the_writes_since_its_first_start() {
    let fixture = Fixture::start();
    let import = fixture.start_piped_import("- --format csv");
    fixture.run_command("HSET concurrent v written");
    drop(import);
    std::thread::sleep(CLOCK_TICK);
    fixture.write_file("rows.csv", "key,v\nconcurrent,new\nother,new\n");
    let output = create_import(&fixture.cluster, fixture.directory.path(), "- --format csv")
        .stdin(std::fs::File::open(fixture.directory.path().join("rows.csv")).unwrap())
        .output()
        .unwrap();
    fixture.assert_hash("concurrent", "v=written");
    fixture.assert_hash("other", "v=new");
    assert_eq!(output.status.code(), Some(1));
    assert!(!fixture.directory.path().join(STATE_FILE).exists());
}

#[test]
fn plain_import_that_is_killed_before_its_first_row_resumes_only_with_the_same_sources() {
    let fixture = Fixture::start();
    let (store, text) = (&fixture.cluster.store, "key,v\nconcurrent,new\nother,new\n");
    let [arguments, other_arguments] = ["source/first.csv", "source/second.csv"].map(|key| {
        store.write_object(key, text.into());
        format!("{} --format csv", fixture.format_object_arguments(key))
    });
    fixture.write_file("rows.csv", text);
    store.set_faults(json!([{"fault": "unavailable", "key_contains": "source/"}]));
    let command = create_import(&fixture.cluster, fixture.directory.path(), &arguments);
    let import = Process::spawn(command).unwrap();
    let copy_directory = fixture.directory.path().join(format!("{STATE_FILE}.sources"));
    wait_until("the import downloads its input", || copy_directory.exists());
    drop(import);
    store.set_faults(json!([]));
    fixture.run_command("HSET concurrent v written");
    for other_arguments in [&other_arguments, "rows.csv --format csv", "- --format csv"] {
        fixture.assert_import_fails(other_arguments, "an unfinished import of other paths");
    }
    fixture.assert_hash("other", "");
    fixture.assert_import_fails(&arguments, "1 rows were not imported");
    fixture.assert_hash("concurrent", "v=written");
    fixture.assert_hash("other", "v=new");
    assert_eq!(fixture.run_import(&other_arguments), format_summary(2, 0, 0));
}

#[test]
fn plain_import_that_is_killed_before_all_owners_track_writes_does_not_resume() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\nconcurrent,new\n");
    let state_file = fixture.directory.path().join(STATE_FILE);
    // TRACK waits for a manifest swap.
    let fault = json!({"fault": "unavailable", "methods": ["PUT"], "key_contains": "/n000"});
    fixture.cluster.store.set_faults(json!([fault]));
    let command = create_import(&fixture.cluster, fixture.directory.path(), "rows.csv");
    let import = Process::spawn(command).unwrap();
    wait_until("the import saves its state", || state_file.exists());
    drop(import);
    fixture.cluster.store.set_faults(json!([]));
    fixture.run_command("HSET concurrent v written");
    for _ in 0..2 {
        fixture.assert_import_fails("rows.csv", "would replace the writes since the first start");
    }
    fixture.assert_hash("concurrent", "v=written");
    std::fs::remove_file(state_file).unwrap();
    fixture.run_import("rows.csv");
    fixture.assert_hash("concurrent", "v=new");
}

#[test]
fn plain_import_that_is_killed_after_its_last_row_writes_no_row_again() {
    const ARGUMENTS: &str = "- --format csv";
    let (fixture, text) = (Fixture::start(), "key,v\n{b}row,imported\n");
    let state_file = fixture.directory.path().join(STATE_FILE);
    let mut import = fixture.start_piped_import(ARGUMENTS);
    let state: serde_json::Value =
        serde_json::from_slice(&std::fs::read(&state_file).unwrap()).unwrap();
    let job_id = state["id"]["random"].as_u64().unwrap() >> 1;
    // UNTRACK waits for a manifest swap, also in a namespace without a row.
    let fault = json!({"fault": "unavailable", "methods": ["PUT"], "key_contains": "/n00002"});
    fixture.cluster.store.set_faults(json!([fault]));
    import.child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
    let mut expired_row = redis::cmd("IMPORT");
    expired_row.arg(("{b}other", 0, "JOB", job_id, "PXAT", 1, "STRING", ""));
    let mut connection = connect(&fixture.cluster);
    wait_until("namespace 0 ends the job", || expired_row.exec(&mut connection).is_err());
    assert!(import.child.try_wait().unwrap().is_none());
    drop(import);
    fixture.cluster.store.set_faults(json!([]));
    fixture.assert_hash("{b}row", "v=imported");
    fixture.run_command("HSET {b}row v written");
    std::thread::sleep(CLOCK_TICK);

    fixture.write_file("rows.csv", text);
    let mut command = create_import(&fixture.cluster, fixture.directory.path(), ARGUMENTS);
    command.stdin(std::fs::File::open(fixture.directory.path().join("rows.csv")).unwrap());
    assert_eq!(run_to_success(&mut command), format_summary(1, 0, 0));
    fixture.assert_hash("{b}row", "v=written");
    assert!(!state_file.exists());
}

#[test]
fn resumed_plain_import_keeps_the_writes_since_its_first_start() {
    let fixture = Fixture::start();
    // The hash tag ends the first chunk after 4,096 rows, and the bad row stops the second.
    let rows: String = (0..5000).map(|index| format!("{{tag}}{index},new\n")).collect();
    fixture.write_file("rows.csv", format!("key,v\n{rows},1\n"));
    fixture.assert_import_fails("rows.csv --max-bad-rows 0", "--max-bad-rows");
    fixture.run_command("HSET {tag}4999 v written");
    fixture.assert_import_fails("rows.csv", "1 rows were not imported");
    fixture.assert_hash("{tag}4998", "v=new");
    fixture.assert_hash("{tag}4999", "v=written");
    fixture.assert_import_fails("rows.csv", "rows that were not imported: 1");
    fixture.assert_hash("{tag}4999", "v=new");
}

/// The store fails once the owner tracks the import, which is killed while its first chunk is queued.
#[test]
fn resumed_plain_import_keeps_a_key_deleted_that_it_had_written() {
    const ROW_COUNT: usize = 12_000;
    const ARGUMENTS: &str = "- --format csv";
    let fixture = Fixture::start();
    // One hash tag makes each chunk one transaction of 4,096 rows.
    let rows: String = (0..ROW_COUNT).map(|index| format!("{{tag}}{index},1\n")).collect();
    let text = format!("key,v\n{rows}");
    let mut import = fixture.start_piped_import(ARGUMENTS);
    fixture.cluster.store.set_faults(json!([{"fault": "unavailable", "methods": ["PUT"]}]));
    import.child.stdin.take().unwrap().write_all(text.as_bytes()).unwrap();
    wait_until("the first chunk is queued", || {
        fixture.cluster.sum_statistic("/engine/queue_bytes") > 100_000
    });
    drop(import);
    fixture.cluster.store.set_faults(json!([]));
    let mut connection = connect(&fixture.cluster);
    wait_until("the first chunk applies", || connection.exists("{tag}7").unwrap_or(false));
    assert!(connection.del::<_, bool>("{tag}7").unwrap());

    fixture.write_file("rows.csv", text);
    let mut command = create_import(&fixture.cluster, fixture.directory.path(), ARGUMENTS);
    command.stdin(std::fs::File::open(fixture.directory.path().join("rows.csv")).unwrap());
    assert_eq!(run_to_success(&mut command), format_summary(ROW_COUNT, 0, 0));
    fixture.assert_hash("{tag}7", "");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(ROW_COUNT as i64 - 1));
}

#[test]
fn plain_import_survives_the_stop_of_its_seed_node_before_its_first_row() {
    let cluster = Cluster::start(3, 3, "");
    let mut fixture = Fixture { cluster, directory: tempfile::tempdir().unwrap() };
    let text = "key,v\nconcurrent,new\nother,new\n";
    let (_, errors) = run_plain_import_after(&mut fixture, "", text, |fixture| {
        fixture.cluster.create_client().run_command(&["HSET", "concurrent", "v", "written"]);
        fixture.cluster.stop_node(0);
    });
    for expected in ["stdin:2: the key was written", "1 rows were not imported"] {
        assert!(errors.contains(expected), "{errors}");
    }
}

#[test]
fn plain_import_resumes_after_an_outage_of_its_source() {
    let fixture = Fixture::start();
    let store = &fixture.cluster.store;
    store.write_object("source/rows.csv", "key,v\nconcurrent,new\nother,new\n".into());
    let arguments = fixture.format_object_arguments("source/rows.csv");
    store.set_faults(json!([{"fault": "unavailable", "key_contains": "source/"}]));
    fixture.assert_import_fails(&arguments, "cannot download");
    store.set_faults(json!([]));
    fixture.run_command("HSET concurrent v written");
    std::thread::sleep(CLOCK_TICK);
    fixture.assert_import_fails(&arguments, "1 rows were not imported");
    fixture.assert_hash("concurrent", "v=written");
    fixture.assert_hash("other", "v=new");
}

#[test]
fn second_import_with_the_same_state_file_is_refused() {
    let fixture = Fixture::start();
    fixture.import_standard_input("- --format csv", "key,v\na,1\n", || {
        fixture.assert_import_fails("- --format csv", "another import is using");
    });
    fixture.assert_hash("a", "v=1");
}

#[test]
fn bulk_import_does_not_resume_after_its_ingests_have_ended() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\n{b}first,imported\n{a}last,imported\n");
    fixture.write_file("other.csv", "key,v\nother,1\n");
    fixture.interrupt_bulk_import();
    fixture.run_command("HSET {a}last v written");
    let other_import = "other.csv --replace --state-file other.json";
    fixture.run_bulk_import(&format!("{other_import} --abort-other-import"));
    for _ in 0..2 {
        fixture.assert_bulk_import_fails("rows.csv --replace", "would replace the writes");
    }
    fixture.assert_hash("{a}last", "v=written");
    assert_eq!(fixture.run_bulk_import(other_import), format_summary(1, 0, 0));
}

#[test]
fn bulk_import_does_not_resume_after_flushall() {
    let fixture = Fixture::start();
    fixture.write_numbered_rows(60);
    fixture.interrupt_bulk_import();
    fixture.run_command("FLUSHALL");
    let arguments = "rows.csv --replace --undo-flushall";
    fixture.assert_bulk_import_fails(arguments, "may have removed its rows");
    fixture.remove_state_file();
    fixture.run_bulk_import(arguments);
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(60));
}

#[test]
fn import_resumes_only_if_no_flushall_followed_its_start() {
    let fixture = Fixture::start();
    // The hash tag ends each chunk after 4,096 rows, and the bad row stops the third.
    let rows: String = (0..9000).map(|index| format!("{{tag}}{index},1\n")).collect();
    fixture.write_file("rows.csv", format!("key,v\n{rows},1\n"));
    let interrupt_import = || {
        fixture.run_command("FLUSHALL");
        fixture.assert_import_fails("rows.csv --undo-flushall --max-bad-rows 0", "--max-bad-rows");
    };
    interrupt_import();
    fixture.assert_import_fails("rows.csv --undo-flushall", "Resuming after 4096 rows");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(9000));
    interrupt_import();
    fixture.run_command("FLUSHALL");
    fixture.assert_import_fails("rows.csv --undo-flushall", "may have removed its rows");
}

#[test]
fn import_resumes_only_if_no_restore_or_matching_drop_followed_its_start() {
    const ARGUMENTS: &str = "rows.csv --key-prefix t: --undo-flushall";
    let fixture = Fixture::start();
    let rows: String = (0..9000).map(|index| format!("{{tag}}{index},1\n")).collect();
    fixture.write_file("rows.csv", format!("key,v\n{rows},1\n"));
    let interrupt_import = || {
        fixture.assert_import_fails(&format!("{ARGUMENTS} --max-bad-rows 0"), "--max-bad-rows");
    };
    let restore = format!("restore --snapshot {}", fixture.run_tool("snapshot create").trim());
    for removal in [&restore, "drop --prefix t", "drop --prefix t:{tag}1"] {
        interrupt_import();
        fixture.run_tool(&format!("{removal} --apply"));
        fixture.assert_import_fails(ARGUMENTS, "may have removed its rows");
        fixture.remove_state_file();
    }
    interrupt_import();
    fixture.run_tool("drop --prefix u: --apply");
    fixture.write_file("other.csv", "key,v\nother,1\n");
    fixture.run_bulk_import("other.csv --replace --state-file other.json");
    fixture.assert_import_fails(ARGUMENTS, "Resuming after 4096 rows");
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(9001));
}

#[test]
fn bulk_import_does_not_resume_after_a_drop() {
    let fixture = Fixture::start();
    fixture.write_numbered_rows(60);
    fixture.interrupt_bulk_import();
    fixture.run_tool("drop --prefix k --apply");
    let arguments = "rows.csv --replace --undo-flushall";
    fixture.assert_bulk_import_fails(arguments, "may have removed its rows");
    fixture.remove_state_file();
    fixture.run_bulk_import(arguments);
    assert_eq!(fixture.run_command("DBSIZE"), redis::Value::Int(60));
}

#[test]
fn state_file_of_an_earlier_release_is_refused() {
    let fixture = Fixture::start();
    fixture.write_numbered_rows(1);
    let mut state = json!({"id": {"start_ms": 1, "random": 2}, "chunk_count": 1, "summary": {}, "fingerprint": "00"});
    for _ in 0..2 {
        fixture.write_file(STATE_FILE, state.to_string());
        fixture.assert_import_fails("rows.csv", "of another release");
        fixture.assert_bulk_import_fails("rows.csv --replace", "of another release");
        // An earlier build with other chunks has this version too.
        state["release"] = json!("0.2.0");
    }
    fixture.assert_hash("k0", "");
}

#[test]
fn bulk_import_that_was_paused_past_its_expiry_uploads_nothing() {
    let cluster = Cluster::start(1, 3, "--erasure-deadline 96s");
    let fixture = Fixture { cluster, directory: tempfile::tempdir().unwrap() };
    fixture.write_numbered_rows(60);
    let mut import = fixture.start_blocked_import();
    // The upload to namespace 1 has failed by then, and awaits a retry.
    std::thread::sleep(Duration::from_millis(500));
    import.send_signal(Signal::STOP);
    std::thread::sleep(Duration::from_secs(6));
    fixture.cluster.store.set_faults(json!([{"fault": "unavailable", "methods": ["DELETE"]}]));
    import.send_signal(Signal::CONT);
    assert!(!import.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    assert_eq!(fixture.cluster.store.list_keys("00001/table/"), [""; 0]);
}

#[test]
fn write_before_the_ingests_are_open_wins() {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\nearly,imported\nearlier,imported\n");
    fixture.run_command("HSET earlier v written");
    let mut import = fixture.start_paused_bulk_import(false);
    fixture.run_command("HSET early v written");
    import.send_signal(Signal::CONT);
    assert!(import.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    fixture.assert_hash("early", "v=written");
    fixture.assert_hash("earlier", "v=imported");
}

#[test]
fn bulk_import_fails_if_a_former_owner_took_writes_since_its_start() {
    let mut fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\nearly,imported\n");
    // The restart can take over 10 s, and a process that reaches `main` so late starts only then.
    let mut import = fixture.start_paused_bulk_import(true);
    fixture.run_command("HSET early v written");
    fixture.cluster.kill_all_nodes();
    fixture.cluster.start_all_nodes();
    import.send_signal(Signal::CONT);
    assert!(!import.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    fixture.assert_hash("early", "v=written");
    assert_eq!(fixture.run_bulk_import("rows.csv --replace"), format_summary(1, 0, 0));
}

#[test]
fn write_of_a_shell_before_it_executes_the_bulk_import_is_replaced() {
    check_write_before_exec("cat");
}

#[test]
fn write_of_a_launcher_without_children_before_its_exec_is_replaced() {
    check_write_before_exec("echo request >/dev/null; read reply");
}

/// `script` waits for the end of its standard input.
fn check_write_before_exec(script: &str) {
    let fixture = Fixture::start();
    fixture.write_file("rows.csv", "key,v\nearlier,imported\n");
    let arguments = fixture.format_bulk_arguments("rows.csv --replace");
    let import = create_import(&fixture.cluster, fixture.directory.path(), &arguments);
    let mut shell = Command::new("sh");
    shell
        .args(["-c", &format!("{script}; exec \"$0\" \"$@\"")])
        .arg(import.get_program())
        .args(import.get_args());
    shell.envs(import.get_envs().filter_map(|(name, value)| Some((name, value?))));
    shell.current_dir(&fixture.directory).stdin(Stdio::piped());
    let mut import = Process::spawn(shell).unwrap();
    std::thread::sleep(CLOCK_TICK);
    fixture.run_command("HSET earlier v written");
    drop(import.child.stdin.take());
    assert!(import.wait_for_exit(WAIT_TIMEOUT).unwrap().success());
    fixture.assert_hash("earlier", "v=imported");
}

#[test]
fn bulk_import_without_known_input_does_not_resume() {
    let fixture = Fixture::start();
    let arguments = fixture.format_bulk_arguments("- --format csv --replace");
    drop(fixture.start_piped_import(&arguments));
    fixture.run_command("HSET a v earlier");
    fixture.assert_import_fails(&arguments, "had not read its input");
    fixture.remove_state_file();
    fixture.import_standard_input(&arguments, "key,v\na,imported\n", || {});
    fixture.assert_hash("a", "v=imported");
}

#[test]
fn ttl_of_a_bulk_import_starts_after_its_input_has_arrived() {
    let fixture = Fixture::start();
    let arguments = fixture.format_bulk_arguments("- --format csv --replace --ttl 1h");
    fixture.import_standard_input(&arguments, "key,v\nimported,1\n", || {
        fixture.run_command("SET earlier 1 EX 3600");
        std::thread::sleep(Duration::from_secs(1));
    });
    let get_expiry_ms = |key| {
        redis::from_redis_value::<i64>(fixture.run_command(&format!("PEXPIRETIME {key}"))).unwrap()
    };
    assert!(get_expiry_ms("imported") > get_expiry_ms("earlier"));
}

#[test]
fn export_below_the_floor_batch_of_one_namespace_is_refused_before_any_write() {
    let mut fixture = Fixture::start();
    for key in ["{b}first", "{a}last"] {
        fixture.run_command(&format!("HSET {key} v exported"));
    }
    fixture.cluster.stop_node(0);
    let backup = fixture.cluster.store.read_all_objects();
    fixture.cluster.start_all_nodes();
    fixture.run_command("HSET {a}last v later");
    fixture.cluster.stop_node(0);
    let repair = ["repair", "--accept-rollback", "--apply"];
    run_to_success(&mut fixture.cluster.store.create_command(&repair));
    fixture.cluster.start_all_nodes();
    // The new floor must precede the source time by more than max_clock_skew.
    std::thread::sleep(Duration::from_secs(5));
    fixture.cluster.stop_node(0);
    let current = fixture.cluster.store.read_all_objects();
    fixture.cluster.store.restore_objects(&backup);
    fixture.run_export();
    fixture.cluster.store.restore_objects(&current);
    fixture.cluster.start_all_nodes();
    for arguments in [fixture.format_bulk_arguments("export --threads 1"), "export".into()] {
        fixture.assert_import_fails(&arguments, "it ends with batch");
        assert!(!fixture.directory.path().join(STATE_FILE).exists(), "{arguments}");
    }
    fixture.run_bulk_import("export --accept-lost-deletes");
    fixture.assert_hash("{a}last", "v=exported");
}
