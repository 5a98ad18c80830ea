//! Runs that stand in for log segments which cannot be read at present.
//!
//! A provisional run holds what is readable of consecutive logs, and fails reads of the keys in the
//! rest. It keeps naming the logs and no compaction merges it, so nothing irreversible has happened:
//! it is built again when more of them is readable. See `journal/log-damage.md`.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use tierkv_format::edit::{resolve_edit, resolve_marked_edits};
use tierkv_format::segment::DamageFilter;
use tierkv_format::{
    DamageInfo, Expiry, LogEntry, Position, Record, RecordKind, SegmentId, SegmentKind,
};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::{is_bug_planted, record_probe};

use crate::context::SegmentAllocator;
use crate::edit::{Change, TreeEdit};
use crate::error::ReadError;
use crate::run::Run;
use crate::source::Access;
use crate::tree::Tree;
use crate::writer::{FlushInput, Uploader, write_run};

/// What a read of a log segment returned.
#[derive(Clone)]
pub struct LogContent {
    pub entry: LogEntry,
    /// In record order.
    pub records: Vec<Record>,
    /// The positions that unreadable blocks may have held.
    pub damaged: Vec<RangeInclusive<Position>>,
}

/// Returns whether several of `logs` have the segment ID `id`. The entry of a batch that was not
/// located in its stream can have the ID of another batch's log, so no filter is valid for that ID.
pub fn is_log_id_shared<'a>(logs: impl IntoIterator<Item = &'a LogEntry>, id: SegmentId) -> bool {
    logs.into_iter().filter(|log| log.segment.id == id).count() > 1
        && !is_bug_planted("filter_shared_by_log_id")
}

/// A provisional run of some version of a tree.
#[derive(Clone)]
pub struct ProvisionalRun(Arc<Run>);

impl ProvisionalRun {
    pub fn get_id(&self) -> u64 {
        self.0.id
    }

    /// Returns the logs that the run stands in for, oldest first.
    pub fn get_source_logs(&self) -> &[LogEntry] {
        &self.0.source_logs
    }

    pub fn lacks_blocks_of(&self, log: &LogEntry) -> bool {
        !self.list_ranges(log.segment.id).is_empty()
    }

    fn list_ranges(&self, log: SegmentId) -> Vec<RangeInclusive<Position>> {
        let ranges = self.0.damage.iter().filter(|range| range.info.object == log);
        ranges.map(|range| range.info.get_positions()).collect()
    }

    /// Returns whether `log` has every block of it that this run has.
    pub fn is_covered_by(&self, log: &LogContent) -> bool {
        let ranges = self.list_ranges(log.entry.segment.id);
        log.damaged.iter().all(|damaged| {
            ranges
                .iter()
                .any(|range| range.contains(damaged.start()) && range.contains(damaged.end()))
        })
    }

    /// Returns whether `logs`, a new read of the logs whose blocks this run lacks, changes one of its ranges.
    pub fn is_extended_by(&self, logs: &[LogContent]) -> bool {
        let is_unchanged = |info: &DamageInfo| {
            let mut logs = logs.iter().filter(|log| log.entry.segment.id == info.object);
            logs.any(|log| log.damaged.contains(&info.get_positions()))
        };
        self.0.damage.iter().any(|range| range.info.is_log_segment && !is_unchanged(&range.info))
    }

    /// Returns whether a range may have the filter of another batch, so that the run shows older values
    /// until it is rebuilt. Earlier releases wrote such runs.
    pub fn has_ambiguous_filter(&self) -> bool {
        let mut infos = self.0.damage.iter().map(|range| range.info);
        infos
            .any(|info| info.filter.is_some() && is_log_id_shared(&self.0.source_logs, info.object))
    }

    /// Returns whether the owner could still withdraw this run's damage after a merge. The order of
    /// versions under the ranges of several logs would be lost.
    pub fn is_withdrawable_after_merge(&self) -> bool {
        let mut infos = self.0.damage.iter().map(|range| range.info);
        infos.all(|info| info.filter.is_some() && info.object == self.0.damage[0].info.object)
    }

