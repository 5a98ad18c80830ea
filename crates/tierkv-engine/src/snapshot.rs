//! Applies expiry to the records of a read, and decides whether its reply is certain.

use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;
use tierkv_format::{Record, RecordKind};
use tierkv_runtime::instrument::{is_bug_planted, record_probe};
use tokio::time::{Instant, timeout_at};

use crate::clock::TimeBounds;
use crate::error::{ReadError, TreeError};
use crate::expiry::{QueuedKey, ReadTurn};
use crate::write::Progress;

/// How long after its expiry a read that has waited for a commit may return data, beside a replica.
const MAX_EXPIRY_DELAY: Duration = Duration::from_millis(500);

/// The records of some keys at one instant, without deleted or expired data.
pub struct Snapshot {
    pub records: SmallVec<[Option<Record>; 1]>,
    pub now_ms: u64,
    /// The clock value that must be published, or held by witnesses, before the reply (R4).
    /// Zero if the reply depends on no expiry.
    pub required_clock_ms: u64,
}

impl Snapshot {
    pub(crate) fn new<'a>(
        records: impl IntoIterator<Item = &'a Record>,
        now_ms: u64,
    ) -> Result<Self, ReadError> {
        let mut snapshot = Self { records: SmallVec::new(), now_ms, required_clock_ms: 0 };
        for record in records {
            let (record, required_clock_ms) = get_live_record(record, now_ms)?;
            snapshot.records.push(record);
            snapshot.required_clock_ms = snapshot.required_clock_ms.max(required_clock_ms);
        }
        Ok(snapshot)
    }

    /// Returns a snapshot with the record at each of `indexes`.
    pub(crate) fn select_records(&self, indexes: &[usize]) -> Self {
        Self {
            records: indexes.iter().map(|index| self.records[*index].clone()).collect(),
            ..*self
        }
    }

    fn new_without_expiry<'a>(
        records: impl IntoIterator<Item = &'a Record>,
        now_ms: u64,
    ) -> Result<Self, ReadError> {
        Ok(Self { now_ms, ..Self::new(records, 0)? })
    }
}

/// Returns what a client sees of `record` at `now_ms`, and the clock value on which that depends.
pub(crate) fn get_live_record(
    record: &Record,
    now_ms: u64,
) -> Result<(Option<Record>, u64), ReadError> {
    if record.get_kind() == RecordKind::Damaged {
        return Err(ReadError::for_damaged_record());
    }
    let (record, required_clock_ms) =
        record.view().apply_expiry(now_ms)?.unwrap_or_else(|| (record.clone(), 0));
    Ok(((record.get_kind() != RecordKind::Tombstone).then_some(record), required_clock_ms))
}

pub(crate) const EXPOSED_WRITE_REASON: &str =
    "the witnesses have not confirmed a write that a replica may have shown";

/// Waits until `batch` is visible, and fails with `reason` at `deadline`.
pub(crate) async fn wait_for_commit(
    progress: &Progress,
    batch: u64,
    deadline: Instant,
    reason: &'static str,
) -> Result<(), ReadError> {
    timeout_at(deadline, progress.wait_for_batch(batch))
        .await
        .map_err(|_| TreeError::Unavailable(reason.into()))?
        .map_err(|_| ReadError::NotOwner)
}

/// The queued writes of a read's keys, at the instant of the read.
pub(crate) struct QueuedWrites {
    pub keys: Vec<QueuedKey>,
    /// The last batch that the read may include.
    pub last_batch: u64,
    /// The read must include this batch, which a replica may have shown (Q3).
    pub exposed_batch: Option<u64>,
    /// The start of the read, if a replica may answer beside it.
    pub start_time_in_term: Option<Instant>,
    pub turn: ReadTurn,
    pub progress: Arc<Progress>,
    pub deadline: Instant,
    /// From the client's read timeout. The earlier reads end by their own deadlines, except for a load
    /// that continues in the background.
    pub turn_deadline: Option<Instant>,
}

impl QueuedWrites {
    /// Returns the `published` records at `now_ms`, with the data whose expiry must follow a commit.
    fn create_extended_snapshot(
        &self,
        published: &[Record],
        now_ms: u64,
    ) -> Result<Snapshot, ReadError> {
        let records = published.iter().zip(&self.keys).map(|(record, key)| {
            Ok(get_live_record(record, key.get_expiry_limit_ms(record, now_ms)?)?.0)
        });
        Ok(Snapshot {
            records: records.collect::<Result<_, ReadError>>()?,
            now_ms,
            required_clock_ms: 0,
        })
    }

    /// Returns whether an overdue write changes the reply from `published`. After a crash, any prefix
    /// of their batches may be committed.
    fn has_overdue_change(
        &self,
        published: &[Record],
        mut is_reply_unchanged: impl FnMut(&[&Record]) -> Result<bool, ReadError>,
    ) -> Result<bool, ReadError> {
        let mut versions = Vec::from_iter(self.keys.iter().enumerate().flat_map(|(index, key)| {
            key.list_overdue_versions().map(move |version| (index, version))
        }));
        versions.sort_by_key(|(_, version)| version.batch);
        let mut records = Vec::from_iter(published);
        for batch in versions.chunk_by(|(_, left), (_, right)| left.batch == right.batch) {
            batch.iter().for_each(|(index, version)| records[*index] = &version.record);
            if !is_reply_unchanged(&records)? {
                record_probe("engine.read_finds_overdue_write");
                return Ok(!is_bug_planted("read_ignores_overdue_write"));
            }
        }
        Ok(false)
    }

