//! What the commits of a namespace have made durable.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use tierkv_format::id::get_manifest_key;
use tierkv_format::{FeatureSet, Manifest, NamespaceId};
use tokio::sync::watch;

use crate::manifest::Head;

/// The last swap whose changes are visible.
pub(crate) struct Published {
    /// Without embedded copies, which are user data.
    pub manifest: Arc<Manifest>,
    etag: String,
    /// That of the object which a claim would replace, unless it is void. Void objects can share an ETag.
    other_etag: Option<String>,
    /// The number of barriers that were requested before that swap was prepared.
    pub barrier_count: u64,
}

impl Published {
    pub fn new(head: &Head, barrier_count: u64) -> Self {
        let mut manifest = Manifest::clone(&head.manifest);
        manifest.logs.iter_mut().for_each(|log| log.embedded_copy = None);
        let other_etag = head.other.manifest.as_ref().map(|_| head.other.etag.clone());
        Self { manifest: Arc::new(manifest), etag: head.etag.clone(), other_etag, barrier_count }
    }
}

/// The clock and the sequence number also cover the commits of a stream.
pub(crate) struct PublishedState {
    swap: watch::Sender<Published>,
    clock_ms: AtomicU64,
    sequence: AtomicU64,
    /// The features that both manifest objects require.
    feature_bits: AtomicU64,
    has_snapshot: AtomicBool,
    pending_snapshot_count: AtomicU64,
}

impl PublishedState {
    pub fn new(head: &Head) -> Self {
        Self {
            swap: watch::Sender::new(Published::new(head, 0)),
            clock_ms: head.manifest.clock_ms.into(),
            sequence: head.manifest.get_commit_sequence().into(),
            feature_bits: head.get_common_features().to_bits().into(),
            has_snapshot: (!head.manifest.tree.barriers.is_empty()).into(),
            pending_snapshot_count: 0.into(),
        }
    }

    pub fn get_manifest(&self) -> Arc<Manifest> {
        self.swap.borrow().manifest.clone()
    }

    pub fn get_barrier_count(&self) -> u64 {
        self.swap.borrow().barrier_count
    }

    /// Returns the key and the ETag of the object that holds the manifest.
    pub fn get_object(&self) -> (String, String) {
        let Published { manifest, etag, .. } = &*self.swap.borrow();
        (get_manifest_key(manifest.namespace as NamespaceId, manifest.sequence), etag.clone())
    }

    /// Returns the key and the ETag of the other object, if it is intact.
    pub fn get_other_object(&self) -> Option<(String, String)> {
        let Published { manifest, other_etag, .. } = &*self.swap.borrow();
        let key = get_manifest_key(manifest.namespace as NamespaceId, manifest.sequence + 1);
        Some((key, other_etag.clone()?))
    }

    pub fn subscribe(&self) -> watch::Receiver<Published> {
        self.swap.subscribe()
    }

    pub fn set_swap(&self, published: Published) {
        self.has_snapshot.store(!published.manifest.tree.barriers.is_empty(), SeqCst);
        self.swap.send_replace(published);
    }

    /// Returns whether a write that is evaluated now may follow the batch of a snapshot (K7).
    #[inline]
    pub fn may_have_snapshot(&self) -> bool {
        self.pending_snapshot_count.load(SeqCst) > 0 || self.has_snapshot.load(SeqCst)
    }

    /// Runs `publish`, which flushes and adds a barrier. If it is cancelled, its swap may still apply,
    /// so the snapshot stays pending.
    pub async fn run_with_pending_snapshot<T>(&self, publish: impl Future<Output = T>) -> T {
        self.pending_snapshot_count.fetch_add(1, SeqCst);
        let result = publish.await;
        self.pending_snapshot_count.fetch_sub(1, SeqCst);
        result
    }

    #[inline]
    pub fn get_clock_ms(&self) -> u64 {
        self.clock_ms.load(SeqCst)
    }

    pub fn advance_clock(&self, clock_ms: u64) {
        self.clock_ms.fetch_max(clock_ms, SeqCst);
    }

    #[inline]
    pub fn get_sequence(&self) -> u64 {
        self.sequence.load(SeqCst)
    }

    pub fn advance_sequence(&self) {
        self.sequence.fetch_add(1, SeqCst);
    }

    #[inline]
    pub fn get_features(&self) -> FeatureSet {
        FeatureSet::from_bits(self.feature_bits.load(SeqCst))
    }

    pub fn add_features(&self, features: FeatureSet) {
        self.feature_bits.fetch_or(features.to_bits(), SeqCst);
    }
}
