//! Flags, variables and the configuration file.

use std::process::Command;

use tempfile::TempDir;

use crate::harness::{create_command, run_to_error, run_to_success};

const REQUIRED_KEYS: &str = "store = 's3://bucket/prefix'\nendpoint = 'http://127.0.0.1:1'\n\
                             node_id = 'a'\ncache_dir = 'cache'\n";

/// Returns a command that prints the effective settings, with `lines` after the required keys.
fn create_check(lines: &str) -> (Command, TempDir) {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(directory.path().join("a.toml"), format!("{REQUIRED_KEYS}{lines}")).unwrap();
    let mut command = create_command();
    command.current_dir(&directory).args(["serve", "--print-config", "--config", "a.toml"]);
    (command, directory)
}

#[test]
fn flag_overrides_variable_which_overrides_file() {
    let (mut command, _directory) =
        create_check("threads = 1\nzone = 'file'\ngc_grace = '7s'\nallow_flush = true");
    command.envs([("TIERKV_THREADS", "2"), ("TIERKV_ZONE", "variable"), ("TIERKV_GC_GRACE", "")]);
    let output = run_to_success(command.args(["--threads", "3", "--allow-flush=false"]));
    let settings: toml::Table = output.parse().unwrap();
    for (key, expected) in [
        ("threads", "3"),
        ("zone", "variable"),
        ("gc_grace", "7s"),
        ("allow_flush", "false"),
        ("write_timeout", "3s"),
    ] {
        assert_eq!(settings[key].as_str(), Some(expected), "{key}");
    }
}

#[test]
fn printed_configuration_reads_back_unchanged() {
    let (mut command, directory) = create_check("");
    let output = run_to_success(&mut command);
    std::fs::write(
        directory.path().join("a.toml"),
        format!("\u{feff}{}", output.replace('\n', "\r\n")),
    )
    .unwrap();
    assert_eq!(run_to_success(&mut command), output);
}

#[test]
fn invalid_file_gives_one_line_that_names_the_cause() {
    for (lines, expected) in [
        (
            "memory-cache = '1GB'",
            "a.toml: line 5: unknown key \"memory-cache\"; did you mean memory_cache?",
        ),
        ("\nmemory_cache = '1,5GB'", "line 6: invalid value '1,5GB'"),
        ("extra_cache_dirs = 'second, ./cache'", "extra_cache_dirs repeats the directory"),
        ("memory_cache = 512", "the minimum is 4KiB"),
        ("write_timeout = 3", "expected a duration such as"),
        ("threads = 0", "expected an integer from 1"),
        ("threads = [1]", "has type array"),
        ("[server]\nthreads = 1", "top level"),
        ("node_id = 'b'", "line 5: duplicate key"),
        ("zone = a", "line 5"),
        ("zone = 'eu west'", "zone \"eu west\" must be"),
        ("memory_limit = '1GB'\nmemory_cache = '1GB'", "but memory_limit is"),
        ("listen = '0.0.0.0:7000'", "without authentication"),
        // The resolver expands this name to 127.0.1.1 without a query.
        ("advertise = '127.257:7000'\npeer_listen = '0.0.0.0:8000'", "loopback address 127.0.1.1"),
        ("listen = '127.0.0.1:65000'", "--peer-listen"),
        ("shard_advertise = 'localhost:7000'", "is the direct address of node a"),
        ("shard_advertise = 'a:1'\nshard_listen = '127.0.0.2:7000'", "need different ports"),
        ("shard_advertise = 'a:1'\nshard_listen = '0.0.0.0:11000'", "without authentication"),
        ("shard_advertise = '0.0.0.0:11000'", "expected a HOST:PORT"),
        ("shard_advertise = 'redis://a:11000'", "expected a HOST:PORT"),
        (&"#".repeat(2 << 20), "exceeds the limit"),
    ] {
        let error = run_to_error(&mut create_check(lines).0);
        assert!(error.contains(expected), "{error}");
    }
    for lines in ["password = 'hunter2'", "password = hunter2"] {
        assert!(!run_to_error(&mut create_check(lines).0).contains("hunter2"));
    }
}

#[test]
fn invalid_flag_or_variable_gives_one_line_that_names_it() {
    let error = run_to_error(create_check("").0.env("TIERKV_DISK_CACHE", "much"));
    assert!(error.contains("TIERKV_DISK_CACHE: invalid value 'much'"), "{error}");
    let error = run_to_error(create_check("").0.arg("--memory-cash=1GB"));
    assert!(error.contains("--memory-cache"), "{error}");
    let error = run_to_error(create_command().arg("serve"));
    assert!(error.contains("--store") && error.contains("--node-id"), "{error}");
}

#[test]
fn removed_setting_names_its_upgrade_step() {
    for key in ["replica_listen", "topology_reload_timeout"] {
        let flag = format!("--{}", key.replace('_', "-"));
        for error in [
            run_to_error(&mut create_check(&format!("{key} = '1'")).0),
            run_to_error(create_check("").0.env(format!("TIERKV_{}", key.to_uppercase()), "1")),
            run_to_error(create_check("").0.args([&flag, "1"])),
            run_to_error(create_check("").0.arg(format!("{flag}=1"))),
        ] {
            assert!(
                error.contains(&format!("{key} was removed; to upgrade, delete it")),
                "{error}"
            );
        }
    }
}

#[test]
fn shard_port_cannot_take_the_direct_address_of_a_stopped_node() {
    let mut cluster = crate::harness::Cluster::start(1, 1, "");
    cluster.stop_node(0);
    let address = cluster.get_address(0);
    for flags in [
        &["--shard-advertise", &address][..],
        &["--shard-advertise", "balancer:1", "--shard-listen", &address],
    ] {
        let output = cluster.create_serve_command(1).args(flags).output().unwrap();
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(
            !output.status.success() && error.contains("direct address of node node0"),
            "{error}"
        );
    }
}

#[test]
fn completions_list_the_flags() {
    assert!(
        run_to_success(create_command().args(["completions", "bash"])).contains("--memory-limit")
    );
}

#[test]
fn read_lease_is_refused_with_its_upgrade_step() {
    let error = run_to_error(create_command().args(["serve", "--print-config", "--read-lease=1s"]));
    assert!(error.contains("read_lease was removed; to upgrade, delete it"), "{error}");
}
