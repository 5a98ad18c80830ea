//! What a leader has published, and what its next manifest holds. It performs no I/O.

use std::collections::{BTreeMap, VecDeque};

use tierkv_format::key::get_table_hash;
use tierkv_format::stream::{
    Directory, DirectoryEntry, StreamEntry, StreamLogFooter, StreamLogInfo,
};
use tierkv_format::{LogEntry, NamespaceId, StreamManifest};

/// Every swap uploads the directories in the manifest again, so above this size a log takes them.
const MAX_MANIFEST_DIRECTORY_BYTES: usize = 8 << 10;

/// An amount of a stream.
#[derive(Clone, Copy)]
pub(super) struct LogVolume {
    pub log_count: usize,
    pub byte_count: u64,
}

struct UnflushedBatch {
    log_number: u32,
    /// The total length of all earlier logs.
    log_offset: u64,
    entry: DirectoryEntry,
}

pub(super) struct StreamState {
    /// The last published manifest, without its embedded copy.
    manifest: StreamManifest,
    /// The batches that keep their logs from being deleted, oldest first. No list is empty.
    unflushed: BTreeMap<NamespaceId, VecDeque<UnflushedBatch>>,
    /// The last batch of each namespace that has left `unflushed`.
    flushed_batches: BTreeMap<NamespaceId, u64>,
    /// The total length of all logs that were ever published.
    published_bytes: u64,
    next_sent_log: u32,
    /// A sent log holds the directories of the logs before this one.
    first_unstored_directory: u32,
}

impl StreamState {
    pub fn new(manifest: StreamManifest) -> Self {
        assert_eq!(manifest.get_next_log(), 0, "a stream has one leader for life");
        Self {
            manifest,
            unflushed: BTreeMap::new(),
            flushed_batches: BTreeMap::new(),
            published_bytes: 0,
            next_sent_log: 0,
            first_unstored_directory: 0,
        }
    }

    /// Returns the number of a new log, and the earlier directories that it must hold.
    pub fn allocate_log(&mut self) -> (u32, Vec<Directory>) {
        let directories = &self.manifest.directories;
        let is_stored =
            |each: &Directory| each.log.get_log_number() < self.first_unstored_directory;
        let mut unstored = &directories[directories.partition_point(is_stored)..];
        let entries = unstored.iter().flat_map(|directory| &directory.entries);
        if entries.map(|entry| entry.encoded_log.len()).sum::<usize>()
            > MAX_MANIFEST_DIRECTORY_BYTES
        {
            self.first_unstored_directory = self.manifest.get_next_log();
        } else {
            unstored = &[];
        }
        self.next_sent_log += 1;
        (self.next_sent_log - 1, unstored.to_vec())
    }

    /// Records that both manifests of `namespace` have `flushed_batch` in runs. Returns the
    /// namespace's last batch in the stream, if that is not flushed.
    pub fn record_flush(&mut self, namespace: NamespaceId, flushed_batch: u64) -> Option<u64> {
        let batches = self.unflushed.get_mut(&namespace)?;
        while let Some(flushed) = batches.pop_front_if(|batch| batch.entry.batch <= flushed_batch) {
            self.flushed_batches.insert(namespace, flushed.entry.batch);
        }
        let last_batch = batches.back().map(|batch| batch.entry.batch);
        if last_batch.is_none() {
            self.unflushed.remove(&namespace);
        }
        last_batch
    }

    fn get_first_needed_log(&self) -> u32 {
        let first_logs = self.unflushed.values().map(|batches| batches[0].log_number);
        first_logs.min().unwrap_or(self.manifest.get_next_log())
    }

    /// Returns whether the next manifest would drop a log.
    pub fn has_flushed_logs(&self) -> bool {
        self.get_first_needed_log() > self.manifest.first_log
    }

