//! The 3-bit level, or heat, of a cached item, and its transitions. See `docs/design/storage.md`.

/// A newer run holds another version of the row.
pub const DEAD_HEAT: u8 = 0;
/// The row only fills spare space.
pub const UNUSED_HEAT: u8 = 1;
/// The row was written or loaded in the current generation, and not read. The level below is that of
/// the previous generation.
pub const UNREAD_HEAT: u8 = 3;
/// The row was fetched from the store and not read again, or aging has used up its reads.
pub const COLD_HEAT: u8 = 4;
/// The lowest level of a row that was read from the cache lately.
pub const READ_HEAT: u8 = 5;
pub const MAX_HEAT: u8 = 7;
pub(super) const LEVEL_COUNT: usize = MAX_HEAT as usize + 1;

const LEVEL_BITS: usize = 3;
pub(super) const LEVELS_PER_WORD: usize = 21;
/// The lowest bit of each level of a word.
const LOW_BITS: u64 = (u64::MAX >> 1) / MAX_HEAT as u64;

/// Why a row is looked up.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AccessKind {
    Read,
    /// For a write or a prefetch. Such rows never displace rows that were read.
    Load,
    /// For a write that replaces the row, so that a fetched version is not cached.
    Overwrite,
    /// For a lookup that never reads the store. It changes no level.
    Peek,
}

impl AccessKind {
    /// Returns the level of a row that was fetched from the store, unless it is not cached.
    pub(super) fn get_initial_level(self) -> Option<u8> {
        match self {
            Self::Read => Some(COLD_HEAT),
            Self::Load => Some(UNREAD_HEAT),
            Self::Overwrite | Self::Peek => None,
        }
    }

    /// A read revives a dead row, which repairs the mark of another key at the same position.
    #[inline]
    pub(super) fn raise_level(self, level: u8) -> u8 {
        match self {
            // With one level less, the next aging would make a new row cold at once.
            Self::Read if LevelSet::UNREAD.contains(level) => READ_HEAT + 1,
            Self::Read => MAX_HEAT.min(level.max(COLD_HEAT) + 1),
            Self::Load | Self::Overwrite => level.max(UNREAD_HEAT),
            Self::Peek => level,
        }
    }
}

/// A change of the levels of all items.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Aging {
    /// Ends a generation: levels 2 and 3 fall by one.
    UnreadRows,
    /// Levels 5 to 7 fall by one.
    ReadRows,
}

impl Aging {
    /// Returns the level that it never changes, and the highest level that falls towards it.
    fn get_bounds(self) -> (usize, usize) {
        match self {
            Self::UnreadRows => (UNUSED_HEAT.into(), UNREAD_HEAT.into()),
            Self::ReadRows => (COLD_HEAT.into(), MAX_HEAT.into()),
        }
    }
}

/// The number of agings of each kind so far. An aging only advances the cache's age; each file
/// catches up when it is next used.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Age(pub [u64; 2]);

impl Age {
    /// Advances to `target`, and returns the agings in between that can change a level.
    pub fn advance_to(&mut self, target: Self) -> impl Iterator<Item = Aging> + use<> {
        let start = std::mem::replace(self, target);
        [Aging::UnreadRows, Aging::ReadRows].into_iter().flat_map(move |aging| {
            let (lowest, highest) = aging.get_bounds();
            let count = target.0[aging as usize] - start.0[aging as usize];
            std::iter::repeat_n(aging, (highest - lowest).min(count as usize))
        })
    }
}

/// The bytes of the items at each level, or a change of them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LevelBytes(pub [i64; LEVEL_COUNT]);

impl LevelBytes {
    pub fn for_level(level: u8, byte_count: usize) -> Self {
        let mut bytes = Self::default();
        bytes.0[usize::from(level)] = byte_count as i64;
        bytes
    }

    pub fn add(&mut self, change: Self) {
        self.0.iter_mut().zip(change.0).for_each(|(bytes, change)| *bytes += change);
    }

    pub fn negate(self) -> Self {
        Self(self.0.map(|bytes| -bytes))
    }

    pub fn apply_aging(&mut self, aging: Aging) {
        let (lowest, highest) = aging.get_bounds();
        for level in lowest..highest {
            self.0[level] += std::mem::take(&mut self.0[level + 1]);
        }
    }

