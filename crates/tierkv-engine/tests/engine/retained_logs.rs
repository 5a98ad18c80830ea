//! Takeovers beside flushed logs that `gc_grace` retains.

use std::time::Duration;

use tierkv_store::{Fault, FaultRule, Method};

use crate::harness::{Cluster, sleep_seconds};

#[tokio::test(start_paused = true)]
async fn takeover_skips_retained_logs_and_finds_the_following_one() {
    for min_stream_namespace_count in [1, 2] {
        let mut cluster = Cluster::create(1).await;
        cluster.config.gc_grace = Duration::from_secs(3600).into();
        cluster.config.min_stream_namespace_count = min_stream_namespace_count;
        let mut node = cluster.take_over().await;
        for index in 0..600 {
            if index == 300 {
                node = cluster.take_over().await;
            }
            node.set("key", "old").await;
        }
        node.client.set_client_faults([FaultRule::new(Fault::Denied).with_key("/manifest/")]);
        let _ticket = node.submit_write("key", Some("new"), None);
        sleep_seconds(1).await;
        node.client.set_client_faults([Fault::Timeout.into()]);
        drop(node);

        cluster.backend.set_page_size(10);
        let count_listings = || cluster.backend.get_statistics().get_request_count(Method::List);
        let initial_count = count_listings();
        assert_eq!(cluster.take_over().await.get("key").await.unwrap(), "new");
        let listing_count = count_listings() - initial_count;
        assert!(listing_count <= 12, "{listing_count} LIST requests");
    }
}