    /// Returns the manifest that adds `logs`, and drops the oldest logs if they are flushed.
    pub fn create_proposal(&self, logs: &[(StreamLogInfo, &StreamLogFooter)]) -> StreamManifest {
        let mut proposal = self.manifest.clone();
        let (first_log, next_log) = (self.get_first_needed_log(), proposal.get_next_log());
        proposal.logs.drain(..(first_log - proposal.first_log) as usize);
        proposal.first_log = first_log;
        proposal.directories.retain(|directory| directory.log.get_log_number() >= first_log);
        for entry in &mut proposal.entries {
            let namespace = entry.namespace as NamespaceId;
            entry.flushed_batch = self.flushed_batches.get(&namespace).copied().unwrap_or(0);
            entry.first_log =
                self.unflushed.get(&namespace).map_or(next_log, |batches| batches[0].log_number);
        }
        for (info, footer) in logs {
            let number = proposal.get_next_log();
            assert_eq!(footer.directory.log, proposal.stream.get_log_id(number, info.attempt));
            proposal.logs.push(*info);
            let is_moved = |log| footer.earlier_directories.iter().any(|moved| moved.log == log);
            proposal.directories.retain(|directory| !is_moved(directory.log));
            proposal.directories.push(footer.directory.clone());
            for &DirectoryEntry { namespace, attachment, batch, clock_ms, .. } in
                &footer.directory.entries
            {
                let entries = &mut proposal.entries;
                let index = entries.partition_point(|entry| entry.namespace < namespace);
                if entries.get(index).is_none_or(|entry| entry.namespace != namespace) {
                    let entry =
                        StreamEntry { namespace, first_log: number, ..StreamEntry::default() };
                    entries.insert(index, entry);
                }
                let entry = &mut entries[index];
                assert!(
                    attachment > entry.attachment || batch == entry.last_batch + 1,
                    "batch {batch} of namespace {namespace} does not follow {entry:?}"
                );
                (entry.attachment, entry.last_batch, entry.visible_ms) = (attachment, batch, None);
                entry.clock_ms = entry.clock_ms.max(clock_ms);
            }
        }
        proposal
    }

    /// Records that `manifest`, the proposal for `logs`, is published, and that they are proven.
    pub fn record_publication(
        &mut self,
        manifest: &StreamManifest,
        logs: &[(StreamLogInfo, &StreamLogFooter)],
    ) {
        self.manifest = StreamManifest { embedded_copy: None, ..manifest.clone() };
        for (info, StreamLogFooter { directory, .. }) in logs {
            let (log_number, log_offset) = (directory.log.get_log_number(), self.published_bytes);
            for entry in directory.entries.iter().cloned() {
                let batches = self.unflushed.entry(entry.namespace as NamespaceId).or_default();
                batches.push_back(UnflushedBatch { log_number, log_offset, entry });
            }
            self.published_bytes += info.length;
        }
    }

    /// Makes the next manifest say when the last published batch of `namespace` was visible.
    pub fn record_visibility(&mut self, namespace: NamespaceId, visible_ms: Option<u64>) {
        let entries = &mut self.manifest.entries;
        let index = entries.binary_search_by_key(&namespace.into(), |entry| entry.namespace);
        entries[index.expect("the namespace has a published batch")].visible_ms = visible_ms;
    }

    /// Returns the published batches of `namespace` that may be unflushed.
    pub fn list_logs(&self, namespace: NamespaceId) -> Vec<LogEntry> {
        let decode = |batch: &UnflushedBatch| {
            let log = self.manifest.logs[(batch.log_number - self.manifest.first_log) as usize];
            batch.entry.decode_log(log).expect("this process encoded the entry")
        };
        self.unflushed.get(&namespace).into_iter().flatten().map(decode).collect()
    }

    /// Returns each namespace with its oldest unflushed batch, and the number of that batch's log.
    pub fn list_oldest_batches(&self) -> impl Iterator<Item = (NamespaceId, u64, u32)> {
        (self.unflushed.iter())
            .map(|(&namespace, batches)| (namespace, batches[0].entry.batch, batches[0].log_number))
    }

