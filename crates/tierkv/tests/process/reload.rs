//! `CONFIG SET` and SIGHUP.

use std::fs;

use rustix::process::Signal;
use serde_json::json;
use tierkv_testkit::client::{Client, Reply};

use crate::harness::{Cluster, connect, create_command, wait_until};

fn connect_to_node(cluster: &Cluster) -> Client {
    connect(cluster.get_endpoint_address(0).parse().unwrap()).unwrap()
}

fn format_reply(reply: &Reply) -> String {
    match reply {
        Reply::Array(elements) => Vec::from_iter(elements.iter().map(format_reply)).join(" "),
        _ => reply.as_text().map_or_else(|| format!("{reply:?}"), str::to_owned),
    }
}

/// A final space in `command` adds an empty argument.
fn run_command(client: &mut Client, command: &str) -> String {
    format_reply(&client.execute(&Vec::from_iter(command.split(' '))).unwrap())
}

#[track_caller]
fn check_reply(client: &mut Client, command: &str, expected: &str) {
    let reply = run_command(client, command);
    assert!(reply.contains(expected), "{command}: {reply}");
}

/// Sends SIGHUP, and waits for one more log line with `expected`.
#[track_caller]
fn reload_node(cluster: &mut Cluster, expected: &str) {
    let count_lines = |cluster: &Cluster| cluster.read_log(0).matches(expected).count();
    let line_count = count_lines(cluster);
    cluster.nodes[0].as_mut().unwrap().send_signal(Signal::HUP);
    wait_until(expected, || count_lines(cluster) > line_count);
}

#[test]
fn config_set_resizes_the_caches_and_loses_no_row() {
    let cluster = Cluster::start(1, 1, "");
    let (mut client, mut admin) = (cluster.create_client(), connect_to_node(&cluster));
    let keys = Vec::from_iter((0..2000).map(|index| format!("key:{index}")));
    let create_value = |key: &String| key.repeat(200);
    client.run_commands(&Vec::from_iter(
        keys.iter().map(|key| vec!["SET".into(), key.clone(), create_value(key)]),
    ));
    let get_disk_bytes = || cluster.sum_statistic("/disk_cache/used_bytes");
    wait_until("the SSD cache holds 2 MiB", || get_disk_bytes() > 2 << 20);

    let sizes = "disk_cache 1MiB memory-cache 20MiB metadata-cache 9MiB write-queue-limit 10MiB client-buffer-limit 11MiB";
    check_reply(&mut admin, &format!("CONFIG SET {sizes}"), "OK");
    check_reply(&mut admin, "CONFIG GET disk_cache", "1MiB");
    let expected = [
        ("/disk_cache/capacity_bytes", 1),
        ("/row_cache/capacity_bytes", 20),
        ("/metadata_cache/capacity_bytes", 9),
        ("/engine/queue_limit_bytes", 10),
        ("/server/client_buffer_limit_bytes", 11),
    ];
    for (pointer, size_mib) in expected {
        wait_until(pointer, || cluster.sum_statistic(pointer) == size_mib << 20);
    }
    wait_until("the SSD cache has shrunk", || get_disk_bytes() <= 1 << 20);
    let values = keys.iter().map(|key| crate::harness::Reply::Text(create_value(key)));
    assert!(client.read_keys(&keys).into_iter().eq(values));
    check_reply(&mut admin, "CONFIG SET disk-cache ", "OK");
    assert_eq!(cluster.sum_statistic("/disk_cache/capacity_bytes"), 64 << 20);
}

#[test]
fn config_set_changes_timeouts_intervals_and_limits() {
    let cluster = Cluster::start(1, 1, "--write-timeout 1h --slowlog-threshold 1h --log-level off");
    let mut admin = connect_to_node(&cluster);
    check_reply(
        &mut admin,
        "CONFIG SET commit-interval 1h slowlog-threshold 1s log-level info",
        "OK",
    );
    wait_until("the change is logged", || cluster.read_log(0).contains("CONFIG SET changed"));
    check_reply(&mut admin, "CONFIG SET write-timeout 2s backfill-percent 20", "OK");
    run_command(&mut admin, "SET first 1");
    check_reply(&mut admin, "SET second 1", "INDETERMINATE");
    check_reply(&mut admin, "SLOWLOG GET", "slot=");
    check_reply(&mut admin, "CONFIG SET max-connections 1", "OK");
    assert!(
        matches!(connect_to_node(&cluster).receive(), Ok(Reply::Error(text)) if text.contains("max number"))
    );
}

#[test]
fn invalid_config_set_changes_nothing() {
    let cluster = Cluster::start(1, 1, "");
    let mut admin = connect_to_node(&cluster);
    let settings = run_command(&mut admin, "CONFIG GET *");
    for (change, expected) in [
        ("read-timeout 3", "expected a duration"),
        ("memory-cache 1GiB", "but memory_limit is"),
        ("memory-cash 1MiB", "did you mean memory_cache"),
        ("disk-cache 0", "needs a restart"),
        ("threads 2", "needs a restart"),
        ("users-file other.toml", "only SIGHUP"),
        ("erasure-deadline 1d", "tierkv configure"),
        ("log-level info\r\n", "printable ASCII"),
        ("read-timeout", "wrong number of arguments"),
    ] {
        check_reply(&mut admin, &format!("CONFIG SET max-connections 77 {change}"), expected);
    }
    assert_eq!(run_command(&mut admin, "CONFIG GET *"), settings);
    assert_eq!(cluster.sum_statistic("/server/connection_limit"), 10_000);
}

