//! Merges sorted lists of positions by sorting one range of them at a time. Unlike a heap, that reads
//! each list sequentially and has few unpredictable branches.

use std::sync::Arc;

use tierkv_format::Position;

/// A range holds at most about the greater of these counts.
const MIN_RANGE_LENGTH: usize = 1024;
const RANGE_LENGTH_PER_LIST: usize = 8;

struct ListCursor {
    positions: Arc<[Position]>,
    index: usize,
}

impl ListCursor {
    fn get_remaining(&self) -> &[Position] {
        &self.positions[self.index..]
    }
}

/// Yields distinct positions in order.
pub(super) struct MergedPositions {
    cursors: Vec<ListCursor>,
    range: Vec<Position>,
    range_index: usize,
}

impl MergedPositions {
    /// Skips the positions below `first_position`. Each of `lists` is sorted.
    pub fn new(lists: impl Iterator<Item = Arc<[Position]>>, first_position: Position) -> Self {
        let cursors = lists.map(|positions| ListCursor {
            index: positions.partition_point(|position| *position < first_position),
            positions,
        });
        Self { cursors: cursors.collect(), range: Vec::new(), range_index: 0 }
    }

    /// Leaves `range` empty only if no position remains.
    fn load_next_range(&mut self) {
        self.cursors.retain(|cursor| !cursor.get_remaining().is_empty());
        let lists = self.cursors.iter().map(ListCursor::get_remaining);
        let total_length: usize = lists.clone().map(<[_]>::len).sum();
        let range_length = MIN_RANGE_LENGTH.max(RANGE_LENGTH_PER_LIST * self.cursors.len());
        let last_position = lists
            .filter_map(|list| {
                list.get(RANGE_LENGTH_PER_LIST.max(list.len() * range_length / total_length))
            })
            .min()
            .map_or(Position::MAX, |position| *position);
        self.range.clear();
        for ListCursor { positions, index } in &mut self.cursors {
            let remaining = &positions[*index..];
            let count = remaining.iter().take_while(|position| **position <= last_position).count();
            self.range.extend_from_slice(&remaining[..count]);
            *index += count;
        }
        self.range.sort_unstable();
        self.range.dedup();
        self.range_index = 0;
    }
}

impl Iterator for MergedPositions {
    type Item = Position;

    #[inline]
    fn next(&mut self) -> Option<Position> {
        if self.range_index == self.range.len() {
            self.load_next_range();
        }
        let position = *self.range.get(self.range_index)?;
        self.range_index += 1;
        Some(position)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn merge_equals_the_ordered_union_from_the_first_position() {
        let mut rng = StdRng::seed_from_u64(1);
        for (list_count, max_length) in [(0, 0), (1, 3000), (3, 5000), (400, 40), (3000, 2)] {
            for max_position in [3, 5000, Position::MAX] {
                let mut lists: Vec<Vec<Position>> = vec![Vec::new(); list_count];
                for list in &mut lists {
                    let length = rng.random_range(0..=max_length);
                    let min_position = rng.random_range(0..max_position);
                    list.extend((0..length).map(|_| rng.random_range(min_position..=max_position)));
                    list.extend((length % 2 == 1).then_some(max_position));
                    list.sort_unstable();
                }
                let union: BTreeSet<Position> = lists.iter().flatten().copied().collect();
                for first_position in [0, max_position / 2, max_position] {
                    let shared_lists = lists.iter().map(|list| list.as_slice().into());
                    assert!(
                        MergedPositions::new(shared_lists, first_position)
                            .eq(union.range(first_position..).copied()),
                        "list_count {list_count}, positions {first_position}..={max_position}"
                    );
                }
            }
        }
    }
}
