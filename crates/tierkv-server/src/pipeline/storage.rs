//! Lets the pipelines of one thread reuse each other's tables.
//!
//! With many connections, a connection's own tables leave the CPU's caches before its next fetch.
//! See `journal/endpoint-speed.md`.

use std::collections::VecDeque;

use hashbrown::HashMap;
use parking_lot::Mutex;

use super::{Command, Pipeline, Slot};

/// The spare tables are not charged to the client buffers.
const MAX_SPARE_COUNT: usize = 16;

struct Storage<T> {
    commands: VecDeque<Command<T>>,
    slots: HashMap<u16, Slot>,
}

/// The tables of the pipelines that have last become empty.
pub(crate) struct SpareStorage<T>(Mutex<Vec<Storage<T>>>);

impl<T> Default for SpareStorage<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Pipeline<T> {
    /// Takes the latest tables of `spare`, unless the pipeline has its own.
    #[inline]
    pub fn reuse_storage(&mut self, spare: &SpareStorage<T>) {
        if self.commands.capacity() == 0
            && let Some(storage) = spare.0.lock().pop()
        {
            Storage { commands: self.commands, slots: self.slots } = storage;
        }
    }

    /// Gives the tables of an empty pipeline to `spare`, or frees them if that is full.
    #[inline]
    pub fn release_storage(&mut self, spare: &SpareStorage<T>) {
        if self.is_empty() && self.commands.capacity() > 0 {
            let storage = Storage {
                commands: std::mem::take(&mut self.commands),
                slots: std::mem::take(&mut self.slots),
            };
            let mut spare = spare.0.lock();
            if spare.len() < MAX_SPARE_COUNT {
                spare.push(storage);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;

    use super::*;
    use crate::pipeline::{Access, Release};

    #[test]
    fn only_an_empty_pipeline_releases_its_tables_and_the_spare_ones_are_bounded() {
        let (spare, now) = (SpareStorage::default(), Instant::now());
        for _ in 0..2 * MAX_SPARE_COUNT {
            let mut pipeline = Pipeline::default();
            pipeline.add_started_command(Command::new(0, Access::PlainRead, now, now, ()));
            pipeline.release_storage(&spare);
            assert!(!pipeline.is_empty());
            let release = Release { time: now, wait_end_time: None, has_failure: false };
            pipeline.remove_answered(release, std::time::Duration::ZERO, |()| true);
            pipeline.release_storage(&spare);
            assert_eq!(pipeline.get_size_bytes(), 0);
        }
        let mut pipeline = Pipeline::default();
        pipeline.reuse_storage(&spare);
        pipeline.reuse_storage(&spare);
        assert!(pipeline.get_size_bytes() > 0);
        assert_eq!(spare.0.lock().len(), MAX_SPARE_COUNT - 1);
    }
}
