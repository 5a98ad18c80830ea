//! Reads and checks every object that the manifests name.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::ops::RangeInclusive;

use anyhow::{Result, bail};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tierkv_engine::{EngineError, ReadError, read_logged_records};
use tierkv_format::edit::is_lost_edit;
use tierkv_format::id::get_manifest_key;
use tierkv_format::segment::decode_blocks;
use tierkv_format::{
    Key, LogEntry, Manifest, NamespaceId, ObjectInfo, OwnedKey, Position, Record, RunIndex,
    SegmentId, SegmentInfo, SegmentKind,
};
use tierkv_store::{Download, Object, Priority, StoreError};

use crate::Admin;
use crate::continuation::Continuation;
use crate::damage_bound::{DamageBound, find_table_damage};
use crate::finding::{Finding, ObjectKind, Problem, convert_to_slots, format_slots, join_ranges};
use crate::lost_edits::{is_newest_version_lost, list_lost_edits};
use crate::manifests::ManifestPair;
use crate::streams::{StreamChecker, StreamContent};

pub(crate) const NAMESPACE_CONCURRENCY: usize = 4;
/// For one namespace. Each download holds a whole segment in memory.
const DOWNLOAD_CONCURRENCY: usize = 4;
const STREAM_LOG_CONCURRENCY: usize = 16;
/// A pass is repeated if a running owner replaced a missing object meanwhile.
const MAX_PASS_COUNT: usize = 10;

#[derive(Debug, Default, Serialize)]
pub struct VerifyReport {
    pub namespace_count: usize,
    pub object_count: u64,
    pub byte_count: u64,
    /// Objects that neither manifest names: uploads in progress, and garbage that awaits deletion.
    pub unreferenced_objects: usize,
    /// Log segments that follow a head which no running owner advances. The next owner adopts them.
    pub following_logs: Vec<String>,
    /// `cluster` or `cluster-copy`, if it is missing or corrupt.
    pub lost_cluster_records: Vec<&'static str>,
    pub findings: Vec<Finding>,
    pub affected_slots: Vec<RangeInclusive<u16>>,
}

impl VerifyReport {
    pub fn count_damaged_objects(&self) -> usize {
        self.lost_cluster_records.len() + self.findings.len()
    }
}

impl fmt::Display for VerifyReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for key in &self.lost_cluster_records {
            writeln!(formatter, "{key} is missing or corrupt; no data is lost")?;
        }
        self.findings.iter().try_for_each(|finding| writeln!(formatter, "{finding}"))?;
        for key in &self.following_logs {
            writeln!(
                formatter,
                "{key} follows the newest manifest, after a crash or an overwritten manifest; the next owner adopts it"
            )?;
        }
        if !self.affected_slots.is_empty() {
            writeln!(formatter, "Affected slots: {}", format_slots(&self.affected_slots))?;
        }
        let Self { namespace_count, object_count, byte_count, unreferenced_objects, .. } = self;
        write!(
            formatter,
            "Checked {object_count} objects ({byte_count} bytes) in {namespace_count} namespaces: \
             {} damaged. {unreferenced_objects} other objects are unreferenced.",
            self.count_damaged_objects()
        )
    }
}

/// An immutable object that a manifest names.
struct NamedObject {
    info: ObjectInfo,
    /// For a segment in a stream log, its batch, because several entries can have one ID. Otherwise 0.
    stream_batch: u64,
    kind: ObjectKind,
    segment: Option<SegmentInfo>,
    /// The positions that are lost if the object is. For a segment, those at which it counts.
    positions: Option<RangeInclusive<Position>>,
}

impl NamedObject {
    fn get_result_key(&self) -> (SegmentId, u64) {
        (self.info.id, self.stream_batch)
    }

    fn new(
        info: ObjectInfo,
        kind: ObjectKind,
        positions: Option<RangeInclusive<Position>>,
    ) -> Self {
        Self { info, stream_batch: 0, kind, segment: None, positions }
    }

    fn from_segment(segment: SegmentInfo, kind: ObjectKind, first_position: Position) -> Self {
        let info =
            ObjectInfo { id: segment.id, length: segment.length, checksum: segment.checksum };
        let positions = Some(segment.first_position.max(first_position)..=segment.last_position);
        Self { info, stream_batch: 0, kind, segment: Some(segment), positions }
    }
}

