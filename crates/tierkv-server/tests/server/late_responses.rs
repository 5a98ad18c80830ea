//! A forwarded write gets a reply by its deadline, and cannot start after that (F6).

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;

use futures::future::BoxFuture;
use tierkv_format::checksum::compute_crc64;
use tierkv_format::{Feature, FeatureSet};
use tierkv_runtime::instrument::plant_bug;
use tierkv_runtime::{Clock, Env, Executor, SeededRandom, TaskClass};
use tierkv_server::{Port, ServerConfig};
use tierkv_store::{Fault, FaultRule};
use tokio::io::AsyncReadExt;
use tokio::time::{advance, sleep, timeout};

use crate::client::Client;
use crate::harness::{Deployment, Node};
use crate::proxy_deadlines::start_distant_nodes;

const CLIENT_TIMEOUT: Duration = Duration::from_secs(5);
const SHORT_TIMEOUT: Duration = Duration::from_secs(1);

/// Returns a key of `owner`, which has the value 0, and the connection to `entry` that has stored it.
async fn create_counter(entry: &Node, owner: &Node) -> (String, Client) {
    let (key, mut client) = (owner.find_owned_key(), entry.connect_to_port(Port::Proxy));
    // Without a handshake, or behind a `SET`, A8 would hold the next write and hide a defect of F6.
    client.call("PING").await;
    assert_eq!(client.call(&format!("INCRBY {key} 0")).await, ":0");
    (key, client)
}

async fn expect_indeterminate(client: &mut Client) {
    let reply = timeout(CLIENT_TIMEOUT, client.receive()).await.expect("the reply took over 5 s");
    assert!(reply.starts_with("-INDETERMINATE"), "{reply}");
}

/// Returns an entry node, and an owner with a `write_timeout` of 60 s. No third node relays or ejects.
async fn start_nodes_with_unequal_timeouts(
    deployment: &mut Deployment,
    entry_timeout: Duration,
) -> [Node; 2] {
    deployment.has_standbys = false;
    let mut nodes = Vec::new();
    for (index, write_timeout) in (0..).zip([entry_timeout, Duration::from_secs(60)]) {
        deployment.server_config.write_timeout = write_timeout.into();
        nodes.push(deployment.start_node(index).await);
    }
    sleep(Duration::from_secs(30)).await;
    nodes.try_into().ok().unwrap()
}

#[tokio::test(start_paused = true)]
async fn writes_to_an_owner_that_fails_in_an_outage_get_replies() {
    let deployment = Deployment::default();
    let [entry, owner, other] = start_distant_nodes(&deployment, 1).await;
    let (key, mut client) = create_counter(&entry, &owner).await;
    let (cached_key, _) = create_counter(&entry, &other).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    client.send(&[format!("INCR {key}")]).await;
    sleep(Duration::from_millis(100)).await;
    deployment.network.partition(&[owner.peer_address], &[entry.peer_address, other.peer_address]);
    client.send(&[format!("INCR {key}"), format!("GET {cached_key}")]).await;
    expect_indeterminate(&mut client).await;
    expect_indeterminate(&mut client).await;
    assert_eq!(client.receive().await, "$0");
    assert_eq!(client.call("PING").await, "+PONG");
}

#[tokio::test(start_paused = true)]
async fn late_response_on_a_live_link_is_discarded() {
    for entry_timeout in [SHORT_TIMEOUT, ServerConfig::default().write_timeout.get()] {
        let mut deployment = Deployment::default();
        let [entry, owner] =
            start_nodes_with_unequal_timeouts(&mut deployment, entry_timeout).await;
        let (key, mut client) = create_counter(&entry, &owner).await;
        deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        client.send(&[format!("INCR {key}")]).await;
        expect_indeterminate(&mut client).await;
        deployment.backend.set_faults([]);
        assert_eq!(client.call(&format!("INCRBY {key} 10")).await, ":11");
    }
}

#[tokio::test(start_paused = true)]
async fn owner_with_a_longer_write_timeout_starts_no_write_after_its_reply() {
    for (bug, expected) in [(None, "$10"), (Some("no_write_expiry"), "$11")] {
        plant_bug(bug);
        let mut deployment = Deployment::default();
        let [entry, owner] =
            start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
        let (key, mut client) = create_counter(&entry, &owner).await;
        // No new link can carry a fence.
        deployment.network.block_connections(entry.peer_address, owner.peer_address);
        client.send(&[format!("INCR {key}")]).await;
        expect_indeterminate(&mut client).await;
        // Increments do not conflict, so A3 lets the lost one follow.
        let mut direct_client = owner.connect();
        direct_client.call(&format!("INCRBY {key} 10")).await;
        deployment.network.heal();
        sleep(CLIENT_TIMEOUT).await;
        assert_eq!(direct_client.call(&format!("GET {key}")).await, expected, "{bug:?}");
    }
}

