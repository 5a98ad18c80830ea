//! The keys and initial values of the rows that `tierkv generate` builds.

use std::sync::LazyLock;

use crate::dataset::KeySpace;
use crate::topology::{SLOT_COUNT, get_tag_slot};

/// For each slot, the least five hexadecimal digits that hash to it.
static SLOT_TAGS: LazyLock<Vec<[u8; 5]>> = LazyLock::new(|| {
    let mut tags = vec![[0; 5]; SLOT_COUNT];
    for number in (0..1 << 20).rev() {
        let tag = [16, 12, 8, 4, 0].map(|shift| b"0123456789abcdef"[number >> shift & 15]);
        tags[usize::from(get_tag_slot(&tag))] = tag;
    }
    tags
});

/// Returns the key and its slot.
pub fn create_key(space: KeySpace, index: u32) -> ([u8; 12], u16) {
    let (slot, index) = (index as usize % SLOT_COUNT, index as usize / SLOT_COUNT);
    let mut key = *b"{00000}r0000";
    key[1..6].copy_from_slice(&SLOT_TAGS[slot]);
    key[7] = space as u8;
    key[8..].copy_from_slice(&[18, 12, 6, 0].map(|shift| b'0' + (index >> shift & 63) as u8));
    (key, slot as u16)
}

/// Returns whether `value` is the key of `row`, followed by zeros up to `expected_length`.
pub fn is_initial_value(row: u32, value: &[u8], expected_length: usize) -> bool {
    let padding = value.strip_prefix(&create_key(KeySpace::Row, row).0);
    value.len() == expected_length
        && padding.is_some_and(|padding| padding.iter().fold(0, |bits, byte| bits | byte) == 0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn changed_foreign_and_truncated_values_are_detected() {
        let mut value = [&create_key(KeySpace::Row, 70_000).0[..], &[0; 20]].concat();
        assert!(is_initial_value(70_000, &value, 32));
        assert!(
            !is_initial_value(70_000 + 16_384, &value, 32)
                && !is_initial_value(70_000, &value[..31], 32)
        );
        for index in 0..value.len() {
            value[index] ^= 1;
            assert!(!is_initial_value(70_000, &value, 32));
            value[index] ^= 1;
        }
    }
}
