//! Key names and self-describing values.
//!
//! A value (a string, or one field of a hash) is a 12-byte header followed by a slice of a fixed random pool. The
//! header holds the row index and a [`Stamp`]; a hash of the header and the field index selects the slice. So the
//! header determines every byte, and checking a value costs one comparison.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::generated;
use crate::options::{DataOptions, RowType};
use crate::oracle::Violation;
use crate::resp::{Frame, write_bulk, write_header};
use crate::topology::get_tag_slot;

pub const MIN_VALUE_LENGTH: usize = 16;
const HEADER_LENGTH: usize = 12;
/// Small enough for the L2 cache, large enough that values in one storage block rarely overlap.
pub const POOL_OFFSET_COUNT: usize = 1 << 18;

/// Returns fixed random bytes that hold a value of `max_value_length` at every pool offset.
pub fn create_pool(max_value_length: usize) -> Vec<u8> {
    let word_count = (POOL_OFFSET_COUNT + max_value_length).div_ceil(8) as u64;
    (0..word_count)
        .flat_map(|word| xxh3_64_with_seed(&word.to_le_bytes(), 0).to_le_bytes())
        .collect()
}

/// Identifies the write that produced a value.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Stamp {
    pub run_id: u32,
    pub version: u32,
}

impl Stamp {
    /// The stamp of the load phase.
    pub const LOADED: Self = Self { run_id: 0, version: 0 };
}

#[derive(Clone, Copy, Debug, PartialEq)]
#[repr(u8)]
pub enum KeySpace {
    Row = b'r',
    Absent = b'a',
    Counter = b'c',
}

/// A key as an encoded bulk string, rewritten in place for each request.
pub struct KeyBuffer {
    bulk: Vec<u8>,
    name_offset: usize,
    is_generated: bool,
}

impl KeyBuffer {
    pub fn new(prefix: &str) -> Self {
        Self::from_name(format!("{prefix}r00000000").as_bytes(), false)
    }

    pub fn for_options(options: &DataOptions) -> Self {
        match options.generated {
            true => Self::from_name(&generated::create_key(KeySpace::Row, 0).0, true),
            false => Self::new(&options.key_prefix),
        }
    }

    fn from_name(name: &[u8], is_generated: bool) -> Self {
        let mut bulk = Vec::new();
        write_bulk(&mut bulk, name);
        Self { name_offset: bulk.len() - 2 - name.len(), bulk, is_generated }
    }

    /// Sets the key and returns its slot.
    #[inline]
    pub fn set_key(&mut self, space: KeySpace, index: u32) -> u16 {
        let end = self.bulk.len() - 2;
        if self.is_generated {
            let (name, slot) = generated::create_key(space, index);
            self.bulk[self.name_offset..end].copy_from_slice(&name);
            return slot;
        }
        let digits: [u8; 8] = std::array::from_fn(|digit| {
            b"0123456789abcdef"[index as usize >> (28 - 4 * digit) & 15]
        });
        self.bulk[end - 9] = space as u8;
        self.bulk[end - 8..end].copy_from_slice(&digits);
        get_tag_slot(self.get_name())
    }

    pub fn get_name(&self) -> &[u8] {
        &self.bulk[self.name_offset..self.bulk.len() - 2]
    }
}

pub fn get_row_key(prefix: &str, row: u32) -> String {
    let mut key = KeyBuffer::new(prefix);
    key.set_key(KeySpace::Row, row);
    String::from_utf8_lossy(key.get_name()).into_owned()
}

pub struct Dataset {
    pub options: DataOptions,
    pool: Vec<u8>,
    /// The field names as concatenated bulk strings of equal length.
    field_names: Vec<u8>,
    field_name_length: usize,
}

