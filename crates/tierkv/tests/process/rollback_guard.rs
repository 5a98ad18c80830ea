//! The rollback guard across changes of a node's settings.

use crate::harness::{Cluster, ObjectStore, StoreKind, run_to_error, wait_until};

#[test]
fn node_refuses_a_backup_that_precedes_its_deletes_through_another_endpoint() {
    let mut cluster = Cluster::start(1, 1, "--shutdown-delay=0s");
    cluster.create_client().run_command(&["SET", "key", "value"]);
    cluster.stop_node(0);
    let (backup, original_flags) = (cluster.store.read_all_objects(), cluster.flags.clone());
    let command = cluster.create_serve_command(0);
    let mut arguments = command.get_args().map(|argument| argument.to_str().unwrap());
    let port = arguments.find_map(|argument| argument.strip_prefix("http://127.0.0.1:")).unwrap();
    cluster.flags += &format!(" --endpoint=http://localhost:{port}");
    cluster.start_all_nodes();
    cluster.create_client().run_command(&["DEL", "key"]);
    cluster.stop_node(0);

    cluster.store.restore_objects(&backup);
    cluster.flags = original_flags;
    cluster.start_node(0);
    wait_until("the refusal", || cluster.read_log(0).contains("restored from an old copy"));
}

#[test]
fn new_node_whose_directory_has_served_a_test_copy_starts_only_once_that_is_empty() {
    let mut original = Cluster::start(1, 1, "--shutdown-delay=0s");
    original.stop_node(0);
    let store = ObjectStore::start_with_url(StoreKind::StandIn, "s3://bucket/copy");
    store.restore_objects(&original.store.read_all_objects());
    let mut spare =
        Cluster::start_on_store(store, 1, format!("{} --node-id=spare", original.flags));
    spare.create_client().run_command(&["SET", "key", "test"]);
    spare.stop_node(0);
    // The original's sequence passes that of the copy.
    original.start_all_nodes();
    for _ in 0..40 {
        original.create_client().run_command(&["SET", "key", "value"]);
    }
    original.stop_node(0);

    std::mem::swap(&mut spare.store, &mut original.store);
    let error = run_to_error(&mut spare.create_serve_command(0));
    assert!(error.contains("if the directory has served a test copy, empty it"), "{error}");
    spare.remove_cache_directories();
    spare.start_all_nodes();
    let mut client = redis::Client::open(format!("redis://{}", spare.get_address(0))).unwrap();
    assert_eq!(redis::cmd("GET").arg("key").query(&mut client), Ok("value".to_owned()));
}
