//! Describes stored objects. Values and the cluster's secret are never included.

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde_json::{Value, json};
use tierkv_format::key::get_position_slot;
use tierkv_format::stream::StreamLogFooter;
use tierkv_format::{
    Manifest, NamespaceId, Record, RunIndex, SegmentId, SegmentInfo, StreamManifest, decode_segment,
};
use tierkv_store::Priority;

use crate::Admin;
use crate::cluster_record::RECORD_KEYS;
use crate::finding::{convert_to_slots, format_slots};
use crate::manifests::{ManifestState, StoredManifest};

const READ_CONCURRENCY: usize = 32;

fn describe_state(stored: &StoredManifest) -> Value {
    match &stored.state {
        ManifestState::Intact(_) => json!("intact"),
        ManifestState::Void => json!("void"),
        ManifestState::Lost(problem) => json!(problem),
    }
}

fn describe_record(record: &Record) -> Value {
    json!({
        "key": record.get_key().bytes.escape_ascii().to_string(),
        "slot": get_position_slot(record.get_position()),
        "position": record.get_position(),
        "kind": format!("{:?}", record.get_kind()).to_lowercase(),
        "value_bytes": record.get_value().len(),
        "expiry_ms": record.view().get_expiry_ms(),
    })
}

fn describe_segment(id: SegmentId, bytes: Bytes, includes_keys: bool) -> Result<Value> {
    let info = SegmentInfo::from_footer(id, &bytes)?;
    let decoded = decode_segment(&info, bytes)?;
    let mut description = json!({
        "slots": format_slots(&convert_to_slots([info.get_positions()])),
        "readable_record_count": decoded.records.len(),
        "damaged_slots": format_slots(&convert_to_slots(decoded.damaged)),
        "segment": info,
    });
    if includes_keys {
        description["records"] = decoded.records.iter().map(describe_record).collect();
    }
    Ok(description)
}

fn describe_stream_log(id: SegmentId, bytes: &Bytes, includes_keys: bool) -> Result<Value> {
    let footer = StreamLogFooter::from_log(id, bytes).context("its directory is damaged")?;
    let mut batches = Vec::new();
    for entry in footer.directory.entries {
        let segment = entry.extract_log(bytes)?.embedded_copy.unwrap_or_default();
        let mut description = describe_segment(id, segment, includes_keys)
            .unwrap_or_else(|error| json!({ "error": error.to_string() }));
        (description["namespace"], description["batch"]) =
            (json!(entry.namespace), json!(entry.batch));
        batches.push(description);
    }
    Ok(json!({ "batches": batches }))
}

impl Admin {
    async fn summarize_namespace(&self, namespace: NamespaceId) -> Result<Value> {
        let pair = self.read_manifest_pair(namespace).await?;
        let summarize = |manifest: &Manifest| {
            let runs = &manifest.tree.runs;
            let parts = || runs.iter().flat_map(|run| &run.parts);
            let damage =
                runs.iter().flat_map(|run| &run.damage).filter(|damage| !damage.is_dropped);
            json!({
                "sequence": manifest.sequence,
                "epoch": manifest.epoch,
                "owner": manifest.owner.as_ref().map(|owner| &owner.node_id),
                "log_count": manifest.logs.len(),
                "stream": manifest.get_open_attachment().map(|attachment| attachment.stream),
                "run_count": runs.len(),
                "table_count": parts().map(|part| u64::from(part.segment_count)).sum::<u64>(),
                "table_bytes": parts().map(|part| part.byte_count).sum::<u64>(),
                "damaged_range_count": damage.count(),
            })
        };
        Ok(json!({
            "namespace": namespace,
            "slots": format_slots(&[self.cluster_record.get_slot_map().get_slots(namespace)]),
            "manifest_objects": pair.0.each_ref().map(describe_state),
            "newest": pair.get_newest().map(|manifest| summarize(manifest)),
        }))
    }

    /// Returns the cluster's ID and a summary of each namespace.
    pub async fn inspect_cluster(&self) -> Result<Value> {
        let summaries = stream::iter(self.select_namespaces(&[])?)
            .map(|namespace| self.summarize_namespace(namespace))
            .buffered(READ_CONCURRENCY);
        Ok(json!({
            "cluster_id": format!("{:016x}", self.cluster_record.cluster_id),
            "namespaces": summaries.try_collect::<Vec<_>>().await?,
        }))
    }

    /// Returns the newest intact manifest of `namespace`.
    pub async fn inspect_namespace(&self, namespace: NamespaceId) -> Result<Value> {
        self.select_namespaces(&[namespace])?;
        let pair = self.read_manifest_pair(namespace).await?;
        Ok(json!({
            "manifest_objects": pair.0.each_ref().map(describe_state),
            "manifest": pair.get_newest().map(|manifest| &**manifest),
        }))
    }

    /// Describes the manifest, segment or run index at `key`, which is relative to the prefix.
    pub async fn inspect_object(&self, key: &str, includes_keys: bool) -> Result<Value> {
        if RECORD_KEYS.contains(&key) {
            return self.inspect_cluster().await;
        }
        let bytes = self.store.get_object(key, Priority::Compaction).await?.bytes;
        let describe = || match (SegmentId::parse_object_key(key), RunIndex::from_bytes(&bytes)) {
            (None, _) if key.starts_with('s') => {
                Ok(json!({ "stream_manifest": StreamManifest::from_bytes(&bytes)? }))
            }
            (Some(id), _) if id.get_stream().is_some() => {
                describe_stream_log(id, &bytes, includes_keys)
            }
            (None, _) => Ok(json!({ "manifest": Manifest::from_bytes(&bytes)? })),
            (Some(_), Ok(run_index)) => Ok(json!({ "run_index": run_index })),
            (Some(id), Err(_)) => describe_segment(id, bytes.clone(), includes_keys),
        };
        describe()
            .with_context(|| format!("{key} is not a readable manifest, segment or run index"))
    }
}

/// Returns `value` as indented `name: value` lines.
pub fn format_outline(value: &Value) -> String {
    list_outline_lines(value).join("\n")
}

fn list_outline_lines(value: &Value) -> Vec<String> {
    let is_nested = |value: &Value| match value {
        Value::Array(items) => items.iter().any(Value::is_object),
        other => other.is_object(),
    };
    let indent = |value, first_prefix: &'static str| {
        let prefixes = [first_prefix].into_iter().chain(std::iter::repeat("  "));
        prefixes.zip(list_outline_lines(value)).map(|(prefix, line)| format!("{prefix}{line}"))
    };
    match value {
        Value::Object(fields) => {
            let (nested, flat): (Vec<_>, Vec<_>) =
                fields.iter().partition(|(_, value)| is_nested(value));
            let nested = nested.into_iter().flat_map(|(name, value)| {
                [format!("{name}:")].into_iter().chain(indent(value, "  "))
            });
            flat.into_iter().map(|(name, value)| format!("{name}: {value}")).chain(nested).collect()
        }
        Value::Array(items) => items.iter().flat_map(|item| indent(item, "- ")).collect(),
        scalar => vec![scalar.to_string()],
    }
}
