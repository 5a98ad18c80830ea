//! The features and settings of the cluster record, which can change while a node runs.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tierkv_format::{ClusterRecord, FeatureSet, StoredSettings};
use tierkv_store::MAX_REQUEST_LIFETIME;
use tokio::sync::watch;

const DAY: Duration = Duration::from_secs(24 * 60 * 60);

/// The settings on which promises depend. All nodes of a cluster use the same values.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ClusterSettings {
    pub erasure_deadline: Duration,
    pub request_id_retention: Duration,
    pub max_clock_skew: Duration,
    pub ledger_retention: Duration,
}

impl Default for ClusterSettings {
    fn default() -> Self {
        Self {
            erasure_deadline: 14 * DAY,
            request_id_retention: 7 * DAY,
            max_clock_skew: Duration::from_millis(500),
            ledger_retention: 400 * DAY,
        }
    }
}

impl ClusterSettings {
    /// Returns these settings, with the values that `stored` has.
    pub fn apply_stored(self, stored: StoredSettings) -> Self {
        let select =
            |stored_ms: Option<u64>, default| stored_ms.map_or(default, Duration::from_millis);
        Self {
            erasure_deadline: select(stored.erasure_deadline_ms, self.erasure_deadline),
            request_id_retention: select(stored.request_id_retention_ms, self.request_id_retention),
            max_clock_skew: select(stored.max_clock_skew_ms, self.max_clock_skew),
            ledger_retention: select(stored.ledger_retention_ms, self.ledger_retention),
        }
    }

    /// Returns each setting with the name of its flag.
    pub fn list_values(&self) -> [(&'static str, Duration); 4] {
        [
            ("erasure-deadline", self.erasure_deadline),
            ("request-id-retention", self.request_id_retention),
            ("max-clock-skew", self.max_clock_skew),
            ("ledger-retention", self.ledger_retention),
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
}

impl CurrentRevision {
    pub fn new(record: &ClusterRecord, default_settings: ClusterSettings) -> Self {
        let settings = default_settings.apply_stored(record.settings);
        Self {
            default_settings,
            feature_bits: record.features.to_bits().into(),
            settings: watch::Sender::new((record.revision, settings)),
        }
    }

    #[inline]
    pub fn get_features(&self) -> FeatureSet {
        FeatureSet::from_bits(self.feature_bits.load(Ordering::SeqCst))
    }

    pub fn get_settings(&self) -> ClusterSettings {
        self.settings.borrow().1
    }

    /// Returns whether any of `features` is new.
    pub fn add_features(&self, features: FeatureSet) -> bool {
        let old_bits = self.feature_bits.fetch_or(features.to_bits(), Ordering::SeqCst);
        !FeatureSet::from_bits(old_bits).is_superset(features)
    }

    /// Adopts the settings of `record`, unless it is an earlier revision.
    pub fn adopt_settings(&self, record: &ClusterRecord) {
        let settings = self.default_settings.apply_stored(record.settings);
        self.settings.send_if_modified(|current| {
            let is_changed = record.revision >= current.0
                && std::mem::replace(current, (record.revision, settings)).1 != settings;
            if is_changed {
                tracing::info!(?settings, "the cluster's settings changed");
            }
            is_changed
        });
    }

    pub async fn wait_for_change(&self) {
        self.settings.subscribe().changed().await.expect("`self` holds the sender");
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