/// The problem of an object, and what is unreadable of it if it is a segment.
pub(crate) type ObjectDamage = (Problem, Vec<DamageBound>);

/// The state of one namespace's verification. Objects are immutable, so each is read once.
pub(crate) struct Verification<'a> {
    admin: &'a Admin,
    checker: &'a StreamChecker<'a>,
    namespace: NamespaceId,
    results: BTreeMap<(SegmentId, u64), Option<ObjectDamage>>,
    /// The unrecorded damage of the manifest that was checked last.
    pub damage_bounds: Vec<DamageBound>,
    run_indexes: BTreeMap<SegmentId, RunIndex>,
    /// The objects that the manifests of the current pass name.
    named_ids: BTreeSet<SegmentId>,
    /// The stream logs that follow their manifest, in the current pass.
    following_logs: Vec<SegmentId>,
    /// The keys of the lost edits in each table segment that has any.
    lost_edits: BTreeMap<SegmentId, Vec<OwnedKey>>,
    byte_count: u64,
}

impl<'a> Verification<'a> {
    pub fn new(admin: &'a Admin, checker: &'a StreamChecker<'a>, namespace: NamespaceId) -> Self {
        Self {
            admin,
            checker,
            following_logs: Vec::new(),
            lost_edits: BTreeMap::new(),
            namespace,
            results: BTreeMap::new(),
            damage_bounds: Vec::new(),
            run_indexes: BTreeMap::new(),
            named_ids: BTreeSet::new(),
            byte_count: 0,
        }
    }

    /// Makes the next check download the damaged objects again.
    pub fn forget_damage(&mut self) {
        self.results.retain(|_, damage| damage.is_none());
    }

    fn get_object_key(&self, id: SegmentId, kind: ObjectKind) -> String {
        let is_log = kind == ObjectKind::LogSegment;
        id.get_object_key(
            self.namespace,
            if is_log { SegmentKind::Log } else { SegmentKind::Table },
        )
    }

    async fn download_object(&self, object: &NamedObject) -> Result<Result<Bytes, ObjectDamage>> {
        object.segment.iter().try_for_each(SegmentInfo::check_version)?;
        let (store, info) = (&self.admin.store, object.info);
        let key = self.get_object_key(info.id, object.kind);
        let verify = |bytes: &[u8]| info.is_intact(bytes);
        let stored =
            match store.get_range(&key, 0..info.length, Priority::Compaction, None, verify).await {
                Ok(bytes) => return Ok(Ok(bytes)),
                Err(StoreError::NotFound { .. }) => Download::NotFound,
                Err(StoreError::Corrupt { .. }) => {
                    let verify = |object: &Object| verify(&object.bytes);
                    let store = store.with_object_length(info.length);
                    store.get_verified_object(&key, Priority::Compaction, verify).await?
                }
                Err(error) => return Err(error.into()),
            };
        let (problem, bytes) = match stored {
            Download::Intact(stored) => return Ok(Ok(stored.bytes)),
            Download::Invalid(stored) => (Problem::Corrupt, stored.bytes),
            Download::NotFound => (Problem::Missing, Bytes::new()),
        };
        let bounds = match &object.segment {
            None => Vec::new(),
            Some(table) if object.kind == ObjectKind::TableSegment => {
                find_table_damage(table, &bytes)?
            }
            Some(log) => {
                let damaged = decode_blocks(info.id, &log.get_data_extent(), &bytes)?.damaged;
                damaged.into_iter().map(|positions| DamageBound::new(info.id, positions)).collect()
            }
        };
        Ok(Err((problem, bounds)))
    }

