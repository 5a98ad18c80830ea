//! Refusing the files of Delta Lake, Hudi, Iceberg and Spark streaming tables, which can hold deleted rows.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

const LOG_DIRECTORY_NAMES: [&str; 3] = ["_delta_log", "_spark_metadata", ".hoodie"];

/// Fails if `path` is a table's transaction log, or a part of one.
pub fn refuse_transaction_log(path: &Path) -> Result<()> {
    ensure!(
        !path.iter().any(|name| LOG_DIRECTORY_NAMES.iter().any(|log_name| name == *log_name))
            && !path.to_string_lossy().ends_with(".metadata.json"),
        "its table has the transaction log {}, so its files may include deleted rows; \
         write the table's current rows to plain Parquet first",
        path.display()
    );
    Ok(())
}

/// Returns the directories that would hold the log of a table of which `path` is a part.
pub fn list_enclosing_log_directories(path: &Path) -> Vec<PathBuf> {
    let mut directories = Vec::new();
    for (child, parent) in path.ancestors().zip(path.ancestors().skip(1)) {
        directories.extend(LOG_DIRECTORY_NAMES.map(|name| parent.join(name)));
        directories.extend(child.ends_with("data").then(|| parent.join("metadata")));
    }
    directories
}

/// Fails if the local `path` is a part of a table.
pub fn refuse_enclosing_table(path: &Path) -> Result<()> {
    for directory in list_enclosing_log_directories(&path.canonicalize()?) {
        if directory.is_dir() {
            directory.read_dir()?.try_for_each(|entry| refuse_transaction_log(&entry?.path()))?;
        }
    }
    Ok(())
}
