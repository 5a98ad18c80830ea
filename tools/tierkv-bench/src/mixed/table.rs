//! The content of a table's rows, as commands and as replies.
//!
//! A value (a string, or one field of a hash) is a function of its row, its field and the version that
//! wrote it, and that version can be recovered from it. Successive edits write successive groups of
//! fields, so a row's version determines the version of each field.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::collection::Window;
use super::history::{Transition, Version, WriteKind};
use super::key::{Fragment, Key, KeyFormat};
use super::workload::TableSpec;
use super::{hash_integer, reduce_hash};
use crate::dataset::{POOL_OFFSET_COUNT, create_pool};
use crate::oracle::Violation;
use crate::resp::{Frame, write_bulk, write_header};

/// A value of bytes starts with its version and a checksum.
pub const HEADER_LENGTH: usize = 8;
pub const MAX_STRING_LENGTH: usize = 256 << 10;
/// The projection of GET and HGETALL. The others are the field lists of HMGET.
pub const WHOLE_ROW: u8 = 0;
pub const PROJECTION_COUNT: u8 = 5;
const OUTLIER_INTERVAL: u32 = 8192;
const SHORT_BODY_LENGTH: usize = 48;
/// Longer than any run, so that no row expires.
const TIME_TO_LIVE_BULK: &[u8] = b"$6\r\n604800\r\n";

struct Field {
    name: String,
    name_bulk: Fragment<24>,
    value_header: Fragment<16>,
    value_length: usize,
    group: usize,
}

struct Projection {
    field_indexes: Vec<usize>,
    /// The command's bytes before and after the key.
    command_prefix: Fragment<24>,
    command_suffix: Vec<u8>,
    absent_reply: Vec<u8>,
}

/// The reply that a write must get.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteReply {
    Ok,
    Count(u16),
    Counter(u64),
    /// The first HSET of a row, which an earlier run may have left in the server.
    AnyCount,
}

pub struct Table {
    pub spec: TableSpec,
    pub key_format: KeyFormat,
    /// A string has one field, whose name is not used.
    fields: Vec<Field>,
    group_count: usize,
    projections: Vec<Projection>,
    pool: Vec<u8>,
    salt: u64,
}

/// One version of one row.
#[derive(Clone, Copy)]
pub struct RowContent<'a> {
    table: &'a Table,
    row: u32,
    version: Version,
    salt: u64,
    /// The group that the version's last edit wrote.
    last_group: usize,
}

impl Projection {
    fn new(spec: &TableSpec, fields: &[Field], index: u8, random: &mut SmallRng) -> Self {
        let create_whole = |prefix: &[u8], absent_reply: &[u8]| Self {
            field_indexes: (0..fields.len()).collect(),
            command_prefix: Fragment::new(prefix),
            command_suffix: Vec::new(),
            absent_reply: absent_reply.to_vec(),
        };
        if spec.field_count == 0 {
            return create_whole(b"*2\r\n$3\r\nGET\r\n", b"$-1\r\n");
        } else if index == WHOLE_ROW {
            return create_whole(b"*2\r\n$7\r\nHGETALL\r\n", b"*0\r\n");
        }
        let count = spec.fields_per_read;
        let field_indexes = rand::seq::index::sample(random, fields.len(), count).into_vec();
        let mut command_suffix = Vec::new();
        field_indexes
            .iter()
            .for_each(|&index| fields[index].name_bulk.append_to(&mut command_suffix));
        Self {
            field_indexes,
            command_prefix: Fragment::new(format!("*{}\r\n$5\r\nHMGET\r\n", count + 2).as_bytes()),
            command_suffix,
            absent_reply: format!("*{count}\r\n{}", "$-1\r\n".repeat(count)).into_bytes(),
        }
    }
}

