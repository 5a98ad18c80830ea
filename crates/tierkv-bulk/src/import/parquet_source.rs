//! Reading Parquet tables and exports.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow_array::RecordBatch;
use arrow_schema::{DataType, FieldRef, Fields, Schema, TimeUnit};
use parquet::arrow::arrow_reader::{
    ArrowReaderOptions, ParquetRecordBatchReader, ParquetRecordBatchReaderBuilder,
};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_schema};
use parquet::basic::{ConvertedType, LogicalType, Type};

use super::cell::Cell;
use super::chunk::{ChunkBuilder, WriteMode};
use super::columns::{Columns, RowMapper};
use super::inputs::InputFile;
use super::options::{Format, Mapping};
use super::parquet_values::{LeafType, ValueEncoder};
use crate::snapshot_file::{
    MemberColumns, READABLE_VERSIONS, SnapshotRow, VERSION_KEY, decode_rows,
};

/// With rows of up to 16 MiB, this keeps a batch within Arrow's 32-bit offsets.
const BATCH_ROW_COUNT: usize = 96;

type ReaderBuilder = ParquetRecordBatchReaderBuilder<File>;

fn open_reader(file: &InputFile) -> Result<ReaderBuilder> {
    // Without the embedded Arrow schema, dictionary columns arrive as their plain values, and
    // timestamps with a time zone in UTC.
    let options = ArrowReaderOptions::new().with_skip_arrow_metadata(true);
    Ok(ReaderBuilder::try_new_with_options(File::open(&file.path)?, options)?)
}

fn is_export(reader: &ReaderBuilder) -> Result<bool> {
    let mut entries = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
    let Some(version) = entries.find(|entry| entry.key == VERSION_KEY) else {
        // A program that saves an export again drops the metadata. As a table, its rows would be garbage.
        let get_type =
            |name| reader.schema().field_with_name(name).ok().map(|field| field.data_type());
        return Ok(["key", "value", "expires_at_ms"]
            .into_iter()
            .all(|name| get_type(name).is_some())
            && matches!(get_type("fields"), Some(DataType::List(_))));
    };
    ensure!(
        version.value.as_deref().is_some_and(|version| READABLE_VERSIONS.contains(&version)),
        "a later release of tierkv wrote this export"
    );
    Ok(true)
}

/// Returns `None` unless `file` is part of an export.
pub fn count_export_rows(file: &InputFile) -> Result<Option<u64>> {
    if file.format != Format::Parquet {
        return Ok(None);
    }
    let reader = open_reader(file)?;
    Ok(is_export(&reader)?.then(|| reader.metadata().file_metadata().num_rows() as u64))
}

