//! `IMPORT`, which the deletion ledger filters in the write queue.

use std::collections::BTreeSet;

use tierkv_commands::{
    Arguments, CommandError, CommandId, ImportOutcome, ImportRow, Keyspace, MirroredDeletes,
    ReplyWriter, resolve_command,
};
use tierkv_engine::{Namespace, RowFilter, Source, WriteRequest};
use tierkv_format::collection::CollectionView;
use tierkv_format::hash::HashView;
use tierkv_format::ledger::MIRROR_IDS;
use tierkv_format::{Expiry, KeyHasher, RecordKind, RecordRef};
use tierkv_runtime::instrument::is_bug_planted;

use super::write::TransactionKeyspace;
use crate::connection::Request;

/// A copy can expire this much later than its source, so a removal within this time is an expiry.
const MIRRORED_EXPIRY_TOLERANCE_MS: u64 = 1000;
/// If a copy loses more members, its key counts instead, so that the entries fit one transaction.
const MAX_MIRRORED_MEMBER_DELETES: usize = 100_000;

fn get_source(row: &ImportRow<'_>) -> Source {
    Source {
        time_ms: row.source_ms,
        accepts_lost_deletes: row.accepts_lost_deletes,
        ignores_flushall: row.ignores_flushall,
        restore_before_ms: row.restore_before_ms,
        mirror_id: row.mirror_id,
        migration_id: row.migration_id,
        // A removal restores nothing.
        ignores_all_mirrors: row.trusts_source || (row.mirror_id.is_some() && row.is_removal()),
        last_batch: row.source_batch,
        branch_id: row.branch_id,
    }
}

/// Returns whether `request` is `TIERKV UNBLOCK` or has `RESTOREERASED`. That includes the command
/// of ONCE, because the owner of a forwarded request does not know the user's role.
#[inline]
pub(super) fn may_undo_erase(request: &Request<'_>) -> bool {
    let (command, arguments) = match request.command.id {
        CommandId::Once if request.arguments.len() > 3 => {
            let arguments = request.arguments.skip(3);
            let Ok(command) = resolve_command(arguments) else { return false };
            (command, arguments)
        }
        _ => (request.command, request.arguments),
    };
    command.is_unblock()
        || (command.id == CommandId::Import
            && ImportRow::parse(arguments).is_ok_and(|row| row.restore_before_ms.is_some()))
}

