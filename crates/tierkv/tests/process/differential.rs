//! Seeded random command sequences give the same replies as a real Valkey.

use tierkv_commands::Protocol;
use tierkv_differential::{
    Connection, ScriptedTarget, ValkeyServer, Workload, compare_scripts, compare_targets,
};
use tierkv_testkit::client::DIRECT_ROUTING_COMMAND;

use crate::harness::Cluster;

#[test]
#[ignore = "needs valkey-server on PATH"]
fn random_commands_match_valkey_across_flushes_and_compactions() {
    // With no row cache, reads of flushed keys go through the tree.
    let flags = "--commit-interval 0s --memtable-size 4KiB --memory-cache 0 --write-timeout 30s";
    let cluster = Cluster::start(1, 2, flags);
    let valkey = ValkeyServer::start().unwrap();
    for (seed, protocol) in (0..).zip([Protocol::Resp2, Protocol::Resp3].repeat(2)) {
        let mut expected = valkey.connect(protocol).unwrap();
        let address =
            if seed < 2 { cluster.get_endpoint_address(0) } else { cluster.get_address(0) };
        let mut actual = Connection::connect(address, protocol).unwrap();
        actual.call(&DIRECT_ROUTING_COMMAND).unwrap();
        for uses_collections in [false, true] {
            let workload = Workload { uses_collections, ..Workload::new(seed, 5000) };
            let result = compare_targets(&mut expected, &mut actual, workload);
            result.unwrap_or_else(|error| panic!("seed {seed}, {protocol:?}: {error}"));
        }
    }
    assert!(cluster.sum_statistic(crate::durability::COMPACTION_STEPS) > 0);
}

#[test]
#[ignore = "needs valkey-server on PATH"]
fn scripts_match_valkey() {
    let flags = "--commit-interval 0s --memtable-size 4KiB --memory-cache 0 --write-timeout 30s";
    let cluster = Cluster::start(1, 2, flags);
    let valkey = ValkeyServer::start().unwrap();
    for (seed, protocol) in (0..).zip([Protocol::Resp2, Protocol::Resp3]) {
        let mut expected = valkey.connect(protocol).unwrap();
        let mut actual = Connection::connect(cluster.get_endpoint_address(0), protocol).unwrap();
        compare_scripts(&mut expected, &mut actual, seed, 2000)
            .unwrap_or_else(|error| panic!("{protocol:?}: {error}"));
        let mut expected = ScriptedTarget { target: expected, seed };
        let mut actual = ScriptedTarget { target: actual, seed };
        for uses_collections in [false, true] {
            let workload = Workload::new(seed, 2000);
            let workload = Workload { uses_collections, transaction_probability: 0.0, ..workload };
            compare_targets(&mut expected, &mut actual, workload)
                .unwrap_or_else(|error| panic!("{protocol:?}: {error}"));
        }
    }
}
