//! The settings of erase blocks on the command line, and blocks after the loss of all disks.

use crate::harness::{Cluster, ObjectStore, Reply, StoreKind, run_to_error, run_to_success};

#[test]
fn init_and_configure_store_the_erase_settings() {
    let store = ObjectStore::start(StoreKind::StandIn);
    let create_init = || store.create_command(&["init", "--namespaces=1"]);
    run_to_success(create_init().env("TIERKV_ERASE_BLOCK", "0s"));
    run_to_success(&mut create_init());
    assert!(run_to_error(create_init().arg("--erase-block=1d")).contains("tierkv configure"));
    let create_configure = || store.create_command(&["configure"]);
    for (flag, expected) in [
        ("--erase-prefixes=user:,card:", "erase-block 0s\nerase-prefixes card:,user:"),
        ("--erase-block=forever", "erase-block forever\nerase-prefixes card:,user:"),
        ("--erase-prefixes=", "erase-block forever\nerase-prefixes ''"),
    ] {
        let output = run_to_success(create_configure().arg(flag));
        assert!(output.contains(expected), "{output}");
    }
    for flag in ["--erase-prefixes=a,", "--erase-prefixes=user:*", "--erase-block=never"] {
        assert!(run_to_error(create_configure().arg(flag)).contains("expected"), "{flag}");
    }
}

#[test]
fn blocks_survive_the_loss_of_all_disks_and_a_laxer_node_setting() {
    let mut cluster = Cluster::start(2, 2, "--erase-prefixes card: --erase-block 0s");
    let mut client = cluster.create_client();
    client.run_command(&["ERASE", "user:1"]);
    assert_eq!(client.run_command(&["DEL", "card:1"]), Reply::Integer(0));
    cluster.kill_all_nodes();
    cluster.remove_cache_directories();
    cluster.start_all_nodes();
    let mut client = cluster.create_client();
    for key in ["user:1", "card:1"] {
        assert_eq!(client.run_command(&["SET", key, "1"]).get_error_code(), Some("ERASED"));
        assert_eq!(client.run_command(&["GET", key]), client.run_command(&["GET", "absent"]));
    }
}

#[test]
fn erase_settings_are_in_use_when_configure_exits() {
    let cluster = Cluster::start(2, 4, "");
    let mut client = cluster.create_client();
    for (flag, expected_code) in [
        ("--erase-prefixes=user:", Some("ERASED")),
        ("--erase-block=0s", None),
        ("--erase-block=forever", Some("ERASED")),
    ] {
        run_to_success(&mut cluster.store.create_command(&["configure", flag]));
        for key in (0..8).map(|index| format!("user:{index}")) {
            client.run_command(&["DEL", &key]);
            let reply = client.run_command(&["SET", &key, "1"]);
            assert_eq!(reply.get_error_code(), expected_code, "{flag}");
        }
    }
}
