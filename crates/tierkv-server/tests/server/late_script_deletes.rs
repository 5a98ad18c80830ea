//! A script that is loaded after `SCRIPT FLUSH`, beside a late DELETE and a backup (U4).

use std::time::Duration;

use tierkv_format::id::SCRIPT_PREFIX;
use tierkv_runtime::Env;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::compatibility::backed_up::tools::BucketPair;

#[tokio::test(start_paused = true)]
async fn script_that_is_loaded_after_a_flush_survives_its_late_delete_and_a_promotion() {
    let pair = BucketPair::new(Env::for_test(1));
    let nodes: [_; 2] = pair.source.start_nodes().await;
    let (mut client, load) = (nodes[0].connect(), "SCRIPT LOAD return(1)");
    let call = format!("EVALSHA {} 0", &client.call(load).await[1..]);
    let rule = FaultRule::new(Fault::DelayedApply(Duration::from_secs(20)));
    let rule = rule.with_method(Method::Delete).with_key(SCRIPT_PREFIX).with_count(1);
    pair.source.backend.set_faults([rule]);
    assert_eq!(client.call("SCRIPT FLUSH").await, "+OK");
    assert!(client.call(load).await.starts_with('$'));
    sleep(Duration::from_secs(30)).await;
    assert_eq!(nodes[1].connect().call(&call).await, ":1");
    pair.run_pass().await.unwrap();
    for node in &nodes {
        node.cluster.shut_down().await;
    }
    pair.promote_backup().await;
    let [node] = pair.backup.start_nodes().await;
    let steps = [(&*call, ":1"), ("SCRIPT FLUSH", "+OK"), (&call, "-NOSCRIPT")];
    node.connect().check_steps(false, &steps).await;
    assert_eq!(pair.backup.backend.list_keys(SCRIPT_PREFIX), [""; 0]);
}
