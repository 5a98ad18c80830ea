//! Clients that read from replicas, and add those reads to the history.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tierkv_commands::{
    Arguments, Command, CommandKind, OwnedArguments, Protocol, ReplyWriter, execute_read,
    resolve_command,
};
use tierkv_engine::{ReadScope, Snapshot};
use tierkv_format::Record;
use tierkv_history::{Event, Operation};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::{Executor, TaskClass};
use tierkv_testkit::resp::parse_frame;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::request::Request;
use crate::resp::Reply;
use crate::world::World;

const READ_TIMEOUT: Duration = Duration::from_secs(2);

fn render_reply(command: &Command, arguments: Arguments<'_>, snapshot: &Snapshot) -> Vec<u8> {
    let records =
        Vec::from_iter(snapshot.records.iter().map(|record| record.as_ref().map(Record::view)));
    let mut output = Vec::new();
    let mut writer = ReplyWriter::new(&mut output, Protocol::Resp2);
    execute_read(command, arguments, &records, snapshot.now_ms, &mut writer);
    output
}

/// Runs `text` on a process that has the replica of its keys. Returns `None` unless it is a read that is answered.
pub async fn read_from_replica(world: &World, text: &str) -> Option<Reply> {
    let arguments = OwnedArguments::from_iter(text.split(' '));
    let command = resolve_command(arguments.view())
        .ok()
        .filter(|command| command.kind == CommandKind::Read)?;
    let (hasher, mut random) = (world.record.get_hasher(), world.create_random());
    let slot = hasher.hash_key(command.get_keys(arguments.view()).next()?).get_slot();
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
        let keys =
            Vec::from_iter(command.get_keys(arguments.view()).map(|key| hasher.hash_key(key)));
        let render = |snapshot: &Snapshot| render_reply(command, arguments.view(), snapshot);
        let snapshot = reader.read_keys(&keys, scope, |left, right| render(left) == render(right));
        snapshot.await.map(|snapshot| render(&snapshot))
    };
    process.spawn(TaskClass::Current, read.map(|result| drop(sender.send(result))).boxed());
    let result = timeout(READ_TIMEOUT, receiver).await.ok()?.ok()?;
    let output =
        result.inspect_err(|refusal| tracing::info!(process = process.id, text, %refusal)).ok()?;
    record_probe("simulation.replica_read");
    if command.is_for_collections() {
        record_probe("simulation.replica_read_of_collection");
    }
    if world.find_owner(namespace).is_some_and(|owner| world.find_process(owner).is_none()) {
        record_probe("simulation.replica_read_without_owner");
    }
    let (frame, _) = parse_frame(&output).ok().flatten().expect("a reply is one RESP2 frame");
    Some(frame.into())
}

/// Reads `key` of the history from a replica. The caller records the event.
pub async fn read_key_from_replica(world: &World, key: u64) -> Option<Event> {
    let (request, start_us) = (Request::new(key, Operation::Read), world.take_timestamp_us());
    let reply = read_from_replica(world, &request.encode_commands(&world.parameters)[0]).await?;
    let outcome = request.decode_outcome(&world.parameters, &reply)?;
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
