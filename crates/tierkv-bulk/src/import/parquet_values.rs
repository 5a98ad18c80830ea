//! Formatting Parquet values: scalars as text, and lists, structs and maps as JSON.

use std::io::Write;
use std::ops::Range;

use anyhow::{Context, Result, bail};
use arrow_array::Array;
use arrow_array::cast::AsArray;
use arrow_array::types::{Int64Type, TimestampNanosecondType, TimestampSecondType};
use arrow_buffer::NullBuffer;
use arrow_cast::display::{ArrayFormatter, FormatOptions};
use arrow_schema::{DataType, TimeUnit};
use chrono::{DateTime, TimeDelta};

use super::cell::CellType;

/// What the Arrow type of a Parquet leaf column leaves out.
#[derive(Clone, Copy, PartialEq)]
pub enum LeafType {
    Plain,
    Int96,
    Uuid,
    Enum,
    Duration(TimeUnit),
    Unsupported(&'static str),
}

type WriteScalar<'a> = Box<dyn Fn(usize, &mut Vec<u8>) -> Result<()> + 'a>;

/// How a scalar appears inside a JSON value.
enum JsonForm {
    /// JSON has no NaN or infinity, so those become strings.
    Number,
    Literal,
    String,
    Hexadecimal,
}

enum Layout<'a> {
    Scalar(WriteScalar<'a>, JsonForm),
    List { offsets: &'a [i32], elements: Box<ValueEncoder<'a>> },
    Map { offsets: &'a [i32], keys: Box<ValueEncoder<'a>>, values: Box<ValueEncoder<'a>> },
    Struct(Vec<(&'a str, ValueEncoder<'a>)>),
}

pub struct ValueEncoder<'a> {
    pub cell_type: CellType,
    layout: Layout<'a>,
    nulls: Option<NullBuffer>,
}

impl<'a> ValueEncoder<'a> {
    /// `seconds` is `array` with its INT96 timestamps in seconds. Takes one of `leaf_types` for
    /// each leaf of `array`.
    pub fn new(
        array: &'a dyn Array,
        seconds: &'a dyn Array,
        leaf_types: &mut std::slice::Iter<'_, LeafType>,
    ) -> Result<Self> {
        let layout = match array.data_type() {
            DataType::List(_) => {
                let (list, seconds) = (array.as_list::<i32>(), seconds.as_list::<i32>());
                let elements = Self::new(list.values(), seconds.values(), leaf_types)?.into();
                Layout::List { offsets: list.value_offsets(), elements }
            }
            DataType::Map(..) => {
                let (map, seconds) = (array.as_map(), seconds.as_map());
                let keys = Self::new(map.keys(), seconds.keys(), leaf_types)?.into();
                let values = Self::new(map.values(), seconds.values(), leaf_types)?.into();
                Layout::Map { offsets: map.value_offsets(), keys, values }
            }
            DataType::Struct(fields) => {
                let arrays = array.as_struct().columns().iter().zip(seconds.as_struct().columns());
                let members = fields.iter().zip(arrays).map(|(field, (array, seconds))| {
                    Ok((field.name().as_str(), Self::new(array, seconds, leaf_types)?))
                });
                Layout::Struct(members.collect::<Result<_>>()?)
            }
            _ => {
                let leaf_type = *leaf_types.next().context("it has no Parquet type")?;
                let write_scalar = create_scalar_writer(array, seconds, leaf_type)?;
                Layout::Scalar(write_scalar, get_json_form(array.data_type(), leaf_type))
            }
        };
        let cell_type = match array.data_type() {
            DataType::Float16 => CellType::Float { mantissa_bits: 11 },
            DataType::Float32 => CellType::Float { mantissa_bits: f32::MANTISSA_DIGITS },
            DataType::Float64 => CellType::Float { mantissa_bits: f64::MANTISSA_DIGITS },
            DataType::Decimal128(..) | DataType::Decimal256(..) => CellType::Decimal,
            DataType::Utf8 => CellType::Untyped,
            data_type if data_type.is_nested() => CellType::Nested,
            _ => CellType::Exact,
        };
        Ok(Self { cell_type, layout, nulls: array.logical_nulls() })
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    /// Appends the value at `row`, which must not be null.
    pub fn write_text(&self, row: usize, output: &mut Vec<u8>) -> Result<()> {
        let get_range = |offsets: &[i32]| offsets[row] as usize..offsets[row + 1] as usize;
        match &self.layout {
            Layout::Scalar(write_scalar, _) => write_scalar(row, output),
            Layout::List { offsets, elements } => {
                write_sequence(b"[]", get_range(offsets), output, |index, output| {
                    elements.write_json(index, output)
                })
            }
            Layout::Map { offsets, keys, values } => {
                write_sequence(b"{}", get_range(offsets), output, |index, output| {
                    let start = output.len();
                    keys.write_json(index, output)?;
                    if output[start] != b'"' {
                        quote_suffix(output, start)?;
                    }
                    output.push(b':');
                    values.write_json(index, output)
                })
            }
            Layout::Struct(members) => {
                write_sequence(b"{}", 0..members.len(), output, |index, output| {
                    let (name, encoder) = &members[index];
                    serde_json::to_writer(&mut *output, name)?;
                    output.push(b':');
                    encoder.write_json(row, output)
                })
            }
        }
    }

    fn write_json(&self, row: usize, output: &mut Vec<u8>) -> Result<()> {
        if self.is_null(row) {
            return Ok(output.write_all(b"null")?);
        }
        let start = output.len();
        self.write_text(row, output)?;
        let Layout::Scalar(_, form) = &self.layout else { return Ok(()) };
        match form {
            JsonForm::Literal => Ok(()),
            JsonForm::Number if output.last().is_some_and(u8::is_ascii_digit) => Ok(()),
            JsonForm::Number | JsonForm::String => quote_suffix(output, start),
            JsonForm::Hexadecimal => {
                let bytes = output.split_off(start);
                bytes.iter().try_for_each(|byte| write!(output, "{byte:02x}"))?;
                quote_suffix(output, start)
            }
        }
    }
}

/// Turns `output[start..]` into a JSON string.
fn quote_suffix(output: &mut Vec<u8>, start: usize) -> Result<()> {
    let text = String::from_utf8(output.split_off(start))?;
    Ok(serde_json::to_writer(output, &text)?)
}

fn write_sequence(
    brackets: &[u8; 2],
    indexes: Range<usize>,
    output: &mut Vec<u8>,
    write_element: impl Fn(usize, &mut Vec<u8>) -> Result<()>,
) -> Result<()> {
    output.push(brackets[0]);
    for index in indexes.clone() {
        output.extend((index > indexes.start).then_some(b','));
        write_element(index, output)?;
    }
    output.push(brackets[1]);
    Ok(())
}

fn get_json_form(data_type: &DataType, leaf_type: LeafType) -> JsonForm {
    match data_type {
        _ if leaf_type != LeafType::Plain => JsonForm::String,
        DataType::Boolean => JsonForm::Literal,
        DataType::Binary | DataType::FixedSizeBinary(_) => JsonForm::Hexadecimal,
        _ if data_type.is_numeric() => JsonForm::Number,
        _ => JsonForm::String,
    }
}

/// Lets Arrow's formatter append to bytes and return its errors.
struct TextWriter<'a>(&'a mut Vec<u8>);

impl std::fmt::Write for TextWriter<'_> {
    fn write_str(&mut self, text: &str) -> std::fmt::Result {
        self.0.extend_from_slice(text.as_bytes());
        Ok(())
    }
}

