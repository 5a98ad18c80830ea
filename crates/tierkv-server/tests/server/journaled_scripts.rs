//! Scripts that read the result of a delete which the backup lacks (Z4).

use std::time::Duration;

use tierkv_runtime::Env;
use tierkv_runtime::instrument::plant_bug;
use tierkv_store::{Fault, FaultRule};
use tokio::time::sleep;

use crate::compatibility::backed_up::tools::BucketPair;

/// The second script's retry reads only a key that the first attempt has written.
const DELETES: [&str; 2] = [
    "EVAL return(redis.call('GET','k')and(redis.call('DEL','k'))) 1 {k}other",
    "EVAL return(redis.call('SET',KEYS[1],1,'NX')and(redis.call('DEL','k'))) 2 {k}marker k",
];

/// Returns the reply to the retry of a conditional delete, while the backup's bucket is down.
async fn retry_delete(delete: &str, restarts_owner: bool) -> String {
    let pair = BucketPair::new(Env::for_test(1));
    let [mut node] = pair.source.start_nodes().await;
    assert_eq!(node.connect().call("SET k 1").await, "+OK");
    pair.run_pass().await.unwrap();
    pair.backup.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    assert!(node.connect().call(delete).await.starts_with("-INDETERMINATE"));
    if restarts_owner {
        for namespace in node.cluster.list_owned_namespaces() {
            namespace.flush_memtable().await.unwrap();
        }
        node.cluster.shut_down().await;
        node = pair.source.start_node(1).await;
        sleep(Duration::from_secs(10)).await;
    }
    node.connect().call(delete).await
}

#[tokio::test(start_paused = true)]
async fn retry_that_finds_nothing_to_delete_is_not_acknowledged() {
    for (bug, expected) in
        [(None, "-INDETERMINATE"), (Some("script_read_ignores_journal"), "$null")]
    {
        plant_bug(bug);
        for (delete, restarts_owner) in
            DELETES.iter().flat_map(|each| [(each, false), (each, true)])
        {
            let reply = retry_delete(delete, restarts_owner).await;
            assert!(reply.starts_with(expected), "{bug:?}, {delete}, {restarts_owner}: {reply}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn retry_that_reads_no_deleted_key_is_not_acknowledged_after_a_restart() {
    const GUARD: &str = "redis.call('SET',KEYS[1],1,'NX')and(redis.call('DEL','k'))";
    for (bug, expected) in [(None, "-INDETERMINATE"), (Some("script_call_has_no_entry"), "$null")] {
        plant_bug(bug);
        for first_step in ["", "redis.call('INCR','{k}attempts');"] {
            let delete = format!("EVAL {first_step}return({GUARD}) 1 {{k}}marker");
            let reply = retry_delete(&delete, true).await;
            assert!(reply.starts_with(expected), "{bug:?}, {delete}: {reply}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_the_same_call_with_an_undeclared_delete_waits_for_the_next_pass() {
    let pair = BucketPair::new(Env::for_test(1));
    let [node] = pair.source.start_nodes().await;
    pair.run_pass().await.unwrap();
    let format_call = |keys: &str| {
        format!("EVAL redis.call('SET',KEYS[1],1);return(redis.call('DEL','k')) {keys}")
    };
    let [undeclared, declared, other] = ["1 {k}a 1", "2 {k}a k", "1 {k}a 2"].map(format_call);
    for call in [&undeclared, &declared] {
        assert_eq!(node.connect().call(call).await, ":0");
    }
    node.cluster.shut_down().await;
    let node = pair.source.start_node(1).await;
    sleep(Duration::from_secs(10)).await;
    assert!(node.connect().call(&undeclared).await.starts_with("-INDETERMINATE"));
    for call in [&declared, &other] {
        assert_eq!(node.connect().call(call).await, ":0");
    }
    pair.run_pass().await.unwrap();
    sleep(Duration::from_secs(5)).await;
    assert_eq!(node.connect().call(&undeclared).await, ":0");
}

#[tokio::test(start_paused = true)]
async fn failed_call_with_an_undeclared_delete_does_not_delay_its_repeat() {
    const CALL: &str =
        "EVAL return(redis.call('INCR',KEYS[1])~=(1)or(redis.call('DEL','k')+{})) 1 {k}a";
    let pair = BucketPair::new(Env::for_test(1));
    let [node] = pair.source.start_nodes().await;
    pair.run_pass().await.unwrap();
    assert!(node.connect().call(CALL).await.starts_with("-ERR"));
    assert_eq!(node.connect().call("SET {k}a 1").await, "+OK");
    node.cluster.shut_down().await;
    let node = pair.source.start_node(1).await;
    sleep(Duration::from_secs(10)).await;
    assert_eq!(node.connect().call(CALL).await, ":1");
}