    async fn check_objects(&mut self, objects: &[NamedObject]) -> Result<()> {
        let this = &*self;
        let mut seen_ids = BTreeSet::new();
        let is_new = |object: &&NamedObject| {
            !this.results.contains_key(&object.get_result_key()) && seen_ids.insert(object.info.id)
        };
        let check = async |object: &NamedObject| {
            let result = this.download_object(object).await?;
            let bytes = result.as_ref().ok().filter(|_| object.kind == ObjectKind::RunIndex);
            let run_index = bytes.map(RunIndex::from_bytes).transpose()?;
            let lost_keys = match (object.kind, &object.segment, &result) {
                (ObjectKind::TableSegment, Some(table), Ok(bytes)) => {
                    list_lost_edits(table, bytes)?
                }
                _ => Vec::new(),
            };
            anyhow::Ok((object.info, run_index, lost_keys, result.err()))
        };
        let checks = stream::iter(objects.iter().filter(is_new)).map(check);
        let results: Vec<_> = checks.buffered(DOWNLOAD_CONCURRENCY).try_collect().await?;
        for (info, run_index, lost_keys, damage) in results {
            self.lost_edits.extend((!lost_keys.is_empty()).then_some((info.id, lost_keys)));
            self.byte_count += info.length;
            self.results.insert((info.id, 0), damage);
            self.run_indexes.extend(run_index.map(|run_index| (info.id, run_index)));
        }
        Ok(())
    }

    async fn check_stream_logs(&mut self, logs: impl Iterator<Item = &LogEntry>) -> Result<()> {
        let is_new = |log: &&LogEntry| !self.results.contains_key(&(log.segment.id, log.batch));
        let logs = logs.filter(|log| log.segment.id.get_stream().is_some());
        let logs: Vec<_> = logs.filter(is_new).collect();
        let checks = stream::iter(&logs).map(|log| self.checker.check_log(self.namespace, log));
        let results: Vec<_> = checks.buffered(STREAM_LOG_CONCURRENCY).try_collect().await?;
        for (log, damage) in logs.into_iter().zip(results) {
            self.byte_count += log.segment.length;
            self.results.insert((log.segment.id, log.batch), damage);
        }
        Ok(())
    }

    async fn list_objects(&mut self, manifest: &Manifest) -> Result<Vec<NamedObject>> {
        let mut objects = Vec::new();
        // The upload of a log with an embedded copy may never finish, and need not (E3).
        let logs = manifest.logs.iter().filter(|log| log.embedded_copy.is_none());
        self.check_stream_logs(logs.clone()).await?;
        for log in logs {
            let stream_batch = log.segment.id.get_stream().map_or(0, |_| log.batch);
            let object = NamedObject::from_segment(log.segment.clone(), ObjectKind::LogSegment, 0);
            objects.push(NamedObject { stream_batch, ..object });
        }
        for (run, part) in
            manifest.tree.runs.iter().flat_map(|run| run.parts.iter().map(move |part| (run, part)))
        {
            let name_copies = |positions: Option<RangeInclusive<Position>>| -> Vec<NamedObject> {
                let copies = part.index_copies.iter();
                copies
                    .map(|copy| NamedObject::new(*copy, ObjectKind::RunIndex, positions.clone()))
                    .collect()
            };
            self.check_objects(&name_copies(None)).await?;
            let index = part.index_copies.iter().find_map(|copy| self.run_indexes.get(&copy.id));
            let positions = part.first_position.max(run.first_position)..=part.last_position;
            objects.extend(name_copies(index.is_none().then_some(positions)));
            let segments = index.map_or(&part.inline_segments, |index| &index.segments).iter();
            for segment in segments.filter(|segment| segment.last_position >= run.first_position) {
                let kind = ObjectKind::TableSegment;
                objects.push(NamedObject::from_segment(segment.clone(), kind, run.first_position));
            }
        }
        for damage in manifest.tree.runs.iter().flat_map(|run| &run.damage) {
            let positions = Some(damage.get_positions());
            objects.extend(
                damage
                    .filter
                    .map(|filter| NamedObject::new(filter, ObjectKind::DamageFilter, positions)),
            );
        }
        let heat_objects = manifest.tree.heat_summaries.iter();
        objects.extend(
            heat_objects.map(|info| NamedObject::new(info.object, ObjectKind::HeatSummary, None)),
        );
        Ok(objects)
    }

    fn create_finding(
        &self,
        object: String,
        kind: ObjectKind,
        problem: Problem,
        positions: impl IntoIterator<Item = RangeInclusive<Position>>,
    ) -> Finding {
        Finding {
            namespace: self.namespace,
            object,
            kind,
            problem,
            slots: convert_to_slots(positions),
        }
    }

