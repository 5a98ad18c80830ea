//! A backup belongs to one bucket, and `--forget` needs evidence (Z9, Z10).

use super::*;

const COPY_URLS: [&str; 2] = ["s3://bucket/staging", "s3://bucket/cluster"];

/// Copies the bucket of the stopped `cluster` to `url` on another server.
fn copy_bucket(cluster: &Cluster, url: &str) -> ObjectStore {
    let store = ObjectStore::start_with_url(StoreKind::StandIn, url);
    store.restore_objects(&cluster.store.read_all_objects());
    store
}

fn create_forget_command(store: &ObjectStore, forgotten: &ObjectStore) -> Command {
    store.create_command(&["backup", "--forget", &forgotten.launcher.store_url])
}

fn read_status(cluster: &Cluster) -> String {
    run_to_success(create_command().args(["status", "--address", &cluster.get_address(0)]))
}

#[test]
fn copy_of_the_bucket_changes_nothing_in_the_backup() {
    for url in COPY_URLS {
        let (mut cluster, target) = (Cluster::start(1, 1, "--allow-flush"), start_backup_store());
        run_checked(&mut cluster.create_client(), "MSET {a}deleted 1 {a}kept 1");
        run_to_success(&mut create_backup_command(&cluster, &target));
        cluster.stop_node(0);
        let copy = Cluster::start_on_store(copy_bucket(&cluster, url), 1, cluster.flags.clone());
        cluster.start_all_nodes();
        run_checked(&mut cluster.create_client(), "DEL {a}deleted");
        let objects = target.read_all_objects();

        let mut client = copy.create_client();
        client.retried_codes.clear();
        for command in [&["DEL", "{a}kept"][..], &["FLUSHALL"]] {
            assert_eq!(
                client.run_command(command).get_error_code(),
                Some("INDETERMINATE"),
                "{url}"
            );
        }
        let status = read_status(&copy);
        assert!(status.contains("`tierkv backup --forget` on this bucket"), "{status}");
        let mut pass = create_backup_command(&copy, &target);
        let error = run_to_error(pass.arg("--accept-new-endpoint"));
        assert!(error.contains("--store is a copy of that"), "{error}");
        let output = run_to_success(&mut create_forget_command(&copy.store, &target));
        assert!(output.contains("remains the backup of s3://bucket/cluster"), "{output}");
        wait_until("deletes succeed", || client.run_command(&["DEL", "key"]) == Reply::Integer(0));
        run_to_error(&mut create_backup_command(&copy, &target));
        assert!(target.read_all_objects() == objects);

        let (_promoted, mut client) = start_promoted_cluster(target);
        assert_eq!(run_checked(&mut client, "EXISTS {a}deleted"), Reply::Integer(0));
        assert_eq!(run_checked(&mut client, "EXISTS {a}kept"), Reply::Integer(1));
    }
}

#[test]
fn moved_cluster_starts_a_new_backup_that_names_its_bucket() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    run_to_success(&mut create_backup_command(&cluster, &target));
    cluster.stop_node(0);
    let store = copy_bucket(&cluster, "s3://bucket/moved");
    let mut moved = Cluster::start_on_store(store, 1, cluster.flags.clone());
    destroy_bucket(&cluster.store);
    assert!(
        run_to_error(&mut create_backup_command(&moved, &target)).contains("start a new backup")
    );
    let mut forget = create_forget_command(&moved.store, &target);
    assert!(run_to_error(&mut forget).contains("still holds data"));

    // An aborted first pass leaves these objects too.
    target.list_keys("n00000/").iter().for_each(|key| target.delete_object(key));
    run_to_success(&mut forget);
    let error = run_to_error(&mut create_backup_command(&moved, &target));
    assert!(error.contains("choose an empty location"), "{error}");
    destroy_bucket(&target);
    run_to_success(&mut create_backup_command(&moved, &target));
    run_checked(&mut moved.create_client(), "SET key 1");
    moved.stop_node(0);
    let output = run_to_success(&mut target.create_command(&["promote", "--cutover"]));
    assert!(output.contains("--forget s3://bucket/moved"), "{output}");
    let promoted = Cluster::start_on_store(target, 1, SMALL_SIZE_FLAGS.into());
    assert_eq!(run_checked(&mut promoted.create_client(), "EXISTS key"), Reply::Integer(1));
}

