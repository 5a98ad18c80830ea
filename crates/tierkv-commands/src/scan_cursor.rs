//! The cursor of `SCAN`. It is below 2^53, because some clients store it in a double.

use tierkv_format::Position;

const CURSOR_BITS: u32 = f64::MANTISSA_DIGITS;
/// The low bits are 0. Nodes of release 0.2.0 share this layout, and refuse other values of those bits.
const POSITION_SHIFT: u32 = 15;
/// The cursor keeps a position's slot and 24 bits of its hash.
const DROPPED_POSITION_BITS: u32 = Position::BITS - (CURSOR_BITS - POSITION_SHIFT);

/// Returns the first position of the page that `cursor` names.
pub fn decode_cursor(cursor: u64) -> Option<Position> {
    let position = cursor >> POSITION_SHIFT << DROPPED_POSITION_BITS;
    (encode_cursor(position) == cursor).then_some(position)
}

pub fn encode_cursor(position: Position) -> u64 {
    assert_eq!(round_position(position), position, "the position has no exact cursor");
    position >> DROPPED_POSITION_BITS << POSITION_SHIFT
}

/// Returns the highest position, up to `position`, at which a page can end.
pub fn round_position(position: Position) -> Position {
    position >> DROPPED_POSITION_BITS << DROPPED_POSITION_BITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_cursor_is_exact_as_a_double() {
        let position = round_position(Position::MAX);
        assert_eq!(encode_cursor(position), (1 << 53) - (1 << POSITION_SHIFT));
        assert_eq!(decode_cursor(encode_cursor(position) as f64 as u64), Some(position));
        assert_eq!([1, (1 << 53) + (1 << 20)].map(decode_cursor), [None; 2]);
    }
}
