//! The cluster-wide setting `snapshots`. Each owner derives the same times from it.

use std::time::Duration;

use tierkv_format::barrier::{ScheduleEntry, StoredSchedule};

const MAX_ENTRY_COUNT: usize = 4;
/// Each snapshot can add a run to every lookup.
pub(super) const MAX_SCHEDULED_COUNT: usize = 32;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SnapshotSchedule([ScheduleEntry; MAX_ENTRY_COUNT]);

/// A schedule lets a user undo a bad job without a manual snapshot. It is off, because its cost in
/// fetch p99 at full size is not shown to be below 10%. Turn it on where the SSDs and CPUs have
/// room for 44% more compaction. See `journal/snapshots.md`.
impl Default for SnapshotSchedule {
    fn default() -> Self {
        Self::from_entries([])
    }
}

impl SnapshotSchedule {
    fn from_entries(entries: impl IntoIterator<Item = ScheduleEntry>) -> Self {
        let mut entries = entries.into_iter();
        Self(std::array::from_fn(|_| entries.next().unwrap_or_default()))
    }

    pub fn from_stored(stored: &StoredSchedule) -> Self {
        Self::from_entries(stored.entries.iter().copied())
    }

    pub fn to_stored(self) -> StoredSchedule {
        StoredSchedule { entries: self.list_entries().collect() }
    }

    fn list_entries(self) -> impl Iterator<Item = ScheduleEntry> {
        self.0.into_iter().filter(|entry| entry.interval_ms > 0)
    }

    pub(super) fn get_min_interval_ms(self) -> Option<u64> {
        self.list_entries().map(|entry| entry.interval_ms).min()
    }

    /// Returns the time and the expiry time of the first snapshot after `time_ms`.
    pub(super) fn find_next_snapshot(self, time_ms: u64) -> Option<(u64, u64)> {
        let snapshots = self.list_entries().map(|ScheduleEntry { interval_ms, lifetime_ms }| {
            let next_ms = (time_ms / interval_ms + 1).saturating_mul(interval_ms);
            (next_ms, next_ms.saturating_add(lifetime_ms))
        });
        snapshots.min_by_key(|(next_ms, expiry_ms)| (*next_ms, std::cmp::Reverse(*expiry_ms)))
    }
}

impl std::str::FromStr for SnapshotSchedule {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        if text == "off" {
            return Ok(Self::from_entries([]));
        }
        let parse_ms = |text: &str| {
            let duration = humantime::parse_duration(text.trim()).ok()?;
            (duration.subsec_nanos() == 0 && !duration.is_zero())
                .then_some(duration.as_secs().checked_mul(1000)?)
        };
        let parse_entry = |text: &str| {
            let (interval, lifetime) = text.split_once(':')?;
            Some(ScheduleEntry {
                interval_ms: parse_ms(interval)?,
                lifetime_ms: parse_ms(lifetime)?,
            })
        };
        let entries: Option<Vec<_>> = text.split(',').map(parse_entry).collect();
        let entries = entries.filter(|entries| entries.len() <= MAX_ENTRY_COUNT).ok_or(format!(
            "expected off, or up to {MAX_ENTRY_COUNT} pairs INTERVAL:LIFETIME of whole seconds, such as 1h:3h,6h:24h"
        ))?;
        let counts = entries.iter().map(|entry| entry.lifetime_ms.div_ceil(entry.interval_ms));
        match counts.sum::<u64>() {
            count if count > MAX_SCHEDULED_COUNT as u64 => {
                Err(format!("it would keep {count} snapshots; the limit is {MAX_SCHEDULED_COUNT}"))
            }
            _ => Ok(Self::from_entries(entries)),
        }
    }
}

impl std::fmt::Display for SnapshotSchedule {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let format_ms = |ms| humantime::format_duration(Duration::from_millis(ms));
        let entries = Vec::from_iter(self.list_entries().map(|entry| {
            format!("{}:{}", format_ms(entry.interval_ms), format_ms(entry.lifetime_ms))
        }));
        let text = entries.join(",").replace(' ', "");
        formatter.write_str(if text.is_empty() { "off" } else { &text })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HOUR_MS: u64 = 3_600_000;

    #[test]
    fn snapshot_of_several_entries_gets_the_longest_lifetime() {
        let schedule: SnapshotSchedule = "1h:3h,6h:1d".parse().unwrap();
        assert_eq!(schedule.find_next_snapshot(4 * HOUR_MS), Some((5 * HOUR_MS, 8 * HOUR_MS)));
        assert_eq!(schedule.find_next_snapshot(5 * HOUR_MS), Some((6 * HOUR_MS, 30 * HOUR_MS)));
        assert_eq!(schedule.to_string().parse(), Ok(schedule));
    }

    #[test]
    fn invalid_schedule_is_refused() {
        for text in
            ["", "1h", "0s:1h", "1h:0s", "500ms:1s", "1m:1h", "1s:1s,2s:2s,3s:3s,4s:4s,5s:5s"]
        {
            assert!(text.parse::<SnapshotSchedule>().is_err(), "{text}");
        }
        assert_eq!("off".parse::<SnapshotSchedule>().unwrap().find_next_snapshot(0), None);
    }
}