#[test]
fn sighup_applies_the_changes_of_a_valid_file() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let mut cluster = Cluster::start(1, 1, &format!("--config {}", file.path().display()));
    let mut admin = connect_to_node(&cluster);
    check_reply(&mut admin, "CONFIG SET read-timeout 7s max-connections 50", "OK");

    fs::write(&file, "max_connections = 60\nwrite_timeout = 3").unwrap();
    reload_node(&mut cluster, "line 2: invalid value");
    wait_until("the failure is reported", || {
        cluster.fetch_status(0)["reload"]["has_failed"] == true
    });
    assert_eq!(cluster.sum_statistic("/server/connection_limit"), 50);

    fs::write(&file, "max_connections = 60\nallow_flush = true").unwrap();
    reload_node(&mut cluster, "allow-flush");
    let expected = json!({"has_failed": false, "needs_restart": true});
    wait_until("the restart is requested", || cluster.fetch_status(0)["reload"] == expected);
    assert_eq!(cluster.sum_statistic("/server/connection_limit"), 60);
    check_reply(&mut admin, "CONFIG GET read-timeout", "7s");
    check_reply(&mut admin, "CONFIG GET allow-flush", "false");
}

#[test]
fn sighup_reloads_users_and_closes_the_connections_of_changed_ones() {
    let [config_file, users_file] = [(); 2].map(|()| tempfile::NamedTempFile::new().unwrap());
    let write_users = |users: &[(&str, &str, &str)]| {
        let tables = users.iter().map(|(name, role, password)| {
            format!("[users.{name}]\nrole = '{role}'\npasswords = ['{password}']\n")
        });
        fs::write(&users_file, String::from_iter(tables)).unwrap();
    };
    let mut cluster = Cluster::start(1, 1, &format!("--config {}", config_file.path().display()));
    let mut anonymous = connect_to_node(&cluster);
    check_reply(&mut anonymous, "SET key value", "OK");
    fs::write(&config_file, format!("users_file = {:?}", users_file.path())).unwrap();
    let names = ["rotated", "demoted", "removed"];
    write_users(&names.map(|name| (name, "write", "old")));
    reload_node(&mut cluster, "reloaded");
    let [mut rotated, demoted, removed] = names.map(|name| {
        let mut client = connect_to_node(&cluster);
        check_reply(&mut client, &format!("AUTH {name} old"), "OK");
        client
    });
    check_reply(&mut rotated, "CONFIG SET max-connections 1", "NOPERM");

    fs::write(&users_file, "[users.rotated").unwrap();
    reload_node(&mut cluster, "the reload changed nothing");
    check_reply(&mut connect_to_node(&cluster), "AUTH removed old", "OK");

    write_users(&[("rotated", "write", "new"), ("demoted", "read", "old")]);
    reload_node(&mut cluster, "reloaded");
    check_reply(&mut rotated, "GET key", "value");
    for mut client in [anonymous, demoted, removed] {
        check_reply(&mut client, "GET key", "NOAUTH");
        assert!(client.receive().is_err());
    }
    let mut client = connect_to_node(&cluster);
    check_reply(&mut client, "AUTH rotated old", "WRONGPASS");
    check_reply(&mut client, "AUTH rotated new", "OK");
}

#[test]
fn sighup_reloads_a_certificate_once_its_key_matches() {
    let (mut cluster, directory) = (Cluster::start(1, 1, ""), tempfile::tempdir().unwrap());
    cluster.stop_node(0);
    let write_file =
        |name: &str, text: String| fs::write(directory.path().join(name), text).unwrap();
    let [old, new] = ["old.pem", "new.pem"].map(|name| {
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        write_file(name, identity.cert.pem());
        identity
    });
    write_file("certificate.pem", old.cert.pem());
    write_file("key.pem", old.signing_key.serialize_pem());
    let path = directory.path().display();
    cluster.flags += &format!(" --tls-certificate {path}/certificate.pem --tls-key {path}/key.pem");
    cluster.start_node(0);
    let address = cluster.get_address(0);
    let is_trusted = |name| {
        let mut command = create_command();
        command.args(["status", "--tls-ca", name, "--address", &address]).current_dir(&directory);
        command.output().unwrap().status.success()
    };
    wait_until("the node accepts TLS", || is_trusted("old.pem"));

    write_file("certificate.pem", new.cert.pem());
    reload_node(&mut cluster, "invalid TLS certificate or key");
    wait_until("the old certificate stays", || is_trusted("old.pem"));
    write_file("key.pem", new.signing_key.serialize_pem());
    reload_node(&mut cluster, "reloaded");
    wait_until("the new certificate is used", || is_trusted("new.pem"));
    assert!(!is_trusted("old.pem"));
}
