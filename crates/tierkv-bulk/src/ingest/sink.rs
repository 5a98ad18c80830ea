//! Divides records among sorting threads, so that each namespace belongs to one of them.

use std::collections::BTreeMap;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};

use anyhow::{Context, Result};
use tierkv_format::{NamespaceId, RecordRef, SlotMap};

use super::{IngestJob, OpenIngests};
use crate::sorter::{RecordSorter, SortedRecords};

const MESSAGE_BYTES: usize = 256 << 10;
const QUEUED_MESSAGE_COUNT: usize = 16;

/// Returns the records of a concatenation of well-formed records.
pub fn parse_records(bytes: &[u8]) -> impl Iterator<Item = RecordRef<'_>> {
    let parse = |bytes| RecordRef::parse(bytes).ok();
    std::iter::successors(parse(bytes), move |(_, rest)| parse(rest)).map(|(record, _)| record)
}

#[derive(Clone, Copy)]
struct Route {
    thread_index: usize,
    byte_count: u64,
}

pub struct RecordSink {
    slot_map: SlotMap,
    /// By namespace. `None` if it has no open ingest.
    routes: Vec<Option<Route>>,
    /// The channel and the unsent records of each thread.
    outputs: Vec<(SyncSender<Vec<u8>>, Vec<u8>)>,
}

impl RecordSink {
    /// Ignores a record whose namespace has no open ingest.
    pub fn add_record(&mut self, record: RecordRef<'_>) -> Result<()> {
        let namespace = self.slot_map.get_namespace(record.get_key().get_slot());
        let Some(route) = &mut self.routes[usize::from(namespace)] else { return Ok(()) };
        route.byte_count += record.as_bytes().len() as u64;
        let (sender, buffer) = &mut self.outputs[route.thread_index];
        buffer.extend_from_slice(record.as_bytes());
        if buffer.len() >= MESSAGE_BYTES {
            sender.send(std::mem::take(buffer)).ok().context("the sort has failed")?;
        }
        Ok(())
    }
}

pub(super) struct SortedGroup {
    pub records: SortedRecords,
    /// The size of each namespace's records, with all versions of a key.
    pub namespace_bytes: BTreeMap<NamespaceId, u64>,
}

pub(super) fn sort_records(
    job: &IngestJob<'_>,
    ingests: &OpenIngests,
    read_records: impl FnOnce(&mut RecordSink) -> Result<()>,
) -> Result<Vec<SortedGroup>> {
    let (thread_count, directory) = (job.thread_count.min(ingests.len()), &job.temporary_directory);
    let mut routes = vec![None; job.cluster.namespace_count.into()];
    for (index, namespace) in ingests.keys().enumerate() {
        routes[usize::from(*namespace)] =
            Some(Route { thread_index: index % thread_count, byte_count: 0 });
    }
    let sort = |messages: Receiver<Vec<u8>>| {
        let mut sorter = RecordSorter::new(directory.clone(), job.sort_memory_bytes / thread_count);
        for message in messages {
            parse_records(&message).try_for_each(|record| sorter.add_record(record))?;
        }
        sorter.finish()
    };
    std::thread::scope(|scope| {
        let start_thread = |_| {
            let (sender, messages) = sync_channel(QUEUED_MESSAGE_COUNT);
            ((sender, Vec::new()), scope.spawn(move || sort(messages)))
        };
        let (outputs, threads): (_, Vec<_>) = (0..thread_count).map(start_thread).unzip();
        let mut sink = RecordSink { slot_map: job.cluster.get_slot_map(), routes, outputs };
        let result = read_records(&mut sink);
        // Sending fails only if the thread has failed, whose error is returned below.
        sink.outputs.drain(..).for_each(|(sender, buffer)| drop(sender.send(buffer)));
        let mut groups = Vec::new();
        for thread in threads {
            let records = thread.join().expect("sorting does not panic");
            let records = records.with_context(|| {
                format!("cannot sort in --sort-directory {}", directory.display())
            })?;
            groups.push(SortedGroup { records, namespace_bytes: BTreeMap::new() });
        }
        for (namespace, route) in (0..).zip(sink.routes) {
            if let Some(Route { thread_index, byte_count }) = route {
                groups[thread_index].namespace_bytes.insert(namespace, byte_count);
            }
        }
        result.map(|()| groups)
    })
}
