//! `tierkv generate`, on a store of several stand-ins behind `tierkv s3sim-router`.

use serde_json::Value;

use crate::harness::{
    Cluster, ObjectStore, StoreKind, create_command, run_to_error, run_to_success,
};

#[test]
fn rows_that_two_processes_generate_are_all_served() {
    let store = ObjectStore::start(StoreKind::Router);
    run_to_success(&mut store.create_command(&["init", "--namespaces", "3"]));
    let create_generate_command = |store: &ObjectStore, arguments: &str| {
        let mut command = store.create_command(&["generate", "--value-size", "100"]);
        command.args(arguments.split(' '));
        command
    };
    let error = run_to_error(&mut create_generate_command(&store, "--rows 20000 --shard-index 1"));
    assert!(error.contains("must be below --shard-count"), "{error}");
    for arguments in
        ["--rows 20000 --shard-count 2 --shard-index 1", "--rows 20000", "--rows 20000"]
    {
        run_to_success(&mut create_generate_command(&store, arguments));
    }
    assert_eq!(store.list_keys("/table/").len(), 3);
    let error = run_to_error(&mut create_generate_command(&store, "--rows 17000"));
    assert!(error.contains("already holds other data"), "{error}");
    run_to_success(&mut store.create_command(&["verify"]));

    let cluster = Cluster::start_on_store(store, 1, String::new());
    let create_bench_command = |key_count: &str| {
        let mut command = create_command();
        command.args(
            "bench --generated --row-type string --value-size 100 --phases warm --quiet --json"
                .split(' '),
        );
        command.args(["--address", &cluster.get_address(0), "--keys", key_count]);
        command
    };
    // Only the last row was not generated.
    let report: Value =
        serde_json::from_slice(&create_bench_command("20001").output().unwrap().stdout).unwrap();
    assert_eq!(report["wrong_answers"], 1);
    run_to_success(&mut create_bench_command("20000"));
    let error = run_to_error(&mut create_generate_command(&cluster.store, "--rows 20000"));
    assert!(error.contains("a node has already owned"), "{error}");
}

#[test]
fn router_merges_the_pages_of_a_listing_and_deletes_on_every_shard() {
    let store = ObjectStore::start(StoreKind::Router);
    let mut keys: Vec<_> = (0..1100).map(|index| format!("object&{index:04}")).collect();
    keys.iter().for_each(|key| store.write_object(key, "value".into()));
    keys.drain(500..510).for_each(|key| store.delete_object(&key));
    assert_eq!(store.list_keys(""), keys);
}
