//! `WAIT` and `WAITAOF` on both client ports.

use std::time::Duration;

use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::harness::Deployment;

#[tokio::test(start_paused = true)]
async fn wait_succeeds_only_for_durable_writes() {
    for (port, entry_index) in [(Port::Cluster, 0), (Port::Proxy, 0), (Port::Proxy, 1)] {
        let deployment = Deployment::default();
        let nodes = deployment.start_nodes::<2>().await;
        let increment = format!("INCR {}", nodes[0].find_owned_key());
        let mut client = nodes[entry_index].connect_to_port(port);
        let steps = [
            ("WAIT 1 0", ":1"),
            (&*increment, ":1"),
            ("WAIT 2 1", ":2"),
            ("WAITAOF 1 0 0", "*[:1 :0]"),
            ("WAIT 1 -1", "-ERR value is not an integer"),
            ("WAITAOF one 1 0", "-ERR value is not an integer"),
            ("WAIT 1", "-ERR wrong number"),
        ];
        client.check_pipeline(&steps).await;

        deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        let steps =
            [(&*increment, "-INDETERMINATE"), ("WAIT 1 0", ":0"), ("WAITAOF 1 1 0", "*[:0 :0]")];
        client.check_pipeline(&steps).await;

        deployment.backend.clear_faults();
        sleep(Duration::from_secs(30)).await;
        client.check_pipeline(&[(&increment, ":3"), ("WAIT 1 0", ":1")]).await;
    }
}
