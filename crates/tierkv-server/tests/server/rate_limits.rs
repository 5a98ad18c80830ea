//! `max_commands_per_second`, and the metrics of each user.

use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::plant_bug;
use tierkv_server::Port;
use tokio::time::{Instant, sleep, timeout};

use crate::access_rules::{connect_as, load_users};
use crate::harness::{Deployment, Node, STORE_LATENCY, wait_until};

const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
const DEBT_LIMIT: usize = 32 * 1024;

fn create_deployment() -> Deployment {
    let mut deployment = Deployment::default();
    deployment.server_config.users = load_users(&[
        ("free", "role = 'write'; read_prefixes = ['k']"),
        ("fast", "role = 'write'; max_commands_per_second = 1000"),
        ("slow", "role = 'write'; max_commands_per_second = 1"),
    ]);
    deployment
}

/// Returns the milliseconds that `count` reads take on a new connection.
async fn time_reads(node: &Node, port: Port, user: &str, count: usize) -> u128 {
    let (mut client, start_time) = (connect_as(node, port, user).await, Instant::now());
    client.check_pipeline(&vec![("GET k", "$null"); count]).await;
    start_time.elapsed().as_millis()
}

#[tokio::test(start_paused = true)]
async fn connections_of_a_user_share_its_rate_and_slow_nobody_else() {
    let [node] = create_deployment().start_nodes().await;
    time_reads(&node, Port::Proxy, "free", 1).await;
    let ports = [Port::Cluster, Port::Proxy, Port::Shard];
    let limited = join_all(ports.map(|port| time_reads(&node, port, "fast", 2000)));
    let unlimited = async {
        sleep(Duration::from_secs(1)).await;
        time_reads(&node, Port::Proxy, "free", 2000).await
    };
    let (durations_ms, unlimited_ms) = tokio::join!(limited, unlimited);
    // The first 1,000 commands are the burst.
    assert!((4990..5100).contains(durations_ms.iter().max().unwrap()), "{durations_ms:?}");
    assert!(unlimited_ms < 50, "{unlimited_ms}");
    let status = &node.server.get_status()["user"];
    assert!(status["delays_total"]["fast"].as_u64() > Some(0));
    assert_eq!(status["delays_total"]["free"], 0);
}

#[tokio::test(start_paused = true)]
async fn idle_connections_hold_no_tokens() {
    let ([node], mut clients) = (create_deployment().start_nodes().await, Vec::new());
    time_reads(&node, Port::Proxy, "free", 1).await;
    let start_time = Instant::now();
    for _ in 0..900 {
        clients.push(connect_as(&node, Port::Proxy, "fast").await);
        assert_eq!(clients.last_mut().unwrap().call("PING").await, "+PONG");
    }
    assert_eq!(start_time.elapsed(), Duration::ZERO);
}

#[tokio::test(start_paused = true)]
async fn writes_beyond_the_rate_are_slowed_and_do_not_fail() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    let mut client = connect_as(&nodes[0], Port::Proxy, "fast").await;
    let commands = Vec::from_iter(
        (0..4000).flat_map(|index| [format!("SET k{index} 1"), format!("GET k{index}")]),
    );
    let start_time = Instant::now();
    for expected_ms in [7000, 15_000] {
        let replies = client.run_pipeline(&commands).await;
        assert!(replies.chunks(2).all(|pair| pair == ["+OK", "$1"]));
        let elapsed_ms = start_time.elapsed().as_millis();
        assert!(elapsed_ms.abs_diff(expected_ms) < 100, "{elapsed_ms} ms, not {expected_ms}");
    }
}

/// The expiry commands follow the last write that fits the limit on the debt.
#[tokio::test(start_paused = true)]
async fn debt_is_limited_but_separates_no_expiry_from_its_write() {
    let [node] = create_deployment().start_nodes().await;
    let (mut client, mut other) = (
        connect_as(&node, Port::Proxy, "slow").await,
        connect_as(&node, Port::Proxy, "free").await,
    );
    let increments = vec!["INCR k"; DEBT_LIMIT + 2];
    client
        .send(
            &[
                &increments[..],
                &["EXPIRE k 1000", "EXPIRE k 500", "EXPIRE k 100"],
                &["INCR k"; 100],
            ]
            .concat(),
        )
        .await;
    sleep(Duration::from_millis(1500)).await;
    assert_eq!(other.call("GET k").await, format!("${}", DEBT_LIMIT + 2));
    assert!(matches!(&*other.call("TTL k").await, ":99" | ":100"));
    sleep(Duration::from_secs(13)).await;
    assert_eq!(other.call("GET k").await, format!("${}", DEBT_LIMIT + 12));

    // A close does not cancel the debt.
    drop(client);
    sleep(Duration::from_secs(5)).await;
    let mut client = connect_as(&node, Port::Proxy, "slow").await;
    client.send(&["INCR k2"; 100]).await;
    sleep(Duration::from_secs(2)).await;
    assert!(other.call("GET k2").await[1..].parse::<u32>().unwrap() < 15);
}

