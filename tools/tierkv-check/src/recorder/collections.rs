//! Clients that record short histories of collections and wide hashes.

use std::time::Duration;

use tierkv_bench::topology::get_tag_slot;
use tierkv_history::collection::{CollectionClient, CollectionEvent, CollectionKeys, FlatReply};
use tierkv_testkit::client::Reply;
use tierkv_testkit::resp::get_error_code;

use super::session::Command;
use super::{Recorder, Session};

const FINAL_READER_COUNT: usize = 16;

pub struct CollectionHistory {
    slot: u16,
    keys: CollectionKeys,
    pub events: Vec<CollectionEvent>,
}

fn flatten_reply(reply: &Reply) -> FlatReply {
    Ok(match reply {
        Reply::Null => vec!["0".into()],
        Reply::Integer(number) => vec![number.to_string()],
        Reply::Error(message) => return Err(message.clone()),
        Reply::Array(replies) => (replies.iter())
            .flat_map(|reply| flatten_reply(reply).unwrap_or_else(|message| vec![message]))
            .collect(),
        Reply::Simple(_) | Reply::Bulk(_) => vec![reply.as_text().unwrap_or_default().into()],
    })
}

fn run_client(
    recorder: &Recorder,
    slot: u16,
    mut client: CollectionClient<'_>,
) -> Vec<CollectionEvent> {
    let mut session = Session::new(recorder);
    session.entry_address = recorder.choose_entry_address(true);
    while !client.is_finished() {
        std::thread::sleep(Duration::from_millis(rand::random_range(1..80)));
        let (address, start_us) = (session.get_owner(slot), recorder.get_time_us());
        let texts = client.draw_pipeline(start_us, |end| rand::random_range(0..end));
        let commands: Vec<Command> =
            texts.iter().map(|text| text.split(' ').map(Vec::from).collect()).collect();
        let exchange = session.exchange(address, slot, &Vec::from_iter(&commands));
        if !exchange.was_sent {
            client.record_connection_failure();
            continue;
        }
        let replies = Vec::from_iter(
            exchange.replies.iter().map(|(reply, end_us)| (flatten_reply(reply), *end_us)),
        );
        for message in replies.iter().filter_map(|(reply, _)| reply.as_ref().err()) {
            recorder.increment_count(get_error_code(message.as_bytes()));
            if message.starts_with("CORRUPT") {
                recorder.record_corrupt_reply(address, start_us, message);
            }
        }
        for message in client.record_replies(start_us, recorder.get_time_us(), &replies) {
            recorder.report_protocol_error(format!("{address}: {message}"));
        }
    }
    client.events
}

/// Records one history after another until the recorder stops.
pub fn record_collection_histories(recorder: &Recorder) {
    while recorder.is_running() {
        let tag = format!("{}.collection{}", recorder.key_prefix, recorder.allocate_id());
        let (slot, prefix) = (get_tag_slot(tag.as_bytes()), format!("{{{tag}}}"));
        let draw = |end| rand::random_range(0..end);
        let keys =
            CollectionKeys::draw(prefix, recorder.has_erase_block, recorder.get_origin_ms(), draw);
        let events = std::thread::scope(|scope| {
            CollectionClient::create_clients(&keys)
                .map(|client| scope.spawn(move || run_client(recorder, slot, client)))
                .map(|thread| thread.join().expect("a client panicked"))
        });
        let mut history = CollectionHistory { slot, keys, events: events.concat() };
        history.read_keys(recorder);
        recorder.collection_histories.lock().push(history);
    }
}

impl CollectionHistory {
    /// Adds a read of both keys. Returns their prefix if it fails.
    fn read_keys(&mut self, recorder: &Recorder) -> Option<String> {
        let reads =
            run_client(recorder, self.slot, CollectionClient::create_final_reader(&self.keys));
        let failure = reads.is_empty().then(|| self.keys.prefix.clone());
        self.events.extend(reads);
        failure
    }
}

impl Recorder {
    /// Adds a read of every collection to its history, and returns the key prefixes of the failed reads.
    pub fn read_collections(&self) -> Vec<String> {
        let mut histories = self.collection_histories.lock();
        let part_length = histories.len().div_ceil(FINAL_READER_COUNT).max(1);
        let read_part = |part: &mut [CollectionHistory]| {
            Vec::from_iter(part.iter_mut().filter_map(|history| history.read_keys(self)))
        };
        std::thread::scope(|scope| {
            let parts = histories.chunks_mut(part_length);
            let threads = Vec::from_iter(parts.map(|part| scope.spawn(move || read_part(part))));
            threads
                .into_iter()
                .flat_map(|thread| thread.join().expect("a reader panicked"))
                .collect()
        })
    }
}