/// Appends the field `supported_feature_bits`, which replaces the earlier one, to a node's registration.
fn write_supported_features(deployment: &Deployment, key: &str, features: FeatureSet) {
    const HEADER_BYTES: usize = 12;
    const FIELD_TAG: u8 = 15 << 3;
    let registration = deployment.backend.read_object(key).unwrap().bytes;
    let mut bytes = registration[..registration.len() - size_of::<u64>()].to_vec();
    bytes.push(FIELD_TAG);
    let mut bits = features.to_bits();
    while bits >= 0x80 {
        bytes.push(bits as u8 | 0x80);
        bits >>= 7;
    }
    bytes.push(bits as u8);
    let length = (bytes.len() - HEADER_BYTES) as u32;
    bytes[HEADER_BYTES - size_of::<u32>()..HEADER_BYTES].copy_from_slice(&length.to_le_bytes());
    bytes.extend(compute_crc64(&bytes).to_le_bytes());
    deployment.backend.write_object(key, bytes);
}

/// Returns an entry node, and an owner that it takes for one of release 0.3.0, which knows no expiry.
async fn start_owner_without_write_expiry() -> (Deployment, [Node; 2]) {
    let new_features = FeatureSet::from_features(&[Feature::SeparateRights]);
    let features = FeatureSet::from_bits(FeatureSet::SUPPORTED.to_bits() & !new_features.to_bits());
    let mut deployment = Deployment { features, has_standbys: false, ..Deployment::default() };
    deployment.server_config.write_timeout = Duration::from_secs(60).into();
    let owner = deployment.start_node(1).await;
    write_supported_features(&deployment, "nodes/node-1", features);
    deployment.server_config.write_timeout = SHORT_TIMEOUT.into();
    let entry = deployment.start_node(0).await;
    sleep(Duration::from_secs(30)).await;
    (deployment, [entry, owner])
}

#[tokio::test(start_paused = true)]
async fn write_to_an_owner_without_expiries_waits_for_its_response() {
    let (deployment, [entry, owner]) = start_owner_without_write_expiry().await;
    let (key, mut client) = create_counter(&entry, &owner).await;
    deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
    client.send(&[format!("INCR {key}")]).await;
    timeout(3 * SHORT_TIMEOUT, client.receive()).await.expect_err("the entry node has replied");
    deployment.backend.set_faults([]);
    assert_eq!(client.receive().await, ":1");
}

#[tokio::test(start_paused = true)]
async fn unsettled_write_to_an_owner_without_expiries_closes_its_connection() {
    let (deployment, [entry, owner]) = start_owner_without_write_expiry().await;
    let (key, mut client) = create_counter(&entry, &owner).await;
    // No new link can carry a fence, and no takeover can raise the epoch.
    deployment.backend.set_faults([FaultRule::new(Fault::Timeout)]);
    deployment.network.partition(&[entry.peer_address], &[owner.peer_address]);
    client.send(&[format!("INCR {key}"), "PING".into()]).await;
    let mut output = [0; 100];
    let length = timeout(CLIENT_TIMEOUT, client.0.read(&mut output)).await.unwrap().unwrap();
    assert_eq!(String::from_utf8_lossy(&output[..length]), "");
}

/// A machine whose boot clock leads its other clocks by `lead_ms`.
struct Machine {
    env: Env,
    lead_ms: AtomicI64,
}

fn install_machine(deployment: &mut Deployment, index: usize) -> Arc<Machine> {
    let machine = Arc::new(Machine { env: Env::for_test(index as u64), lead_ms: 0.into() });
    let random = Arc::new(SeededRandom::new(index as u64));
    deployment.node_envs[index] = Env::new(machine.clone(), random, machine.clone());
    machine
}

impl Clock for Machine {
    fn get_unix_ms(&self) -> u64 {
        self.env.get_unix_ms()
    }

    fn get_boot_instant(&self) -> tokio::time::Instant {
        let (time, lead_ms) = (self.env.get_boot_instant(), self.lead_ms.load(Ordering::Relaxed));
        let distance = Duration::from_millis(lead_ms.unsigned_abs());
        if lead_ms < 0 { time - distance } else { time + distance }
    }
}

