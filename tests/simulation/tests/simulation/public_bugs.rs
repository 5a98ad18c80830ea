//! The kinds of fault behind public bug reports of other storage systems. `journal/simulation.md` lists
//! the reports, and the tests of other crates that cover the remaining ones.

use std::sync::Arc;
use std::time::Duration;

use tierkv_history::{Operation, Outcome, Response};
use tierkv_runtime::Task;
use tierkv_simulation::client::Client;
use tierkv_simulation::erasure::{MarkerClient, Removal};
use tierkv_simulation::parameters::Parameters;
use tierkv_simulation::recovery::{check_durability, check_erasure, list_garbage, read_all_keys};
use tierkv_simulation::request::{Request, get_key_name};
use tierkv_simulation::resp::Reply;
use tierkv_simulation::run_scenario;
use tierkv_simulation::world::World;
use tierkv_store::{Fault, FaultRule, Method};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::heap::get_live_bytes;
use crate::stage::{
    SECOND, Stage, create_churn_parameters, create_parameters, create_rule, expect_success,
    list_string_keys,
};

const KEY_COUNT: u64 = 12;
/// The requests of a commit, a flush, a compaction and garbage collection.
const REQUESTS: [(Method, &str); 6] = [
    (Method::Put, "/log/"),
    (Method::Put, "/manifest/"),
    (Method::Put, "/table/"),
    (Method::Get, "/table/"),
    (Method::List, "/log/"),
    (Method::Delete, "/table/"),
];

