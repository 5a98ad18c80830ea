//! The Parquet layout of an export: one row for each key.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::{BinaryBuilder, UInt64Builder};
use arrow_array::cast::AsArray;
use arrow_array::types::UInt64Type;
use arrow_array::{Array, ArrayRef, BinaryArray, ListArray, RecordBatch, StructArray, UInt64Array};
use arrow_schema::{DataType, Field};
use tierkv_format::hash::{HashEntry, HashView};
use tierkv_format::{Record, RecordKind};

/// The file metadata that marks an export. Its value is the layout's version.
pub const VERSION_KEY: &str = "tierkv.export";
/// The columns are those of version 1. An importer that reads only that version must refuse the
/// files, because it ignores the export's source time or its store location.
pub const VERSION: &str = "2";
pub const READABLE_VERSIONS: [&str; 2] = ["1", VERSION];

/// One exported key. A string has a `value`, and a hash has `fields`.
pub struct SnapshotRow<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub fields: Vec<HashEntry<'a>>,
    pub expiry_ms: Option<u64>,
}

pub fn encode_records(records: &[Record]) -> Result<RecordBatch> {
    let (mut names, mut values, mut field_expiries) =
        (BinaryBuilder::new(), BinaryBuilder::new(), UInt64Builder::new());
    let mut field_counts = Vec::new();
    for record in records {
        let is_hash = record.get_kind() == RecordKind::Hash;
        let hash = if is_hash { HashView::parse(record.get_value())? } else { HashView::default() };
        field_counts.push(hash.get_field_count());
        for entry in hash.iter() {
            let entry = entry?;
            names.append_value(entry.field);
            values.append_value(entry.value);
            field_expiries.append_option(entry.expiry_ms);
        }
    }
    let entries = StructArray::from(RecordBatch::try_from_iter_with_nullable([
        ("name", Arc::new(names.finish()) as ArrayRef, false),
        ("value", Arc::new(values.finish()), false),
        ("expires_at_ms", Arc::new(field_expiries.finish()), true),
    ])?);
    let entry_field =
        Arc::new(Field::new_list_field(DataType::Struct(entries.fields().clone()), false));
    let fields = ListArray::try_new(
        entry_field,
        arrow_buffer::OffsetBuffer::from_lengths(field_counts),
        Arc::new(entries),
        None,
    )?;

    let keys = BinaryArray::from_iter_values(records.iter().map(|record| record.get_key().bytes));
    let strings = records
        .iter()
        .map(|record| (record.get_kind() == RecordKind::String).then(|| record.get_value()));
    let expiries = records.iter().map(|record| record.view().get_expiry_ms());
    Ok(RecordBatch::try_from_iter_with_nullable([
        ("key", Arc::new(keys) as ArrayRef, false),
        ("value", Arc::new(strings.collect::<BinaryArray>()), true),
        ("fields", Arc::new(fields), false),
        ("expires_at_ms", Arc::new(expiries.collect::<UInt64Array>()), true),
    ])?)
}

pub fn decode_rows(batch: &RecordBatch) -> Result<impl Iterator<Item = SnapshotRow<'_>>> {
    let decode = || {
        let keys = batch.column_by_name("key")?.as_binary_opt::<i32>()?;
        let strings = batch.column_by_name("value")?.as_binary_opt::<i32>()?;
        let expiries = batch.column_by_name("expires_at_ms")?.as_primitive_opt::<UInt64Type>()?;
        let fields = batch.column_by_name("fields")?.as_list_opt::<i32>()?;
        let entries = fields.values().as_struct_opt()?;
        let names = entries.column_by_name("name")?.as_binary_opt::<i32>()?;
        let values = entries.column_by_name("value")?.as_binary_opt::<i32>()?;
        let field_expiries =
            entries.column_by_name("expires_at_ms")?.as_primitive_opt::<UInt64Type>()?;
        let get_entry = move |index: usize| HashEntry {
            field: names.value(index),
            value: values.value(index),
            expiry_ms: field_expiries.is_valid(index).then(|| field_expiries.value(index)),
        };
        Some((0..batch.num_rows()).map(move |row| {
            SnapshotRow {
                key: keys.value(row),
                value: strings.is_valid(row).then(|| strings.value(row)),
                fields: (fields.offsets()[row] as usize..fields.offsets()[row + 1] as usize)
                    .map(get_entry)
                    .collect(),
                expiry_ms: expiries.is_valid(row).then(|| expiries.value(row)),
            }
        }))
    };
    decode()
        .context("the columns of the export have other names or types than `tierkv export` writes")
}