    pub fn to_unsigned(self) -> [usize; LEVEL_COUNT] {
        self.0.map(|bytes| bytes.max(0) as usize)
    }
}

/// A set of levels.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct LevelSet(u8);

impl LevelSet {
    pub const DEAD: Self = Self::up_to(DEAD_HEAT);
    pub const GARBAGE: Self = Self::up_to(UNUSED_HEAT);
    pub const UNREAD: Self = Self(Self::up_to(UNREAD_HEAT).0 & !Self::GARBAGE.0);
    pub const GARBAGE_AND_COLD: Self = Self(Self::GARBAGE.0 | 1 << COLD_HEAT);
    pub const READ: Self = Self(!Self::up_to(COLD_HEAT).0);
    pub const ALL: Self = Self::up_to(MAX_HEAT);

    pub const fn up_to(max_level: u8) -> Self {
        Self(u8::MAX >> (MAX_HEAT - max_level))
    }

    pub fn contains(self, level: u8) -> bool {
        self.0 >> level & 1 == 1
    }

    pub fn sum_bytes(self, level_bytes: &[usize; LEVEL_COUNT]) -> usize {
        (0..)
            .zip(level_bytes)
            .filter(|(level, _)| self.contains(*level))
            .map(|(_, bytes)| bytes)
            .sum()
    }
}

/// The levels of a file's items, by ordinal.
#[derive(Clone, Default)]
pub(super) struct PackedLevels(pub Vec<u64>);

impl PackedLevels {
    pub fn filled_with(level: u8, item_count: usize) -> Self {
        Self(vec![LOW_BITS * u64::from(level); item_count.div_ceil(LEVELS_PER_WORD)])
    }

    #[inline]
    pub fn get(&self, ordinal: usize) -> Option<u8> {
        let word = self.0.get(ordinal / LEVELS_PER_WORD)?;
        Some((word >> (ordinal % LEVELS_PER_WORD * LEVEL_BITS)) as u8 & MAX_HEAT)
    }

    /// Grows to include `ordinal`.
    #[inline]
    pub fn set(&mut self, ordinal: usize, level: u8) {
        let (index, shift) = (ordinal / LEVELS_PER_WORD, ordinal % LEVELS_PER_WORD * LEVEL_BITS);
        if index >= self.0.len() {
            if index >= self.0.capacity() {
                self.0.reserve_exact(index / 16 + 4);
            }
            self.0.resize(index + 1, 0);
        }
        let word = &mut self.0[index];
        *word = *word & !(u64::from(MAX_HEAT) << shift) | u64::from(level & MAX_HEAT) << shift;
    }

    pub fn apply_aging(&mut self, aging: Aging) {
        let words = self.0.iter_mut();
        match aging {
            Aging::UnreadRows => {
                words.for_each(|word| *word -= !*word >> 2 & *word >> 1 & LOW_BITS)
            }
            Aging::ReadRows => {
                words.for_each(|word| *word -= *word >> 2 & (*word >> 1 | *word) & LOW_BITS)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn deferred_aging_equals_aging_each_item(
            levels in prop::collection::vec(0..=MAX_HEAT, 0..100),
            generation_count in 0..5u8,
            aging_count in 0..5u8,
        ) {
            let (mut packed, mut bytes) = (PackedLevels::default(), LevelBytes::default());
            for (ordinal, level) in levels.iter().enumerate() {
                packed.set(ordinal, *level);
                bytes.add(LevelBytes::for_level(*level, ordinal));
            }
            for aging in Age::default().advance_to(Age([generation_count.into(), aging_count.into()])) {
                packed.apply_aging(aging);
                bytes.apply_aging(aging);
            }
            let mut expected_bytes = LevelBytes::default();
            for (ordinal, level) in levels.into_iter().enumerate() {
                let expected = match level {
                    DEAD_HEAT => DEAD_HEAT,
                    UNUSED_HEAT..COLD_HEAT => level.saturating_sub(generation_count).max(UNUSED_HEAT),
                    _ => level.saturating_sub(aging_count).max(COLD_HEAT),
                };
                prop_assert_eq!(packed.get(ordinal), Some(expected));
                expected_bytes.add(LevelBytes::for_level(expected, ordinal));
            }
            prop_assert_eq!(bytes, expected_bytes);
        }
    }
}
