//! Nodes that share their witnesses.

use tokio::time::sleep;

use crate::client::{Reply, Request};
use crate::harness::{SECOND, TestCluster};

#[tokio::test(start_paused = true)]
async fn loss_of_two_witnesses_in_a_store_outage_stops_at_most_a_quarter_of_the_reads() {
    const NODE_COUNT: usize = 40;
    let mut cluster = TestCluster::create(1, NODE_COUNT as u16 * 3).await;
    cluster.configure_node = |index, config| config.zone = format!("zone{}", index % 3);
    cluster.start_nodes(0..NODE_COUNT).await;
    cluster.execute_everywhere(0, Request::Increment, Some(1)).await;
    sleep(2 * SECOND).await;
    let witnesses = Vec::from_iter((0..NODE_COUNT).map(|index| cluster.list_witnesses(index)));
    let list_dependents = |pair: &[usize; 2]| {
        let has_pair = |index: &usize| pair.iter().all(|node| witnesses[*index].contains(node));
        Vec::from_iter((0..NODE_COUNT).filter(has_pair))
    };
    let pairs =
        witnesses.iter().flat_map(|set| (0..3).map(|index| [set[index], set[(index + 1) % 3]]));
    let worst_pair = pairs.max_by_key(|pair| list_dependents(pair).len()).unwrap();
    let dependents = list_dependents(&worst_pair);
    assert!((2..=NODE_COUNT / 4).contains(&dependents.len()), "{dependents:?}");

    cluster.start_store_outage();
    worst_pair.iter().for_each(|index| cluster.kill_node(*index));
    sleep(5 * SECOND).await;
    for index in (0..NODE_COUNT).filter(|index| !worst_pair.contains(index)) {
        let namespace = cluster.list_owned_namespaces(index)[0];
        match cluster.send_request(index, namespace, Request::Get).await {
            Reply::Unavailable(_) => assert!(dependents.contains(&index), "node {index}"),
            reply => assert!(reply == Reply::Value(Some(1)) && !dependents.contains(&index)),
        }
    }
    cluster.backend.clear_faults();
    cluster.wait_until_converged().await;
    cluster.execute_everywhere(dependents[0], Request::Get, Some(1)).await;
}
