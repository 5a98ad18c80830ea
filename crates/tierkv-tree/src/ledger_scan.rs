//! Iteration over the ledger records of a range of positions, which FLUSHALL does not hide.

use std::ops::RangeInclusive;

use futures::future::try_join_all;
use tierkv_format::erase_index::parse_erase_key;
use tierkv_format::segment::DamageFilter;
use tierkv_format::{DamageInfo, Position, Record, RecordKind};
use tierkv_store::Priority;

use crate::error::{ReadError, catch_damage};
use crate::merge::{DamagePolicy, Merger, Status};
use crate::source::Access;
use crate::tree::Tree;

pub struct LedgerPage<T = Record> {
    /// The newest version of each ledger record from the start of the range up to `next`.
    pub records: Vec<T>,
    /// The start of the next page, or `None` after the last one.
    pub next: Option<Position>,
}

impl Tree {
    /// Returns the first page of `positions`, reading about `byte_limit` bytes of the densest run.
    /// It reads no segment outside `positions`, and fails if damage may hide a record of the page.
    pub async fn scan_ledger(
        &self,
        positions: RangeInclusive<Position>,
        byte_limit: u64,
        priority: Priority,
    ) -> Result<LedgerPage, ReadError> {
        let (mut merger, next) = self.open_ledger_page(positions, byte_limit, priority).await?;
        if let Some(range) = merger.list_damage().find(|range| !range.info.is_dropped) {
            return Err(range.create_error(&self.source));
        }
        let mut records = Vec::new();
        while merger.advance().await? {
            let record = merger.get_record();
            if record.get_kind() == RecordKind::Ledger && merger.get_status() == Status::Current {
                records.push(record.to_record());
            }
        }
        Ok(LedgerPage { records, next })
    }

    /// Like [`Self::scan_ledger`] for the entries of ERASE and their copies, also behind recorded damage.
    /// Each has its newest readable record, which can be of kind `Damaged`, and whether that is current.
    pub async fn scan_erase_records(
        &self,
        positions: RangeInclusive<Position>,
        byte_limit: u64,
    ) -> Result<LedgerPage<(Record, bool)>, ReadError> {
        let (mut merger, next) =
            self.open_ledger_page(positions, byte_limit, Priority::Compaction).await?;
        let mut records = Vec::new();
        while merger.advance().await? {
            let record = merger.get_record();
            if parse_erase_key(record.get_key()).is_some() {
                records.push((record.to_record(), merger.get_status() == Status::Current));
            }
        }
        Ok(LedgerPage { records, next })
    }

    /// Returns each damaged range that is not dropped, with its filter if that is readable.
    pub async fn load_damage_filters(
        &self,
    ) -> Result<Vec<(DamageInfo, Option<DamageFilter>)>, ReadError> {
        let mut ranges = Vec::new();
        for range in self.runs.iter().flat_map(|run| &run.damage) {
            if !range.info.is_dropped {
                catch_damage(range.load_filter(&self.source, Access::COMPACTION).await)?;
                ranges.push((range.info, range.get_filter().cloned()));
            }
        }
        Ok(ranges)
    }

    /// Returns a merger for the first page of `positions`, and the start of the next page.
    async fn open_ledger_page(
        &self,
        positions: RangeInclusive<Position>,
        byte_limit: u64,
        priority: Priority,
    ) -> Result<(Merger, Option<Position>), ReadError> {
        let (access, (first, end)) =
            (Access { priority, ..Access::COMPACTION }, positions.into_inner());
        let (mut runs, mut page_ends) = (Vec::new(), Vec::new());
        for run in &self.runs {
            // The merger skips the rows of a run that is marked as cleared.
            runs.push((run.clone(), true));
            let first_part = run.get_parts_from(first).first();
            if first_part.is_some_and(|part| part.info.first_position <= end) {
                page_ends.push(self.find_page_end(run, first, byte_limit, access));
            }
        }
        let last = try_join_all(page_ends).await?.into_iter().fold(end, Position::min);
        let merger =
            Merger::open(&self.source, &runs, &(first..=last), access, DamagePolicy::Fail).await?;
        Ok((merger, (last < end).then(|| last + 1)))
    }
}
