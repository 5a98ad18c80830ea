//! Snapshots that are read from the store beside a running owner.

use std::time::Duration;

use tierkv_engine::StoredSnapshot;
use tierkv_store::{Fault, FaultRule};

use crate::harness::{Cluster, sleep_seconds};
use crate::ledger_times::ingest_row;
use crate::streams::{NAMESPACE_COUNT, get_key, read_stream, start_attached_process, write_round};

#[tokio::test(start_paused = true)]
async fn snapshot_has_no_write_without_the_ingest_before_it() {
    let cluster = Cluster::create_with_namespaces(1, NAMESPACE_COUNT).await;
    let nodes = start_attached_process(&cluster).await;
    let (stream, (engine, client)) =
        (read_stream(&cluster, 0).await.stream, cluster.create_engine());
    let delay = |index| {
        FaultRule::new(Fault::Latency(Duration::from_millis(1800)))
            .with_key(&stream.get_manifest_key(index))
    };
    client.set_client_faults([0, 1].map(delay));
    nodes[0].namespace.begin_ingest(0, Default::default()).await.unwrap();
    write_round(&nodes, 0, "earlier").await;
    let write_rows = async {
        sleep_seconds(1).await;
        ingest_row(&nodes[0], &get_key(&nodes[0], 1), 0).await;
        write_round(&nodes, 2, "later").await;
    };
    let open = || StoredSnapshot::open(engine.get_tree_context().clone(), 0);
    let snapshot = match tokio::join!(open(), write_rows).0 {
        Ok(snapshot) => snapshot,
        Err(_) => open().await.unwrap(),
    };
    let records = snapshot.scan_in_background(0, 1 << 20).await.unwrap().0;
    let has_value = |value: &[u8]| records.iter().any(|record| record.get_value() == value);
    assert_eq!([has_value(b"imported"), has_value(b"later")], [true; 2]);
}
