//! Samples the commands of one worker by slot and by user.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::security::User;

/// The mean number of commands that one sample stands for.
pub(super) const COMMANDS_PER_SAMPLE: u64 = 64;

#[derive(Clone, Copy, Default)]
pub(super) struct LoadSum {
    pub sample_count: u64,
    pub duration_us: u64,
}

impl LoadSum {
    pub fn add_sum(&mut self, other: Self) {
        self.sample_count += other.sample_count;
        self.duration_us += other.duration_us;
    }
}

#[derive(Default)]
pub(super) struct LoadSamples {
    /// Ends after the highest sampled slot.
    pub by_slot: Vec<LoadSum>,
    pub by_user: BTreeMap<Arc<str>, LoadSum>,
}

impl LoadSamples {
    fn add_to_slot(&mut self, slot: usize, sum: LoadSum) {
        self.by_slot.resize(self.by_slot.len().max(slot + 1), LoadSum::default());
        self.by_slot[slot].add_sum(sum);
    }

    pub fn add_samples(&mut self, other: Self) {
        for (slot, sum) in other.by_slot.into_iter().enumerate().rev() {
            self.add_to_slot(slot, sum);
        }
        for (user, sum) in other.by_user {
            self.by_user.entry(user).or_default().add_sum(sum);
        }
    }
}

#[derive(Default)]
pub(super) struct LoadSampler {
    /// The commands to skip before the next sample.
    skip_count: u64,
    random_state: u64,
    samples: LoadSamples,
}

impl LoadSampler {
    /// Returns whether the caller must pass this command to [`Self::record_sample`].
    #[inline]
    pub fn count_command(&mut self) -> bool {
        let is_due;
        (self.skip_count, is_due) = self.skip_count.overflowing_sub(1);
        is_due
    }

    #[cold]
    pub fn record_sample(&mut self, slot: Option<u16>, user: Option<&User>, duration_us: u64) {
        // A fixed distance would sample the same index of every pipeline. This is Knuth's MMIX generator.
        self.random_state = self
            .random_state
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1_442_695_040_888_963_407);
        self.skip_count = (self.random_state >> 32) % (2 * COMMANDS_PER_SAMPLE - 1);
        let sum = LoadSum { sample_count: 1, duration_us };
        if let Some(slot) = slot {
            self.samples.add_to_slot(slot.into(), sum);
        }
        if let Some(user) = user {
            // Cloning the name for each sample would write to a reference count that all threads share.
            match self.samples.by_user.get_mut(&user.name) {
                Some(total) => total.add_sum(sum),
                None => _ = self.samples.by_user.insert(user.name.clone(), sum),
            }
        }
    }

    pub fn take_samples(&mut self) -> LoadSamples {
        std::mem::take(&mut self.samples)
    }
}