impl Dataset {
    pub fn new(options: DataOptions) -> Self {
        // This computes the hash tags of generated keys, which must not delay a measured phase.
        KeyBuffer::for_options(&options);
        let pool = create_pool(options.value_size.max);
        let mut field_names = Vec::new();
        for field in 0..options.get_field_count() {
            write_bulk(&mut field_names, format!("{field:04x}").as_bytes());
        }
        Self {
            field_name_length: field_names.len() / options.get_field_count(),
            options,
            pool,
            field_names,
        }
    }

    #[inline]
    fn get_value_length(&self, row: u32) -> usize {
        let size = self.options.value_size;
        let extra =
            (u64::from(row.wrapping_mul(0x9E37_79B1)) * (size.max - size.min + 1) as u64) >> 32;
        (size.min + extra as usize) / self.options.get_field_count()
    }

    /// Returns the pool offset of field 0.
    #[inline]
    fn hash_header(header: &[u8; HEADER_LENGTH]) -> usize {
        xxh3_64_with_seed(header, 0) as usize
    }

    #[inline]
    fn get_body(&self, header_hash: usize, field: usize, value_length: usize) -> &[u8] {
        let body_length = value_length - HEADER_LENGTH;
        &self.pool[header_hash.wrapping_add(field * body_length) % POOL_OFFSET_COUNT..]
            [..body_length]
    }

    /// Appends GET, or HMGET of the first `field_count` fields.
    #[inline]
    pub fn encode_read(&self, output: &mut Vec<u8>, key: &KeyBuffer, field_count: usize) {
        if self.options.row_type == RowType::String {
            output.extend_from_slice(b"*2\r\n$3\r\nGET\r\n");
            output.extend_from_slice(&key.bulk);
        } else {
            write_header(output, b'*', 2 + field_count);
            output.extend_from_slice(b"$5\r\nHMGET\r\n");
            output.extend_from_slice(&key.bulk);
            output.extend_from_slice(&self.field_names[..field_count * self.field_name_length]);
        }
    }

    /// Appends SET, or HSET of every field.
    pub fn encode_write(&self, output: &mut Vec<u8>, key: &KeyBuffer, row: u32, stamp: Stamp) {
        let is_hash = self.options.row_type == RowType::Hash;
        write_header(
            output,
            b'*',
            if is_hash { 2 + 2 * self.options.get_field_count() } else { 3 },
        );
        write_bulk(output, if is_hash { b"HSET" } else { b"SET" });
        output.extend_from_slice(&key.bulk);
        let mut header = [0; HEADER_LENGTH];
        header.copy_from_slice(
            [row, stamp.run_id, stamp.version].map(u32::to_le_bytes).as_flattened(),
        );
        let (header_hash, value_length) = (Self::hash_header(&header), self.get_value_length(row));
        for (field, name) in self.field_names.chunks(self.field_name_length).enumerate() {
            if is_hash {
                output.extend_from_slice(name);
            }
            write_header(output, b'$', value_length);
            output.extend_from_slice(&header);
            output.extend_from_slice(self.get_body(header_hash, field, value_length));
            output.extend_from_slice(b"\r\n");
        }
    }

    pub fn encode_key_command(output: &mut Vec<u8>, name: &str, key: &KeyBuffer) {
        write_header(output, b'*', 2);
        write_bulk(output, name.as_bytes());
        output.extend_from_slice(&key.bulk);
    }

    /// Verifies every byte of the reply to `encode_read`. Returns the row's stamp, or `None` if it is absent.
    #[inline]
    pub fn decode_row(
        &self,
        row: u32,
        reply: Frame<'_>,
        field_count: usize,
    ) -> Result<Option<Stamp>, Violation> {
        match (self.options.row_type, reply) {
            (RowType::String, Frame::Bulk(value))
                if self.options.generated
                    && generated::is_initial_value(row, value, self.get_value_length(row)) =>
            {
                Ok(Some(Stamp::LOADED))
            }
            (RowType::String, Frame::Bulk(_) | Frame::Null) => {
                self.decode_values(row, std::iter::once(reply))
            }
            (RowType::Hash, Frame::Array(fields)) if fields.count == field_count => {
                self.decode_values(row, fields.iter())
            }
            _ => Err(Violation::MalformedReply),
        }
    }

