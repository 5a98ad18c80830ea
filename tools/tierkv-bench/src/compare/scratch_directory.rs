//! Temporary directories. They hold gigabytes, often in RAM, so each run removes those of killed runs.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use anyhow::Context;
use tempfile::{NamedTempFile, TempDir};

const PREFIX: &str = "tierkv-bench-";
/// Marks a directory as a run's, and is locked while that run lasts.
const LOCK_FILE_NAME: &str = "benchmark.lock";

pub struct ScratchDirectory {
    directory: TempDir,
    _lock_file: File,
}

impl ScratchDirectory {
    pub fn create(parent: &Path) -> anyhow::Result<Self> {
        let create = || -> io::Result<Self> {
            remove_abandoned_directories(parent)?;
            let directory = TempDir::with_prefix_in(PREFIX, parent)?;
            // The file is locked before it gets its name, so that no other run finds it unlocked.
            let file = NamedTempFile::new_in(&directory)?;
            file.as_file().lock()?;
            Ok(Self { _lock_file: file.persist(directory.path().join(LOCK_FILE_NAME))?, directory })
        };
        create().with_context(|| format!("cannot create a directory in {}", parent.display()))
    }

    pub fn path(&self) -> &Path {
        self.directory.path()
    }
}

fn remove_abandoned_directories(parent: &Path) -> io::Result<()> {
    for entry in fs::read_dir(parent)?.flatten() {
        if entry.file_name().to_string_lossy().starts_with(PREFIX)
            && File::open(entry.path().join(LOCK_FILE_NAME))
                .is_ok_and(|file| file.try_lock().is_ok())
        {
            // It fails for another user's directory, which is not this run's concern.
            fs::remove_dir_all(entry.path()).ok();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_directories_of_ended_runs_are_removed() {
        let parent = tempfile::tempdir().unwrap();
        let running = ScratchDirectory::create(parent.path()).unwrap();
        let [abandoned, unrelated] =
            ["a", "b"].map(|name| parent.path().join(format!("{PREFIX}{name}")));
        [&abandoned, &unrelated].into_iter().try_for_each(fs::create_dir).unwrap();
        fs::write(abandoned.join(LOCK_FILE_NAME), "").unwrap();
        ScratchDirectory::create(parent.path()).unwrap();
        assert!(running.path().exists() && unrelated.exists() && !abandoned.exists());
    }
}
