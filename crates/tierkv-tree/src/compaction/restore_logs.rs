//! Ends the recorded damage of log segments that are intact again.
//!
//! Within a recorded range, the run's own records are newer than the log's. A `Damaged` record is
//! older than the newest range that affects it, but may be newer than the others. So a key stays an
//! error if it has such a record, and only the log of an older range holds it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use bytes::Bytes;
use tierkv_format::edit::{Edit, resolve_edit};
use tierkv_format::ledger::{LedgerEntry, UnrecordedExpiry};
use tierkv_format::segment::LogMetadata;
use tierkv_format::segment::{BlockRecords, DamageFilter, PositionDigest, decode_blocks};
use tierkv_format::stream::StreamLogFooter;
use tierkv_format::{
    DamageInfo, Key, NamespaceId, OwnedKey, Position, Record, RecordKind, RecordRef, SegmentId,
    SegmentInfo, SegmentKind,
};
use tierkv_runtime::instrument::record_probe;
use tierkv_store::{Download, Object, Priority};

use super::restore::open_own_records;
use crate::damage::DamagedRange;
use crate::edit::{Change, TreeEdit};
use crate::error::{ReadError, catch_damage};
use crate::expiry_entries::{LedgerContext, insert_entries, list_expiry_entries};
use crate::run::{Run, overlaps};
use crate::source::Access;
use crate::tree::Tree;
use crate::writer::{RunSize, RunWriter, Uploader};

struct IntactLog {
    /// The low 32 bits of the number of the last batch.
    batch: u32,
    /// The number of earlier batches that a merged log holds.
    earlier_batch_count: u32,
    /// In record order.
    records: Vec<Record>,
}

/// The recorded logs that passed their checksums.
pub(super) struct IntactLogs(BTreeMap<SegmentId, IntactLog>);

impl IntactLogs {
    /// Downloads the logs that `run` of `tree` records, and keeps those whose ranges can be ended.
    pub async fn read(tree: &Tree, run: &Run) -> Result<Self, ReadError> {
        let infos = || run.damage.iter().map(|range| range.info);
        let is_candidate = |info: &DamageInfo| run.is_recorded_log(info);
        let mut logs = BTreeMap::new();
        for id in BTreeSet::from_iter(infos().filter(is_candidate).map(|info| info.object)) {
            logs.extend(read_log(tree, id).await?.map(|log| (id, log)));
        }
        // Other damage that overlaps a range may hide versions on either side of the log's.
        loop {
            let is_ended =
                |info: &DamageInfo| is_candidate(info) && logs.contains_key(&info.object);
            let overlapped = infos().filter(is_ended).find(|info| {
                infos().any(|other| {
                    !is_ended(&other) && overlaps(&other.get_positions(), &info.get_positions())
                })
            });
            let Some(overlapped) = overlapped else { return Ok(Self(logs)) };
            logs.remove(&overlapped.object);
        }
    }

    pub fn contains(&self, id: SegmentId) -> bool {
        self.0.contains_key(&id)
    }

    /// Returns the newest version of `key`, if the logs of `ranges`, which are newest first, and the
    /// run's `Damaged` record determine it.
    fn restore_version(
        &self,
        ranges: &[DamagedRange],
        key: Key<'_>,
        marked: Option<RecordRef<'_>>,
    ) -> Option<Record> {
        let find_logged = |range: &DamagedRange| {
            let IntactLog { batch, earlier_batch_count, records } = &self.0[&range.info.object];
            let index = records.binary_search_by(|record| record.get_key().cmp(&key)).ok()?;
            Some((*batch, records[index].view(), *earlier_batch_count))
        };
        let logged: Vec<_> =
            ranges.iter().filter(|range| range.affects(key.position)).map(find_logged).collect();
        let (mut marked_edits, mut marked_whole) = (Vec::new(), None);
        for record in marked.into_iter().flat_map(RecordRef::list_marked_versions) {
            match Edit::from_record(record).ok()? {
                Some(edit) => marked_edits.push((edit.batch as u32, record, 0)),
                None => marked_whole = Some(record),
            }
        }
        let newest = match (logged.iter().flatten().next(), marked_edits.first()) {
            (Some(logged), Some(edit)) if (logged.0.wrapping_sub(edit.0) as i32) > 0 => logged.1,
            (_, Some(edit)) => edit.1,
            (Some(_), None) if marked.is_some() => logged[0]?.1,
            (Some(logged), None) => logged.1,
            (None, None) => marked_whole.or(marked)?,
        };
        let find_version = |batch: u64| {
            let mut versions = logged.iter().flatten().chain(&marked_edits);
            versions
                .find(|version| version.0.wrapping_sub(batch as u32) <= version.2)
                .map(|version| version.1)
                .or(marked_whole)
        };
        resolve_edit(newest, find_version).ok()
    }

