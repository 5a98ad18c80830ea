//! `verify`, `inspect` and `repair` on what real nodes have stored.

use serde_json::Value;
use tierkv_format::{Manifest, get_slot};

use crate::damage::{Fixture, flip_bit};
use crate::harness::{Cluster, Reply, run_to_error, run_to_success, wait_until};
use crate::model::Model;

fn run_tool(cluster: &Cluster, line: &str) -> String {
    run_to_success(&mut cluster.store.create_command(&line.split(' ').collect::<Vec<_>>()))
}

#[test]
fn verify_finds_nothing_beside_compacting_nodes() {
    let cluster = Cluster::start(2, 2, "--gc-grace 0s");
    let (mut model, mut client) = (Model::new(2000), cluster.create_client());
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (0..30).for_each(|_| model.write_round(&mut client)));
        while !writer.is_finished() {
            assert!(run_tool(&cluster, "verify").contains(" 0 damaged"));
        }
    });
    assert!(run_tool(&cluster, "inspect").contains("owner: \"node0\""));
    assert!(run_tool(&cluster, "repair").contains("nothing to change"));
    let error = run_to_error(&mut cluster.store.create_command(&["repair", "--apply"]));
    assert!(error.contains("all nodes stopped"), "{error}");
}

#[test]
fn verify_lists_the_slots_of_corrupt_keys_and_repair_drops_them() {
    let mut fixture = Fixture::create();
    let objects = fixture.objects.clone().into_iter();
    let segments: Vec<_> =
        objects.filter(|(key, _)| key.contains("/log/") || key.contains("/table/")).collect();
    fixture.restart_with(|cluster| {
        for (key, bytes) in &segments {
            cluster.store.write_object(key, flip_bit(bytes, bytes.len() / 2));
        }
    });
    let corrupt_keys = fixture.find_corrupt_keys();
    fixture.cluster.kill_all_nodes();
    let output = fixture.cluster.store.create_command(&["verify", "--json"]).output().unwrap();
    assert_eq!((output.status.code(), corrupt_keys.is_empty()), (Some(1), false));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let slots: Vec<std::ops::RangeInclusive<u16>> =
        serde_json::from_value(report["affected_slots"].clone()).unwrap();
    for key in &corrupt_keys {
        assert!(slots.iter().any(|range| range.contains(&get_slot(key.as_bytes()))), "{key}");
    }

    let before = fixture.cluster.store.read_all_objects();
    assert!(run_tool(&fixture.cluster, "repair --drop-damaged --namespace 0").contains("DROP"));
    assert!(fixture.cluster.store.read_all_objects() == before);
    run_tool(&fixture.cluster, "repair --drop-damaged --namespace 0 --apply");
    run_tool(&fixture.cluster, "verify");
    fixture.cluster.start_all_nodes();
    fixture.model.values.extend(corrupt_keys.into_iter().map(|key| (key, None)));
    fixture.model.check_values(&mut fixture.cluster.create_client());
}

#[test]
fn repair_of_either_manifest_object_shows_no_older_value() {
    let mut fixture = Fixture::create();
    let mut corrupt_count = 0;
    for key in ["n00000/manifest/0", "n00000/manifest/1"] {
        fixture.restart_with(|cluster| {
            cluster.store.delete_object(key);
            assert!(
                run_to_error(&mut cluster.store.create_command(&["verify"])).contains("damaged")
            );
            let error = run_to_error(&mut cluster.store.create_command(&["repair", "--apply"]));
            assert!(error.contains("--accept-lost-writes"), "{error}");
            assert!(run_tool(cluster, "repair --trust-logs --apply").contains(key));
        });
        corrupt_count += fixture.find_corrupt_keys().len();
    }
    let get_last_batch =
        |key: &str| Manifest::from_bytes(&fixture.objects[key]).unwrap().last_batch;
    if get_last_batch("n00000/manifest/0") != get_last_batch("n00000/manifest/1") {
        assert!(corrupt_count > 0);
    }
}

#[test]
fn restored_bucket_is_refused_until_repair_accepts_it() {
    let mut cluster = Cluster::start(1, 1, "");
    let mut client = cluster.create_client();
    client.run_command(&["SET", "key", "old"]);
    cluster.stop_node(0);
    let backup = cluster.store.read_all_objects();
    // The second round shows that accepting a copy once does not disable the guard.
    for _ in 0..2 {
        cluster.start_all_nodes();
        assert_eq!(client.run_command(&["DEL", "key"]), Reply::Integer(1));
        cluster.stop_node(0);
        cluster.store.restore_objects(&backup);
        cluster.start_node(0);
        wait_until("the node reports the rollback", || {
            let status = cluster.fetch_status(0);
            status["cluster"]["namespaces"][0]["error"]
                .as_str()
                .is_some_and(|error| error.contains("restored"))
        });
        let mut strict_client = cluster.create_client();
        strict_client.retried_codes.clear();
        assert!(strict_client.run_command(&["GET", "key"]).get_error_code().is_some());
        cluster.kill_all_nodes();

        assert!(run_tool(&cluster, "repair --accept-rollback --apply").contains("RETURN"));
        cluster.start_all_nodes();
        assert_eq!(client.run_command(&["GET", "key"]), Reply::Text("old".into()));
    }
}

#[test]
fn former_caches_are_forgotten_only_once_the_replacement_has_registered() {
    let mut cluster = Cluster::start(1, 1, "");
    cluster.stop_node(0);
    cluster.remove_cache_directories();
    let mut forget = cluster.store.create_command(&["node", "forget", "node0", "--former-caches"]);
    assert!(run_to_error(&mut forget).contains("start it, and repeat this command"));
    cluster.start_all_nodes();
    for _ in 0..2 {
        run_to_success(&mut forget);
    }
}
