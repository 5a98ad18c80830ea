//! The non-cluster endpoint keeps the cluster port's deadlines, and a late read fails no other read.

use std::time::Duration;

use tierkv_cluster::NetworkFaults;
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule};
use tokio::time::{sleep, timeout};

use crate::harness::{Deployment, Node};

async fn start_distant_nodes(deployment: &Deployment, one_way_ms: u64) -> [Node; 3] {
    let latency = Duration::from_millis(one_way_ms);
    deployment.network.set_faults(NetworkFaults { latency, ..NetworkFaults::default() });
    deployment.start_nodes().await
}

#[tokio::test(start_paused = true)]
async fn read_that_waits_for_a_queued_renewal_fails_no_cached_read() {
    const FETCH_COUNT: usize = 40;
    for one_way_ms in [0, 5] {
        let deployment = Deployment::default();
        let [entry, owner, _other] = start_distant_nodes(&deployment, one_way_ms).await;
        let (tag, mut writer) = (owner.find_owned_key(), owner.connect());
        let mut client = entry.connect_to_port(Port::Proxy);
        client.call(&format!("SET {tag}cached 1")).await;
        writer.call(&format!("SET {tag}session 1 PX 500")).await;
        deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        writer.send(&[format!("EXPIRE {tag}session 900")]).await;
        sleep(Duration::from_secs(1)).await;
        for _ in 0..FETCH_COUNT {
            client.send(&[format!("GET {tag}cached"), format!("GET {tag}session")]).await;
            sleep(Duration::from_millis(100)).await;
        }
        let replies = timeout(Duration::from_millis(1900), client.receive_replies(2 * FETCH_COUNT));
        for fetch in replies.await.unwrap().chunks(2) {
            assert!(fetch[0] == "$1" && fetch[1].starts_with("-UNAVAILABLE"), "{fetch:?}");
        }
    }
}
