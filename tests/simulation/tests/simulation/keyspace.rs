//! `SCAN` and `FLUSHALL` around moves.

use std::sync::Arc;
use std::time::Duration;

use tierkv_cluster::NetworkFaults;
use tierkv_history::{Operation, Outcome, Response};
use tierkv_simulation::client::Client;
use tierkv_simulation::keyspace::{ClusterScan, flush_keys, load_slot_map};
use tierkv_simulation::parameters::{ClockMode, Parameters};
use tierkv_simulation::process::{LinkFaults, Process};
use tierkv_simulation::recovery::read_all_keys;
use tierkv_simulation::request::{KeyKind, Request, get_key_name};
use tierkv_simulation::resp::Reply;
use tierkv_simulation::world::World;
use tokio::time::sleep;

use crate::stage::{SECOND, Stage, check_rule, check_scenario, create_parameters};

const RETURNING_NODE: usize = 2;

fn create_keyspace_parameters(namespace_count: u16) -> Parameters {
    let mut parameters = create_parameters(3);
    parameters.node.server.allow_flush = true;
    Parameters { namespace_count, key_count: 120, tag_count: 120, ..parameters }
}

async fn write_hashes(world: &Arc<World>) {
    let keys =
        (0..world.parameters.key_count).filter(|key| KeyKind::from_key(*key) == KeyKind::Hash);
    let mut writer = Client::new(world);
    for key in keys.collect::<Vec<_>>() {
        writer.write_key(key, Operation::Write { value: world.take_timestamp_us() }).await;
    }
}

/// Writes the hashes, and stops a node. Returns a client and the two nodes of its slot map. It is
/// connected only to the first.
async fn load_map_without_a_node(world: &Arc<World>) -> (Client, Vec<Arc<Process>>) {
    world.start_nodes();
    world.wait_until_converged().await;
    write_hashes(world).await;
    world.kill_node(RETURNING_NODE);
    sleep(5 * SECOND).await;
    let mut client = Client::new(world);
    let processes = load_slot_map(&mut client, &world.get_process(0)).await.unwrap();
    assert_eq!(processes.len(), 2);
    (client, processes)
}

/// The node returns after `page_count` pages, and the scan continues `delay` later on another node.
async fn scan_around_a_failback(world: Arc<World>, page_count: usize, delay: Duration) {
    let (mut client, processes) = load_map_without_a_node(&world).await;
    let mut scan = ClusterScan::new(&client);
    for _ in 0..page_count {
        assert!(!scan.read_page(&mut client, &processes[0]).await.unwrap());
    }
    world.start_node(RETURNING_NODE);
    world.wait_until_converged().await;
    sleep(delay).await;
    scan.scan_through_node(&mut client, &processes[1]).await.unwrap();
    scan.record_absent_keys(&client);
}

#[test]
fn scan_with_a_stale_slot_map_is_complete() {
    let parameters = || create_keyspace_parameters(6);
    check_scenario(parameters(), |world| scan_around_a_failback(world, 0, Duration::ZERO));
    check_scenario(parameters(), |world| scan_around_a_failback(world, 0, 6 * SECOND));
}

#[test]
fn scan_across_a_failback_is_complete() {
    let parameters = || create_keyspace_parameters(6);
    check_scenario(parameters(), |world| scan_around_a_failback(world, 3, Duration::ZERO));
    check_scenario(parameters(), |world| scan_around_a_failback(world, 3, 6 * SECOND));
}

#[test]
fn flush_with_a_stale_slot_map_is_complete() {
    async fn run(world: Arc<World>) {
        let (mut client, processes) = load_map_without_a_node(&world).await;
        world.start_node(RETURNING_NODE);
        world.wait_until_converged().await;
        assert_eq!(
            flush_keys(&mut client, &processes[1]).await,
            Outcome::Completed(Response::Done)
        );
        read_all_keys(&world).await;
    }
    check_rule("flush_local_namespaces_only", create_keyspace_parameters(6), run);
}

/// Flushes through a node that is not the owner, with `faults` for its `Clear` requests. A write that
/// follows the reply must survive the datagrams that are then still in transit.
async fn write_after_a_flush(world: Arc<World>, faults: NetworkFaults) {
    let mut stage = Stage::start(world.clone()).await;
    let process = world.get_process(stage.others[0]);
    world.network.set_faults(NetworkFaults { latency: SECOND / 100, ..Default::default() });
    let inject_faults = async {
        // Two round trips of 20 ms get the tokens.
        sleep(Duration::from_millis(35)).await;
        world.network.set_faults(faults);
    };
    tokio::join!(biased; flush_keys(&mut stage.client, &process), inject_faults);
    world.network.set_faults(world.get_healthy_network());
    stage.write_keys([0]).await;
    sleep(10 * SECOND).await;
    assert_ne!(stage.client.read_key(0).await, Some(Response::Value(None)));
}

#[test]
fn duplicated_clear_request_keeps_later_writes() {
    check_rule("reusable_clear_token", create_keyspace_parameters(1), |world| {
        let faults = NetworkFaults {
            jitter: SECOND * 4 / 5,
            duplicate_probability: 1.0,
            ..Default::default()
        };
        write_after_a_flush(world, faults)
    });
}

#[test]
fn delayed_clear_request_keeps_later_writes() {
    check_rule("no_clear_token_expiry", create_keyspace_parameters(1), |world| {
        let faults = NetworkFaults { latency: 8 * SECOND, ..Default::default() };
        write_after_a_flush(world, faults)
    });
}

async fn start_without_a_node(world: &Arc<World>) {
    for index in 0..RETURNING_NODE {
        world.start_node(index);
    }
    world.wait_until_converged().await;
    write_hashes(world).await;
}

