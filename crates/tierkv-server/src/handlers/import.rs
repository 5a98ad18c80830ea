//! `IMPORT`, which the deletion ledger filters in the write queue.

use tierkv_commands::{Arguments, CommandError, ImportOutcome, ImportRow, ReplyWriter};
use tierkv_engine::{Namespace, RowFilter, Source, WriteRequest};
use tierkv_format::KeyHasher;

use super::write::TransactionKeyspace;

fn get_source(row: &ImportRow<'_>) -> Source {
    Source {
        time_ms: row.source_ms,
        accepts_lost_deletes: row.accepts_lost_deletes,
        ignores_flushall: row.ignores_flushall,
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
        RowFilter::Keep { dropped_indexes } => row.write_row(keyspace, &dropped_indexes),
        RowFilter::Cleared => Ok(ImportOutcome::Cleared),
        // The engine discards the reply of a refused request.
        RowFilter::Deleted | RowFilter::Refused => Ok(ImportOutcome::Deleted),
    }
}