impl Executor for Machine {
    fn spawn(&self, _class: TaskClass, future: BoxFuture<'static, ()>) {
        tokio::spawn(future);
    }
}

#[tokio::test(start_paused = true)]
async fn suspension_of_an_owner_counts_for_the_expiry_of_a_write() {
    let mut deployment = Deployment::default();
    let machine = install_machine(&mut deployment, 1);
    let [entry, owner, _other] = start_distant_nodes(&deployment, 1).await;
    let (key, mut client) = create_counter(&entry, &owner).await;
    deployment.network.block_streams(entry.peer_address, owner.peer_address);
    client.send(&[format!("INCR {key}")]).await;
    sleep(Duration::from_millis(5)).await;
    machine.lead_ms.store(5000, Ordering::Relaxed);
    deployment.network.heal();
    let reply = client.receive().await;
    assert!(reply.starts_with('-'), "{reply}");
    sleep(CLIENT_TIMEOUT).await;
    // The next link counts from the new lead of the boot clock.
    let reply = entry.connect_to_port(Port::Proxy).call(&format!("INCRBY {key} 10")).await;
    assert_eq!(reply, ":10");
}

/// Delays an `INCR`, and sets the boot clocks of the nodes at `indexes` back by `error_ms`. Returns the reply,
/// and the counter after a later `INCRBY 10`. The owner's start deadline is irrelevant, because of its
/// long `write_timeout`.
async fn delay_increment_with_slow_boot_clocks(
    indexes: &[usize],
    error_ms: i64,
) -> (String, String) {
    let mut deployment = Deployment::default();
    let machines = [0, 1].map(|index| install_machine(&mut deployment, index));
    let [entry, owner] = start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
    let (key, mut client) = create_counter(&entry, &owner).await;
    deployment.network.block_connections(entry.peer_address, owner.peer_address);
    client.send(&[format!("INCR {key}")]).await;
    sleep(Duration::from_millis(5)).await;
    indexes.iter().for_each(|index| machines[*index].lead_ms.store(-error_ms, Ordering::Relaxed));
    let reply = timeout(CLIENT_TIMEOUT, client.receive()).await.expect("the reply took over 5 s");
    let mut direct_client = owner.connect();
    assert_eq!(direct_client.call(&format!("INCRBY {key} 10")).await, ":10");
    deployment.network.heal();
    sleep(CLIENT_TIMEOUT).await;
    (reply, direct_client.call(&format!("GET {key}")).await)
}

/// Only the entry node's monotonic clock has advanced, so the write has not expired.
#[tokio::test(start_paused = true)]
async fn entry_node_whose_monotonic_clock_jumps_disconnects_instead_of_answering() {
    for (bug, expected) in
        [(None, crate::client::CLOSED), (Some("monotonic_jump_expires_write"), "-INDETERMINATE")]
    {
        plant_bug(bug);
        let (reply, counter) = delay_increment_with_slow_boot_clocks(&[0, 1], 5000).await;
        assert!(reply.starts_with(expected), "{bug:?}: {reply}");
        assert_eq!(counter, if bug.is_some() { "$11" } else { "$10" });
    }
}

