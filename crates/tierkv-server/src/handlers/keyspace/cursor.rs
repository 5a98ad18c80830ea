//! The cursor of `SCAN`. It is below 2^53, because some clients store it in a double.

use tierkv_cluster::SlotMapVersion;
use tierkv_format::Position;

const CURSOR_BITS: u32 = f64::MANTISSA_DIGITS;
const TAG_BITS: u32 = SlotMapVersion::TAG_BITS;
const STALE_FLAG: u64 = 1 << TAG_BITS;
const POSITION_SHIFT: u32 = TAG_BITS + 1;
/// The cursor keeps a position's slot and 24 bits of its hash.
const DROPPED_POSITION_BITS: u32 = Position::BITS - (CURSOR_BITS - POSITION_SHIFT);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Cursor {
    /// The first position of the next page. It is never 0, and [`round_position`] leaves it unchanged.
    pub position: Position,
    /// The tag of the scope's `start_version`.
    pub version_tag: u64,
    /// The client's slot map may lack a node. A newer connection of its pool would not show that.
    pub is_client_stale: bool,
}

impl Cursor {
    pub fn from_number(number: u64) -> Option<Self> {
        let position = number >> POSITION_SHIFT << DROPPED_POSITION_BITS;
        let (version_tag, is_client_stale) = (number % STALE_FLAG, number & STALE_FLAG != 0);
        (number >> CURSOR_BITS == 0 && position != 0).then_some(Self {
            position,
            version_tag,
            is_client_stale,
        })
    }

    pub fn to_number(self) -> u64 {
        let flag = if self.is_client_stale { STALE_FLAG } else { 0 };
        let number =
            self.position >> DROPPED_POSITION_BITS << POSITION_SHIFT | flag | self.version_tag;
        assert_eq!(Self::from_number(number), Some(self), "the cursor has no exact encoding");
        number
    }
}

/// Returns the highest position, up to `position`, at which a page can end.
pub(super) fn round_position(position: Position) -> Position {
    position >> DROPPED_POSITION_BITS << DROPPED_POSITION_BITS
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn highest_cursor_is_exact_as_a_double() {
        let cursor = Cursor {
            position: round_position(Position::MAX),
            version_tag: STALE_FLAG - 1,
            is_client_stale: true,
        };
        assert_eq!(cursor.to_number(), (1 << 53) - 1);
        assert_eq!(Cursor::from_number(cursor.to_number() as f64 as u64), Some(cursor));
        assert_eq!([1, (1 << 53) + (1 << 20)].map(Cursor::from_number), [None; 2]);
    }
}