impl Table {
    pub fn new(spec: TableSpec, seed: u32, index: usize) -> Self {
        let mut random = SmallRng::seed_from_u64(u64::from(seed) << 8 | index as u64);
        let group_count = spec.field_count.max(1).div_ceil(spec.fields_per_edit);
        let create_field = |index| {
            let name = format!("{index:04}{}", &"_feature"[..random.random_range(0..=8)]);
            let value_length =
                spec.value_size.map_or(0, |size| random.random_range(size.min..=size.max));
            Field {
                name_bulk: Fragment::encode_bulk(name.as_bytes()),
                name,
                value_header: Fragment::new(format!("${value_length}\r\n").as_bytes()),
                value_length,
                group: index % group_count,
            }
        };
        let fields: Vec<_> = (0..spec.field_count.max(1)).map(create_field).collect();
        Self {
            key_format: KeyFormat::new(
                seed,
                index,
                spec.has_binary_keys,
                spec.transaction_share > 0.0,
            ),
            projections: (0..PROJECTION_COUNT)
                .map(|index| Projection::new(&spec, &fields, index, &mut random))
                .collect(),
            fields,
            group_count,
            pool: create_pool(MAX_STRING_LENGTH),
            salt: random.random(),
            spec,
        }
    }

    fn is_hash(&self) -> bool {
        self.spec.field_count > 0
    }

