//! The unflushed batches that a replica has received. It keeps a batch's segment until it is applied,
//! and its description until it is flushed.

use std::collections::BTreeMap;

use bytes::Bytes;
use tierkv_format::stream::{DirectoryEntry, StreamLogInfo};
use tierkv_format::{LogEntry, StreamId, StreamManifest, decode_segment};
use tierkv_runtime::Reservation;
use tierkv_tree::LogContent;

use super::message::FedBatch;

impl FedBatch {
    fn decode_entry(&self) -> Option<LogEntry> {
        self.entry.decode_log(self.stream_log.unwrap_or_default()).ok()
    }

    /// Returns `None` unless the whole segment is intact.
    pub(super) fn decode_content(self) -> Option<LogContent> {
        let (entry, records) = if self.entry.encoded_log.is_empty() {
            (LogEntry { batch: self.entry.batch, ..LogEntry::default() }, Vec::new())
        } else {
            let entry = self.decode_entry()?;
            let decoded = decode_segment(&entry.segment, self.segment).ok()?;
            (entry, decoded.damaged.is_empty().then_some(decoded.records)?)
        };
        Some(LogContent { entry, records, damaged: Vec::new() })
    }
}

#[derive(Default)]
pub(crate) struct ReceivedLogs(BTreeMap<u64, (FedBatch, Reservation)>);

impl ReceivedLogs {
    /// Replaces an earlier encoding of the batch.
    pub(super) fn add_batch(&mut self, mut batch: FedBatch, reservation: Reservation) {
        // The entry must not retain the buffer that holds the segment.
        batch.entry.encoded_log = Bytes::copy_from_slice(&batch.entry.encoded_log);
        self.0.insert(batch.entry.batch, (batch, reservation));
    }

    pub(super) fn get_batch(&self, number: u64) -> Option<FedBatch> {
        Some(self.0.get(&number)?.0.clone())
    }

    /// Returns the last of the batches that follow `number` without a gap, or `number`.
    pub(super) fn find_last_consecutive(&self, number: u64) -> u64 {
        (number + 1..).take_while(|next| self.0.contains_key(next)).last().unwrap_or(number)
    }

    pub(super) fn release_segment(&mut self, number: u64) {
        if let Some((batch, reservation)) = self.0.get_mut(&number) {
            reservation.shrink(std::mem::take(&mut batch.segment).len());
        }
    }

    pub(super) fn remove_through(&mut self, last_batch: u64) {
        self.0 = self.0.split_off(&last_batch.saturating_add(1));
    }

    /// Returns the stream through which the last batch was to commit.
    pub(super) fn get_last_stream(&self) -> Option<StreamId> {
        self.0.values().next_back()?.0.decode_entry()?.segment.id.get_stream()
    }

    /// Returns the segment of `log`, if a received one has its checksum.
    pub fn find_segment(&self, log: &LogEntry) -> Option<Bytes> {
        let segment = &self.0.get(&log.batch)?.0.segment;
        log.segment.is_intact(segment).then(|| segment.clone())
    }

    /// Returns the log entry and the directory entry of `number`, if `stream` names the log in which
    /// the owner sent it. The checksum of a stream log covers its directory.
    pub fn locate_batch(
        &self,
        number: u64,
        stream: &StreamManifest,
    ) -> Option<(LogEntry, DirectoryEntry)> {
        let (batch, _) = self.0.get(&number)?;
        let log = batch.decode_entry()?;
        let (id, log_number) = (log.segment.id, log.segment.id.get_log_number());
        let named: &StreamLogInfo =
            stream.logs.get(log_number.checked_sub(stream.first_log)? as usize)?;
        (Some(*named) == batch.stream_log
            && stream.stream.get_log_id(log_number, named.attempt) == id)
            .then(|| (log, batch.entry.clone()))
    }

    /// Returns whether the received batches after `merged_batch` and through `last_batch` are
    /// exactly those of the unmerged `logs`, with the same checksums.
    pub(super) fn has_same_logs(
        &self,
        logs: &[LogEntry],
        merged_batch: u64,
        last_batch: u64,
    ) -> bool {
        let received =
            (self.0.range(merged_batch + 1..).take_while(|(number, _)| **number <= last_batch))
                .filter_map(|(_, (batch, _))| batch.decode_entry())
                .map(|log| (log.batch, log.segment.checksum));
        let stored =
            logs.iter().filter(|log| !log.is_merged()).take_while(|log| log.batch <= last_batch);
        received.eq(stored.map(|log| (log.batch, log.segment.checksum)))
    }
}