#[test]
fn second_endpoint_of_the_source_uses_the_backup() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    run_to_success(&mut create_backup_command(&cluster, &target));
    cluster.stop_node(0);
    let endpoint = &mut cluster.store.launcher.endpoint;
    *endpoint = endpoint.replace("127.0.0.1", "localhost");
    cluster.start_all_nodes();
    assert_eq!(run_checked(&mut cluster.create_client(), "DEL key"), Reply::Integer(0));
    run_to_success(&mut create_backup_command(&cluster, &target));
    assert_eq!(cluster.store.list_keys("probe/"), [""; 0]);
}

#[test]
fn copy_at_a_confirmed_address_is_refused_while_the_source_answers() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    run_to_success(&mut create_backup_command(&cluster, &target));
    cluster.stop_node(0);
    let store = copy_bucket(&cluster, "s3://bucket/cluster");
    let record = tierkv_format::ClusterRecord::from_bytes(&target.read_object("cluster").unwrap());
    // The address led to the source when a pass confirmed it.
    let address = format!("{}/bucket/cluster/", store.launcher.endpoint);
    let marker = tierkv_format::backup::SourceMarker::for_address(&address);
    target.write_object(&marker.get_key(record.unwrap().source.unwrap().id), "marker".into());
    let copy = Cluster::start_on_store(store, 1, cluster.flags.clone());
    let error = run_to_error(&mut create_backup_command(&copy, &target));
    assert!(error.contains("--store is a copy of that"), "{error}");
    // The marker counts once the recorded endpoint does not answer.
    cluster.store.set_faults(json!([{"fault": "unavailable"}]));
    run_to_success(&mut create_backup_command(&copy, &target));
}

#[test]
fn recorded_endpoint_that_does_not_answer_is_replaced_only_on_request() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    run_to_success(&mut create_backup_command(&cluster, &target));
    cluster.stop_node(0);
    let store = copy_bucket(&cluster, "s3://bucket/cluster");
    cluster.store.set_faults(json!([{"fault": "unavailable"}]));
    let renamed = Cluster::start_on_store(store, 1, cluster.flags.clone());
    let mut client = renamed.create_client();
    client.retried_codes.clear();
    assert_eq!(client.run_command(&["DEL", "key"]).get_error_code(), Some("INDETERMINATE"));
    let mut pass = create_backup_command(&renamed, &target);
    assert!(run_to_error(&mut pass).contains("--accept-new-endpoint"));
    run_to_success(pass.arg("--accept-new-endpoint"));
    wait_until("deletes succeed", || client.run_command(&["DEL", "key"]) == Reply::Integer(0));
}

