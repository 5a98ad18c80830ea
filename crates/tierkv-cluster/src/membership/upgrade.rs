//! Changes to the cluster record: enabling a format, and spreading features and settings to nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tierkv_engine::{
    ClusterSettings, Engine, EngineError, Head, read_cluster_record, read_head,
    update_cluster_record,
};
use tierkv_format::{ClusterRecord, Feature, FeatureSet, NamespaceId, StoredSettings};
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::time::{sleep, timeout};

use super::registration::Registration;
use super::registration_watch::StopHandler;
use super::registry;
use super::saved_settings::SavedSettings;
use super::state::Membership;
use crate::error::ClusterError;

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A large cluster reads its record at most this often in total.
const CLUSTER_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Applies while messages arrive that need the record's `peer_secret`.
const MISSING_KEY_POLL_INTERVAL: Duration = Duration::from_millis(250);
const READ_CONCURRENCY: usize = 32;
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(60);
const ADOPTION_POLL_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(
        "these nodes are not known to run this release with the cluster's ledger key: {}; restart \
         each with both, stop it with SIGTERM, or run `tierkv node forget NODE_ID --exited` if it is dead, and then \
         repeat the upgrade",
        .0.join(", ")
    )]
    OutdatedNodes(Vec<String>),
    #[error(
        "the format is enabled, but namespace {0} has not adopted it within {ADOPTION_TIMEOUT:?}; see \
         `tierkv status`, run `tierkv repair --reset-clock` if its clock is in the future, and then \
         repeat the upgrade"
    )]
    NotAdopted(NamespaceId),
    #[error(
        "the settings are stored, but namespace {0} has not adopted them within {ADOPTION_TIMEOUT:?}; \
         see `tierkv status`, and repeat the command once it has an owner"
    )]
    SettingsNotAdopted(NamespaceId),
}

/// Enables `features`, unless a node that may be running does not support them. If any node
/// may be running, it returns once every namespace uses them.
pub async fn upgrade_cluster(
    env: &Env,
    store: &Store,
    features: FeatureSet,
) -> Result<ClusterRecord, UpgradeError> {
    check_node_support(store, features, &read_cluster_record(store).await?).await?;
    let enable = |record: &mut ClusterRecord| {
        record.features = record.features.union(features);
        record.peer_secret.get_or_insert_with(|| env.next_bytes());
    };
    let record = update_cluster_record(env, store, enable).await?;
    // A node that started in between cannot read the new manifests, so the operator must know of it.
    if check_node_support(store, features, &record).await? > 0 {
        let is_adopted = |head: Head| {
            head.get_common_features().is_superset(features)
                && (head.manifest.ledger.is_some() || !features.contains(Feature::DeletionLedger))
        };
        wait_for_adoption(store, &record, is_adopted).await.map_err(UpgradeError::NotAdopted)?;
    }
    Ok(record)
}

/// If any node may be running, returns once every namespace uses the settings of `record` (B5).
pub async fn wait_for_settings(store: &Store, record: &ClusterRecord) -> Result<(), UpgradeError> {
    let is_stopped = |(_, registration): &(String, Registration)| {
        registration.get_member().is_some_and(|member| member.is_terminated())
    };
    if read_registrations(store).await?.iter().all(is_stopped) {
        return Ok(());
    }
    let is_adopted = |head: Head| head.manifest.settings_revision >= record.revision;
    wait_for_adoption(store, record, is_adopted).await.map_err(UpgradeError::SettingsNotAdopted)
}

/// Fails with a namespace for which `is_adopted` is still false after [`ADOPTION_TIMEOUT`].
async fn wait_for_adoption(
    store: &Store,
    record: &ClusterRecord,
    is_adopted: impl Fn(Head) -> bool + Copy,
) -> Result<(), NamespaceId> {
    let wait = |namespace| async move {
        let poll_head = async {
            while !read_head(store, namespace).await.is_ok_and(is_adopted) {
                sleep(ADOPTION_POLL_INTERVAL).await;
            }
        };
        timeout(ADOPTION_TIMEOUT, poll_head).await.map_err(|_| namespace)
    };
    let namespaces = futures::stream::iter(0..record.namespace_count).map(Ok);
    namespaces.try_for_each_concurrent(READ_CONCURRENCY, wait).await
}

