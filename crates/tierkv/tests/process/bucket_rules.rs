//! Lifecycle rules of the bucket, as `init` and `status` report them.

use std::time::{Duration, Instant};

use crate::harness::{Cluster, create_command, run_to_error, run_to_success, wait_until};

fn put_lifecycle_rule(cluster: &Cluster, action: &str) {
    let launcher = &cluster.store.launcher;
    let bucket = launcher.store_url.split('/').nth(2).unwrap();
    let document = format!(
        "<LifecycleConfiguration><Rule><ID>cleanup</ID><Status>Enabled</Status>{action}</Rule></LifecycleConfiguration>"
    );
    let request = ureq::put(format!("{}/{bucket}?lifecycle", launcher.endpoint));
    request.config().proxy(None).build().send(document).unwrap();
}

fn read_status(cluster: &Cluster) -> String {
    run_to_success(create_command().args(["status", "--address", &cluster.get_address(0)]))
}

#[test]
fn init_refuses_an_expiry_rule_and_status_reports_it_on_a_running_cluster() {
    let cluster = Cluster::start(1, 1, "");
    wait_until("the first check", || !read_status(&cluster).contains("lifecycle"));
    put_lifecycle_rule(&cluster, "<Expiration><Days>30</Days></Expiration>");
    let error = run_to_error(&mut cluster.store.create_command(&["init"]));
    assert!(error.contains("lifecycle rule \"cleanup\" expires"), "{error}");
    // Twice the interval of the node's check.
    let deadline = Instant::now() + Duration::from_secs(120);
    while !read_status(&cluster).contains("A lifecycle rule of the bucket expires") {
        assert!(Instant::now() < deadline, "the status omits the rule");
        std::thread::sleep(Duration::from_secs(2));
    }
}

#[test]
fn init_and_status_report_rules_that_cannot_be_checked() {
    let mut cluster = Cluster::start(1, 1, "");
    // The stand-in does not implement the request for the archive tiers.
    put_lifecycle_rule(
        &cluster,
        "<Transition><StorageClass>INTELLIGENT_TIERING</StorageClass></Transition>",
    );
    let output = cluster.store.create_command(&["init"]).output().unwrap();
    let errors = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && errors.contains("cannot check lifecycle rules"), "{errors}");
    cluster.kill_all_nodes();
    cluster.start_all_nodes();
    assert!(read_status(&cluster).contains("lifecycle rules are unknown"));
}