    /// Returns a run of the restored records, which is newer than `run`, and `run` without the ranges
    /// of these logs. Returns only `run` if there are none, or if it has unrecorded damage in them.
    /// `edit` gets the expiry times whose entries the run cannot hold.
    pub async fn restore_run(
        &self,
        tree: &Tree,
        uploader: &Uploader,
        run: &Run,
        ledger: Option<LedgerContext>,
        edit: &mut TreeEdit,
    ) -> Result<Vec<Run>, ReadError> {
        let source = &uploader.source;
        let is_ended = |range: &DamagedRange| {
            self.0.contains_key(&range.info.object)
                && !range.info.is_uncertain
                && !range.info.is_dropped
        };
        let (mut ranges, mut damage): (Vec<_>, Vec<_>) =
            run.damage.iter().cloned().partition(is_ended);
        // Release 0.1.0 listed the logs of one flush oldest first.
        ranges.sort_by_key(|range| {
            (run.last_batch as u32).wrapping_sub(self.0[&range.info.object].batch)
        });

        let mut restored: BTreeMap<OwnedKey, Record> = BTreeMap::new();
        for range in ranges.iter().rev() {
            // Without its filter a range affects more keys, which is safe.
            catch_damage(range.load_filter(source, Access::COMPACTION).await)?;
            let records = self.0[&range.info.object].records.iter();
            let records =
                records.filter(|record| range.info.contains_position(record.get_position()));
            restored
                .extend(records.map(|record| (record.get_key().to_owned_key(), record.clone())));
        }
        let first_position = ranges.iter().map(|range| range.info.first_position).min();
        let last_position = ranges.iter().map(|range| range.info.last_position).max();
        let Some(positions) = first_position.zip(last_position).map(|(first, last)| first..=last)
        else {
            return Ok(vec![run.clone()]);
        };

        let mut merger = open_own_records(source, run, &positions).await?;
        let mut versions = Vec::new();
        let (mut restored, mut uncertain_positions) =
            (restored.into_values().peekable(), Vec::new());
        while merger.advance().await? {
            let record = merger.get_record();
            let key = record.get_key();
            while let Some(earlier) = restored.next_if(|restored| restored.get_key() < key) {
                match self.restore_version(&ranges, earlier.get_key(), None) {
                    Some(version) => versions.push(version),
                    None => uncertain_positions.push(earlier.get_key().position),
                }
            }
            restored.next_if(|restored| restored.get_key() == key);
            if record.get_kind() != RecordKind::Damaged
                || !ranges.iter().any(|range| range.affects(key.position))
            {
                continue;
            }
            match self.restore_version(&ranges, key, Some(record)) {
                Some(version) => versions.push(version),
                None => uncertain_positions.push(key.position),
            }
        }
        for record in restored {
            match self.restore_version(&ranges, record.get_key(), None) {
                Some(version) => versions.push(version),
                None => uncertain_positions.push(record.get_key().position),
            }
        }
        if merger.list_damage().next().is_some() {
            return Ok(vec![run.clone()]);
        }
        if let Some(LedgerContext { ledger_key, now_ms }) = ledger {
            let mut entries =
                list_expiry_entries(&ledger_key, &versions, run.last_batch, tree, now_ms).await;
            // An input of an unfinished merge cannot hold the positions that the merge has passed.
            for (_, record) in entries.extract_if(.., |key, _| key.position < run.first_position) {
                if let Ok(Some(LedgerEntry {
                    batch: last_batch, visible_ms: Some(end_ms), ..
                })) = LedgerEntry::from_record(record.view())
                {
                    edit.changes
                        .push(Change::AddUnrecordedExpiry(UnrecordedExpiry { last_batch, end_ms }));
                }
            }
            insert_entries(&mut versions, entries).await;
        }
        let run_size = RunSize { record_bytes: 0, older_bytes: run.get_record_bytes() };
        let mut writer = RunWriter::new(uploader.clone(), run_size, 0);
        for version in versions {
            writer.add(version.view(), 0).await?;
        }

        if let (Some(&first), Some(&last)) =
            (uncertain_positions.first(), uncertain_positions.last())
        {
            let filter = DamageFilter::from(PositionDigest::new(uncertain_positions.into_iter()));
            damage.push(DamagedRange::new(DamageInfo {
                filter: Some(uploader.upload_object(filter.to_bytes()).await?),
                is_uncertain: true,
                ..DamageInfo::new(
                    first..=last,
                    ranges[ranges.len() - 1].info.object,
                    SegmentKind::Log,
                )
            }));
        }
        let mut restored_run = Run {
            first_position: run.first_position,
            ..Run::new(source.context.env.next_u64(), run.first_batch..=run.last_batch)
        };
        uploader.append_segments(&mut restored_run, writer.finish().await?).await?;
        record_probe("tree.recorded_log_restored");
        let run = Run { damage, ..run.clone() };
        Ok(if restored_run.is_empty() { vec![run] } else { vec![restored_run, run] })
    }
}

