//! The newest records of a write request's keys, as far as RAM can tell.

use std::sync::Arc;

use smallvec::SmallVec;
use tierkv_cache::{Lookup, RowIndex};
use tierkv_format::request::RequestRecord;
use tierkv_format::{Key, Record, RecordKind, RequestId};
use tierkv_runtime::instrument::is_bug_planted;
use tierkv_tree::Tree;

use crate::error::ReadError;
use crate::rows::{RowState, Source};

/// A write ignores the cached remainder of a hash of this length, and removes the expired fields
/// again, so that it can be logged as an edit.
const MIN_PRUNED_AGAIN_BYTES: usize = 16 << 10;

/// A key's newest record, and the queued batch that holds it (0 if it is visible).
pub(super) struct Input {
    pub record: Record,
    pub batch: u64,
    /// The batch of the version in the row index, if `record` is exactly what that batch wrote.
    pub base_batch: Option<u64>,
}

impl Input {
    pub fn from_visible_record(record: Record) -> Self {
        Self { record, batch: 0, base_batch: None }
    }
}

/// One input for each of [`super::WriteRequest::get_keys`]. For a repeated request ID the first is enough.
pub(super) type Inputs = SmallVec<[Input; 2]>;

/// Returns whether `input` shows that the request ID has already run.
#[inline]
pub(super) fn is_repeat(input: &Input) -> bool {
    input.record.get_kind() == RecordKind::Request
        && !RequestRecord::parse(input.record.get_value()).is_ok_and(RequestRecord::is_refusal)
        && !is_bug_planted("no_request_ids")
}

/// Returns the inputs of a request with `keys`, or `None` if `get_input` lacks one.
pub(super) fn collect_inputs<'a, E>(
    keys: impl Iterator<Item = Key<'a>>,
    get_input: impl FnMut(Key<'_>) -> Result<Option<Input>, E>,
) -> Result<Option<Inputs>, E> {
    let mut inputs = Inputs::new();
    Ok(append_inputs(&mut inputs, keys, get_input)?.then_some(inputs))
}

/// Like [`collect_inputs`], without moving the result. Returns whether `inputs` is complete.
#[inline]
pub(super) fn append_inputs<'a, E>(
    inputs: &mut Inputs,
    keys: impl Iterator<Item = Key<'a>>,
    mut get_input: impl FnMut(Key<'_>) -> Result<Option<Input>, E>,
) -> Result<bool, E> {
    for key in keys {
        let Some(input) = get_input(key)? else { return Ok(false) };
        inputs.push(input);
        if is_repeat(&inputs[0]) {
            break;
        }
    }
    Ok(true)
}

/// Used only under the write lock, so no key changes during a call.
pub(super) struct InputReader {
    rows: Arc<RowState>,
    index: Arc<RowIndex>,
}

/// A request ID with a later time than all in `tree` needs no filter.
#[inline]
fn is_absent_from_tree(tree: &Tree, key: Key<'_>, request_id: Option<&RequestId>) -> bool {
    let id_time_ms = request_id.filter(|id| id.get_key() == key).and_then(|id| id.id_time_ms);
    id_time_ms.is_some_and(|time_ms| tree.is_request_id_fresh(time_ms)) || tree.is_absent(key)
}

impl InputReader {
    pub fn new(rows: Arc<RowState>) -> Self {
        Self { index: rows.get_index().clone(), rows }
    }

    #[inline]
    pub fn get_index(&self) -> &RowIndex {
        &self.index
    }

    /// Returns the newest queued or visible record of `key`, or `None` if that needs I/O.
    #[inline]
    pub fn get_input(
        &self,
        key: Key<'_>,
        request_id: Option<&RequestId>,
    ) -> Result<Option<Input>, ReadError> {
        if is_bug_planted("evaluate_committed_only") {
            let source = self.rows.create_view(&[key], |_| Ok(None))?.sources.remove(0);
            let Source::Ram(record) = source else { return Ok(None) };
            return Ok(Some(Input::from_visible_record(record)));
        }
        Ok(match self.find_input(key) {
            None if is_absent_from_tree(&*self.rows.get_tree()?, key, request_id) => {
                Some(Input::from_visible_record(Record::new_tombstone(key)))
            }
            input => input,
        })
    }

    /// Returns the newest record of `key`, if the row index can tell it.
    #[inline]
    pub fn find_input(&self, key: Key<'_>) -> Option<Input> {
        self.index.update(|index| {
            let (mut lookup, batch) = index.get_newest(key);
            if let Lookup::Found(row) = &mut lookup
                && let Some(original) = row.get_original()
                && row.get_record().get_length() >= MIN_PRUNED_AGAIN_BYTES
            {
                *row = original;
            }
            let base_batch = match &lookup {
                Lookup::Found(row) if row.get_original().is_none() => Some(row.get_batch()),
                _ => None,
            };
            let record = match lookup {
                Lookup::Found(row) => row.share().into_record(),
                Lookup::Absent => Record::new_tombstone(key),
                Lookup::Missing => return None,
            };
            Some(Input { record, batch: batch.unwrap_or(0), base_batch })
        })
    }

    pub fn get_queued_input(&self, key: Key<'_>) -> Option<Input> {
        let is_queued = self.is_queued(key) && !is_bug_planted("evaluate_committed_only");
        is_queued.then(|| self.find_input(key)).flatten()
    }

    /// Returns whether an unpublished batch writes or deletes `key`.
    pub fn is_queued(&self, key: Key<'_>) -> bool {
        self.index.update(|index| index.get_newest(key).1.is_some())
    }
}
