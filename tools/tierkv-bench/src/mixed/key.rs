//! The keys of a table.

use super::hash_integer;
use crate::resp::write_bulk;
use crate::topology::get_tag_slot;

/// Two rows that differ only in this bit are partners. They can share a hash tag, and so a transaction.
pub const PARTNER_BIT: u32 = 64;
/// With such a row count, every row has a partner.
pub const ROW_COUNT_MULTIPLE: u32 = 2 * PARTNER_BIT;
const TEXT_DIGIT_COUNT: usize = 12;
const BINARY_DIGIT_COUNT: usize = 7;

/// At most `CAPACITY` bytes. Copying the whole array and truncating is faster than a call of `memcpy`.
#[derive(Clone, Copy)]
pub struct Fragment<const CAPACITY: usize> {
    bytes: [u8; CAPACITY],
    length: usize,
}

impl<const CAPACITY: usize> Fragment<CAPACITY> {
    pub fn new(content: &[u8]) -> Self {
        let mut bytes = [0; CAPACITY];
        bytes[..content.len()].copy_from_slice(content);
        Self { bytes, length: content.len() }
    }

    pub fn encode_bulk(content: &[u8]) -> Self {
        let mut bulk = Vec::new();
        write_bulk(&mut bulk, content);
        Self::new(&bulk)
    }

    #[inline(always)]
    pub fn append_to(&self, output: &mut Vec<u8>) {
        let end = output.len() + self.length;
        output.extend_from_slice(&self.bytes);
        output.truncate(end);
    }
}

/// Selects a key of a table by 48 bits.
#[derive(Clone, Copy)]
pub struct KeyId(u64);

impl KeyId {
    pub fn from_row(row: u32) -> Self {
        Self(row.into())
    }

    /// A key that is never written, and is requested repeatedly.
    pub fn from_absent_rank(rank: u32) -> Self {
        Self(1 << 32 | u64::from(rank))
    }

    /// A key that is never written, and is requested once.
    pub fn from_absent_sequence(sequence: u64) -> Self {
        Self(1 << 47 | sequence)
    }
}

pub struct Key {
    pub bulk: Fragment<48>,
    pub slot: u16,
}

/// A key is a prefix, digits that partners share, and one digit that tells them apart.
pub struct KeyFormat {
    template: Fragment<48>,
    name_offset: usize,
    digit_offset: usize,
    is_binary: bool,
    has_hash_tag: bool,
    salt: u64,
}

impl KeyFormat {
    pub fn new(seed: u32, table_index: usize, is_binary: bool, has_hash_tag: bool) -> Self {
        let (separator, digit_count) =
            if is_binary { ("\0\r\n", BINARY_DIGIT_COUNT) } else { (":", TEXT_DIGIT_COUNT) };
        let (tag_start, tag_end) = if has_hash_tag { ("{", "}") } else { ("", "") };
        let prefix = format!("bench:{seed}:{table_index}{separator}{tag_start}");
        let name = format!("{prefix}{}{tag_end}0", "0".repeat(digit_count));
        let template = Fragment::encode_bulk(name.as_bytes());
        let name_offset = template.length - 2 - name.len();
        Self {
            template,
            name_offset,
            digit_offset: name_offset + prefix.len(),
            is_binary,
            has_hash_tag,
            salt: hash_integer(u64::from(seed) << 8 | table_index as u64),
        }
    }

    #[inline]
    pub fn create_key(&self, id: KeyId) -> Key {
        let partner_bit = u64::from(PARTNER_BIT);
        // An odd multiplier permutes the low 48 bits.
        let number = ((id.0 & !partner_bit) ^ self.salt).wrapping_mul(0x9E37_79B9_7F4A_7C15);
        let mut bulk = self.template;
        let name_end = bulk.length - 2;
        bulk.bytes[name_end - 1] += u8::from(id.0 & partner_bit != 0);
        let digits = &mut bulk.bytes[self.digit_offset..];
        let digit_count = if self.is_binary {
            // The high bit keeps braces out of the key.
            let get_digit = |index| (number >> (7 * index)) as u8 | 0x80;
            let encoded: [u8; BINARY_DIGIT_COUNT] = std::array::from_fn(get_digit);
            digits[..BINARY_DIGIT_COUNT].copy_from_slice(&encoded);
            BINARY_DIGIT_COUNT
        } else {
            let get_digit = |index| b"0123456789abcdef"[(number >> (44 - 4 * index)) as usize & 15];
            let encoded: [u8; TEXT_DIGIT_COUNT] = std::array::from_fn(get_digit);
            digits[..TEXT_DIGIT_COUNT].copy_from_slice(&encoded);
            TEXT_DIGIT_COUNT
        };
        let hashed_range = match self.has_hash_tag {
            true => self.digit_offset..self.digit_offset + digit_count,
            false => self.name_offset..name_end,
        };
        Key { slot: get_tag_slot(&bulk.bytes[hashed_range]), bulk }
    }
}