fn create_scalar_writer<'a>(
    array: &'a dyn Array,
    seconds: &'a dyn Array,
    leaf_type: LeafType,
) -> Result<WriteScalar<'a>> {
    Ok(match (leaf_type, array.data_type()) {
        (LeafType::Unsupported(name), _) => {
            bail!("the type {name} is not supported; convert it to text")
        }
        (LeafType::Int96, _) => {
            let wrapped_nanoseconds = array.as_primitive::<TimestampNanosecondType>();
            let seconds = seconds.as_primitive::<TimestampSecondType>();
            Box::new(move |row, output| {
                let seconds = seconds.value(row);
                let fraction_ns = (wrapped_nanoseconds.value(row))
                    .wrapping_sub(seconds.wrapping_mul(1_000_000_000));
                let time = DateTime::from_timestamp(seconds, 0)
                    .and_then(|time| time.checked_add_signed(TimeDelta::nanoseconds(fraction_ns)));
                Ok(write!(output, "{:?}", time.context("out of range")?.naive_utc())?)
            })
        }
        (LeafType::Uuid, _) => Box::new(move |row, output| {
            let uuid = uuid::Uuid::from_slice(array.as_fixed_size_binary().value(row))?;
            Ok(write!(output, "{uuid}")?)
        }),
        (LeafType::Duration(unit), _) => Box::new(move |row, output| {
            let count = array.as_primitive::<Int64Type>().value(row);
            let duration = match unit {
                TimeUnit::Second => TimeDelta::try_seconds(count),
                TimeUnit::Millisecond => TimeDelta::try_milliseconds(count),
                TimeUnit::Microsecond => Some(TimeDelta::microseconds(count)),
                TimeUnit::Nanosecond => Some(TimeDelta::nanoseconds(count)),
            };
            Ok(write!(output, "{}", duration.context("out of range")?)?)
        }),
        (_, DataType::Utf8 | DataType::Binary | DataType::FixedSizeBinary(_)) => {
            let bytes = arrow_cast::cast(array, &DataType::Binary)?.as_binary::<i32>().clone();
            Box::new(move |row, output| Ok(output.write_all(bytes.value(row))?))
        }
        _ => {
            let formatter = ArrayFormatter::try_new(array, &FormatOptions::new())?;
            Box::new(move |row, output| Ok(formatter.value(row).write(&mut TextWriter(output))?))
        }
    })
}