/// Makes `request` load the ledger entries for [`run_import`], which reports malformed `arguments`.
pub(super) fn declare_import(
    arguments: Arguments<'_>,
    hasher: KeyHasher,
    namespace: &Namespace,
    request: &mut WriteRequest,
) {
    if let Ok(row) = ImportRow::parse(arguments) {
        let key = hasher.hash_key(row.key);
        if let Some(job_id) = row.job_id {
            namespace.declare_tracked_row(request, key, job_id);
        }
        if row.source_batch.is_some() && !row.replaces_moved_data {
            namespace.declare_move_entry(request, key);
        }
        namespace.declare_imported_row(request, key, get_source(&row), row.list_fields());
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
    let is_written =
        row.job_id.is_some_and(|job_id| keyspace.transaction.is_written_during_import(key, job_id));
    let may_have_expired = is_written
        && row
            .job_id
            .is_some_and(|job_id| keyspace.transaction.may_have_expired_during_import(key, job_id));
    let is_cleared = |job_id| keyspace.transaction.is_cleared_during_import(key, job_id);
    let source = Source {
        ignores_flushall: row.ignores_flushall && !row.job_id.is_some_and(is_cleared),
        // The write since the start of the import may be the ERASE.
        restore_before_ms: row.restore_before_ms.filter(|_| !is_written),
        ..get_source(&row)
    };
    let filter = keyspace.transaction.filter_row(key, source, row.list_fields());
    match (filter, row.mirror_id) {
        (RowFilter::Keep { dropped_indexes }, _)
            if is_written
                && !row.overwrites
                && row.may_replace_data(keyspace, &dropped_indexes, may_have_expired)? =>
        {
            Ok(ImportOutcome::Withheld)
        }
        (RowFilter::Keep { dropped_indexes }, Some(mirror_id)) => {
            mirror_row(&row, mirror_id, keyspace, &dropped_indexes)
        }
        // The source of the move counts as deleted, so the key has the only copy.
        (RowFilter::Keep { .. }, None)
            if !row.replaces_moved_data
                && (row.source_batch)
                    .is_some_and(|batch| keyspace.transaction.may_hold_moved_data(key, batch)) =>
        {
            Ok(ImportOutcome::Unmerged)
        }
        (RowFilter::Keep { dropped_indexes }, None) => {
            if row.must_keep_ended_data()
                && keyspace.transaction.is_own_export(source)
                && !is_bug_planted("import_restores_ended_data")
                && row.has_ended_data(keyspace, &dropped_indexes)?
            {
                return Ok(ImportOutcome::Unmerged);
            }
            let start_count = keyspace.transaction.get_write_count();
            let outcome = row.write_row(keyspace, &dropped_indexes)?;
            if row.job_id.is_some() {
                keyspace.transaction.mark_imported_writes(start_count);
            }
            Ok(outcome)
        }
        (RowFilter::Cleared, _) => Ok(ImportOutcome::Cleared),
        (RowFilter::Deleted, Some(_)) => {
            let has_delete = match row.mirrored_deletes {
                MirroredDeletes::LastingData | MirroredDeletes::Nothing => false,
                MirroredDeletes::AllData { min_field_count } => {
                    min_field_count > 0 || (row.is_removal() && keyspace.get(row.key).is_some())
                }
                MirroredDeletes::Key => true,
            };
            if has_delete {
                delete_dropped_row(&row, keyspace);
            }
            Ok(ImportOutcome::Deleted)
        }
        // The engine discards the reply of a refused request.
        (RowFilter::Deleted | RowFilter::Refused, _) => Ok(ImportOutcome::Deleted),
    }
}

/// Deletes the key of a mirrored `row` that the ledger drops. The new entry replaces the one that
/// drops the row, so it must apply to the same sources.
fn delete_dropped_row(row: &ImportRow<'_>, keyspace: &mut TransactionKeyspace<'_, '_>) {
    let (key, transaction) = (keyspace.hasher.hash_key(row.key), &mut *keyspace.transaction);
    let source = Source { ignores_all_mirrors: true, ..get_source(row) };
    let is_mirrored = transaction.filter_row(key, source, std::iter::empty()) != RowFilter::Deleted;
    transaction.delete(key);
    if is_mirrored {
        transaction.record_mirrored_deletion(MIRROR_IDS.start, key, None);
    }
}

/// Writes the current state of a key in a live source, and records what the source has deleted.
fn mirror_row(
    row: &ImportRow<'_>,
    mirror_id: u64,
    keyspace: &mut TransactionKeyspace<'_, '_>,
    dropped_indexes: &[usize],
) -> Result<ImportOutcome, CommandError> {
    let (key, old) = (keyspace.hasher.hash_key(row.key), keyspace.get(row.key));
    // A removal must not lift the entry of another source: the old value can return, as by RENAME.
    let source = Source { ignores_all_mirrors: row.trusts_source, ..get_source(row) };
    let has_other_entry = row.is_removal()
        && keyspace.transaction.filter_row(key, source, std::iter::empty()) == RowFilter::Deleted;
    let mirror_id = if has_other_entry { MIRROR_IDS.start } else { mirror_id };
    let outcome = row.write_row(keyspace, dropped_indexes)?;
    if outcome == ImportOutcome::Expired {
        keyspace.put(row.key, RecordKind::Tombstone, Expiry::NEVER, &[]);
    }
    let old = old.as_ref().map(|old| old.view());
    for field in list_deletions(row, old, keyspace.get_time_ms())? {
        keyspace.transaction.record_mirrored_deletion(mirror_id, key, field);
    }
    Ok(outcome)
}

/// Returns the fields or members of `old` that count as deleted by `row`. `None` stands for the key.
fn list_deletions<'a>(
    row: &ImportRow<'_>,
    old: Option<RecordRef<'a>>,
    now_ms: u64,
) -> Result<Vec<Option<&'a [u8]>>, CommandError> {
    let (expiry_limit_ms, min_field_count) = match row.mirrored_deletes {
        MirroredDeletes::LastingData => (now_ms + MIRRORED_EXPIRY_TOLERANCE_MS, 0),
        MirroredDeletes::AllData { min_field_count } => (0, min_field_count),
        MirroredDeletes::Key => return Ok(vec![None]),
        MirroredDeletes::Nothing => return Ok(Vec::new()),
    };
    let is_lasting =
        |expiry_ms: Option<u64>| expiry_ms.is_none_or(|time_ms| time_ms > expiry_limit_ms);
    let (mut fields, mut has_removed_data) = (Vec::new(), false);
    match old.filter(|old| is_lasting(old.get_expiry_ms()) && row.replaces_fields()) {
        Some(old) if row.collection.is_some_and(|new| new.get_kind() == old.get_kind()) => {
            // An element that a list repeats counts once.
            let mut known_members = BTreeSet::from_iter(row.list_fields());
            for entry in CollectionView::from_record(old)?.iter() {
                let member = entry?.bytes;
                fields.extend(known_members.insert(member).then_some(Some(member)));
                if fields.len() > MAX_MIRRORED_MEMBER_DELETES {
                    return Ok(vec![None]);
                }
            }
        }
        Some(old) if old.get_kind() == RecordKind::Hash && row.collection.is_none() => {
            // A field that the ledger drops, or whose TTL has just elapsed, is still in the source.
            let source_fields = BTreeSet::from_iter(row.list_fields());
            for entry in HashView::from_record(old)?.iter() {
                let entry = entry?;
                if is_lasting(entry.expiry_ms) && !source_fields.contains(entry.field) {
                    has_removed_data = true;
                    fields.push(Some(entry.field));
                }
            }
        }
        old => has_removed_data = old.is_some(),
    }
    // A string becomes a hash only through its deletion.
    let is_key_deleted = fields.len() < min_field_count
        || (has_removed_data && (row.is_removal() || fields.is_empty()));
    Ok(if is_key_deleted { vec![None] } else { fields })
}
