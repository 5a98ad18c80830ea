//! Clients that read from replicas, and add those reads to the history.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tierkv_engine::{ReadScope, Snapshot};
use tierkv_format::hash::HashView;
use tierkv_format::{Record, RecordKind};
use tierkv_history::{Event, Operation};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Executor, TaskClass};
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::request::{KeyKind, Request, get_key_name};
use crate::resp::Reply;
use crate::world::World;

const READ_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns what `GET` would, or for a hash `HMGET` of its fields `a` and `b`.
fn render_record(record: &Option<Record>) -> Reply {
    let render_value = |value: Option<&[u8]>| {
        value.map_or(Reply::Null, |value| Reply::Text(String::from_utf8_lossy(value).into()))
    };
    match record {
        Some(record) if record.get_kind() == RecordKind::Hash => {
            let hash =
                HashView::from_record(record.view()).expect("a replica's hash is well formed");
            let get_value = |field| hash.get_value(field).expect("its entries are too");
            Reply::Array([b"a", b"b"].map(|field| render_value(get_value(field))).into())
        }
        _ => render_value(record.as_ref().map(Record::get_value)),
    }
}

/// Reads `names`, which share a slot, on a process that has their replica. Returns `None` after a refusal.
pub async fn read_from_replica(world: &World, names: Vec<String>) -> Option<Reply> {
    let (hasher, mut random) = (world.record.get_hasher(), world.create_random());
    let slot = hasher.hash_key(names[0].as_bytes()).get_slot();
    let namespace = world.record.get_slot_map().get_namespace(slot);
    let mut processes = world.list_processes();
    processes.retain(|process| {
        process.get_node().is_some_and(|node| node.engine.get_replica(namespace).is_some())
    });
    let process = (!processes.is_empty()).then(|| random.choose(&processes))?;
    let scope = random.choose(&[ReadScope::Caches, ReadScope::Store]);
    let (node, (sender, receiver)) = (process.get_node()?, oneshot::channel());
    let read = async move {
        let reader = node.cluster.open_replica_readers(&[namespace]).await.remove(0)?;
        let keys = Vec::from_iter(names.iter().map(|name| hasher.hash_key(name.as_bytes())));
        reader
            .read_keys(&keys, scope, |left: &Snapshot, right: &Snapshot| {
                left.records == right.records
            })
            .await
    };
    process.spawn(TaskClass::Current, read.map(|result| drop(sender.send(result))).boxed());
    let snapshot = timeout(READ_TIMEOUT, receiver).await.ok()?.ok()?.ok()?;
    record_probe("simulation.replica_read");
    if world.find_owner(namespace).is_some_and(|owner| world.find_process(owner).is_none()) {
        record_probe("simulation.replica_read_without_owner");
    }
    Some(match &snapshot.records[..] {
        [record] => render_record(record),
        records => Reply::Array(records.iter().map(render_record).collect()),
    })
}

/// Reads `key` of the history from a replica. The caller records the event.
pub async fn read_key_from_replica(world: &World, key: u64) -> Option<Event> {
    let mut names = vec![get_key_name(&world.parameters, key)];
    if KeyKind::from_key(key) == KeyKind::Pair {
        names.push(format!("{}b", names[0]));
    }
    let start_us = world.take_timestamp_us();
    let reply = read_from_replica(world, names).await?;
    let outcome = Request::new(key, Operation::Read).decode_outcome(&world.parameters, &reply)?;
    let event = Event::new(key, start_us, world.take_timestamp_us(), Operation::Read, outcome);
    Some(Event { note: "replica".into(), ..event })
}

/// Reads `key` every few milliseconds until `stop` is cancelled, and from the owner after each change.
/// Of consecutive equal answers it records the first and the last, which imply the others.
pub(crate) async fn poll_key(world: Arc<World>, key: u64, stop: CancellationToken) {
    let (mut client, mut last_event) = (Client::new(&world), None::<Event>);
    client.timeout = Duration::from_millis(200);
    while !stop.is_cancelled() {
        if let Some(event) = read_key_from_replica(&world, key).await {
            let previous = last_event.replace(event.clone());
            if previous.as_ref().is_none_or(|previous| previous.outcome != event.outcome) {
                tracing::info!(key, "{event}");
                world.history.lock().extend(previous.into_iter().chain([event]));
                if let Some(process) = client.choose_process(key) {
                    client.run_request(&process, Request::new(key, Operation::Read)).await;
                }
            }
        }
        sleep(client.random.draw_duration(1, 20)).await;
    }
    world.history.lock().extend(last_event);
}