/// Returns the direct address of each node that may be running.
pub async fn list_node_addresses(store: &Store) -> Result<Vec<String>, ClusterError> {
    let registrations = read_registrations(store).await?;
    let members = registrations.iter().filter_map(|(_, registration)| registration.get_member());
    Ok(members.filter(|each| !each.is_terminated()).map(|each| each.address.clone()).collect())
}

/// Returns each registered node's ID and registration.
async fn read_registrations(store: &Store) -> Result<Vec<(String, Registration)>, ClusterError> {
    let node_ids = registry::list_node_ids(store).await?;
    let reads = node_ids.iter().map(|node_id| registry::read_registration(store, node_id));
    let reads = futures::stream::iter(Vec::from_iter(reads)).buffered(READ_CONCURRENCY);
    let registrations: Vec<_> = reads.try_collect().await?;
    Ok(node_ids.into_iter().zip(registrations).collect())
}

/// Returns the number of nodes that may be running, unless one lacks `features` or the ledger key of `record`.
async fn check_node_support(
    store: &Store,
    features: FeatureSet,
    record: &ClusterRecord,
) -> Result<usize, UpgradeError> {
    let (mut running_count, mut outdated) = (0, Vec::new());
    for (node_id, registration) in read_registrations(store).await? {
        match registration {
            Registration::Intact(member, _) if member.is_terminated() => {}
            Registration::Intact(member, details)
                if member.supported_features.is_superset(features)
                    && details.ledger_key_fingerprint == record.ledger_key_fingerprint =>
            {
                running_count += 1
            }
            _ => outdated.push(node_id),
        }
    }
    if outdated.is_empty() { Ok(running_count) } else { Err(UpgradeError::OutdatedNodes(outdated)) }
}

/// Replaces each value of `requested` by its default, if that is stricter.
fn restrict_to_defaults(requested: &StoredSettings) -> StoredSettings {
    let defaults = ClusterSettings::default();
    let get_default_ms =
        |value: Option<u64>, default: Duration| value.and(Some(default.as_millis() as u64));
    requested.select_stricter(&StoredSettings {
        erasure_deadline_ms: get_default_ms(
            requested.erasure_deadline_ms,
            defaults.erasure_deadline,
        ),
        request_id_retention_ms: get_default_ms(
            requested.request_id_retention_ms,
            defaults.request_id_retention,
        ),
        max_clock_skew_ms: get_default_ms(requested.max_clock_skew_ms, defaults.max_clock_skew),
        ledger_retention_ms: get_default_ms(
            requested.ledger_retention_ms,
            defaults.ledger_retention,
        ),
        erase_block_ms: get_default_ms(requested.erase_block_ms, defaults.erase_block),
        ..StoredSettings::default()
    })
}

/// Makes the cluster's settings at least as strict as `requested`, and then removes what it has stored from that.
/// Format version 1 stores no settings, so there it does nothing.
pub(crate) async fn store_requested_settings(
    engine: &Engine,
    record: &ClusterRecord,
    requested: &mut StoredSettings,
) -> Result<(), EngineError> {
    if !record.features.contains(Feature::ClusterSettings) {
        return Ok(());
    }
    // A missing value stands for its default, except that an upgrade keeps the values that are in use.
    let features = engine.get_cluster_record().features;
    let mut initial_settings = match features.contains(Feature::ClusterSettings) {
        true => restrict_to_defaults(requested),
        false => requested.clone(),
    };
    // No block is in use before its feature, and no prefix may be stored, as in `tierkv configure`.
    initial_settings.erase_block_ms = restrict_to_defaults(requested).erase_block_ms;
    let mut later_settings = StoredSettings::default();
    let mut current_settings = requested.clone();
    if !record.features.contains(Feature::EraseBlocks) {
        later_settings.erase_prefixes = current_settings.erase_prefixes.take();
        initial_settings.erase_prefixes = None;
    }
    let select_settings =
        |stored: &StoredSettings| stored.or(&initial_settings).select_stricter(&current_settings);
    let settings = select_settings(&record.settings);
    if settings != record.settings {
        let tighten = |stored: &mut ClusterRecord| {
            if stored.is_same_cluster(record) {
                stored.settings = select_settings(&stored.settings);
            }
        };
        let record = update_cluster_record(engine.get_env(), engine.get_store(), tighten).await?;
        engine.adopt_cluster_record(&record)?;
    }
    if current_settings.or(&settings) != settings {
        tracing::warn!(
            ?requested,
            stored = ?settings,
            "this node uses the cluster's stricter settings; `tierkv configure` relaxes them"
        );
    }
    *requested = later_settings;
    Ok(())
}

