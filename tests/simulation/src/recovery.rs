//! The checks of a cluster whose faults have stopped.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use tierkv_engine::MAX_CLOCK_LEAD_MS;
use tierkv_format::id::get_manifest_key;
use tierkv_format::{SegmentKind, get_slot};
use tierkv_history::{Operation, Response};
use tierkv_runtime::instrument::record_probe;
use tokio::time::{Instant, sleep};

use crate::client::Client;
use crate::erasure::{MarkerClient, find_marker};
use crate::failure::Check;
use crate::keyspace::ClusterScan;
use crate::monitor::is_segment_key;
use crate::request::{KeyKind, Request, get_key_name};
use crate::workload::read_keys_from;
use crate::world::{PROGRESS_TIMEOUT, World};

/// The time in which each node saves the highest manifest number that it knows.
const SEQUENCE_SAVE_TIME: Duration = Duration::from_millis(1100);

/// Reads every key, and returns the responses, with `None` for `CORRUPT`.
pub async fn read_all_keys(world: &Arc<World>) -> Vec<Option<Response>> {
    const CLIENT_COUNT: usize = 4;
    let keys: Vec<u64> = (0..world.parameters.key_count).collect();
    let read_keys = async |keys: &[u64]| {
        let (mut client, mut responses) = (Client::new(world), Vec::new());
        for &key in keys {
            responses.push(client.read_key(key).await);
        }
        responses
    };
    let mut reads = Vec::new();
    for chunk in keys.chunks(keys.len().div_ceil(CLIENT_COUNT)) {
        reads.push(read_keys(chunk));
    }
    join_all(reads).await.concat()
}

/// Checks that every key can be read and every slot written. A key that damage has made unreadable
/// must accept ERASE, and be readable afterwards.
pub async fn check_service(world: &Arc<World>) {
    let responses = read_all_keys(world).await;
    let write_key = async |(key, response): (u64, Option<Response>)| {
        let mut client = Client::new(world);
        if response.is_none() {
            let has_blocks = world.parameters.has_erase_blocks();
            let operation = if has_blocks { Operation::Erase } else { Operation::Delete };
            let erase = Request { is_alternative: true, ..Request::new(key, operation) };
            if client.complete_request(erase).await.and(client.read_key(key).await).is_none() {
                world.failures.report(Check::Progress, format!("key {key} is CORRUPT after ERASE"));
            }
        } else if key < world.parameters.tag_count {
            let operation = match KeyKind::from_key(key) {
                KeyKind::Counter => Operation::Increment,
                KeyKind::Hash => Operation::Write { value: world.take_timestamp_us() },
                _ => Operation::WriteIfAbsent { value: world.take_timestamp_us() },
            };
            client.write_key(key, operation).await;
        }
    };
    let mut writes = Vec::new();
    for entry in (0..).zip(responses) {
        writes.push(write_key(entry));
    }
    join_all(writes).await;
}

/// Checks that SCAN lists a key if it exists before and after the scan, and not if it does neither.
pub async fn check_scan(world: &Arc<World>) {
    world.wait_until_converged().await;
    let mut client = Client::new(world);
    let mut scan = ClusterScan::new(&client);
    let (responses_before, heads_before) = (read_all_keys(world).await, list_epochs(world));
    for process in world.list_processes().iter().cycle() {
        match scan.read_page(&mut client, process).await {
            None => return,
            Some(true) => break,
            Some(false) => {}
        }
    }
    let responses_after = read_all_keys(world).await;
    if list_epochs(world) != heads_before {
        return;
    }
    record_probe("simulation.scan_checked");
    for (key, (before, after)) in (0..).zip(responses_before.into_iter().zip(responses_after)) {
        let name = get_key_name(&world.parameters, key);
        if let Some(Response::Value(value)) = before.filter(|_| before == after)
            && value.is_some() != scan.is_listed(&name)
        {
            world
                .failures
                .report(Check::History, format!("SCAN disagrees with key {key}: {value:?}"));
        }
    }
}

pub(crate) fn list_epochs(world: &World) -> Vec<u64> {
    world.monitor.list_heads().iter().map(|head| head.epoch).collect()
}

/// Restarts every node with an empty disk, and reads every key.
pub async fn check_durability(world: &Arc<World>) {
    for index in 0..world.machines.len() {
        world.kill_node(index);
        world.replace_disk(index);
    }
    world.start_nodes();
    read_all_keys(world).await;
}

