//! Redirects and topology replies, with the commands that particular client libraries send.

use std::time::Duration;

use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::sleep;

use crate::client::{CLOSED, Client};
use crate::harness::{Deployment, Node, get_namespace, wait_until};

async fn connect_as(node: &Node, library_name: &str) -> Client {
    let mut client = node.connect();
    assert_eq!(client.call(&format!("CLIENT SETINFO LIB-NAME {library_name}")).await, "+OK");
    client
}

/// To `others` and their clients, this is a crash of `node`.
fn disconnect_node(deployment: &Deployment, node: &Node, others: &[Node]) {
    let addresses: Vec<_> = others.iter().map(|other| other.peer_address).collect();
    deployment.network.partition(&[node.peer_address], &addresses);
    node.cut_off_store();
}

fn is_owner(node: &Node, key: &str) -> bool {
    node.cluster.list_owned_namespaces().iter().any(|owned| owned.get_id() == get_namespace(key))
}

#[tokio::test(start_paused = true)]
async fn go_redis_gets_no_migration_notice() {
    const NAME: &str = "client setinfo LIB-NAME go-redis(,go1.25.4)";
    const SUBSCRIPTION: &str = "client maint_notifications on moving-endpoint-type internal-ip";
    for handshake in [["hello 3", SUBSCRIPTION, NAME], ["hello 3", NAME, SUBSCRIPTION]] {
        let [node, _successor] = Deployment::default().start_nodes().await;
        let mut client = node.connect();
        client.run_pipeline(&handshake).await;
        node.cluster.shut_down().await;
        node.server.drain().await;
        assert_eq!(client.receive().await, CLOSED);
    }
}

#[tokio::test(start_paused = true)]
async fn request_is_held_instead_of_redirected_to_a_crashed_owner() {
    let deployment = Deployment::default();
    let [crashed, others @ ..] = deployment.start_nodes::<3>().await;
    let read = format!("GET {}", crashed.find_owned_key());
    disconnect_node(&deployment, &crashed, &others);
    let [mut first, mut second] = others.each_ref().map(Node::connect);
    let replies: [_; 2] = tokio::join!(first.call(&read), second.call(&read)).into();
    let owner_index = replies.iter().position(|reply| reply == "$null").expect(&replies[0]);
    assert!(replies[1 - owner_index].ends_with(&others[owner_index].address), "{replies:?}");
}

