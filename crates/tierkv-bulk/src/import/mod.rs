//! Loading files through the cluster's client protocol.
//!
//! The input is cut into chunks in a reproducible way, and the rows of one chunk and slot are one
//! transaction with a request ID. A retry or a resumed import sends the same IDs, so no row is
//! written twice. The cluster drops each row that was deleted since its source time, and
//! withholds each row that would replace a write since the start of the process.

mod branches;
mod cell;
mod chunk;
mod columns;
mod csv_source;
mod expired_rows;
mod generations;
mod ingest;
mod inputs;
mod json_source;
pub(crate) mod key;
mod migration;
mod name_order;
mod options;
mod parquet_source;
mod parquet_values;
mod sender;
mod source_checksum;
mod source_time;
mod staging;
mod state;
mod state_lock;
mod summary;
mod table_formats;
pub(crate) mod text;

use std::sync::mpsc::sync_channel;

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use tierkv_format::SlotMap;
use tierkv_store::StoreError;

use self::chunk::{BadRow, Chunk, ChunkBuilder, Origin};
use self::columns::RowMapper;
use self::ingest::RowEncoder;
pub use self::ingest::{BulkOptions, ingest_files};
use self::inputs::{InputFile, open_inputs};
pub use self::migration::{Comparison, Migration, MigrationOptions, abort_migrations};
use self::options::Format;
pub use self::options::ImportOptions;
use self::sender::Sender;
pub use self::staging::StagedSources;
use self::state::{ImportId, ImportState, Target};
pub use self::state_lock::StateLock;
pub use self::summary::ImportSummary;
use crate::ingest::OwnerClient;
use crate::slot_owners::Connect;

const ABANDONED_MESSAGE: &str =
    "nothing was imported; a new import would replace the writes before its own start";

fn read_file(file: &InputFile, options: &ImportOptions, mapper: &mut RowMapper<'_>) -> Result<()> {
    let mapping = &options.mapping;
    file.check_unchanged()?;
    match file.format {
        Format::Parquet => parquet_source::read_parquet(file, mapping, mapper),
        Format::Csv | Format::Tsv => csv_source::read_csv(file, options, mapper),
        Format::Jsonl => json_source::read_json_lines(file, mapping, mapper),
    }?;
    file.check_unchanged()
}

/// Parses `files` on another thread, and passes each chunk to `use_chunk`. With an `encoder`, the
/// chunks hold records instead of commands.
fn read_chunks(
    options: &ImportOptions,
    files: &[InputFile],
    id: ImportId,
    restore_before_ms: Option<u64>,
    encoder: Option<RowEncoder>,
    use_chunk: impl FnMut(Chunk) -> Result<()>,
) -> Result<()> {
    let (chunk_sender, chunks) = sync_channel(0);
    let mut builder = ChunkBuilder::new(id, options.list_filter_keywords(), encoder, chunk_sender);
    builder.restore_erased_keys(restore_before_ms);
    if options.needs_job() {
        builder.keep_concurrent_writes();
    }
    let mut mapper = RowMapper::new(builder, &options.mapping, id.start_ms);
    std::thread::scope(|scope| {
        let reader = scope.spawn(move || {
            files.iter().enumerate().try_for_each(|(file_index, file)| {
                mapper.chunks.start_file(file_index, file.content_length, file.source_time_ms);
                mapper.chunks.set_source_batch(file.snapshot);
                read_file(file, options, &mut mapper)
                    .with_context(|| format!("cannot import {}", file.path.display()))
            })?;
            mapper.chunks.finish_chunk()
        });
        chunks.into_iter().try_for_each(use_chunk)?;
        reader.join().map_err(|_| anyhow::anyhow!("the file reader failed on malformed input"))?
    })
}

fn print_bad_rows(
    bad_rows: &mut [BadRow],
    options: &ImportOptions,
    files: &[InputFile],
    progress: &ProgressBar,
) {
    bad_rows.sort();
    for BadRow { origin, cause } in
        bad_rows.iter().take((options.max_bad_rows as usize).saturating_add(1))
    {
        let path = files[origin.file_index].path.display();
        progress.suspend(|| eprintln!("{path}:{}: {cause}", origin.line));
    }
}

fn print_withheld_rows(mut origins: Vec<Origin>, files: &[InputFile], progress: &ProgressBar) {
    origins.sort();
    for Origin { file_index, line } in origins {
        let path = files[file_index].path.display();
        progress
            .suspend(|| eprintln!("{path}:{line}: the key was written after the import started"));
    }
}

