//! The features and settings of the cluster record, which can change while a node runs.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::RwLock;
use tierkv_format::{ClusterRecord, FeatureSet, KeyPrefixes, StoredSettings};
use tierkv_store::MAX_REQUEST_LIFETIME;
use tokio::sync::watch;

use crate::snapshots::SnapshotSchedule;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The settings on which promises depend. All nodes of a cluster use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterSettings {
    pub erasure_deadline: Duration,
    pub request_id_retention: Duration,
    pub max_clock_skew: Duration,
    pub ledger_retention: Duration,
    pub erase_block: Duration,
    pub snapshots: SnapshotSchedule,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            erasure_deadline: 14 * DAY,
            request_id_retention: 7 * DAY,
            max_clock_skew: Duration::from_millis(500),
            ledger_retention: 400 * DAY,
            erase_block: 7 * DAY,
            snapshots: SnapshotSchedule::default(),
        }
    }
}

impl ClusterSettings {
    /// The value of `erase_block` with which no block ends.
    pub const FOREVER: Duration = Duration::from_millis(u64::MAX);

    /// Returns these settings, with the values that `stored` has.
    pub fn apply_stored(self, stored: &StoredSettings) -> Self {
        let select =
            |stored_ms: Option<u64>, default| stored_ms.map_or(default, Duration::from_millis);
        Self {
            erasure_deadline: select(stored.erasure_deadline_ms, self.erasure_deadline),
            request_id_retention: select(stored.request_id_retention_ms, self.request_id_retention),
            max_clock_skew: select(stored.max_clock_skew_ms, self.max_clock_skew),
            ledger_retention: select(stored.ledger_retention_ms, self.ledger_retention),
            erase_block: select(stored.erase_block_ms, self.erase_block),
            snapshots: stored
                .snapshots
                .as_ref()
                .map_or(self.snapshots, SnapshotSchedule::from_stored),
        }
    }

    /// Returns the flag name and the value of each setting, separated by a space.
    pub fn list_stored_values(stored: &StoredSettings) -> [String; 7] {
        let erase_prefixes = stored.erase_prefixes.clone().unwrap_or_default();
        let values = Self::default().apply_stored(stored).list_values(&erase_prefixes);
        values.map(|(name, value)| match &*value {
            "" => format!("{name} ''"),
            _ => format!("{name} {value}"),
        })
    }

    /// Returns each setting with the name of its flag.
    fn list_values(&self, erase_prefixes: &KeyPrefixes) -> [(&'static str, String); 7] {
        let format_duration = |duration| match duration {
            Self::FOREVER => "forever".to_owned(),
            _ => humantime::format_duration(duration).to_string(),
        };
        [
            ("erasure-deadline", format_duration(self.erasure_deadline)),
            ("request-id-retention", format_duration(self.request_id_retention)),
            ("max-clock-skew", format_duration(self.max_clock_skew)),
            ("ledger-retention", format_duration(self.ledger_retention)),
            ("erase-block", format_duration(self.erase_block)),
            ("erase-prefixes", erase_prefixes.prefixes.join(",")),
            ("snapshots", self.snapshots.to_string()),
        ]
    }

    /// Returns how long erasure waits for the uploads of processes that it cannot ask. A replaced
    /// process may send requests during the first half, and the store may apply them in the second.
    pub fn get_max_upload_delay(&self) -> Duration {
        (2 * MAX_REQUEST_LIFETIME).min(self.erasure_deadline / 16)
    }

    /// Is [`Self::get_max_upload_delay`] with a whole request lifetime as its second half, unless the
    /// erasure deadline leaves no time for that.
    pub fn get_erasure_confirmation_delay(&self) -> Duration {
        match self.erasure_deadline >= 8 * MAX_REQUEST_LIFETIME {
            true => self.get_max_upload_delay() / 2 + MAX_REQUEST_LIFETIME,
            false => self.get_max_upload_delay(),
        }
    }

    pub(crate) fn get_erasure_check_interval(&self) -> Duration {
        (self.erasure_deadline / 64).clamp(Duration::from_millis(50), Duration::from_secs(60))
    }

    /// Returns how long compaction keeps expired data at least.
    pub(crate) fn get_expiry_lag_ms(&self) -> u64 {
        Duration::from_secs(60).min(self.erasure_deadline / 8).as_millis() as u64
    }

    /// Returns how long a WATCH can make compaction keep expired data without delaying erasure.
    pub(crate) fn get_max_watch_ms(&self) -> u64 {
        (self.erasure_deadline / 8).as_millis() as u64
    }

    /// Returns how long the reply of a request ID is kept at least.
    pub(crate) fn get_reply_retention_ms(&self) -> u64 {
        (self.erasure_deadline / 4).as_millis() as u64
    }

    pub(crate) fn get_request_floor_ms(&self, now_ms: u64) -> u64 {
        now_ms.saturating_sub(self.request_id_retention.as_millis() as u64)
    }
}

/// The newest revision of the cluster record that this node has read.
pub(crate) struct CurrentRevision {
    default_settings: ClusterSettings,
    feature_bits: AtomicU64,
    /// The revision number and its settings.
    settings: watch::Sender<(u64, ClusterSettings)>,
    /// Copies of settings that each write reads, so that threads share no lock.
    erase_block_ms: AtomicU64,
    has_erase_prefixes: AtomicBool,
    erase_prefixes: RwLock<KeyPrefixes>,
}

impl CurrentRevision {
    pub fn new(record: &ClusterRecord, default_settings: ClusterSettings) -> Self {
        let settings = default_settings.apply_stored(&record.settings);
        let revision = Self {
            default_settings,
            feature_bits: record.features.to_bits().into(),
            settings: watch::Sender::new((record.revision, settings)),
            erase_block_ms: AtomicU64::default(),
            has_erase_prefixes: AtomicBool::default(),
            erase_prefixes: RwLock::default(),
        };
        revision.set_erase_settings(record, settings);
        revision
    }

