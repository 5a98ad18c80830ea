//! Records short histories of collections and wide hashes, and checks each for linearizability.

use std::sync::Arc;

use futures::future::join_all;
use tierkv_format::get_slot;
use tierkv_format::key::get_slot_positions;
use tierkv_history::Options;
use tierkv_history::collection::{
    CollectionClient, CollectionEvent, CollectionKeys, FlatReply, Kind, SCRIPT_TEXT,
    check_collection_history,
};
use tierkv_runtime::instrument::record_probe;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::client::Client;
use crate::failure::Check;
use crate::resp::Reply;
use crate::workload::CLIENT_PORTS;
use crate::world::World;

const CONCURRENT_HISTORY_COUNT: usize = 2;

pub struct CollectionHistory {
    tag: u64,
    keys: CollectionKeys,
    events: Vec<CollectionEvent>,
}

fn flatten_reply(reply: &Reply) -> FlatReply {
    Ok(match reply {
        Reply::Null => vec!["0".into()],
        Reply::Integer(number) => vec![number.to_string()],
        Reply::Text(text) => vec![text.clone()],
        Reply::Error(message) => return Err(message.clone()),
        Reply::Array(replies) => (replies.iter())
            .flat_map(|reply| flatten_reply(reply).unwrap_or_else(|message| vec![message]))
            .collect(),
    })
}

pub fn check_error(world: &World, tag: u64, start_us: u64, message: &str) {
    let slot = get_slot(format!("t{tag}").as_bytes());
    let ranges = [get_slot_positions(slot..=slot)];
    if message.starts_with("APPLIED") {
        record_probe("reply.applied_without_reply");
    } else if message.starts_with("CORRUPT")
        && !world.damage_oracle.allows_corrupt_in(world, &ranges, start_us)
    {
        world.failures.report(Check::Reply, format!("a collection of tag {tag} got {message}"));
    }
}

async fn run_client(
    world: &Arc<World>,
    tag: u64,
    mut model: CollectionClient<'_>,
) -> Vec<CollectionEvent> {
    let mut client = Client::new(world);
    client.may_read_replicas = true;
    client.port = client.random.choose(&CLIENT_PORTS);
    client.timeout = client.random.draw_duration(300, 5000);
    while !model.is_finished() {
        sleep(client.random.draw_duration(2, 100)).await;
        let process = client.choose_process(tag);
        if let Some(process) = process.as_ref().filter(|process| !client.is_connected(process)) {
            client.send_commands(process, &["PING".into()]).await;
        }
        let Some(process) = process.filter(|process| client.is_connected(process)) else {
            client.update_route(tag, None);
            model.record_connection_failure();
            continue;
        };
        let start_us = world.take_timestamp_us();
        let commands = model.draw_pipeline(start_us, |end| client.random.draw(0..end));
        // A long pipeline whose sending fails may have been sent in part.
        let replies = client.send_commands(&process, &commands).await.unwrap_or_default();
        let first_error = replies.iter().find(|(reply, _)| matches!(reply, Reply::Error(_)));
        client.update_route(tag, first_error.or(replies.last()).map(|(reply, _)| reply));
        let replies =
            Vec::from_iter(replies.iter().map(|(reply, end_us)| (flatten_reply(reply), *end_us)));
        for message in replies.iter().filter_map(|(reply, _)| reply.as_ref().err()) {
            check_error(world, tag, start_us, message);
        }
        for message in model.record_replies(start_us, world.take_timestamp_us(), &replies) {
            world.failures.report(Check::Reply, message);
        }
    }
    model.events
}

/// Returns the digest if `SCRIPT LOAD` succeeds.
async fn load_script(world: &Arc<World>, tag: u64) -> Option<String> {
    match Client::new(world).send_command(tag, &format!("SCRIPT LOAD {SCRIPT_TEXT}")).await? {
        Reply::Text(digest) => Some(digest),
        _ => None,
    }
}

impl CollectionHistory {
    async fn record(world: &Arc<World>) -> Self {
        let mut random = world.create_random();
        let tag = random.draw(0..world.parameters.tag_count);
        let prefix = format!("{{t{tag}}}collection{}", world.take_timestamp_us());
        let origin_ms =
            world.env.get_unix_ms() - world.scheduler.get_elapsed_time().as_millis() as u64;
        let has_erase_block = world.parameters.has_erase_blocks();
        let mut keys =
            CollectionKeys::draw(prefix, has_erase_block, origin_ms, |end| random.draw(0..end));
        if world.parameters.has_scripts {
            (keys.has_scripts, keys.script_digest) = (true, load_script(world, tag).await);
            if random.draw(0..6) == 0 {
                keys.select_hyperloglogs();
            }
        }
        let clients =
            CollectionClient::create_clients(&keys).map(|client| run_client(world, tag, client));
        let events = join_all(clients).await.concat();
        Self { tag, keys, events }
    }

    /// Reads both keys whole, and checks the history so far.
    async fn check_keys(&mut self, world: &Arc<World>) {
        let reader = CollectionClient::create_final_reader(&self.keys);
        let reads = run_client(world, self.tag, reader).await;
        if !reads.is_empty() {
            record_probe(match self.keys.kind {
                Kind::HyperLogLog => "simulation.hyperloglog_checked",
                _ => "simulation.collections_checked",
            });
        }
        self.events.extend(reads);
        let clock_tolerance_us = world.parameters.get_clock_tolerance_us();
        let options = Options { clock_tolerance_us, ..Options::default() };
        if let Err(message) = check_collection_history(&self.events, &options) {
            world.failures.report(Check::History, format!("{:?}: {message}", self.keys));
        }
    }
}

/// Records and checks histories until `stop` is cancelled.
pub async fn record_histories(
    world: Arc<World>,
    stop: CancellationToken,
) -> Vec<CollectionHistory> {
    let record_sequence = async || {
        let mut histories = Vec::new();
        while !stop.is_cancelled() {
            let mut history = CollectionHistory::record(&world).await;
            history.check_keys(&world).await;
            histories.push(history);
        }
        histories
    };
    let sequences = [(); CONCURRENT_HISTORY_COUNT].map(|()| record_sequence());
    join_all(sequences).await.into_iter().flatten().collect()
}

pub async fn check_histories(world: &Arc<World>, histories: &mut [CollectionHistory]) {
    for history in histories {
        history.check_keys(world).await;
    }
}
