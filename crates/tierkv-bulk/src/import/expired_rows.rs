//! Keeping an earlier row from outliving the last row of its key. An expired row writes nothing, because
//! its key's TTL may have been renewed, and an import without `--bulk` does not remember its keys.

use anyhow::{Context, Result, ensure};

use super::inputs::InputFile;
use super::parquet_source::has_expiring_row;

/// Fails if an export with an expiring row follows the files of another source. That row can expire
/// during the import. The keys of one export are distinct, and the rows of tables expire together.
pub fn refuse_expiring_overlap(files: &[InputFile]) -> Result<()> {
    let is_of_first_export =
        |file: &&InputFile| file.is_export && file.path.parent() == files[0].path.parent();
    for file in files.iter().skip_while(is_of_first_export).filter(|file| file.is_export) {
        let path = file.path.display();
        ensure!(
            !has_expiring_row(file).with_context(|| format!("cannot import {path}"))?,
            "{path} is an export with expiring rows and follows another source, whose rows would remain \
             for the keys that have expired; import only the newest export, or pass --bulk and --source-time"
        );
    }
    Ok(())
}
