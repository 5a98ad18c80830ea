//! Finds the most used keys, for `TIERKV HOTKEYS`. It holds keys only while that command runs, so
//! erasure need not reach it.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

const SAMPLE_COUNT: usize = 4096;
const SAMPLING_TIMEOUT: Duration = Duration::from_millis(500);
/// Longer keys are truncated.
const MAX_KEY_BYTES: usize = 256;
const LISTED_KEY_COUNT: usize = 10;
const MAX_READER_COUNT: usize = 4;

/// Aligned, because every command reads `is_active`.
#[derive(Default)]
#[repr(align(128))]
pub(crate) struct KeySampler {
    is_active: AtomicBool,
    readers: Mutex<Vec<mpsc::Sender<Vec<u8>>>>,
}

pub(crate) struct HotKeys {
    pub sample_count: usize,
    /// Keys with their sample counts, the highest first.
    pub keys: Vec<(Vec<u8>, usize)>,
}

impl KeySampler {
    #[inline]
    pub fn is_active(&self) -> bool {
        self.is_active.load(Ordering::Relaxed)
    }

    #[cold]
    pub fn record_key(&self, key: &[u8]) {
        let mut readers = self.readers.lock();
        readers
            .retain(|reader| reader.try_send(key[..key.len().min(MAX_KEY_BYTES)].into()).is_ok());
        self.is_active.store(!readers.is_empty(), Ordering::Relaxed);
    }

    /// Counts the first keys of the next commands. Returns `None` if too many calls are running.
    pub async fn find_hot_keys(&self) -> Option<HotKeys> {
        let (sender, mut receiver) = mpsc::channel(SAMPLE_COUNT);
        {
            let mut readers = self.readers.lock();
            readers.retain(|reader| !reader.is_closed());
            if readers.len() == MAX_READER_COUNT {
                return None;
            }
            readers.push(sender);
            self.is_active.store(true, Ordering::Relaxed);
        }
        let deadline = Instant::now() + SAMPLING_TIMEOUT;
        let (mut counts, mut sample_count) = (BTreeMap::new(), 0);
        while sample_count < SAMPLE_COUNT
            && let Ok(Some(key)) = timeout_at(deadline, receiver.recv()).await
        {
            *counts.entry(key).or_default() += 1;
            sample_count += 1;
        }
        let mut keys = Vec::from_iter(counts);
        keys.sort_by_key(|(_, count)| Reverse(*count));
        keys.truncate(LISTED_KEY_COUNT);
        Some(HotKeys { sample_count, keys })
    }
}