/// A node that no peer has answered yet gives all slots to itself.
#[test]
fn unrecognized_node_neither_scans_nor_counts_on_its_direct_port() {
    check_scenario(create_keyspace_parameters(6), |world| async move {
        start_without_a_node(&world).await;
        world.network.set_faults(NetworkFaults { loss_probability: 1.0, ..Default::default() });
        world.start_node(RETURNING_NODE);
        let (mut client, process) = (Client::new(&world), world.get_process(RETURNING_NODE));
        world.wait_until("the start", || process.get_node().is_some()).await;
        assert_eq!(load_slot_map(&mut client, &process).await.unwrap().len(), 1);
        for _ in 0..2 {
            let replies = client.send_commands(&process, &["DBSIZE".into(), "SCAN 0".into()]).await;
            assert!(matches!(replies.unwrap()[..], [(Reply::Error(_), _), (Reply::Error(_), _)]));
            world.network.set_faults(world.get_healthy_network());
            world.wait_until_converged().await;
        }
    });
}

#[test]
fn scan_with_a_long_pause_across_a_drain_is_complete() {
    check_scenario(create_keyspace_parameters(6), |world| async move {
        start_without_a_node(&world).await;
        let (mut client, [first, second]) =
            (Client::new(&world), [0, 1].map(|index| world.get_process(index)));
        sleep(6 * SECOND).await;
        assert_eq!(load_slot_map(&mut client, &second).await.unwrap().len(), 2);
        let mut scan = ClusterScan::new(&client);
        assert!(!scan.read_page(&mut client, &first).await.unwrap());
        second.get_node().unwrap().cluster.drain().await.unwrap();
        sleep(80 * SECOND).await;
        scan.scan_through_node(&mut client, &second).await.unwrap();
        scan.record_absent_keys(&client);
    });
}

/// Drains `scanner`, and returns a client that has scanned through it.
async fn drain_during_a_scan(world: &Arc<World>, scanner: &Process) -> Client {
    sleep(6 * SECOND).await;
    let mut client = Client::new(world);
    load_slot_map(&mut client, scanner).await.unwrap();
    ClusterScan::new(&client).scan_through_node(&mut client, scanner).await.unwrap();
    scanner.get_node().unwrap().cluster.drain().await.unwrap();
    client
}

#[test]
fn scan_does_not_see_a_delete_before_reads_at_the_owner_do() {
    async fn run(world: Arc<World>) {
        let mut stage = Stage::start(world.clone()).await;
        let scanner = world.get_process(stage.owner);
        let hash_key = 2;
        stage.write_keys([hash_key]).await;
        let mut scan_client = drain_during_a_scan(&world, &scanner).await;
        sleep(3 * SECOND).await;

        let owner = world.get_process(world.find_owner(0).unwrap());
        let faults = LinkFaults { manifest_reply_delay: SECOND / 2, ..LinkFaults::default() };
        *world.machines[owner.node_index].link.faults.lock() = faults;
        let scan_and_read = async {
            sleep(SECOND / 10).await;
            let mut scan = ClusterScan::new(&scan_client);
            scan.scan_through_node(&mut scan_client, &scanner).await.unwrap();
            scan.record_absent_keys(&scan_client);
            scan_client.run_request(&owner, Request::new(hash_key, Operation::Read)).await;
        };
        let delete = stage.client.run_request(&owner, Request::new(hash_key, Operation::Delete));
        tokio::join!(biased; delete, scan_and_read);
    }
    check_scenario(create_parameters(4), run);
}

/// Scans a former owner whose wall clock is `offset_ms` ahead of the owner's, while a key expires.
async fn scan_during_an_expiry(world: Arc<World>, offset_ms: i64) {
    // With the random offsets added, the skew could exceed `max_clock_skew`.
    world.machines.iter().for_each(|machine| *machine.clock.offset_ms.lock() = 0);
    let mut stage = Stage::start(world.clone()).await;
    let (scanner, name) = (world.get_process(stage.owner), get_key_name(&world.parameters, 0));
    *world.machines[stage.owner].clock.offset_ms.lock() += offset_ms;
    let mut scan_client = drain_during_a_scan(&world, &scanner).await;
    // The namespace clock converges to the successor's wall clock.
    sleep(6 * SECOND).await;

    // The TTL ends before the next publication of the namespace clock.
    stage.client.write_key(0, Operation::WriteExpiring { value: 1, ttl_us: 500_000 }).await;
    for (delay_ms, expected_value) in [(390, Some(1)), (200, None)] {
        sleep(Duration::from_millis(delay_ms)).await;
        assert_eq!(stage.client.read_key(0).await, Some(Response::Value(expected_value)));
        let mut scan = ClusterScan::new(&scan_client);
        scan.scan_through_node(&mut scan_client, &scanner).await.unwrap();
        assert_eq!(stage.client.read_key(0).await, Some(Response::Value(expected_value)));
        assert_eq!(scan.is_listed(&name), expected_value.is_some(), "SCAN disagrees with GET");
    }
}

fn create_skewed_parameters() -> Parameters {
    Parameters { clock_mode: ClockMode::Skewed, ..create_parameters(4) }
}

#[test]
fn scan_with_a_slow_clock_omits_a_key_that_expired_at_its_owner() {
    check_scenario(create_skewed_parameters(), |world| scan_during_an_expiry(world, -200));
}

#[test]
fn scan_with_a_fast_clock_lists_a_key_that_its_owner_still_serves() {
    check_scenario(create_skewed_parameters(), |world| scan_during_an_expiry(world, 200));
}
