//! The latest cluster-wide settings on the cache disk, because a restore replaces the cluster record.

use std::sync::Arc;

use prost::Message;
use tierkv_cache::CacheDirectory;
use tierkv_engine::{Engine, EngineError, update_cluster_record};
use tierkv_format::{ClusterRecord, Feature, SettingsRevision, StoredSettings};

use super::other_bucket::hash_location;

pub(crate) struct SavedSettings {
    directory: Arc<CacheDirectory>,
    state_name: String,
    saved: SettingsRevision,
}

impl SavedSettings {
    /// As after the loss of the disk, the peers remember what an unreadable state lacks.
    pub async fn load(engine: &Engine, directory: Arc<CacheDirectory>) -> Self {
        // The settings of a copy at another location must not reach the original.
        let location_hash = hash_location(engine.get_store());
        let cluster_id = engine.get_cluster_record().cluster_id;
        let state_name = format!("settings-{cluster_id:016x}-{location_hash:016x}");
        let bytes = directory.read_state(&state_name).await.unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the saved cluster-wide settings");
            None
        });
        let saved = SettingsRevision::decode(&*bytes.unwrap_or_default()).unwrap_or_default();
        Self { directory, state_name, saved }
    }

    /// Saves the settings of `record`. If it does not descend from the saved ones, it first gets the
    /// stricter value of each, because an operator may have changed one since the restore.
    pub async fn synchronize_with_record(
        &mut self,
        engine: &Engine,
        record: &ClusterRecord,
    ) -> Result<(), EngineError> {
        if !record.features.contains(Feature::ClusterSettings) {
            return Ok(());
        }
        let (saved, mut record) = (&self.saved, record.clone());
        if *saved != SettingsRevision::default() && record.lacks_revision(saved) {
            let restore = |stored: &mut ClusterRecord| {
                if stored.is_same_cluster(&record) && stored.lacks_revision(saved) {
                    stored.settings = stored.settings.select_stricter(&saved.settings);
                    stored.revision = stored.revision.max(saved.revision);
                    stored.add_earlier_revision(saved.clone());
                }
            };
            record = update_cluster_record(engine.get_env(), engine.get_store(), restore).await?;
            engine.adopt_cluster_record(&record)?;
            tracing::warn!(
                settings = ?record.settings,
                "the cluster record lacked a change that this node knows; each setting now has the stricter value"
            );
        }
        let current = record.get_settings_revision();
        if current != *saved && current.settings != StoredSettings::default() {
            match self.directory.write_state(&self.state_name, &current.encode_to_vec()).await {
                Ok(()) => self.saved = current,
                Err(error) => tracing::debug!(%error, "cannot save the cluster-wide settings"),
            }
        }
        Ok(())
    }
}