    /// Returns the edit that gives the logs up. Their ranges become recorded damage of an ordinary
    /// run, which compaction merges.
    pub fn confirm_damage(&self) -> TreeEdit {
        let new = vec![Arc::new(Run { source_logs: Vec::new(), ..Run::clone(&self.0) })];
        let changes = vec![Change::ReplaceRuns { old: vec![self.0.clone()], new }];
        TreeEdit { changes, ..TreeEdit::default() }
    }
}

impl Tree {
    pub fn list_provisional_runs(&self) -> Vec<ProvisionalRun> {
        let runs = self.runs.iter().filter(|run| !run.source_logs.is_empty());
        runs.cloned().map(ProvisionalRun).collect()
    }

    /// Uploads `logs`, which are oldest first, as a run that is newer than all others. It is provisional
    /// if a log has unreadable blocks. Pass all unflushed logs, because edits refer to earlier ones.
    pub async fn flush_logs(
        &self,
        allocator: Arc<dyn SegmentAllocator>,
        logs: Vec<LogContent>,
    ) -> Result<TreeEdit, ReadError> {
        if logs.is_empty() {
            return Ok(TreeEdit::default());
        }
        let filters = (logs.iter().filter(|log| !log.damaged.is_empty()))
            .filter_map(|log| Some((log.entry.segment.id, log.entry.digest.clone()?.into())))
            .collect();
        let (run, added) =
            self.write_logs(allocator, logs, filters, self.cleared_through_batch).await?;
        let changes = Vec::from_iter(run.map(Arc::new).map(Change::AddRun));
        Ok(TreeEdit { changes, added, ..TreeEdit::default() })
    }

    /// Replaces `run` with one that is built from `logs`, a new read of all its source logs.
    pub async fn rebuild_provisional_run(
        &self,
        allocator: Arc<dyn SegmentAllocator>,
        ProvisionalRun(run): &ProvisionalRun,
        logs: Vec<LogContent>,
    ) -> Result<TreeEdit, ReadError> {
        let log_ids = logs.iter().map(|log| log.entry.segment.id);
        assert!(
            log_ids.eq(run.source_logs.iter().map(|log| log.segment.id)),
            "other logs were read"
        );
        let mut filters = BTreeMap::new();
        for log in logs.iter().filter(|log| !log.damaged.is_empty()) {
            let id = log.entry.segment.id;
            if let Some(range) = run.damage.iter().find(|range| range.info.object == id)
                && !is_log_id_shared(&run.source_logs, id)
            {
                range.load_filter(&self.source, Access::COMPACTION).await?;
                filters.extend(range.get_filter().map(|filter| (id, filter.clone())));
            }
        }
        let (new_run, added) =
            self.write_logs(allocator, logs, filters, self.get_discarded_batch(run)).await?;
        // The logs and the filters become orphans.
        let index_ids = run.parts.iter().flat_map(|part| part.list_index_ids());
        let tables = run.list_loaded_segments().map(|segment| segment.id).chain(index_ids);
        let (old, new) = (vec![run.clone()], Vec::from_iter(new_run));
        Ok(TreeEdit::replace_runs(self, old, new, added, tables.collect()))
    }

