//! Background work while the store is down.

use std::time::Duration;

use tierkv_store::Fault;
use tokio::time::timeout;

use crate::harness::{Cluster, sleep_seconds};

/// The size of the random row after compression. The retries of manifests send less than this.
const VALUE_BYTES: u64 = 200_000;

#[tokio::test(start_paused = true)]
async fn failed_flush_builds_no_further_segment_until_the_outage_ends() {
    for fault in [Fault::Unavailable, Fault::Timeout] {
        let cluster = Cluster::create(1).await;
        let node = cluster.take_over().await;
        let words = (0..VALUE_BYTES / 8).map(|_| format!("{:016x}", cluster.env.next_u64()));
        node.set("key", &String::from_iter(words)).await;
        node.client.set_client_faults([fault.into()]);
        let mut flush = std::pin::pin!(node.namespace.flush_memtable());
        assert!(timeout(Duration::from_secs(200), &mut flush).await.is_err());
        let count_uploads = || node.engine.get_store().get_statistics().uploaded_bytes_total;
        let uploaded_bytes = count_uploads();
        sleep_seconds(200).await;
        let added_bytes = count_uploads() - uploaded_bytes;
        assert!(added_bytes < VALUE_BYTES, "{added_bytes} more bytes were sent in the outage");
        node.client.set_client_faults([]);
        timeout(Duration::from_secs(10), flush).await.expect("the flush did not resume").unwrap();
    }
}
