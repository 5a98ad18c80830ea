//! Writing the published state of each namespace, or a snapshot, to Parquet files.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_engine::{EngineConfig, LogReader, read_cluster_record, read_head, retry_read};
use tierkv_format::ledger::LedgerKey;
use tierkv_format::{ClusterRecord, NamespaceId, Record};
use tierkv_runtime::{Env, MemoryPool, TaskClass};
use tierkv_store::{Priority, Store};
use tierkv_tree::{TreeConfig, TreeContext};
use tokio::sync::Semaphore;

use crate::export_manifest::{ExportManifest, ExportedFile};
use crate::export_output::{ExportOutput, OutputFile};
use crate::export_run::ExportRun;
use crate::export_scan::{NamespaceScan, ScanState};
use crate::snapshot_file::{COLLECTIONS_VERSION, VERSION, VERSION_KEY, encode_records};

/// A namespace takes one permit for each [`PERMIT_BYTES`] of its records, up to [`MAX_PERMIT_COUNT`].
/// Small ones mostly wait for round trips, and large ones hold a row group in memory.
const TOTAL_PERMIT_COUNT: usize = 128;
const MAX_PERMIT_COUNT: u64 = 16;
const PERMIT_BYTES: u64 = 4 << 20;
const DATE_RESOLUTION: Duration = Duration::from_secs(1);
const ROW_GROUP_BYTES: usize = 64 << 20;

#[derive(Clone, Default)]
pub struct ExportOptions {
    /// `None` selects the current state.
    pub snapshot_id: Option<u64>,
    pub prefix: Vec<u8>,
    /// Exports a snapshot although the ledger may lack an ERASE that follows it.
    pub accepts_lost_deletes: bool,
}

#[derive(Clone, Copy, Default)]
pub struct ExportSummary {
    pub key_count: u64,
    /// The keys of the snapshot that are omitted, because they were erased since.
    pub erased_key_count: u64,
}

/// Exports all namespaces to `output`. A snapshot needs `ledger_key` if that is kept outside the bucket.
/// `report_progress` gets the namespace count after each namespace.
pub async fn export_cluster(
    env: Env,
    store: Store,
    output: ExportOutput,
    options: ExportOptions,
    ledger_key: Option<LedgerKey>,
    mut report_progress: impl FnMut(u16),
) -> Result<ExportSummary> {
    let cluster = retry_read(|| read_cluster_record(&store)).await?;
    let ClusterRecord { cluster_id, namespace_count, .. } = cluster;
    if options.snapshot_id.is_some() {
        EngineConfig { ledger_key, ..EngineConfig::default() }.check_ledger_key(&cluster)?;
    }
    let ledger_key = ledger_key.unwrap_or_else(|| LedgerKey::from_secret(&cluster.secret));
    let mut manifest = ExportManifest {
        cluster_id: format!("{cluster_id:016x}"),
        store_location: Some(store.get_location()),
        source_time_ms: read_source_time_ms(&store).await?,
        files: BTreeMap::new(),
    };
    let run =
        ExportRun::start(output, env.next_u64()).await.context("cannot export to --output")?;
    let metadata_cache = MetadataCache::new(&env, 64 << 20);
    let context = TreeContext::new(
        env.clone(),
        store,
        metadata_cache,
        DiskCache::disabled(),
        MemoryPool::new(1 << 30),
        TreeConfig::default(),
    );
    let reader = Arc::new(LogReader::for_many_namespaces(&context.store, Priority::Commit));
    let (run, permits) = (Arc::new(run), Arc::new(Semaphore::new(TOTAL_PERMIT_COUNT)));
    let start_export = |namespace| {
        let (context, reader, run, options, permits) =
            (context.clone(), reader.clone(), run.clone(), options.clone(), permits.clone());
        env.spawn(TaskClass::Background, async move {
            let directory = run.output.get_temporary_directory();
            let scan = NamespaceScan { context, reader, namespace, directory, options, ledger_key };
            export_namespace(&scan, &run, &permits)
                .await
                .with_context(|| format!("cannot export namespace {namespace}"))
        })
    };
    let namespaces = (0..namespace_count).take_while(|_| !run.is_replaced());
    let mut exports =
        stream::iter(namespaces).map(start_export).buffer_unordered(TOTAL_PERMIT_COUNT);
    let mut summary = ExportSummary::default();
    while let Some(result) = exports.next().await {
        let (files, state) = match result {
            // The other namespaces must still delete the files that they are uploading.
            Err(_) if run.is_replaced() => continue,
            result => result?,
        };
        summary.key_count += files.values().map(|file| file.row_count).sum::<u64>();
        summary.erased_key_count += state.erased_key_count;
        let start_ms = state.barrier.map_or(u64::MAX, |barrier| barrier.start_ms);
        manifest.source_time_ms = manifest.source_time_ms.min(start_ms);
        manifest.files.extend(files);
        report_progress(namespace_count);
    }
    run.finish(manifest.to_bytes()?).await?;
    Ok(summary)
}