/// Returns the records of log `id`, if it is intact and `tree` records whole blocks of it.
///
/// After the loss of a manifest, release 0.1.0 recorded single keys and wider ranges under the IDs of
/// intact logs, without [`DamageInfo::is_uncertain`]. Those do not end at the limits of blocks.
async fn read_log(tree: &Tree, id: SegmentId) -> Result<Option<IntactLog>, ReadError> {
    let source = &tree.source;
    let key = source.get_object_key(id, SegmentKind::Log);
    let mut log = None;
    let verify = |object: &Object| {
        log = extract_intact_log(id, source.namespace, &object.bytes);
        log.is_some()
    };
    let download =
        source.context.store.get_verified_object(&key, Priority::Compaction, verify).await?;
    let (Download::Intact(_), Some((batch, info, bytes))) = (download, log) else {
        return Ok(None);
    };
    let decoded = decode_blocks(id, &info.get_data_extent(), &bytes)
        .map_err(|error| ReadError::from_format(key, error))?;

    let (mut starts, mut ends) = (vec![info.first_position], vec![info.last_position]);
    let mut records: Vec<Record> = Vec::new();
    for block in decoded.blocks.chunks(1) {
        let block: Vec<_> = BlockRecords::new(block).map(RecordRef::to_record).collect();
        if let Some(previous) = records.last() {
            starts.push(previous.get_position() + 1);
            ends.push(block[0].get_position() - 1);
        }
        records.extend(block);
    }
    let is_whole = |range: &RangeInclusive<Position>| {
        starts.contains(range.start()) && ends.contains(range.end())
    };
    let metadata = LogMetadata::from_segment(&info, &bytes).unwrap_or_default();
    let (batch, earlier_batch_count) = match metadata.merged_batches[..] {
        [first_batch, last_batch] => {
            (last_batch as u32, last_batch.wrapping_sub(first_batch) as u32)
        }
        _ => (batch, 0),
    };
    Ok((decoded.damaged.is_empty() && join_ranges(tree, id).iter().all(is_whole))
        .then_some(IntactLog { batch, earlier_batch_count, records }))
}

/// Returns the low bits of the batch number, the description and the bytes of the segment of
/// `namespace` in `object`, the log with `id`.
fn extract_intact_log(
    id: SegmentId,
    namespace: NamespaceId,
    object: &Bytes,
) -> Option<(u32, SegmentInfo, Bytes)> {
    if id.get_stream().is_none() {
        let info = SegmentInfo::from_intact_object(id, object)?;
        return Some((id.get_log_number(), info, object.clone()));
    }
    let footer = StreamLogFooter::from_log(id, object)?;
    let log = footer.directory.find_entry(namespace)?.extract_log(object).ok()?;
    let bytes = log.embedded_copy.filter(|bytes| log.segment.is_intact(bytes))?;
    Some((log.batch as u32, log.segment, bytes))
}

/// Returns the recorded ranges of `object`, joining those that an unfinished merge has divided.
fn join_ranges(tree: &Tree, object: SegmentId) -> Vec<RangeInclusive<Position>> {
    let infos = tree.get_damage().into_iter().filter(|info| info.object == object);
    let mut ranges: Vec<_> = infos.map(|info| info.get_positions()).collect();
    ranges.sort_by_key(|range| *range.start());
    ranges.dedup_by(|next, joined| {
        let is_continued = joined.end().checked_add(1) == Some(*next.start());
        if is_continued {
            *joined = *joined.start()..=*next.end();
        }
        is_continued
    });
    ranges
}
