//! Changes to the cluster record: enabling a format, and spreading features and settings to nodes.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use tierkv_engine::{Engine, EngineError, read_cluster_record, read_head, update_cluster_record};
use tierkv_format::{ClusterRecord, Feature, FeatureSet, StoredSettings};
use tierkv_runtime::Env;
use tierkv_store::Store;
use tokio::time::{sleep, timeout};

use super::registration::Registration;
use super::registration_watch::StopHandler;
use super::registry;
use super::state::Membership;
use crate::error::ClusterError;

const MIN_POLL_INTERVAL: Duration = Duration::from_secs(3);
/// A large cluster reads its record at most this often in total.
const CLUSTER_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// Applies while messages arrive that need the record's `peer_secret`.
const MISSING_KEY_POLL_INTERVAL: Duration = Duration::from_millis(250);
const READ_CONCURRENCY: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum UpgradeError {
    #[error(transparent)]
    Engine(#[from] EngineError),
    #[error(transparent)]
    Cluster(#[from] ClusterError),
    #[error(
        "these nodes are not known to run this release: {}; restart each with it, stop it with \
         SIGTERM, or run `tierkv node forget` if it is dead, and then repeat the upgrade",
        .0.join(", ")
    )]
    OutdatedNodes(Vec<String>),
}

/// Enables `features`, unless a node that may be running does not support them.
pub async fn upgrade_cluster(
    env: &Env,
    store: &Store,
    features: FeatureSet,
) -> Result<ClusterRecord, UpgradeError> {
    check_node_support(store, features).await?;
    let enable = |record: &mut ClusterRecord| {
        record.features = record.features.union(features);
        record.peer_secret.get_or_insert_with(|| env.next_bytes());
    };
    let record = update_cluster_record(env, store, enable).await?;
    // A node that started in between cannot read the new manifests, so the operator must know of it.
    check_node_support(store, features).await?;
    Ok(record)
}

async fn check_node_support(store: &Store, features: FeatureSet) -> Result<(), UpgradeError> {
    let find_outdated = |node_id: String| async move {
        let is_outdated = match registry::read_registration(store, &node_id).await? {
            Registration::Intact(member, _) => {
                !member.is_terminated() && !member.supported_features.is_superset(features)
            }
            _ => true,
        };
        Ok::<_, ClusterError>(is_outdated.then_some(node_id))
    };
    let node_ids = registry::list_node_ids(store).await.map_err(ClusterError::from)?;
    let results = futures::stream::iter(node_ids).map(find_outdated).buffered(READ_CONCURRENCY);
    let outdated: Vec<_> = results.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
    if outdated.is_empty() { Ok(()) } else { Err(UpgradeError::OutdatedNodes(outdated)) }
}

/// Makes the cluster's settings at least as strict as `requested`, and then clears `requested`.
/// Format version 1 stores no settings, so there it does nothing.
pub(crate) async fn store_requested_settings(
    engine: &Engine,
    record: &ClusterRecord,
    requested: &mut StoredSettings,
) -> Result<(), EngineError> {
    if !record.features.contains(Feature::ClusterSettings) {
        return Ok(());
    }
    let settings = record.settings.select_stricter(*requested);
    if settings != record.settings {
        let tighten = |stored: &mut ClusterRecord| {
            if stored.is_same_cluster(record) {
                stored.settings = stored.settings.select_stricter(*requested);
            }
        };
        let record = update_cluster_record(engine.get_env(), engine.get_store(), tighten).await?;
        engine.adopt_cluster_record(&record)?;
    }
    if requested.or(settings) != settings {
        tracing::warn!(
            ?requested,
            stored = ?settings,
            "this node uses the cluster's stricter settings; `tierkv configure` relaxes them"
        );
    }
    *requested = StoredSettings::default();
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

/// Adopts each new revision of the cluster record, and stops the process if another cluster replaces it.
pub(crate) async fn watch_cluster_record(
    membership: Arc<Membership>,
    mut requested: StoredSettings,
    stop_process: StopHandler,
    get_live_count: impl Fn() -> usize,
) {
    loop {
        let interval = CLUSTER_POLL_INTERVAL * get_live_count() as u32;
        let interval = membership.node.env.apply_jitter(interval.max(MIN_POLL_INTERVAL));
        sleep(MISSING_KEY_POLL_INTERVAL).await;
        let _ = timeout(
            interval.saturating_sub(MISSING_KEY_POLL_INTERVAL),
            membership.transport.wait_for_missing_key(),
        )
        .await;
        let refresh = async {
            let record = read_cluster_record(&membership.node.store).await?;
            membership.node.engine.adopt_cluster_record(&record)?;
            membership.transport.get_codec().adopt_peer_secret(&record);
            store_requested_settings(&membership.node.engine, &record, &mut requested).await
        };
        match refresh.await {
            Ok(()) | Err(EngineError::Store(_)) => {}
            Err(EngineError::Foreign { .. })
                if is_own_cluster_stored(&membership.node.engine).await == Some(false) =>
            {
                let error = ClusterError::ClusterDeleted;
                tracing::error!(%error, "this node stops");
                return stop_process(error);
            }
            Err(error) => tracing::warn!(%error, "cannot read the cluster record"),
        }
    }
}
