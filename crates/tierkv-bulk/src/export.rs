//! Writing each namespace's published state to a Parquet file.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use tierkv_cache::{DiskCache, MetadataCache};
use tierkv_engine::{LogReader, read_cluster_record};
use tierkv_format::{ClusterRecord, NamespaceId, Record};
use tierkv_runtime::{Env, MemoryPool, TaskClass};
use tierkv_store::{Priority, Store};
use tierkv_tree::{TreeConfig, TreeContext};

use crate::export_manifest::{ExportManifest, ExportedFile, INCOMPLETE_MARKER};
use crate::export_scan::NamespaceScan;
use crate::snapshot_file::{COLLECTIONS_VERSION, VERSION, VERSION_KEY, encode_records};

const NAMESPACE_CONCURRENCY: usize = 8;
const DATE_RESOLUTION: Duration = Duration::from_secs(1);
const ROW_GROUP_BYTES: usize = 64 << 20;

/// Exports all namespaces to `output_directory`, and returns the number of keys.
pub async fn export_cluster(env: Env, store: Store, output_directory: &Path) -> Result<u64> {
    let ClusterRecord { cluster_id, namespace_count, .. } = read_cluster_record(&store).await?;
    let (source_time_ms, store_location) =
        (read_source_time_ms(&store).await?, Some(store.get_location()));
    let marker = output_directory.join(INCOMPLETE_MARKER);
    let prepare_directory = || {
        std::fs::create_dir_all(output_directory)?;
        ensure!(output_directory.read_dir()?.next().is_none(), "it is not empty");
        Ok(std::fs::write(&marker, "")?)
    };
    prepare_directory()
        .with_context(|| format!("cannot export to {}", output_directory.display()))?;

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
    let progress = ProgressBar::new(namespace_count.into());
    let start_export = |namespace| {
        let (context, output_directory) = (context.clone(), output_directory.to_owned());
        let reader = reader.clone();
        env.spawn(TaskClass::Background, async move {
            let name = format!("namespace-{namespace:05}.parquet");
            let file =
                export_namespace(&context, &reader, namespace, &output_directory.join(&name))
                    .await
                    .with_context(|| format!("cannot export namespace {namespace}"))?;
            anyhow::Ok((name, file))
        })
    };
    let files = (stream::iter(0..namespace_count)
        .map(start_export)
        .buffer_unordered(NAMESPACE_CONCURRENCY))
    .inspect(|_| progress.inc(1))
    .try_collect()
    .await?;
    progress.finish_and_clear();
    let manifest = ExportManifest {
        cluster_id: format!("{cluster_id:016x}"),
        store_location,
        source_time_ms,
        files,
    };
    manifest.write_to_directory(output_directory)?;
    std::fs::remove_file(marker)?;
    std::fs::File::open(output_directory)?.sync_all()?;
    Ok(manifest.files.values().map(|file| file.row_count).sum())
}

/// Returns a time that neither this machine's clock nor the store's is behind.
async fn read_source_time_ms(store: &Store) -> Result<u64> {
    let time_ms = store.read_validated_time_ms().await?;
    // A date is rounded down. Without the wait, a restore would drop keys that were rewritten before the export.
    tokio::time::sleep(DATE_RESOLUTION).await;
    Ok(time_ms.min(store.read_clock().await?.unix_ms))
}

async fn export_namespace(
    context: &Arc<TreeContext>,
    reader: &LogReader,
    namespace: NamespaceId,
    path: &Path,
) -> Result<ExportedFile> {
    let directory = path.parent().context("it has no directory")?;
    let properties = WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_statistics_enabled(EnabledStatistics::None);
    // A temporary file is readable by its owner only.
    let file = tempfile::NamedTempFile::new_in(directory)?;
    let file = HashingWriter { file, hasher: blake3::Hasher::new() };
    let mut writer =
        ArrowWriter::try_new(file, encode_records(&[])?.schema(), Some(properties.build()))?;
    let (mut key_count, mut has_collection) = (0, false);
    let write_records = |records: &[Record]| {
        writer.write(&encode_records(records)?)?;
        if writer.memory_size() > ROW_GROUP_BYTES {
            writer.flush()?;
        }
        has_collection |= records.iter().any(|record| record.get_kind().is_collection());
        key_count += records.len() as u64;
        Ok(())
    };
    let snapshot = NamespaceScan { context, reader, namespace, directory }
        .visit_records(write_records)
        .await?;
    let version = if has_collection { COLLECTIONS_VERSION } else { VERSION };
    writer.append_key_value_metadata(KeyValue::new(VERSION_KEY.into(), version.to_owned()));
    let HashingWriter { file, hasher } = writer.into_inner()?;
    file.as_file().sync_all()?;
    let length = file.persist(path)?.metadata()?.len();
    Ok(ExportedFile {
        length,
        blake3: hasher.finalize().to_string(),
        row_count: key_count,
        snapshot: Some(snapshot),
    })
}

/// Computes the checksum of the bytes on their way to the disk, so that it covers a faulty disk.
struct HashingWriter {
    file: tempfile::NamedTempFile,
    hasher: blake3::Hasher,
}

impl std::io::Write for HashingWriter {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        let length = self.file.write(bytes)?;
        self.hasher.update(&bytes[..length]);
        Ok(length)
    }

    fn flush(&mut self) -> std::io::Result<()> {
        self.file.flush()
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