    #[inline]
    pub fn get_content(&self, row: u32, version: Version) -> RowContent<'_> {
        let salt = hash_integer(self.salt ^ u64::from(row));
        let first_group = hash_integer(salt ^ u64::from(version.get_generation())) as u16;
        let last_group = match version.get_edit_count() as u32 {
            0 => 0,
            edit_count => (u32::from(first_group) + edit_count) % self.group_count as u32,
        };
        RowContent { table: self, row, version, salt, last_group: last_group as usize }
    }

    /// Returns `None` unless the rows are collections.
    #[inline]
    pub fn get_window(&self, row: u32) -> Option<Window> {
        Some(Window::new(
            self.spec.collection.as_ref()?,
            row,
            hash_integer(self.salt ^ u64::from(row)),
        ))
    }

    #[inline]
    pub fn encode_read(&self, output: &mut Vec<u8>, key: &Key, projection: u8) {
        let projection = &self.projections[usize::from(projection)];
        projection.command_prefix.append_to(output);
        key.bulk.append_to(output);
        output.extend_from_slice(&projection.command_suffix);
    }

    #[inline]
    pub fn get_absent_reply(&self, projection: u8) -> &[u8] {
        &self.projections[usize::from(projection)].absent_reply
    }

    /// Whether a write of `kind` needs a separate EXPIRE to set a time to live. SET has an option for it.
    pub fn needs_expire_command(&self, kind: WriteKind) -> bool {
        kind == WriteKind::Edit || kind == WriteKind::Whole && self.is_hash()
    }

    pub fn encode_expire(output: &mut Vec<u8>, key: &Key) {
        output.extend_from_slice(b"*3\r\n$6\r\nEXPIRE\r\n");
        key.bulk.append_to(output);
        output.extend_from_slice(TIME_TO_LIVE_BULK);
    }

    /// Appends the one command that performs `transition`. Only SET uses `has_expiry`.
    pub fn encode_write(
        &self,
        output: &mut Vec<u8>,
        key: &Key,
        row: u32,
        transition: Transition,
        has_expiry: bool,
    ) -> WriteReply {
        let content = self.get_content(row, transition.next);
        let mut begin_command = |name: &[u8], argument_count: usize| {
            write_header(output, b'*', 2 + argument_count);
            write_bulk(output, name);
            key.bulk.append_to(output);
        };
        match (transition.kind, self.is_hash()) {
            (WriteKind::Delete, _) => {
                begin_command(b"DEL", 0);
                WriteReply::Count(1)
            }
            (WriteKind::Whole, false) => {
                begin_command(b"SET", if has_expiry { 3 } else { 1 });
                content.append_value(output, 0);
                if has_expiry {
                    write_bulk(output, b"EX");
                    output.extend_from_slice(TIME_TO_LIVE_BULK);
                }
                WriteReply::Ok
            }
            (WriteKind::Whole, true) => {
                begin_command(b"HSET", 2 * self.fields.len());
                content.append_pairs(output, 0..self.fields.len());
                match transition.previous {
                    Version(0) => WriteReply::AnyCount,
                    previous if previous.is_present() => WriteReply::Count(0),
                    _ => WriteReply::Count(self.fields.len() as u16),
                }
            }
            (WriteKind::Edit, false) => {
                begin_command(b"INCR", 0);
                WriteReply::Counter(content.get_integer(0))
            }
            (WriteKind::Edit, true) if self.spec.value_size.is_none() => {
                begin_command(b"HINCRBY", 2);
                let index = content.last_group;
                let value = content.get_integer(index);
                let increment =
                    value - self.get_content(row, transition.previous).get_integer(index);
                self.fields[index].name_bulk.append_to(output);
                append_integer(output, increment);
                WriteReply::Counter(value)
            }
            (WriteKind::Edit, true) => {
                let indexes = (content.last_group..self.fields.len()).step_by(self.group_count);
                begin_command(b"HSET", 2 * indexes.len());
                content.append_pairs(output, indexes);
                WriteReply::Count(0)
            }
        }
    }

    /// Verifies every byte of a read's reply, and sets `versions` to the index and version of each
    /// field. It is empty if the row is absent.
    pub fn decode_reply(
        &self,
        row: u32,
        projection: u8,
        reply: Frame<'_>,
        versions: &mut Vec<(usize, Version)>,
    ) -> Result<(), Violation> {
        versions.clear();
        let content = self.get_content(row, Version(0));
        let indexes = &self.projections[usize::from(projection)].field_indexes;
        let mut add_value = |index, value| match value {
            Frame::Bulk(bytes) => {
                content.decode_value(index, bytes).map(|version| versions.push((index, version)))
            }
            Frame::Null => Ok(()),
            _ => Err(Violation::MalformedReply),
        };
        match reply {
            _ if !self.is_hash() => add_value(0, reply)?,
            Frame::Array(pairs) if projection == WHOLE_ROW => {
                let mut elements = pairs.iter();
                while let Some(name) = elements.next() {
                    let value = elements.next().filter(|value| *value != Frame::Null);
                    let index = self.find_field(name).ok_or(Violation::Damaged)?;
                    add_value(index, value.ok_or(Violation::MalformedReply)?)?;
                }
                // HGETALL may return the fields in any order.
                versions.sort_unstable_by_key(|(index, _)| *index);
                if versions.windows(2).any(|pair| pair[0].0 == pair[1].0) {
                    return Err(Violation::MalformedReply);
                }
            }
            Frame::Array(values) if values.count == indexes.len() => {
                indexes
                    .iter()
                    .zip(values.iter())
                    .try_for_each(|(&index, value)| add_value(index, value))?;
            }
            _ => return Err(Violation::MalformedReply),
        }
        if versions.is_empty() || versions.len() == indexes.len() {
            Ok(())
        } else {
            Err(Violation::Partial)
        }
    }

    fn find_field(&self, name: Frame<'_>) -> Option<usize> {
        let Frame::Bulk(name) = name else { return None };
        let index =
            name.iter().take(4).fold(0, |index, digit| index * 10 + usize::from(digit & 15));
        (self.fields.get(index)?.name.as_bytes() == name).then_some(index)
    }
}

fn append_integer(output: &mut Vec<u8>, value: u64) {
    write_bulk(output, itoa::Buffer::new().format(value).as_bytes());
}

impl<'a> RowContent<'a> {
    /// Returns the version of the last write to a field.
    #[inline(always)]
    pub fn get_field_version(self, index: usize) -> Version {
        let group = self.table.fields[index].group;
        let wrap_distance = if group > self.last_group { self.table.group_count } else { 0 };
        self.version.subtract_edits((self.last_group + wrap_distance - group) as u64)
    }

    #[inline(always)]
    fn get_field_salt(self, index: usize) -> u64 {
        (self.salt | 1).wrapping_mul(2 * index as u64 + 1).rotate_left(16)
    }

