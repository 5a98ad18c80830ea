//! Reads and changes the levels of rows by position. RAM holds no positions, so both read the disk.

use std::io;

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tierkv_format::Position;
use tierkv_runtime::yield_if_due;

use super::device::{Device, ReadClass};
use super::file::CacheFile;
use super::item::Item;
use super::level::COLD_HEAT;
use super::segment::Segment;
use crate::disk::PAGE_BYTES;

/// Reading and decoding this much of a position list costs as much CPU time as one random read.
const LIST_BYTES_PER_READ: usize = 2 * PAGE_BYTES;
const CONCURRENT_READ_COUNT: usize = 8;

/// Returns the position and the level of each cached row of `segment`, by position. A row that is
/// in both the extract and the log appears once, with its higher level.
pub(super) async fn list_levels(
    device: &Device,
    segment: &Segment,
) -> io::Result<Vec<(Position, u8)>> {
    let mut recent_rows = segment.list_pending_levels();
    let Some(file) = segment.load_file(device, ReadClass::Background).await? else {
        return Ok(recent_rows);
    };
    let log = file.load_log(device, ReadClass::Background).await?;
    let list = file.read_position_list(device).await?;
    let levels = file.levels.copy_levels();
    let get_level = |ordinal| levels.get(ordinal).unwrap_or(COLD_HEAT);
    recent_rows.extend(
        (log.lock().iter_entries().filter(|entry| !entry.is_absence()))
            .map(|entry| (entry.position, get_level(entry.ordinal))),
    );
    if list.is_none() {
        let visit = |ordinal, item: Item<'_>| {
            if let Item::Row(record) = item {
                recent_rows.push((record.get_position(), get_level(ordinal)));
            }
        };
        file.scan_items(device, &mut file.create_decoder(), 0..file.index.get_page_count(), visit)
            .await?;
    }
    recent_rows.sort();
    let (mut rows, mut recent_rows) = (Vec::new(), recent_rows.into_iter().peekable());
    for row in list.unwrap_or_default().iter_rows() {
        while let Some(recent_row) = recent_rows.next_if(|(position, _)| *position < row.position) {
            push_row(&mut rows, recent_row);
        }
        push_row(&mut rows, (row.position, get_level(row.ordinal)));
        yield_if_due(0).await;
    }
    recent_rows.for_each(|row| push_row(&mut rows, row));
    Ok(rows)
}

#[inline]
fn push_row(rows: &mut Vec<(Position, u8)>, (position, level): (Position, u8)) {
    match rows.last_mut() {
        Some((last_position, last_level)) if *last_position == position => {
            *last_level = level.max(*last_level);
        }
        _ => rows.push((position, level)),
    }
}

/// Passes the index in `positions` and the level of each cached row at one of them to `update`, and
/// stores the result. `positions` are sorted.
pub(super) async fn update_levels(
    device: &Device,
    segment: &Segment,
    positions: &[Position],
    mut update: impl FnMut(usize, u8) -> u8 + Send,
) -> io::Result<()> {
    let _levels_guard = segment.lock_levels().await;
    segment.update_pending_levels(positions, &mut update);
    update_file_levels(device, segment, positions, update).await
}

/// Like [`update_levels`], without the pending rows. The caller holds the lock of the levels.
pub(super) async fn update_file_levels(
    device: &Device,
    segment: &Segment,
    positions: &[Position],
    mut update: impl FnMut(usize, u8) -> u8 + Send,
) -> io::Result<()> {
    let Some(file) = segment.load_file(device, ReadClass::Background).await? else { return Ok(()) };
    let log = file.load_log(device, ReadClass::Background).await?;
    if file.get_log_entry_count() > 0 {
        for (index, position) in positions.iter().enumerate() {
            for entry in log.lock().find_entries(*position).filter(|entry| !entry.is_absence()) {
                file.levels.update_level(entry.ordinal, entry.get_item_bytes(), |level| {
                    update(index, level)
                });
            }
            yield_if_due(0).await;
        }
    }
    let max_list_bytes = positions.len() * LIST_BYTES_PER_READ;
    if file.get_extract_bytes() > 0
        && file.get_position_list_bytes().is_some_and(|list_bytes| list_bytes <= max_list_bytes)
        && let Some(list) =
            file.read_position_list(device).await?.filter(|list| !list.lengths.is_empty())
    {
        let mut index = 0;
        for row in list.iter_rows() {
            index +=
                positions[index..].iter().take_while(|position| **position < row.position).count();
            let Some(position) = positions.get(index) else { break };
            if *position == row.position {
                file.levels.update_level(row.ordinal, row.item_bytes, |level| update(index, level));
            }
            yield_if_due(0).await;
        }
        return Ok(());
    }
    update_by_page(device, &file, positions, update).await
}

async fn update_by_page(
    device: &Device,
    file: &CacheFile,
    positions: &[Position],
    update: impl FnMut(usize, u8) -> u8 + Send,
) -> io::Result<()> {
    let update = &Mutex::new(update);
    let update_row = |index: usize| async move {
        let position = positions[index];
        let visit = |ordinal, item: Item<'_>| {
            if matches!(item, Item::Row(record) if record.get_position() == position) {
                let item_bytes = item.get_encoded_length();
                file.levels.update_level(ordinal, item_bytes, |level| update.lock()(index, level));
            }
        };
        let pages = file.index.find_pages(position, position);
        file.read_items(device, pages, ReadClass::Background, visit).await?;
        yield_if_due(PAGE_BYTES).await;
        Ok(())
    };
    stream::iter(0..positions.len())
        .map(Ok)
        .try_for_each_concurrent(CONCURRENT_READ_COUNT, update_row)
        .await
}
