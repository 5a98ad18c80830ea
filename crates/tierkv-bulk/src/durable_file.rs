//! Replacing a file atomically and durably.

use std::path::Path;

use anyhow::{Context, Result};

pub fn write_durably(path: &Path, bytes: &[u8]) -> Result<()> {
    let path = std::path::absolute(path)?;
    let directory = path.parent().context("it has no directory")?;
    let file = tempfile::NamedTempFile::new_in(directory)?;
    std::fs::write(&file, bytes)?;
    file.as_file().sync_all()?;
    file.persist(&path)?;
    Ok(std::fs::File::open(directory)?.sync_all()?)
}
