//! Reads what the ledger has recorded of some keys since a snapshot (K6, K7).

use std::collections::BTreeSet;

use tierkv_engine::{BarrierReader, ReadError};
use tierkv_format::element::list_elements;
use tierkv_format::ledger::{EntryKey, LedgerKey, TTL_CLASS_BOUNDS_MS, find_ttl_class};
use tierkv_format::restore_entry::RestoreEntry;
use tierkv_format::{Key, Record};

/// The history of one key.
#[derive(Default)]
pub(super) struct KeyHistory {
    pub is_deleted: bool,
    /// It got a shorter TTL, which can have elapsed.
    pub may_have_expired: bool,
    /// It lost members to a trim that are not in `deleted_names`.
    pub has_unlisted_trim: bool,
    /// Some field or member has an entry, possibly one that the snapshot's version lacks.
    pub has_element_entry: bool,
    pub is_move_destination: bool,
    /// The fields or members of the snapshot's version that were deleted or trimmed.
    pub deleted_names: BTreeSet<Vec<u8>>,
    /// Its fields that got a shorter TTL, which can have elapsed.
    pub expirable_names: BTreeSet<Vec<u8>>,
}

/// The entries that follow the snapshot, in order.
struct LaterEntries(Vec<EntryKey>);

impl LaterEntries {
    async fn load(reader: &BarrierReader, entry_keys: Vec<EntryKey>) -> Result<Self, ReadError> {
        reader.select_later_deletions(entry_keys).await.map(Self)
    }

    fn has_deletion(&self, entry_key: EntryKey) -> bool {
        self.0.binary_search(&entry_key).is_ok()
    }

    fn has_any(&self, deletion_key: EntryKey, entries: &[RestoreEntry]) -> bool {
        entries.iter().any(|entry| self.has_deletion(entry.get_entry_key(deletion_key)))
    }
}

/// Returns the history of each of `keys`, whose versions in the snapshot are `old`.
pub(super) async fn read_histories(
    reader: &BarrierReader,
    ledger_key: &LedgerKey,
    keys: &[Key<'_>],
    old: &[Option<Record>],
) -> Result<Vec<KeyHistory>, ReadError> {
    use RestoreEntry::{AnyElement, MoveDestination, ShorterTtl, Trim};
    let now_ms = reader.changes.get_time_ms();
    let age_class = find_ttl_class(now_ms.saturating_sub(reader.barrier.start_ms));
    // A TTL above all classes has no entry, nor has that of an ingested row.
    let may_lack_ttl_entry = age_class.is_none()
        || reader.barrier.ingested_expiry_ms.is_some_and(|expiry_ms| expiry_ms < now_ms);
    let class_count = age_class.map_or(TTL_CLASS_BOUNDS_MS.len(), |class| class + 1);
    let elapsed_ttls = Vec::from_iter((0..class_count).map(ShorterTtl));
    let list_entry_keys = |deletion_key: EntryKey, others: &'static [RestoreEntry]| {
        let entries = others.iter().chain(&elapsed_ttls);
        entries.map(move |entry| entry.get_entry_key(deletion_key)).chain([deletion_key])
    };

    let row_keys = Vec::from_iter(keys.iter().map(|key| ledger_key.compute_row_keys(*key)));
    let mut entry_keys = Vec::new();
    for ([deleted, erased, any_field], old) in row_keys.iter().zip(old) {
        entry_keys.push(MoveDestination.get_entry_key(*deleted));
        if old.is_some() {
            entry_keys.extend(list_entry_keys(*deleted, &[AnyElement, Trim]));
            entry_keys.extend([erased, any_field]);
        }
    }
    let entries = LaterEntries::load(reader, entry_keys).await?;
    let (mut histories, mut elements) = (Vec::with_capacity(keys.len()), Vec::new());
    for (index, [deleted, erased, any_field]) in row_keys.into_iter().enumerate() {
        let has_element_entry =
            entries.has_deletion(any_field) || entries.has_any(deleted, &[AnyElement]);
        histories.push(KeyHistory {
            has_element_entry,
            is_deleted: entries.has_deletion(deleted)
                || entries.has_deletion(erased)
                || reader.list_later_drops().any(|each| each.matches_key(keys[index])),
            may_have_expired: may_lack_ttl_entry || entries.has_any(deleted, &elapsed_ttls),
            has_unlisted_trim: entries.has_any(deleted, &[Trim]),
            is_move_destination: entries.has_any(deleted, &[MoveDestination]),
            ..KeyHistory::default()
        });
        if let Some(old) = &old[index]
            && has_element_entry
        {
            elements.extend(list_elements(old.view())?.into_iter().map(|element| {
                let deleted = ledger_key.compute_deletion_key(keys[index], Some(element.name));
                (index, element.name, deleted)
            }));
        }
    }

    let entry_keys = elements.iter().flat_map(|(.., deleted)| list_entry_keys(*deleted, &[Trim]));
    let entry_keys = Vec::from_iter(entry_keys);
    let entries = LaterEntries::load(reader, entry_keys).await?;
    for (index, name, deleted) in elements {
        if entries.has_deletion(deleted) || entries.has_any(deleted, &[Trim]) {
            histories[index].deleted_names.insert(name.to_vec());
        } else if entries.has_any(deleted, &elapsed_ttls) {
            histories[index].expirable_names.insert(name.to_vec());
        }
    }
    Ok(histories)
}

/// Returns the slots of those of `keys` that are in the snapshot, and from which data was moved since.
pub(super) async fn list_move_slots(
    reader: &BarrierReader,
    ledger_key: &LedgerKey,
    mut keys: Vec<Key<'_>>,
) -> Result<Vec<u16>, ReadError> {
    let compute_entry_key = |key: &Key<'_>| {
        RestoreEntry::MoveSource.get_entry_key(ledger_key.compute_deletion_key(*key, None))
    };
    let entry_keys = Vec::from_iter(keys.iter().map(compute_entry_key));
    let entries = LaterEntries::load(reader, entry_keys).await?;
    keys.retain(|key| entries.has_deletion(compute_entry_key(key)));
    let (mut slots, mut index) = (Vec::new(), 0);
    while index < keys.len() {
        for old in reader.find_first_versions(&keys[index..]).await? {
            slots.extend(old.map(|_| keys[index].get_slot()));
            index += 1;
        }
    }
    Ok(slots)
}