/// Returns whether the cluster record or the first namespace belongs to the cluster of `engine`.
/// One foreign object proves nothing, so the result is `None` if the other is unreadable.
pub(super) async fn is_own_cluster_stored(engine: &Engine) -> Option<bool> {
    let (store, own_id) = (engine.get_store(), engine.get_cluster_record().cluster_id);
    let (record, head) = tokio::join!(biased; read_cluster_record(store), read_head(store, 0));
    let ids = [record.map(|record| record.cluster_id), head.map(|head| head.manifest.cluster_id)];
    let is_own = ids.iter().flatten().any(|id| *id == own_id);
    (is_own || ids.iter().all(Result::is_ok)).then_some(is_own)
}

/// Reads the cluster record, and adopts its features, secret and settings.
pub(crate) async fn refresh_cluster_record(
    membership: &Membership,
    requested: &mut StoredSettings,
    saved_settings: &mut SavedSettings,
) -> Result<(), EngineError> {
    let record = read_cluster_record(&membership.node.store).await?;
    membership.node.engine.adopt_cluster_record(&record)?;
    membership.transport.get_codec().adopt_peer_secret(&record);
    saved_settings.synchronize_with_record(&membership.node.engine, &record).await?;
    store_requested_settings(&membership.node.engine, &record, requested).await
}

/// Adopts each new revision of the cluster record, and stops the process if another cluster replaces it,
/// if a cutover retires it, or if it requires another ledger key.
pub(crate) async fn watch_cluster_record(
    membership: Arc<Membership>,
    mut requested: StoredSettings,
    mut saved_settings: SavedSettings,
    stop_process: StopHandler,
    get_live_count: impl Fn() -> usize,
) {
    let mut known_features = membership.node.engine.get_cluster_record().features;
    loop {
        // The layout depends on the features.
        let features = membership.node.engine.get_features();
        if std::mem::replace(&mut known_features, features) != features {
            membership.view_changed.notify_one();
        }
        let interval = CLUSTER_POLL_INTERVAL * get_live_count() as u32;
        let interval = membership.node.env.apply_jitter(interval.max(MIN_POLL_INTERVAL));
        sleep(MISSING_KEY_POLL_INTERVAL).await;
        let _ = timeout(
            interval.saturating_sub(MISSING_KEY_POLL_INTERVAL),
            membership.transport.wait_for_missing_key(),
        )
        .await;
        match refresh_cluster_record(&membership, &mut requested, &mut saved_settings).await {
            Ok(()) | Err(EngineError::Store(_)) => {}
            Err(EngineError::Foreign { .. })
                if is_own_cluster_stored(&membership.node.engine).await == Some(false) =>
            {
                let error = ClusterError::ClusterDeleted;
                tracing::error!(%error, "this node stops");
                return stop_process(error);
            }
            Err(cause @ (EngineError::LedgerKey(_) | EngineError::Retired { .. })) => {
                let error = ClusterError::RefusedByRecord(cause.to_string());
                tracing::error!(%error, "this node stops");
                return stop_process(error);
            }
            Err(error) => tracing::warn!(%error, "cannot read the cluster record"),
        }
    }
}
