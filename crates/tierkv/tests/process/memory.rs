//! `--memory-limit` against the kernel's count of resident memory.

use std::collections::BTreeSet;

use serde_json::json;

use crate::harness::{Cluster, Reply, StoreKind};

const LIMIT_KIB: u64 = 256 << 10;

fn read_peak_resident_kib(cluster: &Cluster) -> u64 {
    let pid = cluster.nodes[0].as_ref().unwrap().child.id();
    let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
    let line = status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
    line.split_whitespace().nth(1).unwrap().parse().unwrap()
}

fn create_writes(indexes: std::ops::Range<usize>) -> Vec<Vec<String>> {
    indexes
        .map(|index| vec!["SET".into(), format!("key:{index}"), format!("{index:04000}")])
        .collect()
}

#[test]
fn node_stays_within_its_limit_under_load_and_in_an_outage() {
    const KEY_COUNT: usize = 100_000;
    let flags = "--memory-limit 256MiB --write-timeout 200ms";
    let mut cluster = Cluster::start_with_default_sizes(StoreKind::StandIn, flags);
    let mut client = cluster.create_client();
    client.retried_codes.push("OOM");
    for start in (0..KEY_COUNT).step_by(5000) {
        let replies = client.run_commands(&create_writes(start..start + 5000));
        assert!(replies.iter().all(|reply| reply.get_error_code().is_none()));
    }
    let keys: Vec<String> = (0..KEY_COUNT).step_by(5).map(|index| format!("key:{index}")).collect();
    for (index, reply) in (0..).step_by(5).zip(client.read_keys(&keys)) {
        assert!(reply == Reply::Text(format!("{index:04000}")), "key:{index}");
    }

    cluster.store.set_faults(json!([{"fault": "unavailable"}]));
    client.retried_codes.clear();
    let replies = client.run_commands(&create_writes(0..30_000));
    assert_eq!(replies.last().unwrap().get_error_code(), Some("OOM"));
    let peak_kib = read_peak_resident_kib(&cluster);
    assert!(peak_kib <= LIMIT_KIB, "peak resident memory is {peak_kib} KiB");
    cluster.kill_all_nodes();
}

/// On 32 busy cores, the heaps of 32 event loops took the node above to 290 MiB.
#[test]
fn default_thread_count_follows_the_memory_limit() {
    let mut cluster =
        Cluster::start_with_default_sizes(StoreKind::StandIn, "--memory-limit 128MiB");
    let pid = cluster.nodes[0].as_ref().unwrap().child.id();
    let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).unwrap();
    let names =
        tasks.filter_map(|task| std::fs::read_to_string(task.ok()?.path().join("comm")).ok());
    let loop_names = BTreeSet::from_iter(names.filter(|name| name.starts_with("tierkv-loop-")));
    assert!((1..=2).contains(&loop_names.len()), "{loop_names:?}");
    cluster.kill_all_nodes();
}
