//! The disks of `cache_dir` and `extra_cache_dirs`.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use tierkv_cache::{Disk, DiskSet, LocalDisk, ReadMethod, identify_location};

use crate::cli::options::ServeOptions;

const MAX_EXTRA_DIRECTORY_COUNT: usize = 31;

impl ServeOptions {
    fn list_extra_directories(&self) -> impl Iterator<Item = &Path> {
        let paths = self.extra_cache_dirs.iter().flat_map(|paths| paths.split(','));
        paths.map(str::trim).filter(|path| !path.is_empty()).map(Path::new)
    }

    /// Returns a nonzero hash of the paths and mount points of all cache directories.
    pub(super) fn identify_cache_location(&self) -> Result<u64> {
        ensure!(
            self.list_extra_directories().count() <= MAX_EXTRA_DIRECTORY_COUNT,
            "extra_cache_dirs has more than {MAX_EXTRA_DIRECTORY_COUNT} entries"
        );
        let mut locations =
            BTreeSet::from([identify_location(&self.cache_dir).context("invalid cache_dir")?]);
        for path in self.list_extra_directories() {
            ensure!(
                locations.insert(identify_location(path).context("invalid extra_cache_dirs")?),
                "extra_cache_dirs repeats the directory {}",
                path.display()
            );
        }
        Ok(locations.into_iter().fold(0, u64::wrapping_add).max(1))
    }

    pub(super) fn create_cache_disk(&self, read_method: ReadMethod) -> Arc<dyn Disk> {
        let create_disk = |path: &Path| LocalDisk::new(path, read_method) as Arc<dyn Disk>;
        let extra_disks = self.list_extra_directories().map(create_disk).collect();
        DiskSet::combine_disks(create_disk(&self.cache_dir), extra_disks)
    }
}
