//! `IMPORT`, which the deletion ledger filters in the write queue.

use tierkv_commands::{Arguments, CommandError, ImportOutcome, ImportRow, Keyspace, ReplyWriter};
use tierkv_engine::{Namespace, RowFilter, Source, WriteRequest};
use tierkv_format::hash::HashView;
use tierkv_format::{Expiry, KeyHasher, RecordKind};

use super::write::TransactionKeyspace;

/// A copy can expire this much later than its source, so a removal within this time is an expiry.
const MIRRORED_EXPIRY_TOLERANCE_MS: u64 = 1000;

fn get_source(row: &ImportRow<'_>) -> Source {
    Source {
        time_ms: row.source_ms,
        accepts_lost_deletes: row.accepts_lost_deletes,
        ignores_flushall: row.ignores_flushall,
        is_mirror: row.is_mirror,
        last_batch: row.source_batch,
    }
}

/// Makes `request` load the ledger entries for [`run_import`], which reports malformed `arguments`.
pub(super) fn declare_import(
    arguments: Arguments<'_>,
    hasher: KeyHasher,
    namespace: &Namespace,
    request: &mut WriteRequest,
) {
    if let Ok(row) = ImportRow::parse(arguments) {
        namespace.declare_imported_row(
            request,
            hasher.hash_key(row.key),
            get_source(&row),
            row.list_fields(),
        );
    }
}

pub(super) fn run_import(
    arguments: Arguments<'_>,
    keyspace: &mut TransactionKeyspace<'_, '_>,
    writer: &mut ReplyWriter<'_>,
) {
    match import_row(arguments, keyspace) {
        Ok(outcome) => writer.write_integer(outcome.to_reply()),
        Err(error) => writer.write_error(error),
    }
}

fn import_row(
    arguments: Arguments<'_>,
    keyspace: &mut TransactionKeyspace<'_, '_>,
) -> Result<ImportOutcome, CommandError> {
    let row = ImportRow::parse(arguments)?;
    let key = keyspace.hasher.hash_key(row.key);
    match keyspace.transaction.filter_row(key, get_source(&row), row.list_fields()) {
        RowFilter::Keep { dropped_indexes } if row.is_mirror => {
            mirror_row(&row, keyspace, &dropped_indexes)
        }
        RowFilter::Keep { dropped_indexes } => row.write_row(keyspace, &dropped_indexes),
        RowFilter::Cleared => Ok(ImportOutcome::Cleared),
        // The engine discards the reply of a refused request.
        RowFilter::Deleted | RowFilter::Refused => Ok(ImportOutcome::Deleted),
    }
}

/// Writes the current state of a key in a live source, and records what that removes as deleted.
fn mirror_row(
    row: &ImportRow<'_>,
    keyspace: &mut TransactionKeyspace<'_, '_>,
    dropped_indexes: &[usize],
) -> Result<ImportOutcome, CommandError> {
    let (key, old) = (keyspace.hasher.hash_key(row.key), keyspace.get(row.key));
    let outcome = row.write_row(keyspace, dropped_indexes)?;
    if outcome == ImportOutcome::Expired {
        keyspace.put(row.key, RecordKind::Tombstone, Expiry::NEVER, &[]);
        return Ok(outcome);
    }
    let expiry_limit_ms = keyspace.get_time_ms() + MIRRORED_EXPIRY_TOLERANCE_MS;
    let is_lasting =
        |expiry_ms: Option<u64>| expiry_ms.is_none_or(|time_ms| time_ms > expiry_limit_ms);
    match (old.filter(|old| is_lasting(old.view().get_expiry_ms())), keyspace.get(row.key)) {
        (Some(_), None) => keyspace.transaction.record_mirrored_deletion(key, None),
        (Some(old), Some(new)) if [old.get_kind(), new.get_kind()] == [RecordKind::Hash; 2] => {
            let new_hash = HashView::parse(new.get_value())?;
            for entry in HashView::parse(old.get_value())?.iter() {
                let entry = entry?;
                if is_lasting(entry.expiry_ms) && new_hash.get_value(entry.field)?.is_none() {
                    keyspace.transaction.record_mirrored_deletion(key, Some(entry.field));
                }
            }
        }
        _ => {}
    }
    Ok(outcome)
}
