//! The cached data of namespaces that other nodes own: purged for erasure, and warmed before a takeover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tierkv_format::{NamespaceId, SegmentId};
use tierkv_runtime::TaskClass;
use tierkv_tree::{Tree, WarmUpOutcome, WarmUpRole};

use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::{Head, read_head};
use crate::namespace::Namespace;

/// The trees of all [`ForeignCache`]s. A later version shares their loaded run indexes.
#[derive(Default)]
pub(crate) struct ForeignTrees(Mutex<BTreeMap<NamespaceId, Weak<Tree>>>);

/// A copy of the metadata and the hot rows of another node's namespace. It answers no request.
pub struct ForeignCache {
    engine: Arc<Engine>,
    namespace: NamespaceId,
    role: WarmUpRole,
    tree: Option<Arc<Tree>>,
}

impl ForeignCache {
    pub fn new(engine: Arc<Engine>, namespace: NamespaceId, role: WarmUpRole) -> Self {
        assert_ne!(role, WarmUpRole::Owner);
        let cache = Self { engine, namespace, role, tree: None };
        cache.set_incoming(true);
        cache
    }

    fn set_incoming(&self, is_incoming: bool) {
        if self.role == WarmUpRole::Successor {
            self.engine.tree_context.disk_cache.set_incoming(self.namespace, is_incoming);
        }
    }

    /// Reads the head, and drops the cached segments that it no longer names.
    pub async fn refresh_tree(&mut self) -> Result<(), EngineError> {
        self.adopt_head(&read_head(&self.engine.store, self.namespace).await?).await
    }

    /// Like [`Self::refresh_tree`], with a `head` that was just read.
    pub async fn adopt_head(&mut self, head: &Head) -> Result<(), EngineError> {
        self.tree = self.engine.purge_foreign_tree(self.namespace, head).await?;
        if let Some(tree) = &self.tree {
            self.engine.foreign_trees.0.lock().insert(self.namespace, Arc::downgrade(tree));
        }
        Ok(())
    }

    /// Loads what the SSD lacks of the tree of the last refresh, for a few seconds.
    pub async fn run_step(&self) -> Result<WarmUpOutcome, EngineError> {
        let Some(tree) = &self.tree else { return Ok(WarmUpOutcome::Complete) };
        Ok(tree.run_warm_up_step(self.role).await?)
    }

    /// Returns the stored size of the tree.
    pub fn get_table_bytes(&self) -> u64 {
        self.tree.as_ref().map_or(0, |tree| tree.get_shape().byte_count)
    }

    /// Keeps the filters in RAM until the tree of the activated `namespace` holds them.
    pub fn transfer_to(self, namespace: &Namespace) {
        let Ok(tree) = namespace.get_tree() else { return };
        namespace.spawn_task(TaskClass::Control, async move {
            let _ = tree.list_segments().await;
            drop(self);
        });
    }
}

impl Drop for ForeignCache {
    fn drop(&mut self) {
        self.set_incoming(false);
    }
}

impl Engine {
    /// Fences this node's instance of `namespace` if `head` supersedes it.
    /// Unless this node is the owner, it keeps only the head's segments and returns its tree.
    async fn purge_foreign_tree(
        &self,
        namespace: NamespaceId,
        head: &Head,
    ) -> Result<Option<Arc<Tree>>, EngineError> {
        self.check_cluster_id(head)?;
        let is_current = |local: &Namespace| local.get_epoch() >= head.manifest.epoch;
        match self.get_namespace(namespace) {
            Some(local) if is_current(&local) => return Ok(None),
            Some(local) => local.fence(),
            None => {}
        }
        let earlier_tree = self.foreign_trees.0.lock().get(&namespace).and_then(Weak::upgrade);
        let tree = match earlier_tree {
            Some(earlier_tree) => earlier_tree.open_version(head.manifest.tree.clone()),
            None => Tree::open(self.tree_context.clone(), namespace, head.manifest.tree.clone()),
        };
        tree.mark_as_unpinned();
        let live = tree.list_objects().await?;
        if self.get_namespace(namespace).is_some_and(|local| is_current(&local)) {
            return Ok(None);
        }
        self.retain_segments(namespace, &live).await?;
        Ok(Some(tree))
    }

    /// Removes from RAM and SSD all data of a namespace that its head no longer names. It sends no
    /// request if this node never held the namespace. An owner purges its own caches.
    pub async fn purge_caches(&self, namespace: NamespaceId) -> Result<(), EngineError> {
        self.purge_replica(namespace).await?;
        if self.get_namespace(namespace).is_some()
            || self.tree_context.disk_cache.has_namespace(namespace).await
        {
            self.purge_foreign_tree(namespace, &read_head(&self.store, namespace).await?).await?;
        }
        self.row_cache.free_removed_rows().await;
        Ok(())
    }

    /// Frees the SSD space of a namespace that this node neither owns nor expects to own.
    pub async fn discard_cached_namespace(
        &self,
        namespace: NamespaceId,
    ) -> Result<(), EngineError> {
        self.retain_segments(namespace, &BTreeSet::new()).await
    }

    pub(crate) async fn retain_cached_segments(
        &self,
        namespace: NamespaceId,
        tree: &Tree,
    ) -> Result<(), EngineError> {
        self.retain_segments(namespace, &tree.list_objects().await?).await
    }

    async fn retain_segments(
        &self,
        namespace: NamespaceId,
        live: &BTreeSet<SegmentId>,
    ) -> Result<(), EngineError> {
        self.tree_context.metadata_cache.retain_segments(namespace, live);
        (self.tree_context.disk_cache.retain_segments(namespace, live).await)
            .map_err(|error| EngineError::Cache(error.to_string()))
    }
}

impl Namespace {
    /// Returns a number that changes whenever a standby has something new to load.
    pub fn get_tree_digest(&self) -> Option<u64> {
        self.get_tree().ok().map(|tree| tree.get_digest())
    }
}