#[tokio::test(start_paused = true)]
async fn owner_whose_monotonic_clock_jumps_ends_its_links() {
    for (bug, expected) in [(None, "$10"), (Some("monotonic_jump_expires_write"), "$11")] {
        plant_bug(bug);
        let (reply, counter) = delay_increment_with_slow_boot_clocks(&[1], 5000).await;
        assert!(reply.starts_with("-INDETERMINATE"), "{bug:?}: {reply}");
        assert_eq!(counter, expected, "{bug:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn entry_node_whose_monotonic_clock_jumps_waits_for_the_response_on_a_live_link() {
    for (bug, expected) in [(None, ":1"), (Some("monotonic_jump_expires_write"), "-INDETERMINATE")]
    {
        plant_bug(bug);
        let mut deployment = Deployment::default();
        let machine = install_machine(&mut deployment, 0);
        let [entry, owner] =
            start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
        let (key, mut client) = create_counter(&entry, &owner).await;
        deployment.backend.set_faults([FaultRule::new(Fault::Unavailable)]);
        client.send(&[format!("INCR {key}")]).await;
        machine.lead_ms.store(-5000, Ordering::Relaxed);
        sleep(2 * SHORT_TIMEOUT).await;
        deployment.backend.set_faults([]);
        let reply = client.receive().await;
        assert!(reply.starts_with(expected), "{bug:?}: {reply}");
    }
}

/// Known issue: journal/bugs/clock-fault-reorders-indeterminate-write.md. The owner's clocks miss a
/// suspension.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write applied after a later one")]
async fn known_bug_write_expires_in_a_hidden_suspension_of_its_owner() {
    expect_order_after_clock_error(5000).await;
}

/// Known issue: journal/bugs/clock-fault-reorders-indeterminate-write.md.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write applied after a later one")]
async fn known_bug_write_expires_despite_a_short_jump_of_all_clocks_of_its_entry_node() {
    expect_order_after_clock_error(800).await;
}

/// The owner's clocks fall behind those of the entry node by `error_ms` while a write is delayed.
async fn expect_order_after_clock_error(error_ms: i64) {
    // Simulated nodes share one monotonic clock, so the owner must ignore that it has not fallen behind.
    plant_bug(Some("monotonic_jump_expires_write"));
    let (reply, counter) = delay_increment_with_slow_boot_clocks(&[1], error_ms).await;
    assert!(
        !reply.starts_with("-INDETERMINATE") || counter == "$10",
        "the write applied after a later one"
    );
}

/// Returns a key and a connection whose link has the clock offset from before a hidden suspension of 5 s.
async fn create_counter_with_stale_offset(entry: &Node, owner: &Node) -> (String, Client) {
    let (key, mut client) = create_counter(entry, owner).await;
    plant_bug(Some("clock_offset_too_high"));
    assert_eq!(client.call(&format!("GET {key}")).await, "$0");
    plant_bug(None);
    (key, client)
}

#[tokio::test(start_paused = true)]
async fn write_whose_arrival_is_in_the_future_does_not_follow_a_delete() {
    for (bug, expected) in [(None, ":0"), (Some("future_arrival_accepted"), ":1")] {
        let mut deployment = Deployment::default();
        let [entry, owner] =
            start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
        let (key, mut client) = create_counter_with_stale_offset(&entry, &owner).await;
        plant_bug(bug);
        deployment.network.block_connections(entry.peer_address, owner.peer_address);
        client.send(&[format!("SET {key} 1")]).await;
        expect_indeterminate(&mut client).await;
        let mut direct_client = owner.connect();
        assert_eq!(direct_client.call(&format!("DEL {key}")).await, ":1");
        deployment.network.heal();
        sleep(CLIENT_TIMEOUT).await;
        assert_eq!(direct_client.call(&format!("EXISTS {key}")).await, expected, "{bug:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn writes_whose_arrival_is_in_the_future_are_repeated_in_order() {
    let mut deployment = Deployment::default();
    let [entry, owner] = start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
    let (key, mut client) = create_counter_with_stale_offset(&entry, &owner).await;
    let commands = ["INCR", "GET", "INCR", "GET"].map(|name| format!("{name} {key}"));
    assert_eq!(client.run_pipeline(&commands).await, [":1", "$1", ":2", "$2"]);
}

/// A gap in the link's checks and a stale offset are what a jump of all clocks of the entry node leaves.
#[tokio::test(start_paused = true)]
async fn entry_node_whose_clocks_all_jump_disconnects_instead_of_answering() {
    for (bug, expected) in
        [(None, crate::client::CLOSED), (Some("clock_jump_expires_write"), "-INDETERMINATE")]
    {
        let mut deployment = Deployment::default();
        let [entry, owner] =
            start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
        let (key, mut client) = create_counter_with_stale_offset(&entry, &owner).await;
        plant_bug(bug);
        advance(Duration::from_millis(1200)).await;
        // An idle link gets a heartbeat in this time.
        sleep(Duration::from_secs(6)).await;
        deployment.network.block_connections(entry.peer_address, owner.peer_address);
        client.send(&[format!("SET {key} 1")]).await;
        let reply = timeout(CLIENT_TIMEOUT, client.receive()).await.unwrap();
        assert!(reply.starts_with(expected), "{bug:?}: {reply}");
    }
}

#[tokio::test(start_paused = true)]
async fn lost_write_gets_a_reply_after_a_short_pause_or_a_confirmed_one() {
    for (pause_ms, idle_ms) in [(800, 0), (1200, 6000)] {
        let mut deployment = Deployment::default();
        let [entry, owner] =
            start_nodes_with_unequal_timeouts(&mut deployment, SHORT_TIMEOUT).await;
        let (key, mut client) = create_counter(&entry, &owner).await;
        advance(Duration::from_millis(pause_ms)).await;
        sleep(Duration::from_millis(idle_ms)).await;
        deployment.network.block_connections(entry.peer_address, owner.peer_address);
        client.send(&[format!("INCR {key}")]).await;
        expect_indeterminate(&mut client).await;
    }
}
