//! Read-only scripts, which run on the published state (U6).

use std::time::Duration;

use futures::future::join_all;
use tierkv_runtime::instrument::{plant_bug, take_probe_counts};
use tierkv_server::Port;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};

use crate::harness::{Deployment, Node};
use crate::pipelines::create_cold_deployment;

const LONG_SCRIPT: &str = "EVAL_RO for\ti=1,1e6\tdo\tend\treturn(redis.call('STRLEN',KEYS[1])) 1";
const READ_SCRIPT: &str = "EVAL_RO return(redis.call('GET',ARGV[1])) 1";

/// Returns a node on which `{t}hot` is in RAM, and each of `{t}0` to `{t}99` names the next one and is
/// only in the store, in a block of its own.
async fn start_cold_node(table_fault: Fault) -> Node {
    let mut deployment = Deployment::default();
    (deployment.tree_config.block_bytes, deployment.disk_cache_bytes) = (1, 0);
    let [node] = deployment.start_nodes().await;
    let writes = Vec::from_iter((0..100).map(|index| format!("SET {{t}}{index} {}", index + 1)));
    node.connect().run_pipeline(&writes).await;
    for namespace in node.cluster.list_owned_namespaces() {
        namespace.flush_memtable().await.unwrap();
    }
    node.cluster.shut_down().await;
    let node = deployment.start_node(1).await;
    sleep(Duration::from_secs(5)).await;
    assert_eq!(node.connect().call("SET {t}hot old").await, "+OK");
    deployment.backend.set_faults([FaultRule::new(table_fault).with_key("/table/")]);
    node
}

#[tokio::test(start_paused = true)]
async fn script_reads_cached_keys_with_queued_writes_in_an_outage() {
    let nodes: [_; 3] = Deployment::default().start_nodes().await;
    nodes[0].connect_to_port(Port::Proxy).call("MSET {k}a 1 {k}b 2").await;
    sleep(Duration::from_secs(10)).await;
    nodes.iter().for_each(Node::cut_off_store);
    let reply = nodes[0].connect_to_port(Port::Proxy).call("MSET {k}a 3 {k}b 4").await;
    assert!(reply.starts_with("-INDETERMINATE"), "{reply}");
    let [declared, undeclared] = ["a", "b"].map(|key| format!("{READ_SCRIPT} {{k}}a {{k}}{key}"));
    for node in &nodes {
        let steps = [
            (&*declared, "$1"),
            (&undeclared, "$2"),
            ("MULTI", "+OK"),
            ("GET {k}a", "+QUEUED"),
            (&undeclared, "+QUEUED"),
            ("EXEC", "*[$1 $2]"),
        ];
        node.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
    }
}

