//! Published rows of one instant, as owned records.

use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_cache::{FillVersion, Lookup, OwnedRow, Row, RowSnapshot};
use tierkv_format::key::is_request;
use tierkv_format::{Key, OwnedKey, Position, Record, RecordRef};
use tierkv_runtime::instrument::record_probe;
use tierkv_tree::Tree;

use super::{Base, RowState};
use crate::error::ReadError;

/// What a position without a listed row counts toward the limit of a page.
const POSITION_BYTES: usize = 16;

/// The sorted runs that hold every key which a snapshot lacks. It pins their objects (G1).
#[derive(Clone)]
pub(crate) struct Runs {
    pub tree: Arc<Tree>,
    pub(super) version: FillVersion,
    flushed_batch: u64,
}

pub(crate) enum Source {
    /// An absent key has a tombstone.
    Ram(Record),
    Tree(OwnedKey),
}

/// The published state of some keys.
pub(crate) struct View {
    pub sources: SmallVec<[Source; 1]>,
    /// Present if a key needs them.
    pub runs: Option<Runs>,
}

impl View {
    pub fn list_ram_records(&self) -> impl Iterator<Item = &Record> {
        self.sources
            .iter()
            .filter_map(|source| if let Source::Ram(record) = source { Some(record) } else { None })
    }
}

/// The unflushed rows of a range of positions, and the runs below them.
pub(crate) struct DirtyPage {
    /// In record order, without request and ledger records.
    pub records: Vec<Record>,
    /// The end of the range, if more rows follow.
    pub next: Option<Position>,
    pub tree: Arc<Tree>,
}

impl RowState {
    /// Runs `read` again if a FLUSHALL, or a commit and then its flush, were published meanwhile.
    fn read_snapshot<T>(
        &self,
        mut read: impl FnMut(RowSnapshot<'_>) -> Result<T, ReadError>,
    ) -> Result<(T, Runs), ReadError> {
        loop {
            let guard = self.cache.pin();
            let snapshot = self.index.read(&guard);
            let output = read(snapshot)?;
            if let Some(runs) = self.get_runs(snapshot)? {
                return Ok((output, runs));
            }
        }
    }

    /// Returns the runs that hold the keys which earlier lookups in `snapshot` missed, or `None` if
    /// the caller must start again.
    #[inline]
    pub fn get_runs(&self, snapshot: RowSnapshot<'_>) -> Result<Option<Runs>, ReadError> {
        let Base { tree, flushed_batch } = self.get_base()?;
        Ok(snapshot.validate_runs(flushed_batch).map(|version| Runs {
            tree,
            version,
            flushed_batch,
        }))
    }

    /// `prune` returns a record without its expired data, if that may replace it in RAM.
    pub fn create_view(
        &self,
        keys: &[Key<'_>],
        prune: impl Fn(RecordRef<'_>) -> Result<Option<Record>, ReadError>,
    ) -> Result<View, ReadError> {
        let convert_row = |snapshot: RowSnapshot<'_>, row: Row<'_>| {
            let Some(record) = prune(row.get_record())? else { return Ok(row.to_record()) };
            let pruned_row = OwnedRow::from_record(record.view());
            self.index.update(|index| {
                if snapshot.has_current_generation() {
                    index.prune(pruned_row, row.get_batch());
                }
            });
            Ok(record)
        };
        let (mut sources, runs): (SmallVec<[Source; 1]>, _) = self.read_snapshot(|snapshot| {
            let look_up = |key: &Key<'_>| match snapshot.get(*key) {
                Lookup::Found(row) => convert_row(snapshot, row).map(Source::Ram),
                Lookup::Absent => Ok(Source::Ram(Record::new_tombstone(*key))),
                Lookup::Missing => Ok(Source::Tree(key.to_owned_key())),
            };
            keys.iter().map(look_up).collect()
        })?;
        let mut needs_runs = false;
        for source in &mut sources {
            match source {
                Source::Tree(key) if runs.tree.is_absent(key.view()) => {
                    *source = Source::Ram(Record::new_tombstone(key.view()));
                }
                Source::Tree(_) => needs_runs = true,
                Source::Ram(_) => {}
            }
        }
        Ok(View { sources, runs: needs_runs.then_some(runs) })
    }

    pub fn fill_row(&self, runs: &Runs, record: RecordRef<'_>) {
        if !self.cache.fill(&self.index, runs.version, record) {
            record_probe("engine.cache_fill_skipped");
        }
    }

    /// Returns the published record of `key` that a log holds, and the runs below it.
    pub fn get_logged_record(
        &self,
        key: Key<'_>,
    ) -> Result<(Option<Record>, Arc<Tree>), ReadError> {
        let (version, runs) = self.read_snapshot(|snapshot| {
            let Lookup::Found(row) = snapshot.get(key) else { return Ok(None) };
            Ok(Some((row.get_batch(), row.get_original().unwrap_or(row).to_record())))
        })?;
        let version = version.filter(|(batch, _)| *batch > runs.flushed_batch);
        Ok((version.map(|(_, record)| record), runs.tree))
    }

    /// Returns about `byte_limit` bytes of the unflushed rows from `cursor` on.
    pub fn read_dirty_page(
        &self,
        cursor: Position,
        byte_limit: usize,
    ) -> Result<DirtyPage, ReadError> {
        let ((records, next), runs) = self.read_snapshot(|snapshot| {
            let positions = self.dirty.lock().merge_positions(cursor, 0..=u64::MAX);
            let (mut records, mut byte_count) = (Vec::<Record>::new(), 0);
            for position in positions {
                if byte_count >= byte_limit && position > cursor {
                    return Ok((records, Some(position)));
                }
                let start = records.len();
                if !is_request(position) {
                    snapshot.visit_rows(position, |row, _| records.push(row.to_record()));
                }
                let added = &mut records[start..];
                added.sort_unstable_by(|left, right| left.get_key().cmp(&right.get_key()));
                byte_count += POSITION_BYTES.max(added.iter().map(|row| row.get_length()).sum());
            }
            Ok((records, None))
        })?;
        Ok(DirtyPage { records, next, tree: runs.tree })
    }
}
