//! The set of cached segments, and the rules for which segments may enter it.
//!
//! Invariant: once the directory is listed, every cache file belongs to a segment in the catalog.
//! A segment leaves only after its file is durably deleted.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use futures::{StreamExt, stream};
use parking_lot::RwLock;
use tierkv_format::{NamespaceId, SegmentId};
use tierkv_runtime::instrument::record_probe;
use tierkv_runtime::yield_if_due;
use tokio::sync::OnceCell;

use super::device::Device;
use super::segment::{FILE_SUFFIX, Segment, SegmentKey, TEMPORARY_SUFFIX};
use super::usage::Totals;
use crate::disk::ignore_not_found;

/// Hours of compaction, while a late insert is at most a read timeout late.
const MAX_REMEMBERED_REMOVALS: usize = 1 << 16;
const CONCURRENT_REMOVAL_COUNT: usize = 8;

#[derive(Default)]
struct NamespaceState {
    owned_epoch: Option<u64>,
    /// A planned move to this node waits for its hot rows.
    is_incoming: bool,
    is_mirrored: bool,
    /// The ingests whose segments were verified in `owned_epoch`, and count as its own.
    ingest_ids: BTreeSet<u64>,
    /// If set, only these segments and those of `owned_epoch` are admitted.
    live: Option<BTreeSet<SegmentId>>,
}

#[derive(Default)]
struct State {
    segments: BTreeMap<SegmentKey, Arc<Segment>>,
    namespaces: BTreeMap<NamespaceId, NamespaceState>,
    removed: BTreeSet<SegmentKey>,
    removal_order: VecDeque<SegmentKey>,
}

impl State {
    fn is_admitted(&self, key: SegmentKey) -> bool {
        let is_live = |namespace: &NamespaceState| {
            namespace.owned_epoch == Some(key.id.epoch)
                || namespace.ingest_ids.contains(&key.id.epoch)
                || namespace.live.as_ref().is_none_or(|live| live.contains(&key.id))
        };
        !self.removed.contains(&key) && self.namespaces.get(&key.namespace).is_none_or(is_live)
    }

    fn is_standby(&self, namespace: NamespaceId) -> bool {
        self.namespaces
            .get(&namespace)
            .is_some_and(|state| state.owned_epoch.is_none() && !state.is_incoming)
    }

    fn has_role(&self, key: SegmentKey, is_standby: Option<bool>) -> bool {
        is_standby.is_none_or(|is_standby| self.is_standby(key.namespace) == is_standby)
    }

    fn iter_namespace(&self, namespace: NamespaceId) -> impl Iterator<Item = &Arc<Segment>> {
        let segments = self.segments.range(SegmentKey { namespace, id: SegmentId::default() }..);
        segments.take_while(move |(key, _)| key.namespace == namespace).map(|(_, segment)| segment)
    }
}

pub(super) struct Catalog {
    /// Identifies the cluster and its store.
    origin: u64,
    totals: Arc<Totals>,
    state: RwLock<State>,
    listing: OnceCell<()>,
}

impl Catalog {
    pub fn new(origin: u64, totals: Arc<Totals>) -> Self {
        Self { origin, totals, state: RwLock::default(), listing: OnceCell::new() }
    }

    /// Registers the files of earlier processes, and deletes those of other clusters. It runs once,
    /// and must succeed before any write. Lookups do not wait for it.
    pub async fn list_directory(&self, device: &Device) -> io::Result<()> {
        let list = || async {
            let disk = device.get_disk();
            let files = device.run(async { ignore_not_found(disk.list_files().await) }).await?;
            for (name, length) in files {
                if !name.ends_with(FILE_SUFFIX) && !name.ends_with(TEMPORARY_SUFFIX) {
                    continue;
                }
                match SegmentKey::parse_file_name(self.origin, &name) {
                    Some(key) => {
                        let segment = self.add_segment(&mut self.state.write(), key);
                        segment.set_listed_bytes(length as usize);
                        yield_if_due(size_of::<Segment>()).await;
                    }
                    None => {
                        record_probe("cache.stray_file_deleted");
                        device.run(disk.remove_file(&name)).await?;
                    }
                }
            }
            Ok(())
        };
        self.listing.get_or_try_init(list).await.copied()
    }