    /// Returns the damaged objects that `manifest` names, and the damage that it records.
    pub async fn check_manifest(&mut self, manifest: &Manifest) -> Result<Vec<Finding>> {
        let objects = self.list_objects(manifest).await?;
        self.check_objects(&objects).await?;
        self.named_ids.extend(objects.iter().map(|object| object.info.id));
        self.named_ids.extend(manifest.logs.iter().map(|log| log.segment.id));
        let source_logs = manifest.tree.runs.iter().flat_map(|run| &run.source_logs);
        self.named_ids.extend(source_logs.map(|log| log.segment.id));
        let mut findings = Vec::<Finding>::new();
        self.damage_bounds.clear();
        for object in objects {
            let Some((problem, mut bounds)) = self.results[&object.get_result_key()].clone() else {
                continue;
            };
            let NamedObject { info, kind, segment, positions, .. } = object;
            let first_position = positions.as_ref().map_or(0, |counted| *counted.start());
            let positions = positions.filter(|_| segment.is_none());
            bounds.extend(positions.map(|positions| DamageBound::new(info.id, positions)));
            let lost = bounds.iter().map(|DamageBound { positions, .. }| {
                first_position.max(*positions.start())..=*positions.end()
            });
            let finding =
                self.create_finding(self.get_object_key(info.id, kind), kind, problem, lost);
            match findings.iter_mut().find(|known| known.object == finding.object) {
                Some(known) => {
                    known.slots = join_ranges([&known.slots[..], &finding.slots].concat())
                }
                None => findings.push(finding),
            }
            self.damage_bounds.extend(bounds);
        }
        let mut recorded: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for damage in manifest
            .tree
            .runs
            .iter()
            .flat_map(|run| &run.damage)
            .filter(|damage| !damage.is_dropped)
        {
            recorded
                .entry((damage.object, damage.is_log_segment))
                .or_default()
                .push(damage.get_positions());
        }
        for ((id, is_log), positions) in recorded {
            self.named_ids.insert(id);
            let kind = if is_log { ObjectKind::LogSegment } else { ObjectKind::TableSegment };
            findings.push(self.create_finding(
                self.get_object_key(id, kind),
                kind,
                Problem::Recorded,
                positions,
            ));
        }
        Ok(findings)
    }

    /// Is [`Self::check_manifest`] for the newest manifest. If that finds no loss, it also looks for
    /// keys whose newest version is a lost edit.
    async fn check_head(&mut self, manifest: &Manifest) -> Result<Vec<Finding>> {
        // The logs come first, because a running owner deletes them soonest.
        let logged_records = match read_logged_records(&self.checker.reader, manifest).await {
            Err(EngineError::Read(ReadError::Tree(error))) if error.is_damage() => None,
            records => Some(records?),
        };
        let mut findings = self.check_manifest(manifest).await?;
        if let Some(records) = logged_records
            && findings.iter().all(|finding| finding.slots.is_empty())
        {
            findings.extend(self.find_lost_edits(manifest, &records).await?);
        }
        Ok(findings)
    }

