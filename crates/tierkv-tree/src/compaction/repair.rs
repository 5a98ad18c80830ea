//! Replaces one damaged object of a run.

use std::collections::BTreeSet;
use std::sync::Arc;

use tierkv_format::{Retention, SegmentId, SegmentInfo};
use tierkv_runtime::TaskClass;
use tierkv_runtime::instrument::record_probe;

use super::range_merge::{RangeMerge, upload_filters};
use crate::context::SegmentAllocator;
use crate::damage::DamagedRange;
use crate::edit::TreeEdit;
use crate::error::{ReadError, catch_damage};
use crate::merge::{DamagePolicy, Merger};
use crate::run::{Run, intersect};
use crate::source::Access;
use crate::tree::Tree;
use crate::writer::{RunSize, Uploader};

impl Tree {
    /// Replaces the damaged table object `object` with what can still be read of it, and records
    /// the rest as damaged ranges, which [`Self::drop_damage`] can then drop. Returns `None` if no
    /// run reads from the object. No compaction may be running.
    pub async fn isolate_damage(
        self: &Arc<Self>,
        allocator: Arc<dyn SegmentAllocator>,
        object: SegmentId,
    ) -> Result<Option<TreeEdit>, ReadError> {
        for part in self.runs.iter().flat_map(|run| &run.parts) {
            catch_damage(part.load_segments(&self.source, Access::COMPACTION).await)?;
        }
        let uploader = Uploader::new(self.source.clone(), allocator);
        let task = repair_object(self.clone(), uploader, object, true);
        self.source.context.env.spawn(TaskClass::Background, task).await
    }

    /// Returns the run that reads from `object`.
    pub(super) fn find_run_of(&self, object: SegmentId) -> Option<&Arc<Run>> {
        self.runs.iter().find(|run| run.list_read_objects().any(|other| other.id == object))
    }
}

fn find_part_index(run: &Run, object: SegmentId) -> Option<usize> {
    run.parts.iter().position(|part| {
        let mut segments = part.get_loaded_segments().unwrap_or_default().iter();
        part.list_index_ids().any(|id| id == object)
            || segments
                .any(|segment| segment.id == object && segment.last_position >= run.first_position)
    })
}

fn has_filter_object(range: &DamagedRange, object: SegmentId) -> bool {
    range.info.filter.is_some_and(|filter| filter.id == object)
}

/// Unless `allows_loss`, returns an edit only if nothing is lost. Damage that is left in place gives
/// the same errors as a recorded range, and ends if the operator restores the object. The exception is
/// confirmed damage that no merge can pass: it is recorded in its own run if it can be withdrawn there.
pub(super) async fn repair_object(
    tree: Arc<Tree>,
    uploader: Uploader,
    object: SegmentId,
    allows_loss: bool,
) -> Result<Option<TreeEdit>, ReadError> {
    let Some(old_run) = tree.find_run_of(object) else { return Ok(None) };
    let is_recordable = tree.source.suspects.lock().is_unmergeable(object)
        && old_run.list_loaded_segments().any(|segment| {
            segment.id == object
                && old_run.damage.iter().all(|range| range.clip(&segment.get_positions()).is_none())
        });
    let allows_loss = allows_loss || is_recordable;
    let mut repair = Repair {
        tree: &tree,
        uploader: &uploader,
        object,
        run: Run::clone(old_run),
        added: Vec::new(),
        has_loss: false,
        damage_policy: if allows_loss { DamagePolicy::Accept } else { DamagePolicy::Fail },
    };
    let mut removable = BTreeSet::from([object]);
    match find_part_index(old_run, object) {
        Some(index) => {
            removable.extend(old_run.parts[index].list_index_ids());
            match repair.replace_part(index).await {
                Err(error) if error.is_damage() && !allows_loss => repair.has_loss = true,
                result => result?,
            }
        }
        None => repair.replace_filter().await?,
    }
    tree.source.suspects.lock().record_attempt(object);
    let Repair { run, added, has_loss, .. } = repair;
    if !has_loss {
        record_probe("tree.object_republished");
        tree.source.context.counters.repaired_objects_total.inc();
    }
    let create_edit =
        || TreeEdit::replace_runs(&tree, vec![old_run.clone()], vec![run], added, removable);
    Ok((allows_loss || !has_loss).then(create_edit))
}