/// Imports the files, or resumes their import. Bad rows are reported on standard error and skipped.
/// It blocks, and needs the context of a Tokio runtime.
pub fn import_files(
    options: &ImportOptions,
    sources: &StagedSources,
    address: &str,
    connect: &Connect<'_>,
) -> Result<ImportSummary> {
    let mut sender = Sender::new(address, connect)?.with_max_rate(options.max_rate);
    let target = sender.fetch_target(options.restore_erased)?;
    let mut state = ImportState::open(options, &target, None)?;
    state.check_locations(&sources.list_locations(options)?)?;
    let (is_resumed, job_id) = (state.is_started, state.id.get_tracked_job_id());
    let tracker = options
        .needs_job()
        .then(|| OwnerClient::new(connect, address, generations::fetch_slot_map(&sender.owners)?))
        .transpose()?;
    let result = (tracker.iter())
        .try_for_each(|tracker| ensure_write_tracking(tracker, options, &mut state))
        .and_then(|()| tokio::runtime::Handle::current().block_on(sources.copy_sources()))
        .and_then(|()| send_files(options, &target, &mut sender, &mut state));
    let is_unavailable = |error: &anyhow::Error| {
        matches!(error.downcast_ref(), Some(StoreError::Unavailable { .. }))
    };
    let is_tracked = tracker.is_some() && !state.is_tracking_incomplete;
    if let Err(error) = &result
        && is_tracked
        && (is_unavailable(error) || sender.owners.has_stalled())
    {
        bail!("{error:#}; run the same command again to resume the import");
    }
    // An import that wrote nothing leaves no state, which would refuse the corrected command.
    let is_abandoned = result.is_err() && !(is_resumed || sender.may_have_written());
    if is_abandoned {
        state.remove_file()?;
    } else if result.is_ok() {
        // After a kill during UNTRACK, the same command skips all chunks, so it needs no tracking.
        state.save_progress()?;
    }
    if (result.is_ok() || is_abandoned || state.is_tracking_incomplete)
        && let Some(Err(error)) = tracker.map(|tracker| tracker.end_write_tracking(job_id))
    {
        eprintln!("Some owners keep recording writes until this import expires: {error:#}");
    }
    result.map_err(|error| {
        if is_abandoned && is_tracked {
            anyhow::anyhow!("{error:#}; {ABANDONED_MESSAGE}")
        } else {
            error
        }
    })?;
    state.remove_file()?;
    Ok(state.summary)
}

/// Fails unless all owners record the writes since the first start of the import. The job ID is saved
/// first, so that the same command never starts a new import after a kill.
fn ensure_write_tracking(
    tracker: &OwnerClient<'_>,
    options: &ImportOptions,
    state: &mut ImportState,
) -> Result<()> {
    if state.is_started {
        ensure!(
            !state.is_tracking_incomplete,
            "the import was interrupted before all owners recorded the writes since its start; delete {} to \
             start a new import, which would replace the writes since the first start",
            options.state_file.display()
        );
        if !state.has_inputs() {
            eprintln!("Resuming before the first row. The writes since the first start are kept.");
        }
        return Ok(());
    }
    state.is_tracking_incomplete = true;
    state.save_progress()?;
    tracker
        .begin_write_tracking(
            state.id.get_tracked_job_id(),
            options.process_start_time,
            options.undo_flushall,
        )
        .context(
            "nothing was imported; a new import would replace the writes before its own start, and \
         with --replace-concurrent-writes also later ones",
        )?;
    state.is_tracking_incomplete = false;
    state.save_progress()
}

fn send_files(
    options: &ImportOptions,
    target: &Target,
    sender: &mut Sender<'_>,
    state: &mut ImportState,
) -> Result<()> {
    let files = open_inputs(options, target)?;
    expired_rows::refuse_expiring_overlap(&files)?;
    // Verifying the files can take hours, so the cluster's time is read afterwards.
    let is_resumed = state.has_inputs();
    if !is_resumed {
        state.id.start_ms = sender.fetch_unix_ms()?;
    }
    state.check_inputs(&files)?;
    state.check_generations(&sender.owners, options)?;
    if !options.accept_lost_deletes {
        let source_time_ms = files.iter().map(|file| file.source_time_ms).min().unwrap_or(0);
        source_time::check_source_time(
            &sender.owners,
            state.get_namespace_count(),
            source_time_ms,
            &source_time::list_source_batches(&files),
        )?;
    }
    if options.overwrites_in_job() {
        let get_options = |_| (0, "ACCEPTLOST", "OVERWRITE");
        branches::check_option_support(
            &sender.owners,
            state.get_namespace_count(),
            "OVERWRITE",
            get_options,
        )?;
    }
    let slot_map = SlotMap::new(state.get_namespace_count());
    let unverified_namespaces = branches::check_branches(
        &sender.owners,
        state.get_namespace_count(),
        &files,
        options.accept_lost_deletes,
    )?;
    let progress = ProgressBar::new(files.iter().map(|file| file.content_length).sum())
        .with_style(ProgressStyle::with_template("{wide_bar} {percent}% {msg} ETA {eta}")?);
    if is_resumed {
        progress.suspend(|| eprintln!("Resuming after {} rows.", state.summary.row_count));
    }

    let mut skipped_count = state.chunk_count;
    let result =
        read_chunks(options, &files, state.id, state.restore_before_ms, None, |mut chunk| {
            if let Some(count) = skipped_count.checked_sub(1) {
                skipped_count = count;
                return Ok(());
            }
            let mut bad_rows = std::mem::take(&mut chunk.bad_rows);
            let is_within_limit =
                state.summary.bad_row_count + bad_rows.len() as u64 <= options.max_bad_rows;
            if is_within_limit {
                state.save_progress()?;
                // A split saves the state, whose summary must count only complete chunks.
                let mut summary = ImportSummary::default();
                let result = sender.send_chunk(&chunk, &mut summary, Some(state));
                print_withheld_rows(std::mem::take(&mut sender.withheld_rows), &files, &progress);
                let mut refused_rows = result?;
                state.summary.add_counts(summary);
                state.summary.has_uncertain_deletes |=
                    (std::mem::take(&mut sender.slots_with_deletions).iter())
                        .any(|slot| unverified_namespaces.contains(&slot_map.get_namespace(*slot)));
                state.split_transactions.clear();
                bad_rows.append(&mut refused_rows);
            }
            print_bad_rows(&mut bad_rows, options, &files, &progress);
            ensure!(
                is_within_limit,
                "more than --max-bad-rows {} rows are bad",
                options.max_bad_rows
            );
            state.summary.bad_row_count += bad_rows.len() as u64;
            state.chunk_count += 1;
            progress.set_position(chunk.input_offset);
            progress.set_message(format!("{} rows", state.summary.row_count));
            Ok(())
        });
    progress.finish_and_clear();
    result.and_then(|()| state.check_generations(&sender.owners, options))
}