#[tokio::test(start_paused = true)]
async fn later_write_waits_for_a_script_that_loads_its_rows() {
    for (bug, expected) in [(None, "$old"), (Some("command_passes_read_script"), "$new")] {
        plant_bug(bug);
        for port in [Port::Cluster, Port::Proxy] {
            for write in [&["SET {t}hot new"][..], &["MULTI", "SET {t}hot new", "EXEC"]] {
                let node = start_cold_node(Fault::Latency(Duration::from_millis(300))).await;
                let script = format!("{READ_SCRIPT} {{t}}0 {{t}}hot");
                let commands = [&[&*script], write].concat();
                assert_eq!(node.connect_to_port(port).run_pipeline(&commands).await[0], expected);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn later_reads_are_no_older_than_a_script_that_reads_again() {
    for (bug, expected) in [(None, "$new"), (Some("read_script_goes_back_in_time"), "$old")] {
        plant_bug(bug);
        let node = start_cold_node(Fault::Latency(Duration::from_millis(300))).await;
        let [slow, fast] = ["0", "hot"].map(|key| format!("{READ_SCRIPT} {{t}}{key} {{t}}hot"));
        let mut client = node.connect();
        client.send(&[&*slow, &fast, &fast, "GET {t}hot"]).await;
        sleep(Duration::from_millis(10)).await;
        assert_eq!(node.connect().call("SET {t}hot new").await, "+OK");
        for expected in ["$new", expected, expected, expected] {
            assert_eq!(client.receive().await, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cold_scripts_of_one_pipeline_load_together_and_fail_together() {
    for (fault, expected) in
        [(Fault::Latency(Duration::from_millis(300)), "$"), (Fault::Timeout, "-UNAVAILABLE")]
    {
        let (node, start_time) = (start_cold_node(fault).await, Instant::now());
        let scripts = (0..100).map(|index| format!("{READ_SCRIPT} {{t}}hot {{t}}{index}"));
        let replies = node.connect().run_pipeline(&Vec::from_iter(scripts)).await;
        assert!(replies.iter().all(|reply| reply.starts_with(expected)), "{replies:?}");
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn reads_between_cold_scripts_load_and_fail_with_them() {
    for (fault, expected) in
        [(Fault::Latency(Duration::from_millis(300)), "$"), (Fault::Timeout, "-UNAVAILABLE")]
    {
        for port in [Port::Cluster, Port::Proxy] {
            let (node, start_time) = (start_cold_node(fault).await, Instant::now());
            let pairs = (0..50).flat_map(|index| {
                [
                    format!("{READ_SCRIPT} {{t}}{index} {{t}}{index}"),
                    format!("GET {{t}}{}", 50 + index),
                ]
            });
            let replies = node.connect_to_port(port).run_pipeline(&Vec::from_iter(pairs)).await;
            assert!(replies.iter().all(|reply| reply.starts_with(expected)), "{replies:?}");
            assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unconfirmed_long_scripts_and_the_reads_behind_them_fail_together() {
    for port in [Port::Cluster, Port::Proxy] {
        let deployment = Deployment::default();
        let [owner, witnesses @ ..] = deployment.start_nodes::<3>().await;
        let (key, mut client) = (owner.find_owned_key(), owner.connect_to_port(port));
        assert_eq!(client.call(&format!("SET {key} 1")).await, "+OK");
        deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
        let addresses = witnesses.each_ref().map(|witness| witness.peer_address);
        deployment.network.partition(&[owner.peer_address], &addresses);
        sleep(Duration::from_secs(3)).await;
        let script = format!("EVAL_RO for\ti=1,1e6\tdo\tend\treturn(1) 1 {key}");
        let read = format!("GET {key}");
        let (commands, start_time) = ([&*script, &*read].repeat(4), Instant::now());
        let replies = client.run_pipeline(&commands).await;
        assert!(replies.iter().all(|reply| reply.starts_with("-UNAVAILABLE")), "{replies:?}");
        assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
    }
}

#[tokio::test(start_paused = true)]
async fn large_replies_do_not_wait_in_the_client_buffers_behind_a_cold_script() {
    let node = start_cold_node(Fault::Latency(Duration::from_millis(300))).await;
    let mut client = node.connect();
    client.call("SETRANGE {t}large 59999 x").await;
    let script = format!("{READ_SCRIPT} {{t}}0 {{t}}0");
    client.send(&[&[&*script][..], &["GET {t}large"; 100]].concat()).await;
    sleep(Duration::from_millis(100)).await;
    let used_bytes = node.server.get_client_buffer_bytes();
    assert!(used_bytes < 1 << 20, "{used_bytes}");
    assert_eq!(client.receive().await, "$1");
    assert!(client.receive_replies(100).await.iter().all(|reply| reply.len() > 60_000));
}

#[tokio::test(start_paused = true)]
async fn later_write_waits_for_a_read_that_reads_again() {
    let node = start_cold_node(Fault::Latency(Duration::from_millis(300))).await;
    let script = format!("{READ_SCRIPT} {{t}}0 {{t}}1");
    let commands = [&*script, "MGET {t}hot {t}2", "SET {t}hot new", "GET {t}hot"];
    assert_eq!(node.connect().run_pipeline(&commands).await, ["$2", "*[$old $3]", "+OK", "$new"]);
}

#[tokio::test(start_paused = true)]
async fn long_chain_of_cold_keys_ends_in_time_and_its_repeats_continue() {
    let script = "local\ti=0\tfor\t_=1,100\tdo\ti=redis.call('GET','{t}'..i)end\treturn\ti";
    for (name, max_attempt_count) in [("EVAL", 4), ("EVAL_RO", 3)] {
        let node = start_cold_node(Fault::Latency(Duration::from_millis(10))).await;
        let (mut client, call) = (node.connect(), format!("{name} {script} 1 {{t}}hot"));
        let mut replies = Vec::new();
        while replies.len() < max_attempt_count {
            let start_time = Instant::now();
            replies.push(client.call(&call).await);
            assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
        }
        assert!(replies[0].starts_with("-UNAVAILABLE the keys that the script"), "{replies:?}");
        assert_eq!(replies.last().unwrap(), "$100", "{replies:?}");
    }
}

/// Known issue: journal/bugs/script-fails-with-few-undeclared-keys.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a script may use 100 undeclared keys")]
async fn known_bug_writing_script_follows_a_chain_of_cold_keys() {
    let node = start_cold_node(Fault::Latency(Duration::from_millis(10))).await;
    let script = "local\ti=0\tfor\t_=1,100\tdo\ti=redis.call('GET','{t}'..i)end\treturn\ti";
    let reply = node.connect().call(&format!("EVAL {script} 1 {{t}}hot")).await;
    assert_eq!(reply, "$100", "a script may use 100 undeclared keys");
}

/// Returns whether the script has returned to the write queue, where it occupies the event loop.
async fn run_long_script_with_changing_keys() -> bool {
    let node = start_cold_node(Fault::Latency(Duration::from_millis(200))).await;
    let (mut client, mut writer) = (node.connect(), node.connect());
    let script = "for\ti=1,1e6\tdo\tend\tlocal\tk='hot'for\ti=1,3\tdo\tk=redis.call('GET','{t}'..k)end\treturn\tk";
    let call = format!("EVAL_RO {script} 1 {{t}}hot");
    writer.call("SET {t}hot 0").await;
    let change_pointer = async {
        for index in (2..98).step_by(2) {
            writer.call(&format!("SET {{t}}hot {index}")).await;
        }
    };
    let reply = tokio::select! {
        biased;
        reply = client.call(&call) => reply,
        () = change_pointer => panic!("the script has not ended"),
    };
    assert!(reply.strip_prefix('$').is_some_and(|text| text.parse::<u32>().is_ok()), "{reply}");
    take_probe_counts().contains_key("server.script_returns_to_write_queue")
}

#[tokio::test(start_paused = true)]
async fn long_script_ends_although_writes_keep_changing_its_keys() {
    assert!(run_long_script_with_changing_keys().await);
}

/// Known issue: journal/bugs/read-only-script-blocks-event-loop.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a long script ran on the event loop")]
async fn known_bug_long_script_with_changing_keys_leaves_the_event_loop() {
    assert!(!run_long_script_with_changing_keys().await, "a long script ran on the event loop");
}

/// Known issue: journal/bugs/read-only-script-blocks-event-loop.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a long script ran on the event loop")]
async fn known_bug_long_script_leaves_the_event_loop_while_the_time_is_disputed() {
    let deployment = Deployment::default();
    let [node] = deployment.start_nodes().await;
    let mut has_left_event_loop = Vec::new();
    for clock_offset_ms in [0, 100_000] {
        deployment.backend.set_clock_offset_ms(clock_offset_ms);
        sleep(Duration::from_secs(5)).await;
        take_probe_counts();
        assert_eq!(node.connect().call(&format!("{LONG_SCRIPT} k")).await, ":0");
        has_left_event_loop
            .push(take_probe_counts().contains_key("server.script_leaves_event_loop"));
    }
    assert!(has_left_event_loop[0]);
    assert!(has_left_event_loop[1], "a long script ran on the event loop");
}

#[tokio::test(start_paused = true)]
async fn long_script_in_a_watched_transaction_leaves_the_event_loop() {
    let nodes: [_; 3] = Deployment::default().start_nodes().await;
    nodes[0].connect_to_port(Port::Proxy).call("SET k 1").await;
    for node in &nodes {
        for keys in ["0", "1 k"] {
            take_probe_counts();
            let script =
                format!("EVAL_RO for\ti=1,1e6\tdo\tend\treturn(redis.call('GET','k')) {keys}");
            let steps =
                [("WATCH k", "+OK"), ("MULTI", "+OK"), (&script, "+QUEUED"), ("EXEC", "*[$1]")];
            node.connect_to_port(Port::Proxy).check_pipeline(&steps).await;
            assert!(take_probe_counts().contains_key("server.script_leaves_event_loop"));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_before_or_during_a_read_only_script_fails_its_watch() {
    for (bug, expected) in [(None, "*null"), (Some("script_ignores_watch"), "*[$1]")] {
        plant_bug(bug);
        for is_write_first in [true, false] {
            let node = start_cold_node(Fault::Latency(Duration::from_millis(300))).await;
            let (mut client, script) = (node.connect(), format!("{READ_SCRIPT} {{t}}0 {{t}}0"));
            client.run_pipeline(&["WATCH {t}hot", "MULTI", &script]).await;
            let execute = async {
                sleep(Duration::from_millis(if is_write_first { 200 } else { 0 })).await;
                client.call("EXEC").await
            };
            let write = async {
                sleep(Duration::from_millis(10)).await;
                node.connect().call("SET {t}hot new").await
            };
            assert_eq!(tokio::join!(biased; execute, write).0, expected);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn long_scripts_of_one_slot_read_their_rows_only_when_it_is_their_turn() {
    let [node] = Deployment::default().start_nodes().await;
    take_probe_counts();
    let script = "EVAL_RO for\ti=1,1e6\tdo\tend\treturn(1) 1 k";
    node.connect().check_pipeline(&[(script, ":1"); 5]).await;
    assert_eq!(take_probe_counts()["server.script_leaves_event_loop"], 5);
}

#[tokio::test(start_paused = true)]
async fn waiting_long_scripts_move_with_their_namespace() {
    let deployment = Deployment { has_standbys: false, ..create_cold_deployment() };
    let [entry, owner] = deployment.start_nodes().await;
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    client.call(&format!("SETRANGE {key} 100000 x")).await;
    sleep(Duration::from_secs(5)).await;
    let slow_tables = FaultRule::new(Fault::Latency(Duration::from_millis(500)));
    owner.backend.set_client_faults([slow_tables.with_key("/table/")]);
    take_probe_counts();
    client.send(&vec![format!("EVAL_RO for\ti=1,1e6\tdo\tend\treturn(1) 1 {key}"); 5]).await;
    sleep(Duration::from_millis(10)).await;
    let (replies, ()) = tokio::join!(biased; client.receive_replies(5), owner.cluster.shut_down());
    assert_eq!(replies, [":1"; 5]);
    assert!(take_probe_counts().contains_key("server.script_yields_to_move"));
}

/// Returns an entry node, an owner, and a key of that owner whose every read takes `load_time`.
/// A long script holds its thread during one such read.
async fn start_owner_with_slow_row(load_time: Duration) -> (Node, Node, String) {
    let deployment = Deployment { has_standbys: false, ..create_cold_deployment() };
    let [entry, owner] = deployment.start_nodes().await;
    let key = owner.find_owned_key();
    owner.connect().call(&format!("SETRANGE {key} 100000 x")).await;
    sleep(Duration::from_secs(5)).await;
    let slow_loads = FaultRule::new(Fault::Latency(load_time)).with_method(Method::Get);
    owner.backend.set_client_faults([slow_loads.with_key("/table/")]);
    (entry, owner, key)
}

#[tokio::test(start_paused = true)]
async fn long_script_reads_its_rows_only_once_it_has_a_thread() {
    let (_entry, owner, key) = start_owner_with_slow_row(Duration::from_millis(300)).await;
    let (mut client, mut writer) = (owner.connect(), owner.connect());
    // The filter in RAM answers the reads of this key.
    let script = format!("{LONG_SCRIPT} {key}absent");
    assert_eq!(client.call(&script).await, ":0");
    // These scripts have both threads from 600 to 900 ms.
    let mut other_clients = [owner.connect(), owner.connect()];
    for other in &mut other_clients {
        other.send(&[format!("{LONG_SCRIPT} {key}")]).await;
    }
    sleep(Duration::from_millis(650)).await;
    client.send(&[script]).await;
    sleep(Duration::from_millis(10)).await;
    assert_eq!(writer.call(&format!("SET {key}absent new")).await, "+OK");
    assert_eq!(client.receive().await, ":3");
}

#[tokio::test(start_paused = true)]
async fn long_script_that_enters_at_its_owner_delays_a_move_only_until_it_has_run() {
    let (_entry, owner, key) = start_owner_with_slow_row(Duration::from_millis(200)).await;
    let (mut client, start_time) = (owner.connect_to_port(Port::Proxy), Instant::now());
    client.send(&[format!("{LONG_SCRIPT} {key}")]).await;
    sleep(Duration::from_millis(10)).await;
    let (reply, result) = tokio::join!(biased; client.receive(), owner.cluster.drain());
    result.unwrap();
    assert_eq!(reply, ":100001");
    assert!(start_time.elapsed() < Duration::from_millis(1500), "{:?}", start_time.elapsed());
}

/// Moves a namespace beside 40 waiting long scripts, and returns the latency of a write to it.
async fn measure_write_during_move(is_forwarded: bool, has_watch: bool) -> Duration {
    let (entry, owner, key) = start_owner_with_slow_row(Duration::from_millis(100)).await;
    let (node, port) = if is_forwarded { (&entry, Port::Proxy) } else { (&owner, Port::Cluster) };
    let _clients = join_all((0..40).map(async |_| {
        let (mut client, script) = (node.connect_to_port(port), format!("{LONG_SCRIPT} {key}"));
        if has_watch {
            client.check_pipeline(&[(&format!("WATCH {key}watched"), "+OK")]).await;
            client.send(&["MULTI", &script, "EXEC"]).await;
        } else {
            client.send(&[script]).await;
        }
        client
    }))
    .await;
    sleep(Duration::from_millis(10)).await;
    let measure_writes = async {
        let (mut writer, mut max_latency) = (entry.connect_to_port(Port::Proxy), Duration::ZERO);
        for _ in 0..20 {
            let start_time = Instant::now();
            writer.call(&format!("SET {key}other 1")).await;
            max_latency = max_latency.max(start_time.elapsed());
        }
        max_latency
    };
    tokio::join!(biased; owner.cluster.shut_down(), measure_writes).1
}

#[tokio::test(start_paused = true)]
async fn forwarded_long_scripts_delay_no_write_during_a_move() {
    let latency = measure_write_during_move(true, false).await;
    assert!(latency < Duration::from_secs(1), "the write waited {latency:?}");
}

/// Known issue: journal/bugs/long-scripts-delay-planned-move.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write waited")]
async fn known_bug_long_scripts_that_enter_at_their_owner_delay_no_write_during_a_move() {
    let latency = measure_write_during_move(false, false).await;
    assert!(latency < Duration::from_secs(1), "the write waited {latency:?}");
}

/// Known issue: journal/bugs/long-scripts-delay-planned-move.md
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write waited")]
async fn known_bug_long_scripts_with_watches_delay_no_write_during_a_move() {
    let latency = measure_write_during_move(true, true).await;
    assert!(latency < Duration::from_secs(1), "the write waited {latency:?}");
}

#[tokio::test(start_paused = true)]
async fn reads_behind_a_script_that_reads_again_load_together() {
    let deployment = create_cold_deployment();
    let [node] = deployment.start_nodes().await;
    let mut client = node.connect();
    let writes = (0..20).map(|index| format!("SETRANGE {{t}}{index} 100000 x"));
    client.run_pipeline(&Vec::from_iter(writes)).await;
    sleep(Duration::from_secs(5)).await;
    let slow_tables = FaultRule::new(Fault::Latency(Duration::from_millis(200)));
    deployment.backend.set_faults([slow_tables.with_key("/table/")]);
    let script = "EVAL_RO return(redis.call('STRLEN','{t}1')) 1 {t}0".to_owned();
    let reads = (2..20).map(|index| format!("STRLEN {{t}}{index}"));
    let (commands, start_time) =
        (Vec::from_iter([script].into_iter().chain(reads)), Instant::now());
    assert_eq!(client.run_pipeline(&commands).await, [":100001"; 19]);
    assert!(start_time.elapsed() < Duration::from_secs(2), "{:?}", start_time.elapsed());
}

#[tokio::test(start_paused = true)]
async fn only_long_scripts_leave_the_event_loop() {
    let [node] = Deployment::default().start_nodes().await;
    for keys in ["0", "1 k"] {
        for (iteration_count, expected, is_long) in
            [("1e3", ":1", false), ("1e6", ":1", true), ("1e9", "-ERR the script exceeded", true)]
        {
            take_probe_counts();
            let script = format!("EVAL_RO for\ti=1,{iteration_count}\tdo\tend\treturn(1) {keys}");
            node.connect().check_pipeline(&[(&script, expected)]).await;
            assert_eq!(
                take_probe_counts().contains_key("server.script_leaves_event_loop"),
                is_long
            );
        }
    }
}
