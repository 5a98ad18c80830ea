//! `tierkv import --bulk`: sorts the rows, and uploads one run for each namespace, which its owner
//! verifies and publishes. See `docs/design/ingest.md`.
//!
//! All ingests begin before the input is copied or read, and none commits before the last row is read.
//! The rows of keys that were written since the start of the process are omitted. So every write
//! during the import wins, and damaged input changes nothing.

mod encoder;
mod options;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;
use std::time::Instant;

use anyhow::{Context, Result, bail, ensure};
use indicatif::ProgressBar;
use tierkv_engine::{BuildSummary, EngineConfig, IngestError, Source, read_cluster_record};
use tierkv_format::NamespaceId;
use tierkv_format::ledger::LedgerKey;
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::runtime::Handle;

pub(super) use self::encoder::{EncodedRows, RowEncoder};
pub use self::options::BulkOptions;
use super::branches::check_branches;
use super::inputs::{InputFile, open_inputs};
use super::options::ImportOptions;
use super::sender::Sender;
use super::source_time::{clear_unshared_branches, list_source_batches};
use super::staging::StagedSources;
use super::state::{ImportState, RemovedRows};
use super::summary::ImportSummary;
use super::{ABANDONED_MESSAGE, print_bad_rows, read_chunks};
use crate::ingest::{
    BusyPolicy, EXPIRED_ROW_EXPIRY, IngestJob, OpenIngests, OwnerClient, RecordSink,
};
use crate::progress::Progress;
use crate::slot_owners::Connect;

/// Imports the files, or resumes their import. It blocks, and needs the context of a Tokio runtime.
pub fn ingest_files(
    options: &ImportOptions,
    bulk: &BulkOptions,
    sources: &StagedSources,
    store: Store,
    ledger_key: Option<LedgerKey>,
    address: &str,
    connect: &Connect<'_>,
) -> Result<ImportSummary> {
    ensure!(
        options.max_rate.is_none(),
        "--max-rate does not apply to --bulk, which sends no rows; lower --threads instead"
    );
    ensure!(
        !options.replace_concurrent_writes,
        "--replace-concurrent-writes does not apply to --bulk, which keeps every write since its start"
    );
    let (runtime, sender) = (Handle::current(), Sender::new(address, connect)?);
    let cluster = runtime.block_on(read_cluster_record(&store))?;
    let namespaces = bulk.list_namespaces(cluster.namespace_count)?;
    let (target, start_time) = (sender.fetch_target(options.restore_erased)?, Instant::now());
    ensure!(
        format!("{:016x}", cluster.cluster_id) == target.cluster_id,
        "--store and --address belong to different clusters"
    );
    EngineConfig { ledger_key, ..EngineConfig::default() }.check_ledger_key(&cluster)?;
    let temporary_directory = bulk.get_temporary_directory()?;
    let source = Source {
        time_ms: runtime.block_on(sources.read_source_time_ms(options))?,
        accepts_lost_deletes: options.accept_lost_deletes,
        ignores_flushall: options.undo_flushall,
        restore_before_ms: options.restore_erased.then_some(target.unix_ms),
        ..Source::default()
    };
    let mut state = ImportState::open(options, &target, Some((bulk.get_shard(), source.time_ms)))?;
    let job = IngestJob {
        id: state.id.get_job_id(),
        env: Env::for_current_runtime(),
        runtime,
        store,
        owners: OwnerClient::new(connect, address, cluster.get_slot_map())?,
        ledger_key: ledger_key.unwrap_or_else(|| LedgerKey::from_secret(&cluster.secret)),
        cluster,
        overrides: tierkv_engine::ExportOverrides {
            restores_ended_data: options.restore_ended_data,
            replaces_moved_data: options.replace_moved_data,
        },
        thread_count: bulk.get_thread_count(),
        sort_memory_bytes: bulk.sort_memory.as_u64() as usize,
        temporary_directory,
    };
    let (is_resumed, mut ingests) = (state.is_started, BTreeMap::new());
    if is_resumed {
        let result = state.check_generations(&sender.owners, options);
        if result.as_ref().is_err_and(|error| error.is::<RemovedRows>()) {
            // They would block the new import.
            job.abort_ingests(&state.ingest_ids)?;
        }
        result?;
        ensure!(
            resume_ingests(&job, &namespaces, source, &state, &mut ingests)?,
            "the interrupted import had not read its input, or one of its ingests has ended; delete {} to \
             start a new import, which would replace the writes since the first start",
            options.state_file.display()
        );
    }
    let (mut summary, mut unverified_namespaces) = (ImportSummary::default(), BTreeSet::new());
    let mut run_import = || {
        if !is_resumed {
            let policy =
                if bulk.abort_other_import { BusyPolicy::AbortOtherJob } else { BusyPolicy::Fail };
            state.save_progress()?;
            job.begin_ingests(&namespaces, source, policy, &mut ingests)?;
            state.ingest_ids = list_ingest_ids(&ingests);
            state.early_writes =
                job.owners.fetch_early_writes(&state.ingest_ids, options.process_start_time)?;
            state.save_progress()?;
            state.check_generations(&sender.owners, options)?;
        }
        job.runtime.block_on(sources.copy_sources())?;
        let files = open_inputs(options, &target)?;
        ensure!(
            files.iter().all(|file| file.source_time_ms == source.time_ms),
            "--bulk needs one source time for all files; import each export by itself, and name its own directory"
        );
        state.check_inputs(&files)?;
        let mut source_batches = list_source_batches(&files);
        job.check_source_batches(&ingests, source, &source_batches)?;
        let namespace_count = job.cluster.namespace_count;
        unverified_namespaces =
            check_branches(&sender.owners, namespace_count, &files, options.accept_lost_deletes)?;
        let is_exact = unverified_namespaces.is_empty();
        // The builder takes the lowest batch of a namespace for all of its rows.
        let has_later_export = (files.iter().filter_map(|file| file.snapshot))
            .any(|snapshot| snapshot.last_batch > source_batches[&snapshot.namespace].0);
        let has_cleared_branch = clear_unshared_branches(&mut source_batches, &files, is_exact);
        ensure!(
            !has_cleared_branch || options.restores_ended_data(),
            "beside another source, --bulk would restore the trimmed and expired data of the cluster's own export; \
             import the export by itself, or pass --restore-ended-data"
        );
        summary.has_uncertain_deletes = has_later_export || has_cleared_branch;
        let is_cleared = source_batches
            .iter()
            .any(|(namespace, (batch, _))| state.get_cleared_batch(*namespace) > *batch);
        ensure!(options.undo_flushall || !is_cleared, IngestError::Cleared);
        let now_ms = target.unix_ms + start_time.elapsed().as_millis() as u64;
        if !is_resumed {
            state.id.start_ms = now_ms;
        }
        state.save_progress()?;
        let encoder = RowEncoder::new(&job.cluster, &namespaces, now_ms);
        let (early_writes, mut omitted_positions) = (state.early_writes.clone(), BTreeSet::new());
        let (import_id, state) = (state.id, Mutex::new(&mut state));
        let save_summary = |namespace: NamespaceId, summary: BuildSummary| {
            let mut state = state.lock().expect("no thread panics");
            state.namespace_summaries.insert(namespace, summary.into());
            state.save_progress()
        };
        let read_records = |sink: &mut RecordSink| {
            let progress =
                Progress::new("Sorting", files.iter().map(|file| file.content_length).sum());
            read_chunks(options, &files, import_id, None, Some(encoder), |mut chunk| {
                summary.add_counts(chunk.encoded_rows.summary);
                count_bad_rows(
                    &mut chunk.bad_rows,
                    options,
                    &files,
                    progress.get_bar(),
                    &mut summary,
                )?;
                progress.set_position(chunk.input_offset);
                for record in chunk.encoded_rows.list_records() {
                    match early_writes.contains(&record.get_position())
                        && record.get_expiry() != EXPIRED_ROW_EXPIRY
                    {
                        true => _ = omitted_positions.insert(record.get_position()),
                        false => sink.add_record(record)?,
                    }
                }
                Ok(())
            })?;
            // Like a row that a later write hides, an omitted one counts as imported.
            summary.row_count += omitted_positions.len() as u64;
            // The state is saved for each namespace, and a resumed import has the same rows.
            state.lock().expect("no thread panics").early_writes = omitted_positions;
            Ok(())
        };
        job.ingest_records(&ingests, &source_batches, read_records, &save_summary)
    };

    match run_import() {
        Ok(()) => {}
        // The ingests stay open, so that writes until the next attempt still win.
        Err(error)
            if is_resumed || !state.namespace_summaries.is_empty() || job.owners.has_stalled() =>
        {
            bail!("{error:#}; run the same command again to resume the import")
        }
        Err(error) => {
            job.abort_ingests(&list_ingest_ids(&ingests))
                .with_context(|| format!("{error:#}; the abort failed too"))?;
            state.remove_file()?;
            bail!("{error:#}; {ABANDONED_MESSAGE}");
        }
    }
    state.remove_file()?;
    for (namespace, counts) in &state.namespace_summaries {
        summary.add_counts(*counts);
        summary.has_uncertain_deletes |=
            counts.count_deletions() > 0 && unverified_namespaces.contains(namespace);
    }
    Ok(summary)
}

