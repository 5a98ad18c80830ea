//! Turning the cells of a table row into a key and a string or hash.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use tierkv_format::RecordKind;
use tierkv_format::hash::HashEntry;

use super::cell::{Cell, CellType};
use super::chunk::{ChunkBuilder, WriteMode};
use super::inputs::Partition;
use super::key::KeyBuilder;
use super::options::Mapping;
use crate::snapshot_file::SnapshotRow;

/// The role of each column. The file's columns precede those of its partition directories.
pub struct Columns {
    names: Vec<String>,
    file_column_count: usize,
    partition_values: Vec<Option<Vec<u8>>>,
    key_indexes: Vec<usize>,
    value_index: Option<usize>,
}

/// An exact match wins over one in another letter case. Errors omit `names`: in a file without a
/// header they are user data.
fn find_column(names: &[String], expected: &str, option: &str) -> Result<usize> {
    let expected = expected.trim();
    if let Some(index) = names.iter().position(|name| name == expected) {
        return Ok(index);
    }
    let mut indexes =
        (0..names.len()).filter(|index| names[*index].to_lowercase() == expected.to_lowercase());
    match (indexes.next(), indexes.next()) {
        (Some(index), None) => Ok(index),
        (Some(_), Some(_)) => {
            bail!("several columns are named {expected:?} in other letter cases; check {option}")
        }
        _ => bail!("none of the {} columns is named {expected:?}; check {option}", names.len()),
    }
}

impl Columns {
    pub fn new<'a>(
        names: impl IntoIterator<Item = &'a str>,
        partitions: &[Partition],
        mapping: &Mapping,
    ) -> Result<Self> {
        let mut names: Vec<_> = names.into_iter().map(|name| name.trim().to_owned()).collect();
        let mut seen = BTreeSet::new();
        for (index, name) in names.iter().enumerate() {
            ensure!(
                name.is_empty() || seen.insert(name),
                "column {} has the name of an earlier column",
                index + 1
            );
        }
        let (file_column_count, mut partition_values) = (names.len(), Vec::new());
        for partition in partitions {
            if !names.contains(&partition.name) {
                names.push(partition.name.clone());
                partition_values.push(partition.value.clone());
            }
        }
        let key_indexes = (mapping.key_column.iter())
            .map(|name| find_column(&names, name, "--key-column"))
            .collect::<Result<_>>()?;
        let value_index = (mapping.value_column.as_ref())
            .map(|name| find_column(&names, name, "--value-column"))
            .transpose()?;
        Ok(Self { names, file_column_count, partition_values, key_indexes, value_index })
    }

    pub fn has_names<'a>(&self, names: impl IntoIterator<Item = &'a str>) -> bool {
        names.into_iter().eq(self.names[..self.file_column_count].iter().map(String::as_str))
    }

    pub fn is_imported(&self, index: usize) -> bool {
        self.key_indexes.contains(&index) || self.value_index.is_none_or(|value| value == index)
    }
}

/// Adds the rows of tables to the chunks of one import.
pub struct RowMapper<'a> {
    pub chunks: ChunkBuilder,
    keys: KeyBuilder<'a>,
    is_replacing: bool,
    expiry_ms: Option<u64>,
}

impl<'a> RowMapper<'a> {
    pub fn new(chunks: ChunkBuilder, mapping: &'a Mapping, start_ms: u64) -> Self {
        let expiry_ms = mapping.ttl.map(|ttl| start_ms + ttl.as_millis() as u64);
        Self { chunks, keys: KeyBuilder::new(mapping), is_replacing: mapping.replace, expiry_ms }
    }

    /// Adds the row whose cells `get_file_cell` returns, with `None` for null.
    pub fn add_row<'c>(
        &mut self,
        line: u64,
        columns: &'c Columns,
        get_file_cell: impl Fn(usize) -> Option<Cell<'c>>,
    ) -> Result<()> {
        let get_cell = |index: usize| match index.checked_sub(columns.file_column_count) {
            None => get_file_cell(index),
            Some(index) => (columns.partition_values[index].as_deref())
                .map(|bytes| Cell { bytes, cell_type: CellType::Untyped }),
        };
        let key = match self.keys.build_key(columns.key_indexes.iter().copied().map(get_cell)) {
            Ok(key) => key,
            Err(cause) => return self.chunks.add_bad_row(line, cause),
        };
        let mut row = SnapshotRow {
            key,
            value: None,
            value_kind: RecordKind::String,
            fields: Vec::new(),
            expiry_ms: self.expiry_ms,
        };
        if let Some(index) = columns.value_index {
            row.value = get_cell(index).map(|cell| cell.bytes);
            return self.chunks.add_row(line, &row, WriteMode::Replace);
        }
        row.fields.reserve(columns.names.len());
        let mut null_fields = Vec::new();
        let names = columns.names.iter().map(String::as_bytes).enumerate();
        for (index, field) in names.filter(|(index, _)| !columns.key_indexes.contains(index)) {
            match (field, get_cell(index).map(|cell| cell.bytes)) {
                (b"", None | Some(b"")) => {}
                (b"", Some(_)) => {
                    let cause = format!("column {} has a value but no name", index + 1);
                    return self.chunks.add_bad_row(line, cause);
                }
                (_, Some(value)) => row.fields.push(HashEntry { field, value, expiry_ms: None }),
                (_, None) => null_fields.push(field),
            }
        }
        if row.fields.is_empty() && null_fields.is_empty() {
            return self.chunks.add_bad_row(line, "the row has a key but no other column");
        }
        let merge = WriteMode::Merge { null_fields: &null_fields };
        self.chunks.add_row(line, &row, if self.is_replacing { WriteMode::Replace } else { merge })
    }
}
