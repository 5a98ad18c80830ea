//! The options of `tierkv import --bulk`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::value_parser;
use tierkv_format::NamespaceId;

const MAX_DEFAULT_THREAD_COUNT: usize = 8;

#[derive(Clone, Debug, clap::Args)]
pub struct BulkOptions {
    /// Number of machines that run this command on the same files, each for its own namespaces
    #[arg(long, value_name = "COUNT", default_value_t = 1, requires = "bulk", requires = "shard_index", value_parser = value_parser!(u16).range(1..))]
    shard_count: u16,
    /// Index of this machine among them, from 0
    #[arg(long, value_name = "INDEX", requires = "bulk")]
    shard_index: Option<u16>,
    /// Namespaces that are built at once, each in up to 400 MiB [default: the cores, at most 8]
    #[arg(long = "threads", value_name = "COUNT", requires = "bulk", value_parser = value_parser!(u16).range(1..=256))]
    thread_count: Option<u16>,
    /// Memory for sorting. Further rows go to --sort-directory
    #[arg(long, value_name = "SIZE", default_value = "1GiB", requires = "bulk", value_parser = parse_sort_memory)]
    pub(super) sort_memory: ByteSize,
    /// Directory with space for twice this machine's rows, uncompressed [default: TMPDIR]
    #[arg(long, value_name = "DIR", requires = "bulk")]
    sort_directory: Option<PathBuf>,
    /// End an unfinished bulk import that blocks this one
    #[arg(long, requires = "bulk")]
    pub(super) abort_other_import: bool,
}

fn parse_sort_memory(text: &str) -> Result<ByteSize, &'static str> {
    let size = text.parse().ok().filter(|size| *size >= ByteSize::mib(1));
    size.ok_or("expected a size of at least 1MiB, such as 4GiB")
}

impl BulkOptions {
    /// Returns the index and the count.
    pub(super) fn get_shard(&self) -> (u16, u16) {
        (self.shard_index.unwrap_or(0), self.shard_count)
    }

    pub(super) fn list_namespaces(&self, namespace_count: u16) -> Result<Vec<NamespaceId>> {
        let (index, count) = self.get_shard();
        ensure!(index < count, "--shard-index {index} must be below --shard-count {count}");
        ensure!(
            count <= namespace_count,
            "--shard-count {count} exceeds the cluster's {namespace_count} namespaces"
        );
        Ok((index..namespace_count).step_by(count.into()).collect())
    }

    pub(super) fn get_thread_count(&self) -> usize {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        self.thread_count.map_or(core_count.min(MAX_DEFAULT_THREAD_COUNT), usize::from)
    }

    pub(super) fn get_temporary_directory(&self) -> Result<PathBuf> {
        let directory = self.sort_directory.clone().unwrap_or_else(std::env::temp_dir);
        tempfile::tempfile_in(&directory)
            .with_context(|| format!("cannot write to --sort-directory {}", directory.display()))?;
        Ok(directory)
    }
}