/// Checks that every receipt becomes complete, and that every marker and orphan disappears.
pub async fn check_erasure(world: &Arc<World>, markers: &mut MarkerClient) {
    world.wait_until_converged().await;
    world.wait_until("delayed writes", || world.backend.get_pending_write_count() == 0).await;
    let deadline = Instant::now() + PROGRESS_TIMEOUT;
    while !markers.poll_receipts().await {
        world.check_deadline(deadline, || "ERASURE stays pending".into()).await;
        sleep(Duration::from_millis(100)).await;
    }
    for marker in &markers.dead_markers {
        let description = format!("the erasure of {}", marker.text);
        while find_marker(world, &marker.text, |_| false).is_some() {
            world.check_deadline(deadline, || description.clone()).await;
            sleep(Duration::from_millis(100)).await;
        }
    }
    world.wait_until("the deletion of all garbage", || list_garbage(world).is_empty()).await;
    record_probe("simulation.erasure_checked");
}

/// Returns the keys of the segments that no head names. Empty ones fence late uploads, and stay
/// for `MAX_REQUEST_LIFETIME`.
pub fn list_garbage(world: &World) -> Vec<String> {
    let mut live_keys: BTreeSet<_> = world.monitor.list_live_keys().into_iter().collect();
    for (namespace, head) in (0..).zip(world.monitor.list_heads()) {
        let hints = head.tree.heat_summaries.iter();
        live_keys
            .extend(hints.map(|hint| hint.object.id.get_object_key(namespace, SegmentKind::Table)));
    }
    let mut keys = world.backend.list_keys("");
    keys.retain(|key| is_segment_key(key) && !live_keys.contains(key));
    keys.retain(|key| {
        world.backend.read_object(key).is_some_and(|object| !object.bytes.is_empty())
    });
    keys
}

pub fn copy_bucket(world: &World) -> Vec<(String, Bytes)> {
    let read = |key: String| Some((key.clone(), world.backend.read_object(&key)?.bytes));
    world.backend.list_keys("").into_iter().filter_map(read).collect()
}

/// Restores the bucket from `copy` under stopped nodes that keep their disks. Whatever they answer
/// afterwards goes into the history, so any rolled-back value fails the run.
pub async fn check_rollback_guard(world: &Arc<World>, copy: Vec<(String, Bytes)>) {
    world.wait_until_converged().await;
    read_all_keys(world).await;
    sleep(SEQUENCE_SAVE_TIME).await;
    (0..world.machines.len()).for_each(|index| world.kill_node(index));
    world.wait_until("delayed writes", || world.backend.get_pending_write_count() == 0).await;
    world.monitor.disable();
    tracing::info!("restoring the bucket");
    for key in world.backend.list_keys("") {
        world.backend.remove_object(&key);
    }
    copy.into_iter().for_each(|(key, bytes)| world.backend.write_object(&key, bytes));
    world.start_nodes();
    read_from_every_node(world).await;
    for process in world.list_processes() {
        let statistics = process.get_node().map(|node| node.cluster.get_statistics());
        if statistics.is_some_and(|statistics| statistics.rollbacks_refused_total > 0) {
            record_probe("simulation.rollback_refused");
        }
    }
}

/// Damages a manifest object before the owner has copied its last write to the other one. Some
/// nodes then lose their disks. They may refuse to serve, but never serve an older value.
pub async fn check_manifest_damage(world: &Arc<World>) {
    let (mut client, mut random) = (Client::new(world), world.create_random());
    client.write_key(0, Operation::Write { value: world.take_timestamp_us() }).await;
    let slot = get_slot(get_key_name(&world.parameters, 0).as_bytes());
    let (namespace, index) = (world.record.get_slot_map().get_namespace(slot), random.draw(0..2));
    let key = match world.monitor.list_heads()[usize::from(namespace)].get_open_attachment() {
        Some(attachment) if random.draw_flag(0.5) => attachment.stream.get_manifest_key(index),
        _ => get_manifest_key(namespace, index),
    };
    let length = world.backend.read_object(&key).map_or(0, |object| object.bytes.len());
    world.monitor.disable();
    record_probe("fault.damaged_manifest");
    tracing::info!(key, "damaged");
    if length == 0 || random.draw_flag(0.5) {
        world.backend.remove_object(&key);
    } else {
        world.backend.corrupt_object(&key, random.draw(0..length));
    }
    for index in (0..world.machines.len()).filter(|_| random.draw_flag(0.6)) {
        world.kill_node(index);
        world.replace_disk(index);
    }
    world.start_nodes();
    read_from_every_node(world).await;
}

/// Gives the nodes time for a takeover, also without witnesses, and records whatever each one answers.
async fn read_from_every_node(world: &Arc<World>) {
    sleep(Duration::from_secs(2) + Duration::from_millis(MAX_CLOCK_LEAD_MS)).await;
    let mut client = Client::new(world);
    client.timeout = Duration::from_millis(200);
    for process in world.list_processes() {
        read_keys_from(&mut client, &process).await;
    }
}
