//! The part of the bucket monitor that follows the manifests of commit streams.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use tierkv_format::{Manifest, NamespaceId, SegmentId, StreamId, StreamManifest};

use crate::failure::Check;

/// The last three published manifests of each stream, newest first, by the stream's key prefix.
#[derive(Default)]
pub(crate) struct StreamMonitor(BTreeMap<String, Vec<StreamManifest>>);

pub(crate) fn parse_stream_prefix(manifest_key: &str) -> Option<&str> {
    Some(manifest_key.split_once("/manifest/")?.0).filter(|prefix| prefix.starts_with('s'))
}

/// A log with an embedded copy is not needed yet.
fn list_needed_keys(manifest: &StreamManifest) -> impl Iterator<Item = String> {
    let logs = manifest.list_logs().rev().skip(manifest.embedded_copy.iter().len());
    logs.map(|(id, _)| manifest.stream.get_log_key(id))
}

impl StreamMonitor {
    pub fn list_heads(&self) -> impl Iterator<Item = &StreamManifest> {
        self.0.values().map(|history| &history[0])
    }

    pub fn list_live_keys(&self) -> impl Iterator<Item = String> {
        self.list_heads().flat_map(list_needed_keys)
    }

    /// Returns whether one of the last two manifests of a stream needs the object `key`.
    pub fn is_named(&self, key: &str) -> bool {
        let stream = SegmentId::parse_object_key(key).and_then(SegmentId::get_stream);
        let history = stream.and_then(|stream| self.0.get(&format!("s{stream}")));
        history.into_iter().flatten().take(2).flat_map(list_needed_keys).any(|named| named == key)
    }

    /// Like [`crate::monitor::BucketMonitor::rewind_head`].
    pub fn rewind_head(&mut self, stream: StreamId, other_object: &Bytes) -> Option<Bytes> {
        let history = self.0.get_mut(&format!("s{stream}"))?;
        let [_, previous, replaced] = &history[..] else { return None };
        let replaced = (previous.to_bytes() == *other_object).then(|| replaced.to_bytes())?;
        *history = vec![previous.clone()];
        Some(replaced)
    }

    /// Checks the new content of the manifest object `key`, and returns the logs that it newly needs.
    /// `list_manifests` returns the last two manifests of a namespace, newest first.
    pub fn check_manifest<'a>(
        &mut self,
        key: &str,
        bytes: &Bytes,
        list_manifests: impl Fn(NamespaceId) -> Vec<&'a Manifest>,
    ) -> Result<BTreeSet<String>, (Check, String)> {
        let prefix = parse_stream_prefix(key).expect("the caller has checked the key");
        let head = self.0.get(prefix).map(|history| &history[0]);
        if let Some(head) = head.filter(|head| head.stream.get_manifest_key(head.sequence) == key) {
            return Err((Check::ManifestOrder, format!("{head:?}, a head, was overwritten")));
        }
        let is_newer =
            |next: &StreamManifest| head.is_none_or(|head| next.sequence > head.sequence);
        let Some(next) = StreamManifest::from_bytes(bytes).ok().filter(is_newer) else {
            return Ok(BTreeSet::new());
        };
        let StreamManifest { is_sealed, is_collected, first_log, entries, .. } = &next;
        tracing::info!(
            ?next,
            is_sealed,
            is_collected,
            first_log,
            log_count = next.logs.len(),
            ?entries
        );
        let mut new_keys: BTreeSet<_> = list_needed_keys(&next).collect();
        if let Some(head) = head {
            check_successor(head, &next, list_manifests)
                .map_err(|(check, problem)| (check, format!("{next:?} {problem}")))?;
            new_keys = &new_keys - &list_needed_keys(head).collect();
        }
        let history = self.0.entry(prefix.into()).or_default();
        history.insert(0, next);
        history.truncate(3);
        Ok(new_keys)
    }
}

fn check_successor<'a>(
    head: &StreamManifest,
    next: &StreamManifest,
    list_manifests: impl Fn(NamespaceId) -> Vec<&'a Manifest>,
) -> Result<(), (Check, String)> {
    if next.sequence != head.sequence + 1 {
        return Err((Check::ManifestOrder, "skips a sequence number".into()));
    } else if head.is_sealed && (!next.is_sealed || next.entries != head.entries) {
        return Err((Check::ManifestOrder, "changes a sealed stream".into()));
    }
    for entry in &next.entries {
        let namespace = entry.namespace as NamespaceId;
        let is_attached = |manifest: &Manifest| {
            let attachment = manifest.get_open_attachment();
            attachment
                .is_some_and(|open| (open.stream, open.number) == (next.stream, entry.attachment))
        };
        let manifests = list_manifests(namespace);
        let has_new_batch =
            head.find_entry(namespace).is_none_or(|old| old.last_batch < entry.last_batch);
        if has_new_batch && !is_attached(manifests[0]) {
            return Err((
                Check::ManifestOrder,
                format!("commits {entry:?} outside its attachment"),
            ));
        }
        let dropped_batch = if next.is_collected { entry.last_batch } else { entry.flushed_batch };
        if manifests
            .iter()
            .any(|manifest| is_attached(manifest) && manifest.last_batch < dropped_batch)
        {
            return Err((
                Check::Reachability,
                format!("drops a batch that namespace {namespace} needs"),
            ));
        }
    }
    Ok(())
}
