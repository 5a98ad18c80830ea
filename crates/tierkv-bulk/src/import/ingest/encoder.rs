//! Turns a parsed row into the record that `IMPORT` would store for it.

use anyhow::{Result, bail};
use tierkv_commands::CommandError;
use tierkv_format::hash::{HashEditor, HashView};
use tierkv_format::record::{MAX_VALUE_BYTES, RecordHeader};
use tierkv_format::{
    ClusterRecord, Expiry, Feature, Key, KeyHasher, NamespaceId, RecordKind, RecordRef, SlotMap,
};

use crate::import::chunk::WriteMode;
use crate::import::summary::{ImportSummary, RowOutcome};
use crate::ingest::EXPIRED_ROW_EXPIRY;
use crate::snapshot_file::SnapshotRow;

#[derive(Default)]
pub struct EncodedRows {
    /// Records in input order.
    bytes: Vec<u8>,
    /// Counts the expired rows.
    pub(super) summary: ImportSummary,
}

impl EncodedRows {
    pub fn get_length(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn list_records(&self) -> impl Iterator<Item = RecordRef<'_>> {
        crate::ingest::parse_records(&self.bytes)
    }

    fn append_expired_row(&mut self, key: Key<'_>) {
        self.summary.count_row(RowOutcome::Expired);
        self.append_record(key, RecordKind::String, EXPIRED_ROW_EXPIRY, &[]);
    }

    fn append_record(&mut self, key: Key<'_>, kind: RecordKind, expiry: Expiry, value: &[u8]) {
        for part in [RecordHeader::new(key, kind, expiry, value.len()).as_bytes(), key.bytes, value]
        {
            self.bytes.extend_from_slice(part);
        }
    }
}

pub struct RowEncoder {
    hasher: KeyHasher,
    slot_map: SlotMap,
    /// Whether each namespace belongs to this shard.
    is_included: Vec<bool>,
    now_ms: u64,
    allows_collections: bool,
}

impl RowEncoder {
    pub(super) fn new(cluster: &ClusterRecord, namespaces: &[NamespaceId], now_ms: u64) -> Self {
        let mut is_included = vec![false; cluster.namespace_count.into()];
        namespaces.iter().for_each(|namespace| is_included[usize::from(*namespace)] = true);
        Self {
            hasher: cluster.get_hasher(),
            slot_map: cluster.get_slot_map(),
            is_included,
            now_ms,
            allows_collections: cluster.features.contains(Feature::Collections),
        }
    }

    /// Adds `row` to `output`. Returns the cause if the row is bad.
    pub fn encode_row(
        &self,
        row: &SnapshotRow<'_>,
        mode: WriteMode<'_>,
        output: &mut EncodedRows,
    ) -> Result<Option<CommandError>> {
        if let WriteMode::Merge { .. } = mode {
            bail!(
                "--bulk replaces whole rows, and cannot keep the fields that the file has no column for; pass --replace"
            );
        }
        let key = self.hasher.hash_key(row.key);
        if !self.is_included[usize::from(self.slot_map.get_namespace(key.get_slot()))] {
            return Ok(None);
        }
        let is_alive =
            |expiry_ms: Option<u64>| expiry_ms.is_none_or(|time_ms| time_ms > self.now_ms);
        let mut editor = HashEditor::new(HashView::default(), row.fields.len());
        // The builder removes the expired fields, after it has checked them against the ledger.
        if row.fields.iter().any(|entry| is_alive(entry.expiry_ms)) {
            row.fields.iter().try_for_each(|entry| editor.set_field(*entry).map(drop))?;
        }
        let expiry = Expiry { key_ms: row.expiry_ms, ..Expiry::NEVER };
        match (row.value, editor.finish()?) {
            _ if !is_alive(row.expiry_ms) => output.append_expired_row(key),
            _ if row.value_kind.is_collection() && !self.allows_collections => {
                return Ok(Some(CommandError::CollectionsDisabled));
            }
            (Some(value), _) => output.append_record(key, row.value_kind, expiry, value),
            (_, Some(hash)) if hash.bytes.len() > MAX_VALUE_BYTES => {
                return Ok(Some(CommandError::HashTooLarge));
            }
            (_, Some(hash)) => {
                let expiry = Expiry { earliest_field_ms: hash.earliest_field_ms, ..expiry };
                output.append_record(key, RecordKind::Hash, expiry, &hash.bytes);
            }
            _ if row.fields.is_empty() => {
                output.append_record(key, RecordKind::Tombstone, Expiry::NEVER, &[])
            }
            _ => output.append_expired_row(key),
        }
        Ok(None)
    }
}
