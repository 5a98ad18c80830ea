//! The write operations of a namespace.

use tierkv_format::{Key, OwnedKey, RequestId};

use super::admission::Admission;
use super::deletions::ImportedFields;
use super::ticket::{Evaluated, Evaluation, Stage, Ticket};
use super::transaction::Transaction;
use super::watch::Watch;
use crate::error::WriteError;
use crate::namespace::Namespace;

/// Applies commands to a transaction, and returns their reply.
type Evaluate = Box<dyn FnMut(&mut Transaction) -> Vec<u8> + Send>;

/// Commands on one slot that apply atomically.
pub struct WriteRequest {
    pub slot: u16,
    /// The keys whose records `evaluate` reads. A blind write has none.
    pub read_keys: Vec<OwnedKey>,
    /// `evaluate` overwrites the rows of `read_keys`, so a loaded version is not worth caching.
    pub replaces_records: bool,
    /// `evaluate` writes, and deletes no key. So it fails without loading a value whose changes are refused.
    pub changes_records: bool,
    /// The memory that `evaluate` holds.
    pub size_bytes: usize,
    pub request_id: Option<RequestId>,
    /// Watched keys of `slot`.
    pub watches: Vec<Watch>,
    /// Filled by [`Namespace::declare_imported_row`].
    pub imported_fields: Vec<ImportedFields>,
    /// Runs under the namespace's write lock. If a script or the check of erase blocks needs further
    /// records, the transaction and the reply are discarded, and it runs again.
    pub evaluate: Evaluate,
}

impl WriteRequest {
    /// Returns a request that reads nothing, and has an empty reply.
    pub(crate) fn for_blind_write(
        slot: u16,
        size_bytes: usize,
        write: impl Fn(&mut Transaction) + Send + 'static,
    ) -> Self {
        Self {
            slot,
            read_keys: Vec::new(),
            replaces_records: false,
            changes_records: false,
            size_bytes,
            request_id: None,
            watches: Vec::new(),
            imported_fields: Vec::new(),
            evaluate: Box::new(move |transaction| {
                write(transaction);
                Vec::new()
            }),
        }
    }

    /// Returns the keys to load: the request record, the watched keys, then `read_keys`.
    pub(super) fn get_keys(&self) -> impl Iterator<Item = Key<'_>> {
        let watched_keys = self.watches.iter().map(|watch| &watch.key);
        self.request_id
            .iter()
            .map(RequestId::get_key)
            .chain(watched_keys.chain(&self.read_keys).map(OwnedKey::view))
    }

    /// Returns element `index` of [`Self::get_keys`] in constant time.
    pub(super) fn get_key(&self, index: usize) -> Option<Key<'_>> {
        let first_read_index = usize::from(self.request_id.is_some()) + self.watches.len();
        match (index.checked_sub(first_read_index), &self.request_id) {
            (Some(index), _) => self.read_keys.get(index).map(OwnedKey::view),
            (None, Some(request_id)) if index == 0 => Some(request_id.get_key()),
            (None, id) => Some(self.watches[index - usize::from(id.is_some())].key.view()),
        }
    }
}

impl Namespace {
    /// Submits a request without blocking. The requests of a slot are evaluated in submission order.
    pub fn submit(&self, request: WriteRequest) -> Ticket {
        self.submit_with_admission(request, Admission::Admitted)
    }

    /// Like [`Self::submit`], with the `admission` of the batch that `request` belongs to.
    pub fn submit_with_admission(&self, request: WriteRequest, admission: Admission) -> Ticket {
        Ticket { progress: self.progress.clone(), stage: self.writer.submit(request, admission) }
    }

    /// Like [`Self::submit`] for a request without an ID or watches, which need not own its data.
    /// Returns `None`, and writes nothing, if the request would have to wait. `evaluate` may have run.
    pub fn try_submit<'a>(
        &self,
        slot: u16,
        admission: Admission,
        read_keys: impl Iterator<Item = Key<'a>>,
        evaluate: impl FnOnce(&mut Transaction) -> Vec<u8>,
    ) -> Option<Ticket> {
        self.get_time();
        let evaluation = self.writer.try_evaluate(slot, admission, true, read_keys, evaluate)?;
        Some(Ticket { progress: self.progress.clone(), stage: Stage::Evaluated(evaluation) })
    }

    /// Like [`Self::try_submit`] for a caller that keeps the reply, and discards it after an error or `None`.
    /// It reads no clock: call [`Self::advance_time`] after the request has arrived.
    #[inline]
    pub fn try_write<'a>(
        &self,
        slot: u16,
        admission: Admission,
        read_keys: impl Iterator<Item = Key<'a>>,
        evaluate: impl FnOnce(&mut Transaction),
    ) -> Option<Result<Evaluated, WriteError>> {
        let Evaluation { result, batch, .. } =
            self.writer.try_evaluate(slot, admission, false, read_keys, |transaction| {
                evaluate(transaction);
                Vec::new()
            })?;
        Some(result.map(|outcome| Evaluated { batch, confirmation: outcome.confirmation }))
    }

    /// Starts watching `key`. A queued write counts as a change, because reads do not see it yet.
    pub fn watch(&self, key: Key<'_>) -> Watch {
        self.writer.watch(key)
    }

    /// Deletes every key of the namespace, and refuses the requests that wait for a load. Request
    /// records stay. The outcome's reply is empty.
    pub fn clear(&self) -> Ticket {
        Ticket { progress: self.progress.clone(), stage: Stage::Evaluated(self.writer.clear()) }
    }
}