/// Returns a time that neither this machine's clock nor the store's is behind.
async fn read_source_time_ms(store: &Store) -> Result<u64> {
    let time_ms = store.read_validated_time_ms().await?;
    // A date is rounded down. Without the wait, a restore would drop keys that were rewritten before the export.
    tokio::time::sleep(DATE_RESOLUTION).await;
    Ok(time_ms.min(store.read_clock().await?.unix_ms))
}

async fn export_namespace(
    scan: &NamespaceScan,
    run: &ExportRun,
    permits: &Semaphore,
) -> Result<(BTreeMap<String, ExportedFile>, ScanState)> {
    let head = retry_read(|| read_head(&scan.context.store, scan.namespace)).await?;
    let parts = head.manifest.tree.runs.iter().flat_map(|run| &run.parts);
    let permit_count = parts.map(|part| part.summary.record_bytes).sum::<u64>() / PERMIT_BYTES + 1;
    drop(head);
    let _permit = permits.acquire_many(permit_count.min(MAX_PERMIT_COUNT) as u32).await?;
    let mut writer = NamespaceWriter {
        run,
        namespace: scan.namespace,
        writer: None,
        row_count: 0,
        has_collection: false,
        files: BTreeMap::new(),
    };
    writer.write_records(&[]).await?;
    let state = scan.copy_records(&mut writer).await?;
    writer.finish_file().await?;
    writer.files.values_mut().for_each(|file| file.snapshot = Some(state.oldest));
    Ok((writer.files, state))
}

/// Writes the files of one namespace.
pub struct NamespaceWriter<'a> {
    run: &'a ExportRun,
    namespace: NamespaceId,
    /// The unfinished file, which the next two fields describe.
    writer: Option<ArrowWriter<OutputFile>>,
    row_count: u64,
    has_collection: bool,
    files: BTreeMap<String, ExportedFile>,
}

impl NamespaceWriter<'_> {
    pub async fn write_records(&mut self, records: &[Record]) -> Result<()> {
        let batch = encode_records(records)?;
        let writer = match &mut self.writer {
            Some(writer) => writer,
            None => {
                let properties = WriterProperties::builder()
                    .set_compression(Compression::SNAPPY)
                    .set_statistics_enabled(EnabledStatistics::None);
                self.writer.insert(ArrowWriter::try_new(
                    self.run.output.create_file()?,
                    batch.schema(),
                    Some(properties.build()),
                )?)
            }
        };
        writer.write(&batch)?;
        if writer.memory_size() > ROW_GROUP_BYTES {
            writer.flush()?;
        }
        self.has_collection |= records.iter().any(|record| record.get_kind().is_collection());
        self.row_count += records.len() as u64;
        if writer.bytes_written() + writer.in_progress_size()
            >= self.run.output.get_max_file_bytes()
        {
            self.finish_file().await?;
        }
        Ok(())
    }

    async fn finish_file(&mut self) -> Result<()> {
        let Some(mut writer) = self.writer.take() else { return Ok(()) };
        let version =
            if std::mem::take(&mut self.has_collection) { COLLECTIONS_VERSION } else { VERSION };
        writer.append_key_value_metadata(KeyValue::new(VERSION_KEY.into(), version.to_owned()));
        let output = writer.into_inner()?;
        let file = ExportedFile {
            length: output.hasher.count(),
            blake3: output.hasher.finalize().to_string(),
            row_count: std::mem::take(&mut self.row_count),
            snapshot: None,
        };
        let name = self.run.save_file(self.namespace, self.files.len(), output).await?;
        self.files.insert(name, file);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use tierkv_store::MemoryBackend;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn source_time_of_a_fast_clock_precedes_the_first_read() {
        let (env, backend) = (Env::for_test(1), MemoryBackend::new(1));
        let store = backend.create_store(&env);
        for lead_ms in (0..1500).step_by(70) {
            tokio::time::sleep(Duration::from_millis(130)).await;
            backend.set_clock_offset_ms(-(lead_ms as i64));
            let start_ms = env.get_unix_ms() - lead_ms;
            let source_time_ms = read_source_time_ms(&store).await.unwrap();
            assert!(
                (start_ms..=env.get_unix_ms() - lead_ms).contains(&source_time_ms),
                "lead of {lead_ms} ms"
            );
        }
    }
}