    fn set_erase_settings(&self, record: &ClusterRecord, settings: ClusterSettings) {
        self.erase_block_ms.store(settings.erase_block.as_millis() as u64, Ordering::SeqCst);
        let mut current = self.erase_prefixes.write();
        *current = record.settings.erase_prefixes.clone().unwrap_or_default();
        self.has_erase_prefixes.store(!current.prefixes.is_empty(), Ordering::SeqCst);
    }

    #[inline]
    pub fn get_erase_block_ms(&self) -> u64 {
        self.erase_block_ms.load(Ordering::SeqCst)
    }

    #[inline]
    pub fn has_erase_prefix(&self, key: &[u8]) -> bool {
        let is_match = |prefix: &String| key.starts_with(prefix.as_bytes());
        self.has_erase_prefixes.load(Ordering::SeqCst)
            && self.erase_prefixes.read().prefixes.iter().any(is_match)
    }

    pub fn list_values(&self) -> [(&'static str, String); 7] {
        self.get_settings().list_values(&self.erase_prefixes.read())
    }

    #[inline]
    pub fn get_features(&self) -> FeatureSet {
        FeatureSet::from_bits(self.feature_bits.load(Ordering::SeqCst))
    }

    pub fn get_settings(&self) -> ClusterSettings {
        self.settings.borrow().1
    }

    pub fn get_number(&self) -> u64 {
        self.settings.borrow().0
    }

    /// Returns whether any of `features` is new.
    pub fn add_features(&self, features: FeatureSet) -> bool {
        let old_bits = self.feature_bits.fetch_or(features.to_bits(), Ordering::SeqCst);
        !FeatureSet::from_bits(old_bits).is_superset(features)
    }

    /// Adopts the settings of `record`, unless it is an earlier revision.
    pub fn adopt_settings(&self, record: &ClusterRecord) {
        let settings = self.default_settings.apply_stored(&record.settings);
        self.settings.send_if_modified(|current| {
            if record.revision < current.0 {
                return false;
            }
            self.set_erase_settings(record, settings);
            let is_changed = std::mem::replace(current, (record.revision, settings)).1 != settings;
            if is_changed {
                tracing::info!(?settings, "the cluster's settings changed");
            }
            is_changed
        });
    }

    /// Waits for a change that follows this call, even if it precedes the first poll.
    pub fn wait_for_change(&self) -> impl Future<Output = ()> {
        let mut receiver = self.settings.subscribe();
        async move { receiver.changed().await.expect("`self` holds the sender") }
    }

    /// Sleeps for the duration that `get_duration` derives from the settings, also if they change.
    pub async fn sleep(&self, get_duration: impl Fn(&ClusterSettings) -> Duration) {
        let (start_time, mut receiver) = (tokio::time::Instant::now(), self.settings.subscribe());
        loop {
            let settings = receiver.borrow_and_update().1;
            let deadline = start_time + get_duration(&settings);
            if tokio::time::timeout_at(deadline, receiver.changed()).await.is_err() {
                return;
            }
        }
    }
}