/// Returns whether all data of some row of the export `file` has an expiry time.
pub fn has_expiring_row(file: &InputFile) -> Result<bool> {
    for batch in open_reader(file)?.with_batch_size(BATCH_ROW_COUNT).build()? {
        if decode_rows(&batch?)?.any(|row| {
            row.expiry_ms.is_some()
                || (!row.fields.is_empty()
                    && row.fields.iter().all(|entry| entry.expiry_ms.is_some()))
        }) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns the types of the leaves of each top-level column.
fn list_leaf_types(reader: &ReaderBuilder) -> Result<Vec<Vec<LeafType>>> {
    let schema = reader.parquet_schema();
    let entries = reader.metadata().file_metadata().key_value_metadata();
    let embedded_schema = parquet_to_arrow_schema(schema, entries)?;
    let mut fields = embedded_schema.flattened_fields();
    fields.retain(|field| !field.data_type().is_nested());
    ensure!(fields.len() == schema.num_columns(), "its Arrow and Parquet schemas differ");
    let mut leaf_types = vec![Vec::new(); reader.schema().fields().len()];
    for (index, (column, field)) in schema.columns().iter().zip(fields).enumerate() {
        leaf_types[schema.get_column_root_idx(index)].push(match field.data_type() {
            DataType::Duration(unit) => LeafType::Duration(*unit),
            // The reader drops the months of an interval.
            DataType::Interval(_) => LeafType::Unsupported("INTERVAL"),
            _ if field.extension_type_name() == Some("pandas.period") => {
                LeafType::Unsupported("pandas.period")
            }
            _ if column.physical_type() == Type::INT96 => LeafType::Int96,
            _ if column.logical_type_ref() == Some(&LogicalType::Uuid) => LeafType::Uuid,
            _ if column.converted_type() == ConvertedType::ENUM => LeafType::Enum,
            _ => LeafType::Plain,
        });
    }
    Ok(leaf_types)
}

fn convert_to_seconds(field: &FieldRef) -> FieldRef {
    let data_type = match field.data_type() {
        DataType::Timestamp(TimeUnit::Nanosecond, None) => {
            DataType::Timestamp(TimeUnit::Second, None)
        }
        DataType::List(element) => DataType::List(convert_to_seconds(element)),
        DataType::Map(entry, is_sorted) => DataType::Map(convert_to_seconds(entry), *is_sorted),
        DataType::Struct(fields) => {
            DataType::Struct(fields.iter().map(convert_to_seconds).collect())
        }
        other => other.clone(),
    };
    Arc::new(field.as_ref().clone().with_data_type(data_type))
}

struct Table {
    columns: Columns,
    leaf_types: Vec<Vec<LeafType>>,
    /// Reads the columns with INT96 timestamps again, as seconds. As nanoseconds they wrap around
    /// outside the years 1677-2262.
    seconds_reader: Option<ParquetRecordBatchReader>,
}

impl Table {
    fn open(file: &InputFile, reader: &ReaderBuilder, mapping: &Mapping) -> Result<Self> {
        let fields = reader.schema().fields();
        let names = fields.iter().map(|field| field.name().as_str());
        let columns = Columns::new(names, &file.partitions, mapping)?;
        let leaf_types = list_leaf_types(reader)?;
        let int96_indexes: Vec<_> = (0..fields.len())
            .filter(|index| leaf_types[*index].contains(&LeafType::Int96))
            .collect();
        let mut seconds_reader = None;
        if !int96_indexes.is_empty() {
            let schema = Schema::new(fields.iter().map(convert_to_seconds).collect::<Fields>());
            let options = ArrowReaderOptions::new().with_schema(Arc::new(schema));
            let builder = ReaderBuilder::try_new_with_options(File::open(&file.path)?, options)?
                .with_projection(ProjectionMask::roots(reader.parquet_schema(), int96_indexes));
            seconds_reader = Some(builder.with_batch_size(BATCH_ROW_COUNT).build()?);
        }
        Ok(Self { columns, leaf_types, seconds_reader })
    }

    fn add_rows(
        &mut self,
        batch: &RecordBatch,
        first_line: u64,
        mapper: &mut RowMapper<'_>,
    ) -> Result<()> {
        let seconds_batch = self.seconds_reader.as_mut().and_then(Iterator::next).transpose()?;
        let mut encoders = Vec::new();
        for index in (0..batch.num_columns()).filter(|index| self.columns.is_imported(*index)) {
            let name = batch.schema_ref().field(index).name();
            let array = batch.column(index);
            let seconds = seconds_batch.as_ref().and_then(|batch| batch.column_by_name(name));
            let leaf_types = &mut self.leaf_types[index].iter();
            let encoder = ValueEncoder::new(array, seconds.unwrap_or(array), leaf_types);
            encoders.push((index, name, encoder.with_context(|| format!("column {name:?}"))?));
        }
        let (mut text, mut cells) = (Vec::new(), vec![None; batch.num_columns()]);
        'rows: for (row, line) in (0..batch.num_rows()).zip(first_line..) {
            text.clear();
            for (index, name, encoder) in &encoders {
                cells[*index] = None;
                if encoder.is_null(row) {
                    continue;
                }
                let start = text.len();
                // The formatter's own message quotes the value.
                if encoder.write_text(row, &mut text).is_err() {
                    let cause = format!("column {name:?} has a date or time that is out of range");
                    mapper.chunks.add_bad_row(line, cause)?;
                    continue 'rows;
                }
                cells[*index] = Some((start..text.len(), encoder.cell_type));
            }
            mapper.add_row(line, &self.columns, |index| {
                let (range, cell_type) = cells[index].clone()?;
                Some(Cell { bytes: &text[range], cell_type })
            })?;
        }
        Ok(())
    }
}

fn add_export_rows(batch: &RecordBatch, first_line: u64, chunks: &mut ChunkBuilder) -> Result<()> {
    let (columns, seed) = (MemberColumns::from_batch(batch)?, chunks.id.get_member_seed());
    decode_rows(batch)?.enumerate().try_for_each(|(index, row)| {
        let line = first_line + index as u64;
        match columns.as_ref().map_or(Ok(None), |columns| columns.encode_value(index, &row, seed)) {
            Ok(None) => chunks.add_row(line, &row, WriteMode::Replace),
            Ok(Some((value_kind, bytes))) => {
                let row = SnapshotRow { value: Some(&bytes), value_kind, ..row };
                chunks.add_row(line, &row, WriteMode::Replace)
            }
            Err(cause) => chunks.add_bad_row(line, cause),
        }
    })
}

pub fn read_parquet(file: &InputFile, mapping: &Mapping, mapper: &mut RowMapper<'_>) -> Result<()> {
    let reader = open_reader(file)?;
    let expected_row_count = reader.metadata().file_metadata().num_rows() as u64;
    let mut table =
        if is_export(&reader)? { None } else { Some(Table::open(file, &reader, mapping)?) };
    let mut row_count = 0;
    for batch in reader.with_batch_size(BATCH_ROW_COUNT).build()? {
        let first_line = row_count + 1;
        let batch =
            batch.with_context(|| format!("cannot decode the rows from {first_line} on"))?;
        let fraction = row_count as f64 / expected_row_count as f64;
        mapper.chunks.set_file_offset((file.length as f64 * fraction) as u64);
        match &mut table {
            Some(table) => table.add_rows(&batch, first_line, mapper)?,
            None => add_export_rows(&batch, first_line, &mut mapper.chunks)?,
        }
        row_count += batch.num_rows() as u64;
    }
    ensure!(
        row_count == expected_row_count,
        "it is damaged: it has {row_count} rows; expected {expected_row_count}"
    );
    Ok(())
}