    /// `logged_records` are the newest ones of the logs of `manifest`.
    async fn find_lost_edits(
        &self,
        manifest: &Manifest,
        logged_records: &[Record],
    ) -> Result<Vec<Finding>> {
        let mut positions: BTreeMap<_, Vec<_>> = BTreeMap::new();
        let mut add_key = |id, kind, key: Key<'_>| {
            positions.entry((id, kind)).or_default().push(key.position..=key.position);
        };
        let lost_records = logged_records.iter().filter(|record| is_lost_edit(record.view()));
        let mut lost_keys = BTreeSet::from_iter(lost_records.map(Record::get_key));
        if !lost_keys.is_empty() {
            let logs = self.checker.reader.read_logs(self.namespace, &manifest.logs).await?;
            for log in logs.iter().rev() {
                // A log that is no longer readable may have any of the keys.
                let has_key = |key: &Key<'_>| {
                    !log.damaged.is_empty() || log.records.iter().any(|each| each.get_key() == *key)
                };
                for key in lost_keys.extract_if(.., has_key) {
                    add_key(log.entry.segment.id, ObjectKind::LogSegment, key);
                }
            }
        }
        let tree = self.admin.open_tree(self.namespace, manifest);
        for (id, keys) in self.lost_edits.iter().filter(|(id, _)| self.named_ids.contains(id)) {
            for key in keys.iter().map(OwnedKey::view) {
                match is_newest_version_lost(&tree, logged_records, key).await {
                    Ok(false) => {}
                    Err(error) if !error.is_damage() => return Err(error.into()),
                    Ok(true) | Err(_) => add_key(*id, ObjectKind::TableSegment, key),
                }
            }
        }
        let create_finding = |((id, kind), positions)| {
            self.create_finding(self.get_object_key(id, kind), kind, Problem::LostEdit, positions)
        };
        Ok(positions.into_iter().map(create_finding).collect())
    }

    /// Returns the damaged logs whose rows a provisional run has. Without them, that run cannot be
    /// rebuilt once the logs that it lacks are intact again.
    async fn check_source_logs(&mut self, manifest: &Manifest) -> Result<Vec<Finding>> {
        let mut logs = Vec::new();
        for run in &manifest.tree.runs {
            let is_in_run =
                |log: &&LogEntry| run.damage.iter().all(|damage| damage.object != log.segment.id);
            logs.extend(run.source_logs.iter().filter(is_in_run).cloned());
        }
        let findings = self.check_manifest(&Manifest { logs, ..Manifest::default() }).await?;
        Ok(findings.into_iter().map(|finding| Finding { slots: Vec::new(), ..finding }).collect())
    }

    fn list_stream_findings(&self, manifest: &Manifest, streams: &StreamContent) -> Vec<Finding> {
        let all_positions = self.admin.cluster_record.get_slot_map().get_positions(self.namespace);
        let mut findings = Vec::new();
        let mut add_finding = |object, kind, problem, stops_takeover: bool| {
            let positions = stops_takeover.then(|| all_positions.clone());
            findings.push(self.create_finding(object, kind, problem, positions));
        };
        for (stream, pair) in &streams.lost_manifests {
            let is_open = manifest.get_open_attachment().is_some_and(|open| open.stream == *stream);
            for (index, problem) in pair.list_lost() {
                add_finding(stream.get_manifest_key(index), ObjectKind::Manifest, problem, is_open);
            }
        }
        if streams.is_ahead {
            let object = get_manifest_key(self.namespace, manifest.sequence);
            add_finding(object, ObjectKind::Manifest, Problem::RolledBack, true);
        }
        if let Some(id) = streams.tail.as_ref().and_then(|tail| tail.unreadable_log) {
            let object = self.get_object_key(id, ObjectKind::LogSegment);
            add_finding(object, ObjectKind::LogSegment, Problem::Corrupt, true);
        }
        findings
    }

    async fn check_pair(&mut self, pair: &ManifestPair) -> Result<Vec<Finding>> {
        let all_positions = self.admin.cluster_record.get_slot_map().get_positions(self.namespace);
        let mut findings = Vec::new();
        for (index, problem) in pair.list_lost() {
            let object = get_manifest_key(self.namespace, index);
            findings.push(self.create_finding(
                object,
                ObjectKind::Manifest,
                problem,
                [all_positions.clone()],
            ));
        }
        for (age, manifest) in pair.list_intact().into_iter().enumerate() {
            let mut manifest = Manifest::clone(manifest);
            if age == 0 {
                let streams = self.checker.read_content(&manifest).await?;
                findings.extend(self.list_stream_findings(&manifest, &streams));
                manifest =
                    streams.extend_manifest(&manifest, self.admin.cluster_record.get_slot_map());
                self.following_logs = streams.tail.unwrap_or_default().following_logs;
                findings.extend(self.check_head(&manifest).await?);
                findings.extend(self.check_source_logs(&manifest).await?);
                continue;
            }
            for finding in self.check_manifest(&manifest).await? {
                if finding.problem != Problem::Recorded
                    && findings.iter().all(|known| known.object != finding.object)
                {
                    findings.push(Finding { slots: Vec::new(), ..finding });
                }
            }
        }
        Ok(findings)
    }

    /// Reports the logs that follow the current head, and what they show about it.
    async fn check_continuation(&mut self, report: &mut VerifyReport) -> Result<()> {
        let (admin, namespace) = (self.admin, self.namespace);
        let pair = admin.read_manifest_pair(namespace).await?;
        let Continuation { following, unreadable_log, void_index, uncertain } =
            admin.read_continuation(namespace, &pair).await?;
        let all_positions = admin.cluster_record.get_slot_map().get_positions(namespace);
        let mut add_finding = |object, kind, problem, stops_takeover: bool| {
            let positions = stops_takeover.then(|| all_positions.clone());
            report.findings.push(self.create_finding(object, kind, problem, positions));
        };
        let void_index = void_index.filter(|_| unreadable_log.is_none());
        if let Some(index) =
            pair.find_overwritten().filter(|_| !following.logs.is_empty()).or(void_index)
        {
            add_finding(
                get_manifest_key(namespace, index),
                ObjectKind::Manifest,
                Problem::Corrupt,
                !uncertain.is_empty(),
            );
        }
        if let Some(head) = pair.get_newest().filter(|_| following.later_owner_log.is_some()) {
            add_finding(
                get_manifest_key(namespace, head.sequence),
                ObjectKind::Manifest,
                Problem::RolledBack,
                true,
            );
        }
        if let Some(object) = unreadable_log {
            add_finding(object, ObjectKind::LogSegment, Problem::Corrupt, true);
        }
        for id in following.logs.iter().map(|log| log.entry.segment.id) {
            self.named_ids.insert(id);
            report.following_logs.push(id.get_object_key(namespace, SegmentKind::Log));
        }
        Ok(())
    }

    async fn run(mut self) -> Result<VerifyReport> {
        let keys = self.admin.list_segment_keys(self.namespace).await?;
        let (_, findings) =
            self.repeat_until_confirmed(async |this, pair| this.check_pair(pair).await).await?;
        let (object_count, byte_count) = (self.results.len() as u64 + 2, self.byte_count);
        let mut report = VerifyReport { object_count, byte_count, findings, ..Default::default() };
        self.check_continuation(&mut report).await?;
        let get_key = |id: &SegmentId| self.get_object_key(*id, ObjectKind::LogSegment);
        report.following_logs.extend(self.following_logs.iter().map(get_key));
        let is_named = |key: &&String| {
            SegmentId::parse_object_key(key).is_some_and(|id| self.named_ids.contains(&id))
        };
        report.unreferenced_objects = keys.iter().filter(|key| !is_named(key)).count();
        Ok(report)
    }

    /// Returns the manifests and what `check` finds in them. A running owner deletes objects that
    /// its manifests no longer name, so an object counts as missing only if a manifest that was read
    /// after the failed download still names it.
    pub async fn repeat_until_confirmed(
        &mut self,
        mut check: impl AsyncFnMut(&mut Self, &ManifestPair) -> Result<Vec<Finding>>,
    ) -> Result<(ManifestPair, Vec<Finding>)> {
        for _ in 0..MAX_PASS_COUNT {
            self.named_ids.clear();
            let damaged_count = self.results.values().flatten().count();
            let pair = self.admin.read_manifest_pair(self.namespace).await?;
            let findings = check(self, &pair).await?;
            if self.results.values().flatten().count() == damaged_count {
                return Ok((pair, findings));
            }
        }
        bail!("namespace {} changes faster than it can be read; raise gc_grace", self.namespace)
    }
}

impl Admin {
    /// Checks `namespaces`, or all if it is empty. It is safe beside a running cluster.
    pub async fn verify(&self, namespaces: &[NamespaceId]) -> Result<VerifyReport> {
        let checker = StreamChecker::new(self);
        let mut reports = stream::iter(self.select_namespaces(namespaces)?)
            .map(|namespace| Verification::new(self, &checker, namespace).run())
            .buffered(NAMESPACE_CONCURRENCY);
        let lost_cluster_records = self.list_lost_records().await?;
        let mut total = VerifyReport { lost_cluster_records, ..Default::default() };
        while let Some(report) = reports.try_next().await? {
            total.namespace_count += 1;
            total.object_count += report.object_count;
            total.byte_count += report.byte_count;
            total.unreferenced_objects += report.unreferenced_objects;
            for key in report.following_logs {
                if !total.following_logs.contains(&key) {
                    total.following_logs.push(key);
                }
            }
            total.findings.extend(report.findings);
        }
        total.affected_slots =
            join_ranges(total.findings.iter().flat_map(|finding| finding.slots.clone()));
        Ok(total)
    }
}
