//! Recognizes the changes of a manifest that decide about data, and that no log shows (C10).
//!
//! A takeover from an earlier manifest adopts the later logs, but not such a change. So it must be in
//! both objects, and later batches must not continue the attachment that the earlier manifest has.

use tierkv_format::Manifest;

/// Returns whether `new` starts or ends a snapshot, a tracked import or a migration of `old`.
pub(super) fn has_changed_jobs(old: &Manifest, new: &Manifest) -> bool {
    list_job_ids(old).ne(list_job_ids(new))
}

fn list_job_ids(manifest: &Manifest) -> impl Iterator<Item = u64> {
    let ledger_ids = manifest.ledger.iter().flat_map(|ledger| {
        let import_ids = ledger.tracked_imports.iter().map(|import| import.job_id);
        import_ids.chain(ledger.open_migrations.iter().map(|migration| migration.run_id))
    });
    manifest.tree.barriers.iter().map(|barrier| barrier.id).chain(ledger_ids)
}