    fn add_segment(&self, state: &mut State, key: SegmentKey) -> Arc<Segment> {
        let create = || {
            Segment::new(self.origin, key, self.totals.clone(), !self.listing.initialized()).into()
        };
        state.segments.entry(key).or_insert_with(create).clone()
    }

    /// Returns the segment if anything of it may be cached.
    pub fn find_segment(&self, key: SegmentKey) -> Option<Arc<Segment>> {
        let is_listed = self.listing.initialized();
        let segment = self.state.read().segments.get(&key).cloned();
        segment.or_else(|| (!is_listed).then(|| self.admit_segment(key)).flatten())
    }

    /// Returns the segment, and adds it if needed, unless it must not be cached.
    pub fn admit_segment(&self, key: SegmentKey) -> Option<Arc<Segment>> {
        {
            let state = self.state.read();
            if let Some(segment) = state.segments.get(&key).filter(|_| state.is_admitted(key)) {
                return Some(segment.clone());
            }
        }
        let mut state = self.state.write();
        if !state.is_admitted(key) {
            record_probe("cache.late_insert_refused");
            return None;
        }
        Some(self.add_segment(&mut state, key))
    }

    /// Returns those of `keys` that are in the catalog. `is_standby` restricts them to one role.
    pub fn get_segments(
        &self,
        keys: impl Iterator<Item = SegmentKey>,
        is_standby: Option<bool>,
    ) -> Vec<Arc<Segment>> {
        let state = self.state.read();
        let keys = keys.filter(|key| state.has_role(*key, is_standby));
        keys.filter_map(|key| state.segments.get(&key).cloned()).collect()
    }

    /// Returns up to `count` segments that follow `last_key`. `is_standby` restricts them to one role.
    pub fn list_segments_after(
        &self,
        last_key: Option<SegmentKey>,
        count: usize,
        is_standby: Option<bool>,
    ) -> Vec<Arc<Segment>> {
        let (state, mut segments) = (self.state.read(), Vec::new());
        let mut entries = state.segments.range((last_key.map_or(Unbounded, Excluded), Unbounded));
        while segments.len() < count
            && let Some((key, segment)) = entries.next()
        {
            if state.has_role(*key, is_standby) {
                segments.push(segment.clone());
            } else if let Some(namespace) = key.namespace.checked_add(1) {
                let next_key = SegmentKey { namespace, id: SegmentId::default() };
                entries = state.segments.range((Included(next_key), Unbounded));
            }
        }
        segments
    }

    pub fn has_namespace(&self, namespace: NamespaceId) -> bool {
        let state = self.state.read();
        // An owner or a standby may have a download in flight, which inserts the first segment.
        state.namespaces.contains_key(&namespace)
            || state.iter_namespace(namespace).next().is_some()
    }

    pub fn list_admitted_segments(&self, namespace: NamespaceId) -> Vec<SegmentId> {
        let state = self.state.read();
        let keys = state.iter_namespace(namespace).map(|segment| segment.key);
        keys.filter(|key| state.is_admitted(*key)).map(|key| key.id).collect()
    }

    pub fn is_standby(&self, namespace: NamespaceId) -> bool {
        self.state.read().is_standby(namespace)
    }

    /// Returns whether new rows of `namespace` are refused while standbys are at their limit.
    pub fn has_admission_limit(&self, namespace: NamespaceId) -> bool {
        let state = self.state.read();
        state.is_standby(namespace) && !state.namespaces[&namespace].is_mirrored
    }