#[tokio::test(start_paused = true)]
async fn node_behind_a_broken_link_or_cut_off_from_all_peers_still_redirects() {
    let deployment = Deployment::default();
    let [node, others @ ..] = deployment.start_nodes::<4>().await;
    for (key, blocked_count) in [(others[0].find_owned_key(), 1), (node.find_owned_key(), 3)] {
        let addresses = others.each_ref().map(|other| other.peer_address);
        deployment.network.partition(&[node.peer_address], &addresses[..blocked_count]);
        sleep(Duration::from_secs(5)).await;
        let owner = others.iter().find(|other| is_owner(other, &key)).unwrap();
        let reply = node.connect().call(&format!("GET {key}")).await;
        assert!(reply.starts_with("-MOVED") && reply.ends_with(&owner.address), "{reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn survivor_of_three_nodes_reports_the_others_as_down() {
    let deployment = Deployment::default();
    let mut nodes: [_; 3] = deployment.start_nodes().await;
    nodes.sort_by_key(|node| node.cluster.list_owned_namespaces().len());
    let (mut client, lost_key) = (nodes[0].connect(), nodes[1].find_owned_key());
    assert!(client.call("CLUSTER INFO").await.contains("cluster_slots_ok:16384"));
    disconnect_node(&deployment, &nodes[1], &nodes[..1]);
    disconnect_node(&deployment, &nodes[2], &nodes[..2]);
    // The survivor cannot challenge the others, so it only suspects them.
    let rule = FaultRule::new(Fault::Unavailable).with_method(Method::Put).with_key("nodes/");
    deployment.backend.set_faults([rule]);
    sleep(Duration::from_secs(25)).await;

    let info = client.call("CLUSTER INFO").await;
    for field in ["cluster_state:fail", "cluster_slots_ok:4096", "cluster_slots_pfail:12288"] {
        assert!(info.contains(field), "{info}");
    }
    let description = client.call("CLUSTER NODES").await;
    assert_eq!(
        description.matches("master,fail? - 0 0 0 disconnected").count(),
        2,
        "{description}"
    );
    assert_eq!(client.call("CLUSTER SHARDS").await.matches("$health $fail").count(), 2);
    let (lost_read, own_read) =
        (format!("GET {lost_key}"), format!("GET {}", nodes[0].find_owned_key()));
    client.check_pipeline(&[(&lost_read, "-UNAVAILABLE"), (&own_read, "$null")]).await;

    let info = connect_as(&nodes[0], "ioredis").await.call("CLUSTER INFO").await;
    assert!(info.contains("cluster_state:ok") && info.contains("cluster_slots_ok:4096"), "{info}");
}

/// GLIDE scans a node again if this epoch changed during its scan.
#[tokio::test(start_paused = true)]
async fn epoch_of_a_node_changes_when_it_gains_slots() {
    let [node, other] = Deployment::default().start_nodes().await;
    let get_epoch = async || {
        let info = node.connect().call("CLUSTER INFO").await;
        info.lines().find(|line| line.starts_with("cluster_my_epoch:")).unwrap().to_owned()
    };
    let old_epoch = get_epoch().await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(get_epoch().await, old_epoch);
    other.cluster.drain().await.unwrap();
    assert_ne!(get_epoch().await, old_epoch);
}

#[tokio::test(start_paused = true)]
async fn ioredis_is_held_longer_and_never_told_to_try_again() {
    for (hold_ms, expected) in [(100, "-UNAVAILABLE"), (950, "+OK")] {
        let mut deployment = Deployment::default();
        deployment.server_config.hold_timeout = Duration::from_millis(hold_ms).into();
        let [node] = deployment.start_nodes().await;
        let (mut ioredis, mut other) = (connect_as(&node, "ioredis").await, node.connect());
        node.cluster.list_owned_namespaces().iter().for_each(|namespace| namespace.fence());
        let steps = [("SET a 1", expected)];
        tokio::join!(
            ioredis.check_pipeline(&steps),
            other.check_pipeline(&[("GET a", "-TRYAGAIN")])
        );
    }
}

#[tokio::test(start_paused = true)]
async fn connection_from_before_a_failover_gets_an_error_that_its_library_handles_in_order() {
    for (library_name, is_watching, expected) in [
        ("ioredis", false, "-MOVED"),
        ("ioredis", true, "-UNAVAILABLE"),
        ("GlidePy", false, "-UNAVAILABLE"),
    ] {
        let deployment = Deployment::default();
        let [crashed, nodes @ ..] = deployment.start_nodes::<3>().await;
        let key = crashed.find_owned_key();
        let mut clients =
            [connect_as(&nodes[0], library_name).await, connect_as(&nodes[1], library_name).await];
        disconnect_node(&deployment, &crashed, &nodes);
        wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
        let client = &mut clients[usize::from(is_owner(&nodes[1], &key))];
        if is_watching {
            client.call("CLIENT SETNAME tierkv-watch").await;
            client.call(&format!("WATCH {key}")).await;
        }
        client
            .check_pipeline(&[
                (&format!("SET {key} 1"), expected),
                (&format!("DEL {key}"), expected),
            ])
            .await;
    }
}

#[tokio::test(start_paused = true)]
async fn connection_from_before_a_failover_writes_after_a_read_or_after_six_seconds() {
    for (has_read, delay_ms, expected) in
        [(true, 20, "+OK"), (false, 5900, "-TRYAGAIN"), (false, 6000, "+OK")]
    {
        let deployment = Deployment::default();
        let [crashed, nodes @ ..] = deployment.start_nodes::<3>().await;
        let key = crashed.find_owned_key();
        let mut clients =
            [connect_as(&nodes[0], "redis-py").await, connect_as(&nodes[1], "redis-py").await];
        disconnect_node(&deployment, &crashed, &nodes);
        wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
        let client = &mut clients[usize::from(is_owner(&nodes[1], &key))];
        if has_read {
            assert_eq!(client.call(&format!("GET {key}")).await, "$null");
        }
        sleep(Duration::from_millis(delay_ms)).await;
        client.check_pipeline(&[(&format!("SET {key} 1"), expected)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn connection_from_before_a_failover_cannot_write_after_a_further_move() {
    for (is_older_than_failover, delay_ms, expected) in
        [(true, 0, "-TRYAGAIN"), (false, 0, "+OK"), (true, 6000, "+OK")]
    {
        let deployment = Deployment::default();
        let [crashed, nodes @ ..] = deployment.start_nodes::<4>().await;
        let key = crashed.find_owned_key();
        let mut clients = nodes.each_ref().map(Node::connect);
        disconnect_node(&deployment, &crashed, &nodes);
        let find_owner_index = || nodes.iter().position(|node| is_owner(node, &key));
        wait_until(|| find_owner_index().is_some()).await;
        let first_index = find_owner_index().unwrap();
        sleep(Duration::from_millis(delay_ms + 20)).await;
        if !is_older_than_failover {
            clients = nodes.each_ref().map(Node::connect);
        }
        assert_eq!(nodes[first_index].connect().call(&format!("DEL {key}")).await, ":0");
        let wait_for_move = wait_until(|| find_owner_index().is_some_and(|i| i != first_index));
        tokio::join!(nodes[first_index].cluster.shut_down(), async {
            wait_for_move.await;
            let client = &mut clients[find_owner_index().unwrap()];
            client.check_pipeline(&[(&format!("SET {key} 1"), expected)]).await;
        });
    }
}

#[tokio::test(start_paused = true)]
async fn watched_transaction_is_aborted_instead_of_redirected() {
    let [node, _successor] = Deployment::default().start_nodes().await;
    let key = node.find_owned_key();
    let [watch, read, write] =
        ["WATCH {}", "GET {}", "SET {} 1"].map(|text| text.replace("{}", &key));
    let (mut writer, mut reader) = (node.connect(), connect_as(&node, "redis-py").await);
    assert_eq!([writer.call(&watch).await, reader.call(&watch).await], ["+OK"; 2]);
    node.cluster.drain().await.unwrap();
    let steps = [("MULTI", "+OK"), (&write, "+QUEUED"), ("EXEC", "*null"), (&watch, "-MOVED")];
    writer.check_pipeline(&steps).await;
    reader
        .check_steps(false, &[(&read, "-UNAVAILABLE the watched slot"), (&watch, "-MOVED")])
        .await;
}

#[tokio::test(start_paused = true)]
async fn glide_pipeline_that_is_split_over_nodes_fails_and_one_that_is_whole_succeeds() {
    let deployment = Deployment::default();
    let [crashed, mut nodes @ ..] = deployment.start_nodes::<4>().await;
    let tag = crashed.find_owned_key();
    disconnect_node(&deployment, &crashed, &nodes);
    wait_until(|| nodes.iter().any(|node| is_owner(node, &tag))).await;
    nodes.sort_by_key(|node| !is_owner(node, &tag));
    // The nodes that get SET and DEL. Node 0 is the owner.
    for indexes in [[1, 0], [0, 1], [1, 2], [1, 1], [0, 0]] {
        let key = format!("{tag}{}{}", indexes[0], indexes[1]);
        let pipeline = [format!("SET {key} 1"), format!("DEL {key}")];
        let (mut owner, mut redirected) = (connect_as(&nodes[0], "GlideJS").await, Vec::new());
        for (index, command) in indexes.into_iter().zip(&pipeline) {
            let reply = connect_as(&nodes[index], "GlideJS").await.call(command).await;
            assert_eq!(reply.starts_with("-MOVED"), index != 0, "{reply}");
            redirected.extend((index != 0).then_some(command));
        }
        let replies = owner.run_pipeline(&redirected).await;
        let is_split = indexes[0] != indexes[1];
        assert!(
            replies.iter().all(|reply| reply.starts_with("-UNAVAILABLE") == is_split),
            "{replies:?}"
        );
        assert_eq!(owner.run_pipeline(&pipeline).await, ["+OK", ":1"]);
    }
}

#[tokio::test(start_paused = true)]
async fn ioredis_pipeline_that_is_split_fails_only_after_a_crash() {
    for (has_crashed, expected) in [(true, "-UNAVAILABLE"), (false, "+OK")] {
        let deployment = Deployment::default();
        let [former, mut nodes @ ..] = deployment.start_nodes::<3>().await;
        let key = former.find_owned_key();
        match has_crashed {
            true => disconnect_node(&deployment, &former, &nodes),
            false => former.cluster.shut_down().await,
        }
        wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
        nodes.sort_by_key(|node| !is_owner(node, &key));
        let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
        connect_as(&nodes[1], "ioredis").await.check_pipeline(&[(&write, "-MOVED")]).await;
        let steps = [(&*delete, ":0"), (&write, expected)];
        connect_as(&nodes[0], "ioredis").await.check_steps(false, &steps).await;
    }
}

async fn check_redirect_of_recovered_node(library_name: &str) {
    let deployment = Deployment::default();
    let [recovered, nodes @ ..] = deployment.start_nodes::<3>().await;
    let (owner, key) = (&nodes[0], nodes[0].find_owned_key());
    // It still receives from its peers, so it sees no failure, like a paused process.
    for node in &nodes {
        deployment.network.block_link(recovered.peer_address, node.peer_address);
    }
    wait_until(|| recovered.cluster.get_incarnation().get_start_time().is_some()).await;
    deployment.network.heal();
    sleep(Duration::from_secs(10)).await;
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    connect_as(&recovered, library_name).await.check_pipeline(&[(&write, "-MOVED")]).await;
    let steps = [(&*delete, ":0"), (&write, "-UNAVAILABLE")];
    connect_as(owner, library_name).await.check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn ioredis_pipeline_that_a_recovered_node_redirects_is_checked() {
    check_redirect_of_recovered_node("ioredis").await;
}

#[tokio::test(start_paused = true)]
async fn glide_pipeline_that_a_recovered_node_redirects_is_checked() {
    check_redirect_of_recovered_node("GlidePy").await;
}

#[tokio::test(start_paused = true)]
async fn only_write_of_ioredis_succeeds_in_a_planned_move_after_a_crash() {
    let deployment = Deployment::default();
    let (nodes, key) = start_nodes_with_crash(&deployment).await;
    let ([former, successor], write) = (&nodes, format!("SET {key} 1"));
    connect_as(successor, "ioredis").await.check_pipeline(&[(&write, "-MOVED")]).await;
    former.cluster.drain().await.unwrap();
    connect_as(former, "ioredis").await.check_pipeline(&[(&write, "-MOVED")]).await;
    connect_as(successor, "ioredis").await.check_pipeline(&[(&write, "+OK")]).await;
}

/// ioredis does not know their keys, so it sends each of these to a random node.
#[tokio::test(start_paused = true)]
async fn redirected_extension_of_ioredis_succeeds_after_a_crash() {
    let deployment = Deployment::default();
    let (nodes, key) = start_nodes_with_crash(&deployment).await;
    let mut owner = connect_as(&nodes[0], "ioredis").await;
    for write in [format!("ONCE {key} id SET {key} 2"), format!("ERASE {key}")] {
        owner.check_pipeline(&[(&format!("SET {key} 1"), "+OK")]).await;
        connect_as(&nodes[1], "ioredis").await.check_pipeline(&[(&write, "-MOVED")]).await;
        let reply = owner.call(&write).await;
        assert!(!reply.starts_with('-'), "{write}: {reply}");
    }
}

/// Returns the owner of the key after a crash, the other running node, and the key.
async fn start_nodes_with_crash(deployment: &Deployment) -> ([Node; 2], String) {
    let [crashed, mut nodes @ ..] = deployment.start_nodes::<3>().await;
    let key = crashed.find_owned_key();
    disconnect_node(deployment, &crashed, &nodes);
    wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
    nodes.sort_by_key(|node| !is_owner(node, &key));
    (nodes, key)
}

#[tokio::test(start_paused = true)]
async fn ioredis_write_beside_an_extension_fails_only_if_it_is_overtaken() {
    for is_overtaken in [false, true] {
        let mut deployment = Deployment::default();
        deployment.engine_config.default_settings.erase_block = Duration::ZERO;
        let ([owner, other], key) = start_nodes_with_crash(&deployment).await;
        let (erase, write) = (format!("ERASE {key}"), format!("SET {key} 1"));
        let mut redirects = [(&*erase, "-MOVED"), (&write, "-MOVED")];
        redirects.rotate_left(is_overtaken.into());
        connect_as(&other, "ioredis").await.check_pipeline(&redirects).await;
        let replies = connect_as(&owner, "ioredis").await.run_pipeline(&[erase, write]).await;
        let expected = if is_overtaken { "-UNAVAILABLE" } else { "+OK" };
        assert!(!replies[0].starts_with('-') && replies[1].starts_with(expected), "{replies:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn direct_glide_write_that_equals_a_later_redirected_one_overtakes_the_earlier_ones() {
    let deployment = Deployment::default();
    let ([owner, other], tag) = start_nodes_with_crash(&deployment).await;
    for is_split in [false, true] {
        let [delete, increment] = ["DEL", "INCR"].map(|name| format!("{name} {tag}{is_split}"));
        let redirects = [(&*delete, "-MOVED"), (&increment, "-MOVED")];
        connect_as(&other, "GlidePy").await.check_pipeline(&redirects).await;
        let steps = match is_split {
            true => [(&*increment, ":1"), (&delete, "-UNAVAILABLE")],
            false => [(&*delete, ":0"), (&increment, ":1")],
        };
        connect_as(&owner, "GlidePy").await.check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_glide_writes_of_a_key_succeed_after_a_graceful_stop() {
    let [stopped, mut nodes @ ..] = Deployment::default().start_nodes::<3>().await;
    let key = stopped.find_owned_key();
    stopped.cluster.shut_down().await;
    sleep(Duration::from_secs(10)).await;
    nodes.sort_by_key(|node| !is_owner(node, &key));
    let [first, second] = ["a", "b"].map(|field| format!("HSET {key} {field} 1"));
    let redirects = [(&*first, "-MOVED"), (&second, "-MOVED")];
    connect_as(&nodes[1], "GlidePy").await.check_pipeline(&redirects).await;
    connect_as(&nodes[0], "GlidePy").await.check_pipeline(&[(&second, ":1"), (&first, ":1")]).await;
}

/// Known issue: journal/bugs/glide-pipeline-reorders-after-quick-restart.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn glide_write_that_is_redirected_after_a_move_fails_if_the_former_owner_overtook_it() {
    let deployment = Deployment::default();
    let [crashed, mut nodes @ ..] = deployment.start_nodes::<4>().await;
    let key = crashed.find_owned_key();
    disconnect_node(&deployment, &crashed, &nodes);
    wait_until(|| nodes.iter().any(|node| is_owner(node, &key))).await;
    nodes.sort_by_key(|node| !is_owner(node, &key));
    assert_eq!(connect_as(&nodes[0], "GlidePy").await.call(&format!("DEL {key}")).await, ":0");
    nodes[0].cluster.drain().await.unwrap();
    wait_until(|| nodes[1..].iter().any(|node| is_owner(node, &key))).await;
    nodes[1..].sort_by_key(|node| !is_owner(node, &key));
    let write = format!("SET {key} 1");
    connect_as(&nodes[2], "GlidePy").await.check_pipeline(&[(&write, "-MOVED")]).await;
    connect_as(&nodes[1], "GlidePy").await.check_pipeline(&[(&write, "-UNAVAILABLE")]).await;
}

/// Known issue: journal/bugs/glide-reverses-concurrent-calls.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn glide_write_that_is_resent_after_a_later_one_fails_between_live_nodes() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let redirects = [(&*write, "-MOVED"), (&delete, "-MOVED")];
    connect_as(&other, "GlidePy").await.check_pipeline(&redirects).await;
    let steps = [(&*delete, ":0"), (&write, "-UNAVAILABLE")];
    connect_as(&owner, "GlidePy").await.check_steps(false, &steps).await;
}

async fn check_repeated_first_write(library_name: &str) {
    let deployment = Deployment::default();
    let ([owner, other], key) = start_nodes_with_crash(&deployment).await;
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    connect_as(&other, library_name).await.check_pipeline(&[(&write, "-MOVED")]).await;
    let steps = [(&*write, "+OK"), (&delete, ":1"), (&write, "-UNAVAILABLE")];
    connect_as(&owner, library_name).await.check_steps(false, &steps).await;
}

/// Known issue: journal/bugs/equal-glide-write-passes-as-resend.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn direct_glide_write_that_equals_the_first_redirected_one_is_no_resend() {
    check_repeated_first_write("GlidePy").await;
}

/// Known issue: journal/bugs/equal-ioredis-write-undoes-delete.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn direct_ioredis_write_that_equals_the_first_redirected_one_is_no_resend() {
    check_repeated_first_write("ioredis").await;
}

#[tokio::test(start_paused = true)]
async fn extension_of_ioredis_is_redirected_although_its_report_fails() {
    let deployment = Deployment::default();
    let ([_owner, other], key) = start_nodes_with_crash(&deployment).await;
    let erasures = vec![format!("ERASE {key}"); 9000];
    for reply in connect_as(&other, "ioredis").await.run_pipeline(&erasures).await {
        assert!(reply.starts_with("-MOVED"), "{reply}");
    }
}

/// Known issue: journal/bugs/old-crash-refuses-ioredis-writes.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "-UNAVAILABLE writes to this key were sent to different nodes")]
async fn redirected_ioredis_write_succeeds_on_nodes_that_start_long_after_a_crash() {
    let deployment = Deployment::default();
    let [crashed, nodes @ ..] = deployment.start_nodes::<3>().await;
    disconnect_node(&deployment, &crashed, &nodes);
    let addresses = [8003, 8004].map(|port| ([127, 0, 0, 1], port).into());
    deployment.network.partition(&[crashed.peer_address], &addresses);
    sleep(Duration::from_secs(140)).await;
    let (owner, other) = (deployment.start_node(3).await, deployment.start_node(4).await);
    sleep(Duration::from_secs(30)).await;
    let [first, second] = [1, 2].map(|value| format!("SET {} {value}", owner.find_owned_key()));
    assert_eq!(connect_as(&owner, "ioredis").await.call(&first).await, "+OK");
    connect_as(&other, "ioredis").await.check_pipeline(&[(&second, "-MOVED")]).await;
    connect_as(&owner, "ioredis").await.check_pipeline(&[(&second, "+OK")]).await;
}

/// Known issue: journal/bugs/large-redirected-batch-fails.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "did not accept a redirect")]
async fn large_ioredis_batch_is_redirected_after_a_crash() {
    let deployment = Deployment::default();
    let ([_owner, other], key) = start_nodes_with_crash(&deployment).await;
    let writes = Vec::from_iter((0..9000).map(|index| format!("HSET {key} {index} 1")));
    for reply in connect_as(&other, "ioredis").await.run_pipeline(&writes).await {
        assert!(reply.starts_with("-MOVED"), "{reply}");
    }
}

/// The owner refuses the connection after the redirects, so ioredis sends each write to a random node.
#[tokio::test(start_paused = true)]
async fn ioredis_write_fails_if_a_later_one_of_its_pipeline_was_resent_first() {
    let deployment = Deployment::default();
    let [crashed, mut nodes @ ..] = deployment.start_nodes::<3>().await;
    let tag = crashed.find_owned_key();
    disconnect_node(&deployment, &crashed, &nodes);
    wait_until(|| nodes.iter().any(|node| is_owner(node, &tag))).await;
    nodes.sort_by_key(|node| !is_owner(node, &tag));
    for is_split in [true, false] {
        let (write, delete) = (format!("SET {tag}{is_split} 1"), format!("DEL {tag}{is_split}"));
        let mut other = connect_as(&nodes[1], "ioredis").await;
        other.check_pipeline(&[(&write, "-MOVED"), (&delete, "-MOVED")]).await;
        let mut owner = connect_as(&nodes[0], "ioredis").await;
        if is_split {
            owner.check_pipeline(&[(&delete, ":0")]).await;
            other.check_pipeline(&[(&write, "-MOVED")]).await;
            owner.check_pipeline(&[(&write, "-UNAVAILABLE")]).await;
        } else {
            owner.check_pipeline(&[(&write, "+OK"), (&delete, ":1")]).await;
        }
    }
}

/// Known issue: journal/bugs/slow-split-pipeline-outlasts-order-check.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn split_redis_py_pipeline_that_takes_eight_seconds_to_send_fails() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    let (write, mut client) = (format!("SET {key} 1"), connect_as(&owner, "redis-py").await);
    client.check_pipeline(&[(&format!("DEL {key}"), ":0")]).await;
    sleep(Duration::from_secs(8)).await;
    connect_as(&other, "redis-py").await.check_pipeline(&[(&write, "-MOVED")]).await;
    client.check_pipeline(&[(&write, "-UNAVAILABLE")]).await;
}

/// Known issue: journal/bugs/slow-split-pipeline-outlasts-order-check.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn split_redis_py_pipeline_whose_slot_returns_during_the_send_fails() {
    let [interim, former] = Deployment::default().start_nodes().await;
    let key = interim.find_owned_key();
    connect_as(&interim, "redis-py").await.check_pipeline(&[(&format!("DEL {key}"), ":0")]).await;
    interim.cluster.drain().await.unwrap();
    let mut client = connect_as(&former, "redis-py").await;
    client.check_pipeline(&[(&format!("SET {key} 1"), "-UNAVAILABLE")]).await;
}

/// A null reply would say that the transaction has not run, which only the new owner can know.
#[tokio::test(start_paused = true)]
async fn lost_watch_is_an_error_for_a_transaction_with_a_request_id() {
    for port in [Port::Cluster, Port::Proxy] {
        let [node, _successor] = Deployment::default().start_nodes().await;
        let (key, mut client) = (node.find_owned_key(), node.connect_to_port(port));
        let transaction = ["MULTI", &format!("ONCE {key} id"), &format!("INCR {key}"), "EXEC"];
        assert_eq!(client.run_pipeline(&transaction).await[3], "*[:1]");
        assert_eq!(client.call(&format!("WATCH {key}")).await, "+OK");
        node.cluster.drain().await.unwrap();
        let replies = client.run_pipeline(&transaction).await;
        assert!(replies[3].starts_with("-UNAVAILABLE the watched slot"), "{replies:?}");
    }
}

/// ioredis would resend the write to the owner's cluster port, and the read to its replica port.
#[tokio::test(start_paused = true)]
async fn read_behind_a_redirected_write_is_not_redirected_if_nodes_have_replica_ports() {
    let deployment = Deployment { replica_port: Some(11000), ..Deployment::default() };
    let [node, owner] = deployment.start_nodes().await;
    let [read, write] = ["GET", "DEL"].map(|name| format!("{name} {}", owner.find_owned_key()));
    let mut client = connect_as(&node, "ioredis").await;
    for _ in 0..2 {
        client
            .check_pipeline(&[(&read, "-MOVED"), (&write, "-MOVED"), (&read, "-UNAVAILABLE")])
            .await;
        sleep(Duration::from_secs(1)).await;
    }
}

/// No other node can tell whether the stopped one still redirects its clients, or has been killed.
#[tokio::test(start_paused = true)]
async fn glide_pipeline_that_is_split_after_a_graceful_stop_fails() {
    let [stopped, mut nodes @ ..] = Deployment::default().start_nodes::<3>().await;
    let key = stopped.find_owned_key();
    stopped.cluster.shut_down().await;
    nodes.sort_by_key(|node| !is_owner(node, &key));
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    connect_as(&nodes[1], "GlideJS").await.check_pipeline(&[(&write, "-MOVED")]).await;
    let steps = [(&*delete, ":0"), (&write, "-UNAVAILABLE")];
    connect_as(&nodes[0], "GlideJS").await.check_pipeline(&steps).await;
}

/// Another thread updates the shared slot map between the commands of one pipeline.
#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_that_is_split_in_a_planned_move_fails_unless_it_only_increments() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    former.cluster.shut_down().await;
    for (first, second, expected) in [
        (format!("SET {key}1 1"), format!("DEL {key}1"), "-UNAVAILABLE"),
        (format!("INCR {key}2"), format!("INCRBY {key}2 2"), ":3"),
        (format!("SET {key}3 1"), format!("DEL {key}4"), "+OK"),
        (format!("SET {key}5 1"), format!("EXPIRE {key}5 0"), "-UNAVAILABLE"),
        (format!("INCR {key}6"), format!("EXPIRE {key}6 0"), "-UNAVAILABLE"),
    ] {
        connect_as(&former, "redis-py").await.check_pipeline(&[(&first, "-MOVED")]).await;
        let mut client = connect_as(&owner, "redis-py").await;
        client.call(&second).await;
        client.check_pipeline(&[(&first, expected)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn stopping_node_does_not_wait_for_redis_py_to_reload_its_map() {
    let [node, _successor] = Deployment::default().start_nodes().await;
    let _client = connect_as(&node, "redis-py").await;
    node.cluster.shut_down().await;
    tokio::time::timeout(Duration::from_secs(10), node.server.drain()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn redis_py_gets_no_redirect_of_a_watched_slot_until_its_next_watch() {
    let [node, _successor] = Deployment::default().start_nodes().await;
    let [watch, read] = ["WATCH", "GET"].map(|name| format!("{name} {}", node.find_owned_key()));
    let mut client = connect_as(&node, "redis-py").await;
    assert_eq!(client.call(&watch).await, "+OK");
    node.cluster.drain().await.unwrap();
    let steps = [(&*read, "-UNAVAILABLE"), (&read, "-UNAVAILABLE"), (&watch, "-MOVED")];
    client.check_steps(false, &steps).await;
}

#[tokio::test(start_paused = true)]
async fn glide_write_is_checked_after_a_second_move_only_if_the_first_owner_has_stopped() {
    for (has_stopped, expected) in [(true, "-UNAVAILABLE"), (false, "+OK")] {
        let [first, mut nodes @ ..] = Deployment::default().start_nodes::<3>().await;
        let key = first.find_owned_key();
        sleep(Duration::from_secs(130)).await;
        first.cluster.drain().await.unwrap();
        if has_stopped {
            first.cluster.shut_down().await;
        }
        nodes.sort_by_key(|node| !is_owner(node, &key));
        nodes[0].cluster.drain().await.unwrap();
        let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
        let redirecting_node = if has_stopped { &nodes[0] } else { &first };
        connect_as(redirecting_node, "GlideJS").await.check_pipeline(&[(&write, "-MOVED")]).await;
        connect_as(&nodes[1], "GlideJS")
            .await
            .check_pipeline(&[(&delete, ":0"), (&write, expected)])
            .await;
    }
}

/// The connection predates the move, so its first write is offered again after a check for a close.
#[tokio::test(start_paused = true)]
async fn whole_pipeline_that_is_resent_on_an_idle_connection_is_in_order() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let (key, mut client) = (former.find_owned_key(), connect_as(&owner, "redis-py").await);
    sleep(Duration::from_secs(1)).await;
    former.cluster.shut_down().await;
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    connect_as(&former, "redis-py")
        .await
        .check_pipeline(&[(&write, "-MOVED"), (&delete, "-MOVED")])
        .await;
    client.check_pipeline(&[(&write, "+OK"), (&delete, ":1")]).await;
}

/// Known issue: journal/bugs/shared-redis-py-reads-before-its-write.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = ":1, not -UNAVAILABLE")]
async fn redirected_delete_of_redis_py_is_refused_after_a_read_of_its_key() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let [write, delete, read] =
        ["INCR", "DEL", "GET"].map(|name| format!("{name} {}", former.find_owned_key()));
    former.connect().call(&write).await;
    former.cluster.shut_down().await;
    let mut client = connect_as(&owner, "redis-py").await;
    connect_as(&former, "redis-py").await.check_pipeline(&[(&delete, "-MOVED")]).await;
    client.call(&read).await;
    client.check_pipeline(&[(&delete, "-UNAVAILABLE")]).await;
}

/// Known issue: journal/bugs/order-check-refuses-independent-writes.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "-UNAVAILABLE writes to this key were sent to different nodes")]
async fn redirected_write_of_redis_py_succeeds_after_a_write_of_another_client() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let [first, second] = [1, 2].map(|value| format!("SET {} {value}", former.find_owned_key()));
    former.cluster.shut_down().await;
    connect_as(&owner, "redis-py").await.call(&first).await;
    connect_as(&former, "redis-py").await.check_pipeline(&[(&second, "-MOVED")]).await;
    connect_as(&owner, "redis-py").await.check_pipeline(&[(&second, "+OK")]).await;
}

/// redis-py resends the redirected commands of a pipeline one at a time, with a commit for each.
#[tokio::test(start_paused = true)]
async fn write_that_is_resent_minutes_after_its_redirect_does_not_undo_its_delete() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    former.cluster.shut_down().await;
    let writes = Vec::from_iter((0..10).map(|index| format!("SET {key}{index} 1")));
    let replies = connect_as(&former, "redis-py").await.run_pipeline(&writes).await;
    assert!(replies.iter().all(|reply| reply.starts_with("-MOVED")), "{replies:?}");
    let mut client = connect_as(&owner, "redis-py").await;
    client.call(&format!("DEL {key}9")).await;
    for (index, write) in writes.iter().enumerate() {
        sleep(Duration::from_secs(30)).await;
        client.check_pipeline(&[(write, if index < 9 { "+OK" } else { "-UNAVAILABLE" })]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn backfill_fails_only_the_redirected_writes_to_its_own_keys() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    former.cluster.shut_down().await;
    let mut client = connect_as(&owner, "redis-py").await;
    for part in 0..7 {
        let pairs = String::from_iter((0..10_000).map(|index| format!(" {key}{part}:{index} 1")));
        assert_eq!(client.call(&format!("MSET{pairs}")).await, "+OK");
    }
    for (suffix, expected) in [("other", "+OK"), ("6:9999", "-UNAVAILABLE")] {
        let write = format!("SET {key}{suffix} 2");
        connect_as(&former, "redis-py").await.check_pipeline(&[(&write, "-MOVED")]).await;
        client.check_pipeline(&[(&write, expected)]).await;
    }
}

/// redis-py reloads its slot map only after an error.
#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_that_is_split_long_after_a_move_fails() {
    let [former, owner] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    former.cluster.drain().await.unwrap();
    sleep(Duration::from_secs(600)).await;
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let mut client = connect_as(&owner, "redis-py").await;
    client.call(&delete).await;
    connect_as(&former, "redis-py").await.check_pipeline(&[(&write, "-MOVED")]).await;
    client.check_pipeline(&[(&write, "-UNAVAILABLE")]).await;
}

/// The key moves to the node that redirected the pipeline, while redis-py resends it.
#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_succeeds_at_the_node_that_first_redirected_it() {
    let [former, successor] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let mut client = connect_as(&successor, "redis-py").await;
    client.check_pipeline(&[(&write, "-MOVED"), (&delete, "-MOVED")]).await;
    former.cluster.drain().await.unwrap();
    connect_as(&former, "redis-py").await.check_pipeline(&[(&write, "-MOVED")]).await;
    let mut client = connect_as(&successor, "redis-py").await;
    client.check_steps(false, &[(&write, "+OK"), (&delete, ":1")]).await;
}

/// A reload of the slot map, from a node with an old view, makes the resend take a second redirect.
#[tokio::test(start_paused = true)]
async fn redis_py_write_that_two_nodes_redirect_fails_only_after_a_direct_write() {
    let [owner, first, second] = Deployment::default().start_nodes().await;
    for (suffix, has_direct_write, expected) in [(1, false, "+OK"), (2, true, "-UNAVAILABLE")] {
        let key = format!("{}{suffix}", owner.find_owned_key());
        let write = format!("SET {key} 1");
        let mut client = connect_as(&owner, "redis-py").await;
        if has_direct_write {
            client.call(&format!("DEL {key}")).await;
        }
        for node in [&first, &second] {
            connect_as(node, "redis-py").await.check_pipeline(&[(&write, "-MOVED")]).await;
        }
        client.check_pipeline(&[(&write, expected)]).await;
    }
}

/// In a rolling restart, a namespace moves again while redis-py still resends.
#[tokio::test(start_paused = true)]
async fn write_that_is_resent_after_a_second_move_does_not_undo_its_delete() {
    let [interim, successor] = Deployment::default().start_nodes().await;
    let key = interim.find_owned_key();
    let cases = Vec::from_iter((0..200).map(|index| match index % 4 {
        0 => (format!("SET {key}{index} 1"), format!("DEL {key}{index}"), "-UNAVAILABLE"),
        1 => (format!("INCR {key}{index}"), format!("DEL {key}{index}"), "-UNAVAILABLE"),
        2 => (format!("INCR {key}{index}"), format!("INCRBY {key}{index} 2"), ":3"),
        _ => (format!("SET {key}{index} 1"), format!("DEL {key}other"), "+OK"),
    }));
    let redirects = Vec::from_iter(cases.iter().map(|case| (case.0.as_str(), "-MOVED")));
    connect_as(&successor, "redis-py").await.check_pipeline(&redirects).await;
    let direct_writes = Vec::from_iter(cases.iter().map(|case| case.1.clone()));
    connect_as(&interim, "redis-py").await.run_pipeline(&direct_writes).await;
    interim.cluster.drain().await.unwrap();
    let resends = Vec::from_iter(cases.iter().map(|case| (case.0.as_str(), case.2)));
    connect_as(&successor, "redis-py").await.check_steps(false, &resends).await;
}

/// Known issue: journal/bugs/shared-redis-py-splits-pipeline-in-failover.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn write_that_is_resent_after_a_failover_does_not_undo_its_delete() {
    let deployment = Deployment::default();
    let nodes: [Node; 3] = deployment.start_nodes().await;
    let key = nodes[0].find_owned_key();
    // The first attempt of the SET is lost with this node.
    disconnect_node(&deployment, &nodes[0], &nodes[1..]);
    sleep(Duration::from_secs(5)).await;
    let owner = nodes[1..].iter().find(|node| is_owner(node, &key)).unwrap();
    let mut client = connect_as(owner, "redis-py").await;
    client.check_pipeline(&[(&format!("DEL {key}"), ":0")]).await;
    client.check_pipeline(&[(&format!("SET {key} 1"), "-UNAVAILABLE")]).await;
}

/// redis-py 7 resends a pipeline's first command to the node that has redirected it.
#[tokio::test(start_paused = true)]
async fn second_redirect_of_a_redis_py_write_refuses_no_later_write() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let mut client = connect_as(&owner, "redis-py").await;
    for is_next_pipeline_split in [false, true] {
        sleep(Duration::from_secs(6)).await;
        let mut stale_client = connect_as(&other, "redis-py").await;
        stale_client.check_steps(false, &[(&write, "-MOVED"), (&write, "-MOVED")]).await;
        client.check_pipeline(&[(&write, "+OK")]).await;
        if is_next_pipeline_split {
            stale_client.check_pipeline(&[(&write, "-MOVED")]).await;
        }
        let expected = if is_next_pipeline_split { "-UNAVAILABLE" } else { "+OK" };
        client.check_steps(false, &[(&delete, ":1"), (&write, expected)]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_with_thousands_of_writes_of_one_key_is_redirected() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let write = format!("INCR {}", owner.find_owned_key());
    let steps = vec![(write.as_str(), "-MOVED"); 3000];
    connect_as(&other, "redis-py").await.check_pipeline(&steps).await;
}

#[tokio::test(start_paused = true)]
async fn long_redis_py_pipeline_is_redirected_to_its_end_although_its_slot_arrives() {
    let [former, successor] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    let mut client = connect_as(&successor, "redis-py").await;
    client.check_pipeline(&[(&format!("SET {key} 1"), "-MOVED")]).await;
    tokio::join!(former.cluster.drain(), send_pings(&mut client)).0.unwrap();
    assert!(is_owner(&successor, &key));
    client.check_pipeline(&[(&format!("DEL {key}"), "-MOVED")]).await;
}

#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_succeeds_at_a_node_that_regains_its_slot_at_once() {
    let deployment = Deployment::default();
    let [interim, restarted] = deployment.start_nodes().await;
    let key = restarted.find_owned_key();
    restarted.cluster.shut_down().await;
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let mut client = connect_as(&interim, "redis-py").await;
    let restarted = deployment.start_node(1).await;
    while is_owner(&interim, &key) && client.call(&write).await == "+OK" {
        sleep(Duration::from_millis(100)).await;
    }
    wait_until(|| is_owner(&restarted, &key)).await;
    restarted.cluster.drain().await.unwrap();
    let redirects = [(write.as_str(), "-MOVED"), (&delete, "-MOVED")];
    connect_as(&restarted, "redis-py").await.check_pipeline(&redirects).await;
    let mut client = connect_as(&interim, "redis-py").await;
    client.check_steps(false, &[(&write, "+OK"), (&delete, ":1")]).await;
}

/// The client never pauses, so its connection still repeats the redirect to the stopped node.
#[tokio::test(start_paused = true)]
async fn busy_redis_py_connection_writes_to_a_slot_that_has_returned() {
    let [owner, stopped] = Deployment::default().start_nodes().await;
    let key = stopped.find_owned_key();
    let mut client = connect_as(&owner, "redis-py").await;
    client.check_pipeline(&[(&format!("GET {key}"), "-MOVED")]).await;
    tokio::join!(stopped.cluster.shut_down(), send_pings(&mut client));
    let write = format!("SET {key} 1");
    client.check_steps(false, &[(&write, "-TRYAGAIN"), (&write, "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn redis_py_pipeline_that_stalls_while_its_slot_arrives_does_not_undo_its_delete() {
    let [former, successor] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let mut client = connect_as(&successor, "redis-py").await;
    client.check_pipeline(&[(&write, "-MOVED")]).await;
    former.cluster.drain().await.unwrap();
    sleep(Duration::from_millis(250)).await;
    client.check_steps(false, &[(&delete, ":0"), (&write, "-UNAVAILABLE")]).await;
}

#[tokio::test(start_paused = true)]
async fn write_that_the_successor_redirects_during_the_move_does_not_undo_its_delete() {
    let deployment = Deployment::default();
    let [former, successor] = deployment.start_nodes().await;
    let key = former.find_owned_key();
    let latency = Fault::Latency(Duration::from_millis(200));
    deployment.backend.set_faults([FaultRule::new(latency)]);
    let mut keys = Vec::new();
    let redirect_writes = async {
        loop {
            let key = format!("{key}{}", keys.len());
            let mut client = connect_as(&successor, "redis-py").await;
            if !client.call(&format!("SET {key} 1")).await.starts_with("-MOVED") {
                break;
            }
            keys.push(key);
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::join!(former.cluster.drain(), redirect_writes).0.unwrap();
    assert!(keys.len() > 10, "{} writes were redirected", keys.len());
    let mut client = connect_as(&successor, "redis-py").await;
    for key in keys {
        let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
        client.check_steps(false, &[(&delete, ":0"), (&write, "-UNAVAILABLE")]).await;
    }
}

#[tokio::test(start_paused = true)]
async fn equal_writes_are_resent_without_an_error_although_their_slot_arrives() {
    let [former, successor] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let redirects = [&write, &write, &write, &delete].map(|command| (command.as_str(), "-MOVED"));
    connect_as(&successor, "redis-py").await.check_pipeline(&redirects).await;
    connect_as(&former, "redis-py").await.check_pipeline(&[(&write, "+OK")]).await;
    former.cluster.drain().await.unwrap();
    let resends = [(write.as_str(), "+OK"), (&write, "+OK"), (&delete, ":1")];
    connect_as(&successor, "redis-py").await.check_steps(false, &resends).await;
}

/// Known issue: journal/bugs/glide-write-fails-after-two-moves.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "not +OK")]
async fn glide_write_succeeds_at_a_node_that_regains_its_slot_at_once() {
    let deployment = Deployment::default();
    let [interim, restarted] = deployment.start_nodes().await;
    let key = restarted.find_owned_key();
    restarted.cluster.shut_down().await;
    let write = format!("SET {key} 1");
    let mut client = connect_as(&interim, "GlideJS").await;
    let restarted = deployment.start_node(1).await;
    while is_owner(&interim, &key) && client.call(&write).await == "+OK" {
        sleep(Duration::from_millis(100)).await;
    }
    wait_until(|| is_owner(&restarted, &key)).await;
    deployment.start_node(2).await.cluster.shut_down().await;
    restarted.cluster.drain().await.unwrap();
    connect_as(&restarted, "GlideJS").await.check_pipeline(&[(&write, "-MOVED")]).await;
    connect_as(&interim, "GlideJS").await.check_pipeline(&[(&write, "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn write_that_was_resent_before_its_slot_arrives_refuses_no_later_write() {
    let [former, successor] = Deployment::default().start_nodes().await;
    let key = former.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    let mut client = connect_as(&successor, "redis-py").await;
    client.check_pipeline(&[(&write, "-MOVED")]).await;
    connect_as(&former, "redis-py").await.check_pipeline(&[(&write, "+OK")]).await;
    former.cluster.drain().await.unwrap();
    client.check_steps(false, &[(&delete, ":1"), (&write, "+OK")]).await;
}

#[tokio::test(start_paused = true)]
async fn direct_write_that_equals_a_later_redirected_one_overtakes_the_earlier_ones() {
    let [owner, other] = Deployment::default().start_nodes().await;
    for (is_split, expected, deleted_count) in [(true, "-UNAVAILABLE", ":0"), (false, "+OK", ":1")]
    {
        let key = format!("{}{is_split}", owner.find_owned_key());
        let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
        let redirects = [(write.as_str(), "-MOVED"), (&delete, "-MOVED"), (&write, "-MOVED")];
        connect_as(&other, "redis-py").await.check_pipeline(&redirects).await;
        let mut client = connect_as(&owner, "redis-py").await;
        if is_split {
            client.check_pipeline(&[(&delete, ":0")]).await;
        }
        let steps = [(write.as_str(), expected), (&delete, deleted_count), (&write, expected)];
        client.check_steps(false, &steps).await;
    }
}

/// Known issue: journal/bugs/equal-direct-write-passes-as-resend.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "+OK, not -UNAVAILABLE")]
async fn direct_write_that_equals_the_first_redirected_one_is_no_resend() {
    let [owner, other] = Deployment::default().start_nodes().await;
    let key = owner.find_owned_key();
    let (write, delete) = (format!("SET {key} 1"), format!("DEL {key}"));
    connect_as(&other, "redis-py").await.check_pipeline(&[(&write, "-MOVED")]).await;
    let mut client = connect_as(&owner, "redis-py").await;
    client.check_pipeline(&[(&write, "+OK"), (&delete, ":1")]).await;
    client.check_pipeline(&[(&write, "-UNAVAILABLE")]).await;
}

/// Sends input for 10 s without a pause.
async fn send_pings(client: &mut Client) {
    for _ in 0..1000 {
        sleep(Duration::from_millis(10)).await;
        client.call("PING").await;
    }
}
