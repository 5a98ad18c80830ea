//! The Parquet layout of an export: one row for each key.

use std::sync::Arc;

use anyhow::{Context, Result};
use arrow_array::builder::{BinaryBuilder, Float64Builder, UInt64Builder};
use arrow_array::cast::AsArray;
use arrow_array::types::{Float64Type, UInt64Type};
use arrow_array::{
    Array, ArrayRef, BinaryArray, Float64Array, ListArray, RecordBatch, StringArray, StructArray,
    UInt64Array,
};
use arrow_schema::{DataType, Field};
use tierkv_format::collection::{CollectionView, Entry};
use tierkv_format::hash::{HashEntry, HashView};
use tierkv_format::{Record, RecordKind};

use crate::members::{MembersError, encode_members};

/// The file metadata that marks an export. Its value is the layout's version.
pub const VERSION_KEY: &str = "tierkv.export";
/// An importer that reads only version 1 must refuse the files, because it ignores the export's source
/// time or its store location.
pub const VERSION: &str = "2";
/// The version of a file with a collection, which an importer of version 2 would take for a removal.
pub const COLLECTIONS_VERSION: &str = "3";
pub const READABLE_VERSIONS: [&str; 3] = ["1", VERSION, COLLECTIONS_VERSION];
const WRONG_COLUMNS: &str =
    "the columns of the export have other names or types than `tierkv export` writes";

/// One key. A hash has `fields`, and a string or an encoded collection has a `value`.
pub struct SnapshotRow<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    /// Applies only if there is a `value`.
    pub value_kind: RecordKind,
    pub fields: Vec<HashEntry<'a>>,
    pub expiry_ms: Option<u64>,
}

/// Returns lists of structs. Each of `columns` has a name, the values of all lists, and its nullability.
fn create_lists<const N: usize>(
    lengths: Vec<usize>,
    columns: [(&str, ArrayRef, bool); N],
) -> Result<ArrayRef> {
    let entries = StructArray::from(RecordBatch::try_from_iter_with_nullable(columns)?);
    let field = Field::new_list_field(DataType::Struct(entries.fields().clone()), false);
    let offsets = arrow_buffer::OffsetBuffer::from_lengths(lengths);
    Ok(Arc::new(ListArray::try_new(Arc::new(field), offsets, Arc::new(entries), None)?))
}

fn encode_member_column(records: &[Record]) -> Result<ArrayRef> {
    let (mut members, mut scores) = (BinaryBuilder::new(), Float64Builder::new());
    let mut member_counts = vec![0; records.len()];
    for (record, member_count) in records.iter().zip(&mut member_counts) {
        if record.get_kind().is_collection() {
            let collection = CollectionView::from_record(record.view())?;
            let has_scores = collection.get_kind() == RecordKind::SortedSet;
            *member_count = collection.get_member_count();
            for entry in collection.iter() {
                let entry = entry?;
                members.append_value(entry.bytes);
                scores.append_option(has_scores.then(|| entry.get_score()));
            }
        }
    }
    create_lists(
        member_counts,
        [("member", Arc::new(members.finish()), false), ("score", Arc::new(scores.finish()), true)],
    )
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
    let fields = create_lists(
        field_counts,
        [
            ("name", Arc::new(names.finish()), false),
            ("value", Arc::new(values.finish()), false),
            ("expires_at_ms", Arc::new(field_expiries.finish()), true),
        ],
    )?;
    let types = records.iter().map(|record| record.get_kind().get_type_name());
    let keys = BinaryArray::from_iter_values(records.iter().map(|record| record.get_key().bytes));
    let strings = records
        .iter()
        .map(|record| (record.get_kind() == RecordKind::String).then(|| record.get_value()));
    let expiries = records.iter().map(|record| record.view().get_expiry_ms());
    Ok(RecordBatch::try_from_iter_with_nullable([
        ("key", Arc::new(keys) as ArrayRef, false),
        ("value", Arc::new(strings.collect::<BinaryArray>()), true),
        ("fields", fields, false),
        ("expires_at_ms", Arc::new(expiries.collect::<UInt64Array>()), true),
        ("type", Arc::new(types.collect::<StringArray>()), false),
        ("members", encode_member_column(records)?, false),
    ])?)
}

/// The row of a collection lacks its value, which [`MemberColumns`] supplies.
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
                value_kind: RecordKind::String,
                fields: (fields.offsets()[row] as usize..fields.offsets()[row + 1] as usize)
                    .map(get_entry)
                    .collect(),
                expiry_ms: expiries.is_valid(row).then(|| expiries.value(row)),
            }
        }))
    };
    decode().context(WRONG_COLUMNS)
}

/// The columns `type` and `members`.
pub struct MemberColumns<'a> {
    types: &'a StringArray,
    offsets: &'a [i32],
    members: &'a BinaryArray,
    scores: &'a Float64Array,
}

impl<'a> MemberColumns<'a> {
    /// Returns `None` if `batch` has neither column, as in an export of release 0.2.0.
    pub fn from_batch(batch: &'a RecordBatch) -> Result<Option<Self>> {
        let (types, lists) = (batch.column_by_name("type"), batch.column_by_name("members"));
        let decode = || {
            let lists = lists?.as_list_opt::<i32>()?;
            let entries = lists.values().as_struct_opt()?;
            Some(Self {
                types: types?.as_string_opt()?,
                offsets: lists.value_offsets(),
                members: entries.column_by_name("member")?.as_binary_opt()?,
                scores: entries.column_by_name("score")?.as_primitive_opt::<Float64Type>()?,
            })
        };
        types.or(lists).map(|_| decode().context(WRONG_COLUMNS)).transpose()
    }

    /// Returns the kind and the value of `row`, which is at `row_index`, if it is a collection.
    pub fn encode_value(
        &self,
        row_index: usize,
        row: &SnapshotRow<'_>,
        seed: u32,
    ) -> Result<Option<(RecordKind, Vec<u8>)>, MembersError> {
        let name = if self.types.is_valid(row_index) { self.types.value(row_index) } else { "" };
        let indexes = self.offsets[row_index] as usize..self.offsets[row_index + 1] as usize;
        let kind = match RecordKind::from_collection_name(name.as_bytes()) {
            Some(kind) if row.value.is_none() && row.fields.is_empty() => kind,
            None if matches!(name, "string" | "hash") && indexes.is_empty() => return Ok(None),
            _ => return Err(MembersError::WrongType),
        };
        let mut entries = Vec::with_capacity(indexes.len());
        for index in indexes {
            if self.members.is_null(index)
                || (kind == RecordKind::SortedSet && self.scores.is_null(index))
            {
                return Err(MembersError::InvalidMember);
            }
            entries.push(Entry::new(kind, self.members.value(index), self.scores.value(index)));
        }
        Ok(Some((kind, encode_members(kind, seed, entries)?)))
    }
}