/// Returns pairs of a request and a number of polls after it.
fn list_breakpoints() -> impl Iterator<Item = ((Method, &'static str), u32)> {
    REQUESTS.into_iter().flat_map(|request| [0, 3, 10, 30].map(|poll_count| (request, poll_count)))
}

fn create_keyed_parameters(node_count: usize) -> Parameters {
    Parameters { key_count: KEY_COUNT * 8 + 1, ..create_churn_parameters(node_count) }
}

/// A client that writes and deletes random keys.
struct Churn(CancellationToken, Task<()>);

impl Churn {
    fn start(world: &Arc<World>) -> Self {
        let (mut client, stop) = (Client::new(world), CancellationToken::new());
        client.timeout = SECOND / 2;
        let token = stop.clone();
        let task = world.spawn(async move {
            while !token.is_cancelled() {
                let key = client.random.draw(1..=KEY_COUNT) * 8;
                let write = Operation::Write { value: client.world.take_timestamp_us() };
                let operation = client.random.choose(&[write, Operation::Delete]);
                client.write_key(key, operation).await;
            }
        });
        Self(stop, task)
    }

    async fn stop(self) {
        self.0.cancel();
        self.1.await;
    }
}

fn count_runs(world: &World) -> usize {
    world.monitor.list_heads()[0].tree.runs.len()
}

/// Bitcask 82 and Badger 2278.
#[test]
fn deleted_keys_stay_deleted_while_the_tree_grows_and_shrinks() {
    for (size_ratio, oldest_size_ratio) in [(1.0, 0.5), (1.0, 50.0), (3.0, 0.5), (3.0, 50.0)] {
        let mut parameters = create_keyed_parameters(1);
        parameters.node.tree.merge_policy.size_ratio = size_ratio;
        parameters.node.tree.merge_policy.oldest_size_ratio = oldest_size_ratio;
        let report = run_scenario(1, parameters, None, async |world| {
            let (mut stage, mut run_counts) = (Stage::start(world.clone()).await, Vec::new());
            for key_count in [KEY_COUNT, 2, KEY_COUNT, 5] {
                stage.write_keys(list_string_keys(key_count)).await;
                for key in list_string_keys(key_count) {
                    stage.client.write_key(key, Operation::Delete).await;
                    run_counts.push(count_runs(&world));
                }
                check_durability(&world).await;
            }
            assert!(!run_counts.is_sorted() && !run_counts.iter().rev().is_sorted());
        });
        expect_success((size_ratio, oldest_size_ratio), &report);
    }
}

/// ScyllaDB 20044 and SlateDB 352: the owner is paused at each request, and resumes after its
/// successor has committed, compacted and collected garbage.
#[test]
fn former_owner_is_harmless_wherever_it_was_paused() {
    for breakpoint @ ((method, key), poll_count) in list_breakpoints() {
        let report = run_scenario(1, create_keyed_parameters(2), None, async move |world| {
            let stage = Stage::start(world.clone()).await;
            let churn = Churn::start(&stage.world);
            sleep(SECOND / 2).await;
            let process = world.get_process(stage.owner);
            process.set_breakpoint(method, key, poll_count).await.unwrap();
            stage.isolate_owner();
            stage.wait_for_successor().await.unwrap();
            sleep(2 * SECOND).await;
            process.resume();
            sleep(SECOND / 2).await;
            churn.stop().await;
            world.network.heal();
            check_durability(&world).await;
        });
        expect_success(breakpoint, &report);
    }
}

/// SlateDB 938.
#[test]
fn no_read_command_returns_an_expired_value_or_the_value_below_it() {
    let mut parameters = create_keyed_parameters(1);
    parameters.node.engine.default_settings.erasure_deadline = 8 * SECOND;
    let report = run_scenario(1, parameters, None, async |world| {
        let mut stage = Stage::start(world.clone()).await;
        let process = world.get_process(0);
        let mut run = async |commands: &[&str]| -> Vec<Reply> {
            let commands: Vec<_> = commands.iter().map(|command| command.to_string()).collect();
            let replies = stage.client.send_commands(&process, &commands).await.unwrap();
            replies.into_iter().map(|(reply, _)| reply).collect()
        };
        let delete_first_key = format!("DEL {}", get_key_name(&world.parameters, 0));
        for command in ["SET s old", "HSET h f old", "HSET g f old", &delete_first_key] {
            run(&[command]).await;
        }
        run(&["SET s new PX 50", "HSET h f new", "PEXPIRE h 50", "HPEXPIRE g 50 FIELDS 1 f"]).await;
        let (null, zero, empty) = (Reply::Null, Reply::Integer(0), Reply::Array(vec![]));
        let empty_page = Reply::Array(vec![Reply::Text("0".into()), empty.clone()]);
        let reads = [
            ("GET s", &null),
            ("MGET s", &Reply::Array(vec![Reply::Null])),
            ("GETRANGE s 0 -1", &Reply::Text("".into())),
            ("STRLEN s", &zero),
            ("EXISTS s", &zero),
            ("TYPE s", &Reply::Text("none".into())),
            ("HGET h f", &null),
            ("HGET g f", &null),
            ("HMGET g f", &Reply::Array(vec![Reply::Null])),
            ("HGETALL h", &empty),
            ("HGETALL g", &empty),
            ("HKEYS g", &empty),
            ("HVALS h", &empty),
            ("HLEN g", &zero),
            ("HEXISTS g f", &zero),
            ("HSTRLEN h f", &zero),
            ("HSCAN g 0", &empty_page),
            ("SCAN 0", &empty_page),
            ("DBSIZE", &zero),
        ];
        // The reads continue through the flush, and through the compaction that drops everything.
        let start_time = Instant::now();
        while start_time.elapsed() < 12 * SECOND {
            sleep(SECOND / 4).await;
            for (command, expected) in reads {
                assert_eq!(run(&[command]).await[0], *expected, "{command}");
            }
        }
        // Only the ledger entry of the DEL remains.
        let head = world.monitor.list_heads().remove(0);
        let parts = head.tree.runs.iter().flat_map(|run| &run.parts);
        let counts = parts.map(|part| (part.summary.record_count, part.summary.request_count));
        assert_eq!(Vec::from_iter(counts), [(1, 1)]);
    });
    expect_success("expiry", &report);
}

/// SlateDB 1028: uploads wait for their swap through dozens of orphan scans, and days of wall time.
#[test]
fn unpublished_uploads_survive_garbage_collection_at_any_age() {
    for poll_count in [0, 10, 30, 60] {
        let report = run_scenario(1, create_keyed_parameters(1), None, async move |world| {
            let stage = Stage::start(world.clone()).await;
            let churn = Churn::start(&stage.world);
            sleep(SECOND).await;
            let process = world.get_process(0);
            process.set_breakpoint(Method::Put, "/table/", poll_count).await.unwrap();
            stage.set_store_faults(0, [create_rule(Fault::Conflict, Method::Put, "/manifest/")]);
            process.resume();
            sleep(SECOND).await;
            assert!(!list_garbage(&world).is_empty(), "an upload waits for its swap");
            *world.machines[0].clock.offset_ms.lock() = 3 * 86_400_000;
            sleep(SECOND).await;
            *world.machines[0].clock.offset_ms.lock() = 0;
            sleep(40 * SECOND).await;
            stage.set_store_faults(0, []);
            churn.stop().await;
            check_durability(&world).await;
        });
        expect_success(poll_count, &report);
    }
}

/// Neon 5878. The bucket monitor fails the run if one name is used for two contents.
#[test]
fn deletes_that_apply_after_a_restart_remove_no_live_segment() {
    for delay in [SECOND / 2, SECOND, 2 * SECOND] {
        let report = run_scenario(1, create_keyed_parameters(1), None, async move |world| {
            let stage = Stage::start(world.clone()).await;
            stage
                .set_store_faults(0, [create_rule(Fault::DelayedApply(delay), Method::Delete, "")]);
            let churn = Churn::start(&stage.world);
            for _ in 0..3 {
                world.get_process(0).set_breakpoint(Method::Delete, "", 0).await.unwrap();
                assert!(world.backend.get_pending_write_count() > 0);
                world.kill_node(0);
                world.start_nodes();
                sleep(delay + SECOND / 2).await;
            }
            churn.stop().await;
            check_durability(&world).await;
        });
        expect_success(delay, &report);
    }
}

/// Neon 4326: after a crash at each request and the loss of the disk, no object stays untracked.
#[test]
fn crash_at_any_request_leaves_no_orphan_and_no_deleted_value() {
    for breakpoint @ ((method, key), poll_count) in list_breakpoints() {
        let mut parameters = create_keyed_parameters(1);
        parameters.node.engine.default_settings.erasure_deadline = 8 * SECOND;
        let report = run_scenario(1, parameters, None, async move |world| {
            let (stage, mut markers) =
                (Stage::start(world.clone()).await, MarkerClient::new(&world));
            let marker = markers.store_marker(Removal::Erase).await.unwrap();
            let churn = Churn::start(&stage.world);
            assert!(markers.remove_marker(marker).await);
            world.get_process(0).set_breakpoint(method, key, poll_count).await.unwrap();
            check_durability(&world).await;
            churn.stop().await;
            check_erasure(&world, &mut markers).await;
        });
        expect_success(breakpoint, &report);
    }
}

/// SlateDB 766 and Iceberg 3717: PUTs of a takeover, a commit, a flush and a compaction fail, and
/// apply at once or after the read-back. The owner keeps its epoch, and each write applies once.
#[test]
fn put_that_applies_despite_an_error_counts_once() {
    let delays = [5, 25, 45, 100, 1000].map(|ms| Fault::DelayedApply(Duration::from_millis(ms)));
    let faults = delays.into_iter().chain([Fault::LostAck]);
    for (fault, key) in
        faults.flat_map(|fault| ["/manifest/", "/log/", "/table/"].map(|key| (fault, key)))
    {
        let report = run_scenario(1, create_churn_parameters(1), None, async move |world| {
            world.backend.set_faults([create_rule(fault, Method::Put, key).with_probability(0.5)]);
            let mut client = Client::new(&world);
            world.start_nodes();
            for sum in 1..=12 {
                let response = client.write_key(1, Operation::Increment).await;
                assert_eq!(response, Some(Response::Value(Some(sum))));
            }
            assert_eq!(world.monitor.list_heads()[0].epoch, 1);
            check_durability(&world).await;
            assert!(world.backend.get_statistics().get_fault_count(fault.get_name()) > 0);
        });
        expect_success((fault, key), &report);
    }
}

/// Loki 5267: 20 minutes without the store under a constant write rate.
#[test]
fn long_outage_bounds_the_heap_and_ends_in_recovery() {
    const QUEUE_BYTES: usize = 1 << 20;
    for fault in [Fault::Unavailable, Fault::Timeout] {
        let mut parameters = create_parameters(1);
        parameters.node.engine.write_queue_bytes = QUEUE_BYTES;
        let report = run_scenario(1, parameters, None, async move |world| {
            let mut stage = Stage::start(world.clone()).await;
            let (process, value) = (world.get_process(0), "x".repeat(1000));
            let (start_time, start_bytes) = (Instant::now(), get_live_bytes());
            world.backend.set_faults([FaultRule::new(fault)]);
            let mut refusal_count = 0;
            while start_time.elapsed() < 20 * 60 * SECOND {
                let time_us = world.take_timestamp_us();
                let writes: Vec<_> =
                    (0..100).map(|index| format!("SET {time_us}.{index} {value}")).collect();
                for (reply, _) in stage.client.send_commands(&process, &writes).await.unwrap() {
                    let Reply::Error(error) = reply else { panic!("a write got {reply:?}") };
                    refusal_count += usize::from(error.starts_with("OOM"));
                    assert!(error.starts_with("OOM") || error.starts_with("INDETERMINATE"));
                }
                let growth_bytes = get_live_bytes() - start_bytes;
                assert!(growth_bytes < 2 * QUEUE_BYTES as isize, "the heap grew by {growth_bytes}");
                sleep(2 * SECOND).await;
            }
            assert!(refusal_count > 50_000);
            world.backend.clear_faults();
            stage.write_keys([0]).await;
            read_all_keys(&world).await;
        });
        expect_success(fault, &report);
    }
}

/// SlateDB 1307 and 1611: the first of 1,000 readers of a cold key disconnects, and its GET fails.
#[test]
fn concurrent_misses_share_their_gets_and_outlive_the_first_caller() {
    for failure_count in [0, 1, 2] {
        let report = run_scenario(1, create_churn_parameters(1), None, async move |world| {
            let mut stage = Stage::start(world.clone()).await;
            stage.write_at(0).await;
            sleep(SECOND).await;
            let count_table_gets = || world.backend.get_statistics().get_fault_count("latency");
            let delay = create_rule(Fault::Latency(SECOND / 10), Method::Get, "/table/");
            stage.set_store_faults(0, [delay.clone()]);
            stage.read_at(0).await;
            let gets_per_read = count_table_gets();
            assert!(gets_per_read > 0, "the key is cold");

            let failure = create_rule(Fault::Unavailable, Method::Get, "/table/");
            stage.set_store_faults(0, [delay, failure.with_count(failure_count)]);
            let start_read = |_| {
                let mut client = Client::new(&world);
                client.timeout = 2 * SECOND;
                let (process, read) = (world.get_process(0), Request::new(0, Operation::Read));
                world.spawn(async move { client.run_request(&process, read).await.outcome })
            };
            let first_read = start_read(0);
            sleep(SECOND / 100).await;
            let reads: Vec<_> = (1..1000).map(start_read).collect();
            sleep(SECOND / 100).await;
            drop(first_read);
            for outcome in futures::future::join_all(reads).await {
                assert!(matches!(outcome, Outcome::Completed(_)), "{outcome:?}");
            }
            assert_eq!(count_table_gets(), 2 * gets_per_read + failure_count);
        });
        expect_success(failure_count, &report);
    }
}