#[test]
fn backup_records_the_region_and_endpoint_of_the_environment() {
    let (cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    let (source, copy) = (&cluster.store.launcher, &target.launcher);
    let mut command = create_command();
    command.env("AWS_REGION", "eu-north-1").env("AWS_ENDPOINT_URL", &source.endpoint);
    command.args(["backup", "--store", &source.store_url, "--to", &copy.store_url]);
    run_to_success(command.args(["--to-endpoint", &copy.endpoint]));
    let record = tierkv_format::ClusterRecord::from_bytes(&target.read_object("cluster").unwrap());
    let recorded = record.unwrap().source.unwrap();
    assert_eq!(recorded.region.as_deref(), Some("eu-north-1"));
    assert_eq!(recorded.endpoint.as_ref(), Some(&source.endpoint));
}

#[test]
fn forget_on_an_unpromoted_backup_keeps_its_journal() {
    let (mut first, second) = (Cluster::start(1, 1, ""), start_backup_store());
    run_checked(&mut first.create_client(), "SET key 1");
    run_to_success(&mut create_backup_command(&first, &second));
    first.stop_node(0);
    let (second, mut client) = start_promoted_cluster(second);
    let third = ObjectStore::start_with_url(StoreKind::StandIn, "s3://bucket/third");
    run_to_success(&mut create_backup_command(&second, &third));
    destroy_bucket(&first.store);
    run_checked(&mut client, "DEL key");
    let error = run_to_error(&mut create_forget_command(&third, &first.store));
    assert!(error.contains("--store is a backup"), "{error}");
    let (_promoted, mut client) = start_promoted_cluster(third);
    assert_eq!(run_checked(&mut client, "EXISTS key"), Reply::Integer(0));
}

#[test]
fn receipts_wait_for_a_forgotten_backup_that_cannot_be_shown_to_be_destroyed() {
    for is_versioned in [true, false] {
        let (cluster, target) = (Cluster::start(1, 1, ERASURE_FLAGS), start_backup_store());
        run_to_success(&mut create_backup_command(&cluster, &target));
        if is_versioned {
            destroy_bucket(&target);
            let request = ureq::put(format!("{}/bucket?versioning", target.launcher.endpoint));
            let document =
                "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
            request.config().proxy(None).build().send(document).unwrap();
        } else {
            target.set_faults(json!([{"fault": "unavailable"}]));
        }
        let mut forget = create_forget_command(&cluster.store, &target);
        let output = run_to_success(&mut forget);
        assert!(output.contains("Erasure receipts stay pending"), "{output}");
        let mut client = cluster.create_client();
        client.retried_codes.clear();
        wait_until("deletes succeed", || client.run_command(&["DEL", "key"]) == Reply::Integer(0));
        let receipt = erase_key(&mut client, "key");
        assert!(run_to_error(&mut forget).contains("add --destroyed"));
        std::thread::sleep(Duration::from_secs(12));
        assert!(!check_erasure(&mut client, "key", &receipt));
        assert!(read_status(&cluster).contains("Erasure waits for a former backup"));
        run_to_success(forget.arg("--destroyed"));
        wait_until("the erasure is complete", || check_erasure(&mut client, "key", &receipt));
    }
}

#[test]
fn former_bucket_without_a_recorded_endpoint_is_not_sought_on_the_own_server() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    run_to_success(&mut create_backup_command(&cluster, &target));
    cluster.stop_node(0);
    for key in ["cluster", "cluster-copy"] {
        let mut record =
            tierkv_format::ClusterRecord::from_bytes(&target.read_object(key).unwrap()).unwrap();
        record.source.as_mut().unwrap().endpoint = None;
        target.write_object(key, record.to_bytes());
    }
    promote(&target);
    let mut forget = create_forget_command(&target, &cluster.store);
    assert!(run_to_error(&mut forget).contains("pass --to-endpoint"));
    forget.args(["--to-endpoint", &cluster.store.launcher.endpoint]);
    assert!(run_to_error(&mut forget).contains("still holds data"));
    destroy_bucket(&cluster.store);
    run_to_success(&mut forget);
}

#[test]
fn backup_moves_to_another_server_only_once_its_former_objects_are_destroyed() {
    let (cluster, mut former) = (Cluster::start(1, 1, ""), start_backup_store());
    run_to_success(&mut create_backup_command(&cluster, &former));
    former.launcher.endpoint = former.launcher.endpoint.replace("127.0.0.1", "localhost");
    run_to_success(&mut create_backup_command(&cluster, &former));
    let target = start_backup_store();
    target.restore_objects(&former.read_all_objects());
    let mut pass = create_backup_command(&cluster, &target);
    let error = run_to_error(&mut pass);
    assert!(error.contains("still holds data"), "{error}");
    former.set_faults(json!([{"fault": "unavailable"}]));
    let error = run_to_error(&mut pass);
    assert!(error.contains("add --destroyed"), "{error}");
    former.set_faults(json!([]));
    destroy_bucket(&former);
    former.write_object(&tierkv_format::backup::get_journal_key(1), "a late upload".into());
    run_to_success(&mut pass);
    assert_eq!(former.list_keys("backup/"), [""; 0]);
}