    #[inline]
    fn decode_values<'a>(
        &self,
        row: u32,
        mut values: impl Iterator<Item = Frame<'a>>,
    ) -> Result<Option<Stamp>, Violation> {
        let Some(Frame::Bulk(first)) = values.next() else {
            return if values.all(|value| value == Frame::Null) {
                Ok(None)
            } else {
                Err(Violation::Partial)
            };
        };
        let (header, body) =
            first.split_first_chunk::<HEADER_LENGTH>().ok_or(Violation::Damaged)?;
        let [stored_row, run_id, version] =
            [0, 1, 2].map(|word| u32::from_le_bytes(header.as_chunks().0[word]));
        let (header_hash, value_length) =
            (Self::hash_header(header), self.get_value_length(stored_row));
        if body != self.get_body(header_hash, 0, value_length) {
            return Err(Violation::Damaged);
        }
        if stored_row != row {
            return Err(Violation::Foreign);
        }
        for (field, value) in (1..).zip(values) {
            let Frame::Bulk(value) = value else { return Err(Violation::Partial) };
            match value.split_first_chunk() {
                Some((field_header, _)) if field_header != header => {
                    return Err(Violation::Partial);
                }
                Some((_, body)) if body == self.get_body(header_hash, field, value_length) => {}
                _ => return Err(Violation::Damaged),
            }
        }
        Ok(Some(Stamp { run_id, version }))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client::Reply;
    use crate::options::get_default_options;
    use crate::resp::{parse_frame, write_command};

    const STAMP: Stamp = Stamp { run_id: 9, version: 4 };

    fn get_field_values(dataset: &Dataset, row: u32, stamp: Stamp) -> Vec<Vec<u8>> {
        let mut command = Vec::new();
        dataset.encode_write(&mut command, &KeyBuffer::new(""), row, stamp);
        let Reply::Array(arguments) = parse_frame(&command).unwrap().unwrap().0.into() else {
            panic!("not an array")
        };
        let values = arguments.into_iter().skip(3).step_by(2);
        values
            .map(
                |value| {
                    if let Reply::Bulk(bytes) = value { bytes } else { panic!("not a bulk string") }
                },
            )
            .collect()
    }

    fn decode_fields(
        dataset: &Dataset,
        row: u32,
        values: &[Vec<u8>],
    ) -> Result<Option<Stamp>, Violation> {
        let mut reply = Vec::new();
        write_command(&mut reply, values);
        dataset.decode_row(row, parse_frame(&reply).unwrap().unwrap().0, values.len())
    }

    #[test]
    fn every_flipped_bit_is_detected() {
        let dataset = Dataset::new(get_default_options());
        let mut values = get_field_values(&dataset, 5, STAMP);
        assert_eq!(decode_fields(&dataset, 5, &values), Ok(Some(STAMP)));
        for field in 0..values.len() {
            for bit in 0..values[field].len() * 8 {
                values[field][bit / 8] ^= 1 << (bit % 8);
                assert!(decode_fields(&dataset, 5, &values).is_err(), "field {field}, bit {bit}");
                values[field][bit / 8] ^= 1 << (bit % 8);
            }
        }
    }

    #[test]
    fn foreign_mixed_and_swapped_fields_are_detected() {
        let dataset = Dataset::new(get_default_options());
        let mut values = get_field_values(&dataset, 5, STAMP);
        assert_eq!(decode_fields(&dataset, 6, &values), Err(Violation::Foreign));
        values.swap(1, 2);
        assert_eq!(decode_fields(&dataset, 5, &values), Err(Violation::Damaged));
        values[1] = get_field_values(&dataset, 5, Stamp::LOADED).swap_remove(1);
        assert_eq!(decode_fields(&dataset, 5, &values), Err(Violation::Partial));
    }
}