#[tokio::test(start_paused = true)]
async fn command_whose_reply_would_miss_a_client_timeout_is_refused_without_an_effect() {
    let [node] = create_deployment().start_nodes().await;
    let mut clients = join_all([(); 20].map(|()| connect_as(&node, Port::Proxy, "slow"))).await;
    let calls = clients.iter_mut().map(|client| timeout(CLIENT_TIMEOUT, client.call("INCR k")));
    let replies = Vec::from_iter(join_all(calls).await.into_iter().map(Result::unwrap));
    let refusals = replies.iter().filter(|reply| reply.starts_with("-UNAVAILABLE too many"));
    assert_eq!(refusals.count(), 15);
    assert_eq!(connect_as(&node, Port::Proxy, "free").await.call("GET k").await, "$5");
}

#[tokio::test(start_paused = true)]
async fn refusal_runs_no_command_outside_its_transaction() {
    let [node] = create_deployment().start_nodes().await;
    let mut clients = join_all([(); 6].map(|()| connect_as(&node, Port::Proxy, "slow"))).await;
    for client in &mut clients[1..] {
        client.send(&["PING"]).await;
    }
    sleep(Duration::from_millis(1)).await;
    let steps = [("MULTI", "+OK"), ("INCR k", "-UNAVAILABLE"), ("EXEC", "-EXECABORT")];
    clients[0].check_pipeline(&steps).await;
}