struct Repair<'a> {
    tree: &'a Tree,
    uploader: &'a Uploader,
    object: SegmentId,
    run: Run,
    added: Vec<SegmentId>,
    has_loss: bool,
    damage_policy: DamagePolicy,
}

impl Repair<'_> {
    /// Rewrites part `index`, which lists the object or is stored in it.
    async fn replace_part(&mut self, index: usize) -> Result<(), ReadError> {
        let (part, source) = (self.run.parts[index].clone(), &self.tree.source);
        let listed = catch_damage(part.load_segments(source, Access::COMPACTION).await)?;
        let mut damage = Vec::new();
        if listed.is_none() {
            let positions = intersect(&part.get_positions(), &self.run.get_positions());
            damage.push(DamagedRange::for_table(positions, part.get_evidence_id(), None));
        }
        let mut segments = listed.unwrap_or_default().to_vec();
        segments.retain(|segment| segment.last_position >= self.run.first_position);
        if let Some(segment_index) = segments.iter().position(|segment| segment.id == self.object) {
            let older_runs = self.tree.runs.iter().skip_while(|run| run.id != self.run.id).skip(1);
            let older_bytes = older_runs.map(|run| run.get_record_bytes()).sum();
            let record_count = self.count_recoverable_records(&segments[segment_index]).await?;
            // Copies every readable record unchanged, and returns only the new damage.
            let merge = RangeMerge {
                uploader: self.uploader,
                inputs: vec![(Arc::new(Run { damage: Vec::new(), ..self.run.clone() }), false)],
                drops: Vec::new(),
                positions: segments[segment_index].get_positions(),
                retention: Retention::default(),
                has_older_runs: true,
                damage_policy: record_count.map_or(self.damage_policy, |_| DamagePolicy::Skip),
                run_size: RunSize { record_bytes: self.run.get_record_bytes(), older_bytes },
            };
            let mut output = merge.write_segments().await?;
            let counts = output.segments.iter().map(|segment| segment.summary.record_count);
            // The SSD may have lost rows since they were counted.
            if record_count.is_some_and(|record_count| record_count != counts.sum::<u64>()) {
                let merge = RangeMerge { damage_policy: self.damage_policy, ..merge };
                output = merge.write_segments().await?;
            }
            damage = output.damage;
            self.added.extend(output.segments.iter().map(|segment| segment.id));
            segments.splice(segment_index..=segment_index, output.segments);
        }
        let parts = self.uploader.create_parts(&segments).await?;
        self.added.extend(parts.iter().flat_map(|part| part.list_index_ids()));
        self.added.extend(upload_filters(self.uploader, &mut damage).await?);
        self.has_loss = !damage.is_empty();
        self.run.parts.splice(index..=index, parts);
        self.run.damage.splice(..0, damage);
        Ok(())
    }

    /// If the intact blocks and the SSD's rows together are all records of `segment`, returns the number
    /// of those that count in the run.
    async fn count_recoverable_records(
        &self,
        segment: &SegmentInfo,
    ) -> Result<Option<u64>, ReadError> {
        let source = &self.tree.source;
        if source.context.disk_cache.get_segment_state(source.namespace, segment.id).cached_bytes
            == 0
        {
            return Ok(None);
        }
        let inputs =
            [(Arc::new(Run { damage: Vec::new(), first_position: 0, ..self.run.clone() }), false)];
        let positions = segment.get_positions();
        let _memory = source.context.reserve_memory(segment.summary.record_bytes as usize).await;
        let mut merger =
            Merger::open(source, &inputs, &positions, Access::COMPACTION, DamagePolicy::Skip)
                .await?;
        let (mut total_count, mut run_count) = (0, 0);
        while merger.advance().await? {
            total_count += 1;
            run_count += u64::from(merger.get_record().get_position() >= self.run.first_position);
        }
        Ok((total_count == segment.summary.record_count).then_some(run_count))
    }

    async fn replace_filter(&mut self) -> Result<(), ReadError> {
        for range in
            self.run.damage.iter_mut().filter(|range| has_filter_object(range, self.object))
        {
            match catch_damage(range.load_filter(&self.tree.source, Access::COMPACTION).await)? {
                Some(()) => range.info.filter = None,
                None => (*range, self.has_loss) = (range.remove_filter(), true),
            }
        }
        self.added = upload_filters(self.uploader, &mut self.run.damage).await?;
        Ok(())
    }
}
