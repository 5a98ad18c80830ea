//! The levels of one file's items: first those of the extract, then one for each frame of the log.

use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use tierkv_format::RecordRef;

use super::device::Device;
use super::encoding::SavedLevels;
use super::level::{
    AccessKind, Age, COLD_HEAT, DEAD_HEAT, LEVELS_PER_WORD, LevelBytes, LevelSet, PackedLevels,
};
use super::segment::SegmentKey;
use super::usage::Totals;
use super::{ReadOrigin, RowLookup};

/// The levels are saved once this fraction of them has changed.
const UNSAVED_DIVISOR: usize = 256;

struct State {
    levels: PackedLevels,
    level_count: usize,
    level_bytes: LevelBytes,
    age: Age,
    /// Whether `level_bytes` are part of the totals.
    is_counted: bool,
    unsaved_count: usize,
}

pub(super) struct FileLevels {
    totals: Arc<Totals>,
    key: SegmentKey,
    max_unsaved_count: usize,
    state: Mutex<State>,
}

impl FileLevels {
    /// Without consistent `saved` levels, all `item_count` items of the extract are cold.
    pub fn new(
        totals: Arc<Totals>,
        key: SegmentKey,
        saved: Option<SavedLevels>,
        (item_count, extract_bytes): (usize, usize),
    ) -> Self {
        let restore = |saved: SavedLevels| {
            let level_count = (saved.level_count as usize).min(saved.words.len() * LEVELS_PER_WORD);
            let bytes = <[u64; _]>::try_from(saved.extract_level_bytes).ok()?;
            let bytes = LevelBytes(bytes.map(|bytes| bytes.min(extract_bytes as u64) as i64));
            (level_count >= item_count).then_some((PackedLevels(saved.words), level_count, bytes))
        };
        let (mut levels, level_count, level_bytes) = saved.and_then(restore).unwrap_or_else(|| {
            let bytes = LevelBytes::for_level(COLD_HEAT, extract_bytes);
            (PackedLevels::filled_with(COLD_HEAT, item_count), item_count, bytes)
        });
        levels.0.shrink_to_fit();
        let age = totals.get_age();
        let state =
            State { levels, level_count, level_bytes, age, is_counted: false, unsaved_count: 0 };
        Self {
            totals,
            key,
            max_unsaved_count: item_count / UNSAVED_DIVISOR + 1,
            state: state.into(),
        }
    }

    /// Locks the state, and applies the agings since its last use.
    #[inline]
    fn lock_state(&self) -> MutexGuard<'_, State> {
        let mut state = self.state.lock();
        let age = self.totals.get_age();
        if state.age != age {
            for aging in state.age.advance_to(age) {
                state.levels.apply_aging(aging);
                state.level_bytes.apply_aging(aging);
            }
        }
        state
    }

    fn add_bytes(&self, state: &mut State, change: LevelBytes, newly_read_bytes: usize) {
        state.level_bytes.add(change);
        if state.is_counted {
            self.totals.add_level_bytes(self.key.namespace, state.age, change, newly_read_bytes);
        }
    }

    fn set_level(&self, state: &mut State, ordinal: usize, level: u8) {
        state.levels.set(ordinal, level);
        state.unsaved_count += 1;
        if state.unsaved_count == self.max_unsaved_count {
            self.totals.record_unsaved_levels(self.key);
        }
    }

    /// Adds the levels to the totals, or removes them.
    pub fn set_counted(&self, is_counted: bool) {
        let mut state = self.state.lock();
        if std::mem::replace(&mut state.is_counted, is_counted) != is_counted {
            let change = if is_counted { state.level_bytes } else { state.level_bytes.negate() };
            self.totals.add_level_bytes(self.key.namespace, state.age, change, 0);
        }
    }

    #[inline]
    pub fn record_access(
        &self,
        device: &Device,
        (ordinal, item_bytes): (usize, usize),
        access: AccessKind,
        answer: RowLookup<RecordRef<'_>>,
    ) {
        let mut origin = ReadOrigin::HotRow;
        self.change_level(ordinal, item_bytes, true, |level| {
            if level < COLD_HEAT {
                origin = ReadOrigin::UnreadRow;
            }
            access.raise_level(level)
        });
        if let (AccessKind::Read, RowLookup::Hit(record)) = (access, answer) {
            device.record_client_read(self.key, record, origin);
        }
    }

    pub fn update_level(&self, ordinal: usize, item_bytes: usize, update: impl FnOnce(u8) -> u8) {
        self.change_level(ordinal, item_bytes, false, update);
    }

    #[inline]
    fn change_level(
        &self,
        ordinal: usize,
        item_bytes: usize,
        is_access: bool,
        update: impl FnOnce(u8) -> u8,
    ) {
        let mut state = self.lock_state();
        let Some(old_level) = state.levels.get(ordinal) else { return };
        let new_level = update(old_level);
        if new_level != old_level {
            self.set_level(&mut state, ordinal, new_level);
            let mut change = LevelBytes::for_level(new_level, item_bytes);
            change.add(LevelBytes::for_level(old_level, item_bytes).negate());
            let is_first_read = is_access && old_level < COLD_HEAT && new_level >= COLD_HEAT;
            self.add_bytes(&mut state, change, if is_first_read { item_bytes } else { 0 });
        }
    }

    /// Adds the next frame of the log. Without `new_level`, an earlier process wrote the frame.
    pub fn add_frame(&self, ordinal: usize, item_bytes: usize, new_level: Option<u8>) {
        let mut state = self.lock_state();
        let saved_level = state.levels.get(ordinal).filter(|_| ordinal < state.level_count);
        let level = new_level.or(saved_level).unwrap_or(COLD_HEAT);
        if saved_level != Some(level) {
            self.set_level(&mut state, ordinal, level);
            state.level_count = ordinal + 1;
        }
        self.add_bytes(&mut state, LevelBytes::for_level(level, item_bytes), 0);
        if new_level >= Some(COLD_HEAT) {
            self.totals.record_fetch(self.key.namespace, item_bytes);
        }
    }

    pub fn copy_levels(&self) -> PackedLevels {
        self.lock_state().levels.clone()
    }

    /// Returns the bytes of the items of `levels`, without aging the items.
    pub fn count_bytes(&self, levels: LevelSet) -> usize {
        let State { mut level_bytes, mut age, .. } = *self.state.lock();
        age.advance_to(self.totals.get_age()).for_each(|aging| level_bytes.apply_aging(aging));
        levels.sum_bytes(&level_bytes.to_unsigned())
    }

    pub fn has_unsaved_levels(&self) -> bool {
        self.state.lock().unsaved_count > 0
    }

    /// Returns the levels to save. `log_items` are the ordinal and the length of each item of the log.
    pub fn start_save(&self, log_items: impl Iterator<Item = (usize, usize)>) -> SavedLevels {
        let mut state = self.lock_state();
        state.unsaved_count = 0;
        let mut extract_bytes = state.level_bytes;
        for (ordinal, item_bytes) in log_items {
            let level = state.levels.get(ordinal).unwrap_or(DEAD_HEAT);
            extract_bytes.add(LevelBytes::for_level(level, item_bytes).negate());
        }
        SavedLevels::new(state.levels.clone(), state.level_count, extract_bytes)
    }
}