/// Like redis-py, the client sends its whole pipeline first, and gives each socket call 5 s.
#[tokio::test(start_paused = true)]
async fn long_pipeline_gets_its_replies_before_a_client_timeout() {
    const COMMAND_COUNT: usize = 20_000;
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    let mut client = connect_as(&nodes[0], Port::Proxy, "fast").await;
    let commands = Vec::from_iter((0..COMMAND_COUNT).map(|index| format!("INCR k{index}")));
    timeout(CLIENT_TIMEOUT, client.send(&commands)).await.unwrap();
    for _ in 0..COMMAND_COUNT {
        assert_eq!(timeout(CLIENT_TIMEOUT, client.receive()).await.unwrap(), ":1");
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_waits_beyond_write_timeout_applies_only_if_its_client_is_connected() {
    check_waiting_writes(4).await;
}

/// Known issue: journal/bugs/rate-limit-refuses-many-connections.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "UNAVAILABLE too many connections")]
async fn known_bug_connections_wait_for_the_rate_limit_beyond_a_client_timeout() {
    check_waiting_writes(8).await;
}

#[tokio::test(start_paused = true)]
async fn wait_separates_no_expiry_from_its_write() {
    let [node] = create_deployment().start_nodes().await;
    let (mut client, mut other) = (
        connect_as(&node, Port::Proxy, "slow").await,
        connect_as(&node, Port::Proxy, "free").await,
    );
    let start_time = Instant::now();
    client.send(&[["SET k 1"; 11].as_slice(), &["EXPIRE k 100"; 4], &["SET k 2"]].concat()).await;
    let mut times_seconds = Vec::new();
    for index in 0..16 {
        assert!(!client.receive().await.starts_with('-'));
        times_seconds.push(start_time.elapsed().as_secs());
        // All commands have run by the third reply.
        assert!(index != 2 || other.call("GET k").await == "$2");
    }
    assert_eq!(times_seconds[10..], [10, 11, 12, 13, 14, 15]);
}

async fn check_waiting_writes(client_count: usize) {
    let [node] = create_deployment().start_nodes().await;
    let mut clients =
        join_all((0..client_count).map(|_| connect_as(&node, Port::Proxy, "slow"))).await;
    for (index, client) in clients.iter_mut().enumerate() {
        client.send(&["GET k", &format!("SET k{index} 1")]).await;
    }
    sleep(Duration::from_millis(100)).await;
    clients.pop();
    for client in &mut clients {
        assert_eq!(client.receive_replies(2).await, ["$null", "+OK"]);
    }
    sleep(CLIENT_TIMEOUT).await;
    assert_eq!(
        connect_as(&node, Port::Proxy, "free")
            .await
            .call(&format!("GET k{}", client_count - 1))
            .await,
        "$null"
    );
}

#[tokio::test(start_paused = true)]
async fn waiting_connections_reserve_only_the_tokens_that_they_use() {
    let [node] = create_deployment().start_nodes().await;
    let mut clients = join_all((0..1500).map(|_| connect_as(&node, Port::Proxy, "fast"))).await;
    time_reads(&node, Port::Proxy, "fast", 2000).await;
    let start_time = Instant::now();
    join_all(clients.iter_mut().map(|client| client.call("GET k"))).await;
    assert!(start_time.elapsed() < Duration::from_millis(1600), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn waiting_connection_delays_no_planned_move() {
    let deployment = create_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = connect_as(&node, Port::Cluster, "slow").await;
    client.send(&Vec::from_iter((0..100).map(|index| format!("GET k{index}")))).await;
    sleep(Duration::from_secs(20)).await;
    let (new_node, mut reader) =
        (deployment.start_node(1).await, connect_as(&node, Port::Proxy, "free").await);
    let reads = Vec::from_iter((0..20).map(|index| format!("GET k{index}")));
    let read_continuously = async {
        loop {
            let start_time = Instant::now();
            assert!(reader.run_pipeline(&reads).await.iter().all(|reply| reply == "$null"));
            assert!(
                start_time.elapsed() < Duration::from_millis(400),
                "{:?}",
                start_time.elapsed()
            );
            sleep(Duration::from_millis(10)).await;
        }
    };
    let has_moved = || new_node.cluster.list_owned_namespaces().len() == 2;
    tokio::select! { biased; () = wait_until(has_moved) => {}, () = read_continuously => {} }
}

#[tokio::test(start_paused = true)]
async fn entry_node_counts_the_commands_and_errors_of_each_user() {
    let nodes: [_; 2] = create_deployment().start_nodes().await;
    let mut client = connect_as(&nodes[0], Port::Proxy, "free").await;
    let key = format!("k{}", nodes[1].find_owned_key());
    let (erase, write) = (format!("ERASE {key}"), format!("INCR {key}"));
    for command in ["GET k", "GET other", "GET", &erase] {
        client.call(command).await;
    }
    nodes[1].cut_off_store();
    client.check_pipeline(&[(&format!("{write}2"), "-")]).await;
    let metrics = nodes[0].server.render_metrics();
    for (name, expected) in [("commands", 6), ("errors", 3), ("denials", 1)] {
        let line = format!("tierkv_user_{name}_total{{user=\"free\"}} ");
        let value = metrics.lines().find_map(|text| text.strip_prefix(&line)?.parse::<f64>().ok());
        assert_eq!(value, Some(expected.into()), "{line}");
    }
    assert_eq!(nodes[1].server.get_status()["user"]["commands_total"]["free"], 0);
}

/// Like GLIDE, the client keeps its connection and reads the replies after its calls have timed out.
#[tokio::test(start_paused = true)]
async fn write_that_waits_beyond_a_client_timeout_undoes_no_later_write() {
    for (bug, expected) in
        [(None, "*[$null $new $1]"), (Some("rate_wait_has_no_limit"), "*[$1 $1 $1]")]
    {
        plant_bug(bug);
        let nodes: [_; 2] = create_deployment().start_nodes().await;
        for node in &nodes {
            let key = format!("k{}", node.find_owned_key());
            let mut client = connect_as(&nodes[0], Port::Proxy, "fast").await;
            let mut other = connect_as(node, Port::Proxy, "free").await;
            let mut commands = vec![format!("SET {key} 1"); 8000];
            commands.extend((1..=3).map(|index| format!("SET {key}{index} 1")));
            let write_later = async {
                sleep(CLIENT_TIMEOUT).await;
                other.run_pipeline(&[format!("DEL {key}1"), format!("SET {key}2 new")]).await
            };
            let (replies, _) = tokio::join!(client.run_pipeline(&commands), write_later);
            assert!(replies[..8000].iter().all(|reply| reply == "+OK"));
            assert_eq!(other.call(&format!("MGET {key}1 {key}2 {key}3")).await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn large_replies_delay_neither_a_write_nor_each_other() {
    let [node] = create_deployment().start_nodes().await;
    let (mut client, mut other) = (
        connect_as(&node, Port::Proxy, "slow").await,
        connect_as(&node, Port::Proxy, "free").await,
    );
    other.call(&format!("SET klarge {}", "x".repeat(200_000))).await;
    for commands in
        [[vec!["GET klarge"; 100], vec!["INCR k"]], [vec!["GET klarge"; 3], vec!["INCR k"; 100]]]
    {
        let commands = commands.concat();
        other.call("DEL k").await;
        client.send(&commands).await;
        let receive_replies = async {
            for _ in &commands {
                timeout(Duration::from_millis(1100), client.receive()).await.unwrap();
            }
        };
        let check_write = async {
            sleep(Duration::from_millis(1500)).await;
            assert_eq!(other.call("EXISTS k").await, ":1");
        };
        tokio::join!(receive_replies, check_write);
    }
}

#[tokio::test(start_paused = true)]
async fn draining_node_finishes_a_limited_pipeline() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = connect_as(&node, Port::Proxy, "slow").await;
    client.send(&["INCR k"; 100]).await;
    sleep(Duration::from_secs(1)).await;
    node.server.drain().await;
    let replies = timeout(Duration::from_millis(1), client.receive_replies(100)).await;
    assert_eq!(replies.unwrap()[99], ":100");
}

/// The user's debt reaches its limit before the last three writes. The client keeps its connection.
#[tokio::test(start_paused = true)]
async fn write_beyond_the_debt_limit_undoes_no_later_write() {
    // The second case evicts the later writes from the table of recent writes. redis-py would have closed.
    for (library, unrelated_count, expected) in [
        ("GlidePy", 0, "*[$null $new $1]"),
        ("other", 70_000, "*[$null $new $null]"),
        ("redis-py", 70_000, "*[$1 $1 $1]"),
    ] {
        for owner_index in 0..2 {
            let mut deployment = create_deployment();
            deployment.engine_config.write_queue_bytes = 16 << 20;
            let nodes: [_; 2] = deployment.start_nodes().await;
            let key = format!("k{}", nodes[owner_index].find_owned_key());
            let mut client = connect_as(&nodes[0], Port::Proxy, "slow").await;
            client.call(&format!("CLIENT SETINFO LIB-NAME {library}")).await;
            let mut other = connect_as(&nodes[owner_index], Port::Proxy, "free").await;
            let mut commands = vec![format!("SET {key} 1"); DEBT_LIMIT + 12];
            commands.extend((1..=3).map(|index| format!("SET {key}{index} 1")));
            let mut later_writes = vec![format!("DEL {key}1"), format!("SET {key}2 new")];
            later_writes.extend((0..unrelated_count).map(|index| format!("SET {key}x{index} 1")));
            let write_later = async {
                sleep(CLIENT_TIMEOUT).await;
                other.run_pipeline(&later_writes).await;
                sleep(Duration::from_secs(30)).await;
            };
            tokio::join!(client.send(&commands), write_later);
            let values = other.call(&format!("MGET {key}1 {key}2 {key}3")).await;
            assert_eq!(values, expected, "{library}, {owner_index}");
        }
    }
}

/// The input that the node reads ahead lasts less than 1 s at this rate.
#[tokio::test(start_paused = true)]
async fn time_in_the_socket_counts_toward_the_wait_of_a_write() {
    let [node] = create_deployment().start_nodes().await;
    let mut client = connect_as(&node, Port::Proxy, "fast").await;
    client.run_pipeline(&["GET k"; 1000]).await;
    let mut commands = vec![format!("SET k {}", "x".repeat(50_000)); 4000];
    commands.push("SET klast 1".into());
    let check_write = async {
        sleep(Duration::from_secs(3)).await;
        connect_as(&node, Port::Proxy, "free").await.call("EXISTS klast").await
    };
    assert_eq!(tokio::join!(client.run_pipeline(&commands), check_write).1, ":1");
}

/// Reads alone need no debt. With a write, 32 MiB of replies can leave before their tokens.
#[tokio::test(start_paused = true)]
async fn reads_of_large_values_keep_to_the_rate() {
    const PIPELINE_COUNT: u64 = 20;
    for (last_command, max_lead_seconds) in [("GET k", 1), ("SET k 1", 60)] {
        let nodes: [_; 2] = create_deployment().start_nodes().await;
        for node in &nodes {
            let key = format!("k{}", node.find_owned_key());
            let mut other = connect_as(node, Port::Proxy, "free").await;
            other.call(&format!("SETRANGE {key} 999999 x")).await;
            let mut client = connect_as(&nodes[0], Port::Proxy, "slow").await;
            let commands = [vec![format!("GET {key}"); 9], vec![last_command.into()]].concat();
            let start_time = Instant::now();
            for _ in 0..PIPELINE_COUNT {
                client.send(&commands).await;
                for _ in &commands {
                    let reply = timeout(CLIENT_TIMEOUT, client.receive()).await.unwrap();
                    assert!(!reply.starts_with('-'), "{reply}");
                }
            }
            let lead_seconds = (10 * PIPELINE_COUNT).saturating_sub(start_time.elapsed().as_secs());
            assert!(lead_seconds <= max_lead_seconds, "{last_command}: {lead_seconds} s");
        }
    }
}

/// Each call uses a new connection, as after a timeout.
#[tokio::test(start_paused = true)]
async fn expiry_commands_of_refused_writes_take_no_tokens() {
    let [node] = create_deployment().start_nodes().await;
    let end_time = Instant::now() + Duration::from_secs(30);
    let success_counts = join_all((0..20).map(async |_| {
        let mut success_count = 0;
        while Instant::now() < end_time {
            let mut client = connect_as(&node, Port::Proxy, "slow").await;
            client.send(&["INCR k", "EXPIRE k 100"]).await;
            for _ in 0..2 {
                let reply = timeout(2 * CLIENT_TIMEOUT, client.receive()).await.unwrap();
                success_count += usize::from(reply.starts_with(':'));
            }
            sleep(Duration::from_millis(100)).await;
        }
        success_count
    }))
    .await;
    assert!((30..45).contains(&success_counts.iter().sum::<usize>()), "{success_counts:?}");
}

/// A doubling of its input from 8 MiB would restrict the connection to 32 writes for each commit.
#[tokio::test(start_paused = true)]
async fn input_that_waits_for_the_rate_limit_does_not_slow_its_connection() {
    let mut deployment = create_deployment();
    deployment.server_config.client_buffer_bytes = 20 << 20;
    let [node] = deployment.start_nodes().await;
    let mut client = connect_as(&node, Port::Proxy, "fast").await;
    let writes = Vec::from_iter((0..70_000).map(|index| format!("SET k{index} {:0400}", 0)));
    let start_time = Instant::now();
    assert!(client.run_pipeline(&writes).await.iter().all(|reply| reply == "+OK"));
    assert!(start_time.elapsed() < Duration::from_secs(71), "{:?}", start_time.elapsed());
}

/// Sends a pipeline that waits 100 ms for the rate limit, and then about 8 s for commits. Returns its replies.
async fn run_slow_pipeline(node: &Node, user: &str, last_write: &str) -> Vec<String> {
    let mut client = connect_as(node, Port::Proxy, user).await;
    let step_count = (8000 / STORE_LATENCY.as_millis()) as usize;
    let commands =
        [vec!["GET k"; 1100], ["SET k 1", "WAIT 1 0"].repeat(step_count), vec![last_write]];
    client.run_pipeline(&commands.concat()).await
}

/// Like GLIDE, the client keeps its connection after its call has timed out.
#[tokio::test(start_paused = true)]
async fn write_of_a_slow_limited_pipeline_undoes_no_later_delete() {
    let [node] = create_deployment().start_nodes().await;
    let mut other = connect_as(&node, Port::Proxy, "free").await;
    let delete_later = async {
        sleep(CLIENT_TIMEOUT).await;
        other.call("DEL klast").await
    };
    tokio::join!(biased; run_slow_pipeline(&node, "fast", "SET klast 1"), delete_later);
    assert_eq!(other.call("GET klast").await, "$null");
}

/// Returns the first error of a healthy, slow pipeline of `user` beside another writer of its key.
async fn find_error_of_contended_pipeline(user: &str) -> Option<String> {
    let [node] = create_deployment().start_nodes().await;
    let mut other = connect_as(&node, Port::Proxy, "free").await;
    let write_continuously = async {
        loop {
            other.call("SET k 2").await;
            sleep(Duration::from_millis(200)).await;
        }
    };
    let replies = tokio::select! {
        biased;
        replies = run_slow_pipeline(&node, user, "SET k 1") => replies,
        replies = write_continuously => replies,
    };
    replies.into_iter().find(|reply| reply.starts_with('-'))
}

#[tokio::test(start_paused = true)]
async fn slow_pipeline_without_a_limit_succeeds_beside_another_writer() {
    assert_eq!(find_error_of_contended_pipeline("free").await, None);
}

/// Known issue: journal/bugs/slow-limited-pipeline-is-refused.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "-UNAVAILABLE")]
async fn known_bug_slow_limited_pipeline_succeeds_beside_another_writer() {
    assert_eq!(find_error_of_contended_pipeline("fast").await, None);
}
