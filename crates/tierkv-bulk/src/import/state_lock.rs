//! Keeps two imports from sharing a state file and the copies of their sources.

use std::ffi::OsString;
use std::fs::{File, TryLockError};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use anyhow::{Context, Result, bail};

use super::options::ImportOptions;

/// An exclusive lock on a hidden file beside the state file. The file is removed on drop.
pub struct StateLock {
    path: PathBuf,
    _file: File,
}

impl StateLock {
    pub fn acquire(ImportOptions { state_file, .. }: &ImportOptions) -> Result<Self> {
        let name = state_file.file_name().context("--state-file does not name a file")?;
        let path =
            state_file.with_file_name(OsString::from_iter([".".as_ref(), name, ".lock".as_ref()]));
        let describe_failure = || format!("cannot lock --state-file {}", state_file.display());
        let file =
            File::options().append(true).create(true).open(&path).with_context(describe_failure)?;
        match file.try_lock() {
            // Without a link, the previous holder has removed the file since it was opened.
            Ok(()) if file.metadata()?.nlink() > 0 => Ok(Self { path, _file: file }),
            Err(TryLockError::Error(error)) => Err(error).with_context(describe_failure),
            _ => bail!(
                "another import is using {}; wait for it, or pass another --state-file",
                state_file.display()
            ),
        }
    }
}

impl Drop for StateLock {
    fn drop(&mut self) {
        // A file that remains blocks no import.
        let _ = std::fs::remove_file(&self.path);
    }
}