    pub fn set_mirrored(&self, namespace: NamespaceId, is_mirrored: bool) {
        if let Some(namespace) = self.state.write().namespaces.get_mut(&namespace) {
            namespace.is_mirrored = is_mirrored;
        }
    }

    pub fn is_admitted(&self, key: SegmentKey) -> bool {
        self.state.read().is_admitted(key)
    }

    /// Returns whether the disk may hold bytes of segment `key`.
    pub fn may_have_file(&self, key: SegmentKey) -> bool {
        !self.listing.initialized() || self.state.read().segments.contains_key(&key)
    }

    fn update_namespace(&self, namespace: NamespaceId, update: impl FnOnce(&mut NamespaceState)) {
        let mut state = self.state.write();
        update(state.namespaces.entry(namespace).or_default());
        self.totals.set_standby(namespace, state.is_standby(namespace));
    }

    pub fn set_owned_epoch(&self, namespace: NamespaceId, epoch: Option<u64>) {
        self.update_namespace(namespace, |namespace| {
            namespace.owned_epoch = epoch;
            namespace.ingest_ids.clear();
            // The new owner's manifest may name segments that were written after the last purge.
            namespace.live.take_if(|_| epoch.is_some());
        });
    }

    pub fn admit_ingest(&self, namespace: NamespaceId, ingest_id: u64) {
        self.update_namespace(namespace, |namespace| {
            namespace.ingest_ids.extend(namespace.owned_epoch.and(Some(ingest_id)));
        });
    }

    pub fn set_incoming(&self, namespace: NamespaceId, is_incoming: bool) {
        self.update_namespace(namespace, |namespace| namespace.is_incoming = is_incoming);
    }

    /// Refuses later inserts for `keys`.
    pub fn refuse_segments(&self, keys: &[SegmentKey]) {
        let state = &mut *self.state.write();
        state.removal_order.extend(keys.iter().filter(|key| state.removed.insert(**key)));
        let excess_count = state.removal_order.len().saturating_sub(MAX_REMEMBERED_REMOVALS);
        state.removal_order.drain(..excess_count).for_each(|key| _ = state.removed.remove(&key));
    }

    pub async fn remove_segments(&self, device: &Device, keys: &[SegmentKey]) -> io::Result<()> {
        self.refuse_segments(keys);
        self.list_directory(device).await?;
        self.delete_segments(device, self.get_segments(keys.iter().copied(), None)).await
    }

    pub async fn retain_segments(
        &self,
        device: &Device,
        namespace: NamespaceId,
        live: &BTreeSet<SegmentId>,
    ) -> io::Result<()> {
        let live = live.clone();
        self.update_namespace(namespace, |namespace| namespace.live = Some(live));
        self.list_directory(device).await?;
        let segments = {
            let state = self.state.read();
            let segments = state.iter_namespace(namespace);
            segments
                .filter(|segment| segment.is_removed() || !state.is_admitted(segment.key))
                .cloned()
                .collect()
        };
        self.delete_segments(device, segments).await
    }

    async fn delete_segments(
        &self,
        device: &Device,
        segments: Vec<Arc<Segment>>,
    ) -> io::Result<()> {
        if segments.is_empty() {
            return Ok(());
        }
        unlink_files(device, &segments).await?;
        device.run(async { ignore_not_found(device.get_disk().sync_directory().await) }).await?;
        let mut state = self.state.write();
        for segment in segments {
            if state.segments.get(&segment.key).is_some_and(|entry| Arc::ptr_eq(entry, &segment)) {
                state.segments.remove(&segment.key);
            }
        }
        Ok(())
    }
}

/// Deletes the files of `segments`, without making that durable.
pub(super) async fn unlink_files(device: &Device, segments: &[Arc<Segment>]) -> io::Result<()> {
    let removals: Vec<_> = segments.iter().map(|segment| segment.remove(device)).collect();
    let results: Vec<_> = stream::iter(removals).buffered(CONCURRENT_REMOVAL_COUNT).collect().await;
    results.into_iter().collect()
}