    /// Returns the run of `logs` unless it is empty, and the uploaded objects. `filters` has an entry
    /// for each unreadable log whose digest is known.
    async fn write_logs(
        &self,
        allocator: Arc<dyn SegmentAllocator>,
        logs: Vec<LogContent>,
        mut filters: BTreeMap<SegmentId, DamageFilter>,
        cleared_through_batch: Option<u64>,
    ) -> Result<(Option<Run>, Vec<SegmentId>), ReadError> {
        filters.retain(|id, _| !is_log_id_shared(logs.iter().map(|log| &log.entry), *id));
        let (tree, uploader) = (self.clone(), Uploader::for_flush(self.source.clone(), allocator));
        let task = async move {
            let mut input = merge_logs(&logs, &filters, cleared_through_batch);
            let upload = async |(id, filter): (SegmentId, DamageFilter)| {
                uploader.upload_object(filter.to_bytes()).await.map(|object| (id, object))
            };
            let uploads: Vec<_> = filters.into_iter().map(upload).collect();
            let objects = BTreeMap::from_iter(futures::future::try_join_all(uploads).await?);
            for damage in &mut input.damage {
                damage.filter = objects.get(&damage.object).copied();
            }
            let (mut run, mut added) = write_run(&tree, &uploader, input).await?;
            added.extend(objects.values().map(|object| object.id));
            if !run.damage.is_empty() {
                let entries = logs.into_iter().map(|log| log.entry);
                run.source_logs = entries.map(|entry| LogEntry { digest: None, ..entry }).collect();
            }
            Ok(((!run.is_empty()).then_some(run), added))
        };
        self.source.context.env.spawn(TaskClass::Background, task).await
    }
}

/// Returns the newest record of each key in `logs`, which are oldest first, in record order.
pub fn merge_intact_logs(logs: &[LogContent]) -> Vec<Record> {
    if logs.is_empty() { Vec::new() } else { merge_logs(logs, &BTreeMap::new(), None).records }
}

/// Returns the whole version of `newest`, the last readable record of its key in `logs`. If that needs
/// an unreadable record, the result is marked, and holds the versions from which it can be restored.
fn resolve_logged_record(logs: &[LogContent], newest: &Record) -> Record {
    if newest.get_kind() != RecordKind::Edit {
        return resolve_marked_edits(newest.view()).unwrap_or_else(|| newest.clone());
    }
    let key = newest.get_key();
    let find_record = |log_index: usize| {
        let records = &logs[log_index].records;
        Some(records[records.binary_search_by(|record| record.get_key().cmp(&key)).ok()?].view())
    };
    let find_version = |batch| {
        let index = logs.partition_point(|log| log.entry.batch < batch);
        find_record((logs.get(index)?.entry.get_first_batch() <= batch).then_some(index)?)
    };
    resolve_edit(newest.view(), find_version).unwrap_or_else(|_| {
        record_probe("tree.edit_of_unreadable_base");
        let mut versions = Vec::new();
        for record in (0..logs.len()).rev().filter_map(find_record) {
            versions.extend_from_slice(record.as_bytes());
            if record.get_kind() != RecordKind::Edit {
                break;
            }
        }
        Record::new(key, RecordKind::Damaged, Expiry::NEVER, &versions)
    })
}

/// Returns the newest record of each key, marked if an unreadable block of a later log may
/// supersede it.
fn merge_logs(
    logs: &[LogContent],
    filters: &BTreeMap<SegmentId, DamageFilter>,
    cleared_through_batch: Option<u64>,
) -> FlushInput {
    let (mut records, mut damage) = (BTreeMap::new(), Vec::<DamageInfo>::new());
    for log in logs.iter().rev() {
        let is_cleared = Some(log.entry.batch) <= cleared_through_batch;
        for record in
            log.records.iter().filter(|record| !is_cleared || record.get_position() & 1 == 1)
        {
            records.entry(record.get_key()).or_insert_with(|| {
                let position = record.get_position();
                let may_be_superseded = damage.iter().any(|damage| {
                    damage.contains_position(position)
                        && filters
                            .get(&damage.object)
                            .is_none_or(|filter| filter.may_contain(position))
                });
                let record = resolve_logged_record(logs, record);
                may_be_superseded
                    .then(|| record.view().mark_as_damaged())
                    .flatten()
                    .unwrap_or(record)
            });
        }
        damage.extend(log.damaged.iter().map(|positions| DamageInfo {
            is_request_only: is_cleared,
            ..DamageInfo::new(positions.clone(), log.entry.segment.id, SegmentKind::Log)
        }));
    }
    let (first_batch, last_batch) =
        (logs[0].entry.get_first_batch(), logs[logs.len() - 1].entry.batch);
    FlushInput { records: records.into_values().collect(), damage, first_batch, last_batch }
}
