//! Keys that return `CORRUPT` although every object is intact, because an edit could not be replayed.

use anyhow::Result;
use bytes::Bytes;
use tierkv_format::edit::is_lost_edit;
use tierkv_format::segment::{BlockRecords, decode_blocks};
use tierkv_format::{Key, OwnedKey, Record, SegmentInfo};
use tierkv_tree::Tree;

/// Returns the keys of the lost edits in `bytes`, the intact object of `table`.
pub(crate) fn list_lost_edits(table: &SegmentInfo, bytes: &Bytes) -> Result<Vec<OwnedKey>> {
    let blocks = decode_blocks(table.id, &table.get_data_extent(), bytes)?.blocks;
    let records = BlockRecords::new(&blocks).filter(|record| is_lost_edit(*record));
    Ok(records.map(|record| record.get_key().to_owned_key()).collect())
}

/// Returns whether the newest version of `key` is a lost edit. `logged_records` are the newest ones of
/// the logs above `tree`, in record order.
pub(crate) async fn is_newest_version_lost(
    tree: &Tree,
    logged_records: &[Record],
    key: Key<'_>,
) -> Result<bool, tierkv_tree::ReadError> {
    if let Ok(index) = logged_records.binary_search_by(|record| record.get_key().cmp(&key)) {
        return Ok(is_lost_edit(logged_records[index].view()));
    }
    let records = tree.find_first_records(&[key]).await?;
    Ok(records.iter().flatten().any(|record| is_lost_edit(record.view())))
}