    /// Returns each namespace, with its oldest unflushed batch, that keeps about `limit` or more from
    /// being deleted. The exact limit differs between namespaces, so that they do not flush together.
    pub fn list_due_flushes(&self, limit: LogVolume) -> impl Iterator<Item = (NamespaceId, u64)> {
        self.unflushed.iter().filter_map(move |(&namespace, batches)| {
            let fraction = 0.6 + (get_table_hash(u64::from(namespace) + 1) % 400) as f64 / 1000.0;
            let log_count = self.manifest.get_next_log() - batches[0].log_number;
            let byte_count = self.published_bytes - batches[0].log_offset;
            (f64::from(log_count) >= limit.log_count as f64 * fraction
                || byte_count as f64 >= limit.byte_count as f64 * fraction)
                .then_some((namespace, batches[0].entry.batch))
        })
    }
}

#[cfg(test)]
mod tests {
    use tierkv_format::StreamId;

    use super::*;

    fn create_state() -> StreamState {
        StreamState::new(StreamManifest { stream: StreamId::new(1), ..StreamManifest::default() })
    }

    /// Publishes a log of 1,000 bytes, and returns how many earlier directories it holds.
    fn commit_log(state: &mut StreamState, batches: &[(u32, u64)], entry_bytes: usize) -> usize {
        let (number, earlier_directories) = state.allocate_log();
        let create_entry = |&(namespace, batch)| {
            let encoded_log = vec![0; entry_bytes].into();
            DirectoryEntry { namespace, attachment: 1, batch, encoded_log, ..Default::default() }
        };
        let entries = batches.iter().map(create_entry).collect();
        let directory = Directory { log: state.manifest.stream.get_log_id(number, 0), entries };
        let footer = StreamLogFooter { directory, earlier_directories };
        let logs = [(StreamLogInfo { length: 1000, ..StreamLogInfo::default() }, &footer)];
        state.record_publication(&state.create_proposal(&logs), &logs);
        footer.earlier_directories.len()
    }

    #[test]
    fn log_is_dropped_once_all_its_namespaces_have_flushed() {
        let mut state = create_state();
        commit_log(&mut state, &[(0, 1), (1, 1)], 0);
        commit_log(&mut state, &[(0, 2)], 0);
        assert_eq!((state.record_flush(0, 1), state.has_flushed_logs()), (Some(2), false));
        let list_due = |state: &StreamState, log_count, byte_count| {
            Vec::from_iter(state.list_due_flushes(LogVolume { log_count, byte_count }))
        };
        assert_eq!([list_due(&state, 2, 9000), list_due(&state, 9, 2000)], [[(1, 1)]; 2]);

        assert_eq!((state.record_flush(1, 1), state.has_flushed_logs()), (None, true));
        let proposal = state.create_proposal(&[]);
        assert_eq!(
            (proposal.first_log, proposal.logs.len(), proposal.directories.len()),
            (1, 1, 1)
        );
        let entries = proposal.entries.iter();
        let entries = entries.map(|entry| (entry.last_batch, entry.flushed_batch, entry.first_log));
        assert_eq!(Vec::from_iter(entries), [(2, 1, 1), (1, 1, 2)]);
    }

    #[test]
    fn each_directory_is_in_the_manifest_or_in_one_later_log() {
        let mut state = create_state();
        let moved_count: usize =
            (1..=40).map(|batch| commit_log(&mut state, &[(0, batch)], 3000)).sum();
        assert_eq!((moved_count, state.manifest.directories.len()), (39, 1));
    }

    #[test]
    #[should_panic(expected = "batch 3 of namespace 0 does not follow")]
    fn gap_within_an_attachment_is_refused() {
        let mut state = create_state();
        commit_log(&mut state, &[(0, 1)], 0);
        commit_log(&mut state, &[(0, 3)], 0);
    }
}