    fn apply_visible_batches(&mut self, records: &mut [Record]) {
        let batch = self.last_batch.min(self.progress.get_visible_batch());
        for (record, key) in records.iter_mut().zip(&mut self.keys) {
            key.apply_batches(record, batch);
        }
    }

    /// Waits for the commit of the writes, and applies them to `records`.
    async fn apply_after_commit(&mut self, records: &mut [Record]) -> Result<(), ReadError> {
        record_probe("engine.expired_read_waits_for_commit");
        let reason = "a queued write decides whether the key has expired";
        wait_for_commit(&self.progress, self.last_batch, self.deadline, reason).await?;
        self.apply_visible_batches(records);
        Ok(())
    }
}

/// The published records of a read, before expiry is applied.
pub struct LoadedRead {
    /// One for each distinct key.
    pub(crate) records: SmallVec<[Record; 1]>,
    /// The index in `records` of each key, if the read names a key twice.
    pub(crate) record_indexes: Option<Box<[usize]>>,
    pub(crate) time: TimeBounds,
    pub(crate) published_clock_ms: u64,
    /// `None` if the read can include no queued write.
    pub(crate) queued: Option<Box<QueuedWrites>>,
}

impl LoadedRead {
    /// Makes a wait for a commit or for an earlier read fail at `deadline`, if not earlier.
    pub(crate) fn limit_commit_wait(mut self, deadline: Instant) -> Self {
        if let Some(queued) = &mut self.queued {
            queued.deadline = queued.deadline.min(deadline);
            queued.turn_deadline = Some(deadline);
        }
        self
    }

    /// Returns the snapshot from which to reply. `is_same_reply` tells whether two snapshots give the
    /// same reply, so that data which the reply does not use can neither delay it nor make it fail.
    pub async fn resolve_expiry(
        mut self,
        is_same_reply: impl Fn(&Snapshot, &Snapshot) -> bool,
    ) -> Result<Snapshot, ReadError> {
        let TimeBounds { now_ms, latest_ms } = self.time;
        let is_same_reply = |left: &Snapshot, right: &Snapshot| match &self.record_indexes {
            Some(indexes) => {
                is_same_reply(&left.select_records(indexes), &right.select_records(indexes))
            }
            None => is_same_reply(left, right),
        };
        if let Some(queued) = &mut self.queued {
            let turn = queued.turn.wait_for_earlier_reads();
            match queued.turn_deadline {
                None => turn.await,
                Some(deadline) => Box::pin(timeout_at(deadline, turn)).await.map_err(|_| {
                    TreeError::Unavailable("an earlier read of the connection is not ready".into())
                })?,
            }
            if let Some(batch) = queued.exposed_batch {
                record_probe("engine.read_waits_for_exposed_write");
                let QueuedWrites { progress, deadline, .. } = &**queued;
                Box::pin(wait_for_commit(progress, batch, *deadline, EXPOSED_WRITE_REASON)).await?;
            }
            queued.apply_visible_batches(&mut self.records);
        }
        let mut snapshot = Snapshot::new(&self.records, now_ms)?;
        let is_reply_unchanged = |records: &[&Record]| {
            let is_same_at = |time_ms| {
                Snapshot::new(records.iter().copied(), time_ms)
                    .map(|other| is_same_reply(&snapshot, &other))
            };
            Ok(is_same_at(now_ms)? && (latest_ms == now_ms || is_same_at(latest_ms)?))
        };
        let start_time_in_term = self.queued.as_ref().and_then(|queued| queued.start_time_in_term);
        if let Some(mut queued) = self.queued
            && ((snapshot.required_clock_ms > 0
                && !is_same_reply(
                    &snapshot,
                    &queued.create_extended_snapshot(&self.records, now_ms)?,
                ))
                || queued.has_overdue_change(&self.records, is_reply_unchanged)?)
            && !is_bug_planted("read_ignores_queued_extension")
        {
            // Boxed, so that this rare path does not enlarge the future of every read.
            Box::pin(queued.apply_after_commit(&mut self.records)).await?;
            snapshot = Snapshot::new(&self.records, now_ms)?;
        }
        // A replica has shown the former rows during the wait, so the read takes effect only now (Q8).
        let delay =
            start_time_in_term.and_then(|time| time.elapsed().checked_sub(MAX_EXPIRY_DELAY));
        if let Some(delay) = delay.filter(|_| !is_bug_planted("waiting_read_ignores_replica"))
            && !is_same_reply(
                &snapshot,
                &Snapshot::new(&self.records, now_ms + delay.as_millis() as u64)?,
            )
        {
            let reason = "the data expired while the read waited for a commit";
            return Err(TreeError::Unavailable(reason.into()).into());
        }
        // Data only disappears with time, so a reply that is equal at both ends is equal in between.
        if self.time.is_disputed()
            && !is_same_reply(&snapshot, &Snapshot::new(&self.records, latest_ms)?)
            && !is_bug_planted("serve_disputed_expiry")
        {
            return Err(ReadError::for_disputed_time());
        }
        if snapshot.required_clock_ms > self.published_clock_ms
            && is_same_reply(&snapshot, &Snapshot::new_without_expiry(&self.records, now_ms)?)
        {
            snapshot.required_clock_ms = 0;
        }
        if let Some(indexes) = &self.record_indexes {
            snapshot = snapshot.select_records(indexes);
        }
        Ok(snapshot)
    }
}
