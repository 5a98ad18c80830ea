//! Keeps a second copy of the hot rows of the namespaces that this node receives if their owner fails.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use tierkv_engine::{EngineError, ForeignCache, WarmUpOutcome, WarmUpRole};
use tierkv_format::NamespaceId;
use tierkv_runtime::LiveSetting;
use tokio::time::{Instant, timeout};

use super::state::Ownership;
use crate::placement::Layout;
use crate::transport::Body;

const SETTLE_TIME: Duration = Duration::from_secs(2);
const CONCURRENT_NAMESPACE_COUNT: usize = 4;
/// One namespace whose step is stuck does not keep the others cold for longer than this.
const STEP_TIMEOUT: Duration = Duration::from_secs(120);
/// A copy that has yielded to other work continues after this time.
const DEFERRED_RETRY_DELAY: Duration = Duration::from_secs(10);
/// The files of a namespace outlive this node's role by this long, which covers a peer's restart.
const UNUSED_FILE_LIFETIME: Duration = Duration::from_secs(15 * 60);
/// A role that only another node's absence creates must last this long before its copy is loaded.
/// Otherwise each restart would start downloads that displace the permanent copies.
const SUBSTITUTE_DELAY: Duration = Duration::from_secs(180);

struct Standby {
    namespace: NamespaceId,
    cache: ForeignCache,
    /// What the owner reported before the last head read.
    tree_digest: Option<u64>,
    outcome: WarmUpOutcome,
    is_check_due: bool,
}

impl Standby {
    fn new(ownership: &Ownership, namespace: NamespaceId) -> Self {
        let cache =
            ForeignCache::new(ownership.node.engine.clone(), namespace, WarmUpRole::Standby);
        Self {
            namespace,
            cache,
            tree_digest: None,
            outcome: WarmUpOutcome::Deferred,
            is_check_due: true,
        }
    }

    /// An unchanged namespace costs one datagram each way, and no request to the store or the disk.
    async fn update_copy(&mut self, ownership: &Ownership) -> Result<(), EngineError> {
        if self.is_check_due {
            let tree_digest = request_tree_digest(ownership, self.namespace).await;
            if tree_digest.is_none()
                || tree_digest != self.tree_digest
                || self.cache.needs_refresh()
            {
                self.cache.refresh_tree().await?;
                (self.tree_digest, self.outcome) = (tree_digest, WarmUpOutcome::Deferred);
            }
            self.is_check_due = false;
        }
        if self.outcome != WarmUpOutcome::Complete {
            self.outcome = self.cache.run_step().await?;
        }
        Ok(())
    }

    async fn run_round(&mut self, ownership: &Ownership) -> WarmUpOutcome {
        let namespace = self.namespace;
        let result = tokio::select! {
            biased;
            _ = ownership.placement.wait_for_layout(|_| ownership.placement.is_target(namespace)) => return WarmUpOutcome::Deferred,
            result = timeout(STEP_TIMEOUT, self.update_copy(ownership)) => result,
        };
        if let Err(error) = result.unwrap_or(Err(EngineError::Timeout("a standby's step"))) {
            tracing::debug!(namespace, %error, "cannot warm a standby cache");
            self.outcome = WarmUpOutcome::Deferred;
        }
        self.outcome
    }
}

/// Returns `None` if the owner is unknown or silent.
async fn request_tree_digest(ownership: &Ownership, namespace: NamespaceId) -> Option<u64> {
    let key = ownership.membership.get_owner(namespace)?;
    let owner = ownership
        .membership
        .get_member(key)
        .filter(|owner| owner.is_live() && key != ownership.node.key)?;
    let request = Body::Inspect(namespace.into());
    ownership
        .transport
        .get_report(&owner, request, ownership.transport.get_probe_attempts())
        .await?
        .tree_digest
}

fn list_standby_namespaces(ownership: &Ownership, layout: &Layout) -> Vec<NamespaceId> {
    let local_index = layout.nodes.get_keys().iter().position(|key| *key == ownership.node.key);
    let indexes =
        local_index.map(|index| layout.nodes.list_standby_namespaces(&layout.targets, index));
    indexes.into_iter().flatten().map(|index| index as NamespaceId).collect()
}

/// Checks each standby namespace for changes every `interval`, and loads them in turns.
pub(crate) async fn warm_standbys(ownership: Arc<Ownership>, interval: LiveSetting<Duration>) {
    let (mut standbys, mut unused_since) = (BTreeMap::<_, Standby>::new(), BTreeMap::new());
    let (mut check_time, mut substitute_since) = (Instant::now(), BTreeMap::new());
    loop {
        ownership.placement.wait_for_stable_layout(SETTLE_TIME).await;
        let layout = ownership.placement.get_layout();
        let mut namespaces = list_standby_namespaces(&ownership, &layout);
        ownership.standby_namespaces.lock().clone_from(&namespaces);
        discard_unused_files(&ownership, &namespaces, &mut unused_since).await;
        namespaces.retain(|&namespace| !ownership.routes.is_held(namespace));
        substitute_since.retain(|namespace, _| namespaces.contains(namespace));
        namespaces.retain(|&namespace| {
            standbys.contains_key(&namespace)
                || !layout.nodes.is_substitute_standby(namespace.into(), ownership.node.key)
                || substitute_since.entry(namespace).or_insert_with(Instant::now).elapsed()
                    >= SUBSTITUTE_DELAY
        });
        standbys.retain(|namespace, _| namespaces.contains(namespace));
        let is_check_due = Instant::now() >= check_time;
        if is_check_due {
            check_time = Instant::now() + ownership.node.env.apply_jitter(interval.get());
        }
        for namespace in namespaces {
            let standby =
                standbys.entry(namespace).or_insert_with(|| Standby::new(&ownership, namespace));
            standby.is_check_due |= is_check_due;
        }
        let rounds =
            Vec::from_iter(standbys.values_mut().map(|standby| standby.run_round(&ownership)));
        let outcomes: Vec<_> =
            stream::iter(rounds).buffer_unordered(CONCURRENT_NAMESPACE_COUNT).collect().await;
        let delay = match outcomes.into_iter().max() {
            Some(WarmUpOutcome::Unfinished) => Duration::ZERO,
            Some(WarmUpOutcome::Deferred) => DEFERRED_RETRY_DELAY,
            _ => Duration::MAX,
        };
        let change = ownership.placement.wait_for_layout(|latest| latest.targets != layout.targets);
        let _ =
            timeout(delay.min(check_time.saturating_duration_since(Instant::now())), change).await;
    }
}

/// Frees the space of the namespaces for which this node has long had no role.
async fn discard_unused_files(
    ownership: &Ownership,
    standby_namespaces: &[NamespaceId],
    unused_since: &mut BTreeMap<NamespaceId, Instant>,
) {
    let disk_cache = &ownership.node.engine.get_tree_context().disk_cache;
    for namespace in ownership.node.list_namespaces() {
        // A node that is no standby at all is not eligible now, and gets its namespaces back later.
        let is_unused = disk_cache.get_namespace_usage(namespace).file_bytes > 0
            && !standby_namespaces.is_empty()
            && !standby_namespaces.contains(&namespace)
            && !ownership.placement.is_target(namespace)
            && !ownership.routes.is_held(namespace);
        if !is_unused {
            unused_since.remove(&namespace);
        } else if unused_since.entry(namespace).or_insert_with(Instant::now).elapsed()
            >= UNUSED_FILE_LIFETIME
            && let Err(error) = ownership.node.engine.discard_cached_namespace(namespace).await
        {
            tracing::debug!(namespace, %error, "cannot delete unused cache files");
        }
    }
}
