//! Redis's string encoding of a HyperLogLog with 16,384 registers.
//!
//! The header is `HYLL`, an encoding byte, three unused bytes and a little-endian cached count, whose
//! highest bit says that it is stale. A dense body has 6 bits for each register, least significant
//! bit first. A sparse body has runs of equal registers, in which each number is stored minus 1:
//!
//! | Bits | Run |
//! |---|---|
//! | `00nnnnnn` | `n` zeros |
//! | `01nnnnnn nnnnnnnn` | `n` zeros |
//! | `1rrrrrnn` | `n` registers of rank `r` |

use tierkv_format::string_editor::StringEditor;

use crate::error::{CommandError, CommandResult};

pub(super) const INDEX_BITS: u32 = 14;
pub(super) const REGISTER_COUNT: usize = 1 << INDEX_BITS;
pub(super) const MAX_RANK: u8 = (u64::BITS - INDEX_BITS + 1) as u8;
const MAGIC: &[u8] = b"HYLL";
const DENSE_TAG: u8 = 0;
const SPARSE_TAG: u8 = 1;
const HEADER_BYTES: usize = 16;
/// In the last byte of the header.
const STALE_FLAG: u8 = 0x80;
const RANK_BITS: usize = 6;
const RANK_MASK: u32 = (1 << RANK_BITS) - 1;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTER_COUNT * RANK_BITS / 8;
/// The default of Redis's `hll-sparse-max-bytes`.
const MAX_SPARSE_BYTES: usize = 3000;
const MAX_SPARSE_RANK: u8 = 32;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Register {
    pub index: u16,
    pub rank: u8,
}

/// A string with a valid header.
#[derive(Clone, Copy)]
pub(super) struct Sketch<'a>(&'a [u8]);

impl<'a> Sketch<'a> {
    pub fn parse(value: &'a [u8]) -> CommandResult<Self> {
        match (value.strip_prefix(MAGIC), value.len()) {
            (Some([DENSE_TAG, ..]), DENSE_BYTES) | (Some([SPARSE_TAG, ..]), HEADER_BYTES..) => {
                Ok(Self(value))
            }
            _ => Err(CommandError::NotHyperLogLog),
        }
    }

    pub fn is_dense(self) -> bool {
        self.0[MAGIC.len()] == DENSE_TAG
    }

    pub fn get_cached_count(self) -> Option<i64> {
        let count = i64::from_le_bytes(*self.0[..HEADER_BYTES].last_chunk()?);
        (count >= 0).then_some(count)
    }

    /// Calls `visit` for each nonzero register, in index order. No rank exceeds [`MAX_RANK`].
    #[inline]
    pub fn visit_registers(self, mut visit: impl FnMut(Register)) -> CommandResult {
        let (mut body, mut end) = (&self.0[HEADER_BYTES..], 0);
        let mut visit_run = |rank: u8, length: usize| {
            end += length;
            if end > REGISTER_COUNT || rank > MAX_RANK {
                return Err(CommandError::CorruptHyperLogLog);
            } else if rank > 0 {
                (end - length..end).for_each(|index| visit(Register { index: index as u16, rank }));
            }
            Ok(())
        };
        if self.is_dense() {
            for group in body.chunks_exact(3).map(load_group) {
                for index in 0..4 {
                    visit_run(((group >> (index * RANK_BITS)) & RANK_MASK) as u8, 1)?;
                }
            }
            return Ok(());
        }
        while let Some(&byte) = body.split_off_first() {
            let (rank, stored_length) = match byte >> 6 {
                0 => (0, byte.into()),
                1 => {
                    let low_byte =
                        body.split_off_first().ok_or(CommandError::CorruptHyperLogLog)?;
                    (0, u16::from_be_bytes([byte & 0x3f, *low_byte]))
                }
                _ => (((byte >> 2) & 0x1f) + 1, (byte & 3).into()),
            };
            visit_run(rank, usize::from(stored_length) + 1)?;
        }
        if end == REGISTER_COUNT { Ok(()) } else { Err(CommandError::CorruptHyperLogLog) }
    }

    /// Raises the registers of a dense sketch to at least the ranks in `registers`.
    pub fn raise_dense_registers(self, registers: &[Register]) -> StringEditor<'a> {
        let mut editor = StringEditor::new(self.0);
        for register in registers {
            if let Some((offset, group)) =
                raise_register(|offset| editor.read_bytes::<3>(offset), *register)
            {
                editor.write_bytes(offset, &group);
            }
        }
        if editor.has_changes() {
            editor.write_bytes(HEADER_BYTES - 1, &[self.0[HEADER_BYTES - 1] | STALE_FLAG]);
        }
        editor
    }
}

/// Returns the four dense registers in the first three of `bytes`.
#[inline]
fn load_group(bytes: &[u8]) -> u32 {
    u32::from_le_bytes([bytes[0], bytes[1], bytes[2], 0])
}

/// Returns the offset and the new bytes of a group in a dense sketch, unless its rank is as high.
fn raise_register<B: AsRef<[u8]>>(
    read_bytes: impl FnOnce(usize) -> B,
    register: Register,
) -> Option<(usize, [u8; 3])> {
    let (index, rank) = (usize::from(register.index), u32::from(register.rank));
    let (offset, shift) = (HEADER_BYTES + index / 4 * 3, index % 4 * RANK_BITS);
    let group = load_group(read_bytes(offset).as_ref());
    let [bytes @ .., _] = ((group & !(RANK_MASK << shift)) | (rank << shift)).to_le_bytes();
    (rank > (group >> shift) & RANK_MASK).then_some((offset, bytes))
}

fn create_header(tag: u8) -> Vec<u8> {
    [MAGIC, &[tag], &[0; 10], &[STALE_FLAG]].concat()
}

fn append_zero_run(value: &mut Vec<u8>, length: u16) {
    match length {
        0 => {}
        1..=64 => value.push(length as u8 - 1),
        _ => value.extend((0x4000 | (length - 1)).to_be_bytes()),
    }
}

/// Returns `None` if a rank or the length needs the dense encoding.
fn encode_sparse(registers: &[Register]) -> Option<Vec<u8>> {
    let (mut value, mut end) = (create_header(SPARSE_TAG), 0);
    let runs =
        registers.chunk_by(|left, right| (left.index + 1, left.rank) == (right.index, right.rank));
    for run in runs.flat_map(|run| run.chunks(4)) {
        let Register { index, rank } = run[0];
        if rank > MAX_SPARSE_RANK {
            return None;
        }
        append_zero_run(&mut value, index - end);
        value.push(0x80 | ((rank - 1) << 2) | (run.len() as u8 - 1));
        end = index + run.len() as u16;
    }
    append_zero_run(&mut value, REGISTER_COUNT as u16 - end);
    (value.len() <= MAX_SPARSE_BYTES).then_some(value)
}

/// Encodes nonzero `registers`, whose indexes are distinct and ascend.
pub(super) fn encode_registers(registers: &[Register]) -> Vec<u8> {
    encode_sparse(registers).unwrap_or_else(|| {
        let mut value = create_header(DENSE_TAG);
        value.resize(DENSE_BYTES, 0);
        for register in registers {
            if let Some((offset, group)) = raise_register(|offset| &value[offset..], *register) {
                value[offset..][..group.len()].copy_from_slice(&group);
            }
        }
        value
    })
}
