//! The cached data of namespaces that other nodes own: purged for erasure, and warmed before a takeover.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tierkv_format::{NamespaceId, SegmentId};
use tierkv_runtime::{Task, TaskClass};
use tierkv_tree::{Tree, WarmUpOutcome, WarmUpRole};

use crate::engine::Engine;
use crate::error::EngineError;
use crate::manifest::{Head, read_head};
use crate::namespace::Namespace;
use crate::replica::Replica;
use crate::standby::TreeFollower;

type TreeSlot = Mutex<Option<Arc<Tree>>>;

/// The trees of all [`ForeignCache`]s. A later version shares their loaded run indexes and filters.
#[derive(Default)]
pub(crate) struct ForeignTrees(Mutex<BTreeMap<NamespaceId, Vec<Weak<TreeSlot>>>>);

impl ForeignTrees {
    fn create_slot(&self, namespace: NamespaceId) -> Arc<TreeSlot> {
        let (slot, mut namespaces) = (Arc::default(), self.0.lock());
        let slots = namespaces.entry(namespace).or_default();
        slots.retain(|slot| slot.strong_count() > 0);
        slots.push(Arc::downgrade(&slot));
        slot
    }

    fn list_slots(&self, namespace: NamespaceId) -> Vec<Arc<TreeSlot>> {
        self.0.lock().get(&namespace).into_iter().flatten().filter_map(Weak::upgrade).collect()
    }
}

/// A copy of the metadata and the hot rows of another node's namespace. A standby's copy follows the trees
/// of this node's replica, or without a current one those of the head.
pub struct ForeignCache {
    engine: Arc<Engine>,
    namespace: NamespaceId,
    role: WarmUpRole,
    /// Empty while it follows `replica`.
    tree: Arc<TreeSlot>,
    replica: Weak<Replica>,
    /// That of the last head.
    sequence: u64,
    follower: Arc<TreeFollower>,
    _follower_task: Option<Task<()>>,
}

impl ForeignCache {
    pub fn new(engine: Arc<Engine>, namespace: NamespaceId, role: WarmUpRole) -> Self {
        assert_ne!(role, WarmUpRole::Owner);
        let follower = TreeFollower::new(engine.clone(), namespace);
        let cache = Self {
            tree: engine.foreign_trees.create_slot(namespace),
            replica: Weak::new(),
            sequence: 0,
            _follower_task: (role == WarmUpRole::Standby)
                .then(|| engine.env.spawn(TaskClass::Background, follower.clone().run())),
            follower,
            engine,
            namespace,
            role,
        };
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
        // A replica that still lacks the previous head has lost its feed.
        let sequence = std::mem::replace(&mut self.sequence, head.manifest.sequence);
        let replica = (self.engine.find_replica_of_owner(&head.manifest))
            .filter(|replica| self.role == WarmUpRole::Standby && replica.has_manifest(sequence));
        self.replica = replica.as_ref().map(Arc::downgrade).unwrap_or_default();
        let tree = match replica {
            Some(_) => None,
            None => self.engine.purge_foreign_tree(self.namespace, head).await?,
        };
        *self.tree.lock() = tree;
        Ok(())
    }

    /// Loads what the SSD lacks of the replica's tree or that of the last refresh, for a few seconds.
    pub async fn run_step(&self) -> Result<WarmUpOutcome, EngineError> {
        let replica = self.engine.get_replica(self.namespace).filter(|replica| {
            self.role == WarmUpRole::Standby
                && (self.replica.as_ptr() == Arc::as_ptr(replica)
                    || replica.has_manifest(self.sequence))
        });
        if let Some(replica) = replica {
            let _former_tree = self.tree.lock().take();
            return self.follower.run_step(&replica).await;
        }
        let Some(tree) = self.tree.lock().clone() else { return Ok(WarmUpOutcome::Complete) };
        Ok(tree.run_warm_up_step(self.role).await?)
    }

    /// Returns whether a replica has started or ended since the last refresh.
    pub fn needs_refresh(&self) -> bool {
        let replica =
            self.engine.get_replica(self.namespace).filter(|replica| replica.has_manifest(0));
        !self.replica.ptr_eq(&replica.as_ref().map(Arc::downgrade).unwrap_or_default())
    }

    /// Returns the stored size of the tree.
    pub fn get_table_bytes(&self) -> u64 {
        self.tree.lock().as_ref().map_or(0, |tree| tree.get_shape().byte_count)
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
        let slots = self.foreign_trees.list_slots(namespace);
        let earlier_tree = slots.iter().rev().find_map(|slot| slot.lock().clone());
        let tree = match earlier_tree {
            Some(earlier_tree) => earlier_tree.open_version(head.manifest.tree.clone()),
            None => Tree::open(self.tree_context.clone(), namespace, head.manifest.tree.clone()),
        };
        tree.mark_as_unpinned();
        let live = tree.list_objects().await?;
        if self.get_namespace(namespace).is_some_and(|local| is_current(&local)) {
            return Ok(None);
        }
        // An earlier tree holds the filters of replaced segments.
        for slot in slots {
            slot.lock().iter_mut().for_each(|earlier_tree| *earlier_tree = tree.clone());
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
        match self.backup.get_link().is_some_and(|link| link.has_former_rows(namespace)) {
            true => Err(EngineError::Timeout("an upload to the backup's journal")),
            false => Ok(()),
        }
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

    pub(crate) async fn retain_segments(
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