fn list_ingest_ids(ingests: &OpenIngests) -> BTreeMap<NamespaceId, u64> {
    ingests.iter().map(|(namespace, ingest)| (*namespace, ingest.id)).collect()
}

/// Fills `ingests`, and returns whether each namespace has committed or still has the ingest in `state`.
/// Otherwise it aborts the job's ingests, because a new one would replace the writes since the start.
/// So it does if `state` has no inputs: the present ones may be newer than those writes.
fn resume_ingests(
    job: &IngestJob<'_>,
    namespaces: &[NamespaceId],
    source: Source,
    state: &ImportState,
    ingests: &mut OpenIngests,
) -> Result<bool> {
    let committed_count = job.begin_ingests(namespaces, source, BusyPolicy::Skip, ingests)?;
    let is_intact = state.has_inputs()
        && committed_count + ingests.len() == namespaces.len()
        && ingests
            .iter()
            .all(|(namespace, ingest)| state.ingest_ids.get(namespace) == Some(&ingest.id));
    match is_intact {
        true => eprintln!("Resuming after {committed_count} of {} namespaces.", namespaces.len()),
        false => job.abort_ingests(&list_ingest_ids(ingests))?,
    }
    Ok(is_intact)
}

fn count_bad_rows(
    bad_rows: &mut [super::chunk::BadRow],
    options: &ImportOptions,
    files: &[InputFile],
    progress: &ProgressBar,
    summary: &mut ImportSummary,
) -> Result<()> {
    print_bad_rows(bad_rows, options, files, progress);
    summary.bad_row_count += bad_rows.len() as u64;
    ensure!(
        summary.bad_row_count <= options.max_bad_rows,
        "more than --max-bad-rows {} rows are bad",
        options.max_bad_rows
    );
    Ok(())
}
