//! A registration that returns 404 does not show that its node has stopped.

use super::content::{create_cutover_command, start_with_backup};
use super::*;

fn hide_registrations(cluster: &Cluster) {
    cluster
        .store
        .set_faults(json!([{"fault": "not_found", "methods": ["GET"], "key_contains": "nodes/"}]));
}

fn check_refusals(cluster: &Cluster, target: &ObjectStore) {
    for mut command in
        [create_cutover_command(target), cluster.store.create_command(&["repair", "--apply"])]
    {
        let error = run_to_error(&mut command);
        assert!(error.contains("needs all nodes stopped") && error.contains("node0"), "{error}");
    }
}

#[test]
fn cutover_and_repair_refuse_a_listed_node_whose_registration_returns_404() {
    let (cluster, target, _) = start_with_backup("");
    hide_registrations(&cluster);
    check_refusals(&cluster, &target);
}

#[test]
fn cutover_and_repair_refuse_an_owner_without_a_registration_until_it_is_forgotten() {
    let (mut cluster, target, _) = start_with_backup("");
    cluster.nodes[0].as_mut().unwrap().send_signal(Signal::STOP);
    cluster.store.delete_object("nodes/node0");
    check_refusals(&cluster, &target);
    cluster.kill_all_nodes();
    let mut forget = cluster.store.create_command(&["node", "forget", "node0", "--keep-cache"]);
    run_to_error(&mut forget);
    run_to_success(forget.arg("--exited"));
    run_to_success(&mut create_cutover_command(&target));
}

#[test]
fn first_pass_waits_for_an_owner_whose_registration_returns_404() {
    let (mut cluster, target) = (Cluster::start(1, 1, ""), start_backup_store());
    let mut node = cluster.nodes[0].take().unwrap();
    node.send_signal(Signal::STOP);
    hide_registrations(&cluster);
    let log_path = cluster.get_cache_directory(9).with_extension("log");
    let pass = Process::spawn_logged(create_backup_command(&cluster, &target), &log_path).unwrap();
    wait_until("the backup is registered", || target.read_object("backup/fence").is_some());
    std::thread::sleep(Duration::from_secs(5));
    assert_eq!(target.list_keys("/manifest/"), [""; 0]);
    cluster.store.set_faults(json!([]));
    node.send_signal(Signal::CONT);
    wait_until("the pass has ended", || target.read_object("backup/progress").is_some());
    drop(pass);
}