    /// Makes the counters of different rows and fields differ.
    fn get_integer_offset(self, index: usize) -> u64 {
        self.get_field_salt(index) & 0xFFFF
    }

    fn get_integer(self, index: usize) -> u64 {
        self.get_field_version(index).0 + self.get_integer_offset(index)
    }

    /// Returns a value's header, its length, and bytes that start with the rest of it.
    #[inline(always)]
    fn get_value_parts(
        self,
        index: usize,
        version: Version,
    ) -> ([u8; HEADER_LENGTH], usize, &'a [u8]) {
        let (table, salt) = (self.table, self.get_field_salt(index));
        let hash = hash_integer(salt ^ version.0);
        let length = match table.spec.value_size {
            Some(size) if !table.is_hash() => {
                let is_outlier =
                    table.spec.has_outliers && (self.row + 1).is_multiple_of(OUTLIER_INTERVAL);
                if is_outlier {
                    MAX_STRING_LENGTH
                } else {
                    size.min + reduce_hash(hash, size.max - size.min + 1)
                }
            }
            _ => table.fields[index].value_length,
        };
        let header = (version.0 | hash << Version::BITS) ^ salt;
        (header.to_le_bytes(), length, &table.pool[(hash >> 32) as usize % POOL_OFFSET_COUNT..])
    }

    #[inline(always)]
    fn append_value(self, output: &mut Vec<u8>, index: usize) {
        if self.table.spec.value_size.is_none() {
            return append_integer(output, self.get_integer(index));
        }
        let (header, length, body) = self.get_value_parts(index, self.get_field_version(index));
        match self.table.is_hash() {
            true => self.table.fields[index].value_header.append_to(output),
            false => write_header(output, b'$', length),
        }
        let end = output.len() + length;
        output.extend_from_slice(&header);
        match length - HEADER_LENGTH {
            // A copy of constant length needs no call.
            ..=SHORT_BODY_LENGTH => output.extend_from_slice(&body[..SHORT_BODY_LENGTH]),
            body_length => output.extend_from_slice(&body[..body_length]),
        }
        output.truncate(end);
        output.extend_from_slice(b"\r\n");
    }

    fn append_pairs(self, output: &mut Vec<u8>, indexes: impl Iterator<Item = usize>) {
        for index in indexes {
            self.table.fields[index].name_bulk.append_to(output);
            self.append_value(output, index);
        }
    }

    /// Appends the reply to a read of a present row. HGETALL's fields are in the order of their names.
    #[inline]
    pub fn append_reply(self, output: &mut Vec<u8>, projection: u8) {
        let indexes = &self.table.projections[usize::from(projection)].field_indexes;
        if !self.table.is_hash() {
            self.append_value(output, 0);
        } else if projection == WHOLE_ROW {
            write_header(output, b'*', 2 * indexes.len());
            self.append_pairs(output, 0..indexes.len());
        } else {
            write_header(output, b'*', indexes.len());
            indexes.iter().for_each(|&index| self.append_value(output, index));
        }
    }

    /// Returns the version that wrote `value`.
    fn decode_value(self, index: usize, value: &[u8]) -> Result<Version, Violation> {
        if self.table.spec.value_size.is_none() {
            let text = std::str::from_utf8(value).ok().filter(|text| !text.starts_with(['0', '+']));
            let integer =
                text.and_then(|text| text.parse::<u64>().ok()).ok_or(Violation::Damaged)?;
            let version = integer.checked_sub(self.get_integer_offset(index));
            return version.map(Version).ok_or(Violation::WrongCounter);
        }
        let (header, body) = value.split_first_chunk().ok_or(Violation::Damaged)?;
        let unsalted = u64::from_le_bytes(*header) ^ self.get_field_salt(index);
        let version = Version(unsalted % (1 << Version::BITS));
        let (expected_header, length, pool) = self.get_value_parts(index, version);
        let is_intact = *header == expected_header && *body == pool[..length - HEADER_LENGTH];
        is_intact.then_some(version).ok_or(Violation::Damaged)
    }
}
