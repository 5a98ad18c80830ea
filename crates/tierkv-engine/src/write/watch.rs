//! WATCH (W9).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Weak};

use tierkv_format::{OwnedKey, Position, Record, RecordKind};

use crate::expiry::WatchPin;
use crate::namespace::Namespace;

/// A watched key. It fails any transaction of another epoch.
#[derive(Clone)]
pub struct Watch {
    pub(super) key: OwnedKey,
    pub(super) epoch: u64,
    pub(super) pin: Arc<WatchPin>,
    pub(super) is_changed: Arc<AtomicBool>,
    pub(super) clear: Arc<ClearWatch>,
}

/// A FLUSHALL changes a watched key unless that is known to be absent.
pub(super) struct ClearWatch {
    is_cleared: Arc<AtomicBool>,
    is_key_absent: AtomicBool,
}

impl Namespace {
    /// Reads the key of `watch`, so that a FLUSHALL does not fail the watch if the key is absent.
    pub async fn load_watched_key(self: &Arc<Self>, watch: &Watch) {
        if let Ok(snapshot) = self.read(&[watch.key.view()]).wait().await
            && snapshot.records[0].is_none()
            && snapshot.required_clock_ms == 0
            && !watch.clear.is_cleared.load(Ordering::SeqCst)
        {
            watch.clear.is_key_absent.store(true, Ordering::SeqCst);
        }
    }
}

impl Watch {
    pub fn get_position(&self) -> Position {
        self.key.position
    }

    pub fn get_slot(&self) -> u16 {
        self.key.view().get_slot()
    }

    /// Returns whether the key, whose newest version is `record`, has changed or expired.
    pub(super) fn has_failed(
        &self,
        epoch: u64,
        record: &Record,
        now_ms: u64,
        max_watch_ms: u64,
    ) -> bool {
        let get_required_clock_ms =
            || record.view().apply_expiry(now_ms).ok().flatten().map_or(0, |(_, time_ms)| time_ms);
        // After that time, compaction may have removed the evidence that the key or a field expired.
        let may_hide_expiry =
            now_ms > self.pin.start_ms + max_watch_ms && record.get_kind() != RecordKind::String;
        self.epoch != epoch
            || self.is_changed.load(Ordering::Relaxed)
            || (self.clear.is_cleared.load(Ordering::SeqCst)
                && !self.clear.is_key_absent.load(Ordering::SeqCst))
            || may_hide_expiry
            || get_required_clock_ms() > self.pin.start_ms
    }
}

/// The watches of a namespace, by position. It holds no key bytes.
#[derive(Default)]
pub(super) struct WatchRegistry {
    flags: BTreeMap<Position, Weak<AtomicBool>>,
    /// The size at which the flags of dropped watches are removed.
    sweep_threshold: usize,
    /// Set by the next FLUSHALL.
    is_cleared: Arc<AtomicBool>,
}

impl WatchRegistry {
    /// Returns a flag that is set by the next write to `position`.
    pub fn register(&mut self, position: Position) -> Arc<AtomicBool> {
        if self.flags.len() >= self.sweep_threshold {
            self.flags.retain(|_, flag| flag.strong_count() > 0);
            self.sweep_threshold = self.flags.len() * 2 + 64;
        }
        self.flags.get(&position).and_then(Weak::upgrade).unwrap_or_else(|| {
            let flag = Arc::default();
            self.flags.insert(position, Arc::downgrade(&flag));
            flag
        })
    }

    #[inline]
    pub fn mark_changed(&mut self, position: Position) {
        if !self.flags.is_empty()
            && let Some(flag) = self.flags.remove(&position).and_then(|flag| flag.upgrade())
        {
            flag.store(true, Ordering::Relaxed);
        }
    }

    pub fn mark_all_changed(&mut self) {
        for flag in std::mem::take(&mut self.flags).values().filter_map(Weak::upgrade) {
            flag.store(true, Ordering::Relaxed);
        }
    }

    pub fn watch_clear(&self) -> Arc<ClearWatch> {
        Arc::new(ClearWatch { is_cleared: self.is_cleared.clone(), is_key_absent: false.into() })
    }

    pub fn mark_cleared(&mut self) {
        std::mem::take(&mut self.is_cleared).store(true, Ordering::SeqCst);
    }
}
